//! Decides what automatic repair examines next. See `journal/automatic-repair.md`.
//!
//! Announcements only select the work. A copy is added after its holders have reported what they
//! have, and deleted after they have hashed it, both by the rules of [`crate::replication`].

mod dead_times;
mod scan;

pub use dead_times::DeadTimes;
pub use scan::{DeficientSegments, Findings, NodeState, VersionScan};
