//! Seals the holders' parts through the real catalog, with a constant root in place of hashing.

use cep_core::catalog::{Assembly, Catalog, Inventory, SealedVersion};
use cep_layout::{Hash, MAX_MANIFEST_PIECE_BYTES, VersionId, VersionName};
use cep_messages::catalog::{CatalogCommand, SealOptions};
use cep_messages::encode;
use cep_messages::publication::TaskId;

use super::WorkloadError;

/// The index of the log entry that opens the version, which is also its ID and its revision.
const OPEN_INDEX: u64 = 1;
pub(super) const VERSION: VersionId = VersionId(OPEN_INDEX);
pub(super) const ROOT: Hash = [0; 32];

/// Returns the sealed version and the size of its log entries.
pub(super) fn seal_version(
    inventories: Vec<Inventory>,
) -> Result<(SealedVersion, u64), WorkloadError> {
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
    let (mut catalog, mut log_bytes) = (Catalog::default(), 0);
    for (log_index, command) in (OPEN_INDEX..).zip([open].into_iter().chain(chunks).chain([commit]))
    {
        log_bytes += encode(&command).len() as u64;
        catalog.apply(log_index, command)?;
    }
    Ok((catalog.require_sealed(version)?.clone(), log_bytes))
}
