//! The verified blocks of a host, in a bounded amount of memory.
//!
//! A block never changes. It is found only with the root and the extent against which it was verified,
//! so a task that names false ones affects no other. Nothing keeps a block in the cache: a task that
//! is too slow for it has it pulled again.

mod slabs;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use cep_layout::{Extent, Hash, RangeSet, SegmentId, SegmentRecord, VersionId};
use cep_messages::cache::{CHUNK_LEAF_COUNT, iter_chunk_indexes};
use cep_messages::pull::BlockRequest;
use cep_proof::{Anchors, ProofError};
use cep_store::cache::{CachedBlock, encode_block};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub(crate) use slabs::SlabPin;
use slabs::{SLAB_BYTES, Slabs};

/// The smallest cache.
pub const MIN_CACHE_BYTES: u64 = 4 * SLAB_BYTES as u64;

pub(crate) struct Block {
    /// Unique in this process.
    pub id: u64,
    pub version: VersionId,
    pub segment: SegmentId,
    root: Hash,
    extent: Extent,
    /// The bounds of its leaves.
    pub bounds: Range<u64>,
    pub content: Arc<CachedBlock>,
    slab: Weak<u64>,
}

impl Block {
    pub fn belongs_to(&self, record: &SegmentRecord) -> bool {
        self.root == record.root && self.extent == record.extent
    }

    /// Returns its data with a proof up to the root.
    pub fn encode_payload(&self, record: &SegmentRecord) -> Vec<u8> {
        let request = BlockRequest {
            segment: self.segment,
            leaves: self.content.leaves.clone(),
            anchors: Anchors::root(),
        };
        encode_block(record, &request, std::slice::from_ref(&self.content)).1
    }

    /// Returns none once the block has been evicted.
    pub fn pin_slab(&self) -> Option<SlabPin> {
        self.slab.upgrade()
    }
}

/// Learns of the changes of one version in their order. Its methods run under the lock of the cache.
pub(crate) trait Observer: Send + Sync {
    /// `origin` is that of [`Cache::insert_block`].
    fn handle_insertion(&self, block: &Arc<Block>, origin: Option<u64>);

    fn handle_eviction(&self, _block: &Block) {}
}

pub(crate) struct Cache {
    capacity_bytes: u64,
    state: Mutex<State>,
}

struct State {
    slabs: Slabs,
    /// The blocks that have leaves in each chunk.
    chunks: BTreeMap<(VersionId, SegmentId, u64), Vec<Arc<Block>>>,
    observers: FxHashMap<VersionId, Vec<Weak<dyn Observer>>>,
    block_count: u64,
}

