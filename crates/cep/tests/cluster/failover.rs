//! Processes that die during a transfer.

use rustix::process::Signal;

use crate::harness::{Cluster, Worker, assert_content, generate_bytes, get_unavailable_ranges};

const FILE_BYTES: usize = 3_000_001;

/// Starts a download of the whole version that takes several seconds.
fn start_slow_worker(cluster: &Cluster, output: &str) -> Worker {
    cluster
        .cep(&format!(
            "get ocean@v1 --output {output} --json --download-limit 500kB"
        ))
        .spawn()
}

#[test]
fn workers_complete_without_resends_when_the_leader_is_killed() {
    let content = generate_bytes(1, FILE_BYTES);
    let cluster = Cluster::start_with_parts(&content, &[0..2_000_003, 999_999..FILE_BYTES]);
    let leader = cluster.find_leader();
    let outputs = ["first", "second", "third", "fourth"];
    let mut workers = outputs.map(|output| start_slow_worker(&cluster, output));
    for worker in &mut workers {
        worker.wait_for_progress(1);
    }

    cluster.kill(&leader);

    for (worker, output) in workers.into_iter().zip(outputs) {
        let summary = worker.wait().expect_status(0).parse_last_line();
        assert_eq!(summary["received_bytes"], FILE_BYTES);
        assert_content(&cluster.get_path(output), &content);
    }
    assert_ne!(cluster.find_leader(), leader);
}

#[test]
fn interrupted_worker_resumes_without_receiving_durable_bytes_again() {
    let content = generate_bytes(2, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(1, &content);
    for (output, signal) in [("killed", Signal::KILL), ("terminated", Signal::TERM)] {
        let mut worker = start_slow_worker(&cluster, output);
        let request_id = worker.wait_for_acknowledgement();
        let durable_bytes = worker.wait_for_progress(500_000);
        worker.send_signal(signal);
        let interrupted = worker.wait();
        if signal == Signal::TERM {
            assert_eq!(
                interrupted.expect_status(4).parse_last_line()["state"],
                "retry"
            );
        }
        assert!(!cluster.get_path(output).exists());

        let rerun = cluster
            .cep(&format!("get ocean@v1 --output {output} --json"))
            .expect_success();

        let summary = rerun.parse_last_line();
        let resumed_bytes = summary["resumed_bytes"].as_u64().unwrap();
        assert!(resumed_bytes >= durable_bytes, "{summary}");
        assert_eq!(summary["received_bytes"], FILE_BYTES as u64 - resumed_bytes);
        assert_eq!(summary["request_id"], request_id);
        assert_content(&cluster.get_path(output), &content);
    }
}

#[test]
fn worker_resumes_after_its_state_is_overwritten_with_zeros() {
    let content = generate_bytes(3, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(1, &content);
    let mut worker = start_slow_worker(&cluster, "output");
    worker.wait_for_progress(FILE_BYTES as u64 / 2);
    drop(worker);
    for entry in std::fs::read_dir(cluster.get_path("output.cep")).unwrap() {
        let path = entry.unwrap().path();
        std::fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    }

    cluster.assert_download(&content);
}

#[test]
fn worker_uses_the_other_replica_when_a_holder_is_killed() {
    let content = generate_bytes(4, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(2, &content);
    let mut worker = start_slow_worker(&cluster, "output");
    worker.wait_for_progress(1);

    cluster.kill("node-0");

    worker.wait().expect_status(0);
    assert_content(&cluster.get_path("output"), &content);
}

#[test]
fn loss_of_the_only_holder_reports_the_exact_ranges_and_a_rerun_fetches_only_those() {
    let content = generate_bytes(5, FILE_BYTES);
    let parts = [0..1_000_000, 1_000_000..2_000_001, 2_000_001..FILE_BYTES];
    let cluster = Cluster::start_with_parts(&content, &parts);
    cluster.kill("node-1");

    let command = "get ocean@v1 --output output --json";
    let outcome = cluster.cep(command).expect_failure(3, &["unavailable"]);

    let summary = outcome.parse_last_line();
    assert_eq!(summary["state"], "unavailable");
    assert_eq!(
        get_unavailable_ranges(&summary),
        vec![1_000_000..2_000_001; 1]
    );
    assert_eq!(summary["unavailable"][0]["file"], "a");
    assert!(
        outcome.stdout.contains(r#""event":"unavailable""#),
        "{outcome}"
    );
    assert!(!cluster.get_path("output").exists());

    cluster.restart_missing();
    let summary = cluster.cep(command).expect_success().parse_last_line();
    assert_eq!(summary["received_bytes"], 1_000_001);
    assert_content(&cluster.get_path("output"), &content);
}

#[test]
fn loss_of_the_only_holder_during_a_transfer_accounts_for_every_byte() {
    let content = generate_bytes(6, 10 * FILE_BYTES);
    let cluster = Cluster::start_with_replicas(1, &content);
    let mut worker = start_slow_worker(&cluster, "output");
    worker.wait_for_progress(1);

    cluster.kill("node-0");

    let summary = worker.wait().expect_status(3).parse_last_line();
    let ranges = get_unavailable_ranges(&summary);
    let unavailable_bytes: u64 = ranges.iter().map(|range| range.end - range.start).sum();
    assert_eq!(
        summary["received_bytes"],
        content.len() as u64 - unavailable_bytes
    );
    assert!(!cluster.get_path("output").exists());
}

#[test]
fn request_without_a_quorum_exits_with_retry() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    cluster.kill("scheduler-0");
    cluster.kill("scheduler-1");

    let outcome = cluster
        .cep("get ocean@v1 --output output --json")
        .run()
        .expect_status(4);

    assert_eq!(outcome.parse_last_line()["state"], "retry");
    assert!(cluster.get_status()["leader"].is_null());
}
