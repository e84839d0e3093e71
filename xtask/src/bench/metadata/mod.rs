//! `bench metadata`: the real catalog and leader at full size, without payload.
//!
//! Every case runs in its own process, so that its peak memory is its own. That peak includes the
//! generated load, and therefore overstates the scheduler's.

mod load;
mod naive;
mod workloads;

use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::ensure;
use cep_sim::links::Dataset;
use clap::ValueEnum;
use serde_json::{Value, json};
use workloads::Variant;
pub use workloads::run_generator;

use super::schedule::PlannerArguments;
use crate::usage::{read_peak_rss_bytes, read_thread_cpu_time};

const DEFAULT_TIME_LIMIT: Duration = Duration::from_secs(45);

/// A variant, a size, and how it is run.
type Case = (Variant, f64, Scope);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Scope {
    Faults,
    SealOnly,
    Naive,
}

/// The cases of the headline figures, and those that `--all` adds.
const HEADLINE_CASES: [Case; 2] = [
    (Variant::Mixed, 1.0, Scope::Faults),
    (Variant::Files, 1.0, Scope::SealOnly),
];
const FURTHER_CASES: [Case; 11] = [
    (Variant::Files, 1.0, Scope::Faults),
    (Variant::Basins, 1.0, Scope::Faults),
    (Variant::Irregular, 1.0, Scope::Faults),
    (Variant::Mixed, 0.1, Scope::Faults),
    (Variant::Mixed, 4.0, Scope::Faults),
    (Variant::Mixed, 10.0, Scope::Faults),
    (Variant::Mixed, 0.1, Scope::Naive),
    (Variant::Mixed, 1.0, Scope::Naive),
    (Variant::Mixed, 4.0, Scope::Naive),
    (Variant::Basins, 1.0, Scope::Naive),
    (Variant::Irregular, 1.0, Scope::Naive),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// Also run the other variants and sizes, and the naive map, all concurrently.
    #[arg(long, conflicts_with = "variant")]
    all: bool,
    /// Run only this variant. Without it, `mixed` runs and a million files are sealed.
    #[arg(long)]
    variant: Option<Variant>,
    /// Multiply the numbers of holders, workers and dataset bytes by this.
    #[arg(long, default_value_t = 1.0, requires = "variant")]
    size: f64,
    /// Measure a split interval map in place of the planner.
    #[arg(long, requires = "variant")]
    naive: bool,
    /// The seed of the workloads.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// End the run at this virtual time. The default, 45 s, includes all faults.
    #[arg(long, value_parser = cep_layout::parse_duration)]
    time_limit: Option<Duration>,
    #[command(flatten)]
    planner: PlannerArguments,
}

pub fn run_benchmark(arguments: &Arguments) -> anyhow::Result<()> {
    let result = match arguments.variant {
        Some(variant) => run_case(variant, arguments)?,
        None => run_cases(arguments)?,
    };
    println!("{result}");
    Ok(())
}

fn run_case(variant: Variant, arguments: &Arguments) -> anyhow::Result<Value> {
    let (workload, file_starts) = workloads::generate(variant, arguments.size, arguments.seed)?;
    let mut result = if arguments.naive {
        naive::measure_interval_map(&workload)?
    } else {
        let options = arguments.planner.build_options(true)?;
        let start = read_thread_cpu_time();
        let dataset = Dataset::seal(&workload, file_starts)?;
        let seal_s = (read_thread_cpu_time() - start).as_secs_f64();
        let time_limit = arguments.time_limit.unwrap_or(DEFAULT_TIME_LIMIT);
        let measurements = load::measure_leader(&workload, &dataset, options, time_limit)?;
        let mut result = serde_json::to_value(measurements)?;
        result["seal_s"] = seal_s.into();
        result["seal_log_bytes"] = dataset.log_bytes.into();
        result["file_count"] = dataset.version.manifest.file_count().into();
        result["cell_count"] = dataset.version.manifest.cell_count().into();
        result
    };
    result["name"] = get_variant_name(variant).into();
    result["size"] = arguments.size.into();
    result["peak_rss_bytes"] = read_peak_rss_bytes(std::process::id())?.into();
    Ok(result)
}

/// Prints each case's line, and returns the headline figures.
fn run_cases(arguments: &Arguments) -> anyhow::Result<Value> {
    let spawn_case = |&(variant, size, scope): &Case| {
        let scope_arguments: &[&str] = match scope {
            Scope::Naive => &["--naive"],
            _ if arguments.time_limit.is_some() => &[],
            Scope::Faults => &[],
            Scope::SealOnly => &["--time-limit", "1ms"],
        };
        Command::new(std::env::current_exe()?)
            .args(
                std::env::args_os()
                    .skip(1)
                    .filter(|argument| argument != "--all"),
            )
            .args([
                "--variant",
                &get_variant_name(variant),
                "--size",
                &size.to_string(),
            ])
            .args(scope_arguments)
            .stdout(Stdio::piped())
            .spawn()
    };
    let further_cases = FURTHER_CASES.iter().filter(|_| arguments.all);
    let cases: Vec<_> = HEADLINE_CASES.iter().chain(further_cases).collect();
    let children: Vec<_> = cases.iter().copied().map(spawn_case).collect();
    let outputs: Vec<_> = children
        .into_iter()
        .map(|child| child?.wait_with_output())
        .collect();
    let mut results = Vec::new();
    for (case, output) in cases.iter().zip(outputs) {
        let output = output?;
        ensure!(
            output.status.success(),
            "case {case:?} ended with {}",
            output.status
        );
        let result: Value = serde_json::from_slice(&output.stdout)?;
        println!("{result}");
        results.push(result);
    }
    let (mixed, files) = (&results[0], &results[1]);
    Ok(json!({
        "max_stall_ms": mixed["max_stall_ms"],
        "reassign_ms": mixed["reassign_ms"],
        "peak_rss_bytes": mixed["peak_rss_bytes"],
        "rebuild_ms": mixed["rebuild_ms"],
        "seal_file_count": files["file_count"],
        "seal_s": files["seal_s"],
        "seal_log_bytes": files["seal_log_bytes"],
    }))
}

fn get_variant_name(variant: Variant) -> String {
    variant
        .to_possible_value()
        .expect("no variant is hidden")
        .get_name()
        .to_owned()
}
