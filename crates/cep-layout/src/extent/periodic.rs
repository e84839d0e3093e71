//! Recovers the stride of a set that is known only as a list of runs.

use std::ops::Range;

use super::{Extent, ExtentBuilder};
use crate::{MAX_FILE_BYTES, RangeSet};

impl Extent {
    /// Like `Extent::from`, and symbolic if the runs between the first and the last are periodic.
    pub fn from_periodic_runs(ranges: &RangeSet) -> Self {
        let ranges = ranges.clip(0..MAX_FILE_BYTES);
        let runs = ranges.ranges();
        let pairs = runs.windows(2).skip(1);
        let shapes = pairs.map(|pair| (pair[0].end - pair[0].start, pair[1].start - pair[0].start));
        let shapes = Vec::from_iter(shapes);
        let period = find_period(&shapes);
        let count = shapes.len() / period;
        if count < 2 {
            return Self::from(&ranges);
        }
        let build = |runs: &[Range<u64>]| Self::from(&RangeSet::from_iter(runs.iter().cloned()));
        let stride = runs[1 + period].start - runs[1].start;
        let mut builder = ExtentBuilder::default();
        builder.push(build(&runs[..1]));
        builder.push(build(&runs[1..=period]).repeat(stride, count as u64));
        builder.push(build(&runs[1 + period * count..]));
        builder.finish()
    }
}

/// Returns the smallest positive period of `items`, by the prefix function of Knuth, Morris and Pratt.
fn find_period<T: Eq>(items: &[T]) -> usize {
    let mut border_lengths = vec![0; items.len()];
    for index in 1..items.len() {
        let mut length = border_lengths[index - 1];
        while length > 0 && items[index] != items[length] {
            length = border_lengths[length - 1];
        }
        border_lengths[index] = length + usize::from(items[index] == items[length]);
    }
    border_lengths
        .last()
        .map_or(1, |length| items.len() - length)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Pattern;

    #[test]
    fn blocks_of_a_pattern_keep_their_runs_and_a_small_encoding() {
        for (length, stride) in [(16, 32), (16, 48), (7, 40), (30, 125)] {
            for count in [0, 1, 2, 3, 4, 5, 33, 10_000] {
                let pattern = Pattern::new(5, length, [(stride, count + 1)]).unwrap();
                let extent = Extent::from_patterns([pattern]).unwrap();
                let expected = extent.expand_blocks(9..extent.bounds().end - 3, 4);

                let actual = Extent::from_periodic_runs(&expected);

                assert_eq!(actual.expand(0..u64::MAX), expected);
                assert!(actual.encode().len() < 100, "{actual:?}");
            }
        }
    }

    #[test]
    fn irregular_runs_are_kept() {
        let expected: RangeSet = (1..200)
            .map(|index| index * index..index * index + 1)
            .collect();
        let actual = Extent::from_periodic_runs(&expected);
        assert_eq!(actual.expand(0..u64::MAX), expected);
    }
}
