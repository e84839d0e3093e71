//! Merkle tree, proof encoder and verifier.
//!
//! Each segment has a binary [`Tree`] whose levels are aligned to file offsets. A leaf is the
//! segment's bytes in one 256-byte window. Hashes do not bind positions, so both ends derive the
//! shape of a [`Block`] from the sealed extent and the request, never from the payload.
//!
//! | Task | Entry point |
//! |---|---|
//! | Publish, seal | [`Row::from_bytes`], [`Row::fold_to`] |
//! | Request | [`Anchors::select`] |
//! | Serve | [`Block::encode`] over a [`TreeSource`] |
//! | Receive | [`Block::verify`] |
//! | Resume | [`BlockHashes::find_intact_leaves`] |

mod anchors;
mod block;
mod encode;
mod hashing;
mod leaf_mask;
mod node;
mod row;
mod tree;
mod verify;

pub use anchors::Anchors;
pub use block::{Block, MAX_BLOCK_LEAF_COUNT, ProofError};
pub use encode::{TreeSource, compute_hashes, compute_root};
pub use hashing::{LEAF_KEY, PARENT_KEY};
pub use node::{GROUP_LEVEL, MAX_LEVEL, Node, get_covering_leaves, get_leaf_bytes};
pub use row::{Row, get_parents};
pub use tree::{Tree, get_leaves};
pub use verify::{BlockHashes, VerifiedBlock};
