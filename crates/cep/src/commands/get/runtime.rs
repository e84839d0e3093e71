//! Gives the transfer a thread of its own.
//!
//! A transfer writes small blocks on its runtime's thread, which saves two thread switches for
//! each. If the disk blocks, the main thread must still print progress and handle signals.

use std::time::Duration;

use anyhow::{Context as _, Result};
use tokio::runtime::{Builder, Handle};

/// A worker syncs twice a second. Any second blocking thread then times out, which matters for the
/// thread limit of a machine with thousands of workers.
const BLOCKING_THREAD_KEEP_ALIVE: Duration = Duration::from_millis(700);

/// Returns a runtime on a new thread that lasts as long as the process.
pub fn start_transfer_runtime() -> Result<Handle> {
    let (sender, receiver) = std::sync::mpsc::sync_channel(1);
    // The runtime is built on its thread, since dropping it within the caller's would panic.
    let run = move || {
        let mut builder = Builder::new_current_thread();
        builder.thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE);
        match builder.enable_all().build() {
            Ok(runtime) => {
                let _ = sender.send(Ok(runtime.handle().clone()));
                runtime.block_on(std::future::pending())
            }
            Err(error) => drop(sender.send(Err(error))),
        }
    };
    std::thread::Builder::new()
        .name("cep-transfer".to_owned())
        .spawn(run)
        .context("cannot start the thread of the transfer")?;
    let runtime = receiver.recv()?;
    runtime.context("cannot create the runtime of the transfer")
}
