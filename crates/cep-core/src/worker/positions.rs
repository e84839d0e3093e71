//! Maps the leaves of all segments into one linear space.
//!
//! The position of a leaf is its cell ID times the leaves per cell, plus its index in that cell.
//! A run of cells is therefore one range of positions, across any number of files.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cep_layout::{
    FileId, LEAF_BYTES, MAX_SEGMENT_BYTES, RangeSet, RequestLayout, SegmentId, SegmentRecord,
};
use cep_messages::pull::{Absence, Absences};

use crate::monitor::{LeafMap, collect_test_blocks};

/// A set of positions with logarithmic updates.
pub type PositionSet = rangemap::RangeSet<u64>;

/// Returns the members of `set` within `range`.
pub fn clip(set: &PositionSet, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let Range { start, end } = range;
    set.overlapping(start..end)
        .map(move |member| member.start.max(start)..member.end.min(end))
        .filter(|member| !member.is_empty())
}

/// The positions of one request.
pub struct Positions {
    layout: Arc<RequestLayout>,
    /// The base-2 logarithm of the leaves per cell.
    shift: u32,
    /// In ascending order of their positions, which they partition. Only a child has several.
    runs: Vec<OrderedRun>,
    /// The indexes of `runs` in the order of their files.
    run_order: Vec<usize>,
}

/// Consecutive segments that are also consecutive in the packed output.
struct OrderedRun {
    first_file: FileId,
    /// The indexes of its segments in the layout.
    indexes: Range<usize>,
    positions: Range<u64>,
}

/// The positions of one segment.
#[derive(Clone, Copy)]
pub struct SegmentPositions<'a> {
    pub record: &'a SegmentRecord,
    first_position: u64,
    first_leaf: u64,
    leaf_count: u64,
}

impl SegmentPositions<'_> {
    /// Returns the positions of the segment's cells.
    pub fn get_range(&self) -> Range<u64> {
        self.first_position..self.first_position + self.leaf_count
    }

    pub fn to_leaves(self, positions: &Range<u64>) -> Range<u64> {
        let convert = |position| position - self.first_position + self.first_leaf;
        convert(positions.start)..convert(positions.end)
    }

    /// Converts `leaves`, clipped to the segment's cells.
    pub fn to_positions(self, leaves: &Range<u64>) -> Range<u64> {
        let convert = |leaf: u64| {
            self.first_position + leaf.saturating_sub(self.first_leaf).min(self.leaf_count)
        };
        convert(leaves.start)..convert(leaves.end)
    }
}

impl Positions {
    pub fn new(layout: Arc<RequestLayout>) -> Self {
        let shift = layout.version().cell_shift - LEAF_BYTES.ilog2();
        let records = layout.segments();
        let mut runs: Vec<OrderedRun> = Vec::new();
        for record in layout.iter_segments_in_file_order() {
            match runs.last_mut() {
                Some(run)
                    if records
                        .get(run.indexes.end)
                        .is_some_and(|next| next.id == record.id) =>
                {
                    run.indexes.end += 1;
                }
                _ => {
                    let index = records.partition_point(|other| other.id < record.id);
                    runs.push(OrderedRun {
                        first_file: record.file,
                        indexes: index..index + 1,
                        positions: u64::from(record.first_cell) << shift..u64::MAX,
                    });
                }
            }
        }
        runs.sort_unstable_by_key(|run| run.indexes.start);
        for index in 1..runs.len() {
            runs[index - 1].positions.end = runs[index].positions.start;
        }
        let mut run_order = Vec::from_iter(0..runs.len());
        run_order.sort_unstable_by_key(|&index| runs[index].first_file);
        Self {
            layout,
            shift,
            runs,
            run_order,
        }
    }

    /// Iterates in the order of the packed output over ranges of positions, from the one that has
    /// `packed_offset`. The segments within a range have that order too.
    pub fn iter_ordered_ranges(&self, packed_offset: u64) -> impl Iterator<Item = Range<u64>> {
        let byte = (self.runs.len() > 1).then(|| self.layout.locate_packed_offset(packed_offset));
        let rank = byte
            .flatten()
            .map_or(0, |(file, _)| self.find_run_rank(file));
        (self.run_order[rank..].iter()).map(|&index| self.runs[index].positions.clone())
    }

