//! Decides which datasets one connection may pull, whichever holder, cache or relay would serve them.

use std::collections::BTreeMap;
use std::sync::Arc;

use cep_layout::VersionName;
use cep_messages::access::{GrantList, KnownGrant};
use cep_transport::{Endpoint, Identity, KnownGrants};
use tokio::sync::watch;

pub(super) enum Permission {
    Granted,
    /// The source does not know the version, so it may answer, but without a byte.
    UnknownVersion,
    /// The source waits for a leader to confirm its table.
    Unconfirmed,
    /// The rules of this dataset exclude the receiver.
    Denied(Arc<KnownGrant>),
}

pub(super) struct ReadGuard {
    receiver: Identity,
    changes: watch::Receiver<KnownGrants>,
    /// A copy, so that a pull takes no lock. `None` while the receiver may read every dataset.
    grants: Option<KnownGrants>,
    /// The last grant of each dataset that the receiver has got on this connection.
    sent_grants: BTreeMap<String, Arc<KnownGrant>>,
}

impl ReadGuard {
    pub fn new(endpoint: &Endpoint, receiver: Identity) -> Self {
        let mut changes = endpoint.grants().watch_changes();
        changes.mark_changed();
        Self {
            receiver,
            changes,
            grants: None,
            sent_grants: BTreeMap::new(),
        }
    }

    pub fn reads_all(&self) -> bool {
        self.receiver.role.reads_all()
    }

    /// `find_name` returns the name of the requested version, as the source itself knows it.
    pub fn check_read(&mut self, find_name: impl FnOnce() -> Option<VersionName>) -> Permission {
        if !self.reads_all() && self.changes.has_changed().unwrap_or(true) {
            let known = self.changes.borrow_and_update().clone();
            let is_unrestricted = known.covers_all_datasets() && !known.table.has_any_readers();
            self.grants = (!is_unrestricted).then_some(known);
        }
        let Some(grants) = &self.grants else {
            return Permission::Granted;
        };
        let Some(name) = find_name() else {
            return Permission::UnknownVersion;
        };
        let dataset = name.get_dataset();
        match grants.table.get_grant(dataset) {
            _ if !grants.covers_dataset(dataset) => Permission::Unconfirmed,
            Some(known) if !grants.permits_read(&self.receiver, dataset) => {
                Permission::Denied(known.clone())
            }
            _ => Permission::Granted,
        }
    }

    /// Returns the sources of `known`, which has caused a refusal, unless the receiver has got them.
    pub fn take_unsent_grants(&mut self, known: Arc<KnownGrant>) -> Option<GrantList> {
        let previous = (self.sent_grants).insert(known.merged.dataset.clone(), known.clone());
        (previous.as_ref() != Some(&known)).then(|| known.sources.iter().collect())
    }
}
