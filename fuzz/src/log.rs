//! The commands of the replicated log, and the snapshots of its state.

use std::sync::Arc;

use cep_core::catalog::SealedContent;
use cep_core::state::ClusterState;
use cep_layout::{NodeId, PlacementBuilder, VersionId, VersionName};
use cep_messages::catalog::{CatalogCommand, Parent};
use cep_messages::log::Command;
use cep_messages::publication::TaskId;
use cep_messages::{decode, encode};

use crate::manifest::{build_manifest, create_files};

const ATTEMPT: TaskId = TaskId {
    term: 1,
    sequence: 0,
};

/// A replica that restores a snapshot before each command gets the results and the state of one that
/// never does. The commands in `input` follow those that seal a version and open its child.
pub fn check_log(input: &[u8]) {
    let Ok(commands) = postcard::from_bytes::<Vec<Command>>(input) else {
        return;
    };
    let (mut state, mut restored) = (ClusterState::default(), ClusterState::default());
    let prefix = list_first_commands().map(Command::Catalog);
    let prefix_length = prefix.len() as u64;
    for (index, command) in (1..).zip(prefix.into_iter().chain(commands)) {
        restored = decode(&encode(&restored)).unwrap();
        let result = state.apply(index, command.clone());
        assert!(result.is_ok() || index > prefix_length, "{result:?}");
        assert_eq!(encode(&restored.apply(index, command)), encode(&result));
    }
    assert_eq!(encode(&restored), encode(&state));
    let list_versions = |state: &ClusterState| encode(&state.catalog.list_versions(None));
    assert_eq!(list_versions(&restored), list_versions(&state));
}

fn list_first_commands() -> [CatalogCommand; 4] {
    let manifest = build_manifest(&create_files([("a", 1000), ("b/c", 40_000)])).unwrap();
    let mut placement = PlacementBuilder::default();
    (0..2).for_each(|node| placement.add_segment([NodeId(node)]));
    let (digest, version, attempt) = (manifest.digest(), VersionId(1), ATTEMPT);
    let bytes = encode(&SealedContent {
        manifest: Arc::new(manifest),
        placement: Arc::new(placement.finish()),
    });
    let name: VersionName = "a@1".parse().unwrap();
    [
        CatalogCommand::Open { name: name.clone() },
        CatalogCommand::AddManifestChunk {
            version,
            attempt,
            index: 0,
            bytes,
        },
        CatalogCommand::CommitSeal {
            version,
            attempt,
            revision: 1,
            digest,
        },
        CatalogCommand::OpenChild {
            name: "a@2".parse().unwrap(),
            nonce: [0; 3],
            parent: Parent {
                name,
                removed_paths: vec!["b".to_owned()],
            },
            publication: None,
        },
    ]
}
