//! One worker, with scripted sources, one replica and a leader that only lists lost cells.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{
    Extent, FileRecord, LEAF_BYTES, NodeId, Pattern, PeerId, RangeSet, RequestLayout,
    SegmentRecord, Selection, SelectionItem, VersionId, VersionInfo,
};
use cep_messages::dispatch::{
    Assignment, AssignmentId, Rank, ShortfallCause, Source, WorkerCommand, WorkerReport,
};
use cep_messages::liveness::{ForwardedList, NodeHeartbeat};
use cep_messages::pull::{Absence, Absences, BLOCKED_READ_THRESHOLD, BlockOutcome, ProbeReply};

use crate::heartbeats::HeartbeatTable;
use crate::monitor::{ACKNOWLEDGEMENT_TIMEOUT, HolderMonitor, MonitorAction, Reply, TestPull};
use crate::worker::*;

pub const FILE_BYTES: u64 = 1 << 20;
pub const BOUNDARY: u64 = 400_001;
pub const CELL_SHIFT: u32 = 14;
pub const ALL_CELLS: std::ops::Range<u64> = 0..65;
pub const TICK: Duration = Duration::from_millis(50);
/// The time from a holder's first blocked read until it lists all files of that disk.
const BLOCKED_DISK_DELAY: Duration = Duration::from_millis(12_500);
/// Before that, it lists them as untested for this long.
const UNTESTED_DURATION: Duration = Duration::from_millis(6500);
pub const DISK_TIMEOUT: Duration = Duration::from_secs(60);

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

/// A holder with a long queue, which only tests pass.
pub fn serve_tests(_: u16, block: &ClaimedBlock) -> Option<BlockOutcome> {
    block.positions.is_empty().then_some(BlockOutcome::Complete)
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
    /// Its path drops the responses to pulls.
    DropsLargePackets,
    /// It sends heartbeats, and answers everything this late.
    Slow(Duration),
    /// Like `DropsLargePackets`, and its heartbeats are dropped too.
    CongestedUplink,
    /// It answers pings, and closes every other connection.
    Full,
    /// It runs, but has not bound its parts.
    Unready,
    /// No read of its disk returns. Each segment is a file.
    BlockedDisk,
    /// The worker's host has no address from which to connect to it.
    NoLocalAddress,
}

/// What the worker or its monitor sends to a source.
#[derive(Clone)]
enum Request {
    Pull(PlannedPull),
    Probe,
    Monitor(MonitorAction),
    /// A ping of this node, and when it was sent.
    Ping(NodeId, Duration),
}

/// The result of a request.
enum Exchange {
    Answer(Request),
    Error(Request),
    /// Of this holder, and whether it is that of a ping.
    PathTimeout(Option<NodeId>, bool),
}

/// The connection that carries the pulls of one source. Tests and lists bypass it.
#[derive(Default)]
struct Connection {
    /// The holder and the time of each unanswered pull.
    pulls: BTreeMap<u64, (Option<NodeId>, Duration)>,
    /// Whether the path has dropped a message, behind which all others wait.
    is_stuck: bool,
}

