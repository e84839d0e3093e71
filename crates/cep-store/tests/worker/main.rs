//! Tests of the worker store through its public interface.

mod existing_outputs;
mod fixture;
mod local_locks;
mod outputs;
mod relay;
mod resume;
