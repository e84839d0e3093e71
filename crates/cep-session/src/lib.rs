//! What nodes and workers share: their error type, their options, and the client of the schedulers.

pub mod address;
pub mod agent;
mod blocking;
pub mod catalog;
mod error;
mod options;
mod saving;
mod scheduler_client;
mod stall;
mod stopwatch;

pub use blocking::{resume_panic, run_blocking};
pub use error::{Error, ErrorKind};
pub use options::{PeerOptions, PeerSettings, WaitLimits, parse_rate};
pub use saving::save_changes;
pub use scheduler_client::{
    ClusterStatus, DirectLinkGuard, EpochFile, LEADER_TIMEOUT, LivenessWatcher, ReplicaEntry,
    SchedulerClient, Session, SessionEnd, SessionEvent, describe_wrong_reply, get_cluster_status,
};
pub use stall::wait_unless_stalled;
pub use stopwatch::{Stopwatch, get_next_tick, round_up_to_tick};
