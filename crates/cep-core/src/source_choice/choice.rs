//! The attempts of one pull at its sources.

use std::net::SocketAddr;
use std::time::Duration;

use super::meters::{BUSY_DELAY, PENALTY_DURATION, Penalty, SILENCE_TIMEOUT, Source, SourceMeters};
use crate::monitor::HolderMonitor;

/// The age from which a pull of a holder may be repeated at another source, and the interval at
/// which a waiting choice is polled. That of a cache, which may have to fetch the block, is repeated
/// after [`SILENCE_TIMEOUT`].
pub const COMPARISON_DELAY: Duration = Duration::from_millis(200);
/// A source is slow if another one has delivered this many times its bytes in the same time.
const SLOWNESS_FACTOR: u64 = 4;
/// The interval at which a silent source gets another pull, and how long a cache keeps its penalty.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// How often one pull returns to a holder that has failed it, and has then passed a test.
const MAX_RETURN_COUNT: u32 = 3;

/// What the driver must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Send the pull to this source too.
    Pull(Source),
    Cancel(Source),
    /// Poll again after a response, or after [`COMPARISON_DELAY`].
    Wait,
    /// Every remaining source is silent.
    Silent,
    /// No source remains but busy ones.
    Busy,
    /// No source remains.
    Exhausted,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Attempt {
    Untried,
    Pending { started_at: Duration },
    Busy,
    Ended,
}

struct Candidate {
    source: Source,
    attempt: Attempt,
    /// The bytes of its meter at the start of the latest attempt of any candidate.
    baseline_bytes: u64,
    return_count: u32,
}

/// The choice among the sources of one pull. Call [`Self::poll_step`] after any change.
pub struct SourceChoice {
    /// In order of preference.
    candidates: Vec<Candidate>,
    is_optional: bool,
    latest: Option<Source>,
}

impl SourceChoice {
    /// Creates a choice among `sources`, which are in order of preference. Only a pull that
    /// `is_optional` leaves a busy source alone, and may go to a node that has replaced one.
    pub fn new(sources: impl IntoIterator<Item = Source>, is_optional: bool) -> Self {
        Self {
            candidates: sources.into_iter().map(Candidate::new).collect(),
            is_optional,
            latest: None,
        }
    }

    pub fn poll_step(
        &mut self,
        now: Duration,
        meters: &mut SourceMeters,
        monitor: &HolderMonitor,
    ) -> Step {
        if self.is_optional {
            self.add_successors(meters);
        }
        for candidate in self.candidates.iter_mut().filter(|_| self.is_optional) {
            let penalty = meters.get(candidate.source).get_penalty(now, BUSY_DELAY);
            if candidate.attempt == Attempt::Untried && penalty == Some(Penalty::Busy) {
                candidate.attempt = Attempt::Busy;
            }
            // Its readers would otherwise return to the holder that the cache is to relieve.
            if candidate.attempt == Attempt::Busy && candidate.source.holder.is_none() {
                return Step::Busy;
            }
        }
        let rank = |source| find_penalty(now, source, meters, monitor);
        let untried = self.candidates.iter().filter(|candidate| {
            let meter = meters.get(candidate.source);
            candidate.attempt == Attempt::Untried
                && !(meter.is_silent(now) && meter.is_selected_within(now, RETRY_INTERVAL))
        });
        let untried = untried.map(|candidate| (rank(candidate.source), candidate.source));
        let next = untried.clone().min_by_key(|&(penalty, _)| penalty);
        let ((next_penalty, next), (current, started_at)) =
            match (next, self.find_current_attempt(now, meters)) {
                (Some(next), Some(current)) => (next, current),
                (Some((_, next)), None) => return self.start_attempt(now, next, meters),
                (None, Some(_)) => return Step::Wait,
                (None, None) => return self.describe_end(),
            };
        let penalty = rank(current);
        if next_penalty.is_none() && penalty == Some(Penalty::Slow) {
            self.set_attempt(current, Attempt::Untried);
            return Step::Cancel(current);
        }
        let delay = current.holder.map_or(SILENCE_TIMEOUT, |_| COMPARISON_DELAY);
        if now < started_at + delay
            || next_penalty > penalty.max(Some(Penalty::Slow))
            || self.is_comparing(meters)
        {
            return Step::Wait;
        }
        // The sources take turns, or two slow ones would only be compared with each other.
        let get_key = |&(penalty, source): &_| (penalty, meters.get(source).selected_at);
        let other = untried.min_by_key(get_key).map_or(next, |(_, other)| other);
        // The comparisons of a failed source need no limit: they repeat nothing that arrives.
        match penalty == Some(Penalty::Failed) || meters.get_mut(current).take_comparison(now) {
            true => self.start_attempt(now, other, meters),
            false => Step::Wait,
        }
    }

    /// `source` has failed, or has answered with less than the reader needs.
    pub fn handle_end(&mut self, source: Source) {
        self.set_attempt(source, Attempt::Ended);
    }

    pub fn handle_busy(&mut self, now: Duration, source: Source, meters: &mut SourceMeters) {
        meters.add_penalty(now, source, Penalty::Busy);
        self.set_attempt(source, Attempt::Busy);
    }

    /// The holder `source` has named the `cache` of the pull, or is to be asked again.
    pub fn handle_referral(&mut self, source: Source, cache: Option<SocketAddr>) {
        self.set_attempt(source, Attempt::Untried);
        if let Some(address) = cache {
            self.add_candidate(
                0,
                Source {
                    address,
                    holder: None,
                },
            );
        }
    }

