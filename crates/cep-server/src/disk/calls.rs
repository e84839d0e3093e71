//! Runs blocking file operations on threads, and keeps a blocked file from delaying the others.
//!
//! A call occupies a slot of its [`CallLimiter`]. A call that does not return loses the slot, and no
//! further call starts on its file. No call has a timeout.

use std::path::Path;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use cep_messages::pull::{Absence, BLOCKED_READ_THRESHOLD};
use cep_session::resume_panic;
use cep_store::holder::{CallClock, FileAbsences};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::thread::{Pid, gettid};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::thread_limit::SHARED_THREAD_COUNT;

/// The slots of one limiter.
pub(super) const SLOT_COUNT: u32 = 16;
/// A call is *stalled* when its current system call has lasted this long.
pub(super) const CALL_STALL_THRESHOLD: Duration = Duration::from_millis(250);
/// The time after which a call that no thread has started is answered: there may be none left.
const THREAD_START_TIMEOUT: Duration = Duration::from_secs(12);
/// The limit of the own threads of one limiter, those of stalled calls included. If its files are blocked,
/// it starts one call for each further file, until the node has [`SHARED_THREAD_COUNT`] calls.
const MAX_LIMITER_THREAD_COUNT: usize = 256;
/// A limiter in which this many files are blocked may have used up its threads.
const MIN_BLOCKED_FILE_COUNT: usize = MAX_LIMITER_THREAD_COUNT / SLOT_COUNT as usize - 1;

/// A bound on the concurrent calls for one file system of a version, or for one device.
pub(super) struct CallLimiter {
    slots: Arc<Semaphore>,
    /// The queues of the other calls and of short reads. Only the first of each waits for `slots`, so
    /// they alternate. On a holder that its cores limit, the other calls can wait for seconds.
    queues: [tokio::sync::Mutex<()>; 2],
    returned_at: Mutex<Instant>,
    call_count: AtomicUsize,
}

impl Default for CallLimiter {
    fn default() -> Self {
        Self {
            slots: Arc::new(Semaphore::new(SLOT_COUNT as usize)),
            queues: Default::default(),
            returned_at: Mutex::new(Instant::now()),
            call_count: AtomicUsize::new(0),
        }
    }
}

impl CallLimiter {
    /// Returns whether the limiter's own threads suffice for a further call in each slot.
    fn has_own_threads(&self) -> bool {
        self.call_count.load(Ordering::Relaxed) + SLOT_COUNT as usize <= MAX_LIMITER_THREAD_COUNT
    }

    pub async fn acquire_slots(&self, slot_count: u32) -> OwnedSemaphorePermit {
        self.wait_for_slots(slot_count, false).await
    }

    async fn wait_for_slots(&self, slot_count: u32, is_short: bool) -> OwnedSemaphorePermit {
        let _first = self.queues[usize::from(is_short)].lock().await;
        let slots = self.slots.clone().acquire_many_owned(slot_count).await;
        slots.expect("the semaphore is never closed")
    }
}

struct Call {
    limiter: Arc<CallLimiter>,
    path: Arc<Path>,
    clock: Arc<CallClock>,
    slots: Option<OwnedSemaphorePermit>,
    /// Set once a thread has started it.
    thread: Arc<OnceLock<Pid>>,
    registered_at: Instant,
    /// When it was last seen to wait only for a core or in a queue, and last seen to wait for more.
    timeout_start: Instant,
    waiting_at: Instant,
    /// When it last caused a search for other blocked files.
    searched_at: Option<Instant>,
}

