//! Runtimes and threads that do not panic at the thread limit of a user, a cgroup or the machine.
//!
//! tokio panics if it cannot start a worker thread, or the first thread of an empty blocking pool.
//! If the pool has any thread, a blocking task waits in its queue instead.

use std::cell::Cell;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::{RwLock, mpsc};
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

/// The threads that stay in a blocking pool: one that never returns, and one that runs tasks.
const RESERVED_THREAD_COUNT: usize = 2;
/// How often the pool gets an empty task. tokio ends a thread that has been idle for 10 s.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(6);
/// How long the kernel gets to stop counting a thread that has exited.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval at which a pool that has not run its first task is checked for missing threads.
const START_CHECK_INTERVAL: Duration = Duration::from_secs(1);

thread_local! {
    static IS_PANIC_EXPECTED: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether a panic of this thread becomes an error, so that a panic hook must ignore it.
pub fn is_panic_expected() -> bool {
    IS_PANIC_EXPECTED.get()
}

/// Builds the multi-threaded runtime of `builder`, whose `spawn_blocking` works at the thread limit.
pub fn build_parallel_runtime(builder: &mut Builder, worker_count: usize) -> io::Result<Runtime> {
    check_thread_limit(worker_count + RESERVED_THREAD_COUNT)?;
    builder.worker_threads(worker_count).enable_all();
    // While a failed `build` unwinds, it waits forever for the workers that did start, except within
    // a runtime.
    let runtime = catch_spawn_panic(|| match tokio::runtime::Handle::try_current() {
        Ok(_) => builder.build(),
        Err(_) => (Builder::new_current_thread().build()?).block_on(async { builder.build() }),
    })?;
    // This thread keeps the pool from being empty, also after a pause of the process.
    let (sender, receiver) = mpsc::channel::<()>();
    let runtime = start_pool(runtime, |runtime| {
        runtime.spawn_blocking(move || receiver.recv());
        wait_for_pool(runtime)
    })?;
    runtime.spawn(async move {
        let _sender = sender;
        loop {
            tokio::task::spawn_blocking(|| {});
            tokio::time::sleep(KEEP_ALIVE_INTERVAL).await;
        }
    });
    Ok(runtime)
}

/// Builds a runtime without worker threads, and with one permanent thread for blocking tasks. Those
/// of a transfer all wait for the same disk, and its writes are jobs of an executor.
pub(crate) fn build_serial_runtime() -> io::Result<Runtime> {
    check_thread_limit(1)?;
    let mut builder = Builder::new_current_thread();
    builder
        .max_blocking_threads(1)
        .thread_keep_alive(Duration::MAX);
    start_pool(builder.enable_all().build()?, |runtime| {
        runtime.spawn_blocking(|| {});
        Ok(())
    })
}

/// Returns `runtime` after `start` has started the threads of its blocking pool.
fn start_pool(
    runtime: Runtime,
    start: impl FnOnce(&Runtime) -> io::Result<()>,
) -> io::Result<Runtime> {
    if let Err(error) = catch_spawn_panic(|| start(&runtime)) {
        runtime.shutdown_background();
        return Err(error);
    }
    Ok(runtime)
}

/// Waits until every task in the blocking pool, which includes the workers, has a thread. tokio
/// leaves a worker in the queue if its thread cannot start.
fn wait_for_pool(runtime: &Runtime) -> io::Result<()> {
    let (sender, receiver) = mpsc::channel();
    loop {
        let sender = sender.clone();
        runtime.spawn_blocking(move || sender.send(()));
        if receiver.recv_timeout(START_CHECK_INTERVAL).is_ok() {
            return Ok(());
        }
        if let Err(error) = check_thread_limit(1) {
            return receiver
                .recv_timeout(START_CHECK_INTERVAL)
                .map_err(|_| error);
        }
    }
}

/// Calls `start`, in which tokio panics if another process has taken the last threads since the check.
fn catch_spawn_panic<T>(start: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    IS_PANIC_EXPECTED.set(true);
    let result = catch_unwind(AssertUnwindSafe(start));
    IS_PANIC_EXPECTED.set(false);
    result.unwrap_or_else(|panic| {
        let message = panic
            .downcast_ref::<String>()
            .map_or("unknown cause", String::as_str);
        Err(describe_spawn_error(&io::Error::other(message)))
    })
}

/// Runs `function` on a new thread called `name`. The thread continues if the result is dropped.
pub async fn run_on_thread<T: Send + 'static>(
    name: &str,
    function: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = oneshot::channel();
    let thread = std::thread::Builder::new().name(name.to_owned());
    let result = thread.spawn(move || drop(sender.send(function())));
    result.map_err(|error| describe_spawn_error(&error))?;
    receiver.await.map_err(io::Error::other)
}

/// Fails unless this process can start `thread_count` more threads.
fn check_thread_limit(thread_count: usize) -> io::Result<()> {
    let gate = RwLock::new(());
    let wait_for_gate = || {
        drop(gate.read());
        std::fs::read_link("/proc/thread-self").ok()
    };
    let task_paths = std::thread::scope(|scope| {
        let guard = gate.write();
        let spawn = |_| std::thread::Builder::new().spawn_scoped(scope, wait_for_gate);
        let threads: io::Result<Vec<_>> = (0..thread_count).map(spawn).collect();
        drop(guard);
        let threads = threads.map_err(|error| describe_spawn_error(&error))?;
        io::Result::Ok(Vec::from_iter(
            threads.into_iter().filter_map(|thread| thread.join().ok()?),
        ))
    })?;
    // A joined thread counts against the limit until its entry has left `/proc`.
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    for path in task_paths {
        while Path::new("/proc").join(&path).exists() && Instant::now() < deadline {
            std::thread::yield_now();
        }
    }
    Ok(())
}

pub(crate) fn describe_spawn_error(error: &io::Error) -> io::Error {
    let advice = "check `ulimit -u` and the `pids.max` of the cgroup";
    io::Error::new(
        error.kind(),
        format!("cannot start a thread: {error}; {advice}"),
    )
}
