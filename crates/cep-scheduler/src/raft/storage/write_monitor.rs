//! Detects a blocked disk.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A write that takes this long is blocked. A slow disk must stay below it, or it causes elections.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// The start of the running write of one file.
#[derive(Default)]
pub(super) struct WriteMonitor(Mutex<Option<Instant>>);

impl WriteMonitor {
    pub fn run_write<T>(&self, write: impl FnOnce() -> T) -> T {
        *self.0.lock() = Some(Instant::now());
        let result = write();
        *self.0.lock() = None;
        result
    }

    pub fn is_blocked(&self, now: Instant) -> bool {
        self.0
            .lock()
            .is_some_and(|start| now >= start + WRITE_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_running_write_beyond_the_timeout_is_blocked() {
        let monitor = WriteMonitor::default();
        let is_blocked_after = |duration| monitor.is_blocked(Instant::now() + duration);
        let results = monitor.run_write(|| [Duration::ZERO, WRITE_TIMEOUT].map(is_blocked_after));
        assert_eq!(results, [false, true]);
        assert!(!is_blocked_after(WRITE_TIMEOUT));
    }
}
