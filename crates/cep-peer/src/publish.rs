//! Publication of files on the host of a running node.
//!
//! This process hashes the files and leaves the result in the node's data directory. The leader,
//! which checks the publisher role, then has the node adopt it.

use std::path::PathBuf;
use std::time::Duration;

use cep_layout::{NamedPattern, NodeId, VersionName};
use cep_messages::catalog::{CatalogCall, CatalogReply, PublishRequest};
use cep_messages::publication::PublicationId;
use cep_store::holder::{HolderError, NodeDirectory, PublicationSource, StagedPublication};
use tokio::time::{Instant, sleep};

use crate::{Error, ErrorKind, SchedulerClient};

/// How long a publication waits for a node that is just starting.
const NODE_START_TIMEOUT: Duration = Duration::from_secs(5);
const NODE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What to publish, and where.
#[derive(Clone, Debug)]
pub struct PublishOptions {
    pub name: VersionName,
    /// A file, or a directory whose content is published.
    pub path: PathBuf,
    /// The data directory of the node that will serve the files.
    pub node_directory: PathBuf,
    /// See [`PublicationSource`] for this and the following fields.
    pub file_name: Option<String>,
    pub offset: Option<u64>,
    pub file_size: Option<u64>,
    pub selection: Option<Vec<NamedPattern>>,
}

/// What a publication has added.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublishSummary {
    pub file_count: u64,
    pub byte_count: u64,
    /// Whether the version was sealed already, so that the bytes were compared with it.
    pub is_replica: bool,
}

/// Publishes files in place, and returns when their bytes and hashes are durable.
pub async fn publish(
    client: &SchedulerClient,
    options: PublishOptions,
) -> Result<PublishSummary, Error> {
    let PublishOptions {
        name,
        path,
        node_directory,
        file_name,
        offset,
        file_size,
        selection,
    } = options;
    let source = PublicationSource {
        path,
        file_name,
        offset,
        file_size,
        selection,
    };
    let directory = NodeDirectory::new(node_directory);
    let node = wait_for_node(&directory).await?;
    let publication = PublicationId(rand::random());
    let stage = move || StagedPublication::create(&directory, publication, &source);
    let staged = tokio::task::spawn_blocking(stage)
        .await
        .map_err(Error::other)??;
    let request = PublishRequest {
        name,
        node,
        publication,
        source: staged.description.clone(),
    };
    let reply = client.call_catalog(CatalogCall::Publish(request)).await?;
    Ok(PublishSummary {
        file_count: staged.file_count,
        byte_count: staged.byte_count,
        is_replica: matches!(reply, CatalogReply::Sealed(_)),
    })
}

/// Returns the ID of the node that runs in `directory`.
async fn wait_for_node(directory: &NodeDirectory) -> Result<NodeId, Error> {
    let deadline = Instant::now() + NODE_START_TIMEOUT;
    loop {
        let identity = directory.read_identity()?;
        let root = directory.root();
        match identity {
            Some(identity) if directory.is_node_running() => return Ok(identity.node),
            _ if Instant::now() < deadline => sleep(NODE_POLL_INTERVAL).await,
            Some(_) => {
                return Err(Error::retry(format_args!(
                    "the node of data directory {root:?} is not running; start it with `cep node`"
                )));
            }
            None => {
                return Err(Error::invalid(format_args!(
                    "{root:?} is not the data directory of a node; start one with `cep node --data`"
                )));
            }
        }
    }
}

impl From<HolderError> for Error {
    fn from(error: HolderError) -> Self {
        let kind = if error.is_invalid_input() {
            ErrorKind::Invalid
        } else {
            ErrorKind::Other
        };
        Self::new(kind, error)
    }
}
