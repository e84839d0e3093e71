//! The memory of the cache: slabs of huge pages, which are filled in order and evicted as a whole.

use std::sync::Arc;

use bytes::BytesMut;
use cep_store::pages::advise_huge_pages;
use lru::LruCache;

use super::Block;

/// It exceeds the largest pull.
pub(super) const SLAB_BYTES: usize = 8 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The memory of a block besides its data and its hashes.
const BLOCK_OVERHEAD_BYTES: u64 = 512;

/// While a clone exists, a task has yet to get a block of the slab, which is then evicted last.
pub(crate) type SlabPin = Arc<u64>;

struct Slab {
    /// The unused rest of its memory.
    free: BytesMut,
    /// Its value is the slab's key.
    pin: SlabPin,
    blocks: Vec<Arc<Block>>,
    /// The memory that its blocks have outside it.
    overhead_bytes: u64,
}

pub(super) struct Slabs {
    slabs: LruCache<u64, Slab>,
    /// The key of the slab that is being filled.
    current: u64,
    used_bytes: u64,
    capacity_bytes: u64,
    /// The memory of the last evicted slab. Its reuse saves the kernel from clearing another.
    spare: Option<BytesMut>,
    /// The blocks that have lost their slab.
    pub evicted: Vec<Arc<Block>>,
}

impl Slabs {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            slabs: LruCache::unbounded(),
            current: 0,
            used_bytes: 0,
            capacity_bytes,
            spare: None,
            evicted: Vec::new(),
        }
    }

    /// Evicts slabs unless the current one has room for `byte_count`.
    pub fn make_room(&mut self, byte_count: usize) {
        if !self.has_room(byte_count) {
            self.evict_until(self.capacity_bytes.saturating_sub(SLAB_BYTES as u64));
        }
    }

    fn has_room(&self, byte_count: usize) -> bool {
        let current = self.slabs.peek(&self.current);
        current.is_some_and(|slab| {
            slab.free.capacity() >= byte_count && slab.overhead_bytes < SLAB_BYTES as u64
        })
    }

    /// Returns an empty buffer for `byte_count` bytes, and the pin of its slab.
    pub fn allocate(&mut self, byte_count: usize) -> (BytesMut, SlabPin) {
        if !self.has_room(byte_count) {
            self.current += 1;
            let slab = Slab {
                free: prepare_memory(self.spare.take(), byte_count.max(SLAB_BYTES)),
                pin: Arc::new(self.current),
                blocks: Vec::new(),
                overhead_bytes: 0,
            };
            self.slabs.put(self.current, slab);
            self.used_bytes += SLAB_BYTES as u64;
        }
        let slab = self.slabs.get_mut(&self.current).expect("it has room");
        let rest = slab.free.split_off(byte_count);
        (std::mem::replace(&mut slab.free, rest), slab.pin.clone())
    }

    /// Adds `block` to the slab of `pin`, or to the evicted blocks if that is gone. It has `overhead_bytes`
    /// besides its data.
    pub fn add_block(&mut self, pin: &SlabPin, block: Arc<Block>, overhead_bytes: u64) {
        let Some(slab) = self.slabs.get_mut(&**pin) else {
            return self.evicted.push(block);
        };
        let byte_count = overhead_bytes + BLOCK_OVERHEAD_BYTES;
        slab.blocks.push(block);
        slab.overhead_bytes += byte_count;
        self.used_bytes += byte_count;
        self.evict_until(self.capacity_bytes);
    }

    pub fn record_use(&mut self, block: &Block) {
        if let Some(pin) = block.pin_slab() {
            self.slabs.promote(&*pin);
        }
    }

    /// Evicts the blocks that satisfy `predicate`, and frees the slabs that have no other.
    pub fn evict_blocks(&mut self, predicate: impl Fn(&Arc<Block>) -> bool) {
        let mut emptied = Vec::new();
        for (&key, slab) in &mut self.slabs {
            let count = self.evicted.len();
            self.evicted
                .extend(slab.blocks.extract_if(.., |block| predicate(block)));
            emptied.extend((slab.blocks.is_empty() && self.evicted.len() > count).then_some(key));
        }
        emptied.into_iter().for_each(|key| self.remove_slab(key));
        self.spare = None;
    }

    fn evict_until(&mut self, limit_bytes: u64) {
        while self.used_bytes > limit_bytes {
            let mut victims = self
                .slabs
                .iter()
                .rev()
                .filter(|&(&key, _)| key != self.current);
            let unpinned = (victims.clone()).find(|(_, slab)| Arc::strong_count(&slab.pin) == 1);
            match unpinned.or_else(|| victims.next()) {
                Some((&key, _)) => self.remove_slab(key),
                None => return,
            }
        }
    }

    fn remove_slab(&mut self, key: u64) {
        if let Some(slab) = self.slabs.pop(&key) {
            self.used_bytes -= SLAB_BYTES as u64 + slab.overhead_bytes;
            self.evicted.extend(slab.blocks);
            self.spare = Some(slab.free);
        }
    }
}

/// Returns `byte_count` bytes of capacity in huge pages: that of `spare` if no block uses it any more.
fn prepare_memory(spare: Option<BytesMut>, byte_count: usize) -> BytesMut {
    let padded_bytes = byte_count + HUGE_PAGE_BYTES;
    let reclaim = |mut spare: BytesMut| spare.try_reclaim(padded_bytes).then_some(spare);
    let mut memory = spare
        .and_then(reclaim)
        .unwrap_or_else(|| BytesMut::with_capacity(padded_bytes));
    let mut memory = memory.split_off(memory.as_ptr().align_offset(HUGE_PAGE_BYTES));
    drop(memory.split_off(byte_count));
    advise_huge_pages(memory.spare_capacity_mut().as_ptr_range());
    memory
}
