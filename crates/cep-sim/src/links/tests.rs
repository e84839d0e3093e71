//! Runs in virtual time with a constant CPU clock, so every result is deterministic.

use serde_json::{Value, json};

use super::*;

const MB: u64 = 1_000_000;

fn build_node(id: String, key: &str, patterns: Value) -> Value {
    json!({"id": id, "upload_bytes_per_s": MB, "download_bytes_per_s": MB, key: patterns})
}

fn build_workload(holders: &[Value], workers: &[Value], faults: Value) -> Workload {
    let build_nodes = |prefix: &str, key: &str, extents: &[Value]| -> Vec<Value> {
        let extents = extents.iter().cloned().enumerate();
        extents
            .map(|(index, extent)| build_node(format!("{prefix}{index}"), key, extent))
            .collect()
    };
    let document = json!({
        "name": "test",
        "dataset_bytes": 8 * MB,
        "holders": build_nodes("h", "extents", holders),
        "workers": build_nodes("w", "selection", workers),
        "faults": faults,
    });
    serde_json::from_value(document).unwrap()
}

fn run(workload: &Workload, file_starts: Vec<u64>) -> Summary {
    let dataset = Dataset::seal(workload, file_starts).unwrap();
    let bound = Bound::compute(workload, &dataset);
    let summary = simulate(workload, &dataset, bound, &Options::default()).unwrap();
    let SentBytes {
        holders,
        stages,
        workers,
    } = summary.sent_bytes;
    assert_eq!(summary.incomplete_count, 0, "{summary:?}");
    assert!(summary.ratio >= 1.0, "{summary:?}");
    assert!(
        holders + stages + workers >= summary.requested_bytes,
        "{summary:?}"
    );
    summary
}

#[test]
fn bound_has_download_upload_and_first_copy_terms() {
    let holders = [json!([[0, 8 * MB]]), json!([[6 * MB, 2 * MB]])];
    let workers = [
        json!([[0, 3 * MB]]),
        json!([[2 * MB, 3 * MB]]),
        json!([[7 * MB, MB]]),
    ];
    let workload = build_workload(&holders, &workers, json!([]));
    let bound = Bound::compute(&workload, &Dataset::seal(&workload, vec![0]).unwrap());
    assert_eq!((bound.download_s, bound.upload_s), (3.0, 1.4));
    assert!((bound.get_max_s() - 5.0).abs() < 1e-3, "{bound:?}");
}

#[test]
fn one_transfer_runs_at_the_link_rate() {
    let whole = [json!([[0, 8 * MB]])];
    let summary = run(&build_workload(&whole, &whole, json!([])), vec![0]);
    assert!(summary.ratio < 1.1, "{summary:?}");
}

#[test]
fn workers_relay_a_shared_range() {
    let workers = vec![json!([[77, 7 * MB]]); 24];
    let summary = run(
        &build_workload(&[json!([[0, 8 * MB]])], &workers, json!([])),
        vec![0],
    );
    assert!(
        summary.sent_bytes.workers > 10 * summary.sent_bytes.holders,
        "{summary:?}"
    );
}

#[test]
fn workers_of_a_hot_range_reuse_their_connections() {
    let workers = vec![json!([[77, 7 * MB]]); 200];
    let summary = run(
        &build_workload(&[json!([[0, 8 * MB]])], &workers, json!([])),
        vec![0],
    );
    // Without the pause between connections there are about 70.
    assert!(summary.connections_per_worker < 45.0, "{summary:?}");
}

#[test]
fn strided_requests_complete_across_files_strided_holders_and_faults() {
    let holders = [
        json!([[0, 1000, 2000, 4000]]),
        json!([[1000, 1000, 2000, 4000]]),
        json!([[MB, 2 * MB]]),
    ];
    let workers: Vec<_> = (0..12)
        .map(|index| json!([[300 * index, 6000, 14_400, 550]]))
        .collect();
    let faults = json!([
        {"at_s": 0.5, "action": "kill", "target": "leader"},
        {"at_s": 2.0, "action": "kill", "target": "h2", "duration_s": 1.0},
        {"at_s": 1.0, "action": "pause", "target": "w1", "duration_s": 1.0},
        {"at_s": 1.0, "action": "kill", "target": "w2"},
    ]);
    let summary = run(
        &build_workload(&holders, &workers, faults),
        vec![0, 3 * MB + 1, 5 * MB],
    );
    assert_eq!(summary.requested_bytes, 11 * 6000 * 550);
    assert!(summary.rebuild_ms.is_some());
}
