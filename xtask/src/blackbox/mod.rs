//! Drives the `cep` executable from outside and records what it answers.
//!
//! Nothing here or in `checker` uses a crate of the product: the only inputs are the command line
//! interface, the output files and the byte counters of network interfaces.

pub mod attempt;
pub mod cli;
pub mod dataset;
pub mod network;
pub mod output;
pub mod ranges;
pub mod record;
pub mod service;
pub mod stream;
