//! Tests of the worker store through its public interface.

mod fixture;
mod outputs;
mod relay;
mod resume;
