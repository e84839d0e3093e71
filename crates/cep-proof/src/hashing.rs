//! Keyed BLAKE3 of leaves and parents, batched for SIMD.
//!
//! This is the only user of `blake3::platform`, which semantic versioning does not cover. Each
//! output equals `blake3::keyed_hash` of its input.

use blake3::IncrementCounter;
use blake3::platform::{Platform, words_from_le_bytes_32};
use cep_layout::Hash;

use crate::node::LEAF_SHIFT;

/// The key of leaf hashes. It includes the version of the tree format.
pub const LEAF_KEY: [u8; 32] = *b"cep merkle tree version 1: leaf.";
/// The key of parent hashes.
pub const PARENT_KEY: [u8; 32] = *b"cep merkle tree version 1:parent";

pub(crate) const FULL_LEAF_BYTES: usize = 1 << LEAF_SHIFT;

// Domain flags of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 1 << 1;
const ROOT: u8 = 1 << 3;
const KEYED_HASH: u8 = 1 << 4;

/// The inputs of one call of the SIMD kernel.
const BATCH_LENGTH: usize = 64;
/// The inputs that the widest kernel hashes at once. The others take 8, 4 and 1.
const LANE_COUNT: usize = 16;

/// Hashes leaves in batches, whatever their positions.
pub(crate) struct LeafHasher<'a> {
    batch: [&'a [u8; FULL_LEAF_BYTES]; BATCH_LENGTH],
    batch_length: usize,
    hashes: Vec<Hash>,
    /// The index and the hash of each leaf that is not full. Its entry in a batch is ignored.
    partial_leaves: Vec<(usize, Hash)>,
}

impl<'a> LeafHasher<'a> {
    pub fn with_capacity(leaf_count: usize) -> Self {
        Self {
            batch: [&[0; FULL_LEAF_BYTES]; BATCH_LENGTH],
            batch_length: 0,
            hashes: Vec::with_capacity(leaf_count.next_multiple_of(LANE_COUNT)),
            partial_leaves: Vec::new(),
        }
    }

    #[inline(always)]
    pub fn add_leaf(&mut self, leaf: &'a [u8]) {
        if let Ok(leaf) = leaf.try_into() {
            self.batch[self.batch_length] = leaf;
        } else {
            self.hash_partial_leaf(leaf);
        }
        self.batch_length += 1;
        if self.batch_length == BATCH_LENGTH {
            append_hashes(&self.batch, BATCH_LENGTH, &LEAF_KEY, &mut self.hashes);
            self.batch_length = 0;
        }
    }

    #[inline(never)]
    fn hash_partial_leaf(&mut self, leaf: &[u8]) {
        let hash = blake3::keyed_hash(&LEAF_KEY, leaf).into();
        self.partial_leaves
            .push((self.hashes.len() + self.batch_length, hash));
    }

    pub fn into_hashes(mut self) -> Vec<Hash> {
        append_hashes(&self.batch, self.batch_length, &LEAF_KEY, &mut self.hashes);
        for (index, hash) in self.partial_leaves {
            self.hashes[index] = hash;
        }
        self.hashes
    }
}

/// Appends the hash of each consecutive pair of `children` to `parents`.
pub(crate) fn hash_pairs(children: &[Hash], parents: &mut Vec<Hash>) {
    let (pairs, _) = children.as_flattened().as_chunks::<64>();
    for pairs in pairs.chunks(BATCH_LENGTH) {
        let mut batch = [&pairs[0]; BATCH_LENGTH];
        batch
            .iter_mut()
            .zip(pairs)
            .for_each(|(input, pair)| *input = pair);
        append_hashes(&batch, pairs.len(), &PARENT_KEY, parents);
    }
}

/// Appends the hashes of the first `count` inputs.
fn append_hashes<const N: usize>(
    inputs: &[&[u8; N]; BATCH_LENGTH],
    count: usize,
    key: &[u8; 32],
    hashes: &mut Vec<Hash>,
) {
    // One kernel with unused lanes is faster than several narrower ones.
    let remainder = count % LANE_COUNT;
    let padded_count = match remainder {
        0 | 1 => count,
        _ => count - remainder + remainder.next_power_of_two().max(4),
    };
    let start = hashes.len();
    hashes.resize(start + padded_count, Hash::default());
    Platform::detect().hash_many(
        &inputs[..padded_count],
        &words_from_le_bytes_32(key),
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        CHUNK_END | ROOT,
        hashes[start..].as_flattened_mut(),
    );
    hashes.truncate(start + count);
}
