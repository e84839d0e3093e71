//! The revisions of drains and targets, by which the nodes bring back what a restore has lost.
//!
//! A drain that a node has stored is adopted, unless a later command has cancelled it. A target is not
//! adopted, since the node knows only its revision. Repair instead deletes nothing under an earlier one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cep_layout::NodeId;
use cep_messages::catalog::CatalogCommand;
use cep_messages::copy_policy::{NodePolicy, PolicyRevision, StoredDrain};
use cep_messages::log::Change;
use serde::{Deserialize, Serialize};

use crate::catalog::Catalog;

/// The limit of [`CopyPolicy::recent_revisions`]. A node that knows only an earlier one reveals no loss.
const MAX_RECENT_REVISION_COUNT: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CopyPolicy {
    /// The last drain or cancellation of each node. It outlasts the node's record.
    drain_revisions: BTreeMap<NodeId, PolicyRevision>,
    /// The last command that has set the target of each dataset that has one.
    target_revisions: Arc<BTreeMap<String, PolicyRevision>>,
    /// The last commands that have set or ended any target.
    recent_revisions: BTreeSet<PolicyRevision>,
    /// The last such command that a node knows, and that this log lacks.
    lost_revision: Option<PolicyRevision>,
}

/// The part of a [`Change`] that gets a revision.
pub(crate) enum PolicyChange {
    Drain(NodeId),
    Target { dataset: String, is_set: bool },
}

impl PolicyChange {
    pub(crate) fn from_change(change: &Change) -> Option<Self> {
        match change {
            &Change::Catalog(
                CatalogCommand::StartDrain(node) | CatalogCommand::CancelDrain(node),
            ) => Some(Self::Drain(node)),
            Change::Dataset {
                dataset, settings, ..
            } => Some(Self::Target {
                is_set: settings.copy_count?.is_some(),
                dataset: dataset.clone(),
            }),
            _ => None,
        }
    }
}

impl CopyPolicy {
    /// Returns what `node` should store. The policy that it has sent must have been merged.
    pub fn get_node_policy(&self, catalog: &Catalog, node: NodeId) -> NodePolicy {
        let revision = self.drain_revisions.get(&node).copied().unwrap_or(0);
        NodePolicy {
            drain: (catalog.get_drain(node)).map(|_| StoredDrain { node, revision }),
            target_revision: self.get_latest_revision(),
        }
    }

    /// Returns whether the policy that `node` has `stored` has a command that the log lacks.
    pub fn needs_merge(&self, catalog: &Catalog, node: NodeId, stored: &NodePolicy) -> bool {
        self.find_lost_drain(catalog, node, stored).is_some()
            || self.is_lost(stored.target_revision)
    }

    /// Returns whether the target of `dataset` was set after every known restore. `epoch_number` is the leader's.
    pub fn is_target_current(&self, dataset: &str, epoch_number: u64) -> bool {
        let revision = self.target_revisions.get(dataset).copied().unwrap_or(0);
        revision >> 64 >= epoch_number.into() && Some(revision) > self.lost_revision
    }

    /// Gives `change`, which has been applied, a revision of at least `min_revision`.
    pub(crate) fn record_change(&mut self, change: PolicyChange, min_revision: PolicyRevision) {
        let follow = |previous: PolicyRevision| min_revision.max(previous.saturating_add(1));
        match change {
            PolicyChange::Drain(node) => {
                let revision = self.drain_revisions.entry(node).or_default();
                *revision = follow(*revision);
            }
            PolicyChange::Target { dataset, is_set } => {
                let revision = follow(self.get_latest_revision());
                let revisions = Arc::make_mut(&mut self.target_revisions);
                match is_set {
                    true => revisions.insert(dataset, revision),
                    false => revisions.remove(&dataset),
                };
                self.recent_revisions.insert(revision);
                if self.recent_revisions.len() > MAX_RECENT_REVISION_COUNT {
                    self.recent_revisions.pop_first();
                }
            }
        }
    }

    /// Takes from the policy that `node` has `stored` what the log lacks.
    pub(crate) fn merge_node_policy(
        &mut self,
        catalog: &mut Catalog,
        log_index: u64,
        node: NodeId,
        stored: &NodePolicy,
    ) {
        if let Some(drain) = self.find_lost_drain(catalog, node, stored) {
            catalog.insert_drain(log_index, node);
            self.drain_revisions.insert(node, drain.revision);
        }
        if self.is_lost(stored.target_revision) {
            self.lost_revision = Some(stored.target_revision);
        }
    }

    /// Returns the `stored` drain, unless `node` is draining or a later command has cancelled it.
    fn find_lost_drain(
        &self,
        catalog: &Catalog,
        node: NodeId,
        stored: &NodePolicy,
    ) -> Option<StoredDrain> {
        let drain = stored.drain.filter(|_| catalog.get_drain(node).is_none())?;
        let is_cancelled = [node, drain.node].into_iter().any(|id| {
            catalog.get_drain(id).is_none() && self.drain_revisions.get(&id) > Some(&drain.revision)
        });
        (!is_cancelled).then_some(drain)
    }

    fn is_lost(&self, revision: PolicyRevision) -> bool {
        let recent = &self.recent_revisions;
        let is_dropped =
            recent.len() == MAX_RECENT_REVISION_COUNT && recent.first() > Some(&revision);
        revision > self.lost_revision.unwrap_or(0) && !recent.contains(&revision) && !is_dropped
    }

    fn get_latest_revision(&self) -> PolicyRevision {
        let latest = self.recent_revisions.last().copied();
        latest.max(self.lost_revision).unwrap_or(0)
    }
}
