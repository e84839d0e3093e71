//! A node's read-through cache of other nodes' bytes. See `docs/cache.md` and `journal/cache.md`.
//!
//! It answers a pull from memory, from its files, or from a holder, in that order. It fetches only
//! the leaves that are asked for, and each of them once. The leader decides who asks it.
//! Leaves for which the disk has no space stay in memory only.

mod buffers;
mod disk;

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{RangeSet, SegmentId, SegmentRecord, VersionId, VersionName};
use cep_messages::cache::{
    CacheCommand, CacheReport, CacheSize, Chunk, MAX_LISTED_LINE_COUNT, get_line_shift,
    iter_chunk_indexes,
};
use cep_messages::catalog::{CatalogCall, CatalogReply};
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest, Pull};
use cep_peer::internal::{Pool, Replicas, TrafficClass};
use cep_proof::{Anchors, Tree, get_leaves};
use cep_server::{CacheOrigin, Demand};
use cep_session::SchedulerClient;
use cep_store::cache::{CacheStore, CachedBlock, encode_block};
use futures_util::future::{BoxFuture, join_all};
use futures_util::{StreamExt, stream};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use buffers::BufferPool;
use disk::CacheDisk;

/// The limit of the fetched bytes that wait for the disk. Further ones stay in memory only.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
/// The limit of the chunks of one block that are loaded or fetched at once.
const MAX_CONCURRENT_CHUNK_COUNT: usize = 16;
/// The memory of a chunk without blocks.
const CHUNK_OVERHEAD_BYTES: u64 = 512;
/// Evicted memory returns to the kernel in steps of this size, or of a quarter of the capacity if that
/// is more. Otherwise each thread that loads small blocks could keep a whole capacity of free memory.
const MIN_RELEASED_BYTES: u64 = 16 << 20;
const MAX_SEGMENT_COUNT: NonZeroUsize = NonZeroUsize::new(1 << 14).unwrap();
/// The number of chunks whose last load is remembered: twice those of the largest default size.
const MAX_LOAD_TIME_COUNT: NonZeroUsize = NonZeroUsize::new(1 << 17).unwrap();
/// The limit of the time for a segment's record.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
/// The interval at which the free space of the disk is checked.
const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The idle time of the next victim is reported in multiples of this.
const IDLE_TIME_RESOLUTION_S: u64 = 5;

/// A segment and its holders.
struct Segment {
    version: VersionId,
    name: VersionName,
    line_shift: u32,
    record: SegmentRecord,
    replicas: Replicas,
}

/// One chunk in memory.
#[derive(Default)]
struct LoadedChunk {
    /// Set once it is loaded: the time since its previous load, or zero if that is unknown. Readers
    /// that share one load count as one use.
    reuse_interval: OnceCell<Duration>,
    state: Mutex<ChunkState>,
    fetch_ended: Notify,
}

#[derive(Default)]
struct ChunkState {
    blocks: Vec<Arc<CachedBlock>>,
    held_leaves: RangeSet,
    fetching_leaves: RangeSet,
    /// Whether the read of its file has timed out. A record would then repeat leaves of that file.
    has_unread_file: bool,
}

/// The chunks in memory, each with its size.
struct Memory {
    chunks: LruCache<Chunk, (Arc<LoadedChunk>, u64)>,
    used_bytes: u64,
    capacity_bytes: u64,
    /// Since the last release of free pages.
    evicted_bytes: u64,
}

