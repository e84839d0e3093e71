//! Deterministic simulation of a cluster under faults, with one checker per promise.
//!
//! A seed determines a dataset, its holders, the workers, link rates and a schedule of faults.
//! The replicated tables, the leader, the planner and the worker state machine are the product's
//! code. Their drivers are models: Raft is one committed log with terms, a store is a set of
//! leaves, and a proof is a flag that says whether a block is corrupt. After the last fault every
//! request must complete or be answered. In an [`Overload`] scenario, every request must complete.

mod cache;
mod checkers;
mod dataset;
mod holder;
mod host;
mod injection;
mod lifecycle;
mod liveness;
mod monitoring;
mod network;
mod overload;
mod receiver;
mod resources;
mod schedule;
mod scheduler;
mod server;
mod session;
mod stream;
#[cfg(test)]
mod tests;
mod world;

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use world::World;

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
    /// [`Overload`] scenario, no request ends with such a report.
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

/// A defect in one of the models, which shows that a checker can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InjectedBug {
    /// A receiver stores blocks without verifying them.
    SkipVerification,
    /// A registration is acknowledged before it is replicated, so an election loses it.
    AcknowledgeBeforeCommit,
    /// A store drops the first leaf of a block and reports success.
    DropLeaf,
    /// A probe succeeds without an answer from the source.
    FakeProbeReply,
    /// A worker has no address for its holders and asks no replica, so it reports them without a probe.
    ForgetHolderAddresses,
    /// A restarted worker ignores its journal.
    IgnoreJournal,
    /// A stream pulls everything at once.
    IgnoreWindow,
    /// A stream discards its store before the consumer has read it.
    DiscardUnconsumed,
    /// A cache keeps a removed version.
    IgnoreCacheRemoval,
    /// A worker tells a second leader that it needs nothing, and then stays silent. It also sends
    /// no direct pull, which would make up for that.
    SkipSnapshotAfterFailover,
}

/// A scenario with many workers, healthy holders, and one resource that is far too small.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overload {
    /// Each holder has a fraction of a core.
    HolderCpu,
    /// All workers share a fraction of a core.
    WorkerCpu,
    /// The schedulers have a fraction of a core.
    SchedulerCpu,
    /// All processes share a fraction of a core, and the leader is paused once.
    SharedCpu,
    /// Each run of leaves costs a long seek.
    HolderDisk,
    /// The holders share one slow uplink.
    HolderLink,
    /// The workers share one slow downlink.
    WorkerLink,
}

impl Overload {
    /// Every scenario, with its name on the command line.
    pub const ALL: [(&str, Self); 7] = [
        ("holder-cpu", Self::HolderCpu),
        ("worker-cpu", Self::WorkerCpu),
        ("scheduler-cpu", Self::SchedulerCpu),
        ("shared-cpu", Self::SharedCpu),
        ("holder-disk", Self::HolderDisk),
        ("holder-link", Self::HolderLink),
        ("worker-link", Self::WorkerLink),
    ];
}

/// The parameters of a run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    pub seed: u64,
    pub bug: Option<InjectedBug>,
    /// Replaces the random faults.
    pub overload: Option<Overload>,
    /// Replaces the random rate of [`Overload::HolderLink`].
    pub holder_link_bytes_per_s: Option<f64>,
    /// Whether most workers are ordered streams, with consumers that are slow or block.
    pub has_streams: bool,
    /// Whether every event is printed to standard error.
    pub is_traced: bool,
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
    /// Periodic checks that found a report in an [`Overload`] scenario.
    OverloadReports,
    /// The virtual duration of the run.
    Seconds,
}

/// How often each [`Counter`] was incremented.
pub type Counts = std::collections::BTreeMap<Counter, u64>;

/// Runs one seed to its end or to its first violation.
pub fn run_simulation(options: Options) -> Result<Counts, Violation> {
    let mut world = World::new(options);
    if let Err(payload) = catch_unwind(AssertUnwindSafe(|| world.run())) {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        let message = message.or_else(|| payload.downcast_ref::<&str>().copied());
        world.report_violation(
            Promise::NoPanic,
            message.unwrap_or("unknown panic").to_owned(),
        );
    }
    world.counts.extend([
        (Counter::Handshakes, world.network.handshake_count),
        (Counter::Seconds, world.network.now.as_secs()),
    ]);
    world.violation.map_or(Ok(world.counts), Err)
}
