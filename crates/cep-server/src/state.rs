//! The state that the connections of a server share, and the choice of the source of a pull.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use cep_layout::{NodeId, PeerId, VersionId};
use cep_messages::cache::is_cache_peer;
use cep_messages::pull::{FromSource, ProbeReply};
use cep_transport::Endpoint;
use parking_lot::Mutex;

use crate::contention::Contention;
use crate::disk::DiskSource;
use crate::lease::LeaseRenewal;
use crate::memory::ServerMemory;
use crate::origin::{CacheOrigin, RelayOrigin};
use crate::send_queue::SendQueue;

pub(crate) struct ServerState {
    pub(crate) endpoint: Endpoint,
    pub(crate) holder: OnceLock<(NodeId, DiskSource)>,
    pub(crate) cache: OnceLock<Arc<dyn CacheOrigin>>,
    /// The stages of a holder by peer ID, or the only receiver of a worker under no ID.
    pub(crate) relays: Mutex<HashMap<Option<PeerId>, Arc<dyn RelayOrigin>>>,
    pub(crate) send_queue: SendQueue,
    pub(crate) contention: Contention,
    pub(crate) memory: ServerMemory,
    pub(crate) lease_renewal: LeaseRenewal,
}

/// Where the blocks of a pull come from.
pub(crate) enum Origin<'a> {
    Holder(&'a DiskSource),
    Cache(&'a Arc<dyn CacheOrigin>),
    Relay(Arc<dyn RelayOrigin>),
    None,
}

impl ServerState {
    pub(crate) fn find_origin(&self, source: Option<PeerId>) -> Origin<'_> {
        if source.is_some_and(is_cache_peer) {
            return self.cache.get().map_or(Origin::None, Origin::Cache);
        }
        let relays = self.relays.lock();
        match (relays.get(&source).or(relays.get(&None)), self.holder.get()) {
            (Some(relay), _) => Origin::Relay(relay.clone()),
            (None, Some((_, holder))) => Origin::Holder(holder),
            (None, None) => Origin::None,
        }
    }

    /// Returns whether a request that names `node`, or no node, is meant for this process.
    pub(crate) fn is_addressed(&self, node: Option<NodeId>) -> bool {
        node.is_none() || node == self.holder.get().map(|&(own, _)| own)
    }

    /// Returns the reply to [`ToSource::ListHoldings`](cep_messages::pull::ToSource::ListHoldings).
    pub(crate) async fn list_holdings(
        &self,
        version: VersionId,
        node: Option<NodeId>,
    ) -> FromSource {
        match self.holder.get().filter(|_| self.is_addressed(node)) {
            Some((_, disk)) => FromSource::Absences(disk.absences.list_absences(version).await),
            None => FromSource::ProbeReply(self.get_probe_reply()),
        }
    }

    pub(crate) fn get_absence_revision(&self) -> Option<u32> {
        self.holder.get()?.1.absences.get_revision()
    }

    /// Returns the reply to a probe or a ping.
    pub(crate) fn get_probe_reply(&self) -> ProbeReply {
        ProbeReply {
            node: self.holder.get().map(|&(node, _)| node),
            absence_revision: self.get_absence_revision(),
        }
    }
}
