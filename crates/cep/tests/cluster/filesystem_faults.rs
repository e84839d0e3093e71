//! The behavior of network file systems, which `filesystem_faults.c` imitates.

use std::fs;

use rustix::process::Signal;

use crate::harness::{Cluster, Invocation, Outcome, assert_content, generate_bytes, wait_until};

const FILE_NAMES: [&str; 3] = ["a", "b/c", "b/d"];

/// Starts a cluster with the files [`FILE_NAMES`] in `ocean@v1`, and compiles the library.
fn start_cluster(content: &[u8]) -> Cluster {
    let cluster = Cluster::start(1);
    cluster.write_file("faults.c", include_str!("filesystem_faults.c"));
    let compile = "cc -shared -fPIC -o faults.so faults.c";
    cluster.build_script(compile).expect_success();
    for name in FILE_NAMES {
        cluster.write_file(&format!("source/{name}"), content);
    }
    let publish = "publish ocean@v1 source --node cluster/node-0";
    cluster.cep(publish).expect_success();
    cluster.cep("seal ocean@v1").expect_success();
    cluster
}

/// Returns an invocation of `cep` whose files with `path` in their name are affected.
fn build_affected(cluster: &Cluster, arguments: &str, path: &str) -> Invocation {
    cluster
        .cep(arguments)
        .with_variable("LD_PRELOAD", cluster.get_path("faults.so"))
        .with_variable("FAULT_PATH", path)
}

/// Runs `arguments` once for each `close` and `fsync` of a file in `path`, and makes that call fail.
/// `{run}` in `arguments` becomes a unique name, which `check` receives.
fn fail_each_call(cluster: &Cluster, arguments: &str, path: &str, check: impl Fn(&str, Outcome)) {
    for call in ["close", "fsync"] {
        for index in 0.. {
            let run = format!("run-{call}-{index}");
            let marker = cluster.get_path(format!("{run}.marker"));
            let outcome = build_affected(cluster, &arguments.replace("{run}", &run), path)
                .with_variable("FAULT_CALL", call)
                .with_variable("FAULT_INDEX", index.to_string())
                .with_variable("FAULT_MARKER", &marker)
                .run();
            if !marker.exists() {
                outcome.expect_status(0);
                assert!(index > 0, "no {call} was intercepted");
                break;
            }
            check(&run, outcome);
        }
    }
}

#[track_caller]
fn assert_quota_error(outcome: Outcome) {
    assert!(outcome.stderr.contains("quota exceeded"), "{outcome}");
    outcome.expect_status(1);
}

#[test]
fn late_write_error_fails_a_tree_download_and_a_rerun_completes() {
    let content = generate_bytes(1, 50_000);
    let cluster = start_cluster(&content);
    let get = "get ocean@v1 --output {run}";

    fail_each_call(&cluster, get, ".cep/", |run, outcome| {
        assert_quota_error(outcome);
        assert!(!cluster.get_path(run).exists());
        cluster.cep(&get.replace("{run}", run)).expect_success();
        for name in FILE_NAMES {
            assert_content(&cluster.get_path(run).join(name), &content);
        }
    });
}

#[test]
fn late_write_error_fails_a_packed_download_and_a_rerun_completes() {
    let content = generate_bytes(2, 50_000);
    let cluster = start_cluster(&content);
    let get = "get ocean@v1 a --output {run} --index";

    fail_each_call(&cluster, get, ".cep/", |run, outcome| {
        assert_quota_error(outcome);
        cluster.cep(&get.replace("{run}", run)).expect_success();
        assert_content(&cluster.get_path(run), &content);
        let index = fs::read(cluster.get_path(format!("{run}.index.json"))).unwrap();
        assert!(index.starts_with(b"{\"cep_index\""));
    });
}

#[test]
fn late_write_error_fails_a_publication() {
    let cluster = start_cluster(&generate_bytes(3, 50_000));
    let publish = "publish ocean@{run} source --node cluster/node-0";

    fail_each_call(&cluster, publish, "/incoming/", |_, outcome| {
        assert_quota_error(outcome);
    });
}

#[test]
fn lock_excludes_a_second_writer_if_either_kind_works() {
    let content = generate_bytes(4, 200_000);
    let cluster = start_cluster(&content);
    // An `flock` that always succeeds is what another GPFS host sees.
    let results = ["38", "95", "524", "0", "emulated"].map(|result| ("FLOCK_RESULT", result));

    for (index, (variable, result)) in results
        .into_iter()
        .chain([("FCNTL_RESULT", "22")])
        .enumerate()
    {
        let build_get = |options: &str| {
            let get = format!("get ocean@v1 a --output output-{index} --json {options}");
            build_affected(&cluster, &get, ".cep/").with_variable(variable, result)
        };
        let first = build_get("--download-limit 1kB").spawn();
        wait_until("the first writer", || {
            cluster
                .get_path(format!("output-{index}.cep/payload"))
                .exists()
        });

        build_get("").expect_failure(4, &["another transfer is writing"]);

        first.send_signal(Signal::KILL);
        first.wait();
        build_get("").expect_success();
        assert_content(&cluster.get_path(format!("output-{index}")), &content);
    }
}

#[test]
fn cluster_runs_without_flock() {
    let content = generate_bytes(5, 1000);
    let cluster = start_cluster(&content);
    let root = cluster.get_path("");
    let run = |arguments| {
        let invocation = build_affected(&cluster, arguments, root.to_str().unwrap());
        invocation.with_variable("FLOCK_RESULT", "524")
    };

    run("cluster down cluster").expect_success();
    run("cluster up cluster").expect_success();

    run("node --data cluster/node-0 --config cluster/node.toml").expect_failure(1, &["node-0"]);
    run("publish ocean@v2 source/a --node cluster/node-0").expect_success();
    run("seal ocean@v2").expect_success();
    run("get ocean@v2 --output output").expect_success();
    assert_content(&cluster.get_path("output"), &content);
}

#[test]
fn file_system_without_locks_gets_a_remedy() {
    let cluster = start_cluster(b"content");
    cluster.kill("scheduler-0");

    for arguments in [
        "get ocean@v1 --output no-locks",
        "node --data no-locks --config cluster/node.toml",
        "scheduler --name scheduler-0 --data no-locks --config cluster/scheduler.toml",
    ] {
        build_affected(&cluster, arguments, "/no-locks")
            .with_variable("FLOCK_RESULT", "38")
            .with_variable("FCNTL_RESULT", "38")
            .expect_failure(1, &["no-locks", "-o flock"]);
    }
}