    /// `source` has served the whole pull. If it was asked last, the others may be slow.
    pub fn handle_delivery(&self, now: Duration, source: Source, meters: &mut SourceMeters) {
        let mut candidates = self.candidates.iter();
        let winner = candidates.find(|other| other.source == source && self.latest == Some(source));
        let Some(winner_bytes) = winner.map(|winner| winner.count_new_bytes(meters)) else {
            return;
        };
        for other in self.candidates.iter().filter(|other| other.is_pending()) {
            if other.count_new_bytes(meters) * SLOWNESS_FACTOR < winner_bytes {
                meters.add_penalty(now, other.source, Penalty::Slow);
                meters.get_mut(source).penalty = None;
            }
        }
    }

    pub(super) fn iter_sources(&self) -> impl Iterator<Item = Source> {
        self.candidates.iter().map(|candidate| candidate.source)
    }

    /// Lets the pull return to the failed holders that have recovered. Returns whether any source may
    /// yet serve it. It is for a reader that takes the first response.
    pub(super) fn restore_recovered(&mut self, monitor: &HolderMonitor) -> bool {
        let can_return = |candidate: &Candidate| candidate.return_count < MAX_RETURN_COUNT;
        for candidate in &mut self.candidates {
            if candidate.attempt == Attempt::Ended
                && can_return(candidate)
                && (candidate.source.holder).is_some_and(|node| !monitor.is_failing(node))
            {
                (candidate.attempt, candidate.return_count) =
                    (Attempt::Untried, candidate.return_count + 1);
            }
        }
        (self.candidates.iter())
            .any(|candidate| candidate.attempt != Attempt::Ended || can_return(candidate))
    }

    /// A node that has lost its identity may have published the same bytes again. A direct read has
    /// cached its holders, and may have no leader to learn that from.
    fn add_successors(&mut self, meters: &SourceMeters) {
        for index in 0..self.candidates.len() {
            let source = self.candidates[index].source;
            if let holder @ Some(_) = meters.get(source).successor {
                self.add_candidate(self.candidates.len(), Source { holder, ..source });
            }
        }
    }

    fn add_candidate(&mut self, index: usize, source: Source) {
        if !self.iter_sources().any(|other| other == source) {
            self.candidates.insert(index, Candidate::new(source));
        }
    }

    /// Returns whether several attempts run, and bytes have arrived since the start of the latest.
    fn is_comparing(&self, meters: &SourceMeters) -> bool {
        let mut pending = self
            .candidates
            .iter()
            .filter(|candidate| candidate.is_pending());
        pending.clone().count() > 1
            && pending.any(|candidate| candidate.count_new_bytes(meters) > 0)
    }

    /// Returns the source and the start of the newest attempt that is not silent.
    fn find_current_attempt(
        &self,
        now: Duration,
        meters: &SourceMeters,
    ) -> Option<(Source, Duration)> {
        let attempts = self.candidates.iter().filter_map(|candidate| {
            let Attempt::Pending { started_at } = candidate.attempt else {
                return None;
            };
            let is_new = now < started_at + SILENCE_TIMEOUT;
            (is_new || !meters.is_silent(now, candidate.source))
                .then_some((candidate.source, started_at))
        });
        attempts.max_by_key(|&(_, started_at)| started_at)
    }

    fn start_attempt(&mut self, now: Duration, source: Source, meters: &mut SourceMeters) -> Step {
        self.set_attempt(source, Attempt::Pending { started_at: now });
        (self.latest, meters.get_mut(source).selected_at) = (Some(source), Some(now));
        for candidate in &mut self.candidates {
            candidate.baseline_bytes = meters.get(candidate.source).received_bytes;
        }
        Step::Pull(source)
    }

    fn set_attempt(&mut self, source: Source, attempt: Attempt) {
        let mut candidates = self.candidates.iter_mut();
        if let Some(candidate) = candidates.find(|candidate| candidate.source == source) {
            candidate.attempt = attempt;
        }
    }

    fn describe_end(&self) -> Step {
        let mut attempts = self.candidates.iter().map(|candidate| candidate.attempt);
        if attempts.clone().any(|attempt| attempt == Attempt::Busy) {
            Step::Busy
        } else if attempts.any(|attempt| attempt != Attempt::Ended) {
            Step::Silent
        } else {
            Step::Exhausted
        }
    }
}

impl Candidate {
    fn new(source: Source) -> Self {
        Self {
            source,
            attempt: Attempt::Untried,
            baseline_bytes: 0,
            return_count: 0,
        }
    }

    fn count_new_bytes(&self, meters: &SourceMeters) -> u64 {
        (meters.get(self.source).received_bytes).saturating_sub(self.baseline_bytes)
    }

    fn is_pending(&self) -> bool {
        matches!(self.attempt, Attempt::Pending { .. })
    }
}

/// Returns why other sources are preferred to `source`. A failing holder still gets one pull per
/// [`PENALTY_DURATION`], because nothing else tests it while another holder has its bytes.
fn find_penalty(
    now: Duration,
    source: Source,
    meters: &SourceMeters,
    monitor: &HolderMonitor,
) -> Option<Penalty> {
    let meter = meters.get(source);
    let is_failing = source.holder.is_some_and(|node| monitor.is_failing(node));
    if meter.is_silent(now) || is_failing && meter.is_selected_within(now, PENALTY_DURATION) {
        return Some(Penalty::Failed);
    }
    match source.holder {
        Some(_) => meter.get_penalty(now, PENALTY_DURATION),
        None => (meter.get_penalty(now, RETRY_INTERVAL)).filter(|&kind| kind != Penalty::Busy),
    }
}
