//! The `bench` subcommands.

mod chain;
mod cluster;
mod control;
mod files;
mod metadata;
mod overload;
mod publish;
mod requests;
mod roofline;
mod schedule;
mod seals;
mod serve;
mod sessions;
mod site;
mod versions;

use clap::Subcommand;

/// The available benchmarks.
#[derive(Subcommand)]
pub enum Benchmark {
    /// Time publication and seal on a local cluster.
    Publish(publish::Arguments),
    /// Measure what thousands of versions cost a new leader.
    Versions(versions::Arguments),
    /// Measure the cost of a seal and a removal while versions accumulate.
    Seals(seals::Arguments),
    /// Add one file to a large version again and again, and time the seals and the reads.
    Chain(chain::Arguments),
    /// Seal a version of millions of files on real schedulers, and fail them over and restart them.
    Files(files::Arguments),
    /// Measure a holder's CPU cost of reading blocks and building proofs.
    Serve,
    /// Time the attachment of thousands of sessions, and their move to a new leader.
    Sessions(sessions::Arguments),
    /// Offer short scheduled requests at a fixed rate, and measure their latency.
    Requests(requests::Arguments),
    /// Measure the CPU cost of each stage of the receive path.
    Roofline(roofline::Arguments),
    /// Run the planner on testbed workloads in a model of link rates.
    Schedule(schedule::Arguments),
    /// Run the main job in that model with agents, their caches, and machines that their cores limit.
    Site(site::Arguments),
    /// Run the catalog and the planner at full size: 120 TB, 400 holders, 6,000 requests.
    Metadata(metadata::Arguments),
    /// Load the control plane with 128,000 tasks of 200 jobs, which move no payload.
    Control(control::Arguments),
    /// Start the tasks of `control --agents` at once, and time their lookups, acknowledgements and outcomes.
    Start(control::Arguments),
    /// Measure the throughput with multiples of the workers that saturate a few cores.
    Overload(overload::Arguments),
}

/// Runs `benchmark` and prints its results.
pub fn run_benchmark(benchmark: Benchmark) -> anyhow::Result<()> {
    match benchmark {
        Benchmark::Publish(arguments) => publish::run_benchmark(&arguments),
        Benchmark::Versions(arguments) => versions::run_benchmark(&arguments),
        Benchmark::Seals(arguments) => seals::run_benchmark(&arguments),
        Benchmark::Chain(arguments) => chain::run_benchmark(&arguments),
        Benchmark::Files(arguments) => files::run_benchmark(&arguments),
        Benchmark::Sessions(arguments) => sessions::run_benchmark(&arguments),
        Benchmark::Requests(arguments) => requests::run_benchmark(&arguments),
        Benchmark::Overload(arguments) => overload::run_benchmark(&arguments),
        Benchmark::Control(arguments) => control::run_benchmark(&arguments),
        Benchmark::Start(arguments) => control::run_start_benchmark(&arguments),
        Benchmark::Serve => serve::run_benchmark(),
        Benchmark::Roofline(arguments) => roofline::run_benchmark(&arguments),
        Benchmark::Schedule(arguments) => schedule::run_benchmark(&arguments),
        Benchmark::Site(arguments) => site::run_benchmark(&arguments),
        Benchmark::Metadata(arguments) => metadata::run_benchmark(&arguments),
    }
}
