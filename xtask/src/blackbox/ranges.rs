//! Byte range arithmetic, independent of the product's implementation.

/// A union of `[offset, length, stride, count, stride, count, ...]` items.
pub type Selection = Vec<Vec<u64>>;

/// A set of byte offsets.
pub type Ranges = rangemap::RangeSet<u64>;

/// Returns the bytes that `selection` denotes.
pub fn expand_selection(selection: &Selection) -> Ranges {
    let mut ranges = Ranges::new();
    for item in selection.iter().filter(|item| item[1] > 0) {
        let mut starts = vec![item[0]];
        for dimension in item[2..].chunks_exact(2) {
            let (stride, count) = (dimension[0], dimension[1]);
            starts = (0..count)
                .flat_map(|index| starts.iter().map(move |start| start + index * stride))
                .collect();
        }
        ranges.extend(starts.into_iter().map(|start| start..start + item[1]));
    }
    ranges
}

/// Returns the number of bytes in `ranges`.
pub fn count_bytes(ranges: &Ranges) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

/// Returns the bytes that are in both `left` and `right`.
pub fn intersect_ranges(left: &Ranges, right: &Ranges) -> Ranges {
    left.intersection(right).collect()
}

/// Returns the bytes of `left` that are not in `right`.
pub fn subtract_ranges(left: &Ranges, right: &Ranges) -> Ranges {
    left.iter().flat_map(|range| right.gaps(range)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nested_strides_expand_to_their_union() {
        let ranges = expand_selection(&vec![vec![1, 2, 10, 2, 100, 2], vec![2, 3]]);
        let expected = [1..5, 11..13, 101..103, 111..113];
        assert_eq!(ranges, Ranges::from_iter(expected));
        assert_eq!(count_bytes(&ranges), 10);
        let removed = Ranges::from_iter([0..2, 12..102]);
        let difference = Ranges::from_iter([2..5, 11..12, 102..103, 111..113]);
        assert_eq!(subtract_ranges(&ranges, &removed), difference);
    }
}
