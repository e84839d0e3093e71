//! For how long the file of a copy has been missing.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// The milliseconds from [`ORIGIN`] until a check last found that a file had vanished. The default
/// stands for a file that was already missing in the previous process.
#[derive(Default)]
pub(super) struct MissingSince(AtomicU64);

impl MissingSince {
    pub(super) fn restart(&self) {
        (self.0).store(ORIGIN.elapsed().as_millis() as u64, Ordering::Relaxed);
    }

    pub(super) fn get_elapsed(&self) -> Duration {
        let start = Duration::from_millis(self.0.load(Ordering::Relaxed));
        ORIGIN.elapsed().saturating_sub(start)
    }
}
