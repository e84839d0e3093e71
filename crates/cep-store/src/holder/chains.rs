//! Finds the layer of a segment that a reader names by its chain.
//!
//! A node stores each layer like a version, under the layer's own IDs. A restored catalog can give the
//! segment IDs of a lost layer to a new one. The node then orphans the lost layer, which returns if the
//! catalog has it again.

use cep_layout::{SegmentId, VersionId, VersionInfo};
use cep_messages::publication::ChainEnd;
use cep_messages::pull::Absence;

use super::store::HolderStore;

impl HolderStore {
    /// Converts the IDs of a pull to those under which the node stores the segment. The result converts
    /// to itself.
    pub(super) fn resolve_segment(
        &self,
        version: VersionId,
        segment: SegmentId,
    ) -> (VersionId, SegmentId) {
        match self.layers.read().find_last(version.get_root(), segment) {
            Some(layer) if segment < layer.segments.end => {
                (layer.id, segment - layer.segments.start)
            }
            _ => (version.get_root(), segment),
        }
    }

    /// Returns the IDs under which the node may store segments of the `version` of a pull.
    pub(super) fn list_chain_layers(&self, version: VersionId) -> Vec<VersionId> {
        let (root, layers) = (version.get_root(), self.layers.read());
        std::iter::once(root)
            .chain(layers.iter_chain(root).map(|layer| layer.id))
            .collect()
    }

    /// Returns the base-2 logarithm of the cell size for the `version` of a pull, if the node serves it.
    pub fn get_cell_shift(&self, version: VersionId) -> Option<u32> {
        let root = version.get_root();
        let root_shift = (self.get_version(root).map(|held| held.info.cell_shift))
            .or_else(|| Some(self.layers.read().iter_chain(root).next()?.root_cell_shift))?;
        Some(version.get_cell_shift().unwrap_or(root_shift))
    }

    /// Directs the pulls of its segments to `layer`, which the catalog has, if the node serves it.
    pub fn confirm_layer(&self, layer: &VersionInfo) {
        if self
            .get_version(layer.id)
            .is_some_and(|held| held.info == *layer)
        {
            self.layers.write().insert(layer);
        }
    }

    /// Excludes from the unready segments of the open child `version` those before `end`, which other
    /// seals have taken. Without `end`, the catalog has lost that version, so none is unready.
    pub fn update_chain_end(&self, version: VersionId, end: Option<ChainEnd>) {
        if let Some(known) = self.open_children.lock().get_mut(&version) {
            known.segment_count = end.map_or(SegmentId::MAX, |end| end.segment_count);
        }
    }

    /// Returns the first segment of the `version` of a pull that may be in a publication which the node has yet to bind.
    /// Call it before looking a segment up: a binding adds its segments before it changes the result.
    pub(super) fn find_unready_segment(&self, version: VersionId) -> Option<SegmentId> {
        let (root, unbound) = (version.get_root(), self.unbound_versions.lock());
        if unbound.contains(&root) {
            return Some(0);
        }
        let children = self.open_children.lock();
        let ends = children
            .iter()
            .filter(|(id, end)| end.chain == root && unbound.contains(id));
        ends.map(|(_, ChainEnd { segment_count, .. })| *segment_count)
            .min()
    }

    /// Returns why the node lacks `segment`. Call it before looking the segment up.
    pub(super) fn get_unheld_reason(&self, version: VersionId, segment: SegmentId) -> Absence {
        match self.find_unready_segment(version) {
            Some(first) if segment >= first => Absence::Unready,
            _ => Absence::NotHeld,
        }
    }
}
