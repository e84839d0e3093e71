//! Checks how the reported rates change the assignments. The receivers do not run.

use std::time::Duration;

use cep_layout::{PeerId, RangeSet};
use cep_messages::dispatch::{Progress, UploadLoad, WorkerReport};

use crate::cluster::{Cluster, SEGMENT_BYTES};
use crate::{FIRST_SEGMENT, add_worker};

const DOWNLOAD_BYTES_PER_S: u64 = 1_000_000;
const REPORT_INTERVAL_MS: u64 = 100;

fn send_progress(cluster: &mut Cluster, worker: PeerId, progress: Progress) {
    cluster.now += Duration::from_millis(REPORT_INTERVAL_MS);
    let report = WorkerReport::Progress(progress);
    cluster.planner.handle_report(cluster.now, worker, &report);
    cluster.run_planner();
}

fn count_assigned_cells(cluster: &Cluster, worker: PeerId) -> u64 {
    let assignments = cluster.get_assignments(worker).iter();
    assignments.map(|assignment| assignment.cells.count()).sum()
}

/// Returns whether a new worker pulls from the largest request, which has a saturated uplink.
fn is_lagging_worker_a_source(upload_bytes_per_s: u64) -> bool {
    let mut cluster = Cluster::new(1, 1, &vec![vec![0]; 40]);
    let relay = add_worker(&mut cluster, 0..38 * SEGMENT_BYTES);
    add_worker(&mut cluster, 38 * SEGMENT_BYTES..40 * SEGMENT_BYTES);
    for index in 0..20 {
        let busy_ms = index * REPORT_INTERVAL_MS;
        let progress = Progress {
            completed_cells: cluster.get_cells(&RangeSet::from(FIRST_SEGMENT)),
            download_bytes_per_s: DOWNLOAD_BYTES_PER_S,
            upload: UploadLoad {
                sent_bytes: upload_bytes_per_s * busy_ms / 1000,
                busy_ms,
            },
            ..Progress::default()
        };
        send_progress(&mut cluster, relay, progress);
    }
    let worker = add_worker(&mut cluster, FIRST_SEGMENT);
    cluster.run_planner();
    let mut assignments = cluster.get_assignments(worker).iter();
    assignments.any(|assignment| assignment.source.peer == relay)
}

#[test]
fn a_lagging_worker_relays_only_over_a_strong_uplink() {
    assert!(is_lagging_worker_a_source(DOWNLOAD_BYTES_PER_S));
    assert!(!is_lagging_worker_a_source(DOWNLOAD_BYTES_PER_S / 10));
}

#[test]
fn a_request_with_slack_has_less_work_assigned() {
    let mut cluster = Cluster::new(1, 1, &vec![vec![0]; 40]);
    for _ in 0..8 {
        add_worker(&mut cluster, 0..40 * SEGMENT_BYTES);
    }
    assert!(cluster.run_until_complete(crate::TIMEOUT));
    let [urgent, relaxed] =
        [40, 10].map(|segment_count| add_worker(&mut cluster, 0..segment_count * SEGMENT_BYTES));
    cluster.run_planner();
    let [urgent_count, relaxed_count] =
        [urgent, relaxed].map(|worker| count_assigned_cells(&cluster, worker));
    assert!(
        relaxed_count > 0 && 3 * relaxed_count < 2 * urgent_count,
        "{relaxed_count} and {urgent_count} cells"
    );
}
