//! Queries and set operations of extents, compared with the oracle.

use cep_layout::*;
use rand::prelude::*;

use crate::oracle::*;

const LENGTH: u64 = 4000;

fn assert_equivalent(extent: &Extent, bitmap: &Bitmap, rng: &mut StdRng) {
    assert_eq!(
        extent.expand(0..u64::MAX).ranges(),
        bitmap.get_ranges(),
        "{extent:?}"
    );
    assert_eq!(
        extent.bounds(),
        extent.expand(0..LENGTH).bounds().unwrap_or(0..0)
    );
    assert_eq!(&round_trip(extent), extent);
    let (mut patterns, mut byte_count) = (Vec::new(), 0);
    let result = extent.try_for_each_pattern(&mut |run, dimensions| {
        let length = run.end - run.start;
        byte_count += length * dimensions.iter().map(|(_, count)| count).product::<u64>();
        Pattern::new(run.start, length, dimensions).map(|pattern| patterns.push(pattern))
    });
    result.unwrap();
    assert_eq!(
        (
            Bitmap::from_patterns(LENGTH, &patterns).get_ranges(),
            byte_count
        ),
        (bitmap.get_ranges(), extent.byte_count())
    );
    for _ in 0..4 {
        let window = generate_window(rng, LENGTH + 10);
        let get_offsets = |range| bitmap.iter_offsets(range);
        let expected = bitmap.get_blocks(window.clone(), 0);
        assert_eq!(
            extent.count_bytes(window.clone()),
            get_offsets(window.clone()).count() as u64
        );
        assert_eq!(
            extent.find_next(window.start),
            get_offsets(window.start..LENGTH).next()
        );
        assert_eq!(
            extent.find_previous(window.end),
            get_offsets(0..window.end).next_back()
        );
        assert_eq!(
            extent.clip(window.clone()).expand(0..LENGTH).ranges(),
            expected
        );
        assert_eq!(
            extent
                .iter_runs(window.clone())
                .collect::<RangeSet>()
                .ranges(),
            expected
        );
        let shift = rng.random_range(0..9);
        let blocks = extent.expand_blocks(window.clone(), shift);
        assert_eq!(blocks.ranges(), bitmap.get_blocks(window, shift));
    }
}

#[test]
fn cursors_and_long_runs_match_bitmap() {
    check_seeds(1000, |rng| {
        let (extent, bitmap) = generate_extent(rng, LENGTH);
        let mut cursor = ExtentCursor::new(&extent);
        for _ in 0..20 {
            let start = rng.random_range(0..LENGTH + 10);
            let window = start..start + rng.random_range(1..200);
            let count = bitmap.iter_offsets(window.clone()).count() as u64;
            let (part, base) = cursor.find_part(&window);
            assert_eq!(part.count_bytes(start - base..window.end - base), count);
            assert_eq!(cursor.overlaps(&window), count > 0);
            let expected = extent.expand(window.clone());
            assert_eq!(cursor.clip(&window).expand(0..u64::MAX), expected);
            let short = start..start + rng.random_range(0..8);
            let count = bitmap.iter_offsets(short.clone()).count();
            assert_eq!(cursor.overlaps(&short), count > 0);
        }
        let (window, min_length) = (generate_window(rng, LENGTH), rng.random_range(1..100));
        let select_long = |runs: Vec<std::ops::Range<u64>>| {
            let long = runs
                .into_iter()
                .filter(|it| it.end - it.start >= min_length);
            long.collect::<RangeSet>().clip(window.clone())
        };
        let mut visited = RangeSet::new();
        extent.for_each_long_run(window.clone(), min_length, |run| visited.push(run));
        // It may or may not join adjacent runs.
        let unjoined = select_long(extent.iter_runs(0..LENGTH).collect());
        assert!(unjoined.subtract(&visited).is_empty(), "{extent:?}");
        assert!(
            visited
                .subtract(&select_long(bitmap.get_ranges()))
                .is_empty()
        );
    });
}

#[test]
fn queries_and_set_operations_match_bitmap() {
    check_seeds(2000, |rng| {
        let (left, left_bitmap) = generate_extent(rng, LENGTH);
        let (right, right_bitmap) = generate_extent(rng, LENGTH);
        let combine = |operation| left_bitmap.combine(&right_bitmap, operation);
        assert_equivalent(&left, &left_bitmap, rng);
        assert_equivalent(&left.union(&right).unwrap(), &combine(|l, r| l || r), rng);
        assert_equivalent(
            &left.subtract(&right).unwrap(),
            &combine(|l, r| l && !r),
            rng,
        );
        let common = combine(|l, r| l && r);
        assert_equivalent(&left.intersect(&right).unwrap(), &common, rng);
        let window = generate_window(rng, LENGTH);
        let expected = common.iter_offsets(window.clone()).count() as u64;
        assert_eq!(left.count_overlap(&right, window), expected);
    });
}

