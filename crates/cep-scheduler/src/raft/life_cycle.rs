//! The life cycle of a replica: recovery, then openraft and its background tasks.

use std::convert::Infallible;

use cep_messages::raft::{Probe, ReplicaPosition};
use futures_util::future::join_all;

use super::monitor;
use super::network::PeerClient;
use super::probing::{
    CATCH_UP_PROBE_INTERVAL, ProbeResult, fetch_revocations, probe_until_caught_up, send_probe,
};
use super::replacement::wait_for_replacement;
use super::replica::Replica;
use crate::Error;

impl Replica {
    /// Runs until openraft stops on a storage error, or this replica has been replaced or excluded.
    pub async fn run(&self, snapshot_threshold_bytes: u64) -> Result<Infallible, Error> {
        let (context, peers) = (&self.context, &self.context.peers);
        let probing = async {
            probe_until_caught_up(context)
                .await
                .map_err(Error::from_raft)?;
            join_all(peers.values().map(PeerClient::keep_connected)).await;
            std::future::pending().await
        };
        let fetching = async {
            join_all(peers.values().map(|peer| fetch_revocations(context, peer))).await;
            std::future::pending().await
        };
        let consensus = async {
            let raft = self.start_raft(self.wait_for_bound().await).await?;
            tokio::select! {
                error = monitor::publish_changes(self, &raft) => Err(error),
                never = monitor::commit_identifiers(self, &raft) => Ok(never),
                never = monitor::commit_credential_names(self, &raft) => Ok(never),
                error = context.epochs.raise_votes(&raft) => Err(error),
                error = wait_until_superseded(self) => Err(error),
                never = monitor::schedule_snapshots(self, &raft, snapshot_threshold_bytes) => Ok(never),
            }
        };
        tokio::select! {
            result = probing => result,
            never = fetching => Ok(never),
            error = wait_for_replacement(context) => Err(error),
            error = context.epochs.wait_for_exclusion() => Err(error),
            result = consensus => result,
        }
    }

    async fn wait_for_bound(&self) -> ReplicaPosition {
        let mut recovery = self.context.recovery.subscribe();
        loop {
            let (epoch, bound) = {
                let recovery = recovery.borrow_and_update();
                (recovery.epoch(), recovery.get_bound())
            };
            (self.leadership).send_if_modified(|leadership| {
                std::mem::replace(&mut leadership.epoch, epoch) != epoch
            });
            if let Some(bound) = bound {
                return bound;
            }
            recovery
                .changed()
                .await
                .expect("the context owns the sender");
        }
    }
}

/// Returns once the other replicas have continued from a restore that this running one has missed.
async fn wait_until_superseded(replica: &Replica) -> Error {
    let context = &replica.context;
    let mut requests_commit = false;
    loop {
        tokio::time::sleep(CATCH_UP_PROBE_INTERVAL).await;
        if replica.leadership.borrow().leader.is_some() {
            continue;
        }
        let probe = Probe {
            epoch: context.epochs.get_epoch(),
            incarnation: context.incarnation,
            round: 0,
            requests_commit,
        };
        let peers = context.peers.values();
        let responses = join_all(peers.map(|peer| send_probe(peer, probe))).await;
        let own_history = context.storage.get_history();
        let (mut diverged, mut has_commit) = (Vec::new(), false);
        for response in &responses {
            if let Some(ProbeResult {
                history,
                has_commit: is_leader,
                ..
            }) = response
                && history.diverges_from(&own_history)
            {
                diverged.push(history);
                has_commit |= is_leader;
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
