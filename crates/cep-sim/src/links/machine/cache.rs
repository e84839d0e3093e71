//! The cache of an agent without its bytes, with the policy of `cep-agent/src/cache/slabs.rs`.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use cep_layout::{LEAF_BYTES, RangeSet, SegmentId};
use rustc_hash::FxHashMap;

const SLAB_BYTES: u64 = 8 << 20;
/// The cache reuses slabs from this share of its capacity on.
const MIN_CAPACITY_DIVISOR: usize = 3;
/// The granularity of the index of blocks.
const CHUNK_LEAF_COUNT: u64 = (1 << 20) / LEAF_BYTES;

pub(super) struct Block {
    pub segment: SegmentId,
    pub leaves: RangeSet,
    pub bounds: Range<u64>,
    slab_key: u64,
}

/// While a clone exists, a task has yet to get a block of the slab.
pub(super) type SlabPin = Rc<()>;

#[derive(Default)]
struct Slab {
    pin: SlabPin,
    blocks: Vec<Rc<Block>>,
    used_bytes: u64,
    /// The value of [`Cache::use_count`] at its last use.
    used_at: u64,
    is_shared: bool,
}

pub(super) struct Cache {
    slabs: FxHashMap<u64, Slab>,
    current_key: u64,
    use_count: u64,
    max_slab_count: usize,
    growth_interval: Duration,
    grown_at: Duration,
    chunks: FxHashMap<(SegmentId, u64), Vec<Rc<Block>>>,
}

fn iter_chunks(segment: SegmentId, bounds: &Range<u64>) -> impl Iterator<Item = (SegmentId, u64)> {
    let indexes = bounds.start / CHUNK_LEAF_COUNT..bounds.end.div_ceil(CHUNK_LEAF_COUNT);
    indexes.map(move |index| (segment, index))
}

impl Cache {
    pub fn new(capacity_bytes: u64, growth_interval: Duration) -> Self {
        Self {
            slabs: FxHashMap::default(),
            current_key: 0,
            use_count: 0,
            max_slab_count: (capacity_bytes / SLAB_BYTES).max(2) as usize,
            growth_interval,
            grown_at: Duration::ZERO,
            chunks: FxHashMap::default(),
        }
    }

    /// Stores the nonempty `leaves`. Returns their block, and the blocks that it has evicted.
    pub fn insert_block(
        &mut self,
        now: Duration,
        segment: SegmentId,
        leaves: RangeSet,
    ) -> (Rc<Block>, Vec<Rc<Block>>) {
        let (byte_count, mut evicted) = (leaves.count() * LEAF_BYTES, Vec::new());
        let current = self.slabs.get(&self.current_key);
        if current.is_none_or(|slab| slab.used_bytes + byte_count > SLAB_BYTES) {
            match self.select_victim(now) {
                Some(key) => evicted = self.remove_slab(key),
                None => self.grown_at = now,
            }
            self.current_key += 1;
        }
        let block = Rc::new(Block {
            segment,
            bounds: leaves.bounds().unwrap_or_default(),
            leaves,
            slab_key: self.current_key,
        });
        self.use_count += 1;
        let slab = self.slabs.entry(self.current_key).or_default();
        slab.blocks.push(block.clone());
        (slab.used_bytes, slab.used_at) = (slab.used_bytes + byte_count, self.use_count);
        for chunk in iter_chunks(segment, &block.bounds) {
            self.chunks.entry(chunk).or_default().push(block.clone());
        }
        (block, evicted)
    }

    /// Returns the key of the slab whose memory the next one takes.
    fn select_victim(&self, now: Duration) -> Option<u64> {
        let is_pinned = |slab: &Slab| Rc::strong_count(&slab.pin) > 1;
        let slabs = (self.slabs.iter()).filter(|&(&key, _)| key != self.current_key);
        let victim = if self.slabs.len() >= self.max_slab_count {
            slabs.min_by_key(|(_, slab)| (is_pinned(slab), slab.used_at))
        } else if self.slabs.len() >= self.max_slab_count / MIN_CAPACITY_DIVISOR
            && now < self.grown_at + self.growth_interval
        {
            let reusable = slabs.filter(|(_, slab)| !slab.is_shared && !is_pinned(slab));
            reusable.min_by_key(|(_, slab)| slab.used_at)
        } else {
            None
        };
        victim.map(|(&key, _)| key)
    }

    fn remove_slab(&mut self, key: u64) -> Vec<Rc<Block>> {
        let blocks = self.slabs.remove(&key).unwrap_or_default().blocks;
        for block in &blocks {
            for chunk in iter_chunks(block.segment, &block.bounds) {
                let others = self.chunks.entry(chunk).or_default();
                others.retain(|other| !Rc::ptr_eq(other, block));
                if others.is_empty() {
                    self.chunks.remove(&chunk);
                }
            }
        }
        blocks
    }

    /// Returns the blocks whose bounds overlap `bounds`, and marks them as used.
    pub fn find_blocks(&mut self, segment: SegmentId, bounds: &Range<u64>) -> Vec<Rc<Block>> {
        let mut found: Vec<Rc<Block>> = Vec::new();
        for chunk in iter_chunks(segment, bounds) {
            for block in self.chunks.get(&chunk).into_iter().flatten() {
                let start = block.bounds.start.max(bounds.start);
                if start < block.bounds.end.min(bounds.end) && start / CHUNK_LEAF_COUNT == chunk.1 {
                    found.push(block.clone());
                }
            }
        }
        for block in &found {
            self.use_count += 1;
            if let Some(slab) = self.slabs.get_mut(&block.slab_key) {
                (slab.used_at, slab.is_shared) = (self.use_count, true);
            }
        }
        found
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = &Rc<Block>> {
        self.slabs.values().flat_map(|slab| &slab.blocks)
    }

    pub fn pin_slab(&self, block: &Block) -> Option<SlabPin> {
        Some(self.slabs.get(&block.slab_key)?.pin.clone())
    }
}
