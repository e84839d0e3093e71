//! The measurements of a run.

use std::time::Duration;

use cep_layout::RequestId;
use cep_messages::admin::Bottleneck;

use super::Simulation;
use super::host::Host;
use super::messages::Event;
use super::network::{Duplex, Link};
use super::summary::Summary;

/// The intervals of [`Summary::timeline`] per floor.
const INTERVALS_PER_FLOOR: f64 = 10.0;
const SLOWEST_WORKER_COUNT: usize = 5;

fn round_seconds(seconds: f64) -> f64 {
    (seconds * 1e3).round() / 1e3
}

fn get_busy_s(link: &Link) -> f64 {
    round_seconds(link.carried_bytes as f64 / link.bytes_per_s)
}

impl Simulation<'_> {
    /// Sums `get_value` over the links of each column of [`Summary::timeline`].
    fn sum_by_group<T: std::iter::Sum>(&self, get_value: fn(&Link) -> T) -> [T; 4] {
        let (holders, workers) = self.network.hosts.split_at(self.workload.holders.len());
        let sum_up = |links: &[Duplex]| links.iter().map(|link| get_value(&link.up)).sum();
        let sum_down = |links: &[Duplex]| links.iter().map(|link| get_value(&link.down)).sum();
        let racks = sum_down(&self.network.racks);
        [sum_up(holders), sum_up(workers), sum_down(workers), racks]
    }

    fn get_interval_s(&self) -> f64 {
        let default_s = self.workload.get_floor_s() / INTERVALS_PER_FLOOR;
        let interval = self.options.timeline_interval;
        interval
            .map_or(default_s, |interval| interval.as_secs_f64())
            .max(0.01)
    }

    pub(super) fn record_sample(&mut self) {
        let sample = self.sum_by_group(|link| link.carried_bytes);
        self.statistics.samples.push(sample);
        if self.options.machines.is_some() {
            self.record_machine_sample();
        }
        for host in self.workload.holders.len()..self.hosts.len() {
            let bottleneck = self
                .scheduler
                .get_bottleneck(self.queue.now(), RequestId(host as u64));
            if let Some(bottleneck) = bottleneck
                && !matches!(bottleneck, Bottleneck::WorkerDetached { .. })
            {
                let counts = &mut self.statistics.bottleneck_counts;
                *counts.entry(bottleneck.to_string()).or_default() += 1;
            }
        }
        let interval = Duration::from_secs_f64(self.get_interval_s());
        self.queue.schedule_after(interval, Event::Sample);
    }

    fn build_timeline(&self) -> Vec<[u32; 4]> {
        let (rates, interval_s) = (
            self.sum_by_group(|link| link.bytes_per_s),
            self.get_interval_s(),
        );
        let get_percentages = |pair: &[[u64; 4]]| {
            let get_bytes = |column: usize| (pair[1][column] - pair[0][column]) as f64;
            std::array::from_fn(|i| (100.0 * get_bytes(i) / rates[i] / interval_s).round() as u32)
        };
        let pairs = self.statistics.samples.windows(2);
        pairs.map(get_percentages).collect()
    }

    pub(super) fn summarize(mut self) -> Summary {
        self.record_sample();
        let holder_count = self.workload.holders.len();
        let get_end_s = |host: &Host| host.completed_at.unwrap_or(self.queue.now()).as_secs_f64();
        let get_start_s = |host: &Host| host.node.start.as_secs_f64();
        let mut workers: Vec<_> = self.hosts[holder_count..].iter().collect();
        workers.retain(|worker| !worker.is_excluded);
        workers.sort_by(|left, right| get_end_s(right).total_cmp(&get_end_s(left)));
        let makespan_s = workers.first().map(|worker| get_end_s(worker));
        let makespan_s = makespan_s.filter(|_| self.incomplete_count == 0);
        let total_wait_s: f64 = workers.iter().map(|w| get_end_s(w) - get_start_s(w)).sum();
        let describe_worker = |worker: &&Host| {
            let download_s = round_seconds(worker.node.get_download_s());
            let (id, end_s) = (worker.node.id.clone(), round_seconds(get_end_s(worker)));
            (id, get_start_s(worker), download_s, end_s)
        };
        let [
            holder_sent_bytes,
            worker_sent_bytes,
            worker_received_bytes,
            rack_received_bytes,
        ] = self.sum_by_group(|link| link.carried_bytes);
        Summary {
            name: self.workload.name.clone(),
            makespan_s,
            floor_ratio: makespan_s.map(|seconds| seconds / self.workload.get_floor_s()),
            incomplete_count: self.incomplete_count,
            mean_wait_s: total_wait_s / workers.len() as f64,
            holder_sent_bytes,
            stage_sent_bytes: self.statistics.stage_sent_bytes,
            worker_sent_bytes,
            worker_received_bytes,
            rack_received_bytes,
            connection_count: self.statistics.connection_count,
            pull_count: self.statistics.pull_count,
            empty_pull_count: self.statistics.empty_pull_count,
            scheduler: self.scheduler.usage.clone(),
            slowest_workers: (workers.iter().take(SLOWEST_WORKER_COUNT))
                .map(describe_worker)
                .collect(),
            holder_upload_s: (self.network.hosts[..holder_count].iter())
                .map(|link| get_busy_s(&link.up))
                .collect(),
            rack_busy_s: (self.network.racks.iter())
                .map(|link| [&link.up, &link.down].map(get_busy_s))
                .collect(),
            timeline: self.build_timeline(),
            bottleneck_counts: self.statistics.bottleneck_counts.clone(),
            machines: (self.options.machines.as_ref()).map(|_| self.summarize_machines()),
            completion_s: (workers.iter())
                .filter_map(|w| Some((w.node.id.clone(), w.completed_at?.as_secs_f64())))
                .collect(),
        }
    }
}
