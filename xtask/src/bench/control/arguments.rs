//! The options of the benchmark.

use std::path::PathBuf;
use std::time::Duration;

use crate::bench::schedule::PlannerArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 1000)]
    pub(super) hosts: usize,
    #[arg(long, default_value_t = 128)]
    pub(super) tasks_per_host: usize,
    #[arg(long, default_value_t = 400)]
    pub(super) holders: usize,
    #[arg(long, default_value_t = 200)]
    pub(super) jobs: usize,
    /// The bytes per second that one task can receive.
    #[arg(long, default_value = "2GB", value_parser = cep_layout::parse_size)]
    pub(super) task_rate: u64,
    /// Give each host an agent, which has one receiver for the tasks of each job.
    #[arg(long)]
    pub(super) agents: bool,
    /// Run one `mixed` job of about 10 s, as `bench/fleet` does: with tasks of up to 32 MB, hosts at
    /// 200 MB/s and holders at 500 MB/s, without racks.
    #[arg(long, conflicts_with = "jobs")]
    pub(super) short: bool,
    #[arg(long, default_value_t = 1)]
    pub(super) seed: usize,
    /// Kill 1% of the hosts and 2% of the holders at this time. The holders restart after 10 s.
    #[arg(long, value_parser = cep_layout::parse_duration)]
    pub(super) kill_machines_at: Option<Duration>,
    #[arg(long, value_parser = cep_layout::parse_duration)]
    pub(super) kill_leader_at: Option<Duration>,
    #[arg(long, default_value = "300s", value_parser = cep_layout::parse_duration)]
    pub(super) time_limit: Duration,
    /// Run one leader in this process on a virtual clock, and print the time of each of its calls.
    #[arg(long)]
    pub(super) model: bool,
    /// The `cep` executable.
    #[arg(long, default_value = "target/release/cep", conflicts_with_all = ["model", "settings"])]
    pub(super) binary: PathBuf,
    #[command(flatten)]
    pub(super) planner: PlannerArguments,
}
