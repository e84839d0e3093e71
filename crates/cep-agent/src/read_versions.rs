//! The versions that the agent's tasks have read.

use cep_layout::VersionId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// The limit of the versions that one check takes from [`ReadVersions`].
const MAX_READ_VERSION_COUNT: usize = 1024;

/// The catalog IDs of the direct reads since the last check, each with the ID of its chain. The cache
/// knows only the latter, which outlasts the removal of one version. The leader ends other requests.
#[derive(Default)]
pub(crate) struct ReadVersions(Mutex<FxHashMap<VersionId, VersionId>>);

impl ReadVersions {
    pub fn record_read(&self, catalog_id: VersionId, chain: VersionId) {
        let mut chains = self.0.lock();
        if chains.len() < MAX_READ_VERSION_COUNT {
            chains.insert(catalog_id, chain);
        }
    }

    pub fn take_chains(&self) -> FxHashMap<VersionId, VersionId> {
        std::mem::take(&mut *self.0.lock())
    }
}