pub struct Scenario {
    pub worker: Worker,
    pub monitor: HolderMonitor,
    pub layout: Arc<RequestLayout>,
    pub now: Duration,
    /// The served leaves of each segment.
    pub served: [RangeSet; 2],
    /// The list that the leader sends, or `None` without a leader.
    pub lost_cells: Option<RangeSet>,
    pub has_replica: bool,
    /// What every holder lists as absent.
    pub absences: Absences,
    faults: BTreeMap<u16, Fault>,
    /// The time from which each source knows a segment to be blocked.
    blocked_at: BTreeMap<(SocketAddr, u32), Duration>,
    pub heartbeats: HeartbeatTable,
    actions: Vec<Action>,
    pub monitor_actions: Vec<MonitorAction>,
    /// The segments of which each source has refused leaves, and which it therefore checks for its list.
    refused: BTreeSet<(SocketAddr, u32)>,
    connections: BTreeMap<SocketAddr, Connection>,
    /// The requests that wait in the kernel of a paused source.
    paused_requests: Vec<(SocketAddr, Request)>,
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
            lineage: Default::default(),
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
            monitor: HolderMonitor::default(),
            has_replica: true,
            absences: Absences::default(),
            faults: BTreeMap::new(),
            blocked_at: BTreeMap::new(),
            heartbeats: HeartbeatTable::new(Duration::ZERO),
            actions: Vec::new(),
            monitor_actions: Vec::new(),
            refused: BTreeSet::new(),
            connections: BTreeMap::new(),
            paused_requests: Vec::new(),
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
        for (address, request) in std::mem::take(&mut self.paused_requests) {
            self.send_request(address, request);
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
            self.worker.check_holders(self.now, &mut self.monitor);
            while let Some(action) = self.monitor.poll_action() {
                self.start_monitor_action(action);
            }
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

    pub fn assert_report_stays(&mut self, duration: Duration) {
        let (end, expected) = (self.now + duration, self.list_unavailable());
        assert!(!expected.0.is_empty());
        while self.now < end {
            self.run(TICK, &serve_all);
            assert_eq!(self.list_unavailable(), expected);
        }
    }

    /// If there is no leader, asserts that the report is unconfirmed, and lets a leader answer. Then
    /// waits for the next liveness query.
    pub fn provide_leader(&mut self, behavior: Behavior) {
        if self.lost_cells.is_none() {
            assert_eq!(self.worker.get_report_state(), ReportState::Unconfirmed);
            self.lost_cells = Some(RangeSet::new());
        }
        self.run(Duration::from_secs(5), behavior);
    }

    pub fn send_heartbeat(&mut self, node: NodeId, sent_at: Duration, revision: Option<u32>) {
        let heartbeat = NodeHeartbeat {
            node,
            sent_at: Some(sent_at),
            needs_clock: false,
            absence_revision: revision,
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
                let is_unready = self.faults.get(&index) == Some(&Fault::Unready);
                let node = NodeId(index.into());
                let revision = (is_unready || !self.absences.leaves.is_empty()).then_some(7);
                self.send_heartbeat(node, self.now, revision.or(self.absences.revision));
                // Only a test that sets a revision has its lists forwarded.
                for (version, filter) in self.heartbeats.take_list_requests(self.now, node) {
                    let list = self.absences.revision.map(|_| ForwardedList {
                        version,
                        requested_at: self.now,
                        absences: filter.select_entries(&self.absences),
                    });
                    (list.into_iter()).for_each(|list| self.heartbeats.handle_list(node, list));
                }
            }
        }
        if let Some(cells) = self.lost_cells.clone() {
            self.worker
                .handle_command(self.now, WorkerCommand::LostCells(cells));
        }
    }

    fn start_action(&mut self, action: Action) {
        self.actions.push(action.clone());
        match action {
            Action::Pull(pull) => {
                let connection = self.connections.entry(pull.address).or_default();
                connection.pulls.insert(pull.id, (pull.node, self.now));
                if let Some(node) = pull.node {
                    self.monitor.handle_attempt(self.now, node);
                }
                self.send_request(pull.address, Request::Pull(pull));
            }
            Action::Probe(address) => self.send_request(address, Request::Probe),
            Action::RefreshHolders if self.lost_cells.is_some() => self.worker.set_holders(&[], []),
            Action::Disconnect(address) => {
                self.connections.remove(&address);
                (self.exchanges).retain(|(_, other, exchange)| {
                    *other != address || !matches!(exchange, Exchange::PathTimeout(_, false))
                });
            }
            _ => {}
        }
    }

    fn start_monitor_action(&mut self, action: MonitorAction) {
        self.monitor_actions.push(action.clone());
        match &action {
            MonitorAction::QueryLiveness(query) if self.has_replica => {
                (self.heartbeats).handle_heard_nodes(self.now, &query.heard_nodes);
                (self.heartbeats).handle_needed_lists(self.now, &query.needed_lists);
                let reply = self.heartbeats.answer_query(self.now, query);
                self.monitor.handle_liveness(self.now, &reply);
            }
            MonitorAction::QueryLiveness(_) => {}
            MonitorAction::Ping { node, address } => {
                self.send_request(*address, Request::Ping(*node, self.now))
            }
            MonitorAction::ListAbsences { address, .. }
            | MonitorAction::Test(TestPull { address, .. }) => {
                self.send_request(*address, Request::Monitor(action));
            }
        }
    }

