//! `bench metadata`: the real catalog and planner at full size, without payload.
//!
//! Every case runs in its own process, so that its peak memory is its own. That peak includes the
//! model's workers and links, and therefore overstates the scheduler's.

mod naive;
mod workloads;

use std::process::{Command, Stdio};

use anyhow::ensure;
use cep_sim::links::{Bound, Dataset, simulate};
use clap::ValueEnum;
use serde_json::{Value, json};
use workloads::Variant;

use super::schedule::ModelArguments;
use crate::usage::{read_peak_rss_bytes, read_thread_cpu_time};

/// The cases of a complete run: the variant, the size, and whether the naive map is measured.
const CASES: [(Variant, f64, bool); 11] = [
    (Variant::Mixed, 1.0, false),
    (Variant::Files, 1.0, false),
    (Variant::Basins, 1.0, false),
    (Variant::Irregular, 1.0, false),
    (Variant::Mixed, 0.1, false),
    (Variant::Mixed, 4.0, false),
    (Variant::Mixed, 0.1, true),
    (Variant::Mixed, 1.0, true),
    (Variant::Mixed, 4.0, true),
    (Variant::Basins, 1.0, true),
    (Variant::Irregular, 1.0, true),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// Run only this variant. Without it, all cases run concurrently.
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
    #[command(flatten)]
    model: ModelArguments,
}

pub fn run_benchmark(arguments: &Arguments) -> anyhow::Result<()> {
    let result = match arguments.variant {
        Some(variant) => run_case(variant, arguments)?,
        None => run_all_cases()?,
    };
    println!("{result}");
    Ok(())
}

fn run_case(variant: Variant, arguments: &Arguments) -> anyhow::Result<Value> {
    let (workload, file_starts) = workloads::generate(variant, arguments.size, arguments.seed)?;
    let mut result = if arguments.naive {
        naive::measure_interval_map(&workload)?
    } else {
        let options = arguments.model.build_options()?;
        let start = read_thread_cpu_time();
        let dataset = Dataset::seal(&workload, file_starts)?;
        let seal_s = (read_thread_cpu_time() - start).as_secs_f64();
        let bound = Bound {
            upload_s: 0.0,
            ..Bound::from_links(&workload)
        };
        let summary = simulate(&workload, &dataset, bound, &options)?;
        let mut result = serde_json::to_value(summary)?;
        result["seal_s"] = seal_s.into();
        result["seal_log_bytes"] = dataset.log_bytes.into();
        result["file_count"] = dataset.manifest.file_count().into();
        result["cell_count"] = dataset.manifest.cell_count().into();
        result
    };
    result["name"] = get_variant_name(variant).into();
    result["size"] = arguments.size.into();
    result["peak_rss_bytes"] = read_peak_rss_bytes(std::process::id())?.into();
    Ok(result)
}

/// Prints each case's line, and returns the headline figures.
fn run_all_cases() -> anyhow::Result<Value> {
    let spawn_case = |(variant, size, is_naive): (Variant, f64, bool)| {
        Command::new(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .args([
                "--variant",
                &get_variant_name(variant),
                "--size",
                &size.to_string(),
            ])
            .args(is_naive.then_some("--naive"))
            .stdout(Stdio::piped())
            .spawn()
    };
    let outputs = CASES.map(spawn_case).map(|child| child?.wait_with_output());
    let mut results = Vec::new();
    for (case, output) in CASES.iter().zip(outputs) {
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
    // A run that reached its time limit has no makespan.
    let is_complete = mixed["incomplete_count"] == 0;
    Ok(json!({
        "max_stall_ms": mixed["max_stall_ms"],
        "reassign_ms": mixed["reassign_ms"],
        "peak_rss_bytes": mixed["peak_rss_bytes"],
        "rebuild_ms": mixed["rebuild_ms"],
        "ratio": is_complete.then_some(&mixed["ratio"]),
        "p99_wait_over_download": is_complete.then_some(&mixed["p99_wait_over_download"]),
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