impl Memory {
    /// Adds `byte_count` to the size of `chunk`, and drops the least recently used chunks.
    fn add_bytes(&mut self, chunk: &Chunk, byte_count: u64) {
        if let Some((_, chunk_bytes)) = self.chunks.peek_mut(chunk) {
            *chunk_bytes += byte_count;
            self.used_bytes += byte_count;
        }
        // A chunk that is in use stays, or its leaves would be fetched again.
        let mut used_chunk_count = 0;
        while self.used_bytes > self.capacity_bytes && used_chunk_count < self.chunks.len() {
            match self.chunks.peek_lru() {
                Some((&key, (loaded, _))) if Arc::strong_count(loaded) > 1 => {
                    self.chunks.promote(&key);
                    used_chunk_count += 1;
                }
                _ => {
                    let size = self.chunks.pop_lru().map_or(0, |(_, (_, size))| size);
                    self.used_bytes -= size;
                    self.evicted_bytes += size;
                }
            }
        }
    }

    /// Returns whether the free pages are to be released now.
    fn take_release(&mut self) -> bool {
        let is_due = self.evicted_bytes >= MIN_RELEASED_BYTES.max(self.capacity_bytes / 4);
        if is_due {
            self.evicted_bytes = 0;
        }
        is_due
    }
}

type SegmentLookup = Arc<OnceCell<Option<Arc<Segment>>>>;

pub(crate) struct Cache {
    pub demand: Demand,
    /// `None` if the cache's directory is unusable.
    store: Option<Arc<CacheStore>>,
    client: SchedulerClient,
    pool: Pool,
    segments: Mutex<LruCache<(VersionId, SegmentId), SegmentLookup>>,
    /// The names of the versions that were last read. They outlast `segments`, for the pending responses.
    names: Mutex<LruCache<VersionId, VersionName>>,
    memory: Mutex<Memory>,
    buffers: BufferPool,
    load_times: Mutex<LruCache<Chunk, Instant>>,
    disk: CacheDisk,
    unwritten_bytes: Semaphore,
    download_limiter: cep_transport::RateLimiter,
    /// The last reported idle time of the next victim, and size.
    reported_state: Mutex<Option<(Duration, CacheSize)>>,
}

impl CacheOrigin for Cache {
    fn get_demand(&self) -> &Demand {
        &self.demand
    }

    fn find_version_name(&self, version: VersionId) -> Option<VersionName> {
        self.names.lock().peek(&version).cloned()
    }

    fn read_blocks(self: Arc<Self>, pull: &Pull) -> BoxFuture<'_, Vec<(BlockOutcome, Vec<u8>)>> {
        Box::pin(async move {
            let read = |block| self.read_block(pull.version, block, pull.get_read_ahead(block));
            join_all(pull.blocks.iter().map(read)).await
        })
    }
}

impl Cache {
    pub fn new(
        demand: Demand,
        store: Option<CacheStore>,
        memory_bytes: u64,
        client: SchedulerClient,
        pool: Pool,
        download_limit: Option<u64>,
    ) -> Arc<Self> {
        Arc::new(Self {
            demand,
            store: store.map(Arc::new),
            pool,
            client,
            segments: Mutex::new(LruCache::new(MAX_SEGMENT_COUNT)),
            names: Mutex::new(LruCache::new(MAX_SEGMENT_COUNT)),
            memory: Mutex::new(Memory {
                chunks: LruCache::unbounded(),
                used_bytes: 0,
                capacity_bytes: memory_bytes,
                evicted_bytes: 0,
            }),
            buffers: BufferPool::default(),
            load_times: Mutex::new(LruCache::new(MAX_LOAD_TIME_COUNT)),
            disk: CacheDisk::new(disk::READ_TIMEOUT),
            unwritten_bytes: Semaphore::new(MAX_UNWRITTEN_BYTES),
            download_limiter: cep_transport::RateLimiter::new(download_limit),
            reported_state: Mutex::default(),
        })
    }

    /// Shrinks the cache whenever other programs fill its disk.
    pub async fn monitor_disk(&self) -> std::convert::Infallible {
        loop {
            sleep(DISK_CHECK_INTERVAL).await;
            self.access_store(CacheStore::enforce_limits).await;
        }
    }

