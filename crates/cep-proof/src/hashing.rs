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

const FULL_LEAF_BYTES: usize = 1 << LEAF_SHIFT;

// Domain flags of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 1 << 1;
const ROOT: u8 = 1 << 3;
const KEYED_HASH: u8 = 1 << 4;

/// Hashes each of `leaves`. Full leaves form one batch, whatever their positions.
pub(crate) fn hash_leaves<'a>(leaves: impl Iterator<Item = &'a [u8]>) -> Vec<Hash> {
    const PLACEHOLDER: &[u8; FULL_LEAF_BYTES] = &[0; FULL_LEAF_BYTES];
    let mut inputs = Vec::with_capacity(leaves.size_hint().0);
    let mut partial_leaves = Vec::new();
    for leaf in leaves {
        inputs.push(leaf.try_into().unwrap_or_else(|_| {
            partial_leaves.push((inputs.len(), leaf));
            PLACEHOLDER
        }));
    }
    let mut hashes = hash_batch(&inputs, &LEAF_KEY);
    for (index, leaf) in partial_leaves {
        hashes[index] = blake3::keyed_hash(&LEAF_KEY, leaf).into();
    }
    hashes
}

/// Hashes each consecutive pair of `children`.
pub(crate) fn hash_pairs(children: &[Hash]) -> Vec<Hash> {
    let (pairs, _) = children.as_flattened().as_chunks::<64>();
    hash_batch(&pairs.iter().collect::<Vec<_>>(), &PARENT_KEY)
}

fn hash_batch<const N: usize>(inputs: &[&[u8; N]], key: &[u8; 32]) -> Vec<Hash> {
    let mut hashes = vec![Hash::default(); inputs.len()];
    Platform::detect().hash_many(
        inputs,
        &words_from_le_bytes_32(key),
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        CHUNK_END | ROOT,
        hashes.as_flattened_mut(),
    );
    hashes
}
