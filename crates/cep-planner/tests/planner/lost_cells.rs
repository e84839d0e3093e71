//! Cells without a holder must not use up the searches of a receiver.

use cep_layout::{Extent, PeerId};

use super::cluster::{Cluster, SEGMENT_BYTES};
use super::{TIMEOUT, add_worker, create_rows};

#[test]
fn relays_without_the_lost_bytes_do_not_hide_the_other_cells() {
    const LOST_SEGMENT_COUNT: u64 = 100;
    const ROW_COUNT: u64 = LOST_SEGMENT_COUNT * SEGMENT_BYTES / 14_400;
    let stored = LOST_SEGMENT_COUNT * SEGMENT_BYTES..(LOST_SEGMENT_COUNT + 1) * SEGMENT_BYTES;
    let mut holder_sets = vec![vec![0]; LOST_SEGMENT_COUNT as usize];
    holder_sets.push(vec![1]);
    for seed in 0..5 {
        let mut cluster = Cluster::new(seed, 2, &holder_sets);
        cluster.settings.staging = false;
        cluster.start_term();
        for _ in 0..12 {
            add_worker(&mut cluster, create_rows(0, 100, ROW_COUNT));
        }
        // A holder offers no cell that a relay has to a receiver that has yet to search.
        add_worker(&mut cluster, stored.clone());
        assert!(cluster.run_until_complete(TIMEOUT));
        cluster.remove_peer(PeerId(0));
        let extents = vec![create_rows(7000, 100, ROW_COUNT), stored.clone().into()];
        let worker = add_worker(&mut cluster, Extent::from_extents(extents).unwrap());
        cluster.run_planner();
        assert!(!cluster.get_assignments(worker).is_empty(), "seed {seed}");
    }
}
