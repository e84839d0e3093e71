//! The fetches in flight for each file, which all its readers share.
//!
//! A *demand fetch* has bytes that a read waits for, and only its failure fails a read. A
//! *read-ahead* is optional. A read waits for a fetch with other bytes than its own only while that
//! delivers, and then fetches exactly its own. So a loss beside a read neither fails it nor delays
//! it for long, and the times until two reports do not add up.

mod limits;
mod transfer;

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use cep_layout::RangeSet;
use cep_messages::catalog::PathEntry;
use cep_peer::{Client, ClientError};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::access_pattern::{MAX_LEAD_BYTES, Prediction};
use crate::block_cache::{BlockCache, FileKey};
use crate::{Error, Version};
use limits::{PieceSize, StreamBudget};

/// Fetches are rounded to this size, which is the unit in which a holder reads and hashes.
const ALIGNMENT_BYTES: u64 = 16 << 10;
/// Only this many of the next bytes of a read-ahead count as in flight.
const IMMINENT_BYTES: u64 = 2 * MAX_LEAD_BYTES;
/// How long reads wait for a fetch that has other bytes too, and delivers nothing. It adds to the
/// time until a loss is reported.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);
/// After such a timeout, the fetches of its file are not rounded for this long.
const ALIGNMENT_BACKOFF: Duration = Duration::from_secs(60);
/// A file has no new read-ahead for this long after one has failed.
const READ_AHEAD_BACKOFF: Duration = Duration::from_secs(2);
/// How long a failure also fails other reads of its bytes. The kernel repeats a failed read, and a
/// program repeats a short one; neither must wait for the same report again.
const FAILURE_LIFETIME: Duration = Duration::from_secs(1);

/// The last failed read of a file.
#[derive(Clone)]
pub(super) struct RecentFailure {
    failed_at: Instant,
    /// The last read that has failed after its full time: this one, or an earlier one.
    cause: Arc<FailureCause>,
}

struct FailureCause {
    failed_at: Instant,
    message: String,
    /// Whether some bytes of that read had no holder that answered.
    was_unreachable: bool,
}

/// Whether a read follows its own failure.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Attempt {
    First,
    Retry,
}

/// A fetch runs while a reader holds this handle.
pub(crate) type FetchTask = Arc<AbortOnDropHandle<()>>;

/// What all files share.
pub(crate) struct Fetcher {
    client: Client,
    pub cache: Mutex<BlockCache>,
    streams: StreamBudget,
    piece_size: PieceSize,
    files: Mutex<FxHashMap<FileKey, Weak<SharedFile>>>,
    /// They outlive the open files.
    recent_failures: Mutex<FxHashMap<FileKey, RecentFailure>>,
}

impl Fetcher {
    /// Divides `memory_bytes` equally between the cache and the windows of streams.
    pub fn new(client: Client, memory_bytes: u64) -> Self {
        Self {
            client,
            cache: Mutex::new(BlockCache::new(memory_bytes / 2)),
            streams: StreamBudget::new(memory_bytes / 2),
            piece_size: PieceSize::default(),
            files: Mutex::default(),
            recent_failures: Mutex::default(),
        }
    }

    pub fn open(
        self: &Arc<Self>,
        version: &Arc<Version>,
        entry: &PathEntry,
        length: u64,
    ) -> Arc<SharedFile> {
        let (key, mut files) = ((version.index(), entry.files.start), self.files.lock());
        files.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let file = Arc::new(SharedFile {
                fetcher: self.clone(),
                key,
                version: version.clone(),
                path: entry.path.clone(),
                length,
                state: Mutex::default(),
                changed: Notify::new(),
            });
            files.insert(key, Arc::downgrade(&file));
            file
        })
    }
}

/// A file that some reader has open.
pub(crate) struct SharedFile {
    fetcher: Arc<Fetcher>,
    key: FileKey,
    pub version: Arc<Version>,
    pub path: String,
    pub length: u64,
    /// Locked before the cache.
    state: Mutex<FileState>,
    /// Notified when a fetch delivers or ends.
    pub changed: Notify,
}

impl Drop for SharedFile {
    fn drop(&mut self) {
        let mut files = self.fetcher.files.lock();
        if files
            .get(&self.key)
            .is_some_and(|file| file.strong_count() == 0)
        {
            files.remove(&self.key);
        }
    }
}

#[derive(Default)]
struct FileState {
    fetches: Vec<Fetch>,
    next_fetch_id: u64,
    failures: Vec<Failure>,
    read_ahead_failed_at: Option<Instant>,
    /// When a read has last stopped waiting for a fetch with other bytes.
    delivery_timed_out_at: Option<Instant>,
}

struct Fetch {
    id: u64,
    task: Weak<AbortOnDropHandle<()>>,
    /// Keeps a read-ahead running without readers if it requests all its bytes at once. Its
    /// cancellation would save little, and the next reader would fetch those bytes again.
    _retained_task: Option<FetchTask>,
    remaining: RangeSet,
    /// The end of the furthest read, which paces a read-ahead. A demand fetch has none.
    read_position: Option<watch::Sender<u64>>,
    /// When a read started to wait, unless bytes have arrived since.
    awaited_since: Option<Instant>,
}

