//! The grants that a node has learned of, and the datasets to which they apply.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use cep_layout::{VersionId, VersionName};
use cep_messages::access::{
    AccessRules, Grant, GrantRevision, GrantTable, KnownGrant, NameSet, RuleRevisions,
};
use serde::Deserialize;

use super::index_file::{read_index, write_index};
use super::{HolderError, HolderStore, NodeDirectory};

/// The second is a copy, so that the loss of one file does not pass for a cluster without rules.
const GRANTS_FILES: [&str; 2] = ["grants", "grants.mirror"];
/// Starts the file, where its first layout has a revision.
const LAYOUT_MARKER: GrantRevision = GrantRevision::MAX;

/// The first layout, which had a table of version IDs.
#[derive(Deserialize)]
struct StoredGrantsV1 {
    /// A revision, an encoded table, a certificate and a signature.
    _signed_table: (GrantRevision, Vec<u8>, Vec<u8>, Vec<u8>),
    _revision: GrantRevision,
    /// For each dataset with a list, the names that read it, with those of its managers.
    grants: Vec<(String, NameSet, GrantRevision)>,
    _versions: BTreeMap<VersionId, u32>,
    public_datasets: BTreeMap<String, GrantRevision>,
}

impl From<StoredGrantsV1> for GrantTable {
    /// A scheduler's grant with the same revision replaces each of the results, which have no signature.
    fn from(stored: StoredGrantsV1) -> Self {
        let restricted = (stored.grants.into_iter()).map(|(name, list, it)| (name, Some(list), it));
        let public = (stored.public_datasets.into_iter()).map(|(name, it)| (name, None, it));
        let convert = |(dataset, readers, revision)| {
            let rules = AccessRules {
                readers,
                ..AccessRules::default()
            };
            let merged = Grant {
                dataset,
                rules,
                // The list includes the managers, so the other fields are unknown.
                revisions: RuleRevisions {
                    readers: revision,
                    ..RuleRevisions::default()
                },
            };
            let sources = Vec::new();
            Arc::new(KnownGrant { merged, sources })
        };
        restricted.chain(public).map(convert).collect()
    }
}

impl HolderStore {
    /// Returns a name in the dataset whose bytes the node has under the `version` of a pull. The layers of
    /// a chain have one dataset.
    pub fn find_version_name(&self, version: VersionId) -> Option<VersionName> {
        let root = version.get_root();
        let find_layer = || Some(self.layers.read().iter_chain(root).next()?.id);
        let held = (self.get_version(root)).or_else(|| self.get_version(find_layer()?))?;
        Some(held.info.name.clone())
    }
}

impl NodeDirectory {
    /// Returns the argument of [`Self::write_grants`], or an empty table if the node has never stored one.
    pub fn read_grants(&self) -> Result<GrantTable, HolderError> {
        let [path, mirror] = GRANTS_FILES.map(|name| self.root().join(name));
        match read_table(&path) {
            Ok(Some(table)) => Ok(table),
            first => match read_table(&mirror) {
                Ok(Some(table)) => Ok(table),
                second => first.and(second).map(|_| GrantTable::default()),
            },
        }
    }

    /// Returns whether both files have `table`, or it is empty.
    pub fn has_stored_grants(&self, table: &GrantTable) -> bool {
        let read = |name| read_table(&self.root().join(name)).map(Option::unwrap_or_default);
        (GRANTS_FILES.into_iter()).all(|name| read(name).is_ok_and(|stored| stored == *table))
    }

    /// Durably stores `table`.
    pub fn write_grants(&self, table: &GrantTable) -> Result<(), HolderError> {
        let write = |name| write_index(&self.root().join(name), &(LAYOUT_MARKER, table));
        GRANTS_FILES.into_iter().try_for_each(write)
    }
}

/// Returns `None` if there is no file at `path`.
fn read_table(path: &Path) -> Result<Option<GrantTable>, HolderError> {
    match read_index(path) {
        Ok((LAYOUT_MARKER, table)) => Ok(Some(table)),
        Err(HolderError::Io(error)) if error.cause.kind() == ErrorKind::NotFound => Ok(None),
        _ => read_index::<StoredGrantsV1>(path).map(|stored| Some(stored.into())),
    }
}
