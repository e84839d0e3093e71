//! The segments that nodes have copied for `--appendable`. A later replica of them must be a copy too,
//! because its files may be those that the append rewrites.

use std::collections::BTreeMap;
use std::sync::Arc;

use cep_layout::{RangeSet, VersionId};
use cep_messages::session::CallError;

use super::Catalog;

impl Catalog {
    /// Returns the preserved segments of each layer in the chain of `version`.
    pub fn list_preserved_segments(&self, version: VersionId) -> BTreeMap<VersionId, RangeSet> {
        let layers = match self.find_chain(version) {
            Some((chain, index)) => (0..=index).map(|it| chain.get_layer_id(it)).collect(),
            None => vec![version],
        };
        let find_segments = |id| Some((id, RangeSet::clone(self.preserved.get(&id)?)));
        layers.into_iter().filter_map(find_segments).collect()
    }

    /// Returns those `segments` of `layer` that are not recorded as preserved.
    pub fn subtract_preserved(&self, layer: VersionId, segments: &RangeSet) -> RangeSet {
        let recorded = self.preserved.get(&layer);
        recorded.map_or_else(|| segments.clone(), |recorded| segments.subtract(recorded))
    }

    pub(super) fn record_preserved_segments(
        &mut self,
        layer: VersionId,
        segments: &RangeSet,
    ) -> Result<(), CallError> {
        let segments = segments.intersect(&self.require_sealed(layer)?.list_all_segments());
        let recorded = self.preserved.entry(layer).or_default();
        *recorded = Arc::new(recorded.union(&segments));
        Ok(())
    }
}
