//! Runs blocking file operations on threads, and keeps a blocked file from delaying the others.
//!
//! A call occupies a slot of its [`Lane`]. A call that does not return loses the slot, and no
//! further call starts on its file. No call has a timeout.

use std::collections::BTreeSet;
use std::path::Path;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use cep_core::worker::UNAVAILABLE_THRESHOLD;
use cep_messages::pull::BLOCKED_READ_THRESHOLD;
use cep_session::resume_panic;
use cep_store::holder::CallClock;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::thread::{Pid, gettid};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::thread_limit::SHARED_THREAD_COUNT;

/// The slots of one lane.
pub(super) const SLOT_COUNT: u32 = 16;
/// A call is *stalled* when its current system call has lasted this long.
pub(super) const STALL_THRESHOLD: Duration = Duration::from_millis(250);
/// The time after which a call that no thread has started is answered: there may be none left.
const THREAD_START_TIMEOUT: Duration = Duration::from_secs(12);
/// The limit of the own threads of one lane, those of stalled calls included. If its files are blocked,
/// it starts one call for each further file, until the node has [`SHARED_THREAD_COUNT`] calls.
const MAX_LANE_THREAD_COUNT: usize = 256;
/// A lane in which this many files are blocked may have used up its threads.
const MIN_BLOCKED_FILE_COUNT: usize = MAX_LANE_THREAD_COUNT / SLOT_COUNT as usize - 1;
/// The limit of the files that are listed as blocked only because their lane is.
const MAX_REFUSED_FILE_COUNT: usize = 1 << 16;

/// Why an operation cannot end.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Blocked {
    File,
    /// No thread has started its call, which says nothing about its file.
    NoThread,
}

/// A bound on the concurrent calls for one file system of a version, or for one device.
pub(super) struct Lane {
    slots: Arc<Semaphore>,
    returned_at: Mutex<Instant>,
    call_count: AtomicUsize,
}

impl Default for Lane {
    fn default() -> Self {
        Self {
            slots: Arc::new(Semaphore::new(SLOT_COUNT as usize)),
            returned_at: Mutex::new(Instant::now()),
            call_count: AtomicUsize::new(0),
        }
    }
}

impl Lane {
    /// Returns whether the lane's own threads suffice for a further call in each slot.
    fn has_own_threads(&self) -> bool {
        self.call_count.load(Ordering::Relaxed) + SLOT_COUNT as usize <= MAX_LANE_THREAD_COUNT
    }

    pub async fn acquire_slots(&self, slot_count: u32) -> OwnedSemaphorePermit {
        let slots = self.slots.clone().acquire_many_owned(slot_count).await;
        slots.expect("the semaphore is never closed")
    }
}

struct Call {
    lane: Arc<Lane>,
    path: Arc<Path>,
    clock: Arc<CallClock>,
    slots: Option<OwnedSemaphorePermit>,
    /// Set once a thread has started it.
    thread: Arc<OnceLock<Pid>>,
    registered_at: Instant,
    /// When it was last seen to wait only for a core or in a queue, and last seen to wait for more.
    excused_at: Instant,
    waiting_at: Instant,
}

impl Call {
    fn get_age(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.clock.get_start_time())
    }

    /// Returns whether the system call has waited for [`BLOCKED_READ_THRESHOLD`]. On a starved host a
    /// call takes that long without any fault, so a thread that only lacks a core starts anew.
    fn is_blocked(&mut self, now: Instant) -> bool {
        let due_at = self.clock.get_start_time().max(self.excused_at) + BLOCKED_READ_THRESHOLD;
        if now >= due_at && self.waiting_at < due_at {
            if self.thread.get().is_some_and(|&thread| is_runnable(thread)) {
                self.excused_at = now;
            } else if self.thread.get().is_some() {
                self.waiting_at = now;
            }
        }
        self.waiting_at >= due_at
    }

    fn lacks_thread(&mut self, now: Instant) -> bool {
        self.thread.get().is_none() && now >= self.excused_at + THREAD_START_TIMEOUT
    }
}

