//! Maps the regions of one request to its entries.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::region::EntryIndex;
use crate::cells::RegionId;

/// A hash table of fewer entries has only a few cache lines.
const MIN_BITMAP_ENTRY_COUNT: usize = 32;

/// The first entries usually have consecutive regions, and then take no memory and no lookup. Those of
/// a union at least ascend, so a bitmap of their regions gives their indexes with one cache miss.
#[derive(Debug, Default)]
pub struct EntryIndexes {
    /// Entry `i` has the region `first_region + i` if `i < consecutive_count`.
    first_region: RegionId,
    consecutive_count: u32,
    /// The index of the first of `words`, each of which is for 64 regions.
    first_word: u32,
    words: Box<[Word]>,
    others: FxHashMap<RegionId, EntryIndex>,
}

/// Some of 64 regions, whose entries have consecutive indexes in the order of their regions.
#[derive(Clone, Copy, Debug, Default)]
struct Word {
    regions: u64,
    first_index: EntryIndex,
}

impl Word {
    /// Returns the index that the region with the single `bit` has or would have.
    fn get_index(&self, bit: u64) -> EntryIndex {
        self.first_index + (self.regions & (bit - 1)).count_ones()
    }
}

impl EntryIndexes {
    /// Returns an empty map for about `entry_count` of `regions`.
    pub fn new(regions: Range<RegionId>, entry_count: usize) -> Self {
        let words = regions.start / u64::BITS..regions.end.div_ceil(u64::BITS);
        let has_bitmap =
            (words.len().max(MIN_BITMAP_ENTRY_COUNT)..regions.len()).contains(&entry_count);
        Self {
            first_word: words.start,
            words: vec![Word::default(); words.len() * usize::from(has_bitmap)].into(),
            ..Self::default()
        }
    }

    /// Returns the position in `words` of `region`, which may be out of bounds, and its bit.
    fn locate(&self, region: RegionId) -> (usize, u64) {
        let position = (region / u64::BITS).wrapping_sub(self.first_word);
        (position as usize, 1 << (region % u64::BITS))
    }

    #[inline]
    pub fn get(&self, region: RegionId) -> Option<EntryIndex> {
        let (index, (position, bit)) =
            (region.wrapping_sub(self.first_region), self.locate(region));
        match self.words.get(position) {
            _ if index < self.consecutive_count => Some(index),
            Some(word) if word.regions & bit != 0 => Some(word.get_index(bit)),
            _ => self.others.get(&region).copied(),
        }
    }

    /// Adds a `region` and an `index` that are both not in use.
    pub fn insert(&mut self, region: RegionId, index: EntryIndex) {
        if index == 0 {
            self.first_region = region;
        }
        let (position, bit) = self.locate(region);
        match self.words.get_mut(position) {
            _ if index == self.consecutive_count && region == self.first_region + index => {
                self.consecutive_count += 1;
            }
            Some(word) if word.regions == 0 => (word.regions, word.first_index) = (bit, index),
            Some(word) if word.regions < bit && word.get_index(bit) == index => word.regions |= bit,
            _ => drop(self.others.insert(region, index)),
        }
    }

    pub fn remove(&mut self, region: RegionId) {
        let (index, (position, bit)) =
            (region.wrapping_sub(self.first_region), self.locate(region));
        match self.words.get_mut(position) {
            _ if index < self.consecutive_count => {
                let later = index + 1..self.consecutive_count;
                self.others
                    .extend(later.map(|index| (self.first_region + index, index)));
                self.consecutive_count = index;
            }
            Some(word) if word.regions & bit != 0 => {
                let later = (1..u64::BITS).filter(|shift| word.regions & bit << shift != 0);
                (self.others)
                    .extend(later.map(|shift| (region + shift, word.get_index(bit << shift))));
                word.regions &= bit - 1;
            }
            _ => drop(self.others.remove(&region)),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn matches_a_list_of_regions() {
        const REGION_COUNT: RegionId = 150;
        let mut rng = StdRng::seed_from_u64(3);
        for entry_count in [1, 40].repeat(50) {
            let mut indexes = EntryIndexes::new(70..REGION_COUNT, entry_count);
            let mut regions = [None; REGION_COUNT as usize];
            let mut region = rng.random_range(0..REGION_COUNT);
            for _ in 0..200 {
                let step = if rng.random_bool(0.8) {
                    rng.random_range(1..3)
                } else {
                    rng.random_range(0..REGION_COUNT)
                };
                region = (region + step) % REGION_COUNT;
                let find_index =
                    |regions: &[_], region| regions.iter().position(|&other| other == region);
                if let Some(index) = find_index(&regions, Some(region)) {
                    regions[index] = None;
                    indexes.remove(region);
                } else {
                    let index = find_index(&regions, None).unwrap();
                    regions[index] = Some(region);
                    indexes.insert(region, index as EntryIndex);
                }
                for region in 0..REGION_COUNT {
                    let expected = find_index(&regions, Some(region));
                    assert_eq!(indexes.get(region).map(|index| index as usize), expected);
                }
            }
        }
    }
}
