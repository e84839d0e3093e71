//! The journal record of one block, and a cache of decoded records.
//!
//! The body is the segment ID and the leaves (postcard), the [`BlockHashes`], and the *edge bytes*:
//! the bytes of those leaves that are not requested and so are not in the payload.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use cep_layout::{Extent, LEAF_BYTES, RangeSet, RequestLayout, SegmentId, SegmentRecord};
use cep_proof::{BlockHashes, MAX_BLOCK_LEAF_COUNT, Tree, get_leaf_bytes};
use lru::LruCache;

use super::journal::Location;
use crate::checksummed_record::append_record;

/// The limit of the encoded size of the cached records. Decoding about doubles it.
const CACHE_BYTES: usize = 2 << 20;

pub(super) struct Record {
    pub leaves: RangeSet,
    pub hashes: BlockHashes,
    edge_bytes: Vec<u8>,
    /// The number of edge bytes before each run of `leaves`, and then their total.
    edge_starts: OnceLock<Vec<u32>>,
}

/// The bytes of a segment, and those of them that are requested.
#[derive(Clone, Copy)]
pub(super) struct SegmentExtents<'a> {
    pub all: &'a Extent,
    pub selected: &'a Extent,
}

impl<'a> SegmentExtents<'a> {
    pub fn new(layout: &'a RequestLayout, segment: &'a SegmentRecord) -> Self {
        Self {
            all: &segment.extent,
            selected: layout.get_selected_extent(segment.id),
        }
    }

    pub fn count_edge_bytes(self, offsets: Range<u64>) -> u64 {
        self.all.count_bytes(offsets.clone()) - self.selected.count_bytes(offsets)
    }
}

impl Record {
    pub fn new(leaves: RangeSet, hashes: BlockHashes, edge_bytes: Vec<u8>) -> Self {
        Self {
            leaves,
            hashes,
            edge_bytes,
            edge_starts: OnceLock::new(),
        }
    }

    /// Appends the record with its header to `output`.
    pub fn encode(&self, segment: SegmentId, output: &mut Vec<u8>) {
        let head = cep_messages::encode(&(segment, &self.leaves));
        append_record(output, &[&head, self.hashes.as_bytes(), &self.edge_bytes]);
    }

    /// Returns the edge bytes from the file offset `offset` on, which is in one of the leaves.
    pub fn get_edge_bytes(&self, extents: SegmentExtents, offset: u64) -> &[u8] {
        let runs = self.leaves.ranges();
        let index = runs.partition_point(|run| run.end <= offset / LEAF_BYTES);
        let skipped_bytes = extents.count_edge_bytes(runs[index].start * LEAF_BYTES..offset);
        &self.edge_bytes[self.get_edge_starts(extents)[index] as usize + skipped_bytes as usize..]
    }

    fn get_edge_starts(&self, extents: SegmentExtents) -> &[u32] {
        self.edge_starts.get_or_init(|| {
            let ends = self.leaves.iter().scan(0, |end, run| {
                *end += extents.count_edge_bytes(get_leaf_bytes(run)) as u32;
                Some(*end)
            });
            std::iter::once(0).chain(ends).collect()
        })
    }

    /// Returns the segment and leaves of a record body and the rest of it, or `None` if the record
    /// cannot belong to `layout`.
    pub fn decode_head<'a>(
        layout: &'a RequestLayout,
        body: &'a [u8],
    ) -> Option<(&'a SegmentRecord, RangeSet, &'a [u8])> {
        let ((id, leaves), rest): ((SegmentId, RangeSet), _) =
            postcard::take_from_bytes(body).ok()?;
        let is_valid = (1..=MAX_BLOCK_LEAF_COUNT).contains(&leaves.count())
            && are_leaves_selected(layout, id, &leaves);
        is_valid.then_some((layout.get_segment(id)?, leaves, rest))
    }

    pub fn decode(layout: &RequestLayout, body: &[u8]) -> Option<Self> {
        let (segment, leaves, rest) = Self::decode_head(layout, body)?;
        let tree = Tree::new(&segment.extent);
        let (hashes, edge_bytes) = BlockHashes::decode(&tree, &leaves, rest)?;
        let record = Self::new(leaves, hashes, edge_bytes.to_vec());
        let edge_starts = record.get_edge_starts(SegmentExtents::new(layout, segment));
        (*edge_starts.last()? as usize == edge_bytes.len()).then_some(record)
    }
}

/// Returns whether each of `leaves` contains a requested byte of `segment`.
pub(super) fn are_leaves_selected(
    layout: &RequestLayout,
    segment: SegmentId,
    leaves: &RangeSet,
) -> bool {
    let selected = layout.get_selected_extent(segment);
    leaves
        .iter()
        .all(|run| selected.expand_leaves(run.clone()).ranges() == [run])
}

/// The most recently used records. Relaying and anchors mostly need those.
pub(super) struct RecordCache {
    /// Each record and its size, by journal offset.
    records: LruCache<u64, (Arc<Record>, usize)>,
    byte_count: usize,
}

impl Default for RecordCache {
    fn default() -> Self {
        Self {
            records: LruCache::unbounded(),
            byte_count: 0,
        }
    }
}

impl RecordCache {
    pub fn get(&mut self, location: Location) -> Option<Arc<Record>> {
        Some(self.records.get(&location.offset)?.0.clone())
    }

    pub fn insert(&mut self, location: Location, record: Arc<Record>) {
        let size = location.length as usize + size_of::<Record>();
        while self.byte_count + size > CACHE_BYTES
            && let Some((_, (_, evicted_size))) = self.records.pop_lru()
        {
            self.byte_count -= evicted_size;
        }
        let replaced = self.records.put(location.offset, (record, size));
        self.byte_count += size;
        self.byte_count -= replaced.map_or(0, |(_, replaced_size)| replaced_size);
    }
}
