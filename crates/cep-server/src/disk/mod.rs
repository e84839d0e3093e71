//! Reads a holder's blocks: at once from the page cache, and otherwise through the queue
//! of their device. See `journal/disk-scheduler.md`.
//!
//! A slow or queued read has no timeout. Only a file whose own system call does not return is
//! answered with [`Absence::Blocked`].

mod absences;
mod calls;
mod depth;
mod device;
mod elevator;
mod inline;
mod mounts;
mod search;
mod thread_limit;

use std::ops::Range;
use std::path::Path;
use std::pin::pin;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use cep_layout::{LEAF_BYTES, VersionId};
use cep_messages::pull::{
    Absence, BlockOutcome, BlockRequest, DAMAGE_SUSPICION_DURATION, MAX_READ_AHEAD_BYTES, Pull,
};
use cep_session::run_blocking;
use cep_store::BlockSource;
use cep_store::holder::{CacheMiss, HolderStore, ReadMode, UncachedBlock};
use futures_util::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::timeout;

use super::response::Response;
use super::send_queue::SendQueue;
use absences::AbsenceService;
use calls::{CALL_STALL_THRESHOLD, CallLimiter, Calls};
use device::Device;
use inline::InlineReader;
use mounts::Mounts;
use search::Search;

/// The proof of each run hashes up to two groups, so a block with more runs gets its own thread.
const MAX_INLINE_RUN_COUNT: usize = 512;
/// A pull with this many blocks is first read as a batch.
const MIN_BATCH_BLOCK_COUNT: usize = 4;
/// A block within this many bytes and without read-ahead does not wait for its device's sweep.
const MAX_UNQUEUED_BYTES: u64 = 128 << 10;
/// A read makes the holder busy once it misses the page cache or has lasted this long, as on a file
/// server. If every read counted, idle nodes would cache each small file that has to be opened.
const MAX_CACHED_READ_DURATION: Duration = Duration::from_millis(20);
const READ_AHEAD_LEAF_COUNT: u64 = MAX_READ_AHEAD_BYTES / LEAF_BYTES;

/// The outcome and the payload of one block.
type BlockResult = (BlockOutcome, Vec<u8>);

/// The calls of one version on one file system.
#[derive(Default)]
struct FileSystem {
    /// For the calls that may open a file.
    limiter: Arc<CallLimiter>,
    /// For the calls of tests, which wait behind no others.
    test_limiter: Arc<CallLimiter>,
    search: Arc<Search>,
}

pub(super) struct DiskSource {
    pub absences: AbsenceService,
    store: Arc<HolderStore>,
    calls: Calls,
    inline_reader: InlineReader,
    mounts: Mutex<FxHashMap<VersionId, Arc<Mounts<FileSystem>>>>,
    /// For the reads of bytes outside the page cache. A cached read says nothing about the device.
    uncached_limiters: Mutex<FxHashMap<(VersionId, u64), Arc<CallLimiter>>>,
    /// When a block of each version last failed its proof.
    damaged_at: Mutex<FxHashMap<VersionId, Instant>>,
    devices: Mutex<FxHashMap<u64, Arc<Device>>>,
}

impl DiskSource {
    pub fn get_store(&self) -> &HolderStore {
        &self.store
    }

    pub fn start(store: Arc<HolderStore>, disk_timeout: Duration) -> std::io::Result<Self> {
        let calls = Calls::new(disk_timeout);
        Ok(Self {
            absences: AbsenceService::start(store.clone(), calls.clone())?,
            store,
            inline_reader: InlineReader::start(calls.clone()),
            calls,
            mounts: Mutex::default(),
            uncached_limiters: Mutex::default(),
            damaged_at: Mutex::default(),
            devices: Mutex::default(),
        })
    }

    /// Reads the blocks of `pull` concurrently, however long that takes. The time that they wait for
    /// a disk is busy time of `queue`.
    pub async fn read(&self, pull: Arc<Pull>, queue: &SendQueue) -> Response {
        let mut results = self.read_blocks(&pull, queue).await;
        // Damage is seldom alone, and each failed proof would cost the receiver its connection. The
        // blocks are now in the page cache, so their proofs put no read beside the device's queue.
        let damaged_at = self.damaged_at.lock().get(&pull.version).copied();
        if damaged_at.is_some_and(|time| time.elapsed() < DAMAGE_SUSPICION_DURATION) {
            for (index, result) in results.iter_mut().enumerate() {
                let block = pull.blocks[index].clone();
                if !result.1.is_empty()
                    && self
                        .retire_damage(pull.version, block, READ_AHEAD_LEAF_COUNT)
                        .await
                {
                    *result = self.read_block(&pull, index, queue).await;
                }
            }
        }
        results.into_iter().collect()
    }

