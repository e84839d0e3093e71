//! A worker has no route only if every node has just failed it.

use cep_messages::dispatch::UnreachableNodes;

use super::*;

const HOLDER: PeerId = PeerId(0);

/// Adds workers with disjoint ranges that cannot reach [`HOLDER`].
fn add_partitioned_workers(cluster: &mut Cluster, worker_count: u64) -> Vec<PeerId> {
    let add_partitioned = |index: u64| {
        let worker = add_worker(cluster, index * SEGMENT_BYTES..(index + 1) * SEGMENT_BYTES);
        cluster.blocked_pairs.insert((worker, HOLDER));
        report_unreachable(cluster, worker, &[0], &[]);
        worker
    };
    (0..worker_count).map(add_partitioned).collect()
}

fn report_unreachable(cluster: &mut Cluster, worker: PeerId, current: &[u64], earlier: &[u64]) {
    let [current, earlier] =
        [current, earlier].map(|ids| ids.iter().copied().map(NodeId).collect());
    let report = WorkerReport::Unreachable(UnreachableNodes { current, earlier });
    cluster.planner.handle_report(cluster.now, worker, &report);
}

fn block_stages(cluster: &mut Cluster, worker: PeerId) {
    cluster
        .blocked_pairs
        .extend((100..1000).map(|id| (worker, PeerId(id))));
}

/// Runs one tick, and returns whether each of the `workers` that is incomplete has a route.
fn maintain_routes(cluster: &mut Cluster, workers: &[PeerId]) -> Vec<bool> {
    cluster.run_tick();
    // A worker has no needed cells, and so no route, until its last snapshot is indexed.
    cluster.run_planner();
    let incomplete = workers
        .iter()
        .filter(|worker| !cluster.receivers[worker].missing.is_empty());
    incomplete
        .map(|&worker| cluster.planner.reroute_cells(cluster.now, worker))
        .collect()
}

/// Runs until the `workers` are complete. Each must have a route, or wait for one, all the time.
fn complete_through_routes(cluster: &mut Cluster, workers: &[PeerId]) {
    let deadline = cluster.now + TIMEOUT;
    while let routes @ [_, ..] = &maintain_routes(cluster, workers)[..] {
        assert!(
            !routes.contains(&false) && cluster.now < deadline,
            "{routes:?}"
        );
    }
}

fn exhaust_routes(cluster: &mut Cluster, workers: &[PeerId]) {
    let mut is_exhausted = vec![false; workers.len()];
    while is_exhausted.contains(&false) {
        assert!(cluster.now < TIMEOUT, "{is_exhausted:?}");
        for (index, has_route) in maintain_routes(cluster, workers).iter().enumerate() {
            is_exhausted[index] |= !has_route;
        }
    }
}

#[test]
fn workers_wait_for_a_node_that_is_full_of_routes() {
    let mut cluster = Cluster::new(1, 2, &vec![vec![0]; 24]);
    let workers = add_partitioned_workers(&mut cluster, 24);
    complete_through_routes(&mut cluster, &workers);
}

#[test]
fn failed_routes_do_not_keep_a_node_full() {
    let mut cluster = Cluster::new(1, 2, &vec![vec![0]; 24]);
    let workers = add_partitioned_workers(&mut cluster, 24);
    workers
        .iter()
        .for_each(|&worker| block_stages(&mut cluster, worker));
    exhaust_routes(&mut cluster, &workers);
}

#[test]
fn node_that_was_unreachable_earlier_is_a_route() {
    let mut cluster = Cluster::new(1, 2, &[vec![0]]);
    let workers = add_partitioned_workers(&mut cluster, 1);
    report_unreachable(&mut cluster, workers[0], &[0], &[1]);
    complete_through_routes(&mut cluster, &workers);
}

#[test]
fn route_that_failed_in_an_earlier_partition_is_tried_again() {
    let mut cluster = Cluster::new(1, 2, &[vec![0], vec![0]]);
    let workers = add_partitioned_workers(&mut cluster, 2);
    report_unreachable(&mut cluster, workers[1], &[0, 1], &[]);
    assert_eq!(maintain_routes(&mut cluster, &workers), [true, false]);

    report_unreachable(&mut cluster, workers[1], &[], &[]);
    assert!(!maintain_routes(&mut cluster, &workers)[1]);
    report_unreachable(&mut cluster, workers[1], &[0], &[]);
    complete_through_routes(&mut cluster, &workers);
}

#[test]
fn workers_do_not_wait_for_a_node_that_cannot_reach_the_holder() {
    let mut cluster = Cluster::new(1, 2, &vec![vec![0]; 48]);
    let workers = add_partitioned_workers(&mut cluster, 48);
    cluster
        .blocked_pairs
        .extend((100..1000).map(|id| (PeerId(id), HOLDER)));
    exhaust_routes(&mut cluster, &workers);
    assert!(cluster.now < Duration::from_secs(5), "{:?}", cluster.now);
}

/// Returns a cluster whose only route has just lost [`HOLDER`], and its 8 routed and 8 waiting workers.
fn start_route_outage() -> (Cluster, Vec<PeerId>) {
    let mut cluster = Cluster::new(1, 2, &vec![vec![0]; 16]);
    let workers = add_partitioned_workers(&mut cluster, 16);
    while cluster.receivers[&workers[0]].held.is_empty() {
        assert!(cluster.now < TIMEOUT);
        maintain_routes(&mut cluster, &workers);
    }
    cluster
        .blocked_pairs
        .extend((100..1000).map(|id| (PeerId(id), HOLDER)));
    (cluster, workers)
}

#[test]
fn workers_complete_through_a_route_that_recovers() {
    let (mut cluster, workers) = start_route_outage();
    let outage_end = cluster.now + Duration::from_secs(15);
    while cluster.now < outage_end {
        maintain_routes(&mut cluster, &workers);
    }
    cluster
        .blocked_pairs
        .retain(|(receiver, _)| workers.contains(receiver));
    while !maintain_routes(&mut cluster, &workers).is_empty() {
        assert!(cluster.now < outage_end + TIMEOUT);
    }
}

#[test]
fn wait_for_a_route_that_does_not_recover_times_out() {
    let (mut cluster, workers) = start_route_outage();
    let deadline = cluster.now + Duration::from_secs(21);
    exhaust_routes(&mut cluster, &workers);
    assert!(cluster.now < deadline, "{:?}", cluster.now);
}

#[test]
fn idle_relay_with_all_bytes_of_a_lost_cell_postpones_its_loss() {
    let create_extent = |offset| {
        let pattern = cep_layout::Pattern::new(offset, 1000, [(14_400, 40)]).unwrap();
        Extent::from_patterns([pattern]).unwrap()
    };
    for (relayed, requested, expected) in [
        ((0..SEGMENT_BYTES).into(), create_extent(0), true),
        (create_extent(0), create_extent(0), true),
        (create_extent(0), create_extent(5000), false),
    ] {
        let mut cluster = Cluster::new(1, 1, &[vec![0]]);
        let relay = cluster.add_worker(VERSIONS[0], relayed, true);
        assert!(cluster.run_until_complete(Duration::from_secs(60)));
        cluster.send_snapshot(relay);
        cluster.remove_peer(PeerId(0));
        let reader = cluster.add_worker(VERSIONS[0], requested, true);
        cluster.run_planner();
        assert_eq!(cluster.planner.has_busy_relay(reader), expected);
    }
}
