//! The replies of one holder that it lacks some positions.

use std::ops::Range;
use std::time::Duration;

use cep_layout::RangeSet;
use cep_messages::pull::Absence;
use rangemap::RangeMap;

use super::PROBE_TIMEOUT;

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
    /// or with their repetition once the holder has given the same reason for that long. Otherwise
    /// each range of one failed disk would add its own wait.
    pub fn add(
        &mut self,
        now: Duration,
        positions: &RangeSet,
        reason: Absence,
        final_at: Duration,
    ) {
        let earlier = self.0.iter().filter(|(_, reply)| reply.reason == reason);
        let final_at_s = earlier
            .map(|(_, reply)| reply.final_at_s.unwrap_or(0))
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

    /// Removes the replies that `served` contradicts, and all others of the same reason: what has
    /// repaired these positions has probably repaired those, and they are asked for again if not.
    pub fn withdraw(&mut self, served: &Range<u64>) {
        while let Some((_, reply)) = self.0.overlapping(served).next() {
            let withdrawn = self.select_by_reason(reply.reason);
            withdrawn.iter().for_each(|range| self.0.remove(range));
        }
    }

    pub fn select_all(&self) -> RangeSet {
        self.select(|_| true)
    }

    /// Returns the positions with a final reply, and with one that was due by `failed_at`, the time
    /// at which the holder is known not to answer any more.
    pub fn select_final(&self, failed_at: Option<Duration>) -> RangeSet {
        self.select(|reply| reply.final_at_s <= failed_at.map(|time| time.as_secs()))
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
        replies.add(now, &range.into(), reason, now + super::CONFIRMATION_DELAY);
        replies.select_final(None)
    };
    assert!(add_reply(0, 0..1, Absence::Blocked).is_empty());
    assert!(add_reply(11, 1..2, Absence::Blocked).is_empty());
    assert!(add_reply(11, 2..3, Absence::Damaged).is_empty());
    assert!(add_reply(13, 1..2, Absence::Blocked).is_empty());
    assert!(add_reply(14, 2..3, Absence::Damaged).is_empty());
    assert_eq!(add_reply(14, 1..2, Absence::Blocked), (1..2).into());
}
