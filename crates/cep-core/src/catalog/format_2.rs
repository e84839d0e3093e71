//! The catalog as snapshots of format version 2 encode it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cep_layout::{Hash, NodeId, VersionId, VersionName};
use cep_messages::publication::{PartNumber, PublicationId, TaskId};
use cep_messages::replication::DrainId;
use serde::Deserialize;

use super::{
    Catalog, NodeRuns, OpenVersion, PinnedSegments, PublicationRun, SealOrder, SealedVersion,
};

#[derive(Deserialize)]
pub(crate) struct CatalogV2 {
    ids: BTreeMap<VersionName, VersionId>,
    open: BTreeMap<VersionId, OpenVersionV2>,
    sealed: BTreeMap<VersionId, SealedVersion>,
    removed_digests: BTreeMap<VersionName, Hash>,
    recent_removals: VecDeque<u64>,
    generation: u64,
    pinned: BTreeMap<(VersionId, NodeId), PinnedSegments>,
    drains: BTreeMap<NodeId, DrainId>,
}

#[derive(Deserialize)]
struct OpenVersionV2 {
    name: VersionName,
    revision: u64,
    publications: BTreeMap<NodeId, BTreeMap<String, (PublicationId, Option<PartNumber>)>>,
    part_count: Option<u32>,
    attempt: TaskId,
    chunks: BTreeMap<u32, Arc<[u8]>>,
}

impl From<CatalogV2> for Catalog {
    fn from(catalog: CatalogV2) -> Self {
        Self {
            ids: catalog.ids,
            open: catalog
                .open
                .into_iter()
                .map(|(id, open)| (id, Arc::new(open.into())))
                .collect(),
            seal_order: SealOrder::from_unstamped(&catalog.sealed),
            sealed: catalog.sealed,
            removed_digests: catalog.removed_digests,
            recent_removals: catalog.recent_removals,
            generation: catalog.generation,
            pinned: catalog.pinned,
            drains: catalog.drains,
            ..Self::default()
        }
    }
}

impl From<OpenVersionV2> for OpenVersion {
    fn from(stored: OpenVersionV2) -> Self {
        let mut open = Self::new(stored.name, stored.revision);
        for (node, sources) in stored.publications {
            let convert =
                |(source, (id, part))| (source, vec![PublicationRun::new_adopted(id, part)]);
            let sources = sources.into_iter().map(convert).collect();
            open.runs.insert(node, Arc::new(NodeRuns(sources)));
        }
        open.part_count = stored.part_count;
        (open.attempt, open.chunks) = (stored.attempt, stored.chunks);
        open
    }
}
