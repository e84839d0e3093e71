//! A clock that stops while its process is paused.

use std::time::Duration;

/// A timer that is this late shows that the process was paused or starved.
pub const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);

/// It also stops while its owner does not advance it.
#[derive(Clone, Copy, Debug, Default)]
pub struct RunningClock {
    read_at: Duration,
    time: Duration,
    /// The end of the last pause.
    pub resumed_at: Duration,
}

impl RunningClock {
    /// Returns a clock whose running time is zero at `now`.
    pub fn start_at(now: Duration) -> Self {
        Self {
            read_at: now,
            ..Self::default()
        }
    }

    /// Returns the running time at `now`, for an owner that advances it at least every `interval`.
    pub fn get_time(&self, now: Duration, interval: Duration) -> Duration {
        let elapsed = now.saturating_sub(self.read_at);
        let is_pause = elapsed >= interval + PAUSE_THRESHOLD;
        self.time + if is_pause { interval } else { elapsed }
    }

    /// Advances the clock to `now`, and returns the running time.
    pub fn advance(&mut self, now: Duration, interval: Duration) -> Duration {
        if now >= self.read_at + interval + PAUSE_THRESHOLD {
            self.resumed_at = now;
        }
        (self.time, self.read_at) = (self.get_time(now, interval), self.read_at.max(now));
        self.time
    }
}
