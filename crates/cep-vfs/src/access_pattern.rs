//! Predicts the next reads of one reader from its earlier ones.
//!
//! Consecutive reads form a *run*, and runs at equal distances a *series*. A prediction grows with
//! the bytes that its run or series has read, which bounds the bytes that are fetched in vain.

use std::ops::Range;

use cep_layout::RangeSet;

/// A read that starts this close to the end of a run continues it.
const MAX_GAP_BYTES: u64 = 16 << 10;
/// The limit of the remembered runs, and so of the variables that are read in turn.
const MAX_RUN_COUNT: usize = 16;
/// A single read of this length at the start of a file is not just a look at its header.
const MIN_FIRST_READ_BYTES: u64 = 128 << 10;
/// A run of this length is predicted to continue for 1.5 times its length, a shorter one for half.
const LONG_RUN_BYTES: u64 = 8 << 20;
/// Up to this many bytes, a run is predicted to continue for twice its length, which saves round trips.
const MAX_STARTUP_BYTES: u64 = 192 << 10;
/// A run of this length is predicted to continue to the end of the file.
const UNBOUNDED_RUN_BYTES: u64 = 64 << 20;
/// The limit of [`Prediction::lead`], and of the whole prediction of a series.
pub(crate) const MAX_LEAD_BYTES: u64 = 32 << 20;
/// The limit of the predicted runs of a series.
const MAX_PREDICTED_RUN_COUNT: u64 = 512;

/// The bytes that a reader will probably read. They may exceed the file.
#[derive(Debug)]
pub(crate) struct Prediction {
    /// The next bytes, which should be cached or in flight by now.
    pub lead: RangeSet,
    /// A superset of `lead` that is fetched if they are not, so that requests are few and large.
    pub batch: RangeSet,
}

impl Prediction {
    /// Returns the prediction that the bytes from `start` to `end` are read in order.
    pub fn from_range(start: u64, lead_bytes: u64, end: u64) -> Self {
        Self {
            lead: (start..end.min(start + lead_bytes.min(MAX_LEAD_BYTES))).into(),
            batch: (start..end).into(),
        }
    }
}

struct Run {
    range: Range<u64>,
    series: Option<Series>,
}

/// The runs that precede a run at equal distances.
#[derive(Clone, Copy)]
struct Series {
    first_start: u64,
    run_count: u64,
    run_bytes: u64,
    /// The block size of a buffered reader whose starts deviate from the stride; otherwise 0.
    jitter_bytes: u64,
}

/// The recent runs of one reader, the latest first.
#[derive(Default)]
pub(crate) struct AccessPattern(Vec<Run>);

impl AccessPattern {
    /// Records a read of the nonempty `range`, and returns what will follow it.
    pub fn record_read(&mut self, range: &Range<u64>) -> Option<Prediction> {
        let is_continued = |run: &Run| run.range.end.abs_diff(range.start) <= MAX_GAP_BYTES;
        if let Some(index) = self.0.iter().position(is_continued) {
            self.0[..=index].rotate_right(1);
            let run = &mut self.0[0];
            run.range.end = run.range.end.max(range.end);
            let is_predicted =
                |series: Series| count_bytes(&run.range) <= series.get_padded_bytes();
            return (!run.series.is_some_and(is_predicted)).then(|| predict_run(&run.range));
        }
        let series = self
            .0
            .iter()
            .find_map(|previous| self.find_series(previous, range));
        self.0.truncate(MAX_RUN_COUNT - 1);
        let run = Run {
            range: range.clone(),
            series,
        };
        self.0.insert(0, run);
        match series {
            Some(series) => Some(series.predict_runs(range.start)),
            None => {
                (range.start == 0 && range.end >= MIN_FIRST_READ_BYTES).then(|| predict_run(range))
            }
        }
    }

    /// Returns the series in which the run that starts with the read `range` follows `previous`.
    fn find_series(&self, previous: &Run, range: &Range<u64>) -> Option<Series> {
        let (run_bytes, read_bytes) = (count_bytes(&previous.range), count_bytes(range));
        if range.start < previous.range.end || run_bytes > MAX_LEAD_BYTES / 2 {
            return None;
        }
        let stride = range.start - previous.range.start;
        let is_buffered = (range.start | previous.range.start).is_multiple_of(read_bytes)
            && read_bytes.is_power_of_two()
            && stride >= 4 * read_bytes;
        let max_deviation = if is_buffered { read_bytes } else { 0 };
        let extend = |series: Series| {
            let distance = previous.range.start.checked_sub(series.first_start)?;
            let deviation = (distance / series.run_count).abs_diff(stride);
            (deviation <= max_deviation).then_some(Series {
                first_start: series.first_start,
                run_count: series.run_count + 1,
                run_bytes,
                jitter_bytes: if deviation > 0 {
                    read_bytes
                } else {
                    series.jitter_bytes
                },
            })
        };
        let start_series = |first: &Run| {
            let has_same_length = count_bytes(&first.range).abs_diff(run_bytes) <= max_deviation;
            let series = Series {
                first_start: first.range.start,
                run_count: 1,
                run_bytes,
                jitter_bytes: 0,
            };
            extend(series).filter(|_| has_same_length)
        };
        (previous.series.and_then(extend)).or_else(|| self.0.iter().find_map(start_series))
    }
}

impl Series {
    /// Returns how far a predicted run extends on each side. Short runs would triple with any.
    fn get_padding_bytes(&self) -> u64 {
        match self.run_bytes >= 4 * self.jitter_bytes {
            true => self.jitter_bytes,
            false => 0,
        }
    }

