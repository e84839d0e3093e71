//! Runs in virtual time without CPU time, so every result is deterministic.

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
    let summary = simulate(workload, &dataset, &Options::default()).unwrap();
    assert!(summary.floor_ratio >= Some(1.0), "{summary:?}");
    summary
}

#[test]
fn one_transfer_runs_at_the_link_rate() {
    let whole = [json!([[0, 8 * MB]])];
    let summary = run(&build_workload(&whole, &whole, json!([])), vec![0]);
    assert!(summary.floor_ratio < Some(1.1), "{summary:?}");
}

#[test]
fn workers_relay_a_shared_range() {
    let workers = vec![json!([[77, 7 * MB]]); 24];
    let summary = run(
        &build_workload(&[json!([[0, 8 * MB]])], &workers, json!([])),
        vec![0],
    );
    assert!(
        summary.worker_sent_bytes > 10 * summary.holder_sent_bytes,
        "{summary:?}"
    );
}

#[test]
fn a_rack_link_limits_only_the_traffic_between_racks() {
    let whole = [json!([[0, 8 * MB]])];
    let mut workload = build_workload(&whole, &whole, json!([]));
    let rack = json!({"id": "r0", "upload_bytes_per_s": MB, "download_bytes_per_s": MB / 2});
    workload.racks.push(serde_json::from_value(rack).unwrap());
    workload.workers[0].rack = Some("r0".to_owned());
    let summary = run(&workload, vec![0]);
    assert!(summary.floor_ratio > Some(2.0), "{summary:?}");
    assert!(summary.rack_received_bytes > 8 * MB, "{summary:?}");
    workload.holders[0].rack = Some("r0".to_owned());
    let summary = run(&workload, vec![0]);
    assert!(summary.floor_ratio < Some(1.1), "{summary:?}");
    assert!(summary.rack_received_bytes < MB / 10, "{summary:?}");
}

#[test]
fn a_shared_host_receives_the_union_of_each_job_once() {
    let workers = [0, 1, 2, 6].map(|start| json!([[start * MB, 2 * MB]]));
    let mut workload = build_workload(&[json!([[0, 8 * MB]])], &workers, json!([]));
    let host = json!({"id": "c0", "upload_bytes_per_s": MB, "download_bytes_per_s": MB / 2});
    workload.hosts.push(serde_json::from_value(host).unwrap());
    for worker in &mut workload.workers {
        worker.host = Some("c0".to_owned());
    }
    workload.workers[2].start = Duration::from_secs(1);
    workload.workers[3].job = "other".parse().unwrap();
    let summary = run(&workload.merge_hosts().unwrap(), vec![0]);
    assert!(summary.completion_s.keys().eq(["c0", "c0-1"]));
    assert_eq!(summary.worker_received_bytes / MB, 6, "{summary:?}");
    assert!(summary.makespan_s > Some(12.0), "{summary:?}");
}

