//! openraft's network interface, on top of [`PeerClient`].

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use cep_core::recovery::LogHistory;
use cep_messages::raft::ReplicaId;
use openraft::{
    EmptyNode, RaftNetworkFactory,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::{Backoff, RPCOption, v2::RaftNetworkV2},
    raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse},
    type_config::alias::SnapshotOf,
};

use super::{PeerClient, Request, Response, RpcError, RpcRefusal};
use crate::raft::{
    context::ReplicaContext,
    storage::SnapshotData,
    types::{TypeConfig, Vote, decode_term, estimate_entry_bytes},
};

/// The timeout of a small request. It is far above the heartbeat interval, because a response
/// waits for the receiver's fsync.
const RPC_TIMEOUT: Duration = Duration::from_secs(3);
/// A heartbeat is repeated after this many times the duration of the previous one, or after its `soft_ttl`.
const HEDGE_DELAY_FACTOR: u32 = 3;
/// The limit of that delay. The second attempt must end within the leader's lease.
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// A vote is not repeated, so its timeout must exceed the slowest fsync that permits an election.
const VOTE_TIMEOUT: Duration = Duration::from_secs(15);
/// The constant delay after a failed request, so that a restarted replica catches up at once.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The timeout of a large request assumes that the receiver stores it at least at this rate.
const MIN_BYTES_PER_SECOND: u64 = 256 << 10;
const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;

pub(in crate::raft) struct NetworkFactory(pub Arc<ReplicaContext>);

impl RaftNetworkFactory<TypeConfig> for NetworkFactory {
    type Network = Network;

    async fn new_client(&mut self, target: ReplicaId, _node: &EmptyNode) -> Network {
        Network {
            context: self.0.clone(),
            target,
            heartbeat_duration: Duration::ZERO,
        }
    }
}

pub(in crate::raft) struct Network {
    context: Arc<ReplicaContext>,
    target: ReplicaId,
    /// The duration of the last request without entries.
    heartbeat_duration: Duration,
}

impl Network {
    fn get_client(&self) -> &PeerClient {
        &self.context.peers[&self.target]
    }

    /// Asks for a vote only if the recovery rule lets this replica vote for itself.
    async fn request_vote(
        &self,
        request: VoteRequest<TypeConfig>,
        wrap: fn(VoteRequest<TypeConfig>, LogHistory) -> Request,
    ) -> Result<VoteResponse<TypeConfig>, RpcError> {
        self.context.check_vote(&request)?;
        let request = wrap(request, self.context.storage.get_history());
        match self.get_client().call(&request, VOTE_TIMEOUT).await? {
            Response::Vote(response) => Ok(response),
            _ => Err(RpcError::UnexpectedResponse),
        }
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        snapshot: SnapshotOf<TypeConfig, SnapshotData>,
    ) -> Result<Vote, RpcError> {
        let mut connection = self.get_client().connect().await?;
        let data = Arc::new(snapshot.snapshot);
        let mut offset = 0;
        loop {
            let data = data.clone();
            let read_chunk = move || data.read_chunk(offset, SNAPSHOT_CHUNK_BYTES);
            let Ok(Ok(chunk)) = tokio::task::spawn_blocking(read_chunk).await else {
                return Err(RpcRefusal::UnusableSnapshot.into());
            };
            if chunk.is_empty() {
                break;
            }
            offset += chunk.len();
            let timeout = get_timeout(chunk.len() as u64);
            connection
                .call(&Request::SnapshotChunk(chunk), timeout)
                .await?;
        }
        let timeout = get_timeout(offset as u64);
        match connection
            .call(&Request::InstallSnapshot(vote), timeout)
            .await?
        {
            Response::Snapshot(vote) => Ok(vote),
            _ => Err(RpcError::UnexpectedResponse),
        }
    }
}

fn get_timeout(byte_count: u64) -> Duration {
    RPC_TIMEOUT + Duration::from_secs(byte_count / MIN_BYTES_PER_SECOND)
}

/// Every failure counts as unreachable, after which openraft backs off before it retries.
impl From<RpcError> for RPCError<TypeConfig> {
    fn from(error: RpcError) -> Self {
        Self::Unreachable(Unreachable::new(&error))
    }
}

