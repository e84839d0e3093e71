//! Maps the regions of one request to its entries.

use rustc_hash::FxHashMap;

use super::region::EntryIndex;
use crate::cells::RegionId;

/// The first entries usually have consecutive regions, and then take no memory and no lookup.
#[derive(Debug, Default)]
pub struct EntryIndexes {
    /// Entry `i` has the region `first_region + i` if `i < consecutive_count`.
    first_region: RegionId,
    consecutive_count: u32,
    others: FxHashMap<RegionId, EntryIndex>,
}

impl EntryIndexes {
    pub fn get(&self, region: RegionId) -> Option<EntryIndex> {
        let index = region.wrapping_sub(self.first_region);
        if index < self.consecutive_count {
            Some(index)
        } else {
            self.others.get(&region).copied()
        }
    }

    /// Adds a `region` and an `index` that are both not in use.
    pub fn insert(&mut self, region: RegionId, index: EntryIndex) {
        if index == 0 {
            self.first_region = region;
        }
        if index == self.consecutive_count && region == self.first_region + index {
            self.consecutive_count += 1;
        } else {
            self.others.insert(region, index);
        }
    }

    pub fn remove(&mut self, region: RegionId) {
        let index = region.wrapping_sub(self.first_region);
        if index < self.consecutive_count {
            let later = index + 1..self.consecutive_count;
            self.others
                .extend(later.map(|index| (self.first_region + index, index)));
            self.consecutive_count = index;
        } else {
            self.others.remove(&region);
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
        const REGION_COUNT: RegionId = 24;
        let mut rng = StdRng::seed_from_u64(3);
        for _ in 0..100 {
            let mut indexes = EntryIndexes::default();
            let mut regions = [None; REGION_COUNT as usize];
            let mut region = rng.random_range(0..REGION_COUNT);
            for _ in 0..60 {
                let step = if rng.random_bool(0.8) {
                    1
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
