//! Versions with a parent: `cep publish --parent`, shared segments, and their removal.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use cep_peer::{Client, Config, Read};
use serde_json::{Value, json};
use walkdir::WalkDir;

use crate::agent::start_agent;
use crate::harness::{Cluster, assert_content, flip_byte, generate_bytes, wait_until};

const FILE_BYTES: usize = 400_000;

/// The seed of the content of each file.
type Files<'a> = &'a [(&'a str, u64)];

/// Writes `files` to `sources/VERSION`, and publishes that as `ocean@VERSION` on the node `node_index`.
#[track_caller]
fn publish_files(cluster: &Cluster, version: &str, node_index: usize, files: Files, options: &str) {
    for &(name, seed) in files {
        cluster.write_file(
            &format!("sources/{version}/{name}"),
            generate_bytes(seed, FILE_BYTES),
        );
    }
    let node = format!("--node cluster/node-{node_index}");
    (cluster.cep(&format!(
        "publish ocean@{version} sources/{version} {node} {options}"
    )))
    .expect_success();
}

#[track_caller]
fn seal_files(cluster: &Cluster, version: &str, node_index: usize, files: Files, options: &str) {
    publish_files(cluster, version, node_index, files, options);
    cluster
        .cep(&format!("seal ocean@{version}"))
        .expect_success();
}

#[track_caller]
fn run_json(cluster: &Cluster, arguments: &str) -> Value {
    (cluster.cep(&format!("{arguments} --json")).expect_success()).parse_last_line()
}

fn list_files(root: PathBuf) -> impl Iterator<Item = PathBuf> {
    let entries = WalkDir::new(root).into_iter().flatten();
    (entries.filter(|entry| entry.file_type().is_file())).map(walkdir::DirEntry::into_path)
}

/// Downloads `ocean@VERSION`, and checks that it has exactly `files`.
#[track_caller]
fn assert_files(cluster: &Cluster, version: &str, files: Files) {
    let output = format!("output-{}", rand::random::<u64>());
    cluster
        .cep(&format!("get ocean@{version} --output {output}"))
        .expect_success();
    let root = cluster.get_path(output);
    let actual = BTreeMap::from_iter(
        list_files(root.clone()).map(|path| (path.clone(), fs::read(path).unwrap())),
    );
    let expected = files
        .iter()
        .map(|&(name, seed)| (root.join(name), generate_bytes(seed, FILE_BYTES)));
    assert!(
        actual == expected.collect(),
        "ocean@{version} has {:?}",
        actual.keys()
    );
}

/// Returns the space that the pinned copies of a node take, in whole files.
fn count_pinned_files(cluster: &Cluster, node_index: usize) -> u64 {
    let paths = list_files(cluster.get_path(format!("cluster/node-{node_index}")));
    let paths = paths.filter(|path| path.extension().is_some_and(|it| it == "data"));
    let block_count: u64 = paths
        .flat_map(fs::metadata)
        .map(|metadata| metadata.blocks())
        .sum();
    block_count * 512 / FILE_BYTES as u64
}

fn copy_directory(cluster: &Cluster, source: &str, target: &str) {
    (cluster.build_script(&format!("rm -rf {target} && cp -a {source} {target}"))).expect_success();
}

#[test]
fn child_has_the_content_and_the_digest_of_the_same_parts_without_a_parent() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 3");
    seal_files(
        &cluster,
        "v1",
        0,
        &[("b", 1), ("d/1", 2), ("d/2", 3), ("f", 4), ("h", 5)],
        "",
    );
    cluster.kill("node-0");
    publish_files(
        &cluster,
        "v2",
        1,
        &[("a", 6), ("f", 7), ("g", 8)],
        "--parent ocean@v1 --remove d --part 0/2",
    );
    cluster.write_file("c", generate_bytes(9, FILE_BYTES));
    let publish = |options: &str| {
        cluster.cep(&format!(
            "publish ocean@v2 c --node cluster/node-2 --part 1/2 {options}"
        ))
    };
    publish("").expect_failure(2, &["was started with --parent ocean@v1"]);
    publish("--parent ocean@v1 --remove x").expect_failure(2, &["\"x\"", "does not exist"]);
    // The removals of a failed publication do not count. Those of a replaced one with other options do.
    publish("--parent ocean@v1 --remove b --offset 9 --file-size 9").expect_failure(2, &[]);
    publish("--parent ocean@v1 --remove h").expect_success();
    publish("--parent ocean@latest").expect_success();
    cluster
        .cep("seal ocean@v2 --expect-files 4")
        .expect_failure(2, &["5"]);
    cluster
        .cep("seal ocean@v2 --expect-files 5")
        .expect_success();
    cluster.restart_missing();

    let files = [("a", 6), ("b", 1), ("c", 9), ("f", 7), ("g", 8)];
    assert_files(&cluster, "v2", &files);
    seal_files(&cluster, "whole", 2, &files, "");
    let rows = run_json(&cluster, "ls");
    assert_eq!(rows[1]["digest"], rows[2]["digest"]);
    assert_eq!(
        [&rows[1]["parent"], &rows[2]["parent"]],
        [&json!("ocean@v1"), &Value::Null]
    );
    let packed = files
        .map(|(_, seed)| generate_bytes(seed, FILE_BYTES))
        .concat();
    let stream = "cep get ocean@v2 --output - --window 256KiB > stream";
    cluster.build_script(stream).expect_success();
    assert_content(&cluster.get_path("stream"), &packed);

    // A replica has files of both layers.
    let replica = cluster
        .cep("publish ocean@v2 sources/whole --node cluster/node-2")
        .expect_success();
    assert!(replica.stdout.contains("replica"));
    cluster
        .cep("publish ocean@v3 --parent ocean@v2 --remove a --remove g")
        .expect_success();
    cluster.cep("seal ocean@v3").expect_success();
    ["node-0", "node-1"]
        .iter()
        .for_each(|name| cluster.kill(name));
    assert_files(&cluster, "v3", &[("b", 1), ("c", 9), ("f", 7)]);

    for (arguments, expected) in [
        ("sea@v1 c --parent ocean@v1", "must be a version of sea"),
        ("ocean@v4 c --parent ocean@v9", "ocean@v9 does not exist"),
        ("ocean@v4 c --parent ocean@v4", "ocean@v4 does not exist"),
        ("ocean@v4 --parent ocean@v1 --remove /", "is the root"),
        ("ocean@v3 --parent ocean@v2 --remove b", "is sealed"),
    ] {
        cluster
            .cep(&format!("publish {arguments} --node cluster/node-2"))
            .expect_failure(2, &[expected]);
    }
    for (version, name) in [("v4", "d"), ("v5", "b/c")] {
        let options = format!("--as {name} --parent ocean@v1 --node cluster/node-2");
        cluster
            .cep(&format!("publish ocean@{version} c {options}"))
            .expect_success();
        cluster
            .cep(&format!("seal ocean@{version}"))
            .expect_failure(2, &["directory"]);
    }
}

#[test]
fn worker_of_a_parent_relays_to_a_child_that_was_sealed_after_it() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 2");
    seal_files(&cluster, "v1", 0, &[("b", 1), ("d", 2)], "");
    let mut relay = cluster
        .cep("get ocean@v1 --output first --json --linger 600")
        .spawn();
    relay.wait_for_summary();
    cluster.kill("node-0");

    seal_files(
        &cluster,
        "v2",
        1,
        &[("a", 3), ("c", 4)],
        "--parent ocean@v1",
    );

    assert_files(&cluster, "v2", &[("a", 3), ("b", 1), ("c", 4), ("d", 2)]);
}

