//! The worker's store as a [`BlockStore`].

use std::sync::Arc;

use cep_layout::{RangeSet, RequestLayout, SegmentId};
use cep_messages::pull::BlockRequest;
use cep_proof::Anchors;

use super::{WorkerStore, WriteError};
use crate::source::{BlockStore, ReceivedBlock, WrittenBlocks};

impl BlockStore for WorkerStore {
    fn layout(&self) -> &Arc<RequestLayout> {
        self.layout()
    }

    fn is_on_disk(&self) -> bool {
        self.is_on_disk()
    }

    fn select_anchors(&self, segment: SegmentId, leaves: &RangeSet) -> Anchors {
        self.select_anchors(segment, leaves)
    }

    fn write_block(
        &self,
        request: &BlockRequest,
        served: &RangeSet,
        payload: &[u8],
    ) -> Result<u64, WriteError> {
        self.write_block(request, served, payload)
    }

    fn write_blocks(&self, blocks: &[ReceivedBlock]) -> WrittenBlocks {
        self.write_blocks(blocks)
    }
}
