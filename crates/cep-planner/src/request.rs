//! What the planner knows about a receiver: its cells, its assignments and its sources.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use cep_layout::{RangeSet, Selection, VersionId};
use cep_messages::dispatch::{Assignment, Revocation};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::assignments::{ActiveAssignment, Piece};
use crate::cells::{self, CellCounts, CellMask, RegionId};
use crate::claims::Claims;
use crate::index::{Coverages, Entry, EntryIndex, EntryIndexes, Shape};
use crate::peer::{Backoff, PeerKey};
use crate::rates::Downlink;

/// The number of recent sources to which a receiver is assumed to have a connection.
const MAX_CONNECTION_COUNT: usize = 64;

/// A worker or a stage.
#[derive(Debug)]
pub struct Request {
    pub version: VersionId,
    pub selection: Arc<Selection>,
    pub is_stage: bool,
    /// Whether other receivers can connect to this one.
    pub is_relay: bool,
    /// `None` until the first snapshot of this session.
    pub shape: Option<Shape>,

    pub entries: Vec<Entry>,
    pub entry_indexes: EntryIndexes,
    /// The entries that have needed cells, in any order.
    pub open_entries: Vec<EntryIndex>,
    /// The entries without missing cells, oldest first, and those that are not in use.
    pub complete_entries: VecDeque<EntryIndex>,
    pub free_entries: Vec<EntryIndex>,
    /// The part of the last snapshot that has no entries yet.
    pub unindexed: Option<UnindexedCells>,
    /// The hash of the cells of the last snapshot, while no cell has been completed since.
    pub snapshot_hash: Option<u64>,
    pub missing_cell_count: u64,
    pub held_bytes: u64,

    pub assignments: Vec<ActiveAssignment>,
    /// The incomplete bytes of `assignments`, and the part of them that comes from holders.
    pub assigned_bytes: u64,
    pub direct_bytes: u64,
    pub unsent_assignments: Vec<Assignment>,
    pub unsent_revocations: Vec<Revocation>,
    pub downlink: Downlink,

    /// The recent sources, latest last.
    pub connections: Vec<PeerKey>,
    /// The time at which `connections` last gained a source.
    pub connected_at: f64,
    pub failures: FxHashMap<PeerKey, Backoff>,
    pub exclusions: FxHashMap<RegionId, SmallVec<[Exclusion; 2]>>,
    pub coverages: RefCell<Coverages>,
    pub claims: Claims,

    pub dispatch: DispatchState,
}

/// The cells of a snapshot from `next_region` on.
#[derive(Debug)]
pub struct UnindexedCells {
    pub missing: RangeSet,
    pub held: RangeSet,
    pub next_region: RegionId,
}

/// Cells that `source` did not deliver, and is not asked for again before `until`.
#[derive(Clone, Copy, Debug)]
pub struct Exclusion {
    pub source: PeerKey,
    pub cells: CellMask,
    pub until: f64,
}

/// The dispatcher's working state for one receiver.
#[derive(Debug, Default)]
pub struct DispatchState {
    pub is_queued: bool,
    pub queued_at: f64,
    /// The number of consecutive searches without a result.
    pub miss_count: u32,
    pub retry_at: f64,
    /// The last time at which the receiver had an assignment, or its first report.
    pub last_active_at: f64,
    /// The time of its first report.
    pub attached_at: f64,
    /// The time of its last new byte, which can precede this session, or of its last keep-alive
    /// assignment.
    pub progressed_at: f64,
    /// The held bytes that a report must exceed to show a new byte.
    pub progressed_bytes: u64,
    /// Whether its last assignment came only after the idle timeout. The next does not wait again.
    pub is_starved: bool,
    /// A relay with free capacity, and a region in which it has needed cells.
    pub offer: Option<(PeerKey, RegionId)>,
    /// Whether the receiver is queued for a search, and not only for `offer`.
    pub needs_search: bool,
}

