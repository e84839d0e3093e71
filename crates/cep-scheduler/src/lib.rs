//! Driver of a scheduler replica.

pub mod http;