    /// Returns the index in `run_order` of the run of `file`, which has a selected byte.
    fn find_run_rank(&self, file: FileId) -> usize {
        (self.run_order).partition_point(|&index| self.runs[index].first_file <= file) - 1
    }

    pub fn layout(&self) -> &RequestLayout {
        &self.layout
    }

    pub fn locate<'a>(&self, record: &'a SegmentRecord) -> SegmentPositions<'a> {
        let bytes = record.extent.bounds();
        let cells = self.to_cells(&(bytes.start / LEAF_BYTES..bytes.end.div_ceil(LEAF_BYTES)));
        SegmentPositions {
            record,
            first_position: u64::from(record.first_cell) << self.shift,
            first_leaf: cells.start << self.shift,
            leaf_count: (cells.end - cells.start) << self.shift,
        }
    }

    pub fn get_segment(&self, segment: SegmentId) -> Option<SegmentPositions<'_>> {
        Some(self.locate(self.layout.get_segment(segment)?))
    }

    /// Iterates over the positions of `leaves` of `segment`.
    pub fn locate_leaves(
        &self,
        segment: SegmentId,
        leaves: &RangeSet,
    ) -> impl Iterator<Item = Range<u64>> + Clone {
        let segment = self.get_segment(segment);
        leaves
            .iter()
            .filter_map(move |run| Some(segment?.to_positions(&run)))
    }

    /// Returns the request's segments that overlap `positions`, each with its part of them.
    pub fn split(
        &self,
        positions: Range<u64>,
    ) -> impl Iterator<Item = (SegmentPositions<'_>, Range<u64>)> {
        let Range { start, end } = positions;
        let records = self.layout.segments();
        let first_cell = start >> self.shift;
        let following =
            records.partition_point(|record| u64::from(record.first_cell) <= first_cell);
        records[following.saturating_sub(1)..]
            .iter()
            .map(|record| self.locate(record))
            .take_while(move |segment| segment.first_position < end)
            .map(move |segment| {
                let range = segment.get_range();
                (segment, range.start.max(start)..range.end.min(end))
            })
            .filter(|(_, range)| !range.is_empty())
    }

    pub fn has_selected_leaf(&self, segment: SegmentPositions<'_>, positions: &Range<u64>) -> bool {
        let leaves = segment.to_leaves(positions);
        let next = self
            .layout
            .find_selected_leaf(segment.record.id, leaves.start);
        next.is_some_and(|leaf| leaf < leaves.end)
    }

    /// Returns the positions of the leaves with a packed byte at or after `packed_offset`. They may
    /// include unselected leaves.
    pub fn select_from_packed_offset(&self, packed_offset: u64) -> RangeSet {
        let Some((file, offset)) = self.layout.locate_packed_offset(packed_offset) else {
            return RangeSet::new();
        };
        let index = self.run_order[self.find_run_rank(file)];
        let run = &self.runs[index];
        let records = &self.layout.segments()[run.indexes.clone()];
        let count_before = |offset| {
            records.partition_point(|record| {
                (record.file, record.extent.bounds().start) < (file, offset)
            })
        };
        // No segment crosses a multiple of `MAX_SEGMENT_BYTES`.
        let started =
            &records[count_before(offset - offset % MAX_SEGMENT_BYTES)..count_before(offset + 1)];
        let mut positions = RangeSet::new();
        let push_later_runs = |positions: &mut RangeSet, runs: &[OrderedRun]| {
            let later = runs.iter().filter(|run| run.first_file > file);
            later.for_each(|run| positions.push(run.positions.clone()));
        };
        push_later_runs(&mut positions, &self.runs[..index]);
        for record in started {
            if let Some(next) = self.layout.get_selected_extent(record.id).find_next(offset) {
                positions.push(
                    self.locate(record)
                        .to_positions(&(next / LEAF_BYTES..u64::MAX)),
                );
            }
        }
        let later = records.get(count_before(offset + 1));
        let end = run.positions.end;
        positions.push(later.map_or(end, |record| self.locate(record).first_position)..end);
        push_later_runs(&mut positions, &self.runs[index + 1..]);
        positions
    }

    /// Returns the cells that `positions` touch.
    pub fn to_cells(&self, positions: &Range<u64>) -> Range<u64> {
        positions.start >> self.shift..positions.end.div_ceil(1 << self.shift)
    }

    pub fn collect_cells(&self, positions: impl IntoIterator<Item = Range<u64>>) -> RangeSet {
        let cells = positions.into_iter().map(|range| self.to_cells(&range));
        cells.collect()
    }

    /// Returns the positions of `cells`. Values that are no cell IDs are dropped.
    pub fn expand_cells(&self, cells: &RangeSet) -> RangeSet {
        let valid_cells = cells.clip(0..1 << u32::BITS);
        let ranges = valid_cells.ranges().iter();
        ranges
            .map(|range| range.start << self.shift..range.end << self.shift)
            .collect()
    }

    /// Returns the positions of `leaves` together with the unselected leaves around them.
    ///
    /// Absorbing the gaps keeps sets of positions small for strided selections.
    pub fn absorb_gaps(&self, segment: SegmentId, leaves: &RangeSet) -> RangeSet {
        let (Some(positions), Some(bounds)) = (self.get_segment(segment), leaves.bounds()) else {
            return RangeSet::new();
        };
        let previous = self
            .layout
            .find_previous_selected_leaf(segment, bounds.start);
        let next = self.layout.find_selected_leaf(segment, bounds.end);
        let span = RangeSet::from(previous.map_or(0, |leaf| leaf + 1)..next.unwrap_or(u64::MAX));
        let holes = self
            .layout
            .get_selected_leaves(segment, bounds)
            .subtract(leaves);
        let absorbed = span.subtract(&holes);
        // A gap between two holes must stay out: no later subset of `leaves` would absorb it again.
        let ranges = absorbed
            .ranges()
            .iter()
            .filter(|range| leaves.overlaps(range));
        ranges.map(|range| positions.to_positions(range)).collect()
    }
}