impl Request {
    pub fn new(version: VersionId, selection: Arc<Selection>, is_relay: bool) -> Self {
        Self {
            version,
            selection,
            is_stage: false,
            is_relay,
            shape: None,
            entries: Vec::new(),
            entry_indexes: EntryIndexes::default(),
            open_entries: Vec::new(),
            complete_entries: VecDeque::new(),
            free_entries: Vec::new(),
            unindexed: None,
            snapshot_hash: None,
            missing_cell_count: 0,
            held_bytes: 0,
            assignments: Vec::new(),
            assigned_bytes: 0,
            direct_bytes: 0,
            unsent_assignments: Vec::new(),
            unsent_revocations: Vec::new(),
            downlink: Downlink::default(),
            connections: Vec::new(),
            connected_at: 0.0,
            failures: FxHashMap::default(),
            exclusions: FxHashMap::default(),
            coverages: RefCell::default(),
            claims: Claims::default(),
            dispatch: DispatchState::default(),
        }
    }

    pub fn get_shape(&self) -> Shape {
        self.shape.unwrap_or_default()
    }

    pub fn find_entry(&self, region: RegionId) -> Option<&Entry> {
        Some(&self.entries[self.entry_indexes.get(region)? as usize])
    }

    /// Returns the IDs of the cells of `pieces`.
    pub fn collect_cells(&self, pieces: &[Piece]) -> RangeSet {
        let get_mask = |piece: &Piece| (self.entries[piece.entry as usize].region, piece.cells);
        cells::collect_cells(pieces.iter().map(get_mask))
    }

    /// Returns the estimated wire bytes of the missing cells.
    pub fn get_missing_bytes(&self) -> f64 {
        self.missing_cell_count as f64 * self.get_shape().cell_bytes
    }

    /// Returns the cells of `region` that `source` must not be asked for at `now`.
    pub fn get_excluded_cells(&self, source: PeerKey, region: RegionId, now: f64) -> CellMask {
        let is_failing = |backoff: &Backoff| backoff.is_active(now);
        if self.failures.get(&source).is_some_and(is_failing) {
            return CellMask::MAX;
        }
        self.exclusions
            .get(&region)
            .into_iter()
            .flatten()
            .filter(|exclusion| exclusion.source == source && now < exclusion.until)
            .fold(0, |cells, exclusion| cells | exclusion.cells)
    }

    /// Iterates over the exclusions of the relays that have sent all they have, oldest first.
    pub fn iter_exhaustions(
        &self,
        region: RegionId,
    ) -> impl DoubleEndedIterator<Item = &Exclusion> {
        let exclusions = self.exclusions.get(&region).into_iter().flatten();
        exclusions.filter(|exclusion| exclusion.until.is_infinite())
    }

    /// Returns the cells of `region` for which `relay` has been exhausted.
    pub fn get_exhausted_cells(&self, relay: PeerKey, region: RegionId) -> CellMask {
        self.iter_exhaustions(region)
            .filter(|exclusion| exclusion.source == relay)
            .fold(0, |cells, exclusion| cells | exclusion.cells)
    }

    /// Returns the number of relays that have been exhausted for each cell of `region`.
    pub fn count_exhausted_relays(&self, region: RegionId) -> CellCounts {
        let mut counts = CellCounts::default();
        for exclusion in self.iter_exhaustions(region) {
            counts.add(exclusion.cells);
        }
        counts
    }

    /// Returns the cells of `region` for which two relays have been exhausted. Only the recovery
    /// searches try further relays for them.
    pub fn select_remainders(&self, region: RegionId) -> CellMask {
        self.count_exhausted_relays(region).select_at_least(1)
    }

    pub fn add_exclusion(&mut self, region: RegionId, exclusion: Exclusion, now: f64) {
        let missing = self.find_entry(region).map_or(0, |entry| entry.missing);
        let exclusions = self.exclusions.entry(region).or_default();
        exclusions.push(exclusion);
        exclusions.retain(|exclusion| now < exclusion.until && exclusion.cells & missing != 0);
        if exclusions.is_empty() {
            self.exclusions.remove(&region);
        }
    }

    pub fn record_connection(&mut self, source: PeerKey, now: f64) {
        match self
            .connections
            .iter()
            .position(|&connection| connection == source)
        {
            Some(index) => drop(self.connections.remove(index)),
            None => self.connected_at = now,
        }
        if self.connections.len() == MAX_CONNECTION_COUNT {
            self.connections.remove(0);
        }
        self.connections.push(source);
    }
}

#[cfg(test)]
impl Request {
    /// Returns a worker's request that has not reported.
    pub fn create_unreported() -> Self {
        let selection = Selection::new([cep_layout::SelectionItem::new(0, None)]).unwrap();
        Self::new(VersionId(1), Arc::new(selection), true)
    }
}
