//! The counters of a run, and the summary of its result.

use std::collections::BTreeMap;

use serde::Serialize;

use super::SchedulerUsage;

/// The result of a run. Byte counts include proofs, handshakes and control messages.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub name: String,
    /// Absent if a worker had not completed at the time limit.
    pub makespan_s: Option<f64>,
    /// The makespan over the workload's floor, or else over its slowest download.
    pub floor_ratio: Option<f64>,
    pub incomplete_count: usize,
    /// The mean time from a worker's start to its last byte.
    pub mean_wait_s: f64,
    /// Includes `stage_sent_bytes`.
    pub holder_sent_bytes: u64,
    pub stage_sent_bytes: u64,
    pub worker_sent_bytes: u64,
    pub worker_received_bytes: u64,
    pub rack_received_bytes: u64,
    pub connection_count: u64,
    pub pull_count: u64,
    /// The pulls that were answered without data.
    pub empty_pull_count: u64,
    #[serde(flatten)]
    pub scheduler: SchedulerUsage,
    /// The ID, start, download time at the link's rate, and completion time of the last workers.
    pub slowest_workers: Vec<(String, f64, f64, f64)>,
    /// The time that each holder's uplink has spent sending.
    pub holder_upload_s: Vec<f64>,
    /// The same for each rack's uplink and downlink.
    pub rack_busy_s: Vec<[f64; 2]>,
    /// For each timeline interval, the percentages of the capacity that was used: of the holders'
    /// uplinks, the workers' uplinks, the workers' downlinks, and the racks' downlinks.
    pub timeline: Vec<[u32; 4]>,
    /// How often the leader gave each reason for a worker's rate, at the starts of those intervals.
    pub bottleneck_counts: BTreeMap<String, u64>,
    pub completion_s: BTreeMap<String, f64>,
    #[serde(skip)]
    pub machines: Option<MachineSummary>,
}

#[derive(Default)]
pub(super) struct Statistics {
    pub connection_count: u64,
    pub pull_count: u64,
    pub empty_pull_count: u64,
    pub stage_sent_bytes: u64,
    /// The bytes that each group of links had carried at the start of each interval.
    pub(super) samples: Vec<[u64; 4]>,
    pub(super) bottleneck_counts: BTreeMap<String, u64>,
}

/// Cumulative counters at one time.
#[derive(Clone, Debug, Default, Serialize)]
pub struct MachineSample {
    pub time_s: f64,
    /// The CPU time that the leader has been charged.
    pub leader_busy_s: f64,
    pub report_count: u64,
    pub snapshot_count: u64,
    /// The payload that each holder has sent.
    pub holder_sent_bytes: Vec<u64>,
    pub host_sent_bytes: u64,
    /// The mean time for which the cores of a host have been busy.
    pub host_busy_s: f64,
    pub incomplete_count: usize,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct MachineSummary {
    pub samples: Vec<MachineSample>,
    /// Until 90% of the hosts were complete: the share of the time in which a host had subscribed tasks and idle cores.
    pub wait_share: f64,
    /// For each task in ascending order, the time from its subscription to its first byte, and to its last.
    pub first_byte_s: Vec<f64>,
    pub task_duration_s: Vec<f64>,
}

#[derive(Default)]
pub(super) struct MachineStatistics {
    pub samples: Vec<MachineSample>,
    pub wait_share: Option<f64>,
}
