//! The start of a cluster epoch: the operator's declaration that some replicas continue without the others.

use std::collections::BTreeMap;

use cep_messages::epoch::{Epoch, MAX_EPOCH_NUMBER, TERMS_PER_EPOCH};
use cep_messages::raft::{Incarnation, ReplicaId};
use serde::{Deserialize, Serialize};

/// A later clock is wrong. The numbers above it remain for the recoveries that follow.
const MAX_CLOCK_SECONDS: u64 = MAX_EPOCH_NUMBER / 2;

/// An epoch and the processes that have started it. Replicas store it and pass it on, so a command that
/// has reached one member takes effect at all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochRecord {
    pub epoch: Epoch,
    pub members: BTreeMap<ReplicaId, Incarnation>,
    /// The address of each replica: a member's from its own configuration, and any other from that of the
    /// command. A record of scheduler format 5 has only those of the members.
    pub addresses: BTreeMap<ReplicaId, String>,
}

/// A new epoch would have too few replicas to elect a leader.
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

/// Returns the number of a new epoch whose terms exceed `highest_term`, or `None` if there is none.
///
/// Restored disks have forgotten the epochs after their backup. The number is therefore at least
/// `unix_seconds`, which exceeds those too unless a clock was wrong.
pub fn choose_epoch_number(highest_term: u64, unix_seconds: u64) -> Option<u64> {
    let number = (highest_term / TERMS_PER_EPOCH + 1).max(unix_seconds.min(MAX_CLOCK_SECONDS));
    (number <= MAX_EPOCH_NUMBER).then_some(number)
}