    fn get_padded_bytes(&self) -> u64 {
        self.run_bytes + 2 * self.get_padding_bytes()
    }

    /// Predicts the run at `start`, and up to as many further runs as have been read.
    fn predict_runs(&self, start: u64) -> Prediction {
        let (distance, alignment) = (
            u128::from(start - self.first_start),
            self.jitter_bytes.max(1),
        );
        let predict_runs = |last_index: u64| {
            let runs = (0..=last_index).map_while(|index| {
                let advance = distance * u128::from(index) / u128::from(self.run_count);
                // No file is this long, and the sums below stay in range.
                let advance = u64::try_from(advance)
                    .ok()
                    .filter(|advance| *advance < 1 << 62)?;
                let run_start = start + (advance + alignment / 2) / alignment * alignment;
                let run_start = run_start.saturating_sub(self.get_padding_bytes());
                Some(run_start.max(start)..run_start + self.get_padded_bytes())
            });
            runs.collect()
        };
        let max_count = (MAX_LEAD_BYTES / self.get_padded_bytes()).min(MAX_PREDICTED_RUN_COUNT);
        let count = self.run_count.min(max_count.saturating_sub(1));
        Prediction {
            lead: predict_runs(count.div_ceil(2)),
            batch: predict_runs(count),
        }
    }
}

fn predict_run(run: &Range<u64>) -> Prediction {
    let (lead_bytes, end) = match count_bytes(run) {
        UNBOUNDED_RUN_BYTES.. => (MAX_LEAD_BYTES, u64::MAX),
        length @ LONG_RUN_BYTES.. => (length / 2, run.end + length / 2 * 3),
        length => {
            let batch_bytes = (length / 2).max(MAX_STARTUP_BYTES.min(2 * length));
            (batch_bytes / 2, run.end + batch_bytes)
        }
    };
    Prediction::from_range(run.end, lead_bytes, end)
}

fn count_bytes(range: &Range<u64>) -> u64 {
    range.end - range.start
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns the share of `reads` that was predicted, and the fetched bytes per byte read.
    fn replay(reads: impl IntoIterator<Item = Range<u64>>) -> (f64, f64) {
        let (mut pattern, mut fetched, mut read) =
            (AccessPattern::default(), RangeSet::new(), RangeSet::new());
        let (mut hit_count, mut read_count) = (0, 0);
        for range in reads {
            read_count += 1;
            hit_count += u32::from(RangeSet::from(range.clone()).subtract(&fetched).is_empty());
            fetched.insert(range.clone());
            read.insert(range.clone());
            if let Some(prediction) = pattern.record_read(&range)
                && !prediction.lead.subtract(&fetched).is_empty()
            {
                fetched = fetched.union(&prediction.batch);
            }
        }
        (
            f64::from(hit_count) / f64::from(read_count),
            fetched.count() as f64 / read.count() as f64,
        )
    }

    /// Returns the aligned reads of `block_bytes` with which a buffered reader reads `range`.
    fn split_blocks(range: Range<u64>, block_bytes: u64) -> impl Iterator<Item = Range<u64>> {
        let indexes = range.start / block_bytes..range.end.div_ceil(block_bytes);
        indexes.map(move |index| index * block_bytes..(index + 1) * block_bytes)
    }

    #[test]
    fn a_run_is_predicted_with_bounded_waste() {
        for (length, max_ratio) in [
            (1 << 20, 1.5),
            (4 << 20, 1.5),
            (9 << 20, 2.5),
            (60 << 20, 2.5),
        ] {
            let (hit_share, ratio) = replay(split_blocks(1 << 30..(1 << 30) + length, 16 << 10));
            assert!(
                hit_share > 0.95 && ratio <= max_ratio,
                "{length}: {hit_share} {ratio}"
            );
        }
    }

    #[test]
    fn interleaved_runs_are_predicted() {
        let reads = (0..300).map(|index| (index % 3) * 100_000_000 + index / 3 * 50_000);
        let (hit_share, ratio) = replay(reads.map(|start| start..start + 50_000));
        assert!(hit_share > 0.9 && ratio <= 2.5, "{hit_share} {ratio}");
    }

    #[test]
    fn interleaved_series_are_predicted() {
        let reads = (0..400).map(|index| 777 + (index % 2) * 123_456 + index / 2 * 1_000_003);
        let (hit_share, ratio) = replay(reads.map(|start| start..start + 2880));
        assert!(hit_share > 0.95 && ratio <= 2.0, "{hit_share} {ratio}");
    }

    #[test]
    fn a_series_of_a_buffered_reader_is_predicted() {
        let starts = (0..40).map(|index| 5000 + index * 31_104_008);
        let (hit_share, ratio) =
            replay(starts.flat_map(|start| split_blocks(start..start + 1_036_800, 64 << 10)));
        assert!(hit_share > 0.97 && ratio <= 2.2, "{hit_share} {ratio}");
    }

    #[test]
    fn random_reads_cause_little_read_ahead() {
        let mut generator = StdRng::seed_from_u64(1);
        let starts = (0..2000).map(|_| generator.random_range(1..100_000u64) << 16);
        let (_, ratio) = replay(starts.map(|start| start..start + (1 << 16)));
        assert!(ratio < 1.05, "{ratio}");
    }

    #[test]
    fn strides_near_the_largest_offset_do_not_overflow() {
        let (hit_share, _) = replay((0..64).map(|index| index << 54..(index << 54) + 100));
        assert!(hit_share > 0.9, "{hit_share}");
    }
}
