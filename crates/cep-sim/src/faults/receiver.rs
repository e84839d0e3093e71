//! The model of the driver of a worker or a stage: its connections to sources, and its store.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_core::monitor::HolderMonitor;
use cep_core::worker::{Action, ClaimedBlock, Delivery, PlannedPull, Worker};
use cep_layout::{NodeId, RecordCursor, RequestLayout, Selection};
use cep_messages::dispatch::{WorkerCommand, WorkerReport};
use cep_messages::pull::BlockOutcome;
use cep_messages::session::{Registration, Report};
use rand::Rng;

use super::cluster::{VERSION, create_version_name};
use super::dataset::{Dataset, Leaves, Query, join_leaves};
use super::events::{FromSource, Message, Timer, ToSource};
use super::host::{Store, find_host, get_address};
use super::ids::{ConnectionId, ProcessId};
use super::monitoring::{FIRST_TEST_ID, find_node};
use super::receiver_state::{Receiver, Run, SourceConnection, count_selected_bytes};
use super::world::World;
use super::{Counter, InjectedBug};

/// A stage ends when it has answered no pull for this long.
const STAGE_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

impl World {
    pub fn start_receiver(&mut self, process: ProcessId, query: Query, registration: Registration) {
        let now = self.network.now;
        let info = self
            .dataset
            .manifest
            .get_version_info(VERSION, create_version_name());
        let records = self.dataset.manifest.list_records(
            &self.dataset.placement,
            &query.selection,
            RecordCursor::default(),
            usize::MAX,
        );
        let layout = RequestLayout::new(
            info,
            Selection::clone(&query.selection),
            records.files,
            records.segments,
        );
        let layout = Arc::new(layout.expect("the records match the selection"));
        let receiver = Receiver {
            worker: Worker::new(now, now, layout.clone(), None, self.rng.random()),
            layout,
            query,
            run: None,
            stage_store: Store::default(),
            monitor: HolderMonitor::default(),
            test_count: 0,
            sources: BTreeMap::new(),
            pulls: BTreeMap::new(),
            served_at: now,
            commands: Vec::new(),
        };
        self.receivers.insert(process, receiver);
        self.open_session(process, registration);
        self.refresh_holders(process);
        self.network.set_timer(process, Timer::Step, now);
    }

    fn refresh_holders(&mut self, process: ProcessId) {
        let Dataset {
            manifest,
            placement,
            ..
        } = &self.dataset;
        let segments = self.receivers[&process].layout.segments().iter();
        let records: Vec<_> = segments
            .map(|segment| manifest.get_segment_record(segment.id, placement))
            .collect();
        let known_count = if self.has_bug(InjectedBug::ForgetHolderAddresses) {
            0
        } else {
            self.holder_count
        };
        let addresses = (0..known_count).map(|holder| (NodeId(holder as u64), get_address(holder)));
        self.get_receiver(process)
            .worker
            .set_holders(&records, addresses);
    }

    pub fn get_receiver(&mut self, process: ProcessId) -> &mut Receiver {
        self.receivers
            .get_mut(&process)
            .expect("the process is a live receiver")
    }

    pub fn get_store(&self, process: ProcessId) -> &Store {
        let receiver = &self.receivers[&process];
        if receiver.run.is_some() {
            &self.hosts[self.network.get_host(process)].store
        } else {
            &receiver.stage_store
        }
    }

    fn get_store_mut(&mut self, process: ProcessId) -> &mut Store {
        let host = self.network.get_host(process);
        if host < self.holder_count {
            &mut self.get_receiver(process).stage_store
        } else {
            &mut self.hosts[host].store
        }
    }

    pub fn handle_receiver_attached(&mut self, process: ProcessId, is_first: bool) {
        if is_first {
            self.record_acknowledgement(process);
        }
        if is_first || !self.has_bug(InjectedBug::SkipSnapshotAfterFailover) {
            self.get_receiver(process).worker.handle_attached();
        } else {
            self.send_report(
                process,
                Report::Worker(WorkerReport::Snapshot(Default::default())),
            );
        }
        self.step_receiver(process);
    }

