//! `cep recover`.

use anyhow::Result;

use crate::arguments::ConfigArguments;
use crate::exit::build_invalid_error;
use crate::terminal::print_line;

/// Let restarted schedulers stop waiting for replicas that are lost for good
///
/// Needs a scheduler credential. If a remaining replica has an old or empty disk, acknowledged
/// requests and publications that only the lost replicas hold are lost.
#[derive(clap::Args)]
pub struct Arguments {
    /// A replica that `cep status` lists as awaited; repeat the option for several
    #[arg(long = "without", value_name = "NAME", required = true)]
    excluded_names: Vec<String>,
    /// Confirm the possible loss; without this option nothing is changed
    #[arg(long)]
    accept_data_loss: bool,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let config = config.load()?;
    let names = arguments.excluded_names.join(", ");
    if !arguments.accept_data_loss {
        return Err(build_invalid_error(format_args!(
            "recovering without {names} can lose data.\n\
             If a remaining replica's data directory was emptied, damaged or restored from a \
             backup, the publications, seals, removals and requests acknowledged since then are \
             lost unless another remaining replica has them. If all remaining directories are \
             intact, nothing is lost.\n\
             Prefer to start {names}. Otherwise repeat the command with --accept-data-loss."
        )));
    }
    cep_scheduler::raft::force_recovery(&config, &arguments.excluded_names).await?;
    print_line(format_args!(
        "The other replicas no longer wait for {names}. Empty the data directory of {names} \
         before its next start."
    ));
    Ok(())
}
