//! The positions of a reader that needs a plain list of blocks, such as a direct read or a copy.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use cep_layout::{LEAF_BYTES, MAX_SEGMENT_BYTES, RangeSet, SegmentId, SegmentRecord, VersionId};
use cep_messages::pull::{Absence, Absences, MAX_TEST_LEAF_COUNT};

use super::watch::{AvailabilityWatch, LeafMap};

/// The positions of each segment. No segment crosses a multiple of this many leaves.
const SEGMENT_LEAF_COUNT: u64 = MAX_SEGMENT_BYTES / LEAF_BYTES;

/// Some leaves of some segments of one version.
pub struct BlockList(BTreeMap<SegmentId, (SegmentRecord, RangeSet)>);

impl BlockList {
    pub fn new(blocks: impl IntoIterator<Item = (SegmentRecord, RangeSet)>) -> Self {
        let mut segments = BTreeMap::new();
        for (record, leaves) in blocks {
            let entry = segments.entry(record.id);
            let (_, needed) = entry.or_insert((record, RangeSet::new()));
            *needed = needed.union(&leaves);
        }
        Self(segments)
    }

    /// Returns a watch with the holders of the records. The caller sets their addresses.
    pub fn create_watch(&self, version: VersionId, started_at: Duration) -> AvailabilityWatch {
        let mut watch = AvailabilityWatch::new(version, started_at);
        for (record, leaves) in self.0.values() {
            let positions = self.locate_leaves(record.id, leaves);
            for &node in &record.holders {
                watch.add_holdings(node, &positions);
            }
        }
        watch
    }

    /// Returns the positions of all blocks.
    pub fn get_positions(&self) -> RangeSet {
        let blocks = self.0.iter();
        blocks
            .flat_map(|(&id, (_, leaves))| self.locate_leaves(id, leaves))
            .collect()
    }

    /// Returns the positions of those `leaves` of `segment` that are in the list.
    pub fn locate_leaves(&self, segment: SegmentId, leaves: &RangeSet) -> RangeSet {
        let needed = self
            .0
            .get(&segment)
            .map(|(_, needed)| needed.intersect(leaves));
        let runs = needed.into_iter().flatten();
        runs.map(|run| locate_run(segment, &run)).collect()
    }
}

fn locate_run(segment: SegmentId, run: &Range<u64>) -> Range<u64> {
    let start = u64::from(segment) * SEGMENT_LEAF_COUNT + run.start % SEGMENT_LEAF_COUNT;
    start..start + (run.end - run.start)
}

impl LeafMap for BlockList {
    fn locate_absences(&self, absences: &Absences) -> BTreeMap<Absence, RangeSet> {
        let whole = absences.segments.iter().flat_map(|(reason, ids)| {
            let absent = self.0.iter().filter(|&(&id, _)| ids.contains(id.into()));
            absent.map(move |(id, (_, leaves))| (id, reason, leaves))
        });
        let parts = (absences.leaves.iter()).map(|(id, reason, leaves)| (id, reason, leaves));
        let mut located: BTreeMap<_, RangeSet> = BTreeMap::new();
        for (&id, &reason, leaves) in whole.chain(parts) {
            let positions = located.entry(reason).or_default();
            *positions = positions.union(&self.locate_leaves(id, leaves));
        }
        located
    }

    fn collect_segment_ids(&self) -> RangeSet {
        let ids = self.0.keys().map(|&id| u64::from(id));
        ids.map(|id| id..id + 1).collect()
    }

    fn select_test_blocks(&self, positions: &RangeSet) -> Vec<(SegmentRecord, RangeSet)> {
        let runs = self
            .0
            .values()
            .flat_map(|(record, needed)| needed.iter().map(move |run| (record, run)));
        collect_test_blocks(runs.flat_map(|(record, run)| {
            let located = locate_run(record.id, &run);
            let selected = positions.iter_within(located.clone()).flatten();
            selected.map(move |position| (record, run.start + (position - located.start)))
        }))
    }
}

/// Returns the blocks of a test of the first of `leaves`, which ascend within each segment.
pub(crate) fn collect_test_blocks<'a>(
    leaves: impl Iterator<Item = (&'a SegmentRecord, u64)>,
) -> Vec<(SegmentRecord, RangeSet)> {
    let mut blocks: Vec<(SegmentRecord, RangeSet)> = Vec::new();
    for (record, leaf) in leaves.take(MAX_TEST_LEAF_COUNT as usize) {
        match blocks.last_mut() {
            Some((last, selected)) if last.id == record.id => selected.push(leaf..leaf + 1),
            _ => blocks.push((record.clone(), (leaf..leaf + 1).into())),
        }
    }
    blocks
}
