//! The memory of the cache: slabs of huge pages, which are filled in order and evicted as a whole.
//!
//! On a virtual machine that returns free memory to its hypervisor, a new page costs more than pulling
//! its bytes. The cache then grows slowly, and reuses the slabs that have served only their first tasks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use cep_store::pages::advise_huge_pages;
use lru::LruCache;
use rustix::time::{ClockId, clock_gettime};

use super::Block;
use super::block::SlabPin;

/// It exceeds the largest pull.
pub(super) const SLAB_BYTES: usize = 8 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The memory of a block besides its data and its hashes.
const BLOCK_OVERHEAD_BYTES: u64 = 512;
/// Memory is expensive if the first use of a slab takes this much CPU time: 1 s/GB, or 8 times the usual.
const EXPENSIVE_SLAB_DURATION: Duration = Duration::from_millis(8);
/// The cache then reuses slabs from this share of its capacity on, and grows with this share of a core.
const MIN_CAPACITY_DIVISOR: u64 = 3;
const GROWTH_TIME_DIVISOR: u32 = 32;

/// The smallest cache in memory.
pub const MIN_CACHE_BYTES: u64 = 4 * SLAB_BYTES as u64;

struct Slab {
    /// The unused rest of its memory.
    free: BytesMut,
    /// Its value is the slab's key.
    pin: SlabPin,
    blocks: Vec<Arc<Block>>,
    /// The memory that its blocks have outside it.
    overhead_bytes: u64,
    /// Whether another host, a later task or a direct read has looked up one of its blocks.
    is_shared: bool,
}

pub(super) struct Slabs {
    slabs: LruCache<u64, Slab>,
    /// The key of the slab that is being filled.
    current: u64,
    used_bytes: u64,
    capacity_bytes: u64,
    /// The memory of the last evicted slab. Its reuse saves the kernel from clearing another.
    spare: Option<BytesMut>,
    /// The moving average of the CPU time of a new slab's first use, and when the last was allocated.
    growth_cost: Duration,
    grown_at: Instant,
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
            growth_cost: Duration::ZERO,
            grown_at: Instant::now(),
            evicted: Vec::new(),
        }
    }

    /// Evicts slabs unless the current one has room for `byte_count`. If it `may_reuse` one, it
    /// does so before the cache is full while memory is expensive.
    pub fn make_room(&mut self, byte_count: usize, may_reuse: bool) {
        if !self.has_room(byte_count) {
            self.evict_until(self.capacity_bytes.saturating_sub(SLAB_BYTES as u64));
            if may_reuse && let Some(key) = self.find_reusable(Instant::now()) {
                self.remove_slab(key);
            }
        }
    }

    /// Returns the key of a slab to evict in place of a new allocation at `now`.
    fn find_reusable(&self, now: Instant) -> Option<u64> {
        let avoids_growth = self.spare.is_none()
            && self.growth_cost >= EXPENSIVE_SLAB_DURATION
            && self.used_bytes >= self.capacity_bytes / MIN_CAPACITY_DIVISOR
            && now < self.grown_at + self.growth_cost * GROWTH_TIME_DIVISOR;
        avoids_growth.then_some(())?;
        let mut slabs = self.slabs.iter().rev();
        let (&key, _) = slabs.find(|&(&key, slab)| {
            key != self.current && !slab.is_shared && Arc::strong_count(&slab.pin) == 1
        })?;
        Some(key)
    }

    /// Returns the memory of the next slab, and measures the cost of new memory by its first page.
    fn take_memory(&mut self, byte_count: usize) -> BytesMut {
        let spare = self.spare.take();
        let is_new = spare.is_none();
        let mut memory = prepare_memory(spare, byte_count);
        if is_new {
            let read_clock =
                || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
            let start = read_clock();
            std::hint::black_box(memory.spare_capacity_mut()[0].write(0));
            let cost = read_clock().saturating_sub(start) * (SLAB_BYTES / HUGE_PAGE_BYTES) as u32;
            (self.growth_cost, self.grown_at) = ((self.growth_cost * 7 + cost) / 8, Instant::now());
        }
        memory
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
                free: self.take_memory(byte_count.max(SLAB_BYTES)),
                pin: Arc::new(self.current),
                blocks: Vec::new(),
                overhead_bytes: 0,
                is_shared: false,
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
        if let Some(slab) = block.pin_slab().and_then(|pin| self.slabs.get_mut(&*pin)) {
            slab.is_shared = true;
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

#[test]
fn expensive_memory_makes_the_cache_reuse_only_consumed_and_unshared_slabs() {
    let mut slabs = Slabs::new(12 * SLAB_BYTES as u64);
    let allocate = |slabs: &mut Slabs, cost| {
        let pin = slabs.allocate(SLAB_BYTES).1;
        slabs.growth_cost = cost;
        (pin, slabs.find_reusable(slabs.grown_at))
    };
    let (_first_pin, _) = allocate(&mut slabs, EXPENSIVE_SLAB_DURATION);
    let second_key = *allocate(&mut slabs, EXPENSIVE_SLAB_DURATION).0;
    let (third_pin, below_minimum) = allocate(&mut slabs, EXPENSIVE_SLAB_DURATION);
    let third_key = Arc::unwrap_or_clone(third_pin);
    slabs.slabs.peek_mut(&second_key).unwrap().is_shared = true;
    let while_cheap = allocate(&mut slabs, EXPENSIVE_SLAB_DURATION / 2).1;
    let while_expensive = allocate(&mut slabs, EXPENSIVE_SLAB_DURATION).1;
    let later = slabs.find_reusable(slabs.grown_at + Duration::from_secs(1));
    assert_eq!(
        [below_minimum, while_cheap, while_expensive, later],
        [None, None, Some(third_key), None]
    );
}
