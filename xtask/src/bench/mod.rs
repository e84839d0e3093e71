//! The `bench` subcommands.

mod schedule;

use clap::Subcommand;

/// The available benchmarks.
#[derive(Subcommand)]
pub enum Benchmark {
    /// Run the planner on testbed workloads in a model of link rates.
    Schedule(schedule::Arguments),
}

/// Runs `benchmark` and prints its results.
pub fn run_benchmark(benchmark: Benchmark) -> anyhow::Result<()> {
    match benchmark {
        Benchmark::Schedule(arguments) => schedule::run_benchmark(&arguments),
    }
}
