//! Checks that bytes cross the link of a scarce holder, and that of a rack, about once.

use std::ops::Range;

use cep_layout::Extent;

use crate::cluster::{Cluster, SEGMENT_BYTES};
use crate::{TIMEOUT, add_worker, create_rows, get_sent_bytes};

const ROW_COUNT: u64 = 190;

/// Returns the bytes per row that a holder sends for `extent` after it has sent `columns` to relays.
/// Other requests keep it busy meanwhile.
fn measure_holder_bytes(columns: &[Range<u64>], extent: Extent) -> u64 {
    const OTHER_SEGMENTS: Range<u64> = 4..64;
    let mut cluster = Cluster::new(1, 1, &vec![vec![0]; OTHER_SEGMENTS.end as usize]);
    for column in columns {
        add_worker(
            &mut cluster,
            create_rows(column.start, column.end - column.start, ROW_COUNT),
        );
    }
    assert!(cluster.run_until_complete(TIMEOUT));
    let mut expected_bytes = get_sent_bytes(&cluster, 0);
    for segment in OTHER_SEGMENTS.step_by(6) {
        add_worker(
            &mut cluster,
            segment * SEGMENT_BYTES..(segment + 6) * SEGMENT_BYTES,
        );
        expected_bytes += 6 * SEGMENT_BYTES;
    }
    add_worker(&mut cluster, extent);
    assert!(cluster.run_until_complete(TIMEOUT));
    (get_sent_bytes(&cluster, 0) - expected_bytes) / ROW_COUNT
}

#[test]
fn a_sparse_relay_serves_the_overlap_and_the_holder_only_the_rest() {
    let row_bytes = measure_holder_bytes(
        std::slice::from_ref(&(0..5000)),
        create_rows(200, 5000, ROW_COUNT),
    );
    assert!((200..1000).contains(&row_bytes), "{row_bytes}");
}

#[test]
fn a_holder_sends_only_what_several_partial_relays_lack_together() {
    let columns = [0..3000, 3000..6000, 6000..9000, 9000..12_000];
    let row_bytes = measure_holder_bytes(&columns, (0..ROW_COUNT * 14_400).into());
    // With one relay per assignment it would send 11,400.
    assert!((2400..6000).contains(&row_bytes), "{row_bytes}");
}

#[test]
fn a_common_range_enters_each_rack_about_once() {
    let mut cluster = Cluster::new(1, 1, &vec![vec![0]; 8]);
    cluster.rack_count = 4;
    for _ in 0..64 {
        add_worker(&mut cluster, 0..8 * SEGMENT_BYTES);
    }
    assert!(cluster.run_until_complete(TIMEOUT));
    let copies_per_rack = cluster.rack_bytes as f64 / (4 * 8 * SEGMENT_BYTES) as f64;
    assert!(copies_per_rack < 1.5, "{copies_per_rack}");
}
