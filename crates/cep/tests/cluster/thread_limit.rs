//! Processes at the thread limit, which `thread_limit.c` imitates.

use crate::harness::{Cluster, Invocation};

/// Starts a cluster, writes 300 files to `source`, and compiles the library.
fn start_cluster() -> Cluster {
    let cluster = Cluster::start(1);
    cluster.write_file("limit.c", include_str!("thread_limit.c"));
    let compile = "cc -shared -fPIC -o limit.so limit.c -ldl";
    cluster.build_script(compile).expect_success();
    for index in 0..300 {
        cluster.write_file(&format!("source/{index}"), index.to_string());
    }
    cluster
}

fn build_limited(cluster: &Cluster, arguments: &str) -> Invocation {
    cluster
        .cep(arguments)
        .with_variable("LD_PRELOAD", cluster.get_path("limit.so"))
}

#[test]
fn commands_need_three_threads_and_name_the_cause_with_fewer() {
    let cluster = start_cluster();
    let run = |arguments, limit: u32| {
        let outcome = build_limited(&cluster, arguments)
            .with_variable("THREAD_LIMIT", limit.to_string())
            .run();
        assert!(!outcome.stderr.contains("panicked"), "{outcome}");
        let has_failed = limit < 3 && outcome.stderr.contains("thread");
        outcome.expect_status(has_failed.into());
    };

    for arguments in [
        "publish ocean@v1 source --node cluster/node-0",
        "seal ocean@v1",
        "get ocean@v1 --output output",
        "verify output",
    ] {
        (1..=3).for_each(|limit| run(arguments, limit));
    }
    run("node --data other --config cluster/node.toml", 2);

    cluster
        .build_script("diff --recursive source output")
        .expect_success();
}

#[test]
fn worker_that_relays_and_logs_to_a_file_returns_to_three_threads() {
    let cluster = start_cluster();
    cluster
        .cep("publish ocean@v1 source --node cluster/node-0")
        .expect_success();
    cluster.cep("seal ocean@v1").expect_success();
    // The command is a child of the worker, which relays meanwhile.
    let wait = "until [ $(ls /proc/$PPID/task | wc -l) -le 3 ]; do sleep 0.1; done";
    cluster.write_file("wait.sh", wait);

    cluster
        .build_script("cep get ocean@v1 --output output --json -- sh wait.sh > log")
        .expect_success();
}

#[test]
fn running_node_needs_no_further_thread() {
    let cluster = start_cluster();
    let _node = build_limited(&cluster, "node --data limited --config cluster/node.toml")
        .with_variable("THREAD_LIMIT_MARKER", "marker")
        .spawn();
    cluster
        .cep("publish ocean@v1 source --node limited")
        .expect_success();

    cluster.write_file("marker", "");

    for arguments in [
        "seal ocean@v1",
        "get ocean@v1 --output output",
        "publish ocean@v2 source/0 --node cluster/node-0",
        "seal ocean@v2",
        "replicate ocean@v2 --copies 2",
        "scrub ocean@v1",
    ] {
        cluster.cep(arguments).expect_success();
    }
    cluster
        .build_script("diff --recursive source output")
        .expect_success();
}

#[test]
fn limit_that_is_reached_after_the_check_is_an_error() {
    let cluster = start_cluster();
    cluster
        .cep("publish ocean@v1 source --node cluster/node-0")
        .expect_success();
    cluster.cep("seal ocean@v1").expect_success();

    // A node starts one thread for its log, checks for four more, and starts those.
    for (arguments, start_limits) in [
        ("get ocean@v1 --output output", 0..3),
        ("node --data other --config cluster/node.toml", 4..9),
    ] {
        for start_limit in start_limits {
            let outcome = build_limited(&cluster, arguments)
                .with_variable("TOKIO_WORKER_THREADS", "2")
                .with_variable("THREAD_START_LIMIT", start_limit.to_string())
                .run();

            assert!(!outcome.stderr.contains("panicked"), "{outcome}");
            assert!(outcome.stderr.contains("cannot start"), "{outcome}");
            outcome.expect_status(1);
        }
    }
}
