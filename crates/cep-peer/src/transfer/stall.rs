//! The description of a transfer that receives no bytes.

use std::fmt;
use std::time::Duration;

use cep_core::worker::StallReason;

use super::unavailable::format_nodes;

/// Why a transfer is receiving nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stall {
    pub reason: StallReason,
    /// The names of the holders concerned.
    pub nodes: Vec<String>,
    /// The time since the last byte.
    pub duration: Duration,
}

impl Stall {
    /// Returns `no_source`, `slow_source`, `slow_output`, `no_leader` or `queued`.
    pub fn get_reason_name(&self) -> &'static str {
        self.describe_reason().0
    }

    fn describe_reason(&self) -> (&'static str, &'static str) {
        match self.reason {
            StallReason::NoSource => ("no_source", "some ranges have no holder that serves them"),
            StallReason::SlowSource => ("slow_source", "its sources have not answered"),
            StallReason::SlowOutput => ("slow_output", "the disk of its output has not answered"),
            StallReason::NoLeader => ("no_leader", "no scheduler is planning"),
            StallReason::Queued => ("queued", "its sources are assigned to other requests"),
        }
    }
}

impl fmt::Display for Stall {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (seconds, cause) = (self.duration.as_secs(), self.describe_reason().1);
        write!(
            formatter,
            "the request has been stalled for {seconds} s: {cause}"
        )?;
        if !self.nodes.is_empty() {
            write!(formatter, " ({})", format_nodes(&self.nodes))?;
        }
        Ok(())
    }
}
