//! Requests while a holder is down, or while the schedulers have no quorum.

use crate::harness::{Cluster, assert_content, generate_bytes, get_unavailable_ranges};

const FILE_BYTES: usize = 20_000_000;
const HALF_BYTES: usize = FILE_BYTES / 2;

fn start_with_halves(content: &[u8]) -> Cluster {
    Cluster::start_with_parts(content, &[0..HALF_BYTES, HALF_BYTES..FILE_BYTES])
}

#[test]
fn request_that_waits_for_holders_reports_the_node_and_completes_at_its_return() {
    let content = generate_bytes(1, FILE_BYTES);
    let cluster = start_with_halves(&content);
    cluster.kill("node-1");
    let mut worker = cluster
        .cep("get ocean@v1 --output output --json --wait-for-holders 10m")
        .spawn();

    let report = worker.wait_for_json(|line| line["event"] == "unavailable");
    let expected = HALF_BYTES as u64..FILE_BYTES as u64;
    assert_eq!(get_unavailable_ranges(&report), [expected]);
    assert_eq!(report["nodes"][0], "node-1");
    cluster.restart_missing();

    worker.wait().expect_status(0);
    assert_content(&cluster.get_path("output"), &content);
}

#[test]
fn stall_timeout_ends_a_request_as_retryable() {
    let content = generate_bytes(2, FILE_BYTES);
    let cluster = start_with_halves(&content);
    cluster.kill("node-1");

    cluster
        .cep("get ocean@v1 --output output --stall-timeout 3s")
        .expect_failure(4, &["stall"]);

    cluster.restart_missing();
    cluster.assert_download(&content);
}

#[test]
fn rerun_completes_without_a_quorum() {
    let content = generate_bytes(3, FILE_BYTES);
    let cluster = start_with_halves(&content);
    let mut worker = cluster
        .cep("get ocean@v1 --output output --json --download-limit 1MB")
        .spawn();
    worker.wait_for_progress(1);
    drop(worker);
    cluster.kill("scheduler-0");
    cluster.kill("scheduler-1");

    cluster.assert_download(&content);
}
