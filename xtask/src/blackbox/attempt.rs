//! One run of `cep get`, with every line, the exit status and the output recorded.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use nix::sys::signal::Signal;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::unix::pipe;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

use super::cli::{Cli, write_json};
use super::dataset::Version;
use super::network::{Host, Traffic};
use super::output::check_output;
use super::ranges::{Ranges, expand_selection};
use super::record::{Client, Effect, Event, Exit, Line, Recorder, Request, get_time};
use super::service::{Process, open_log, wait_until};
use super::stream::consume_stream;

/// Reads the lines of all attempts, so that they need no thread each.
static READER_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .enable_io()
        .build();
    runtime.expect("a thread can be started")
});

/// A request, with everything that is needed to run it repeatedly.
pub struct Download {
    pub request: Request,
    pub requested: Ranges,
    pub host: Host,
    pub output_path: PathBuf,
    version: Arc<Version>,
    selection_path: PathBuf,
    log_path: PathBuf,
    recorder: Recorder,
}

impl Download {
    /// Records `request` and prepares `directory` for it. The output is in a subdirectory.
    pub fn new(
        request: Request,
        version: Arc<Version>,
        host: Host,
        directory: &Path,
        log_directory: &Path,
        recorder: &Recorder,
    ) -> anyhow::Result<Self> {
        let (output_directory, selection_path) =
            (directory.join("disk"), directory.join("selection.json"));
        fs::create_dir_all(&output_directory)?;
        write_json(&selection_path, &request.build_client_selection())?;
        recorder.record(Event::Request(request.clone()));
        Ok(Self {
            requested: expand_selection(&request.selection),
            output_path: output_directory.join("output"),
            log_path: log_directory.join(format!("{}.log", host.name)),
            recorder: recorder.clone(),
            request,
            host,
            version,
            selection_path,
        })
    }

    /// Returns the `cep get` command, without options for rates or lingering.
    pub fn build_command(&self, cli: &Cli) -> Command {
        self.build_command_as(cli, "reader")
    }

    /// Like `build_command`, with the configuration `CREDENTIAL.toml`.
    pub fn build_command_as(&self, cli: &Cli, credential: &str) -> Command {
        let mut command = cli.build_command(credential, &["get", &self.version.name]);
        if self.version.is_tree() {
            command.args(
                self.version
                    .list_files(&self.requested)
                    .into_iter()
                    .map(|(name, _)| name),
            );
        } else {
            command.arg("--selection").arg(&self.selection_path);
        }
        command.args(self.request.allows_partial.then_some("--allow-partial"));
        command.args((self.request.waits_for_holders).then_some("--wait-for-holders=10m"));
        // The requests form three jobs, which share the holders and relay to each other.
        let name_sum: u32 = self.request.name.bytes().map(u32::from).sum();
        command.env("CEP_JOB", (name_sum % 3).to_string());
        command.args(["--json", "--output"]);
        match self.request.stream {
            Some(stream) => command.arg("-").args([
                format!("--window={}", stream.window_bytes),
                format!("--skip-bytes={}", stream.skip_bytes),
            ]),
            None => command.arg(&self.output_path),
        };
        command
    }

    /// Starts a thread that reads `stream`, the output of `attempt`, and records the result.
    /// Unparking the thread ends its blockage.
    pub fn start_consumer(
        &self,
        attempt: String,
        stream: impl Read + Send + 'static,
    ) -> thread::JoinHandle<()> {
        let (recorder, name) = (self.recorder.clone(), self.request.name.clone());
        let (seed, requested) = (self.version.seed, self.requested.clone());
        let mut blockage = self.request.stream.filter(|stream| stream.blocked_s > 0.0);
        thread::spawn(move || {
            let block_once = |byte_count| {
                if let Some(stream) = blockage.take_if(|stream| byte_count >= stream.blocked_offset)
                {
                    let _fault = recorder.begin_fault(
                        "stream_consumer_blocked",
                        &name,
                        Effect::ConsumerBlocked,
                    );
                    thread::park_timeout(Duration::from_secs_f64(stream.blocked_s));
                }
            };
            recorder.record(match consume_stream(stream, seed, &requested, block_once) {
                Ok(output) => Event::StreamEnded { attempt, output },
                Err(error) => {
                    Event::Malfunction(format!("reading the stream of {attempt}: {error}"))
                }
            });
        })
    }

