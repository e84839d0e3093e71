//! `bench control`: the control plane of a large site, with peers that move no payload.
//!
//! The links are modeled coarsely, and holders start no stages. That loads the leader realistically,
//! but the completion times only show whether it keeps the links busy.

mod arguments;
mod fleet;
mod links;
mod measurements;
mod model;
mod processes;
mod publication;
mod report;
mod start;
mod task;
mod workload;

use anyhow::{Result, ensure};

pub use self::arguments::Arguments;
pub use self::start::run_start_benchmark;

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    ensure!(
        arguments.holders >= 3
            && arguments.jobs >= 2
            && arguments.hosts * arguments.tasks_per_host >= 2,
        "expected at least 3 holders, 2 jobs and 2 tasks"
    );
    let site = workload::generate_site(arguments)?;
    match arguments.model {
        true => model::run_model(arguments, &site),
        false => processes::run_processes(arguments, &site, &arguments.binary),
    }
}