impl RaftNetworkV2<TypeConfig> for Network {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        option: RPCOption,
    ) -> Result<AppendResult<TypeConfig>, RPCError<TypeConfig>> {
        self.context.check_disk().map_err(RpcError::from)?;
        let timeout = get_timeout(request.entries.iter().map(estimate_entry_bytes).sum());
        let (client, started_at) = (&self.context.peers[&self.target], Instant::now());
        let has_entries = !request.entries.is_empty();
        if !has_entries && client.delivery.lock().suspends_heartbeats(started_at) {
            let refusal = RpcRefusal::from_failure("its entries do not reach the follower");
            return Err(RpcError::from(refusal).into());
        }
        let request = Request::Append(request);
        let result = if has_entries {
            client.call(&request, timeout).await
        } else {
            // openraft sends no heartbeat until this one returns, so it asks for a timeout of `soft_ttl`.
            // That is less than many round trips, so the request is repeated instead of abandoned.
            let delay = (self.heartbeat_duration * HEDGE_DELAY_FACTOR)
                .min(MAX_HEDGE_DELAY)
                .max(option.soft_ttl());
            let result = client.call_hedged(&request, delay, timeout).await;
            self.heartbeat_duration = started_at.elapsed();
            result
        };
        match result {
            Ok(_) => client
                .delivery
                .lock()
                .record_response(Instant::now(), has_entries),
            Err(RpcError::Timeout(_)) if has_entries => {
                client.delivery.lock().record_timeout(Instant::now())
            }
            Err(_) => {}
        }
        match result? {
            Response::Append(response) => Ok(response.into_result()),
            _ => Err(RpcError::UnexpectedResponse.into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _option: RPCOption,
    ) -> Result<VoteResponse<TypeConfig>, RPCError<TypeConfig>> {
        let _pending = self.get_client().pending_votes.read().await;
        Ok(self.request_vote(request, Request::Vote).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _option: RPCOption,
    ) -> Result<VoteResponse<TypeConfig>, RPCError<TypeConfig>> {
        // Another term would void the vote that this peer is still syncing.
        let is_voting = self.get_client().pending_votes.try_write().is_err();
        if is_voting
            || self.context.storage.log.is_election_pending()
            || self.context.is_leader_awaited()
        {
            return Ok(VoteResponse::new(decode_term(0), None, false));
        }
        Ok(self.request_vote(request, Request::PreVote).await?)
    }

    fn backoff(&self) -> Option<Backoff> {
        Some(Backoff::new(std::iter::repeat(RETRY_DELAY)))
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<TypeConfig, SnapshotData>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        let result = tokio::select! {
            result = self.send_snapshot(vote, snapshot) => result,
            closed = cancel => return Err(closed.into()),
        };
        if matches!(result, Err(RpcError::Refused(RpcRefusal::UnusableSnapshot))) {
            self.context.snapshot_request.notify_one();
        }
        Ok(SnapshotResponse::new(result.map_err(RPCError::from)?))
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use cep_messages::raft::{LogPosition, ProbeReply};

    use super::*;
    use crate::raft::open_replica;

    /// openraft's documentation says that an unreachable peer grants a pre-vote, and its source does not.
    /// Otherwise a partitioned replica would raise its term, and depose the leader when it returns.
    #[tokio::test]
    async fn unreachable_peer_grants_no_pre_vote() {
        let directory = tempfile::tempdir().unwrap();
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let node = open_replica(directory.path(), &listeners, 0, 0).await;
        let (context, [_, peer_listener]) = (&node.replica.context, listeners);
        let position = context.storage.log.get_position();
        context.recovery.send_modify(|recovery| {
            let reply = ProbeReply {
                probe: recovery.get_probe().unwrap(),
                incarnation: 1,
                position,
                committed: Some(LogPosition::default()),
            };
            recovery.handle_reply(1, reply);
        });
        peer_listener.set_nonblocking(true).unwrap();
        let peer_listener = tokio::net::TcpListener::from_std(peer_listener).unwrap();

        let _raft = node.replica.start_raft(position).await.unwrap();

        // Each pre-vote opens a connection, which closes before the handshake.
        for _ in 0..3 {
            let accept = tokio::time::timeout(VOTE_TIMEOUT, peer_listener.accept());
            drop(accept.await.unwrap().unwrap());
        }
        assert_eq!(context.storage.log.get_position(), position);
    }
}
