//! The `bench` subcommands.

mod metadata;
mod roofline;
mod schedule;

use clap::Subcommand;

/// The available benchmarks.
#[derive(Subcommand)]
pub enum Benchmark {
    /// Measure the CPU cost of each stage of the receive path.
    Roofline(roofline::Arguments),
    /// Run the planner on testbed workloads in a model of link rates.
    Schedule(schedule::Arguments),
    /// Run the catalog and the planner at full size: 120 TB, 400 holders, 6,000 requests.
    Metadata(metadata::Arguments),
}

/// Runs `benchmark` and prints its results.
pub fn run_benchmark(benchmark: Benchmark) -> anyhow::Result<()> {
    match benchmark {
        Benchmark::Roofline(arguments) => roofline::run_benchmark(&arguments),
        Benchmark::Schedule(arguments) => schedule::run_benchmark(&arguments),
        Benchmark::Metadata(arguments) => metadata::run_benchmark(&arguments),
    }
}
