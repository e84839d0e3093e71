//! A replica's cluster epoch: stores what the recovery rule adopts, and raises the vote to it.
//!
//! The epoch is in the log file, before the first vote of its terms. No vote or entry of an epoch is
//! therefore durable without it.

use std::time::{Duration, Instant};

use cep_core::recovery::{EpochAction, EpochRecord, LogHistory, Recovery};
use cep_messages::{
    epoch::{Epoch, EpochRefusal},
    raft::ReplicaId,
};
use cep_transport::SchedulerAddress;
use openraft::{async_runtime::WatchReceiver, raft::VoteRequest};
use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};

use super::metadata::ClusterMetadata;
use super::network::RpcRefusal;
use super::storage::{LogStore, Raft};
use super::types::{LogId, TypeConfig, decode_term};
use crate::Error;

/// How long the status shows a peer's refusal. Peers repeat it every 2 s or more often.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Returns the record of an epoch without members, with the addresses of the operator's sorted `replicas`.
pub(super) fn create_record(replicas: &[SchedulerAddress]) -> EpochRecord {
    let addresses = replicas.iter().map(|replica| replica.address.clone());
    EpochRecord {
        addresses: (0..).zip(addresses).collect(),
        ..EpochRecord::default()
    }
}

/// A starting replica to which a replica of a later epoch has connected.
pub(super) struct JoiningReplica<'a> {
    pub id: ReplicaId,
    pub address: &'a SchedulerAddress,
    pub stored_term: u64,
}

impl JoiningReplica<'_> {
    /// Returns whether it may join the epoch of `record` through `sender`, which has stored `metadata` and `history`.
    ///
    /// A rebuild may have given its name to another machine, and `sender` may have an outdated
    /// configuration. Two machines with one name would allow two majorities in the epoch, so each name
    /// has one address in it. An empty disk is no exception: it may be that of the former machine.
    pub fn is_admitted(
        &self,
        record: &EpochRecord,
        sender: ReplicaId,
        metadata: &ClusterMetadata,
        history: &LogHistory,
    ) -> bool {
        // The rules on moves choose between the addresses of one history. A sender without an entry of the
        // epoch may still have the moves that a restore has undone.
        let has_current_moves = history.last().term >= record.epoch.get_first_term();
        let resolve_address = |address| match has_current_moves {
            true => metadata.resolve_address(&self.address.name, address),
            false => address,
        };
        let has_recorded_address = (record.addresses.get(&self.id)).is_none_or(|address| {
            resolve_address(address) == resolve_address(&self.address.address)
        });
        // A disk without a term has never served. An excluded replica may resolve a host name to a former machine.
        has_recorded_address && (self.stored_term == 0 || record.members.contains_key(&sender))
    }
}

pub(super) struct EpochTracker {
    id: ReplicaId,
    recovery: watch::Sender<Recovery>,
    log: LogStore,
    /// A later epoch that this process cannot join.
    excluding_epoch: SetOnce<Epoch>,
    /// The recent refusal with the highest epoch, and its time.
    refusal: Mutex<Option<(EpochRefusal, Instant)>>,
}

impl EpochTracker {
    pub fn new(id: ReplicaId, recovery: watch::Sender<Recovery>, log: LogStore) -> Self {
        Self {
            id,
            recovery,
            log,
            excluding_epoch: SetOnce::new(),
            refusal: Mutex::default(),
        }
    }

    pub fn get_epoch(&self) -> Epoch {
        self.recovery.borrow().epoch()
    }

    /// Returns whether the vote has reached the terms of the epoch.
    pub fn is_vote_raised(&self) -> bool {
        self.get_epoch().get_first_term() <= self.log.get_position().term
    }

    /// Handles the `record` that `sender` has stored, as in [`Recovery::handle_epoch`].
    /// Fails unless both are in that epoch afterwards.
    pub fn handle_record(
        &self,
        sender: &str,
        record: &EpochRecord,
        is_admitted: bool,
    ) -> Result<(), RpcRefusal> {
        let epoch = record.epoch;
        if epoch == self.get_epoch() {
            return Ok(());
        }
        self.recovery.send_if_modified(|recovery| {
            let action = recovery.handle_epoch(self.id, record, is_admitted);
            match action {
                EpochAction::Adopt => {
                    tracing::warn!(%epoch, sender, "entering the epoch of a `cep recover`");
                    self.log.save_epoch(record.clone());
                }
                EpochAction::Stop => _ = self.excluding_epoch.set(epoch),
                EpochAction::Ignore => {}
            }
            action == EpochAction::Adopt
        });
        if epoch == self.get_epoch() {
            return Ok(());
        }
        self.record_refusal(sender, epoch);
        Err(RpcRefusal::OtherEpoch(self.log.get_epoch_record()))
    }

