//! The catalog as snapshots of format version 1 encode it: without numbered parts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cep_layout::{Hash, NodeId, VersionId, VersionName};
use cep_messages::publication::{PublicationId, TaskId};
use serde::Deserialize;

use super::{Catalog, NodeRuns, OpenVersion, PublicationRun, SealOrder, SealedVersion};

#[derive(Deserialize)]
pub(crate) struct CatalogV1 {
    ids: BTreeMap<VersionName, VersionId>,
    open: BTreeMap<VersionId, OpenVersionV1>,
    sealed: BTreeMap<VersionId, SealedVersion>,
    removed_digests: BTreeMap<VersionName, Hash>,
    recent_removals: VecDeque<u64>,
    generation: u64,
}

#[derive(Deserialize)]
struct OpenVersionV1 {
    name: VersionName,
    revision: u64,
    publications: BTreeMap<NodeId, BTreeMap<String, PublicationId>>,
    attempt: TaskId,
    chunks: BTreeMap<u32, Arc<[u8]>>,
}

impl From<CatalogV1> for Catalog {
    fn from(catalog: CatalogV1) -> Self {
        let open = catalog.open.into_iter();
        Self {
            ids: catalog.ids,
            open: open.map(|(id, open)| (id, Arc::new(open.into()))).collect(),
            seal_order: SealOrder::from_unstamped(&catalog.sealed),
            sealed: catalog.sealed,
            removed_digests: catalog.removed_digests,
            recent_removals: catalog.recent_removals,
            generation: catalog.generation,
            ..Self::default()
        }
    }
}

impl From<OpenVersionV1> for OpenVersion {
    fn from(stored: OpenVersionV1) -> Self {
        let mut open = Self::new(stored.name, stored.revision);
        for (node, sources) in stored.publications {
            let convert = |(source, id)| (source, vec![PublicationRun::new_adopted(id, None)]);
            let sources = sources.into_iter().map(convert).collect();
            open.runs.insert(node, Arc::new(NodeRuns(sources)));
        }
        (open.attempt, open.chunks) = (stored.attempt, stored.chunks);
        open
    }
}
