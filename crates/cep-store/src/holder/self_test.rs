//! Verifies a block as its receiver would. That is much cheaper than a check, which reads all stored
//! hashes of the segment.

use cep_layout::VersionId;
use cep_messages::pull::BlockRequest;
use cep_proof::{Anchors, Block, Tree};

use super::store::HolderStore;
use crate::BlockSource;

impl HolderStore {
    /// Returns whether the leaves that the node would serve of `block` fail their proof.
    pub fn has_invalid_proof(&self, version: VersionId, block: &BlockRequest) -> bool {
        let request = BlockRequest {
            anchors: Anchors::root(),
            ..block.clone()
        };
        let mut payload = Vec::new();
        let outcome = self.read_block(version, &request, &mut payload);
        let (layer, segment) = self.resolve_segment(version, block.segment);
        let (served, held) = (outcome.get_served(&request), self.get_version(layer));
        let copy = held
            .as_ref()
            .and_then(|held| held.iter_copies(segment).next());
        copy.filter(|_| !served.is_empty()).is_some_and(|copy| {
            let tree = Tree::new(&copy.bound.extent);
            Block::new(tree, &request.leaves, &request.anchors, served)
                .is_ok_and(|shape| shape.verify(&copy.bound.root, &payload, |_| None).is_err())
        })
    }
}