    fn send_request(&mut self, address: SocketAddr, request: Request) {
        let is_ping = matches!(request, Request::Ping(..));
        let (node, segments) = match &request {
            Request::Pull(pull) => (
                pull.node,
                Vec::from_iter(pull.blocks.iter().map(|block| block.segment)),
            ),
            Request::Monitor(MonitorAction::Test(test)) => {
                let segments = test.blocks.iter().map(|(record, _)| record.id);
                (Some(test.node), segments.collect())
            }
            Request::Ping(node, _) | Request::Monitor(MonitorAction::ListAbsences { node, .. }) => {
                (Some(*node), Vec::new())
            }
            _ => (None, Vec::new()),
        };
        let mut unshared = Connection::default();
        let connection = match request {
            Request::Monitor(_) | Request::Ping(..) => &mut unshared,
            _ => self.connections.entry(address).or_default(),
        };
        let (delay, exchange) = match self.faults.get(&(address.port() - 1000)) {
            Some(Fault::Dead) => (Duration::ZERO, Exchange::Error(request)),
            _ if connection.is_stuck => return,
            Some(Fault::Paused | Fault::PausedForwarder) => {
                return self.paused_requests.push((address, request));
            }
            Some(Fault::Partitioned) => {
                connection.is_stuck = true;
                (
                    ACKNOWLEDGEMENT_TIMEOUT,
                    Exchange::PathTimeout(node, is_ping),
                )
            }
            Some(Fault::DropsLargePackets | Fault::CongestedUplink) if !segments.is_empty() => {
                connection.is_stuck = true;
                let reply = Reply {
                    oldest_pull_at: Some(self.now),
                    has_pending_pulls: true,
                };
                node.inspect(|&node| self.monitor.handle_reply(self.now, node, reply));
                return;
            }
            Some(Fault::Full) if !is_ping => (Duration::ZERO, Exchange::Error(request)),
            Some(Fault::NoLocalAddress) => (Duration::ZERO, Exchange::Error(request)),
            Some(Fault::BlockedDisk) => (
                self.start_blocked_reads(address, &segments),
                Exchange::Answer(request),
            ),
            Some(&Fault::Slow(delay)) => (delay, Exchange::Answer(request)),
            _ => (Duration::ZERO, Exchange::Answer(request)),
        };
        self.exchanges.push((self.now + delay, address, exchange));
    }

    /// Returns the time until the holder of a blocked disk answers a pull of `segments`. It finds its
    /// other blocked files by itself.
    fn start_blocked_reads(&mut self, address: SocketAddr, segments: &[u32]) -> Duration {
        let mut answered_at = self.now;
        for id in (0..2).filter(|_| !segments.is_empty()) {
            let time =
                (self.blocked_at.entry((address, id))).or_insert(self.now + BLOCKED_DISK_DELAY);
            if segments.contains(&id) {
                *time = (self.now + BLOCKED_READ_THRESHOLD).min(*time);
                answered_at = answered_at.max(*time);
            }
        }
        answered_at - self.now
    }

    fn finish_exchanges(&mut self, behavior: Behavior) {
        while let Some(index) = (self.exchanges.iter()).position(|(time, ..)| *time <= self.now) {
            let (now, (_, address, exchange)) = (self.now, self.exchanges.remove(index));
            let source = address.port() - 1000;
            let is_node = |node: NodeId| node.0 == u64::from(source);
            let absence = match self.faults.get(&source) {
                Some(Fault::Unready) => Some(Absence::Unready),
                Some(Fault::BlockedDisk) => Some(Absence::Blocked),
                _ => None,
            };
            let refuse = |_, _: &ClaimedBlock| absence.map(BlockOutcome::absent);
            let read: Behavior = if absence.is_some() { &refuse } else { behavior };
            match exchange {
                Exchange::PathTimeout(node, _) => self.monitor.handle_path_timeout(now, node),
                Exchange::Answer(Request::Probe) => {
                    self.record_reply(address, None);
                    self.worker.handle_probe_reply(now, address);
                }
                Exchange::Answer(Request::Pull(pull)) if pull.node.is_none_or(is_node) => {
                    self.answer_pull(&pull, read);
                }
                Exchange::Answer(Request::Pull(_)) => self.fail_connection(address),
                Exchange::Answer(Request::Monitor(MonitorAction::Test(test)))
                    if is_node(test.node) =>
                {
                    self.answer_test(test, read);
                }
                Exchange::Answer(Request::Ping(node, sent_at)) => {
                    let has_absence =
                        absence == Some(Absence::Unready) || !self.absences.segments.is_empty();
                    let reply = ProbeReply {
                        absence_revision: has_absence.then_some(7),
                        node: Some(NodeId(source.into())),
                    };
                    self.monitor.handle_path_delay(node, sent_at, now - sent_at);
                    self.monitor
                        .handle_ping_result(now, node, sent_at, Some(reply));
                }
                Exchange::Answer(Request::Monitor(MonitorAction::ListAbsences {
                    node,
                    version,
                    requested_at,
                    filter,
                    ..
                })) if is_node(node) => {
                    self.record_unshared_reply(node, address, None);
                    let absences = filter.select_entries(&self.list_absences(address, behavior));
                    (self.monitor).handle_absences(now, node, version, requested_at, absences);
                }
                Exchange::Answer(Request::Monitor(action))
                | Exchange::Error(Request::Monitor(action)) => match action {
                    MonitorAction::ListAbsences { node, .. }
                    | MonitorAction::Test(TestPull { node, .. }) => {
                        self.monitor.handle_error(now, node)
                    }
                    _ => unreachable!("{action:?} needs no connection"),
                },
                Exchange::Error(Request::Ping(node, sent_at)) => {
                    self.monitor.handle_ping_result(now, node, sent_at, None)
                }
                Exchange::Error(_) => self.fail_connection(address),
            }
        }
    }

