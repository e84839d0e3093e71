//! Development tasks: the chaos checker and the benchmarks.

mod bench;

use std::process::ExitCode;

use clap::Parser;

/// Development tasks of cep.
#[derive(Parser)]
#[command(name = "cargo xtask")]
enum Task {
    /// Run a benchmark.
    #[command(subcommand)]
    Bench(bench::Benchmark),
}

#[allow(unreachable_code)]
fn main() -> anyhow::Result<ExitCode> {
    match Task::parse() {
        Task::Bench(benchmark) => bench::run_benchmark(benchmark).map(|()| ExitCode::SUCCESS),
    }
}
