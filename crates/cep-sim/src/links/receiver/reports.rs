//! Ends assignments, and reports to the leader as often as the real worker does.

use std::time::Duration;

use cep_layout::RangeSet;
use cep_messages::dispatch::{
    Assignment, AssignmentResult, Progress, ShortfallCause, Snapshot, UploadLoad, WorkerReport,
};

use super::{ActiveAssignment, Receiver, list_ranges, widen_range};

/// The report interval until the leader sets one.
const DEFAULT_INTERVAL: Duration = Duration::from_millis(500);
/// The shortest interval between urgent reports.
const URGENT_INTERVAL: Duration = Duration::from_millis(10);
/// The first interval of snapshots while cells are missing and nothing is assigned, and how often
/// it doubles.
const IDLE_SNAPSHOT_INTERVAL: Duration = Duration::from_secs(3);
const MAX_SNAPSHOT_DOUBLING_COUNT: u32 = 2;
/// The shortest interval of one sample of the download rate.
const RATE_INTERVAL: Duration = Duration::from_millis(250);
/// The weight of the previous peak against each new, lower sample of the rate.
const PEAK_DECAY: f64 = 0.98;

#[derive(Default)]
pub(super) struct Reporter {
    pub interval: Duration,
    pub completed_cells: RangeSet,
    ended_assignments: Vec<AssignmentResult>,
    is_urgent: bool,
    reported_at: Duration,
    /// The time of the last snapshot or assignment result.
    synchronized_at: Duration,
    /// The number of snapshots since the last assignment result.
    snapshot_count: u32,
    reported_sent_bytes: u64,
    /// The start and the bytes of the current sample of the download rate.
    rate_sample: Option<(Duration, u64)>,
    peak_bytes_per_s: f64,
}

impl Reporter {
    pub fn record_delivery(&mut self, now: Duration, byte_count: u64) {
        // The first delivery only starts a sample: its bytes arrived before that time.
        let (start, sample_bytes) = self
            .rate_sample
            .map_or((now, 0), |(start, bytes)| (start, bytes + byte_count));
        self.rate_sample = Some((start, sample_bytes));
        if now - start >= RATE_INTERVAL {
            let rate = sample_bytes as f64 / (now - start).as_secs_f64();
            self.peak_bytes_per_s = rate.max(self.peak_bytes_per_s * PEAK_DECAY);
            self.rate_sample = Some((now, 0));
        }
    }
}

impl Receiver {
    /// Removes the assignments that have nothing pending or in flight, and queues their results.
    pub fn end_assignments(&mut self, cell_shift: u32) {
        let has_ended = |assignment: &mut ActiveAssignment| {
            let cells = &assignment.message.cells;
            assignment.pull_count == 0
                && assignment
                    .sources
                    .iter()
                    .all(|assigned| assigned.pending.is_empty())
                && !self
                    .pulls
                    .iter()
                    .any(|pull| cells.overlaps(&widen_range(&pull.cells)))
        };
        let ended: Vec<_> = self.assignments.extract_if(.., has_ended).collect();
        let reporter = &mut self.reporter;
        for assignment in ended {
            // Assigned cells without a selected byte count as complete.
            let cells = &assignment.message.cells;
            let held = cells.subtract(&self.coverage.filter_missing(cells));
            let result = assignment.into_result(&self.coverage);
            if result.source_bytes + result.fallback_bytes == 0 {
                reporter.completed_cells = reporter.completed_cells.union(&held);
            }
            let sources = self
                .assignments
                .iter()
                .flat_map(|assignment| &assignment.sources);
            let pending_bytes = sources
                .map(|assigned| assigned.pending.count())
                .sum::<u64>()
                << cell_shift;
            reporter.is_urgent |= pending_bytes as f64
                <= reporter.peak_bytes_per_s * reporter.interval.as_secs_f64()
                || result
                    .shortfalls
                    .iter()
                    .any(|shortfall| shortfall.cause != ShortfallCause::Exhausted);
            reporter.ended_assignments.push(result);
        }
    }

    /// Returns the time of the next report, and whether it is a snapshot.
    pub fn get_next_report(&self, upload: UploadLoad) -> Option<(Duration, bool)> {
        let reporter = &self.reporter;
        let has_results = !reporter.ended_assignments.is_empty();
        let has_changes = !reporter.completed_cells.is_empty()
            || upload.sent_bytes != reporter.reported_sent_bytes;
        let is_starved = self.assignments.is_empty() && !self.is_complete();
        let doubling_count =
            MAX_SNAPSHOT_DOUBLING_COUNT.min(reporter.snapshot_count.saturating_sub(1));
        let snapshot_at = reporter.synchronized_at + IDLE_SNAPSHOT_INTERVAL * (1 << doubling_count);
        if reporter.is_urgent {
            Some((
                reporter.reported_at + URGENT_INTERVAL.min(reporter.interval),
                false,
            ))
        } else if is_starved
            && !has_results
            && (!has_changes || snapshot_at <= reporter.reported_at)
        {
            Some((snapshot_at, true))
        } else {
            (has_changes || has_results)
                .then_some((reporter.reported_at + reporter.interval, false))
        }
    }

    /// Returns the whole state.
    pub fn take_snapshot(&mut self, now: Duration) -> WorkerReport {
        let reporter = &mut self.reporter;
        if reporter.interval.is_zero() {
            reporter.interval = DEFAULT_INTERVAL;
        }
        (
            reporter.reported_at,
            reporter.synchronized_at,
            reporter.is_urgent,
        ) = (now, now, false);
        reporter.snapshot_count += 1;
        reporter.ended_assignments.clear();
        reporter.completed_cells = RangeSet::new();
        let missing_cells = list_ranges(&self.coverage.missing);
        let restrict = |ActiveAssignment { message, .. }: &ActiveAssignment| Assignment {
            cells: message.cells.intersect(&missing_cells),
            ..message.clone()
        };
        WorkerReport::Snapshot(Snapshot {
            held_cells: list_ranges(&(&self.coverage.selected - &self.coverage.missing)),
            assignments: self.assignments.iter().map(restrict).collect(),
            missing_cells,
            last_assignment: self.last_assignment,
        })
    }

    /// Returns the changes since the previous report.
    pub fn take_progress(&mut self, now: Duration, upload: UploadLoad) -> WorkerReport {
        let reporter = &mut self.reporter;
        if !reporter.ended_assignments.is_empty() {
            (reporter.synchronized_at, reporter.snapshot_count) = (now, 0);
        }
        (reporter.reported_at, reporter.is_urgent) = (now, false);
        reporter.reported_sent_bytes = upload.sent_bytes;
        WorkerReport::Progress(Progress {
            completed_cells: std::mem::take(&mut reporter.completed_cells),
            ended_assignments: std::mem::take(&mut reporter.ended_assignments),
            held_bytes: self.coverage.held_bytes,
            download_bytes_per_s: reporter.peak_bytes_per_s as u64,
            upload,
        })
    }
}
