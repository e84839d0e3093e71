//! Published files that change without a new timestamp, or that disappear.

use std::fs;
use std::path::Path;

use crate::harness::{Cluster, flip_byte, generate_bytes, get_unavailable_ranges, wait_until};

#[test]
fn seal_refuses_a_change_in_the_second_of_the_publication() {
    let cluster = Cluster::start(1);
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/coarse_timestamps.c");
    cluster
        .build_script(r#"cc -shared -fPIC -o coarse.so "$0""#)
        .with_argument(source)
        .expect_success();
    let cep = |arguments| {
        let library = cluster.get_path("coarse.so");
        cluster.cep(arguments).with_variable("LD_PRELOAD", library)
    };
    cluster.kill("node-0");
    cep("cluster up cluster").expect_success();

    // The start of a second leaves the most time for a write with the same timestamp.
    wait_until("the start of a second", || {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap();
        (20..200).contains(&now.subsec_millis())
    });
    let path = cluster.write_file("a", "content");
    cep("publish ocean@v1 a --node cluster/node-0").expect_success();
    flip_byte(&path, 3);

    cep("seal ocean@v1").expect_failure(2, &["has changed since its publication"]);
}

#[test]
fn absent_file_is_reported_as_missing_and_served_after_its_return() {
    let content = generate_bytes(1, 100_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let (mounted, unmounted) = (cluster.get_path("parts"), cluster.get_path("unmounted"));
    fs::rename(&mounted, &unmounted).unwrap();

    let outcome = cluster.cep("get ocean@v1 --output output --json").run();

    let summary = outcome.expect_status(3).parse_last_line();
    assert_eq!(get_unavailable_ranges(&summary), vec![0..100_000; 1]);
    assert_eq!(summary["unavailable"][0]["reason"], "missing");
    fs::rename(&unmounted, &mounted).unwrap();
    cluster.assert_download(&content);
}
