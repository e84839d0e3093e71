//! `cep recover`.

use anyhow::Result;

use crate::arguments::ConfigArguments;
use crate::exit::build_invalid_error;
use crate::terminal::print_line;

/// Start a new cluster epoch, after schedulers were lost for good, rebuilt or restored
///
/// Needs a scheduler credential. The running replicas stop waiting for those named by --without, and
/// nodes and workers refuse the schedulers of earlier epochs. If a remaining replica has an old or empty
/// disk, acknowledged requests and publications that only other machines hold are lost.
#[derive(clap::Args)]
pub struct Arguments {
    /// A replica that `cep status` lists as awaited; repeat the option for several
    #[arg(long = "without", value_name = "NAME")]
    excluded_names: Vec<String>,
    /// The number of an epoch that a node or worker has seen, and that the new one must exceed
    #[arg(long, value_name = "NUMBER")]
    after_epoch: Option<u64>,
    /// Confirm the possible loss; without this option nothing is changed
    #[arg(long)]
    accept_data_loss: bool,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let config = config.load()?;
    let excluded_names = &arguments.excluded_names;
    let names = excluded_names.join(", ");
    if !arguments.accept_data_loss {
        let advice = match excluded_names[..] {
            [] => "To confirm that,".to_owned(),
            _ => format!("Prefer to start {names}. Otherwise"),
        };
        return Err(build_invalid_error(format_args!(
            "starting a new epoch can lose data.\n\
             If a remaining replica's data directory was emptied, damaged or restored from a \
             backup, the publications, seals, removals and requests acknowledged since then are \
             lost unless another remaining replica has them. If all remaining directories are \
             intact, nothing is lost. If a majority of former scheduler machines still runs, what \
             it has acknowledged and will acknowledge is lost too.\n\
             {advice} repeat the command with --accept-data-loss."
        )));
    }
    let after_epoch = arguments.after_epoch.unwrap_or_default();
    let epoch = cep_scheduler::raft::start_epoch(&config, excluded_names, after_epoch).await?;
    print_line(format_args!("Started cluster epoch {epoch}."));
    if !excluded_names.is_empty() {
        print_line(format_args!(
            "Until they restart, the other replicas no longer wait for {names}. Start or replace \
             {names} soon."
        ));
    }
    Ok(())
}
