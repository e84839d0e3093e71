//! The result of a run: a violated promise, or the counts of its events.

use std::fmt;
use std::time::Duration;

/// A property that the simulation checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A complete output has no corrupt leaf.
    Integrity,
    /// Every leader knows every acknowledged request, and its final state is the worker's outcome.
    DurableRequests,
    /// Exactly the requested leaves are stored, each once, or else reported as unavailable.
    ExactCoverage,
    /// A range whose holders are all unreachable is reported within 30 s.
    BoundedSilence,
    /// No range is reported as unavailable while it has a reachable, intact holder. In an
    /// [`Overload`](super::options::Overload) scenario, no request ends with such a report.
    NoFalseUnavailability,
    /// No durable leaf is pulled again.
    NoResend,
    /// After the last fault, requests make progress until they are complete or answered.
    Liveness,
    /// A stream stores no more than its window.
    BoundedWindow,
    /// After the last fault, no running holder caches a removed version.
    CacheRemoval,
    /// No state machine panics.
    NoPanic,
}

/// The first broken promise of a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub seed: u64,
    pub time: Duration,
    pub promise: Promise,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            seed,
            time,
            promise,
            detail,
        } = self;
        write!(
            formatter,
            "seed {seed} at {time:.3?}: {promise:?}: {detail}"
        )
    }
}

/// Something that a run exercises. The counts show that the seeds reach each mechanism.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counter {
    Events,
    Faults,
    Elections,
    Completions,
    UnavailableAnswers,
    Abandonments,
    Resumptions,
    FailedProofs,
    RelayedPulls,
    DeferredPulls,
    DirectPulls,
    StagedPulls,
    CachedPulls,
    /// Pulls beyond the window of a stream, which test a holder.
    TestPulls,
    /// The times that a stream has discarded consumed leaves.
    WindowSteps,
    Handshakes,
    /// Periodic checks that found a report in an [`Overload`](super::options::Overload) scenario.
    OverloadReports,
    /// The virtual duration of the run.
    Seconds,
}

/// How often each [`Counter`] was incremented.
pub type Counts = std::collections::BTreeMap<Counter, u64>;