#[test]
fn the_leader_names_the_limiting_resource() {
    let to_rate = |bytes_per_s: u64| bytes_per_s.try_into().unwrap();
    let quarters: Vec<_> = (0..4)
        .map(|index| json!([[index * 2 * MB, 2 * MB]]))
        .collect();
    let mut workload = build_workload(&quarters, &quarters, json!([]));
    for holder in &mut workload.holders {
        holder.upload_bytes_per_s = to_rate(4 * MB);
    }
    let check_reason = |workload: &Workload, expected: &str| {
        let counts = run(workload, vec![0]).bottleneck_counts;
        let most_frequent = counts.iter().max_by_key(|(_, count)| **count).unwrap();
        assert_eq!(most_frequent.0, expected, "{counts:?}");
    };
    check_reason(
        &workload,
        "limited by the worker's disk or link, or a link that it shares",
    );

    workload.workers[1].download_bytes_per_s = to_rate(MB / 10);
    check_reason(
        &workload,
        "limited by the worker's disk or link, or a link that it shares",
    );
    workload.workers[1].download_bytes_per_s = to_rate(MB);

    workload.holders[1].upload_bytes_per_s = to_rate(MB / 10);
    check_reason(&workload, r#"limited by the link or disk of node "h1""#);
    workload.holders[1].upload_bytes_per_s = to_rate(4 * MB);

    let rack = json!({"id": "r0", "upload_bytes_per_s": 9 * MB, "download_bytes_per_s": 9 * MB});
    workload.racks.push(serde_json::from_value(rack).unwrap());
    for worker in &mut workload.workers {
        worker.rack = Some("r0".to_owned());
    }
    check_reason(
        &workload,
        "limited by the worker's disk or link, or a link that it shares",
    );
    workload.racks[0].download_bytes_per_s = to_rate(MB);
    check_reason(&workload, r#"limited by the link of location "r0""#);
}

#[test]
fn workers_that_keep_up_with_their_relays_are_limited_by_the_node() {
    let wholes = vec![json!([[0, 8 * MB]]); 12];
    let mut workload = build_workload(&wholes[..1], &wholes, json!([]));
    workload.holders[0].upload_bytes_per_s = (MB / 4).try_into().unwrap();
    let count_blames = |workload: &Workload| {
        let counts = run(workload, vec![0]).bottleneck_counts;
        let blames = counts
            .into_iter()
            .find(|(reason, _)| reason.contains("the worker's disk"));
        blames.map_or(0, |(_, count)| count)
    };
    for worker in &mut workload.workers[6..] {
        worker.download_bytes_per_s = (MB * 3 / 10).try_into().unwrap();
        worker.start = Duration::from_secs(3);
    }
    let blame_count = count_blames(&workload);
    assert!(blame_count < 5, "{blame_count}");

    workload.workers[0].download_bytes_per_s = (MB / 10).try_into().unwrap();
    assert!(count_blames(&workload) >= 10);
}

#[test]
fn saturated_rack_is_never_blamed_on_its_workers() {
    let quarters = [0, 2, 4, 6].map(|offset| json!([[offset * MB, 2 * MB]]));
    let mut workload = build_workload(&quarters, &quarters, json!([]));
    let rack = json!({"id": "r0", "upload_bytes_per_s": 9 * MB, "download_bytes_per_s": MB});
    workload.racks.push(serde_json::from_value(rack).unwrap());
    for worker in &mut workload.workers {
        worker.rack = Some("r0".to_owned());
    }
    let counts = run(&workload, vec![0]).bottleneck_counts;
    let is_blamed = |reason: &String| {
        reason.contains("the worker's") && !reason.contains("a link that it shares")
    };
    assert!(!counts.keys().any(is_blamed), "{counts:?}");
}

#[test]
fn a_worker_that_has_exited_does_not_relay() {
    let whole = json!([[0, 2 * MB]]);
    let mut workload = build_workload(&[json!([[0, 8 * MB]])], &[whole.clone(), whole], json!([]));
    workload.workers[1].start = Duration::from_secs(5);
    let summary = run(&workload, vec![0]);
    assert!(summary.holder_sent_bytes > 4 * MB, "{summary:?}");
}

#[test]
fn a_replica_takes_over_from_a_holder_that_stays_partitioned() {
    let whole = json!([[0, 8 * MB]]);
    let faults = json!([{"at_s": 1.0, "action": "partition", "target": "h0"}]);
    let workload = build_workload(&[whole.clone(), whole.clone()], &[whole], faults);
    let summary = run(&workload, vec![0]);
    assert!(summary.holder_upload_s[1] > 6.0, "{summary:?}");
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
    assert_eq!(summary.completion_s.len(), 11);
    assert!(summary.worker_received_bytes > 11 * 6000 * 550);
}

/// Returns the duration of a request of `length` bytes in `job`. It starts after 2 s, at a holder that
/// four other workers saturate for 7 s.
fn time_request_beside_a_long_job(length: u64, job: &str) -> f64 {
    let mut workers = Vec::from_iter((0..4).map(|index| json!([[index * 7 * MB / 4, 7 * MB / 4]])));
    workers.push(json!([[7 * MB, length]]));
    let mut workload = build_workload(&[json!([[0, 8 * MB]])], &workers, json!([]));
    (workload.workers[4].start, workload.workers[4].job) =
        (Duration::from_secs(2), job.parse().unwrap());
    let summary = run(&workload, vec![0]);
    let link_s = (7 * MB + length) as f64 / MB as f64;
    assert!(summary.makespan_s < Some(1.1 * link_s), "{summary:?}");
    summary.completion_s["w4"] - 2.0
}

#[test]
fn another_job_gets_half_of_a_saturated_holder() {
    let duration_s = time_request_beside_a_long_job(MB, "other");
    assert!((1.8..2.4).contains(&duration_s), "{duration_s}");
    assert!(time_request_beside_a_long_job(MB, "") > 4.0);
}

#[test]
fn a_short_request_gets_half_of_the_share_of_its_job() {
    let duration_s = time_request_beside_a_long_job(MB / 5, "");
    assert!(duration_s < 0.6, "{duration_s}");
}

#[test]
fn separate_jobs_relay_a_shared_range_as_one_job_does() {
    let workers = vec![json!([[0, 8 * MB]]); 24];
    let mut workload = build_workload(&[json!([[0, 8 * MB]])], &workers, json!([]));
    let one_job_s = run(&workload, vec![0]).makespan_s.unwrap();
    for worker in &mut workload.workers {
        worker.job = worker.id.parse().unwrap();
    }
    let summary = run(&workload, vec![0]);
    assert!(
        summary.makespan_s < Some(1.15 * one_job_s),
        "{one_job_s}: {summary:?}"
    );
}

#[test]
fn requests_that_share_no_bytes_finish_in_turn() {
    let workers = Vec::from_iter((0..16).map(|index| json!([[index * MB / 2, MB / 2]])));
    let mut workload = build_workload(&[json!([[0, 8 * MB]])], &workers, json!([]));
    for worker in &mut workload.workers {
        worker.download_bytes_per_s = (MB / 3).try_into().unwrap();
    }
    let mut options = Options::default();
    options.scheduler.settings.order_unshared = true;
    let dataset = Dataset::seal(&workload, vec![0]).unwrap();
    let summary = simulate(&workload, &dataset, &options).unwrap();
    let makespan_s = summary.makespan_s.unwrap();
    assert!(
        makespan_s < 9.0 && summary.mean_wait_s < 0.85 * makespan_s,
        "{summary:?}"
    );
}

#[test]
fn an_idle_holder_stages_what_two_weak_relays_need_from_a_scarce_one() {
    let workers = Vec::from_iter((0..8).map(|index| json!([[index / 2 * 2 * MB, 2 * MB]])));
    let holders = [json!([[0, 8 * MB]]), json!([[8 * MB, MB]])];
    let mut workload = build_workload(&holders, &workers, json!([]));
    workload.dataset_bytes = 9 * MB;
    workload.holders[1].upload_bytes_per_s = (20 * MB).try_into().unwrap();
    workload.holders[1].download_bytes_per_s = (20 * MB).try_into().unwrap();
    for worker in &mut workload.workers {
        worker.upload_bytes_per_s = (MB / 25).try_into().unwrap();
    }
    let summary = run(&workload, vec![0]);
    assert!(summary.stage_sent_bytes > 2 * MB, "{summary:?}");
}

/// Returns 24 workers that each select a third of 2,000 records, from one holder.
fn build_irregular_workload(holder_bytes_per_s: u64, faults: Value) -> Workload {
    use rand::{Rng, SeedableRng};
    let mut generator = rand::rngs::StdRng::seed_from_u64(1);
    let workers = [(); 24].map(|()| {
        let records = (0..2000).filter(|_| generator.random_ratio(1, 3));
        Value::from_iter(records.map(|index| json!([index * 4000, 2000])))
    });
    let mut workload = build_workload(&[json!([[0, 8 * MB]])], &workers, faults);
    workload.holders[0].upload_bytes_per_s = holder_bytes_per_s.try_into().unwrap();
    workload
}

#[test]
fn union_stages_start_only_if_the_holder_is_saturated() {
    let summary = run(&build_irregular_workload(MB / 2, json!([])), vec![0]);
    // The union has 4 MB, and 5 MB with whole leaves and hashes.
    assert!(summary.holder_sent_bytes < 7 * MB, "{summary:?}");
    let summary = run(&build_irregular_workload(100 * MB, json!([])), vec![0]);
    assert_eq!(summary.stage_sent_bytes, 0, "{summary:?}");
}

#[test]
fn union_stages_do_not_start_if_a_saturated_holder_has_slack() {
    // Each worker selects 2 of 6 columns, so 2 relays have all its bytes.
    let pairs = (0..6).flat_map(|left| (0..left).map(move |right| [left, right]));
    let workers = pairs.map(|pair| json!(pair.map(|column| [column * 4096, 4096, 24_576, 320])));
    let workers = Vec::from_iter(workers);
    let mut workload = build_workload(&[json!([[0, 8 * MB]])], &workers, json!([]));
    workload.holders[0].upload_bytes_per_s = (6 * MB).try_into().unwrap();
    let summary = run(&workload, vec![0]);
    assert_eq!(summary.stage_sent_bytes, 0, "{summary:?}");
}

#[test]
fn workers_do_not_wait_for_the_union_stages_of_failed_workers() {
    let faults = ["kill", "pause", "partition"]
        .iter()
        .enumerate()
        .map(|(index, action)| json!({"at_s": 3, "action": action, "target": format!("w{index}")}));
    let summary = run(&build_irregular_workload(MB / 2, faults.collect()), vec![0]);
    assert!(summary.stage_sent_bytes > 10 * MB, "{summary:?}");
    assert!(summary.makespan_s < Some(18.0), "{summary:?}");
}
