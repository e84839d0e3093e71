//! Seeded simulation of the state machines.

pub mod faults;
pub mod links;
pub mod recovery_model;
