//! The life cycle of a replica: recovery, then openraft and its background tasks.

use std::{convert::Infallible, sync::Arc, time::Duration};

use cep_core::recovery::EpochRecord;
use cep_messages::{
    raft::{LogPosition, Probe, ProbeReply, ReplicaPosition},
    session::Leadership,
};
use cep_transport::SchedulerAddress;
use futures_util::future::join_all;
use openraft::{SnapshotPolicy, storage::RaftLogStorage};
use tokio::sync::{SetOnce, watch};

use super::context::ReplicaContext;
use super::metadata::UNASSIGNED_ADDRESS;
use super::monitor;
use super::network::{NetworkFactory, PeerClient, RpcRefusal};
use super::probing::{
    CATCH_UP_PROBE_INTERVAL, ProbeResult, fetch_revocations, probe_until_caught_up, send_probe,
};
use super::replacement::{commit_move, confirm_move, wait_for_replacement};
use super::storage::Raft;
use super::types::{decode_term, get_log_position};
use crate::Error;

const HEARTBEAT_INTERVAL_MS: u64 = 75;
/// A follower campaigns after the leader's lease, which is the maximum, plus a timeout in this
/// range: 0.9 to 1.2 s after the last heartbeat.
const ELECTION_TIMEOUT_MS: std::ops::Range<u64> = 300..600;
/// The entries before a snapshot's end that are kept for followers that lag slightly.
const RETAINED_ENTRY_COUNT: u64 = 64;
/// How long a leader tries to commit an entry for a recovery probe.
const PROBE_COMMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval at which the operator's command checks that the vote has been raised.
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long an inbound request waits for recovery to end before it is refused.
const RECOVERY_WAIT: Duration = Duration::from_millis(250);

pub(super) struct Replica {
    pub context: Arc<ReplicaContext>,
    /// Set once the recovery rule has produced a bound, so nothing can vote or append before.
    pub raft: SetOnce<Raft>,
    pub leadership: watch::Sender<Leadership>,
    /// When `leadership` last changed its term or whether this replica serves.
    pub role_changed_at: parking_lot::Mutex<std::time::Instant>,
    pub applied_index: watch::Sender<u64>,
}

impl Replica {
    pub fn new(context: ReplicaContext) -> Self {
        Self {
            leadership: watch::Sender::new(Leadership {
                epoch: context.epochs.get_epoch(),
                ..Leadership::default()
            }),
            context: Arc::new(context),
            raft: SetOnce::new(),
            role_changed_at: std::time::Instant::now().into(),
            applied_index: watch::Sender::default(),
        }
    }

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

    pub async fn start_raft(&self, bound: ReplicaPosition) -> Result<Raft, Error> {
        tracing::info!(
            term = bound.term,
            index = bound.last_log.index,
            "obtained the recovery bound"
        );
        let context = &self.context;
        let mut log = context.storage.log.clone();
        if log.get_position().term < bound.term {
            log.save_vote(&decode_term(bound.term))
                .await
                .map_err(Error::from_raft)?;
        }
        let is_new_cluster = log.get_position().term == 0;
        let network = NetworkFactory(context.clone());
        let state_machine = context.storage.state_machine.clone();
        let raft = Raft::new(
            context.id,
            create_raft_config(),
            network,
            log,
            state_machine,
        );
        let raft = raft.await.map_err(Error::from_raft)?;
        let _ = self.raft.set(raft.clone());
        if is_new_cluster && context.id == 0 {
            // Saves one election timeout at the first start.
            raft.trigger().elect(true).await.map_err(Error::from_raft)?;
        }
        Ok(raft)
    }

    pub async fn wait_for_raft(&self) -> Result<&Raft, RpcRefusal> {
        let result = tokio::time::timeout(RECOVERY_WAIT, self.raft.wait()).await;
        result.map_err(|_| RpcRefusal::Recovering)
    }

    /// Returns whether this replica serves, and has committed its marker. Histories take each entry
    /// after a marker as proof of that commit.
    pub fn can_append(&self) -> bool {
        let leadership = self.leadership.borrow();
        leadership.is_serving
            && self.context.storage.state_machine.get_marked_term() == leadership.term
    }