impl Call {
    fn get_age(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.clock.get_start_time())
    }

    /// Returns whether the system call has waited for [`BLOCKED_READ_THRESHOLD`]. On a starved host a
    /// call takes that long without any fault, so a thread that only lacks a core starts anew.
    fn is_blocked(&mut self, now: Instant) -> bool {
        let due_at = self.clock.get_start_time().max(self.timeout_start) + BLOCKED_READ_THRESHOLD;
        if now >= due_at && self.waiting_at < due_at {
            if self.thread.get().is_some_and(|&thread| is_runnable(thread)) {
                self.timeout_start = now;
            } else if self.thread.get().is_some() {
                self.waiting_at = now;
            }
        }
        self.waiting_at >= due_at
    }

    /// Returns why the call keeps its file from being served. `disk_timeout` counts from the time at
    /// which it was seen to be blocked, so that a pause of the process does not end it.
    fn get_absence(&mut self, now: Instant, disk_timeout: Duration) -> Option<Absence> {
        if self.thread.get().is_none() {
            return (now >= self.timeout_start + THREAD_START_TIMEOUT).then_some(Absence::Untested);
        }
        self.is_blocked(now).then(|| {
            let blocked_duration = now.saturating_duration_since(self.waiting_at);
            match blocked_duration + BLOCKED_READ_THRESHOLD >= disk_timeout {
                true => Absence::TimedOut,
                false => Absence::Blocked,
            }
        })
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

/// One system call of a call.
pub(super) struct StalledRead {
    clock: Weak<CallClock>,
    seen_at: Instant,
}

impl StalledRead {
    pub fn has_returned(&self) -> bool {
        (self.clock.upgrade()).is_none_or(|clock| clock.get_start_time() > self.seen_at)
    }
}

/// The running calls of a holder.
#[derive(Clone)]
pub(super) struct Calls(Arc<Mutex<CallTable>>);

#[derive(Default)]
struct CallTable {
    calls: FxHashMap<u64, Call>,
    call_count: u64,
    /// The number of calls that [`Calls::abandon_calls`] has forgotten.
    abandoned_count: u64,
    disk_timeout: Duration,
    /// The files of blocked file systems for whose test no thread was left.
    untested_files: FxHashSet<Arc<Path>>,
}

impl CallTable {
    /// Returns the strongest reason for which a call on `path` keeps that file from being served.
    fn get_absence(&mut self, path: &Path) -> Option<Absence> {
        let (calls, now) = (self.calls.values_mut(), Instant::now());
        calls
            .filter(|call| call.path.as_os_str() == path.as_os_str())
            .filter_map(|call| call.get_absence(now, self.disk_timeout))
            .max()
    }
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
        *call.limiter.returned_at.lock() = now;
        call.limiter.call_count.fetch_sub(1, Ordering::Relaxed);
        // A call that returns this late among many shows a long queue that advances. Those that began
        // with or after it may only be waiting for their turn, so their time starts anew.
        if now >= call.registered_at + BLOCKED_READ_THRESHOLD && calls.len() >= SLOT_COUNT as usize
        {
            for other in calls.values_mut() {
                if other.registered_at + BLOCKED_READ_THRESHOLD >= call.registered_at {
                    other.timeout_start = now;
                }
            }
        }
    }
}

impl Calls {
    /// A file is [`Absence::TimedOut`] once a system call on it has lasted for `disk_timeout`.
    pub fn new(disk_timeout: Duration) -> Self {
        Self(Arc::new(Mutex::new(CallTable {
            disk_timeout,
            ..CallTable::default()
        })))
    }

    /// Runs `work`, which accesses the file at `path`, in a slot of `limiter`.
    pub async fn run_call<T: Send + 'static>(
        &self,
        limiter: &Arc<CallLimiter>,
        path: &Arc<Path>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Absence> {
        self.run_read(limiter, path, false, work).await
    }

    /// Like [`Self::run_call`]. If its pull `is_short`, it passes the other calls.
    pub async fn run_read<T: Send + 'static>(
        &self,
        limiter: &Arc<CallLimiter>,
        path: &Arc<Path>,
        is_short: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Absence> {
        let call = async {
            loop {
                let slot = limiter.wait_for_slots(1, is_short).await;
                if !self.is_stalled(path) {
                    return resume_panic(self.start_call(limiter, path, slot, work).await).await;
                }
                drop(slot);
                sleep(CALL_STALL_THRESHOLD / 8).await;
            }
        };
        self.wait_unless_blocked(limiter, path, call).await
    }

