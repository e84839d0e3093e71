//! Seals the holders' parts through the real catalog, with a constant root in place of hashing.

use cep_core::catalog::{Assembly, Inventory, SealedVersion};
use cep_core::state::ClusterState;
use cep_layout::{Hash, MAX_MANIFEST_PIECE_BYTES, VersionId, VersionName};
use cep_messages::catalog::{CatalogCommand, SealOptions};
use cep_messages::encode;
use cep_messages::log::Command;
use cep_messages::publication::TaskId;

use super::WorkloadError;

/// The first version of a log. A version's ID and revision are the index of the entry that opens it.
pub(super) const VERSION: VersionId = VersionId(1);
pub(super) const ROOT: Hash = [0; 32];

/// A replicated state, and the number and the size of the log entries that have built it.
#[derive(Clone, Default)]
pub struct Log {
    pub(super) state: ClusterState,
    pub(super) last_index: u64,
    pub(super) byte_count: u64,
}

impl Log {
    /// Appends the entries that seal `inventories` as the version `name`.
    pub fn seal_version(
        &mut self,
        name: VersionName,
        inventories: Vec<Inventory>,
    ) -> Result<SealedVersion, WorkloadError> {
        let assembly = Assembly::new(inventories, SealOptions::default())?;
        let answers: Vec<_> = assembly
            .iter_queries()
            .map(|(_, queries)| vec![ROOT; queries.len()])
            .collect();
        let content = assembly.finish(&answers)?;
        let (digest, encoding) = (content.manifest.digest(), encode(&content));
        drop(content);

        let (version, attempt) = (VersionId(self.last_index + 1), TaskId::default());
        let chunks = (0..)
            .zip(encoding.chunks(MAX_MANIFEST_PIECE_BYTES))
            .map(|(index, bytes)| CatalogCommand::AddManifestChunk {
                version,
                attempt,
                index,
                bytes: bytes.to_vec(),
            });
        let commit = CatalogCommand::CommitSeal {
            version,
            attempt,
            revision: version.0,
            digest,
        };
        let open = CatalogCommand::Open { name };
        for command in [open].into_iter().chain(chunks).chain([commit]) {
            self.last_index += 1;
            self.byte_count += encode(&command).len() as u64;
            (self.state).apply(self.last_index, Command::Catalog(command))?;
        }
        Ok(self.state.catalog.require_sealed(version)?.clone())
    }
}
