//! `cep rm`.

use anyhow::Result;
use cep_layout::VersionName;
use cep_peer::catalog::remove_version;

use crate::arguments::ConfigArguments;
use crate::terminal::{format_count, print_line};

/// Remove a version from the catalog, and end its requests
///
/// The published files stay on their hosts, but pinned copies are deleted. The name of a sealed
/// version can never be used for other content.
#[derive(clap::Args)]
pub struct Arguments {
    /// The version to remove
    #[arg(value_name = "NAME@VERSION")]
    version: VersionName,
    /// Confirm the deletion of the copies that `cep drain` and `cep replicate` have made, which may
    /// be the only ones
    #[arg(long)]
    delete_pinned_copies: bool,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let (client, version) = (config.create_client()?, &arguments.version);
    let pinned = remove_version(&client, version, arguments.delete_pinned_copies).await?;
    print_line(format_args!("Removed {version}"));
    if pinned.node_count > 0 {
        let nodes = format_count(pinned.node_count, "node");
        print_line(format_args!(
            "This deletes {} bytes of pinned copies on {nodes}",
            pinned.byte_count
        ));
    }
    Ok(())
}
