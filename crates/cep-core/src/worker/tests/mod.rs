//! Scripted scenarios for one worker. The simulator covers random faults across many.

mod availability;
mod crowded_holders;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{
    Extent, FileRecord, NodeId, Pattern, PeerId, RangeSet, RequestLayout, SegmentRecord, Selection,
    SelectionItem, VersionId, VersionInfo,
};
use cep_messages::dispatch::{
    Assignment, AssignmentId, Rank, ShortfallCause, Source, SourceStatus, WorkerCommand,
    WorkerReport,
};
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest, ProbeReply};

use super::*;

const FILE_BYTES: u64 = 1 << 20;
const BOUNDARY: u64 = 400_001;
const CELL_SHIFT: u32 = 14;
const ALL_CELLS: std::ops::Range<u64> = 0..65;
const TICK: Duration = Duration::from_millis(50);

/// Sources 0 and 1 hold the two segments. Higher indexes are relays.
fn get_source(index: u16) -> Source {
    Source {
        peer: PeerId(index.into()),
        address: SocketAddr::from(([127, 0, 0, 1], 1000 + index)),
        node: (index < 2).then_some(NodeId(index.into())),
    }
}

fn get_rank(order: u64) -> Rank {
    Rank { term: 1, order }
}

/// How a source reacts to a block; none for silence.
type Behavior<'a> = &'a dyn Fn(u16, &ClaimedBlock) -> Option<BlockOutcome>;

fn serve_all(_: u16, _: &ClaimedBlock) -> Option<BlockOutcome> {
    Some(BlockOutcome::Complete)
}

struct Scenario {
    worker: Worker,
    layout: Arc<RequestLayout>,
    now: Duration,
    /// The served leaves of each segment.
    served: [RangeSet; 2],
    reports: Vec<WorkerReport>,
    status: Option<SourceStatus>,
    /// What the sources answer to a probe.
    are_sources_readable: bool,
    /// How long a source takes to answer a probe, and the replies that are on their way.
    probe_delay: Duration,
    /// Added to the node IDs in probe replies, as if other nodes had taken over the addresses.
    node_id_offset: u64,
    /// Whether pings are answered regardless of the sources' behavior.
    are_pings_answered: bool,
    /// The probes that needed a connection.
    handshake_count: usize,
    /// Whether the sources defer every pull without the highest priority forever.
    is_bulk_deferred: bool,
    probe_replies: BTreeMap<SocketAddr, Duration>,
    probed_addresses: Vec<SocketAddr>,
}

impl Scenario {
    /// Starts a request for 1,500-byte runs in a file of two segments.
    fn new() -> Self {
        let mut scenario = Self::new_unacknowledged();
        scenario.worker.handle_attached();
        scenario
    }

    fn new_unacknowledged() -> Self {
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
        let mut worker = Worker::new(Duration::ZERO, layout.clone(), None);
        let addresses = [0, 1].map(|index| (NodeId(index.into()), get_source(index).address));
        worker.set_holders(Duration::ZERO, layout.segments(), addresses);
        Self {
            worker,
            layout,
            now: Duration::ZERO,
            served: Default::default(),
            reports: Vec::new(),
            status: Some(SourceStatus::default()),
            are_sources_readable: true,
            probe_delay: Duration::ZERO,
            node_id_offset: 0,
            are_pings_answered: false,
            handshake_count: 0,
            is_bulk_deferred: false,
            probe_replies: BTreeMap::new(),
            probed_addresses: Vec::new(),
        }
    }

    fn assign(&mut self, sequence: u64, cells: std::ops::Range<u64>, sources: &[u16]) {
        let assignment = Assignment {
            id: AssignmentId { term: 1, sequence },
            rank: get_rank(sequence),
            priority: 1,
            cells: cells.into(),
            source: get_source(sources[0]),
            fallbacks: sources[1..].iter().copied().map(get_source).collect(),
        };
        let command = WorkerCommand::Assign {
            assignments: vec![assignment],
            revocations: Vec::new(),
            report_interval_ms: 100,
        };
        self.worker.handle_command(self.now, command);
    }

    /// Runs for `duration`, and asserts that no leaf is served twice.
    fn run(&mut self, duration: Duration, behavior: Behavior) {
        let end = self.now + duration;
        while self.now < end {
            if let Some(status) = self.status.clone() {
                self.worker
                    .handle_command(self.now, WorkerCommand::SourceStatus(status));
            }
            while let Some(action) = self.worker.poll_action(self.now) {
                self.execute(action, behavior);
            }
            for (address, _) in self
                .probe_replies
                .extract_if(.., |_, time| *time <= self.now)
            {
                let node = NodeId(u64::from(address.port() - 1000) + self.node_id_offset);
                let reply = ProbeReply {
                    node: Some(node),
                    is_readable: self.are_sources_readable,
                };
                self.worker.handle_probe_reply(self.now, address, reply);
            }
            self.now += TICK;
        }
    }

