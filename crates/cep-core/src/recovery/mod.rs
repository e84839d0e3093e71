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
//! `cep-sim` checks this state machine exhaustively.

mod history;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use cep_messages::raft::{Incarnation, LogPosition, Probe, ProbeReply, ReplicaId, ReplicaPosition};

pub use history::{History, TermMarker};

/// An override would leave too few replicas to elect a leader.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("only {remaining_count} of {replica_count} replicas would remain; a majority is required")]
pub struct NoMajority {
    pub remaining_count: usize,
    pub replica_count: usize,
}

/// Fails unless `remaining_count` replicas are a majority of `replica_count`.
pub fn check_majority(remaining_count: usize, replica_count: usize) -> Result<(), NoMajority> {
    let error = NoMajority {
        remaining_count,
        replica_count,
    };
    (remaining_count > replica_count / 2)
        .then_some(())
        .ok_or(error)
}

/// The recovery state of one incarnation of a replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    incarnation: Incarnation,
    all_peers: BTreeSet<ReplicaId>,
    /// The replicas that must reply in every round.
    peers: BTreeSet<ReplicaId>,
    /// The excluded peers that have since shown the same history as the other replicas.
    returned_peers: BTreeSet<ReplicaId>,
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
    /// Starts the recovery of a replica. `peers` are all other replicas.
    pub fn new(incarnation: Incarnation, peers: BTreeSet<ReplicaId>) -> Self {
        Self {
            incarnation,
            all_peers: peers.clone(),
            bound: peers.is_empty().then(ReplicaPosition::default),
            peers,
            returned_peers: BTreeSet::new(),
            round: 0,
            incarnations: BTreeMap::new(),
            highest: ReplicaPosition::default(),
            previous_incarnations: BTreeMap::new(),
            has_caught_up: false,
        }
    }

    /// Returns the probe to send repeatedly to every peer, or `None` once the log has caught up.
    ///
    /// Rounds continue after the first bound, and may lower its log position. Otherwise an
    /// uncommitted entry that no replica holds any more would block every election.
    pub fn get_probe(&self) -> Option<Probe> {
        (!self.has_caught_up).then_some(Probe {
            incarnation: self.incarnation,
            round: self.round,
            requests_commit: self.bound.is_none(),
        })
    }

    /// Returns the bound. Before it takes part in Raft, the replica must raise its vote to the
    /// bound's term.
    pub fn get_bound(&self) -> Option<ReplicaPosition> {
        self.bound
    }

    /// Returns the peers that have not replied in the current round.
    pub fn get_awaited_peers(&self) -> impl Iterator<Item = ReplicaId> {
        self.peers
            .iter()
            .copied()
            .filter(|&peer| self.is_awaited(peer))
    }

    /// Returns whether an override has excluded `peer`.
    pub fn is_excluded(&self, peer: ReplicaId) -> bool {
        !self.peers.contains(&peer)
    }

    /// Returns whether `peer` may lead this replica. A log that has not caught up cannot show that
    /// the log of an excluded peer has diverged.
    pub fn allows_leader(&self, peer: ReplicaId) -> bool {
        self.has_caught_up || !self.is_excluded(peer) || self.returned_peers.contains(&peer)
    }

    /// Returns whether this replica may vote for `candidate`, which may be itself.
    pub fn allows_vote(&self, candidate: ReplicaPosition) -> bool {
        self.bound.is_some_and(|bound| {
            candidate.term > bound.term && candidate.last_log >= bound.last_log
        })
    }

    /// Handles a reply from `peer`. Replies may be delayed, repeated or reordered.
    ///
    /// Unless it has a commit, its history must agree with those of all peers that are not excluded.
    pub fn handle_reply(&mut self, peer: ReplicaId, reply: ProbeReply) {
        if reply.probe.incarnation != self.incarnation || self.has_caught_up {
            return;
        }
        // Without a bound or a commit, the history that contradicts it may not have arrived yet.
        if self.is_excluded(peer) && (self.bound.is_some() || reply.committed.is_some()) {
            self.returned_peers.insert(peer);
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

    /// The operator's override: stops waiting for `excluded`. It replaces earlier overrides if no
    /// majority would remain with them.
    ///
    /// If this replica's disk is old, an entry that only excluded replicas hold can be lost.
    pub fn exclude_peers(&mut self, excluded: &BTreeSet<ReplicaId>) -> Result<(), NoMajority> {
        let subtract = |peers: &BTreeSet<_>| {
            let remaining = peers - excluded;
            check_majority(remaining.len() + 1, self.all_peers.len() + 1).map(|()| remaining)
        };
        self.peers = subtract(&self.peers).or_else(|_| subtract(&self.all_peers))?;
        self.returned_peers.clear();
        self.discard_replies();
        Ok(())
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
