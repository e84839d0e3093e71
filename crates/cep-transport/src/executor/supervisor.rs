//! Replaces the threads of blocked jobs. A timer in the kernel wakes the supervisor only when a job
//! lasts too long, so a process without such jobs pays no wake-up for it.

use std::os::fd::{AsFd, BorrowedFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::time::{Duration, Instant};

use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Runtime;

use super::Executor;
use super::state::State;
use super::threads::BLOCKED_JOB_DURATION;

/// How long the supervisor runs the executor's tasks before it attends to its own.
const SUBSTITUTION_DURATION: Duration = Duration::from_millis(10);

impl Executor {
    /// Runs `task` on the single-threaded `runtime`, and supervises this executor meanwhile. `task`
    /// must not block.
    pub fn supervise<T>(&'static self, runtime: &Runtime, task: impl Future<Output = T>) -> T {
        let timer = self.register_job_timer(runtime);
        let mut task = pin!(task);
        loop {
            let output = runtime.block_on(async {
                tokio::select! {
                    biased;
                    output = &mut task => Some(output),
                    () = self.wait_until_all_blocked(timer.as_ref()) => None,
                }
            });
            match output {
                Some(output) => return output,
                None => self.substitute_for_threads(),
            }
        }
    }

    #[expect(unsafe_code, reason = "tokio has no safe way to watch a descriptor")]
    fn register_job_timer(&self, runtime: &Runtime) -> Option<AsyncFd<BorrowedFd<'_>>> {
        let _context = runtime.enter();
        // SAFETY: a borrowed descriptor stays open, and is always the same.
        unsafe { AsyncFd::register_with_interest(self.job_timer.as_fd(), Interest::READABLE).ok() }
    }

    /// Returns when every thread is blocked, and no other can start.
    async fn wait_until_all_blocked(&'static self, timer: Option<&AsyncFd<BorrowedFd<'_>>>) {
        // The supervisor's own sockets and timers need a turn after each substitution.
        tokio::task::yield_now().await;
        while self.replace_blocked_threads() {
            match timer {
                Some(timer) => drop(timer.readable().await.map(|mut ready| ready.clear_ready())),
                // The kernel has refused to watch another descriptor.
                None => tokio::time::sleep(BLOCKED_JOB_DURATION).await,
            }
        }
    }

    /// Returns whether any thread is active afterwards.
    fn replace_blocked_threads(&'static self) -> bool {
        let (mut guard, now) = (self.lock_state(), Instant::now());
        let (state, mut next_check) = (&mut *guard, None);
        for job in state
            .running_jobs
            .values_mut()
            .filter(|job| !job.is_blocked)
        {
            let blocked_at = job.started_at + BLOCKED_JOB_DURATION;
            if now < blocked_at {
                next_check = Some(blocked_at - now);
                break;
            }
            job.is_blocked = true;
            state.active_thread_count -= 1;
        }
        self.set_job_timer(state, next_check);
        self.distribute_work(guard);
        self.lock_state().active_thread_count > 0
    }

    /// Runs the runtime and the tasks for a moment, but no job that may block.
    fn substitute_for_threads(&'static self) {
        let (_context, deadline) = (self.runtime.enter(), Instant::now() + SUBSTITUTION_DURATION);
        let has_work =
            |state: &State| !state.tasks.is_empty() || state.find_computation().is_some();
        while Instant::now() < deadline {
            let state = self.lock_state();
            if state.active_thread_count > 0 {
                return;
            }
            self.poll_runtime(state, has_work, Some(deadline));
            let job = {
                let mut state = self.lock_state();
                (state.find_computation()).and_then(|index| state.jobs.remove(index))
            };
            if let Some(job) = job {
                // As in tokio, a panic ends only its job.
                let _ = catch_unwind(AssertUnwindSafe(job.function));
            }
            let task = self.lock_state().tasks.pop_front();
            task.map(async_task::Runnable::run);
        }
    }

    /// Arms the timer for `delay`, which is not zero, or disarms it. Either resets its expirations.
    pub(super) fn set_job_timer(&self, state: &mut State, delay: Option<Duration>) {
        state.is_timer_armed = delay.is_some();
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value: Timespec::try_from(delay.unwrap_or_default()).unwrap_or_default(),
        };
        timerfd_settime(&self.job_timer, TimerfdTimerFlags::empty(), &setting)
            .expect("the descriptor and the setting are valid");
    }
}
