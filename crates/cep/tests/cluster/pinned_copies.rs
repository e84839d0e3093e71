//! `cep drain`, `cep replicate`, `cep scrub`, `cep ls --node`, and the removal of pinned copies.

mod counted_copies;
mod repair;
mod restored_catalog;

use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{
    Cluster, Host, Invocation, Worker, assert_content, flip_byte, generate_bytes,
    get_unavailable_ranges, wait_for, wait_until,
};

const FILE_BYTES: usize = 6_000_000;
const GROUP_BYTES: u64 = 16_384;
/// The options of a node that takes 4 s to copy [`FILE_BYTES`].
const SLOW_DOWNLOAD: &str = "--download-limit 1.5MB";

fn find_node_status(cluster: &Cluster, name: &str) -> Option<Value> {
    let status = cluster.get_status();
    let mut nodes = status["nodes"].as_array()?.iter();
    nodes
        .find(|node| node["name"] == name && node["is_alive"] == true)
        .cloned()
}

fn build_node(cluster: &Cluster, name: &str, options: &str) -> Invocation {
    cluster.cep(&format!(
        "node --name {name} --data cluster/{name} --config cluster/node.toml \
         --listen 127.0.0.1 {options}"
    ))
}

/// Runs `invocation`, and waits until it has joined the cluster as the node `name`.
fn spawn_node(cluster: &Cluster, name: &str, invocation: Invocation) -> Worker {
    let node = invocation.spawn();
    wait_for(name, || find_node_status(cluster, name));
    node
}

fn start_node(cluster: &Cluster, name: &str, options: &str) -> Worker {
    spawn_node(cluster, name, build_node(cluster, name, options))
}

/// Starts `node_count` nodes, of which only `node-0` holds `content`.
fn start_with_one_copy(node_count: usize, content: &[u8]) -> Cluster {
    let cluster = Cluster::start(node_count);
    cluster.publish_part("ocean@v1", "a", 0, content, 0..content.len());
    cluster.cep("seal ocean@v1").expect_success();
    cluster
}

/// Runs `arguments` with `--json`, and returns the last line.
#[track_caller]
fn run_json(cluster: &Cluster, arguments: &str, expected_status: i32) -> Value {
    let outcome = cluster.cep(&format!("{arguments} --json")).run();
    outcome.expect_status(expected_status).parse_last_line()
}

fn get_pinned_bytes(cluster: &Cluster, node: &str) -> u64 {
    let holdings = run_json(cluster, &format!("ls --node {node}"), 0);
    holdings[0]["pinned_bytes"].as_u64().unwrap_or(0)
}

/// Returns the files with `extension` in the version directories of `node`.
fn list_node_files(cluster: &Cluster, node: &str, extension: &str) -> Vec<PathBuf> {
    let list = |path: PathBuf| {
        fs::read_dir(path)
            .into_iter()
            .flatten()
            .flatten()
            .map(|entry| entry.path())
    };
    let paths = list(cluster.get_path(format!("cluster/{node}/versions"))).flat_map(list);
    paths
        .filter(|path| path.extension().is_some_and(|actual| actual == extension))
        .collect()
}

fn wait_for_download(cluster: &Cluster, node: &str) {
    let path = cluster.get_path(format!("cluster/{node}/pinning.data"));
    wait_until("the first pinned bytes", || {
        path.metadata().is_ok_and(|metadata| metadata.len() > 0)
    });
}

