//! The versions that have one `NAME`.

use std::collections::BTreeMap;

use cep_layout::{VersionId, VersionName};
use cep_messages::removals::RemovalChecksums;

use super::Catalog;

/// Iterates over the values of the versions of `dataset`.
fn iter_dataset<'a, T>(
    versions: &'a BTreeMap<VersionName, T>,
    dataset: &'a str,
) -> impl Iterator<Item = &'a T> {
    // No version sorts before `0`.
    let first = format!("{dataset}@0").parse::<VersionName>();
    let following = first.into_iter().flat_map(|first| versions.range(first..));
    following.map_while(move |(name, value)| (name.get_dataset() == dataset).then_some(value))
}

impl Catalog {
    /// Returns whether `dataset` has an open version, or has ever had a sealed one.
    pub fn has_dataset(&self, dataset: &str) -> bool {
        iter_dataset(&self.ids, dataset).next().is_some()
            || iter_dataset(&self.removed_digests, dataset)
                .next()
                .is_some()
    }

    pub fn compute_removal_checksums(&self) -> RemovalChecksums {
        self.removed_digests.values().collect()
    }

    /// Returns the dataset of the layer or the chain that `version` names in any form.
    pub fn find_dataset(&self, version: VersionId) -> Option<&str> {
        let id = version.get_root();
        let find_root = || Some(&self.chains.members.get(&id)?[0].info);
        let info = self.sealed.get(&id).map(|it| &it.info).or_else(find_root)?;
        Some(info.name.get_dataset())
    }
}
