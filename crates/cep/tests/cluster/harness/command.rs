//! Runs one command and checks its result.

use std::ffi::OsStr;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;

use super::Worker;

/// Returns an invocation of `cep` with the whitespace-separated `arguments`, in `directory`.
pub fn build_invocation(directory: &Path, arguments: &str) -> Invocation {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cep"));
    command.current_dir(directory).env_remove("CEP_CONFIG");
    command.args(arguments.split_whitespace());
    Invocation::new(command)
}

/// A command that has not started yet.
#[must_use]
pub struct Invocation {
    command: Command,
}

impl Invocation {
    pub fn new(mut command: Command) -> Self {
        if rustix::fs::statfs(std::env::temp_dir()).unwrap().f_type == libc::TMPFS_MAGIC {
            command.env("CEP_TRUST_VOLATILE_STORAGE", "1");
        }
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        Self { command }
    }

    /// Appends one argument, which may contain spaces.
    pub fn with_argument(mut self, argument: impl AsRef<OsStr>) -> Self {
        self.command.arg(argument);
        self
    }

    /// Sets an environment variable.
    pub fn with_variable(mut self, name: &str, value: impl AsRef<OsStr>) -> Self {
        self.command.env(name, value);
        self
    }

    /// Starts the command in the background.
    pub fn spawn(self) -> Worker {
        Worker::spawn(self.command)
    }

    /// Runs the command to its end.
    pub fn run(self) -> Outcome {
        self.run_with_input(b"")
    }

    /// Runs the command to its end, with `input` on its stdin.
    pub fn run_with_input(self, input: &[u8]) -> Outcome {
        let mut worker = self.spawn();
        worker.take_stdin().write_all(input).unwrap();
        worker.wait()
    }

    /// Runs the command and asserts that it exits with status 0.
    #[track_caller]
    pub fn expect_success(self) -> Outcome {
        self.run().expect_status(0)
    }

    /// Runs the command and asserts its exit status and that stderr contains every fragment.
    #[track_caller]
    pub fn expect_failure(self, status: i32, fragments: &[&str]) -> Outcome {
        let outcome = self.run().expect_status(status);
        for fragment in fragments {
            assert!(
                outcome.stderr.contains(fragment),
                "{fragment:?} is not in {outcome}"
            );
        }
        outcome
    }
}

/// The result of a command.
pub struct Outcome {
    pub command: String,
    /// `None` if a signal ended the process.
    pub status: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Outcome {
    #[track_caller]
    pub fn expect_status(self, expected: i32) -> Self {
        assert_eq!(self.status, Some(expected), "{self}");
        self
    }

    /// Parses the last line of stdout.
    #[track_caller]
    pub fn parse_last_line(&self) -> Value {
        let line = self.stdout.lines().next_back().unwrap_or_default();
        serde_json::from_str(line).unwrap_or_else(|error| panic!("{error} in {self}"))
    }
}

impl std::fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            command,
            status,
            stdout,
            stderr,
        } = self;
        write!(
            formatter,
            "{command}\nstatus: {status:?}\nstdout:\n{stdout}\nstderr:\n{stderr}"
        )
    }
}
