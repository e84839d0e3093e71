//! Identifies the processes of a local cluster without trusting a PID, which the kernel reuses.
//!
//! Each process inherits a locked file as its stdin, so the lock is held exactly as long as the
//! process lives. The file records the PID, which receives a signal only if its stdin is still that
//! file. The lock is outside the data directory, which may be deleted or restored from a backup;
//! the file `pid` in there is written for scripts and never read.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use cep_store::file_lock::{LockMode, try_lock_file};
use cep_store::files::write_file;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The time that a process which has received SIGKILL may take to release its files.
const KILL_TIMEOUT: Duration = Duration::from_secs(10);

/// The files that describe one process.
pub struct ProcessFiles {
    name: String,
    data_directory: PathBuf,
    lock_path: PathBuf,
    log_path: PathBuf,
}

/// Opens or creates a lock file without changing its content.
pub fn open_lock_file(path: &Path) -> Result<File> {
    let file = File::options()
        .read(true)
        .append(true)
        .create(true)
        .open(path);
    file.with_context(|| format!("cannot open {}", path.display()))
}

impl ProcessFiles {
    pub fn new(cluster_directory: &Path, name: &str) -> Self {
        Self {
            name: name.to_owned(),
            data_directory: cluster_directory.join(name),
            lock_path: cluster_directory.join(format!("run/{name}.lock")),
            log_path: cluster_directory.join(format!("logs/{name}.log")),
        }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Returns the files that a start of the process writes to.
    pub fn list_paths(&self) -> [PathBuf; 3] {
        let pid_path = self.data_directory.join("pid");
        [pid_path, self.lock_path.clone(), self.log_path.clone()]
    }

    /// Runs `command` in the background. Returns `None` if the process is already running.
    pub fn start_unless_running(&self, mut command: Command) -> Result<Option<Child>> {
        if self.read_pid().is_some_and(has_pending_kill) {
            self.wait_for_exit(Instant::now() + KILL_TIMEOUT);
        }
        let Some(mut lock) = self.try_lock()? else {
            return Ok(None);
        };
        lock.set_len(0)?;
        fs::create_dir_all(&self.data_directory)?;
        let log = File::options()
            .append(true)
            .create(true)
            .open(&self.log_path)?;
        let child = command
            .stdin(lock.try_clone()?)
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .spawn()?;
        let pid_line = format!("{}\n", child.id());
        lock.write_all(pid_line.as_bytes())?;
        write_file(&self.data_directory.join("pid"), pid_line.as_bytes())?;
        Ok(Some(child))
    }

    /// Sends `signal` if the process is running.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let Some(pid) = self.read_pid().filter(|&pid| self.is_stdin_of(pid)) else {
            return Ok(());
        };
        match kill_process(pid, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal {}", self.name)),
        }
    }

    /// Returns whether the process ended before `deadline`, and then removes its file `pid`.
    pub fn wait_for_exit(&self, deadline: Instant) -> bool {
        while !matches!(self.try_lock(), Ok(Some(_))) {
            if Instant::now() >= deadline {
                return false;
            }
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
        let _ = fs::remove_file(self.data_directory.join("pid"));
        true
    }

    /// Returns the path of the log and its last line, for an error message.
    pub fn describe_log(&self) -> String {
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let last_line = log.lines().next_back().unwrap_or("nothing");
        format!("{} ends with: {last_line}", self.log_path.display())
    }

    /// Returns the locked file, or `None` while the process holds the lock.
    fn try_lock(&self) -> Result<Option<File>> {
        let file = open_lock_file(&self.lock_path)?;
        Ok(try_lock_file(&file, LockMode::Exclusive)?.then_some(file))
    }

    fn read_pid(&self) -> Option<Pid> {
        let text = fs::read_to_string(&self.lock_path).ok()?;
        let pid: i32 = text.trim().parse().ok().filter(|&pid| pid > 0)?;
        Pid::from_raw(pid)
    }

    fn is_stdin_of(&self, pid: Pid) -> bool {
        let identify = |path: &Path| fs::metadata(path).ok().map(|file| (file.dev(), file.ino()));
        let stdin = identify(format!("/proc/{}/fd/0", pid.as_raw_pid()).as_ref());
        stdin.is_some() && stdin == identify(&self.lock_path)
    }
}

/// Returns whether `pid` has received SIGKILL. `kill` returns before its target has exited.
fn has_pending_kill(pid: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_pid()));
    status
        .unwrap_or_default()
        .lines()
        .filter_map(|line| line.strip_prefix("ShdPnd:"))
        .filter_map(|mask| u64::from_str_radix(mask.trim(), 16).ok())
        .any(|mask| mask & (1 << (Signal::KILL.as_raw() - 1)) != 0)
}
