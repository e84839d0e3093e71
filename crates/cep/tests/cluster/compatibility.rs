//! The scheduler, node and worker state that each release wrote, opened by this build.
//!
//! `tests/fixtures/generate_state.sh` describes the archives. A change to a stored format must keep
//! these tests passing with the same archives.

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;

use cep_store::checksummed_record::{append_record, parse_record};
use cep_store::holder::NodeDirectory;
use rand::Rng;
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{Cluster, Invocation, assert_content, wait_until};

/// The directory in which the archive was generated. The nodes' index files have absolute paths.
const ORIGINAL_ROOT: &str = "/tmp/cep-state-fixture";
/// The datasets that are in the Raft snapshot, and only in the Raft log.
const DATASETS: [&str; 2] = ["snapshot", "log"];

fn extract_archive(commit: &str) -> TempDir {
    let root = TempDir::new().unwrap();
    let archive =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/state-{commit}.tar.gz"));
    let mut command = Command::new("tar");
    command.arg("-xzf").arg(archive).current_dir(&root);
    Invocation::new(command).expect_success();
    root
}

fn start_archived_cluster(commit: &str) -> Cluster {
    let root = extract_archive(commit);
    let directory = root.path().join("cluster");
    replace_addresses(&directory);
    (0..)
        .map(|node_index| directory.join(format!("node-{node_index}/versions")))
        .take_while(|path| path.exists())
        .for_each(|path| relocate_sources(&path));
    Cluster::start_in(root, "")
}

fn list_paths(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
}

/// Moves the cluster to a random loopback address, so that tests can run concurrently. Its ports are
/// below the ephemeral ones. They are not probed: another test's child process could inherit the socket.
fn replace_addresses(directory: &Path) {
    let [second, third, fourth] = [(); 3].map(|()| rand::rng().random_range(1..=254));
    let host = Ipv4Addr::new(127, second, third, fourth);
    let topology = fs::read_to_string(directory.join("topology.toml")).unwrap();
    let addresses: Vec<_> = topology
        .split('"')
        .filter(|text| text.starts_with("127.") && text.contains(':'))
        .zip(20_000..)
        .collect();
    for path in list_paths(directory).filter(|path| path.extension() == Some("toml".as_ref())) {
        let mut text = fs::read_to_string(&path).unwrap();
        for (address, port) in &addresses {
            text = text.replace(address, &format!("{host}:{port}"));
        }
        fs::write(path, text).unwrap();
    }
}

/// Replaces [`ORIGINAL_ROOT`] in each index file by the node's working directory. The replacement
/// has the same length, so the records stay valid without being decoded.
fn relocate_sources(versions_directory: &Path) {
    let replacement = format!("{:/<1$}", "/proc/self/cwd", ORIGINAL_ROOT.len());
    for path in list_paths(versions_directory).flat_map(|version| list_paths(&version)) {
        let Some(mut body) = parse_record(&fs::read(&path).unwrap()).map(<[u8]>::to_vec) else {
            continue;
        };
        for start in 0..body.len() {
            if body[start..].starts_with(ORIGINAL_ROOT.as_bytes()) {
                body[start..][..replacement.len()].copy_from_slice(replacement.as_bytes());
            }
        }
        let mut record = Vec::new();
        append_record(&mut record, &[&body]);
        fs::write(path, record).unwrap();
    }
}

fn read_last_json_line(cluster: &Cluster, path: &str) -> Value {
    let text = fs::read_to_string(cluster.get_path(path)).unwrap();
    serde_json::from_str(text.lines().next_back().unwrap()).unwrap()
}

/// Asserts that the JSON array of `command` has the `fields` that it had in `expected_path`.
#[track_caller]
fn assert_listing(cluster: &Cluster, command: &str, expected_path: &str, fields: &[&str]) {
    let select_fields = |listing: Value| {
        let format_row = |row: &Value| fields.iter().map(|&name| row[name].to_string()).collect();
        let mut rows: Vec<Vec<_>> = listing.as_array().unwrap().iter().map(format_row).collect();
        rows.sort();
        rows
    };
    let actual = cluster.cep(command).expect_success().parse_last_line();
    let expected = read_last_json_line(cluster, expected_path);
    assert_eq!(select_fields(actual), select_fields(expected));
}

#[track_caller]
fn assert_catalog_and_requests(cluster: &Cluster) {
    let fields = ["name", "state", "file_count", "byte_count", "digest"];
    assert_listing(cluster, "ls --json", "versions.json", &fields);
    let fields = [
        "request_id",
        "owner",
        "version",
        "state",
        "requested_bytes",
        "registered_at",
        "ended_at",
    ];
    assert_listing(cluster, "requests --json", "requests.json", &fields);
}

