//! The table of the layers of each chain that a node holds.

use std::collections::BTreeMap;
use std::ops::Range;

use cep_layout::{Lineage, SegmentId, VersionId, VersionInfo};

/// The file with the [`ChainEnd`](cep_messages::publication::ChainEnd) of an open child.
pub(super) const CHAIN_FILE_NAME: &str = "chain";

/// The node's layers, other than roots.
#[derive(Default)]
pub(super) struct LayerTable {
    /// By their chains and first segments. They do not overlap.
    served: BTreeMap<(VersionId, SegmentId), HeldLayer>,
    /// The chain and the segments of each layer that an overlapping one has displaced.
    displaced: BTreeMap<VersionId, (VersionId, Range<SegmentId>)>,
}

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
                let HeldLayer { id, segments, .. } = other.clone();
                self.served.remove(&(chain, segments.start));
                self.displaced.insert(id, (chain, segments));
            }
            self.displaced.remove(&info.id);
            let (id, segments) = (info.id, segments.clone());
            self.served.insert(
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
        self.displaced.remove(&info.id);
        if let Lineage::Layer {
            chain,
            ref segments,
            ..
        } = info.lineage
            && (self.find_last(chain, segments.start)).is_some_and(|layer| layer.id == info.id)
        {
            self.served.remove(&(chain, segments.start));
        }
    }

    /// Returns the layers of `chain` that have any of `segments`.
    pub fn list_overlapping(&self, chain: VersionId, segments: Range<SegmentId>) -> Vec<VersionId> {
        let overlaps = |other: &Range<SegmentId>| {
            other.start.max(segments.start) < other.end.min(segments.end)
        };
        let served = self.served.range((chain, 0)..(chain, segments.end)).rev();
        let served = (served.map(|(_, layer)| layer)).take_while(|layer| overlaps(&layer.segments));
        let displaced =
            (self.displaced.iter()).filter(|(_, other)| other.0 == chain && overlaps(&other.1));
        served
            .map(|layer| layer.id)
            .chain(displaced.map(|(&id, _)| id))
            .collect()
    }

    pub fn iter_chain(&self, chain: VersionId) -> impl Iterator<Item = &HeldLayer> {
        let layers = self.served.range((chain, 0)..=(chain, SegmentId::MAX));
        layers.map(|(_, layer)| layer)
    }

    /// Returns the last layer of `chain` that starts at or before `segment`.
    pub(super) fn find_last(&self, chain: VersionId, segment: SegmentId) -> Option<&HeldLayer> {
        let (key, layer) = self.served.range(..=(chain, segment)).next_back()?;
        (key.0 == chain).then_some(layer)
    }
}