#[test]
fn drain_copies_only_unique_bytes_and_refuses_publications_until_it_is_cancelled() {
    let content = generate_bytes(1, FILE_BYTES);
    let cluster = Cluster::start_with_parts(&content, &[0..4_000_003, 1_000_001..FILE_BYTES]);

    let summary = run_json(&cluster, "drain node-0", 0);

    assert_eq!(summary["state"], "complete");
    assert_eq!(
        [&summary["completed_bytes"], &summary["copied_bytes"]],
        [4_000_003, 1_000_001]
    );
    let expected = json!([{
        "name": "ocean@v1", "state": "sealed", "file_count": 1, "byte_count": FILE_BYTES,
        "pinned_bytes": 1_000_001,
    }]);
    assert_eq!(run_json(&cluster, "ls --node node-1", 0), expected);
    let expected = json!([{"file": "a", "length": FILE_BYTES, "held_bytes": 4_000_003}]);
    assert_eq!(run_json(&cluster, "ls ocean@v1 --node node-0", 0), expected);

    cluster.cep("cluster down cluster").expect_success();
    cluster.restart_missing();
    let status = find_node_status(&cluster, "node-0").unwrap();
    assert_eq!(status["is_draining"], true);
    assert!(
        cluster
            .cep("status")
            .expect_success()
            .stdout
            .contains("alive, draining")
    );
    let drain_by_id = format!("drain {}", status["id"].as_str().unwrap());
    assert_eq!(run_json(&cluster, &drain_by_id, 0)["copied_bytes"], 0);
    cluster.write_file("a", &content);
    let publish = |version| cluster.cep(&format!("publish {version} a --node cluster/node-0"));
    for version in ["ocean@v1", "ocean@v2"] {
        publish(version).expect_failure(2, &["is draining", "--cancel"]);
    }
    cluster.cep("drain node-0 --cancel").expect_success();
    publish("ocean@v2").expect_success();
    cluster
        .cep("drain node-0")
        .expect_failure(2, &["open version ocean@v2"]);
    assert_eq!(
        find_node_status(&cluster, "node-0").unwrap()["is_draining"],
        false
    );
    assert_eq!(
        run_json(&cluster, "ls --node node-0", 0)[1]["state"],
        "open"
    );
    cluster.kill("node-0");
    cluster.assert_download(&content);
}

#[test]
fn bad_arguments_and_readers_are_refused() {
    let cluster = start_with_one_copy(2, b"content");
    cluster.publish_part("open@v1", "a", 1, b"content", 0..7);
    for (arguments, expected) in [
        ("drain absent", "no node has the name or ID \"absent\""),
        ("ls --node absent", "no node has the name or ID \"absent\""),
        ("ls ocean@v1 absent --node node-0", "does not exist"),
        ("replicate ocean@v1 --copies 0", "--copies"),
        ("replicate ocean@v1 --copies 3", "which is 2"),
        ("replicate open@v1 --copies 2", "is not sealed"),
        ("scrub open@v1", "is not sealed"),
        ("scrub absent@v1", "does not exist"),
    ] {
        cluster.cep(arguments).expect_failure(2, &[expected]);
    }
    assert_eq!(run_json(&cluster, "drain absent", 2)["state"], "invalid");
    cluster
        .cep("credential issue --role reader --name alice")
        .expect_success();
    let as_reader =
        |arguments| cluster.cep(&format!("{arguments} --config cluster/reader-alice.toml"));
    for arguments in [
        "drain node-0",
        "drain node-0 --cancel",
        "replicate ocean@v1 --copies 2",
        "scrub ocean@v1",
    ] {
        as_reader(arguments).expect_failure(1, &["requires the publisher role"]);
    }
    assert!(
        as_reader("ls --node node-0")
            .expect_success()
            .stdout
            .contains("ocean@v1")
    );
}

