//! What one task lacks, and which cached blocks have some of that.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use cep_core::worker::{PositionSet, Positions, clip_positions};
use cep_layout::{LEAF_BYTES, RangeSet, SegmentId};
use cep_proof::get_leaf_bytes;
use cep_store::cache::CachedBlock;

use crate::cache::{Block, SlabPin};

/// A block that may have leaves for the task. It keeps no memory of the cache in use.
struct Entry {
    block: Weak<Block>,
    byte_count: u64,
    _pin: Option<SlabPin>,
}

/// Leaves of one block that are now the task's.
pub(crate) struct Piece {
    pub segment: SegmentId,
    pub content: Arc<CachedBlock>,
    pub leaves: RangeSet,
}

/// What to do next for the task.
#[derive(Default)]
pub(crate) struct Batch {
    pub pieces: Vec<Piece>,
    /// The block that follows them, if that is in a file. Its copy in memory must be queued.
    pub unloaded: Option<Arc<Block>>,
}

#[derive(Default)]
pub(crate) struct Queue {
    /// The positions that have yet to be sent. They may include unselected ones.
    pub missing: PositionSet,
    /// The positions beyond the window of a stream.
    pub deferred: RangeSet,
    /// By the first position that is left, and the ID of the block.
    entries: BTreeMap<(u64, u64), Entry>,
    /// An estimate of the bytes that the entries have for the task.
    pub backlog_bytes: u64,
}

impl Queue {
    /// Adds `block` unless the task needs nothing within its bounds, and returns whether it has. Its slab
    /// is pinned while the backlog is below `pinned_bytes`.
    pub fn add_block(
        &mut self,
        positions: &Positions,
        block: &Arc<Block>,
        pinned_bytes: u64,
    ) -> bool {
        let segment = positions.get_segment(block.record.id);
        let Some(segment) = segment.filter(|segment| block.belongs_to(segment.record)) else {
            return false;
        };
        let needed = clip_positions(&self.missing, segment.to_positions(&block.get_bounds()));
        let Some(first) = { needed }.find(|range| positions.has_selected_leaf(segment, range))
        else {
            return false;
        };
        let bytes = block.get_bounds().start * LEAF_BYTES..block.get_bounds().end * LEAF_BYTES;
        let selected_bytes = positions
            .layout()
            .count_selected_bytes(block.record.id, bytes);
        let entry = Entry {
            block: Arc::downgrade(block),
            byte_count: selected_bytes
                .max(LEAF_BYTES)
                .min(block.leaves().count() * LEAF_BYTES),
            _pin: block
                .pin_slab()
                .filter(|_| self.backlog_bytes < pinned_bytes),
        };
        self.insert_entry((first.start, block.id), entry);
        true
    }

    fn insert_entry(&mut self, key: (u64, u64), entry: Entry) {
        self.backlog_bytes += entry.byte_count;
        let replaced = self.entries.insert(key, entry);
        self.backlog_bytes -= replaced.map_or(0, |entry| entry.byte_count);
    }

    /// Returns the key of the first entry whose next position is within the window.
    fn find_admitted(&self) -> Option<(u64, u64)> {
        let admitted = RangeSet::from(0..u64::MAX).subtract(&self.deferred);
        let find = |range: Range<u64>| self.entries.range((range.start, 0)..(range.end, 0)).next();
        admitted.iter().find_map(find).map(|(&key, _)| key)
    }

    /// Returns the selected bytes that are missing within the window, or `limit_bytes` if that is less.
    pub fn count_admitted_bytes(&self, positions: &Positions, limit_bytes: u64) -> u64 {
        let admitted = RangeSet::from(0..u64::MAX).subtract(&self.deferred);
        let missing = (admitted.iter()).flat_map(|range| clip_positions(&self.missing, range));
        let mut byte_count = 0;
        for (segment, range) in missing.flat_map(|range| positions.split(range)) {
            let bytes = get_leaf_bytes(segment.to_leaves(&range));
            byte_count += (positions.layout()).count_selected_bytes(segment.record.id, bytes);
            if byte_count >= limit_bytes {
                return limit_bytes;
            }
        }
        byte_count
    }

    pub fn has_admitted(&self) -> bool {
        self.find_admitted().is_some()
    }

    /// Takes up to `leaf_limit` leaves, in ascending order of their positions.
    pub fn take_batch(&mut self, positions: &Positions, mut leaf_limit: u64) -> Batch {
        let mut batch = Batch::default();
        while leaf_limit > 0
            && let Some(key) = self.find_admitted()
            && let Some(mut entry) = self.entries.remove(&key)
        {
            self.backlog_bytes -= entry.byte_count;
            let block = entry.block.upgrade();
            let segment = block
                .as_ref()
                .and_then(|block| positions.get_segment(block.record.id));
            let Some((block, segment)) = block.zip(segment) else {
                continue;
            };
            let end = segment.to_positions(&block.get_bounds()).end;
            let mut next = self
                .deferred
                .find_next(key.0)
                .filter(|&position| position < end);
            let spans = clip_positions(&self.missing, key.0..next.unwrap_or(end));
            let selected = spans.flat_map(|span| {
                (positions.layout()).get_selected_leaves(block.record.id, segment.to_leaves(&span))
            });
            let mut leaves = RangeSet::from_iter(selected).intersect(block.leaves());
            let content = block.get_content().filter(|_| !leaves.is_empty()).cloned();
            if content.is_none() && !leaves.is_empty() {
                batch.unloaded = Some(block);
                break;
            }
            if let Some(leaf) = find_leaf(&leaves, leaf_limit) {
                next = Some(segment.to_positions(&(leaf..leaf)).start);
                leaves.remove(leaf..u64::MAX);
            }
            for range in positions.absorb_gaps(block.record.id, &leaves) {
                self.missing.remove(range);
            }
            if let Some(next) = next {
                entry.byte_count = entry.byte_count.saturating_sub(leaves.count() * LEAF_BYTES);
                self.insert_entry((next, key.1), entry);
            }
            leaf_limit -= leaves.count();
            let segment = block.record.id;
            (batch.pieces).extend(content.map(|content| Piece {
                segment,
                content,
                leaves,
            }));
        }
        batch
    }
}

/// Returns the member of `leaves` that has `rank` smaller ones.
fn find_leaf(leaves: &RangeSet, mut rank: u64) -> Option<u64> {
    leaves.iter().find_map(|run| {
        let leaf = run.start + rank;
        rank = rank.saturating_sub(run.end - run.start);
        (leaf < run.end).then_some(leaf)
    })
}
