//! Requests with many regions, such as the union of a host's tasks.

use std::time::Duration;

use cep_layout::PeerId;

use crate::cluster::{Cluster, SEGMENT_BYTES};
use crate::{TIMEOUT, add_worker};

#[test]
fn an_assignment_spans_distant_regions_of_its_holder() {
    let mut holder_sets = vec![vec![1]; 200];
    (holder_sets[0], holder_sets[199]) = (vec![0], vec![0]);
    let mut cluster = Cluster::new(1, 2, &holder_sets);
    cluster.settings.round_count = 1.0;
    cluster.start_term();
    let worker = add_worker(&mut cluster, 0..200 * SEGMENT_BYTES);
    cluster.run_planner();
    let ends = [0..SEGMENT_BYTES, 199 * SEGMENT_BYTES..200 * SEGMENT_BYTES];
    let expected = cluster.get_cells(&ends.into_iter().collect());
    let mut assignments = cluster.get_assignments(worker).iter();
    let assignment = assignments.find(|assignment| assignment.source.peer == PeerId(0));
    assert!(assignment.unwrap().cells.subtract(&expected).count() <= 2);
    assert_eq!(assignment.unwrap().cells.bounds(), expected.bounds());
}

#[test]
fn a_snapshot_restores_cells_without_indexing_the_request_again() {
    let mut cluster = Cluster::new(1, 2, &vec![vec![0, 1]; 6]);
    let worker = add_worker(&mut cluster, 0..6 * SEGMENT_BYTES);
    assert!(cluster.run_until_complete(TIMEOUT));
    cluster.run_planner();
    let receiver = cluster.receivers.get_mut(&worker).unwrap();
    receiver.missing = (2 * SEGMENT_BYTES..3 * SEGMENT_BYTES).into();
    receiver.held = receiver.held.subtract(&receiver.missing);
    cluster.send_snapshot(worker);
    assert!(!cluster.planner.is_indexing());
    // A later snapshot must not be what restores them.
    assert!(cluster.run_until_complete(Duration::from_millis(2900)));
}

#[test]
fn a_small_request_is_planned_before_the_large_ones_that_wait() {
    let mut cluster = Cluster::new(1, 2, &vec![vec![0, 1]; 20]);
    for _ in 0..50 {
        add_worker(&mut cluster, 0..10 * SEGMENT_BYTES);
    }
    let small = add_worker(
        &mut cluster,
        15 * SEGMENT_BYTES..15 * SEGMENT_BYTES + 60_000,
    );
    assert!(cluster.planner.run_step(cluster.now));
    cluster.deliver_outputs();
    assert!(!cluster.get_assignments(small).is_empty());
}
