//! `cep dataset set`, and the copies that the leader adds and deletes by itself.

use std::fs;

use serde_json::{Value, json};

use super::{
    FILE_BYTES, get_pinned_bytes, list_node_files, run_json, start_node, start_with_one_copy,
};
use crate::harness::{Cluster, flip_byte, generate_bytes, wait_for, wait_until};

fn wait_for_status(cluster: &Cluster, pointer: &str, expected: impl Into<Value>) {
    let expected = expected.into();
    wait_until(&format!("{pointer} = {expected}"), || {
        cluster.get_status().pointer(pointer) == Some(&expected)
    });
}

fn has_pinned_file(cluster: &Cluster, node: &str) -> bool {
    !list_node_files(cluster, node, "data").is_empty()
}

#[test]
fn settings_are_stored_and_bad_ones_are_refused() {
    let cluster = Cluster::start(1);
    cluster.cep("dataset set ocean --copies 3").expect_success();
    let expected = json!([{"name": "ocean", "copies": 3, "repair_after_s": 90.0,
        "owner": "publisher", "readers": null, "publishers": null}]);
    assert_eq!(
        run_json(&cluster, "dataset set ocean --repair-after 90s", 0),
        expected
    );
    for (arguments, expected) in [
        ("ocean", "--copies"),
        ("ocean@v1 --copies 2", "invalid dataset name"),
        ("ocean --copies 0", "from 1 to 8"),
        ("ocean --copies 9", "from 1 to 8"),
        ("ocean --repair-after 0", "at least 1s"),
    ] {
        (cluster.cep(&format!("dataset set {arguments}"))).expect_failure(2, &[expected]);
    }
    cluster
        .cep("credential issue --role reader --name guest")
        .expect_success();
    (cluster.cep("dataset set ocean --copies 1 --config cluster/reader-guest.toml"))
        .expect_failure(1, &["requires the publisher role"]);
    cluster.cep("cluster down cluster").expect_success();
    cluster.restart_missing();
    assert_eq!(run_json(&cluster, "dataset ls", 0), expected);
    (cluster.cep("dataset set ocean --copies none --repair-after 10min")).expect_success();
    assert_eq!(run_json(&cluster, "dataset ls", 0), json!([]));
}

#[test]
fn a_dead_node_is_replaced_across_an_election_and_its_return_frees_the_copy() {
    let content = generate_bytes(1, FILE_BYTES);
    let cluster = Cluster::start_with_parts(&content, &[0..FILE_BYTES, 0..FILE_BYTES]);
    let _spare = start_node(&cluster, "spare", "");
    (cluster.cep("dataset set ocean --copies 2 --repair-after 2s")).expect_success();

    cluster.kill("node-0");
    cluster.kill(&cluster.find_leader());
    wait_for_status(&cluster, "/repair/copied_bytes", FILE_BYTES);
    wait_for_status(&cluster, "/versions/0/below_target_bytes", 0);
    assert_eq!(get_pinned_bytes(&cluster, "spare"), FILE_BYTES as u64);

    cluster.restart_missing();
    wait_until("the deletion", || !has_pinned_file(&cluster, "spare"));
    assert_eq!(get_pinned_bytes(&cluster, "spare"), 0);
    cluster.assert_download(&content);

    cluster.kill("node-1");
    wait_until("another copy", || get_pinned_bytes(&cluster, "spare") > 0);
    cluster.kill("node-0");
    fs::remove_file(cluster.get_path("output")).unwrap();
    cluster.assert_download(&content);
}

#[test]
fn a_lower_target_deletes_neither_requested_copies_nor_the_last_intact_one() {
    let content = generate_bytes(2, FILE_BYTES);
    let cluster = start_with_one_copy(2, &content);
    cluster
        .cep("replicate ocean@v1 --copies 2")
        .expect_success();
    let _spare = start_node(&cluster, "spare", "");
    cluster.cep("dataset set ocean --copies 3").expect_success();
    wait_for_status(&cluster, "/repair/copied_bytes", FILE_BYTES);

    cluster.kill("node-0");
    let path = list_node_files(&cluster, "node-1", "data").remove(0);
    flip_byte(&path, 5);
    (cluster.cep("dataset set ocean --copies 1 --repair-after 1s")).expect_success();
    wait_until("the damage", || {
        let status = cluster.get_status();
        let mut nodes = status["nodes"].as_array().into_iter().flatten();
        nodes.any(|node| node["damaged_bytes"].as_u64() > Some(0))
    });
    cluster.assert_download(&content);
    assert!(has_pinned_file(&cluster, "spare"));

    cluster.restart_missing();
    wait_for_status(&cluster, "/repair/deleted_bytes", FILE_BYTES);
    assert!(!has_pinned_file(&cluster, "spare"));
    assert_eq!(get_pinned_bytes(&cluster, "node-1"), FILE_BYTES as u64);
}