    pub async fn answer_probe(&self, probe: Probe) -> ProbeReply {
        let committed = match self.raft.get() {
            Some(raft) if probe.requests_commit && self.can_append() => {
                commit_blank_entry(raft).await
            }
            _ => None,
        };
        // Without the term's marker, the caller could not tell that its log has diverged.
        let marked_term = self.context.storage.state_machine.get_marked_term();
        ProbeReply {
            probe,
            incarnation: self.context.incarnation,
            position: self.context.storage.log.get_position(),
            committed: committed.filter(|position| position.term == marked_term),
        }
    }

    /// Executes the operator's command, and returns once this replica has left its earlier epoch durably.
    pub async fn start_epoch(&self, record: &EpochRecord) -> Result<(), RpcRefusal> {
        let context = &self.context;
        if record.members.get(&context.id) != Some(&context.incarnation) {
            return Err(RpcRefusal::from_failure(
                "it has restarted during the command",
            ));
        }
        context.epochs.handle_record("the operator", record, true)?;
        while self.raft.initialized() && !context.epochs.is_vote_raised() {
            tokio::time::sleep(EPOCH_POLL_INTERVAL).await;
        }
        let result = context.storage.log.wait_until_durable().await;
        result.map_err(RpcRefusal::from_failure)
    }

    /// Commits the new address of a stopped replica. Its old address is refused from then on.
    pub async fn replace_replica(&self, replacement: SchedulerAddress) -> Result<(), RpcRefusal> {
        let raft = self
            .raft
            .get()
            .filter(|_| self.can_append())
            .ok_or(RpcRefusal::NotLeader)?;
        replacement
            .validate()
            .map_err(|error| RpcRefusal::Invalid(error.to_string()))?;
        let (context, name) = (&self.context, &replacement.name);
        let create_running_error =
            || RpcRefusal::Invalid(format!("replica {name:?} is still running; stop it first"));
        if *name == context.own_address.name {
            return Err(create_running_error());
        }
        let client = &context.peers[&context.find_peer(name)?];
        let known = context.storage.get_known_metadata();
        let old_address = known.resolve_address(name, &client.target().address);
        let new_address = &replacement.address;
        if old_address == new_address {
            // After an interrupted move, the local configuration alone may have `new_address`.
            return if known.is_unassigned(name) {
                commit_move(context, raft, &known, &replacement, UNASSIGNED_ADDRESS).await
            } else {
                confirm_move(context, name, &known).await
            };
        }
        if (0..=context.peers.len() as u64).any(|id| context.get_address(id) == *new_address) {
            return Err(RpcRefusal::Invalid(format!(
                "address {new_address} belongs to another replica"
            )));
        }
        if old_address != UNASSIGNED_ADDRESS && client.connect().await.is_ok() {
            return Err(create_running_error());
        }
        commit_move(context, raft, &known, &replacement, old_address).await
    }
}

async fn commit_blank_entry(raft: &Raft) -> Option<LogPosition> {
    let result = tokio::time::timeout(PROBE_COMMIT_TIMEOUT, raft.write_blank()).await;
    Some(get_log_position(Some(&result.ok()?.ok()?.log_id)))
}

fn create_raft_config() -> Arc<openraft::Config> {
    let config = openraft::Config {
        cluster_name: "cep".to_owned(),
        heartbeat_interval: HEARTBEAT_INTERVAL_MS,
        election_timeout_min: ELECTION_TIMEOUT_MS.start,
        election_timeout_max: ELECTION_TIMEOUT_MS.end,
        enable_pre_vote: Some(true),
        // With the default, a restarted leader campaigns without a pre-vote.
        enable_leader_restore: Some(false),
        // Safe only together with the recovery rule.
        allow_log_reversion: Some(true),
        max_payload_entries: 4096,
        // Snapshots are triggered by bytes, in `monitor::schedule_snapshots`.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: RETAINED_ENTRY_COUNT,
        ..Default::default()
    };
    Arc::new(
        config
            .validate()
            .expect("the constants form a valid configuration"),
    )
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
