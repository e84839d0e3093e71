//! The name and the address of a scheduler replica.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One scheduler replica, written `NAME=HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SchedulerAddress {
    pub name: String,
    /// `HOST:PORT`. The host is resolved at every connection attempt.
    pub address: String,
}

impl fmt::Display for SchedulerAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}={}", self.name, self.address)
    }
}
