//! `cep forget-node`.

use anyhow::Result;
use cep_layout::NodeId;

use crate::arguments::{ConfigArguments, parse_id};
use crate::terminal::print_line;

/// Remove a dead node from the status and the metrics
///
/// No data is deleted. If the node is started again, it rejoins with its files.
#[derive(clap::Args)]
pub struct Arguments {
    /// The ID from `cep status`
    #[arg(value_parser = |text: &str| parse_id(text).map(NodeId))]
    node_id: NodeId,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    config
        .create_client()?
        .forget_node(arguments.node_id)
        .await?;
    print_line(format_args!("Forgot node {}", arguments.node_id));
    Ok(())
}
