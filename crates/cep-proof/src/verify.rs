//! Verifies a payload against the root, and keeps the hashes that a relay needs.

use std::convert::Infallible;

use cep_layout::{Hash, RangeSet};

use crate::block::{Block, ProofError};
use crate::encode::{TreeSource, compute_hashes};
use crate::node::{GROUP_LEVEL, Node};
use crate::row::Row;
use crate::tree::{Tree, get_leaves};

/// A payload that matches the root.
#[derive(Debug)]
pub struct VerifiedBlock<'p> {
    /// The bytes at [`Block::offsets`].
    pub data: &'p [u8],
    pub hashes: BlockHashes,
}

impl Block<'_> {
    /// Verifies `payload` against `root`.
    ///
    /// `get_verified_hash` supplies the siblings that the anchors leave out; it is not called for
    /// [`Anchors::root`](crate::Anchors::root). The whole path is hashed again, so a wrong local
    /// hash can reject a block but never admit one.
    pub fn verify<'p>(
        &self,
        root: &Hash,
        payload: &'p [u8],
        mut get_verified_hash: impl FnMut(Node) -> Option<Hash>,
    ) -> Result<VerifiedBlock<'p>, ProofError> {
        let expected_bytes = self.count_payload_bytes();
        if payload.len() != expected_bytes {
            return Err(ProofError::PayloadLength {
                actual_bytes: payload.len(),
                expected_bytes,
            });
        }
        let (data, proof) = payload.split_at(self.offsets.count() as usize);
        let mut sent_hashes = proof.as_chunks().0.iter().copied();
        let mut siblings = self.siblings.iter().peekable();
        let mut entries = Vec::with_capacity(2 * self.siblings.len() + data.len() / 8192);
        let (mut row, mut buffer) = (Row::from_bytes(&self.offsets, data), Vec::new());
        while row.level() < self.tree.get_root().level {
            if row.level() >= GROUP_LEVEL {
                entries.extend(row.iter());
            }
            row.fold_level(&mut buffer, |node| {
                let hash = match siblings.next_if(|(sibling, _)| *sibling == node) {
                    None => return Ok(None),
                    Some((_, true)) => sent_hashes.next(),
                    Some((_, false)) => get_verified_hash(node),
                };
                let hash = hash.ok_or(ProofError::UnknownNode(node))?;
                entries.push((node, hash));
                Ok(Some(hash))
            })?;
        }
        if !self.leaves.is_empty() && row.hashes() != [*root] {
            return Err(ProofError::RootMismatch);
        }
        entries.sort_by_key(|&(node, _)| node);
        let (nodes, hashes) = entries.into_iter().unzip();
        let hashes = BlockHashes { nodes, hashes };
        Ok(VerifiedBlock { data, hashes })
    }
}

/// The siblings of a verified block, and its own nodes from [`GROUP_LEVEL`] to below the root.
///
/// With the block's bytes, they prove any subset of its leaves to any receiver.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockHashes {
    /// Sorted.
    nodes: Vec<Node>,
    hashes: Vec<Hash>,
}

impl BlockHashes {
    /// Decodes the hashes of the block `leaves` from the start of `bytes`, and returns the rest of
    /// `bytes` too. Returns `None` if `bytes` is too short. `leaves` must form a valid [`Block`].
    pub fn decode<'b>(tree: &Tree, leaves: &RangeSet, bytes: &'b [u8]) -> Option<(Self, &'b [u8])> {
        let nodes = tree.list_proof_nodes(leaves, GROUP_LEVEL);
        let (hashes, rest) = bytes.split_at_checked(nodes.len() * blake3::OUT_LEN)?;
        let hashes = hashes.as_chunks().0.to_vec();
        Some((Self { nodes, hashes }, rest))
    }

    /// Returns the hashes of the block `leaves` from a `source` that has verified those leaves.
    pub fn compute<S: TreeSource>(
        tree: &Tree,
        leaves: &RangeSet,
        source: &mut S,
    ) -> Result<Self, S::Error> {
        let nodes = tree.list_proof_nodes(leaves, GROUP_LEVEL);
        let hashes = compute_hashes(tree, &nodes, source)?;
        Ok(Self { nodes, hashes })
    }

    /// The encoding that [`decode`](Self::decode) reads.
    pub fn as_bytes(&self) -> &[u8] {
        self.hashes.as_flattened()
    }

    /// Iterates over the nodes and their hashes in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (Node, Hash)> {
        self.nodes.iter().copied().zip(self.hashes.iter().copied())
    }

    pub fn get_hash(&self, node: Node) -> Option<Hash> {
        let position = self.nodes.binary_search(&node).ok()?;
        Some(self.hashes[position])
    }

    /// Hashes a stored copy of the block again, and returns the leaves in its intact groups.
    ///
    /// `data` has the bytes at `offsets`, which are those of the whole block. Returns `None` if
    /// the stored hashes do not lead to `root`.
    pub fn find_intact_leaves(
        &self,
        tree: &Tree,
        root: &Hash,
        offsets: &RangeSet,
        data: &[u8],
    ) -> Option<RangeSet> {
        let root_node = tree.get_root();
        let get_expected_hash = |node| {
            if node == root_node {
                *root
            } else {
                self.get_hash(node).unwrap_or_default()
            }
        };
        let (mut row, mut buffer) = (Row::from_bytes(offsets, data), Vec::new());
        while row.level() < GROUP_LEVEL.min(root_node.level) {
            self.fold_level(&mut row, &mut buffer);
        }
        let intact_groups: RangeSet = row
            .iter()
            .filter(|&(node, hash)| hash == get_expected_hash(node))
            .map(|(node, _)| node.get_leaves())
            .collect();
        let expected_hashes = row.iter().map(|(node, _)| get_expected_hash(node));
        row = Row::new(
            row.level(),
            row.indexes().clone(),
            expected_hashes.collect(),
        );
        while row.level() < root_node.level {
            self.fold_level(&mut row, &mut buffer);
            if row
                .iter()
                .any(|(node, hash)| hash != get_expected_hash(node))
            {
                return None;
            }
        }
        Some(get_leaves(offsets).intersect(&intact_groups))
    }

    fn fold_level(&self, row: &mut Row, buffer: &mut Vec<Hash>) {
        let Ok(()) = row.fold_level(buffer, |node| Ok::<_, Infallible>(self.get_hash(node)));
    }
}
