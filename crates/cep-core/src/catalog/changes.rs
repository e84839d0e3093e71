//! The versions that the latest generations of the catalog have changed.
//!
//! The list is not in snapshots, and it is bounded. A reader that it does not reach back to examines
//! all versions instead.

use std::collections::BTreeSet;

use cep_layout::VersionId;

use super::Catalog;

/// The number of generations that are kept.
const MAX_CHANGE_COUNT: usize = 16_384;

impl Catalog {
    /// Returns a number that grows whenever a version is sealed, removed or given a replica.
    pub fn get_generation(&self) -> u64 {
        self.generation
    }

    /// Returns the versions that have changed since `generation` of this catalog, if they are known.
    pub fn list_changes_since(&self, generation: u64) -> Option<BTreeSet<VersionId>> {
        let count = usize::try_from(self.generation.checked_sub(generation)?).ok()?;
        let start = self.changes.0.len().checked_sub(count)?;
        Some(self.changes.0.range(start..).copied().collect())
    }

    pub(super) fn record_change(&mut self, version: VersionId) {
        if self.changes.0.len() == MAX_CHANGE_COUNT {
            self.changes.0.pop_front();
        }
        self.changes.0.push_back(version);
        self.generation += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_are_listed_completely_or_not_at_all() {
        let (mut catalog, last) = (Catalog::default(), MAX_CHANGE_COUNT as u64 + 1);
        (1..=last).for_each(|id| catalog.record_change(VersionId(id)));
        let list_ids = |ids: std::ops::RangeInclusive<u64>| Some(ids.map(VersionId).collect());
        assert_eq!(catalog.list_changes_since(0), None);
        assert_eq!(catalog.list_changes_since(1), list_ids(2..=last));
        assert_eq!(catalog.list_changes_since(last - 1), list_ids(last..=last));
        assert_eq!(catalog.list_changes_since(last + 1), None);

        let restored: Catalog = cep_messages::decode(&cep_messages::encode(&catalog)).unwrap();
        assert_eq!(restored.list_changes_since(last - 1), None);
        assert_eq!(restored.list_changes_since(last), Some(BTreeSet::new()));
    }
}
