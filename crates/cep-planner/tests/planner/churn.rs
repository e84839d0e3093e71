//! Peers, stages, caches and versions come and go between any two steps of the planner. It must not
//! panic, must list exactly the lost cells, and must complete every request once the churn ends.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{
    Extent, Location, Manifest, ManifestBuilder, NodeId, Pattern, PeerId, Placement, RangeSet,
    Selection, SelectionItem, VersionId,
};
use cep_messages::dispatch::{
    Assignment, AssignmentId, AssignmentResult, Holdings, Progress, Shortfall, ShortfallCause,
    Snapshot, StageCommand, UnreachableNodes, UploadLoad, WorkerCommand, WorkerReport,
};
use cep_messages::share::{Owner, Share};
use cep_planner::{Output, Planner};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::cluster::VERSIONS;

const NODE_COUNT: u64 = 6;
/// Segment `i` is on node `i` alone. The other nodes are idle, and get stages.
const SEGMENT_COUNT: u64 = 2;
const SEGMENT_BYTES: u64 = 1 << 20;
const MAX_STRIDE_BYTES: u64 = 32 << 10;
/// The interval at which an idle receiver repeats its snapshot.
const SNAPSHOT_TICK_COUNT: u32 = 24;

struct Receiver {
    version: VersionId,
    selection: Arc<Selection>,
    share: Share,
    /// The host and the ID of a stage.
    stage: Option<(PeerId, u64)>,
    is_attached: bool,
    missing: RangeSet,
    held: RangeSet,
    assignments: Vec<Assignment>,
    last_assignment: Option<AssignmentId>,
}

struct Churn {
    planner: Planner,
    rng: StdRng,
    now: Duration,
    term: u64,
    manifest: Arc<Manifest>,
    /// Whether each node is attached.
    nodes: [bool; NODE_COUNT as usize],
    receivers: BTreeMap<PeerId, Receiver>,
    next_id: u64,
    /// The share of the workers that need one run, and no strides.
    dense_share: f64,
    /// The stages that have been started on nodes, and on workers.
    stage_counts: [usize; 2],
    /// Whether the leader is always busy, and has several threads for its searches.
    is_busy: bool,
}

fn get_address(peer: PeerId) -> SocketAddr {
    SocketAddr::from(((peer.0 as u32).to_be_bytes(), 1))
}

fn get_location(peer: PeerId) -> Location {
    let labels = ["a/1", "a/2", "a", "b/1"];
    (labels.get(peer.0 as usize % 6)).map_or_else(Location::default, |text| text.parse().unwrap())
}

impl Churn {
    fn new(seed: u64, is_busy: bool) -> Self {
        let get_bytes = |index| index * SEGMENT_BYTES..(index + 1) * SEGMENT_BYTES;
        let segments = (0..SEGMENT_COUNT).map(|index| (get_bytes(index).into(), [0; 32]));
        let mut builder = ManifestBuilder::new();
        (builder.add_file("data", SEGMENT_COUNT * SEGMENT_BYTES, segments)).unwrap();
        let mut churn = Self {
            planner: Planner::new(0),
            rng: StdRng::seed_from_u64(seed),
            now: Duration::ZERO,
            term: 0,
            manifest: Arc::new(builder.finish()),
            nodes: Default::default(),
            receivers: BTreeMap::new(),
            next_id: 100,
            dense_share: [0.05, 0.9][seed as usize % 2],
            stage_counts: [0; 2],
            is_busy,
        };
        churn.start_term();
        churn.attach_all();
        churn
    }

    fn start_term(&mut self) {
        self.term += 1;
        let settings = ["search_threads=1", "search_threads=3"][usize::from(self.is_busy)];
        self.planner = Planner::with_settings(self.term, settings.parse().unwrap());
        self.nodes = Default::default();
        (self.receivers.values_mut()).for_each(|receiver| receiver.is_attached = false);
        VERSIONS.into_iter().for_each(|id| self.load_version(id));
    }

    /// Loads `version`, or replaces its placement.
    fn load_version(&mut self, version: VersionId) {
        let placement: Placement = (0..SEGMENT_COUNT).map(|node| [NodeId(node)]).collect();
        (self.planner).set_version(version, self.manifest.clone(), Arc::new(placement));
        for node in (0..SEGMENT_COUNT).filter(|&node| self.nodes[node as usize]) {
            let holdings = Holdings::new(version, (node..node + 1).into());
            (self.planner).handle_holdings(self.now, PeerId(node), &holdings);
        }
    }