#[test]
fn only_the_last_user_frees_pinned_copies_also_on_a_late_node_and_an_old_disk() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 2");
    let replicate = |version| {
        run_json(&cluster, &format!("replicate ocean@{version} --copies 2"))["copied_bytes"].clone()
    };
    seal_files(&cluster, "v1", 0, &[("a", 1), ("b", 2), ("c", 3)], "");
    assert_eq!(replicate("v1"), 3 * FILE_BYTES);
    seal_files(&cluster, "v2", 0, &[("b", 4)], "--parent ocean@v1");
    let summary = run_json(&cluster, "replicate ocean@v2 --copies 2 --skip-inherited");
    assert_eq!(
        [&summary["total_bytes"], &summary["copied_bytes"]],
        [FILE_BYTES; 2]
    );
    assert_eq!(replicate("v2"), 0);
    publish_files(&cluster, "v3", 0, &[("c", 5)], "--parent ocean@v2");
    cluster.kill("node-1");
    copy_directory(&cluster, "cluster/node-1", "old-disk");

    // The open version uses all of its parent.
    cluster.cep("rm ocean@v2").expect_success();
    cluster
        .cep("rm ocean@v1")
        .expect_failure(2, &["400000 bytes", "--delete-pinned-copies"]);
    cluster
        .cep("rm ocean@v1 --delete-pinned-copies")
        .expect_success();
    cluster.cep("seal ocean@v3").expect_success();
    for name in ["b", "c"] {
        fs::remove_file(cluster.get_path(format!("sources/v1/{name}"))).unwrap();
    }
    cluster.kill("scheduler-0");
    cluster.restart_missing();

    // The seal has replaced `c`, but nobody has confirmed the deletion of its copy.
    wait_until("the release of one file", || {
        count_pinned_files(&cluster, 1) == 3
    });
    assert_eq!(
        run_json(&cluster, "scrub ocean@v3")["total_bytes"],
        3 * FILE_BYTES
    );
    let drain = run_json(&cluster, "drain node-0");
    assert_eq!(
        [&drain["total_bytes"], &drain["copied_bytes"]],
        [3 * FILE_BYTES, FILE_BYTES]
    );
    wait_until("a status without lost bytes", || {
        let versions = cluster.get_status()["versions"].as_array().unwrap().clone();
        versions.len() == 3
            && versions[0]["inherited_bytes"] == 2 * FILE_BYTES
            && versions
                .iter()
                .all(|version| version["unavailable_bytes"] == 0)
    });
    cluster.kill("node-0");
    assert_files(&cluster, "v3", &[("a", 1), ("b", 4), ("c", 5)]);

    cluster.kill("node-1");
    copy_directory(&cluster, "old-disk", "cluster/node-1");
    cluster.restart_missing();
    wait_until("the same release on the old disk", || {
        count_pinned_files(&cluster, 1) == 3
    });
    flip_byte(&cluster.get_path("sources/v2/b"), 5);
    let scrub = cluster.cep("scrub ocean@v3 --json").run();
    assert!(
        scrub.status != Some(0) && scrub.stdout.contains("\"b\""),
        "{}",
        scrub.stdout
    );
    assert_files(&cluster, "v3", &[("a", 1), ("b", 4), ("c", 5)]);

    cluster
        .cep("rm ocean@v3")
        .expect_failure(2, &["--delete-pinned-copies"]);
    cluster
        .cep("rm ocean@v3 --delete-pinned-copies")
        .expect_success();
    wait_until("the deletion of all layers", || {
        let paths = ["node-0/versions", "node-1/versions", "node-1/orphaned"];
        paths.iter().all(|path| {
            list_files(cluster.get_path("cluster").join(path))
                .next()
                .is_none()
        })
    });
}

