//! The replies of one holder that it lacks some positions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use cep_layout::RangeSet;
use cep_messages::pull::Absence;
use rangemap::RangeMap;

use super::{PROBE_INTERVAL, PROBE_TIMEOUT};

#[derive(Clone, Copy, PartialEq, Eq)]
struct NegativeReply {
    reason: Absence,
    /// The second from which a repetition is final, or `None` once there was one. Whole seconds let
    /// adjacent entries merge.
    final_at_s: Option<u64>,
}

#[derive(Default)]
pub(super) struct NegativeReplies {
    replies: RangeMap<u64, NegativeReply>,
    /// The ranges that have been given each deadline and reason. Some may no longer have them.
    ranges_by_deadline: BTreeMap<(u64, Absence), Vec<Range<u64>>>,
}

impl NegativeReplies {
    pub fn is_empty(&self) -> bool {
        self.replies.is_empty()
    }

    /// Records a reply for `positions`. Those without an earlier one can be final from `final_at`,
    /// or with the current replies of the same reason if it `shares_deadline`. Otherwise each range
    /// of one failed disk would add its own wait.
    pub fn add(
        &mut self,
        now: Duration,
        positions: &RangeSet,
        reason: Absence,
        final_at: Duration,
        shares_deadline: bool,
    ) {
        let shared_s = self
            .find_earliest_deadline(now, reason)
            .filter(|_| shares_deadline);
        let shared_s = shared_s.map(|time_s| time_s.max((now + PROBE_TIMEOUT).as_secs()));
        let final_at_s = final_at.as_secs().min(shared_s.unwrap_or(u64::MAX));
        for range in positions.ranges() {
            let repeated = self.replies.overlapping(range).map(|(known, reply)| {
                let overlap = cep_layout::intersect_ranges(known, range);
                (overlap, reply.final_at_s)
            });
            let first = self.replies.gaps(range).map(|gap| (gap, Some(final_at_s)));
            let replies = repeated.chain(first).map(|(range, final_at_s)| {
                let final_at_s = final_at_s.filter(|&time_s| now.as_secs() < time_s);
                (range, NegativeReply { reason, final_at_s })
            });
            for (range, reply) in replies.collect::<Vec<_>>() {
                self.insert_reply(range, reply);
            }
        }
    }

    fn insert_reply(&mut self, range: Range<u64>, reply: NegativeReply) {
        if let Some(time_s) = reply.final_at_s {
            let ranges = self.ranges_by_deadline.entry((time_s, reply.reason));
            ranges.or_default().push(range.clone());
        }
        self.replies.insert(range, reply);
    }

    /// Returns the earliest deadline of a reply with `reason`, except those that are overdue by
    /// [`PROBE_INTERVAL`]. Its amortized time does not grow with the number of replies.
    fn find_earliest_deadline(&mut self, now: Duration, reason: Absence) -> Option<u64> {
        self.ranges_by_deadline.retain(|&(time_s, reason), ranges| {
            let expected = NegativeReply {
                reason,
                final_at_s: Some(time_s),
            };
            let is_stale = |range: &mut Range<u64>| {
                let mut replies = self.replies.overlapping(&*range);
                replies.all(|(_, reply)| *reply != expected)
            };
            while ranges.pop_if(is_stale).is_some() {}
            !ranges.is_empty() && now.as_secs() < time_s + PROBE_INTERVAL.as_secs()
        });
        let mut keys = self.ranges_by_deadline.keys();
        keys.find_map(|&(time_s, other)| (other == reason).then_some(time_s))
    }

    /// Removes the replies that `served` contradicts. What has repaired those positions has probably
    /// repaired the others of their `segment` with the same reason, unless they are `listed_absent`.
    pub fn withdraw(&mut self, served: Range<u64>, segment: &Range<u64>, listed_absent: &RangeSet) {
        let contradicted = self.replies.overlapping(&served);
        let reasons: BTreeSet<_> = contradicted.map(|(_, reply)| reply.reason).collect();
        for reason in reasons {
            let related = self.select_by_reason(reason).clip(segment.clone());
            self.remove(&related.subtract(listed_absent));
            self.replies.remove(served.clone());
        }
    }

