//! Runs a holder's reads on blocking threads, and notices when they stop returning.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cep_messages::pull::{Absence, BLOCKED_READ_THRESHOLD, Pull};
use cep_store::BlockSource;
use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::Semaphore;

use super::connection::Response;
use super::count_pull_bytes;

/// The limit of concurrent reads, and so of the threads that a blocked disk can occupy.
const MAX_CONCURRENT_READ_COUNT: usize = 16;
/// A read that takes this long is answered as damaged, so that one blocked file among readable
/// ones cannot make a request hang.
const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// The limit of a pull that is read without a change of threads.
const MAX_IN_PLACE_READ_BYTES: u64 = 128 << 10;

pub(super) struct DiskSource {
    source: Arc<dyn BlockSource>,
    permits: Arc<Semaphore>,
    activity: Arc<Mutex<ReadActivity>>,
}

struct ReadActivity {
    read_count: usize,
    /// When a read last returned, or started while there was no other.
    progress_at: Instant,
}

impl DiskSource {
    pub fn new(source: Arc<dyn BlockSource>) -> Self {
        Self {
            source,
            permits: Arc::new(Semaphore::new(MAX_CONCURRENT_READ_COUNT)),
            activity: Arc::new(Mutex::new(ReadActivity {
                read_count: 0,
                progress_at: Instant::now(),
            })),
        }
    }

    pub fn get_source(&self) -> Arc<dyn BlockSource> {
        self.source.clone()
    }

    pub fn is_readable(&self) -> bool {
        let activity = self.activity.lock();
        activity.read_count == 0 || activity.progress_at.elapsed() < BLOCKED_READ_THRESHOLD
    }

    pub async fn read(&self, pull: Arc<Pull>) -> Response {
        let permit = self.permits.clone().acquire_owned().await;
        if is_latency_bound(&pull) {
            let _guard = (permit, ReadGuard::new(self.activity.clone()));
            return tokio::task::block_in_place(|| Response::read(&*self.source, &pull));
        }
        let (source, activity, request) =
            (self.source.clone(), self.activity.clone(), pull.clone());
        let read = tokio::task::spawn_blocking(move || {
            let _guard = (permit, ReadGuard::new(activity));
            Response::read(&*source, &request)
        });
        match tokio::time::timeout(READ_TIMEOUT, read).await {
            Ok(Ok(response)) => response,
            _ => Response::absent(&pull, Absence::Damaged),
        }
    }
}

/// Returns whether `pull` is read on the current thread, which saves two wake-ups of threads. It
/// then has no [`READ_TIMEOUT`], but the receiver of an optional pull has a shorter one.
fn is_latency_bound(pull: &Pull) -> bool {
    pull.is_optional
        && count_pull_bytes(pull) <= MAX_IN_PLACE_READ_BYTES
        && Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread
}

/// Counts one read while it exists.
struct ReadGuard(Arc<Mutex<ReadActivity>>);

impl ReadGuard {
    fn new(activity: Arc<Mutex<ReadActivity>>) -> Self {
        let mut state = activity.lock();
        if state.read_count == 0 {
            state.progress_at = Instant::now();
        }
        state.read_count += 1;
        drop(state);
        Self(activity)
    }
}

impl Drop for ReadGuard {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        state.read_count -= 1;
        state.progress_at = Instant::now();
    }
}
