//! `cep cancel`.

use anyhow::Result;
use cep_layout::RequestId;

use crate::arguments::{ConfigArguments, parse_id};
use crate::terminal::print_line;

/// Cancel an active request; its worker keeps its state and exits
///
/// A reader can cancel only the requests of its own credential name.
#[derive(clap::Args)]
pub struct Arguments {
    /// The ID from `cep requests` or `cep get --json`
    #[arg(value_parser = |text: &str| parse_id(text).map(RequestId))]
    request_id: RequestId,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    config
        .create_client()?
        .cancel_request(arguments.request_id)
        .await?;
    print_line(format_args!("Cancelled {}", arguments.request_id));
    Ok(())
}
