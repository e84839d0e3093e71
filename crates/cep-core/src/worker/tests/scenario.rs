//! One worker, with scripted sources, one replica and a leader that only lists lost cells.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{
    Extent, FileRecord, NodeId, Pattern, PeerId, RangeSet, RequestLayout, SegmentRecord, Selection,
    SelectionItem, VersionId, VersionInfo,
};
use cep_messages::dispatch::{
    Assignment, AssignmentId, Rank, ShortfallCause, Source, WorkerCommand, WorkerReport,
};
use cep_messages::liveness::{NodeHeartbeat, PATH_TIMEOUT};
use cep_messages::pull::{Absence, Absences, BLOCKED_READ_THRESHOLD, BlockOutcome, ProbeReply};

use crate::heartbeats::HeartbeatTable;
use crate::worker::*;

pub const FILE_BYTES: u64 = 1 << 20;
pub const BOUNDARY: u64 = 400_001;
pub const CELL_SHIFT: u32 = 14;
pub const ALL_CELLS: std::ops::Range<u64> = 0..65;
pub const TICK: Duration = Duration::from_millis(50);

/// Sources 0 and 1 hold the two segments. Higher indexes are relays.
pub fn get_source(index: u16) -> Source {
    Source {
        peer: PeerId(index.into()),
        address: SocketAddr::from(([127, 0, 0, 1], 1000 + index)),
        node: (index < 2).then_some(NodeId(index.into())),
    }
}

pub fn get_rank(order: u64) -> Rank {
    Rank { term: 1, order }
}

/// How a source reacts to a block; none if it never answers.
pub type Behavior<'a> = &'a dyn Fn(u16, &ClaimedBlock) -> Option<BlockOutcome>;

pub fn serve_all(_: u16, _: &ClaimedBlock) -> Option<BlockOutcome> {
    Some(BlockOutcome::Complete)
}

/// What is wrong with a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Its host refuses connections.
    Dead,
    /// Only its kernel runs.
    Paused,
    /// It sends heartbeats, but no packet passes between it and the worker.
    Partitioned,
    /// It sends heartbeats, but the forwarder at its address is paused.
    PausedForwarder,
    /// It answers pings, and resets a connection whose response it cannot send.
    DropsLargePackets,
    /// It sends heartbeats, and answers everything this late.
    Slow(Duration),
    /// Its path delays pings, and starves the connections that carry responses.
    Congested,
    /// Like `Congested`, and its heartbeats are starved too.
    CongestedUplink,
    /// It is at its connection limit, and closes every connection with pulls.
    Full,
    /// It runs, but has not bound its parts.
    Unready,
    /// No read of its disk returns. Each segment is a file.
    BlockedDisk,
    /// The worker's host has no address from which to connect to it.
    NoLocalAddress,
}

/// A request that has reached its source, or its failure.
enum Exchange {
    Request(Action),
    PingError(PathError),
    ConnectionError(PathError),
}

pub struct Scenario {
    pub worker: Worker,
    pub layout: Arc<RequestLayout>,
    pub now: Duration,
    /// The served leaves of each segment.
    pub served: [RangeSet; 2],
    /// The list that the leader sends, or `None` without a leader.
    pub lost_cells: Option<RangeSet>,
    /// Whether the leader answers a list of unreachable holders.
    pub checks_routes: bool,
    /// The round trip to the replica, or `None` if it does not answer.
    pub replica_round_trip: Option<Duration>,
    /// Whether ping replies say that other connections of this host get responses.
    pub has_recent_delivery: bool,
    /// What every holder lists as absent.
    pub absences: Absences,
    faults: BTreeMap<u16, Fault>,
    /// The time from which each source knows a segment to be blocked.
    blocked_at: BTreeMap<(SocketAddr, u32), Duration>,
    pub heartbeats: HeartbeatTable,
    actions: Vec<Action>,
    /// The requests that wait in the kernel of a paused source.
    paused_actions: Vec<Action>,
    exchanges: Vec<(Duration, SocketAddr, Exchange)>,
}

impl Scenario {
    /// Starts a request for 1,500-byte runs in a file of two segments.
    pub fn new() -> Self {
        let mut scenario = Self::new_unacknowledged(0);
        scenario.worker.handle_attached();
        scenario
    }

