//! The reads of a layer that drains, replications and scrubs need.

use std::collections::BTreeMap;

use cep_layout::{FileTable, NodeId, RangeSet, SegmentId};
use cep_messages::replication::{
    BatchPage, FileRange, RangeSummary, SegmentBatch, SegmentKeys, get_key_segments,
};

use super::SealedVersion;

/// A batch ends with the segment that reaches one of these limits. The sum of the segments' spans
/// bounds the size of a report about strided ones.
const BATCH_BYTES: u64 = 1 << 30;
const BATCH_SPAN_BYTES: u64 = 64 << 30;
const BATCH_SEGMENT_COUNT: u64 = 4096;
/// A page ends with the segment at which its segments and its batches' holders reach this number.
const PAGE_ENTRY_COUNT: usize = 1 << 18;

#[derive(Default)]
struct OpenBatch {
    batch: SegmentBatch,
    span_bytes: u64,
    segment_count: u64,
}

impl SealedVersion {
    /// Groups a page of the segments from `start` on, or only those of `node`, by their holders.
    pub fn list_batches(&self, node: Option<NodeId>, start: SegmentId) -> BatchPage {
        let mut segments = self.iter_segments(node, start);
        let batches = self.group_segments(&mut segments, BATCH_BYTES);
        let next = segments.next();
        BatchPage { batches, next }
    }

    /// Groups all of `segments` by holders into batches of about `batch_bytes`.
    pub fn group_all_segments(&self, segments: &RangeSet, batch_bytes: u64) -> Vec<SegmentBatch> {
        let mut ids = segments.iter().flatten().map(|id| id as SegmentId);
        let pages = std::iter::repeat_with(|| self.group_segments(&mut ids, batch_bytes));
        pages
            .take_while(|page| !page.is_empty())
            .flatten()
            .collect()
    }

    /// Takes one page of the ascending `segments`, and groups it by holders into batches of about
    /// `batch_bytes`.
    pub fn group_segments(
        &self,
        segments: &mut impl Iterator<Item = SegmentId>,
        batch_bytes: u64,
    ) -> Vec<SegmentBatch> {
        let (mut batches, mut open_batches) = (Vec::new(), BTreeMap::<_, OpenBatch>::new());
        let mut entry_count = 0;
        while entry_count < PAGE_ENTRY_COUNT
            && let Some(segment) = segments.next()
        {
            let class = self.placement.segment_classes()[segment as usize];
            let extent = self.manifest.get_segment_extent(segment);
            let open = open_batches.entry(class).or_default();
            if open.segment_count == 0 {
                open.batch.holders = self.placement.get_holders(segment).to_vec();
                entry_count += open.batch.holders.len();
            }
            entry_count += 1;
            open.batch
                .segments
                .push(segment.into()..u64::from(segment) + 1);
            open.batch.byte_count += extent.byte_count();
            open.span_bytes += extent.bounds().end - extent.bounds().start;
            open.segment_count += 1;
            if open.batch.byte_count >= batch_bytes
                || open.span_bytes >= BATCH_SPAN_BYTES
                || open.segment_count >= BATCH_SEGMENT_COUNT
            {
                batches.extend(open_batches.remove(&class).map(|open| open.batch));
            }
        }
        batches.extend(open_batches.into_values().map(|open| open.batch));
        batches
    }

    /// Returns the bytes in the groups with `keys`. Segments that do not exist are ignored.
    pub fn describe_groups(&self, keys: &RangeSet) -> RangeSummary {
        let manifest = &self.manifest;
        let segments = get_key_segments(keys).clip(0..manifest.segment_count().into());
        let mut summary = RangeSummary::default();
        for segment in segments.iter().flatten().map(|id| id as SegmentId) {
            let extent = manifest.get_segment_extent(segment);
            let mapping = SegmentKeys::new(segment, &extent);
            let file = manifest.get_file_name(manifest.get_segment_file(segment));
            for run in keys.iter_within(mapping.keys.clone()) {
                let bytes = extent.clip(mapping.get_offsets(run));
                let range = (!bytes.is_empty()).then(|| FileRange {
                    file: file.to_owned(),
                    offsets: bytes.bounds(),
                });
                summary.add_ranges(bytes.byte_count(), range);
            }
        }
        summary
    }

    /// Returns the size of `segments`, which must exist.
    pub fn count_bytes(&self, segments: &RangeSet) -> u64 {
        let get_extent = |segment| self.manifest.get_segment_extent(segment as SegmentId);
        (segments.iter().flatten())
            .map(|segment| get_extent(segment).byte_count())
            .sum()
    }

    /// Returns the segments of those files with `names` that exist.
    pub fn find_segments(&self, names: &[String]) -> RangeSet {
        let files = names
            .iter()
            .filter_map(|name| self.manifest.find_file(name));
        let runs = files.map(|file| self.manifest.get_file_segments(file));
        runs.map(|run| run.start.into()..run.end.into()).collect()
    }

    /// Iterates over the used segments from `start` on, or only over those that are placed on `node`.
    pub fn iter_segments(
        &self,
        node: Option<NodeId>,
        start: SegmentId,
    ) -> impl Iterator<Item = SegmentId> {
        let is_selected = |holders: &Vec<NodeId>| node.is_none_or(|node| holders.contains(&node));
        let is_selected: Vec<bool> = self.placement.classes().iter().map(is_selected).collect();
        let classes = self.placement.segment_classes();
        let later = RangeSet::from(start.into()..self.manifest.segment_count().max(start).into());
        (later.subtract(&self.unused_segments).into_iter().flatten())
            .map(|segment| segment as SegmentId)
            .filter(move |&segment| is_selected[classes[segment as usize] as usize])
    }
}
