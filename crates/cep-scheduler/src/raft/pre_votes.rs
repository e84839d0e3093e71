//! Grants a pre-vote to only one of the candidates that start at the same time.
//!
//! Otherwise a voter syncs a vote for each of them in turn, which takes seconds on a slow disk.

use std::time::{Duration, Instant};

use cep_messages::raft::ReplicaId;

/// For this long after a grant, other candidates get none. The first one's vote request arrives meanwhile.
const EXCLUSIVE_DURATION: Duration = Duration::from_millis(100);
/// The least interval between such grants, so that a candidate that cannot win excludes others only once.
const EXCLUSIVE_INTERVAL: Duration = Duration::from_secs(3);

/// The last exclusive grant.
#[derive(Default)]
pub(super) struct PreVoteGrant(Option<(ReplicaId, Instant)>);

impl PreVoteGrant {
    /// Returns whether `candidate` may get the pre-vote that Raft would grant at `now`.
    pub fn try_grant(&mut self, now: Instant, candidate: ReplicaId) -> bool {
        self.0
            .take_if(|(_, time)| now >= *time + EXCLUSIVE_INTERVAL);
        let (first, time) = *self.0.get_or_insert((candidate, now));
        first == candidate || now >= time + EXCLUSIVE_DURATION
    }
}

#[test]
fn first_candidate_excludes_others_only_briefly_and_once() {
    let (mut grant, start) = (PreVoteGrant::default(), Instant::now());
    let requests = [
        (0, 1),
        (1, 2),
        (2, 1),
        (450, 1),
        (451, 2),
        (5000, 2),
        (5001, 1),
    ];
    let grants = requests.map(|(time_ms, candidate)| {
        grant.try_grant(start + Duration::from_millis(time_ms), candidate)
    });
    assert_eq!(grants, [true, false, true, true, true, true, false]);
}