    pub fn new_unacknowledged(seed: u64) -> Self {
        let version = VersionInfo {
            id: VersionId(1),
            name: "ocean@v1".parse().unwrap(),
            digest: [0; 32],
            cell_shift: CELL_SHIFT,
            file_count: 1,
            byte_count: FILE_BYTES,
        };
        let create_segment = |id: u32, bytes: std::ops::Range<u64>, first_cell| SegmentRecord {
            id,
            file: 0,
            extent: bytes.into(),
            root: [0; 32],
            first_cell,
            holders: vec![NodeId(id.into())],
        };
        let segments = vec![
            create_segment(0, 0..BOUNDARY, 0),
            create_segment(1, BOUNDARY..FILE_BYTES, 25),
        ];
        let extent =
            Extent::from_patterns([Pattern::new(777, 1500, [(14_400, 72)]).unwrap()]).unwrap();
        let selection = Selection::new([SelectionItem::new(0, Some(extent))]).unwrap();
        let files = vec![FileRecord {
            id: 0,
            name: "a".into(),
            length: FILE_BYTES,
        }];
        let layout = Arc::new(RequestLayout::new(version, selection, files, segments).unwrap());
        let mut worker = Worker::new(Duration::ZERO, Duration::ZERO, layout.clone(), None, seed);
        let addresses = [0, 1].map(|index| (NodeId(index.into()), get_source(index).address));
        worker.set_holders(layout.segments(), addresses);
        Self {
            worker,
            layout,
            now: Duration::ZERO,
            served: Default::default(),
            lost_cells: Some(RangeSet::new()),
            checks_routes: true,
            has_recent_delivery: false,
            replica_round_trip: Some(Duration::ZERO),
            absences: Absences::default(),
            faults: BTreeMap::new(),
            blocked_at: BTreeMap::new(),
            heartbeats: HeartbeatTable::new(Duration::ZERO),
            actions: Vec::new(),
            paused_actions: Vec::new(),
            exchanges: Vec::new(),
        }
    }

    pub fn set_fault(&mut self, source: u16, fault: impl Into<Option<Fault>>) {
        self.faults.remove(&source);
        self.faults
            .extend(fault.into().map(|fault| (source, fault)));
    }

    /// Applies the current faults to the requests that paused sources have not read.
    pub fn resume_requests(&mut self) {
        for action in std::mem::take(&mut self.paused_actions) {
            self.start_action(action);
        }
    }

    /// Makes the holders `nodes` store the second segment too.
    pub fn add_replicas(&mut self, nodes: impl Iterator<Item = u16> + Clone) {
        let mut segments = self.layout.segments().to_vec();
        segments[1].holders = nodes.clone().map(|index| NodeId(index.into())).collect();
        let addresses = nodes.map(|index| (NodeId(index.into()), get_source(index).address));
        self.worker.set_holders(&segments, addresses);
    }

    pub fn assign(&mut self, sequence: u64, cells: std::ops::Range<u64>, sources: &[u16]) {
        let sources = sources.iter().copied().map(get_source);
        self.assign_sources(sequence, cells, sources.collect());
    }

    pub fn assign_sources(
        &mut self,
        sequence: u64,
        cells: std::ops::Range<u64>,
        mut sources: Vec<Source>,
    ) {
        let assignment = Assignment {
            id: AssignmentId { term: 1, sequence },
            rank: get_rank(sequence),
            priority: 1,
            cells: cells.into(),
            source: sources.remove(0),
            fallbacks: sources,
        };
        let command = WorkerCommand::Assign {
            assignments: vec![assignment],
            revocations: Vec::new(),
            report_interval_ms: 100,
        };
        self.worker.handle_command(self.now, command);
    }

    /// Runs for `duration`, and asserts that no leaf is stored twice.
    pub fn run(&mut self, duration: Duration, behavior: Behavior) {
        let end = self.now + duration;
        while self.now < end {
            self.run_scheduler();
            while let Some(action) = self.worker.poll_action(self.now) {
                self.start_action(action);
                self.finish_exchanges(behavior);
            }
            self.finish_exchanges(behavior);
            self.now += TICK;
        }
    }

    /// Runs until there is a report, and returns the time. Fails after 28 s.
    pub fn wait_for_report(&mut self, behavior: Behavior) -> Duration {
        let deadline = self.now + Duration::from_secs(28);
        while self.worker.list_unavailable().is_empty() {
            assert!(self.now < deadline, "no report until {deadline:?}");
            self.run(TICK, behavior);
        }
        self.now
    }

    /// If there is no leader, asserts that the report is unconfirmed, and lets a leader answer.
    pub fn provide_leader(&mut self, behavior: Behavior) {
        if self.lost_cells.is_none() {
            assert_eq!(self.worker.get_report_state(), ReportState::Unconfirmed);
            self.lost_cells = Some(RangeSet::new());
            self.run(Duration::from_secs(1), behavior);
        }
    }

