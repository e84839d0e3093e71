//! A search of sorted lists that reads few cache lines if their keys are evenly spaced.

/// Returns the first index below `length` at which `is_before` fails, or `length`. It must hold for
/// a prefix of the indexes.
///
/// The search starts at the share `position / span` of the list, and widens exponentially. That
/// estimate affects only the time: the worst one doubles the comparisons of a binary search.
#[inline]
pub(crate) fn find_partition(
    length: usize,
    (position, span): (u64, u64),
    is_before: impl Fn(usize) -> bool,
) -> usize {
    let estimate = || (position as f32 / span as f32 * length as f32) as usize;
    find_partition_near(length, estimate, is_before)
}

/// Like [`find_partition`], and starts at the index that `estimate` returns.
#[inline]
pub(crate) fn find_partition_near(
    length: usize,
    estimate: impl FnOnce() -> usize,
    is_before: impl Fn(usize) -> bool,
) -> usize {
    let (mut low, mut high) = (0, length);
    if length > 2 {
        let (estimate, mut step) = (estimate().min(length - 1), 1);
        if is_before(estimate) {
            low = estimate + 1;
            while low + step <= length && is_before(low + step - 1) {
                (low, step) = (low + step, 2 * step);
            }
            high = length.min(low + step - 1);
        } else {
            high = estimate;
            while high >= step && !is_before(high - step) {
                (high, step) = (high - step, 2 * step);
            }
            low = (high + 1).saturating_sub(step);
        }
    }
    while low < high {
        let middle = low.midpoint(high);
        match is_before(middle) {
            true => low = middle + 1,
            false => high = middle,
        }
    }
    low
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_result_does_not_depend_on_the_estimate() {
        for length in 0..40 {
            for expected in 0..=length {
                let estimates = (0..50).map(|position| (position, 40));
                for estimate in estimates.chain([(0, 0), (1, 0), (u64::MAX, 1)]) {
                    let is_before = |index| {
                        assert!(index < length, "index {index} is out of bounds");
                        index < expected
                    };
                    assert_eq!(find_partition(length, estimate, is_before), expected);
                }
            }
        }
    }
}
