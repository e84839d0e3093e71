//! Gives the transfer a thread of its own.
//!
//! A transfer writes small blocks on its runtime's thread, which saves two thread switches for
//! each. If the disk blocks, the main thread must still print progress and handle signals.

use std::time::Duration;

use tokio::runtime::{Builder, Handle};

/// No thread is added once the machine uses this fraction of its thread IDs. Thousands of workers
/// on one machine need the rest for themselves and for their syncs.
const THREAD_ID_DIVISOR: u32 = 16;
/// Longer than the interval of a worker's syncs, so that one blocking thread stays and others end.
const BLOCKING_THREAD_KEEP_ALIVE: Duration = Duration::from_millis(700);

/// Returns a runtime on a new thread that lasts as long as the process, or the current runtime if
/// the machine has no thread to spare.
pub fn start_transfer_runtime() -> Handle {
    let started = has_spare_threads().then(start_runtime_thread);
    started.and_then(Result::ok).unwrap_or_else(Handle::current)
}

fn has_spare_threads() -> bool {
    let text = std::fs::read_to_string("/proc/sys/kernel/pid_max").unwrap_or_default();
    let limit = text.trim().parse().unwrap_or(u32::MAX);
    u32::from(rustix::system::sysinfo().procs) < limit / THREAD_ID_DIVISOR
}

fn start_runtime_thread() -> std::io::Result<Handle> {
    let (sender, receiver) = std::sync::mpsc::sync_channel(1);
    // The runtime is built on its thread, since dropping it within the caller's would panic.
    let run = move || {
        let runtime = Builder::new_current_thread()
            .thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE)
            .enable_all()
            .build();
        if let Ok(runtime) = runtime {
            let _ = sender.send(runtime.handle().clone());
            runtime.block_on(std::future::pending::<()>());
        }
    };
    std::thread::Builder::new()
        .name("cep-transfer".to_owned())
        .spawn(run)?;
    receiver.recv().map_err(std::io::Error::other)
}
