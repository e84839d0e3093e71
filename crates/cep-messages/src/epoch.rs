//! The cluster epoch, which orders the lives of a cluster between two runs of `cep recover`.
//!
//! A recovery may continue from old disks, while machines with later terms still run. Each epoch
//! therefore owns a range of Raft terms above those of all earlier epochs.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The size of each epoch's range of terms.
pub const TERMS_PER_EPOCH: u64 = 1_000_000_000;
/// The highest [`Epoch::number`]. Its terms fit in a `u64`.
pub const MAX_EPOCH_NUMBER: u64 = 10_000_000_000;

/// The default is the epoch of a new cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u64,
    /// Random. It tells apart two recoveries that have chosen the same `number`.
    pub nonce: u64,
}

impl Epoch {
    /// Returns whether a process that has seen this epoch accepts a scheduler of epoch `other`. Two
    /// epochs with the same number refuse each other.
    pub fn accepts(self, other: Self) -> bool {
        self == other || self.number < other.number
    }

    /// Returns the lowest term of this epoch. No leader has that term.
    pub fn get_first_term(self) -> u64 {
        self.number.saturating_mul(TERMS_PER_EPOCH)
    }

    /// Returns `term` counted from the start of this epoch, as operators see it.
    pub fn get_relative_term(self, term: u64) -> u64 {
        term.saturating_sub(self.get_first_term())
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.number {
            0 => write!(formatter, "0"),
            number => write!(formatter, "{number}-{:016x}", self.nonce),
        }
    }
}

/// `peer` refuses a scheduler, because it has seen `epoch`. Its text ends with the remedy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochRefusal {
    pub peer: String,
    pub epoch: Epoch,
}

impl fmt::Display for EpochRefusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { peer, epoch } = self;
        write!(
            formatter,
            "{peer} has seen epoch {epoch} of a `cep recover`. Stop the schedulers that this recovery has \
             replaced, or, to continue from their data, run `cep recover --after-epoch {}` on them",
            epoch.number
        )
    }
}
