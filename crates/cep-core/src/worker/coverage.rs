//! Records which selected leaves are missing, in flight, or awaiting verification after a resume.
//!
//! A leaf is pulled only while it is missing and not in flight, so no byte moves twice.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cep_layout::{LEAF_BYTES, RangeSet, RequestLayout, SegmentId};

use super::positions::{PositionSet, Positions, SegmentPositions, clip};

/// The leaves of one block, and the positions that are in flight for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClaimedBlock {
    pub segment: SegmentId,
    pub leaves: RangeSet,
    /// `leaves` and the unselected gaps between them.
    pub(super) positions: RangeSet,
}

impl ClaimedBlock {
    /// Returns a block that claims nothing, as that of a test.
    pub fn new(segment: SegmentId, leaves: RangeSet) -> Self {
        let positions = RangeSet::new();
        Self {
            segment,
            leaves,
            positions,
        }
    }
}

/// Every set may also contain unselected positions.
pub(super) struct Coverage {
    pub positions: Positions,
    /// The cells with selected bytes.
    pub cells: RangeSet,
    /// Not held. Includes `in_flight`.
    missing: PositionSet,
    in_flight: PositionSet,
    /// Beyond the window of a stream.
    pub deferred: RangeSet,
    unverified: PositionSet,
    /// The unverified positions that an update can compare only after it has received missing ones
    /// of the same segment.
    compared: BTreeMap<SegmentId, RangeSet>,
    /// Removed from `missing` or `unverified` since the last call of `take_completed_cells`.
    resolved: PositionSet,
}

