//! `cep cancel`.

use anyhow::Result;
use cep_layout::RequestId;

use crate::arguments::ConfigArguments;
use crate::terminal::print_line;

/// Cancel an active request; its worker keeps its state and exits
///
/// A reader can cancel only the requests of its own credential name.
#[derive(clap::Args)]
pub struct Arguments {
    /// The ID from `cep requests` or `cep get --json`
    #[arg(value_parser = parse_request_id)]
    request_id: RequestId,
}

fn parse_request_id(text: &str) -> Result<RequestId, &'static str> {
    let id = u64::from_str_radix(text, 16).map_err(|_| "expected 16 hexadecimal digits")?;
    Ok(RequestId(id))
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    config
        .create_client()?
        .cancel_request(arguments.request_id)
        .await?;
    print_line(format_args!("Cancelled {}", arguments.request_id));
    Ok(())
}