#[test]
fn an_outage_of_many_nodes_suspends_their_repair_until_one_is_forgotten() {
    let content = generate_bytes(3, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(3, &content);
    let _spare = start_node(&cluster, "spare", "");
    cluster.kill("node-0");
    cluster.kill("node-1");
    (cluster.cep("dataset set ocean --copies 2 --repair-after 20s")).expect_success();
    wait_for_status(&cluster, "/repair/suspended_node_count", 2);

    // A version without copies on the dead nodes is still repaired.
    (cluster.cep("dataset set ocean --repair-after 1s")).expect_success();
    cluster.publish_part("ocean@v2", "a", 2, b"content", 0..7);
    cluster.cep("seal ocean@v2").expect_success();
    wait_for_status(&cluster, "/repair/copied_bytes", 7);
    let outcome = cluster.cep("status").expect_success();
    for expected in [
        "ocean@v1: 6",
        "fewer than 2 copies",
        "suspended for 2 nodes",
    ] {
        assert!(outcome.stdout.contains(expected), "{}", outcome.stdout);
    }

    let id = cluster.get_status()["nodes"][0]["id"].take();
    (cluster.cep(&format!("forget-node {}", id.as_str().unwrap()))).expect_success();
    wait_for_status(&cluster, "/repair/copied_bytes", FILE_BYTES + 7);
}

#[test]
fn the_background_scrub_finds_damage_of_a_pinned_copy_which_is_then_replaced() {
    let content = generate_bytes(4, FILE_BYTES);
    let cluster = start_with_one_copy(1, &content);
    let _spare = start_node(&cluster, "spare", "--scrub-interval 2s");
    cluster.cep("dataset set ocean --copies 2").expect_success();
    wait_for_status(&cluster, "/repair/copied_bytes", FILE_BYTES);

    // Wrong hashes change nothing that the node watches.
    let path = wait_for("the hashes", || {
        list_node_files(&cluster, "spare", "trees").pop()
    });
    let intact_hashes = fs::read(&path).unwrap();
    flip_byte(&path, 5);
    wait_until("the rebuilt hashes", || {
        fs::read(&path).unwrap() == intact_hashes
    });

    flip_byte(&list_node_files(&cluster, "spare", "data")[0], 5);
    wait_for_status(&cluster, "/repair/copied_bytes", 2 * FILE_BYTES);
    cluster.kill("node-0");
    cluster.assert_download(&content);
}

#[test]
fn a_requested_copy_that_reuses_the_number_of_a_repair_copy_is_not_deleted() {
    let content = generate_bytes(5, FILE_BYTES);
    let cluster = start_with_one_copy(2, &content);
    cluster.cep("dataset set ocean --copies 2").expect_success();
    wait_for_status(&cluster, "/repair/copied_bytes", FILE_BYTES);
    cluster.publish_part("ocean@v2", "a", 0, b"content", 0..7);
    cluster.cep("seal ocean@v2").expect_success();
    wait_for_status(&cluster, "/repair/copied_bytes", FILE_BYTES + 7);
    (cluster.cep("dataset set ocean --copies none")).expect_success();
    cluster.kill("node-1");
    // The node returns with an old disk.
    let paths = list_node_files(&cluster, "node-1", "data").into_iter();
    let path = paths
        .max_by_key(|path| path.metadata().unwrap().len())
        .unwrap();
    fs::remove_dir_all(path.parent().unwrap()).unwrap();
    cluster.restart_missing();
    (cluster.cep("replicate ocean@v1 --copies 2")).expect_success();
    assert!(path.exists());

    cluster.cep("dataset set ocean --copies 1").expect_success();

    // The copy of the second version shows that the deletions have begun.
    wait_until("the deletion of the other copy", || {
        cluster.get_status()["repair"]["deleted_bytes"].as_u64() > Some(0)
    });
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(path.exists());
}

#[test]
fn a_missing_file_is_replaced_only_after_the_repair_delay() {
    let content = generate_bytes(6, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(2, &content);
    (cluster.cep("dataset set ocean --copies 2 --repair-after 1h")).expect_success();
    fs::remove_file(cluster.get_path("parts/1/ocean@v1/a.0")).unwrap();
    wait_for_status(&cluster, "/versions/0/below_target_bytes", FILE_BYTES);

    // The copies of later versions show that repair has examined the first.
    for (name, copied_bytes) in [("ocean@v2", 7), ("ocean@v3", 14)] {
        cluster.publish_part(name, "a", 0, b"content", 0..7);
        cluster.cep(&format!("seal {name}")).expect_success();
        wait_for_status(&cluster, "/repair/copied_bytes", copied_bytes);
    }

    (cluster.cep("dataset set ocean --repair-after 1s")).expect_success();
    wait_for_status(&cluster, "/repair/copied_bytes", FILE_BYTES + 14);
}
