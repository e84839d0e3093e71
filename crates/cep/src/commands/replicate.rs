//! `cep replicate`.

use std::num::NonZeroUsize;

use anyhow::Result;
use cep_layout::VersionName;
use cep_peer::replication::replicate_layers;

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
    /// Cover only the bytes that the version has not inherited from its parent
    #[arg(long)]
    skip_inherited: bool,
    /// Print the progress and the result as JSON lines
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let Arguments {
        version,
        copies,
        skip_inherited,
        json,
    } = &arguments;
    let nodes = crate::terminal::format_count(copies, "node");
    let bytes = if *skip_inherited { "new byte" } else { "byte" };
    let success = format!("Every {bytes} of {version} is on at least {nodes}");
    report_job(*json, &success, async |progress| {
        Ok(replicate_layers(
            &config.create_client()?,
            version,
            copies.get(),
            *skip_inherited,
            progress,
        )
        .await?)
    })
    .await
}