    pub fn send_heartbeat(&mut self, node: NodeId, sent_at: Duration, damage_id: Option<u32>) {
        let heartbeat = NodeHeartbeat {
            node,
            sent_at: Some(sent_at),
            is_saturated: false,
            is_lagging: matches!(self.faults.get(&(node.0 as u16)), Some(Fault::Slow(_))),
            absence_revision: damage_id,
        };
        self.heartbeats.handle_heartbeat(self.now, heartbeat);
    }

    pub fn run_scheduler(&mut self) {
        self.heartbeats.handle_tick(self.now);
        for index in [0, 1] {
            if !matches!(
                self.faults.get(&index),
                Some(Fault::Dead | Fault::Paused | Fault::CongestedUplink)
            ) {
                self.send_heartbeat(NodeId(index.into()), self.now, None);
            }
        }
        if let Some(cells) = self.lost_cells.clone() {
            self.worker
                .handle_command(self.now, WorkerCommand::LostCells(cells));
        }
    }

    fn start_action(&mut self, action: Action) {
        self.actions.push(action.clone());
        let address = match &action {
            Action::Pull(pull) => pull.address,
            Action::Probe(address) | Action::ListHoldings(address) | Action::Ping(address) => {
                *address
            }
            Action::QueryLiveness(query) => {
                if let Some(round_trip) = self.replica_round_trip {
                    let reply = self.heartbeats.answer_query(self.now, query);
                    self.worker.handle_liveness(self.now + round_trip, &reply);
                }
                return;
            }
            Action::RefreshHolders if self.lost_cells.is_some() => {
                return self.worker.set_holders(&[], []);
            }
            Action::Report(WorkerReport::Unreachable(nodes)) if self.checks_routes => {
                let command = WorkerCommand::RoutesChecked(nodes.current.clone());
                return self.worker.handle_command(self.now, command);
            }
            Action::Disconnect(address) => {
                return self.exchanges.retain(|(_, other, exchange)| {
                    other != address || !matches!(exchange, Exchange::ConnectionError(_))
                });
            }
            _ => return,
        };
        let is_ping = matches!(action, Action::Ping(_));
        let fail = if is_ping {
            Exchange::PingError
        } else {
            Exchange::ConnectionError
        };
        let (delay, exchange) = match self.faults.get(&(address.port() - 1000)) {
            Some(Fault::Paused | Fault::PausedForwarder) => {
                return self.paused_actions.push(action);
            }
            Some(Fault::Dead) => (Duration::ZERO, fail(PathError::Rejection)),
            Some(Fault::Partitioned) => (PATH_TIMEOUT, fail(PathError::Timeout)),
            Some(
                Fault::DropsLargePackets | Fault::Congested | Fault::CongestedUplink | Fault::Full,
            ) if !is_ping => (PATH_TIMEOUT + MIN_STALL_TIMEOUT, fail(PathError::Rejection)),
            Some(Fault::Congested | Fault::CongestedUplink) => {
                (Duration::from_millis(250), Exchange::Request(action))
            }
            Some(Fault::NoLocalAddress) => (Duration::ZERO, fail(PathError::Local)),
            Some(Fault::BlockedDisk) => {
                (self.start_blocked_reads(&action), Exchange::Request(action))
            }
            Some(&Fault::Slow(delay)) => (delay, Exchange::Request(action)),
            _ => (Duration::ZERO, Exchange::Request(action)),
        };
        self.exchanges.push((self.now + delay, address, exchange));
    }

    /// Returns the time until a blocked disk's holder answers `action`.
    fn start_blocked_reads(&mut self, action: &Action) -> Duration {
        let Action::Pull(pull) = action else {
            return Duration::ZERO;
        };
        let times = pull.blocks.iter().map(|block| {
            let entry = self.blocked_at.entry((pull.address, block.segment));
            *entry.or_insert(self.now + BLOCKED_READ_THRESHOLD)
        });
        times.max().unwrap_or_default().saturating_sub(self.now)
    }

