//! `cep drain`.

use anyhow::Result;
use cep_peer::replication::{cancel_drain, drain_node, find_node};

use super::replication_report::report_job;
use crate::arguments::ConfigArguments;
use crate::terminal::print_line;

/// Copy what only one node holds to other nodes, so that it can be stopped without loss
///
/// The node refuses publications from then on, also if this command fails or is interrupted. Only
/// status 0 means that the node can be stopped. Running the command again resumes it.
#[derive(clap::Args)]
pub struct Arguments {
    /// The name or the ID from `cep status`
    node: String,
    /// End the draining state. The copies that were made stay
    #[arg(long, conflicts_with = "json")]
    cancel: bool,
    /// Print the progress and the result as JSON lines
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let Arguments { node, cancel, json } = &arguments;
    if *cancel {
        let client = config.create_client()?;
        cancel_drain(&client, node).await?;
        print_line(format_args!("Node {node} is not draining"));
        return Ok(());
    }
    let success = format!("Drained node {node}, which can be stopped without loss");
    report_job(*json, &success, async |progress| {
        let client = config.create_client()?;
        let node = find_node(&client, node).await?;
        Ok(drain_node(&client, node, progress).await?)
    })
    .await
}
