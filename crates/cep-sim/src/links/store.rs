//! The leaves that a receiver holds, without their bytes.

use cep_layout::{RangeSet, RequestLayout, SegmentId, SegmentRecord};
use cep_messages::pull::BlockRequest;
use cep_proof::{Anchors, Block, Tree, get_leaf_bytes};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(super) struct Store {
    pub leaves: FxHashMap<SegmentId, RangeSet>,
}

impl Store {
    /// Adds `leaves`, and returns their selected bytes.
    pub fn add_leaves(
        &mut self,
        layout: &RequestLayout,
        segment: SegmentId,
        leaves: &RangeSet,
    ) -> u64 {
        let held = self.leaves.entry(segment).or_default();
        leaves.iter().for_each(|run| held.insert(run));
        count_selected_bytes(layout, segment, leaves)
    }

    pub fn create_request(&self, segment: SegmentId, leaves: RangeSet) -> BlockRequest {
        let held = self.leaves.get(&segment);
        BlockRequest {
            anchors: held.map_or_else(Anchors::root, |held| Anchors::select(&leaves, held)),
            segment,
            leaves,
        }
    }

    /// Returns the leaves of `block` that are held.
    pub fn intersect_block(&self, block: &BlockRequest) -> RangeSet {
        let held = self.leaves.get(&block.segment).into_iter();
        held.flat_map(|held| block.leaves.iter().flat_map(|run| held.iter_within(run)))
            .collect()
    }
}

pub(super) fn count_selected_bytes(
    layout: &RequestLayout,
    segment: SegmentId,
    leaves: &RangeSet,
) -> u64 {
    let extent = layout.get_selected_extent(segment);
    let runs = leaves.iter();
    runs.map(|run| extent.count_bytes(get_leaf_bytes(run)))
        .sum()
}

/// Returns the size of the leaves `served` of `block` with their proof.
pub(super) fn count_payload_bytes(
    segment: &SegmentRecord,
    block: &BlockRequest,
    served: &RangeSet,
) -> u64 {
    let tree = Tree::new(&segment.extent);
    let block = Block::new(tree, &block.leaves, &block.anchors, served);
    block.expect("a pull is valid").count_payload_bytes() as u64
}
