//! Drives the recovery rule: probes every other replica until this one has caught up.

use std::{collections::BTreeMap, convert::Infallible, io, time::Duration};

use cep_core::recovery::LogHistory;
use cep_messages::raft::{Probe, ProbeReply, ReplicaId};
use futures_util::future::{try_join, try_join_all};
use tokio::sync::Mutex;

use super::context::ReplicaContext;
use super::network::{PeerClient, Request, Response, RpcError};

/// The interval between probes of one replica while there is no bound.
const RECOVERY_PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// The interval between probes while the log is behind the bound.
pub(super) const CATCH_UP_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Exceeds the interval between the replies of a running peer.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct ProbeResult {
    pub(super) history: LogHistory,
    /// Whether the peer has committed an entry as the leader of that history.
    pub(super) has_commit: bool,
    /// `None` if one of the two replicas is at a former address.
    reply: Option<ProbeReply>,
}

/// Returns when the durable local log has reached the recovery bound, or cannot be written.
pub(super) async fn probe_until_caught_up(context: &ReplicaContext) -> io::Result<()> {
    // Its lock also keeps a reply from yielding a bound while another replaces the log.
    let histories = Mutex::default();
    let peers = context.peers.iter();
    let probes = peers.map(|(&peer, client)| probe_peer(context, peer, client, &histories));
    tokio::select! {
        result = try_join(try_join_all(probes), track_local_log(context)) => result.map(drop),
        never = expire_reports(context) => match never {},
    }
}

/// Forgets the moves that only stopped machines have reported, if they retire a running one.
///
/// A replica with a bound keeps them, since it could otherwise vote for both machines of one name.
async fn expire_reports(context: &ReplicaContext) -> Infallible {
    loop {
        tokio::time::sleep(REPORT_TIMEOUT).await;
        context.recovery.send_modify(|recovery| {
            if recovery.get_bound().is_none()
                && context
                    .storage
                    .reported_moves
                    .lock()
                    .drop_stale_reports(&context.own_address)
            {
                recovery.discard_replies();
            }
        });
    }
}

/// Adopts the revocations of one peer, which this replica may have missed or forgotten.
pub(super) async fn fetch_revocations(context: &ReplicaContext, client: &PeerClient) {
    loop {
        let result = client.call(&Request::GetRevocations, PROBE_TIMEOUT).await;
        if let Ok(Response::Revocations(revocations)) = result {
            return context.endpoint.add_revocations(&revocations);
        }
        tokio::time::sleep(CATCH_UP_PROBE_INTERVAL).await;
    }
}

/// Sends `probe` to one peer.
///
/// Diverged replicas can disagree on each other's addresses, so it also compares the histories with
/// a peer at a former address, and with one that refuses this replica as replaced.
pub(super) async fn send_probe(client: &PeerClient, probe: Probe) -> Option<ProbeResult> {
    let request = Request::Probe(probe);
    let (history, committed, reply) = match client.call(&request, PROBE_TIMEOUT).await {
        Ok(Response::Probe(reply, _, history)) => (history, reply.committed, Some(reply)),
        result => match client.call_former_address(&request, PROBE_TIMEOUT).await {
            Some(Ok(Response::Probe(reply, _, history))) => (history, reply.committed, None),
            _ if matches!(result, Err(RpcError::Refused(_))) => {
                (client.exchange_hello().await.ok()?.1, None, None)
            }
            _ => return None,
        },
    };
    Some(ProbeResult {
        history,
        has_commit: committed.is_some(),
        reply,
    })
}

async fn track_local_log(context: &ReplicaContext) -> io::Result<()> {
    while get_probe(context).is_some() {
        tokio::time::sleep(RECOVERY_PROBE_INTERVAL).await;
        // Until there is a bound, the log may still be replaced.
        if context.recovery.borrow().get_bound().is_some() {
            let last_log = context.storage.log.get_position().last_log;
            context.storage.log.wait_until_durable().await?;
            context
                .recovery
                .send_modify(|recovery| recovery.handle_local_log(last_log));
        }
    }
    Ok(())
}

async fn probe_peer(
    context: &ReplicaContext,
    peer: ReplicaId,
    client: &PeerClient,
    histories: &Mutex<BTreeMap<ReplicaId, LogHistory>>,
) -> io::Result<()> {
    while let Some(probe) = get_probe(context) {
        if let Some(result) = send_probe(client, probe).await {
            let mut histories = histories.lock().await;
            // A leader of an earlier epoch must not make this replica replace its log.
            if probe.epoch == context.epochs.get_epoch() {
                handle_reply(context, peer, result, &mut histories).await?;
            }
        } else {
            context.diverged_peers.lock().remove(&peer);
        }
        wait_for_next_probe(context, probe).await;
    }
    Ok(())
}

/// Counts `reply` only if its `history` agrees with the local one. Replicas whose logs have diverged
/// therefore wait for each other, until one side is known to be obsolete or the operator empties it.
async fn handle_reply(
    context: &ReplicaContext,
    peer: ReplicaId,
    result: ProbeResult,
    peer_histories: &mut BTreeMap<ReplicaId, LogHistory>,
) -> io::Result<()> {
    let ProbeResult {
        history,
        has_commit,
        reply,
    } = result;
    if reply.is_some() {
        peer_histories.insert(peer, history.clone());
    }
    let own_history = context.storage.get_history();
    if !history.diverges_from(&own_history) {
        context.diverged_peers.lock().remove(&peer);
        let Some(reply) = reply else {
            return Ok(());
        };
        let stored = context.storage.identity.get_metadata();
        context.recovery.send_modify(|recovery| {
            let (own_address, replica_count) = (&context.own_address, context.peers.len() + 1);
            let is_unconfirmed = (context.storage.reported_moves.lock()).is_return_unconfirmed(
                &stored,
                own_address,
                recovery,
                replica_count,
            );
            // An empty or old log agrees with both of two diverged peers, and must not elect either.
            let has_diverged_peer = (peer_histories.iter())
                .any(|(&id, other)| !recovery.is_excluded(id) && other.diverges_from(&history));
            if !is_unconfirmed && (!has_diverged_peer || has_commit) {
                recovery.handle_reply(peer, reply);
            }
        });
        return Ok(());
    }
    let is_superseded = {
        let mut diverged = context.diverged_peers.lock();
        if diverged.insert(peer, history).is_none() {
            tracing::warn!(
                replica = context.get_name(peer),
                "the log of a replica has diverged from this one; one of the two data directories \
                 precedes a restore of the cluster"
            );
        }
        own_history.is_superseded(&Vec::from_iter(diverged.values()), context.peers.len() + 1)
    };
    // A commit shows that a majority serves the other history.
    if (is_superseded || has_commit) && context.recovery.borrow().get_bound().is_none() {
        let archive = context.storage.archive_history().await?;
        context.diverged_peers.lock().clear();
        tracing::warn!(
            ?archive,
            "moved the diverged log aside; recovering from the other replicas"
        );
    }
    Ok(())
}

fn get_probe(context: &ReplicaContext) -> Option<Probe> {
    context.recovery.borrow().get_probe()
}

/// Waits for one interval, or only until the next round while there is no bound.
async fn wait_for_next_probe(context: &ReplicaContext, last_probe: Probe) {
    if !last_probe.requests_commit {
        return tokio::time::sleep(CATCH_UP_PROBE_INTERVAL).await;
    }
    let mut recovery = context.recovery.subscribe();
    let next_round = recovery.wait_for(|recovery| recovery.get_probe() != Some(last_probe));
    let _ = tokio::time::timeout(RECOVERY_PROBE_INTERVAL, next_round).await;
}
