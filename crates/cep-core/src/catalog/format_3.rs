//! The catalog as snapshots of format version 3 encode it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cep_layout::{Hash, NodeId, VersionId, VersionName};
use cep_messages::catalog::Removal;
use cep_messages::publication::{PartNumber, PublicationId, TaskId};
use cep_messages::replication::DrainId;
use serde::Deserialize;

use super::{
    Catalog, NodeRuns, OpenVersion, PinnedSegments, PublicationRun, SealOrder, SealedVersion,
};

#[derive(Deserialize)]
pub(crate) struct CatalogV3 {
    ids: BTreeMap<VersionName, VersionId>,
    open: BTreeMap<VersionId, OpenVersionV3>,
    sealed: BTreeMap<VersionId, SealedVersion>,
    removed_digests: BTreeMap<VersionName, Hash>,
    recent_removals: VecDeque<u64>,
    generation: u64,
    pinned: BTreeMap<(VersionId, NodeId), PinnedSegments>,
    drains: BTreeMap<NodeId, DrainId>,
    removals: BTreeMap<VersionId, Removal>,
}

impl From<CatalogV3> for Catalog {
    fn from(catalog: CatalogV3) -> Self {
        Self {
            ids: catalog.ids,
            open: (catalog.open.into_iter())
                .map(|(id, open)| (id, Arc::new(open.into())))
                .collect(),
            seal_order: SealOrder::from_unstamped(&catalog.sealed),
            sealed: catalog.sealed,
            removed_digests: catalog.removed_digests,
            recent_removals: catalog.recent_removals,
            generation: catalog.generation,
            pinned: catalog.pinned,
            drains: catalog.drains,
            removals: catalog.removals,
            ..Self::default()
        }
    }
}

/// The ID, the number, and whether the run was adopted.
type PublicationRunV3 = (PublicationId, Option<PartNumber>, bool);

#[derive(Deserialize)]
struct OpenVersionV3 {
    name: VersionName,
    revision: u64,
    runs: BTreeMap<NodeId, BTreeMap<String, Vec<PublicationRunV3>>>,
    part_count: Option<u32>,
    attempt: TaskId,
    chunks: BTreeMap<u32, Arc<[u8]>>,
}

impl From<OpenVersionV3> for OpenVersion {
    fn from(stored: OpenVersionV3) -> Self {
        let convert_run = |(id, part, is_adopted)| PublicationRun {
            id,
            part,
            is_adopted,
            log_index: 0,
            layout: None,
        };
        let mut open = Self::new(stored.name, stored.revision);
        for (node, sources) in stored.runs {
            let sources = (sources.into_iter())
                .map(|(source, runs)| (source, runs.into_iter().map(convert_run).collect()));
            open.runs
                .insert(node, Arc::new(NodeRuns(sources.collect())));
        }
        open.part_count = stored.part_count;
        (open.attempt, open.chunks) = (stored.attempt, stored.chunks);
        open
    }
}
