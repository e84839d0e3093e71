//! What the planner assigns from the caches of nodes.

use cep_layout::{PeerId, RangeSet};
use cep_messages::cache::derive_cache_peer;

use crate::cluster::{Cluster, SEGMENT_BYTES, VERSIONS};

const SEGMENT_COUNT: u64 = 256;

/// Returns the end of the first cells that a worker is assigned, as a share of all cached cells.
fn find_assigned_end(seed: u64, has_address: bool) -> f64 {
    let mut cluster = Cluster::new(seed, 2, &vec![vec![0]; SEGMENT_COUNT as usize]);
    let (bytes, node) = (0..SEGMENT_COUNT * SEGMENT_BYTES, PeerId(1));
    let cells = cluster.get_cells(&RangeSet::from(bytes.clone()));
    let cache = (node, derive_cache_peer(node, VERSIONS[0]));
    (cluster.planner).set_cached_cells(cluster.now, cache, VERSIONS[0], cells.clone());
    cluster.run_planner();
    let worker = cluster.add_worker(VERSIONS[0], bytes.into(), has_address);
    cluster.run_planner();
    let assignments = cluster.get_assignments(worker).iter();
    let ends = assignments.map(|assignment| assignment.cells.bounds().unwrap().end);
    ends.max().unwrap() as f64 / cells.count() as f64
}

#[test]
fn only_workers_without_relays_read_caches_in_order() {
    let ends = |has_address| (0..10).map(move |seed| find_assigned_end(seed, has_address));
    assert!(ends(false).all(|end| end < 0.25));
    assert!(ends(true).any(|end| end > 0.5));
}
