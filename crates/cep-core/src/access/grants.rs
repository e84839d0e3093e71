//! The rules of all datasets with their revisions, and which of them the schedulers announce.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use cep_messages::access::{Grant, GrantRevision, join_revisions};
use serde::{Deserialize, Serialize};

/// The number of changed datasets without a list that are announced, for the peers that have missed the
/// change. A peer learns of an older one when it offers its own grant.
pub(super) const MAX_UNRESTRICTED_GRANT_COUNT: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct GrantState {
    /// Every dataset that has an owner, or has ever had a list. None is dropped, since its revisions keep
    /// a peer from bringing an earlier rule back.
    grants: Arc<BTreeMap<String, Arc<Grant>>>,
    restricted_datasets: Arc<BTreeSet<String>>,
    /// The oldest change is first.
    unrestricted_datasets: Arc<VecDeque<String>>,
    /// At least that of every field.
    pub revision: GrantRevision,
}

impl GrantState {
    pub fn get_grant(&self, dataset: &str) -> Option<&Grant> {
        self.grants.get(dataset).map(Arc::as_ref)
    }

    /// Returns a copy of the grant of `dataset`, or an empty one.
    pub fn copy_grant(&self, dataset: &str) -> Grant {
        self.get_grant(dataset).cloned().unwrap_or_else(|| Grant {
            dataset: dataset.to_owned(),
            ..Grant::default()
        })
    }

    pub fn count_datasets(&self) -> usize {
        self.grants.len()
    }

    pub fn iter_restricted(&self) -> impl Iterator<Item = &Grant> {
        (self.restricted_datasets.iter()).map(|dataset| &*self.grants[dataset])
    }

    pub fn list_announced(&self) -> Vec<Grant> {
        let unrestricted = (self.unrestricted_datasets.iter()).map(|it| &*self.grants[it]);
        let grants = self.iter_restricted().chain(unrestricted);
        grants.cloned().collect()
    }

    /// Returns a revision whose epoch and time are at least those of `min_revision` and of all earlier ones.
    pub fn advance_revision(&mut self, min_revision: GrantRevision) -> GrantRevision {
        self.revision = join_revisions(min_revision, self.revision.saturating_add(1));
        self.revision
    }

    /// Like [`Self::advance_revision`], for an entry of format 5. There, a new epoch starts at its own time.
    pub fn advance_revision_v5(&mut self, min_revision: GrantRevision) -> GrantRevision {
        self.revision = min_revision.max(self.revision.saturating_add(1));
        self.revision
    }

    /// Replaces the grant of its dataset. One that no command has given a revision or a list is not announced.
    pub fn store_grant(&mut self, grant: Grant) {
        if self.get_grant(&grant.dataset) == Some(&grant) {
            return;
        }
        let dataset = grant.dataset.clone();
        if grant.rules.is_restricted() || grant.revisions.get_latest() > 0 {
            let unrestricted = Arc::make_mut(&mut self.unrestricted_datasets);
            unrestricted.retain(|name| *name != dataset);
            if !grant.rules.is_restricted() {
                unrestricted.push_back(dataset.clone());
            }
            if unrestricted.len() > MAX_UNRESTRICTED_GRANT_COUNT {
                unrestricted.pop_front();
            }
        }
        let restricted = Arc::make_mut(&mut self.restricted_datasets);
        match grant.rules.is_restricted() {
            true => restricted.insert(dataset.clone()),
            false => restricted.remove(&dataset),
        };
        Arc::make_mut(&mut self.grants).insert(dataset, Arc::new(grant));
    }
}