    /// Starts `work` on a thread. It continues if the result is dropped.
    pub fn start_call<T: Send + 'static>(
        &self,
        limiter: &Arc<CallLimiter>,
        path: &Arc<Path>,
        slots: OwnedSemaphorePermit,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        let call = self.register_call(limiter, path, Some(slots));
        tokio::task::spawn_blocking(move || call.observe_reads(work))
    }

    /// Counts the lifetime of the result as a call on `path`.
    pub fn register_call(
        &self,
        limiter: &Arc<CallLimiter>,
        path: &Arc<Path>,
        slots: Option<OwnedSemaphorePermit>,
    ) -> CallGuard {
        let (clock, thread) = (CallClock::start(), Arc::new(OnceLock::new()));
        let call = Call {
            limiter: limiter.clone(),
            path: path.clone(),
            clock: clock.clone(),
            slots,
            thread: thread.clone(),
            registered_at: clock.get_start_time(),
            timeout_start: clock.get_start_time(),
            waiting_at: clock.get_start_time(),
            searched_at: None,
        };
        let mut table = self.0.lock();
        table.call_count += 1;
        let id = table.call_count;
        table.calls.insert(id, call);
        limiter.call_count.fetch_add(1, Ordering::Relaxed);
        let calls = self.clone();
        CallGuard {
            calls,
            id,
            clock,
            thread,
        }
    }

    /// Waits for `operation`, which needs a call on `path` in `limiter`, for as long as it can end.
    pub async fn wait_unless_blocked<T>(
        &self,
        limiter: &Arc<CallLimiter>,
        path: &Path,
        operation: impl Future<Output = T>,
    ) -> Result<T, Absence> {
        let (mut operation, started_at) = (pin!(operation), Instant::now());
        let mut initial_count = None;
        loop {
            let (absence, abandoned_count) = {
                let mut table = self.0.lock();
                (table.get_absence(path), table.abandoned_count)
            };
            // The operation may wait for an abandoned call, which would never count as blocked.
            let is_outdated = *initial_count.get_or_insert(abandoned_count) != abandoned_count;
            if let Some(reason) = absence.or(is_outdated.then_some(Absence::Untested)) {
                return Err(reason);
            }
            if let Ok(result) = timeout(CALL_STALL_THRESHOLD, &mut operation).await {
                return Ok(result);
            }
            if self.inspect_limiter(limiter, started_at) {
                return Err(self.0.lock().get_absence(path).unwrap_or(Absence::Untested));
            }
        }
    }

    /// Returns whether a call on `path`, or any call of `limiter`, is blocked.
    pub fn has_blocked_call(&self, path: &Path, limiter: &Arc<CallLimiter>) -> bool {
        let (mut table, now) = (self.0.lock(), Instant::now());
        table.calls.values_mut().any(|call| {
            (Arc::ptr_eq(&call.limiter, limiter) || call.path.as_os_str() == path.as_os_str())
                && call.is_blocked(now)
        })
    }

    /// Returns whether a refused read of `path` is to start a search. A blocked call starts only one,
    /// however often its file is pulled.
    pub fn take_search(&self, path: &Path) -> bool {
        let (mut table, now) = (self.0.lock(), Instant::now());
        let mut is_repeated = false;
        for call in table.calls.values_mut() {
            if call.path.as_os_str() == path.as_os_str() && call.is_blocked(now) {
                is_repeated |= call.searched_at.replace(now) >= Some(call.waiting_at);
            }
        }
        !is_repeated
    }

    /// Returns the system calls that are stalled now, on the files that `is_selected`.
    pub fn list_stalled_reads(&self, is_selected: impl Fn(&Path) -> bool) -> Vec<StalledRead> {
        let (table, now) = (self.0.lock(), Instant::now());
        let calls = table.calls.values();
        let stalled = calls
            .filter(|call| call.get_age(now) >= CALL_STALL_THRESHOLD && is_selected(&call.path));
        let describe = |call: &Call| StalledRead {
            clock: Arc::downgrade(&call.clock),
            seen_at: now,
        };
        stalled.map(describe).collect()
    }

    /// Returns the files that are untested, or that their own calls keep from being served.
    pub fn list_blocked_files(&self) -> FileAbsences {
        let (table, now) = (&mut *self.0.lock(), Instant::now());
        let untested = table.untested_files.iter();
        let mut files =
            FileAbsences::from_iter(untested.map(|path| (path.clone(), Absence::Untested)));
        for call in table.calls.values_mut() {
            if let Some(reason) = call.get_absence(now, table.disk_timeout) {
                let entry = files.entry(call.path.clone()).or_insert(reason);
                *entry = reason.max(*entry);
            }
        }
        files
    }

    /// Forgets the calls on the paths that `is_replaced`. They wait for a file that is no longer
    /// there, so they may never return and say nothing about the new one. If there are any, all waits end
    /// as [`Absence::Untested`], and their pulls are repeated.
    pub fn abandon_calls(&self, is_replaced: impl Fn(&Path) -> bool) {
        let table = &mut *self.0.lock();
        for (_, call) in table.calls.extract_if(|_, call| is_replaced(&call.path)) {
            call.limiter.call_count.fetch_sub(1, Ordering::Relaxed);
            table.abandoned_count += 1;
        }
    }

    pub fn get_abandoned_count(&self) -> u64 {
        self.0.lock().abandoned_count
    }

    /// Lists the files at `paths` as untested, or ends that.
    pub fn set_untested<'a>(
        &self,
        paths: impl IntoIterator<Item = &'a Arc<Path>>,
        is_untested: bool,
    ) {
        let files = &mut self.0.lock().untested_files;
        for path in paths {
            match is_untested {
                true => files.insert(path.clone()),
                false => files.remove(path),
            };
        }
    }

    /// Returns how many calls `limiter` may start without a slot. It has some threads of its own, so that
    /// another blocked file system leaves it those.
    pub fn count_free_threads(&self, limiter: &CallLimiter) -> usize {
        let own_count = (*SHARED_THREAD_COUNT / 8).max(SLOT_COUNT as usize);
        let shared_count = SHARED_THREAD_COUNT.saturating_sub(self.0.lock().calls.len());
        shared_count.max(own_count.saturating_sub(limiter.call_count.load(Ordering::Relaxed)))
    }

    /// Returns whether no further call may start on `path` for now.
    pub fn is_stalled(&self, path: &Path) -> bool {
        let (table, now) = (self.0.lock(), Instant::now());
        table.calls.values().any(|call| {
            call.path.as_os_str() == path.as_os_str()
                && (call.get_age(now) >= CALL_STALL_THRESHOLD || !call.limiter.has_own_threads())
        })
    }

    /// Frees the slots of the calls of `limiter` that delay others without loading the device. Returns
    /// whether its whole file system is blocked: the calls on many files are, and none returns. An
    /// operation that has waited since `started_at` first gets its own attempt if a thread is free.
    fn inspect_limiter(&self, limiter: &Arc<CallLimiter>, started_at: Instant) -> bool {
        let (mut table, now) = (self.0.lock(), Instant::now());
        let has_shared_threads = table.calls.len() + SLOT_COUNT as usize <= *SHARED_THREAD_COUNT;
        let calls = table.calls.values_mut();
        let mut calls: Vec<_> = calls
            .filter(|call| Arc::ptr_eq(&call.limiter, limiter))
            .collect();
        let idle_duration = now.saturating_duration_since(*limiter.returned_at.lock());
        // More concurrent calls would only delay those of a device that is slow.
        let is_stalled = idle_duration >= CALL_STALL_THRESHOLD
            && calls
                .iter()
                .all(|call| call.get_age(now) >= CALL_STALL_THRESHOLD);
        let mut blocked_paths = Vec::new();
        let has_many_blocked_files = calls.iter_mut().any(|call| {
            if call.is_blocked(now) && !blocked_paths.contains(&call.path) {
                blocked_paths.push(call.path.clone());
            }
            blocked_paths.len() >= MIN_BLOCKED_FILE_COUNT
        });
        let has_free_threads =
            limiter.has_own_threads() || has_many_blocked_files && has_shared_threads;
        for call in &mut calls {
            if has_free_threads && (is_stalled || call.is_blocked(now)) {
                call.slots = None;
            }
        }
        idle_duration >= BLOCKED_READ_THRESHOLD
            && has_many_blocked_files
            && (limiter.slots.available_permits() == 0 && !has_free_threads
                || now >= started_at + BLOCKED_READ_THRESHOLD)
    }
}

