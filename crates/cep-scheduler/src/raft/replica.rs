//! The state of a running replica, the start of its openraft instance, and the requests that it answers.

use std::sync::Arc;
use std::time::Duration;

use cep_core::recovery::EpochRecord;
use cep_messages::{
    raft::{LogPosition, Probe, ProbeReply, ReplicaPosition},
    session::Leadership,
};
use cep_transport::SchedulerAddress;
use openraft::{SnapshotPolicy, storage::RaftLogStorage};
use tokio::sync::{SetOnce, watch};

use super::context::ReplicaContext;
use super::metadata::UNASSIGNED_ADDRESS;
use super::network::{NetworkFactory, RpcRefusal};
use super::replacement::{commit_move, confirm_move};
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

    /// Returns the number of addresses that replica `name` has had. Fails unless this replica leads.
    pub fn count_addresses(&self, name: &str) -> Result<usize, RpcRefusal> {
        (self.can_append())
            .then(|| {
                self.context
                    .storage
                    .get_known_metadata()
                    .count_addresses(name)
            })
            .ok_or(RpcRefusal::NotLeader)
    }

    /// Commits the new address of a stopped replica. Its old address is refused from then on.
    ///
    /// It had `address_count` addresses before the first attempt, so a repetition undoes no later move.
    pub async fn replace_replica(
        &self,
        replacement: SchedulerAddress,
        address_count: usize,
    ) -> Result<(), RpcRefusal> {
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
        let id = context.find_peer(name)?;
        let (client, known) = (&context.peers[&id], context.storage.get_known_metadata());
        if known.has_left_since(&replacement, address_count) {
            return Ok(());
        }
        let old_address = known.resolve_address(name, &client.target().address);
        let new_address = &replacement.address;
        // The epoch admits only its recorded address and the successors of that, so the move retires it too.
        let record = context.storage.log.get_epoch_record();
        let recorded =
            (record.addresses.get(&id)).map(|address| known.resolve_address(name, address));
        let recorded =
            recorded.filter(|&address| address != old_address && address != UNASSIGNED_ADDRESS);
        if old_address == new_address {
            if let Some(recorded) = recorded {
                return commit_move(context, raft, &known, &replacement, recorded).await;
            }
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
        match recorded.filter(|address| address != new_address) {
            Some(recorded) => {
                let linked = known.plan_move(name, recorded, old_address);
                commit_move(context, raft, &linked, &replacement, old_address).await
            }
            None => commit_move(context, raft, &known, &replacement, old_address).await,
        }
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
