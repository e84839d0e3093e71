//! Verifies a payload against the root, and keeps the hashes that a relay needs.

use std::borrow::Cow;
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
        get_verified_hash: impl FnMut(Node) -> Option<Hash>,
    ) -> Result<VerifiedBlock<'p>, ProofError> {
        let expected_bytes = self.count_payload_bytes();
        if payload.len() != expected_bytes {
            return Err(ProofError::PayloadLength {
                actual_bytes: payload.len(),
                expected_bytes,
            });
        }
        let (data, proof) = payload.split_at(self.offsets.count() as usize);
        let sibling_hashes = self.collect_sibling_hashes(proof.as_chunks().0, get_verified_hash)?;
        // Below the groups, only the siblings are kept. Above, they are sorted among the own nodes.
        let low_count = self
            .siblings
            .partition_point(|node| node.level < GROUP_LEVEL);
        let siblings = self
            .siblings
            .iter()
            .copied()
            .zip(sibling_hashes.iter().copied());
        let mut high_entries = Vec::from_iter(siblings.skip(low_count));
        let (mut row, mut buffer) = (Row::from_bytes(&self.offsets, data), Vec::new());
        let (root_level, mut position) = (self.tree.get_root().level, 0);
        while row.level() < root_level {
            if row.level() >= GROUP_LEVEL {
                high_entries.extend(row.iter());
            }
            let Ok(()) = row.fold_level(&mut buffer, |node| {
                let exists = self.siblings.get(position) == Some(&node);
                position += usize::from(exists);
                Ok::<_, Infallible>(exists.then(|| sibling_hashes[position - 1]))
            });
        }
        if !self.leaves.is_empty() && row.hashes() != [*root] {
            return Err(ProofError::RootMismatch);
        }
        high_entries.sort_by_key(|&(node, _)| node);
        let hashes = BlockHashes {
            nodes: concatenate(&self.siblings[..low_count], &high_entries, |entry| entry.0),
            hashes: concatenate(&sibling_hashes[..low_count], &high_entries, |entry| entry.1),
        };
        Ok(VerifiedBlock { data, hashes })
    }

    /// Returns the hash of each sibling.
    fn collect_sibling_hashes<'p>(
        &self,
        sent_hashes: &'p [Hash],
        mut get_verified_hash: impl FnMut(Node) -> Option<Hash>,
    ) -> Result<Cow<'p, [Hash]>, ProofError> {
        if self.omitted_siblings.is_empty() {
            return Ok(sent_hashes.into());
        }
        let (mut sent, mut omitted) = (sent_hashes.iter(), self.omitted_siblings.iter().peekable());
        let mut hashes = Vec::with_capacity(self.siblings.len());
        for node in &self.siblings {
            let hash = match omitted.next_if_eq(&node) {
                Some(_) => get_verified_hash(*node),
                None => sent.next().copied(),
            };
            hashes.push(hash.ok_or(ProofError::UnknownNode(*node))?);
        }
        Ok(hashes.into())
    }
}

fn concatenate<T: Copy, E>(head: &[T], tail: &[E], convert: impl Fn(&E) -> T) -> Vec<T> {
    let mut items = Vec::with_capacity(head.len() + tail.len());
    items.extend_from_slice(head);
    items.extend(tail.iter().map(convert));
    items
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
        self.find_hash(node, &mut 0)
    }

    /// Like [`Self::get_hash`], and without a search if `node` is at `position`, which then moves past it.
    #[inline]
    pub fn find_hash(&self, node: Node, position: &mut usize) -> Option<Hash> {
        if self.nodes.get(*position) != Some(&node) {
            *position = self.nodes.binary_search(&node).ok()?;
        }
        *position += 1;
        Some(self.hashes[*position - 1])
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
        let mut position = 0;
        let get_sibling = |node| Ok::<_, Infallible>(self.find_hash(node, &mut position));
        let Ok(()) = row.fold_level(buffer, get_sibling);
    }
}