#[test]
fn strided_segments_and_small_files_are_stored_without_gaps() {
    const SMALL_FILE_COUNT: usize = 5_000;
    let content = generate_bytes(2, FILE_BYTES);
    let cluster = Cluster::start(3);
    cluster.write_file("a", &content);
    for (index, selection) in ["[[0, 7, 100, 60000]]", "[[7, 93, 100, 60000]]"]
        .iter()
        .enumerate()
    {
        let publish = format!("publish ocean@v1 a --node cluster/node-{index} --selection -");
        cluster
            .cep(&publish)
            .run_with_input(selection.as_bytes())
            .expect_status(0);
    }
    for index in 0..SMALL_FILE_COUNT {
        cluster.write_file(&format!("small/{index}"), &content[index..index + 10]);
    }
    cluster
        .cep("publish ocean@v1 small --as small --node cluster/node-0")
        .expect_success();
    cluster.cep("seal ocean@v1").expect_success();

    let expected_bytes = 7 * 60_000 + 10 * SMALL_FILE_COUNT as u64;
    assert_eq!(
        run_json(&cluster, "drain node-0", 0)["copied_bytes"],
        expected_bytes
    );

    let paths = ["node-1", "node-2"].map(|node| list_node_files(&cluster, node, "data"));
    let lengths = paths
        .iter()
        .flatten()
        .map(|path| path.metadata().unwrap().len());
    assert_eq!(
        (lengths.clone().count(), lengths.sum()),
        (2, expected_bytes)
    );
    cluster.kill("node-0");
    cluster.cep("drain node-1").expect_success();
    cluster.kill("node-1");
    cluster.cep("scrub ocean@v1").expect_success();
    cluster.cep("get ocean@v1 --output output").expect_success();
    assert_content(&cluster.get_path("output/a"), &content);
    for index in 0..SMALL_FILE_COUNT {
        assert_content(
            &cluster.get_path(format!("output/small/{index}")),
            &content[index..index + 10],
        );
    }
    cluster
        .cep("get ocean@v1 a --range 3:10:1000:6000 --output sparse")
        .expect_success();
    let expected: Vec<u8> = content
        .chunks(1000)
        .flat_map(|row| row[3..13].to_vec())
        .collect();
    assert_content(&cluster.get_path("sparse"), &expected);
}

