//! The journal record of one block, and a cache of decoded records.
//!
//! The body is the segment ID and the leaves (postcard), the [`BlockHashes`], and the *edge bytes*:
//! the bytes of those leaves that are not requested and so are not in the payload.

use std::ops::Range;
use std::sync::Arc;

use cep_layout::{RangeSet, RequestLayout, SegmentId, SegmentRecord};
use cep_proof::{BlockHashes, MAX_BLOCK_LEAF_COUNT, Tree};
use lru::LruCache;

use super::journal::Location;
use crate::checksummed_record::append_record;

/// The limit of the encoded size of the cached records. Decoding about doubles it.
const CACHE_BYTES: usize = 2 << 20;

/// Where the bytes of a [`Piece`] are stored.
#[derive(Clone, Copy, Debug)]
pub(super) enum Storage {
    Payload { packed_offset: u64 },
    Edge { position: usize },
}

/// Consecutive file offsets that are all requested or all not requested.
#[derive(Clone, Debug)]
pub(super) struct Piece {
    pub offsets: Range<u64>,
    pub storage: Storage,
}

impl Piece {
    pub fn len(&self) -> usize {
        (self.offsets.end - self.offsets.start) as usize
    }
}

pub(super) struct Record {
    pub leaves: RangeSet,
    pub hashes: BlockHashes,
    /// All bytes of the leaves, in file order.
    pub pieces: Vec<Piece>,
    pub edge_bytes: Vec<u8>,
}

impl Record {
    /// Returns the record with its header.
    pub fn encode(&self, segment: SegmentId) -> Vec<u8> {
        let head = cep_messages::encode(&(segment, &self.leaves));
        let mut bytes = Vec::new();
        append_record(
            &mut bytes,
            &[&head, self.hashes.as_bytes(), &self.edge_bytes],
        );
        bytes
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
        let pieces = split_pieces(layout, segment, &tree.get_offsets(&leaves));
        let edges = pieces
            .iter()
            .filter(|piece| matches!(piece.storage, Storage::Edge { .. }));
        (edges.map(Piece::len).sum::<usize>() == edge_bytes.len()).then(|| Self {
            leaves,
            hashes,
            pieces,
            edge_bytes: edge_bytes.to_vec(),
        })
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

/// Cuts the file offsets `offsets` of `segment` into requested pieces and edges.
pub(super) fn split_pieces(
    layout: &RequestLayout,
    segment: &SegmentRecord,
    offsets: &RangeSet,
) -> Vec<Piece> {
    let selected = layout.get_selected_extent(segment.id);
    let mut pieces = Vec::with_capacity(offsets.ranges().len() * 3);
    let mut position = 0;
    let mut push_edge = |pieces: &mut Vec<Piece>, offsets: Range<u64>| {
        if !offsets.is_empty() {
            let storage = Storage::Edge { position };
            position += (offsets.end - offsets.start) as usize;
            pieces.push(Piece { offsets, storage });
        }
    };
    for run in offsets {
        let mut edge_start = run.start;
        for offsets in selected.iter_runs(run.clone()) {
            push_edge(&mut pieces, edge_start..offsets.start);
            edge_start = offsets.end;
            let packed_offset = layout.get_packed_offset(segment.file, offsets.start);
            let storage = Storage::Payload { packed_offset };
            pieces.push(Piece { offsets, storage });
        }
        push_edge(&mut pieces, edge_start..run.end);
    }
    pieces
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
        let size = location.length as usize + size_of::<Record>() + size_of_val(&*record.pieces);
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
