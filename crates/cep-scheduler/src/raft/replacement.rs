//! Moves of a replica to another address.
//!
//! A move takes effect by a commit. The exception is a rebuild, in which no leader can exist before
//! an empty replica has returned to a former address. That needs the consent of all other replicas,
//! none of which may have recovered, and the first leader commits it before it serves.

use std::{convert::Infallible, time::Duration};

use cep_transport::SchedulerAddress;
use futures_util::future::join_all;

use super::{
    context::ReplicaContext,
    metadata::{ClusterMetadata, MetadataChange},
    network::{Refusal, Request, RpcError},
    replica::Replica,
};
use crate::Error;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Includes a peer's attempt to connect to the successor.
const RETURN_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the local metadata with a move of `replica` from `old_address`.
pub(super) fn plan_move(
    context: &ReplicaContext,
    replica: SchedulerAddress,
    old_address: String,
) -> ClusterMetadata {
    let mut metadata = context.storage.identity.get_metadata();
    metadata.apply(MetadataChange::MoveReplica {
        name: replica.name,
        old_address,
        new_address: replica.address,
    });
    metadata
}

/// Returns once this replica has learned that another has taken over its name for good.
pub(super) async fn wait_for_replacement(context: &ReplicaContext) -> Error {
    loop {
        if context.find_successor().is_some()
            && !request_return(context).await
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

/// Asks all peers to accept this replica at its former address. Returns false if that is refused.
async fn request_return(context: &ReplicaContext) -> bool {
    if context.storage.identity.get_metadata().cluster_id.is_some() {
        return false;
    }
    for is_unanimous in [false, true] {
        let request = Request::ReturnToAddress { is_unanimous };
        let peers = context.peers.values();
        let results = join_all(peers.map(|peer| peer.call(&request, RETURN_TIMEOUT))).await;
        if (results.iter()).any(|result| matches!(result, Err(RpcError::Refused(_)))) {
            return false;
        }
        if results.iter().any(Result::is_err) {
            return true;
        }
    }
    record_return(context, &context.own_address).await;
    true
}

/// Answers [`Request::ReturnToAddress`] of `sender`.
pub(super) async fn handle_return(
    context: &ReplicaContext,
    sender: &SchedulerAddress,
    is_unanimous: bool,
) -> Result<(), Refusal> {
    let identity = &context.storage.identity;
    let is_replaced = || identity.get_metadata().find_successor(sender).is_some();
    let client = &context.peers[&context.find_peer(&sender.name)?];
    let is_rebuild = is_replaced()
        && client.target() == sender
        && client.connect().await.is_err()
        && context.recovery.borrow().get_bound().is_none();
    if !is_rebuild && is_replaced() {
        return Err(Refusal::Invalid(format!(
            "replica {sender} has been replaced"
        )));
    }
    if is_unanimous {
        record_return(context, sender).await;
    }
    Ok(())
}

async fn record_return(context: &ReplicaContext, replica: &SchedulerAddress) {
    let identity = &context.storage.identity;
    if let Some(successor) = identity.get_metadata().find_successor(replica) {
        tracing::warn!(%replica, "a replica returns to its configured address");
        identity
            .learn_addresses(plan_move(context, replica.clone(), successor))
            .await;
    }
}

/// Makes the log the only source of addresses while this replica is up to date. That discards the
/// moves which a restore has undone.
pub(super) async fn follow_committed_addresses(replica: &Replica) -> Infallible {
    let (context, storage) = (&replica.context, &replica.context.storage);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let leadership = replica.leadership.borrow().clone();
        let is_current = leadership.leader.is_some()
            && context.recovery.borrow().get_probe().is_none()
            && storage
                .state_machine
                .read(|state| state.history.has_marker(leadership.term));
        storage.identity.set_current(is_current);
        let applied = storage.state_machine.read(|state| state.metadata.clone());
        if is_current && applied != storage.identity.get_metadata() {
            let storage = storage.clone();
            let update = move || {
                let get_applied = || storage.state_machine.read(|state| state.metadata.clone());
                storage
                    .identity
                    .update_metadata(|metadata| *metadata = get_applied())
            };
            // The next iteration repeats a failed write.
            let _ = tokio::task::spawn_blocking(update).await;
        }
    }
}
