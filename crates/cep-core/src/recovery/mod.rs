//! The recovery rule: when a restarted replica may vote and accept log entries again.
//!
//! A replica cannot tell from its disk that the disk is old or empty. It may therefore have
//! forgotten votes and acknowledgements that other replicas still count. After every start it takes
//! no part in Raft until it has a *bound*, a position at or above everything it may have forgotten.
//! There are two ways to obtain one:
//!
//! - A leader appends an entry after it received the probe, and commits it. This replica cannot
//!   have acknowledged that entry, so a majority without it supports that leader.
//! - Every other replica replies in two consecutive rounds, with the same incarnation in both. One
//!   round is not enough: a leader could commit with a forgotten acknowledgement after the other
//!   followers have replied, and then lose its own disk before it replies.
//!
//! The replica then accepts entries of the bound's term or later, and votes only in later terms
//! and only for a log that is at least the bound's. It need not hold that log itself.
//!
//! When replicas cannot return, the operator starts a new *epoch* with a majority of running
//! processes, its *members*. They wait only for each other, and raise their votes above all terms of
//! earlier epochs, so each entry of the new epoch is more recent than any log that it has abandoned.
//! Replicas exchange probes, votes and entries only within one epoch. Every other process, also that
//! of a member after a restart, joins it by obtaining a bound in it.
//!
//! `cep-sim` checks this state machine exhaustively.

mod epoch;
mod history;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use cep_messages::epoch::Epoch;
use cep_messages::raft::{Incarnation, LogPosition, Probe, ProbeReply, ReplicaId, ReplicaPosition};

pub use epoch::{EpochRecord, NoMajority, check_majority, choose_epoch_number};
pub use history::{LogHistory, TermMarker};

/// What a replica must do after it has heard of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EpochAction {
    /// The epoch is not later than its own, or may have given its name to another machine.
    Ignore,
    /// Store the record, and raise the vote to the epoch's first term.
    Adopt,
    /// Stop taking part in Raft. The epoch has started without this process, which has a bound of an
    /// earlier one.
    Stop,
}

/// The recovery state of one incarnation of a replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    incarnation: Incarnation,
    epoch: Epoch,
    all_peers: BTreeSet<ReplicaId>,
    /// The replicas that must reply in every round.
    peers: BTreeSet<ReplicaId>,
    round: u64,
    /// The incarnations that have replied in the current round.
    incarnations: BTreeMap<ReplicaId, Incarnation>,
    /// The highest term and the highest log position in those replies.
    highest: ReplicaPosition,
    /// The incarnations that replied in the previous round.
    previous_incarnations: BTreeMap<ReplicaId, Incarnation>,
    bound: Option<ReplicaPosition>,
    has_caught_up: bool,
}

