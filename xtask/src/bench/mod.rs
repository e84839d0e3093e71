//! The `bench` subcommands.

use clap::Subcommand;

/// The available benchmarks.
#[derive(Subcommand)]
pub enum Benchmark {}

/// Runs `benchmark` and prints its results.
pub fn run_benchmark(benchmark: Benchmark) -> anyhow::Result<()> {
    match benchmark {}
}