#[test]
fn restored_catalog_reuses_segment_ids_without_mixing_or_deleting_layers() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 2");
    let replace_catalog = |saved: &str, restored: &str| {
        cluster.kill("scheduler-0");
        copy_directory(&cluster, "cluster/scheduler-0", saved);
        copy_directory(&cluster, restored, "cluster/scheduler-0");
        cluster.restart_missing();
    };
    seal_files(&cluster, "v1", 0, &[("a", 1)], "");
    replace_catalog("early", "early");
    seal_files(&cluster, "lost", 0, &[("b", 2)], "--parent ocean@v1");
    run_json(&cluster, "replicate ocean@lost --copies 2");
    fs::remove_dir_all(cluster.get_path("sources/lost")).unwrap();

    replace_catalog("late", "early");
    seal_files(&cluster, "new", 0, &[("b", 3)], "--parent ocean@v1");
    assert_eq!(
        run_json(&cluster, "replicate ocean@new --copies 2")["copied_bytes"],
        FILE_BYTES
    );
    cluster
        .cep("rm ocean@v1 --delete-pinned-copies")
        .expect_success();
    cluster.kill("node-0");
    assert_files(&cluster, "new", &[("a", 1), ("b", 3)]);

    replace_catalog("unused", "late");
    assert_files(&cluster, "lost", &[("a", 1), ("b", 2)]);
    assert_eq!(count_pinned_files(&cluster, 1), 3);
}

