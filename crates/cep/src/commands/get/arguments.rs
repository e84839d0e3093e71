//! The options of `cep get`.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use cep_layout::{NamedPattern, Pattern, parse_size};
use cep_peer::{Destination, PeerOptions, Query, StreamOptions, WaitLimits};

use crate::arguments::{PeerArguments, parse_duration, read_selection_file};
use crate::exit::build_invalid_error;
use crate::paths::VersionUrl;

const DETAILS: &str = "\
With ranges, the output is their union, packed in ascending order of file name and offset. Without
ranges it is the file itself, or a directory tree for several files, a directory or a glob.

Examples:
  cep get ocean@v1 --output ocean
  cep get ocean@v1 thetao.bin --range 354716:640:2880:120:1036800:26 --output basin.bin
  cep get 'cep://ocean@v1/day-0*.nc' --output days
  cep get ocean@latest --output mirror --update
  cep get ocean@v1 thetao.bin --output - | ./analyze
  cep get ocean@v1 --selection chunks.csv --output chunks.bin --wait-for-version -- ./analyze

Exit status: 0 complete, 1 other error, 2 invalid request, 3 some ranges unavailable, 4 retry later.
With COMMAND and a complete output, it is the status of COMMAND.";

/// Download files or byte ranges of a version, and verify every byte
///
/// The output appears atomically when it is complete. Running the same command again resumes, or
/// verifies a complete output. The state for that is in OUTPUT.cep.
#[derive(clap::Args)]
#[command(after_help = DETAILS)]
pub struct Arguments {
    /// The sealed version, NAME@latest for the most recently sealed one, or a URL cep://NAME@VERSION/FILE
    #[arg(value_name = "NAME@VERSION")]
    url: VersionUrl,
    /// Files, directories or globs of the version, or further URLs [default: all]
    #[arg(value_name = "FILE")]
    files: Vec<String>,
    /// Run COMMAND when the output is complete, and relay until it ends; CEP_OUTPUT has the path
    #[arg(last = true, value_name = "COMMAND")]
    pub command: Vec<OsString>,
    /// LENGTH bytes at OFFSET of each FILE; every STRIDE:COUNT repeats what precedes it
    #[arg(long = "range", value_name = "OFFSET:LENGTH[:STRIDE:COUNT]...")]
    ranges: Vec<Pattern>,
    /// JSON or CSV file whose rows are `[file,] offset, length[, stride, count]...`; `-` reads stdin
    #[arg(long, value_name = "FILE")]
    selection: Option<PathBuf>,
    /// The file or directory to create, or `-` to stream the packed bytes to stdout in order
    #[arg(long, short, value_name = "PATH", required_unless_present = "dry_run")]
    pub output: Option<PathBuf>,
    /// Replace an existing output, a directory with all files in it, and the state of another request
    #[arg(long)]
    overwrite: bool,
    /// Bring an unmodified output of any version of this dataset to this one, and transfer only what differs
    #[arg(long, conflicts_with_all = ["overwrite", "allow_partial"])]
    update: bool,
    /// Print one JSON object per line: events, then a summary. A stream prints them on stderr
    #[arg(long)]
    pub json: bool,
    /// Keep relaying to other workers for this long after the output has appeared
    #[arg(long, value_name = "DURATION", default_value = "0", value_parser = parse_duration)]
    pub linger: Duration,
    #[command(flatten)]
    pub batch: BatchArguments,
    #[command(flatten)]
    stream: StreamArguments,
    #[command(flatten)]
    peer: PeerArguments,
    /// Accept no inbound connection, and relay nothing [env: CEP_NO_RELAY]
    #[arg(long)]
    no_relay: bool,
    /// Drop the output from the page cache as it becomes durable, as for one that exceeds the memory
    /// [env: CEP_UNCACHED]
    #[arg(long)]
    uncached: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Batch job options")]
pub struct BatchArguments {
    /// The job of this request. Jobs get equal shares, and the requests of one finish together
    /// [env: CEP_JOB] [default: the Slurm job array or job]
    #[arg(long, value_name = "NAME")]
    job: Option<String>,
    /// Wait until the version is sealed and the cluster answers, instead of failing
    #[arg(long)]
    pub wait_for_version: bool,
    /// Save the state and exit with 4 if the output is not complete after this time
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub timeout: Option<Duration>,
    /// Save the state and exit with 4 after this long without a byte
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_duration)]
    pub stall_timeout: Duration,
    /// Report unavailable ranges, but wait this long for their holders before exiting with 3
    #[arg(long, value_name = "DURATION", default_value = "0", value_parser = parse_duration)]
    wait_for_holders: Duration,
    /// Only report the size of the request and the ranges without a live holder
    #[arg(long)]
    pub dry_run: bool,
    /// If ranges are unavailable, write the others and their index; the status is still 3
    #[arg(long)]
    allow_partial: bool,
    /// Write OUTPUT.index.json, which maps a packed output back to files and offsets
    #[arg(long)]
    index: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Options of --output -")]
