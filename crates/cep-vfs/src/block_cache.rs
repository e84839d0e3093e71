//! Verified bytes of all files, within a memory limit.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use cep_layout::{FileId, RangeSet, intersect_ranges};
use lru::LruCache;

/// The memory of the index entries of one block.
const BLOCK_OVERHEAD_BYTES: u64 = 192;

/// The index of a version, and one of its files.
pub(crate) type FileKey = (u32, FileId);

/// Blocks of any length, which do not overlap. The least recently read ones are evicted.
pub(crate) struct BlockCache {
    blocks: BTreeMap<(FileKey, u64), Bytes>,
    recency: LruCache<(FileKey, u64), ()>,
    used_bytes: u64,
    capacity_bytes: u64,
}

impl BlockCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            blocks: BTreeMap::new(),
            recency: LruCache::unbounded(),
            used_bytes: 0,
            capacity_bytes,
        }
    }

    /// Stores those of `bytes` that are not cached. They start at `offset` of `file`.
    pub fn insert(&mut self, file: FileKey, offset: u64, bytes: &Bytes) {
        let range = offset..offset + bytes.len() as u64;
        for gap in self.find_missing(file, &range.clone().into()) {
            // A slice would keep all of `bytes` allocated.
            let block = match gap == range {
                true => bytes.clone(),
                false => Bytes::copy_from_slice(&slice_block(offset, bytes, &gap)),
            };
            self.used_bytes += block.len() as u64 + BLOCK_OVERHEAD_BYTES;
            self.blocks.insert((file, gap.start), block);
            self.recency.put((file, gap.start), ());
        }
        while self.used_bytes > self.capacity_bytes
            && let Some((key, ())) = self.recency.pop_lru()
        {
            let block = self
                .blocks
                .remove(&key)
                .expect("both indexes have the same keys");
            self.used_bytes -= block.len() as u64 + BLOCK_OVERHEAD_BYTES;
        }
    }

    /// Returns the cached parts of `range` with their offsets, in order.
    pub fn read(&mut self, file: FileKey, range: &Range<u64>) -> Vec<(u64, Bytes)> {
        let parts = iter_blocks(&self.blocks, file, range).map(|(offset, block)| {
            self.recency.promote(&(file, offset));
            let part = intersect_ranges(&(offset..offset + block.len() as u64), range);
            (part.start, slice_block(offset, block, &part))
        });
        parts.collect()
    }

    /// Returns the parts of `ranges` that are not cached.
    pub fn find_missing(&self, file: FileKey, ranges: &RangeSet) -> RangeSet {
        let mut missing = RangeSet::new();
        for range in ranges {
            let mut start = range.start;
            for (offset, block) in iter_blocks(&self.blocks, file, &range) {
                if start < offset {
                    missing.push(start..offset);
                }
                start = offset + block.len() as u64;
            }
            if start < range.end {
                missing.push(start..range.end);
            }
        }
        missing
    }
}

/// Iterates over the blocks that overlap the nonempty `range`, with their offsets.
fn iter_blocks<'a>(
    blocks: &'a BTreeMap<(FileKey, u64), Bytes>,
    file: FileKey,
    range: &Range<u64>,
) -> impl Iterator<Item = (u64, &'a Bytes)> + use<'a> {
    let previous = blocks.range((file, 0)..(file, range.start)).next_back();
    let previous = previous.filter(|(key, block)| key.1 + block.len() as u64 > range.start);
    let inner = blocks.range((file, range.start)..(file, range.end));
    (previous.into_iter().chain(inner)).map(|(key, block)| (key.1, block))
}

fn slice_block(offset: u64, block: &Bytes, part: &Range<u64>) -> Bytes {
    block.slice((part.start - offset) as usize..(part.end - offset) as usize)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn create_content(file: FileKey, range: Range<u64>) -> Bytes {
        range
            .map(|offset| (offset % 251) as u8 ^ file.1 as u8)
            .collect()
    }

    #[test]
    fn overlapping_inserts_keep_the_content_and_the_limit() {
        let (mut cache, mut generator) = (BlockCache::new(6000), StdRng::seed_from_u64(1));
        let mut draw_range = || {
            let (file, start) = (
                (0, generator.random_range(0..2)),
                generator.random_range(0..3000),
            );
            (file, start..start + generator.random_range(1..500))
        };
        for _ in 0..2000 {
            let (file, range) = draw_range();
            cache.insert(file, range.start, &create_content(file, range));
            let block_bytes = cache.blocks.values().map(|block| block.len() as u64);
            assert!(block_bytes.sum::<u64>() <= 6000);

            let (file, range) = draw_range();
            let mut expected_missing = RangeSet::from(range.clone());
            for (offset, bytes) in cache.read(file, &range) {
                let part = offset..offset + bytes.len() as u64;
                assert_eq!(bytes, create_content(file, part.clone()));
                assert_eq!(expected_missing.clip(part.clone()), part.clone().into());
                expected_missing.remove(part);
            }
            assert_eq!(cache.find_missing(file, &range.into()), expected_missing);
        }
    }

    #[test]
    fn the_least_recently_read_block_is_evicted() {
        let (mut cache, file) = (BlockCache::new(2 * (100 + BLOCK_OVERHEAD_BYTES)), (0, 0));
        for offset in [0, 100, 200] {
            cache.read(file, &(0..1));
            cache.insert(file, offset, &create_content(file, offset..offset + 100));
        }
        assert_eq!(
            cache.find_missing(file, &(0..300).into()),
            (100..200).into()
        );
    }
}
