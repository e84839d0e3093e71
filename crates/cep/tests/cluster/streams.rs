//! `cep get --output -`, and the Rust client's stream.

use std::io::{BufRead, BufReader, Lines, Read};
use std::process::{Child, ChildStderr, Command, Stdio};

use cep_peer::{Client, Config, Query, StreamOptions};
use futures_util::TryStreamExt;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{Cluster, flip_byte, generate_bytes, get_unavailable_ranges, wait_until};

/// A running `cep get ocean@v1 --output - --json`, whose consumer is the test.
struct StreamProcess {
    child: Child,
    lines: Lines<BufReader<ChildStderr>>,
}

impl StreamProcess {
    fn start(cluster: &Cluster, options: &str) -> Self {
        let mut child = Command::new(env!("CARGO_BIN_EXE_cep"))
            .args("get ocean@v1 --output - --json --timeout 110".split_whitespace())
            .args(options.split_whitespace())
            .current_dir(cluster.get_path("."))
            .env("CEP_CONFIG", cluster.get_path("cluster/cluster.toml"))
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stderr.take().unwrap()).lines();
        Self { child, lines }
    }

    /// Returns the first JSON line that satisfies `predicate`.
    fn wait_for_line(&mut self, mut predicate: impl FnMut(&Value) -> bool) -> Value {
        let lines = self.lines.by_ref().map(Result::unwrap);
        let mut lines = lines.filter_map(|line| serde_json::from_str(&line).ok());
        lines.find(|line| predicate(line)).unwrap()
    }

    /// Waits until the window is full, and returns the received bytes.
    fn wait_for_full_window(&mut self) -> u64 {
        let mut counts = Vec::new();
        self.wait_for_line(|line| {
            assert_ne!(line["event"], "stalled");
            counts.extend(line["received_bytes"].as_u64().filter(|&count| count > 0));
            counts.ends_with(&[counts.last().copied().unwrap_or(0); 6])
        });
        counts.pop().unwrap()
    }

    fn read_to_end(&mut self) -> Vec<u8> {
        let (mut bytes, stdout) = (Vec::new(), self.child.stdout.as_mut().unwrap());
        stdout.read_to_end(&mut bytes).unwrap();
        bytes
    }

    /// Asserts the exit status, and returns the last line of stderr.
    #[track_caller]
    fn expect_status(&mut self, expected: i32) -> Value {
        let line = self.lines.by_ref().last().unwrap().unwrap();
        assert_eq!(self.child.wait().unwrap().code(), Some(expected), "{line}");
        serde_json::from_str(&line).unwrap()
    }

    /// Asserts the rest of the stream and the exit status, and returns the summary.
    #[track_caller]
    fn expect_output(&mut self, expected: &[u8], status: i32) -> Value {
        let actual = self.read_to_end();
        let summary = self.expect_status(status);
        assert_eq!(actual.len(), expected.len(), "{summary}");
        assert!(actual == expected, "the stream has wrong bytes");
        summary
    }
}

impl Drop for StreamProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn select_rows(content: &[u8], offset: usize, length: usize, stride: usize) -> Vec<u8> {
    let rows = content[offset..].chunks_exact(stride);
    rows.flat_map(|row| &row[..length]).copied().collect()
}

#[test]
fn stream_has_the_packed_selection_from_any_checkpoint() {
    let cluster = Cluster::start(3);
    let (first, second) = (generate_bytes(1, 3_000_000), generate_bytes(2, 2_000_003));
    // The segments of the first file interleave, and share leaves.
    cluster.write_file("a", &first);
    for node in 0..3 {
        cluster.write_file("rows.csv", format!("{},1000,3000,1000", node * 1000));
        let options = format!("--node cluster/node-{node} --selection rows.csv");
        cluster
            .cep(&format!("publish ocean@v1 a {options}"))
            .expect_success();
    }
    cluster.publish_part("ocean@v1", "b", 0, &[], 0..0);
    cluster.publish_part("ocean@v1", "c", 1, &second, 0..1_000_001);
    cluster.publish_part("ocean@v1", "c", 2, &second, 1_000_001..second.len());
    cluster.cep("seal ocean@v1").expect_success();
    let sparse = [&first[..2_000_003], &second].map(|content| select_rows(content, 3, 5, 2000));
    let cases = [
        ("", [&first[..], &second].concat()),
        ("a c --range 3:5:2000:1000", sparse.concat()),
    ];

    for (selection, expected) in cases {
        let length = expected.len();
        for skip_bytes in [0, 1, length / 2, length * 3 / 5, length - 1, length] {
            let options = format!("{selection} --window 256KiB --skip-bytes {skip_bytes}");
            let summary =
                StreamProcess::start(&cluster, &options).expect_output(&expected[skip_bytes..], 0);
            assert_eq!(summary["state"], "complete");
            assert_eq!(summary["received_bytes"], length - skip_bytes);
        }
    }
    assert!(!cluster.get_path("-").exists() && !cluster.get_path("-.cep").exists());
}

#[test]
fn invalid_options_leave_stdout_empty() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    for (options, fragment) in [
        ("--overwrite", "--overwrite needs a file"),
        ("--allow-partial", "--allow-partial needs a file"),
        ("--index", "--index needs a file"),
        ("-- true", "COMMAND needs a file"),
        ("--window 1000", "minimum"),
        ("--window much", "--window"),
        ("--skip-bytes 8", "cannot skip 8 bytes"),
    ] {
        let summary = StreamProcess::start(&cluster, options).expect_output(&[], 2);
        assert!(
            summary["error"].as_str().unwrap().contains(fragment),
            "{summary}"
        );
    }
    for option in ["--window", "--skip-bytes"] {
        let command = format!("get ocean@v1 --output output {option} 1MB");
        cluster.cep(&command).expect_failure(2, &[option]);
    }
}

