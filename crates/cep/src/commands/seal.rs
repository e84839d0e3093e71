//! `cep seal`.

use anyhow::Result;
use cep_layout::{VersionName, parse_size};
use cep_messages::catalog::SealOptions;

use crate::arguments::ConfigArguments;
use crate::terminal::{format_count, print_line};

/// Check that a version's parts are complete and consistent, and make it readable and immutable
///
/// Prints the file count, the bytes and the digest. On a missing `--part`, a gap, a missing tail or
/// replicas that disagree it names them, and the version stays open.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("expected_totals").multiple(true))]
pub struct Arguments {
    /// The version to seal
    #[arg(value_name = "NAME@VERSION")]
    version: VersionName,
    /// Fail unless the version has exactly N files
    #[arg(long, value_name = "N", group = "expected_totals")]
    expect_files: Option<u64>,
    /// Fail unless the file sizes add up to exactly N
    #[arg(long, value_name = "N", value_parser = parse_size, group = "expected_totals")]
    expect_bytes: Option<u64>,
    /// Leave out the parts of unreachable nodes instead of failing. Files that only they hold are
    /// then absent, so this requires --expect-files or --expect-bytes
    #[arg(long, requires = "expected_totals")]
    ignore_lost_parts: bool,
    /// Run every check and print the result, but leave the version open
    #[arg(long)]
    dry_run: bool,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let options = SealOptions {
        expected_file_count: arguments.expect_files,
        expected_byte_count: arguments.expect_bytes,
        ignore_lost_parts: arguments.ignore_lost_parts,
        is_dry_run: arguments.dry_run,
    };
    let client = config.create_client()?;
    let version = cep_peer::catalog::seal(&client, &arguments.version, options).await?;
    print_line(format_args!(
        "{} {}: {}, {} bytes, digest {}",
        if arguments.dry_run {
            "Would seal"
        } else {
            "Sealed"
        },
        version.name,
        format_count(version.file_count, "file"),
        version.byte_count,
        version.format_digest()
    ));
    Ok(())
}
