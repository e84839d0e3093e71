//! The identity of the cluster and the addresses of its replicas.
//!
//! The set of replica names never changes. A replacement takes over a name, possibly at a new
//! address, and recovers like a replica with an empty disk.

use std::collections::BTreeMap;

use cep_transport::SchedulerAddress;
use serde::{Deserialize, Serialize};

/// The address of a replica between the two entries of a move. It has no port, so no configuration
/// has it, and a connection to it fails without a name lookup.
pub(super) const UNASSIGNED_ADDRESS: &str = "unassigned";

/// A committed change to the [`ClusterMetadata`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum MetadataChange {
    /// Has no effect if the cluster already has an ID.
    SetClusterId(u64),
    MoveReplica {
        name: String,
        old_address: String,
        new_address: String,
    },
    /// Adopts the moves in the leader's metadata, which has those of a rebuild too.
    MergeAddresses(ClusterMetadata),
}

/// Committed facts that a replica needs before it has caught up with the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ClusterMetadata {
    /// Random, and committed by the first leader.
    pub cluster_id: Option<u64>,
    /// For each replica that has moved: all its addresses, the current one last.
    address_histories: BTreeMap<String, Vec<String>>,
}

impl ClusterMetadata {
    pub fn apply(&mut self, change: MetadataChange) {
        match change {
            MetadataChange::SetClusterId(id) => self.cluster_id = self.cluster_id.or(Some(id)),
            MetadataChange::MoveReplica {
                name,
                old_address,
                new_address,
            } => {
                let history = self.address_histories.entry(name).or_default();
                history.extend([old_address, new_address]);
                history.dedup();
            }
            MetadataChange::MergeAddresses(other) => {
                self.adopt_addresses(&other, |own, other| other.len() > own.len());
            }
        }
    }

    /// Returns this metadata with a move of replica `name` from `old_address` to `new_address`.
    pub fn plan_move(&self, name: &str, old_address: &str, new_address: &str) -> Self {
        let mut moved = self.clone();
        moved.apply(MetadataChange::MoveReplica {
            name: name.to_owned(),
            old_address: old_address.to_owned(),
            new_address: new_address.to_owned(),
        });
        moved
    }

    /// Adopts the cluster ID and the moves of this replica's own `applied` state.
    pub fn merge_applied(&mut self, applied: &ClusterMetadata) {
        self.cluster_id = applied.cluster_id.or(self.cluster_id);
        self.adopt_addresses(applied, |own, other| !own.starts_with(other));
    }

    /// Adopts the moves of `other` that continue those of this metadata.
    pub fn extend_addresses(&mut self, other: &ClusterMetadata) {
        self.adopt_addresses(other, |own, other| other.starts_with(own));
    }

    fn adopt_addresses(&mut self, other: &Self, is_newer: fn(&[String], &[String]) -> bool) {
        for (name, other_history) in &other.address_histories {
            if is_newer(self.get_addresses(name), other_history) {
                self.address_histories
                    .insert(name.clone(), other_history.clone());
            }
        }
    }

    /// Records the moves of `replica` that `known` has, and then one to its address.
    pub fn record_return(&mut self, known: &Self, replica: &SchedulerAddress) {
        let mut history = known.get_addresses(&replica.name).to_vec();
        history.push(replica.address.clone());
        history.dedup();
        self.extend_addresses(&Self {
            cluster_id: None,
            address_histories: [(replica.name.clone(), history)].into(),
        });
    }

    /// Drops the moves that `logged` lacks, except for returns to a `configured` address.
    pub fn retain_moves(&mut self, logged: &Self, configured: &[SchedulerAddress]) {
        let returned = Vec::from_iter(
            configured
                .iter()
                .filter(|replica| self.has_returned(replica)),
        );
        self.address_histories.retain(|name, history| {
            let is_return = returned.iter().any(|replica| replica.name == *name);
            if !is_return {
                let pairs = history.iter().zip(logged.get_addresses(name));
                history.truncate(pairs.take_while(|(own, other)| own == other).count());
            }
            !history.is_empty()
        });
    }

    pub fn has_moves(&self) -> bool {
        !self.address_histories.is_empty()
    }

    /// Returns whether this metadata has every move of `other`.
    pub fn contains_moves(&self, other: &Self) -> bool {
        let mut names = other.address_histories.keys();
        names.all(|name| self.contains_moves_of(name, other))
    }

    /// Like [`Self::contains_moves`], for the moves of replica `name`.
    pub fn contains_moves_of(&self, name: &str, other: &Self) -> bool {
        self.get_addresses(name)
            .starts_with(other.get_addresses(name))
    }

    /// Returns the number of addresses that replica `name` has had, or 0 if it has never moved.
    pub fn count_addresses(&self, name: &str) -> usize {
        self.get_addresses(name).len()
    }

    /// Returns whether `replica` was moved to its address after its first `address_count` ones, and away again.
    pub fn has_left_since(&self, replica: &SchedulerAddress, address_count: usize) -> bool {
        let addresses = self.get_addresses(&replica.name);
        // A move lists the retired address too, which follows no unassigned one.
        let mut moves = addresses.windows(2).skip(address_count.saturating_sub(1));
        addresses.last() != Some(&replica.address)
            && moves.any(|pair| pair[0] == UNASSIGNED_ADDRESS && pair[1] == replica.address)
    }

    /// Returns whether the last move of `replica` leads to its address, which it has had before.
    pub fn has_returned(&self, replica: &SchedulerAddress) -> bool {
        (self.get_addresses(&replica.name).split_last())
            .is_some_and(|(last, former)| *last == replica.address && former.contains(last))
    }

    /// Returns whether a move has retired the address of replica `name`, and has yet to assign one.
    pub fn is_unassigned(&self, name: &str) -> bool {
        (self.get_addresses(name).last()).is_some_and(|address| address == UNASSIGNED_ADDRESS)
    }

    fn get_addresses(&self, name: &str) -> &[String] {
        self.address_histories.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn clear_addresses(&mut self) {
        self.address_histories.clear();
    }

    /// Returns the address that has replaced `replica`, if there is one.
    pub fn find_successor(&self, replica: &SchedulerAddress) -> Option<String> {
        let address = self.resolve_address(&replica.name, &replica.address);
        (address != replica.address).then(|| address.to_owned())
    }

    /// Returns the address to which replica `name` has moved from `address`, or else `address`.
    pub fn resolve_address<'a>(&'a self, name: &str, address: &'a str) -> &'a str {
        self.address_histories
            .get(name)
            .filter(|history| history.iter().any(|known| known == address))
            .and_then(|history| history.last())
            .map_or(address, String::as_str)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_move(old_address: &str, new_address: &str) -> MetadataChange {
        MetadataChange::MoveReplica {
            name: "a".to_owned(),
            old_address: old_address.to_owned(),
            new_address: new_address.to_owned(),
        }
    }

    #[test]
    fn every_former_address_resolves_to_the_latest_and_others_are_unchanged() {
        let mut stale = ClusterMetadata::default();
        stale.apply(create_move("x:1", "y:1"));
        let mut current = stale.clone();
        current.apply(create_move("y:1", "z:1"));
        current.extend_addresses(&stale);
        stale.extend_addresses(&current);
        for metadata in [stale, current] {
            assert_eq!(metadata.resolve_address("a", "x:1"), "z:1");
            assert_eq!(metadata.resolve_address("a", "y:1"), "z:1");
            assert_eq!(metadata.resolve_address("a", "other:1"), "other:1");
            assert_eq!(metadata.resolve_address("b", "x:1"), "x:1");
        }
    }
}