/// Returns whether `thread` of this process runs or waits for a core.
fn is_runnable(thread: Pid) -> bool {
    let status = std::fs::read_to_string(format!("/proc/self/task/{}/stat", thread.as_raw_pid()));
    // The state follows the name, which is in parentheses and may contain any character.
    status.is_ok_and(|text| {
        text.rsplit_once(')')
            .is_some_and(|(_, fields)| fields.starts_with(" R"))
    })
}

/// The running calls of a holder.
#[derive(Clone, Default)]
pub(super) struct Calls(Arc<Mutex<CallTable>>);

#[derive(Default)]
struct CallTable {
    calls: FxHashMap<u64, Call>,
    call_count: u64,
    /// The files that got no call because their lane was blocked, and when.
    refused_files: FxHashMap<Arc<Path>, (Arc<Lane>, Instant)>,
}

/// Removes a call when it returns, panics or is never started.
pub(super) struct CallGuard {
    calls: Calls,
    id: u64,
    clock: Arc<CallClock>,
    thread: Arc<OnceLock<Pid>>,
}

impl CallGuard {
    /// Runs `work` as this call.
    pub fn observe_reads<T>(self, work: impl FnOnce() -> T) -> T {
        thread_local!(static THREAD: Pid = gettid());
        self.thread.get_or_init(|| THREAD.with(|&thread| thread));
        self.clock.clone().observe_reads(work)
    }
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        let (calls, now) = (&mut self.calls.0.lock().calls, Instant::now());
        let Some(call) = calls.remove(&self.id) else {
            return;
        };
        *call.lane.returned_at.lock() = now;
        call.lane.call_count.fetch_sub(1, Ordering::Relaxed);
        // A call that returns this late among many shows a long queue that advances. Those that began
        // with or after it may only be waiting for their turn, so their time starts anew.
        if now >= call.registered_at + BLOCKED_READ_THRESHOLD && calls.len() >= SLOT_COUNT as usize
        {
            for other in calls.values_mut() {
                if other.registered_at + BLOCKED_READ_THRESHOLD >= call.registered_at {
                    other.excused_at = now;
                }
            }
        }
    }
}

impl Calls {
    /// Runs `work`, which accesses the file at `path`, in a slot of `lane`.
    pub async fn run_call<T: Send + 'static>(
        &self,
        lane: &Arc<Lane>,
        path: &Arc<Path>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Blocked> {
        let call = async {
            loop {
                let slot = lane.acquire_slots(1).await;
                if !self.is_stalled(path) {
                    return resume_panic(self.start_call(lane, path, slot, work).await).await;
                }
                drop(slot);
                sleep(STALL_THRESHOLD / 8).await;
            }
        };
        self.wait_unless_blocked(lane, path, call).await
    }

