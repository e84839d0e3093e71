//! The measurements of a run.

use std::collections::BTreeMap;
use std::time::Duration;

use cep_layout::RangeSet;
use cep_messages::dispatch::Assignment;
use serde::Serialize;

use super::events::PeerIndex;
use super::peers::{Host, Role};
use super::{Bound, Simulation};

/// The intervals of [`Summary::upload_timeline`] per lower bound.
const INTERVALS_PER_BOUND: f64 = 10.0;
const SLOWEST_WORKER_COUNT: usize = 3;

/// The result of a run. A wait is the time from a worker's start to its last byte.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub name: String,
    /// The makespan divided by the largest term of the bound.
    pub ratio: f64,
    pub makespan_s: f64,
    pub bound: Bound,
    /// The workers that had not completed at the time limit.
    pub incomplete_count: usize,
    pub mean_wait_s: f64,
    pub p50_wait_s: f64,
    pub p99_wait_s: f64,
    /// The 99th percentile of a request's wait divided by its own download time.
    pub p99_wait_over_download: f64,
    pub requested_bytes: u64,
    pub sent_bytes: SentBytes,
    pub reports_per_request: f64,
    pub commands_per_request: f64,
    pub assignments_per_request: f64,
    pub connections_per_worker: f64,
    /// The pulls that ended without data because their source was unready or dead.
    pub refused_pull_count: u64,
    pub planner_cpu_s: f64,
    /// The longest call of the planner.
    pub max_stall_ms: f64,
    /// The longest time from the arrival of a death at the leader until an orphaned assignment has
    /// a new source for some of its cells. Assignments without a live holder are left out.
    pub reassign_ms: Option<f64>,
    /// The longest time from an election until the planner has read and indexed every peer's state.
    pub rebuild_ms: Option<f64>,
    pub planner_calls: BTreeMap<&'static str, CallTimes>,
    /// The ID, requested bytes and completion time in seconds of the last workers.
    pub slowest_workers: Vec<(String, u64, f64)>,
    /// The percentage of the holders' and of the workers' upload capacity that was used, in each
    /// tenth of the bound.
    pub upload_timeline: Vec<[u32; 2]>,
}

/// Bytes on the wire by the role of their sender, with proofs and handshakes.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct SentBytes {
    pub holders: u64,
    pub stages: u64,
    pub workers: u64,
}

/// The CPU time of the calls of one planner method.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct CallTimes {
    pub count: u64,
    pub total_ms: f64,
    pub max_ms: f64,
}

#[derive(Default)]
pub(super) struct Statistics {
    pub report_count: u64,
    pub connection_count: u64,
    pub refused_pull_count: u64,
    command_count: u64,
    assignment_count: u64,
    sent_bytes: SentBytes,
    interval_s: f64,
    /// The bytes that holder machines and worker machines sent in each interval.
    interval_bytes: Vec<[u64; 2]>,
    calls: BTreeMap<&'static str, CallTimes>,
    /// Each receiver's orphaned assignments: when the leader learned of the death, and the cells.
    orphans: BTreeMap<PeerIndex, Vec<(Duration, RangeSet)>>,
    max_reassign_time: Option<Duration>,
    max_rebuild_time: Option<Duration>,
}

impl Statistics {
    pub fn new(bound: &Bound) -> Self {
        Self {
            interval_s: bound.get_max_s() / INTERVALS_PER_BOUND,
            ..Self::default()
        }
    }

    pub fn record_upload(&mut self, now: Duration, role: &Role, byte_count: u64) {
        let (total, column) = match role {
            Role::Holder => (&mut self.sent_bytes.holders, 0),
            Role::Stage { .. } => (&mut self.sent_bytes.stages, 0),
            Role::Worker { .. } => (&mut self.sent_bytes.workers, 1),
        };
        *total += byte_count;
        let interval = (now.as_secs_f64() / self.interval_s) as usize;
        self.interval_bytes.resize(interval + 1, [0; 2]);
        self.interval_bytes[interval][column] += byte_count;
    }

    pub fn record_call(&mut self, name: &'static str, cpu_time: Duration) {
        let times = self.calls.entry(name).or_default();
        times.count += 1;
        times.total_ms += to_milliseconds(cpu_time);
        times.max_ms = times.max_ms.max(to_milliseconds(cpu_time));
    }

    pub fn record_orphan(&mut self, now: Duration, receiver: PeerIndex, cells: RangeSet) {
        self.orphans.entry(receiver).or_default().push((now, cells));
    }