    fn attach_all(&mut self) {
        for node in 0..NODE_COUNT {
            if !self.nodes[node as usize] {
                self.attach_node(PeerId(node));
            }
        }
        let detached = self.receivers.iter().filter(|(_, it)| !it.is_attached);
        for peer in Vec::from_iter(detached.map(|(&peer, _)| peer)) {
            self.attach_receiver(peer);
        }
    }

    fn attach_node(&mut self, peer: PeerId) {
        self.detach_peer(peer);
        (self.planner).add_holder(self.now, peer, NodeId(peer.0), get_address(peer));
        self.planner.set_location(peer, &get_location(peer));
        self.nodes[peer.0 as usize] = true;
        for version in VERSIONS.into_iter().filter(|_| peer.0 < SEGMENT_COUNT) {
            let holdings = Holdings::new(version, (peer.0..peer.0 + 1).into());
            self.planner.handle_holdings(self.now, peer, &holdings);
        }
    }

    fn is_attached(&self, peer: PeerId) -> bool {
        match self.nodes.get(peer.0 as usize) {
            Some(&is_attached) => is_attached,
            None => self.receivers.get(&peer).is_some_and(|it| it.is_attached),
        }
    }

    fn detach_peer(&mut self, peer: PeerId) {
        self.planner.remove_peer(self.now, peer);
        if let Some(is_attached) = self.nodes.get_mut(peer.0 as usize) {
            *is_attached = false;
        }
        for (&id, receiver) in &mut self.receivers {
            receiver.is_attached &= id != peer && receiver.stage.is_none_or(|it| it.0 != peer);
        }
    }

    fn attach_receiver(&mut self, peer: PeerId) {
        self.detach_peer(peer);
        let (now, receiver) = (self.now, &self.receivers[&peer]);
        let (version, selection) = (receiver.version, receiver.selection.clone());
        match receiver.stage {
            Some((host, _)) if !self.is_attached(host) => return,
            Some(stage) => {
                (self.planner).add_stager(now, peer, stage, version, selection, receiver.share);
            }
            None => {
                let address = Some(get_address(peer));
                (self.planner).add_worker(now, peer, address, version, selection, receiver.share);
                self.planner.set_location(peer, &get_location(peer));
            }
        }
        self.receivers.get_mut(&peer).unwrap().is_attached = true;
        self.send_snapshot(peer);
    }

    fn send_snapshot(&mut self, peer: PeerId) {
        let receiver = &self.receivers[&peer];
        let snapshot = Snapshot {
            can_stage: receiver.stage.is_none(),
            window: None,
            missing_cells: receiver.missing.clone(),
            held_cells: receiver.held.clone(),
            assignments: receiver.assignments.clone(),
            last_assignment: receiver.last_assignment,
            held_bytes: receiver.held.count() << self.manifest.cell_shift(),
        };
        (self.planner).handle_report(self.now, peer, &WorkerReport::Snapshot(snapshot));
    }

    fn add_receiver(
        &mut self,
        (version, selection, share): (VersionId, Selection, Share),
        stage: Option<(PeerId, u64)>,
    ) -> PeerId {
        let extent = selection.get_extent(0).unwrap();
        let cells = (0..self.manifest.cell_count())
            .filter(|&cell| extent.overlaps(&self.manifest.get_cell(cell).offsets));
        let receiver = Receiver {
            version,
            missing: cells.map(|cell| cell.into()..u64::from(cell) + 1).collect(),
            selection: Arc::new(selection),
            share,
            stage,
            is_attached: false,
            held: RangeSet::new(),
            assignments: Vec::new(),
            last_assignment: None,
        };
        self.next_id += 1;
        self.receivers.insert(PeerId(self.next_id), receiver);
        PeerId(self.next_id)
    }

    fn add_worker(&mut self) {
        let rng = &mut self.rng;
        let (length, stride) = (
            rng.random_range(2000..6000),
            rng.random_range(9000..MAX_STRIDE_BYTES),
        );
        let extent = match rng.random_bool(self.dense_share) {
            true => Extent::from(0..rng.random_range(1..2 * SEGMENT_BYTES)),
            false => {
                let row_count = SEGMENT_COUNT * SEGMENT_BYTES / stride - 1;
                let offset = rng.random_range(0..stride - length);
                let pattern = Pattern::new(offset, length, [(stride, row_count)]).unwrap();
                Extent::from_patterns([pattern]).unwrap()
            }
        };
        let job = ["", "", "", "other"][rng.random_range(0..4)]
            .parse()
            .unwrap();
        let version = VERSIONS[rng.random_range(0..8) / 7];
        let selection = Selection::new([SelectionItem::new(0, Some(extent))]).unwrap();
        let share = Share::new(Owner::default(), &job);
        let peer = self.add_receiver((version, selection, share), None);
        self.attach_receiver(peer);
    }

