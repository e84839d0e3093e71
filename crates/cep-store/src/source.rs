//! What the range server and a receiver need from a store.

use std::sync::Arc;

use cep_layout::{RangeSet, RequestLayout, SegmentId, VersionId};
use cep_messages::pull::{BlockOutcome, BlockRequest};
use cep_proof::Anchors;

use crate::worker::WriteError;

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

/// The leaves `served` of the response to `request`.
pub struct ReceivedBlock<'a> {
    pub request: &'a BlockRequest,
    pub served: &'a RangeSet,
    pub payload: &'a [u8],
}

/// The first blocks of a response that have been stored, and the error of the next one.
#[derive(Debug, Default)]
pub struct WrittenBlocks {
    pub block_count: usize,
    pub requested_bytes: u64,
    pub error: Option<WriteError>,
}

impl WrittenBlocks {
    /// Calls `write` for each of `blocks` that has a leaf, until it fails.
    pub(crate) fn write_each(
        blocks: &[ReceivedBlock],
        mut write: impl FnMut(&ReceivedBlock) -> Result<u64, WriteError>,
    ) -> Self {
        let mut written = Self::default();
        let result = blocks.iter().try_for_each(|block| {
            if !block.served.is_empty() {
                written.requested_bytes += write(block)?;
            }
            written.block_count += 1;
            Ok(())
        });
        written.error = result.err();
        written
    }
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

    /// Like [`Self::write_block`] for each of `blocks`, until one fails.
    fn write_blocks(&self, blocks: &[ReceivedBlock]) -> WrittenBlocks {
        WrittenBlocks::write_each(blocks, |block| {
            self.write_block(block.request, block.served, block.payload)
        })
    }
}
