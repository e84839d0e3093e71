//! Checks the claim of an edge cell, which few of a hot region's relays have entirely.

use std::ops::Range;
use std::time::Duration;

use cep_layout::{PeerId, RangeSet};

use crate::cluster::{Cluster, VERSIONS};
use crate::{TIMEOUT, add_worker};

const RANGE_END: u64 = 500_000;
/// The bytes of the tested workers that only one relay has.
const RARE_BYTES: Range<u64> = 1000..2000;
const STATUS_COUNT: usize = 100;

/// Returns a cluster without a holder, and the only relay with `RARE_BYTES`. The other relays have
/// the rest of that cell.
fn start_with_edge_cell() -> (Cluster, PeerId) {
    let mut cluster = Cluster::new(1, 1, &[vec![0]]);
    add_partial_relays(&mut cluster, 20);
    let relay = add_worker(&mut cluster, 500..RANGE_END);
    assert!(cluster.run_until_complete(TIMEOUT));
    add_partial_relays(&mut cluster, 180);
    cluster.remove_peer(PeerId(0));
    (cluster, relay)
}

fn add_partial_relays(cluster: &mut Cluster, count: u64) {
    for index in 0..count {
        add_worker(cluster, RARE_BYTES.end + index..RANGE_END);
    }
    assert!(cluster.run_until_complete(TIMEOUT));
}

fn is_first_cell_claimed(cluster: &mut Cluster, worker: PeerId) -> bool {
    let cells = cluster.planner.update_source_cells(worker);
    cells.relayed_cells.overlaps(&(0..1))
}

/// Adds a worker that needs `RARE_BYTES` and is no relay, and waits for the claim of their cell.
fn add_worker_with_claim(cluster: &mut Cluster) -> PeerId {
    let worker = cluster.add_worker(VERSIONS[0], (RARE_BYTES.start..RANGE_END).into(), false);
    cluster.run_planner();
    assert!((0..STATUS_COUNT).any(|_| is_first_cell_claimed(cluster, worker)));
    worker
}

#[test]
fn a_claim_lasts_until_its_relay_is_lost() {
    let (mut cluster, relay) = start_with_edge_cell();
    let mut other_relays: Vec<_> = cluster.receivers.keys().copied().collect();
    other_relays.retain(|&other| other != relay);
    let worker = add_worker_with_claim(&mut cluster);
    for other_relay in other_relays {
        cluster.remove_peer(other_relay);
        assert!(is_first_cell_claimed(&mut cluster, worker));
    }
    cluster.remove_peer(relay);
    let cells = cluster.planner.update_source_cells(worker);
    assert_eq!(cells.relayed_cells, RangeSet::new());
}

#[test]
fn a_cell_stays_claimed_until_it_is_delivered() {
    let (mut cluster, _) = start_with_edge_cell();
    for _ in 0..10 {
        let worker = add_worker_with_claim(&mut cluster);
        let deadline = cluster.now + Duration::from_secs(2);
        while cluster.receivers[&worker].missing.overlaps(&RARE_BYTES) {
            assert!(is_first_cell_claimed(&mut cluster, worker));
            assert!(cluster.now < deadline);
            cluster.run_tick();
        }
    }
}

#[test]
fn a_claim_lapses_when_its_relay_turns_out_to_lack_the_bytes() {
    let (mut cluster, relay) = start_with_edge_cell();
    let worker = add_worker_with_claim(&mut cluster);
    let relay = cluster.receivers.get_mut(&relay).unwrap();
    relay.held.remove(0..1500);
    assert!(!cluster.run_until_complete(Duration::from_secs(5)));
    assert!(!(0..STATUS_COUNT).any(|_| is_first_cell_claimed(&mut cluster, worker)));
}
