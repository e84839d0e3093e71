//! Which copies a drain, a replication, a scrub and a dry run count, and which they add.

use super::*;

#[test]
fn node_with_a_new_identity_serves_and_drains_its_published_files() {
    let content = generate_bytes(1, 100_000);
    let cluster = start_with_one_copy(2, &content);
    cluster.publish_part("open@v1", "a", 0, b"content", 0..7);
    cluster.kill("node-0");
    flip_byte(&cluster.get_path("cluster/node-0/identity"), 10);
    fs::rename(
        cluster.get_path("cluster/node-0"),
        cluster.get_path("cluster/moved"),
    )
    .unwrap();
    let node = start_node(&cluster, "moved", "");

    cluster.cep("get ocean@v1 --output first").expect_success();
    cluster
        .cep("drain moved")
        .expect_failure(1, &["parts of the open version"]);
    cluster.cep("rm open@v1").expect_success();
    cluster.cep("drain moved").expect_success();
    let pinned_files = list_node_files(&cluster, "node-1", "data");
    let pinned_contents = pinned_files.iter().map(|path| fs::read(path).unwrap());
    assert!(pinned_contents.eq([content.clone()]));

    drop(node);
    cluster.assert_download(&content);
}

#[test]
fn drain_writes_the_lost_indexes_of_the_copies_that_it_counts() {
    let content = generate_bytes(2, 100_000);
    let cluster = Cluster::start_with_parts(&content, &[0..100_000, 0..50_000]);
    cluster
        .cep("replicate ocean@v1 --copies 2")
        .expect_success();
    for path in list_node_files(&cluster, "node-1", "segments") {
        flip_byte(&path, 30);
    }
    fs::remove_file(&list_node_files(&cluster, "node-1", "mirror")[0]).unwrap();

    assert_eq!(run_json(&cluster, "drain node-0", 0)["copied_bytes"], 0);

    cluster.kill("node-1");
    cluster.restart_missing();
    cluster.kill("node-0");
    cluster.assert_download(&content);
}

#[test]
fn file_that_two_nodes_publish_is_one_copy() {
    let content = generate_bytes(3, 100_000);
    let cluster = Cluster::start(2);
    let path = cluster.write_file("a", &content);
    for node in ["node-0", "node-1"] {
        cluster
            .cep(&format!("publish ocean@v1 a --node cluster/{node}"))
            .expect_success();
    }
    cluster.cep("seal ocean@v1").expect_success();
    let replicate =
        || run_json(&cluster, "replicate ocean@v1 --copies 2", 0)["copied_bytes"].clone();

    assert_eq!([replicate(), replicate()], [content.len(), 0]);

    fs::remove_file(path).unwrap();
    cluster.assert_download(&content);
}

#[test]
fn replicate_repairs_surplus_copies() {
    let content = generate_bytes(4, 100_000);
    let cluster = Cluster::start_with_replicas(4, &content);
    for index in 1..4 {
        flip_byte(&cluster.get_path(format!("parts/{index}/ocean@v1/a.0")), 5);
    }
    cluster
        .cep("scrub ocean@v1")
        .expect_failure(1, &["`cep replicate` repairs"]);

    cluster
        .cep("replicate ocean@v1 --copies 1")
        .expect_success();

    cluster.cep("scrub ocean@v1").expect_success();
}

#[test]
fn dry_run_reports_only_the_groups_that_no_holder_serves_and_calls_them_corrupt() {
    let cluster = Cluster::start(1);
    // The cells of a version above 8 GiB have several groups.
    let path = cluster.write_file("a", b"");
    fs::File::create(&path)
        .unwrap()
        .set_len((8 << 30) + (1 << 20))
        .unwrap();
    cluster
        .cep("publish ocean@v1 a --node cluster/node-0")
        .expect_success();
    cluster.publish_part("ocean@v1", "b", 0, &generate_bytes(5, 100_000), 0..100_000);
    cluster.cep("seal ocean@v1").expect_success();
    flip_byte(&cluster.get_path("parts/0/ocean@v1/b.0"), 5);
    wait_until("the loss of a group", || {
        cluster.get_status()["versions"][0]["unavailable_bytes"] == GROUP_BYTES
    });

    let summary = run_json(&cluster, "get ocean@v1 b --dry-run", 3);

    let expected = json!([{"file": "b", "offset": 0, "length": GROUP_BYTES, "reason": "corrupt"}]);
    assert_eq!(summary["unavailable"], expected);
    run_json(
        &cluster,
        &format!("get ocean@v1 b --dry-run --range {GROUP_BYTES}:100"),
        0,
    );
}

#[test]
fn node_whose_directory_is_replaced_stores_no_copy_until_it_returns() {
    let content = generate_bytes(6, 100_000);
    let cluster = start_with_one_copy(2, &content);
    let [directory, moved] = ["cluster/node-1", "moved"].map(|path| cluster.get_path(path));
    fs::rename(&directory, &moved).unwrap();
    fs::create_dir_all(&directory).unwrap();

    let outcome = cluster.cep("drain node-0").run();

    fs::rename(&directory, cluster.get_path("replacement")).unwrap();
    fs::rename(&moved, &directory).unwrap();
    assert!(
        outcome
            .expect_status(1)
            .stderr
            .contains("unmounted or moved")
    );
    cluster.cep("drain node-0").expect_success();
    cluster.kill("node-0");
    cluster.assert_download(&content);
}

#[test]
fn drain_pins_the_bytes_that_a_replica_has_only_as_edge_groups() {
    let content = generate_bytes(7, 10_000);
    let cluster = start_with_one_copy(2, &content);
    cluster.publish_part("ocean@v1", "a", 1, &content, 0..100);

    let drain = || run_json(&cluster, "drain node-0", 0)["copied_bytes"].clone();
    assert_eq!([drain(), drain()], [content.len(), 0]);

    cluster
        .cep("rm ocean@v1")
        .expect_failure(2, &["--delete-pinned-copies"]);
}

#[test]
fn status_counts_only_the_published_groups_of_a_partial_replica_as_damaged() {
    let content = generate_bytes(8, 8 * GROUP_BYTES as usize);
    let cluster = start_with_one_copy(2, &content);
    cluster.publish_part("ocean@v1", "a", 1, &content, 0..2 * GROUP_BYTES as usize);

    flip_byte(&cluster.get_path("parts/1/ocean@v1/a.0"), 5);

    let damaged_bytes = wait_for("damage", || {
        let status = cluster.get_status();
        let nodes = status["nodes"].as_array()?.iter();
        let mut byte_counts = nodes.filter_map(|node| node["damaged_bytes"].as_u64());
        byte_counts.find(|&byte_count| byte_count > 0)
    });
    assert_eq!(damaged_bytes, GROUP_BYTES);
}

#[test]
fn drain_counts_no_other_path_to_its_own_file() {
    let content = generate_bytes(5, 100_000);
    let cluster = Cluster::start(2);
    let (path, link) = (cluster.write_file("a", &content), cluster.get_path("link"));
    fs::hard_link(&path, &link).unwrap();
    for (name, node) in [("a", "node-0"), ("link", "node-1")] {
        let command = format!("publish ocean@v1 {name} --as a --node cluster/{node}");
        cluster.cep(&command).expect_success();
    }
    cluster.cep("seal ocean@v1").expect_success();

    let summary = run_json(&cluster, "drain node-0", 0);

    assert_eq!(summary["copied_bytes"], content.len());
    cluster.kill("node-0");
    fs::write(path, b"").unwrap();
    cluster.assert_download(&content);
}