#[test]
fn concurrent_drains_count_neither_each_other_nor_a_target_that_starts_to_drain() {
    let content = generate_bytes(3, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(2, &content);
    let slow = start_node(&cluster, "slow", SLOW_DOWNLOAD);
    let drains = ["node-0", "node-1"].map(|node| cluster.cep(&format!("drain {node}")).spawn());
    wait_for_download(&cluster, "slow");
    let _last = start_node(&cluster, "last", "");

    cluster.cep("drain slow").expect_success();
    for drain in drains {
        drain.wait().expect_status(0);
    }

    drop(slow);
    cluster.kill("node-0");
    cluster.kill("node-1");
    cluster.assert_download(&content);
    cluster
        .cep("drain last")
        .expect_failure(1, &["no further node can store a copy of 6000000 bytes"]);
}

#[test]
fn drain_shows_progress_and_survives_a_failover_without_copying_twice() {
    let content = generate_bytes(4, FILE_BYTES);
    let cluster = start_with_one_copy(1, &content);
    let _slow = start_node(&cluster, "slow", SLOW_DOWNLOAD);
    let mut drain = cluster.cep("drain node-0 --json").spawn();
    drain.wait_for_json(|line| line["event"] == "progress" && line["in_flight_bytes"] != 0);

    cluster.kill(&cluster.find_leader());

    drain.wait().expect_status(0);
    let paths = list_node_files(&cluster, "slow", "data");
    assert!(
        matches!(&paths[..], [path] if path.ends_with("1.data")),
        "{paths:?}"
    );
    cluster.kill("node-0");
    cluster.assert_download(&content);
}

#[test]
fn drain_survives_crashes_of_its_target_and_its_source() {
    let content = generate_bytes(5, 2 * FILE_BYTES);
    let cluster = start_with_one_copy(1, &content);
    let slow = start_node(&cluster, "slow", SLOW_DOWNLOAD);
    let drain = cluster.cep("drain node-0").spawn();
    wait_for_download(&cluster, "slow");

    drop(slow);
    let _slow = start_node(&cluster, "slow", "--download-limit 3MB");
    let staging_path = cluster.get_path("cluster/slow/pinning.data");
    wait_until("a new download", || {
        staging_path
            .metadata()
            .is_ok_and(|metadata| metadata.len() > 4 << 20)
    });
    cluster.kill("node-0");
    cluster.restart_missing();

    drain.wait().expect_status(0);
    assert_eq!(list_node_files(&cluster, "slow", "data").len(), 1);
    cluster.kill("node-0");
    cluster.assert_download(&content);
}

#[test]
fn cancellation_ends_a_running_drain_and_sigterm_ends_its_target() {
    let cluster = start_with_one_copy(1, &generate_bytes(6, FILE_BYTES));
    let slow = start_node(&cluster, "slow", "--download-limit 300kB");
    let mut drain = cluster.cep("drain node-0 --json").spawn();
    drain.wait_for_json(|line| line["in_flight_bytes"] != 0);

    cluster.cep("drain node-0 --cancel").expect_success();

    assert_eq!(
        drain.wait().expect_status(1).parse_last_line()["state"],
        "cancelled"
    );
    slow.send_signal(Signal::TERM);
    slow.wait().expect_status(0);
}

#[test]
fn drain_counts_neither_a_damaged_replica_nor_a_paused_holder() {
    let content = generate_bytes(7, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(3, &content);
    flip_byte(&cluster.get_path("parts/0/ocean@v1/a.0"), 5);
    flip_byte(&cluster.get_path("parts/1/ocean@v1/a.0"), GROUP_BYTES);
    cluster.send_signal("node-2", Signal::STOP);

    assert_eq!(
        run_json(&cluster, "drain node-0", 0)["copied_bytes"],
        FILE_BYTES
    );

    cluster.kill("node-0");
    cluster.kill("node-2");
    fs::remove_dir_all(cluster.get_path("parts")).unwrap();
    cluster.assert_download(&content);
}

#[test]
fn drain_of_a_damaged_only_copy_saves_the_rest_and_completes_after_a_repair() {
    let content = generate_bytes(8, FILE_BYTES);
    let cluster = start_with_one_copy(2, &content);
    let (path, damaged) = (
        cluster.get_path("parts/0/ocean@v1/a.0"),
        64 * GROUP_BYTES..66 * GROUP_BYTES,
    );
    let flip_bytes = || [damaged.start, damaged.end - 1].map(|offset| flip_byte(&path, offset));
    flip_bytes();

    let summary = run_json(&cluster, "drain node-0", 3);

    let expected = json!([{"file": "a", "offset": damaged.start, "length": 2 * GROUP_BYTES}]);
    assert_eq!(summary["unavailable"][0]["ranges"], expected);
    assert_eq!(summary["copied_bytes"], FILE_BYTES as u64 - 2 * GROUP_BYTES);
    cluster.kill("node-0");
    assert_eq!(
        run_json(&cluster, "scrub ocean@v1", 3)["unavailable"][0]["ranges"],
        expected
    );
    let summary = run_json(&cluster, "get ocean@v1 --output partial", 3);
    assert_eq!(
        get_unavailable_ranges(&summary),
        std::slice::from_ref(&damaged)
    );

    flip_bytes();
    cluster.restart_missing();
    cluster.cep("drain node-0").expect_success();
    cluster.kill("node-0");
    cluster.assert_download(&content);
}

#[test]
fn replicate_repairs_the_published_and_pinned_damage_that_scrub_lists() {
    let content = generate_bytes(9, FILE_BYTES);
    let cluster = start_with_one_copy(2, &content);
    let replicate =
        || run_json(&cluster, "replicate ocean@v1 --copies 2", 0)["copied_bytes"].clone();
    assert_eq!([replicate(), replicate()], [FILE_BYTES, 0]);
    assert_eq!(cluster.get_status()["versions"][0]["single_copy_bytes"], 0);
    assert_eq!(
        run_json(&cluster, "scrub ocean@v1", 0)["damaged"],
        json!([])
    );
    flip_byte(&cluster.get_path("parts/0/ocean@v1/a.0"), 0);
    flip_byte(&list_node_files(&cluster, "node-1", "data")[0], GROUP_BYTES);

    let summary = run_json(&cluster, "scrub ocean@v1", 1);

    for (name, offset) in [("node-0", 0), ("node-1", GROUP_BYTES)] {
        let mut entries = summary["damaged"].as_array().unwrap().iter();
        let entry = entries.find(|entry| entry["node_name"] == name).unwrap();
        assert_eq!(
            entry["ranges"],
            json!([{"file": "a", "offset": offset, "length": GROUP_BYTES}])
        );
    }
    assert_eq!(replicate(), 2 * FILE_BYTES);
    cluster.cep("scrub ocean@v1").expect_success();
    assert_eq!(list_node_files(&cluster, "node-1", "data").len(), 1);
    cluster.kill("node-0");
    cluster
        .cep("scrub ocean@v1")
        .expect_failure(1, &["\"node-0\" is dead"]);
    cluster.assert_download(&content);
}

#[test]
fn replicate_prefers_other_sites_and_then_other_racks() {
    let content = generate_bytes(10, 100_000);
    let cluster = Cluster::start(1);
    cluster.cep("drain node-0").expect_success();
    let locations = ["a/1", "a/1", "a/1", "a/1", "a/2", "b/1"];
    let names: Vec<_> = (1..=locations.len())
        .map(|index| format!("node-{index}"))
        .collect();
    let start = |(name, location): (&String, &str)| {
        start_node(&cluster, name, &format!("--location {location}"))
    };
    let _nodes: Vec<_> = names.iter().zip(locations).map(start).collect();
    cluster.publish_part("ocean@v1", "a", 1, &content, 0..content.len());
    cluster.cep("seal ocean@v1").expect_success();

    for (copy_count, expected) in [(2, &["node-6"][..]), (3, &["node-5", "node-6"])] {
        cluster
            .cep(&format!("replicate ocean@v1 --copies {copy_count}"))
            .expect_success();
        let targets: Vec<_> = names
            .iter()
            .filter(|name| get_pinned_bytes(&cluster, name) > 0)
            .collect();
        assert_eq!(targets, expected);
    }
}

#[test]
fn lack_of_space_is_an_error_until_another_node_has_space() {
    if !Host::is_supported() {
        return;
    }
    let cluster = start_with_one_copy(1, &generate_bytes(11, FILE_BYTES));
    let script = "mkdir small && exec unshare --mount sh -ec 'mount -t tmpfs -o size=4m none small
                  exec cep node --name small --data small --config cluster/node.toml \
         --listen 127.0.0.1 --location far --trust-volatile-storage'";
    let _small = spawn_node(&cluster, "small", cluster.build_script(script));

    cluster
        .cep("drain node-0")
        .expect_failure(1, &["node \"small\"", "not enough space"]);

    let _large = start_node(&cluster, "large", "");
    cluster.cep("drain node-0").expect_success();
    assert_eq!(
        ["small", "large"].map(|node| get_pinned_bytes(&cluster, node)),
        [0, FILE_BYTES as u64]
    );
}

#[test]
fn copy_whose_fsync_fails_is_made_again() {
    let content = generate_bytes(12, 100_000);
    let cluster = start_with_one_copy(1, &content);
    cluster.write_file("faults.c", include_str!("filesystem_faults.c"));
    cluster
        .build_script("cc -shared -fPIC -o faults.so faults.c")
        .expect_success();
    let (mut source, mut _node) = ("node-0".to_owned(), None);
    for (index, path) in ["pinning.data", "pinning.trees", "1.segments", "1.mirror"]
        .iter()
        .enumerate()
    {
        let (name, marker) = (
            format!("target-{index}"),
            cluster.get_path(format!("marker-{index}")),
        );
        let invocation = build_node(&cluster, &name, "")
            .with_variable("LD_PRELOAD", cluster.get_path("faults.so"))
            .with_variable("FAULT_PATH", path)
            .with_variable("FAULT_CALL", "fsync")
            .with_variable("FAULT_INDEX", "0")
            .with_variable("FAULT_MARKER", &marker);
        let target = spawn_node(&cluster, &name, invocation);

        cluster.cep(&format!("drain {source}")).expect_success();

        assert!(marker.exists(), "{path} was not synced");
        drop(target);
        _node = Some(start_node(&cluster, &name, ""));
        source = name;
        if index == 0 {
            cluster.kill("node-0");
        }
    }
    cluster.assert_download(&content);
}

#[test]
fn pinned_copies_survive_a_damaged_index_a_lost_identity_and_a_moved_directory() {
    let content = generate_bytes(13, FILE_BYTES);
    let cluster = start_with_one_copy(2, &content);
    cluster.cep("drain node-0").expect_success();
    // The owner of a published replica may delete it, so it must not replace the pinned copy.
    cluster.publish_part("ocean@v1", "a", 1, &content, 0..FILE_BYTES);
    cluster.kill("node-0");
    cluster.kill("node-1");
    fs::remove_dir_all(cluster.get_path("parts")).unwrap();

    flip_byte(
        &list_node_files(&cluster, "node-1", "data")[0].with_extension("segments"),
        30,
    );
    flip_byte(&cluster.get_path("cluster/node-1/identity"), 26);
    fs::rename(
        cluster.get_path("cluster/node-1"),
        cluster.get_path("cluster/moved"),
    )
    .unwrap();
    let _moved = start_node(&cluster, "moved", "");

    wait_until("the catalog entry", || {
        get_pinned_bytes(&cluster, "moved") > 0
    });
    cluster.assert_download(&content);
}

#[test]
fn running_download_continues_from_the_pinned_copy() {
    let content = generate_bytes(14, FILE_BYTES);
    let cluster = start_with_one_copy(2, &content);
    let mut worker = cluster
        .cep("get ocean@v1 --output output --json --download-limit 1MB")
        .spawn();
    worker.wait_for_progress(1);
    worker.send_signal(Signal::STOP);

    cluster.cep("drain node-0").expect_success();
    cluster.kill("node-0");

    worker.send_signal(Signal::CONT);
    worker.wait().expect_status(0);
    assert_content(&cluster.get_path("output"), &content);
}

#[test]
fn removal_of_pinned_copies_requires_confirmation() {
    let content = generate_bytes(15, FILE_BYTES);
    let cluster = start_with_one_copy(2, &content);
    cluster.cep("drain node-0").expect_success();
    cluster.kill("node-0");

    cluster.cep("rm ocean@v1").expect_failure(
        2,
        &["6000000 bytes", "only copies", "--delete-pinned-copies"],
    );
    cluster.assert_download(&content);
    let outcome = cluster
        .cep("rm ocean@v1 --delete-pinned-copies")
        .expect_success();

    assert!(
        outcome
            .stdout
            .contains("6000000 bytes of pinned copies on 1 node"),
        "{outcome}"
    );
    wait_until("the deletion", || {
        list_node_files(&cluster, "node-1", "data").is_empty()
    });
    assert_content(&cluster.get_path("parts/0/ocean@v1/a.0"), &content);
}

#[test]
fn pinned_copies_of_a_version_that_the_schedulers_have_lost_are_kept() {
    let content = generate_bytes(16, 100_000);
    let cluster = start_with_one_copy(2, &content);
    cluster.cep("drain node-0").expect_success();
    cluster.cep("cluster down cluster").expect_success();
    for index in 0..3 {
        fs::remove_dir_all(cluster.get_path(format!("cluster/scheduler-{index}"))).unwrap();
    }
    cluster.restart_missing();
    cluster.cep("drain node-0 --cancel").expect_success();

    cluster.publish_part("other@v1", "a", 0, b"other", 0..5);
    cluster.publish_part("ocean@v1", "a", 0, b"other", 0..5);
    cluster.cep("seal ocean@v1").expect_success();

    let entry = wait_for("the orphaned directory", || {
        fs::read_dir(cluster.get_path("cluster/node-1/orphaned"))
            .ok()?
            .next()
    });
    assert_content(&entry.unwrap().path().join("1.data"), &content);
    cluster.assert_download(b"other");
}
