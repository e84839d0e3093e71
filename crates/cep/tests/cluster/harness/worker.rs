//! A background process, usually `cep get --json`, whose output is read line by line.

use std::io::{BufRead, BufReader, Read, Seek};
use std::process::{Child, ChildStdin, Command};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Instant;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::{Outcome, TIMEOUT, wait_for};

/// A running process, which is killed on drop.
pub struct Worker {
    command: String,
    child: Child,
    lines: Receiver<String>,
    stdout: String,
    stderr: std::fs::File,
    deadline: Instant,
}

impl Worker {
    pub(super) fn spawn(mut command: Command) -> Self {
        let stderr = tempfile::tempfile().unwrap();
        let mut child = command.stderr(stderr.try_clone().unwrap()).spawn().unwrap();
        let reader = BufReader::new(child.stdout.take().unwrap());
        let (sender, lines) = mpsc::channel();
        std::thread::spawn(move || {
            reader
                .lines()
                .map_while(Result::ok)
                .try_for_each(|line| sender.send(line))
        });
        Self {
            command: format!("{command:?}"),
            child,
            lines,
            stdout: String::new(),
            stderr,
            deadline: Instant::now() + TIMEOUT,
        }
    }

    /// Returns the pipe to the process's stdin. Dropping it signals the end of input.
    pub fn take_stdin(&mut self) -> ChildStdin {
        self.child.stdin.take().unwrap()
    }

    pub fn get_pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(self.get_pid(), signal).unwrap();
    }

    /// Reads stdout up to the first line that satisfies `predicate`.
    #[track_caller]
    pub fn wait_for_line(&mut self, predicate: impl Fn(&str) -> bool) -> String {
        while let Some(line) = self.read_line() {
            if predicate(&line) {
                return line;
            }
        }
        panic!(
            "the expected line is missing from {}",
            self.collect_outcome()
        );
    }

    /// Reads stdout up to the first JSON line that satisfies `predicate`.
    #[track_caller]
    pub fn wait_for_json(&mut self, predicate: impl Fn(&Value) -> bool) -> Value {
        let parse = |line: &str| serde_json::from_str::<Value>(line).unwrap();
        parse(&self.wait_for_line(|line| predicate(&parse(line))))
    }

    /// Waits until the scheduler has acknowledged the request, and returns the request ID.
    #[track_caller]
    pub fn wait_for_acknowledgement(&mut self) -> String {
        let line = self.wait_for_json(|line| line["event"] == "acknowledged");
        line["request_id"].as_str().unwrap().to_owned()
    }

    /// Waits until at least `minimum_bytes` are durable, and returns the reported number.
    #[track_caller]
    pub fn wait_for_progress(&mut self, minimum_bytes: u64) -> u64 {
        let line = self.wait_for_json(|line| {
            line["event"] == "progress" && line["durable_bytes"].as_u64() >= Some(minimum_bytes)
        });
        line["durable_bytes"].as_u64().unwrap()
    }

    /// Waits until at least `minimum_bytes` have arrived, however long their sync takes.
    #[track_caller]
    pub fn wait_for_received_bytes(&mut self, minimum_bytes: u64) {
        self.wait_for_json(|line| line["received_bytes"].as_u64() >= Some(minimum_bytes));
    }

    /// Waits for the summary line, which precedes lingering.
    #[track_caller]
    pub fn wait_for_summary(&mut self) -> Value {
        self.wait_for_json(|line| line["state"].is_string())
    }

    /// Waits until the process has exited.
    #[track_caller]
    pub fn wait(mut self) -> Outcome {
        while self.read_line().is_some() {}
        self.collect_outcome()
    }

    /// Returns the next line of stdout, or `None` at its end.
    #[track_caller]
    fn read_line(&mut self) -> Option<String> {
        match self
            .lines
            .recv_timeout(self.deadline.saturating_duration_since(Instant::now()))
        {
            Ok(line) => {
                self.stdout += &format!("{line}\n");
                Some(line)
            }
            Err(RecvTimeoutError::Disconnected) => None,
            Err(RecvTimeoutError::Timeout) => {
                self.child.kill().unwrap();
                panic!("timed out: {}", self.collect_outcome());
            }
        }
    }

    fn collect_outcome(&mut self) -> Outcome {
        let status = wait_for(&self.command, || self.child.try_wait().unwrap());
        let mut stderr = String::new();
        self.stderr.rewind().unwrap();
        self.stderr.read_to_string(&mut stderr).unwrap();
        Outcome {
            command: self.command.clone(),
            status: status.code(),
            stdout: self.stdout.clone(),
            stderr,
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
