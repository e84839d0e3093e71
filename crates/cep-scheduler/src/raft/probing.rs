//! Drives the recovery rule: probes every other replica until this one has caught up.

use std::time::Duration;

use cep_messages::raft::{Probe, ReplicaId};
use futures_util::future::join_all;

use super::{
    context::ReplicaContext,
    network::{PeerClient, Request, Response},
};

/// The interval between probes of one replica while there is no bound.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// The interval between probes while the log is behind the bound.
const CATCH_UP_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns when the local log has reached the recovery bound.
pub(super) async fn probe_until_caught_up(context: &ReplicaContext) {
    let peers = context.peers.iter();
    let probing = join_all(peers.map(|(&peer, client)| probe_peer(context, peer, client)));
    tokio::join!(probing, track_local_log(context));
}

async fn track_local_log(context: &ReplicaContext) {
    while get_probe(context).is_some() {
        tokio::time::sleep(PROBE_INTERVAL).await;
        let last_log = context.storage.log.get_position().last_log;
        context
            .recovery
            .send_modify(|recovery| recovery.handle_local_log(last_log));
    }
}

async fn probe_peer(context: &ReplicaContext, peer: ReplicaId, client: &PeerClient) {
    while let Some(probe) = get_probe(context) {
        let result = client.call(&Request::Probe(probe), PROBE_TIMEOUT).await;
        if let Ok(Response::Probe(reply)) = result {
            context
                .recovery
                .send_modify(|recovery| recovery.handle_reply(peer, reply));
        }
        wait_for_next_probe(context, probe).await;
    }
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
