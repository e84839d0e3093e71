//! The leader: one thread that passes messages to the real planner. The virtual clock advances by
//! the CPU time of each call, so a slow planner delays its commands.

use std::collections::VecDeque;
use std::time::Duration;

use cep_core::leader::{MAX_BATCH_EVENTS, StepBudget};
use cep_layout::{NodeId, PeerId, RangeSet};
use cep_messages::dispatch::{Holdings, UploadLoad, WorkerCommand, WorkerReport};
use cep_planner::{Output, Planner};

use super::Simulation;
use super::events::{Event, PeerIndex};
use super::peers::Role;
use super::seal::VERSION;

/// The virtual time of a step, so that the clock advances even if no CPU time is measured.
const MIN_STEP_TIME: Duration = Duration::from_micros(1);

pub(super) enum LeaderInput {
    /// A peer opens its session, and a receiver sends its first snapshot.
    Register(PeerIndex),
    /// A snapshot is taken when the leader reads it, and its receiver sends nothing until then.
    /// That stands for the backpressure of a socket: snapshots never queue in memory.
    Snapshot(PeerIndex),
    Report(PeerIndex, WorkerReport),
    UploadLoad(PeerIndex, UploadLoad),
    /// The session has closed, or the lease has expired. It bypasses the inbox.
    Remove(PeerIndex),
}

/// The leader of one term.
pub(super) struct Leader {
    pub term: u64,
    planner: Planner,
    inbox: VecDeque<LeaderInput>,
    /// The removals, which are applied before the next step.
    urgent_inputs: Vec<LeaderInput>,
    /// The rest of the last batch's steps, while the planner has work.
    budget: Option<StepBudget>,
    /// The end of the planner's last call.
    busy_until: Duration,
    wake_timer: Option<Duration>,
    /// While the state of an earlier term is being rebuilt: its start, and the number of
    /// registrations that have yet to be read.
    rebuild: Option<(Duration, usize)>,
}

