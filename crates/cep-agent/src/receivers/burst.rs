//! Detects that many tasks are starting, so that one receiver is started for all of them.
//!
//! The leader indexes each receiver's whole selection. See `journal/simultaneous-start.md`.

use std::time::Duration;

use tokio::time::Instant;

/// A burst has ended once no task has started for this long for each waiting one but the first, up to the limit.
const GAP_PER_TASK: Duration = Duration::from_millis(20);
const MAX_GAP: Duration = Duration::from_millis(300);
/// The longest time for which further arrivals delay a task.
const MAX_BURST_DURATION: Duration = Duration::from_secs(2);

/// Returns until when the tasks with `start_times`, which have no receiver, should wait for further ones.
pub(super) fn estimate_burst_end(
    start_times: impl Iterator<Item = Instant> + Clone,
) -> Option<Instant> {
    let (first, last) = (start_times.clone().min()?, start_times.clone().max()?);
    let gap = MAX_GAP.min(GAP_PER_TASK * (start_times.count() as u32 - 1));
    Some((last + gap).min(first + MAX_BURST_DURATION))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_grows_with_the_burst_and_is_bounded() {
        let origin = Instant::now();
        let estimate_ms = |count: u64, interval_ms: u64| {
            let times = (0..count).map(|index| origin + Duration::from_millis(index * interval_ms));
            Some((estimate_burst_end(times)? - origin).as_millis())
        };
        assert_eq!(estimate_ms(0, 5), None);
        assert_eq!(estimate_ms(1, 5), Some(0));
        assert_eq!(estimate_ms(3, 5), Some(10 + 40));
        assert_eq!(estimate_ms(201, 5), Some(1000 + 300));
        assert_eq!(estimate_ms(1000, 5), Some(2000));
    }
}
