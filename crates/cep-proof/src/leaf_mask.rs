//! A set of leaves within one window, as a bitmap.

use std::ops::Range;

use cep_layout::RangeSet;

use crate::node::{GROUP_LEVEL, Node};

/// The level of a window, 256 KiB. Its bytes stay in the processor's cache from their read to their hash.
pub(crate) const WINDOW_LEVEL: u8 = GROUP_LEVEL + 4;
const WORD_COUNT: usize = (1 << WINDOW_LEVEL) / u64::BITS as usize;

pub(crate) struct LeafMask {
    first_leaf: u64,
    words: [u64; WORD_COUNT],
    /// The number of leaves before each word.
    ranks: [u32; WORD_COUNT],
}

impl LeafMask {
    /// Returns the union of `runs`, which lie below `window`.
    pub fn new(window: Node, runs: impl Iterator<Item = Range<u64>>) -> Self {
        let (first_leaf, mut words) = (window.get_leaves().start, [0_u64; WORD_COUNT]);
        runs.for_each(|run| {
            let (mut start, end) = (run.start - first_leaf, run.end - first_leaf);
            while start < end {
                let bit_count = (end - start).min(64 - start % 64);
                words[start as usize / 64] |= u64::MAX >> (64 - bit_count) << (start % 64);
                start += bit_count;
            }
        });
        let mut leaf_count = 0;
        let ranks = words.map(|word| {
            leaf_count += word.count_ones();
            leaf_count - word.count_ones()
        });
        Self {
            first_leaf,
            words,
            ranks,
        }
    }

    /// Returns the positions of the members `run` among all members.
    #[inline]
    pub fn get_positions(&self, run: Range<u64>) -> Range<usize> {
        let bit = (run.start - self.first_leaf) as usize;
        let earlier_bits = self.words[bit / 64] & ((1 << (bit % 64)) - 1);
        let start = (self.ranks[bit / 64] + earlier_bits.count_ones()) as usize;
        start..start + (run.end - run.start) as usize
    }

    pub fn to_range_set(&self) -> RangeSet {
        let mut leaves = RangeSet::new();
        for (mut word, base) in self.words.into_iter().zip((self.first_leaf..).step_by(64)) {
            while word != 0 {
                let start = word.trailing_zeros();
                let end = start + (word >> start).trailing_ones();
                leaves.push(base + u64::from(start)..base + u64::from(end));
                word &= u64::MAX.unbounded_shl(end);
            }
        }
        leaves
    }
}