impl Cache {
    pub fn new(capacity_bytes: u64) -> Self {
        let state = State {
            slabs: Slabs::new(capacity_bytes),
            chunks: BTreeMap::new(),
            observers: FxHashMap::default(),
            block_count: 0,
        };
        Self {
            capacity_bytes,
            state: Mutex::new(state),
        }
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    /// Tells `observer` of each later change of `version`, until it is dropped.
    pub fn add_observer(&self, version: VersionId, observer: Weak<dyn Observer>) {
        let mut state = self.state.lock();
        state.observers.retain(|_, observers| {
            observers.retain(|observer| observer.strong_count() > 0);
            !observers.is_empty()
        });
        state.observers.entry(version).or_default().push(observer);
    }

    /// Verifies and stores `payload`, which has the nonempty `leaves` with a proof up to the root.
    /// `origin` is the ID of the receiver that has pulled it.
    pub fn insert_block(
        &self,
        version: VersionId,
        record: &SegmentRecord,
        leaves: &RangeSet,
        payload: &[u8],
        origin: Option<u64>,
    ) -> Result<Arc<Block>, ProofError> {
        let mut pin = SlabPin::default();
        let content = CachedBlock::verify_into(record, leaves, payload, |data| {
            let mut buffer;
            (buffer, pin) = {
                let mut state = self.state.lock();
                state.slabs.make_room(data.len());
                state.forget_evicted();
                state.slabs.allocate(data.len())
            };
            buffer.extend_from_slice(data);
            buffer.freeze()
        })?;
        let mut state = self.state.lock();
        state.block_count += 1;
        let block = Arc::new(Block {
            id: state.block_count,
            version,
            segment: record.id,
            root: record.root,
            extent: record.extent.clone(),
            bounds: leaves.bounds().unwrap_or_default(),
            content,
            slab: Arc::downgrade(&pin),
        });
        for index in iter_chunk_indexes(leaves) {
            state
                .chunks
                .entry((version, record.id, index))
                .or_default()
                .push(block.clone());
        }
        state.notify_observers(version, |observer| {
            observer.handle_insertion(&block, origin)
        });
        state.slabs.add_block(&pin, block.clone());
        state.forget_evicted();
        Ok(block)
    }

    /// Returns the blocks whose bounds overlap `leaves`, in the order of their arrival, and marks them as used.
    pub fn find_blocks(
        &self,
        version: VersionId,
        record: &SegmentRecord,
        leaves: &RangeSet,
    ) -> Vec<Arc<Block>> {
        let Some(bounds) = leaves.bounds() else {
            return Vec::new();
        };
        let [first, last] = [bounds.start, bounds.end - 1]
            .map(|leaf| (version, record.id, leaf / CHUNK_LEAF_COUNT));
        let state = &mut *self.state.lock();
        let blocks = state
            .chunks
            .range(first..=last)
            .flat_map(|(_, blocks)| blocks);
        let blocks =
            blocks.filter(|block| leaves.overlaps(&block.bounds) && block.belongs_to(record));
        let mut blocks = Vec::from_iter(blocks.cloned());
        blocks.sort_unstable_by_key(|block| block.id);
        blocks.dedup_by_key(|block| block.id);
        blocks
            .iter()
            .for_each(|block| state.slabs.record_use(block));
        blocks
    }

    /// Returns each cached version, with one of its segments.
    pub fn list_versions(&self) -> Vec<(VersionId, SegmentId)> {
        let chunks = &self.state.lock().chunks;
        let find_from = |start| {
            chunks
                .range((VersionId(start), 0, 0)..)
                .next()
                .map(|(key, _)| (key.0, key.1))
        };
        std::iter::successors(find_from(0), |(version, _)| {
            find_from(version.0.checked_add(1)?)
        })
        .collect()
    }

    pub fn remove_version(&self, version: VersionId) {
        self.remove_blocks(|block| block.version == version);
    }

    pub fn remove_blocks(&self, predicate: impl Fn(&Arc<Block>) -> bool) {
        let mut state = self.state.lock();
        state.slabs.evict_blocks(predicate);
        state.forget_evicted();
    }
}

impl State {
    fn notify_observers(&self, version: VersionId, notify: impl Fn(&dyn Observer)) {
        let observers = self.observers.get(&version).into_iter().flatten();
        observers
            .filter_map(Weak::upgrade)
            .for_each(|observer| notify(&*observer));
    }

    fn forget_evicted(&mut self) {
        for block in std::mem::take(&mut self.slabs.evicted) {
            for index in iter_chunk_indexes(&block.content.leaves) {
                let key = (block.version, block.segment, index);
                let blocks = self.chunks.entry(key).or_default();
                blocks.retain(|other| other.id != block.id);
                if blocks.is_empty() {
                    self.chunks.remove(&key);
                }
            }
            self.notify_observers(block.version, |observer| observer.handle_eviction(&block));
        }
    }
}

/// Returns the contents of `blocks`.
pub(crate) fn collect_contents(blocks: &[Arc<Block>]) -> Vec<Arc<CachedBlock>> {
    blocks.iter().map(|block| block.content.clone()).collect()
}
