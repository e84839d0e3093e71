//! `cep get --update`.

use std::fs;

use serde_json::Value;

use crate::harness::{Cluster, assert_content, generate_bytes};

const UPDATE: &str = "get run@latest --output mirror --update --json";

/// Seals `files` as `version`, from a directory of its own.
fn seal_files(cluster: &Cluster, version: &str, files: &[(&str, &[u8])]) {
    for (name, content) in files {
        cluster.write_file(&format!("{version}/{name}"), content);
    }
    let publish = format!("publish {version} {version} --node cluster/node-0");
    cluster.cep(&publish).expect_success();
    cluster.cep(&format!("seal {version}")).expect_success();
}

#[test]
fn mirror_follows_the_latest_version_and_receives_only_the_new_bytes() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 1");
    let update = || -> Value { cluster.cep(UPDATE).expect_success().parse_last_line() };
    let (mut history, grid) = (generate_bytes(1, 4 << 20), generate_bytes(2, 1 << 20));
    seal_files(&cluster, "run@1", &[("history", &history)]);
    assert_eq!(update()["received_bytes"], history.len());

    // The output of one file becomes a directory.
    seal_files(&cluster, "run@2", &[("grid", &grid), ("history", &history)]);
    assert_eq!(update()["received_bytes"], grid.len());

    history[7] ^= 1;
    history.extend(generate_bytes(3, 100_000));
    seal_files(&cluster, "run@3", &[("grid", &grid), ("history", &history)]);
    cluster.cep("rm run@2").expect_success();
    let summary = update();
    assert_eq!(summary["version"], "run@3");
    assert_eq!(summary["received_bytes"], 100_000 + 2 * 256);
    assert_eq!(summary["resumed_bytes"], (5 << 20) - 2 * 256);
    assert_content(&cluster.get_path("mirror/history"), &history);
    assert_content(&cluster.get_path("mirror/grid"), &grid);
    cluster.cep("verify mirror").expect_success();
    assert_eq!(update()["received_bytes"], 0);
}

#[test]
fn refused_update_changes_nothing() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 1");
    let files = [("a", &b"1"[..]), ("d/b", b"2")];
    seal_files(&cluster, "run@1", &files);
    cluster.cep(UPDATE).expect_success();
    seal_files(&cluster, "run@2", &[("c", b"3"), ("d/b", b"4")]);
    seal_files(&cluster, "other@1", &files);
    cluster.write_file("own/a", "1");

    for (arguments, message) in [
        ("other@1 --output mirror", "another dataset"),
        ("run@2 d --output mirror", "another directory"),
        ("run@2 --output own", "already exists"),
        ("run@2 --output -", "needs a file"),
        ("run@2 --output mirror --overwrite", "--overwrite"),
    ] {
        let get = format!("get {arguments} --update");
        cluster.cep(&get).expect_failure(2, &[message]);
    }
    cluster
        .build_script("cd mirror/d && cep get run@2 --output ../../mirror --update")
        .expect_failure(2, &["working directory"]);
    let own_path = cluster.write_file("mirror/d/notes", "mine");
    cluster.cep(UPDATE).expect_failure(2, &["notes"]);
    fs::remove_file(own_path).unwrap();
    cluster.cep("verify mirror").expect_success();
    cluster.write_file("mirror/a", "x");
    cluster
        .cep(UPDATE)
        .expect_failure(2, &["modified", "\"a\""]);
    assert_content(&cluster.get_path("mirror/a"), b"x");
    assert_content(&cluster.get_path("mirror/d/b"), b"2");
}

#[test]
fn update_whose_probes_are_lost_ends_with_status_3_and_keeps_the_output() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 1");
    let content = generate_bytes(1, 1 << 20);
    seal_files(&cluster, "run@1", &[("a", &content[..500_000])]);
    cluster.cep(UPDATE).expect_success();
    seal_files(&cluster, "run@2", &[("a", &content)]);
    fs::remove_file(cluster.get_path("run@2/a")).unwrap();

    cluster.cep(UPDATE).expect_failure(3, &["unavailable"]);

    assert_content(&cluster.get_path("mirror"), &content[..500_000]);
    cluster.cep("verify mirror").expect_success();
}
