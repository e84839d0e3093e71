//! What each fault does to the simulated cluster.

use std::time::Duration;

use cep_layout::{NodeId, RequestId};
use cep_messages::catalog::CatalogCommand;
use cep_messages::log::{Command, RequestCommand};
use rand::Rng;

use super::Counter;
use super::cluster::{VERSION, create_version_name};
use super::dataset::{Leaves, get_segment_keys, select_segment_leaves};
use super::events::Event;
use super::host::{Store, extend_period};
use super::ids::{HostId, NEVER, ProcessId};
use super::schedule::{DiskFault, Fault, FaultKind};
use super::world::World;

impl World {
    pub fn inject_fault(&mut self, Fault { kind, duration }: Fault) {
        self.increment(Counter::Faults);
        let period = self.network.now..self.network.now + duration;
        let until = period.end;
        match kind {
            FaultKind::Leader(fault) => self.fail_leader(fault, duration),
            FaultKind::Crash(host, disk_fault) => self.crash_host(host, disk_fault, until),
            FaultKind::Pause(host) => {
                self.network.pause(host, until);
                self.hosts[host].record_outage(period);
            }
            FaultKind::Isolation(host) => {
                self.network.isolate(host, until);
                self.hosts[host].record_outage(period);
            }
            FaultKind::OneWayPartition(from, to) => self.network.block(from, to, until),
            FaultKind::Partition(left, right) => {
                self.network.block(left.clone(), right.clone(), until);
                self.network.block(right, left, until);
            }
            FaultKind::ConnectionReset(host) => {
                self.network.reset_connections(self.hosts[host].process);
            }
            FaultKind::WrongBytes(host) => {
                let host = &mut self.hosts[host];
                host.wrong_bytes_until = host.wrong_bytes_until.max(until);
                host.record_disturbance(until);
            }
            FaultKind::BitRot(host) if host < self.holder_count => {
                self.corrupt_disk(host);
                // The cache discards its damaged files.
                self.hosts[host].cache.evict_all();
            }
            FaultKind::BitRot(host) => self.retire_worker_leaves(host),
            FaultKind::BlockedDisk(host) => {
                self.hosts[host].cache.full_until = until;
                extend_period(&mut self.hosts[host].disk_blockage, period);
                self.hosts[host].record_disturbance(until);
            }
            FaultKind::RepeatedCommands(host) => self.repeat_commands(host),
            FaultKind::Cancellation(host) => self.cancel_request(host),
            FaultKind::NewReplica(holder) => self.add_replica(holder),
            FaultKind::VersionRemoval => self.remove_version(),
        }
    }

    pub fn remove_version(&mut self) {
        let command = CatalogCommand::Remove {
            name: create_version_name(),
            nonce: 0,
        };
        // Without a leader, the operator's command fails and changes nothing.
        let _ = self.commit_operator_command(Command::Catalog(command));
    }

    fn cancel_request(&mut self, host: HostId) {
        let command = RequestCommand::Cancel {
            owner: None,
            request: RequestId(host as u64),
        };
        let result = self.commit_operator_command(Command::Request {
            time: self.network.now.as_secs(),
            command,
        });
        if let (Ok(_), Some(job)) = (result, &mut self.hosts[host].job) {
            job.was_cancelled = true;
        }
    }

    fn add_replica(&mut self, holder: HostId) {
        let (node, segment) = (
            NodeId(holder as u64),
            self.rng
                .random_range(0..self.dataset.manifest.segment_count()),
        );
        let segments = (u64::from(segment)..u64::from(segment) + 1).into();
        let command = Command::Catalog(CatalogCommand::AddReplica {
            version: VERSION,
            node,
            segments,
        });
        if self.hosts[holder].outage.contains(&self.network.now)
            || self.commit_operator_command(command).is_err()
        {
            return;
        }
        self.dataset.placement = self
            .dataset
            .placement
            .add_holder(node, &(segment.into()..u64::from(segment) + 1).into());
        let host = &mut self.hosts[holder];
        host.store.held = host.store.held.union(
            &self
                .dataset
                .get_placed_leaves(holder)
                .clip(get_segment_keys(segment)),
        );
        // A worker hears of the replica only from a leader, which it may not reach until then.
        host.record_disturbance(self.faults_end_at);
        self.announce_holdings(self.hosts[holder].process);
    }

