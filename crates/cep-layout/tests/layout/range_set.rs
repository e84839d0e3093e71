//! Range sets, compared with a reference set.

use cep_layout::RangeSet;
use rand::prelude::*;

use crate::oracle::*;

const LENGTH: u64 = 200;

fn generate_set(rng: &mut StdRng) -> (RangeSet, Bitmap) {
    let ranges: Vec<_> = (0..rng.random_range(0..20))
        .map(|_| rng.random_range(0..LENGTH - 12))
        .map(|start| start..start + start % 12)
        .collect();
    let mut pushed = RangeSet::new();
    ranges.iter().for_each(|range| pushed.push(range.clone()));
    assert_eq!(pushed, ranges.iter().cloned().collect());
    (pushed, Bitmap::from_ranges(LENGTH, ranges))
}

#[test]
fn operations_match_bitmap() {
    check_seeds(2000, |rng| {
        let ((mut left, left_bitmap), (right, right_bitmap)) =
            (generate_set(rng), generate_set(rng));
        let combine = |operation| left_bitmap.combine(&right_bitmap, operation).get_ranges();
        assert_eq!(left.ranges(), left_bitmap.get_ranges());
        assert_eq!(left.union(&right).ranges(), combine(|l, r| l || r));
        assert_eq!(left.intersect(&right).ranges(), combine(|l, r| l && r));
        assert_eq!(left.subtract(&right).ranges(), combine(|l, r| l && !r));
        assert_eq!(round_trip(&left), left);

        let window = generate_window(rng, LENGTH - 1);
        let expected_count = left_bitmap.iter_offsets(window.clone()).count() as u64;
        assert_eq!(
            left.clip(window.clone()).ranges(),
            left_bitmap.get_blocks(window.clone(), 0)
        );
        assert_eq!(left.clip(window.clone()).count(), expected_count);
        assert_eq!(left.overlaps(&window), expected_count > 0);
        assert_eq!(
            left.contains(window.start),
            left_bitmap.0[window.start as usize]
        );

        let expected = left.subtract(&window.clone().into());
        left.remove(window);
        assert_eq!(left, expected);
    });
}
