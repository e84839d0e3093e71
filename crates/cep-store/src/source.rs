//! What the range server needs from a store.

use cep_layout::VersionId;
use cep_messages::pull::{BlockOutcome, BlockRequest};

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
