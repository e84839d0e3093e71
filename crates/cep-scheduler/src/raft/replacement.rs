//! Moves of a replica to another address.
//!
//! A move has two log entries. The first retires the old address. The second assigns the new one, and
//! is proposed only after a majority without that replica has stored the first. So the old machine
//! is in no quorum once the new one can be in any.
//!
//! The exception is a rebuild, in which no leader can exist before a replica has returned to a former
//! address. That needs the approval of all other replicas, none of which may have recovered, and the
//! first leader commits it before it serves. The returning replica obtains no recovery bound until a
//! majority without it has stored the return.

use std::time::Duration;

use cep_messages::raft::Probe;
use cep_transport::SchedulerAddress;
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};

use super::context::ReplicaContext;
use super::metadata::{ClusterMetadata, MetadataChange, UNASSIGNED_ADDRESS};
use super::moves::{check_return, is_return_unstored, may_request_return};
use super::network::{Request, Response, RpcError, RpcRefusal};
use super::storage::Raft;
use super::types::LogCommand;
use crate::Error;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Includes a peer's attempt to connect to the successor.
const RETURN_TIMEOUT: Duration = Duration::from_secs(30);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Commits the move of `replica` from `old_address`, which may be [`UNASSIGNED_ADDRESS`].
pub(super) async fn commit_move(
    context: &ReplicaContext,
    raft: &Raft,
    known: &ClusterMetadata,
    replica: &SchedulerAddress,
    old_address: &str,
) -> Result<(), RpcRefusal> {
    let retired = known.plan_move(&replica.name, old_address, UNASSIGNED_ADDRESS);
    let assigned = retired.plan_move(&replica.name, UNASSIGNED_ADDRESS, &replica.address);
    for metadata in [retired, assigned] {
        let change = MetadataChange::MergeAddresses(metadata.clone());
        let result = raft.client_write(LogCommand::ClusterMetadata(change)).await;
        result.map_err(|_| RpcRefusal::NotLeader)?;
        confirm_move(context, &replica.name, &metadata).await?;
    }
    Ok(())
}

