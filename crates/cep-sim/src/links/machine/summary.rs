//! The measurements of a run with machines.

use std::time::Duration;

use crate::links::{MachineSample, MachineSummary, Simulation};

/// The share of the hosts until whose completion the waits are counted.
const COMPLETED_SHARE: f64 = 0.9;

impl Simulation<'_> {
    pub(in crate::links) fn record_machine_sample(&mut self) {
        let holder_count = self.workload.holders.len();
        let (holders, hosts) = self.hosts.split_at(holder_count);
        let machines = &self.machines[holder_count..];
        let busy_time: Duration = machines.iter().map(|it| it.cores.busy_time).sum();
        let usage = &self.scheduler.usage;
        self.machine_statistics.samples.push(MachineSample {
            time_s: self.queue.now().as_secs_f64(),
            leader_busy_s: usage.planner_cpu_s * self.options.scheduler.cpu_time_factor,
            report_count: usage.report_count,
            snapshot_count: usage.count_snapshots(),
            holder_sent_bytes: holders.iter().map(|it| it.total_sent_bytes).collect(),
            host_sent_bytes: hosts.iter().map(|it| it.total_sent_bytes).sum(),
            host_busy_s: busy_time.as_secs_f64() / machines.len() as f64,
            incomplete_count: self.incomplete_count,
        });
    }

    pub(super) fn record_host_completion(&mut self) {
        let max_count = (1.0 - COMPLETED_SHARE) * self.workload.workers.len() as f64;
        if self.incomplete_count as f64 > max_count || self.machine_statistics.wait_share.is_some()
        {
            return;
        }
        let now = self.queue.now();
        let machines = self.machines.iter().filter(|machine| {
            !machine.tasks.is_empty() && !self.hosts[machine.hosts.start].is_excluded
        });
        let waits = Vec::from_iter(machines.map(|machine| {
            let ends = machine
                .tasks
                .iter()
                .map(|it| it.completed_at.unwrap_or(now));
            let active_time = ends.max().unwrap_or(now) - machine.tasks[0].started_at;
            active_time.saturating_sub(machine.cores.busy_time)
        }));
        let total: Duration = waits.iter().sum();
        self.machine_statistics.wait_share = Some(total.div_duration_f64(now) / waits.len() as f64);
    }

    pub(in crate::links) fn summarize_machines(&self) -> MachineSummary {
        let list_durations = |get_end: fn(&super::Task) -> Option<Duration>| {
            let tasks = self.machines.iter().flat_map(|machine| &machine.tasks);
            let durations =
                tasks.filter_map(|it| Some((get_end(it)? - it.started_at).as_secs_f64()));
            let mut durations = Vec::from_iter(durations);
            durations.sort_by(f64::total_cmp);
            durations
        };
        MachineSummary {
            samples: self.machine_statistics.samples.clone(),
            wait_share: self.machine_statistics.wait_share.unwrap_or(f64::NAN),
            first_byte_s: list_durations(|task| task.first_byte_at),
            task_duration_s: list_durations(|task| task.completed_at),
        }
    }
}
