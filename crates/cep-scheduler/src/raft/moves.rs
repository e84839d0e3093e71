//! Which moves of replicas a replica believes. No I/O.
//!
//! A restore can undo a move, so a move is only as valid as the log that has committed it. A replica
//! therefore stores and reports only the moves of its own log, and returns to addresses in its
//! configuration. It keeps its peers' latest in memory, until a history contradicts the reporter's.

#[cfg(test)]
mod model;

use std::collections::{BTreeMap, BTreeSet};

use cep_core::recovery::{LogHistory, Recovery};
use cep_transport::SchedulerAddress;
use openraft::EntryPayload;

use super::{
    metadata::{ClusterMetadata, MetadataChange},
    network::RpcRefusal,
    types::{Entry, LogCommand, LogId, extend_history},
};

/// The stored moves of one machine of the replica `name`, and the history of its log.
struct MoveReport {
    name: String,
    metadata: ClusterMetadata,
    history: LogHistory,
}

/// The moves that peers have reported to this process.
#[derive(Default)]
pub(super) struct ReportedMoves {
    /// The latest history of each peer.
    histories: BTreeMap<String, LogHistory>,
    /// The latest moves of each machine by its address, so that a replaced one cannot retract those
    /// of its successor.
    reports: BTreeMap<String, MoveReport>,
    /// The machines, by address, that have reported since the last [`Self::drop_stale_reports`].
    recent_reporters: BTreeMap<String, SchedulerAddress>,
}

impl ReportedMoves {
    /// Replaces the report of `peer`, and drops each report that diverges from `own_history`, or from a
    /// peer that agrees with it. An empty or old log agrees with both sides of a restore.
    pub fn handle_report(
        &mut self,
        peer: &SchedulerAddress,
        metadata: ClusterMetadata,
        history: &LogHistory,
        own_history: &LogHistory,
    ) {
        self.recent_reporters
            .insert(peer.address.clone(), peer.clone());
        self.histories.insert(peer.name.clone(), history.clone());
        let report = MoveReport {
            name: peer.name.clone(),
            metadata,
            history: history.clone(),
        };
        self.reports.insert(peer.address.clone(), report);
        self.reports.retain(|_, report| report.metadata.has_moves());
        self.reports.retain(|_, report| {
            let mut histories = self.histories.values().chain([own_history]);
            !histories.any(|other| {
                other.diverges_from(&report.history) && !other.diverges_from(own_history)
            })
        });
    }

    /// Drops each report that was not repeated since the last call and retires a running machine: a
    /// recent reporter, or this one at `own_address`. Returns whether there were any.
    ///
    /// A stopped machine cannot retract its report. To forget it is as safe as a restart, provided that
    /// the replica has no recovery bound, and discards the replies that it has counted.
    pub fn drop_stale_reports(&mut self, own_address: &SchedulerAddress) -> bool {
        let recent = std::mem::take(&mut self.recent_reporters);
        let count = self.reports.len();
        self.reports.retain(|address, report| {
            let mut running = recent.values().chain([own_address]);
            recent.contains_key(address)
                || running.all(|machine| report.metadata.find_successor(machine).is_none())
        });
        self.reports.len() < count
    }

    /// Returns a successor of `replica` in a report that the `known` moves do not continue. An
    /// interrupted move can be committed on one peer after another has approved a return.
    pub fn find_conflicting_successor(
        &self,
        known: &ClusterMetadata,
        replica: &SchedulerAddress,
    ) -> Option<String> {
        (self.reports.values())
            .map(|report| &report.metadata)
            .filter(|reported| !known.contains_moves_of(&replica.name, reported))
            .find_map(|reported| reported.find_successor(replica))
    }

    /// Returns whether the local `replica` must not obtain a bound yet: it knows of its return only by
    /// reports, and too few peers have stored that to keep its successor out of every quorum.
    pub fn is_return_unconfirmed(
        &self,
        stored: &ClusterMetadata,
        replica: &SchedulerAddress,
        recovery: &Recovery,
        replica_count: usize,
    ) -> bool {
        let known = self.extend_metadata(stored.clone());
        if recovery.get_bound().is_some() || !is_return_unstored(&known, stored, replica) {
            return false;
        }
        // After an interrupted move, peers can store one return with different lists of addresses.
        let is_outdated = |reported: &ClusterMetadata| {
            known.contains_moves_of(&replica.name, reported)
                && !reported.contains_moves_of(&replica.name, &known)
        };
        let confirming_names = (self.reports.values())
            .filter(|report| {
                report.metadata.has_returned(replica) && !is_outdated(&report.metadata)
            })
            .map(|report| &report.name);
        // An override can leave fewer peers than a majority.
        let included_peers = (0..replica_count as u64).filter(|&id| !recovery.is_excluded(id));
        let required_count = included_peers.count().min(replica_count / 2 + 1);
        BTreeSet::from_iter(confirming_names).len() < required_count
    }

