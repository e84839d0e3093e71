//! `bench control`: the control plane of a large site, with peers that move no payload.
//!
//! The links are modeled coarsely, and holders start no stages. That loads the leader realistically,
//! but the completion times only show whether it keeps the links busy.

mod fleet;
mod links;
mod measurements;
mod model;
mod processes;
mod publication;
mod task;
mod workload;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::schedule::PlannerArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 1000)]
    hosts: usize,
    #[arg(long, default_value_t = 128)]
    tasks_per_host: usize,
    #[arg(long, default_value_t = 400)]
    holders: usize,
    #[arg(long, default_value_t = 200)]
    jobs: usize,
    /// The bytes per second that one task can receive.
    #[arg(long, default_value = "2GB", value_parser = cep_layout::parse_size)]
    task_rate: u64,
    /// Give each host an agent, which has one receiver for the tasks of each job.
    #[arg(long)]
    agents: bool,
    /// Run one `mixed` job of about 10 s, as `bench/fleet` does: with tasks of up to 32 MB, hosts at
    /// 200 MB/s and holders at 500 MB/s, without racks.
    #[arg(long, conflicts_with = "jobs")]
    short: bool,
    #[arg(long, default_value_t = 1)]
    seed: usize,
    /// Kill 1% of the hosts and 2% of the holders at this time. The holders restart after 10 s.
    #[arg(long, value_parser = cep_layout::parse_duration)]
    kill_machines_at: Option<Duration>,
    #[arg(long, value_parser = cep_layout::parse_duration)]
    kill_leader_at: Option<Duration>,
    #[arg(long, default_value = "300s", value_parser = cep_layout::parse_duration)]
    time_limit: Duration,
    /// Run one leader in this process on a virtual clock, and print the time of each of its calls.
    #[arg(long)]
    model: bool,
    /// The `cep` executable.
    #[arg(long, default_value = "target/release/cep", conflicts_with_all = ["model", "settings"])]
    binary: PathBuf,
    #[command(flatten)]
    planner: PlannerArguments,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    ensure!(
        arguments.holders >= 3
            && arguments.jobs >= 2
            && arguments.hosts * arguments.tasks_per_host >= 2,
        "expected at least 3 holders, 2 jobs and 2 tasks"
    );
    let site = workload::generate_site(arguments)?;
    match arguments.model {
        true => model::run_model(arguments, &site),
        false => processes::run_processes(arguments, &site, &arguments.binary),
    }
}
