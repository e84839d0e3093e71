//! A planner with ideal peers: a receiver moves a fixed number of bytes per tick from sources of
//! unlimited speed, and reports as `cep_messages::dispatch` specifies.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{
    CellId, Extent, Manifest, ManifestBuilder, NodeId, PeerId, Placement, RangeSet, Selection,
    SelectionItem, VersionId,
};
use cep_messages::dispatch::{
    Assignment, AssignmentId, AssignmentResult, Holdings, Progress, Shortfall, ShortfallCause,
    Snapshot, StageCommand, WorkerCommand, WorkerReport,
};
use cep_messages::share::Share;
use cep_planner::{Output, Planner};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// An odd length, so that segments and cells are not aligned.
pub const SEGMENT_BYTES: u64 = 700_001;
pub const VERSIONS: [VersionId; 2] = [VersionId(1), VersionId(2)];
const TICK: Duration = Duration::from_millis(50);
const TICK_BYTES: u64 = 50_000;
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(3);
const FIRST_RECEIVER_ID: u64 = 100;

pub struct Receiver {
    version: VersionId,
    selection: Arc<Selection>,
    has_address: bool,
    /// The holder and the ID of a stage.
    stage: Option<(PeerId, u64)>,
    pub missing: RangeSet,
    pub held: RangeSet,
    assignments: Vec<Assignment>,
    last_assignment: Option<AssignmentId>,
    snapshot_at: Duration,
}

pub struct Cluster {
    pub planner: Planner,
    /// The settings of the next term.
    pub settings: cep_planner::Settings,
    pub now: Duration,
    pub rng: StdRng,
    /// The probability with which a message is lost, and with which it is repeated.
    pub fault_probability: f64,
    /// Whether the planner's thread is saturated, and reports wait a tick for it.
    pub is_leader_busy: bool,
    /// The (receiver, source) pairs that cannot connect.
    pub blocked_pairs: BTreeSet<(PeerId, PeerId)>,
    /// The sources whose assignments never progress or end.
    pub stalled_sources: BTreeSet<PeerId>,
    pub receivers: BTreeMap<PeerId, Receiver>,
    /// The bytes that each source has sent.
    pub sent_bytes: BTreeMap<PeerId, u64>,
    /// The bytes that have moved between two hosts.
    pub remote_bytes: u64,
    pub workers_per_host: u64,
    /// The number of racks over which the workers alternate, or 0. The holders have no location.
    pub rack_count: u64,
    /// The bytes that have entered a rack.
    pub rack_bytes: u64,
    pub assignment_count: usize,
    term: u64,
    manifest: Arc<Manifest>,
    placement: Arc<Placement>,
    /// The damaged bytes of each live holder.
    holders: BTreeMap<PeerId, RangeSet>,
    next_id: u64,
}

fn get_segment_bytes(segment: u64) -> Range<u64> {
    segment * SEGMENT_BYTES..(segment + 1) * SEGMENT_BYTES
}

impl Cluster {
    /// Starts `holder_count` holders. Both versions are one file with a segment per holder set.
    pub fn new(seed: u64, holder_count: u64, holder_sets: &[Vec<u64>]) -> Self {
        let segments = (0..holder_sets.len() as u64)
            .map(|segment| (Extent::from(get_segment_bytes(segment)), [0; 32]));
        let mut builder = ManifestBuilder::new();
        let length = SEGMENT_BYTES * holder_sets.len() as u64;
        builder.add_file("data", length, segments).unwrap();
        let nodes = holder_sets
            .iter()
            .map(|holders| holders.iter().copied().map(NodeId));
        let mut cluster = Self {
            planner: Planner::new(0),
            settings: Default::default(),
            now: Duration::ZERO,
            rng: StdRng::seed_from_u64(seed),
            fault_probability: 0.0,
            is_leader_busy: false,
            blocked_pairs: BTreeSet::new(),
            stalled_sources: BTreeSet::new(),
            receivers: BTreeMap::new(),
            sent_bytes: BTreeMap::new(),
            remote_bytes: 0,
            workers_per_host: 1,
            rack_count: 0,
            rack_bytes: 0,
            assignment_count: 0,
            term: 0,
            manifest: Arc::new(builder.finish()),
            placement: Arc::new(nodes.collect()),
            holders: (0..holder_count)
                .map(|id| (PeerId(id), RangeSet::new()))
                .collect(),
            next_id: FIRST_RECEIVER_ID,
        };
        cluster.start_term();
        cluster
    }