#[test]
fn blocked_consumer_bounds_the_transfer_and_is_no_stall() {
    let content = generate_bytes(3, 20_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let mut stream = StreamProcess::start(&cluster, "--window 1MiB --stall-timeout 5");

    for _ in 0..4 {
        // The pipe and the block that is being written hold up to 1 MiB each.
        assert!(stream.wait_for_full_window() <= 3 << 20);
    }

    stream.expect_output(&content, 0);
}

#[test]
fn loss_beyond_the_window_is_reported_and_preceded_by_every_byte() {
    let content = generate_bytes(4, 12_000_000);
    let parts = [0..8_000_001, 8_000_001..9_000_000, 9_000_000..12_000_000];
    let cluster = Cluster::start_with_parts(&content, &parts);
    let mut stream = StreamProcess::start(&cluster, "--window 1MiB");
    stream.wait_for_full_window();

    cluster.kill("node-1");

    let report = stream.wait_for_line(|line| line["event"] == "unavailable");
    assert_eq!(
        get_unavailable_ranges(&report),
        vec![8_000_001..9_000_000; 1]
    );
    let summary = stream.expect_output(&content[..8_000_001], 3);
    assert_eq!(summary["state"], "unavailable");
    cluster.restart_missing();
    StreamProcess::start(&cluster, "--skip-bytes 8000001").expect_output(&content[8_000_001..], 0);
}

#[test]
fn deleted_file_beyond_the_window_is_reported_until_it_is_restored() {
    let content = generate_bytes(5, 9_000_000);
    let cluster = Cluster::start_with_parts(&content, &[0..8_000_000, 8_000_000..9_000_000]);
    let mut stream = StreamProcess::start(&cluster, "--window 1MiB");
    let received_bytes = stream.wait_for_full_window();
    let (path, moved_path) = (
        cluster.get_path("parts/1/ocean@v1/a.8000000"),
        cluster.get_path("moved"),
    );

    std::fs::rename(&path, &moved_path).unwrap();
    let report = stream.wait_for_line(|line| line["event"] == "unavailable");
    assert_eq!(
        get_unavailable_ranges(&report),
        vec![8_000_000..9_000_000; 1]
    );
    std::fs::rename(&moved_path, &path).unwrap();
    let withdrawal = stream.wait_for_line(|line| line["unavailable"] == Value::Array(Vec::new()));

    assert_eq!(withdrawal["received_bytes"], received_bytes);
    stream.expect_output(&content, 0);
}

#[test]
fn corrupt_group_ends_the_stream_after_the_bytes_before_it() {
    let content = generate_bytes(6, 3_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    flip_byte(&cluster.get_path("parts/0/ocean@v1/a.0"), (2 << 20) + 100);

    let summary =
        StreamProcess::start(&cluster, "--window 256KiB").expect_output(&content[..2 << 20], 3);

    assert_eq!(summary["unavailable"][0]["reason"], "corrupt");
}

#[test]
fn stream_survives_the_loss_of_a_replica_and_of_the_leader() {
    let content = generate_bytes(7, 12_000_000);
    let cluster = Cluster::start_with_replicas(2, &content);
    let mut stream = StreamProcess::start(&cluster, "--window 1MiB");
    stream.wait_for_full_window();

    cluster.kill("node-0");
    cluster.kill(&cluster.find_leader());

    stream.expect_output(&content, 0);
}

#[test]
fn stream_relays_its_window_after_closing_stdout() {
    let content = generate_bytes(8, 4_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let mut relay = StreamProcess::start(&cluster, "--window 2MiB --linger 100");
    assert!(relay.read_to_end() == content);

    cluster.kill("node-0");

    let summary = StreamProcess::start(&cluster, "--skip-bytes 3000000")
        .expect_output(&content[3_000_000..], 0);
    assert_eq!(summary["relayed_bytes"], 1_000_000);
}

#[test]
fn unwritten_bytes_end_the_stream_with_an_error() {
    let content = generate_bytes(9, 4_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);

    let mut interrupted = StreamProcess::start(&cluster, "");
    assert_eq!(interrupted.wait_for_full_window(), 4_000_000);
    kill_process(Pid::from_child(&interrupted.child), Signal::TERM).unwrap();
    assert_eq!(interrupted.expect_status(4)["state"], "retry");

    let mut abandoned = StreamProcess::start(&cluster, "--window 1MiB");
    abandoned.wait_for_full_window();
    drop(abandoned.child.stdout.take());
    let summary = abandoned.expect_status(1);
    assert!(summary["error"].as_str().unwrap().contains("Broken pipe"));
    let request_id = summary["request_id"].as_str().unwrap();
    wait_until("the failure of the request", || {
        let listing = cluster.cep("requests").expect_success().stdout;
        listing
            .lines()
            .any(|line| line.contains(request_id) && line.contains("failed"))
    });
}

#[tokio::test]
async fn rust_stream_yields_the_file_in_order() {
    let content = generate_bytes(10, 5_000_003);
    let cluster = Cluster::start_with_parts(&content, &[0..1_000_001, 1_000_001..content.len()]);
    let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
    let query = Query {
        version: "ocean@v1".parse().unwrap(),
        paths: Vec::new(),
        patterns: Vec::new(),
    };
    let options = StreamOptions {
        window_bytes: 1 << 20,
        skip_bytes: 7,
    };

    let stream = Client::new(config).unwrap().stream(query, options);
    let blocks: Vec<_> = stream.try_collect().await.unwrap();

    assert!(blocks.concat() == content[7..]);
}