    pub fn handle_worker_command(&mut self, process: ProcessId, command: WorkerCommand) {
        let (now, term) = (self.network.now, self.cluster.get_term());
        let receiver = self.get_receiver(process);
        if matches!(command, WorkerCommand::Assign { .. }) {
            receiver.commands.push((term, command.clone()));
        }
        receiver.worker.handle_command(now, command);
        self.step_receiver(process);
    }

    /// Executes the actions of the state machine, and advances the process.
    pub fn step_receiver(&mut self, process: ProcessId) {
        let (now, host) = (self.network.now, self.network.get_host(process));
        if self.receivers[&process]
            .run
            .as_ref()
            .is_some_and(Run::has_stopped_pulling)
        {
            return;
        }
        let upload_load = self.hosts[host].upload_load;
        self.get_receiver(process)
            .worker
            .set_upload_load(upload_load);
        self.advance_store(process);
        self.advance_consumer(process);
        self.check_holders(process);
        while let Some(action) = self.get_receiver(process).worker.poll_action(now) {
            self.execute_action(process, action);
        }
        let receiver = &self.receivers[&process];
        self.network
            .set_timer(process, Timer::Step, receiver.worker.poll_timeout());
        match receiver.run {
            Some(_) => self.advance_run(process),
            None if now >= receiver.served_at + STAGE_IDLE_TIMEOUT => self.stop_process(process),
            None => {}
        }
        self.run_send_queue(host);
    }

    fn execute_action(&mut self, process: ProcessId, action: Action) {
        match action {
            Action::Pull(pull)
                if pull.rank.is_none() && self.has_bug(InjectedBug::SkipSnapshotAfterFailover) => {}
            Action::Pull(pull) => {
                self.check_pull(process, &list_pull_leaves(&pull));
                if pull.rank.is_none() {
                    self.increment(Counter::DirectPulls);
                }
                self.get_receiver(process)
                    .pulls
                    .insert(pull.id, pull.clone());
                self.send_pull(process, pull);
            }
            Action::Cancel(address, id) => {
                self.send_to_source(process, address, ToSource::Cancel(id));
            }
            Action::Probe(address) => {
                self.send_to_source(process, address, ToSource::Probe);
            }
            Action::Disconnect(address) => self.disconnect_source(process, address),
            Action::Report(report) => self.send_report(process, Report::Worker(report)),
            Action::RefreshHolders if self.sessions[&process].is_attached => {
                self.refresh_holders(process);
            }
            // A detached worker cannot refresh, and the checkers poll the unavailable ranges.
            Action::RefreshHolders | Action::AnnounceUnavailable => {}
        }
    }

    pub fn send_to_source(
        &mut self,
        process: ProcessId,
        address: SocketAddr,
        request: ToSource,
    ) -> &mut SourceConnection {
        let sources = &mut self
            .receivers
            .get_mut(&process)
            .expect("the process is a live receiver")
            .sources;
        let server = self.hosts[find_host(address)].process;
        let source = sources.entry(address).or_insert_with(|| {
            SourceConnection::new(self.network.connect_source(process, server, true))
        });
        self.network
            .send(source.id, process, Message::ToSource(request));
        source
    }

    fn disconnect_source(&mut self, process: ProcessId, address: SocketAddr) {
        let receiver = self.get_receiver(process);
        receiver.pulls.retain(|_, pull| pull.address != address);
        if let Some(source) = receiver.sources.remove(&address) {
            self.network.close(source.id, process);
        }
    }

    pub fn disconnect_sources(&mut self, process: ProcessId) {
        while let Some((&address, _)) = self.receivers[&process].sources.first_key_value() {
            self.disconnect_source(process, address);
        }
    }

    pub fn find_source(&self, process: ProcessId, connection: ConnectionId) -> Option<SocketAddr> {
        let mut sources = self.receivers.get(&process)?.sources.iter();
        sources
            .find(|(_, open)| open.id == connection)
            .map(|(address, _)| *address)
    }

