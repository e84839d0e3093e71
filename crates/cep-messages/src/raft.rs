//! Messages of the recovery rule, which a scheduler replica runs after every start.

use serde::{Deserialize, Serialize};

use crate::epoch::Epoch;

/// The index of a replica among the sorted replica names.
pub type ReplicaId = u64;

/// A random number that identifies one start of a replica.
pub type Incarnation = u64;

/// The ID of a log entry. The derived order is Raft's "at least as up to date".
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

/// A replica's vote and the end of its log. A term has only one candidate, so it names the vote.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ReplicaPosition {
    pub term: u64,
    pub last_log: LogPosition,
}

/// A recovering replica's request for another replica's position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Probe {
    /// The sender's epoch. Only a replica of that epoch replies.
    pub epoch: Epoch,
    /// The sender's incarnation.
    pub incarnation: Incarnation,
    pub round: u64,
    /// Asks a leader to commit a new entry before it replies.
    pub requests_commit: bool,
}

/// The reply to a [`Probe`]. Every running replica sends one, also while it is recovering.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProbeReply {
    pub probe: Probe,
    /// The responder's incarnation.
    pub incarnation: Incarnation,
    pub position: ReplicaPosition,
    /// An entry that the responder appended as leader after it received `probe`, and committed.
    pub committed: Option<LogPosition>,
}
