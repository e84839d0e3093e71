//! What a node stores of the operators' drains and targets, so that no restore or new ID loses them.

use cep_layout::NodeId;
use serde::{Deserialize, Serialize};

/// Orders the operators' commands, also across a restore: the number of the epoch in the upper 64 bits,
/// and at least the Unix time in milliseconds in the lower ones.
pub type PolicyRevision = u128;

/// A node sends it with each poll, and stores the one of the reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodePolicy {
    pub drain: Option<StoredDrain>,
    /// The revision of the last command that has set the target of any dataset.
    pub target_revision: PolicyRevision,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoredDrain {
    /// The ID that the node had at that time.
    pub node: NodeId,
    pub revision: PolicyRevision,
}