    /// Replaces the planner with an empty one, to which every peer reports.
    pub fn start_term(&mut self) {
        self.term += 1;
        self.planner = Planner::with_settings(self.term, self.settings.clone());
        for version in VERSIONS {
            self.planner
                .set_version(version, self.manifest.clone(), self.placement.clone());
        }
        for peer in self.holders.keys().copied().collect::<Vec<_>>() {
            let address = self.get_address(peer);
            self.planner
                .add_holder(self.now, peer, NodeId(peer.0), address);
            self.announce_holdings(peer);
        }
        for peer in self.receivers.keys().copied().collect::<Vec<_>>() {
            self.register_receiver(peer);
        }
    }

    pub fn add_worker(&mut self, version: VersionId, extent: Extent, has_address: bool) -> PeerId {
        let selection = Selection::new([SelectionItem::new(0, Some(extent))]).unwrap();
        self.add_receiver(version, selection, has_address, None)
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.holders.remove(&peer);
        self.receivers.retain(|&id, receiver| {
            id != peer && receiver.stage.is_none_or(|(holder, _)| holder != peer)
        });
        self.planner.remove_peer(self.now, peer);
    }

    pub fn damage_bytes(&mut self, holder: PeerId, bytes: Range<u64>) {
        self.holders.insert(holder, bytes.into());
        self.announce_holdings(holder);
    }

    /// Runs until every worker is complete or `timeout` has passed, and returns which was first.
    pub fn run_until_complete(&mut self, timeout: Duration) -> bool {
        let deadline = self.now + timeout;
        let is_incomplete =
            |receiver: &Receiver| receiver.stage.is_none() && !receiver.missing.is_empty();
        while self.receivers.values().any(is_incomplete) {
            if self.now >= deadline {
                return false;
            }
            self.run_tick();
        }
        true
    }

    pub fn run_tick(&mut self) {
        let busy_time = TICK * u32::from(self.is_leader_busy);
        self.planner.record_busy_time(busy_time);
        self.now += busy_time;
        self.run_planner();
        self.now += TICK - busy_time;
        for peer in self.receivers.keys().copied().collect::<Vec<_>>() {
            self.run_receiver(peer);
        }
    }

    pub fn run_planner(&mut self) {
        while self.planner.run_step(self.now) {}
        self.deliver_outputs();
    }

    pub fn deliver_outputs(&mut self) {
        while let Some((peer, output)) = self.planner.poll_output() {
            for _ in 0..self.draw_delivery_count() {
                self.deliver_output(peer, output.clone());
            }
        }
    }

    pub fn get_assignments(&self, peer: PeerId) -> &[Assignment] {
        &self.receivers[&peer].assignments
    }

    /// Returns the cells that contain some of `bytes`.
    pub fn get_cells(&self, bytes: &RangeSet) -> RangeSet {
        let cells = (0..self.manifest.cell_count())
            .filter(|&cell| bytes.overlaps(&self.manifest.get_cell(cell).offsets));
        cells
            .map(|cell| u64::from(cell)..u64::from(cell) + 1)
            .collect()
    }

    fn get_address(&self, peer: PeerId) -> SocketAddr {
        let index = peer.0.saturating_sub(FIRST_RECEIVER_ID);
        let host = peer.0 - index % self.workers_per_host;
        SocketAddr::from(((host as u32).to_be_bytes(), peer.0 as u16))
    }

    fn get_bytes(&self, cells: &RangeSet) -> RangeSet {
        let offsets = cells.iter().flatten();
        offsets
            .map(|cell| self.manifest.get_cell(cell as CellId).offsets)
            .collect()
    }

    fn draw_delivery_count(&mut self) -> usize {
        let mut draw = || usize::from(self.rng.random_bool(self.fault_probability));
        1 + draw() - draw()
    }

    fn get_segments(&self, holder: PeerId) -> impl Iterator<Item = u64> {
        let segments = (0..self.manifest.segment_count()).filter(move |&segment| {
            self.placement
                .get_holders(segment)
                .contains(&NodeId(holder.0))
        });
        segments.map(u64::from)
    }

    fn announce_holdings(&mut self, holder: PeerId) {
        for version in VERSIONS {
            let holdings = Holdings {
                damaged_cells: self.get_cells(&self.holders[&holder]),
                ..Holdings::new(
                    version,
                    self.get_segments(holder).map(|id| id..id + 1).collect(),
                )
            };
            self.planner.handle_holdings(self.now, holder, &holdings);
        }
    }

