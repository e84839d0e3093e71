//! Holders, workers and stages: their start, their sessions with the leader, and their end.

use std::sync::Arc;
use std::time::Duration;

use cep_core::heartbeats::LEASE_TIMEOUT;
use cep_layout::Selection;
use cep_messages::dispatch::{StageCommand, WorkerReport};
use cep_messages::session::{
    AgentRegistration, HolderReport, Notice, Registration, Report, StageRegistration,
};
use cep_messages::share::Share;

use super::host::{Peer, Receiver};
use super::ids::{PeerIndex, get_address};
use super::messages::{Connection, Event, Message, Response};
use super::scheduler::{ELECTION_TIME, SessionInput, SessionOutput};
use super::send_queue::SendQueue;
use super::{FaultAction, HostIndex, Simulation, VERSION};

/// The intervals at which holders report their load, and at which a registration is repeated.
const HOLDER_TICK_INTERVAL: Duration = Duration::from_millis(250);
const RECEIVER_TICK_INTERVAL: Duration = Duration::from_secs(2);
/// The time for which a worker relays after its last byte, while it syncs and reports the outcome.
const EXIT_DELAY: Duration = Duration::from_millis(30);
/// The time from the end of a holder until the tasks have given up its only copies.
const LOSS_REPORT_DELAY: Duration = Duration::from_secs(20);

