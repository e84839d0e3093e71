//! What one process has observed of each source, over the pulls of all its readers.

use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::NodeId;
use rustc_hash::FxHashMap;

/// A source is silent once it has owed a response for this long, and has sent no part of any.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(1200);
/// How long a busy source is not asked again.
pub const BUSY_DELAY: Duration = Duration::from_millis(500);
/// How long other sources are preferred to a holder that was slow, busy or failing.
pub(super) const PENALTY_DURATION: Duration = Duration::from_secs(30);
/// The bounds of the interval between two comparisons of one source. It doubles with each, so the
/// repeated pulls take little of a link that is slow for all sources.
const MIN_COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
const MAX_COMPARISON_INTERVAL: Duration = Duration::from_secs(16);

/// The published and pinned files of a node, or else a cache, a stage or a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Source {
    pub address: SocketAddr,
    /// Set for the files of a node.
    pub holder: Option<NodeId>,
}

/// Why other sources are preferred, in ascending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Penalty {
    /// Another source was much faster at the same time.
    Slow,
    /// It has refused a pull because other receivers saturate it.
    Busy,
    /// It is silent, its connection has failed, or it has sent a corrupt block.
    Failed,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Meter {
    pub received_bytes: u64,
    /// While it owes a response: when that began, or when it last sent part of one.
    pub waiting_since: Option<Duration>,
    /// When a choice last selected it.
    pub selected_at: Option<Duration>,
    pub penalty: Option<(Penalty, Duration)>,
    /// Another node that has answered at its address.
    pub successor: Option<NodeId>,
    compared_at: Duration,
    comparison_interval: Duration,
}

impl Meter {
    pub fn is_silent(&self, now: Duration) -> bool {
        (self.waiting_since).is_some_and(|since| now >= since + SILENCE_TIMEOUT)
    }

    pub fn is_selected_within(&self, now: Duration, age: Duration) -> bool {
        self.selected_at.is_some_and(|time| now < time + age)
    }

    /// Returns the penalty if it is younger than `age`.
    pub fn get_penalty(&self, now: Duration, age: Duration) -> Option<Penalty> {
        let (penalty, time) = self.penalty?;
        (now < time + age).then_some(penalty)
    }

    /// Returns whether a pull of it may be repeated at another source, and if so counts that.
    pub fn take_comparison(&mut self, now: Duration) -> bool {
        let is_due = now >= self.compared_at + self.comparison_interval;
        if is_due {
            self.compared_at = now;
            self.comparison_interval = (self.comparison_interval * 2)
                .clamp(MIN_COMPARISON_INTERVAL, MAX_COMPARISON_INTERVAL);
        }
        is_due
    }
}

/// The meters of all sources of one process.
#[derive(Default)]
pub struct SourceMeters(FxHashMap<Source, Meter>);

impl SourceMeters {
    /// Sets whether `source` owes a handshake or the response to a pull, even a cancelled one.
    pub fn set_waiting(&mut self, now: Duration, source: Source, is_waiting: bool) {
        let since = &mut self.get_mut(source).waiting_since;
        *since = is_waiting.then(|| since.unwrap_or(now));
    }

    /// Another `byte_count` bytes of a response have arrived. Replies to probes do not count.
    pub fn record_response(&mut self, now: Duration, source: Source, byte_count: u64) {
        let meter = self.get_mut(source);
        meter.received_bytes += byte_count;
        meter.waiting_since = meter.waiting_since.and(Some(now));
    }

    /// Records the `node` that has answered in place of `source`.
    pub fn set_successor(&mut self, source: Source, node: Option<NodeId>) {
        self.get_mut(source).successor = node;
    }

    pub fn add_penalty(&mut self, now: Duration, source: Source, penalty: Penalty) {
        let meter = self.get_mut(source);
        meter.penalty = Some((penalty, now));
        if penalty == Penalty::Slow {
            meter.comparison_interval = Duration::ZERO;
        }
    }

    /// Returns whether `source` has owed a response for [`SILENCE_TIMEOUT`] without sending any.
    pub fn is_silent(&self, now: Duration, source: Source) -> bool {
        self.get(source).is_silent(now)
    }

    /// Forgets the sources that owe nothing, and of which nothing recent is known.
    pub fn remove_unused(&mut self, now: Duration) {
        self.0.retain(|_, meter| {
            meter.waiting_since.is_some()
                || meter.is_selected_within(now, PENALTY_DURATION)
                || meter.get_penalty(now, PENALTY_DURATION).is_some()
        });
    }

    pub(super) fn get(&self, source: Source) -> Meter {
        self.0.get(&source).copied().unwrap_or_default()
    }

    pub(super) fn get_mut(&mut self, source: Source) -> &mut Meter {
        self.0.entry(source).or_default()
    }
}
