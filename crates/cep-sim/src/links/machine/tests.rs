//! Deterministic runs of six hosts, each of which reads 64 MB of the 96 MB on three holders.

use serde_json::{Value, json};

use super::*;
use crate::links::{Dataset, Options, Summary, Workload, simulate};

pub(super) const MB: u64 = 1_000_000;
const HOST_COUNT: u64 = 6;
const TASKS_PER_HOST: u64 = 8;
const TASK_BYTES: u64 = 8 * MB;
const HOST_BYTES: u64 = TASKS_PER_HOST * TASK_BYTES;
const RATE: u64 = 20 * MB;

pub(super) fn build_node(id: String, mut node: Value) -> Value {
    node["id"] = id.into();
    node["upload_bytes_per_s"] = (1000 * RATE).into();
    node["download_bytes_per_s"] = (1000 * RATE).into();
    node
}

/// The last task of each host starts after the others have ended, and reads the bytes of the first if it `repeats`.
fn run_workload(cache_bytes: u64, repeats: bool, faults: Value) -> Summary {
    let build_holder = |index| {
        let extents = json!({"extents": [[index * 32 * MB, 32 * MB]]});
        build_node(format!("h{index}"), extents)
    };
    let build_task = |index: u64| {
        let is_last = index % TASKS_PER_HOST == TASKS_PER_HOST - 1;
        let offset = index % TASKS_PER_HOST * 12 * MB * u64::from(!(is_last && repeats));
        let task = json!({
            "host": format!("c{}", index / TASKS_PER_HOST),
            "selection": [[offset, TASK_BYTES]],
            "start_s": if is_last { 60 } else { 0 },
        });
        build_node(format!("w{index}"), task)
    };
    let hosts = (0..HOST_COUNT).map(|index| build_node(format!("c{index}"), json!({})));
    let document = json!({
        "name": "test",
        "dataset_bytes": 96 * MB,
        "holders": Vec::from_iter((0..3u64).map(build_holder)),
        "workers": Vec::from_iter((0..HOST_COUNT * TASKS_PER_HOST).map(build_task)),
        "hosts": Vec::from_iter(hosts),
        "faults": faults,
    });
    simulate_machines(document, RATE, cache_bytes)
}

/// Runs the workload `document` until every host is complete.
pub(super) fn simulate_machines(
    document: Value,
    holder_send_rate: u64,
    cache_bytes: u64,
) -> Summary {
    let workload: Workload = serde_json::from_value(document).unwrap();
    let workload = workload.merge_hosts().unwrap();
    let machines = MachineOptions {
        send_rate: RATE,
        holder_send_rate,
        receive_rate: RATE,
        write_rate: RATE,
        cache_bytes,
        cache_growth_interval: Duration::ZERO,
        demand_interval: Duration::from_millis(50),
        reports_busy_cores: false,
        holder_slowdown: 1.0,
        stall_duration: Duration::ZERO,
    };
    let options = Options {
        machines: Some(machines),
        time_limit: Duration::from_secs(120),
        timeline_interval: Some(Duration::from_secs(10)),
        ..Options::default()
    };
    let dataset = Dataset::seal(&workload, vec![0]).unwrap();
    let summary = simulate(&workload, &dataset, &options).unwrap();
    assert_eq!(summary.incomplete_count, 0, "{summary:?}");
    summary
}

#[test]
fn the_cores_pay_for_every_received_written_and_relayed_byte() {
    let summary = run_workload(1000 * MB, false, json!([]));
    let sample = summary.machines.as_ref().unwrap().samples.last().unwrap();
    assert!(sample.host_sent_bytes > 0, "{summary:?}");
    let byte_count = 2 * HOST_BYTES + sample.host_sent_bytes / HOST_COUNT;
    let ratio = sample.host_busy_s * RATE as f64 / byte_count as f64;
    assert!((1.0..1.3).contains(&ratio), "{ratio}");
}

#[test]
fn a_later_task_has_evicted_bytes_pulled_again() {
    let [small, large] = [16 * MB, 1000 * MB].map(|size| run_workload(size, true, json!([])));
    let distinct_bytes = HOST_COUNT * (HOST_BYTES - TASK_BYTES);
    assert!(
        large.worker_received_bytes < distinct_bytes + TASK_BYTES,
        "{large:?}"
    );
    assert!(
        small.worker_received_bytes > distinct_bytes + 2 * TASK_BYTES,
        "{small:?}"
    );
}

#[test]
fn hosts_complete_without_the_leader_a_host_and_the_only_holder_of_some_bytes() {
    let kill = |target| json!({"at_s": 1, "action": "kill", "target": target});
    let summary = run_workload(32 * MB, true, json!(["leader", "c0", "h1"].map(kill)));
    assert_eq!(summary.completion_s.len() as u64, HOST_COUNT - 1);
}