/// Waits until a majority has stored the moves of replica `name` in `expected`. A follower learns of a
/// commit after the leader, and the replaced machine must be refused also without the leader.
pub(super) async fn confirm_move(
    context: &ReplicaContext,
    name: &str,
    expected: &ClusterMetadata,
) -> Result<(), RpcRefusal> {
    if !(context.storage.get_known_metadata()).contains_moves_of(name, expected) {
        return Err(RpcRefusal::Invalid(format!(
            "a concurrent command has moved replica {name:?} to another address"
        )));
    }
    let request = &Request::Probe(Probe {
        epoch: context.epochs.get_epoch(),
        incarnation: context.incarnation,
        round: 0,
        requests_commit: false,
    });
    let confirmations = FuturesUnordered::new();
    for peer in context.peers.values() {
        confirmations.push(async move {
            while !matches!(peer.call(request, CONFIRMATION_TIMEOUT).await,
                Ok(Response::Probe(_, stored, _)) if stored.contains_moves_of(name, expected))
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
    }
    let majority = confirmations
        .take(context.peers.len().div_ceil(2))
        .collect::<()>();
    let result = tokio::time::timeout(CONFIRMATION_TIMEOUT, majority).await;
    result.map_err(|_| RpcRefusal::NotLeader)
}

/// Returns once this replica has learned that another has taken over its name for good.
pub(super) async fn wait_for_replacement(context: &ReplicaContext) -> Error {
    loop {
        if context.find_successor().is_some()
            && !request_return(context).await
            && is_replacement_certain(context).await
            && let Some(successor_address) = context.find_successor()
        {
            let replica = context.own_address.clone();
            return Error::Replaced {
                replica,
                successor_address,
            };
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns whether no further peer can show that a restore has undone this replica's replacement.
///
/// A replica with a bound has the history of a leader, or those of all peers.
async fn is_replacement_certain(context: &ReplicaContext) -> bool {
    if context.recovery.borrow().get_bound().is_some() {
        return true;
    }
    let results = call_peers(context, &Request::CheckReplacement, CONFIRMATION_TIMEOUT).await;
    results.iter().any(is_final_refusal) || results.iter().all(Result::is_ok)
}

/// Asks all peers to accept this replica at its former address. Returns false if that is refused.
/// This replica learns the result from their reports.
async fn request_return(context: &ReplicaContext) -> bool {
    let (storage, own_address) = (&context.storage, &context.own_address);
    if context.recovery.borrow().get_bound().is_some()
        || !may_request_return(&storage.identity.get_metadata(), own_address)
    {
        return false;
    }
    let address_count = storage
        .get_known_metadata()
        .count_addresses(&own_address.name);
    for is_unanimous in [false, true] {
        let request = Request::ReturnToAddress {
            address_count,
            is_unanimous,
        };
        let results = call_peers(context, &request, RETURN_TIMEOUT).await;
        if results.iter().any(is_final_refusal) {
            return false;
        }
        if results.iter().any(Result::is_err) {
            return true;
        }
    }
    true
}

fn is_final_refusal(result: &Result<Response, RpcError>) -> bool {
    matches!(result, Err(RpcError::Refused(RpcRefusal::Invalid(_))))
}

/// Sends `request` to every peer. One that does not answer at its latest address may be returning too.
async fn call_peers(
    context: &ReplicaContext,
    request: &Request,
    timeout: Duration,
) -> Vec<Result<Response, RpcError>> {
    let calls = context.peers.values().map(|peer| async move {
        match peer.call(request, timeout).await {
            result @ (Ok(_) | Err(RpcError::Refused(_))) => result,
            error => (peer.call_former_address(request, timeout).await).unwrap_or(error),
        }
    });
    join_all(Vec::from_iter(calls)).await
}

/// Answers [`Request::ReturnToAddress`] of `sender`.
pub(super) async fn handle_return(
    context: &ReplicaContext,
    sender: &SchedulerAddress,
    address_count: usize,
    is_unanimous: bool,
) -> Result<(), RpcRefusal> {
    let storage = &context.storage;
    let client = &context.peers[&context.find_peer(&sender.name)?];
    let is_rebuild = storage
        .get_known_metadata()
        .find_successor(sender)
        .is_some()
        && client.target() == sender
        && client.connect().await.is_err()
        && context.recovery.borrow().get_bound().is_none();
    let known = storage.get_known_metadata();
    check_return(&known, sender, address_count, is_rebuild)?;
    if is_unanimous {
        record_return(context, known, sender).await?;
    }
    Ok(())
}

/// Stores the return of `sender` to its configured address, if only another peer has done so. `sender`
/// stops requesting a return at the first report of it, and then waits for a majority of them.
pub(super) async fn store_reported_return(
    context: &ReplicaContext,
    sender: &SchedulerAddress,
) -> Result<(), RpcRefusal> {
    let known = context.storage.get_known_metadata();
    if is_return_unstored(&known, &context.storage.identity.get_metadata(), sender)
        && context.peers.values().any(|peer| peer.target() == sender)
    {
        record_return(context, known, sender).await?;
    }
    Ok(())
}

async fn record_return(
    context: &ReplicaContext,
    known: ClusterMetadata,
    replica: &SchedulerAddress,
) -> Result<(), RpcRefusal> {
    tracing::warn!(%replica, "a replica returns to its configured address");
    let (identity, replica) = (context.storage.identity.clone(), replica.clone());
    let update = move || identity.update_metadata(|stored| stored.record_return(&known, &replica));
    let result = tokio::task::spawn_blocking(update).await;
    result
        .map_err(RpcRefusal::from_failure)?
        .map_err(RpcRefusal::from_failure)
}
