//! A block that a node's copies of a segment serve only together, as interleaved fragments do.
//!
//! Each copy yields its leaves with their own proof. Like a relay, the node verifies these, and builds
//! the proof of all leaves from their hashes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use cep_layout::{Hash, RangeSet};
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest};
use cep_proof::{Anchors, Block, Node, Tree, TreeSource};

use super::file_cache::FileCache;
use super::open_file::ReadMode;
use super::segment::{HeldSegment, rank_reason};
use crate::io_error::describe_invalid_data;

/// Copies of one segment, each with its own leaves of a block.
pub(super) type BlockShares = Vec<(Arc<HeldSegment>, RangeSet)>;

/// The verified hashes of a block, and its runs of bytes by their offsets.
#[derive(Default)]
struct VerifiedShares {
    hashes: BTreeMap<Node, Hash>,
    runs: BTreeMap<u64, Vec<u8>>,
}

/// Appends the payload of the leaves of `request` that the nonempty `shares` have.
pub(super) fn read_combined_block(
    shares: &BlockShares,
    files: &FileCache,
    request: &BlockRequest,
    payload: &mut Vec<u8>,
) -> io::Result<BlockOutcome> {
    let served: RangeSet = shares
        .iter()
        .flat_map(|(_, leaves)| leaves.iter())
        .collect();
    let tree = Tree::new(&shares[0].0.bound.extent);
    let Ok(block) = Block::new(tree, &request.leaves, &request.anchors, &served) else {
        return Ok(BlockOutcome::absent(Absence::NotHeld));
    };
    let mut verified = VerifiedShares::default();
    for (copy, leaves) in shares {
        verified.add_share(copy, files, leaves)?;
    }
    block.encode(&mut verified, payload)?;
    let unserved = request.leaves.subtract(&served);
    let reasons =
        shares
            .iter()
            .filter_map(|(copy, _)| match copy.select_intact_leaves(&unserved) {
                BlockOutcome::Partial { reason, .. } if !unserved.is_empty() => Some(reason),
                _ => None,
            });
    Ok(match reasons.min_by_key(|&reason| rank_reason(reason)) {
        Some(reason) => BlockOutcome::Partial { served, reason },
        None => BlockOutcome::Complete,
    })
}

impl VerifiedShares {
    fn add_share(
        &mut self,
        copy: &HeldSegment,
        files: &FileCache,
        leaves: &RangeSet,
    ) -> io::Result<()> {
        let request = BlockRequest {
            segment: copy.bound.id,
            leaves: leaves.clone(),
            anchors: Anchors::root(),
        };
        let mut payload = Vec::new();
        copy.read_block(files, &request, ReadMode::Blocking, &mut payload)?;
        let block = Block::new(
            Tree::new(&copy.bound.extent),
            leaves,
            &request.anchors,
            leaves,
        );
        let block = block.map_err(describe_invalid_data)?;
        let verified = block.verify(&copy.bound.root, &payload, |_| None);
        let mut verified = verified.map_err(describe_invalid_data)?;
        self.hashes.extend(verified.hashes.iter());
        for run in block.offsets().iter() {
            let bytes;
            (bytes, verified.data) = verified.data.split_at((run.end - run.start) as usize);
            self.runs.insert(run.start, bytes.to_vec());
        }
        Ok(())
    }
}

impl TreeSource for VerifiedShares {
    type Error = io::Error;

    /// Each sibling of the block is a sibling of one of its shares.
    fn get_stored_hash(&mut self, node: Node) -> io::Result<Option<Hash>> {
        let hash = self.hashes.get(&node).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Some(*hash))
    }

    /// Since all hashes are stored, the offsets are those of the whole block.
    fn read_bytes(&mut self, _: &RangeSet, output: &mut Vec<u8>) -> io::Result<()> {
        self.runs
            .values()
            .for_each(|bytes| output.extend_from_slice(bytes));
        Ok(())
    }
}