impl Recovery {
    /// Starts the recovery of a replica that has stored `epoch`. `peers` are all other replicas.
    pub fn new(incarnation: Incarnation, epoch: Epoch, peers: BTreeSet<ReplicaId>) -> Self {
        Self {
            incarnation,
            epoch,
            all_peers: peers.clone(),
            bound: peers.is_empty().then(ReplicaPosition::default),
            peers,
            round: 0,
            incarnations: BTreeMap::new(),
            highest: ReplicaPosition::default(),
            previous_incarnations: BTreeMap::new(),
            has_caught_up: false,
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns the probe to send repeatedly to every peer, or `None` once the log has caught up.
    ///
    /// Rounds continue after the first bound, and may lower its log position. Otherwise an
    /// uncommitted entry that no replica holds any more would block every election.
    pub fn get_probe(&self) -> Option<Probe> {
        (!self.has_caught_up).then_some(Probe {
            epoch: self.epoch,
            incarnation: self.incarnation,
            round: self.round,
            requests_commit: self.bound.is_none(),
        })
    }

    /// Returns the bound. Before it takes part in Raft, the replica must raise its vote to the
    /// bound's term.
    pub fn get_bound(&self) -> Option<ReplicaPosition> {
        self.bound.map(|bound| ReplicaPosition {
            term: bound.term.max(self.epoch.get_first_term()),
            ..bound
        })
    }

    /// Returns the peers that have not replied in the current round.
    pub fn get_awaited_peers(&self) -> impl Iterator<Item = ReplicaId> {
        self.peers
            .iter()
            .copied()
            .filter(|&peer| self.is_awaited(peer))
    }

    /// Returns whether this process is a member of its epoch, and `peer` is none.
    pub fn is_excluded(&self, peer: ReplicaId) -> bool {
        !self.peers.contains(&peer)
    }

    /// Returns whether this replica may vote for `candidate`, which may be itself.
    pub fn allows_vote(&self, candidate: ReplicaPosition) -> bool {
        self.get_bound().is_some_and(|bound| {
            candidate.term > bound.term && candidate.last_log >= bound.last_log
        })
    }

    /// Handles a reply from `peer`. Replies may be delayed, repeated or reordered.
    ///
    /// Unless it has a commit, its history must agree with those of all peers that are not excluded.
    pub fn handle_reply(&mut self, peer: ReplicaId, reply: ProbeReply) {
        let is_own_probe =
            reply.probe.incarnation == self.incarnation && reply.probe.epoch == self.epoch;
        if !is_own_probe || self.has_caught_up {
            return;
        }
        // With a bound, this replica accepts entries and may itself be part of the commit quorum.
        if let (Some(last_log), None) = (reply.committed, self.bound) {
            let term = last_log.term;
            self.bound = Some(ReplicaPosition { term, last_log });
        } else if reply.probe.round == self.round && self.is_awaited(peer) {
            self.incarnations.insert(peer, reply.incarnation);
            self.highest.term = self.highest.term.max(reply.position.term);
            self.highest.last_log = self.highest.last_log.max(reply.position.last_log);
            self.finish_round_if_complete();
        }
    }

    /// Handles the current end of this replica's own log.
    ///
    /// Once that has reached the bound, Raft's own comparison of logs is sufficient.
    pub fn handle_local_log(&mut self, last_log: LogPosition) {
        if let Some(bound) = &mut self.bound
            && last_log >= bound.last_log
        {
            bound.last_log = LogPosition::default();
            self.has_caught_up = true;
        }
    }

    /// Handles the `record` of the operator's command or of a peer, at the replica `own_id`.
    /// `is_admitted` if the sender has connected to this replica, and is right to use its address.
    ///
    /// If a member's disk is old, an entry that only other replicas hold can be lost.
    pub fn handle_epoch(
        &mut self,
        own_id: ReplicaId,
        record: &EpochRecord,
        is_admitted: bool,
    ) -> EpochAction {
        let is_member = record.members.get(&own_id) == Some(&self.incarnation);
        if record.epoch.number <= self.epoch.number {
            return EpochAction::Ignore;
        }
        if !is_member && self.bound.is_some() {
            return EpochAction::Stop;
        }
        // The machines that a rebuild has replaced can be part of a second majority, and nodes would
        // accept its leader if they joined.
        if !is_member && !is_admitted {
            return EpochAction::Ignore;
        }
        self.epoch = record.epoch;
        self.peers.clone_from(&self.all_peers);
        self.peers
            .retain(|peer| !is_member || record.members.contains_key(peer));
        self.discard_replies();
        EpochAction::Adopt
    }

    /// Makes the next bound need two rounds of probes that are sent after this call.
    pub fn discard_replies(&mut self) {
        self.incarnations.clear();
        self.start_round();
    }

    fn is_awaited(&self, peer: ReplicaId) -> bool {
        !self.has_caught_up && self.peers.contains(&peer) && !self.incarnations.contains_key(&peer)
    }

    fn finish_round_if_complete(&mut self) {
        if self.incarnations.len() < self.peers.len() {
            return;
        }
        if self.incarnations == self.previous_incarnations {
            // Each bound is sufficient by itself, so the lower log position is too.
            let bound = self.bound.get_or_insert(self.highest);
            bound.last_log = bound.last_log.min(self.highest.last_log);
        }
        self.start_round();
    }

    fn start_round(&mut self) {
        self.round += 1;
        self.previous_incarnations = std::mem::take(&mut self.incarnations);
        self.highest = ReplicaPosition::default();
    }
}