    /// Handles the start or the end of the node's session.
    pub fn set_attached(&self, is_attached: bool) {
        self.demand.set_attached(is_attached);
        *self.reported_state.lock() = None;
        (self.store.as_ref()).inspect(|store| store.request_announcement());
    }

    pub fn handle_command(self: &Arc<Self>, command: CacheCommand) {
        match command {
            CacheCommand::Refer(updates) => self.demand.update_referrals(None, updates),
            CacheCommand::ReferRemote(site, updates) => {
                self.demand.update_referrals(Some(site), updates)
            }
            CacheCommand::SetRemoteSites(sites) => self.demand.set_remote_sites(&sites),
            CacheCommand::RemoveVersion(version) => {
                self.segments.lock().clear();
                let mut memory = self.memory.lock();
                memory.chunks.clear();
                memory.used_bytes = 0;
                let cache = self.clone();
                tokio::spawn(async move {
                    let remove = move |store: &CacheStore| store.remove_version(version);
                    cache.access_store(remove).await
                });
            }
        }
    }

    /// Returns what the leader has yet to learn about the cache's contents.
    pub fn take_report(&self) -> Option<CacheReport> {
        let store = self.store.as_ref()?;
        let (added, removed) = store.take_changes(MAX_LISTED_LINE_COUNT);
        let idle_s = store.get_victim_idle_time().as_secs();
        let victim_idle_time = match idle_s {
            u64::MAX => Duration::MAX,
            _ => Duration::from_secs(idle_s - idle_s % IDLE_TIME_RESOLUTION_S),
        };
        let size = store.get_size();
        let previous = self.reported_state.lock().replace((victim_idle_time, size));
        let is_unchanged = added.is_empty() && removed.is_empty();
        (!is_unchanged || previous != Some((victim_idle_time, size))).then_some(
            CacheReport::Contents {
                added,
                removed,
                victim_idle_time,
                size,
            },
        )
    }

    async fn read_block(
        self: &Arc<Self>,
        version: VersionId,
        request: &BlockRequest,
        read_ahead: Range<u64>,
    ) -> (BlockOutcome, Vec<u8>) {
        let Some(segment) = self.find_segment(version, request.segment).await else {
            return (BlockOutcome::absent(Absence::NotHeld), Vec::new());
        };
        self.names.lock().put(version, segment.name.clone());
        let leaves = get_leaves(&Tree::new(&segment.record.extent).get_offsets(&request.leaves));
        let reads = iter_chunk_indexes(&leaves).map(|index| {
            let chunk = Chunk {
                version,
                segment: request.segment,
                line_shift: segment.line_shift,
                index,
            };
            self.read_chunk(
                &segment,
                chunk,
                leaves.clip(chunk.get_leaves()),
                read_ahead.clone(),
            )
        });
        let reads = stream::iter(Vec::from_iter(reads)).buffered(MAX_CONCURRENT_CHUNK_COUNT);
        encode_block(&segment.record, request, &reads.concat().await)
    }

    async fn find_segment(&self, version: VersionId, segment: SegmentId) -> Option<Arc<Segment>> {
        let fetch = || async {
            let call = CatalogCall::GetSegmentRecord { version, segment };
            let reply = timeout(LOOKUP_TIMEOUT, self.client.call_catalog(call)).await;
            let Ok(Ok(CatalogReply::Records(mut page))) = reply else {
                return None;
            };
            let record = page.segments.pop()?;
            Some(Arc::new(Segment {
                version,
                name: page.version.name.clone(),
                line_shift: get_line_shift(page.version.cell_shift),
                replicas: Replicas::new(&record.holders, &page, self.client.get_location()),
                record,
            }))
        };
        let key = (version, segment);
        let lookup = self
            .segments
            .lock()
            .get_or_insert(key, Arc::default)
            .clone();
        let found = lookup.get_or_init(fetch).await.clone();
        if found.is_none() {
            self.segments.lock().pop(&key);
        }
        found
    }