    /// Starts `work` on a thread. It continues if the result is dropped.
    pub fn start_call<T: Send + 'static>(
        &self,
        lane: &Arc<Lane>,
        path: &Arc<Path>,
        slots: OwnedSemaphorePermit,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        let call = self.register_call(lane, path, Some(slots));
        tokio::task::spawn_blocking(move || call.observe_reads(work))
    }

    /// Counts the lifetime of the result as a call on `path`.
    pub fn register_call(
        &self,
        lane: &Arc<Lane>,
        path: &Arc<Path>,
        slots: Option<OwnedSemaphorePermit>,
    ) -> CallGuard {
        let (clock, thread) = (CallClock::start(), Arc::new(OnceLock::new()));
        let call = Call {
            lane: lane.clone(),
            path: path.clone(),
            clock: clock.clone(),
            slots,
            thread: thread.clone(),
            registered_at: clock.get_start_time(),
            excused_at: clock.get_start_time(),
            waiting_at: clock.get_start_time(),
        };
        let mut table = self.0.lock();
        table.call_count += 1;
        let id = table.call_count;
        table.calls.insert(id, call);
        lane.call_count.fetch_add(1, Ordering::Relaxed);
        let calls = self.clone();
        CallGuard {
            calls,
            id,
            clock,
            thread,
        }
    }

    /// Waits for `operation`, which needs a call on `path` in `lane`, for as long as it can end.
    pub async fn wait_unless_blocked<T>(
        &self,
        lane: &Arc<Lane>,
        path: &Path,
        operation: impl Future<Output = T>,
    ) -> Result<T, Blocked> {
        let (mut operation, started_at) = (pin!(operation), Instant::now());
        while !self.has_call(path, Call::is_blocked) {
            if let Ok(result) = timeout(STALL_THRESHOLD, &mut operation).await {
                return Ok(result);
            }
            if self.has_call(path, Call::lacks_thread) {
                return Err(Blocked::NoThread);
            }
            if self.inspect_lane(lane, started_at) {
                let refused_files = &mut self.0.lock().refused_files;
                if refused_files.len() < MAX_REFUSED_FILE_COUNT {
                    refused_files.insert(path.into(), (lane.clone(), Instant::now()));
                }
                break;
            }
        }
        Err(Blocked::File)
    }

    /// Returns the files with a blocked call, and those that a lane has refused since its last return.
    pub fn list_blocked_files(&self) -> BTreeSet<Arc<Path>> {
        let (mut table, now) = (self.0.lock(), Instant::now());
        (table.refused_files)
            .retain(|_, (lane, refused_at)| *lane.returned_at.lock() < *refused_at);
        let mut paths = Vec::from_iter(table.refused_files.keys().cloned());
        let calls = table.calls.values_mut();
        paths.extend(calls.filter_map(|call| call.is_blocked(now).then(|| call.path.clone())));
        drop(table);
        paths.into_iter().collect()
    }

    /// Returns whether a blocked lane has recently refused `path`, and has had no return since.
    pub fn is_refused(&self, path: &Path) -> bool {
        let table = self.0.lock();
        let refusal = table.refused_files.get(path);
        refusal.is_some_and(|(lane, refused_at)| {
            refused_at.elapsed() < UNAVAILABLE_THRESHOLD && *lane.returned_at.lock() < *refused_at
        })
    }

    /// Returns whether no further call may start on `path` for now.
    pub fn is_stalled(&self, path: &Path) -> bool {
        self.has_call(path, |call, now| {
            call.get_age(now) >= STALL_THRESHOLD || !call.lane.has_own_threads()
        })
    }

    /// Returns whether a call on `path` satisfies `predicate` at the current time.
    fn has_call(&self, path: &Path, predicate: fn(&mut Call, Instant) -> bool) -> bool {
        let (mut table, now) = (self.0.lock(), Instant::now());
        let mut calls = table.calls.values_mut();
        calls.any(|call| call.path.as_os_str() == path.as_os_str() && predicate(call, now))
    }

    /// Frees the slots of the calls of `lane` that delay others without loading the device. Returns
    /// whether its whole file system is blocked: the calls on many files are, and none returns. An
    /// operation that has waited since `started_at` first gets its own attempt if a thread is free.
    fn inspect_lane(&self, lane: &Arc<Lane>, started_at: Instant) -> bool {
        let (mut table, now) = (self.0.lock(), Instant::now());
        let has_shared_threads = table.calls.len() + SLOT_COUNT as usize <= *SHARED_THREAD_COUNT;
        let calls = table.calls.values_mut();
        let mut calls: Vec<_> = calls.filter(|call| Arc::ptr_eq(&call.lane, lane)).collect();
        let idle_duration = now.saturating_duration_since(*lane.returned_at.lock());
        // More concurrent calls would only delay those of a device that is slow.
        let is_stalled = idle_duration >= STALL_THRESHOLD
            && calls
                .iter()
                .all(|call| call.get_age(now) >= STALL_THRESHOLD);
        let mut blocked_paths = Vec::new();
        let has_many_blocked_files = calls.iter_mut().any(|call| {
            if call.is_blocked(now) && !blocked_paths.contains(&call.path) {
                blocked_paths.push(call.path.clone());
            }
            blocked_paths.len() >= MIN_BLOCKED_FILE_COUNT
        });
        let has_free_threads =
            lane.has_own_threads() || has_many_blocked_files && has_shared_threads;
        for call in &mut calls {
            if has_free_threads && (is_stalled || call.is_blocked(now)) {
                call.slots = None;
            }
        }
        idle_duration >= BLOCKED_READ_THRESHOLD
            && has_many_blocked_files
            && (lane.slots.available_permits() == 0 && !has_free_threads
                || now >= started_at + BLOCKED_READ_THRESHOLD)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use parking_lot::RwLock;

    use super::*;

    #[test]
    fn call_whose_thread_only_needs_a_core_is_not_blocked() {
        let (calls, path) = (Calls::default(), Arc::from(Path::new("a")));
        let later = Instant::now() + 2 * BLOCKED_READ_THRESHOLD;
        let is_blocked = || {
            calls
                .0
                .lock()
                .calls
                .values_mut()
                .any(|call| call.is_blocked(later))
        };
        let call = calls.register_call(&Arc::default(), &path, None);
        assert!(!is_blocked());
        assert!(!call.observe_reads(is_blocked));
    }

    #[tokio::test]
    async fn call_without_a_thread_does_not_make_its_file_blocked() {
        let (calls, lane, path) = (Calls::default(), Arc::default(), Arc::from(Path::new("a")));
        let _call = calls.register_call(&lane, &path, None);
        for call in calls.0.lock().calls.values_mut() {
            call.excused_at -= THREAD_START_TIMEOUT;
            assert!(!call.is_blocked(Instant::now() + 2 * THREAD_START_TIMEOUT));
        }
        let wait = calls.wait_unless_blocked(&lane, &path, std::future::pending::<()>());
        assert_eq!(wait.await, Err(Blocked::NoThread));
    }

    #[test]
    fn late_return_restarts_the_calls_that_are_queued_behind_it() {
        let (calls, path) = (Calls::default(), Arc::from(Path::new("a")));
        let register = |_| calls.register_call(&Arc::default(), &path, None);
        let mut guards = Vec::from_iter((0..2 * SLOT_COUNT).map(register));
        for (&id, call) in &mut calls.0.lock().calls {
            call.registered_at -= BLOCKED_READ_THRESHOLD * if id == 1 { 4 } else { 2 };
            call.excused_at = call.registered_at;
        }

        drop(guards.remove(1));

        for (&id, call) in &calls.0.lock().calls {
            assert_eq!(call.excused_at > call.registered_at, id != 1, "call {id}");
        }
    }

    #[tokio::test]
    #[expect(clippy::await_holding_lock, reason = "the lock blocks the calls")]
    async fn only_a_file_whose_call_does_not_return_is_blocked() {
        let (calls, lane) = (Calls::default(), Arc::default());
        let (gate, started_count) = (Arc::new(RwLock::new(())), Arc::new(AtomicUsize::new(0)));
        let [blocked, healthy] = ["blocked", "healthy"].map(|name| Arc::from(Path::new(name)));
        let read_blocked = || {
            let (gate, started_count) = (gate.clone(), started_count.clone());
            calls.run_call(&lane, &blocked, move || {
                started_count.fetch_add(1, Ordering::Relaxed);
                drop(gate.read());
            })
        };
        let closed_gate = gate.write();
        let blocked_reads = join_all((0..100).map(|_| read_blocked()));
        let (results, healthy_result) =
            tokio::join!(blocked_reads, calls.run_call(&lane, &healthy, || 7));
        assert_eq!(healthy_result, Ok(7));
        assert!(results.iter().all(Result::is_err));
        assert_eq!(read_blocked().await, Err(Blocked::File));
        assert_eq!(started_count.load(Ordering::Relaxed), SLOT_COUNT as usize);
        assert_eq!(calls.list_blocked_files(), [blocked.clone()].into());

        drop(closed_gate);
        while !calls.list_blocked_files().is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(read_blocked().await, Ok(()));
    }
}
