//! The rebuilt hashes of a segment whose tree file cannot be written, as on a read-only disk.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use cep_layout::Hash;
use cep_proof::Node;

/// The limit for all segments of this process: 192 MiB, for 32 GiB of data.
const MAX_HASH_COUNT: usize = 4 << 20;

static HASH_COUNT: AtomicUsize = AtomicUsize::new(0);

/// The hashes in the order of their nodes.
pub(in crate::holder) struct UnsavedHashes(Vec<(Node, Hash)>);

impl UnsavedHashes {
    /// Returns `None` if `hashes` would exceed the limit.
    pub fn new(hashes: BTreeMap<Node, Hash>) -> Option<Self> {
        let total_count = HASH_COUNT.fetch_add(hashes.len(), Relaxed) + hashes.len();
        Some(Self(hashes.into_iter().collect())).filter(|_| total_count <= MAX_HASH_COUNT)
    }

    /// Returns zeros for an unknown hash, like a tree file.
    pub fn get_hash(&self, node: Node) -> Hash {
        let index = self.0.binary_search_by_key(&node, |&(node, _)| node);
        index.map_or(Hash::default(), |index| self.0[index].1)
    }
}

impl Drop for UnsavedHashes {
    fn drop(&mut self) {
        HASH_COUNT.fetch_sub(self.0.len(), Relaxed);
    }
}
