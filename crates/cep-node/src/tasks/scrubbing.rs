//! Hashes all that the node stores once in each interval, so that damage is found without a reader.
//!
//! Each segment has a fixed position in the interval, whatever else the node stores. The wall clock
//! gives the current position, so a restart needs no record of it.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use cep_layout::{RangeSet, SegmentId, VersionId};
use cep_store::holder::ProgressClock;
use tokio::time::sleep;

use super::TaskRunner;

/// The number of steps of one interval.
const STEP_COUNT: u32 = 1024;
const MIN_STEP_DURATION: Duration = Duration::from_millis(100);
/// The segments between two pauses have at most about this many seconds of the rate limit.
const BATCH_DURATION_S: u64 = 1;
/// A small file costs a disk as much time as this many bytes.
const MIN_SEGMENT_COST_BYTES: u64 = 256 << 10;

/// The settings of the background scrub.
#[derive(Clone, Copy, Debug)]
pub struct ScrubOptions {
    /// The time in which every byte is hashed once, unless `max_bytes_per_s` needs longer.
    pub interval: Duration,
    pub max_bytes_per_s: u64,
}

impl TaskRunner {
    pub(crate) async fn scrub_forever(&self, options: Option<ScrubOptions>) -> Infallible {
        let Some(options) = options else {
            return std::future::pending().await;
        };
        let step_duration = (options.interval / STEP_COUNT).max(MIN_STEP_DURATION);
        let step_length = step_duration.div_duration_f64(options.interval).min(1.0);
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        // The offset keeps nodes with the same files from reading them at the same time.
        let offset = self.node.0 as f64 / u64::MAX as f64;
        let mut position = (now.div_duration_f64(options.interval) + offset).fract();
        let mut remaining_time = step_duration;
        loop {
            sleep(remaining_time).await;
            let end = position + step_length;
            let started_at = tokio::time::Instant::now();
            self.scrub_part(position..end, options.max_bytes_per_s)
                .await;
            remaining_time = step_duration.saturating_sub(started_at.elapsed());
            position = if end < 1.0 { end } else { 0.0 };
        }
    }

    /// Scrubs the segments whose positions are within `part`.
    async fn scrub_part(&self, part: Range<f64>, max_bytes_per_s: u64) {
        let store = self.store.clone();
        let select = move || {
            let batch_bytes = max_bytes_per_s.saturating_mul(BATCH_DURATION_S);
            select_batches(&store.list_segment_sizes(), part, batch_bytes)
        };
        let batches = tokio::task::spawn_blocking(select).await;
        for (version, segments, cost_bytes) in batches.unwrap_or_default() {
            let store = self.store.clone();
            let scrub = move |()| {
                store.scrub_segments(version, &segments, &Arc::default());
                store.save_health();
                Ok(())
            };
            let clock = ProgressClock::start();
            let pause = sleep(Duration::from_secs_f64(
                cost_bytes as f64 / max_bytes_per_s as f64,
            ));
            if let Err(error) = self.run_disk_operation(async {}, &clock, scrub).await {
                tracing::warn!("cannot scrub: {error}");
            }
            self.holdings_changed.notify_one();
            pause.await;
        }
    }
}

/// Returns a number from 0 to below 1. Multiples of the golden ratio spread consecutive IDs evenly.
fn compute_position(version: VersionId, segment: SegmentId) -> f64 {
    const GOLDEN_RATIO_FRACTION: u64 = 0x9e37_79b9_7f4a_7c15;
    let first = version.0.wrapping_mul(GOLDEN_RATIO_FRACTION) >> 32;
    let fraction = (first + u64::from(segment)).wrapping_mul(GOLDEN_RATIO_FRACTION);
    (fraction >> 32) as f64 / (1_u64 << 32) as f64
}

/// Returns the `segments` whose positions are within `part`, in batches with their costs.
fn select_batches(
    segments: &[(VersionId, SegmentId, u64)],
    part: Range<f64>,
    batch_bytes: u64,
) -> Vec<(VersionId, RangeSet, u64)> {
    let get_cost = |byte_count: u64| byte_count.max(MIN_SEGMENT_COST_BYTES);
    let mut batches = Vec::<(_, RangeSet, _)>::new();
    for &(version, segment, byte_count) in segments {
        let (ids, cost_bytes) = (segment.into()..u64::from(segment) + 1, get_cost(byte_count));
        if part.contains(&compute_position(version, segment)) {
            match batches.last_mut() {
                Some(last) if last.0 == version && last.2 < batch_bytes => {
                    last.1.insert(ids);
                    last.2 += cost_bytes;
                }
                _ => batches.push((version, ids.into(), cost_bytes)),
            }
        }
    }
    batches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_one_interval_have_each_segment_once() {
        let sizes =
            (0..300).map(|id| (VersionId(u64::from(id) / 100), id, u64::from(id % 7) << 20));
        let (segments, mut ids) = (Vec::from_iter(sizes), Vec::new());
        for step in 0..13 {
            let part = f64::from(step) / 13.0..f64::from(step + 1) / 13.0;
            for (version, batch, cost_bytes) in select_batches(&segments, part, 10 << 20) {
                assert!(cost_bytes < 16 << 20, "{cost_bytes}");
                assert!(batch.iter().flatten().all(|id| id / 100 == version.0));
                ids.extend(batch.iter().flatten());
            }
        }
        ids.sort_unstable();
        assert_eq!(ids, Vec::from_iter(0..300));
    }

    #[test]
    fn further_segments_move_no_segment_to_another_part() {
        let segments = Vec::from_iter((0..200).map(|id| (VersionId(u64::from(id) / 100), id, 1)));
        let select_first = |segments| select_batches(segments, 0.25..0.5, u64::MAX).remove(0);
        assert_eq!(select_first(&segments[..100]), select_first(&segments));
        assert!((20..30).contains(&select_first(&segments).1.count()));
    }
}
