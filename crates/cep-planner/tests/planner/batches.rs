//! A busy leader, which searches in batches on several threads.

use std::time::Duration;

use cep_layout::{PeerId, RangeSet};

use crate::cluster::{Cluster, SEGMENT_BYTES};
use crate::{add_random_worker, add_worker};

/// The time for which each report waits for the leader, which is busy all along.
const QUEUE_DELAY: Duration = Duration::from_millis(50);
const MAX_TICK_COUNT: usize = 2000;

fn create_cluster(seed: u64, holder_sets: &[Vec<u64>], settings: &str) -> Cluster {
    let mut cluster = Cluster::new(seed, 4, holder_sets);
    cluster.settings = settings.parse().unwrap();
    cluster.start_term();
    cluster
}

/// Runs until `workers` are complete, and calls `check` after each tick. Returns the share of the
/// ticks with batches.
fn run_busy_leader(cluster: &mut Cluster, workers: &[PeerId], check: impl Fn(&Cluster)) -> f64 {
    let mut batching_count = 0;
    for tick_count in 1..MAX_TICK_COUNT {
        let start = cluster.now;
        for _ in 0..10 {
            cluster.now += QUEUE_DELAY / 10;
            if cluster.now > start + QUEUE_DELAY / 2 {
                cluster.run_planner();
            }
        }
        check(cluster);
        batching_count += usize::from(cluster.planner.is_batching());
        cluster.run_tick();
        cluster.planner.record_busy_time(cluster.now - start);
        if workers
            .iter()
            .all(|it| cluster.receivers[it].missing.is_empty())
        {
            return batching_count as f64 / tick_count as f64;
        }
    }
    panic!("workers are incomplete after {MAX_TICK_COUNT} ticks");
}

#[test]
fn searches_of_one_batch_assign_no_cell_twice() {
    let holder_sets = vec![vec![0, 1, 2, 3]; 4];
    let mut cluster = create_cluster(1, &holder_sets, "search_threads=3,sharing=false");
    let add = |index: u64| add_worker(&mut cluster, index * 50_000..4 * SEGMENT_BYTES);
    let workers = Vec::from_iter((0..24).map(add));

    let batching_share = run_busy_leader(&mut cluster, &workers, |cluster| {
        for &worker in &workers {
            let cells = || cluster.get_assignments(worker).iter().map(|it| &it.cells);
            let distinct = RangeSet::from_iter(cells().flatten());
            assert_eq!(cells().map(RangeSet::count).sum::<u64>(), distinct.count());
        }
    });

    assert!(batching_share > 0.5, "batching_share={batching_share}");
    let holder_bytes: u64 = (0..4).map(|it| crate::get_sent_bytes(&cluster, it)).sum();
    assert!(
        2 * holder_bytes < cluster.sent_bytes.values().sum(),
        "holder_bytes={holder_bytes}"
    );
}

#[test]
fn batches_complete_every_request_despite_lost_and_repeated_messages() {
    let holder_sets = [vec![0, 1], vec![1], vec![2, 0], vec![1, 2, 3], vec![3]];
    for seed in 0..5 {
        let mut cluster = create_cluster(seed, &holder_sets, "search_threads=3");
        cluster.fault_probability = 0.1;
        (0..40).for_each(|_| add_random_worker(&mut cluster, 5 * SEGMENT_BYTES));
        let workers = Vec::from_iter(cluster.receivers.keys().copied());
        assert!(
            run_busy_leader(&mut cluster, &workers, |_| {}) > 0.0,
            "seed {seed}"
        );
    }
}
