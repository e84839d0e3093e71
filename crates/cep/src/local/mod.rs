//! A cluster of background processes on one machine, for `cep cluster` and `cep demo`.
//!
//! ```text
//! DIR/topology.toml     process names and addresses; written last when the cluster is created
//! DIR/cluster.toml      configuration with publisher rights, beside those of `cep init`
//! DIR/node-0/           data directory, with the file `pid`
//! DIR/logs/node-0.log   stderr
//! DIR/run/node-0.lock   locked while the process lives (see `process`)
//! ```

mod process;
mod readiness;
mod topology;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, anyhow};
use cep_store::file_lock::{LockMode, lock_file};
use cep_transport::Config;
use rustix::process::Signal;

use self::process::ProcessFiles;
pub use self::readiness::{POLL_INTERVAL, READY_TIMEOUT};
pub use self::topology::{Counts, Member, MemberKind, Topology};
use crate::launcher::Launcher;

/// The time that a process has to exit after each of SIGTERM and SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

/// How the processes of a cluster are started.
pub struct StartOptions<'a> {
    pub launcher: &'a Launcher,
    /// Whether the processes exit with the one that starts them.
    pub is_bound_to_parent: bool,
    /// The `--upload-limit` of each node, in bytes per second.
    pub node_upload_limit: Option<u64>,
}

/// A local cluster, locked against concurrent `cluster up` and `cluster down` commands.
pub struct LocalCluster {
    directory: PathBuf,
    topology: Topology,
    children: Vec<(Member, Child)>,
    _lock: File,
}

impl LocalCluster {
    /// Opens the cluster in `directory`, and creates it or adds nodes as `counts` requires.
    pub fn create_or_open(directory: &Path, counts: Counts) -> Result<Self> {
        for name in ["logs", "run"] {
            fs::create_dir_all(directory.join(name))
                .with_context(|| format!("cannot create {}", directory.join(name).display()))?;
        }
        Self::lock(directory, |directory| {
            Topology::create_or_update(directory, counts)
        })
    }

    /// Opens the existing cluster in `directory`.
    pub fn open(directory: &Path) -> Result<Self> {
        Topology::load(directory)?;
        Self::lock(directory, Topology::load)
    }

    fn lock(directory: &Path, load: impl FnOnce(&Path) -> Result<Topology>) -> Result<Self> {
        let directory = directory.canonicalize()?;
        let lock = process::open_lock_file(&directory.join("run/cluster.lock"))?;
        lock_file(&lock, LockMode::Exclusive)?;
        Ok(Self {
            topology: load(&directory)?,
            directory,
            children: Vec::new(),
            _lock: lock,
        })
    }

    /// The schedulers and nodes.
    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    /// Returns the path of the configuration with publisher rights.
    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join(topology::CLIENT_CONFIG_FILE)
    }

    /// Returns the data directory of the process `name`.
    pub fn get_data_directory(&self, name: &str) -> PathBuf {
        self.directory.join(name)
    }

    /// Starts each process that is not running. Fails if one that this object started has exited.
    pub fn start_missing(&mut self, options: &StartOptions<'_>) -> Result<()> {
        self.check_children()?;
        for member in self.topology.members.clone() {
            if self
                .children
                .iter()
                .any(|(started, _)| started.name == member.name)
            {
                continue;
            }
            let command = self.build_command(&member, options)?;
            let child = ProcessFiles::new(&self.directory, &member.name)
                .start_unless_running(command)
                .with_context(|| format!("cannot start {}", member.name))?;
            self.children.extend(child.map(|child| (member, child)));
        }
        Ok(())
    }

    fn check_children(&mut self) -> Result<()> {
        for (member, child) in &mut self.children {
            if let Some(status) = child.try_wait()? {
                let log = ProcessFiles::new(&self.directory, &member.name).describe_log();
                return Err(anyhow!("{} ended with {status}; {log}", member.name));
            }
        }
        Ok(())
    }

    fn build_command(&self, member: &Member, options: &StartOptions<'_>) -> Result<Command> {
        let mut command = options.launcher.build_command()?;
        let config_file = match member.kind {
            MemberKind::Scheduler { http_address } => {
                command.args(["scheduler", "--name", &member.name]);
                command.args(["--http", &http_address.to_string()]);
                "scheduler.toml"
            }
            MemberKind::Node => {
                command.args(["node", "--name", &member.name]);
                command.args(["--listen", &member.address.to_string()]);
                command.args(["--advertise", &member.address.to_string()]);
                if let Some(limit) = options.node_upload_limit {
                    command.args(["--upload-limit", &limit.to_string()]);
                }
                "node.toml"
            }
        };
        command
            .arg("--data")
            .arg(self.get_data_directory(&member.name));
        command
            .arg("--config")
            .arg(self.directory.join(config_file));
        if options.is_bound_to_parent {
            crate::process::bind_to_parent(&mut command);
        }
        Ok(command)
    }

    /// Starts the missing processes until every replica votes and every node serves.
    pub async fn wait_until_ready(&mut self, options: &StartOptions<'_>) -> Result<()> {
        let config = Config::load(self.get_config_path())?;
        let deadline = Instant::now() + READY_TIMEOUT;
        loop {
            self.start_missing(options)?;
            let Some(reason) = readiness::find_unready_reason(&self.topology, &config).await else {
                return Ok(());
            };
            if Instant::now() >= deadline {
                return Err(cep_peer::Error::retry(format_args!(
                    "the cluster is not ready after {:?}: {reason}; see the logs in {}",
                    READY_TIMEOUT,
                    self.directory.join("logs").display()
                ))
                .into());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Sends SIGKILL to the process `name`, if it is running.
    pub fn kill(&self, name: &str) -> Result<()> {
        ProcessFiles::new(&self.directory, name).send_signal(Signal::KILL)
    }

    /// Stops every process, with SIGKILL for any that SIGTERM does not end in time.
    pub fn stop(&mut self) -> Result<()> {
        let mut running: Vec<ProcessFiles> = self
            .topology
            .members
            .iter()
            .map(|member| ProcessFiles::new(&self.directory, &member.name))
            .collect();
        for signal in [Signal::TERM, Signal::KILL] {
            for files in &running {
                files.send_signal(signal)?;
                // A paused process handles SIGTERM only after it has resumed.
                files.send_signal(Signal::CONT)?;
            }
            let deadline = Instant::now() + STOP_TIMEOUT;
            running.retain(|files| !files.wait_for_exit(deadline));
        }
        if let Some(files) = running.first() {
            return Err(anyhow!("{} is still running after SIGKILL", files.name()));
        }
        for (_, mut child) in self.children.drain(..) {
            child.wait()?;
        }
        Ok(())
    }
}