    /// Kills the processes of a running host, and restarts it at `until`.
    fn crash_host(&mut self, host: HostId, disk_fault: DiskFault, until: Duration) {
        let (now, process) = (self.network.now, self.hosts[host].process);
        if !self.network.is_alive(process) {
            return;
        }
        for process in self.iter_stages(host).chain([process]).collect::<Vec<_>>() {
            self.stop_process(process);
        }
        self.hosts[host].record_outage(now..until);
        self.hosts[host].is_lost = until >= NEVER;
        if self.hosts[host]
            .job
            .as_ref()
            .is_none_or(|job| job.final_outcome.is_none())
        {
            self.network.schedule(until, Event::Start(host));
        }
        if !matches!(disk_fault, DiskFault::None | DiskFault::Rollback) {
            self.hosts[host].cache.evict_all();
        }
        let store = &mut self.hosts[host].store;
        match disk_fault {
            // The page cache outlasts the process, but only a synced record counts as durable.
            DiskFault::None => {}
            DiskFault::PowerLoss => self.network.isolate(host, until),
            DiskFault::Rollback if host < self.holder_count => {
                *store = Store {
                    held: self.dataset.get_placed_leaves(host),
                    ..Store::default()
                };
            }
            DiskFault::Rollback => {
                let durable = store.durable.clone();
                self.hosts[host].store.durable = durable.subtract(&self.sample_leaves(&durable));
            }
            DiskFault::Corruption => self.corrupt_disk(host),
            DiskFault::Erasure => *store = Store::default(),
        }
    }

    fn corrupt_disk(&mut self, host: HostId) {
        let store = self.hosts[host].store.clone();
        let leaves = self.sample_leaves(if host < self.holder_count {
            &store.held
        } else {
            &store.durable
        });
        self.hosts[host].store.corrupt = store.corrupt.union(&leaves);
    }

    /// The store of an unfinished worker finds some of its leaves damaged.
    fn retire_worker_leaves(&mut self, host: HostId) {
        let Some(process) = self.find_pulling_worker(host) else {
            return;
        };
        let leaves = self.sample_leaves(&self.hosts[host].store.held.clone());
        let consumed = leaves.intersect(&self.list_consumed(process));
        let store = &mut self.hosts[host].store;
        store.discarded = store.discarded.union(&consumed);
        (store.held, store.durable) = (
            store.held.subtract(&leaves).union(&consumed),
            store.durable.subtract(&leaves),
        );
        store.corrupt = store.corrupt.subtract(&leaves);
        self.record_supply(process, &leaves);
        let receiver = self.get_receiver(process);
        for segment in receiver.layout.segments() {
            receiver
                .worker
                .handle_lost(segment.id, &select_segment_leaves(segment.id, &leaves));
        }
        self.step_receiver(process);
    }

    fn repeat_commands(&mut self, host: HostId) {
        let Some(process) = self.find_pulling_worker(host) else {
            return;
        };
        let (now, current_term) = (self.network.now, self.cluster.get_term());
        let receiver = self.get_receiver(process);
        for (_, command) in receiver
            .commands
            .iter()
            .filter(|(term, _)| *term < current_term)
        {
            receiver.worker.handle_command(now, command.clone());
        }
        self.step_receiver(process);
    }

    /// Returns the process of `host` if it is a worker that is running and has no outcome.
    pub fn find_pulling_worker(&self, host: HostId) -> Option<ProcessId> {
        let process = self.hosts[host].process;
        let run = self.receivers.get(&process)?.run.as_ref()?;
        (run.outcome.is_none() && self.network.get_pause_end(host) <= self.network.now)
            .then_some(process)
    }

    /// Returns up to 200 of `leaves`, from a random one on.
    fn sample_leaves(&mut self, leaves: &Leaves) -> Leaves {
        if leaves.is_empty() {
            return Leaves::new();
        }
        let run = leaves.ranges()[self.rng.random_range(0..leaves.ranges().len())].clone();
        let start = self.rng.random_range(run);
        leaves.clip(start..start + self.rng.random_range(1..=200))
    }
}
