//! Builds payloads and node hashes from a store's bytes and the hashes that it keeps.

use cep_layout::{Hash, LEAF_BYTES, RangeSet};

use crate::block::Block;
use crate::hashing::{FULL_LEAF_BYTES, LeafHasher, hash_pairs};
use crate::leaf_mask::{LeafMask, WINDOW_LEVEL};
use crate::node::{GROUP_LEVEL, Node};
use crate::row::Row;
use crate::tree::Tree;

/// A node that has to be hashed from its bytes, and the index of its hash in the result.
type LowNode = (Node, usize);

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
        payload.reserve(self.count_payload_bytes());
        let result = self.append_payload(source, payload);
        result.inspect_err(|_| payload.truncate(start))
    }

    /// The data is read before any hash of a group, so that a source can refuse it without other I/O.
    fn append_payload<S: TreeSource>(
        &self,
        source: &mut S,
        payload: &mut Vec<u8>,
    ) -> Result<(), S::Error> {
        let siblings = self.list_sent_siblings();
        let (low, high) =
            siblings.split_at(siblings.partition_point(|node| node.level < GROUP_LEVEL));
        let mut data = BlockData {
            block: self,
            payload,
            end_offset: 0,
        };
        let low_hashes = hash_nodes(&self.tree, low, source, Some(&mut data))?;
        data.append_before(u64::MAX, source)?;
        payload.extend_from_slice(low_hashes.as_flattened());
        payload.extend_from_slice(compute_hashes(&self.tree, high, source)?.as_flattened());
        Ok(())
    }
}

/// The data of a block, which is appended to its payload in file order.
struct BlockData<'a> {
    block: &'a Block<'a>,
    payload: &'a mut Vec<u8>,
    /// The file offset below which the data has been appended.
    end_offset: u64,
}

impl BlockData<'_> {
    fn append_before<S: TreeSource>(&mut self, end: u64, source: &mut S) -> Result<(), S::Error> {
        let start = std::mem::replace(&mut self.end_offset, end);
        let offsets = self.block.offsets.clip(start..end);
        if offsets.is_empty() {
            return Ok(());
        }
        source.read_bytes(&offsets, self.payload)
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
    hash_nodes(tree, nodes, source, None)
}

