//! Holders, workers and stages: their start, their reaction to events, and their death.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use cep_core::leader::LEASE_TIMEOUT;
use cep_core::worker::{MIN_STALL_TIMEOUT, ReportKind};
use cep_layout::{CellId, Extent, RangeSet, Selection};
use cep_messages::dispatch::StageCommand;
use cep_planner::Output;

use super::events::{Event, HostIndex, PeerIndex};
use super::leader::LeaderInput;
use super::network::{DeferredPull, Links};
use super::pull::Response;
use super::receiver::{Coverage, PullContext, Receiver};
use super::{Dataset, FaultAction, Node, Simulation};

/// The time from the failure of a leader until the peers have found the next one.
const ELECTION_TIME: Duration = Duration::from_secs(1);

/// One machine of the workload.
pub(super) struct Host<'a> {
    pub node: &'a Node,
    pub role: Role,
    pub links: Links,
    /// The latest incarnation of its process.
    pub peer: Option<PeerIndex>,
    pub completed_at: Option<Duration>,
    /// Whether a permanent fault has ended its request.
    pub is_excluded: bool,
}

#[derive(Clone)]
pub(super) enum Role {
    Holder,
    Worker {
        selection: Arc<Selection>,
    },
    Stage {
        selection: Arc<Selection>,
        holder: PeerIndex,
        stage_id: u64,
    },
}

impl Role {
    fn get_selected_cells(&self, dataset: &Dataset) -> RangeSet {
        match self {
            Self::Holder => RangeSet::new(),
            Self::Worker { selection } | Self::Stage { selection, .. } => {
                dataset.manifest.get_selected_cells(selection)
            }
        }
    }
}

/// One incarnation of a holder, worker or stage.
pub(super) struct Peer {
    pub host: HostIndex,
    pub role: Role,
    /// The flat offsets that it stores or requests.
    pub extent: Extent,
    pub receiver: Receiver,
    /// The term of the leader to which it may report, or 0 while its snapshot is unread.
    pub session_term: u64,
    pub deferred_pulls: Vec<DeferredPull>,
    pub deferral_timer: Option<Duration>,
    /// Set once it is dead: the time at which its receivers notice.
    pub failure_detected_at: Option<Duration>,
}

impl Peer {
    pub fn is_alive(&self) -> bool {
        self.failure_detected_at.is_none()
    }

    pub fn get_address(&self) -> SocketAddr {
        const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
        (
            Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + self.host as u32),
            7000,
        )
            .into()
    }
}