    fn add_receiver(
        &mut self,
        version: VersionId,
        selection: Selection,
        has_address: bool,
        stage: Option<(PeerId, u64)>,
    ) -> PeerId {
        let peer = PeerId(self.next_id);
        self.next_id += 1;
        let receiver = Receiver {
            version,
            missing: selection
                .get_extent(0)
                .unwrap()
                .expand(0..self.manifest.byte_count()),
            selection: Arc::new(selection),
            has_address,
            stage,
            held: RangeSet::new(),
            assignments: Vec::new(),
            last_assignment: None,
            snapshot_at: self.now,
        };
        self.receivers.insert(peer, receiver);
        self.register_receiver(peer);
        peer
    }

    fn register_receiver(&mut self, peer: PeerId) {
        let receiver = &self.receivers[&peer];
        let (version, selection) = (receiver.version, receiver.selection.clone());
        let address = receiver.has_address.then(|| self.get_address(peer));
        match receiver.stage {
            Some((holder, id)) => self.planner.add_stager(
                self.now,
                peer,
                (holder, id),
                version,
                selection,
                Share::default(),
            ),
            None => self.planner.add_worker(
                self.now,
                peer,
                address,
                version,
                selection,
                Share::default(),
            ),
        }
        if let Some(rack) = self.get_rack(peer) {
            self.planner
                .set_location(peer, &format!("site/rack-{rack}").parse().unwrap());
        }
        self.send_snapshot(peer);
    }

    fn get_rack(&self, peer: PeerId) -> Option<u64> {
        self.receivers
            .get(&peer)
            .filter(|receiver| receiver.stage.is_none())?;
        peer.0.checked_rem(self.rack_count)
    }

    fn get_complete_cells(&self, receiver: &Receiver) -> RangeSet {
        self.get_cells(&receiver.held)
            .subtract(&self.get_cells(&receiver.missing))
    }

    pub fn send_snapshot(&mut self, peer: PeerId) {
        let receiver = &self.receivers[&peer];
        let snapshot = Snapshot {
            can_stage: false,
            window: None,
            missing_cells: self.get_cells(&receiver.missing),
            held_cells: self.get_complete_cells(receiver),
            assignments: receiver.assignments.clone(),
            last_assignment: receiver.last_assignment,
            held_bytes: receiver.held.count(),
        };
        self.receivers.get_mut(&peer).unwrap().snapshot_at = self.now;
        self.send_report(peer, &WorkerReport::Snapshot(snapshot));
    }

    pub fn report_late_answer(&mut self, peer: PeerId, source: PeerId) {
        let addresses = vec![self.get_address(source)];
        self.send_report(peer, &WorkerReport::LateAnswers(addresses));
    }

    fn send_report(&mut self, peer: PeerId, report: &WorkerReport) {
        for _ in 0..self.draw_delivery_count() {
            self.planner.handle_report(self.now, peer, report);
        }
    }

    fn deliver_output(&mut self, peer: PeerId, output: Output) {
        match output {
            Output::Worker(WorkerCommand::Assign {
                assignments,
                revocations,
                ..
            }) => {
                let Some(receiver) = self.receivers.get_mut(&peer) else {
                    return;
                };
                let is_revoked = |id| revocations.iter().any(|revocation| revocation.id == id);
                receiver
                    .assignments
                    .retain(|assignment| !is_revoked(assignment.id));
                let last_id = assignments.iter().map(|assignment| assignment.id).max();
                receiver.last_assignment = receiver.last_assignment.max(last_id);
                self.assignment_count += assignments.len();
                receiver.assignments.extend(assignments);
            }
            Output::Worker(
                WorkerCommand::LostCells(_) | WorkerCommand::RelayBusy | WorkerCommand::Unrelayed,
            ) => {
                panic!("the leader sends these")
            }
            Output::Worker(WorkerCommand::Throttled(_)) => {}
            Output::Holder(StageCommand::Start {
                stage_id,
                version,
                selection,
                ..
            }) => {
                self.add_receiver(version, selection, true, Some((peer, stage_id)));
            }
            Output::Holder(StageCommand::Stop { stage_id }) => {
                self.receivers
                    .retain(|_, receiver| receiver.stage != Some((peer, stage_id)));
            }
        }
    }

    fn run_receiver(&mut self, peer: PeerId) {
        let receiver = &self.receivers[&peer];
        if receiver.assignments.is_empty() {
            if !receiver.missing.is_empty() && self.now >= receiver.snapshot_at + SNAPSHOT_INTERVAL
            {
                self.send_snapshot(peer);
            }
            return;
        }
        let complete_cells = self.get_complete_cells(receiver);
        let (mut free_bytes, mut ended_assignments) = (TICK_BYTES, Vec::new());
        for assignment in receiver.assignments.clone() {
            ended_assignments.extend(self.run_assignment(peer, &assignment, &mut free_bytes));
        }
        let has_ended = |id| {
            ended_assignments
                .iter()
                .any(|result: &AssignmentResult| result.id == id)
        };
        let assignments = &mut self.receivers.get_mut(&peer).unwrap().assignments;
        assignments.retain(|assignment| !has_ended(assignment.id));
        let receiver = &self.receivers[&peer];
        let progress = Progress {
            completed_cells: self.get_complete_cells(receiver).subtract(&complete_cells),
            ended_assignments,
            held_bytes: receiver.held.count(),
            download_bytes_per_s: TICK_BYTES * 1000 / TICK.as_millis() as u64,
            ..Progress::default()
        };
        self.send_report(peer, &WorkerReport::Progress(progress));
    }