impl Simulation<'_> {
    /// Starts the process of `host`, with the data of its previous incarnation.
    pub(super) fn start_host(&mut self, host: HostIndex) {
        let previous = self.hosts[host].process.map(|i| &mut self.peers[i]);
        if previous.as_ref().is_some_and(|peer| peer.is_alive) || self.hosts[host].is_excluded {
            return;
        }
        let receiver = previous.and_then(|peer| peer.receiver.as_mut());
        let store = receiver.map(|receiver| std::mem::take(&mut receiver.store));
        let registration = self.hosts[host].registration.clone();
        let receiver = match &registration {
            Registration::Worker(worker) => {
                let (now, selection) = (self.queue.now(), worker.selection.clone());
                let window_share = self.options.window_share;
                let store = store.filter(|_| window_share.is_none()).unwrap_or_default();
                let share = self.hosts[host].node.get_share();
                let mut receiver = Receiver::new(now, self.dataset, selection, store, share);
                if let Some(share) = window_share {
                    let window_bytes = receiver.layout.requested_bytes() as f64 * share;
                    receiver.worker.start_stream(window_bytes as u64);
                    receiver.is_stream = true;
                }
                Some(receiver)
            }
            _ => None,
        };
        let registration = match registration {
            Registration::Worker(worker) if self.has_agent(host) => {
                Registration::Agent(AgentRegistration {
                    id: self.peers.len() as u64,
                    version: worker.version,
                    selection: worker.selection,
                    address: worker.address,
                    job: worker.job,
                })
            }
            registration => registration,
        };
        self.hosts[host].send_queue = SendQueue::default();
        self.hosts[host].process = Some(self.start_peer(host, registration, receiver));
        if self.has_agent(host) {
            self.start_agent_receiver(host);
        }
    }

    /// Replaces the receiver of a shared host. The next one has its bytes, but not its assignments.
    pub(super) fn replace_receiver(&mut self, index: HostIndex, selection: Arc<Selection>) {
        self.stop_host(index);
        let host = &mut self.hosts[index];
        if let Registration::Worker(worker) = &mut host.registration {
            // The log refuses another selection under the same request ID.
            worker.request.0 += u64::from(host.started_union_count > 0) << u32::BITS;
            worker.selection = selection;
        }
        host.started_union_count += 1;
        self.start_host(index);
    }

    fn start_stage(
        &mut self,
        holder: PeerIndex,
        stage_id: u64,
        selection: Arc<Selection>,
        share: Share,
    ) {
        let (now, host) = (self.queue.now(), self.peers[holder].host);
        let receiver = Receiver::new(
            now,
            self.dataset,
            selection.clone(),
            Default::default(),
            share,
        );
        let registration = Registration::Stage(StageRegistration {
            holder: self.peers[holder].id.expect("the holder is attached"),
            stage_id,
            version: VERSION,
            selection,
            address: get_address(host),
            share,
            is_on_worker: !self.peers[holder].is_holder(),
        });
        let stage = self.start_peer(host, registration, Some(receiver));
        self.hosts[host].stages.insert(stage_id, stage);
    }

    fn start_peer(
        &mut self,
        host: HostIndex,
        registration: Registration,
        receiver: Option<Receiver>,
    ) -> PeerIndex {
        let index = self.peers.len();
        self.peers.push(Peer {
            host,
            registration,
            receiver: receiver.map(Box::new),
            id: None,
            is_attached: false,
            is_alive: true,
        });
        self.handle_session_tick(index);
        index
    }

    /// Registers if there is no session, and otherwise reports a holder's load.
    pub(super) fn handle_session_tick(&mut self, index: PeerIndex) {
        let peer = &self.peers[index];
        let interval = if peer.is_holder() {
            HOLDER_TICK_INTERVAL
        } else {
            RECEIVER_TICK_INTERVAL
        };
        if !peer.is_attached {
            self.register_peer(index);
        } else if peer.is_holder() {
            let load = self.hosts[peer.host].send_queue.get_load(self.queue.now());
            self.send_report(index, Report::Holder(HolderReport::UploadLoad(load)));
        }
        self.queue
            .schedule_after(interval, Event::SessionTick(index));
    }

    /// Ends the sessions of `host` if it is still silent.
    pub(super) fn expire_leases(&mut self, host: HostIndex) {
        let host = &self.hosts[host];
        if host.silent_until > self.queue.now() && self.scheduler.get_term().is_some() {
            for &peer in host.stages.values().chain(&host.process) {
                self.scheduler
                    .push_input(self.queue.now(), peer, SessionInput::LeaseExpiry);
            }
            self.set_scheduler_timer();
        }
    }

    fn register_peer(&mut self, index: PeerIndex) {
        let peer = &self.peers[index];
        let node = self.hosts[peer.host].node;
        let location = node.rack.as_ref().filter(|_| self.options.has_locations);
        let location = location.and_then(|rack| rack.parse().ok());
        let arguments = (peer.registration.clone(), location.unwrap_or_default());
        self.send_to_leader(index, SessionInput::Register(Box::new(arguments)));
    }

    pub(super) fn send_report(&mut self, index: PeerIndex, mut report: Report) {
        if let Report::Worker(WorkerReport::Snapshot(snapshot)) = &mut report {
            let is_agent = self.hosts[self.peers[index].host].node.host.is_some();
            snapshot.can_stage = self.options.window_share.is_none() && !is_agent;
        }
        self.send_to_leader(index, SessionInput::Report(report));
    }

    fn send_to_leader(&mut self, index: PeerIndex, input: SessionInput) {
        if let Some(term) = self.scheduler.get_term() {
            self.send_message(Message::ToLeader(term, index, input));
        }
    }

    pub(super) fn handle_session_output(&mut self, index: PeerIndex, output: SessionOutput) {
        let (now, peer) = (self.queue.now(), &mut self.peers[index]);
        match output {
            SessionOutput::Attached(id) => {
                (peer.id, peer.is_attached) = (Some(id), true);
                let Some(receiver) = &mut peer.receiver else {
                    let report = self.dataset.create_holdings_report(peer.host);
                    return self.send_report(index, report);
                };
                receiver.worker.handle_attached();
                self.run_worker(index);
            }
            SessionOutput::Notice(Notice::Worker(command)) => {
                peer.get_receiver().worker.handle_command(now, command);
                self.run_worker(index);
            }
            SessionOutput::Notice(Notice::Holder(command)) => {
                let (StageCommand::Start { stage_id, .. } | StageCommand::Stop { stage_id }) =
                    command;
                if let Some(stage) = self.hosts[peer.host].stages.remove(&stage_id) {
                    self.stop_peer(stage);
                }
                if let StageCommand::Start {
                    selection, share, ..
                } = command
                {
                    self.start_stage(index, stage_id, Arc::new(selection), share);
                }
            }
            SessionOutput::Notice(Notice::Closed(_)) if peer.is_attached => {
                peer.detach();
                self.register_peer(index);
            }
            SessionOutput::Notice(_) => {}
        }
    }

    pub(super) fn handle_completion(&mut self, index: PeerIndex) {
        let host_index = self.peers[index].host;
        let host = &mut self.hosts[host_index];
        let is_last =
            host.process == Some(index) && host.started_union_count == host.node.unions.len();
        if is_last && host.completed_at.is_none() {
            host.completed_at = Some(self.queue.now());
            self.incomplete_count -= 1;
            // An agent goes on relaying.
            if host.node.host.is_none() {
                let delay = EXIT_DELAY + self.options.linger;
                (self.queue).schedule_after(delay, Event::HostStop(host_index));
            }
        }
    }

    fn stop_peer(&mut self, index: PeerIndex) {
        if std::mem::take(&mut self.peers[index].is_alive) {
            self.send_to_leader(index, SessionInput::Close);
        }
    }

    /// Ends the process of `host`, and resets the connections to it.
    pub(super) fn stop_host(&mut self, host: HostIndex) {
        let stages = std::mem::take(&mut self.hosts[host].stages).into_values();
        let peers = stages.chain(self.hosts[host].process);
        peers.for_each(|index| self.stop_peer(index));
        let receivers = self.peers.iter().filter(|peer| peer.is_alive);
        let connections: Vec<_> = receivers
            .filter_map(|peer| peer.receiver.as_ref()?.find_connection(get_address(host)))
            .collect();
        for connection in connections {
            self.send_message(Message::FromSource(connection, Response::Reset));
        }
    }

    /// Returns whether the receiver's end of `connection` still exists.
    pub(super) fn is_open(&self, connection: Connection) -> bool {
        let address = get_address(self.peers[connection.server].host);
        let peer = &self.peers[connection.receiver];
        let receiver = peer.receiver.as_ref().filter(|_| peer.is_alive);
        receiver.and_then(|receiver| receiver.find_connection(address)) == Some(connection)
    }

    /// Starts a new term, in which every live peer registers.
    pub(super) fn elect_leader(&mut self) {
        self.scheduler.elect_leader(self.queue.now());
        for index in 0..self.peers.len() {
            if self.peers[index].is_alive {
                self.register_peer(index);
            }
        }
    }

    pub(super) fn start_fault(&mut self, index: usize) {
        let (now, fault) = (self.queue.now(), &self.workload.faults[index]);
        let Some(index) = self.workload.find_host(&fault.target) else {
            self.scheduler.kill_leader();
            self.peers.iter_mut().for_each(Peer::detach);
            return self.queue.schedule_after(ELECTION_TIME, Event::Election);
        };
        let host = &mut self.hosts[index];
        let end = now.saturating_add(fault.get_duration());
        let is_waiting = index >= self.workload.holders.len() && host.completed_at.is_none();
        if fault.duration_s.is_none() && is_waiting && !host.is_excluded {
            host.is_excluded = true;
            self.incomplete_count -= 1;
        }
        self.queue
            .schedule_after(LEASE_TIMEOUT, Event::LeaseCheck(index));
        match fault.action {
            FaultAction::Partition => host.silent_until = end,
            FaultAction::Pause => (host.silent_until, host.paused_until) = (end, end),
            FaultAction::Kill => {
                self.stop_host(index);
                if fault.duration_s.is_none() && index < self.workload.holders.len() {
                    (self.queue).schedule_after(LOSS_REPORT_DELAY, Event::LossReport);
                }
                self.queue.schedule_at(end, Event::HostStart(index));
            }
        }
    }
}