impl Fetch {
    /// Returns the end of the bytes that count as in flight.
    fn get_imminent_end(&self) -> u64 {
        let bounds = self.remaining.bounds().unwrap_or_default();
        match self.remaining.count() > IMMINENT_BYTES {
            true => bounds.start + IMMINENT_BYTES,
            false => bounds.end,
        }
    }

    fn list_imminent_ranges(&self) -> RangeSet {
        self.remaining.clip(0..self.get_imminent_end())
    }
}

/// A failed demand fetch. It fails the reads that need all of `fetched`, or any of `lost`.
struct Failure {
    fetched: RangeSet,
    /// The bytes that the error reports as unavailable, if any.
    lost: RangeSet,
    error: Error,
    failed_at: Instant,
}

/// What a read waits for.
#[derive(Default)]
pub(crate) struct Wait {
    pub tasks: Vec<FetchTask>,
    /// When the first of the awaited fetches times out.
    pub deadline: Option<Instant>,
}

impl Wait {
    /// Makes the read of `missing` wait for `fetch`. Returns false if that has timed out or ended.
    fn add_fetch(&mut self, fetch: &mut Fetch, missing: &RangeSet, now: Instant) -> bool {
        let Some(task) = fetch.task.upgrade() else {
            return false;
        };
        if fetch.read_position.is_some() || !fetch.remaining.subtract(missing).is_empty() {
            let deadline = *fetch.awaited_since.get_or_insert(now) + DELIVERY_TIMEOUT;
            if deadline <= now {
                return false;
            }
            self.deadline = Some(self.deadline.map_or(deadline, |other| other.min(deadline)));
        }
        self.tasks.push(task);
        true
    }
}

impl SharedFile {
    /// Moves the cached bytes of `missing` to `parts`, and ensures that the others are in flight.
    pub fn collect_or_fetch(
        self: &Arc<Self>,
        missing: &mut RangeSet,
        parts: &mut Vec<(u64, Bytes)>,
        attempt: Attempt,
    ) -> Result<Wait, Error> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let read_end = missing.bounds().unwrap_or_default().end;
        state.fetches.retain(|fetch| fetch.task.strong_count() > 0);
        for fetch in &state.fetches {
            if let Some(position) = &fetch.read_position
                && (*position.borrow() + 1..=fetch.get_imminent_end()).contains(&read_end)
            {
                position.send_replace(read_end);
            }
        }
        for range in missing.clone() {
            for (offset, bytes) in self.fetcher.cache.lock().read(self.key, &range) {
                missing.remove(offset..offset + bytes.len() as u64);
                parts.push((offset, bytes));
            }
        }
        let mut wait = Wait::default();
        if missing.is_empty() {
            return Ok(wait);
        }

