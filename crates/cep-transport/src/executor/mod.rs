//! Runs the connections of receivers and relays, on as few threads as their load needs.
//!
//! The threads are equal, and take turns (*leader/followers*). One at a time, the *poller*, runs a
//! single-threaded tokio runtime: its sockets, its timers and its ordinary tasks. The others run
//! connection tasks from one queue. A *job* is a function that may block, such as the write of a
//! response. It runs right after the task that has submitted it, on the same thread, so its bytes are
//! still in that core's cache, and no thread has to wake.
//!
//! - No task waits for its job: the task is back in the queue before the job starts.
//! - A job that lasts for [`BLOCKED_JOB_DURATION`](threads::BLOCKED_JOB_DURATION) is *blocked*. The supervisor then replaces its
//!   thread, and no further job of that [`JobQueue`] starts until it returns.
//! - At the thread limit, the supervisor itself runs the tasks and the jobs that cannot block.
//!
//! The lock of the executor is taken last. See `journal/data-executor.md`.

mod job;
mod jobs;
mod load;
mod state;
mod supervisor;
#[cfg(test)]
mod tests;
mod threads;

use std::io;
use std::sync::{Condvar, Mutex, MutexGuard, OnceLock, PoisonError};

use futures_util::FutureExt;
use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
use tokio::runtime::{Builder, Handle};
use tokio_util::task::AbortOnDropHandle;

use crate::threads::{build_serial_runtime, describe_spawn_error};
pub use job::has_pending_job;
pub use jobs::JobQueue;
pub use state::Executor;
use state::State;

/// A list that only grows, and so has no lock that a `fork` could leave held.
struct Registry(OnceLock<Box<(u32, &'static Executor, Registry)>>);

static EXECUTORS: Registry = Registry(OnceLock::new());

impl Registry {
    fn add_executor(&self, executor: &'static Executor) {
        let mut entry = Box::new((std::process::id(), executor, Self(OnceLock::new())));
        let mut list = self;
        while let Err(rejected) = list.0.set(entry) {
            (entry, list) = (rejected, &list.0.wait().2);
        }
    }

    fn iter_entries(&self) -> impl Iterator<Item = (u32, &'static Executor)> {
        let entries = std::iter::successors(self.0.get(), |entry| entry.2.0.get());
        entries.map(|entry| (entry.0, entry.1))
    }
}

impl Executor {
    /// Starts an executor with two threads. The caller must then [supervise](Self::supervise) it.
    pub fn start() -> io::Result<&'static Self> {
        Self::start_with(std::thread::available_parallelism().map_or(1, usize::from))
    }

    /// Returns the executor of this process, or starts one with a thread that supervises it.
    pub fn get_shared() -> io::Result<&'static Self> {
        let find_shared = || {
            let mut entries = EXECUTORS.iter_entries();
            entries.find(|(process_id, _)| *process_id == std::process::id())
        };
        if let Some((_, executor)) = find_shared() {
            return Ok(executor);
        }
        // The supervisor starts first, so that no executor lacks one.
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        let supervise = move || {
            let runtime = Builder::new_current_thread().enable_all().build();
            match runtime.and_then(|runtime| Ok((runtime, Self::start()?))) {
                Ok((runtime, executor)) => {
                    let _ = sender.send(Ok(executor));
                    executor.supervise(&runtime, std::future::pending())
                }
                Err(error) => drop(sender.send(Err(error))),
            }
        };
        let thread = std::thread::Builder::new().name("cep-supervisor".to_owned());
        (thread.spawn(supervise)).map_err(|error| describe_spawn_error(&error))?;
        receiver.recv().map_err(io::Error::other)?
    }

    /// Returns its tokio runtime, by which [`spawn_connection`] and [`JobQueue`] find it.
    pub fn handle(&self) -> &Handle {
        self.runtime.handle()
    }

    fn start_with(core_count: usize) -> io::Result<&'static Self> {
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let job_timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // The thread starts first, so that a failure leaves nothing behind.
        let (sender, receiver) = std::sync::mpsc::sync_channel::<&'static Self>(1);
        threads::spawn_thread(move || receiver.recv().into_iter().for_each(Self::run_thread))?;
        let executor = Box::leak(Box::new(Self {
            runtime: build_serial_runtime()?,
            state: Mutex::new(State::new(core_count)),
            wakeup: Condvar::new(),
            job_timer,
        }));
        EXECUTORS.add_executor(executor);
        let _ = sender.send(executor);
        Ok(executor)
    }

    fn find(runtime: &Handle) -> Option<&'static Self> {
        let mut executors = EXECUTORS.iter_entries().map(|(_, executor)| executor);
        executors.find(|executor| executor.handle().id() == runtime.id())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The task of a connection. Dropping it cancels the task.
pub struct ConnectionTask {
    _task: Box<dyn Send + Sync>,
}

/// Spawns the task of a connection on the executor of `runtime`, or else on that runtime.
pub fn spawn_connection(
    runtime: &Handle,
    task: impl Future<Output = ()> + Send + 'static,
) -> ConnectionTask {
    let Some(executor) = Executor::find(runtime) else {
        let _task = Box::new(AbortOnDropHandle::new(runtime.spawn(task)));
        return ConnectionTask { _task };
    };
    // As in tokio, a panic ends only its task.
    let task = std::panic::AssertUnwindSafe(task).catch_unwind().map(drop);
    let schedule = move |runnable| executor.add_work(|state| state.tasks.push_back(runnable));
    let (runnable, task) = async_task::spawn(task, schedule);
    runnable.schedule();
    ConnectionTask {
        _task: Box::new(task),
    }
}

/// Returns the number of threads that currently run the connections of `runtime`.
pub fn count_connection_threads(runtime: &Handle) -> usize {
    Executor::find(runtime).map_or_else(
        || runtime.metrics().num_workers(),
        |executor| executor.lock_state().load.get_thread_target(),
    )
}
