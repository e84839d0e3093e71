//! Extends the timeouts on the contact between the leader and its followers while that contact is
//! irregular.
//!
//! A change of leader makes every peer attach again. On overloaded machines that load would cause
//! the next timeout. See `journal/raft-replica.md`.

use std::time::{Duration, Instant};

use cep_messages::raft::ReplicaId;

/// The tolerated silence, in multiples of the longest recent one that ended by itself.
const GAP_FACTOR: u32 = 4;
const MAX_TOLERANCE: Duration = Duration::from_secs(5);
const TOLERANCE_HALF_LIFE: Duration = Duration::from_secs(20);

/// A message from the leader or, on the leader, a response of a quorum.
#[derive(Clone, Copy)]
pub(super) struct Contact {
    pub term: u64,
    pub leader: ReplicaId,
    pub time: Instant,
}

pub(super) struct ContactHistory {
    last_contact: Option<Contact>,
    /// The time of the last call of [`Self::record_poll`], and the tolerance at that time.
    polled_at: Instant,
    tolerance: Duration,
}

impl ContactHistory {
    pub fn new(now: Instant) -> Self {
        Self {
            last_contact: None,
            polled_at: now,
            tolerance: Duration::ZERO,
        }
    }

    /// Records the latest contact. The caller polls regularly, so a late call shows a stall too.
    pub fn record_poll(&mut self, now: Instant, contact: Option<Contact>) {
        (self.tolerance, self.polled_at) = (self.get_tolerance(now), now);
        let Some(contact) = contact else { return };
        let previous = self.last_contact.replace(contact);
        if let Some(previous) = previous.filter(|previous| previous.term == contact.term) {
            let gap = contact.time.saturating_duration_since(previous.time);
            self.tolerance = self.tolerance.max(compute_tolerance(gap));
        }
    }

    /// Returns the silence that is no sign of a failure at `now`.
    pub fn get_tolerance(&self, now: Instant) -> Duration {
        let age = now.saturating_duration_since(self.polled_at);
        let decay = (-age.div_duration_f64(TOLERANCE_HALF_LIFE)).exp2();
        self.tolerance.mul_f64(decay).max(compute_tolerance(age))
    }

    /// Returns the last leader if its silence is still tolerated.
    pub fn find_awaited_leader(&self, now: Instant) -> Option<ReplicaId> {
        let contact = self.last_contact?;
        (now < contact.time + self.get_tolerance(now)).then_some(contact.leader)
    }
}

fn compute_tolerance(gap: Duration) -> Duration {
    MAX_TOLERANCE.min(gap * GAP_FACTOR)
}

#[cfg(test)]
mod tests {
    use super::*;

    const POLL_MS: u64 = 100;

    /// Returns how long a follower awaits its leader after contacts at `(term, milliseconds)`.
    fn measure_wait_ms(contacts: &[(u64, u64)]) -> u64 {
        let origin = Instant::now();
        let get_time = |time_ms| origin + Duration::from_millis(time_ms);
        let (mut history, end_ms) = (ContactHistory::new(origin), contacts[contacts.len() - 1].1);
        let has_timed_out = |&now_ms: &u64| {
            let latest = contacts.iter().rfind(|(_, time_ms)| *time_ms <= now_ms);
            let contact = latest.map(|&(term, time_ms)| Contact {
                term,
                leader: 1,
                time: get_time(time_ms),
            });
            history.record_poll(get_time(now_ms), contact);
            now_ms >= end_ms && history.find_awaited_leader(get_time(now_ms)).is_none()
        };
        let timeout_ms = (0..).step_by(POLL_MS as usize).find(has_timed_out);
        timeout_ms.unwrap() - end_ms
    }

    #[test]
    fn only_a_recent_silence_within_one_term_extends_the_wait() {
        assert_eq!(measure_wait_ms(&[(1, 0), (1, 100)]), 400);
        assert_eq!(measure_wait_ms(&[(1, 0), (2, 800)]), 400);
        assert_eq!(measure_wait_ms(&[(1, 0), (1, 800)]), 2900);
        assert_eq!(measure_wait_ms(&[(1, 0), (1, 60_000)]), 4400);
        let regular = (8..800).map(|index| (1, index * POLL_MS));
        let contacts: Vec<_> = [(1, 0)].into_iter().chain(regular).collect();
        assert_eq!(measure_wait_ms(&contacts), 400);
    }

    #[test]
    fn own_stall_is_tolerated_before_the_next_poll() {
        let time = Instant::now();
        let mut history = ContactHistory::new(time);
        let (term, leader) = (1, 2);
        history.record_poll(time, Some(Contact { term, leader, time }));
        let find_leader =
            |stall_s| history.find_awaited_leader(time + Duration::from_secs(stall_s));
        assert_eq!((find_leader(3), find_leader(6)), (Some(leader), None));
    }
}
