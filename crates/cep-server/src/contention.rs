//! Decides whether the server is busy, so that optional pulls are referred to the scheduler.
//!
//! A referral helps only if other readers compete for this server: one reader that fills the link
//! alone would gain nothing. See `journal/direct-reads.md`.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The number of waiting connections from which a backlog of the link makes the server busy.
const MIN_SHARING_COUNT: usize = 4;
/// The number of waiting connections from which the server is saturated, be it by its processor,
/// its disk or its link, and how long that must last.
const MIN_SATURATING_COUNT: usize = 16;
const SATURATION_THRESHOLD: Duration = Duration::from_millis(20);

/// Counts the connections that are waiting for the answer to a pull.
#[derive(Default)]
pub(super) struct Contention(Mutex<ContentionState>);

#[derive(Default)]
struct ContentionState {
    connection_count: usize,
    saturated_since: Option<Instant>,
}

/// Counts one connection with unanswered pulls while it exists.
pub(super) struct WaitingConnection<'a>(&'a Contention);

impl Contention {
    pub fn add_connection(&self) -> WaitingConnection<'_> {
        let mut state = self.0.lock();
        state.connection_count += 1;
        if state.connection_count == MIN_SATURATING_COUNT {
            state.saturated_since = Some(Instant::now());
        }
        WaitingConnection(self)
    }

    pub fn is_busy(&self, now: Instant, has_link_backlog: bool) -> bool {
        let state = self.0.lock();
        let is_saturated = |since| now >= since + SATURATION_THRESHOLD;
        (has_link_backlog && state.connection_count >= MIN_SHARING_COUNT)
            || state.saturated_since.is_some_and(is_saturated)
    }
}

impl Drop for WaitingConnection<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.connection_count -= 1;
        if state.connection_count < MIN_SATURATING_COUNT {
            state.saturated_since = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_connection_never_makes_the_server_busy() {
        let contention = Contention::default();
        let _connection = contention.add_connection();
        assert!(!contention.is_busy(Instant::now() + SATURATION_THRESHOLD, true));
    }

    #[test]
    fn many_waiting_connections_are_busy_without_a_link_backlog() {
        let (contention, start) = (Contention::default(), Instant::now());
        let mut connections: Vec<_> = (0..MIN_SATURATING_COUNT)
            .map(|_| contention.add_connection())
            .collect();
        let later = Instant::now() + SATURATION_THRESHOLD;
        assert!(!contention.is_busy(start, false));
        assert!(contention.is_busy(later, false));
        connections.pop();
        assert!(!contention.is_busy(later, false));
        assert!(contention.is_busy(later, true));
    }
}