    pub fn record_assignments(
        &mut self,
        now: Duration,
        receiver: PeerIndex,
        assignments: &[Assignment],
    ) {
        self.command_count += 1;
        self.assignment_count += assignments.len() as u64;
        let is_reassigned = |(_, cells): &mut (Duration, RangeSet)| {
            assignments
                .iter()
                .any(|assignment| !assignment.cells.intersect(cells).is_empty())
        };
        if let Some(orphans) = self.orphans.get_mut(&receiver) {
            let times = orphans
                .extract_if(.., is_reassigned)
                .map(|(death_at, _)| now - death_at);
            self.max_reassign_time = times.max().max(self.max_reassign_time);
        }
    }

    pub fn record_rebuild(&mut self, duration: Duration) {
        self.max_rebuild_time = self.max_rebuild_time.max(Some(duration));
    }

    /// Returns [`Summary::upload_timeline`] for the holders and the workers in `groups`.
    fn build_upload_timeline(&self, groups: [&[Host]; 2]) -> Vec<[u32; 2]> {
        let capacities = groups.map(|hosts| {
            let rates = hosts
                .iter()
                .map(|host| host.node.upload_bytes_per_s.get() as f64);
            rates.sum::<f64>() * self.interval_s
        });
        let get_percentages = |bytes: &[u64; 2]| {
            [0, 1].map(|column| (100.0 * bytes[column] as f64 / capacities[column]).round() as u32)
        };
        self.interval_bytes.iter().map(get_percentages).collect()
    }
}

fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}

fn compute_percentile(values: impl Iterator<Item = f64>, percent: usize) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values
        .get((values.len() * percent).div_ceil(100).saturating_sub(1))
        .copied()
        .unwrap_or(0.0)
}

impl Simulation<'_> {
    pub(super) fn summarize(self, bound: Bound) -> Summary {
        let (holders, workers) = self.hosts.split_at(self.workload.holders.len());
        let upload_timeline = self.statistics.build_upload_timeline([holders, workers]);
        let get_end = |worker: &Host| worker.completed_at.unwrap_or(self.queue.now());
        let get_wait_s = |worker: &Host| {
            get_end(worker)
                .saturating_sub(worker.node.start)
                .as_secs_f64()
        };
        let mut workers: Vec<_> = workers
            .iter()
            .filter(|worker| !worker.is_excluded)
            .collect();
        workers.sort_by_key(|worker| std::cmp::Reverse(get_end(worker)));
        let makespan_s = workers
            .first()
            .map_or(0.0, |worker| get_end(worker).as_secs_f64());
        let waits = || workers.iter().map(|worker| get_wait_s(worker));
        let slowdowns = workers
            .iter()
            .map(|worker| get_wait_s(worker) / worker.node.get_download_s());
        let per_request = |count: u64| count as f64 / workers.len() as f64;
        let statistics = &self.statistics;
        let calls = || statistics.calls.values();
        Summary {
            name: self.workload.name.clone(),
            ratio: makespan_s / bound.get_max_s(),
            makespan_s,
            bound,
            incomplete_count: self.incomplete_count,
            mean_wait_s: waits().sum::<f64>() / workers.len() as f64,
            p50_wait_s: compute_percentile(waits(), 50),
            p99_wait_s: compute_percentile(waits(), 99),
            p99_wait_over_download: compute_percentile(slowdowns, 99),
            requested_bytes: workers
                .iter()
                .map(|worker| worker.node.extent.byte_count())
                .sum(),
            sent_bytes: statistics.sent_bytes,
            reports_per_request: per_request(statistics.report_count),
            commands_per_request: per_request(statistics.command_count),
            assignments_per_request: per_request(statistics.assignment_count),
            connections_per_worker: per_request(statistics.connection_count),
            refused_pull_count: statistics.refused_pull_count,
            planner_cpu_s: calls().map(|times| times.total_ms).sum::<f64>() / 1e3,
            max_stall_ms: calls().map(|times| times.max_ms).fold(0.0, f64::max),
            reassign_ms: statistics.max_reassign_time.map(to_milliseconds),
            rebuild_ms: statistics.max_rebuild_time.map(to_milliseconds),
            planner_calls: statistics.calls.clone(),
            slowest_workers: workers
                .iter()
                .take(SLOWEST_WORKER_COUNT)
                .map(|worker| {
                    (
                        worker.node.id.clone(),
                        worker.node.extent.byte_count(),
                        get_end(worker).as_secs_f64(),
                    )
                })
                .collect(),
            upload_timeline,
        }
    }
}
