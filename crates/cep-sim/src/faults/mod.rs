//! Deterministic simulation of a cluster under faults, with one checker per promise.
//!
//! A seed determines a dataset, its holders, the workers, link rates and a schedule of faults.
//! The replicated tables, the leader, the planner and the worker state machine are the product's
//! code. Their drivers are models: Raft is one committed log with terms, a store is a set of
//! leaves, and a proof is a flag that says whether a block is corrupt. After the last fault every
//! request must complete or be answered. In an [`Overload`] scenario, every request must complete.

mod cache;
mod checkers;
mod cluster;
mod dataset;
mod events;
mod holder;
mod host;
mod ids;
mod injection;
mod lifecycle;
mod liveness;
mod monitoring;
mod network;
mod options;
mod outcome;
mod overload;
mod receiver;
mod receiver_state;
mod resources;
mod schedule;
mod scheduler;
mod server;
mod session;
mod stream;
#[cfg(test)]
mod tests;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};

pub use options::{InjectedBug, Options, Overload};
pub use outcome::{Counter, Counts, Promise, Violation};
use world::World;

/// Runs one seed to its end or to its first violation.
pub fn run_simulation(options: Options) -> Result<Counts, Violation> {
    let mut world = World::new(options);
    if let Err(payload) = catch_unwind(AssertUnwindSafe(|| world.run())) {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        let message = message.or_else(|| payload.downcast_ref::<&str>().copied());
        world.report_violation(
            Promise::NoPanic,
            message.unwrap_or("unknown panic").to_owned(),
        );
    }
    world.counts.extend([
        (Counter::Handshakes, world.network.handshake_count),
        (Counter::Seconds, world.network.now.as_secs()),
    ]);
    world.violation.map_or(Ok(world.counts), Err)
}
