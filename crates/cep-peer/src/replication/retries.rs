//! Decides whether a job with incomplete batches runs another pass, and after which delay.

use std::time::Duration;

/// The delays after consecutive passes without progress. They outlast the restart of a node.
const RETRY_DELAYS_S: [u64; 4] = [1, 2, 4, 8];

#[derive(Default)]
pub(super) struct RetrySchedule {
    /// The size of the incomplete batches after the last pass with progress.
    min_pending_bytes: Option<u64>,
    retry_count: usize,
}

impl RetrySchedule {
    /// Returns the delay before a pass over `pending_bytes`, or `None` if the job should end.
    /// `has_completed_pass` says that the previous pass has completed each of its batches, so the
    /// pending ones have lost a copy since then.
    pub fn take_delay(&mut self, pending_bytes: u64, has_completed_pass: bool) -> Option<Duration> {
        if has_completed_pass || self.min_pending_bytes.is_none_or(|min| pending_bytes < min) {
            (self.min_pending_bytes, self.retry_count) = (Some(pending_bytes), 0);
            return Some(Duration::ZERO);
        }
        let delay_s = RETRY_DELAYS_S.get(self.retry_count)?;
        self.retry_count += 1;
        Some(Duration::from_secs(*delay_s))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_failed_passes_end_a_job() {
        let mut schedule = RetrySchedule::default();
        for _ in 0..10 {
            assert_eq!(schedule.take_delay(100, true), Some(Duration::ZERO));
        }

        let delays = std::iter::from_fn(|| schedule.take_delay(100, false));

        assert_eq!(delays.sum::<Duration>(), Duration::from_secs(15));
    }
}
