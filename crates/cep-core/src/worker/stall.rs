//! Explains why a request receives nothing. It needs no traffic.

use std::time::Duration;

use cep_layout::NodeId;
use serde::{Deserialize, Serialize};

use super::Worker;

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

impl Worker {
    /// Returns the time since the last verified byte, without the pauses of this process.
    pub fn get_idle_time(&self) -> Duration {
        self.checked_at.saturating_sub(self.progress_at)
    }

    /// Returns the cause of the current [`Worker::get_idle_time`].
    pub fn describe_stall(&self) -> Stall {
        let (unsupported, missing) = (
            &self.watch.get_verdict().unsupported,
            self.coverage.get_missing(),
        );
        let pulls = || self.pulls.values().chain(self.late_pulls.values());
        if missing.is_empty() || self.is_storing() {
            let (reason, nodes) = (StallReason::SlowOutput, Vec::new());
            return Stall { reason, nodes };
        }
        if let Some(delegation) = &self.delegation {
            return delegation.stall.clone();
        }
        let (reason, positions) = if !unsupported.is_empty() {
            (StallReason::NoSource, unsupported)
        } else if pulls().next().is_some() {
            (StallReason::SlowSource, &missing)
        } else if self.leader.has_leader(self.checked_at) {
            (StallReason::Queued, &missing)
        } else {
            (StallReason::NoLeader, &missing)
        };
        let mut nodes: Vec<_> = self.watch.iter_holders(positions).collect();
        let is_slow = |node: &NodeId| pulls().any(|pull| pull.node == Some(*node));
        if reason == StallReason::SlowSource && nodes.iter().any(is_slow) {
            nodes.retain(is_slow);
        }
        Stall { reason, nodes }
    }
}
