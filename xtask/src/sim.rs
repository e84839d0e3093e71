//! `cargo xtask sim`: runs many seeds of the deterministic fault simulation in parallel.

use std::collections::BTreeMap;
use std::time::Instant;

use cep_sim::faults::{Counts, Options, Overload, run_simulation};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use rayon::prelude::*;

/// The most violations that are printed for each promise.
const MAX_PRINTED_VIOLATIONS: usize = 5;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of seeds.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Run only this seed, and print every event to standard error.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "first_seed"])]
    trace: Option<u64>,
    /// Replace the random faults by a scenario with many workers and too little of one resource.
    #[arg(long, value_name = "SCENARIO", value_parser = create_overload_parser())]
    overload: Option<Overload>,
    /// Set the rate of the link in the scenario `holder-link`, in bytes per second.
    #[arg(long, value_name = "RATE", requires = "overload")]
    holder_link_rate: Option<f64>,
    /// Make most workers ordered streams, with consumers that are slow or block.
    #[arg(long)]
    streams: bool,
}

fn create_overload_parser() -> impl TypedValueParser<Value = Overload> {
    PossibleValuesParser::new(Overload::ALL.map(|(name, _)| name))
        .map(|name| BTreeMap::from(Overload::ALL)[name.as_str()])
}

/// Prints the violations and the totals. Returns whether every seed kept every promise.
pub fn run_seeds(arguments: &Arguments) -> bool {
    let (first_seed, seed_count) = arguments
        .trace
        .map_or((arguments.first_seed, arguments.seeds), |seed| (seed, 1));
    let is_traced = arguments.trace.is_some();
    let start = Instant::now();
    let results: Vec<_> = (first_seed..first_seed.saturating_add(seed_count))
        .into_par_iter()
        .map(|seed| {
            run_simulation(Options {
                seed,
                overload: arguments.overload,
                has_streams: arguments.streams,
                holder_link_bytes_per_s: arguments.holder_link_rate,
                is_traced,
                ..Options::default()
            })
        })
        .collect();
    let (mut totals, mut violations) = (Counts::new(), BTreeMap::<_, Vec<_>>::new());
    for result in results {
        match result {
            Ok(counts) => counts
                .into_iter()
                .for_each(|(counter, count)| *totals.entry(counter).or_default() += count),
            Err(violation) => violations
                .entry(violation.promise)
                .or_default()
                .push(violation),
        }
    }
    for (promise, violations) in &violations {
        println!("{} seeds violate {promise:?}:", violations.len());
        for violation in violations.iter().take(MAX_PRINTED_VIOLATIONS) {
            println!("  {violation}");
        }
    }
    let violation_count: usize = violations.values().map(Vec::len).sum();
    println!("{totals:?}");
    println!(
        "{seed_count} seeds, {violation_count} violations, {:.1?}",
        start.elapsed()
    );
    violation_count == 0
}
