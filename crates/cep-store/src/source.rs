//! What the range server and a receiver need from a store.

use std::sync::Arc;

use cep_layout::{RangeSet, RequestLayout, SegmentId, VersionId};
use cep_messages::pull::{BlockOutcome, BlockRequest};
use cep_proof::Anchors;

use crate::worker::{WorkerStore, WriteError};

/// A store that serves blocks with their proofs. Its methods block on disk I/O.
pub trait BlockSource: Send + Sync {
    /// Appends the payload for those leaves of `block` that the store holds, and says which.
    fn read_block(
        &self,
        version: VersionId,
        block: &BlockRequest,
        payload: &mut Vec<u8>,
    ) -> BlockOutcome;

    /// Verifies the store's own copy of `block` after a receiver has rejected it, and stops
    /// serving, or repairs, what is damaged.
    fn check_block(&self, version: VersionId, block: &BlockRequest);
}

/// Where a receiver stores its blocks: the store of a request, or the cache of an agent.
pub trait BlockStore: BlockSource {
    fn layout(&self) -> &Arc<RequestLayout>;

    /// Returns whether the methods that access blocks may block.
    fn is_on_disk(&self) -> bool;

    /// Returns the anchors for a request of `leaves`. Does no I/O.
    fn select_anchors(&self, segment: SegmentId, leaves: &RangeSet) -> Anchors;

    /// Verifies and stores the leaves `served` of the response to `request`, and returns the number
    /// of requested bytes in them.
    fn write_block(
        &self,
        request: &BlockRequest,
        served: &RangeSet,
        payload: &[u8],
    ) -> Result<u64, WriteError>;
}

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
}
