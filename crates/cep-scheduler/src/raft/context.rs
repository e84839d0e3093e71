//! The state of a replica that exists before openraft starts, and that its network layer uses.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use cep_core::recovery::{LogHistory, Recovery};
use cep_messages::raft::{Incarnation, ReplicaId, ReplicaPosition};
use cep_transport::{Endpoint, SchedulerAddress};
use openraft::raft::VoteRequest;
use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock, watch};

use super::pre_votes::PreVoteGrant;
use super::{
    contact::ContactHistory,
    epoch::EpochTracker,
    network::{PeerClient, RpcRefusal},
    storage::Storage,
    types::{TypeConfig, encode_term, get_log_position},
};

pub(super) struct ReplicaContext {
    pub id: ReplicaId,
    pub incarnation: Incarnation,
    /// This replica's name and configured address.
    pub own_address: SchedulerAddress,
    pub endpoint: Endpoint,
    pub storage: Arc<Storage>,
    pub peers: BTreeMap<ReplicaId, PeerClient>,
    pub recovery: watch::Sender<Recovery>,
    pub epochs: Arc<EpochTracker>,
    /// The peers whose latest reply to a probe had a history that diverges from this replica's.
    pub diverged_peers: Mutex<BTreeMap<ReplicaId, LogHistory>>,
    pub contacts: Mutex<ContactHistory>,
    /// Each vote request of a peer holds it for reading until the vote is durable.
    pub syncing_votes: RwLock<()>,
    pub pre_vote_grant: Mutex<PreVoteGrant>,
    /// Signals that the current snapshot is unusable and must be rebuilt.
    pub snapshot_request: Notify,
    /// The address of the status page, if there is one.
    pub http_address: OnceLock<SocketAddr>,
}

impl ReplicaContext {
    /// `replicas` is sorted by name, and this replica is the one at index `id`.
    pub fn new(
        id: ReplicaId,
        replicas: &[SchedulerAddress],
        endpoint: &Endpoint,
        storage: Storage,
    ) -> Self {
        let own_address = replicas[id as usize].clone();
        let storage = Arc::new(storage);
        let others = || ((0..).zip(replicas)).filter(|&(peer, _)| peer != id);
        let (incarnation, epoch) = (rand::random(), storage.log.get_epoch_record().epoch);
        let peer_ids = others().map(|(peer, _)| peer).collect();
        let recovery = watch::Sender::new(Recovery::new(incarnation, epoch, peer_ids));
        let epochs = Arc::new(EpochTracker::new(id, recovery.clone(), storage.log.clone()));
        let create_client = |target: &SchedulerAddress| {
            PeerClient::new(
                endpoint.clone(),
                storage.clone(),
                epochs.clone(),
                own_address.clone(),
                target.clone(),
            )
        };
        let peers = others()
            .map(|(peer, target)| (peer, create_client(target)))
            .collect();
        Self {
            id,
            incarnation,
            own_address,
            endpoint: endpoint.clone(),
            storage,
            peers,
            diverged_peers: Mutex::default(),
            recovery,
            epochs,
            contacts: Mutex::new(ContactHistory::new(Instant::now())),
            syncing_votes: RwLock::default(),
            pre_vote_grant: Mutex::default(),
            snapshot_request: Notify::new(),
            http_address: OnceLock::new(),
        }
    }

    pub fn get_name(&self, id: ReplicaId) -> Option<String> {
        let names = &self.storage.identity.owner().replica_names;
        names.get(id as usize).cloned()
    }

    pub fn get_address(&self, id: ReplicaId) -> String {
        let peer = self.peers.get(&id);
        peer.map_or_else(|| self.own_address.address.clone(), PeerClient::get_address)
    }

    /// Returns the address of this replica's successor, if it has been replaced.
    pub fn find_successor(&self) -> Option<String> {
        let known = self.storage.get_known_metadata();
        let has_bound = self.recovery.borrow().get_bound().is_some();
        known.find_successor(&self.own_address).or_else(|| {
            let moves = self.storage.reported_moves.lock();
            moves
                .find_conflicting_successor(&known, &self.own_address)
                .filter(|_| !has_bound)
        })
    }

    /// Returns the ID of the other replica called `name`.
    pub fn find_peer(&self, name: &str) -> Result<ReplicaId, RpcRefusal> {
        let mut peers = self.peers.keys().copied();
        let peer = peers.find(|&peer| self.get_name(peer).as_deref() == Some(name));
        let own_name = &self.own_address.name;
        peer.ok_or_else(|| RpcRefusal::Invalid(format!("{name:?} is not a peer of {own_name:?}")))
    }

    /// Returns whether the last leader may be merely slow, and not stopped.
    pub fn is_leader_awaited(&self) -> bool {
        let leader = self.contacts.lock().find_awaited_leader(Instant::now());
        let client = leader.and_then(|leader| self.peers.get(&leader));
        client.is_some_and(|client| !client.is_stopped())
    }

    /// Applies the recovery rule to a vote request from another replica or from this one.
    pub fn check_vote(&self, request: &VoteRequest<TypeConfig>) -> Result<(), RpcRefusal> {
        let candidate = ReplicaPosition {
            term: encode_term(&request.vote.leader_id),
            last_log: get_log_position(request.last_log_id.as_ref()),
        };
        let is_allowed = self.recovery.borrow().allows_vote(candidate);
        is_allowed.then_some(()).ok_or(RpcRefusal::Recovering)
    }

    /// Like [`Self::check_vote`], for another replica whose log has `history`.
    pub fn check_candidate(
        &self,
        request: &VoteRequest<TypeConfig>,
        history: &LogHistory,
    ) -> Result<(), RpcRefusal> {
        if history.diverges_from(&self.storage.get_history()) {
            return Err(RpcRefusal::Diverged);
        }
        self.check_vote(request)
    }

    /// Refuses to send or accept entries and heartbeats while the disk is blocked. Followers then
    /// elect another leader, and a leader notices that it cannot commit.
    pub fn check_disk(&self) -> Result<(), RpcRefusal> {
        if self.storage.is_disk_blocked() {
            return Err(RpcRefusal::from_failure("its disk is blocked"));
        }
        Ok(())
    }
}
