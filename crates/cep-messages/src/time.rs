//! Wall-clock time in messages and log entries.

/// The leader's wall clock in seconds since the Unix epoch. It is used for status output.
pub type UnixSeconds = u64;
