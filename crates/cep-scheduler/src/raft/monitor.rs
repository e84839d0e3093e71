//! Background tasks of a running replica: leadership, identifiers, replacement and snapshots.

use std::{
    convert::Infallible,
    time::{Duration, Instant},
};

use cep_core::recovery::TermMarker;
use cep_messages::session::Leadership;
use cep_transport::get_unix_milliseconds;
use openraft::{Instant as _, RaftMetrics, async_runtime::WatchReceiver};

use super::contact::Contact;
use super::context::ReplicaContext;
use super::metadata::{MetadataChange, UNASSIGNED_ADDRESS};
use super::replica::Replica;
use super::storage::{Raft, Storage};
use super::types::{LogCommand, TypeConfig, encode_term};
use crate::Error;

/// A leader without a quorum's response for this long stops serving, and a follower without a
/// message from the leader stops naming it. It exceeds the lease, so that a slow fsync does not
/// end every session. It grows with the tolerance of [`super::contact`].
const CONTACT_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Updates the replica's watch channels from openraft's metrics, until openraft stops.
pub(super) async fn publish_changes(replica: &Replica, raft: &Raft) -> Error {
    let mut receiver = raft.metrics();
    loop {
        let metrics = receiver.borrow_watched().clone();
        if let Err(error) = &metrics.running_state {
            return Error::from_raft(error);
        }
        let applied_index = metrics.last_applied.map_or(0, |log_id| log_id.index);
        replica
            .applied_index
            .send_if_modified(|current| std::mem::replace(current, applied_index) != applied_index);
        let has_contact = poll_contact(&replica.context, &metrics);
        let leadership = derive_leadership(replica, &metrics, has_contact);
        if *replica.leadership.borrow() != leadership {
            let Leadership {
                term,
                leader,
                is_serving,
                ..
            } = &leadership;
            tracing::info!(term, leader, is_serving, "leadership changed");
            let get_role = |leadership: &Leadership| (leadership.term, leadership.is_serving);
            if get_role(&replica.leadership.borrow()) != get_role(&leadership) {
                *replica.role_changed_at.lock() = std::time::Instant::now();
            }
            replica.leadership.send_replace(leadership);
        }
        if let Ok(Err(_)) = tokio::time::timeout(POLL_INTERVAL, receiver.changed()).await {
            let cause = receiver.borrow_watched().running_state.clone().err();
            return Error::from_raft(cause.unwrap_or(openraft::errors::Fatal::Panicked));
        }
    }
}

/// Returns whether the state machine has applied an entry of the current term.
pub(super) fn has_applied_current_term(metrics: &RaftMetrics<TypeConfig>) -> bool {
    metrics.vote.committed
        && metrics
            .last_applied
            .is_some_and(|log_id| log_id.leader_id == metrics.vote.leader_id)
}

fn get_last_contact(metrics: &RaftMetrics<TypeConfig>) -> Option<Contact> {
    let time = if metrics.state.is_leader() {
        metrics.last_quorum_acked
    } else {
        metrics.last_leader_contact
    };
    Some(Contact {
        term: encode_term(&metrics.vote.leader_id),
        leader: metrics.current_leader?,
        time: Instant::now() - time?.elapsed(),
    })
}

/// Records the last contact, and returns whether it is recent enough.
fn poll_contact(context: &ReplicaContext, metrics: &RaftMetrics<TypeConfig>) -> bool {
    let (contact, mut contacts) = (get_last_contact(metrics), context.contacts.lock());
    let now = Instant::now();
    contacts.record_poll(now, contact);
    let timeout = CONTACT_TIMEOUT.max(contacts.get_tolerance(now));
    context.peers.is_empty() || contact.is_some_and(|contact| now < contact.time + timeout)
}

