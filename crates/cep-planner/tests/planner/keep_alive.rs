//! Checks what a new leader assigns to receivers that were stalled during its absence.

use std::time::Duration;

use cep_layout::PeerId;
use cep_messages::dispatch::{Progress, WorkerReport};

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

/// Returns the number of assignments that pass the holder's queue.
fn count_holder_keep_alives(cluster: &Cluster) -> usize {
    let workers = cluster.receivers.keys();
    workers
        .flat_map(|&worker| cluster.get_assignments(worker))
        .filter(|assignment| assignment.rank.order == 0 && assignment.source.peer == PeerId(0))
        .count()
}

#[test]
fn a_stall_before_the_election_counts_toward_the_keep_alive() {
    for (outage, expected_count) in [(Duration::from_secs(1), 0), (LONG_OUTAGE, 1)] {
        let mut cluster = start_after_outage(1, outage);
        assert_eq!(count_holder_keep_alives(&cluster), 0);
        report_stalls(&mut cluster);
        assert_eq!(count_holder_keep_alives(&cluster), expected_count);
    }
}

#[test]
fn keep_alives_after_an_outage_do_not_overload_a_hot_holder() {
    let mut cluster = start_after_outage(400, LONG_OUTAGE);
    report_stalls(&mut cluster);
    let keep_alive_count = count_holder_keep_alives(&cluster);
    assert!(keep_alive_count <= 32, "{keep_alive_count} assignments");
}
