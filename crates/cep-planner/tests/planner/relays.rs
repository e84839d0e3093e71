//! Checks the choice between holders and relays, and the number of assignments that it takes.

use cep_layout::{Extent, Pattern, PeerId};
use cep_messages::dispatch::UploadLoad;

use crate::cluster::{Cluster, SEGMENT_BYTES};
use crate::{TIMEOUT, add_worker, create_rows, get_sent_bytes};

/// Returns a cluster in which holder `i` stores segment `i`.
fn create_cluster(holder_count: u64) -> Cluster {
    let holder_sets = Vec::from_iter((0..holder_count).map(|holder| vec![holder]));
    Cluster::new(1, holder_count, &holder_sets)
}

#[test]
fn every_cell_from_a_partial_relay_has_a_fallback() {
    const HOLDER_COUNT: u64 = 96;
    let create_runs = |length| {
        let pattern = Pattern::new(100_000, length, [(SEGMENT_BYTES, HOLDER_COUNT)]).unwrap();
        Extent::from_patterns([pattern]).unwrap()
    };
    let mut cluster = create_cluster(HOLDER_COUNT);
    let relay = add_worker(&mut cluster, create_runs(2000));
    assert!(cluster.run_until_complete(TIMEOUT));
    let worker = add_worker(&mut cluster, create_runs(2010));
    cluster.run_planner();
    let assignments = cluster.get_assignments(worker).iter();
    let relayed = Vec::from_iter(assignments.filter(|it| it.source.peer == relay));
    assert!(relayed.iter().any(|it| it.fallbacks.len() == 3));
    for assignment in relayed {
        let holders = assignment.fallbacks.iter().map(|source| source.peer.0);
        let stored = holders.map(|holder| holder * SEGMENT_BYTES..(holder + 1) * SEGMENT_BYTES);
        let cells = assignment
            .cells
            .subtract(&cluster.get_cells(&stored.collect()));
        assert!(cells.is_empty(), "{assignment:?}");
    }
}

#[test]
fn a_busy_leader_prefers_idle_holders_to_a_relay_once_their_rates_are_proven() {
    let count_relayed_bytes = |holder_rate: u64| {
        let mut cluster = create_cluster(8);
        cluster.is_leader_busy = true;
        let relay = add_worker(&mut cluster, 0..8 * SEGMENT_BYTES);
        for has_second_worker in [false, true] {
            if has_second_worker {
                add_worker(&mut cluster, 0..8 * SEGMENT_BYTES);
            }
            while cluster.receivers.values().any(|it| !it.missing.is_empty()) {
                assert!(cluster.now < TIMEOUT);
                let load = UploadLoad {
                    sent_bytes: cluster.now.as_millis() as u64 * holder_rate / 1000,
                    busy_ms: 0,
                };
                for holder in (0..8).map(PeerId) {
                    cluster
                        .planner
                        .handle_upload_load(cluster.now, holder, load);
                }
                cluster.run_tick();
            }
        }
        get_sent_bytes(&cluster, relay.0)
    };
    let [unproven, proven] = [0, 1_000_000].map(count_relayed_bytes);
    assert!(2 * proven < unproven, "{proven} and {unproven}");
}

#[test]
fn a_busy_leader_finds_the_dense_relays_among_sparse_ones() {
    const DENSE_WORKER_COUNT: u64 = 12;
    let mut cluster = Cluster::new(1, 1, &vec![vec![0]; 4]);
    cluster.is_leader_busy = true;
    for index in 0..60 {
        add_worker(&mut cluster, create_rows(index * 200, 1000, 190));
    }
    assert!(cluster.run_until_complete(TIMEOUT));
    let old_bytes = get_sent_bytes(&cluster, 0);
    for _ in 0..DENSE_WORKER_COUNT {
        add_worker(&mut cluster, 0..4 * SEGMENT_BYTES);
    }
    assert!(cluster.run_until_complete(TIMEOUT));
    let copy_count = (get_sent_bytes(&cluster, 0) - old_bytes) as f64 / (4 * SEGMENT_BYTES) as f64;
    assert!(copy_count < 3.0, "{copy_count}");
}

#[test]
fn large_assignments_make_new_relays_affordable_for_workers_with_many_connections() {
    const HOLDER_COUNT: u64 = 64;
    let count_hot_bytes = |connection_bytes| {
        let mut cluster = create_cluster(HOLDER_COUNT + 1);
        cluster.settings.connection_bytes = connection_bytes;
        cluster.settings.staging = false;
        cluster.start_term();
        for index in 0..40 {
            let offset = SEGMENT_BYTES + index * 17_000;
            let own = Pattern::new(offset, 2000, [(SEGMENT_BYTES, HOLDER_COUNT)]).unwrap();
            let extents = vec![
                Extent::from_patterns([own]).unwrap(),
                (0..SEGMENT_BYTES).into(),
            ];
            add_worker(&mut cluster, Extent::from_extents(extents).unwrap());
        }
        assert!(cluster.run_until_complete(TIMEOUT));
        get_sent_bytes(&cluster, 0)
    };
    let [priced_bytes, free_bytes] = [1e12, 1e3].map(count_hot_bytes);
    assert!(free_bytes < priced_bytes, "{free_bytes} and {priced_bytes}");
}

#[test]
fn a_busy_leader_soon_shares_the_stalled_assignments_of_an_idle_worker() {
    let mut cluster = Cluster::new(1, 2, &vec![vec![0, 1]; 4]);
    cluster.is_leader_busy = true;
    let worker = add_worker(&mut cluster, 0..4 * SEGMENT_BYTES);
    while cluster.receivers[&worker].missing.count() > SEGMENT_BYTES / 4 {
        cluster.run_tick();
    }
    let source = cluster.get_assignments(worker)[0].source.peer;
    cluster.stalled_sources.insert(source);
    let stalled_at = cluster.now;
    assert!(cluster.run_until_complete(TIMEOUT));
    let wait = cluster.now - stalled_at;
    assert!(wait.as_millis() <= 500, "{wait:?}");
}

#[test]
fn a_holder_that_delivers_stays_in_use_while_its_reports_are_stalled() {
    let mut cluster = Cluster::new(1, 2, &vec![vec![0, 1]; 16]);
    let worker = add_worker(&mut cluster, 0..16 * SEGMENT_BYTES);
    while !cluster.receivers[&worker].missing.is_empty() {
        assert!(cluster.now < TIMEOUT);
        let load = UploadLoad::default();
        (cluster.planner).handle_upload_load(cluster.now, PeerId(0), load);
        cluster.run_tick();
    }
    let sent_bytes = get_sent_bytes(&cluster, 1);
    assert!(sent_bytes > 6 * SEGMENT_BYTES, "{sent_bytes}");
}
