//! Builds payloads and node hashes from a store's bytes and the hashes that it keeps.

use cep_layout::{Hash, RangeSet};

use crate::block::Block;
use crate::hashing::hash_pairs;
use crate::node::{GROUP_LEVEL, Node};
use crate::row::Row;
use crate::tree::Tree;

/// Only the bytes below one node of this level, 1 MiB, are in memory at a time.
const READ_LEVEL: u8 = GROUP_LEVEL + 6;

/// The bytes and stored hashes of one tree, as a holder or a relay has them.
pub trait TreeSource {
    type Error;

    /// Returns the hash of `node` if it is stored and valid for this tree.
    ///
    /// Otherwise the hash is computed: from the node's children above [`GROUP_LEVEL`], and from its
    /// bytes at or below that level.
    fn get_stored_hash(&mut self, node: Node) -> Result<Option<Hash>, Self::Error>;

    /// Appends the bytes at the file offsets `offsets` to `output`.
    fn read_bytes(&mut self, offsets: &RangeSet, output: &mut Vec<u8>) -> Result<(), Self::Error>;

    /// Returns the members of `leaves` whose bytes can be read. A source that lacks some must store
    /// the hash of every sibling of the leaves that it has.
    fn retain_held_leaves(&self, leaves: RangeSet) -> RangeSet {
        leaves
    }
}

impl Block<'_> {
    /// Appends the block's payload to `payload`, which is left unchanged after an error.
    pub fn encode<S: TreeSource>(
        &self,
        source: &mut S,
        payload: &mut Vec<u8>,
    ) -> Result<(), S::Error> {
        let start = payload.len();
        let siblings: Vec<Node> = self.list_sent_siblings().collect();
        payload.reserve(self.count_payload_bytes());
        let result = source
            .read_bytes(&self.offsets, payload)
            .and_then(|()| compute_hashes(&self.tree, &siblings, source));
        let hashes = result.inspect_err(|_| payload.truncate(start))?;
        payload.extend_from_slice(hashes.as_flattened());
        Ok(())
    }
}

/// Returns the root hash of `tree`. Only the groups that lack a stored hash are read.
pub fn compute_root<S: TreeSource>(tree: &Tree, source: &mut S) -> Result<Hash, S::Error> {
    Ok(compute_hashes(tree, &[tree.get_root()], source)?[0])
}

/// Returns the hashes of `nodes`, which exist in `tree` and are sorted.
pub fn compute_hashes<S: TreeSource>(
    tree: &Tree,
    nodes: &[Node],
    source: &mut S,
) -> Result<Vec<Hash>, S::Error> {
    let mut hashes = vec![Hash::default(); nodes.len()];
    let mut low_nodes = Vec::new();
    for (&node, hash) in nodes.iter().zip(&mut hashes) {
        match source.get_stored_hash(node)? {
            Some(stored_hash) => *hash = stored_hash,
            None if node.level > GROUP_LEVEL => {
                *hash = hash_children(tree, node, source)?;
            }
            None => low_nodes.push((node, hash)),
        }
    }
    let get_ancestor = |node: Node| Node::covering(node.get_leaves().start, READ_LEVEL);
    // The sort is stable, so each batch stays sorted.
    low_nodes.sort_by_key(|(node, _)| get_ancestor(*node));
    for batch in low_nodes.chunk_by_mut(|left, right| get_ancestor(left.0) == get_ancestor(right.0))
    {
        hash_low_nodes(tree, batch, source)?;
    }
    Ok(hashes)
}

fn hash_children<S: TreeSource>(tree: &Tree, node: Node, source: &mut S) -> Result<Hash, S::Error> {
    let mut children = node.get_children().to_vec();
    children.retain(|&child| tree.contains(child));
    let hashes = compute_hashes(tree, &children, source)?;
    let mut parents = Vec::new();
    hash_pairs(&hashes, &mut parents);
    Ok(parents
        .pop()
        .or(hashes.first().copied())
        .unwrap_or_default())
}

/// Computes the hashes of the sorted `nodes` from their bytes, with one batch per level.
fn hash_low_nodes<S: TreeSource>(
    tree: &Tree,
    nodes: &mut [(Node, &mut Hash)],
    source: &mut S,
) -> Result<(), S::Error> {
    if nodes.is_empty() {
        return Ok(());
    }
    let leaves = nodes.iter().map(|(node, _)| node.get_leaves()).collect();
    let offsets = tree.get_offsets(&source.retain_held_leaves(leaves));
    let mut data = Vec::new();
    source.read_bytes(&offsets, &mut data)?;
    let (mut row, mut buffer) = (Row::from_bytes(&offsets, &data), Vec::new());
    for level_nodes in nodes.chunk_by_mut(|left, right| left.0.level == right.0.level) {
        // A sibling that exists but is not stored lies outside `nodes`, so its parent is not used.
        while row.level() < level_nodes[0].0.level {
            row.fold_level(&mut buffer, |sibling| {
                if tree.contains(sibling) {
                    source.get_stored_hash(sibling)
                } else {
                    Ok(None)
                }
            })?;
        }
        let mut runs = row.iter_runs().peekable();
        for (node, hash) in level_nodes {
            while runs.next_if(|(run, _)| run.end <= node.index).is_some() {}
            if let Some((run, hashes)) = runs.peek().filter(|(run, _)| run.start <= node.index) {
                **hash = hashes[(node.index - run.start) as usize];
            }
        }
    }
    Ok(())
}
