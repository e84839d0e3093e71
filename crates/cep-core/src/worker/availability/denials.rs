//! The answers of one live holder that it lacks some positions.

use std::time::Duration;

use cep_layout::RangeSet;
use rangemap::RangeMap;

use super::UnavailableReason;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Denial {
    /// The whole seconds of the time of the first denial, so that adjacent denials merge.
    since_s: u64,
    reason: UnavailableReason,
    is_confirmed: bool,
}

#[derive(Default)]
pub(super) struct Denials(RangeMap<u64, Denial>);

impl Denials {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Records a denial of `positions`. It confirms earlier ones that are at least `threshold` old.
    pub fn add(
        &mut self,
        now: Duration,
        positions: &RangeSet,
        reason: UnavailableReason,
        threshold: Duration,
    ) {
        let first = Denial {
            since_s: now.as_secs(),
            reason,
            is_confirmed: false,
        };
        for range in positions.ranges() {
            let repeated = self.0.overlapping(range).map(|(known, denial)| {
                let denial = Denial {
                    since_s: denial.since_s,
                    reason,
                    is_confirmed: now >= Duration::from_secs(denial.since_s) + threshold,
                };
                (
                    known.start.max(range.start)..known.end.min(range.end),
                    denial,
                )
            });
            let new = self.0.gaps(range).map(|gap| (gap, first));
            let denials: Vec<_> = repeated.chain(new).collect();
            self.0.extend(denials);
        }
    }

    /// Removes the denials that the holder's service of `positions` contradicts.
    pub fn withdraw(&mut self, positions: &RangeSet) {
        for range in positions.ranges() {
            match self.0.get(&range.start).map(|denial| denial.reason) {
                // Its files have been restored, so its other denials are out of date too.
                Some(UnavailableReason::Missing) => self.0.clear(),
                Some(_) => self.0.remove(range.clone()),
                None => {}
            }
        }
    }

    pub fn select_all(&self) -> RangeSet {
        self.select(|_| true)
    }

    pub fn select_confirmed(&self) -> RangeSet {
        self.select(|denial| denial.is_confirmed)
    }

    pub fn select_by_reason(&self, reason: UnavailableReason) -> RangeSet {
        self.select(|denial| denial.reason == reason)
    }

    fn select(&self, predicate: impl Fn(&Denial) -> bool) -> RangeSet {
        let denials = self.0.iter().filter(|(_, denial)| predicate(denial));
        denials.map(|(range, _)| range.clone()).collect()
    }
}
