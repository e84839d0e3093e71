//! `cep node`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use cep_node::{CacheOptions, NodeOptions, ScrubOptions};
use clap::builder::BoolishValueParser;

use crate::arguments::{
    ConfigArguments, OptionalSize, PeerArguments, parse_duration, parse_optional_size,
};

const DEFAULT_CACHE_MEMORY_BYTES: u64 = 256 << 20;

/// Run a holder in the foreground: serve the files that are published on this host
#[derive(clap::Args)]
pub struct Arguments {
    /// Directory for the node's identity and the hashes of its files
    #[arg(long = "data", value_name = "DIR")]
    data_directory: PathBuf,
    /// The node's name in `cep status` [default: HOST:DIRECTORY]
    #[arg(long)]
    name: Option<String>,
    /// Count a file as lost while one read of it has lasted this long, and fail a publication or a
    /// seal whose disk operations make no progress for this long
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_duration)]
    disk_timeout: Duration,
    /// Count copies in memory, such as on tmpfs, as if a reboot kept them
    #[arg(long, env = "CEP_TRUST_VOLATILE_STORAGE", value_parser = BoolishValueParser::new())]
    trust_volatile_storage: bool,
    /// Hash all stored bytes once in this time, to find damage that no reader has met; 0 turns that off
    #[arg(long, value_name = "DURATION", default_value = "30days", value_parser = parse_duration)]
    scrub_interval: Duration,
    /// The most that this scrub reads per second, even if it then takes longer
    #[arg(long, value_name = "RATE", default_value = "50MB", value_parser = parse_scrub_limit)]
    scrub_limit: u64,
    /// Disk space for other nodes' hot data; 0 turns the cache off [default: a tenth of the free
    /// space, at most 64GiB]
    #[arg(long, value_name = "SIZE", env = "CEP_CACHE_SIZE", value_parser = parse_optional_size)]
    cache_size: Option<OptionalSize>,
    /// Directory for the cache, which several nodes may share [default: cache in the --data directory]
    #[arg(long, value_name = "DIR")]
    cache_directory: Option<PathBuf>,
    /// Memory for the most recently served part of the cache [default: 256MiB]
    #[arg(long, value_name = "SIZE", env = "CEP_CACHE_MEMORY", value_parser = parse_optional_size)]
    cache_memory: Option<OptionalSize>,
    #[command(flatten)]
    peer: PeerArguments,
}

fn parse_scrub_limit(text: &str) -> Result<u64> {
    (parse_optional_size(text)?.filter(|&rate| rate > 0))
        .context("it must exceed 0; --scrub-interval 0 turns the scrub off")
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let peer = arguments.peer.resolve_server_options()?;
    let options = NodeOptions {
        data_directory: arguments.data_directory,
        name: arguments.name,
        disk_timeout: arguments.disk_timeout,
        trusts_volatile_storage: arguments.trust_volatile_storage,
        cache: CacheOptions {
            directory: arguments.cache_directory,
            disk_bytes: arguments.cache_size.flatten(),
            memory_bytes: arguments
                .cache_memory
                .flatten()
                .unwrap_or(DEFAULT_CACHE_MEMORY_BYTES),
        },
        scrub: (!arguments.scrub_interval.is_zero()).then_some(ScrubOptions {
            interval: arguments.scrub_interval,
            max_bytes_per_s: arguments.scrub_limit,
        }),
        peer,
        peer_settings: arguments.peer.get_settings(),
    };
    Ok(cep_node::run(&config.load()?, options).await?)
}
