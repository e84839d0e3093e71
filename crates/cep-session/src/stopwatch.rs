//! Measures waits in the running time of this process, so that its own pause causes no timeout.

use std::pin::pin;
use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

/// The interval at which a waiting stopwatch is read.
const READ_INTERVAL: Duration = Duration::from_millis(500);
/// The time between two readings beyond this is a pause.
const MAX_READ_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the next multiple of [`READ_INTERVAL`] since an origin that the whole process shares, so
/// that its periodic checks need one wake-up together. See `journal/cpu-starvation.md`.
pub fn get_next_tick() -> Instant {
    round_up_to_tick(std::time::Instant::now().into())
}

/// Returns the first tick of [`get_next_tick`] after `time`.
pub fn round_up_to_tick(time: Instant) -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(|| std::time::Instant::now().into());
    let interval_count = (time - *ORIGIN).div_duration_f64(READ_INTERVAL) as u32;
    *ORIGIN + READ_INTERVAL * (interval_count + 1)
}

/// Counts time only while it is read at least every [`MAX_READ_INTERVAL`].
pub struct Stopwatch {
    elapsed: Duration,
    read_at: Instant,
}

impl Stopwatch {
    pub fn start_at(elapsed: Duration) -> Self {
        let read_at = Instant::now();
        Self { elapsed, read_at }
    }

    pub fn read_elapsed(&mut self) -> Duration {
        let previous = std::mem::replace(&mut self.read_at, Instant::now());
        self.elapsed += (self.read_at - previous).min(MAX_READ_INTERVAL);
        self.elapsed
    }

    /// Returns the output of `future`, or none once the stopwatch has reached `limit`.
    pub async fn run_until<T>(
        &mut self,
        limit: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let mut future = pin!(future);
        loop {
            let remaining = limit.saturating_sub(self.read_elapsed());
            let deadline = get_next_tick().min(self.read_at + remaining.min(READ_INTERVAL));
            match timeout_at(deadline, &mut future).await {
                Err(_) if !remaining.is_zero() => {}
                result => return result.ok(),
            }
        }
    }
}

#[tokio::test]
async fn pause_does_not_use_up_a_limit() {
    let mut stopwatch = Stopwatch::start_at(Duration::ZERO);
    stopwatch.read_at -= Duration::from_secs(25);
    let answer = tokio::time::sleep(Duration::from_millis(10));
    assert_eq!(
        stopwatch.run_until(Duration::from_secs(20), answer).await,
        Some(())
    );
    assert_eq!(
        stopwatch
            .run_until(MAX_READ_INTERVAL, std::future::pending::<()>())
            .await,
        None
    );
}

#[tokio::test]
async fn waits_that_start_at_different_times_share_a_tick() {
    let first_tick = get_next_tick();
    tokio::time::sleep(Duration::from_millis(10)).await;
    let second_tick = get_next_tick();
    assert!(second_tick <= Instant::now() + READ_INTERVAL);
    let distance = second_tick - first_tick;
    assert_eq!(distance.as_nanos() % READ_INTERVAL.as_nanos(), 0);
}
