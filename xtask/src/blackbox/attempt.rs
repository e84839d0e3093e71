//! One run of `cep get`, with every line, the exit status and the output recorded.

use std::fs;
use std::io::Write;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, LazyLock};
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
use super::record::{Client, Event, Exit, Line, Recorder, Request, get_time};
use super::service::{Process, open_log, wait_until};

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
        write_json(&selection_path, &request.selection)?;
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
        let mut command = cli.build_command("reader", &["get", &self.version.name]);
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
        command.arg("--json").arg("--output").arg(&self.output_path);
        command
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
        let mut process = Process::spawn(&self.host, command.stdout(Stdio::piped()).stderr(log))?;
        let stdout = process.0.stdout.take().context("no pipe from `cep get`")?;
        let progress = Arc::<Mutex<Progress>>::default();
        let _context = READER_RUNTIME.enter();
        let stdout = pipe::Receiver::from_owned_fd(stdout.into())?;
        let reader = tokio::spawn(record_lines(
            stdout,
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

async fn record_lines(
    stdout: pipe::Receiver,
    attempt: String,
    progress: Arc<Mutex<Progress>>,
    recorder: Recorder,
) {
    let (mut reader, mut text) = (BufReader::new(stdout), String::new());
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
            Err(error) => recorder.record(Event::Malfunction(format!(
                "{attempt} printed {text:?}: {error}"
            ))),
        }
        text.clear();
    }
}

/// A running `cep get`.
pub struct Attempt<'a> {
    download: &'a Download,
    id: String,
    process: Process,
    progress: Arc<Mutex<Progress>>,
    reader: JoinHandle<()>,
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
        if let Some(initial) = self.initial_traffic.take()
            && let Some(current) = self.download.host.read_traffic()?
        {
            let traffic = Traffic {
                received_bytes: current.received_bytes - initial.received_bytes,
                sent_bytes: current.sent_bytes - initial.sent_bytes,
            };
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
