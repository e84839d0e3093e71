//! Gives the transfer a thread of its own.
//!
//! Whatever blocks the transfer, the main thread must still print progress and handle signals.

use anyhow::{Context as _, Result};
use tokio::runtime::Handle;

/// Returns a runtime on a new thread that lasts as long as the process.
pub fn start_transfer_runtime() -> Result<Handle> {
    let (sender, receiver) = std::sync::mpsc::sync_channel(1);
    // The runtime is built on its thread, since dropping it within the caller's would panic.
    let run = move || match cep_transport::build_serial_runtime() {
        Ok(runtime) => {
            let _ = sender.send(Ok(runtime.handle().clone()));
            runtime.block_on(std::future::pending())
        }
        Err(error) => drop(sender.send(Err(error))),
    };
    std::thread::Builder::new()
        .name("cep-transfer".to_owned())
        .spawn(run)
        .context("cannot start the thread of the transfer")?;
    let runtime = receiver.recv()?;
    runtime.context("cannot create the runtime of the transfer")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn blocked_disk_task_does_not_delay_another() {
        let runtime = start_transfer_runtime().unwrap();
        let (sender, receiver) = std::sync::mpsc::channel();
        let timeout = std::time::Duration::from_secs(60);
        let first = runtime.spawn_blocking(move || receiver.recv_timeout(timeout));

        runtime.spawn_blocking(move || sender.send(()));

        assert_eq!(first.await.unwrap(), Ok(()));
    }
}
