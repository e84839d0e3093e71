//! The table of the versions that the planner has loaded.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Manifest, Placement, RangeSet, VersionId};
use cep_messages::dispatch::Holdings;
use cep_messages::holdings_table::HoldingsTable;

use crate::catalog::SharedChain;

#[derive(Default)]
pub(super) struct Versions {
    /// The generation of the catalog at the last synchronization.
    pub(super) generation: Option<u64>,
    pub(super) layers: BTreeMap<VersionId, Layer>,
    /// What the planner can load, by the IDs that readers use.
    pub(super) sealed: BTreeMap<VersionId, (Arc<Manifest>, Arc<Placement>)>,
    /// Those of `sealed` that are chains.
    pub(super) chains: BTreeMap<VersionId, SharedChain>,
    /// The versions that the planner has, each with the number of its receivers' sessions.
    pub(super) loaded: BTreeMap<VersionId, usize>,
    /// The loaded versions without receivers, each with the time at which its last one left.
    pub(super) idle: VecDeque<(Duration, VersionId)>,
}

pub(super) struct Layer {
    pub(super) placement: Arc<Placement>,
    /// The root of its chain, or its own ID.
    pub(super) root: VersionId,
    pub(super) has_view: bool,
}

impl Versions {
    /// Returns what `table` announces of `version`, in the planner's IDs.
    pub(super) fn find_holdings(
        &self,
        table: &HoldingsTable,
        version: VersionId,
    ) -> Option<Holdings> {
        let Some(chain) = self.chains.get(&version) else {
            return table.get(version);
        };
        let (files, mut combined) = (chain.get_all_files(version)?, None);
        for layer in 0..files.layer_count() {
            let Some(holdings) = table.get(chain.get_layer_id(layer)) else {
                continue;
            };
            let combined = combined.get_or_insert_with(|| Holdings::new(version, RangeSet::new()));
            let ids = chain.tables.get_layer_segments(layer);
            let segments = holdings.segments.clip(0..ids.len() as u64);
            combined.segments.push_shifted(&segments, ids.start.into());
            (combined.damaged_cells)
                .push_shifted(&files.convert_cells(layer, &holdings.damaged_cells), 0);
        }
        combined
    }

    pub(super) fn is_synchronized(&self) -> bool {
        self.generation.is_some()
    }
}