    async fn read_blocks(&self, pull: &Arc<Pull>, queue: &SendQueue) -> Vec<BlockResult> {
        let cached = self.read_cached_blocks(pull).await;
        if cached.iter().flatten().count() == pull.blocks.len() {
            return cached.into_iter().flatten().collect();
        }
        let mut cached = cached.into_iter();
        let reads = (0..pull.blocks.len()).map(|index| {
            let cached = cached.next().flatten();
            async move {
                match cached {
                    Some(result) => result,
                    None => self.read_block(pull, index, queue).await,
                }
            }
        });
        join_all(reads).await
    }

    /// Verifies the holder's own copy of `block`, unless its file is blocked.
    pub async fn check_block(&self, version: VersionId, block: BlockRequest) {
        self.retire_damage(version, block, 1).await;
    }

    /// If `block` fails its proof, checks its leaves, extended to multiples of `alignment` leaves.
    /// Returns whether it has failed.
    async fn retire_damage(
        &self,
        version: VersionId,
        mut block: BlockRequest,
        alignment: u64,
    ) -> bool {
        if let Ok(path) = self.store.get_block_path(version, &block) {
            let (store, limiter) = (self.store.clone(), self.get_limiter(version, &path));
            let find_damage = move || {
                let is_damaged = store.has_invalid_proof(version, &block);
                if is_damaged {
                    let runs = block.leaves.iter();
                    let extend = |run: Range<u64>| {
                        run.start - run.start % alignment..run.end.next_multiple_of(alignment)
                    };
                    block.leaves = runs.map(extend).collect();
                    store.check_block(version, &block);
                }
                is_damaged
            };
            if self.calls.run_call(&limiter, &path, find_damage).await == Ok(true) {
                self.damaged_at.lock().insert(version, Instant::now());
                return true;
            }
        }
        false
    }

    /// Reads the first blocks of a pull of many small files on one thread, which is much cheaper
    /// than a call for each. It skips uncached blocks, and ends after [`CALL_STALL_THRESHOLD`].
    async fn read_cached_blocks(&self, pull: &Arc<Pull>) -> Vec<Option<BlockResult>> {
        if pull.blocks.len() < MIN_BATCH_BLOCK_COUNT || pull.is_test {
            return Vec::new();
        }
        let Ok(first_path) = self.store.get_block_path(pull.version, &pull.blocks[0]) else {
            return Vec::new();
        };
        let (store, calls, pull) = (self.store.clone(), self.calls.clone(), pull.clone());
        let (limiter, (sender, results)) =
            (self.get_limiter(pull.version, &first_path), mpsc::channel());
        let batch = async move {
            let _slot = limiter.acquire_slots(1).await;
            let read_block = move |block: &BlockRequest, version| {
                let location = store.locate_block(version, block).ok()?;
                let path = Arc::from(location.path());
                if calls.is_stalled(&path) || store.get_file_absence(&path).is_some() {
                    return None;
                }
                let (call, mut payload) = (calls.register_call(&limiter, &path, None), Vec::new());
                let outcome = call.observe_reads(|| {
                    store.try_read_located_block(location, block, ReadMode::Batched, &mut payload)
                });
                Some((outcome.ok()?, payload))
            };
            run_blocking(move || {
                let mut blocks = pull.blocks.iter();
                let _ = blocks.try_for_each(|block| sender.send(read_block(block, pull.version)));
            })
            .await;
        };
        let _ = timeout(CALL_STALL_THRESHOLD, batch).await;
        results.try_iter().collect()
    }

    /// Reads block `index` of `pull`. If its file is blocked, searches that file system for others.
    async fn read_block(&self, pull: &Arc<Pull>, index: usize, queue: &SendQueue) -> BlockResult {
        let describe_absence = |reason| (BlockOutcome::absent(reason), Vec::new());
        let path = match self.store.get_block_path(pull.version, &pull.blocks[index]) {
            Ok(path) => path,
            Err(reason) => return describe_absence(reason),
        };
        let result = self.read_from_file(pull, index, path.clone(), queue).await;
        result.unwrap_or_else(|reason| {
            if self.calls.take_search(&path) {
                self.request_search(pull.version, path);
            }
            describe_absence(reason)
        })
    }

    fn request_search(&self, version: VersionId, origin: Arc<Path>) {
        let (store, mounts) = (self.store.clone(), self.get_mounts(version));
        let file_system = mounts.find_mount(&origin);
        let search = file_system.search.clone();
        search.request_search(
            &self.calls,
            origin,
            move || store.list_file_samples(version),
            move |path| Arc::ptr_eq(&mounts.find_mount(path), &file_system),
        );
    }

