//! Seeded simulation of the state machines.

pub mod links;
