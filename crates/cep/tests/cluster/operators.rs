//! Status, cancellation, removal, credentials, and the HTTP interface.

use rustix::process::Signal;

use crate::harness::{Cluster, Worker, fetch_page, generate_bytes, wait_for};
use crate::scheduler_recovery::{list_replicas, start_cluster, start_replica};

const FILE_BYTES: usize = 20_000_000;

/// Starts a download that outlasts the test, and returns it with its request ID.
fn start_endless_worker(cluster: &Cluster, options: &str) -> (Worker, String) {
    let command = format!("get ocean@v1 --json --download-limit 100kB {options}");
    let mut worker = cluster.cep(&command).spawn();
    let request_id = worker.wait_for_acknowledgement();
    (worker, request_id)
}

#[test]
fn status_and_metrics_report_dead_nodes_endangered_bytes_and_slow_requests() {
    let content = generate_bytes(1, FILE_BYTES);
    let cluster = Cluster::start_with_parts(&content, &[0..FILE_BYTES - 7, 1_000..FILE_BYTES]);
    let address = cluster.find_http_address(&cluster.find_leader());
    assert!(fetch_page(&address, "/ready").ends_with("ready\n"));
    assert_eq!(
        cluster.get_status()["versions"][0]["single_copy_bytes"],
        1_007
    );
    let (_worker, request_id) = start_endless_worker(&cluster, "--output output");

    cluster.kill("node-1");

    let status = wait_for("loss of the lease", || {
        Some(cluster.get_status()).filter(|status| status["versions"][0]["unavailable_bytes"] == 7)
    });
    assert_eq!(status["versions"][0]["single_copy_bytes"], FILE_BYTES - 7);
    assert_eq!(status["oldest_requests"][0]["request_id"], request_id);
    let reason = status["oldest_requests"][0]["bottleneck"].as_str().unwrap();
    assert!(!reason.is_empty());
    let text = cluster.cep("status").expect_success().stdout;
    let has_line = |words: [&str; 2]| {
        text.lines()
            .any(|line| words.iter().all(|word| line.contains(word)))
    };
    assert!(
        has_line(["node-1", "dead"]) && has_line([&request_id, "% at"]),
        "{text}"
    );
    let metrics = fetch_page(&address, "/metrics");
    assert!(
        metrics.contains("cep_unavailable_bytes{version=\"ocean@v1\"} 7\n"),
        "{metrics}"
    );
    assert!(
        metrics.contains("cep_checksum_failures_total 0\n"),
        "{metrics}"
    );
}

#[test]
fn status_without_a_leader_has_no_overview_after_a_restart() {
    let cluster = start_cluster(3);
    let [leader, followers @ ..] = list_replicas::<3>(&cluster);
    let wait_for_leaderless_status = || {
        wait_for("an answer without a leader", || {
            let status = cluster.get_status();
            let mut replicas = status["schedulers"].as_array()?.iter();
            let has_answer = replicas.any(|replica| replica["state"] != "unreachable");
            (has_answer && status["leader"].is_null()).then_some(status)
        })
    };
    followers.iter().for_each(|name| cluster.kill(name));
    let status = wait_for_leaderless_status();
    assert_eq!(status["versions"][0]["name"], "ocean@v1", "{status}");

    cluster.kill(&leader);
    let _replica = start_replica(&cluster, &leader, "");

    let status = wait_for_leaderless_status();
    for key in [
        "nodes",
        "versions",
        "request_counts",
        "oldest_requests",
        "ended_requests",
    ] {
        assert!(status[key].is_null(), "{status}");
    }
}

