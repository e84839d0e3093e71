//! Reruns of a complete output.

use std::fs;

use crate::harness::{Cluster, assert_content, generate_bytes};

#[test]
fn rerun_without_a_leader_accepts_only_an_output_of_its_cluster() {
    let cluster = Cluster::start_with_replicas(1, b"test data");
    let other_cluster = Cluster::start(1);
    cluster.assert_download(b"test data");
    for cluster in [&cluster, &other_cluster] {
        cluster.cep("cluster down cluster").expect_success();
    }

    other_cluster
        .cep("get ocean@v1 --timeout 5s --overwrite --output")
        .with_argument(cluster.get_path("output"))
        .expect_failure(4, &["--timeout"]);

    cluster.assert_download(b"test data");
}

#[test]
fn concurrent_reruns_succeed_or_find_the_output_locked() {
    let content = generate_bytes(1, 10_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let get = "get ocean@v1 --output output --index";
    cluster.cep(get).expect_success();
    fs::copy(
        cluster.get_path("output.index.json"),
        cluster.get_path("expected"),
    )
    .unwrap();

    for _ in 0..4 {
        let rerun = format!("{get} -- cmp output.index.json expected");
        for worker in [(); 32].map(|()| cluster.cep(&rerun).spawn()) {
            let outcome = worker.wait();
            let is_locked = outcome.stderr.contains("another transfer is writing");
            outcome.expect_status(if is_locked { 4 } else { 0 });
        }
    }
    assert_content(&cluster.get_path("output"), &content);
}
