//! `cep node`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use cep_peer::node::NodeOptions;
use cep_peer::{Error, ErrorKind};

use crate::arguments::{ConfigArguments, PeerArguments, parse_duration};

/// Run a holder in the foreground: serve the files that are published on this host
#[derive(clap::Args)]
pub struct Arguments {
    /// Directory for the node's identity and the hashes of its files
    #[arg(long = "data", value_name = "DIR")]
    data_directory: PathBuf,
    /// The node's name in `cep status` [default: HOST:DIRECTORY]
    #[arg(long)]
    name: Option<String>,
    /// Fail a publication or a seal when its disk operations make no progress for this long
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_duration)]
    disk_timeout: Duration,
    #[command(flatten)]
    peer: PeerArguments,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    // A service manager restarts a node whose interface or name appears later, unless it exits with 2.
    let peer = arguments
        .peer
        .resolve_options()
        .map_err(|error| match error.kind() {
            ErrorKind::NotFound => Error::retry(error),
            _ => error,
        })?;
    let options = NodeOptions {
        data_directory: arguments.data_directory,
        name: arguments.name,
        disk_timeout: arguments.disk_timeout,
        peer,
    };
    Ok(cep_peer::node::run(&config.load()?, options).await?)
}
