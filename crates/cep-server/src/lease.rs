//! Decides when a holder without a session asks a receiver to renew its lease.
//!
//! A request that ends within seconds never queries the replicas, so it would not learn that they
//! lack the holder's heartbeats.

use std::time::Instant;

use cep_messages::liveness::NODE_HEARTBEAT_INTERVAL;
use parking_lot::Mutex;

/// The earliest time of the next request, or `None` while the holder has a session with a leader.
pub(crate) struct LeaseRenewal(Mutex<Option<Instant>>);

impl LeaseRenewal {
    pub fn new() -> Self {
        Self(Mutex::new(Some(Instant::now())))
    }

    pub fn set_attached(&self, is_attached: bool) {
        *self.0.lock() = (!is_attached).then(Instant::now);
    }

    /// Returns whether a request is due, and if so counts it as sent. It takes the place of a
    /// heartbeat, so all connections together get one for each heartbeat interval.
    pub fn take_request(&self, now: Instant) -> bool {
        let mut due_at = self.0.lock();
        let is_due = due_at.is_some_and(|due_at| now >= due_at);
        if is_due {
            *due_at = Some(now + NODE_HEARTBEAT_INTERVAL);
        }
        is_due
    }
}
