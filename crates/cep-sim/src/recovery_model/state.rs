//! The state of the model, and Raft's own transitions on it.

use cep_core::recovery::{EpochRecord, Recovery};
use cep_messages::epoch::Epoch;
use cep_messages::raft::{LogPosition, ProbeReply, ReplicaPosition};

use super::Rule;

/// The model's number for the first term of the new epoch.
pub(super) const FIRST_EPOCH_TERM: u8 = 16;

pub(super) const NEW_EPOCH: Epoch = Epoch {
    number: 1,
    nonce: 0,
};

/// A set of replicas, one bit each.
pub(super) type ReplicaSet = u8;
/// A log: one bit for each element of [`State::entries`]. Entries are in log order by construction.
pub(super) type Log = u8;

/// What a replica keeps on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Disk {
    pub(super) term: u8,
    pub(super) log: Log,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Replica {
    pub disk: Disk,
    pub incarnation: u8,
    /// Present from a restart until the log has caught up.
    pub recovery: Option<Recovery>,
    /// The recovery bound's term, once the replica takes part in Raft.
    pub bound_term: Option<u8>,
    /// The number of entries that existed at the restart, while there is no bound.
    pub old_entry_count: u8,
    /// Whether it has lost data and not caught up since.
    pub is_stale: bool,
    /// The first round of probes in its epoch.
    pub first_round: u8,
    /// Whether it has stored the new epoch.
    pub has_epoch: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Campaign {
    pub term: u8,
    pub candidate: u8,
    /// The candidate's log, including what it has appended as leader.
    pub log: Log,
    pub voters: ReplicaSet,
    pub has_won: bool,
    /// Whether the candidate is still in this term and incarnation.
    pub is_active: bool,
    pub has_epoch: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Entry {
    pub term: u8,
    /// The replicas whose acknowledgement the entry's leader counts.
    pub acknowledgers: ReplicaSet,
    /// Whether its own leader has committed it, and with it every earlier entry of that log.
    pub is_committed: bool,
    /// Whether it was appended in the new epoch, or after a commit in it.
    pub follows_epoch: bool,
}

/// A reply that is held back in the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct HeldReply {
    pub sender: u8,
    pub receiver: u8,
    pub reply: ProbeReply,
}

/// The state of the whole cluster.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) replicas: Vec<Replica>,
    pub(super) campaigns: Vec<Campaign>,
    /// Every entry ever appended, in order of creation.
    pub(super) entries: Vec<Entry>,
    pub(super) held_reply: Option<HeldReply>,
    pub(super) has_held_reply: bool,
    /// Replicas from this index on have taken part in no action, so they are interchangeable.
    pub(super) used_replica_count: u8,
    pub(super) restart_count: u8,
    pub(super) epoch_record: Option<EpochRecord>,
    /// [`FIRST_EPOCH_TERM`], or 0 if both epochs have the same terms.
    pub(super) first_epoch_term: u8,
    /// Whether the new epoch may lose what was committed before it.
    pub(super) accepts_loss: bool,
}

impl State {
    pub(super) fn new(replica_count: u8, rule: Rule) -> Self {
        let replica = Replica {
            disk: Disk { term: 1, log: 0 },
            incarnation: 0,
            recovery: None,
            bound_term: Some(0),
            old_entry_count: 0,
            is_stale: false,
            first_round: 0,
            has_epoch: false,
        };
        let first_campaign = Campaign {
            term: 1,
            candidate: 0,
            log: 0,
            voters: 0,
            has_won: true,
            is_active: true,
            has_epoch: false,
        };
        Self {
            replicas: vec![replica; replica_count.into()],
            campaigns: vec![first_campaign],
            entries: Vec::new(),
            held_reply: None,
            has_held_reply: false,
            used_replica_count: 1,
            restart_count: 0,
            epoch_record: None,
            first_epoch_term: if rule == Rule::KeepTerms {
                0
            } else {
                FIRST_EPOCH_TERM
            },
            accepts_loss: false,
        }
    }

    pub(super) fn is_safe(&self) -> bool {
        let is_checked =
            |campaign: &&Campaign| campaign.has_won && (campaign.has_epoch || !self.accepts_loss);
        let leaders = || self.campaigns.iter().filter(is_checked);
        leaders().all(|leader| {
            let is_missing = |(index, entry): (usize, &Entry)| {
                entry.is_committed
                    && (entry.follows_epoch || !self.accepts_loss)
                    && entry.term < leader.term
                    && leader.log & (1 << index) == 0
            };
            leaders().filter(|other| other.term == leader.term).count() == 1
                && !self.entries.iter().enumerate().any(is_missing)
        })
    }

    pub(super) fn has_restarted_leader(&self, needs_epoch: bool) -> bool {
        let mut later_leaders = self.campaigns[1..]
            .iter()
            .filter(|campaign| campaign.has_won);
        later_leaders.any(|leader| {
            let replica = &self.replicas[leader.candidate as usize];
            leader.is_active && replica.incarnation > 0 && (leader.has_epoch || !needs_epoch)
        })
    }

    pub(super) fn is_majority(&self, replica_count: usize) -> bool {
        replica_count > self.replicas.len() / 2
    }

