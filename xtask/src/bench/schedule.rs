//! `bench schedule`: the real planner on a testbed workload, in the model of link rates.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use cep_sim::links::{Bound, Dataset, Options, Workload, simulate};

use crate::usage::read_thread_cpu_time;

#[derive(clap::Args)]
pub struct Arguments {
    /// Workload files from `bench/testbed/generate.py`. Each gives one line of JSON.
    #[arg(required = true)]
    workloads: Vec<PathBuf>,
    /// End each worker when it has its last byte, so that it stops relaying.
    #[arg(long)]
    exit_on_completion: bool,
    /// Do not charge the planner's CPU time, which makes the run deterministic.
    #[arg(long)]
    ignore_cpu_time: bool,
    #[command(flatten)]
    model: ModelArguments,
}

/// The parameters of the link model.
#[derive(clap::Args)]
pub struct ModelArguments {
    /// The one-way delay of every message.
    #[arg(long, default_value = "500us", value_parser = cep_layout::parse_duration)]
    latency: Duration,
    /// End the run at this virtual time, to examine its start.
    #[arg(long, value_parser = cep_layout::parse_duration)]
    pub time_limit: Option<Duration>,
    /// Override a setting of the planner.
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<String>,
}

impl ModelArguments {
    /// Returns the options of a run that charges the planner's CPU time.
    pub fn build_options(&self) -> anyhow::Result<Options> {
        let mut options = Options {
            latency: self.latency,
            time_limit: self.time_limit.unwrap_or(Duration::MAX),
            read_cpu_time: read_thread_cpu_time,
            ..Options::default()
        };
        for setting in &self.settings {
            let context = || format!("invalid setting {setting:?}: expected NAME=VALUE");
            let (name, value) = setting.split_once('=').with_context(context)?;
            options.settings.set(name, value).with_context(context)?;
        }
        Ok(options)
    }
}

pub fn run_benchmark(arguments: &Arguments) -> anyhow::Result<()> {
    let mut options = arguments.model.build_options()?;
    options.exits_on_completion = arguments.exit_on_completion;
    if arguments.ignore_cpu_time {
        options.read_cpu_time = Duration::default;
    }
    for path in &arguments.workloads {
        let context = || format!("cannot read workload {}", path.display());
        let bytes = std::fs::read(path).with_context(context)?;
        let workload: Workload = serde_json::from_slice(&bytes).with_context(context)?;
        let dataset = Dataset::seal(&workload, vec![0])?;
        let summary = simulate(
            &workload,
            &dataset,
            Bound::compute(&workload, &dataset),
            &options,
        )?;
        println!("{}", serde_json::to_string(&summary)?);
    }
    Ok(())
}