    /// Postpones the deadlines by `pause`: a reply that is read after it may be as old as its start.
    pub fn skip_pause(&mut self, pause: Duration) {
        for (range, mut reply) in std::mem::take(&mut self.replies) {
            reply.final_at_s = reply.final_at_s.map(|time_s| time_s + pause.as_secs());
            self.insert_reply(range, reply);
        }
    }

    pub fn remove(&mut self, positions: &RangeSet) {
        positions
            .iter()
            .for_each(|range| self.replies.remove(range));
    }

    pub fn has_blocked(&self, positions: &Range<u64>) -> bool {
        self.replies
            .overlapping(positions)
            .any(|(_, reply)| reply.reason == Absence::Blocked)
    }

    pub fn has_final(&self, reason: Absence) -> bool {
        let mut replies = self.replies.iter();
        replies.any(|(_, reply)| reply.reason == reason && reply.final_at_s.is_none())
    }

    pub fn select_all(&self) -> RangeSet {
        self.select(|_| true)
    }

    /// Returns the positions with a final reply, and with one that was due by `due_at`.
    pub fn select_final(&self, due_at: Option<Duration>) -> RangeSet {
        self.select(|reply| reply.final_at_s <= due_at.map(|time| time.as_secs()))
    }

    pub fn select_by_reason(&self, reason: Absence) -> RangeSet {
        self.select(|reply| reply.reason == reason)
    }

    fn select(&self, predicate: impl Fn(&NegativeReply) -> bool) -> RangeSet {
        let replies = self.replies.iter().filter(|(_, reply)| predicate(reply));
        replies.map(|(range, _)| range.clone()).collect()
    }
}

#[test]
fn a_further_range_with_the_same_reason_needs_only_one_repetition() {
    let mut replies = NegativeReplies::default();
    let mut add_reply = |time_s, range: Range<u64>, reason| {
        let now = Duration::from_secs(time_s);
        replies.add(
            now,
            &range.into(),
            reason,
            now + super::CONFIRMATION_DELAY,
            true,
        );
        replies.select_final(None)
    };
    assert!(add_reply(0, 0..1, Absence::Blocked).is_empty());
    assert!(add_reply(11, 1..2, Absence::Blocked).is_empty());
    assert!(add_reply(11, 2..3, Absence::Damaged).is_empty());
    assert!(add_reply(13, 1..2, Absence::Blocked).is_empty());
    assert!(add_reply(14, 2..3, Absence::Damaged).is_empty());
    assert_eq!(add_reply(14, 1..2, Absence::Blocked), (1..2).into());
}

#[test]
fn index_of_deadlines_matches_a_scan_of_all_replies() {
    use rand::{Rng, SeedableRng};
    let mut random = rand::rngs::SmallRng::seed_from_u64(1);
    let (mut replies, mut now) = (NegativeReplies::default(), Duration::ZERO);
    for _ in 0..20_000 {
        now += Duration::from_millis(random.random_range(0..2000));
        let start = random.random_range(0..100);
        let positions = RangeSet::from(start..start + random.random_range(1..20));
        let reason = [Absence::Blocked, Absence::Damaged][random.random_range(0..2)];
        match random.random_range(0..10) {
            0 => replies.skip_pause(Duration::from_secs(random.random_range(0..4))),
            1..5 => replies.remove(&positions),
            _ => {
                let final_at = now + super::CONFIRMATION_DELAY;
                replies.add(now, &positions, reason, final_at, random.random());
            }
        }

        let expected = replies
            .replies
            .iter()
            .filter_map(|(_, reply)| reply.final_at_s.filter(|_| reply.reason == reason))
            .filter(|time_s| now.as_secs() < time_s + PROBE_INTERVAL.as_secs())
            .min();
        assert_eq!(replies.find_earliest_deadline(now, reason), expected);
    }
}
