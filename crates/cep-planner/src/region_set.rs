//! A set of regions as a sparse bitmap, so that an intersection takes one operation per 64 regions.

use std::iter;

use smallvec::SmallVec;

use crate::cells::RegionId;

/// The number of words of each set that an intersection visits on each side.
const MAX_WORD_COUNT: usize = 256;

/// The index and the bits of each word that is not 0, in ascending order.
#[derive(Clone, Debug, Default)]
pub struct RegionSet(SmallVec<[(u32, u64); 1]>);

impl FromIterator<RegionId> for RegionSet {
    fn from_iter<T: IntoIterator<Item = RegionId>>(regions: T) -> Self {
        let mut set = Self::default();
        regions.into_iter().for_each(|region| set.set(region, true));
        set
    }
}

impl RegionSet {
    /// Inserts or removes `region`.
    pub fn set(&mut self, region: RegionId, is_member: bool) {
        let (index, bit) = (region / u64::BITS, 1 << (region % u64::BITS));
        match (
            self.0.binary_search_by_key(&index, |word| word.0),
            is_member,
        ) {
            (Ok(position), true) => self.0[position].1 |= bit,
            (Ok(position), false) if self.0[position].1 == bit => drop(self.0.remove(position)),
            (Ok(position), false) => self.0[position].1 &= !bit,
            (Err(position), true) => self.0.insert(position, (index, bit)),
            (Err(_), false) => {}
        }
    }

    /// Iterates over the regions of both sets above `region`, in ascending order.
    pub fn iter_common_above<'a>(
        &'a self,
        other: &'a Self,
        region: RegionId,
    ) -> impl Iterator<Item = u32> {
        let [left, right] = [self, other].map(|set| {
            let start = set.0.partition_point(|word| word.0 < region / u64::BITS);
            set.0[start..].iter().copied()
        });
        let words = intersect_words(left, right, |left, right| left < right);
        let regions = words.flat_map(|word| iter_bits(word, u64::trailing_zeros));
        regions.filter(move |&other| other > region)
    }

    /// Iterates over the regions of both sets below `region`, in descending order.
    pub fn iter_common_below<'a>(
        &'a self,
        other: &'a Self,
        region: RegionId,
    ) -> impl Iterator<Item = u32> {
        let [left, right] = [self, other].map(|set| {
            let end = set.0.partition_point(|word| word.0 <= region / u64::BITS);
            set.0[..end].iter().rev().copied()
        });
        let words = intersect_words(left, right, |left, right| left > right);
        let regions = words.flat_map(|word| iter_bits(word, u64::ilog2));
        regions.filter(move |&other| other < region)
    }
}

/// Intersects two lists of words whose indexes are ordered by `is_before`.
fn intersect_words<T: Iterator<Item = (u32, u64)>>(
    left: T,
    right: T,
    is_before: impl Fn(u32, u32) -> bool,
) -> impl Iterator<Item = (u32, u64)> {
    let mut right = right.take(MAX_WORD_COUNT).peekable();
    left.take(MAX_WORD_COUNT).filter_map(move |(index, bits)| {
        while right.next_if(|word| is_before(word.0, index)).is_some() {}
        let word = right.peek().filter(|word| word.0 == index)?;
        Some((index, bits & word.1)).filter(|word| word.1 != 0)
    })
}

fn iter_bits(
    (index, mut bits): (u32, u64),
    find_next: impl Fn(u64) -> u32,
) -> impl Iterator<Item = RegionId> {
    iter::from_fn(move || {
        let bit = (bits != 0).then(|| find_next(bits))?;
        bits &= !(1 << bit);
        Some(index * u64::BITS + bit)
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn intersections_match_ordered_sets() {
        let mut rng = StdRng::seed_from_u64(4);
        let mut sets: [(RegionSet, BTreeSet<RegionId>); 2] = Default::default();
        for _ in 0..3000 {
            let region = 64 * rng.random_range(0..12) + 21 * rng.random_range(0..4);
            let ((set, model), is_member) = (&mut sets[rng.random_range(0..2)], rng.random());
            set.set(region, is_member);
            model.retain(|&other| other != region);
            model.extend(is_member.then_some(region));
            let [(left, left_model), (right, right_model)] = &sets;
            let common = left_model & right_model;
            let (above, below) = (common.range(region + 1..), common.range(..region).rev());
            assert!(left.iter_common_above(right, region).eq(above.copied()));
            assert!(left.iter_common_below(right, region).eq(below.copied()));
        }
    }
}