#[test]
fn agent_and_direct_reads_find_inherited_segments() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 2");
    seal_files(&cluster, "v1", 0, &[("b", 1), ("d", 2)], "");
    seal_files(
        &cluster,
        "v2",
        1,
        &[("a", 3), ("c", 4)],
        "--parent ocean@v1",
    );
    let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
    let actual = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let reads = ["a", "b", "c", "d"].map(|name| Read::range(name, 1000..2000));
        let (client, version) = (Client::new(config).unwrap(), "ocean@v2".parse().unwrap());
        client.read_many(&version, reads.into()).await.unwrap()
    });
    for (actual, seed) in actual.into_iter().zip([3, 1, 4, 2]) {
        assert!(actual.unwrap() == generate_bytes(seed, FILE_BYTES)[1000..2000]);
    }

    let _agent = start_agent(&cluster, "");
    assert_files(&cluster, "v1", &[("b", 1), ("d", 2)]);
    cluster.kill("node-0");
    assert_files(&cluster, "v2", &[("a", 3), ("b", 1), ("c", 4), ("d", 2)]);
    let summary = run_json(&cluster, "get ocean@v2 --output cached");
    assert_eq!(summary["agent_bytes"], 4 * FILE_BYTES);
}

#[tokio::test]
async fn agent_forgets_a_removed_child_whose_parent_remains() {
    let cluster = Cluster::start(1);
    seal_files(&cluster, "v1", 0, &[("a", 1)], "");
    seal_files(&cluster, "v2", 0, &[("b", 2)], "--parent ocean@v1");
    let _agent = start_agent(&cluster, "");
    let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
    let (client, version) = (Client::new(config).unwrap(), "ocean@v2".parse().unwrap());
    let read = |path| client.read(&version, Read::range(path, 0..100));
    for path in ["a", "b"] {
        read(path).await.unwrap();
    }
    // Only the agent's cache can answer from here on.
    cluster.kill("node-0");
    read("b").await.unwrap();

    cluster.cep("rm ocean@v2").expect_success();

    let started_at = std::time::Instant::now();
    while read("b").await.is_ok() {
        assert!(started_at.elapsed() < crate::harness::TIMEOUT);
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
}

#[test]
fn drain_ignores_segments_that_a_removal_releases_while_it_runs() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 2 --upload-limit 300kB");
    let files = [("a", 1), ("d/1", 2), ("d/2", 3), ("d/3", 4), ("d/4", 5)];
    seal_files(&cluster, "v1", 0, &files, "");
    seal_files(
        &cluster,
        "v2",
        1,
        &[("b", 6)],
        "--parent ocean@v1 --remove d",
    );
    let mut drain = cluster.cep("drain node-0 --json").spawn();
    drain.wait_for_json(|line| line["total_bytes"] == 5 * FILE_BYTES);

    cluster
        .cep("rm ocean@v1 --delete-pinned-copies")
        .expect_success();

    let outcome = drain.wait().expect_status(0);
    assert!(!outcome.stdout.contains("d/4"), "{}", outcome.stdout);
    cluster.kill("node-0");
    assert_files(&cluster, "v2", &[("a", 1), ("b", 6)]);
}

#[test]
fn status_of_a_child_counts_the_copies_of_its_inherited_bytes() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 2");
    seal_files(&cluster, "v1", 0, &[("a", 1), ("c", 2), ("e", 3)], "");
    seal_files(&cluster, "v2", 1, &[("c", 4)], "--parent ocean@v1");
    let options = "--parent ocean@v1 --remove a --remove c --remove e";
    seal_files(&cluster, "v3", 1, &[("b", 5)], options);
    // Each version's number of files with one copy, and with none.
    let wait_for_counts = |expected: &[(&str, [usize; 2])]| {
        wait_until(&format!("the file counts {expected:?}"), || {
            let status = cluster.get_status();
            expected.iter().all(|(name, [single, unavailable])| {
                let mut rows = status["versions"].as_array().into_iter().flatten();
                rows.any(|row| {
                    row["name"] == format!("ocean@{name}")
                        && row["single_copy_bytes"] == single * FILE_BYTES
                        && row["unavailable_bytes"] == unavailable * FILE_BYTES
                })
            })
        });
    };
    wait_for_counts(&[("v1", [3, 0]), ("v2", [3, 0]), ("v3", [1, 0])]);

    cluster.kill("node-0");
    wait_for_counts(&[("v1", [0, 3]), ("v2", [1, 2]), ("v3", [1, 0])]);

    cluster.cep("rm ocean@v1").expect_success();
    seal_files(&cluster, "v4", 1, &[("a", 6)], "--parent ocean@v2");
    wait_for_counts(&[("v2", [1, 2]), ("v3", [1, 0]), ("v4", [2, 1])]);
}
