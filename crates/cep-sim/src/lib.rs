//! Seeded simulation of the state machines.