        let (mut excluded, mut is_aligned) = (RangeSet::new(), self.get_recent_failure().is_none());
        (state.failures).retain(|failure| now < failure.failed_at + FAILURE_LIFETIME);
        for failure in &state.failures {
            if failure.lost.intersects(missing) || failure.fetched.subtract(missing).is_empty() {
                return Err(failure.error.clone());
            }
            is_aligned &= !failure.fetched.intersects(missing);
        }
        let state = &mut *state;
        for fetch in &mut state.fetches {
            let imminent = fetch.list_imminent_ranges();
            if imminent.intersects(missing) {
                match wait.add_fetch(fetch, missing, now) {
                    true => excluded = excluded.union(&imminent),
                    false => state.delivery_timed_out_at = Some(now),
                }
            }
        }
        is_aligned &= attempt == Attempt::First
            && (state.delivery_timed_out_at).is_none_or(|time| now >= time + ALIGNMENT_BACKOFF);
        let mut ranges = missing.subtract(&excluded);
        if !ranges.is_empty() {
            if is_aligned {
                ranges = self.find_uncached(&ranges).subtract(&excluded);
            }
            let _task = self.start_fetch(state, ranges, Some(attempt));
            let fetch = state.fetches.last_mut().expect("a fetch has just started");
            wait.add_fetch(fetch, missing, now);
        }
        Ok(wait)
    }

    /// Ensures that the lead of `prediction` is cached or in flight, and returns its fetches.
    pub fn read_ahead(self: &Arc<Self>, prediction: &Prediction) -> Vec<FetchTask> {
        let mut state = self.state.lock();
        let mut missing = self.find_uncached(&prediction.lead);
        let (mut tasks, mut in_flight) = (Vec::new(), RangeSet::new());
        if missing.is_empty() {
            return tasks;
        }
        for fetch in &state.fetches {
            if let Some(task) = fetch.task.upgrade() {
                let imminent = fetch.list_imminent_ranges();
                tasks.extend(imminent.intersects(&missing).then_some(task));
                in_flight = in_flight.union(&imminent);
            }
        }
        missing = missing.subtract(&in_flight);
        let has_failed = |time: Instant| time.elapsed() < READ_AHEAD_BACKOFF;
        if let Some(Range { start, .. }) = missing.bounds()
            && !state.read_ahead_failed_at.is_some_and(has_failed)
            && self.get_recent_failure().is_none()
        {
            // The bytes that follow those in flight probably belong to the same fetch.
            let end = in_flight.find_next(start).unwrap_or(u64::MAX);
            let ranges = self.find_uncached(&prediction.batch).clip(start..end);
            tasks.push(self.start_fetch(&mut state, ranges, None));
        }
        tasks
    }

    /// Returns the uncached bytes of the aligned blocks that `ranges` touch within the file.
    fn find_uncached(&self, ranges: &RangeSet) -> RangeSet {
        let aligned = ranges.iter_within(0..self.length).map(|range| {
            let end = range.end.next_multiple_of(ALIGNMENT_BYTES);
            range.start / ALIGNMENT_BYTES * ALIGNMENT_BYTES..end.min(self.length)
        });
        (self.fetcher.cache.lock()).find_missing(self.key, &aligned.collect())
    }

    /// Starts a demand fetch for `attempt`, or without one a read-ahead.
    fn start_fetch(
        self: &Arc<Self>,
        state: &mut FileState,
        ranges: RangeSet,
        attempt: Option<Attempt>,
    ) -> FetchTask {
        let is_read_ahead = attempt.is_none();
        let (file, id, remaining) = (self.clone(), state.next_fetch_id, ranges.clone());
        state.next_fetch_id += 1;
        let start = ranges.bounds().unwrap_or_default().start;
        let (read_position, positions) = is_read_ahead.then(|| watch::channel(start)).unzip();
        let is_retained =
            is_read_ahead && ranges.count() <= self.fetcher.piece_size.get_window_bytes();
        let task = Arc::new(AbortOnDropHandle::new(tokio::spawn(async move {
            let result = match positions {
                Some(positions) => file.transfer_ahead(id, &ranges, positions).await,
                None => {
                    let is_retry = attempt == Some(Attempt::Retry);
                    file.transfer_demand(id, &ranges, is_retry).await
                }
            };
            // A refusal by the version's status ends the waiting reads. Any other error may pass.
            if let (Err(error), false) = (&result, is_read_ahead) {
                file.version.classify_error(error.clone()).await;
            }
            file.end_fetch(id, attempt, result);
        })));
        state.fetches.push(Fetch {
            id,
            task: Arc::downgrade(&task),
            _retained_task: is_retained.then(|| task.clone()),
            remaining,
            read_position,
            awaited_since: None,
        });
        task
    }

    /// Caches `packed`, the bytes of `ranges`, which the fetch `id` has delivered.
    fn store_bytes(&self, id: u64, ranges: &RangeSet, mut packed: Bytes) {
        let mut state = self.state.lock();
        for range in ranges {
            let mut block = packed.split_to((range.end - range.start) as usize);
            // Each block needs its own allocation, so that its eviction frees memory.
            if ranges.ranges().len() > 1 {
                block = Bytes::copy_from_slice(&block);
            }
            self.fetcher
                .cache
                .lock()
                .insert(self.key, range.start, &block);
        }
        if let Some(fetch) = state.fetches.iter_mut().find(|fetch| fetch.id == id) {
            fetch.remaining = fetch.remaining.subtract(ranges);
            fetch.awaited_since = None;
        }
        drop(state);
        self.changed.notify_waiters();
    }

    fn end_fetch(&self, id: u64, attempt: Option<Attempt>, result: Result<(), ClientError>) {
        let mut state = self.state.lock();
        let Some(index) = state.fetches.iter().position(|fetch| fetch.id == id) else {
            return;
        };
        let (fetch, name, path) = (
            state.fetches.swap_remove(index),
            self.version.name(),
            &self.path,
        );
        match result {
            Ok(()) => {}
            Err(error) if fetch.read_position.is_some() => {
                tracing::debug!("cannot read ahead in {path:?} of {name}: {error}");
                state.read_ahead_failed_at = Some(Instant::now());
            }
            Err(error) => {
                // A caller that retries has its own reports.
                if attempt == Some(Attempt::First) {
                    tracing::warn!("cannot read {path:?} of {name}: {error}");
                }
                let reported = error
                    .get_reported_ranges()
                    .into_iter()
                    .flat_map(|ranges| ranges.iter());
                let lost = RangeSet::from_iter(
                    reported.map(|lost| lost.offset..lost.offset + lost.length),
                );
                state.failures.push(Failure {
                    fetched: fetch.remaining,
                    lost,
                    error: Error::unavailable(error),
                    failed_at: Instant::now(),
                });
            }
        }
        drop(state);
        self.changed.notify_waiters();
    }
}
