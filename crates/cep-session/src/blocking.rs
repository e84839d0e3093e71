//! Runs blocking functions on other threads.

use tokio::task::JoinError;

/// Runs `function`, which blocks on disk I/O, on a blocking thread.
pub async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    resume_panic(tokio::task::spawn_blocking(function).await).await
}

/// Returns the value of a task that has ended, and continues its panic.
pub async fn resume_panic<T>(result: Result<T, JoinError>) -> T {
    match result {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this task.
        Err(_) => std::future::pending().await,
    }
}