impl Coverage {
    pub fn new(layout: Arc<RequestLayout>) -> Self {
        let positions = Positions::new(layout);
        let cells = positions.layout().get_cells();
        let mut missing = PositionSet::new();
        for range in positions.expand_cells(&cells).ranges() {
            for (segment, part) in positions.split(range.clone()) {
                if positions
                    .layout()
                    .find_selected_leaf(segment.record.id, 0)
                    .is_some()
                {
                    missing.insert(part);
                }
            }
        }
        Self {
            positions,
            cells,
            missing,
            in_flight: PositionSet::new(),
            deferred: RangeSet::new(),
            unverified: PositionSet::new(),
            compared: BTreeMap::new(),
            resolved: PositionSet::new(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty() && self.unverified.is_empty()
    }

    /// Returns whether some unverified positions can be resolved without a source.
    pub fn is_verifying(&self) -> bool {
        let blocked = self.get_blocked();
        let is_blocked =
            |range: &Range<u64>| blocked.iter_within(range.clone()).next().as_ref() == Some(range);
        !self.unverified.iter().all(is_blocked)
    }

    pub fn set_compared(&mut self, segment: SegmentId, leaves: &RangeSet) {
        match leaves.is_empty() {
            true => self.compared.remove(&segment),
            false => (self.compared).insert(segment, self.positions.absorb_gaps(segment, leaves)),
        };
    }

    /// Returns the compared positions that wait for missing ones. They are not pulled, but need a holder.
    pub fn get_blocked(&self) -> RangeSet {
        let has_missing = |&segment: &SegmentId| {
            let range = self.positions.get_segment(segment).map(|it| it.get_range());
            range.is_some_and(|range| clip(&self.missing, range).next().is_some())
        };
        let sets = self
            .compared
            .iter()
            .filter(|(segment, _)| has_missing(segment));
        self.intersect_unverified(&sets.flat_map(|(_, positions)| positions).collect())
    }

    /// Iterates over the compared segments, each with all of its positions.
    pub fn iter_compared_segments(&self) -> impl Iterator<Item = (SegmentId, RangeSet)> {
        let segments = self.compared.keys();
        segments.filter_map(|&id| Some((id, self.positions.get_segment(id)?.get_range().into())))
    }

    /// Returns whether a cell of `positions` lacks only unverified positions.
    pub fn has_unverified_cell(&self, positions: &RangeSet) -> bool {
        let [unverified, missing] = [&self.unverified, &self.missing]
            .map(|set| self.positions.collect_cells(intersect(set, positions)));
        !unverified.subtract(&missing).is_empty()
    }

    pub fn has_in_flight(&self, positions: &RangeSet) -> bool {
        self.in_flight.iter().any(|range| positions.overlaps(range))
    }

    pub fn get_missing(&self) -> RangeSet {
        self.missing.iter().cloned().collect()
    }

    /// Returns the first missing range from `start` on.
    pub fn find_missing(&self, start: u64) -> Option<Range<u64>> {
        clip(&self.missing, start..u64::MAX).next()
    }

    /// Returns whether `positions` have at most about `limit_bytes` of selected bytes.
    pub fn has_at_most(&self, positions: &PositionSet, limit_bytes: u64) -> bool {
        let (layout, mut byte_count) = (self.positions.layout(), 0);
        let mut parts = (positions.iter()).flat_map(|range| self.positions.split(range.clone()));
        parts.all(|(segment, range)| {
            let leaves = segment.to_leaves(&range);
            let offsets = leaves.start * LEAF_BYTES..leaves.end.saturating_mul(LEAF_BYTES);
            byte_count += LEAF_BYTES.max(layout.count_selected_bytes(segment.record.id, offsets));
            byte_count <= limit_bytes
        })
    }

    /// Returns whether some of `positions` are not deferred.
    pub fn has_admitted(&self, positions: &PositionSet) -> bool {
        let is_deferred = |range: &Range<u64>| {
            self.deferred.iter_within(range.clone()).next().as_ref() == Some(range)
        };
        !positions.iter().all(is_deferred)
    }

    /// Removes and returns those of `pending` that are deferred.
    pub fn take_deferred(&self, pending: &mut PositionSet) -> RangeSet {
        if self.deferred.is_empty() {
            return RangeSet::new();
        }
        let ranges = pending
            .iter()
            .flat_map(|range| self.deferred.iter_within(range.clone()));
        let deferred: RangeSet = ranges.collect();
        deferred.iter().for_each(|range| pending.remove(range));
        deferred
    }

    pub fn intersect_missing(&self, positions: &RangeSet) -> RangeSet {
        intersect(&self.missing, positions)
    }

    pub fn intersect_in_flight(&self, positions: &RangeSet) -> RangeSet {
        intersect(&self.in_flight, positions)
    }

    /// Returns those of `pending` that are in flight, in time proportional to the flights.
    pub fn select_in_flight(&self, pending: &PositionSet) -> RangeSet {
        let flights = self.in_flight.iter();
        flights
            .flat_map(|range| clip(pending, range.clone()))
            .collect()
    }

    pub fn intersect_unverified(&self, positions: &RangeSet) -> RangeSet {
        intersect(&self.unverified, positions)
    }

    /// Returns the cells with selected bytes that `positions` touch.
    pub fn collect_selected_cells(&self, positions: &RangeSet) -> RangeSet {
        (self.positions.collect_cells(positions)).intersect(&self.cells)
    }

    /// Returns those of `cells` that have selected bytes and a missing position.
    pub fn filter_missing_cells(&self, cells: &RangeSet) -> RangeSet {
        self.collect_selected_cells(&self.intersect_missing(&self.positions.expand_cells(cells)))
    }

    /// Returns those of `cells` that have no missing or unverified position.
    pub fn filter_held_cells(&self, cells: &RangeSet) -> RangeSet {
        let positions = self.positions.expand_cells(cells);
        let unheld = self
            .intersect_missing(&positions)
            .union(&self.intersect_unverified(&positions));
        cells.subtract(&self.positions.collect_cells(unheld.iter()))
    }

    pub fn has_resolved(&self) -> bool {
        !self.resolved.is_empty()
    }

    pub fn take_completed_cells(&mut self) -> RangeSet {
        let resolved = std::mem::take(&mut self.resolved);
        self.filter_held_cells(
            &self
                .positions
                .collect_cells(resolved)
                .intersect(&self.cells),
        )
    }

    /// Marks leaves from an earlier run as neither missing nor held.
    pub fn add_unverified(&mut self, segment: SegmentId, leaves: &RangeSet) {
        for range in self.positions.absorb_gaps(segment, leaves).ranges() {
            self.missing.remove(range.clone());
            self.unverified.insert(range.clone());
        }
    }

    /// Marks `leaves` as missing, whether they were held or unverified.
    pub fn add_missing(&mut self, segment: SegmentId, leaves: &RangeSet) {
        for range in self.positions.absorb_gaps(segment, leaves).ranges() {
            self.unverified.remove(range.clone());
            self.missing.insert(range.clone());
        }
    }

    /// Marks `leaves` as held.
    pub fn add_held(&mut self, segment: SegmentId, leaves: &RangeSet) {
        for range in self.positions.absorb_gaps(segment, leaves).ranges() {
            self.resolve(range.clone());
        }
    }

    pub fn resolve(&mut self, positions: Range<u64>) {
        self.missing.remove(positions.clone());
        self.unverified.remove(positions.clone());
        self.resolved.insert(positions);
    }

    /// Returns whether every leaf of `block` is missing.
    pub fn is_missing(&self, block: &ClaimedBlock) -> bool {
        let mut runs = self.positions.locate_leaves(block.segment, &block.leaves);
        runs.all(|run| self.missing.gaps(&run).next().is_none())
    }

    /// Puts `positions` in flight again, after [`Self::release`].
    pub fn reclaim(&mut self, positions: &RangeSet) {
        self.in_flight.extend(positions.iter());
    }

    /// Makes `positions` missing again.
    pub fn mark_missing(&mut self, positions: Range<u64>) {
        self.missing.insert(positions);
    }

    pub fn release_positions(&mut self, positions: Range<u64>) {
        self.in_flight.remove(positions);
    }

    /// Ends the flight of `block`.
    pub fn release(&mut self, block: &ClaimedBlock) {
        for range in block.positions.ranges() {
            self.in_flight.remove(range.clone());
        }
    }

    /// Claims about `leaf_budget` leaves from the start of `pending`, in at most `block_limit`
    /// blocks. Removes from `pending` what it claims, and what is held or already in flight.
    pub fn claim(
        &mut self,
        pending: &mut PositionSet,
        leaf_budget: u64,
        block_limit: usize,
    ) -> Vec<ClaimedBlock> {
        let mut blocks: Vec<ClaimedBlock> = Vec::new();
        let mut remaining_leaves = leaf_budget;
        while blocks.len() < block_limit && remaining_leaves > 0 {
            let Some(free) = self.find_free(pending) else {
                break;
            };
            let Some((segment, range)) = self.positions.split(free).next() else {
                break;
            };
            let (segment_id, is_first) = (segment.record.id, blocks.is_empty());
            let (leaves, span) = self.select_leaves(segment, &range, leaf_budget, remaining_leaves);
            if span.is_empty() {
                debug_assert!(!is_first, "a whole budget admits a block");
                break;
            }
            pending.remove(span.clone());
            if leaves.is_empty() {
                self.resolve(span);
                continue;
            }
            self.in_flight.insert(span.clone());
            // A cut inside `range` is at an aligned leaf, where the next pull should start.
            let is_cut = span.end < range.end;
            remaining_leaves = if is_cut {
                0
            } else {
                remaining_leaves - leaves.count()
            };
            match blocks.last_mut() {
                Some(block) if block.segment == segment_id => {
                    leaves
                        .ranges()
                        .iter()
                        .for_each(|run| block.leaves.push(run.clone()));
                    block.positions.push(span);
                }
                _ => blocks.push(ClaimedBlock {
                    segment: segment_id,
                    leaves,
                    positions: span.into(),
                }),
            }
        }
        blocks
    }

    /// Returns the first range of `pending` that is missing and not in flight, and removes the
    /// positions before it from `pending`.
    fn find_free(&self, pending: &mut PositionSet) -> Option<Range<u64>> {
        while let Some(first) = pending.first().cloned() {
            let free = clip(&self.missing, first.clone())
                .find_map(|missing| self.in_flight.gaps(&missing).next());
            let skipped = first.start..free.as_ref().map_or(first.end, |free| free.start);
            if !skipped.is_empty() {
                pending.remove(skipped);
            }
            if free.is_some() {
                return free;
            }
        }
        None
    }

    /// Returns at most `leaf_limit` selected leaves from the start of `range`, and the prefix of
    /// `range` that they account for.
    ///
    /// The prefix ends at a multiple of `alignment`, so that the blocks of a relay and of its
    /// children have the same boundaries and a holder reads whole groups.
    fn select_leaves(
        &self,
        segment: SegmentPositions<'_>,
        range: &Range<u64>,
        alignment: u64,
        leaf_limit: u64,
    ) -> (RangeSet, Range<u64>) {
        let (layout, id) = (self.positions.layout(), segment.record.id);
        let bounds = segment.to_leaves(range);
        let find_next = |leaf| {
            layout
                .find_selected_leaf(id, leaf)
                .unwrap_or(u64::MAX)
                .min(bounds.end)
        };
        let (mut leaves, mut leaf_count) = (RangeSet::new(), 0);
        let mut next = find_next(bounds.start);
        while next < bounds.end && leaf_count < leaf_limit {
            let step = layout.get_selected_leaves(
                id,
                next..(next + 1).next_multiple_of(alignment).min(bounds.end),
            );
            if leaf_count + step.count() > leaf_limit {
                break;
            }
            leaf_count += step.count();
            step.ranges()
                .iter()
                .for_each(|run| leaves.push(run.clone()));
            next = find_next((next + 1).next_multiple_of(alignment));
        }
        (leaves, segment.to_positions(&(bounds.start..next)))
    }
}

fn intersect(set: &PositionSet, positions: &RangeSet) -> RangeSet {
    let ranges = positions.ranges().iter();
    ranges.flat_map(|range| clip(set, range.clone())).collect()
}
