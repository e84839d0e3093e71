//! `cep cluster`.

use std::path::PathBuf;

use anyhow::Result;
use cep_peer::parse_rate;
use cep_transport::MAX_SCHEDULERS;
use clap::builder::RangedU64ValueParser;

use crate::launcher::Launcher;
use crate::local::{Counts, LocalCluster, MemberKind, StartOptions};
use crate::terminal::{format_count, print_line};

/// The most nodes in a local cluster.
const MAX_NODE_COUNT: u64 = 1000;

/// Start or stop a cluster of background processes on this machine
#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Start whichever processes are not running, and wait until the cluster is ready
    ///
    /// Creates the cluster on first use and remembers the counts. DIR/cluster.toml is a
    /// configuration with publisher rights. Each process has a data directory, such as DIR/node-0,
    /// with a file `pid`, and a log in DIR/logs.
    Up(UpArguments),
    /// Stop the processes; the data stays
    Down {
        /// The cluster's directory
        #[arg(value_name = "DIR")]
        directory: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct UpArguments {
    /// The cluster's directory
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Number of scheduler replicas, fixed at creation [default: 3]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::from(1..=MAX_SCHEDULERS as u64))]
    schedulers: Option<usize>,
    /// Number of nodes, which can grow later [default: 4]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::from(0..=MAX_NODE_COUNT))]
    nodes: Option<usize>,
    /// Limit each node that this command starts to RATE bytes per second
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    upload_limit: Option<u64>,
    /// Return as soon as the processes have started
    #[arg(long)]
    no_wait: bool,
}

pub async fn run(arguments: Arguments, launcher: &Launcher) -> Result<()> {
    match arguments {
        Arguments::Up(arguments) => start_cluster(arguments, launcher).await,
        Arguments::Down { directory } => LocalCluster::open(&directory)?.stop(),
    }
}

async fn start_cluster(arguments: UpArguments, launcher: &Launcher) -> Result<()> {
    let counts = Counts {
        schedulers: arguments.schedulers,
        nodes: arguments.nodes,
    };
    let mut cluster = LocalCluster::create_or_open(&arguments.directory, counts)?;
    let options = StartOptions {
        launcher,
        is_bound_to_parent: false,
        node_upload_limit: arguments.upload_limit,
    };
    cluster.start_missing(&options)?;
    if !arguments.no_wait {
        cluster.wait_until_ready(&options).await?;
    }
    let topology = cluster.topology();
    print_line(format_args!(
        "{} and {} are {}.",
        format_count(topology.schedulers().count(), "scheduler"),
        format_count(topology.nodes().count(), "node"),
        if arguments.no_wait {
            "starting"
        } else {
            "ready"
        }
    ));
    for member in topology.schedulers() {
        if let MemberKind::Scheduler { http_address } = member.kind {
            print_line(format_args!(
                "Status page of {}: http://{http_address}/",
                member.name
            ));
        }
    }
    print_line(format_args!(
        "Configuration: {}",
        cluster.get_config_path().display()
    ));
    Ok(())
}
