//! Adds and removes versions, holders and receivers.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Location, Manifest, NodeId, PeerId, Placement, Selection, VersionId};
use cep_messages::dispatch::Holdings;
use cep_messages::share::Share;

use super::Planner;
use crate::index::{Request, Role};
use crate::network::HOST_PREFIX;
use crate::peers::{Peer, PeerKey};
use crate::version::Version;

impl Planner {
    /// Adds a sealed version, or replaces the placement of a known one. Its manifest may have grown, if
    /// it is that of a chain. The holders of the new segments must then be announced again.
    pub fn set_version(
        &mut self,
        id: VersionId,
        manifest: Arc<Manifest>,
        placement: Arc<Placement>,
    ) {
        if let Some(version) = self.state.versions.get_mut(&id) {
            if manifest.segment_count() > version.layout.manifest.segment_count() {
                version.extend_manifest(manifest);
                self.state.index.add_version(id, &version.layout);
            }
            if version.storage.set_placement(placement) {
                version.first_copies = Default::default();
            }
        } else {
            let version = Version::new(manifest, placement);
            self.state.index.add_version(id, &version.layout);
            self.state.versions.insert(id, version);
        }
    }

    /// Removes a version and its receivers.
    pub fn remove_version(&mut self, id: VersionId) {
        // A stage uses the links of its host, so it is removed first.
        for key in (self.stages).stop(&mut self.state, |stage| stage.version == id) {
            if self.state.peers.contains(key) {
                self.remove_key(key);
            }
        }
        let receivers = self
            .state
            .index
            .iter()
            .filter(|(_, request)| request.version == id);
        for key in receivers.map(|(key, _)| key).collect::<Vec<_>>() {
            self.remove_key(key);
        }
        self.state.active_versions.retain(|&active| active != id);
        self.state.versions.remove(&id);
        self.state.index.remove_version(id);
    }

    /// Adds a node that may attach later. Congestion can delay that, while workers pull from it directly.
    pub fn expect_node(&mut self, now: Duration, node: NodeId, address: SocketAddr) {
        let state = &mut self.state;
        (state.gates).add_node(now.as_secs_f64(), (node, address), &state.settings);
    }

    /// Adds a holder in place of any earlier session of `peer` or `node`. It serves nothing until
    /// [`handle_holdings`](Self::handle_holdings).
    pub fn add_holder(&mut self, now: Duration, peer: PeerId, node: NodeId, address: SocketAddr) {
        if let Some(previous) = self.state.peers.find_node(node) {
            self.remove_key(previous);
        }
        self.insert_peer(
            now,
            Peer {
                id: peer,
                address: Some(address),
                node: Some(node),
            },
            None,
            None,
        );
    }

    /// Replaces what a holder serves of one version.
    pub fn handle_holdings(&mut self, now: Duration, peer: PeerId, holdings: &Holdings) {
        self.state.now = now.as_secs_f64();
        if let Some((key, node)) = self.state.peers.find_holder(peer)
            && let Some(version) = self.state.versions.get_mut(&holdings.version)
        {
            version
                .storage
                .set_share(&version.layout, node, key, holdings);
            self.dispatcher.queue_holder(self.state.now, key);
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
        share: Share,
    ) {
        if self.state.versions.contains_key(&version) {
            let request = Request::new(
                version,
                selection,
                if address.is_some() {
                    Role::Relay
                } else {
                    Role::Leaf
                },
                share,
            );
            self.insert_peer(
                now,
                Peer {
                    id: peer,
                    address,
                    node: None,
                },
                Some(request),
                None,
            );
        }
    }

    /// Adds the receiver of a stage on the node or worker `holder`, which an earlier leader may have started.
    pub fn add_stager(
        &mut self,
        now: Duration,
        peer: PeerId,
        (holder, stage_id): (PeerId, u64),
        version: VersionId,
        selection: Arc<Selection>,
        share: Share,
    ) {
        let peers = &self.state.peers;
        let Some(holder) = peers.find_key(holder) else {
            return;
        };
        if self.state.versions.contains_key(&version) && peers.find_holder(peer).is_none() {
            let share = self.state.index.get(holder).map_or(share, |it| it.share);
            let peer = Peer {
                id: peer,
                address: peers.get(holder).and_then(|holder| holder.address),
                node: None,
            };
            let key = self.insert_peer(
                now,
                peer,
                Some(Request::new(version, selection, Role::Stage, share)),
                Some(holder),
            );
            if let Some(previous) = self.stages.attach(&self.state, key, stage_id) {
                self.remove_key(previous);
            }
        }
    }

    /// Sets the location of a holder and its stages, or of a worker. The peers with its IP address
    /// form a further location inside it.
    pub fn set_location(&mut self, peer: PeerId, location: &Location) {
        let state = &mut self.state;
        if let Some(key) = state.peers.find_key(peer) {
            let address = state
                .peers
                .get(key)
                .and_then(|peer| peer.address)
                .filter(|_| state.settings.host_affinity);

            let host = address.map(|address| format!("{HOST_PREFIX}{}", address.ip()));
            state.network.set_location(
                state.now,
                key,
                location.iter_labels().map(String::from).chain(host),
            );
        }
    }

    /// Sets the name of the credential of a worker. The slots of a throttled node rotate between those.
    pub fn set_credential(&mut self, peer: PeerId, credential: &str) {
        if let Some(key) = self.find_receiver(peer) {
            self.state.gates.set_credential(key, credential);
        }
    }

    /// Removes a peer, and finds new sources for the assignments that it was serving.
    pub fn remove_peer(&mut self, now: Duration, peer: PeerId) {
        self.state.now = now.as_secs_f64();
        if let Some(key) = self.state.peers.find_key(peer) {
            self.remove_key(key);
        }
    }

    pub(super) fn insert_peer(
        &mut self,
        now: Duration,
        peer: Peer,
        request: Option<Request>,
        holder: Option<PeerKey>,
    ) -> PeerKey {
        self.remove_peer(now, peer.id);
        let key = self.state.add_peer(peer, request, holder);
        self.dispatcher.add_peer(key);
        if holder.is_none() {
            self.set_location(peer.id, &Location::default());
        }
        key
    }

    fn remove_key(&mut self, key: PeerKey) {
        if self.state.index.get(key).is_none() {
            let caches = Vec::from_iter(self.state.caches.iter_caches(key));
            caches.into_iter().for_each(|cache| self.remove_key(cache));
        }
        let stages = self.stages.remove_host(key);
        for key in stages.iter().filter_map(|stage| stage.peer).chain([key]) {
            self.dispatcher.remove_peer(&mut self.state, key);
            self.held_bytes.remove(key);
        }
    }
}
