//! Keeps a file up to date with a value that rarely changes.

use std::fmt::Display;
use std::time::Duration;

use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Calls the blocking `save` after each of the `changes`, and again if it fails, until the result is
/// dropped. `description` names the value in warnings.
pub fn save_changes<T: Clone + Send + Sync + 'static, E: Display + Send + 'static>(
    mut changes: watch::Receiver<T>,
    description: &'static str,
    save: impl FnOnce(T) -> Result<(), E> + Clone + Send + 'static,
) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        while changes.changed().await.is_ok() {
            let (save, value) = (save.clone(), changes.borrow_and_update().clone());
            if let Ok(Err(error)) = tokio::task::spawn_blocking(|| save(value)).await {
                tracing::warn!("cannot store {description}: {error}");
                tokio::time::sleep(RETRY_DELAY).await;
                changes.mark_changed();
            }
        }
    }))
}
