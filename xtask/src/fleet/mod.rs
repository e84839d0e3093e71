//! `cargo xtask fleet`: runs a testbed workload on several machines. See `bench/fleet/README.md`.

mod launcher;
mod monitor;
mod report;
mod workload;

use std::path::PathBuf;

/// The `fleet` subcommands.
#[derive(clap::Subcommand)]
pub enum Subcommand {
    /// Run this machine's share of the schedulers, holders and workers, and record what happens.
    Launch(launcher::Arguments),
    /// Check the records of all machines against the promises, and print the timings.
    Report {
        /// The output directories of `fleet launch`.
        #[arg(required = true)]
        directories: Vec<PathBuf>,
    },
}

/// Runs `subcommand` and returns whether it found no violation.
pub fn run_subcommand(subcommand: Subcommand) -> anyhow::Result<bool> {
    match subcommand {
        Subcommand::Launch(arguments) => launcher::launch_machine(arguments).map(|()| true),
        Subcommand::Report { directories } => report::print_report(&directories),
    }
}