#[test]
fn shortcuts_and_approximations_match_bitmap() {
    check_seeds(1000, |rng| {
        let (left, right) = (
            generate_extent(rng, LENGTH).0,
            generate_extent(rng, LENGTH).0,
        );
        let extents = [
            left.intersect(&right).unwrap(),
            left.union(&right).unwrap(),
            left.clip(generate_window(rng, LENGTH)),
            Extent::from(&left.expand(0..LENGTH)),
            left.bounds().into(),
            generate_window(rng, LENGTH).into(),
            left,
            right,
        ];
        let convert = |extent: &Extent| Bitmap::from_ranges(LENGTH, extent.expand(0..LENGTH));
        let is_subset = |inner: &Bitmap, outer: &Bitmap| {
            !inner.combine(outer, |i, o| i && !o).0.contains(&true)
        };
        for _ in 0..12 {
            let [outer, inner] = [(); 2].map(|()| extents.choose(rng).unwrap());
            let (outer_bitmap, inner_bitmap) = (convert(outer), convert(inner));
            assert_eq!(
                outer.covers(inner),
                is_subset(&inner_bitmap, &outer_bitmap),
                "{outer:?} {inner:?}"
            );
            assert_eq!(outer.is_contiguous(), outer_bitmap.get_ranges().len() < 2);
            assert_eq!(
                outer.overlaps(&inner.bounds()),
                outer_bitmap.iter_offsets(inner.bounds()).next().is_some()
            );
            let common = outer_bitmap.combine(&inner_bitmap, |o, i| o && i);
            assert_eq!(convert(&outer.intersect(inner).unwrap()), common);
            assert_eq!(
                outer.count_overlap(inner, 0..LENGTH),
                common.iter_offsets(0..LENGTH).count() as u64
            );
            assert!(is_subset(
                &common,
                &convert(&outer.intersect_approximately(inner))
            ));
            let rest = outer_bitmap.combine(&inner_bitmap, |o, i| o && !i);
            assert!(is_subset(
                &rest,
                &convert(&outer.subtract_approximately(inner))
            ));
        }
    });
}

#[test]
fn covers_is_exact_beyond_the_step_limit() {
    let outer = parse_extent(&["0:1000000006:1000000007:1000000000"]);
    // Each run lies 2 bytes further within its copy, until one meets the gap after that copy.
    let [covered, uncovered] = [0, 1].map(|extra_count| {
        let (offset, count) = (
            1_000_000_006 - 2 * MAX_COMBINE_STEPS,
            MAX_COMBINE_STEPS + extra_count,
        );
        parse_extent(&[&format!("{offset}:1:1000000009:{count}")])
    });
    assert!(covered.subtract(&outer).is_err());
    assert!(outer.covers(&covered));
    assert!(!outer.covers(&uncovered));
}

#[test]
fn trillions_of_overlapping_runs_stay_symbolic() {
    let west = parse_extent(&["100:1000:14400:1000:34560000:1000000000"]);
    let east = parse_extent(&["600:1000:34560000:1000000000:14400:1000"]);
    let union = west.union(&east).unwrap();
    assert_eq!(union.byte_count(), 1500 * 1_000_000_000_000);
    assert!(postcard::to_stdvec(&union).unwrap().len() < 200);
    assert_eq!(
        west.count_overlap(&east, 0..u64::MAX),
        500 * 1_000_000_000_000
    );
    assert_eq!(union.expand_blocks(0..u64::MAX, 28).ranges().len(), 1);

    // The sums of multiples of 2 and 3 are all numbers except 1, counted from either end.
    let sums = parse_extent(&["0:1:2:1000000000000:3:1000000000000"]);
    assert_eq!(sums.byte_count(), sums.bounds().end - 2);
}

#[test]
fn unrelated_strides_are_refused_at_the_step_limit() {
    let left = parse_extent(&["0:1:1000000007:1000000000"]);
    let right = parse_extent(&["5:1:1000000009:1000000000"]);
    assert!(matches!(
        left.union(&right),
        Err(LayoutError::TooComplex { .. })
    ));
    assert!(left.count_overlap(&right, 0..1 << 59) > 0);
}

#[test]
fn overflowing_patterns_are_rejected() {
    for (offset, length, stride, count) in [
        (u64::MAX, 1, 0, 1),
        (1, u64::MAX, 0, 1),
        (0, 1, 1 << 63, 3),
        (0, 1, 1 << 32, 1 << 33),
    ] {
        let result = Pattern::new(offset, length, [(stride, count)]);
        assert!(
            matches!(result, Err(LayoutError::Overflow { .. })),
            "{result:?}"
        );
    }
    assert_eq!(
        Pattern::new(0, 1, [(2, 2); 17]),
        Err(LayoutError::TooManyDimensions(17))
    );
    let repeated = Pattern::new(7, 3, [(0, u64::MAX), (u64::MAX, 1)]).unwrap();
    assert_eq!(Extent::from_patterns([repeated]).unwrap(), (7..10).into());
}