#[track_caller]
fn assert_tree(cluster: &Cluster, output: &str) {
    let command = format!("diff --recursive data {output}");
    cluster.build_script(&command).expect_success();
}

/// Runs `cep get` again for `output`, and asserts that it keeps the request and all durable bytes.
#[track_caller]
fn resume_download(cluster: &Cluster, output: &str, arguments: &str) {
    let progress = read_last_json_line(cluster, &format!("{output}.jsonl"));
    let get = cluster.cep(&format!("get {arguments} --output {output} --json"));
    let summary = get.expect_success().parse_last_line();
    assert_eq!(summary["request_id"], progress["request_id"]);
    assert_eq!(summary["resumed_bytes"], progress["durable_bytes"]);
    assert_ne!(summary["received_bytes"], 0);
}

fn schedulers_keep_versions_requests_and_removed_digests(commit: &str) {
    let cluster = start_archived_cluster(commit);
    assert_catalog_and_requests(&cluster);

    cluster.cep("cluster down cluster").expect_success();
    cluster.restart_missing();

    assert_catalog_and_requests(&cluster);
    for dataset in DATASETS {
        let version = format!("{dataset}@removed");
        cluster.publish_part(&version, "a", 0, b"other", 0..5);
        cluster
            .cep(&format!("seal {version}"))
            .expect_failure(2, &["never reused"]);
    }
}

fn scheduler_with_an_empty_disk_installs_and_reopens_the_archived_snapshot(commit: &str) {
    let cluster = start_archived_cluster(commit);
    cluster.kill("scheduler-0");
    fs::remove_dir_all(cluster.get_path("cluster/scheduler-0")).unwrap();

    cluster.restart_missing();
    let snapshot_path = cluster.get_path("cluster/scheduler-0/snapshot");
    wait_until("the snapshot of scheduler-0", || snapshot_path.exists());
    cluster.kill("scheduler-0");
    cluster.restart_missing();

    assert_catalog_and_requests(&cluster);
    assert!(!snapshot_path.with_extension("corrupt").exists());
}

fn open_versions_are_sealed_with_their_publications(commit: &str) {
    let cluster = start_archived_cluster(commit);
    let versions = read_last_json_line(&cluster, "versions.json");
    let mut versions = versions.as_array().unwrap().iter();
    let sealed = versions.find(|version| version["name"] == "log@sealed");
    let expected_digest = sealed.unwrap()["digest"].as_str().unwrap();

    for dataset in DATASETS {
        let outcome = cluster
            .cep(&format!("seal {dataset}@open"))
            .expect_success();

        assert!(outcome.stdout.contains(expected_digest), "{outcome}");
        cluster
            .cep(&format!("get {dataset}@open --output output-{dataset}"))
            .expect_success();
        assert_tree(&cluster, &format!("output-{dataset}"));
    }
}

fn partial_downloads_resume_and_complete_outputs_verify(commit: &str) {
    let cluster = start_archived_cluster(commit);
    let field = fs::read(cluster.get_path("data/field.bin")).unwrap();
    let rows = field.chunks(1000).take(190).map(|row| &row[10..710]);
    let packed = rows.collect::<Vec<_>>().concat();

    for dataset in DATASETS {
        let version = format!("{dataset}@sealed");
        let output = format!("{dataset}-tree");
        resume_download(&cluster, &output, &version);
        assert_tree(&cluster, &output);

        let output = format!("{dataset}-packed");
        let arguments = format!("{version} field.bin --range 10:700:1000:190 --index");
        resume_download(&cluster, &output, &arguments);
        assert_content(&cluster.get_path(output), &packed);

        let output = format!("{dataset}-cancelled");
        resume_download(&cluster, &output, &format!("{version} field.bin"));
        assert_content(&cluster.get_path(output), &field);

        let output = format!("{dataset}-complete");
        cluster.cep(&format!("verify {output}")).expect_success();
        let get = cluster.cep(&format!("get {version} tiles.bin --output {output} --json"));
        assert_eq!(get.expect_success().parse_last_line()["received_bytes"], 0);
    }
}

fn fragment_and_damaged_copy_serve_their_intact_bytes(commit: &str) {
    let cluster = start_archived_cluster(commit);
    cluster.kill("node-0");
    cluster.kill("node-1");
    let field = fs::read(cluster.get_path("data/field.bin")).unwrap();
    let tiles = fs::read(cluster.get_path("data/tiles.bin")).unwrap();

    for dataset in DATASETS {
        for (arguments, expected) in [
            ("sealed field.bin --range 20000:50000", &field[20000..70000]),
            ("damaged --range 0:16384", &tiles[..16384]),
        ] {
            cluster
                .cep(&format!("get {dataset}@{arguments} -o output --overwrite"))
                .expect_success();
            assert_content(&cluster.get_path("output"), expected);
        }
    }
}

