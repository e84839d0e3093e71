//! `cep rm`.

use anyhow::Result;
use cep_layout::VersionName;

use crate::arguments::ConfigArguments;
use crate::terminal::print_line;

/// Remove a version from the catalog, and end its requests
///
/// The published files stay on their hosts. The name of a sealed version can never be used for
/// other content.
#[derive(clap::Args)]
pub struct Arguments {
    /// The version to remove
    #[arg(value_name = "NAME@VERSION")]
    version: VersionName,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    cep_peer::catalog::remove_version(&config.create_client()?, &arguments.version).await?;
    print_line(format_args!("Removed {}", arguments.version));
    Ok(())
}
