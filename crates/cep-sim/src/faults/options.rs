//! The options of a run.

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
