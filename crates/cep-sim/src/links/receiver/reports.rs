//! Ends assignments, and reports to the leader on the real worker's schedule.

use std::time::Duration;

use cep_core::worker::ReportKind;
use cep_layout::RangeSet;
use cep_messages::dispatch::{
    Assignment, Progress, ShortfallCause, Snapshot, UploadLoad, WorkerReport,
};

use super::{ActiveAssignment, Receiver, list_ranges, widen_range};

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
        for assignment in ended {
            // Assigned cells without a selected byte count as complete.
            let cells = &assignment.message.cells;
            let held = cells.subtract(&self.coverage.filter_missing(cells));
            let result = assignment.into_result(&self.coverage);
            if result.source_bytes + result.fallback_bytes == 0 {
                self.completed_cells = self.completed_cells.union(&held);
            }
            let mut shortfalls = result.shortfalls.iter();
            if shortfalls.any(|shortfall| shortfall.cause != ShortfallCause::Exhausted)
                || self.is_low_on_work(cell_shift)
            {
                self.reporter.request_urgent_report();
            }
            self.reporter.ended_assignments.push(result);
        }
    }

    fn is_low_on_work(&self, cell_shift: u32) -> bool {
        let sources = self
            .assignments
            .iter()
            .flat_map(|assignment| &assignment.sources);
        let cell_count: u64 = sources.map(|assigned| assigned.pending.count()).sum();
        let interval_s = self.reporter.get_interval().as_secs_f64();
        (cell_count << cell_shift) as f64 <= self.rate_meter.get_bytes_per_s() as f64 * interval_s
    }

    /// Returns the next report and its time.
    pub fn get_next_report(&self, upload: UploadLoad) -> Option<(ReportKind, Duration)> {
        let has_changes = !self.completed_cells.is_empty()
            || upload.sent_bytes != self.reporter.reported_sent_bytes;
        let is_starved = self.assignments.is_empty() && !self.is_complete();
        self.reporter.get_next(has_changes, is_starved)
    }

    /// Returns the whole state.
    pub fn take_snapshot(&mut self, now: Duration) -> WorkerReport {
        self.reporter.ended_assignments.clear();
        self.completed_cells = RangeSet::new();
        let missing_cells = list_ranges(&self.coverage.missing);
        let restrict = |ActiveAssignment { message, .. }: &ActiveAssignment| Assignment {
            cells: message.cells.intersect(&missing_cells),
            ..message.clone()
        };
        let report = WorkerReport::Snapshot(Snapshot {
            held_cells: list_ranges(&(&self.coverage.selected - &self.coverage.missing)),
            assignments: self.assignments.iter().map(restrict).collect(),
            missing_cells,
            last_assignment: self.last_assignment,
            held_bytes: self.coverage.held_bytes,
            idle_time: now - self.progressed_at,
        });
        self.reporter.record_report(now, &report);
        report
    }

    /// Returns the changes since the previous report.
    pub fn take_progress(&mut self, now: Duration, upload: UploadLoad) -> WorkerReport {
        let report = WorkerReport::Progress(Progress {
            completed_cells: std::mem::take(&mut self.completed_cells),
            ended_assignments: std::mem::take(&mut self.reporter.ended_assignments),
            held_bytes: self.coverage.held_bytes,
            download_bytes_per_s: self.rate_meter.get_bytes_per_s(),
            upload,
        });
        self.reporter.record_report(now, &report);
        report
    }
}
