//! Keeps a node's revocations across restarts, after which it may reach no scheduler.

use std::time::Duration;

use cep_store::holder::NodeDirectory;
use cep_transport::Endpoint;
use tokio_util::task::AbortOnDropHandle;

const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Adds the revocations in `directory` to `endpoint`, and stores later ones until the result is dropped.
pub(super) fn persist_revocations(
    directory: &NodeDirectory,
    endpoint: &Endpoint,
) -> AbortOnDropHandle<()> {
    match directory.read_revocations() {
        Ok(revocations) => endpoint.add_revocations(&revocations),
        Err(error) => tracing::warn!("waiting for the schedulers' revoked credentials: {error}"),
    }
    let (directory, mut changes) = (directory.clone(), endpoint.watch_revocations());
    AbortOnDropHandle::new(tokio::spawn(async move {
        while changes.changed().await.is_ok() {
            let (directory, revocations) = (directory.clone(), changes.borrow_and_update().clone());
            let write = move || directory.write_revocations(&revocations);
            if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
                tracing::warn!("cannot store the revoked credentials: {error}");
                tokio::time::sleep(RETRY_DELAY).await;
                changes.mark_changed();
            }
        }
    }))
}
