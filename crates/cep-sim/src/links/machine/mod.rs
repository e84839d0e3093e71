//! Machines that their cores limit, and whose agents have tasks, windows and a cache that evicts.
//!
//! It applies if [`Options::machines`](super::Options::machines) is set. The receivers are the real ones. The
//! cache and the tasks' backlogs follow the policies of `cep-agent`, which depend on real time and payload.

mod agent;
mod cache;
mod cores;
#[cfg(test)]
mod hot_holder_tests;
mod summary;
mod task;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::Duration;

use cache::Cache;
use cep_layout::SegmentId;
use cores::Cores;
use rustc_hash::FxHashMap;
use task::Task;

use super::HostIndex;
use super::messages::Job;

const SLOW_HOLDER_INTERVAL: usize = 32;
const STALLED_HOST_INTERVAL: usize = 64;
const STALLED_PATH_INTERVAL: usize = 10;
/// The time between two stalls of a path.
const STALL_GAP: Duration = Duration::from_secs(2);

/// Each rate is that of a machine whose cores do nothing else, in bytes per second.
#[derive(Clone, Debug)]
pub struct MachineOptions {
    pub send_rate: u64,
    pub holder_send_rate: u64,
    pub receive_rate: u64,
    /// The rate at which tasks take their bytes from the cache and write them.
    pub write_rate: u64,
    pub cache_bytes: u64,
    /// The time between two new slabs of a cache that can reuse one and has a third of its size.
    pub cache_growth_interval: Duration,
    /// The shortest interval between two updates of a receiver's demand.
    pub demand_interval: Duration,
    /// Whether the time that responses wait for the cores counts as busy time of the uplink.
    pub reports_busy_cores: bool,
    /// The factor by which the cores of every 32nd holder are slower.
    pub holder_slowdown: f64,
    /// For how long at a time the paths between every 64th host and a tenth of the machines carry nothing.
    pub stall_duration: Duration,
}

impl MachineOptions {
    pub(super) fn get_holder_send_rate(&self, holder: HostIndex) -> u64 {
        match holder % SLOW_HOLDER_INTERVAL == SLOW_HOLDER_INTERVAL / 3 {
            true => (self.holder_send_rate as f64 / self.holder_slowdown) as u64,
            false => self.holder_send_rate,
        }
    }

    /// Returns the end of the stall of the path between two machines, or a past time.
    pub(super) fn get_stall_end(
        &self,
        now: Duration,
        machines: [usize; 2],
        holder_count: usize,
    ) -> Duration {
        let is_stalled = |(own, other): (usize, usize)| {
            (own.checked_sub(holder_count)).is_some_and(|host| host % STALLED_HOST_INTERVAL == 1)
                && other % STALLED_PATH_INTERVAL == STALLED_PATH_INTERVAL / 2
        };
        let [left, right] = machines;
        let period = self.stall_duration + STALL_GAP;
        let phase = Duration::from_nanos((now.as_nanos() % period.as_nanos()) as u64);
        match is_stalled((left, right)) || is_stalled((right, left)) {
            true => now - phase + self.stall_duration,
            false => Duration::ZERO,
        }
    }
}

/// A holder, or the hosts that share one agent.
pub(super) struct Machine {
    hosts: Range<HostIndex>,
    cores: Cores,
    cache: Cache,
    tasks: Vec<Task>,
    /// The indexes of the tasks that select each segment.
    segment_tasks: FxHashMap<SegmentId, Vec<usize>>,
    active_task_count: usize,
    /// The sum of the backlogs of `tasks`.
    backlog_bytes: u64,
}

impl Machine {
    pub fn new(hosts: Range<HostIndex>, options: &MachineOptions) -> Self {
        Self {
            hosts,
            cores: Cores::default(),
            cache: Cache::new(options.cache_bytes, options.cache_growth_interval),
            tasks: Vec::new(),
            segment_tasks: FxHashMap::default(),
            active_task_count: 0,
            backlog_bytes: 0,
        }
    }
}

/// The state of the tasks of one receiver.
#[derive(Default)]
pub(super) struct Group {
    /// Their indexes in the machine.
    tasks: Vec<usize>,
    /// Whether the demand has changed since its last update.
    is_stale: bool,
    updated_at: Duration,
    deferred: cep_layout::RangeSet,
    has_send_job: bool,
}