    pub fn fail_connection(&mut self, address: SocketAddr) {
        let pulls = self.connections.remove(&address).unwrap_or_default().pulls;
        for node in pulls.values().filter_map(|&(node, _)| node) {
            self.monitor.handle_error(self.now, node);
        }
        self.worker.handle_source_failure(address);
    }

    fn list_absences(&self, address: SocketAddr, behavior: Behavior) -> Absences {
        let (source, mut absences) = (address.port() - 1000, self.absences.clone());
        let fault = self.faults.get(&source);
        for id in 0..2 {
            let blocked_at = self.blocked_at.get(&(address, id));
            let reason = match (fault, blocked_at) {
                (Some(Fault::Unready), _) => Some(Absence::Unready),
                (Some(Fault::BlockedDisk), Some(&time)) if self.now >= time + DISK_TIMEOUT => {
                    Some(Absence::TimedOut)
                }
                (Some(Fault::BlockedDisk), Some(&time))
                    if (time.saturating_sub(UNTESTED_DURATION)..time).contains(&self.now)
                        && self.blocked_at[&(address, 1 - id)] <= self.now =>
                {
                    Some(Absence::Untested)
                }
                (Some(Fault::BlockedDisk), Some(&time)) if self.now >= time => {
                    Some(Absence::Blocked)
                }
                _ => None,
            };
            let leaves = RangeSet::from(0..FILE_BYTES / LEAF_BYTES);
            if let Some(reason) = reason {
                absences.leaves.push((id, reason, leaves));
            } else if !absences.is_truncated()
                && self.refused.contains(&(address, id))
                && let Some(BlockOutcome::Partial { served, reason }) =
                    behavior(source, &ClaimedBlock::new(id, leaves.clone()))
            {
                absences.leaves.push((id, reason, leaves.subtract(&served)));
            }
        }
        absences
    }

    /// Tells the monitor of a reply on the connection to `address`, which may end a pull.
    fn record_reply(&mut self, address: SocketAddr, ended_id: Option<u64>) {
        let pulls = &mut self.connections.entry(address).or_default().pulls;
        let oldest = pulls.values().find_map(|&(node, time)| Some((node?, time)));
        pulls.retain(|&id, _| Some(id) != ended_id);
        if let Some((node, sent_at)) = oldest {
            self.record_unshared_reply(node, address, Some(sent_at));
        }
    }

    fn record_unshared_reply(
        &mut self,
        node: NodeId,
        address: SocketAddr,
        oldest_pull_at: Option<Duration>,
    ) {
        let pulls = &self.connections.entry(address).or_default().pulls;
        let reply = Reply {
            oldest_pull_at,
            has_pending_pulls: pulls.values().any(|(node, _)| node.is_some()),
        };
        self.monitor.handle_reply(self.now, node, reply);
    }

    /// Returns whether `outcomes` have a served leaf.
    fn record_outcomes(
        &mut self,
        node: NodeId,
        address: SocketAddr,
        blocks: &[ClaimedBlock],
        outcomes: &[BlockOutcome],
    ) -> bool {
        let mut is_served = false;
        for (block, outcome) in blocks.iter().zip(outcomes) {
            is_served |=
                !matches!(outcome, BlockOutcome::Partial { served, .. } if served.is_empty());
            if *outcome != BlockOutcome::Complete {
                self.refused.insert((address, block.segment));
                (self.monitor).handle_negative_reply(self.now, node, VersionId(1));
            }
        }
        if is_served {
            self.monitor.handle_complete_response(self.now, node);
        }
        is_served
    }

    fn answer_test(&mut self, test: TestPull, behavior: Behavior) {
        let TestPull { node, address, .. } = test;
        let blocks = test.blocks.into_iter();
        let blocks =
            Vec::from_iter(blocks.map(|(record, leaves)| ClaimedBlock::new(record.id, leaves)));
        let outcomes = blocks
            .iter()
            .map(|block| behavior(address.port() - 1000, block));
        let Some(outcomes) = outcomes.collect::<Option<Vec<_>>>() else {
            return;
        };
        self.record_unshared_reply(node, address, Some(self.now));
        if self.record_outcomes(node, address, &blocks, &outcomes)
            && self
                .connections
                .get(&address)
                .is_some_and(|old| old.is_stuck)
        {
            self.connections.remove(&address);
            self.worker.handle_source_failure(address);
            self.record_unshared_reply(node, address, Some(self.now));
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
        self.record_reply(pull.address, Some(pull.id));
        if !self.worker.accept_response(pull.id) {
            return;
        }
        if let Some(node) = pull.node {
            self.record_outcomes(node, pull.address, &pull.blocks, &outcomes);
        }
        let mut has_data = false;
        for (block, outcome) in pull.blocks.iter().zip(&outcomes) {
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
