//! A summary of the removed versions, by which a client learns when to ask about those that it has cached.

use std::collections::BTreeMap;

use cep_layout::Hash;
use serde::{Deserialize, Serialize};

const BUCKET_COUNT: u8 = 64;

/// A checksum of the removed versions' digests in each of [`BUCKET_COUNT`] buckets. It depends only on the
/// catalog, so an election causes no query.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovalChecksums(BTreeMap<u8, u32>);

impl RemovalChecksums {
    /// Returns a value that changes when a version with `digest` is removed, and seldom otherwise.
    pub fn get_checksum(&self, digest: &Hash) -> u32 {
        self.0
            .get(&(digest[0] % BUCKET_COUNT))
            .copied()
            .unwrap_or(0)
    }
}

impl<'a> FromIterator<&'a Hash> for RemovalChecksums {
    fn from_iter<T: IntoIterator<Item = &'a Hash>>(digests: T) -> Self {
        let mut sums = [0u32; BUCKET_COUNT as usize];
        for &[first, a, b, c, d, ..] in digests {
            let sum = &mut sums[usize::from(first % BUCKET_COUNT)];
            *sum = sum.wrapping_add(u32::from_le_bytes([a, b, c, d]) | 1);
        }
        Self((0..).zip(sums).filter(|&(_, sum)| sum != 0).collect())
    }
}
