//! Drives the recovery rule: probes every other replica until this one has caught up.

use std::{collections::BTreeMap, io, time::Duration};

use cep_core::recovery::History;
use cep_messages::raft::{Probe, ProbeReply, ReplicaId};
use futures_util::future::{join_all, try_join_all};
use tokio::sync::Mutex;

use super::{
    context::ReplicaContext,
    network::{PeerClient, Request, Response},
    replica::Replica,
};
use crate::Error;

/// The interval between probes of one replica while there is no bound.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// The interval between probes while the log is behind the bound.
const CATCH_UP_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns when the durable local log has reached the recovery bound, or cannot be written.
pub(super) async fn probe_until_caught_up(context: &ReplicaContext) -> io::Result<()> {
    // Its lock also keeps a reply from yielding a bound while another replaces the log.
    let histories = Mutex::default();
    let peers = context.peers.iter();
    let probes = peers.map(|(&peer, client)| probe_peer(context, peer, client, &histories));
    tokio::try_join!(try_join_all(probes), track_local_log(context)).map(drop)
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

/// Returns once the other replicas have continued from a restore that this running one has missed.
pub(super) async fn wait_until_superseded(replica: &Replica) -> Error {
    let context = &replica.context;
    let mut requests_commit = false;
    loop {
        tokio::time::sleep(CATCH_UP_PROBE_INTERVAL).await;
        if replica.leadership.borrow().leader.is_some() {
            continue;
        }
        let request = Request::Probe(Probe {
            incarnation: context.incarnation,
            round: 0,
            requests_commit,
        });
        let peers = context.peers.values();
        let responses = join_all(peers.map(|peer| peer.call(&request, PROBE_TIMEOUT))).await;
        let own_history = context.storage.get_history();
        let (mut diverged, mut has_commit) = (Vec::new(), false);
        for response in &responses {
            if let Ok(Response::Probe(reply, history)) = response
                && history.diverges_from(&own_history)
            {
                diverged.push(history);
                has_commit |= reply.committed.is_some();
            }
        }
        if has_commit || own_history.is_superseded(&diverged, context.peers.len() + 1) {
            return Error::from_raft(
                "its log has diverged from that of the other replicas, which were restored; start it again to catch up",
            );
        }
        requests_commit = !diverged.is_empty();
    }
}

async fn track_local_log(context: &ReplicaContext) -> io::Result<()> {
    while get_probe(context).is_some() {
        tokio::time::sleep(PROBE_INTERVAL).await;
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
    histories: &Mutex<BTreeMap<ReplicaId, History>>,
) -> io::Result<()> {
    while let Some(probe) = get_probe(context) {
        let result = client.call(&Request::Probe(probe), PROBE_TIMEOUT).await;
        if let Ok(Response::Probe(reply, history)) = result {
            handle_reply(context, peer, reply, history, &mut *histories.lock().await).await?;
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
    reply: ProbeReply,
    history: History,
    peer_histories: &mut BTreeMap<ReplicaId, History>,
) -> io::Result<()> {
    peer_histories.insert(peer, history.clone());
    let own_history = context.storage.get_history();
    if !history.diverges_from(&own_history) {
        context.diverged_peers.lock().remove(&peer);
        context.recovery.send_modify(|recovery| {
            // An empty or old log agrees with both of two diverged peers, and must not elect either.
            let is_contested = (peer_histories.iter())
                .any(|(&id, other)| !recovery.is_excluded(id) && other.diverges_from(&history));
            if !is_contested || reply.committed.is_some() {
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
    if (is_superseded || reply.committed.is_some())
        && context.recovery.borrow().get_bound().is_none()
    {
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
    let _ = tokio::time::timeout(PROBE_INTERVAL, next_round).await;
}
