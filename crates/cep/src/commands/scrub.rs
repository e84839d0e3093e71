//! `cep scrub`.

use anyhow::Result;
use cep_layout::VersionName;
use cep_peer::replication::scrub_version;

use super::replication_report::report_job;
use crate::arguments::ConfigArguments;

/// Have every holder of a version read and hash its bytes, and list the damage
///
/// Exits with 1 if a copy is damaged or a holder is unreachable, and with 3 if some bytes have no
/// intact copy. Damaged bytes are no longer served or counted; `cep replicate` replaces them.
#[derive(clap::Args)]
pub struct Arguments {
    /// The sealed version to check
    #[arg(value_name = "NAME@VERSION")]
    version: VersionName,
    /// Print the progress and the result as JSON lines
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let Arguments { version, json } = &arguments;
    let success = format!("Every copy of {version} is intact");
    report_job(*json, &success, async |progress| {
        Ok(scrub_version(&config.create_client()?, version, progress).await?)
    })
    .await
}
