//! The names and addresses of a local cluster's processes, stored in `DIR/topology.toml`.
//!
//! Linux routes all of 127.0.0.0/8 to the loopback interface. Each cluster takes a random address
//! from that block, so no other cluster can occupy its ports while one of its processes is down.

use std::fs;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use cep_transport::SchedulerAddress;
use cep_transport::credentials::init_cluster;
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::process::ProcessFiles;
use crate::exit::build_invalid_error;

/// The configuration for commands, which has publisher rights.
pub const CLIENT_CONFIG_FILE: &str = "cluster.toml";
const TOPOLOGY_FILE: &str = "topology.toml";
const FORMAT_VERSION: u32 = 1;
const DEFAULT_SCHEDULER_COUNT: usize = 3;
const DEFAULT_NODE_COUNT: usize = 4;

/// The requested numbers of processes. `None` keeps the stored number, or selects the default.
#[derive(Clone, Copy)]
pub struct Counts {
    pub schedulers: Option<usize>,
    pub nodes: Option<usize>,
}

/// One process.
#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub address: SocketAddr,
    #[serde(flatten)]
    pub kind: MemberKind,
}

/// The subcommand that a process runs.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
pub enum MemberKind {
    Scheduler { http_address: SocketAddr },
    Node,
}

/// All processes of a cluster.
#[derive(Serialize, Deserialize)]
pub struct Topology {
    format_version: u32,
    host: Ipv4Addr,
    pub members: Vec<Member>,
}

impl Topology {
    /// Reads the topology of the cluster in `directory`.
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(TOPOLOGY_FILE);
        let text = fs::read_to_string(&path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => {
                build_invalid_error(format!("{} has no local cluster", directory.display()))
            }
            _ => anyhow::Error::new(error).context(format!("cannot read {}", path.display())),
        })?;
        let topology: Self =
            toml::from_str(&text).with_context(|| format!("cannot parse {}", path.display()))?;
        anyhow::ensure!(
            topology.format_version == FORMAT_VERSION,
            "{} has format version {}, expected {FORMAT_VERSION}",
            path.display(),
            topology.format_version
        );
        Ok(topology)
    }

    /// Creates the credentials and topology in `directory`, or adds nodes to an existing topology.
    pub fn create_or_update(directory: &Path, counts: Counts) -> Result<Self> {
        let path = directory.join(TOPOLOGY_FILE);
        let is_new = !path.try_exists()?;
        let mut topology = if is_new {
            Self::new()
        } else {
            Self::load(directory)?
        };
        let (scheduler_count, node_count) = if is_new {
            (
                counts.schedulers.unwrap_or(DEFAULT_SCHEDULER_COUNT),
                counts.nodes.unwrap_or(DEFAULT_NODE_COUNT),
            )
        } else {
            topology.check_counts(counts)?
        };
        if topology.members.len() == scheduler_count + node_count {
            return Ok(topology);
        }
        let previous_count = topology.members.len();
        topology
            .add_members(scheduler_count, node_count)
            .context("cannot allocate ports")?;
        for member in &topology.members[previous_count..] {
            check_absent(ProcessFiles::new(directory, &member.name).list_paths())?;
        }
        if is_new {
            let temporary_path = cep_store::files::append_suffix(&path, ".tmp");
            check_absent([directory.join(CLIENT_CONFIG_FILE), temporary_path])?;
            topology.write_credentials(directory)?;
        }
        cep_store::files::write_atomically(&path, toml::to_string(&topology)?.as_bytes())?;
        Ok(topology)
    }

    fn new() -> Self {
        let mut generator = rand::rng();
        let [second, third, fourth] = [(); 3].map(|()| generator.random_range(1..=254));
        Self {
            format_version: FORMAT_VERSION,
            host: Ipv4Addr::new(127, second, third, fourth),
            members: Vec::new(),
        }
    }

    /// The schedulers, in the order of the configuration.
    pub fn schedulers(&self) -> impl Iterator<Item = &Member> {
        self.members
            .iter()
            .filter(|member| member.kind != MemberKind::Node)
    }

    /// The nodes.
    pub fn nodes(&self) -> impl Iterator<Item = &Member> {
        self.members
            .iter()
            .filter(|member| member.kind == MemberKind::Node)
    }

    /// Returns the scheduler and node counts that an existing cluster has after applying `counts`.
    fn check_counts(&self, counts: Counts) -> Result<(usize, usize)> {
        let (scheduler_count, node_count) = (self.schedulers().count(), self.nodes().count());
        if let Some(count) = counts.schedulers.filter(|&count| count != scheduler_count) {
            return Err(build_invalid_error(format!(
                "--schedulers is {count}, but the cluster was created with {scheduler_count}"
            )));
        }
        if let Some(count) = counts.nodes.filter(|&count| count < node_count) {
            return Err(build_invalid_error(format!(
                "--nodes is {count}, but the cluster has {node_count} nodes, which may hold data"
            )));
        }
        Ok((scheduler_count, counts.nodes.unwrap_or(node_count)))
    }

    /// Adds members up to the given counts, on ports that the kernel chooses.
    fn add_members(&mut self, scheduler_count: usize, node_count: usize) -> io::Result<()> {
        let mut assigned: Vec<SocketAddr> = Vec::new();
        for member in &self.members {
            assigned.push(member.address);
            if let MemberKind::Scheduler { http_address } = member.kind {
                assigned.push(http_address);
            }
        }
        let host = self.host;
        let mut allocate_address = || loop {
            let address = TcpListener::bind((host, 0))?.local_addr()?;
            if !assigned.contains(&address) {
                assigned.push(address);
                return io::Result::Ok(address);
            }
        };
        for index in self.schedulers().count()..scheduler_count {
            self.members.push(Member {
                name: format!("scheduler-{index}"),
                address: allocate_address()?,
                kind: MemberKind::Scheduler {
                    http_address: allocate_address()?,
                },
            });
        }
        for index in self.nodes().count()..node_count {
            self.members.push(Member {
                name: format!("node-{index}"),
                address: allocate_address()?,
                kind: MemberKind::Node,
            });
        }
        Ok(())
    }

    fn write_credentials(&self, directory: &Path) -> Result<()> {
        let schedulers: Vec<_> = self
            .schedulers()
            .map(|member| SchedulerAddress {
                name: member.name.clone(),
                address: member.address.to_string(),
            })
            .collect();
        init_cluster(directory, &schedulers)?;
        let source = directory.join("publisher.toml");
        let copy = cep_store::files::copy_file(&source, &directory.join(CLIENT_CONFIG_FILE))?;
        cep_store::files::sync_file(&copy)?;
        Ok(())
    }
}

/// Fails if a user has a file at one of `paths`, which the cluster has yet to create.
fn check_absent<const COUNT: usize>(paths: [PathBuf; COUNT]) -> Result<()> {
    match paths.iter().find(|path| path.symlink_metadata().is_ok()) {
        None => Ok(()),
        Some(path) => Err(build_invalid_error(format!(
            "{} already exists, and the cluster would change it; move it away, or use an empty directory",
            path.display()
        ))),
    }
}