    /// Moves up to `free_bytes`, and returns the assignment's result if it has ended.
    fn run_assignment(
        &mut self,
        peer: PeerId,
        assignment: &Assignment,
        free_bytes: &mut u64,
    ) -> Option<AssignmentResult> {
        if self.stalled_sources.contains(&assignment.source.peer) {
            return None;
        }
        let mut result = AssignmentResult {
            id: assignment.id,
            source_bytes: 0,
            round_trip_us: 0,
            shortfalls: Vec::new(),
        };
        let mut pending = self.receivers[&peer]
            .missing
            .intersect(&self.get_bytes(&assignment.cells));
        for source in [&assignment.source]
            .into_iter()
            .chain(&assignment.fallbacks)
        {
            let cause = match self.get_served_bytes(peer, source.peer) {
                Some(served) => {
                    let available = pending.intersect(&served);
                    result.source_bytes += available.count();
                    self.move_bytes(peer, source.peer, &available, free_bytes)?;
                    pending = pending.subtract(&available);
                    self.find_shortfall_cause(source.peer, assignment, &pending)?
                }
                None => ShortfallCause::Failed,
            };
            if !pending.is_empty() {
                let (peer, cells) = (source.peer, self.get_cells(&pending));
                result.shortfalls.push(Shortfall { peer, cause, cells });
            }
            if pending.is_empty() || cause != ShortfallCause::Exhausted {
                break;
            }
        }
        Some(result)
    }

    /// Returns the bytes that `source` can send to `peer`, or `None` if it is unreachable.
    fn get_served_bytes(&self, peer: PeerId, source: PeerId) -> Option<RangeSet> {
        if self.blocked_pairs.contains(&(peer, source)) {
            return None;
        }
        if let Some(damaged) = self.holders.get(&source) {
            let stored: RangeSet = self.get_segments(source).map(get_segment_bytes).collect();
            return Some(stored.subtract(damaged));
        }
        let relay = self.receivers.get(&source)?;
        assert!(relay.has_address, "source {source} accepts no connections");
        assert_eq!(
            relay.version, self.receivers[&peer].version,
            "version of source {source}"
        );
        Some(relay.held.clone())
    }

    /// Returns why `source` lacks `pending`, or `None` if `child` has to wait for some of it.
    fn find_shortfall_cause(
        &self,
        source: PeerId,
        child: &Assignment,
        pending: &RangeSet,
    ) -> Option<ShortfallCause> {
        let Some(relay) = self.receivers.get(&source) else {
            return Some(ShortfallCause::Exhausted);
        };
        let missing_cells = self.get_cells(&relay.missing.intersect(pending));
        let is_awaited = |parent: &Assignment| {
            parent.rank < child.rank && !parent.cells.intersect(&missing_cells).is_empty()
        };
        match missing_cells.is_empty() {
            true => Some(ShortfallCause::Exhausted),
            false if relay.assignments.iter().any(is_awaited) => None,
            false => Some(ShortfallCause::Unready),
        }
    }

    /// Returns `None` if `free_bytes` did not suffice for all of `bytes`.
    fn move_bytes(
        &mut self,
        peer: PeerId,
        source: PeerId,
        bytes: &RangeSet,
        free_bytes: &mut u64,
    ) -> Option<()> {
        let is_remote = self.get_address(peer).ip() != self.get_address(source).ip();
        let enters_rack = self
            .get_rack(peer)
            .is_some_and(|rack| Some(rack) != self.get_rack(source));
        let receiver = self.receivers.get_mut(&peer).unwrap();
        for range in bytes.iter() {
            let length = (range.end - range.start).min(*free_bytes);
            let moved = range.start..range.start + length;
            *free_bytes -= length;
            self.remote_bytes += if is_remote { length } else { 0 };
            self.rack_bytes += if enters_rack { length } else { 0 };
            *self.sent_bytes.entry(source).or_default() += length;
            receiver.missing.remove(moved.clone());
            receiver.held.insert(moved.clone());

            if moved != range {
                return None;
            }
        }
        Some(())
    }
}
