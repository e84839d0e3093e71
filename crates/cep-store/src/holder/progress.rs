//! The time at which this process last completed a step of hashing or indexing.
//!
//! A publication or a seal may take hours, so only the time between its steps distinguishes a
//! blocked disk from a slow one. Serving blocks is not a step.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

static LAST_STEP_AT: LazyLock<Mutex<Instant>> = LazyLock::new(|| Mutex::new(Instant::now()));

/// Records that a step has completed, or that an operation starts.
pub fn record_progress() {
    *LAST_STEP_AT.lock() = Instant::now();
}

/// Returns the time since the last call of [`record_progress`].
pub fn get_stall_duration() -> Duration {
    LAST_STEP_AT.lock().elapsed()
}