impl Simulation<'_> {
    /// Starts the process of `host`, with the data of its previous incarnation.
    pub(super) fn start_host(&mut self, host: HostIndex) {
        let Host {
            node, role, peer, ..
        } = &self.hosts[host];
        if peer.is_some_and(|peer| self.peers[peer].is_alive()) {
            return;
        }
        let coverage = peer.map(|peer| self.peers[peer].receiver.coverage().clone());
        self.hosts[host].peer =
            Some(self.start_peer(host, role.clone(), node.extent.clone(), coverage));
    }

    fn start_peer(
        &mut self,
        host: HostIndex,
        role: Role,
        extent: Extent,
        coverage: Option<Coverage>,
    ) -> PeerIndex {
        let coverage = coverage
            .unwrap_or_else(|| Coverage::from_missing(&role.get_selected_cells(self.dataset)));
        let index = self.peers.len();
        self.peers.push(Peer {
            host,
            role,
            extent,
            receiver: Receiver::new(self.queue.now(), coverage),
            session_term: 0,
            deferred_pulls: Vec::new(),
            deferral_timer: None,
            failure_detected_at: None,
        });
        self.send_to_leader(LeaderInput::Register(index));
        index
    }

    pub(super) fn handle_command(&mut self, term: u64, index: PeerIndex, output: Output) {
        if !self.peers[index].is_alive() || term != self.term {
            return;
        }
        match output {
            Output::Worker(command) => {
                self.peers[index].receiver.handle_command(command);
                self.run_receiver(index);
            }
            Output::Holder(StageCommand::Start {
                stage_id,
                selection,
                ..
            }) => {
                let extent = self.dataset.flatten_selection(&selection);
                let extent = extent.expect("the planner stages only bytes of the dataset");
                let role = Role::Stage {
                    selection: Arc::new(selection),
                    holder: index,
                    stage_id,
                };
                self.start_peer(self.peers[index].host, role, extent, None);
            }
            Output::Holder(StageCommand::Stop {
                stage_id: stopped_id,
            }) => {
                let is_stopped = |peer: &Peer| match peer.role {
                    Role::Stage {
                        holder, stage_id, ..
                    } => (holder, stage_id) == (index, stopped_id),
                    _ => false,
                };
                self.stop_peers(is_stopped, Duration::ZERO);
            }
        }
    }

    fn split_receiver(&mut self, index: PeerIndex) -> (&mut Receiver, PullContext<'_>) {
        let Peer {
            receiver, extent, ..
        } = &mut self.peers[index];
        let context = PullContext {
            now: self.queue.now(),
            peer: index,
            extent,
            dataset: self.dataset,
            granularity: self.granularity,
            round_trip: 2 * self.options.latency,
        };
        (receiver, context)
    }

    pub(super) fn handle_delivery(&mut self, response: Response) {
        let index = response.receiver;
        if !self.peers[index].is_alive() {
            return;
        }
        let (receiver, context) = self.split_receiver(index);
        let cells = response.cells.clone();
        receiver.handle_response(&context, response);
        self.run_receiver(index);
        let peer = &self.peers[index];
        let host = peer.host;
        let is_complete = matches!(peer.role, Role::Worker { .. }) && peer.receiver.is_complete();
        if !peer.deferred_pulls.is_empty() {
            self.resume_deferred_pulls(index, &cells);
        }
        if is_complete && self.hosts[host].completed_at.is_none() {
            self.hosts[host].completed_at = Some(self.queue.now());
            self.incomplete_count -= 1;
            if self.options.exits_on_completion {
                self.stop_peers(|peer| peer.host == host, Duration::ZERO);
            }
        }
    }

    /// Sends the pulls and the report that are due, and sets the receiver's timer.
    pub(super) fn run_receiver(&mut self, index: PeerIndex) {
        if !self.peers[index].is_alive() {
            return;
        }
        let mut pulls = Vec::new();
        let (receiver, context) = self.split_receiver(index);
        let pull_at = receiver.issue_pulls(&context, &mut pulls);
        receiver.end_assignments(context.dataset.manifest.cell_shift());
        pulls.into_iter().for_each(|pull| self.send_pull(pull));
        let report_at = self.send_due_reports(index);
        if let Some(time) = pull_at.into_iter().chain(report_at).min() {
            self.wake_receiver_at(index, time);
        }
    }

    /// Returns the time of the next report.
    fn send_due_reports(&mut self, index: PeerIndex) -> Option<Duration> {
        let now = self.queue.now();
        let upload = self.hosts[self.peers[index].host].links.get_upload_load();
        while self.leader.is_some() && self.peers[index].session_term == self.term {
            let peer = &mut self.peers[index];
            let input = match peer.receiver.get_next_report(upload)? {
                (_, time) if time > now => return Some(time),
                (ReportKind::Snapshot, _) => {
                    peer.session_term = 0;
                    LeaderInput::Snapshot(index)
                }
                (ReportKind::Progress, _) => {
                    LeaderInput::Report(index, peer.receiver.take_progress(now, upload))
                }
            };
            self.send_to_leader(input);
        }
        None
    }

    pub(super) fn wake_receiver_at(&mut self, index: PeerIndex, time: Duration) {
        let timer = &mut self.peers[index].receiver.wake_timer;
        self.queue
            .set_timer(timer, time, Event::ReceiverWake(index));
    }

    /// Sends the holders' upload counters, and wakes the relays whose load may have changed.
    pub(super) fn report_upload_loads(&mut self) {
        for index in 0..self.peers.len() {
            let peer = &self.peers[index];
            match peer.role {
                _ if !peer.is_alive() || peer.session_term != self.term => {}
                Role::Holder => {
                    let load = self.hosts[peer.host].links.get_upload_load();
                    self.send_to_leader(LeaderInput::UploadLoad(index, load));
                }
                _ if peer.receiver.wake_timer.is_none() => self.run_receiver(index),
                _ => {}
            }
        }
    }

    pub(super) fn start_fault(&mut self, index: usize) {
        let fault = &self.workload.faults[index];
        let duration = fault
            .duration_s
            .and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
        let Some(host) = self
            .hosts
            .iter()
            .position(|host| host.node.id == fault.target)
        else {
            if self.leader.take().is_some() {
                self.queue
                    .schedule_after(ELECTION_TIME, Event::LeaderElected);
            }
            return;
        };
        let silence = match fault.action {
            FaultAction::Kill => Duration::ZERO,
            FaultAction::Pause | FaultAction::Partition => duration.unwrap_or(Duration::MAX),
        };
        self.stop_peers(|peer| peer.host == host, silence);
        let Host {
            role,
            completed_at,
            is_excluded,
            ..
        } = &mut self.hosts[host];
        if let Some(duration) = duration {
            self.queue.schedule_after(duration, Event::HostStart(host));
        } else if matches!(role, Role::Worker { .. }) && completed_at.is_none() && !*is_excluded {
            *is_excluded = true;
            self.incomplete_count -= 1;
        }
    }

    /// Ends the matching peers. Others notice after `silence`, or sooner by their timeouts.
    fn stop_peers(&mut self, is_stopped: impl Fn(&Peer) -> bool, silence: Duration) {
        for index in 0..self.peers.len() {
            let peer = &mut self.peers[index];
            if peer.is_alive() && is_stopped(peer) {
                let detected_at =
                    self.queue.now() + 2 * self.options.latency + silence.min(MIN_STALL_TIMEOUT);
                peer.failure_detected_at = Some(detected_at);
                peer.deferred_pulls.clear();
                self.queue
                    .schedule_at(detected_at, Event::SourceFailure(index));
                let delay = self.options.latency + silence.min(LEASE_TIMEOUT);
                self.send_to_leader_after(delay, LeaderInput::Remove(index));
            }
        }
    }

    pub(super) fn handle_source_failure(&mut self, source: PeerIndex) {
        for index in 0..self.peers.len() {
            let (receiver, context) = self.split_receiver(index);
            if receiver.handle_source_failure(&context, source) {
                self.run_receiver(index);
            }
        }
    }

    /// Starts timing the reassignment of the cells that `source` was to send.
    pub(super) fn record_orphans(&mut self, now: Duration, source: PeerIndex) {
        let manifest = &self.dataset.manifest;
        let has_live_holder = |cell: u64| {
            let holders = self
                .dataset
                .placement
                .get_holders(manifest.find_cell_segment(cell as CellId));
            let mut peers = holders
                .iter()
                .filter_map(|node| self.hosts[node.0 as usize].peer);
            peers.any(|peer| self.peers[peer].is_alive())
        };
        let receivers = self
            .peers
            .iter()
            .enumerate()
            .filter(|(_, peer)| peer.is_alive());
        for (index, peer) in receivers {
            for cells in peer.receiver.list_orphaned_cells(source) {
                if cells.iter().flatten().any(has_live_holder) {
                    self.statistics.record_orphan(now, index, cells);
                }
            }
        }
    }
}
