//! The reasons why a request receives nothing.

use std::time::Duration;

use cep_layout::NodeId;
use serde::{Deserialize, Serialize};

/// A request is stalled after this long without a byte.
pub const STALL_THRESHOLD: Duration = Duration::from_secs(25);

/// What a stalled request is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StallReason {
    /// Some ranges have no holder that answers and has them.
    NoSource,
    /// Sources have pulls, and have not answered them.
    SlowSource,
    /// Bytes have arrived, and are not stored, synced or verified yet.
    SlowOutput,
    /// No leader is planning.
    NoLeader,
    /// The leader has given the sources to other requests.
    Queued,
}

/// The state of a request that has received nothing for [`STALL_THRESHOLD`] or longer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    pub reason: StallReason,
    /// The slow holders, or else the holders of the ranges that the request is waiting for.
    pub nodes: Vec<NodeId>,
}