impl Simulation<'_> {
    /// Starts a new term, in which every live peer registers.
    pub(super) fn elect_leader(&mut self) {
        self.term += 1;
        let peers: Vec<_> = (0..self.peers.len())
            .filter(|&peer| self.peers[peer].is_alive())
            .collect();
        let mut leader = Leader {
            term: self.term,
            planner: Planner::with_settings(self.term, self.options.settings.clone()),
            inbox: VecDeque::new(),
            urgent_inputs: Vec::new(),
            budget: None,
            busy_until: self.queue.now(),
            wake_timer: None,
            rebuild: (!peers.is_empty()).then_some((self.queue.now(), peers.len())),
        };
        let (manifest, placement) = (
            self.dataset.manifest.clone(),
            self.dataset.placement.clone(),
        );
        self.call_planner(&mut leader, "set_version", |planner, _| {
            planner.set_version(VERSION, manifest, placement);
        });
        self.leader = Some(leader);
        peers
            .into_iter()
            .for_each(|peer| self.send_to_leader(LeaderInput::Register(peer)));
    }

    pub(super) fn send_to_leader(&mut self, input: LeaderInput) {
        self.send_to_leader_after(self.options.latency, input);
    }

    pub(super) fn send_to_leader_after(&mut self, delay: Duration, input: LeaderInput) {
        if let Some(Leader { term, .. }) = self.leader {
            self.queue
                .schedule_after(delay, Event::LeaderMessage { term, input });
        }
    }

    pub(super) fn handle_leader_message(&mut self, term: u64, input: LeaderInput) {
        let Some(leader) = self.leader.as_mut().filter(|leader| leader.term == term) else {
            return;
        };
        self.queue
            .set_timer(&mut leader.wake_timer, leader.busy_until, Event::LeaderWake);
        if let LeaderInput::Remove(peer) = input {
            leader.urgent_inputs.push(input);
            self.record_orphans(self.queue.now(), peer);
        } else {
            leader.inbox.push_back(input);
        }
    }

    /// Runs one step, or handles the next batch of messages if the last one has no step left.
    pub(super) fn run_leader(&mut self) {
        let Some(mut leader) = self
            .leader
            .take_if(|leader| self.queue.expire_timer(&mut leader.wake_timer))
        else {
            return;
        };
        leader.busy_until = leader.busy_until.max(self.queue.now()) + MIN_STEP_TIME;
        let is_busy = match leader.budget.take() {
            Some(budget) => self.run_step(&mut leader, budget) || !leader.inbox.is_empty(),
            None => {
                self.apply_batch(&mut leader);
                true
            }
        };
        if let Some((start, _)) = leader
            .rebuild
            .take_if(|(_, unread_count)| *unread_count == 0 && !leader.planner.is_indexing())
        {
            self.statistics.record_rebuild(leader.busy_until - start);
        }
        if let Some(time) = is_busy
            .then_some(Duration::ZERO)
            .or_else(|| leader.planner.poll_timeout())
        {
            self.queue.set_timer(
                &mut leader.wake_timer,
                time.max(leader.busy_until),
                Event::LeaderWake,
            );
        }
        self.leader = Some(leader);
    }

    fn apply_batch(&mut self, leader: &mut Leader) {
        let batch_length = leader.inbox.len().min(MAX_BATCH_EVENTS);
        let batch: Vec<_> = leader.inbox.drain(..batch_length).collect();
        for input in batch {
            self.apply_input(leader, input);
        }
        leader.budget = Some(StepBudget::new(batch_length));
    }

    /// Applies the removals, and runs a step if `budget` allows. Returns whether work is pending.
    fn run_step(&mut self, leader: &mut Leader, mut budget: StepBudget) -> bool {
        for input in std::mem::take(&mut leader.urgent_inputs) {
            self.apply_input(leader, input);
        }
        if !budget.take_step(leader.planner.has_orphans()) {
            return true;
        }
        let has_work = self.call_planner(leader, "run_step", Planner::run_step);
        leader.budget = has_work.then_some(budget);
        self.send_commands(leader);
        has_work
    }

    fn send_commands(&mut self, leader: &mut Leader) {
        while let Some((PeerId(peer), output)) = leader.planner.poll_output() {
            let peer = peer as PeerIndex;
            if let Output::Worker(WorkerCommand::Assign { assignments, .. }) = &output {
                self.statistics
                    .record_assignments(leader.busy_until, peer, assignments);
            }
            let event = Event::Command {
                term: leader.term,
                peer,
                output,
            };
            self.queue
                .schedule_at(leader.busy_until + self.options.latency, event);
        }
    }

    fn apply_input(&mut self, leader: &mut Leader, input: LeaderInput) {
        match input {
            LeaderInput::Register(peer) => {
                if let Some((_, unread_count)) = &mut leader.rebuild {
                    *unread_count = unread_count.saturating_sub(1);
                }
                if self.peers[peer].is_alive() {
                    self.register_peer(leader, peer);
                }
            }
            LeaderInput::Snapshot(peer) => self.apply_snapshot(leader, peer),
            LeaderInput::Report(peer, report) => self.apply_report(leader, peer, &report),
            LeaderInput::UploadLoad(peer, load) => {
                self.call_planner(leader, "handle_upload_load", |planner, now| {
                    planner.handle_upload_load(now, PeerId(peer as u64), load);
                });
            }
            LeaderInput::Remove(peer) => {
                self.call_planner(leader, "remove_peer", |planner, now| {
                    planner.remove_peer(now, PeerId(peer as u64));
                });
            }
        }
    }

    fn register_peer(&mut self, leader: &mut Leader, index: PeerIndex) {
        let peer = &mut self.peers[index];
        peer.session_term = leader.term;
        peer.receiver.attach();
        let (id, address, node) = (
            PeerId(index as u64),
            peer.get_address(),
            NodeId(peer.host as u64),
        );
        match peer.role.clone() {
            Role::Holder => {
                let segments = self.holdings[peer.host].clone();
                let holdings = Holdings {
                    version: VERSION,
                    segments,
                    damaged_cells: RangeSet::new(),
                };
                return self.call_planner(leader, "add_holder", |planner, now| {
                    planner.add_holder(now, id, node, address);
                    planner.handle_holdings(now, id, &holdings);
                });
            }
            Role::Worker { selection } => {
                self.call_planner(leader, "add_worker", |planner, now| {
                    planner.add_worker(now, id, Some(address), VERSION, selection);
                });
            }
            Role::Stage {
                selection,
                holder,
                stage_id,
            } => self.call_planner(leader, "add_stager", |planner, now| {
                planner.add_stager(now, id, PeerId(holder as u64), stage_id, VERSION, selection);
            }),
        }
        self.apply_snapshot(leader, index);
    }

    fn apply_snapshot(&mut self, leader: &mut Leader, index: PeerIndex) {
        self.peers[index].session_term = leader.term;
        let snapshot = self.peers[index].receiver.take_snapshot(self.queue.now());
        self.apply_report(leader, index, &snapshot);
        self.wake_receiver_at(index, leader.busy_until);
    }

    fn apply_report(&mut self, leader: &mut Leader, peer: PeerIndex, report: &WorkerReport) {
        self.statistics.report_count += 1;
        let name = match report {
            WorkerReport::Snapshot(_) => "handle_report (snapshot)",
            WorkerReport::Progress(_) => "handle_report (progress)",
        };
        self.call_planner(leader, name, |planner, now| {
            planner.handle_report(now, PeerId(peer as u64), report);
        });
    }

    fn call_planner<T>(
        &mut self,
        leader: &mut Leader,
        name: &'static str,
        call: impl FnOnce(&mut Planner, Duration) -> T,
    ) -> T {
        let start = (self.options.read_cpu_time)();
        let result = call(&mut leader.planner, leader.busy_until);
        let cpu_time = (self.options.read_cpu_time)().saturating_sub(start);
        leader.busy_until += cpu_time;
        self.statistics.record_call(name, cpu_time);
        result
    }
}