    /// Does nothing unless `connection` leads to a source of `process`.
    pub fn handle_source_closure(&mut self, process: ProcessId, connection: ConnectionId) {
        if let Some(address) = self.find_source(process, connection) {
            let (now, receiver) = (self.network.now, self.get_receiver(process));
            if receiver.get_source(address).is_pending() {
                receiver.monitor.handle_error(now, find_node(address));
            }
            self.disconnect_source(process, address);
            self.get_receiver(process)
                .worker
                .handle_source_failure(address);
            self.step_receiver(process);
        }
    }

    pub fn handle_source_response(
        &mut self,
        process: ProcessId,
        connection: ConnectionId,
        response: FromSource,
    ) {
        let address = self
            .find_source(process, connection)
            .expect("a closed connection delivers nothing");
        let (now, is_verifying) = (
            self.network.now,
            !self.has_bug(InjectedBug::SkipVerification),
        );
        let ended_id = match &response {
            FromSource::Blocks { delivery, .. } => Some(delivery.id),
            _ => None,
        };
        let is_from_holder = self.record_reply(process, address, ended_id);
        self.record_answer(process, find_host(address));
        let is_test = ended_id >= Some(FIRST_TEST_ID);
        let Receiver {
            worker, monitor, ..
        } = self.get_receiver(process);
        match response {
            FromSource::Fragment => worker.handle_activity(now, address),
            FromSource::Deferred(id) => worker.handle_deferred(now, id),
            FromSource::ProbeReply => worker.handle_probe_reply(now, address),
            FromSource::Absences(absences) => self.record_absences(process, address, absences),
            FromSource::Blocks { delivery, .. }
                if !is_test && !worker.accept_response(delivery.id) => {}
            FromSource::Blocks { corrupt, .. } if is_verifying && !corrupt.is_empty() => {
                if is_from_holder {
                    monitor.handle_error(now, find_node(address));
                }
                self.increment(Counter::FailedProofs);
                self.send_to_source(process, address, ToSource::Check(corrupt));
                return self.handle_source_closure(process, connection);
            }
            FromSource::Blocks { delivery, corrupt } => {
                if is_from_holder {
                    self.record_outcomes(process, address, &delivery.outcomes);
                }
                if !is_test {
                    self.store_delivery(process, delivery, &corrupt);
                }
            }
        }
        self.step_receiver(process);
    }

    fn store_delivery(&mut self, process: ProcessId, mut delivery: Delivery, corrupt: &Leaves) {
        let now = self.network.now;
        let pull = self
            .get_receiver(process)
            .pulls
            .remove(&delivery.id)
            .expect("a source answers each pull once");
        let list_served = |(block, outcome): (&ClaimedBlock, &BlockOutcome)| match outcome {
            BlockOutcome::Complete => join_leaves(block.segment, &block.leaves),
            BlockOutcome::Partial { served, .. } => join_leaves(block.segment, served),
        };
        let mut served: Leaves = pull
            .blocks
            .iter()
            .zip(&delivery.outcomes)
            .flat_map(list_served)
            .collect();
        self.record_delivery(process, &served);
        let receiver = self.get_receiver(process);
        delivery.selected_bytes = count_selected_bytes(&receiver.layout, &served);
        receiver.worker.handle_delivery(now, &delivery);
        if let Some(bounds) = served
            .bounds()
            .filter(|_| self.has_bug(InjectedBug::DropLeaf))
        {
            served.remove(bounds.start..bounds.start + 1);
        }
        let store = self.get_store_mut(process);
        store.held = store.held.union(&served);
        store.corrupt = store.corrupt.subtract(&served).union(corrupt);
    }
}

fn list_pull_leaves(pull: &PlannedPull) -> Leaves {
    pull.blocks
        .iter()
        .flat_map(|block| join_leaves(block.segment, &block.leaves))
        .collect()
}
