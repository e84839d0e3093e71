//! The receiver of an agent, which pulls for several tasks into a cache.
//!
//! Its selection is the union of theirs, and it pulls only what a task still lacks. A position that
//! is neither missing nor cached is *dormant*. The leader sees its cell as complete and expired, and
//! it becomes missing again when a task needs it.
//!
//! It watches the holders of all that a task lacks, also of what the cache has for that task.

use std::ops::Range;

use cep_layout::{RangeSet, SegmentId};
use cep_messages::dispatch::StreamWindow;

use super::Worker;
use super::positions::clip;
use crate::monitor::HolderEvidence;

/// What the tasks of a receiver need, as [positions](super::Positions).
#[derive(Clone, Debug, Default)]
pub struct Demand {
    /// The positions that any task lacks.
    pub needed: RangeSet,
    /// The positions that no task has room for yet.
    pub deferred: RangeSet,
    /// The size of the windows, if every task is a stream.
    pub ordered_bytes: Option<u64>,
    pub download_limit: Option<u64>,
}

impl Worker {
    /// Makes this the receiver of an agent, or replaces its demand.
    pub fn set_demand(&mut self, demand: Demand) {
        self.watch.share_trust();
        self.sources.is_agent = true;
        let (state, coverage) = (self.demand.get_or_insert_default(), &mut self.coverage);
        let unneeded = coverage.get_missing().subtract(&demand.needed);
        let restored = (demand.needed.iter()).flat_map(|range| clip(&state.dormant, range));
        // A pull in flight may have stored a block that has been evicted since.
        let [unneeded, restored] = [unneeded, restored.collect()]
            .map(|set: RangeSet| set.subtract(&coverage.intersect_in_flight(&set)));
        restored
            .iter()
            .for_each(|range| state.dormant.remove(range));
        // The bounds of an evicted block can include missing positions, which the leader knows already.
        let restored = restored.subtract(&coverage.intersect_missing(&restored));
        let keep_selected = |set: &RangeSet| -> RangeSet {
            let parts = set.iter().flat_map(|range| coverage.positions.split(range));
            parts
                .filter(|(segment, part)| coverage.positions.has_selected_leaf(*segment, part))
                .map(|(_, part)| part)
                .collect()
        };
        let (dormant, restored) = (keep_selected(&unneeded), keep_selected(&restored));
        state.has_changed |= !dormant.is_empty();
        state.dormant.extend(dormant);
        unneeded.iter().for_each(|range| coverage.resolve(range));
        restored
            .iter()
            .for_each(|range| coverage.mark_missing(range));
        (self.window_tracker).record_restored(&coverage.positions.collect_cells(restored.iter()));
        (state.ordered_bytes, self.download_limit) = (demand.ordered_bytes, demand.download_limit);
        state.needed = demand.needed;
        let has_moved = !restored.is_empty() || coverage.deferred != demand.deferred;
        (state.has_changed, coverage.deferred) = (state.has_changed | has_moved, demand.deferred);
        if has_moved && self.is_low_on_work() {
            self.reporter.request_urgent_report();
        }
        self.relay_revision += u64::from(!unneeded.is_empty());
        self.may_pull = true;
    }

    /// Gives up every missing position, so that no child waits for it. Nothing more may be pulled.
    pub fn clear_demand(&mut self) {
        (self.demand.iter_mut()).for_each(|state| state.needed = RangeSet::new());
        for range in self.coverage.get_missing() {
            self.coverage.resolve(range);
        }
        self.relay_revision += 1;
    }

    /// Returns whether the cache has every selected leaf that is not missing.
    pub fn is_cached_or_missing(&self) -> bool {
        (self.demand.as_ref()).is_some_and(|state| state.dormant.is_empty())
    }

    /// Returns whether any task has room for a position that is missing.
    pub fn has_open_demand(&self) -> bool {
        (self.demand.as_ref()).is_some_and(|state| state.free_bytes > 0)
            && !(self
                .coverage
                .get_missing()
                .subtract(&self.coverage.deferred))
            .is_empty()
    }

    /// Limits the outstanding pulls to the memory that the tasks have left.
    pub fn set_free_bytes(&mut self, byte_count: u64) {
        let state = self.demand.get_or_insert_default();
        self.may_pull |= byte_count > std::mem::replace(&mut state.free_bytes, byte_count);
    }

    /// The cache has `leaves`, which need not be selected, from elsewhere.
    pub fn handle_cached(&mut self, segment: SegmentId, leaves: &RangeSet) {
        let (layout, bounds) = (self.coverage.positions.layout(), leaves.bounds());
        let selected = layout.get_selected_leaves(segment, bounds.unwrap_or_default());
        let state = self.demand.get_or_insert_default();
        for range in (self.coverage.positions).absorb_gaps(segment, &selected.intersect(leaves)) {
            state.dormant.remove(range.clone());
            self.coverage.resolve(range);
        }
        self.relay_revision += 1;
        self.may_pull = true;
    }

    /// The cache has dropped a block with the bounds `leaves`. Call [`Worker::set_demand`] next.
    pub fn handle_evicted(&mut self, segment: SegmentId, leaves: &Range<u64>) {
        let positions = &self.coverage.positions;
        if let Some(segment) = positions.get_segment(segment)
            && let range = segment.to_positions(leaves)
            && positions.has_selected_leaf(segment, &range)
        {
            let state = self.demand.get_or_insert_default();
            state.dormant.insert(range);
            state.has_changed = true;
        }
    }

    /// Returns the missing positions of which each holder is suspect or lists them as absent.
    pub fn get_unsupported(&self) -> RangeSet {
        (self.coverage).intersect_missing(&self.watch.get_verdict().unsupported)
    }

    /// Returns what the last check has found about the holders of all that a task lacks, if there has been one.
    pub fn get_holder_evidence(&self) -> Option<HolderEvidence> {
        self.watch.get_evidence()
    }

    /// Returns [`Demand::needed`], which is empty outside an agent.
    pub(super) fn get_needed(&self) -> &RangeSet {
        static EMPTY: RangeSet = RangeSet::new();
        self.demand.as_ref().map_or(&EMPTY, |state| &state.needed)
    }

    /// Returns the limit of the bytes of further pulls.
    pub(super) fn count_demanded_bytes(&self) -> u64 {
        self.demand.as_ref().map_or(u64::MAX, |state| {
            let pulls = self.pulls.values().filter(|pull| !pull.is_deferred);
            (state.free_bytes).saturating_sub(pulls.map(|pull| pull.byte_count).sum())
        })
    }

    /// Returns the window for a report, or none if this is no receiver of an agent.
    pub(super) fn take_demand_window(&mut self) -> Option<StreamWindow> {
        let (state, coverage) = (self.demand.as_mut()?, &self.coverage);
        state.has_changed = false;
        let open = coverage.get_missing().subtract(&coverage.deferred);
        Some(StreamWindow {
            open_cells: coverage.collect_selected_cells(&open),
            expired_cells: (coverage.positions).collect_cells(state.dormant.iter().cloned()),
            byte_count: state.ordered_bytes.unwrap_or(u64::MAX),
        })
    }
}
