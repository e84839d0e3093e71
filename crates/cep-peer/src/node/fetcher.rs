//! Pulls single blocks from other holders, to verify a replica of only a part of a segment.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::{NodeId, VersionId};
use cep_messages::catalog::RecordPage;
use cep_messages::pull::{BlockRequest, FromSource, Pull, ToSource};
use cep_transport::{Connection, Endpoint, Error};
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::source::connect_source;
use crate::transfer::Holders;

/// A holder that takes longer than this for one block is not asked again.
const PULL_TIMEOUT: Duration = Duration::from_secs(20);

/// A blocking client of the holders of one version.
pub(super) struct BlockFetcher {
    endpoint: Endpoint,
    runtime: Handle,
    version: VersionId,
    /// The holders that have not failed.
    addresses: BTreeMap<NodeId, SocketAddr>,
    /// The connection of the last pull.
    connection: Option<(NodeId, Connection)>,
}

impl BlockFetcher {
    /// Must be called within a runtime, which then drives the connections.
    pub fn new(endpoint: Endpoint, records: &RecordPage) -> Self {
        Self {
            endpoint,
            runtime: Handle::current(),
            version: records.version.id,
            addresses: Holders(records.holders.clone()).iter_addresses().collect(),
            connection: None,
        }
    }

    /// Returns the unverified payload with which `holder` answers `block`, if it answers.
    pub fn fetch_block(&mut self, holder: NodeId, block: &BlockRequest) -> Option<Vec<u8>> {
        let address = *self.addresses.get(&holder)?;

        let runtime = self.runtime.clone();
        let pull = self.pull_block(holder, address, block);
        match runtime.block_on(async { timeout(PULL_TIMEOUT, pull).await }) {
            Ok(Ok(payload)) => return Some(payload),
            Ok(Err(error)) => tracing::warn!("cannot pull from holder {address}: {error}"),
            Err(_) => tracing::warn!("holder {address} has sent no block within {PULL_TIMEOUT:?}"),
        }
        self.addresses.remove(&holder);
        None
    }

    async fn pull_block(
        &mut self,
        holder: NodeId,
        address: SocketAddr,
        block: &BlockRequest,
    ) -> Result<Vec<u8>, Error> {
        let mut connection = match self.connection.take() {
            Some((previous_holder, connection)) if previous_holder == holder => connection,
            _ => connect_source(&self.endpoint, address).await?,
        };
        let pull = Pull {
            id: 0,
            version: self.version,
            source: None,
            rank: None,
            priority: 0,
            is_optional: false,
            is_referable: false,
            blocks: vec![block.clone()],
            read_ahead: 0..0,
        };
        connection.writer.send(&ToSource::Pull(pull)).await?;
        loop {
            let frame = connection.reader.read_with_payload().await?;
            if let (FromSource::Blocks { .. }, payload) = frame {
                self.connection = Some((holder, connection));
                return Ok(payload.into());
            }
        }
    }
}