impl LeafMap for Positions {
    /// Each absent run with a selected leaf includes the unselected leaves around it.
    fn locate_absences(&self, absences: &Absences) -> BTreeMap<Absence, RangeSet> {
        let mut located: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (&reason, ids) in &absences.segments {
            let records = self.layout.segments().iter();
            let absent = records.filter(|record| ids.contains(record.id.into()));
            let ranges = absent.map(|record| self.locate(record).get_range());
            located.entry(reason).or_default().extend(ranges);
        }
        for (id, reason, leaves) in &absences.leaves {
            let Some(segment) = self.get_segment(*id) else {
                continue;
            };
            let find_next = |leaf| {
                self.layout
                    .find_selected_leaf(*id, leaf)
                    .unwrap_or(u64::MAX)
            };
            let selected = leaves.iter().filter(|run| find_next(run.start) < run.end);
            located
                .entry(*reason)
                .or_default()
                .extend(selected.map(|run| {
                    let previous = self.layout.find_previous_selected_leaf(*id, run.start);
                    segment.to_positions(&(previous.map_or(0, |leaf| leaf + 1)..find_next(run.end)))
                }));
        }
        let located = located.into_iter();
        located
            .map(|(reason, ranges)| (reason, ranges.into_iter().collect()))
            .collect()
    }

    fn collect_segment_ids(&self) -> RangeSet {
        let ids = self
            .layout
            .segments()
            .iter()
            .map(|record| u64::from(record.id));
        ids.map(|id| id..id + 1).collect()
    }

    fn select_test_blocks(&self, positions: &RangeSet) -> Vec<(SegmentRecord, RangeSet)> {
        let parts = positions.iter().flat_map(|range| self.split(range));
        let leaves = parts.flat_map(|(segment, range)| {
            let (id, bounds) = (segment.record.id, segment.to_leaves(&range));
            let find_next = move |leaf| self.layout.find_selected_leaf(id, leaf);
            std::iter::successors(find_next(bounds.start), move |leaf| find_next(leaf + 1))
                .take_while(move |&leaf| leaf < bounds.end)
                .map(move |leaf| (segment.record, leaf))
        });
        collect_test_blocks(leaves)
    }
}
