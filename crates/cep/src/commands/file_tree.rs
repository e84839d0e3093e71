//! The options that `cep mount` and `cep gateway` share.

use anyhow::Result;
use cep_layout::parse_size;
use cep_peer::Client;
use cep_vfs::Namespace;

use crate::arguments::ConfigArguments;

#[derive(clap::Args)]
pub struct FileTreeArguments {
    /// Memory for file data, half as a cache and half for read-ahead; at least 128MiB
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = parse_size)]
    memory: u64,
}

impl FileTreeArguments {
    /// Connects to the cluster, with the peer options of the environment.
    pub async fn connect(&self, config: &ConfigArguments) -> Result<Namespace> {
        let client = Client::new(config.load()?)?;
        Ok(Namespace::connect(client, self.memory).await?)
    }
}