#[test]
fn only_its_owner_or_a_publisher_cancels_a_request() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(2, FILE_BYTES));
    for name in ["alice", "bob"] {
        let issue = format!("credential issue --role reader --name {name}");
        cluster.cep(&issue).expect_success();
        cluster.cep(&issue).expect_failure(2, &["--overwrite"]);
    }
    let (worker, request_id) = start_endless_worker(
        &cluster,
        "--output output --config cluster/reader-alice.toml",
    );
    let cancel = |name| {
        cluster.cep(&format!(
            "cancel {request_id} --config cluster/reader-{name}.toml"
        ))
    };

    assert_ne!(cancel("bob").run().status, Some(0));
    let request = &cluster
        .cep("requests --json")
        .expect_success()
        .parse_last_line()[0];
    assert_eq!([&request["owner"], &request["state"]], ["alice", "active"]);
    cancel("alice").expect_success();

    assert_eq!(
        worker.wait().expect_status(1).parse_last_line()["state"],
        "cancelled"
    );
    let request = &cluster
        .cep("requests --json")
        .expect_success()
        .parse_last_line()[0];
    assert_eq!(
        [&request["request_id"], &request["state"]],
        [&request_id, "cancelled"]
    );
    assert!(!cluster.get_path("output").exists());
}

#[test]
fn removal_of_a_version_ends_its_requests_and_keeps_the_published_files() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(3, FILE_BYTES));
    let (worker, _) = start_endless_worker(&cluster, "--output output");
    assert!(
        cluster
            .cep("ls")
            .expect_success()
            .stdout
            .contains("ocean@v1")
    );

    cluster.cep("rm ocean@v1").expect_success();

    let outcome = worker.wait();
    assert!(
        outcome.status != Some(0) && outcome.stderr.contains("removed"),
        "{outcome}"
    );
    assert!(
        !cluster
            .cep("ls")
            .expect_success()
            .stdout
            .contains("ocean@v1")
    );
    cluster
        .cep("get ocean@v1 --output other")
        .expect_failure(2, &["ocean@v1"]);
    assert!(cluster.get_path("parts/0/ocean@v1/a.0").exists());
}

#[test]
fn bash_completions_offer_the_options_of_a_subcommand() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 0");
    let script = r#"source <(cep completions bash)
        COMP_WORDS=(cep get --lin) COMP_CWORD=2; _cep cep --lin get; echo "${COMPREPLY[@]}""#;
    assert_eq!(
        cluster.build_script(script).expect_success().stdout.trim(),
        "--linger"
    );
}

#[test]
fn rerun_keeps_its_data_under_another_credential_and_after_a_new_seal() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    let get = |options| {
        let command = format!("get --output output --json {options}");
        cluster.cep(&command).expect_success().parse_last_line()
    };
    let seal = |version| {
        cluster.publish_part(version, "a", 0, b"content", 0..7);
        cluster.cep(&format!("seal {version}")).expect_success();
    };
    get("ocean@v1");

    assert_eq!(
        get("ocean@v1 --config cluster/reader.toml")["resumed_bytes"],
        7
    );

    cluster.cep("rm ocean@v1").expect_success();
    seal("ocean@v1");
    assert_eq!(
        get("ocean@v1 --config cluster/reader.toml")["resumed_bytes"],
        7
    );

    seal("ocean@v2");
    cluster
        .cep("get ocean@v2 --output output")
        .expect_failure(2, &["another request", "--overwrite"]);
    assert_eq!(get("ocean@v2 --overwrite")["state"], "complete");
}

#[test]
fn rerun_with_an_incomplete_output_waits_for_a_slow_scheduler() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 1");
    cluster.publish_part(
        "ocean@v1",
        "a",
        0,
        &generate_bytes(9, FILE_BYTES),
        0..FILE_BYTES,
    );
    cluster.cep("seal ocean@v1").expect_success();
    cluster.write_file("output", "to be replaced");
    let (worker, _) = start_endless_worker(&cluster, "--output output --overwrite");
    worker.send_signal(Signal::TERM);
    worker.wait().expect_status(4);
    cluster.send_signal("scheduler-0", Signal::STOP);

    let mut worker = cluster
        .cep("get ocean@v1 --output output --overwrite --json")
        .spawn();
    // Five progress lines outlast the time after which a complete output is verified offline.
    for _ in 0..5 {
        worker.wait_for_json(|line| line["event"] == "progress");
    }
    cluster.send_signal("scheduler-0", Signal::CONT);

    worker.wait().expect_status(0);
}
