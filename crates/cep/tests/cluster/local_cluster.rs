//! `cep cluster` and `cep demo`.

use std::path::Path;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Cluster, Invocation, assert_content, build_invocation, wait_until};

#[test]
fn up_starts_only_missing_processes_and_data_survives_down() {
    let cluster = Cluster::start_with_replicas(2, b"content");
    let (killed, survivor) = (cluster.get_pid("node-0"), cluster.get_pid("node-1"));

    cluster.send_signal("node-0", Signal::KILL);
    cluster.cep("cluster up cluster --no-wait").expect_success();
    assert_ne!(cluster.get_pid("node-0"), killed);
    assert_eq!(cluster.get_pid("node-1"), survivor);

    cluster.send_signal("node-1", Signal::STOP);
    cluster.cep("cluster down cluster").expect_success();
    assert!(!cluster.is_running("node-1") && !cluster.is_running("scheduler-2"));

    cluster.restart_missing();
    cluster.assert_download(b"content");
    assert!(!cluster.get_path("cluster/node-2").exists());
}

#[test]
fn up_adds_nodes_but_refuses_other_changes_of_the_counts() {
    let cluster = Cluster::start(1);

    cluster.cep("cluster up cluster --nodes 2").expect_success();

    assert!(cluster.is_running("node-1"));
    cluster
        .cep("cluster up cluster --nodes 1")
        .expect_failure(2, &["--nodes is 1"]);
    cluster
        .cep("cluster up cluster --schedulers 5")
        .expect_failure(2, &["--schedulers is 5"]);
    cluster
        .cep("cluster down absent")
        .expect_failure(2, &["absent"]);
}

#[test]
fn up_succeeds_in_a_pid_namespace_without_the_session_leader() {
    let probe = Command::new("unshare").args(["--pid", "true"]).output();
    if !probe.is_ok_and(|output| output.status.success()) {
        eprintln!("skipped: creating a PID namespace requires unshare and root");
        return;
    }
    let cluster = Cluster::start(1);

    // The namespace's processes end with its first one.
    let script = "unshare --pid --fork cep cluster up nested --schedulers 1 --nodes 1";
    cluster.build_script(script).expect_success();
}

#[test]
fn down_does_not_signal_a_process_that_reuses_a_recorded_pid() {
    let cluster = Cluster::start(1);
    cluster.kill("node-0");
    let mut shell = Command::new("sh");
    shell.args(["-c", "echo $$; read line; exit 7"]);
    let mut unrelated = Invocation::new(shell).spawn();
    let pid = unrelated.wait_for_line(|_| true);
    cluster.write_file("cluster/node-0/pid", &pid);
    cluster.write_file("cluster/run/node-0.lock", &pid);

    cluster.cep("cluster down cluster").expect_success();

    drop(unrelated.take_stdin());
    unrelated.wait().expect_status(7);
}

#[test]
fn first_transfer_in_the_readme_works() {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let readme = std::fs::read_to_string(repository.join("README.md")).unwrap();
    let block = readme
        .split("```")
        .find(|block| block.contains("cep cluster up"))
        .unwrap();
    let commands: Vec<&str> = block
        .lines()
        .filter(|line| line.starts_with("cep ") || line.starts_with("export "))
        .collect();
    // The example adopts this cluster, which is then stopped even if a command fails.
    let cluster = Cluster::start(4);
    let script = commands
        .join("\n")
        .replace("/tmp/cep", "cluster")
        .replace("/tmp/", "output-");
    std::os::unix::fs::symlink(repository.join("docs"), cluster.get_path("docs")).unwrap();

    cluster
        .build_script(&format!("set -e\n{script}"))
        .expect_success();

    let page = std::fs::read(repository.join("docs/cli.md")).unwrap();
    assert_content(&cluster.get_path("output-docs/cli.md"), &page);
    let rows: Vec<u8> = page
        .chunks(100)
        .take(8)
        .flat_map(|row| &row[..16])
        .copied()
        .collect();
    assert_content(&cluster.get_path("output-rows"), &rows);
}

/// Counts the processes whose command line mentions `directory`.
fn count_processes(directory: &Path) -> usize {
    let read_command_line = |entry: std::fs::DirEntry| std::fs::read(entry.path().join("cmdline"));
    std::fs::read_dir("/proc")
        .unwrap()
        .flatten()
        .flat_map(read_command_line)
        .filter(|line| String::from_utf8_lossy(line).contains(directory.to_str().unwrap()))
        .count()
}

#[test]
fn demo_verifies_every_output_and_leaves_nothing_behind() {
    let directory = tempfile::tempdir().unwrap();
    let demo = build_invocation(directory.path(), "demo").with_variable("TMPDIR", directory.path());

    let outcome = demo.expect_success();

    assert!(outcome.stdout.contains("Killed the leader"), "{outcome}");
    assert!(outcome.stdout.contains("Makespan"), "{outcome}");
    assert_eq!(count_processes(directory.path()), 0);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn interrupted_demo_leaves_no_process_running() {
    for signal in [Signal::INT, Signal::KILL] {
        let directory = tempfile::tempdir().unwrap();
        let demo = build_invocation(directory.path(), "demo");
        let mut demo = demo.with_variable("TMPDIR", directory.path()).spawn();
        demo.wait_for_line(|line| line.contains("Killed the leader"));
        assert!(count_processes(directory.path()) > 0);

        demo.send_signal(signal);

        assert_ne!(demo.wait().status, Some(0));
        wait_until("exit of every process", || {
            count_processes(directory.path()) == 0
        });
    }
}
