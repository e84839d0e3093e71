//! The catalog as snapshots of format version 4 encode it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cep_layout::{Hash, NodeId, VersionId, VersionName};
use cep_messages::catalog::Removal;
use cep_messages::replication::DrainId;
use serde::Deserialize;

use super::{Catalog, OpenVersion, PinnedSegments, SealOrder, SealTable, SealedVersion};

#[derive(Deserialize)]
pub(crate) struct CatalogV4 {
    ids: BTreeMap<VersionName, VersionId>,
    open: BTreeMap<VersionId, Arc<OpenVersion>>,
    sealed: BTreeMap<VersionId, SealedVersion>,
    removed_digests: BTreeMap<VersionName, Hash>,
    recent_removals: VecDeque<u64>,
    generation: u64,
    pinned: BTreeMap<(VersionId, NodeId), PinnedSegments>,
    drains: BTreeMap<NodeId, DrainId>,
    removals: BTreeMap<VersionId, Removal>,
    seals: SealTable,
}

impl From<CatalogV4> for Catalog {
    fn from(catalog: CatalogV4) -> Self {
        Self {
            seal_order: SealOrder::from_unstamped(&catalog.sealed),
            ids: catalog.ids,
            open: catalog.open,
            sealed: catalog.sealed,
            removed_digests: catalog.removed_digests,
            recent_removals: catalog.recent_removals,
            generation: catalog.generation,
            pinned: catalog.pinned,
            drains: catalog.drains,
            removals: catalog.removals,
            seals: catalog.seals,
            ..Self::default()
        }
    }
}