    /// Returns the blocks of `chunk` that have some of `leaves`, after one attempt to get them all.
    async fn read_chunk(
        self: &Arc<Self>,
        segment: &Arc<Segment>,
        chunk: Chunk,
        leaves: RangeSet,
        read_ahead: Range<u64>,
    ) -> Vec<Arc<CachedBlock>> {
        let loaded = self.load_chunk(segment, chunk).await;
        let mut has_fetched = false;
        loop {
            let fetch_ended = loaded.fetch_ended.notified();
            {
                let mut state = loaded.state.lock();
                let missing = leaves.subtract(&state.held_leaves);
                let unrequested = missing.subtract(&state.fetching_leaves);
                if !std::mem::replace(&mut has_fetched, true) && !unrequested.is_empty() {
                    state.fetching_leaves = state.fetching_leaves.union(&unrequested);
                    // Other pulls may wait for the leaves, so the fetch outlives this one.
                    let (segment, loaded) = (segment.clone(), loaded.clone());
                    tokio::spawn(self.clone().fill_chunk(
                        segment,
                        chunk,
                        loaded,
                        unrequested,
                        read_ahead.clone(),
                    ));
                } else if unrequested == missing {
                    let blocks = state.blocks.iter();
                    let is_needed = |block: &&Arc<CachedBlock>| {
                        leaves.overlaps(&block.leaves.bounds().unwrap_or_default())
                    };
                    return blocks.filter(is_needed).cloned().collect();
                }
            }
            fetch_ended.await;
        }
    }

    /// Returns `chunk` in memory, with the verified blocks of its file.
    async fn load_chunk(&self, segment: &Arc<Segment>, chunk: Chunk) -> Arc<LoadedChunk> {
        let loaded = {
            let mut memory = self.memory.lock();
            memory
                .chunks
                .get_or_insert(chunk, Default::default)
                .0
                .clone()
        };
        let load = || async {
            self.memory.lock().add_bytes(&chunk, CHUNK_OVERHEAD_BYTES);
            if let Some(store) = self.store.clone().filter(|store| store.contains(&chunk)) {
                let (segment, buffers) = (segment.clone(), self.buffers.clone());
                let read = move || {
                    store.read_records(&chunk, |body| {
                        CachedBlock::decode(&segment.record, body, |data| buffers.copy_bytes(data))
                    })
                };
                let blocks = self.disk.try_read(read).await;
                loaded.state.lock().has_unread_file = blocks.is_none();
                self.insert_blocks(&chunk, &loaded, blocks.unwrap_or_default());
            }
            let previous = self.load_times.lock().put(chunk, Instant::now());
            previous.map_or(Duration::ZERO, |time| time.elapsed())
        };
        loaded.reuse_interval.get_or_init(load).await;
        (self.store.as_ref()).inspect(|store| store.record_use(&chunk.get_line()));
        loaded
    }

    fn insert_blocks(&self, chunk: &Chunk, loaded: &LoadedChunk, blocks: Vec<Arc<CachedBlock>>) {
        let byte_count = blocks.iter().map(|block| block.count_bytes()).sum();
        self.memory.lock().add_bytes(chunk, byte_count);
        if self.memory.lock().take_release() {
            tokio::task::spawn_blocking(cep_store::pages::release_free_pages);
        }
        let leaves: RangeSet = blocks.iter().flat_map(|block| &block.leaves).collect();
        let mut state = loaded.state.lock();
        state.held_leaves = state.held_leaves.union(&leaves);
        state.blocks.extend(blocks);
    }

