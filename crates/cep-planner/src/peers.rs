//! The identities and addresses of the attached holders, workers and stages.

use std::net::SocketAddr;

use cep_layout::{NodeId, PeerId};
use cep_messages::dispatch::Source;
use rustc_hash::FxHashMap;
use slotmap::SlotMap;

slotmap::new_key_type! {
    /// A peer's index in the planner's tables. The key of a removed peer matches nothing.
    pub struct PeerKey;
}

#[derive(Clone, Copy, Debug)]
pub struct Peer {
    pub id: PeerId,
    /// `None` if the peer accepts no connections.
    pub address: Option<SocketAddr>,
    /// Set for a holder.
    pub node: Option<NodeId>,
}

#[derive(Debug, Default)]
pub struct Peers {
    peers: SlotMap<PeerKey, Peer>,
    keys: FxHashMap<PeerId, PeerKey>,
    holders: FxHashMap<NodeId, PeerKey>,
}

impl Peers {
    /// Adds a peer whose ID and node are not in use.
    pub fn insert(&mut self, peer: Peer) -> PeerKey {
        let key = self.peers.insert(peer);
        self.keys.insert(peer.id, key);
        self.holders.extend(peer.node.map(|node| (node, key)));
        key
    }

    pub fn remove(&mut self, key: PeerKey) -> Option<Peer> {
        let peer = self.peers.remove(key)?;
        self.keys.remove(&peer.id);
        if let Some(node) = peer.node {
            self.holders.remove(&node);
        }
        Some(peer)
    }

    pub fn get(&self, key: PeerKey) -> Option<&Peer> {
        self.peers.get(key)
    }

    pub fn contains(&self, key: PeerKey) -> bool {
        self.peers.contains_key(key)
    }

    pub fn find_key(&self, id: PeerId) -> Option<PeerKey> {
        self.keys.get(&id).copied()
    }

    pub fn find_holder(&self, id: PeerId) -> Option<(PeerKey, NodeId)> {
        let key = self.find_key(id)?;
        Some((key, self.peers[key].node?))
    }

    pub fn find_node(&self, node: NodeId) -> Option<PeerKey> {
        self.holders.get(&node).copied()
    }

    pub fn list_holders(&self) -> Vec<PeerKey> {
        self.holders.values().copied().collect()
    }

    pub fn get_source(&self, key: PeerKey) -> Option<Source> {
        let peer = self.get(key)?;
        Some(Source {
            peer: peer.id,
            address: peer.address?,
            node: peer.node,
        })
    }
}
