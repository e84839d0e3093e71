//! The state that the connections of a server share, and the choice of the source of a pull.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use cep_layout::{NodeId, PeerId, RangeSet, SegmentId, VersionId, VersionName};
use cep_messages::absence_filter::AbsenceFilter;
use cep_messages::cache::is_cache_peer;
use cep_messages::pull::{Absence, Absences, FromSource, ProbeReply};
use cep_transport::{Endpoint, KnownGrants};
use parking_lot::Mutex;

use crate::contention::Contention;
use crate::disk::DiskSource;
use crate::lease::LeaseRenewal;
use crate::memory::ServerMemory;
use crate::origin::{CacheOrigin, RelayOrigin};
use crate::send_queue::SendQueue;

/// Changes the revision of a node's absence list while that has the datasets which wait for a leader.
const UNCONFIRMED_REVISION_FLAG: u32 = 1 << 31;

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

    /// Returns a name in the dataset whose bytes `source` has under the `version` of a pull.
    pub(crate) fn find_version_name(
        &self,
        source: Option<PeerId>,
        version: VersionId,
    ) -> Option<VersionName> {
        match self.find_origin(source) {
            Origin::Holder(disk) => disk.get_store().find_version_name(version),
            Origin::Cache(cache) => cache.find_version_name(version),
            Origin::Relay(relay) => {
                let relayed = relay.get_store().layout().version();
                (relayed.id == version).then(|| relayed.name.clone())
            }
            Origin::None => None,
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
        filter: &AbsenceFilter,
        reads_all: bool,
    ) -> FromSource {
        let absences = match self.is_addressed(node) {
            true => self.list_absences(version, reads_all).await,
            false => None,
        };
        absences.map_or_else(
            || FromSource::ProbeReply(self.get_probe_reply()),
            |absences| FromSource::Absences(filter.select_entries(&absences)),
        )
    }

    /// Returns what the holder does not serve of `version` to a receiver, whose role `reads_all` or not.
    pub(crate) async fn list_absences(
        &self,
        version: VersionId,
        reads_all: bool,
    ) -> Option<Absences> {
        let (_, disk) = self.holder.get()?;
        let mut absences = disk.absences.list_absences(version).await;
        let name = disk.get_store().find_version_name(version);
        let grants = self.endpoint.grants().get_known().clone();
        if !reads_all && name.is_some_and(|name| !grants.covers_dataset(name.get_dataset())) {
            let all_segments = RangeSet::from(0..u64::from(SegmentId::MAX));
            absences.segments = [(Absence::Unready, all_segments)].into();
            absences.leaves.clear();
        }
        absences.revision = adjust_revision(absences.revision, &grants);
        Some(absences)
    }

    pub(crate) fn get_absence_revision(&self) -> Option<u32> {
        let revision = self.holder.get()?.1.absences.get_revision();
        adjust_revision(revision, &self.endpoint.grants().get_known())
    }

    /// Returns the reply to a probe or a ping.
    pub(crate) fn get_probe_reply(&self) -> ProbeReply {
        ProbeReply {
            node: self.holder.get().map(|&(node, _)| node),
            absence_revision: self.get_absence_revision(),
        }
    }
}

fn adjust_revision(revision: Option<u32>, grants: &KnownGrants) -> Option<u32> {
    match grants.covers_all_datasets() {
        true => revision,
        false => Some(revision.unwrap_or_default() ^ UNCONFIRMED_REVISION_FLAG),
    }
}
