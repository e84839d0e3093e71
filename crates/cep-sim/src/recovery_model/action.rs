//! The steps that the model can take.

use super::state::{Disk, Log, ReplicaSet};

/// One step of the model. `campaign` is an index in order of creation, and a log is a bit set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Campaign {
        replica: u8,
        term: u8,
    },
    GrantVote {
        replica: u8,
        campaign: u8,
    },
    Append {
        campaign: u8,
    },
    Replicate {
        replica: u8,
        campaign: u8,
        prefix: Log,
    },
    Restart {
        replica: u8,
        disk: Disk,
    },
    /// The whole first round at once.
    ProbeAll {
        replica: u8,
    },
    Probe {
        replica: u8,
        peer: u8,
    },
    /// Like `Probe`, but the reply stays in the network until `DeliverHeldReply`.
    HoldReply {
        replica: u8,
        peer: u8,
    },
    DeliverHeldReply,
    /// A leader reports that the last entry of `prefix` is committed.
    ReportCommit {
        replica: u8,
        campaign: u8,
        prefix: Log,
    },
    /// Raises the vote to the bound's term and starts Raft.
    Join {
        replica: u8,
    },
    /// The operator's command, after all `members` have restarted from any `backup`.
    StartEpoch {
        members: ReplicaSet,
        backup: Option<Disk>,
    },
    /// The command, or any replica's handshake, reaches `replica`.
    LearnEpoch {
        replica: u8,
    },
}

impl Action {
    /// Returns the highest replica that the action distinguishes from the unused ones.
    pub(super) fn get_highest_replica(self) -> u8 {
        match self {
            Action::Append { .. } | Action::DeliverHeldReply | Action::StartEpoch { .. } => 0,
            Action::Probe { replica, peer } | Action::HoldReply { replica, peer } => {
                replica.max(peer)
            }
            Action::Campaign { replica, .. }
            | Action::GrantVote { replica, .. }
            | Action::Replicate { replica, .. }
            | Action::Restart { replica, .. }
            | Action::ProbeAll { replica }
            | Action::ReportCommit { replica, .. }
            | Action::LearnEpoch { replica }
            | Action::Join { replica } => replica,
        }
    }
}