    /// Returns the real term for the model's `term`.
    fn expand_term(&self, term: u8) -> u64 {
        (term.checked_sub(self.first_epoch_term)).map_or(term.into(), |offset| {
            NEW_EPOCH.get_first_term() + u64::from(offset)
        })
    }

    /// The inverse of [`Self::expand_term`].
    pub(super) fn compress_term(&self, term: u64) -> u8 {
        (term.checked_sub(NEW_EPOCH.get_first_term()))
            .map_or(term as u8, |offset| self.first_epoch_term + offset as u8)
    }

    pub(super) fn get_last_term(&self, log: Log) -> u8 {
        log.checked_ilog2()
            .map_or(0, |last| self.entries[last as usize].term)
    }

    pub(super) fn get_last_log(&self, log: Log) -> LogPosition {
        match log {
            0 => LogPosition::default(),
            _ => LogPosition {
                term: self.expand_term(self.get_last_term(log)),
                index: log.count_ones().into(),
            },
        }
    }

    pub(super) fn get_position(&self, disk: Disk) -> ReplicaPosition {
        ReplicaPosition {
            term: self.expand_term(disk.term),
            last_log: self.get_last_log(disk.log),
        }
    }

    /// Returns whether `voter` would grant the request `candidate`, which may be its own.
    pub(super) fn grants_vote(&self, voter: u8, candidate: Disk) -> bool {
        let voter = &self.replicas[voter as usize];
        let position = self.get_position(candidate);
        let is_allowed = match &voter.recovery {
            Some(recovery) => voter.bound_term.is_some() && recovery.allows_vote(position),
            None => voter.bound_term < Some(candidate.term),
        };
        is_allowed
            && candidate.term >= voter.disk.term
            && position.last_log >= self.get_last_log(voter.disk.log)
    }

    pub(super) fn raise_term(&mut self, replica: u8, term: u8) {
        let disk = &mut self.replicas[replica as usize].disk;
        if term > disk.term {
            disk.term = term;
            self.end_campaigns(replica);
        }
    }

    /// Deactivates the campaign of `replica`, and discards the responses that it has counted.
    pub(super) fn end_campaigns(&mut self, replica: u8) {
        for campaign in &mut self.campaigns {
            if campaign.candidate == replica && campaign.is_active {
                (campaign.is_active, campaign.voters) = (false, 0);
                let own_entries = self
                    .entries
                    .iter_mut()
                    .filter(|entry| entry.term == campaign.term);
                own_entries.for_each(|entry| entry.acknowledgers = 0);
            }
        }
    }

    pub(super) fn start_campaign(&mut self, candidate: u8, term: u8) {
        self.raise_term(candidate, term);
        self.campaigns.push(Campaign {
            term,
            candidate,
            log: self.replicas[candidate as usize].disk.log,
            voters: 1 << candidate,
            has_won: false,
            is_active: true,
            has_epoch: self.replicas[candidate as usize].has_epoch,
        });
    }

    pub(super) fn grant_vote(&mut self, campaign: u8, voter: u8) {
        let Campaign { term, voters, .. } = self.campaigns[campaign as usize];
        self.raise_term(voter, term);
        let voters = voters | 1 << voter;
        let has_won = self.is_majority(voters.count_ones() as usize);
        let campaign = &mut self.campaigns[campaign as usize];
        (campaign.has_won, campaign.voters) = (has_won, if has_won { 0 } else { voters });
    }

    pub(super) fn append_entry(&mut self, campaign: u8) {
        let leader = &mut self.campaigns[campaign as usize];
        leader.log |= 1 << self.entries.len();
        self.replicas[leader.candidate as usize].disk.log = leader.log;
        let mut entries = self.entries.iter();
        let follows_epoch =
            leader.has_epoch || entries.any(|entry| entry.is_committed && entry.follows_epoch);
        self.entries.push(Entry {
            follows_epoch,
            term: leader.term,
            acknowledgers: 1 << leader.candidate,
            is_committed: false,
        });
    }

    /// Delivers `prefix` of a leader's log. The leader commits as soon as a majority has responded.
    pub(super) fn replicate_prefix(&mut self, campaign: u8, follower: u8, prefix: Log) {
        let leader = self.campaigns[campaign as usize];
        self.raise_term(follower, leader.term);
        let log = &mut self.replicas[follower as usize].disk.log;
        if *log & prefix != prefix {
            *log = prefix;
        }
        for index in (0..self.entries.len()).filter(|index| prefix & (1 << index) != 0) {
            let entry = self.entries[index];
            if leader.is_active && entry.term == leader.term && !entry.is_committed {
                let acknowledgers = entry.acknowledgers | 1 << follower;
                let is_committed = self.is_majority(acknowledgers.count_ones() as usize);
                self.entries[index].is_committed = is_committed;
                self.entries[index].acknowledgers = if is_committed { 0 } else { acknowledgers };
            }
        }
    }
}

/// Returns the non-empty prefixes of `log`.
pub(super) fn list_prefixes(log: Log) -> impl Iterator<Item = Log> {
    let indexes = (0..Log::BITS).filter(move |index| log & (1 << index) != 0);
    indexes.map(move |index| log & (Log::MAX >> (Log::BITS - 1 - index)))
}
