//! Decides whether the server is busy, so that optional pulls are referred to the scheduler.
//!
//! A referral helps only if other readers compete for this server: one reader that fills the link
//! alone would gain nothing. The scheduled pulls of other jobs do not count, since they have their
//! own shares. Nor does any scheduled pull count against a small read, which passes those in the queue.
//! See `journal/direct-reads.md` and `journal/small-reads-under-load.md`.

use std::time::{Duration, Instant};

use cep_messages::pull::Pull;
use cep_messages::share::Share;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// The number of waiting connections from which a backlog of the link makes the server busy.
const MIN_SHARING_COUNT: usize = 4;
/// The number of waiting connections from which the server is saturated, be it by its processor,
/// its disk or its link, and how long that must last.
const MIN_SATURATING_COUNT: usize = 16;
const SATURATION_THRESHOLD: Duration = Duration::from_millis(20);
/// The limit of the optional bytes of a small read. The planner would put a request of this size first.
const MAX_SMALL_READ_BYTES: u64 = 128 << 10;

/// Counts the connections that are waiting for the answer to a pull.
#[derive(Default)]
pub(super) struct Contention(Mutex<ContentionState>);

#[derive(Default)]
struct ContentionState {
    connection_count: usize,
    /// Those of each share, and under `None` those with optional pulls of any share.
    class_counts: FxHashMap<Option<Share>, usize>,
    saturated_since: Option<Instant>,
}

/// Counts one connection with unanswered pulls while it exists.
pub(super) struct WaitingConnection<'a>(&'a Contention, Option<Share>);

impl Contention {
    /// Counts a connection whose first unanswered pull is `pull`.
    pub fn add_connection(&self, pull: &Pull) -> WaitingConnection<'_> {
        let (mut state, class) = (self.0.lock(), (!pull.is_optional).then_some(pull.share));
        *state.class_counts.entry(class).or_default() += 1;
        state.connection_count += 1;
        if state.connection_count == MIN_SATURATING_COUNT {
            state.saturated_since = Some(Instant::now());
        }
        WaitingConnection(self, class)
    }

    pub fn is_saturated(&self, now: Instant) -> bool {
        let since = self.0.lock().saturated_since;
        since.is_some_and(|since| now >= since + SATURATION_THRESHOLD)
    }

    /// Returns whether the optional pulls of one connection, with `byte_count` bytes of `share`, are refused.
    pub fn is_busy(
        &self,
        now: Instant,
        (share, byte_count): (Share, u64),
        has_link_backlog: bool,
    ) -> bool {
        let state = self.0.lock();
        let count_class = |class| state.class_counts.get(&class).copied().unwrap_or(0);
        let mut count = count_class(None);
        if byte_count > MAX_SMALL_READ_BYTES {
            count += count_class(Some(share));
        }
        drop(state);
        (has_link_backlog && count >= MIN_SHARING_COUNT)
            || (count >= MIN_SATURATING_COUNT && self.is_saturated(now))
    }
}

impl Drop for WaitingConnection<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.connection_count -= 1;
        let count = state.class_counts.entry(self.1).or_default();
        *count -= 1;
        if *count == 0 {
            state.class_counts.remove(&self.1);
        }
        if state.connection_count < MIN_SATURATING_COUNT {
            state.saturated_since = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use cep_layout::VersionId;
    use cep_messages::share::Owner;

    use super::*;

    fn create_pull(job: &str, is_optional: bool) -> Pull {
        Pull {
            share: Share::new(Owner::default(), &job.parse().unwrap()),
            is_optional,
            ..Pull::new(VersionId(1), Vec::new())
        }
    }

    #[test]
    fn one_connection_never_makes_the_server_busy() {
        let (contention, pull) = (Contention::default(), create_pull("a", true));
        let _connection = contention.add_connection(&pull);
        assert!(!contention.is_busy(
            Instant::now() + SATURATION_THRESHOLD,
            (pull.share, u64::MAX),
            true
        ));
    }

    #[test]
    fn many_waiting_connections_are_busy_without_a_link_backlog() {
        let (contention, start) = (Contention::default(), Instant::now());
        let mut connections: Vec<_> = (0..MIN_SATURATING_COUNT)
            .map(|index| contention.add_connection(&create_pull(&index.to_string(), true)))
            .collect();
        let (later, share) = (Instant::now() + SATURATION_THRESHOLD, Share::default());
        assert!(!contention.is_busy(start, (share, u64::MAX), false));
        assert!(contention.is_busy(later, (share, u64::MAX), false));
        connections.pop();
        assert!(!contention.is_busy(later, (share, u64::MAX), false));
        assert!(contention.is_busy(later, (share, u64::MAX), true));
    }

    #[test]
    fn scheduled_pulls_make_the_server_busy_only_for_their_job() {
        let (contention, pull) = (Contention::default(), create_pull("a", false));
        let _connections = [(); MIN_SATURATING_COUNT].map(|()| contention.add_connection(&pull));
        let later = Instant::now() + SATURATION_THRESHOLD;
        assert!(contention.is_busy(later, (pull.share, u64::MAX), true));
        assert!(!contention.is_busy(later, (create_pull("b", true).share, u64::MAX), true));
    }

    #[test]
    fn only_optional_pulls_make_the_server_busy_for_a_small_read() {
        let contention = Contention::default();
        let [scheduled, optional] = [false, true].map(|is_optional| create_pull("a", is_optional));
        let _scheduled = [(); MIN_SATURATING_COUNT].map(|()| contention.add_connection(&scheduled));
        let later = Instant::now() + SATURATION_THRESHOLD;
        let is_busy = |byte_count| contention.is_busy(later, (optional.share, byte_count), true);
        assert!(!is_busy(MAX_SMALL_READ_BYTES) && is_busy(MAX_SMALL_READ_BYTES + 1));

        let _optional = [(); MIN_SHARING_COUNT].map(|()| contention.add_connection(&optional));
        assert!(is_busy(1));
    }
}
