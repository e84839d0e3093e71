//! The identifiers of simulated hosts, processes and connections.

use std::time::Duration;

/// A machine. The holders come first, then the workers, then one scheduler per term.
pub type HostId = usize;

/// Never reused. A stage counts as a process of its holder's host.
pub type ProcessId = usize;

pub type ConnectionId = usize;

/// The time of something that never happens.
pub const NEVER: Duration = Duration::from_secs(1 << 40);
