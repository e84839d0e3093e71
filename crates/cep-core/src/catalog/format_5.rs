//! The catalog as snapshots of format version 5 encode it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cep_layout::{Hash, NodeId, VersionId, VersionName};
use cep_messages::catalog::Removal;
use cep_messages::replication::DrainId;
use serde::{Deserialize, Deserializer};

use super::{
    Catalog, ChainTable, OpenVersion, PinnedSegments, RepairState, SealOrder, SealTable,
    SealedVersion,
};

#[derive(Deserialize)]
struct CatalogV5 {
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
    seal_order: SealOrder,
    chains: ChainTable,
    repair: RepairState,
}

/// Decodes a catalog of format version 5.
pub(crate) fn deserialize_catalog<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Catalog, D::Error> {
    let catalog = CatalogV5::deserialize(deserializer)?;
    let mut catalog = Catalog {
        seal_order: catalog.seal_order,
        chains: catalog.chains,
        repair: catalog.repair,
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
        ..Catalog::default()
    };
    catalog.derive_chains().map_err(serde::de::Error::custom)?;
    Ok(catalog)
}
