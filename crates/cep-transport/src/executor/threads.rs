//! The loop of an executor's threads.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{MutexGuard, PoisonError};
use std::task::Poll;
use std::time::{Duration, Instant};

use super::Executor;
use super::job::{Job, take_pending_job};
use super::load::{ThreadClock, count_sleeps};
use super::state::{RunningJob, State};
use crate::threads::describe_spawn_error;

/// While all threads are busy, one of them polls the runtime at this interval.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A thread ends when it has not been needed for this long.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);
/// A job that lasts this long counts as busy time even while it sleeps, so that the writes to a slow
/// file system overlap.
const SLOW_JOB_DURATION: Duration = Duration::from_millis(2);

/// The longest time for which a blocked disk delays timers and other readers. A shorter one would
/// often mistake a thread that waits for a core for a blocked one.
pub(super) const BLOCKED_JOB_DURATION: Duration = Duration::from_millis(50);

type Guard = MutexGuard<'static, State>;

/// What a thread of an executor is running.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Activity {
    Runtime,
    Task,
    Job,
}

thread_local! {
    static ACTIVITY: Cell<Option<(&'static Executor, Activity)>> = const { Cell::new(None) };
}

/// Returns none unless this is a thread of `executor`.
pub(super) fn get_activity(executor: &Executor) -> Option<Activity> {
    let (owner, activity) = ACTIVITY.get()?;
    std::ptr::eq(owner, executor).then_some(activity)
}

pub(super) fn spawn_thread(function: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let thread = std::thread::Builder::new().name("cep-data".to_owned());
    let result = thread.spawn(function).map(drop);
    result.map_err(|error| describe_spawn_error(&error))
}

impl Executor {
    /// Calls `add`, which queues a task or a job, and makes sure that a thread will take that.
    pub(super) fn add_work(&'static self, add: impl FnOnce(&mut State)) {
        let mut state = self.lock_state();
        add(&mut state);
        match get_activity(self) {
            // This thread is about to look for work.
            Some(Activity::Task | Activity::Job) => {}
            Some(Activity::Runtime) => wake_poller(state),
            None => self.distribute_work(state),
        }
    }

    /// Finds a thread for the queued work and for the runtime, which this thread leaves to others.
    pub(super) fn distribute_work(&'static self, mut state: Guard) {
        let needs_thread = state.has_work() || !state.has_poller;
        if !needs_thread || state.active_thread_count >= state.load.get_thread_target() {
            if state.has_work() {
                wake_poller(state);
            }
            return;
        }
        state.active_thread_count += 1;
        if state.idle_thread_count > 0 {
            state.idle_thread_count -= 1;
            state.wakeup_count += 1;
            drop(state);
            return self.wakeup.notify_one();
        }
        drop(state);
        if spawn_thread(|| self.run_thread()).is_err() {
            let mut state = self.lock_state();
            state.active_thread_count -= 1;
            let thread_count = state.active_thread_count;
            state.load.limit_thread_target(thread_count);
            if thread_count == 0 {
                self.set_job_timer(&mut state, Some(BLOCKED_JOB_DURATION));
            }
            wake_poller(state);
        }
    }

    pub(super) fn run_thread(&'static self) {
        let (_context, mut clock) = (self.runtime.enter(), ThreadClock::new());
        loop {
            let now = Instant::now();
            let cpu_time = clock.take_cpu_time(now);
            let mut state = self.lock_state();
            if let Some(cpu_time) = cpu_time {
                state.load.add_busy_time(now, cpu_time);
            }
            let is_surplus = state.active_thread_count > state.load.get_thread_target();
            if let Some(job) = take_pending_job() {
                self.run_job(state, job, &mut clock);
            } else if is_surplus || state.has_poller && !state.has_work() {
                if !self.wait_for_wakeup(state) {
                    return;
                }
            } else if !state.has_poller
                && (!state.has_work() || now >= state.polled_at + POLL_INTERVAL)
            {
                self.poll_runtime(state, State::has_work, None);
            } else if let Some(job) = state.jobs.pop_front() {
                self.run_job(state, job, &mut clock);
            } else if let Some(task) = state.tasks.pop_front() {
                self.distribute_work(state);
                ACTIVITY.set(Some((self, Activity::Task)));
                task.run();
            }
        }
    }

    /// Returns false if this thread has not been needed for [`IDLE_TIMEOUT`].
    fn wait_for_wakeup(&'static self, mut state: Guard) -> bool {
        state.active_thread_count -= 1;
        state.idle_thread_count += 1;
        if state.has_work() {
            wake_poller(state);
            state = self.lock_state();
        }
        let is_unneeded = |state: &mut State| state.wakeup_count == 0;
        let result = (self.wakeup).wait_timeout_while(state, IDLE_TIMEOUT, is_unneeded);
        let (mut state, _) = result.unwrap_or_else(PoisonError::into_inner);
        let is_needed = state.wakeup_count > 0;
        match is_needed {
            true => state.wakeup_count -= 1,
            false => state.idle_thread_count -= 1,
        }
        is_needed
    }

    /// Runs the runtime at least once, and until `has_work` or `deadline`.
    pub(super) fn poll_runtime(
        &'static self,
        mut state: Guard,
        has_work: fn(&State) -> bool,
        deadline: Option<Instant>,
    ) {
        state.has_poller = true;
        let must_yield = has_work(&state);
        drop(state);
        let previous = ACTIVITY.replace(Some((self, Activity::Runtime)));
        let wait_for_work = poll_fn(|context| {
            let mut state = self.lock_state();
            if has_work(&state) {
                return Poll::Ready(());
            }
            state.poller_waker = Some(context.waker().clone());
            Poll::Pending
        });
        self.runtime.block_on(async {
            if must_yield {
                return tokio::task::yield_now().await;
            }
            match deadline {
                Some(time) => drop(tokio::time::timeout_at(time.into(), wait_for_work).await),
                None => wait_for_work.await,
            }
        });
        ACTIVITY.set(previous);
        let mut state = self.lock_state();
        (state.has_poller, state.poller_waker) = (false, None);
        state.polled_at = Instant::now();
    }

    fn run_job(&'static self, mut state: Guard, job: Job, clock: &mut ThreadClock) {
        if state.is_queue_blocked(job.queue) {
            return state.postponed_jobs.push(job);
        }
        let (number, queue, started_at) = (state.started_job_count, job.queue, Instant::now());
        let running = RunningJob {
            queue,
            started_at,
            is_blocked: false,
        };
        state.started_job_count += 1;
        state.running_jobs.insert(number, running);
        if !state.is_timer_armed {
            self.set_job_timer(&mut state, Some(BLOCKED_JOB_DURATION));
        }
        self.distribute_work(state);

        ACTIVITY.set(Some((self, Activity::Job)));
        let sleep_count = count_sleeps();
        // As in tokio, a panic ends only its job.
        let _ = catch_unwind(AssertUnwindSafe(job.function));
        let now = Instant::now();
        let is_slow = now - started_at >= SLOW_JOB_DURATION && count_sleeps() > sleep_count;
        if is_slow {
            clock.skip_cpu_time();
        }

        let state = &mut *self.lock_state();
        if is_slow {
            state.load.add_busy_time(now, now - started_at);
        }
        if (state.running_jobs.remove(&number)).is_some_and(|job| job.is_blocked) {
            state.active_thread_count += 1;
            let postponed = state
                .postponed_jobs
                .extract_if(.., |job| job.queue == queue);
            state.jobs.extend(postponed);
        }
        if state.running_jobs.is_empty() {
            self.set_job_timer(state, None);
        }
    }
}

fn wake_poller(mut state: Guard) {
    let waker = state.poller_waker.take();
    drop(state);
    waker.into_iter().for_each(std::task::Waker::wake);
}