    /// Fetches `leaves`, offers them to the waiting pulls, and then writes them.
    async fn fill_chunk(
        self: Arc<Self>,
        segment: Arc<Segment>,
        chunk: Chunk,
        loaded: Arc<LoadedChunk>,
        leaves: RangeSet,
        read_ahead: Range<u64>,
    ) {
        let fetched = self.fetch_block(&segment, chunk, &leaves, read_ahead).await;
        let blocks = fetched.iter().map(|(block, _)| block.clone());
        self.insert_blocks(&chunk, &loaded, blocks.collect());
        {
            let mut state = loaded.state.lock();
            state.fetching_leaves = state.fetching_leaves.subtract(&leaves);
        }
        loaded.fetch_ended.notify_waiters();
        let Some((block, proof)) = fetched else {
            // The segment's holders may have changed.
            self.segments.lock().pop(&(chunk.version, chunk.segment));
            return;
        };
        if loaded.state.lock().has_unread_file {
            return;
        }
        let payload_bytes = block.data().len() + proof.len();
        if let Ok(_permit) = self.unwritten_bytes.try_acquire_many(payload_bytes as u32) {
            let reuse_interval = loaded.reuse_interval.get().copied().unwrap_or_default();
            let append = move |store: &CacheStore| {
                let parts = [&block.encode_header(), block.data(), &proof];
                store.append_record(chunk, reuse_interval, &parts);
            };
            self.access_store(append).await;
        }
    }

    /// Returns `leaves` and their proof from the first holder that has all of them.
    async fn fetch_block(
        &self,
        segment: &Segment,
        chunk: Chunk,
        leaves: &RangeSet,
        read_ahead: Range<u64>,
    ) -> Option<(Arc<CachedBlock>, Vec<u8>)> {
        let request = BlockRequest {
            segment: chunk.segment,
            leaves: leaves.clone(),
            anchors: Anchors::root(),
        };
        let byte_count = leaves.count() * cep_layout::LEAF_BYTES;
        let pause = (self.download_limiter).reserve(Instant::now(), byte_count);
        if !pause.is_zero() {
            sleep(pause).await;
        }
        let sources = segment.replicas.order_for_block(&request);
        let pull = Pull {
            read_ahead,
            ..Pull::new(segment.version, vec![request])
        };
        let mut fetch = self.pool.create_fetch(TrafficClass::Direct, pull, sources);
        loop {
            let (source, mut response) = fetch.next_response().await.ok()?;
            let served = response.blocks.pop()?;
            if served.outcome != BlockOutcome::Complete {
                continue;
            }
            let (record, copy_data) = (&segment.record, |data: &_| self.buffers.copy_bytes(data));
            if let Ok(block) = CachedBlock::verify_into(record, leaves, &served.payload, copy_data)
            {
                fetch.record_delivery(source);
                self.pool.report_verified_block(source);
                // A copy, so that the response's buffer does not wait for the disk.
                let proof = served.payload[block.data().len()..].to_vec();
                return Some((block, proof));
            }
            drop((self.pool).report_failed_proof(source, segment.version, None, served.request));
        }
    }

    /// Runs a blocking `operation` of the store, if there is one.
    async fn access_store<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&CacheStore) -> T + Send + 'static,
    ) -> Option<T> {
        let store = self.store.clone()?;
        Some(self.disk.run_operation(move || operation(&store)).await)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_chunk_evicts_any_number_of_small_ones_that_are_not_in_use() {
        let mut memory = Memory {
            chunks: LruCache::unbounded(),
            used_bytes: 0,
            capacity_bytes: 1000,
            evicted_bytes: 0,
        };
        let mut insert = |segment, byte_count| {
            let chunk = Chunk {
                version: VersionId(1),
                segment,
                line_shift: 20,
                index: 0,
            };
            let loaded = memory
                .chunks
                .get_or_insert(chunk, Default::default)
                .0
                .clone();
            memory.add_bytes(&chunk, byte_count);
            loaded
        };
        let in_use = insert(0, 1);
        (1..1000).for_each(|segment| drop(insert(segment, 1)));

        insert(1000, 900);

        assert_eq!((memory.used_bytes, Arc::strong_count(&in_use)), (1000, 2));
    }
}
