//! Decides which replicas to connect to. It does no I/O.
//!
//! Thousands of clients run this at the same moment, so it spends few handshakes: one on the
//! leader, and one on a *standby* follower. The follower pushes the name of each new leader, so a
//! client needs no timeout to leave a leader that is paused or cut off. Other replicas are tried
//! one at a time, and only while these connections give no answer.

#[cfg(test)]
mod tests;

use std::time::Duration;

/// How long a connection attempt is the only one. Doubles with each attempt in progress.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// How long a follower's hint at a leader that does not answer is trusted: about one election.
const HINT_DELAY: Duration = Duration::from_secs(2);
/// After this much silence of the leader, other replicas are asked.
const SUSPICION_TIMEOUT: Duration = Duration::from_secs(4);
/// The bounds of the delay between the attempts on a replica that fails.
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// The bounds of the delay before the standby connection opens. Short commands never open one.
const MIN_STANDBY_DELAY: Duration = Duration::from_millis(500);
const MAX_STANDBY_DELAY: Duration = Duration::from_millis(2000);

/// What a replica has said about its term. Replicas are identified by their index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Announcement {
    pub term: u64,
    pub is_serving: bool,
    pub leader: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LinkState {
    Closed,
    Connecting,
    Open(Announcement),
}

struct Replica {
    state: LinkState,
    /// The earliest time of the next attempt, and the delay after that attempt fails.
    retry_at: Duration,
    retry_delay: Duration,
}

/// The state of the links to all replicas.
pub(super) struct Locator {
    replicas: Vec<Replica>,
    /// In `0.0..1.0`. Spreads the clients over time and over the followers.
    jitter: f64,
    /// The time of the latest attempt at discovery, or announcement about the leader.
    last_progress: Duration,
    leader_last_heard: Duration,
    highest_hint_term: u64,
}

impl Locator {
    pub(super) fn new(replica_count: usize, jitter: f64) -> Self {
        let create_replica = |_| Replica {
            state: LinkState::Closed,
            retry_at: Duration::ZERO,
            retry_delay: MIN_RECONNECT_DELAY,
        };
        Self {
            replicas: (0..replica_count).map(create_replica).collect(),
            jitter,
            last_progress: Duration::ZERO,
            leader_last_heard: Duration::ZERO,
            highest_hint_term: 0,
        }
    }

    /// Returns the index and term of the serving replica with the highest term.
    pub(super) fn get_leader(&self) -> Option<(usize, u64)> {
        let serving = self
            .iter_announcements()
            .filter(|(_, announcement)| announcement.is_serving);
        serving
            .map(|(index, announcement)| (index, announcement.term))
            .max_by_key(|&(_, term)| term)
    }

    pub(super) fn handle_announcement(
        &mut self,
        now: Duration,
        index: usize,
        announcement: Announcement,
    ) {
        self.replicas[index].state = LinkState::Open(announcement);
        self.replicas[index].retry_delay = MIN_RECONNECT_DELAY;
        self.last_progress = now;
        if announcement.is_serving {
            self.leader_last_heard = now;
        }
        if let Some(leader) = announcement
            .leader
            .filter(|_| announcement.term > self.highest_hint_term)
        {
            self.highest_hint_term = announcement.term;
            self.replicas[leader].retry_at = Duration::ZERO;
        }
    }

    pub(super) fn handle_closed(&mut self, now: Duration, index: usize) {
        let replica = &mut self.replicas[index];
        if matches!(replica.state, LinkState::Open(_)) {
            self.last_progress = now;
        }
        replica.state = LinkState::Closed;
        replica.retry_at = now + replica.retry_delay.mul_f64(1.0 + self.jitter);
        replica.retry_delay = (replica.retry_delay * 2).min(MAX_RECONNECT_DELAY);
    }

    /// Notes the time of the latest message from the replica of [`Self::get_leader`].
    pub(super) fn handle_leader_activity(&mut self, time: Duration) {
        self.leader_last_heard = time;
    }

    /// Returns a replica to connect to now. The caller answers with an announcement or a closure.
    pub(super) fn poll_connect(&mut self, now: Duration) -> Option<usize> {
        let is_due = |&(time, _): &(Duration, usize)| time <= now;
        let (_, index) = self.plan_hinted().filter(is_due).or_else(|| {
            self.plan_discovery()
                .filter(is_due)
                .inspect(|_| self.last_progress = now)
        })?;
        self.replicas[index].state = LinkState::Connecting;
        Some(index)
    }

    /// Returns the next time at which [`Self::poll_connect`] may return a replica.
    pub(super) fn poll_timeout(&self) -> Option<Duration> {
        self.plan_hinted()
            .into_iter()
            .chain(self.plan_discovery())
            .map(|(time, _)| time)
            .min()
    }

    /// Plans the connection to the leader that the replica with the highest term names.
    fn plan_hinted(&self) -> Option<(Duration, usize)> {
        let hints = self
            .iter_announcements()
            .filter_map(|(_, announcement)| Some((announcement.term, announcement.leader?)));
        let (_, leader) = hints.max()?;
        let replica = &self.replicas[leader];
        (replica.state == LinkState::Closed).then_some((replica.retry_at, leader))
    }

    /// Plans the connection to one more replica, in order to hear of a leader from it.
    fn plan_discovery(&self) -> Option<(Duration, usize)> {
        let connecting_count = self
            .replicas
            .iter()
            .filter(|replica| replica.state == LinkState::Connecting)
            .count();
        let hedge_delay = HEDGE_DELAY * (1 << connecting_count.saturating_sub(1));
        let has_standby = self
            .iter_announcements()
            .any(|(_, announcement)| !announcement.is_serving);
        let time = if self.get_leader().is_some() {
            let suspicion =
                (self.leader_last_heard + SUSPICION_TIMEOUT).max(self.last_progress + hedge_delay);
            let spread = (MAX_STANDBY_DELAY - MIN_STANDBY_DELAY).mul_f64(self.jitter);
            let standby =
                self.last_progress + (MIN_STANDBY_DELAY + spread) * (1 << connecting_count);
            if has_standby {
                suspicion
            } else {
                suspicion.min(standby)
            }
        } else if self
            .iter_announcements()
            .any(|(_, announcement)| announcement.leader.is_some())
        {
            self.last_progress + HINT_DELAY
        } else if has_standby || connecting_count > 0 {
            self.last_progress + hedge_delay
        } else {
            Duration::ZERO
        };
        let (index, replica) = self.select_closed_replica()?;
        Some((time.max(replica.retry_at), index))
    }

    /// Prefers a replica that has not failed, and of those the first, which bootstraps and
    /// therefore usually leads. The rest are taken in a rotation that differs between clients.
    fn select_closed_replica(&self) -> Option<(usize, &Replica)> {
        let other_count = self.replicas.len() - 1;
        let rotation = (self.jitter * 1e6) as usize;
        let others = (0..other_count).map(|offset| 1 + (rotation + offset) % other_count);
        std::iter::once(0)
            .chain(others)
            .map(|index| (index, &self.replicas[index]))
            .filter(|(_, replica)| replica.state == LinkState::Closed)
            .min_by_key(|(_, replica)| replica.retry_at)
    }

    fn iter_announcements(&self) -> impl Iterator<Item = (usize, Announcement)> {
        self.replicas
            .iter()
            .enumerate()
            .filter_map(|(index, replica)| match replica.state {
                LinkState::Open(announcement) => Some((index, announcement)),
                _ => None,
            })
    }
}
