//! The key under which the cache has the blocks of a version.

use cep_layout::{VersionId, VersionInfo, VersionName};

/// The ID of a pull, with the dataset that a task has stated for it. The agent checks the task's right to
/// that dataset, so a task that states a false one finds none of the blocks that others have stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct VersionKey {
    pub id: VersionId,
    dataset_hash: [u8; 16],
}

impl VersionKey {
    pub fn new(id: VersionId, name: &VersionName) -> Self {
        let hash = blake3::hash(name.get_dataset().as_bytes());
        let dataset_hash = *hash.as_bytes().first_chunk().expect("it has 32 bytes");
        Self { id, dataset_hash }
    }
}

impl From<&VersionInfo> for VersionKey {
    fn from(version: &VersionInfo) -> Self {
        Self::new(version.id, &version.name)
    }
}
