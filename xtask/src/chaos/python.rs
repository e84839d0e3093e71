//! Reads through the Python package, recorded like attempts of `cep get`.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Instant;

use anyhow::Context;
use rand::Rng;
use rand::rngs::StdRng;
use serde_json::json;

use super::cluster::{ANSWER_TIMEOUT, Cluster};
use super::load::{
    choose_stream_options, create_request, repeat_attempt, run_request, select_ranges,
};
use crate::blackbox::attempt::Download;
use crate::blackbox::dataset::{SINGLE_FILE_NAME, Version};
use crate::blackbox::network::Host;
use crate::blackbox::ranges::Selection;
use crate::blackbox::record::{Client, Event, Exit, Line};
use crate::blackbox::service::{Process, open_log};

const SCRIPT: &str = include_str!("python_reader.py");
const METHODS: &[&str] = &["cat_ranges", "read_patterns", "download"];
pub const IN_MEMORY_METHODS: &[&str] = METHODS.split_at(2).0;

/// Runs reads in one process of `interpreter` on `host` until the run ends.
pub fn run_reads(
    cluster: &Cluster,
    host: &Host,
    interpreter: &Path,
    rng: &mut StdRng,
) -> anyhow::Result<()> {
    let mut reader = Reader::start(cluster, host, interpreter)?;
    while !cluster.has_ended() {
        cluster.sleep_randomly(rng, 0.0..0.4);
        let range_count = rng.random_range(1..12);
        let selection = select_ranges(rng, range_count, 100_000);
        let version = cluster.versions[rng.random_range(0..2)].clone();
        reader.run_read(cluster, host, version, selection, rng)?;
    }
    Ok(())
}

/// One Python process, whose client keeps its connections and caches between reads.
pub struct Reader {
    process: Process,
    lines: Receiver<String>,
}

impl Reader {
    /// Starts a process of `interpreter` on `host`.
    pub fn start(cluster: &Cluster, host: &Host, interpreter: &Path) -> anyhow::Result<Self> {
        let mut command = Command::new(interpreter);
        command
            .args(["-c", SCRIPT])
            .arg(cluster.cli.config_directory.join("reader.toml"));
        command
            .stdout(Stdio::piped())
            .stderr(open_log(&cluster.log_directory.join("python.log"))?);
        let mut process = Process::spawn_with_stdin(host, &mut command, Stdio::piped())?;
        let stdout = BufReader::new(process.0.stdout.take().context("no pipe from Python")?);
        let (sender, lines) = mpsc::channel();
        thread::spawn(move || {
            stdout
                .lines()
                .map_while(Result::ok)
                .try_for_each(|line| sender.send(line))
        });
        Ok(Self { process, lines })
    }

    /// Reads `selection` until that completes, with a random method in each attempt.
    pub fn run_read(
        &mut self,
        cluster: &Cluster,
        host: &Host,
        version: Arc<Version>,
        selection: Selection,
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        let mut request = create_request(cluster, host, &version, selection);
        let mut methods = METHODS;
        if rng.random_bool(0.2) {
            request.stream = Some(choose_stream_options(&request.selection, rng));
            methods = &["stream"];
        }
        run_request(cluster, host, version, request, |download| {
            self.complete_read(cluster, download, methods, rng)
        })
    }

    /// Repeats `download` until it completes, with one of `methods` in each attempt.
    pub fn complete_read(
        &mut self,
        cluster: &Cluster,
        download: &Download,
        methods: &[&str],
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        repeat_attempt(|_| {
            let method = methods[rng.random_range(0..methods.len())];
            self.run_attempt(cluster, download, method)
        })
    }

    /// Returns whether the read completed.
    fn run_attempt(
        &mut self,
        cluster: &Cluster,
        download: &Download,
        method: &str,
    ) -> anyhow::Result<bool> {
        let (recorder, request) = (&cluster.recorder, &download.request);
        let attempt = recorder.create_id("python-attempt");
        let initial_traffic = download.host.read_traffic()?;
        recorder.record(Event::AttemptStarted {
            attempt: attempt.clone(),
            request: request.name.clone(),
            is_duplicate: false,
            client: if IN_MEMORY_METHODS.contains(&method) {
                Client::PythonRead
            } else {
                Client::PythonDownload
            },
        });
        let ranges: Vec<_> = download
            .requested
            .iter()
            .map(|range| [range.start, range.end])
            .collect();
        let message = json!({
            "path": format!("{}/{SINGLE_FILE_NAME}", request.version),
            "selection": request.build_client_selection(),
            "stream": request.stream,
            "ranges": ranges,
            "output": download.output_path,
            "method": method,
            "waits_for_holders": request.waits_for_holders,
        });
        writeln!(
            self.process.0.stdin.as_mut().context("no pipe to Python")?,
            "{message}"
        )?;
        let deadline = Instant::now() + ANSWER_TIMEOUT;
        let status = loop {
            let text = self
                .lines
                .recv_timeout(deadline.saturating_duration_since(Instant::now()))
                .with_context(|| format!("no answer to {attempt}; see python.log"))?;
            let line: Line = serde_json::from_str(&text)?;
            recorder.record(Event::Line {
                attempt: attempt.clone(),
                line: line.clone(),
            });
            match line.state.as_deref() {
                None => {}
                Some("complete") => break 0,
                Some("unavailable") => break 3,
                Some("retry") => break 4,
                Some(_) => break 1,
            }
        };
        if let Some(traffic) = download.host.read_traffic_since(initial_traffic)? {
            let attempt = attempt.clone();
            recorder.record(Event::Traffic { attempt, traffic });
        }
        if request.stream.is_some() {
            let consumer =
                download.start_consumer(attempt.clone(), File::open(&download.output_path)?);
            consumer.join().expect("the consumer panicked");
        }
        recorder.record(Event::AttemptEnded {
            attempt,
            exit: Exit::Status(status),
        });
        download.check_output()?;
        Ok(status == 0)
    }
}