fn child_of_an_archived_version_is_the_latest_and_updates_archived_outputs(commit: &str) {
    let cluster = start_archived_cluster(commit);
    // It is the last of the sealed versions in the order of their first publication.
    let latest = match commit {
        "76973b8" => "log@damaged",
        _ => "log@replicated",
    };
    let resolve_latest = || cluster.cep("ls log@latest --resolve").expect_success();
    assert_eq!(resolve_latest().stdout.trim(), latest);
    cluster.write_file("data/tree/added", b"added");
    fs::remove_file(cluster.get_path("data/tree/empty")).unwrap();
    let tiles = fs::read(cluster.get_path("data/tiles.bin")).unwrap();
    let grown_tiles = [&tiles[..], b"appended"].concat();

    for dataset in DATASETS {
        for command in [
            format!(
                "publish {dataset}@child data/tree/added --as tree/added --node cluster/node-2 \
                 --parent {dataset}@sealed --remove tree/empty"
            ),
            format!("seal {dataset}@child"),
            format!("rm {dataset}@sealed"),
            format!("get {dataset}@latest --output {dataset}-tree --update"),
        ] {
            cluster.cep(&command).expect_success();
        }
        assert_tree(&cluster, &format!("{dataset}-tree"));

        let output = format!("{dataset}-complete");
        let update = format!("get {dataset}@latest tiles.bin --output {output} --update --json");
        let summary = cluster.cep(&update).expect_success().parse_last_line();
        assert_eq!(summary["resumed_bytes"], tiles.len());

        let version = format!("{dataset}@grown");
        cluster.publish_part(&version, "tiles.bin", 0, &grown_tiles, 0..grown_tiles.len());
        cluster.cep(&format!("seal {version}")).expect_success();
        cluster.cep(&update).expect_success();
        assert_content(&cluster.get_path(&output), &grown_tiles);
        cluster.cep(&format!("verify {output}")).expect_success();
    }
    assert_eq!(resolve_latest().stdout.trim(), "log@grown");
}

fn repair_copies_archived_versions(commit: &str) {
    let cluster = start_archived_cluster(commit);
    for dataset in DATASETS {
        let command = format!("dataset set {dataset} --copies 3");
        if commit != "9f269689" {
            cluster.cep(&command).expect_failure(1, &["has no owner"]);
        }
        let restriction = format!(
            "dataset set {dataset} --owner publisher --readers none --config cluster/scheduler.toml"
        );
        cluster.cep(&restriction).expect_success();
        (cluster.cep(&format!("ls {dataset}@sealed --config cluster/reader.toml")))
            .expect_failure(1, &["is not a reader"]);
        cluster.cep(&command).expect_success();
    }
    let names = DATASETS.map(|dataset| format!("{dataset}@sealed"));
    wait_until("three copies", || {
        let status = cluster.get_status();
        let versions = status["versions"].as_array().into_iter().flatten();
        let repaired = versions.filter(|version| {
            names.iter().any(|name| version["name"] == *name)
                && version["target_copies"] == 3
                && version["below_target_bytes"] == 0
        });
        repaired.count() == names.len()
    });

    cluster.kill("node-0");
    cluster.kill("node-1");

    for name in names {
        let command = format!("get {name} --output {name}");
        cluster.cep(&command).expect_success();
        assert_tree(&cluster, &name);
    }
}

fn pinned_copies_are_served_and_drains_continue(commit: &str) {
    let cluster = start_archived_cluster(commit);
    let status = cluster.get_status();
    let nodes = status["nodes"].as_array().unwrap().iter();
    assert_eq!(nodes.filter(|node| node["is_draining"] == true).count(), 2);

    for (tag, publishers) in [
        ("drained", ["node-3", "node-4"]),
        ("replicated", ["node-0", "node-1"]),
    ] {
        cluster.restart_missing();
        for dataset in DATASETS {
            cluster
                .cep(&format!("scrub {dataset}@{tag}"))
                .expect_success();
        }
        publishers.iter().for_each(|name| cluster.kill(name));
        for dataset in DATASETS {
            let output = format!("{dataset}-{tag}");
            cluster
                .cep(&format!("get {dataset}@{tag} --output {output}"))
                .expect_success();
            assert_tree(&cluster, &output);
        }
    }
}