    fn remove_receiver(&mut self, peer: PeerId) {
        self.detach_peer(peer);
        (self.receivers).retain(|&id, it| id != peer && it.stage.is_none_or(|it| it.0 != peer));
    }

    fn deliver_outputs(&mut self) {
        while let Some((peer, output)) = self.planner.poll_output() {
            match output {
                _ if !self.is_attached(peer) => {}
                Output::Worker(WorkerCommand::Assign {
                    assignments,
                    revocations,
                    ..
                }) => {
                    let receiver = self.receivers.get_mut(&peer).unwrap();
                    (receiver.assignments).retain(|it| revocations.iter().all(|r| r.id != it.id));
                    let last_id = assignments.iter().map(|assignment| assignment.id).max();
                    receiver.last_assignment = receiver.last_assignment.max(last_id);
                    receiver.assignments.extend(assignments);
                }
                Output::Worker(_) => {}
                Output::Holder(StageCommand::Start {
                    stage_id,
                    version,
                    selection,
                    share,
                }) => {
                    self.stage_counts[usize::from(peer.0 >= NODE_COUNT)] += 1;
                    self.add_receiver((version, selection, share), Some((peer, stage_id)));
                }
                Output::Holder(StageCommand::Stop { stage_id }) => {
                    let mut receivers = self.receivers.iter();
                    let stage = receivers.find(|(_, it)| it.stage == Some((peer, stage_id)));
                    if let Some((&stage, _)) = stage {
                        self.remove_receiver(stage);
                    }
                }
            }
        }
    }

    /// Ends the oldest assignment of `peer`, with its cells or with the shortfall `cause`.
    fn end_assignment(&mut self, peer: PeerId, cause: Option<ShortfallCause>) {
        let receiver = self.receivers.get_mut(&peer).unwrap();
        if receiver.assignments.is_empty() || !receiver.is_attached {
            return;
        }
        let Assignment {
            id, source, cells, ..
        } = receiver.assignments.remove(0);
        let completed_cells = cells.intersect(&receiver.missing);
        let completed_cells = cause.map_or(completed_cells, |_| RangeSet::new());
        receiver.missing = receiver.missing.subtract(&completed_cells);
        receiver.held = receiver.held.union(&completed_cells);
        let result = AssignmentResult {
            id,
            source_bytes: completed_cells.count() << self.manifest.cell_shift(),
            round_trip_us: 100,
            shortfalls: Vec::from_iter(cause.map(|cause| Shortfall {
                peer: source.peer,
                cause,
                cells,
            })),
        };
        let progress = Progress {
            completed_cells,
            ended_assignments: vec![result],
            held_bytes: receiver.held.count() << self.manifest.cell_shift(),
            download_bytes_per_s: 100_000,
            ..Progress::default()
        };
        (self.planner).handle_report(self.now, peer, &WorkerReport::Progress(progress));
    }

    /// Advances the clock. The holders of the segments report saturated links.
    fn advance_clock(&mut self, duration: Duration) {
        self.now += duration;
        (self.planner).record_busy_time(duration * u32::from(self.is_busy));
        for node in 0..NODE_COUNT {
            let busy_ms = self.now.as_millis() as u64 * u64::from(node < SEGMENT_COUNT);
            let load = UploadLoad {
                sent_bytes: 100 * busy_ms,
                busy_ms,
            };
            (self.planner).handle_upload_load(self.now, PeerId(node), load);
        }
    }

    /// Calls what the leader calls periodically, and checks the lost cells of `peer`.
    fn check_receiver(&mut self, peer: PeerId) {
        let (planner, receiver) = (&mut self.planner, &self.receivers[&peer]);
        if receiver.is_attached && !planner.is_indexing() {
            let detached = (0..SEGMENT_COUNT).filter(|&node| !self.nodes[node as usize]);
            let segments = detached.map(|node| node..node + 1).collect();
            let expected = (self.manifest.find_cells(&segments)).intersect(&receiver.missing);
            assert_eq!(planner.get_lost_cells(peer), expected);
        }
        planner.assign_lost_cells(self.now, peer);
        planner.has_busy_relay(peer);
        planner.update_direct_slots(self.now, peer);
        planner.list_throttled(self.now, peer);
        planner.reroute_cells(self.now, peer);
        planner.is_unrelayed(peer, &receiver.missing);
        planner.list_sources(peer);
        planner.get_request_status(peer, Default::default(), |_| true);
        (0..NODE_COUNT).for_each(|node| _ = planner.get_holder_load(PeerId(node), 0));
    }