/// Like [`compute_hashes`]. Where `nodes` lie between the runs of `data`, one read serves both.
fn hash_nodes<S: TreeSource>(
    tree: &Tree,
    nodes: &[Node],
    source: &mut S,
    mut data: Option<&mut BlockData>,
) -> Result<Vec<Hash>, S::Error> {
    let mut hashes = vec![Hash::default(); nodes.len()];
    let mut low_nodes = Vec::new();
    for (index, &node) in nodes.iter().enumerate() {
        match source.get_stored_hash(node)? {
            Some(stored_hash) => hashes[index] = stored_hash,
            None if node.level > GROUP_LEVEL => hashes[index] = hash_children(tree, node, source)?,
            None => {
                low_nodes.reserve(nodes.len() - index);
                low_nodes.push((node, index));
            }
        }
    }
    let get_window = |(node, _): &LowNode| Node::covering(node.get_leaves().start, WINDOW_LEVEL);
    let mut levels =
        Vec::from_iter(low_nodes.chunk_by(|left, right| left.0.level == right.0.level));
    let (mut batch, mut bytes) = (Vec::new(), Vec::new());
    while let Some(window) = levels
        .iter()
        .flat_map(|nodes| nodes.first())
        .map(get_window)
        .min()
    {
        batch.clear();
        for nodes in &mut levels {
            let count = nodes.partition_point(|node| get_window(node) == window);
            batch.extend_from_slice(&nodes[..count]);
            *nodes = &nodes[count..];
        }
        let reader = WindowReader {
            tree,
            window,
            nodes: &batch,
            bytes: &mut bytes,
        };
        reader.hash_nodes(source, data.as_deref_mut(), &mut hashes)?;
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

/// Hashes the sorted `nodes` below `window` from their bytes, with one batch per level.
struct WindowReader<'a> {
    tree: &'a Tree<'a>,
    window: Node,
    nodes: &'a [LowNode],
    /// A buffer for reuse.
    bytes: &'a mut Vec<u8>,
}

impl WindowReader<'_> {
    fn hash_nodes<S: TreeSource>(
        self,
        source: &mut S,
        data: Option<&mut BlockData>,
        hashes: &mut [Hash],
    ) -> Result<(), S::Error> {
        let window_leaves = self.window.get_leaves();
        let list_runs = |data: &BlockData<'_>| data.block.leaves.clip(window_leaves.clone());
        // A single run is read straight into the payload.
        let runs = data.as_deref().map(list_runs);
        let runs = runs
            .filter(|runs| runs.ranges().len() > 1)
            .unwrap_or_default();
        let node_leaves = self.nodes.iter().map(|(node, _)| node.get_leaves());
        let mask = LeafMask::new(self.window, node_leaves.chain(&runs));
        let leaves = mask.to_range_set();
        let full_bytes = leaves.count() * LEAF_BYTES;
        let offsets = self.tree.get_offsets(&source.retain_held_leaves(leaves));
        if offsets.count() != full_bytes {
            return self.hash_partial_nodes(source, hashes);
        }
        self.bytes.clear();
        source.read_bytes(&offsets, self.bytes)?;
        let (leaves, _) = self.bytes.as_chunks::<FULL_LEAF_BYTES>();
        if let Some(data) = data.filter(|_| !runs.is_empty()) {
            let window_bytes = self.window.get_bytes();
            data.append_before(window_bytes.start, source)?;
            for run in &runs {
                let bytes = leaves[mask.get_positions(run)].as_flattened();
                data.payload.extend_from_slice(bytes);
            }
            data.end_offset = window_bytes.end;
        }
        // With the largest nodes first, every pair of a row has one parent, and each level's nodes end its row.
        let mut hasher = LeafHasher::with_capacity(leaves.len());
        for (node, _) in self.nodes.iter().rev() {
            let node_leaves = &leaves[mask.get_positions(node.get_leaves())];
            node_leaves.iter().for_each(|leaf| hasher.add_leaf(leaf));
        }
        let (mut row, mut children, mut level) = (hasher.into_hashes(), Vec::new(), 0);
        for &(node, index) in self.nodes {
            while level < node.level {
                std::mem::swap(&mut row, &mut children);
                row.clear();
                hash_pairs(&children, &mut row);
                level += 1;
            }
            hashes[index] = row.pop().expect("the row has a hash for each node");
        }
        Ok(())
    }

    /// Also handles leaves that are not full, do not exist, or are not held.
    fn hash_partial_nodes<S: TreeSource>(
        self,
        source: &mut S,
        hashes: &mut [Hash],
    ) -> Result<(), S::Error> {
        let node_leaves = self.nodes.iter().map(|(node, _)| node.get_leaves());
        let leaves = LeafMask::new(self.window, node_leaves).to_range_set();
        let offsets = self.tree.get_offsets(&source.retain_held_leaves(leaves));
        self.bytes.clear();
        source.read_bytes(&offsets, self.bytes)?;
        let (mut row, mut buffer) = (Row::from_bytes(&offsets, self.bytes), Vec::new());
        for level_nodes in self
            .nodes
            .chunk_by(|left, right| left.0.level == right.0.level)
        {
            // A sibling that exists but is not stored lies outside `nodes`, so its parent is not used.
            while row.level() < level_nodes[0].0.level {
                row.fold_level(&mut buffer, |sibling| {
                    if self.tree.contains(sibling) {
                        source.get_stored_hash(sibling)
                    } else {
                        Ok(None)
                    }
                })?;
            }
            let mut runs = row.iter_runs().peekable();
            for &(node, index) in level_nodes {
                while runs.next_if(|(run, _)| run.end <= node.index).is_some() {}
                if let Some((run, row)) = runs.peek().filter(|(run, _)| run.start <= node.index) {
                    hashes[index] = row[(node.index - run.start) as usize];
                }
            }
        }
        Ok(())
    }
}