fn revocations_and_partial_outputs_are_kept(commit: &str) {
    let cluster = start_archived_cluster(commit);
    let field = fs::read(cluster.get_path("data/field.bin")).unwrap();

    for dataset in DATASETS {
        cluster
            .cep(&format!("ls --config cluster/{dataset}-revoked.toml"))
            .expect_failure(1, &["credential has been revoked"]);

        let output = format!("{dataset}-partial");
        resume_download(
            &cluster,
            &output,
            &format!("{dataset}@sealed field.bin --overwrite"),
        );
        assert_content(&cluster.get_path(output), &field);
    }
}

fn caches_serve_their_lines(commit: &str) {
    let cluster = start_archived_cluster(commit);
    cluster.kill("node-0");

    cluster
        .cep("get cached@v1 --output cached")
        .expect_success();

    let expected = fs::read(cluster.get_path("cached.bin")).unwrap();
    assert_content(&cluster.get_path("cached"), &expected);
}

fn appended_chains_keep_their_bytes_and_readers(commit: &str) {
    let cluster = start_archived_cluster(commit);
    for name in DATASETS.map(|dataset| format!("{dataset}-run")) {
        for (step, file, expected) in [
            ("s1", "series.nc", format!("{name}-s1/series.nc")),
            ("s2", "", name.clone()),
        ] {
            let get =
                format!("get {name}@{step} {file} --output {name}@{step} --config cluster/{name}");
            (cluster.cep(&format!("{get}-outsider.toml"))).expect_failure(1, &["is not a reader"]);
            cluster.cep(&format!("{get}-reader.toml")).expect_success();
            let compare = format!("diff --recursive {expected} {name}@{step}");
            cluster.build_script(&compare).expect_success();
        }
    }
}

fn nodes_keep_their_stored_lists_of_readers(commit: &str) {
    let root = extract_archive(commit);
    let directory = NodeDirectory::new(root.path().join("cluster/node-0"));
    let table = directory.read_grants().unwrap();
    for name in DATASETS.map(|dataset| format!("{dataset}-run")) {
        let rules = &table.get_grant(&name).unwrap().merged.rules;
        let may_read = |user| rules.check_reader(&format!("{name}-{user}"), &name).is_ok();
        assert_eq!(["reader", "outsider"].map(may_read), [true, false]);
        // A later revision would hide the owner and the publishers of a restored log for good.
        let revisions = table.get_grant(&name).unwrap().merged.revisions;
        assert_eq!((revisions.owner, revisions.publishers), (0, 0));
    }
    directory.write_grants(&table).unwrap();
    assert_eq!(directory.read_grants().unwrap(), table);
}

fn unfinished_updates_complete(commit: &str) {
    let cluster = start_archived_cluster(commit);
    for name in DATASETS.map(|dataset| format!("{dataset}-run")) {
        let update = format!("get {name}@latest --output {name}-mirror --update");
        cluster.cep(&update).expect_success();
        let compare = format!("diff --recursive {name} {name}-mirror");
        cluster.build_script(&compare).expect_success();
    }
}

fn copies_of_repair_are_served(commit: &str) {
    let cluster = start_archived_cluster(commit);
    cluster.kill("node-0");
    for name in DATASETS.map(|dataset| format!("{dataset}-repaired@v1")) {
        (cluster.cep(&format!("get {name} --output {name}"))).expect_success();
        assert_tree(&cluster, &name);
    }
}

/// Runs each of the named functions on the archive of each listed commit.
macro_rules! test_releases {
    ($releases:tt: $($name:ident),* $(,)?) => {$(test_releases!(@module $name $releases);)*};
    (@module $name:ident [$($release:ident),*]) => {
        mod $name {$(
            #[test]
            fn $release() {
                super::$name(stringify!($release).trim_start_matches("commit_"));
            }
        )*}
    };
}

test_releases!(
    [commit_76973b8, commit_e2b03d5, commit_7ae4301, commit_d4e35c2, commit_9f269689]:
    schedulers_keep_versions_requests_and_removed_digests,
    scheduler_with_an_empty_disk_installs_and_reopens_the_archived_snapshot,
    open_versions_are_sealed_with_their_publications,
    partial_downloads_resume_and_complete_outputs_verify,
    fragment_and_damaged_copy_serve_their_intact_bytes,
    child_of_an_archived_version_is_the_latest_and_updates_archived_outputs,
    repair_copies_archived_versions,
);

test_releases!(
    [commit_e2b03d5, commit_7ae4301, commit_d4e35c2, commit_9f269689]:
    pinned_copies_are_served_and_drains_continue,
    revocations_and_partial_outputs_are_kept,
    caches_serve_their_lines,
);

test_releases!(
    [commit_9f269689]:
    appended_chains_keep_their_bytes_and_readers,
    nodes_keep_their_stored_lists_of_readers,
    unfinished_updates_complete,
    copies_of_repair_are_served,
);