    fn apply_random_event(&mut self) {
        let rng = &mut self.rng;
        let node = PeerId(rng.random_range(0..NODE_COUNT));
        let version = VERSIONS[rng.random_range(0..2)];
        let (event, count) = (rng.random_range(0..400), rng.random_range(1..40));
        let stages = self.receivers.iter().filter(|(_, it)| it.stage.is_some());
        let stage = stages.choose(rng).filter(|_| rng.random_bool(0.5));
        // A stage, its host, or any receiver.
        let peer = match stage.map(|(&peer, it)| (peer, it.stage.unwrap().0)) {
            Some((_, host)) if host.0 >= NODE_COUNT && rng.random_bool(0.5) => Some(host),
            Some((peer, _)) => Some(peer),
            None => self.receivers.keys().copied().choose(rng),
        };
        let Some(peer) = peer.filter(|_| event >= 8) else {
            return self.add_worker();
        };
        match event {
            20 if count < 20 => self.start_term(),
            21 if count < 20 => {
                self.planner.remove_version(version);
                for receiver in self.receivers.values_mut() {
                    receiver.is_attached &= receiver.version != version;
                }
                self.load_version(version);
            }
            22 => self.load_version(version),
            23..25 => self.detach_peer(node),
            25..27 => self.attach_node(node),
            27..33 => self.detach_peer(peer),
            33..43 => self.attach_receiver(peer),
            43..50 => self.remove_receiver(peer),
            50..70 => self.attach_all(),
            70..76 => self.send_snapshot(peer),
            76..79 => {
                let cache = PeerId(1 << 32 | node.0 << 8 | version.0);
                let cells = (0..count / 10 * 20).into();
                (self.planner).set_cached_cells(self.now, (node, cache), version, cells);
            }
            79..82 => {
                let report = WorkerReport::LateAnswers(vec![get_address(node)]);
                self.planner.handle_report(self.now, peer, &report);
            }
            82..85 => {
                let report = WorkerReport::Unreachable(UnreachableNodes {
                    current: vec![NodeId(node.0)],
                    earlier: Vec::new(),
                });
                self.planner.handle_report(self.now, peer, &report);
            }
            85..95 => self.end_assignment(peer, Some(ShortfallCause::Failed)),
            95..100 => self.end_assignment(peer, Some(ShortfallCause::Unready)),
            100..160 => self.end_assignment(peer, None),
            160..190 => self.check_receiver(peer),
            190 => self.advance_clock(Duration::from_millis(100 * count)),
            191..240 => self.advance_clock(Duration::from_millis(2 * count)),
            240..300 => self.deliver_outputs(),
            _ => (0..count).for_each(|_| _ = self.planner.run_step(self.now)),
        }
    }

    /// Runs without faults, and returns whether all workers have completed.
    fn run_until_complete(&mut self) -> bool {
        (0..2400).any(|tick| {
            self.attach_all();
            self.advance_clock(Duration::from_millis(250));
            while self.planner.run_step(self.now) {}
            self.deliver_outputs();
            for peer in Vec::from_iter(self.receivers.keys().copied()) {
                if tick % SNAPSHOT_TICK_COUNT == 0 && self.receivers[&peer].assignments.is_empty() {
                    let report = WorkerReport::Unreachable(UnreachableNodes::default());
                    self.planner.handle_report(self.now, peer, &report);
                    self.send_snapshot(peer);
                }
                for _ in 0..self.receivers[&peer].assignments.len() {
                    self.end_assignment(peer, None);
                }
                self.planner.reroute_cells(self.now, peer);
            }
            (self.receivers.values()).all(|it| it.stage.is_some() || it.missing.is_empty())
        })
    }
}

#[test]
fn completes_after_any_order_of_arrivals_and_departures() {
    let mut stage_counts = [0; 2];
    for seed in 0..16 {
        let mut churn = Churn::new(seed, false);
        (0..12).for_each(|_| churn.add_worker());
        (0..1500).for_each(|_| churn.apply_random_event());
        assert!(churn.run_until_complete(), "seed {seed}");
        (0..2).for_each(|index| stage_counts[index] += churn.stage_counts[index]);
    }
    assert!(!stage_counts.contains(&0), "stage_counts={stage_counts:?}");
}

#[test]
fn completes_after_any_order_of_events_between_batches_of_searches() {
    let mut batching_count = 0;
    for seed in 0..8 {
        let mut churn = Churn::new(seed, true);
        (0..12).for_each(|_| churn.add_worker());
        for _ in 0..1500 {
            churn.apply_random_event();
            batching_count += usize::from(churn.planner.is_batching());
        }
        assert!(churn.run_until_complete(), "seed {seed}");
    }
    assert!(batching_count > 1000, "batching_count={batching_count}");
}
