//! No command deletes or replaces a file that cep has not created.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use crate::harness::{Cluster, assert_content};

const CONTENT: &[u8] = b"results of a user";
const STATE_NAMES: &str = "cep-state copy/a damaged digest-notes holders index journal journal.previous \
    journal.tmp lock output-1.txt partial payload payload/a replaced/a request request.previous \
    request.tmp unavailable.json unavailable.json.tmp writer";

/// Puts a file, a link and a dangling link at `path` in turn. Each must make `command` exit with
/// `status` and name it, and must stay as it is.
fn assert_refusals(cluster: &Cluster, path: &str, command: &str, status: i32) {
    let (user_path, absent_path) = (
        cluster.write_file("user", CONTENT),
        cluster.get_path("absent"),
    );
    let top_directory = cluster.get_path(path.split('/').next().unwrap());
    for target in [None, Some(&user_path), Some(&absent_path)] {
        let full_path = cluster.write_file(path, CONTENT);
        if let Some(target) = target {
            fs::remove_file(&full_path).unwrap();
            symlink(target, &full_path).unwrap();
        }

        cluster
            .cep(command)
            .expect_failure(status, &[path.trim_end_matches("/a")]);

        assert_eq!(fs::read_link(&full_path).ok().as_ref(), target, "{path}");
        assert_content(target.map_or(&full_path, |_| &user_path), CONTENT);
        assert!(!absent_path.exists(), "{path}");
        remove_path(&top_directory);
    }
}

fn remove_path(path: &Path) {
    fs::remove_file(path)
        .or_else(|_| fs::remove_dir_all(path))
        .unwrap();
}

#[test]
fn download_refuses_the_files_of_a_user_beside_its_output() {
    let cluster = Cluster::start_with_replicas(1, b"data");
    let paths = STATE_NAMES
        .split(' ')
        .map(|name| format!("output.cep/{name}"));
    for path in paths.chain(["output.cep".into(), "output.index.json".into()]) {
        for option in ["", "--overwrite"] {
            let command = format!("get ocean@v1 --output output --index {option}");
            assert_refusals(&cluster, &path, &command, 2);
        }
    }
    // An empty file `lock` is no evidence of a state.
    cluster.write_file("output.cep/lock", "");
    assert_refusals(
        &cluster,
        "output.cep/payload",
        "get ocean@v1 --output output",
        2,
    );
    assert!(!cluster.get_path("output").exists());
}

#[test]
fn rerun_keeps_the_files_and_links_that_a_user_has_added_to_its_state() {
    let cluster = Cluster::start_with_replicas(1, b"data");
    let get = "get ocean@v1 --output output --overwrite";
    cluster.cep(get).expect_success();
    let names = ["digest-notes", "output-1.txt", "notes"];
    let paths = names.map(|name| cluster.write_file(&format!("output.cep/{name}"), CONTENT));

    cluster.cep(&format!("{get} --range 0:2")).expect_success();
    symlink(&paths[2], cluster.get_path("output.cep/writer")).unwrap();
    cluster
        .cep(get)
        .expect_failure(2, &["writer", "symbolic link"]);

    paths.iter().for_each(|path| assert_content(path, CONTENT));
}

#[test]
fn servers_and_setup_commands_refuse_the_files_of_a_user() {
    let cluster = Cluster::start(1);
    for (command, status, names) in [
        (
            "node --config cluster/node.toml --data",
            2,
            "authority.tmp identity identity.tmp incoming.lock lock lock.owner-notes lock.request \
             pinning.data revocations.tmp versions/2024/1.data",
        ),
        (
            "scheduler --config cluster/scheduler.toml --name scheduler-0 --data",
            1,
            "identity lock log log.corrupt log.tmp snapshot snapshot.tmp",
        ),
        (
            "cluster up",
            2,
            "cluster.toml logs/node-0.log node-0/pid run/node-0.lock topology.toml.tmp",
        ),
        (
            "init --scheduler a=127.0.0.1:1 --",
            2,
            "authority.key authority.times/node node.toml",
        ),
    ] {
        for name in names.split(' ') {
            assert_refusals(
                &cluster,
                &format!("project/{name}"),
                &format!("{command} project"),
                status,
            );
        }
    }
}
