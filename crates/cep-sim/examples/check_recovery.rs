//! Checks one instance of the recovery model, and exits with status 1 on a violation.

use std::{process::ExitCode, time::Instant};

use cep_sim::recovery_model::{Limits, RecoveryModel, Rule};
use clap::Parser;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "Real", value_parser = parse_rule)]
    rule: Rule,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(2..=7))]
    replicas: u8,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=8))]
    campaigns: u8,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=8))]
    entries: u8,
    #[arg(long, default_value_t = 2)]
    restarts: u8,
    #[arg(long, default_value_t = 2)]
    rounds: u8,
    /// Interleave the first probe round too, and hold back one reply.
    #[arg(long)]
    full_probing: bool,
    /// Let the operator start one new epoch.
    #[arg(long)]
    new_epoch: bool,
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

fn parse_rule(name: &str) -> Result<Rule, String> {
    let rule = Rule::ALL
        .into_iter()
        .find(|rule| format!("{rule:?}") == name);
    rule.ok_or_else(|| format!("expected one of {:?}", Rule::ALL))
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let limits = Limits {
        replica_count: arguments.replicas,
        campaign_count: arguments.campaigns,
        entry_count: arguments.entries,
        restart_count: arguments.restarts,
        round_count: arguments.rounds,
        has_full_probing: arguments.full_probing,
        has_new_epoch: arguments.new_epoch,
    };
    let model = RecoveryModel {
        rule: arguments.rule,
        limits,
    };
    let start = Instant::now();
    let report = model.check(arguments.threads);
    println!(
        "{model:?}: {} states in {:.1?}",
        report.state_count,
        start.elapsed()
    );
    let Some(actions) = report.counterexample else {
        println!(
            "no violation; progress is reachable: {}",
            report.has_progress
        );
        return ExitCode::SUCCESS;
    };
    actions.iter().for_each(|action| println!("  {action:?}"));
    ExitCode::FAILURE
}
