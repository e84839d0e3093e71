//! The cutting of parts into segments.

use cep_layout::*;
use rand::prelude::*;

use crate::oracle::*;

#[test]
fn segments_partition_the_file_by_part_set() {
    const LENGTH: u64 = 4000;
    check_seeds(400, |rng| {
        let (mut parts, mut bitmaps): (Vec<_>, Vec<_>) = (0..rng.random_range(1..6))
            .map(|_| generate_extent(rng, LENGTH))
            .unzip();
        let everything = Bitmap(vec![true; LENGTH as usize]);
        let gaps = bitmaps
            .iter()
            .fold(everything, |gaps, part| gaps.combine(part, |g, p| g && !p));
        let Err(CutError::Gaps { ranges, byte_count }) = cut_parts(LENGTH, &parts) else {
            panic!("expected gaps");
        };
        let expected: RangeSet = gaps.get_ranges().into_iter().collect();
        assert_eq!(ranges, expected.iter().take(MAX_REPORTED_GAPS).collect());
        assert_eq!(byte_count, expected.count());

        parts.push(Extent::from(&expected));
        bitmaps.push(gaps);
        let segments = cut_parts(LENGTH, &parts).unwrap();
        let mut cover_counts = vec![0; LENGTH as usize];
        for segment in &segments {
            for offset in segment.extent.expand(0..u64::MAX).into_iter().flatten() {
                let expected = (0..parts.len()).filter(|&part| bitmaps[part].0[offset as usize]);
                assert_eq!(segment.parts, expected.collect::<Vec<_>>());
                cover_counts[offset as usize] += 1;
            }
        }
        assert!(cover_counts.iter().all(|&count| count == 1));
        assert!(segments.is_sorted_by_key(|segment| segment.extent.bounds().start));
    });
}

#[test]
fn order_of_the_parts_changes_no_segment() {
    const LENGTH: u64 = 4000;
    check_seeds(200, |rng| {
        // Only parts with the same first byte have no natural order.
        let mut parts = vec![Extent::from(0..LENGTH)];
        parts.extend((0..3).map(|_| generate_extent(rng, LENGTH).0.with_start(0).unwrap()));
        let [first, second] = [(); 2].map(|()| {
            parts.shuffle(rng);
            let segments = cut_parts(LENGTH, &parts).unwrap();
            Vec::from_iter(segments.into_iter().map(|segment| segment.extent))
        });
        assert_eq!(first, second);
    });
}

#[test]
fn replicated_tiles_stay_symbolic() {
    // 24 x 12 tiles of 180 x 180 values, in 20 levels: 1 million runs.
    let (row_bytes, level_bytes) = (4320 * 4, 4320 * 4 * 2160);
    let build_tile = |index: u64| {
        let offset = index / 24 * 180 * row_bytes + index % 24 * 720;
        let pattern = Pattern::new(offset, 720, [(row_bytes, 180), (level_bytes, 20)]);
        Extent::from_patterns([pattern.unwrap()]).unwrap()
    };
    let mut parts: Vec<_> = (0..288).chain(0..288).map(build_tile).collect();
    parts.push((0..20 * level_bytes).into());
    let segments = cut_parts(20 * level_bytes, &parts).unwrap();
    assert_eq!(segments.len(), 288);
    for (index, segment) in segments.iter().enumerate() {
        assert_eq!(segment.parts, [index, 288 + index, 576]);
        assert_eq!(segment.extent, parts[index]);
    }
}

#[test]
fn segments_end_at_multiples_of_the_largest_size() {
    let length = 2 * MAX_SEGMENT_BYTES + 5;
    let segments = cut_parts(length, &[(0..100).into(), (90..length).into()]).unwrap();
    let ends: Vec<_> = segments
        .iter()
        .map(|segment| segment.extent.bounds().end)
        .collect();
    assert_eq!(
        ends,
        [90, 100, MAX_SEGMENT_BYTES, 2 * MAX_SEGMENT_BYTES, length]
    );
}

#[test]
fn empty_files_missing_tails_and_long_parts() {
    assert_eq!(cut_parts(0, &[Extent::EMPTY]), Ok(Vec::new()));
    assert_eq!(cut_parts(0, &[]), Ok(Vec::new()));
    let tail = CutError::Gaps {
        ranges: (7..10).into(),
        byte_count: 3,
    };
    assert_eq!(cut_parts(10, &[(0..7).into()]), Err(tail));
    assert_eq!(
        cut_parts(5, &[(0..7).into()]),
        Err(CutError::PastEnd {
            part: 0,
            end: 7,
            length: 5
        })
    );
}
