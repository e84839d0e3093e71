//! The grants that a node has learned of, and the datasets to which they apply.

use std::collections::BTreeMap;
use std::sync::Arc;

use cep_layout::{VersionId, VersionName};
use cep_messages::access::{
    AccessRules, Grant, GrantRevision, GrantTable, KnownGrant, NameSet, RuleRevisions,
};
use serde::Deserialize;

use super::index_file::{read_index, write_index};
use super::{HolderError, HolderStore, NodeDirectory};

const GRANTS_FILE: &str = "grants";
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
                revisions: RuleRevisions::from_revision(revision),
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
        let path = self.root().join(GRANTS_FILE);
        match read_index(&path) {
            Ok((LAYOUT_MARKER, table)) => Ok(table),
            Err(HolderError::Io(error)) if error.cause.kind() == std::io::ErrorKind::NotFound => {
                Ok(GrantTable::default())
            }
            _ => read_index::<StoredGrantsV1>(&path).map(GrantTable::from),
        }
    }

    /// Durably stores `table`.
    pub fn write_grants(&self, table: &GrantTable) -> Result<(), HolderError> {
        write_index(&self.root().join(GRANTS_FILE), &(LAYOUT_MARKER, table))
    }
}