    fn finish_exchanges(&mut self, behavior: Behavior) {
        while let Some(index) = self
            .exchanges
            .iter()
            .position(|(time, ..)| *time <= self.now)
        {
            let (now, (_, address, exchange)) = (self.now, self.exchanges.remove(index));
            let fault = self.faults.get(&(address.port() - 1000)).copied();
            let is_unready = fault == Some(Fault::Unready);
            match exchange {
                Exchange::Request(Action::Pull(pull)) if is_unready => {
                    self.answer_pull(&pull, &|_, _| Some(BlockOutcome::absent(Absence::Unready)));
                }
                Exchange::Request(Action::Pull(pull)) if fault == Some(Fault::BlockedDisk) => {
                    self.answer_pull(&pull, &|_, _| Some(BlockOutcome::absent(Absence::Blocked)));
                }
                Exchange::Request(Action::Pull(pull)) => self.answer_pull(&pull, behavior),
                Exchange::Request(Action::Ping(_)) => {
                    let reply = ProbeReply {
                        absence_revision: (is_unready || !self.absences.segments.is_empty())
                            .then_some(7),
                        is_full: fault == Some(Fault::Full),
                        delivered_host: self.has_recent_delivery.then_some(address.ip()),
                        node: Some(NodeId((address.port() - 1000).into())),
                    };
                    self.worker.handle_ping_result(now, address, Ok(reply));
                }
                Exchange::Request(Action::ListHoldings(_)) => {
                    let mut absences = self.absences.clone();
                    absences
                        .segments
                        .extend(is_unready.then(|| (Absence::Unready, (0..2).into())));
                    for (&(_, id), &time) in self.blocked_at.range((address, 0)..(address, 2)) {
                        if time <= now {
                            let ids = absences.segments.entry(Absence::Blocked).or_default();
                            ids.push(id.into()..u64::from(id) + 1);
                        }
                    }
                    self.worker.handle_absences(now, address, &absences);
                }
                Exchange::Request(_) => self.worker.handle_probe_reply(now, address),
                Exchange::PingError(error) => {
                    self.worker.handle_ping_result(now, address, Err(error))
                }
                Exchange::ConnectionError(error) => {
                    self.exchanges.retain(|(_, other, exchange)| {
                        *other != address || !matches!(exchange, Exchange::ConnectionError(_))
                    });
                    self.worker.handle_source_failure(now, address, error);
                }
            }
        }
    }

    fn answer_pull(&mut self, pull: &PlannedPull, behavior: Behavior) {
        let outcomes = pull
            .blocks
            .iter()
            .map(|block| behavior(pull.address.port() - 1000, block));
        let Some(outcomes) = outcomes.collect::<Option<Vec<_>>>() else {
            return;
        };
        if !self.worker.accept_response(pull.id) {
            return;
        }
        let mut has_data = false;
        let blocks = pull.blocks.iter().zip(&outcomes);
        for (block, outcome) in blocks.filter(|(block, _)| block.is_stored) {
            let leaves = match outcome {
                BlockOutcome::Complete => &block.leaves,
                BlockOutcome::Partial { served, .. } => served,
            };
            let served = &mut self.served[block.segment as usize];
            assert!(
                served.intersect(leaves).is_empty(),
                "{leaves:?} moved twice"
            );
            *served = served.union(leaves);
            has_data |= !leaves.is_empty();
        }
        let delivery = Delivery {
            id: pull.id,
            outcomes,
            selected_bytes: has_data.into(),
            wire_bytes: 4096 * u64::from(has_data),
            source_wait: Duration::ZERO,
        };
        self.worker.handle_delivery(self.now, &delivery);
    }

    pub fn count_actions(&self, predicate: impl Fn(&Action) -> bool) -> usize {
        self.actions
            .iter()
            .filter(|action| predicate(action))
            .count()
    }

    pub fn assert_complete(&self) {
        assert_eq!(self.worker.get_completion(), Some(Completion::Complete));
        for (segment, served) in (0..).zip(&self.served) {
            assert_eq!(
                served,
                &self.layout.get_selected_leaves(segment, 0..FILE_BYTES)
            );
        }
    }

    pub fn list_unavailable(&self) -> (RangeSet, Vec<UnavailableReason>) {
        let (mut bytes, mut reasons) = (RangeSet::new(), Vec::new());
        for extent in self.worker.list_unavailable() {
            bytes = bytes.union(&extent.bytes.expand(0..FILE_BYTES));
            reasons.push(extent.reason);
        }
        reasons.dedup();
        (bytes, reasons)
    }

    pub fn list_shortfall_causes(&self) -> Vec<ShortfallCause> {
        let results = self.actions.iter().flat_map(|action| match action {
            Action::Report(WorkerReport::Progress(progress)) => {
                progress.ended_assignments.as_slice()
            }
            _ => &[],
        });
        results
            .flat_map(|result| &result.shortfalls)
            .map(|shortfall| shortfall.cause)
            .collect()
    }
}
