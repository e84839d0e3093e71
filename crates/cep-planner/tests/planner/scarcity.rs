//! Checks that bytes cross the link of a scarce holder, and that of a rack, about once.

use std::ops::Range;

use cep_layout::{Extent, PeerId, RangeSet};

use crate::cluster::{Cluster, SEGMENT_BYTES, VERSIONS};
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

/// Returns whether a holder is asked for bytes that a cache on another node has too.
fn uses_holder_beside_cache(is_cache_older: bool) -> bool {
    let (mut cluster, bytes) = (Cluster::new(1, 2, &vec![vec![0]; 8]), 0..8 * SEGMENT_BYTES);
    let cells = cluster.get_cells(&RangeSet::from(bytes.clone()));
    let add_cache = |cluster: &mut Cluster| {
        let (now, peers) = (cluster.now, (PeerId(1), PeerId(99)));
        (cluster.planner).set_cached_cells(now, peers, VERSIONS[0], cells.clone());
    };
    if is_cache_older {
        add_cache(&mut cluster);
    }
    let workers = [(); 16].map(|()| cluster.add_worker(VERSIONS[0], bytes.clone().into(), false));
    add_cache(&mut cluster);
    cluster.run_planner();
    cluster.deliver_outputs();
    let mut assignments = workers
        .iter()
        .flat_map(|&peer| cluster.get_assignments(peer));
    assignments.any(|assignment| assignment.source.peer == PeerId(0))
}

#[test]
fn a_cache_replaces_the_holder_only_for_later_requests() {
    assert_eq!([true, false].map(uses_holder_beside_cache), [false, true]);
}
