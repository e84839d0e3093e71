//! Waits for hashing and indexing for as long as it makes progress.

use std::pin::pin;
use std::time::Duration;

use cep_store::holder::ProgressClock;
use tokio::time::timeout;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the output of `operation`, or `None` once `clock` has shown no step for `stall_timeout`.
pub async fn wait_unless_stalled<T>(
    operation: impl Future<Output = T>,
    clock: &ProgressClock,
    stall_timeout: Duration,
) -> Option<T> {
    let is_stalled = || clock.get_stall_duration() >= stall_timeout;
    let mut operation = pin!(operation);
    loop {
        // Two consecutive checks distinguish a stall from a pause of the whole process.
        let was_stalled = is_stalled();
        match timeout(CHECK_INTERVAL, &mut operation).await {
            Ok(output) => return Some(output),
            Err(_) if was_stalled && is_stalled() => return None,
            Err(_) => {}
        }
    }
}
