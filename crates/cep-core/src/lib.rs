//! State machines of schedulers and peers, without I/O.

pub mod access;
pub mod catalog;
pub mod copy_policy;
pub mod counter_history;
mod counting;
pub mod fair_queue;
pub mod heartbeats;
pub mod leader;
pub mod modification_times;
pub mod monitor;
pub mod nodes;
pub mod operations;
pub mod recovery;
pub mod repair;
pub mod replication;
pub mod requests;
mod running_clock;
pub mod source_choice;
pub mod state;
#[cfg(test)]
mod state_fixture;
pub mod status;
pub mod worker;
