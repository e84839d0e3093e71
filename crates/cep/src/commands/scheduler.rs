//! `cep scheduler`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use cep_layout::parse_size;
use cep_peer::{Error, ErrorKind};
use cep_scheduler::{DEFAULT_SNAPSHOT_THRESHOLD_BYTES, PlannerSettings, SchedulerOptions};
use cep_transport::{AddressError, resolve_local_address, resolve_server_address};

use crate::arguments::ConfigArguments;

/// Run one scheduler replica in the foreground
#[derive(clap::Args)]
pub struct Arguments {
    /// This replica's name in the configuration
    #[arg(long)]
    name: String,
    /// Directory for the replicated log and its snapshots
    #[arg(long = "data", value_name = "DIR")]
    data_directory: PathBuf,
    /// Listen at IP:PORT, or at a port of a host name, interface or subnet [default: this replica's address in the configuration]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<String>,
    /// Serve the status page, /metrics and /ready at IP:PORT, without authentication; port 0
    /// selects a free port, which is logged
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0")]
    http: String,
    /// Compact the log when it has outgrown both this size and the last snapshot
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    #[arg(default_value_t = DEFAULT_SNAPSHOT_THRESHOLD_BYTES)]
    snapshot_threshold: u64,
    /// Change the dispatch policy, for example `staging=false,round_count=90`
    #[arg(long, value_name = "NAME=VALUE,...", env = "CEP_PLANNER_SETTINGS")]
    planner_settings: Option<PlannerSettings>,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let listen_address = arguments
        .listen
        .map(|text| resolve_option("--listen", &text, resolve_server_address));
    let options = SchedulerOptions {
        config: config.load()?,
        name: arguments.name,
        data_directory: arguments.data_directory,
        listen_address: listen_address.transpose()?,
        snapshot_threshold_bytes: arguments.snapshot_threshold,
        planner_settings: arguments.planner_settings.unwrap_or_default(),
        http_address: Some(resolve_option(
            "--http",
            &arguments.http,
            resolve_local_address,
        )?),
    };
    tokio::spawn(crate::heap_pages::collapse_heap_while_busy());
    Ok(cep_scheduler::run(options).await?)
}

/// Resolves the address `text`. One that may appear later leads to status 4, and so to a restart.
fn resolve_option(
    option: &str,
    text: &str,
    resolve: fn(&str) -> Result<SocketAddr, AddressError>,
) -> Result<SocketAddr, Error> {
    resolve(text).map_err(|error| {
        let kind = match error {
            AddressError::Syntax => ErrorKind::Invalid,
            AddressError::Unresolved(_) => ErrorKind::Retry,
        };
        Error::new(
            kind,
            format_args!("cannot use {text:?} as {option}: {error}"),
        )
    })
}
