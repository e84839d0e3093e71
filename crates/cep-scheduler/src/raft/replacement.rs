//! Moves of a replica to another address.
//!
//! A move takes effect by a commit. The exception is a rebuild, in which no leader can exist before
//! a replica has returned to a former address. That needs the consent of all other replicas,
//! none of which may have recovered, and the first leader commits it before it serves.

use std::time::Duration;

use cep_messages::raft::Probe;
use cep_transport::SchedulerAddress;
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};

use super::{
    context::ReplicaContext,
    metadata::{ClusterMetadata, MetadataChange},
    moves::{check_return, may_request_return},
    network::{Refusal, Request, Response, RpcError},
};
use crate::Error;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Includes a peer's attempt to connect to the successor.
const RETURN_TIMEOUT: Duration = Duration::from_secs(30);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the local metadata with a move of `replica` from `old_address`.
pub(super) fn plan_move(
    context: &ReplicaContext,
    replica: SchedulerAddress,
    old_address: String,
) -> ClusterMetadata {
    let mut metadata = context.storage.get_known_metadata();
    metadata.apply(MetadataChange::MoveReplica {
        name: replica.name,
        old_address,
        new_address: replica.address,
    });
    metadata
}

/// Waits until a majority has stored the move to `replacement`. A follower learns of a commit after
/// the leader, and the replaced machine must be refused also after the loss of the leader's disk.
pub(super) async fn confirm_move(
    context: &ReplicaContext,
    replacement: &str,
) -> Result<(), Refusal> {
    let address_count = context
        .storage
        .get_known_metadata()
        .count_addresses(replacement);
    let request = &Request::Probe(Probe {
        incarnation: context.incarnation,
        round: 0,
        requests_commit: false,
    });
    let confirmations = FuturesUnordered::new();
    for peer in context.peers.values() {
        confirmations.push(async move {
            while !matches!(peer.call(request, CONFIRMATION_TIMEOUT).await,
                Ok(Response::Probe(_, stored, _)) if stored.count_addresses(replacement) >= address_count)
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
    }
    let majority = confirmations
        .take(context.peers.len().div_ceil(2))
        .collect::<()>();
    let result = tokio::time::timeout(CONFIRMATION_TIMEOUT, majority).await;
    result.map_err(|_| Refusal::NotLeader)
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
    matches!(result, Err(RpcError::Refused(Refusal::Invalid(_))))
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
) -> Result<(), Refusal> {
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

async fn record_return(
    context: &ReplicaContext,
    known: ClusterMetadata,
    replica: &SchedulerAddress,
) -> Result<(), Refusal> {
    tracing::warn!(%replica, "a replica returns to its configured address");
    let (identity, replica) = (context.storage.identity.clone(), replica.clone());
    let update = move || identity.update_metadata(|stored| stored.record_return(&known, &replica));
    let result = tokio::task::spawn_blocking(update).await;
    result
        .map_err(Refusal::from_failure)?
        .map_err(Refusal::from_failure)
}
