//! What the listener knows of a connection, to choose one to close at the connection limit.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

/// What a connection shares with the listener.
pub(super) struct Usage {
    /// The time of its last request or of its handshake. An unfinished handshake counts as used at
    /// its start: closing it first would only repeat it.
    pub used_at: Instant,
    /// Set before the listener drops its task to make room for another.
    pub is_evicted: bool,
}

pub(super) type SharedUsage = Arc<Mutex<Usage>>;
