//! Keeps a node's revocations across restarts, after which it may reach no scheduler.

use cep_session::save_changes;
use cep_store::holder::NodeDirectory;
use cep_transport::Endpoint;
use tokio_util::task::AbortOnDropHandle;

/// Adds the revocations in `directory` to `endpoint`, and stores later ones until the result is dropped.
pub(super) fn persist_revocations(
    directory: &NodeDirectory,
    endpoint: &Endpoint,
) -> AbortOnDropHandle<()> {
    match directory.read_revocations() {
        Ok(revocations) => endpoint.add_revocations(&revocations),
        Err(error) => tracing::warn!("waiting for the schedulers' revoked credentials: {error}"),
    }
    let directory = directory.clone();
    let save = move |revocations| directory.write_revocations(&revocations);
    save_changes(
        endpoint.watch_revocations(),
        "the revoked credentials",
        save,
    )
}
