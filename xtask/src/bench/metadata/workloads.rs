//! The testbed's workloads at scale `full`, their variants, and the faults of every run.

use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use cep_layout::{Extent, RangeSet};
use cep_sim::links::{Fault, FaultAction, Workload};
use rand::prelude::*;
use serde::de::DeserializeOwned;

const TESTBED_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../bench/testbed");
/// Prints the header and level sizes, and then a workload whose counts are scaled.
const GENERATOR: &str = "
import dataclasses, json, sys, generate
kind, size, seed = sys.argv[1], float(sys.argv[2]), int(sys.argv[3])
full = generate.SCALES['full']
names = ('holder_count', 'worker_count', 'field_count')
counts = {name: round(getattr(full, name) * size) for name in names}
generate.SCALES['full'] = dataclasses.replace(full, **counts)
workload = dataclasses.asdict(generate.build_workload(kind, 'full', seed))
json.dump([generate.HEADER_BYTES, full.level_bytes, workload], sys.stdout)
";
/// Three depth levels per file give 1.16 million files of 104 MB.
const LEVELS_PER_FILE: u64 = 3;
const IRREGULAR_RANGE_COUNT: f64 = 50e6;
/// Every tenth holder and worker is killed, while all requests are still active.
const KILLED_NODE_STEP: usize = 10;
const HOLDER_KILL_AT: Duration = Duration::from_secs(12);
const WORKER_KILL_AT: Duration = Duration::from_secs(24);
const LEADER_KILL_AT: Duration = Duration::from_secs(36);
const RESTART_DELAY_S: f64 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Variant {
    /// 120 TB in one file, 400 holders, 6,000 requests, a third of them on 3 TB.
    Mixed,
    /// Only strided requests.
    Basins,
    /// `mixed` in more than 1 million files.
    Files,
    /// `mixed` with 50 million irregular ranges in place of its strided and multi-range requests.
    Irregular,
}

/// Returns the workload and the offset at which each of its files starts.
pub fn generate(variant: Variant, size: f64, seed: u64) -> anyhow::Result<(Workload, Vec<u64>)> {
    let kind = if variant == Variant::Basins {
        "basins"
    } else {
        "mixed"
    };
    let arguments = [kind.to_owned(), size.to_string(), seed.to_string()];
    let (header_bytes, level_bytes, mut workload): (u64, u64, Workload) =
        run_generator(GENERATOR, &arguments)?;
    add_faults(&mut workload);
    let mut file_starts = vec![0];
    match variant {
        Variant::Mixed | Variant::Basins => {}
        Variant::Files => {
            let file_bytes = (LEVELS_PER_FILE * level_bytes) as usize;
            file_starts.extend((header_bytes..workload.dataset_bytes).step_by(file_bytes));
        }
        Variant::Irregular => make_irregular(&mut workload, IRREGULAR_RANGE_COUNT * size, seed),
    }
    Ok((workload, file_starts))
}

/// Runs the Python `script` beside the testbed's modules, and parses its output.
pub fn run_generator<T: DeserializeOwned>(script: &str, arguments: &[String]) -> anyhow::Result<T> {
    let output = Command::new("python3")
        .args(["-B", "-c", script])
        .args(arguments)
        .current_dir(TESTBED_DIRECTORY)
        .stderr(Stdio::inherit())
        .output()
        .context("cannot run python3")?;
    ensure!(
        output.status.success(),
        "generate.py ended with {}; see bench/testbed/README.md for its requirements",
        output.status
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}

fn add_faults(workload: &mut Workload) {
    let kill = |at, target: &str| Fault {
        at,
        action: FaultAction::Kill,
        target: target.to_owned(),
        duration_s: Some(RESTART_DELAY_S),
    };
    for (nodes, at) in [
        (&workload.holders, HOLDER_KILL_AT),
        (&workload.workers, WORKER_KILL_AT),
    ] {
        workload.faults.extend(
            nodes
                .iter()
                .step_by(KILLED_NODE_STEP)
                .map(|node| kill(at, &node.id)),
        );
    }
    workload.faults.push(kill(LEADER_KILL_AT, "leader"));
}

/// Replaces each request that has gaps by random ranges with the same bounds and about its size.
fn make_irregular(workload: &mut Workload, total_range_count: f64, seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let extents = workload.workers.iter_mut().map(|worker| &mut worker.extent);
    let extents: Vec<_> = extents.filter(|extent| !extent.is_contiguous()).collect();
    let range_count = (total_range_count / extents.len() as f64).ceil() as u64;
    for extent in extents {
        let bounds = extent.bounds();
        let slot_bytes = (bounds.end - bounds.start) / range_count;
        let mean_length = extent.byte_count() / range_count;
        let ranges = (0..range_count).map(|slot| {
            let length = rng
                .random_range(mean_length / 2..mean_length * 3 / 2)
                .min(slot_bytes - 1);
            let start = bounds.start + slot * slot_bytes + rng.random_range(0..slot_bytes - length);
            start..start + length
        });
        *extent = Extent::from(&ranges.collect::<RangeSet>());
    }
}
