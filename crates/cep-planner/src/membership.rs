//! Adds and removes versions, holders and receivers.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Manifest, NodeId, PeerId, Placement, Selection, VersionId};
use cep_messages::dispatch::Holdings;

use crate::peer::{Holder, Peer, PeerKey};
use crate::planner::Planner;
use crate::request::Request;
use crate::uplink::Uplink;
use crate::version::Version;

impl Planner {
    /// Adds a sealed version, or replaces the placement of a known one.
    pub fn set_version(
        &mut self,
        id: VersionId,
        manifest: Arc<Manifest>,
        placement: Arc<Placement>,
    ) {
        match self.versions.get_mut(&id) {
            Some(version) if Arc::ptr_eq(&version.placement, &placement) => {}
            Some(version) => version.set_placement(placement),
            None => self.versions.insert(id, Version::new(manifest, placement)),
        }
    }

    /// Removes a version and its receivers.
    pub fn remove_version(&mut self, id: VersionId) {
        self.stop_stages(|stage| stage.version == id);
        let receivers = self
            .requests
            .iter()
            .filter(|(_, request)| request.version == id);
        for key in receivers.map(|(key, _)| key).collect::<Vec<_>>() {
            self.remove_key(key);
        }
        self.active_versions.retain(|&active| active != id);
        self.versions.remove(&id);
    }

    /// Adds a holder in place of any earlier session of `peer` or `node`. It serves nothing until
    /// [`handle_holdings`](Self::handle_holdings).
    pub fn add_holder(&mut self, now: Duration, peer: PeerId, node: NodeId, address: SocketAddr) {
        if let Some(&previous) = self.nodes.get(&node) {
            self.remove_key(previous);
        }
        let key = self.insert_peer(now, peer, Some(address));
        self.peers[key].node = Some(node);
        self.uplinks[key].is_holder = true;
        self.holders.insert(key, Holder::default());
        self.nodes.insert(node, key);
    }

    /// Replaces what a holder serves of one version.
    pub fn handle_holdings(&mut self, now: Duration, peer: PeerId, holdings: &Holdings) {
        self.set_time(now);
        if let Some(key) = self.find_holder(peer)
            && let Some(node) = self.peers[key].node
            && let Some(version) = self.versions.get_mut(&holdings.version)
        {
            version.set_share(node, key, holdings);
            self.queue_holder(key);
        }
    }

    /// Adds a worker in place of any earlier session of `peer`. Nothing is assigned to or from it
    /// before its first snapshot. Without an `address` it relays nothing.
    pub fn add_worker(
        &mut self,
        now: Duration,
        peer: PeerId,
        address: Option<SocketAddr>,
        version: VersionId,
        selection: Arc<Selection>,
    ) {
        if self.versions.get(&version).is_none() {
            return;
        }
        let key = self.insert_peer(now, peer, address);
        let request = Request::new(version, selection, address.is_some());
        self.requests.insert(key, request);
        if let Some(address) = address {
            self.hosts.entry(address.ip()).or_default().push(key);
        }
    }

    /// Adds the receiver of a stage on `holder`, which an earlier leader may have started.
    pub fn add_stager(
        &mut self,
        now: Duration,
        peer: PeerId,
        holder: PeerId,
        stage_id: u64,
        version: VersionId,
        selection: Arc<Selection>,
    ) {
        let Some(holder_key) = self.find_holder(holder) else {
            return;
        };
        if self.versions.get(&version).is_none() || self.find_holder(peer).is_some() {
            return;
        }
        let key = self.insert_peer(now, peer, self.peers[holder_key].address);
        self.uplinks[key].owner = holder_key;
        let mut request = Request::new(version, selection, true);
        request.is_stage = true;
        self.requests.insert(key, request);
        self.attach_stage(holder_key, stage_id, key);
    }

    /// Removes a peer, and finds new sources for the assignments that it was serving.
    pub fn remove_peer(&mut self, now: Duration, peer: PeerId) {
        self.set_time(now);
        if let Some(&key) = self.keys.get(&peer) {
            self.remove_key(key);
        }
    }

    pub(crate) fn find_holder(&self, peer: PeerId) -> Option<PeerKey> {
        let key = *self.keys.get(&peer)?;
        self.holders.contains_key(key).then_some(key)
    }

    fn insert_peer(&mut self, now: Duration, id: PeerId, address: Option<SocketAddr>) -> PeerKey {
        self.remove_peer(now, id);
        let key = self.peers.insert(Peer::new(id, address));
        self.uplinks.insert(key, Uplink::new(key));
        self.keys.insert(id, key);
        key
    }

    pub(crate) fn remove_key(&mut self, key: PeerKey) {
        if self.holders.contains_key(key) {
            self.discard_stages(key);
            for version in self.versions.values_mut() {
                version.remove_share(key);
            }
            self.holders.remove(key);
        }
        if self.requests.contains_key(key) {
            self.remove_assignments(key, |_| true);
            self.remove_entries(key);
            self.requests.remove(key);
            self.waiting_receivers.remove(key);
        }
        let Some(mut peer) = self.peers.remove(key) else {
            return;
        };
        self.uplinks.remove(key);
        self.keys.remove(&peer.id);
        if let Some(node) = peer.node {
            self.nodes.remove(&node);
        }
        if let Some(host) = peer.address.map(|address| address.ip())
            && let Some(workers) = self.hosts.get_mut(&host)
        {
            workers.retain(|&worker| worker != key);
            if workers.is_empty() {
                self.hosts.remove(&host);
            }
        }
        peer.receivers.sort_unstable();
        peer.receivers.dedup();
        self.orphan_queue.extend(peer.receivers);
    }
}
