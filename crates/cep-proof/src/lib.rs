//! Merkle tree, proof encoder and verifier.

mod anchors;
mod node;

pub use anchors::Anchors;
pub use node::{GROUP_LEVEL, MAX_LEVEL, Node, get_covering_leaves, get_leaf_bytes};