    async fn read_from_file(
        &self,
        pull: &Arc<Pull>,
        index: usize,
        path: Arc<Path>,
        queue: &SendQueue,
    ) -> Result<BlockResult, Absence> {
        if pull.blocks[index].leaves.ranges().len() <= MAX_INLINE_RUN_COUNT {
            let (store, pull) = (self.store.clone(), pull.clone());
            let read = move || {
                let (block, mut payload) = (&pull.blocks[index], Vec::new());
                let outcome =
                    store.try_read_block(pull.version, block, ReadMode::Nonblocking, &mut payload);
                Some((outcome.ok()?, payload))
            };
            if let Some(result) = self.inline_reader.try_read(&path, read).await? {
                return Ok(result);
            }
        }
        // Each further file is first read by itself, so that it cannot make this one count as blocked.
        for (path, block) in self
            .store
            .list_further_files(pull.version, &pull.blocks[index])
        {
            let (store, version) = (self.store.clone(), pull.version);
            let read = move || store.read_block(version, &block, &mut Vec::new());
            let limiter = self.get_limiter(version, &path);
            if self.calls.run_call(&limiter, &path, read).await.is_err() {
                self.store
                    .set_blocked_files(self.calls.list_blocked_files());
            }
        }
        let (mounts, block) = (self.get_mounts(pull.version), &pull.blocks[index]);
        let file_system = mounts.find_mount(&path);
        let limiter = if pull.is_test {
            &file_system.test_limiter
        } else {
            &file_system.limiter
        };
        if self.store.get_file_absence(&path) == Some(Absence::Untested)
            && let Some(sample) = self.store.get_block_sample(pull.version, block)
        {
            self.calls
                .run_call(limiter, &path, move || sample.read_uncached())
                .await?;
            self.calls.set_untested([&path], false);
        }
        let (store, request) = (self.store.clone(), pull.clone());
        let read = move || read_or_locate(&store, &request, index);
        let is_short = pull.get_queue_share().is_short;
        let mut cached_read = pin!(self.calls.run_read(limiter, &path, is_short, read));
        let mut busy = None;
        let result = match timeout(MAX_CACHED_READ_DURATION, &mut cached_read).await {
            Ok(result) => result,
            Err(_) => {
                busy = Some(queue.count_as_busy());
                cached_read.await
            }
        };
        let uncached = match result? {
            Ok(result) => return Ok(result),
            Err(uncached) => uncached,
        };
        let _busy = busy.unwrap_or_else(|| queue.count_as_busy());
        let read_ahead = uncached.source.get_positions(pull.get_read_ahead(block));
        let limiter = if pull.is_test {
            limiter.clone()
        } else if needs_queue(&uncached, read_ahead.clone()) {
            let device = self.get_device(uncached.source.file.device());
            device
                .fetch_block(pull.get_queue_share(), uncached, read_ahead)
                .await?;
            limiter.clone()
        } else {
            let key = (pull.version, uncached.source.file.device());
            self.uncached_limiters
                .lock()
                .entry(key)
                .or_default()
                .clone()
        };
        let (store, request) = (self.store.clone(), pull.clone());
        let read = move || read_blocking(&store, &request, index);
        self.calls.run_read(&limiter, &path, is_short, read).await
    }

    fn get_limiter(&self, version: VersionId, path: &Path) -> Arc<CallLimiter> {
        self.get_mounts(version).find_mount(path).limiter.clone()
    }

    fn get_mounts(&self, version: VersionId) -> Arc<Mounts<FileSystem>> {
        let read_table = || Arc::new(Mounts::read_table());
        let mut mounts = self.mounts.lock();
        // The entries of removed versions go before the table would grow.
        if mounts.len() == mounts.capacity() && !mounts.contains_key(&version) {
            let is_held = |version| self.store.get_cell_shift(version).is_some();
            mounts.retain(|&version, _| is_held(version));
            (self.uncached_limiters.lock()).retain(|&(version, _), _| is_held(version));
            (self.damaged_at.lock()).retain(|&version, _| is_held(version));
        }
        mounts.entry(version).or_insert_with(read_table).clone()
    }

    fn get_device(&self, id: u64) -> Arc<Device> {
        let start_device = || Arc::new(Device::start(self.store.clone(), self.calls.clone()));
        let mut devices = self.devices.lock();
        let device = devices.entry(id).or_insert_with(start_device);
        if device.is_outdated() {
            *device = start_device();
        }
        device.clone()
    }
}

/// Reads block `index` of `pull`, unless it is known to be outside the page cache.
fn read_or_locate(
    store: &HolderStore,
    pull: &Pull,
    index: usize,
) -> Result<BlockResult, UncachedBlock> {
    let (block, mut payload) = (&pull.blocks[index], Vec::new());
    match store.try_read_block(pull.version, block, ReadMode::Cached, &mut payload) {
        Ok(outcome) => Ok((outcome, payload)),
        Err(CacheMiss::Uncached(uncached)) => Err(uncached),
        Err(CacheMiss::MayBlock) => Ok(read_blocking(store, pull, index)),
    }
}

fn read_blocking(store: &HolderStore, pull: &Pull, index: usize) -> BlockResult {
    let mut payload = Vec::new();
    let outcome = store.read_block(pull.version, &pull.blocks[index], &mut payload);
    (outcome, payload)
}

fn needs_queue(block: &UncachedBlock, read_ahead: Range<u64>) -> bool {
    let positions = block.positions.union(&read_ahead.into());
    let bounds = positions.bounds().unwrap_or_default();
    !block.positions.is_empty() && bounds.end - bounds.start > MAX_UNQUEUED_BYTES
}
