//! `cep scheduler`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use cep_layout::parse_size;
use cep_scheduler::{DEFAULT_SNAPSHOT_THRESHOLD_BYTES, PlannerSettings, SchedulerOptions};

use crate::arguments::{ConfigArguments, parse_address};

/// Run one scheduler replica in the foreground
#[derive(clap::Args)]
pub struct Arguments {
    /// This replica's name in the configuration
    #[arg(long)]
    name: String,
    /// Directory for the replicated log and its snapshots
    #[arg(long = "data", value_name = "DIR")]
    data_directory: PathBuf,
    /// Listen at IP:PORT [default: this replica's address in the configuration]
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    listen: Option<SocketAddr>,
    /// Serve the status page, /metrics and /ready at IP:PORT, without authentication; port 0
    /// selects a free port, which is logged
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0", value_parser = parse_address)]
    http: SocketAddr,
    /// Compact the log when it has outgrown both this size and the last snapshot
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    #[arg(default_value_t = DEFAULT_SNAPSHOT_THRESHOLD_BYTES)]
    snapshot_threshold: u64,
    /// Change the dispatch policy, for example `staging=false,round_count=90`
    #[arg(long, value_name = "NAME=VALUE,...", env = "CEP_PLANNER_SETTINGS")]
    planner_settings: Option<PlannerSettings>,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let options = SchedulerOptions {
        config: config.load()?,
        name: arguments.name,
        data_directory: arguments.data_directory,
        listen_address: arguments.listen,
        snapshot_threshold_bytes: arguments.snapshot_threshold,
        planner_settings: arguments.planner_settings.unwrap_or_default(),
        http_address: Some(arguments.http),
    };
    Ok(cep_scheduler::run(options).await?)
}
