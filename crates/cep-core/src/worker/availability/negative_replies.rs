//! The replies of one holder that it lacks some positions.

use std::collections::BTreeSet;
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
pub(super) struct NegativeReplies(RangeMap<u64, NegativeReply>);

impl NegativeReplies {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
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
        let earlier = self
            .0
            .iter()
            .filter(|(_, reply)| shares_deadline && reply.reason == reason);
        let final_at_s = earlier
            .filter_map(|(_, reply)| reply.final_at_s)
            .filter(|&time_s| now.as_secs() < time_s + PROBE_INTERVAL.as_secs())
            .map(|time_s| time_s.max((now + PROBE_TIMEOUT).as_secs()))
            .fold(final_at.as_secs(), u64::min);
        for range in positions.ranges() {
            let repeated = self.0.overlapping(range).map(|(known, reply)| {
                let overlap = cep_layout::intersect_ranges(known, range);
                (overlap, reply.final_at_s)
            });
            let first = self.0.gaps(range).map(|gap| (gap, Some(final_at_s)));
            let replies = repeated.chain(first).map(|(range, final_at_s)| {
                let final_at_s = final_at_s.filter(|&time_s| now.as_secs() < time_s);
                (range, NegativeReply { reason, final_at_s })
            });
            self.0.extend(replies.collect::<Vec<_>>());
        }
    }

    /// Removes the replies that `served` contradicts. What has repaired those positions has probably
    /// repaired the others of their `segment` with the same reason, unless they are `listed_absent`.
    pub fn withdraw(&mut self, served: Range<u64>, segment: &Range<u64>, listed_absent: &RangeSet) {
        let contradicted = self.0.overlapping(&served);
        let reasons: BTreeSet<_> = contradicted.map(|(_, reply)| reply.reason).collect();
        for reason in reasons {
            let related = self.select_by_reason(reason).clip(segment.clone());
            self.remove(&related.subtract(listed_absent));
            self.0.remove(served.clone());
        }
    }

    /// Postpones the deadlines by `pause`: a reply that is read after it may be as old as its start.
    pub fn skip_pause(&mut self, pause: Duration) {
        for (range, mut reply) in std::mem::take(&mut self.0) {
            reply.final_at_s = reply.final_at_s.map(|time_s| time_s + pause.as_secs());
            self.0.insert(range, reply);
        }
    }

    pub fn remove(&mut self, positions: &RangeSet) {
        positions.iter().for_each(|range| self.0.remove(range));
    }

    pub fn has_blocked(&self, positions: &Range<u64>) -> bool {
        self.0
            .overlapping(positions)
            .any(|(_, reply)| reply.reason == Absence::Blocked)
    }

    pub fn has_final(&self, reason: Absence) -> bool {
        let mut replies = self.0.iter();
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
        let replies = self.0.iter().filter(|(_, reply)| predicate(reply));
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
