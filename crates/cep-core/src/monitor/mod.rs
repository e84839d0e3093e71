//! The failure detector. "Unavailability" in `docs/architecture.md` states its invariants.
//!
//! A process has one [`HolderMonitor`], which gets the evidence of all its connections. Each reader
//! that waits for bytes has an [`AvailabilityWatch`], which asks the monitor for the evidence that
//! it lacks and derives a [`Verdict`]. The monitor has no timer, so an idle process sends nothing.

mod block_list;
mod handover;
mod holder;
mod holder_monitor;
#[cfg(test)]
mod tests;
mod timeouts;
mod watch;

pub use block_list::BlockList;
pub(crate) use block_list::collect_test_blocks;
pub use handover::{Handover, HolderEvidence, InheritedEvidence};
pub use holder_monitor::{HolderMonitor, MonitorAction, Reply, TestPull};
pub use timeouts::{
    ACKNOWLEDGEMENT_TIMEOUT, CHECK_INTERVAL, QUERY_INTERVAL, SUSPICION_TIMEOUT,
    UNAVAILABLE_THRESHOLD,
};
pub use watch::{AvailabilityWatch, LeafMap, Scope, UnavailableReason, Verdict};
