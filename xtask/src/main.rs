//! Development tasks: the chaos checker and the benchmarks.

mod bench;
mod blackbox;
mod chaos;
mod checker;
mod fleet;
mod sim;
mod usage;

use std::process::ExitCode;

use clap::Parser;

/// Development tasks of cep.
#[derive(Parser)]
#[command(name = "cargo xtask")]
enum Task {
    /// Run a benchmark.
    #[command(subcommand)]
    Bench(bench::Benchmark),
    /// Inject faults into real processes under load, and check every promise from outside.
    Chaos(chaos::Arguments),
    /// Run a workload on several machines.
    #[command(subcommand)]
    Fleet(fleet::Subcommand),
    /// Run seeds of the deterministic fault simulation.
    Sim(sim::Arguments),
}

fn main() -> anyhow::Result<ExitCode> {
    let is_success = match Task::parse() {
        Task::Bench(benchmark) => bench::run_benchmark(benchmark).map(|()| true)?,
        Task::Chaos(arguments) => chaos::run_chaos(arguments)?,
        Task::Sim(arguments) => sim::run_seeds(&arguments),
        Task::Fleet(subcommand) => fleet::run_subcommand(subcommand)?,
    };
    Ok(if is_success {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
