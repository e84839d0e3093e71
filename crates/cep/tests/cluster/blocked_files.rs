//! `cep get` keeps its limits while one of its files blocks. A FIFO stands in for a blocked disk.

use crate::harness::{Cluster, generate_bytes};

#[test]
fn blocked_configuration_does_not_block_the_timeout() {
    let cluster = Cluster::start(1);
    cluster.build_script("mkfifo blocked.toml").expect_success();

    cluster
        .cep("get ocean@v1 --output output --config blocked.toml --timeout 1s")
        .expect_failure(4, &["--timeout"]);
}

#[test]
fn blocked_list_of_unavailable_ranges_goes_into_the_last_line() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(1, 300_000));
    cluster.kill("node-0");
    cluster
        .build_script("mkdir output.cep && touch output.cep/cep-state && mkfifo output.cep/unavailable.json.tmp")
        .expect_success();

    let get = "get ocean@v1 --range 0:1:2:150000 --output output --json --stall-timeout 40s";
    let summary = cluster.cep(get).run().parse_last_line();

    assert!(summary["unavailable_patterns"].is_object());
}