#[cfg(test)]
impl Calls {
    /// Registers a call that has been seen to be blocked.
    pub fn register_blocked_call(&self, path: &Arc<Path>) -> CallGuard {
        let guard = self.register_call(&Arc::default(), path, None);
        self.0.lock().calls.get_mut(&guard.id).unwrap().waiting_at += BLOCKED_READ_THRESHOLD;
        guard
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use parking_lot::RwLock;

    use super::*;

    const DISK_TIMEOUT: Duration = Duration::from_secs(60);

    #[test]
    fn call_whose_thread_only_needs_a_core_is_not_blocked() {
        let (calls, path) = (Calls::new(DISK_TIMEOUT), Arc::from(Path::new("a")));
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

    #[test]
    fn blocked_call_is_final_only_after_the_disk_timeout_in_running_time() {
        let (calls, path) = (Calls::new(DISK_TIMEOUT), Arc::from(Path::new("a")));
        let guard = calls.register_call(&Arc::default(), &path, None);
        // No thread has this ID, so it is not runnable.
        guard.thread.set(Pid::from_raw(i32::MAX).unwrap()).unwrap();
        let resumed_at = Instant::now() + 2 * DISK_TIMEOUT;
        let get_absence = |seconds| {
            let now = resumed_at + Duration::from_secs(seconds);
            calls
                .0
                .lock()
                .calls
                .get_mut(&guard.id)?
                .get_absence(now, DISK_TIMEOUT)
        };

        let absences = [0, 54, 55].map(get_absence);

        assert_eq!(
            absences,
            [Absence::Blocked, Absence::Blocked, Absence::TimedOut].map(Some)
        );
    }

    #[tokio::test]
    async fn call_without_a_thread_does_not_make_its_file_blocked() {
        let (calls, limiter, path) = (
            Calls::new(DISK_TIMEOUT),
            Arc::default(),
            Arc::from(Path::new("a")),
        );
        let _call = calls.register_call(&limiter, &path, None);
        for call in calls.0.lock().calls.values_mut() {
            call.timeout_start -= THREAD_START_TIMEOUT;
            assert!(!call.is_blocked(Instant::now() + 2 * THREAD_START_TIMEOUT));
        }
        let wait = calls.wait_unless_blocked(&limiter, &path, std::future::pending::<()>());
        assert_eq!(wait.await, Err(Absence::Untested));
    }

    #[test]
    fn late_return_restarts_the_calls_that_are_queued_behind_it() {
        let (calls, path) = (Calls::new(DISK_TIMEOUT), Arc::from(Path::new("a")));
        let register = |_| calls.register_call(&Arc::default(), &path, None);
        let mut guards = Vec::from_iter((0..2 * SLOT_COUNT).map(register));
        for (&id, call) in &mut calls.0.lock().calls {
            call.registered_at -= BLOCKED_READ_THRESHOLD * if id == 1 { 4 } else { 2 };
            call.timeout_start = call.registered_at;
        }

        drop(guards.remove(1));

        for (&id, call) in &calls.0.lock().calls {
            assert_eq!(
                call.timeout_start > call.registered_at,
                id != 1,
                "call {id}"
            );
        }
    }

    #[tokio::test]
    #[expect(clippy::await_holding_lock, reason = "the lock blocks the calls")]
    async fn only_a_file_whose_call_does_not_return_is_blocked() {
        let (calls, limiter) = (Calls::new(DISK_TIMEOUT), Arc::default());
        let (gate, started_count) = (Arc::new(RwLock::new(())), Arc::new(AtomicUsize::new(0)));
        let [blocked, healthy] = ["blocked", "healthy"].map(|name| Arc::from(Path::new(name)));
        let read_blocked = || {
            let (gate, started_count) = (gate.clone(), started_count.clone());
            calls.run_call(&limiter, &blocked, move || {
                started_count.fetch_add(1, Ordering::Relaxed);
                drop(gate.read());
            })
        };
        let closed_gate = gate.write();
        let blocked_reads = join_all((0..100).map(|_| read_blocked()));
        let (results, healthy_result) =
            tokio::join!(blocked_reads, calls.run_call(&limiter, &healthy, || 7));
        assert_eq!(healthy_result, Ok(7));
        assert!(results.iter().all(Result::is_err));
        assert_eq!(read_blocked().await, Err(Absence::Blocked));
        assert_eq!(started_count.load(Ordering::Relaxed), SLOT_COUNT as usize);
        assert_eq!(
            calls.list_blocked_files(),
            [(blocked.clone(), Absence::Blocked)].into()
        );

        drop(closed_gate);
        while !calls.list_blocked_files().is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(read_blocked().await, Ok(()));
    }

    #[tokio::test]
    async fn short_reads_alternate_with_the_queued_calls() {
        let (limiter, order) = (CallLimiter::default(), Mutex::new(Vec::new()));
        let mut occupied = limiter.acquire_slots(SLOT_COUNT).await;
        let wait = async |is_short| {
            let _slot = limiter.wait_for_slots(1, is_short).await;
            order.lock().push(is_short);
            tokio::task::yield_now().await;
        };
        let calls = futures_util::future::join_all([false, false, false, true, true].map(wait));

        tokio::join!(calls, async { drop(occupied.split(1)) });

        assert_eq!(*order.lock(), [false, true, false, true, false]);
    }
}
