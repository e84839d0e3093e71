//! `cep replace-scheduler`.

use anyhow::Result;
use cep_transport::SchedulerAddress;

use crate::arguments::ConfigArguments;
use crate::terminal::print_line;

/// Move a stopped scheduler replica to a new address
///
/// Needs a scheduler credential and a leader. The old address is refused from then on. A
/// replacement at the same address needs no command: start it with an empty data directory.
#[derive(clap::Args)]
pub struct Arguments {
    /// The replica's name and its new address
    #[arg(value_name = "NAME=HOST:PORT")]
    replacement: SchedulerAddress,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    cep_scheduler::raft::replace_replica(&config.load()?, &arguments.replacement).await?;
    let SchedulerAddress { name, address } = arguments.replacement;
    print_line(format_args!(
        "Moved {name} to {address}. Write that address into the configuration files, then start \
         `cep scheduler --name {name}` there with an empty data directory."
    ));
    Ok(())
}
