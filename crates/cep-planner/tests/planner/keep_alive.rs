//! Checks what the planner assigns to stalled receivers.

use std::time::Duration;

use cep_layout::{PeerId, RangeSet};
use cep_messages::dispatch::{Assignment, Progress, WorkerReport};

use crate::add_worker;
use crate::cluster::{Cluster, SEGMENT_BYTES};

const SEGMENT_COUNT: u64 = 40;
const LONG_OUTAGE: Duration = Duration::from_secs(20);

/// Starts workers on one holder's data, which receive some bytes and then none for `outage`.
fn start_after_outage(worker_count: usize, outage: Duration) -> Cluster {
    let mut cluster = Cluster::new(1, 1, &vec![vec![0]; SEGMENT_COUNT as usize]);
    for _ in 0..worker_count {
        add_worker(&mut cluster, 0..SEGMENT_COUNT * SEGMENT_BYTES);
    }
    cluster.run_tick();
    cluster.now += outage;
    cluster.start_term();
    cluster.run_planner();
    cluster
}

/// Lets every worker report no new byte for 2 s.
fn report_stalls(cluster: &mut Cluster) {
    for _ in 0..4 {
        cluster.now += Duration::from_millis(500);
        for (&worker, receiver) in &cluster.receivers {
            let report = WorkerReport::Progress(Progress {
                held_bytes: receiver.held.count(),
                ..Progress::default()
            });
            cluster.planner.handle_report(cluster.now, worker, &report);
        }
        cluster.run_planner();
    }
}

/// Returns the assignments that pass the holder's queue.
fn list_holder_keep_alives(cluster: &Cluster) -> Vec<&Assignment> {
    let workers = cluster.receivers.keys();
    workers
        .flat_map(|&worker| cluster.get_assignments(worker))
        .filter(|assignment| assignment.rank.order == 0 && assignment.source.peer == PeerId(0))
        .collect()
}

#[test]
fn a_stall_before_the_election_counts_toward_the_keep_alive() {
    for (outage, expected_count) in [(Duration::from_secs(1), 0), (LONG_OUTAGE, 1)] {
        let mut cluster = start_after_outage(1, outage);
        assert_eq!(list_holder_keep_alives(&cluster).len(), 0);
        report_stalls(&mut cluster);
        assert_eq!(list_holder_keep_alives(&cluster).len(), expected_count);
    }
}

#[test]
fn keep_alives_after_an_outage_do_not_overload_a_hot_holder() {
    let mut cluster = start_after_outage(400, LONG_OUTAGE);
    report_stalls(&mut cluster);
    let keep_alive_count = list_holder_keep_alives(&cluster).len();
    assert!(keep_alive_count <= 32, "{keep_alive_count} assignments");
}

#[test]
fn keep_alives_at_a_holder_are_not_copies_of_one_cell() {
    let mut cluster = Cluster::new(1, 1, &vec![vec![0]; 8]);
    for _ in 0..8 {
        add_worker(&mut cluster, 0..8 * SEGMENT_BYTES);
    }
    // No receiver runs, so all of them stall.
    while cluster.now < Duration::from_secs(12) {
        cluster.run_planner();
        cluster.now += Duration::from_millis(250);
    }
    let keep_alives = list_holder_keep_alives(&cluster);
    let cells: RangeSet = keep_alives
        .iter()
        .flat_map(|assignment| assignment.cells.iter())
        .collect();
    assert_eq!((keep_alives.len(), cells.count()), (8, 8));
}