fn derive_leadership(
    replica: &Replica,
    metrics: &RaftMetrics<TypeConfig>,
    has_contact: bool,
) -> Leadership {
    let context = &replica.context;
    let term = encode_term(&metrics.vote.leader_id);
    let epoch = context.epochs.get_epoch();
    // Peers adopt the epoch of an announced leader, so a majority must have elected it in that epoch.
    let has_contact = has_contact && term >= epoch.get_first_term();
    // Only proposals wait until the marker is committed.
    let is_serving = metrics.state.is_leader()
        && has_contact
        && context.check_disk().is_ok()
        && context.storage.log.get_marked_term() == term;
    let leader = metrics.current_leader.filter(|&leader| {
        if leader == context.id {
            is_serving
        } else {
            has_contact
        }
    });
    Leadership {
        epoch,
        term,
        is_serving,
        leader: leader.and_then(|leader| context.get_name(leader)),
        addresses: (context.peers.keys().chain([&context.id]))
            .filter_map(|&id| Some((context.get_name(id)?, context.get_address(id))))
            .filter(|(_, address)| address != UNASSIGNED_ADDRESS)
            .collect(),
    }
}

/// Commits the marker of each term that this replica leads, after any cluster ID and moves that the
/// log lacks.
pub(super) async fn commit_identifiers(replica: &Replica, raft: &Raft) -> Infallible {
    let storage = &replica.context.storage;
    let mut applied_index = replica.applied_index.subscribe();
    loop {
        let leading_term = get_leading_term(&raft.metrics().borrow_watched());
        if let Some(term) = leading_term
            && term != storage.state_machine.get_marked_term()
        {
            // A failed proposal is repeated by the next iteration or the next leader.
            let _ = raft.client_write(create_identifier(storage, term)).await;
        }
        let _ = tokio::time::timeout(POLL_INTERVAL, applied_index.changed()).await;
    }
}

/// Returns the term that this replica leads, once it has applied an entry of it.
fn get_leading_term(metrics: &RaftMetrics<TypeConfig>) -> Option<u64> {
    (metrics.state.is_leader() && has_applied_current_term(metrics))
        .then(|| encode_term(&metrics.vote.leader_id))
}

fn create_identifier(storage: &Storage, term: u64) -> LogCommand {
    let state_machine = &storage.state_machine;
    if state_machine.read(|state| state.metadata.cluster_id.is_none()) {
        let known_id = storage.identity.get_metadata().cluster_id;
        let change = MetadataChange::SetClusterId(known_id.unwrap_or_else(rand::random));
        return LogCommand::ClusterMetadata(change);
    }
    let applied = state_machine.read(|state| state.metadata.clone());
    let mut merged = applied.clone();
    merged.extend_addresses(&storage.get_known_metadata());
    if merged != applied {
        return LogCommand::ClusterMetadata(MetadataChange::MergeAddresses(merged));
    }
    LogCommand::TermMarker(TermMarker {
        term,
        nonce: rand::random(),
        time: get_unix_milliseconds(),
    })
}

/// Commits the names of the replicas' credentials, so that no later leader revokes that of a stopped one.
pub(super) async fn commit_credential_names(replica: &Replica, raft: &Raft) -> Infallible {
    let context = &replica.context;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let peers = (context.peers.iter())
            .filter_map(|(&id, peer)| Some((id, peer.get_credential_name()?)));
        let names =
            Vec::from_iter(peers.chain([(context.id, context.endpoint.identity().name.clone())]));
        for (id, name) in names {
            let state_machine = &context.storage.state_machine;
            if replica.can_append()
                && state_machine.read(|state| state.credential_names.get(&id) != Some(&name))
            {
                let _ = raft
                    .client_write(LogCommand::CredentialName(id, name))
                    .await;
            }
        }
    }
}

/// Triggers a snapshot when the log has grown enough or the current one is unusable.
pub(super) async fn schedule_snapshots(
    replica: &Replica,
    raft: &Raft,
    threshold_bytes: u64,
) -> Infallible {
    let context = &replica.context;
    loop {
        let request = tokio::time::timeout(POLL_INTERVAL, context.snapshot_request.notified());
        if request.await.is_ok()
            || context
                .storage
                .state_machine
                .is_snapshot_due(threshold_bytes)
        {
            // The trigger fails only if openraft has stopped, which `publish_changes` reports.
            let _ = raft.trigger().snapshot().await;
        }
    }
}