    /// Returns `stored` with the reported moves that continue it.
    pub fn extend_metadata(&self, mut stored: ClusterMetadata) -> ClusterMetadata {
        for report in self.reports.values() {
            stored.extend_addresses(&report.metadata);
        }
        stored
    }
}

/// Compares the stored moves with the log, at a start.
pub(super) struct MoveReplay {
    stored: ClusterMetadata,
    logged: ClusterMetadata,
    history: LogHistory,
    last_applied_move: Option<LogId>,
}

impl MoveReplay {
    /// `logged` and `history` are those of the snapshot.
    pub fn new(stored: ClusterMetadata, logged: ClusterMetadata, history: LogHistory) -> Self {
        Self {
            stored,
            logged,
            history,
            last_applied_move: None,
        }
    }

    /// Handles the next entry after the snapshot.
    pub fn handle_entry(&mut self, entry: &Entry) {
        extend_history(&mut self.history, entry);
        let EntryPayload::Normal(LogCommand::ClusterMetadata(change)) = &entry.payload else {
            return;
        };
        let previous = self.logged.clone();
        self.logged.apply(change.clone());
        // A return is stored before it is committed, and its entry precedes the term's marker.
        let may_be_return = matches!(change, MetadataChange::MergeAddresses(_))
            && !self.history.has_marker(self.history.last().term);
        if !may_be_return
            && !previous.contains_moves(&self.logged)
            && self.stored.contains_moves(&self.logged)
        {
            self.last_applied_move = Some(entry.log_id);
        }
    }

    /// Returns the stored moves that are valid, and the entry of the last that was applied.
    ///
    /// That entry is committed, so this log diverges from every log that has continued without it.
    pub fn finish(mut self, configured: &[SchedulerAddress]) -> (ClusterMetadata, Option<LogId>) {
        self.stored.retain_moves(&self.logged, configured);
        (self.stored, self.last_applied_move)
    }
}

/// Returns whether a replaced `replica` with the `stored` metadata may ask to return.
///
/// A disk from before the move may be that of the replaced machine, which has merely restarted.
pub(super) fn may_request_return(stored: &ClusterMetadata, replica: &SchedulerAddress) -> bool {
    stored.cluster_id.is_none() || stored.find_successor(replica).is_some()
}

/// Returns whether the `known` moves of `replica` end with a return that `stored` lacks.
pub(super) fn is_return_unstored(
    known: &ClusterMetadata,
    stored: &ClusterMetadata,
    replica: &SchedulerAddress,
) -> bool {
    known.has_returned(replica) && !stored.contains_moves_of(&replica.name, known)
}

/// Decides whether `sender`, which knows `address_count` of its addresses, may return. `is_rebuild` if
/// the local configuration has its address, its successor does not answer, and there is no bound.
pub(super) fn check_return(
    known: &ClusterMetadata,
    sender: &SchedulerAddress,
    address_count: usize,
    is_rebuild: bool,
) -> Result<(), RpcRefusal> {
    if known.count_addresses(&sender.name) < address_count {
        Err(RpcRefusal::Recovering)
    } else if known.find_successor(sender).is_some() && !is_rebuild {
        Err(RpcRefusal::Invalid(format!(
            "replica {sender} has been replaced"
        )))
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_reporting_machine_can_retract_a_move() {
        let [replaced, successor]: [SchedulerAddress; 2] =
            ["a=old:1", "a=new:1"].map(|text| text.parse().unwrap());
        let mut moved = ClusterMetadata::default();
        moved.apply(MetadataChange::MoveReplica {
            name: replaced.name.clone(),
            old_address: replaced.address.clone(),
            new_address: successor.address.clone(),
        });
        let (mut moves, history) = (ReportedMoves::default(), LogHistory::default());
        moves.handle_report(&successor, moved, &history, &history);
        for (reporter, is_known) in [(replaced, true), (successor, false)] {
            moves.handle_report(&reporter, ClusterMetadata::default(), &history, &history);
            assert_eq!(
                moves
                    .extend_metadata(ClusterMetadata::default())
                    .has_moves(),
                is_known
            );
        }
    }
}
