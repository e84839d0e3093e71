//! `bench schedule`: the real leader and workers on a testbed workload, in the link model.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use cep_sim::links::{Dataset, Options, SchedulerOptions, SchedulerUsage, Workload, simulate};

use crate::usage::read_thread_cpu_time;

#[derive(clap::Args)]
pub struct Arguments {
    /// Workload files of the testbed. Each gives one line of JSON.
    #[arg(required = true)]
    workloads: Vec<PathBuf>,
    /// The one-way delay of every message.
    #[arg(long, default_value = "500us", value_parser = cep_layout::parse_duration)]
    latency: Duration,
    /// How long a worker relays after it has completed.
    #[arg(long, default_value = "0", value_parser = cep_layout::parse_duration)]
    linger: Duration,
    /// Make each worker an ordered stream whose window is this share of its request.
    #[arg(long)]
    window_share: Option<f64>,
    /// Whether the peers tell the leader their racks.
    #[arg(long, default_value_t = true, action = clap::ArgAction::Set)]
    locations: bool,
    /// End the run at this virtual time, to examine its start.
    #[arg(long, value_parser = cep_layout::parse_duration)]
    time_limit: Option<Duration>,
    /// The interval of the timeline. The default is a tenth of the floor.
    #[arg(long, value_parser = cep_layout::parse_duration)]
    timeline_interval: Option<Duration>,
    /// Delay the leader's commands by its CPU time, which makes the run nondeterministic.
    #[arg(long)]
    charge_cpu_time: bool,
    /// Also print each worker's completion time.
    #[arg(long)]
    list_completions: bool,
    #[command(flatten)]
    planner: PlannerArguments,
}

#[derive(clap::Args)]
pub struct PlannerArguments {
    /// Override a setting of the planner.
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<String>,
}

impl PlannerArguments {
    pub fn build_options(&self, charges_cpu_time: bool) -> anyhow::Result<SchedulerOptions> {
        Ok(SchedulerOptions {
            settings: self.settings.join(",").parse()?,
            read_cpu_time: read_thread_cpu_time,
            cpu_time_factor: f64::from(charges_cpu_time),
        })
    }
}

pub fn read_workload(path: &Path) -> anyhow::Result<Workload> {
    let context = || format!("cannot read workload {}", path.display());
    let bytes = std::fs::read(path).with_context(context)?;
    serde_json::from_slice(&bytes).with_context(context)
}

pub fn print_planner_calls(usage: &SchedulerUsage) {
    for (name, times) in &usage.planner_calls {
        println!(
            "  {name:26} {:6.2} s in {:8} calls, the longest {:5.1} ms",
            times.total_ms / 1e3,
            times.count,
            times.max_ms,
        );
    }
}

pub fn run_benchmark(arguments: &Arguments) -> anyhow::Result<()> {
    let options = Options {
        latency: arguments.latency,
        linger: arguments.linger,
        window_share: arguments.window_share,
        has_locations: arguments.locations,
        time_limit: arguments.time_limit.unwrap_or(Duration::MAX),
        timeline_interval: arguments.timeline_interval,
        scheduler: arguments.planner.build_options(arguments.charge_cpu_time)?,
        machines: None,
    };
    for path in &arguments.workloads {
        let workload = read_workload(path)?.merge_hosts()?;
        let mut summary = simulate(&workload, &Dataset::seal(&workload, vec![0])?, &options)?;
        if !arguments.list_completions {
            summary.completion_s.clear();
        }
        println!("{}", serde_json::to_string(&summary)?);
    }
    Ok(())
}
