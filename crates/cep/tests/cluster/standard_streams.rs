//! Commands whose stdout is full, closed or in non-blocking mode.

use std::io::{PipeReader, Read, Write};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{Cluster, generate_bytes, wait_for, wait_until};

/// A `cep` process whose stdout is a pipe that is full from the start. With `--json`, so is stderr.
struct PipedProcess {
    child: Child,
    reader: Option<PipeReader>,
}

impl PipedProcess {
    fn start(cluster: &Cluster, arguments: &str, is_nonblocking: bool) -> Self {
        let (reader, mut writer) = std::io::pipe().unwrap();
        // A stream would enlarge the pipe to this size.
        let _ = rustix::pipe::fcntl_setpipe_size(&writer, 1 << 20);
        rustix::io::ioctl_fionbio(&writer, true).unwrap();
        while writer.write(&[b'\n'; 4096]).is_ok() {}
        rustix::io::ioctl_fionbio(&writer, is_nonblocking).unwrap();
        let child = Command::new(env!("CARGO_BIN_EXE_cep"))
            .args(arguments.split_whitespace())
            .current_dir(cluster.get_path("."))
            .env("CEP_CONFIG", cluster.get_path("cluster/cluster.toml"))
            .stdout(writer.try_clone().unwrap())
            .stderr(if arguments.contains("--json") {
                writer.into()
            } else {
                Stdio::null()
            })
            .spawn()
            .unwrap();
        let reader = Some(reader);
        Self { child, reader }
    }

    fn wait_for_status(&mut self) -> Option<i32> {
        wait_for("the exit", || self.child.try_wait().unwrap()).code()
    }
}

impl Drop for PipedProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn get_request(cluster: &Cluster) -> Value {
    cluster
        .cep("requests --json")
        .expect_success()
        .parse_last_line()[0]
        .clone()
}

#[test]
fn full_pipe_blocks_neither_the_timeout_nor_a_signal() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(1, 1_000_000));
    let get = "get ocean@v1 --json --download-limit 1kB --output";
    let mut terminated = PipedProcess::start(&cluster, &format!("{get} first"), false);
    wait_until("the acknowledgement", || {
        cluster.get_path("first.cep/holders").exists()
    });
    let mut timed = PipedProcess::start(&cluster, &format!("{get} second --timeout 1s"), false);

    kill_process(Pid::from_child(&terminated.child), Signal::TERM).unwrap();

    assert_eq!(terminated.wait_for_status(), Some(4));
    assert_eq!(timed.wait_for_status(), Some(4));
}

#[test]
fn full_nonblocking_pipe_gets_every_line_before_those_of_the_command() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    let get = "get ocean@v1 --json --output output -- touch marker";
    let mut process = PipedProcess::start(&cluster, get, true);
    wait_until("the outcome", || {
        get_request(&cluster)["state"] == "complete"
    });
    assert!(!cluster.get_path("marker").exists());

    let mut text = String::new();
    process
        .reader
        .take()
        .unwrap()
        .read_to_string(&mut text)
        .unwrap();

    let lines = text.lines().filter(|line| line.starts_with('{'));
    let lines: Vec<Value> = lines.map(|line| line.parse().unwrap()).collect();
    assert_eq!(lines[0]["event"], "acknowledged");
    assert_eq!(lines[lines.len() - 1]["state"], "complete");
    assert_eq!(process.wait_for_status(), Some(0));
    assert!(cluster.get_path("marker").exists());
}

#[test]
fn stream_whose_pipe_is_closed_is_listed_as_failed() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(1, 3_000_000));
    // The consumer exits when the stream has received everything.
    let script = r#"set -o pipefail; cep get ocean@v1 --output - --json 2> lines |
        for _ in {1..50}; do sleep 0.1; grep -qs '"received_bytes":3000000' lines && break; done"#;

    cluster.build_script(script).run().expect_status(1);

    wait_until("the outcome", || get_request(&cluster)["state"] != "active");
    assert_eq!(get_request(&cluster)["state"], "failed");
}

#[test]
fn cancelled_stream_exits_while_its_consumer_blocks() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(1, 8_000_000));
    let mut process = PipedProcess::start(&cluster, "get ocean@v1 -o - --window 256KiB", false);
    let id = wait_for("the request", || {
        get_request(&cluster)["request_id"]
            .as_str()
            .map(str::to_owned)
    });

    cluster.cep(&format!("cancel {id}")).expect_success();

    assert_eq!(process.wait_for_status(), Some(1));
}

#[test]
fn dry_run_has_the_patterns_of_a_list_that_is_cut() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(1, 300_000));
    cluster.kill("node-0");

    let summary = wait_for("the loss", || {
        let get = cluster.cep("get ocean@v1 --range 0:1:2:150000 --dry-run --json");
        Some(get.run().parse_last_line()).filter(|line| line["state"] == "unavailable")
    });

    let patterns = &summary["unavailable_patterns"];
    assert_eq!(
        patterns["groups"][0]["patterns"],
        json!([[0, 1, 2, 150_000]])
    );
    assert_eq!(patterns["complete"], true);
}
