//! Chaos checker and benchmarks.

fn main() {}
