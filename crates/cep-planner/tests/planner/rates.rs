//! Checks how receivers share a saturated source. The receivers do not run.

use std::time::Duration;

use crate::add_worker;
use crate::cluster::{Cluster, SEGMENT_BYTES};

#[test]
fn a_larger_request_gets_more_of_a_saturated_holder() {
    let mut cluster = Cluster::new(1, 1, &vec![vec![0]; 100]);
    let ranges = [0..80, 80..90, 90..100];
    let workers = ranges.map(|segments| {
        add_worker(
            &mut cluster,
            segments.start * SEGMENT_BYTES..segments.end * SEGMENT_BYTES,
        )
    });
    for _ in 0..4 {
        cluster.run_planner();
        cluster.now += Duration::from_millis(50);
    }
    let cell_counts = workers.map(|worker| {
        let assignments = cluster.get_assignments(worker).iter();
        assignments
            .map(|assignment| assignment.cells.count())
            .sum::<u64>()
    });
    assert!(
        cell_counts[0] > 3 * cell_counts[1].max(cell_counts[2]),
        "{cell_counts:?}"
    );
}
