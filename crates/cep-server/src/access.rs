//! Decides which versions one connection may pull, whichever holder, cache or relay would serve them.

use cep_layout::VersionId;
use cep_messages::access::{GrantRevision, SignedGrants};
use cep_transport::{Endpoint, Identity, KnownGrants};
use tokio::sync::watch;

pub(super) struct ReadGuard {
    receiver: Identity,
    changes: watch::Receiver<KnownGrants>,
    /// A copy, so that a pull takes no lock.
    grants: KnownGrants,
    /// The revision of the last table that the receiver has got on this connection.
    sent_revision: Option<GrantRevision>,
}

impl ReadGuard {
    pub fn new(endpoint: &Endpoint, receiver: Identity) -> Self {
        let mut changes = endpoint.grants().watch_changes();
        let grants = changes.borrow_and_update().clone();
        Self {
            receiver,
            changes,
            grants,
            sent_revision: None,
        }
    }

    pub fn permits_read(&mut self, version: VersionId) -> bool {
        if self.changes.has_changed().unwrap_or(false) {
            self.grants = self.changes.borrow_and_update().clone();
        }
        self.grants.permits_read(&self.receiver, version)
    }

    /// Returns the table that has caused the last refusal, unless the receiver has got it.
    pub fn take_unsent_grants(&mut self) -> Option<SignedGrants> {
        let revision = Some(self.grants.signed.revision);
        (std::mem::replace(&mut self.sent_revision, revision) != revision)
            .then(|| self.grants.signed.clone())
    }
}
