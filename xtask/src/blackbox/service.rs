//! Child processes, and the long-running ones (schedulers and holders) that faults restart.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;

use super::network::Host;
use super::record::{Event, Recorder};

/// The interval at which `wait_until` evaluates its condition.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns whether `condition` became true within `timeout`.
pub fn wait_until(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() {
        if Instant::now() >= deadline {
            return false;
        }
        thread::sleep(POLL_INTERVAL);
    }
    true
}

/// Opens a log file for appending.
pub fn open_log(path: &Path) -> anyhow::Result<File> {
    let file = File::options().create(true).append(true).open(path);
    file.with_context(|| format!("opening {}", path.display()))
}

/// A child process that is killed when dropped.
pub struct Process(pub Child);

impl Process {
    /// Starts `command` on `host`.
    pub fn spawn(host: &Host, command: &mut Command) -> anyhow::Result<Self> {
        Self::spawn_with_stdin(host, command, Stdio::null())
    }

    /// Starts `command` on `host`, with `stdin` as its standard input.
    pub fn spawn_with_stdin(
        host: &Host,
        command: &mut Command,
        stdin: Stdio,
    ) -> anyhow::Result<Self> {
        command.stdin(stdin);
        host.enter(|| {
            Ok(Self(
                command
                    .spawn()
                    .with_context(|| format!("starting {command:?}"))?,
            ))
        })
    }

    /// Returns the exit status if the process has exited.
    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// Sends `signal`, unless the process has been reaped and its ID may belong to another.
    pub fn send_signal(&mut self, signal: Signal) {
        if self.get_exit_status().is_none() {
            let _ = kill(Pid::from_raw(self.0.id() as i32), signal);
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
        // A process under libfaketime leaves these behind when it is killed.
        for prefix in ["faketime_shm_", "sem.faketime_sem_"] {
            let _ = fs::remove_file(format!("/dev/shm/{prefix}{}", self.0.id()));
        }
    }
}

/// A scheduler or a holder.
pub struct Service {
    pub host: Host,
    /// Contains the data directory and the published files.
    pub directory: PathBuf,
    /// The program and its arguments.
    template: Command,
    options: Mutex<Vec<String>>,
    log_path: PathBuf,
    recorder: Recorder,
    process: Mutex<Option<Process>>,
}

impl Service {
    /// Returns a stopped service that runs `command` with `--data`, in a subdirectory of
    /// `parent_directory`.
    pub fn new(
        host: Host,
        command: Command,
        parent_directory: &Path,
        log_directory: &Path,
        recorder: &Recorder,
    ) -> Self {
        Self {
            directory: parent_directory.join(&host.name),
            log_path: log_directory.join(format!("{}.log", host.name)),
            host,
            template: command,
            options: Mutex::default(),
            recorder: recorder.clone(),
            process: Mutex::default(),
        }
    }

    /// Replaces the arguments that later starts append to the command.
    pub fn set_options(&self, options: &[&str]) {
        *self.options.lock() = options.iter().map(|option| option.to_string()).collect();
    }

    /// Returns the directory that is passed as `--data`.
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Starts the process.
    pub fn start(&self) -> anyhow::Result<()> {
        self.start_with_command(|_| {})
    }

    /// Starts the process after `customize` has changed its command.
    pub fn start_with_command(&self, customize: impl FnOnce(&mut Command)) -> anyhow::Result<()> {
        self.kill();
        fs::create_dir_all(&self.directory)?;
        let mut command = Command::new(self.template.get_program());
        command
            .args(self.template.get_args())
            .arg("--data")
            .arg(self.get_data_directory());
        command.args(self.options.lock().iter());
        command
            .stdout(open_log(&self.log_path)?)
            .stderr(open_log(&self.log_path)?);
        customize(&mut command);
        *self.process.lock() = Some(Process::spawn(&self.host, &mut command)?);
        Ok(())
    }

    /// Kills the process, if it is running.
    pub fn kill(&self) {
        self.detect_crash();
        self.discard_process();
    }

    /// Like `kill`, for a process that was entitled to exit by itself.
    pub fn discard_process(&self) {
        self.process.lock().take();
    }

    /// Sends `signal` to the process, if it is running.
    pub fn send_signal(&self, signal: Signal) {
        if let Some(process) = self.process.lock().as_mut() {
            process.send_signal(signal);
        }
    }

    /// Returns the process ID, if the process is running.
    pub fn get_process_id(&self) -> Option<u32> {
        self.process.lock().as_ref().map(|process| process.0.id())
    }

    /// Restarts the process if it has exited by itself, which is recorded as a malfunction.
    pub fn restart_after_crash(&self) -> anyhow::Result<()> {
        if self.detect_crash() {
            self.start()
        } else {
            Ok(())
        }
    }

    fn detect_crash(&self) -> bool {
        let mut process = self.process.lock();
        let Some(status) = process.as_mut().and_then(Process::get_exit_status) else {
            return false;
        };
        *process = None;
        self.recorder.record(Event::Malfunction(format!(
            "{} exited: {status}",
            self.host.name
        )));
        true
    }
}
