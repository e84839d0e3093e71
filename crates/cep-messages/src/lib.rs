//! Wire and log messages.
