//! `cep publish`.

use std::path::PathBuf;

use anyhow::Result;
use cep_layout::{VersionName, parse_size};
use cep_messages::publication::PartNumber;
use cep_peer::{Appends, Client, Error, Parent, PublicationSource, PublishOptions};

use crate::arguments::{ConfigArguments, read_selection_file};
use crate::process::{Termination, get_signal_name};
use crate::standard_streams::check_stdout;
use crate::terminal::{format_count, print_diagnostic, print_line};

const EXAMPLES: &str = "\
Examples:
  cep publish ocean@v1 /scratch/run42 --node /var/lib/cep-node
  cep publish ocean@v1 rank7.bin --node /var/lib/cep-node --as thetao.bin --offset 7GiB --file-size 64GiB --part 7/64
  cep publish ocean@v2 step43.nc --node /var/lib/cep-node --parent ocean@v1 --remove step01.nc";

/// Add a directory, a file or a part of a file to a version, without copying it
///
/// Run it on the host of a running node. It returns when the part is durable. Publishing a part
/// again replaces it. After `cep seal`, identical bytes add a replica and other bytes are refused.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The version, which the first publication creates
    #[arg(value_name = "NAME@VERSION")]
    version: VersionName,
    /// A file, or a directory whose content goes to the version's root
    #[arg(required_unless_present = "removed_paths", requires = "node_directory")]
    path: Option<PathBuf>,
    /// Data directory of the node that will serve PATH
    #[arg(long = "node", value_name = "NODE_DIR")]
    node_directory: Option<PathBuf>,
    /// Start from the files of this sealed version of NAME, and share their bytes
    #[arg(long, value_name = "NAME@VERSION")]
    parent: Option<VersionName>,
    /// Leave out this file or directory of the parent; may be repeated, and needs no PATH
    #[arg(long = "remove", value_name = "FILE", requires = "parent")]
    removed_paths: Vec<String>,
    /// Inherit the files that the node serves for the parent from the same paths, if they are unchanged
    #[arg(long, requires_all = ["parent", "path"])]
    skip_unchanged: bool,
    /// Leave out the files of the parent that the directory PATH lacks; with --as, only those below that name
    #[arg(long, requires_all = ["parent", "path"])]
    remove_missing: bool,
    /// Name of PATH in the version
    #[arg(long = "as", value_name = "FILE", requires = "path")]
    file_name: Option<String>,
    /// Offset of PATH's first byte in the whole file
    #[arg(long, value_name = "N", value_parser = parse_size, requires = "file_size")]
    offset: Option<u64>,
    /// Size of the whole file, so that `cep seal` notices a missing tail
    #[arg(long, value_name = "N", value_parser = parse_size, requires = "path")]
    file_size: Option<u64>,
    /// JSON or CSV file with the ranges of PATH that are valid; `-` reads stdin
    #[arg(long, value_name = "FILE", requires = "path")]
    selection: Option<PathBuf>,
    /// This is publisher INDEX of COUNT, from 0; `cep seal` then fails until all have published
    #[arg(long, value_name = "INDEX/COUNT", requires = "path")]
    part: Option<PartNumber>,
    /// Also publish files outside the directory PATH to which its symbolic links lead
    #[arg(long)]
    follow_external_links: bool,
    /// PATH will be appended to after the seal, so the node copies what that rewrites: the metadata and
    /// partial chunks of Zarr, and NetCDF-3 headers
    #[arg(long, requires = "path")]
    appendable: bool,
    /// The only dimension along which Zarr arrays grow, so that fewer partial chunks are copied. Arrays
    /// without it are copied whole
    #[arg(long = "append-dim", value_name = "NAME", requires = "appendable")]
    append_dimension: Option<String>,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<u8> {
    let client = Client::new(config.load()?)?;
    let removed_paths = arguments.removed_paths;
    let parent = (arguments.parent).map(|name| Parent {
        name,
        removed_paths,
    });
    let Some((path, node_directory)) = arguments.path.zip(arguments.node_directory) else {
        let parent = parent.expect("clap requires PATH or --remove, and that requires --parent");
        let paths = format_count(parent.removed_paths.len() as u64, "path");
        client.remove_paths(&arguments.version, parent).await?;
        print_line(format_args!("Removed {paths} from {}", arguments.version));
        return Ok(crate::exit::SUCCESS);
    };
    let selection = arguments
        .selection
        .as_deref()
        .map(read_selection_file)
        .transpose()?;
    let mut titles = selection.iter().flat_map(|file| &file.titles);
    if let Some(title) =
        titles.find(|&title| path.ends_with(title) || arguments.file_name.as_ref() == Some(title))
    {
        return Err(
            cep_peer::Error::invalid(cep_layout::ParseError::PathWithoutRange(title.clone()))
                .into(),
        );
    }
    let options = PublishOptions {
        name: arguments.version.clone(),
        node_directory,
        source: PublicationSource {
            path,
            file_name: arguments.file_name,
            offset: arguments.offset,
            file_size: arguments.file_size,
            selection: selection.map(|file| file.patterns),
            part: arguments.part,
            follow_external_links: arguments.follow_external_links,
            skip_unchanged: arguments.skip_unchanged,
            remove_missing: arguments.remove_missing,
            appends: arguments.appendable.then_some(Appends {
                dimension: arguments.append_dimension,
            }),
        },
    };
    let mut termination = Termination::listen()?;
    let interruption = async {
        let name = get_signal_name(termination.wait().await);
        Error::retry(format_args!("interrupted by {name}"))
    };
    let summary = client
        .publish_unless_interrupted(options, parent, interruption)
        .await?;
    print_line(format_args!(
        "{} {}: {}, {} bytes",
        if summary.is_replica {
            "Added a replica to"
        } else {
            "Published to"
        },
        arguments.version,
        format_count(summary.file_count, "file"),
        summary.byte_count
    ));
    // The publication is confirmed, so the command must not fail any more.
    if let Err(error) = check_stdout() {
        print_diagnostic(format_args!("warning: {error}"));
    }
    Ok(crate::exit::SUCCESS)
}
