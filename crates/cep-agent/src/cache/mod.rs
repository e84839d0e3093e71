//! The verified blocks of a host, in a bounded amount of memory and disk space.
//!
//! A block never changes. It is found only with the dataset, the root and the extent with which it was
//! stored, so a task that names false ones affects no other. Nothing keeps a block in the cache: a task that
//! is too slow for it has it pulled again.

mod block;
mod disk;
mod key;
mod slabs;
mod spill;

use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, Range};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use cep_layout::{RangeSet, RequestLayout, SegmentId, SegmentRecord, VersionId};
use cep_messages::cache::{CHUNK_LEAF_COUNT, iter_chunk_indexes};
use cep_proof::{ProofError, get_covering_leaves};
use cep_store::cache::CachedBlock;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use block::Storage;
pub(crate) use block::{Block, SlabPin, collect_contents};
use disk::Disk;
pub use disk::DiskOptions;
pub(crate) use key::VersionKey;
pub use slabs::MIN_CACHE_BYTES;
use slabs::Slabs;

/// Learns of the changes of one version in their order. Its methods run under the lock of the cache.
pub(crate) trait Observer: Send + Sync {
    /// `origin` is that of [`Cache::insert_block`]. A block in a file is announced again whenever
    /// its copy in memory is evicted.
    fn handle_insertion(&self, block: &Arc<Block>, origin: Option<u64>);

    fn handle_eviction(&self, _block: &Block) {}
}

/// A leaf of a version, in the order of segment IDs.
type LeafKey = (SegmentId, u64);

struct ObserverEntry {
    /// The bounds of its selection. Most of a host's observers are skipped without an access to them.
    span: Range<LeafKey>,
    observer: Weak<dyn Observer>,
}

pub(crate) struct Cache {
    capacity_bytes: u64,
    state: Mutex<State>,
    disk: Option<Arc<Disk>>,
}

struct State {
    slabs: Slabs,
    /// The blocks that have leaves in each chunk.
    chunks: BTreeMap<(VersionKey, SegmentId, u64), Vec<Arc<Block>>>,
    observers: FxHashMap<VersionKey, Vec<ObserverEntry>>,
    block_count: u64,
}

