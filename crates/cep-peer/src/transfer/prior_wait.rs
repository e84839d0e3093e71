//! What a caller has waited for and resolved before it starts a transfer.

use std::time::{Duration, Instant};

use super::query::AliasKey;

/// What the caller has waited for before it starts a transfer.
pub struct PriorWait {
    /// The deadlines for the acknowledgement and for unavailable ranges count from this time.
    pub started_at: Instant,
}

impl Default for PriorWait {
    fn default() -> Self {
        Self {
            started_at: Instant::now(),
        }
    }
}

impl PriorWait {
    pub fn merge(&mut self, other: Self) {
        self.started_at = self.started_at.min(other.started_at);
    }
}

/// A [`PriorWait`] that has ended, so that a later pause of this process does not prolong it.
#[derive(Default)]
pub(super) struct StartupWait {
    pub(super) waited: Duration,
    /// The titles that the caller has checked against the version.
    pub(super) titles: Vec<String>,
    /// Set if the caller has resolved `NAME@latest`.
    pub(super) alias_key: Option<AliasKey>,
}