    /// Notes that `peer` has seen `epoch`, if that makes it refuse this replica.
    pub fn record_refusal(&self, peer: &str, epoch: Epoch) {
        let previous = self.get_refusal().map(|refusal| refusal.epoch);
        if epoch.accepts(self.get_epoch())
            || previous.is_some_and(|other| other.number > epoch.number)
        {
            return;
        }
        let refusal = EpochRefusal {
            peer: peer.to_owned(),
            epoch,
        };
        if previous.is_none() {
            tracing::warn!(
                "this scheduler is in epoch {}, but {refusal}",
                self.get_epoch()
            );
        }
        *self.refusal.lock() = Some((refusal, Instant::now()));
    }

    /// Returns a recent refusal that still applies.
    pub fn get_refusal(&self) -> Option<EpochRefusal> {
        let (refusal, time) = self.refusal.lock().clone()?;
        (time.elapsed() < REFUSAL_LIFETIME && !refusal.epoch.accepts(self.get_epoch()))
            .then_some(refusal)
    }

    /// Returns once an epoch has started without this process, while it took part in Raft.
    pub async fn wait_for_exclusion(&self) -> Error {
        Error::Excluded(*self.excluding_epoch.wait().await)
    }

    /// Raises the vote of the running `raft` to each epoch that this replica adopts. Returns its failure.
    pub async fn raise_votes(&self, raft: &Raft) -> Error {
        let mut recovery = self.recovery.subscribe();
        loop {
            if self.is_vote_raised() {
                // `self` has the sender.
                let _ = recovery.changed().await;
            } else if let Err(error) = raft.vote(self.create_vote_request(raft)).await {
                return Error::from_raft(error);
            } else {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// openraft changes its vote only on a request. This one overrides the current leader's lease, and
    /// names another candidate, since a leader that votes for itself keeps its state as leader.
    fn create_vote_request(&self, raft: &Raft) -> VoteRequest<TypeConfig> {
        let first_term = self.get_epoch().get_first_term();
        let is_own_term = decode_term(first_term).leader_id.node_id == self.id;
        let vote = decode_term(first_term + u64::from(is_own_term));
        VoteRequest {
            vote,
            last_log_id: Some(LogId::new(vote.leader_id, 0)),
            leadership_transfer_from: Some(raft.metrics().borrow_watched().vote),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_joins_only_at_its_recorded_address_and_with_data_only_through_a_member() {
        let replicas = ["a=a:1", "b=member:1", "c=excluded:1"].map(|text| text.parse().unwrap());
        let record = EpochRecord {
            members: [(0, 7), (1, 8)].into(),
            ..create_record(&replicas)
        };
        let metadata = ClusterMetadata::default().plan_move("b", "member:1", "successor:1");
        for (id, address, stored_term, sender, expected) in [
            (1, "b=member:1", 5, 0, true),
            (1, "b=successor:1", 5, 0, true),
            (2, "c=excluded:1", 5, 0, true),
            (1, "b=member:1", 0, 2, true),
            (1, "b=former:1", 0, 0, false),
            (2, "c=former:1", 5, 0, false),
            (1, "b=former:1", 5, 0, false),
            (1, "b=member:1", 5, 2, false),
        ] {
            let replica = JoiningReplica {
                id,
                address: &address.parse().unwrap(),
                stored_term,
            };
            assert_eq!(
                replica.is_admitted(&record, sender, &metadata, &LogHistory::default()),
                expected,
                "{address} through {sender}"
            );
        }
    }

    #[test]
    fn moves_count_only_if_the_sender_has_an_entry_of_the_epoch() {
        let record = EpochRecord {
            epoch: Epoch {
                number: 1,
                nonce: 0,
            },
            ..create_record(&["a=restored:1".parse().unwrap()])
        };
        let metadata = ClusterMetadata::default().plan_move("a", "restored:1", "undone:1");
        let is_admitted = |address: &str| {
            let replica = JoiningReplica {
                id: 0,
                address: &address.parse().unwrap(),
                stored_term: 0,
            };
            replica.is_admitted(&record, 1, &metadata, &LogHistory::default())
        };
        assert!(is_admitted("a=restored:1"));
        assert!(!is_admitted("a=undone:1"));
    }
}
