//! The `cep` commands other than `get`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};

use super::dataset::{SINGLE_FILE_NAME, Version};
use super::network::Host;
use super::record::{Event, Recorder, get_time};
use super::service::{Process, Service, wait_until};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Shorter words in a listing cannot be request IDs.
const MIN_REQUEST_ID_LENGTH: usize = 16;

/// The executable and the directory that `cep init` writes.
pub struct Cli {
    pub binary: PathBuf,
    pub config_directory: PathBuf,
}

/// Calls `operation` until it succeeds, or returns its last error after `timeout`.
pub fn retry_operation<T>(
    timeout: Duration,
    mut operation: impl FnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match operation() {
            Err(_) if Instant::now() < deadline => thread::sleep(RETRY_INTERVAL),
            result => return result,
        }
    }
}

/// Runs `command` on `host` and returns its standard output. A nonzero exit status is an error.
pub fn run_command(host: &Host, command: &mut Command) -> anyhow::Result<String> {
    run_with_statuses(host, command, &[0])
}

/// Like `run_command`, but succeeds with any of `expected_statuses`.
pub fn run_with_statuses(
    host: &Host,
    command: &mut Command,
    expected_statuses: &[i32],
) -> anyhow::Result<String> {
    let (stdout, stderr) = (tempfile::tempfile()?, tempfile::tempfile()?);
    command
        .stdout(stdout.try_clone()?)
        .stderr(stderr.try_clone()?);
    let mut process = Process::spawn(host, command)?;
    wait_until(COMMAND_TIMEOUT, || process.get_exit_status().is_some());
    let Some(status) = process.get_exit_status() else {
        bail!("{command:?} did not exit within {COMMAND_TIMEOUT:?}");
    };
    ensure!(
        status
            .code()
            .is_some_and(|code| expected_statuses.contains(&code)),
        "{command:?} ended with {status}, expected {expected_statuses:?}: {}",
        read_text(stderr)?.trim()
    );
    read_text(stdout)
}

fn read_text(mut file: File) -> anyhow::Result<String> {
    let mut text = String::new();
    file.rewind()?;
    file.read_to_string(&mut text)?;
    Ok(text)
}

impl Cli {
    /// Returns a command that uses the credential of `role`.
    pub fn build_command(&self, role: &str, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        command
            .arg("--config")
            .arg(self.config_directory.join(format!("{role}.toml")));
        command.args(arguments);
        command
    }

    /// Runs `cep init` for `schedulers`, each of the form `NAME=HOST:PORT`.
    pub fn init_cluster(&self, host: &Host, schedulers: &[String]) -> anyhow::Result<()> {
        let mut command = Command::new(&self.binary);
        command.arg("init").arg(&self.config_directory);
        command.args(
            schedulers
                .iter()
                .flat_map(|scheduler| ["--scheduler", scheduler]),
        );
        run_command(host, &mut command).map(drop)
    }

    /// Replaces `old_address` of a scheduler with `new_address` in every configuration file.
    pub fn replace_address(&self, old_address: &str, new_address: &str) -> anyhow::Result<()> {
        for role in ["scheduler", "node", "publisher", "reader"] {
            let path = self.config_directory.join(format!("{role}.toml"));
            let text = fs::read_to_string(&path)?
                .replace(&format!("{old_address}\""), &format!("{new_address}\""));
            let mut file = tempfile::NamedTempFile::new_in(&self.config_directory)?;
            file.write_all(text.as_bytes())?;
            file.persist(path)?;
        }
        Ok(())
    }

    /// Returns the address that `cep status` shows for the scheduler `name`.
    pub fn get_scheduler_address(&self, host: &Host, name: &str) -> anyhow::Result<String> {
        let status = self.get_status(host)?;
        let mut schedulers = status["schedulers"].as_array().into_iter().flatten();
        let address = schedulers
            .find(|scheduler| scheduler["name"] == name)
            .and_then(|scheduler| scheduler["address"].as_str());
        Ok(address
            .with_context(|| format!("no address of {name} in {status}"))?
            .to_owned())
    }

    /// Returns the stopped scheduler replica that has the name of `host`.
    pub fn create_scheduler(
        &self,
        host: Host,
        parent_directory: &Path,
        log_directory: &Path,
        recorder: &Recorder,
    ) -> Service {
        let command = self.build_command("scheduler", &["scheduler", "--name", &host.name]);
        Service::new(host, command, parent_directory, log_directory, recorder)
    }

    /// Publishes the files that `Version::write_holder_files` has written for `holder`.
    pub fn publish_part(&self, version: &Version, holder: &Service) -> anyhow::Result<()> {
        let directory = version.get_holder_directory(&holder.directory);
        let mut command = self.build_command("publisher", &["publish", &version.name]);
        if version.is_tree() {
            command.arg(directory);
        } else {
            let selection_path = directory.join("extents.json");
            write_json(&selection_path, &version.holders[&holder.host.name])?;
            command
                .arg(directory.join(SINGLE_FILE_NAME))
                .arg("--selection")
                .arg(selection_path);
        }
        run_command(
            &holder.host,
            command.arg("--node").arg(holder.get_data_directory()),
        )
        .map(drop)
    }

    /// Seals `version`.
    pub fn seal_version(&self, version: &Version, host: &Host) -> anyhow::Result<()> {
        let byte_count = version.get_byte_count().to_string();
        let arguments = ["seal", &version.name, "--expect-bytes", &byte_count];
        run_command(host, &mut self.build_command("publisher", &arguments)).map(drop)
    }

    pub fn get_status(&self, host: &Host) -> anyhow::Result<serde_json::Value> {
        let output = run_command(
            host,
            &mut self.build_command("reader", &["status", "--json"]),
        )?;
        Ok(serde_json::from_str(&output)?)
    }

    /// Returns the leader that `cep status` names. No leader is an error.
    pub fn get_leader(&self, host: &Host) -> anyhow::Result<String> {
        let status = self.get_status(host)?;
        let leader = status["leader"]
            .as_str()
            .with_context(|| format!("no leader in {status}"))?;
        Ok(leader.to_owned())
    }

    /// Records how long `cep status` takes, whether or not there is a leader.
    pub fn record_status_duration(&self, host: &Host, recorder: &Recorder) {
        let start = Instant::now();
        let _ = self.get_status(host);
        recorder.record(Event::Status {
            duration_s: start.elapsed().as_secs_f64(),
        });
    }

    /// Records the request IDs that `cep requests` lists.
    pub fn audit_requests(&self, host: &Host, recorder: &Recorder) -> anyhow::Result<()> {
        let start_s = get_time();
        let output = run_command(
            host,
            &mut self.build_command("reader", &["requests", "--json"]),
        )?;
        let words = output
            .split('"')
            .filter(|word| word.len() >= MIN_REQUEST_ID_LENGTH);
        let request_ids: BTreeSet<String> = words
            .filter(|word| {
                word.bytes()
                    .all(|byte| byte.is_ascii_hexdigit() || byte == b'-')
            })
            .map(str::to_owned)
            .collect();
        recorder.record(Event::Audit {
            start_s,
            request_ids,
        });
        Ok(())
    }
}

/// Writes `value` to `path` as JSON.
pub fn write_json(path: &Path, value: &impl serde::Serialize) -> anyhow::Result<()> {
    fs::write(path, serde_json::to_vec(value)?)
        .with_context(|| format!("writing {}", path.display()))
}