    /// Compares the output with the requested bytes and records the result.
    pub fn check_output(&self) -> anyhow::Result<()> {
        let status = check_output(&self.version, &self.requested, &self.output_path)?;
        self.recorder.record(Event::OutputChecked {
            request: self.request.name.clone(),
            status,
        });
        Ok(())
    }

    /// Starts `command`. `is_duplicate` marks a second process on an output that is in use.
    pub fn start_attempt(
        &self,
        mut command: Command,
        is_duplicate: bool,
    ) -> anyhow::Result<Attempt<'_>> {
        let (id, request) = (
            self.recorder.create_id("attempt"),
            self.request.name.clone(),
        );
        let mut log = open_log(&self.log_path)?;
        writeln!(log, "{:.3} {id} of {request}", get_time())?;
        let initial_traffic = self.host.read_traffic()?;
        self.recorder.record(Event::AttemptStarted {
            attempt: id.clone(),
            request,
            is_duplicate,
            client: Client::CommandLine,
        });
        let stderr = match self.request.stream {
            Some(_) => Stdio::piped(),
            None => log.try_clone()?.into(),
        };
        let mut process =
            Process::spawn(&self.host, command.stdout(Stdio::piped()).stderr(stderr))?;
        let stdout = process.0.stdout.take().context("no pipe from `cep get`")?;
        let (lines, log, consumer): (OwnedFd, _, _) = match process.0.stderr.take() {
            Some(stderr) => (
                stderr.into(),
                Some(log),
                Some(self.start_consumer(id.clone(), stdout)),
            ),
            None => (stdout.into(), None, None),
        };
        let progress = Arc::<Mutex<Progress>>::default();
        let _context = READER_RUNTIME.enter();
        let reader = tokio::spawn(record_lines(
            pipe::Receiver::from_owned_fd(lines)?,
            log,
            id.clone(),
            progress.clone(),
            self.recorder.clone(),
        ));
        Ok(Attempt {
            download: self,
            id,
            process,
            progress,
            reader,
            consumer,
            initial_traffic,
        })
    }
}

/// What an attempt has printed so far.
#[derive(Clone, Default)]
pub struct Progress {
    /// Present once the request has been acknowledged.
    pub request_id: Option<String>,
    pub durable_bytes: u64,
    /// The `state` of the final line.
    pub state: Option<String>,
}

/// Records the JSON `lines`. Other lines are allowed only if there is a `log` to receive them.
async fn record_lines(
    lines: pipe::Receiver,
    mut log: Option<File>,
    attempt: String,
    progress: Arc<Mutex<Progress>>,
    recorder: Recorder,
) {
    let (mut reader, mut text) = (BufReader::new(lines), String::new());
    // A line without a newline was interrupted by a kill.
    while reader.read_line(&mut text).await.is_ok() && text.ends_with('\n') {
        match serde_json::from_str::<Line>(&text) {
            Ok(line) => {
                recorder.record(Event::Line {
                    attempt: attempt.clone(),
                    line: line.clone(),
                });
                let mut progress = progress.lock();
                if line.event.as_deref() == Some("acknowledged") {
                    progress.request_id = line.request_id;
                }
                progress.durable_bytes = line.durable_bytes.unwrap_or(progress.durable_bytes);
                progress.state = progress.state.take().or(line.state);
            }
            Err(error) => match log.as_mut().filter(|_| !text.contains("{\"")) {
                Some(log) => drop(log.write_all(text.as_bytes())),
                None => recorder.record(Event::Malfunction(format!(
                    "{attempt} printed {text:?}: {error}"
                ))),
            },
        }
        text.clear();
    }
}

/// A running `cep get`.
pub struct Attempt<'a> {
    pub download: &'a Download,
    id: String,
    process: Process,
    progress: Arc<Mutex<Progress>>,
    reader: JoinHandle<()>,
    consumer: Option<thread::JoinHandle<()>>,
    /// `None` if there are no counters, or after the traffic has been recorded.
    initial_traffic: Option<Traffic>,
}

