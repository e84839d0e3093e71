//! Ends assignments and builds the reports for the leader.

use std::time::Duration;

use cep_layout::LEAF_BYTES;
use cep_messages::dispatch::{Assignment, Progress, ShortfallCause, Snapshot, WorkerReport};

use super::reporter::ReportKind;
use super::{Action, Worker};

impl Worker {
    /// Removes the assignments that have ended, and queues their results.
    pub(super) fn end_assignments(&mut self) {
        let ended = self
            .assignments
            .extract_if(.., |_, assignment| assignment.has_ended(&self.coverage));
        let results: Vec<_> = ended
            .inspect(|(_, assignment)| {
                // Only a snapshot tells the leader that a cell is neither missing nor held. Until then it
                // would assign that cell again, in place of those that the verification waits for.
                if self.coverage.has_unverified_cell(&assignment.positions) {
                    self.reporter.request_snapshot();
                }
            })
            .filter_map(|(_, assignment)| assignment.into_result(&self.coverage))
            .collect();
        if results.is_empty() {
            return;
        }
        let mut shortfalls = results.iter().flat_map(|result| &result.shortfalls);
        if shortfalls.any(|shortfall| shortfall.cause != ShortfallCause::Exhausted)
            || self.is_low_on_work()
        {
            self.reporter.request_urgent_report();
        }
        self.reporter.ended_assignments.extend(results);
    }

    /// Whether the unrequested part of the assignments may not last until the next regular report.
    pub(super) fn is_low_on_work(&self) -> bool {
        let sources = self
            .assignments
            .values()
            .flat_map(|assignment| &assignment.sources);
        let leaf_count: u64 = sources
            .flat_map(|assigned| assigned.pending.iter())
            .map(|range| range.end - range.start)
            .sum();
        let interval_bytes =
            self.rate_meter.get_bytes_per_s() as f64 * self.reporter.get_interval().as_secs_f64();
        leaf_count.saturating_mul(LEAF_BYTES) as f64 <= interval_bytes
    }

    pub(super) fn get_next_report(&self) -> Option<(ReportKind, Duration)> {
        let has_changes = self.coverage.has_resolved()
            || self.has_window_moved()
            || self.upload_load.sent_bytes != self.reporter.reported_sent_bytes;
        let is_starved = !self.coverage.is_complete()
            && self
                .assignments
                .values()
                .all(|assignment| assignment.message.is_none());
        (self.reporter.get_next(has_changes, is_starved)).filter(|_| self.delegation.is_none())
    }

    /// Queues a report if one is due.
    pub(super) fn send_report(&mut self, now: Duration) {
        let report = match self.get_next_report() {
            Some((ReportKind::Snapshot, time)) if time <= now => {
                WorkerReport::Snapshot(self.take_snapshot())
            }
            Some((ReportKind::Progress, time)) if time <= now => {
                WorkerReport::Progress(self.take_progress())
            }
            _ => return,
        };
        self.reporter.record_report(now, &report);
        self.actions.push_back(Action::Report(report));
    }

    pub(super) fn get_download_report_time(&self) -> Option<Duration> {
        let time =
            (self.download_reporter).get_report_time(self.held_bytes, self.coverage.is_complete());
        time.filter(|_| match self.delegation {
            Some(_) => self.reporter.is_attached(),
            None => self.reporter.is_synchronized() && self.demand.is_none(),
        })
    }

    /// Queues the counters for the status if they are due.
    pub(super) fn report_download(&mut self, now: Duration) {
        if self
            .get_download_report_time()
            .is_some_and(|time| time <= now)
        {
            let mut download = self.download_reporter.take_report(
                now,
                self.held_bytes,
                self.download_limit,
                self.rate_meter.get_bytes_per_s(),
            );
            download.agent_receiver = self.delegation.as_ref().and_then(|it| it.receiver);
            self.actions
                .push_back(Action::Report(WorkerReport::Download(download)));
        }
    }

    fn take_snapshot(&mut self) -> Snapshot {
        self.reporter.ended_assignments.clear();
        self.coverage.take_completed_cells();
        let window = self.take_window();
        if let Some(window) = &window {
            self.window_tracker.record_snapshot(window);
        }
        let coverage = &self.coverage;
        let list_missing_cells = |positions| {
            coverage
                .positions
                .collect_cells(coverage.intersect_missing(positions).iter())
        };
        let assignments = self.assignments.values().filter_map(|assignment| {
            let message = assignment.message.clone()?;
            Some(Assignment {
                cells: list_missing_cells(&assignment.positions),
                ..message
            })
        });
        Snapshot {
            missing_cells: coverage.collect_selected_cells(&coverage.get_missing()),
            held_cells: coverage.filter_held_cells(&coverage.cells),
            assignments: assignments.collect(),
            last_assignment: self.last_assignment,
            held_bytes: self.get_reported_bytes(),
            window,
            can_stage: false,
        }
    }

    fn get_reported_bytes(&self) -> u64 {
        self.held_bytes
            .min(self.coverage.positions.layout().requested_bytes())
    }

    fn take_progress(&mut self) -> Progress {
        let completed_cells = self.coverage.take_completed_cells();
        let window = self.take_window().map(|window| {
            let select_missing = |cells: &_| self.coverage.filter_missing_cells(cells);
            (self.window_tracker).take_change(window, &completed_cells, select_missing)
        });
        Progress {
            completed_cells,
            ended_assignments: std::mem::take(&mut self.reporter.ended_assignments),
            held_bytes: self.get_reported_bytes(),
            // The limit paces pulls, whose responses can still arrive in a burst.
            download_bytes_per_s: self
                .rate_meter
                .get_bytes_per_s()
                .min(self.download_limit.unwrap_or(u64::MAX)),
            upload: self.upload_load,
            window,
        }
    }
}