impl Cache {
    /// Returns a cache with `capacity_bytes` of memory. With a `disk`, it must be called within a runtime.
    pub fn new(capacity_bytes: u64, disk: Option<DiskOptions>) -> io::Result<Arc<Self>> {
        let state = State {
            slabs: Slabs::new(capacity_bytes),
            chunks: BTreeMap::new(),
            observers: FxHashMap::default(),
            block_count: 0,
        };
        let (disk, evicted) = disk.map(Disk::open).transpose()?.unzip();
        let cache = Arc::new(Self {
            capacity_bytes,
            state: Mutex::new(state),
            disk: disk.map(Arc::new),
        });
        if let Some(evicted) = evicted {
            let (thread, cache) = (std::thread::Builder::new(), Arc::downgrade(&cache));
            (thread.name("cep-cache".to_owned()))
                .spawn(move || Self::write_blocks(&cache, &evicted))?;
        }
        Ok(cache)
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    pub fn has_disk(&self) -> bool {
        self.disk.is_some()
    }

    /// Tells `observer` of each later change within the bounds of `layout`, until it is dropped.
    pub fn add_observer(&self, layout: &RequestLayout, observer: Weak<dyn Observer>) {
        let get_leaves = |record: &SegmentRecord| {
            (
                record.id,
                get_covering_leaves(layout.get_selected_extent(record.id).bounds()),
            )
        };
        let segments = layout.segments();
        let [first, last] =
            [segments.first(), segments.last()].map(|it| it.map(get_leaves).unwrap_or_default());
        let span = (first.0, first.1.start)..(last.0, last.1.end);
        let mut state = self.state.lock();
        state.observers.retain(|_, entries| {
            entries.retain(|entry| entry.observer.strong_count() > 0);
            !entries.is_empty()
        });
        let entries = state.observers.entry(layout.version().into()).or_default();
        entries.push(ObserverEntry { span, observer });
    }

    /// Verifies and stores `payload`, which has the nonempty `leaves` with a proof up to the root.
    /// `origin` is the ID of the receiver that has pulled it.
    pub fn insert_block(
        &self,
        version: VersionKey,
        record: &SegmentRecord,
        leaves: &RangeSet,
        payload: &[u8],
        origin: Option<u64>,
    ) -> Result<Arc<Block>, ProofError> {
        self.insert_copy(version, record, leaves, payload, origin, Weak::new())
    }

    /// Like [`Self::insert_block`], for the payload of `source`, which is in a file.
    fn insert_copy(
        &self,
        version: VersionKey,
        record: &SegmentRecord,
        leaves: &RangeSet,
        payload: &[u8],
        origin: Option<u64>,
        source: Weak<Block>,
    ) -> Result<Arc<Block>, ProofError> {
        let mut pin = SlabPin::default();
        let content = CachedBlock::verify_into(record, leaves, payload, |data| {
            let mut buffer;
            (buffer, pin) = {
                let mut state = self.state.lock();
                // A slab whose blocks wait for the disk cannot be reused at once.
                state.slabs.make_room(data.len(), self.disk.is_none());
                state.forget_evicted(self.disk.as_deref());
                state.slabs.allocate(data.len())
            };
            buffer.extend_from_slice(data);
            buffer.freeze()
        })?;
        let (mut state, slab) = (self.state.lock(), Arc::downgrade(&pin));
        let overhead_bytes = content.count_bytes() - content.count_data_bytes();
        let storage = Storage::Memory {
            content,
            slab,
            source,
        };
        let block = state.add_block(version, record, storage, origin);
        state.slabs.add_block(&pin, block.clone(), overhead_bytes);
        state.forget_evicted(self.disk.as_deref());
        Ok(block)
    }

    /// Returns the blocks whose bounds overlap `leaves`, in the order of their arrival, and marks them as used.
    pub fn find_blocks(
        &self,
        version: VersionKey,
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
            blocks.filter(|block| leaves.overlaps(&block.get_bounds()) && block.belongs_to(record));
        let mut blocks = Vec::from_iter(blocks.cloned());
        blocks.sort_unstable_by_key(|block| block.id);
        blocks.dedup_by_key(|block| block.id);
        blocks
            .iter()
            .for_each(|block| state.slabs.record_use(block));
        blocks
    }

    /// Like [`Self::find_blocks`], and replaces those in files by their copies in memory. Blocks on the disk.
    pub fn load_blocks(
        &self,
        version: VersionKey,
        record: &SegmentRecord,
        leaves: &RangeSet,
    ) -> Vec<Arc<Block>> {
        let blocks = self.find_blocks(version, record, leaves);
        let needed = blocks
            .iter()
            .filter(|block| block.get_content().is_some() || block.leaves().intersects(leaves));
        let mut blocks = Vec::from_iter(needed.filter_map(|block| self.load_block(block)));
        blocks.sort_unstable_by_key(|block| block.id);
        blocks.dedup_by_key(|block| block.id);
        blocks
    }

    /// Returns each cached version, with one of its segments.
    pub fn list_versions(&self) -> Vec<(VersionId, SegmentRecord)> {
        let chunks = &self.state.lock().chunks;
        let find_after = |start| {
            let (_, blocks) = chunks.range((start, Bound::Unbounded)).next()?;
            blocks.first()
        };
        let blocks = std::iter::successors(find_after(Bound::Unbounded), |block| {
            find_after(Bound::Excluded((block.version, SegmentId::MAX, u64::MAX)))
        });
        (blocks.map(|block| (block.version.id, block.record.clone()))).collect()
    }

    pub fn remove_version(&self, version: VersionId) {
        self.remove_blocks(|block| block.version.id == version);
    }

    pub fn remove_blocks(&self, predicate: impl Fn(&Arc<Block>) -> bool) {
        let mut state = self.state.lock();
        let stored =
            (self.disk.as_ref()).map_or_else(Vec::new, |disk| disk.remove_blocks(&predicate));
        stored.iter().for_each(|block| state.forget_block(block));
        state.slabs.evict_blocks(predicate);
        state.forget_evicted(None);
    }
}

impl State {
    fn notify_observers(&self, block: &Block, notify: impl Fn(&dyn Observer)) {
        let (segment, leaves) = (block.record.id, block.get_bounds());
        let entries = self.observers.get(&block.version).into_iter().flatten();
        entries
            .filter(|it| {
                it.span.start < (segment, leaves.end) && (segment, leaves.start) < it.span.end
            })
            .filter_map(|entry| entry.observer.upgrade())
            .for_each(|observer| notify(&*observer));
    }

    /// Indexes and announces a new block.
    fn add_block(
        &mut self,
        version: VersionKey,
        record: &SegmentRecord,
        storage: Storage,
        origin: Option<u64>,
    ) -> Arc<Block> {
        self.block_count += 1;
        let record = SegmentRecord {
            extent: record.extent.clone(),
            holders: Vec::new(),
            ..*record
        };
        let block = Arc::new(Block {
            id: self.block_count,
            version,
            record,
            storage,
            is_cached: AtomicBool::new(true),
        });
        for index in iter_chunk_indexes(block.leaves()) {
            self.chunks
                .entry((version, block.record.id, index))
                .or_default()
                .push(block.clone());
        }
        self.notify_observers(&block, |observer| observer.handle_insertion(&block, origin));
        block
    }

    fn forget_block(&mut self, block: &Block) {
        block.is_cached.store(false, Ordering::Relaxed);
        for index in iter_chunk_indexes(block.leaves()) {
            let key = (block.version, block.record.id, index);
            let blocks = self.chunks.entry(key).or_default();
            blocks.retain(|other| other.id != block.id);
            if blocks.is_empty() {
                self.chunks.remove(&key);
            }
        }
        self.notify_observers(block, |observer| observer.handle_eviction(block));
    }

    /// Forgets the blocks that have lost their slabs, except those that `disk` will write first.
    fn forget_evicted(&mut self, disk: Option<&Disk>) {
        for block in std::mem::take(&mut self.slabs.evicted) {
            if let Storage::Memory { source, .. } = &block.storage
                && let Some(source) = source.upgrade().filter(|source| source.is_cached())
            {
                self.notify_observers(&source, |observer| observer.handle_insertion(&source, None));
            } else if disk.is_some_and(|disk| disk.offer_block(&block)) {
                continue;
            }
            self.forget_block(&block);
        }
    }
}
