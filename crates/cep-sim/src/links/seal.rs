//! Seals the holders' parts through the real catalog, with a constant root in place of hashing.

use cep_core::catalog::{Assembly, Inventory};
use cep_core::state::ClusterState;
use cep_layout::{Hash, MAX_MANIFEST_PIECE_BYTES, VersionId, VersionName};
use cep_messages::catalog::{CatalogCommand, SealOptions};
use cep_messages::encode;
use cep_messages::log::Command;
use cep_messages::publication::TaskId;

use super::WorkloadError;

/// The index of the log entry that opens the version, which is also its ID and its revision.
const OPEN_INDEX: u64 = 1;
pub(super) const VERSION: VersionId = VersionId(OPEN_INDEX);
pub(super) const ROOT: Hash = [0; 32];

/// Returns the state with the sealed version, and the number and the size of its log entries.
pub(super) fn seal_version(
    inventories: Vec<Inventory>,
) -> Result<(ClusterState, u64, u64), WorkloadError> {
    let assembly = Assembly::new(inventories, SealOptions::default())?;
    let answers: Vec<_> = assembly
        .iter_queries()
        .map(|(_, queries)| vec![ROOT; queries.len()])
        .collect();
    let content = assembly.finish(&answers)?;
    let (digest, encoding) = (content.manifest.digest(), encode(&content));
    drop(content);

    let (version, attempt) = (VERSION, TaskId::default());
    let open = CatalogCommand::Open {
        name: "ocean@v1".parse::<VersionName>()?,
    };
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
        revision: OPEN_INDEX,
        digest,
    };
    let (mut state, mut log_index, mut log_bytes) = (ClusterState::default(), OPEN_INDEX - 1, 0);
    for command in [open].into_iter().chain(chunks).chain([commit]) {
        log_index += 1;
        log_bytes += encode(&command).len() as u64;
        state.apply(log_index, Command::Catalog(command))?;
    }
    Ok((state, log_index, log_bytes))
}
