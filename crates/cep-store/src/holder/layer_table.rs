//! The table of the layers of each chain that a node holds.

use std::collections::BTreeMap;
use std::ops::Range;

use cep_layout::{Lineage, SegmentId, VersionId, VersionInfo};

/// The file with the [`ChainEnd`](cep_messages::publication::ChainEnd) of an open child.
pub(super) const CHAIN_FILE_NAME: &str = "chain";

/// The node's layers, other than roots, by their chains and first segments. They do not overlap.
#[derive(Default)]
pub(super) struct LayerTable(BTreeMap<(VersionId, SegmentId), HeldLayer>);

#[derive(Clone)]
pub(super) struct HeldLayer {
    pub id: VersionId,
    pub segments: Range<SegmentId>,
    pub(super) root_cell_shift: u32,
}

impl LayerTable {
    /// Adds `info` if it is a layer, in place of those that overlap it.
    pub fn insert(&mut self, info: &VersionInfo) {
        if let Lineage::Layer {
            chain,
            root_cell_shift,
            ref segments,
        } = info.lineage
            && !segments.is_empty()
        {
            while let Some(other) = self.find_last(chain, segments.end - 1)
                && other.segments.end > segments.start
            {
                self.0.remove(&(chain, other.segments.start));
            }
            let (id, segments) = (info.id, segments.clone());
            (self.0).insert(
                (chain, segments.start),
                HeldLayer {
                    id,
                    segments,
                    root_cell_shift,
                },
            );
        }
    }

    pub fn remove(&mut self, info: &VersionInfo) {
        if let Lineage::Layer {
            chain,
            ref segments,
            ..
        } = info.lineage
            && (self.find_last(chain, segments.start)).is_some_and(|layer| layer.id == info.id)
        {
            self.0.remove(&(chain, segments.start));
        }
    }

    pub fn iter_chain(&self, chain: VersionId) -> impl Iterator<Item = &HeldLayer> {
        let layers = self.0.range((chain, 0)..=(chain, SegmentId::MAX));
        layers.map(|(_, layer)| layer)
    }

    /// Returns the last layer of `chain` that starts at or before `segment`.
    pub(super) fn find_last(&self, chain: VersionId, segment: SegmentId) -> Option<&HeldLayer> {
        let (key, layer) = self.0.range(..=(chain, segment)).next_back()?;
        (key.0 == chain).then_some(layer)
    }
}