struct StreamArguments {
    /// The memory for bytes that are not yet written, or are still relayed [default: 256MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    window: Option<u64>,
    /// Leave out this many bytes at the start of the stream, for example up to a checkpoint
    #[arg(long, value_name = "SIZE", value_parser = parse_size, conflicts_with = "dry_run")]
    skip_bytes: Option<u64>,
}

impl Arguments {
    /// Returns whether the output is stdout.
    pub fn is_stream(&self) -> bool {
        self.output
            .as_ref()
            .is_some_and(|path| path.as_os_str() == "-")
    }

    /// Fails if an option does not apply to the kind of output.
    pub fn check_output_options(&self) -> Result<()> {
        let file_options = [
            ("--overwrite", self.overwrite),
            ("--update", self.update),
            ("--allow-partial", self.batch.allow_partial),
            ("--index", self.batch.index),
            ("COMMAND", !self.command.is_empty()),
        ];
        let stream_options = [
            ("--window", self.stream.window.is_some()),
            ("--skip-bytes", self.stream.skip_bytes.is_some()),
        ];
        let (options, problem): (&[_], _) = if self.is_stream() {
            (
                &file_options,
                "needs a file, and `--output -` writes to stdout",
            )
        } else {
            (&stream_options, "applies only to `--output -`")
        };
        match options.iter().find(|(_, is_set)| *is_set) {
            Some((name, _)) => Err(build_invalid_error(format_args!("{name} {problem}"))),
            None => Ok(()),
        }
    }

    /// Returns the requested bytes and the titles of the selection file, after reading that.
    pub async fn load_query(&self) -> Result<(Query, Vec<String>)> {
        let cep_layout::SelectionFile {
            mut patterns,
            titles,
        } = match self.selection.clone() {
            // Reading stdin can block, and signals must still be handled.
            Some(path) => {
                cep_transport::run_on_thread("selection", move || read_selection_file(&path))
                    .await??
            }
            None => Default::default(),
        };
        let ranges = self.ranges.iter().cloned();
        patterns.extend(ranges.map(|pattern| NamedPattern {
            file: None,
            pattern,
        }));
        let query = Query {
            version: self.url.version.clone(),
            paths: self.url.list_paths(&self.files)?,
            patterns,
        };
        Ok((query, titles))
    }

    /// Returns the network options, after reading the environment.
    pub fn resolve_peer_options(&self) -> Result<PeerOptions> {
        let mut options = self.peer.resolve_job_options(self.batch.job.clone())?;
        options.no_relay |= self.no_relay;
        options.is_output_uncached |= self.uncached;
        options.wait_limits = WaitLimits {
            stall_timeout: self.batch.stall_timeout,
            wait_for_holders: self.batch.wait_for_holders,
        };
        Ok(options)
    }

    /// Returns the destination that `--output path` means.
    pub fn build_destination(&self, path: PathBuf) -> Destination {
        if self.is_stream() {
            let defaults = StreamOptions::default();
            Destination::Stream(StreamOptions {
                window_bytes: self.stream.window.unwrap_or(defaults.window_bytes),
                skip_bytes: self.stream.skip_bytes.unwrap_or(defaults.skip_bytes),
            })
        } else {
            Destination::Path {
                path,
                overwrite: self.overwrite,
                update: self.update,
                allow_partial: self.batch.allow_partial,
                has_index: self.batch.index,
            }
        }
    }
}