    fn execute(&mut self, action: Action, behavior: Behavior) {
        match action {
            Action::Pull(pull) if self.is_bulk_deferred && pull.priority > 0 => {
                self.worker.handle_deferred(self.now, pull.id);
            }
            Action::Pull(pull) => {
                let outcomes = pull
                    .blocks
                    .iter()
                    .map(|block| behavior(pull.address.port() - 1000, block));
                let Some(outcomes) = outcomes.collect::<Option<Vec<_>>>() else {
                    return;
                };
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
                }
                let has_data = outcomes.iter().any(|outcome| match outcome {
                    BlockOutcome::Complete => true,
                    BlockOutcome::Partial { served, .. } => !served.is_empty(),
                });
                let delivery = Delivery {
                    id: pull.id,
                    outcomes,
                    selected_bytes: has_data.into(),
                    wire_bytes: 4096 * u64::from(has_data),
                    source_wait: Duration::ZERO,
                };
                self.worker.handle_delivery(self.now, &delivery);
            }
            Action::Probe(address) | Action::Ping(address) => {
                let is_ping = action == Action::Ping(address);
                self.probed_addresses.push(address);
                self.handshake_count += usize::from(!is_ping);
                let block = ClaimedBlock {
                    segment: 0,
                    leaves: RangeSet::new(),
                    positions: RangeSet::new(),
                };
                if (is_ping && self.are_pings_answered)
                    || behavior(address.port() - 1000, &block).is_some()
                {
                    self.probe_replies
                        .insert(address, self.now + self.probe_delay);
                }
            }
            Action::Report(report) => self.reports.push(report),
            Action::Disconnect(address) => _ = self.probe_replies.remove(&address),
            Action::RefreshHolders | Action::AnnounceUnavailable => {}
        }
    }

    fn assert_complete(&self) {
        assert_eq!(self.worker.get_completion(), Some(Completion::Complete));
        for (segment, served) in (0..).zip(&self.served) {
            assert_eq!(
                served,
                &self.layout.get_selected_leaves(segment, 0..FILE_BYTES)
            );
        }
    }

    fn list_unavailable(&self) -> (RangeSet, Vec<UnavailableReason>) {
        let (mut bytes, mut reasons) = (RangeSet::new(), Vec::new());
        for extent in self.worker.list_unavailable() {
            bytes = bytes.union(&extent.bytes.expand(0..FILE_BYTES));
            reasons.push(extent.reason);
        }
        reasons.dedup();
        (bytes, reasons)
    }

    fn list_shortfall_causes(&self) -> Vec<ShortfallCause> {
        let results = self.reports.iter().flat_map(|report| match report {
            WorkerReport::Progress(progress) => progress.ended_assignments.as_slice(),
            WorkerReport::Snapshot(_) => &[],
        });
        results
            .flat_map(|result| &result.shortfalls)
            .map(|shortfall| shortfall.cause)
            .collect()
    }
}

#[test]
fn overlapping_assignments_move_each_leaf_once() {
    let mut scenario = Scenario::new();
    scenario.assign(1, 10..40, &[2]);
    scenario.assign(2, ALL_CELLS, &[3]);
    scenario.assign(2, ALL_CELLS, &[3]);
    scenario.run(Duration::from_secs(1), &serve_all);
    scenario.assert_complete();
}

#[test]
fn fallback_completes_what_a_partial_relay_lacks() {
    let mut scenario = Scenario::new();
    scenario.assign(1, ALL_CELLS, &[2, 3]);
    scenario.run(Duration::from_secs(1), &|source, block| {
        let served = block
            .leaves
            .ranges()
            .iter()
            .map(|run| run.start + 1..run.end)
            .collect();
        Some(if source == 2 {
            BlockOutcome::Partial {
                served,
                reason: Absence::NotHeld,
            }
        } else {
            BlockOutcome::Complete
        })
    });
    scenario.assert_complete();
    assert_eq!(scenario.list_shortfall_causes(), []);
}

#[test]
fn stalled_source_is_reported_and_its_leaves_can_be_reassigned() {
    let mut scenario = Scenario::new();
    scenario.assign(1, ALL_CELLS, &[2]);
    scenario.run(Duration::from_secs(4), &|_, _| None);
    assert_eq!(scenario.list_shortfall_causes(), [ShortfallCause::Failed]);
    scenario.assign(2, ALL_CELLS, &[3]);
    scenario.run(Duration::from_secs(1), &serve_all);
    scenario.assert_complete();
}

#[test]
fn child_waits_only_for_an_assignment_of_lower_rank() {
    let mut scenario = Scenario::new();
    let get_state = |scenario: &Scenario, order, leaves: std::ops::Range<u64>| {
        let block = BlockRequest {
            segment: 0,
            leaves: leaves.into(),
            anchors: cep_proof::Anchors::root(),
        };
        scenario.worker.get_relay_state(get_rank(order), &[block])
    };
    assert_eq!(get_state(&scenario, 9, 0..64), RelayState::Unassigned);
    assert_eq!(
        get_state(&scenario, 9, 20..40),
        RelayState::Ready,
        "the relay selects none of these"
    );
    scenario.assign(5, ALL_CELLS, &[2]);
    scenario.run(TICK, &|_, _| None);
    for leaves in [0..64, 1500..1560] {
        assert_eq!(
            get_state(&scenario, 6, leaves.clone()),
            RelayState::Receiving
        );
        assert_eq!(get_state(&scenario, 5, leaves), RelayState::Unassigned);
    }
}

#[test]
fn resumed_leaves_are_pulled_again_only_if_corrupt() {
    let mut scenario = Scenario::new();
    let resumed = scenario.layout.get_selected_leaves(0, 0..FILE_BYTES);
    scenario.worker.add_unverified(0, &resumed);
    scenario.assign(1, ALL_CELLS, &[2]);
    scenario.run(Duration::from_secs(1), &serve_all);
    assert_eq!(scenario.served[0], RangeSet::new());
    assert_eq!(scenario.worker.get_completion(), None);
    let corrupt = resumed.clip(100..300);
    scenario.served[0] = resumed.subtract(&corrupt);
    scenario.worker.handle_verified(0, &scenario.served[0], 1);
    scenario.worker.handle_lost(0, &corrupt);
    scenario.assign(2, ALL_CELLS, &[2]);
    scenario.run(Duration::from_secs(1), &serve_all);
    scenario.assert_complete();
}
