//! `cep replicate`.

use std::num::NonZeroUsize;

use anyhow::Result;
use cep_layout::VersionName;
use cep_peer::replication::replicate_version;

use super::replication_report::report_job;
use crate::arguments::ConfigArguments;

/// Give every byte of a version at least N verified copies on different nodes
///
/// Existing copies count once their holders have hashed them. New ones go to the data directories
/// of nodes in other locations, if there are any. Running the command again resumes it.
#[derive(clap::Args)]
pub struct Arguments {
    /// The sealed version to replicate
    #[arg(value_name = "NAME@VERSION")]
    version: VersionName,
    /// The number of copies on live nodes that are not draining, published files included
    #[arg(long, value_name = "N")]
    copies: NonZeroUsize,
    /// Print the progress and the result as JSON lines
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let Arguments {
        version,
        copies,
        json,
    } = &arguments;
    let nodes = crate::terminal::format_count(copies, "node");
    let success = format!("Every byte of {version} is on at least {nodes}");
    report_job(*json, &success, async |progress| {
        Ok(replicate_version(&config.create_client()?, version, copies.get(), progress).await?)
    })
    .await
}