impl Attempt<'_> {
    /// Returns what the process has printed so far.
    pub fn get_progress(&self) -> Progress {
        self.progress.lock().clone()
    }

    /// Returns whether the process has printed its final line or closed its standard output.
    pub fn has_answered(&self) -> bool {
        self.reader.is_finished() || self.progress.lock().state.is_some()
    }

    /// Returns whether the process reported a complete output.
    pub fn is_complete(&self) -> bool {
        self.progress.lock().state.as_deref() == Some("complete")
    }

    /// Returns the process ID, which is valid until a method waits for the exit or sends a signal.
    pub fn get_process_id(&self) -> u32 {
        self.process.0.id()
    }

    /// Sends `signal` to the process.
    pub fn send_signal(&mut self, signal: Signal) {
        self.process.send_signal(signal);
    }

    /// Waits for the answer, records the traffic until then, and returns whether it came in time.
    pub fn wait_for_answer(&mut self, timeout: Duration) -> anyhow::Result<bool> {
        let has_answered = wait_until(timeout, || self.has_answered());
        if has_answered {
            self.record_traffic()?;
        }
        Ok(has_answered)
    }

    /// Waits until the process connects to `peer`, which is recorded, or answers, or for `timeout`.
    ///
    /// A connection that a partition blocks lasts for seconds, so polling finds it.
    pub fn record_first_connection(&self, peer: &Host, timeout: Duration) {
        const POLL_INTERVAL: Duration = Duration::from_millis(100);
        let mut unconnected_s = get_time();
        let deadline_s = unconnected_s + timeout.as_secs_f64();
        while !self.has_answered() && unconnected_s < deadline_s {
            let poll_s = get_time();
            match peer.has_connection_from(self.get_process_id()) {
                Ok(false) => unconnected_s = poll_s,
                Ok(true) => {
                    let (attempt, peer) = (self.id.clone(), peer.name.clone());
                    let event = Event::FirstConnection { attempt, peer };
                    return self.download.recorder.record_at(unconnected_s, event);
                }
                // The process has exited. Without the record, its reports count from its start.
                Err(_) => return,
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns whether the process exited within `timeout`.
    pub fn wait_for_exit(&mut self, timeout: Duration) -> bool {
        wait_until(timeout, || self.process.get_exit_status().is_some())
    }

    /// Waits up to `timeout` for the exit, then kills the process. Returns whether it completed.
    pub fn finish(mut self, timeout: Duration) -> anyhow::Result<bool> {
        self.wait_for_answer(timeout)?;
        let exit = if self.has_answered() && self.wait_for_exit(timeout) {
            self.process
                .get_exit_status()
                .map_or(Exit::Timeout, |status| {
                    status
                        .code()
                        .map_or_else(|| Exit::Signal(status.signal().unwrap_or(0)), Exit::Status)
                })
        } else {
            Exit::Timeout
        };
        self.record_exit(exit)
    }

    /// Kills the process, unless it has exited. Returns whether it completed.
    pub fn kill(mut self) -> anyhow::Result<bool> {
        if self.process.get_exit_status().is_some() {
            return self.finish(Duration::from_secs(5));
        }
        self.record_exit(Exit::Killed)
    }

    /// Sends SIGTERM and, after `grace_period`, SIGKILL. Returns whether it completed.
    pub fn terminate(mut self, grace_period: Duration) -> anyhow::Result<bool> {
        self.send_signal(Signal::SIGTERM);
        let has_exited = self.wait_for_exit(grace_period);
        self.record_exit(if has_exited {
            Exit::Killed
        } else {
            Exit::Timeout
        })
    }

    fn record_traffic(&mut self) -> anyhow::Result<()> {
        let initial = self.initial_traffic.take();
        if let Some(traffic) = self.download.host.read_traffic_since(initial)? {
            self.download.recorder.record(Event::Traffic {
                attempt: self.id.clone(),
                traffic,
            });
        }
        Ok(())
    }

    fn record_exit(mut self, exit: Exit) -> anyhow::Result<bool> {
        self.process.send_signal(Signal::SIGKILL);
        self.process.0.wait()?;
        if let Some(consumer) = self.consumer.take() {
            consumer.thread().unpark();
            consumer.join().expect("the consumer panicked");
        }
        self.record_traffic()?;
        wait_until(Duration::from_secs(60), || self.reader.is_finished());
        self.download.recorder.record(Event::AttemptEnded {
            attempt: self.id.clone(),
            exit,
        });
        self.download.check_output()?;
        Ok(self.is_complete())
    }
}
