//! Decides when the worker reports to the leader.

use std::time::Duration;

use cep_messages::dispatch::{AssignmentResult, WorkerReport};

/// The report interval until the leader sets one.
const DEFAULT_INTERVAL: Duration = Duration::from_millis(500);
/// The shortest interval between urgent reports, which bounds the load of a failing source.
const URGENT_INTERVAL: Duration = Duration::from_millis(10);
/// The bounds of the interval of snapshots while cells are missing and nothing is assigned. It
/// doubles with each, because thousands of workers may be queued behind one hot holder.
pub const MIN_SNAPSHOT_INTERVAL: Duration = Duration::from_secs(3);
pub const MAX_SNAPSHOT_INTERVAL: Duration = Duration::from_secs(12);

/// Returns the delay of a starved worker's snapshot. A leader with long rounds may take several to answer.
pub fn get_snapshot_delay(snapshot_interval: Duration, report_interval: Duration) -> Duration {
    (3 * report_interval).clamp(snapshot_interval, MAX_SNAPSHOT_INTERVAL)
}

pub enum ReportKind {
    Snapshot,
    Progress,
}

/// The schedule of one receiver's reports.
pub struct ReportSchedule {
    /// Whether a leader has acknowledged the current session.
    is_attached: bool,
    needs_snapshot: bool,
    is_urgent: bool,
    interval: Duration,
    reported_at: Duration,
    /// The time of the last snapshot or assignment result.
    synchronized_at: Duration,
    snapshot_interval: Duration,
    pub ended_assignments: Vec<AssignmentResult>,
    /// The upload counter of the last report.
    pub reported_sent_bytes: u64,
}

impl ReportSchedule {
    pub fn new(now: Duration) -> Self {
        Self {
            is_attached: false,
            needs_snapshot: true,
            is_urgent: false,
            interval: DEFAULT_INTERVAL,
            reported_at: now,
            synchronized_at: now,
            snapshot_interval: MIN_SNAPSHOT_INTERVAL,
            ended_assignments: Vec::new(),
            reported_sent_bytes: 0,
        }
    }

    /// Starts or ends a session. Results that it has not carried are implied by the next snapshot.
    pub fn set_attached(&mut self, is_attached: bool) {
        self.is_attached = is_attached;
        self.needs_snapshot = true;
    }

    pub fn is_attached(&self) -> bool {
        self.is_attached
    }

    /// Returns whether the current session has had its snapshot.
    pub fn is_synchronized(&self) -> bool {
        self.is_attached && !self.needs_snapshot
    }

    pub fn set_interval(&mut self, interval: Duration) {
        self.interval = interval;
    }

    pub fn request_snapshot(&mut self) {
        self.needs_snapshot = true;
    }

    pub fn request_urgent_report(&mut self) {
        self.is_urgent = true;
    }

    /// Returns the next report and its time. `is_starved` says that cells are missing and no
    /// assignment of the leader is active.
    pub fn get_next(&self, has_changes: bool, is_starved: bool) -> Option<(ReportKind, Duration)> {
        let snapshot_at =
            self.synchronized_at + get_snapshot_delay(self.snapshot_interval, self.interval);
        let (kind, delay) = if !self.is_attached {
            return None;
        } else if self.needs_snapshot {
            return Some((ReportKind::Snapshot, Duration::ZERO));
        } else if self.is_urgent {
            (ReportKind::Progress, URGENT_INTERVAL.min(self.interval))
        } else if is_starved
            && self.ended_assignments.is_empty()
            && (!has_changes || snapshot_at <= self.reported_at)
        {
            return Some((ReportKind::Snapshot, snapshot_at));
        } else if has_changes || !self.ended_assignments.is_empty() {
            (ReportKind::Progress, self.interval)
        } else {
            return None;
        };
        Some((kind, self.reported_at + delay))
    }

    pub fn get_interval(&self) -> Duration {
        self.interval
    }

    pub fn record_report(&mut self, now: Duration, report: &WorkerReport) {
        match report {
            WorkerReport::Progress(progress) => {
                self.reported_sent_bytes = progress.upload.sent_bytes;
                if !progress.ended_assignments.is_empty() {
                    (self.synchronized_at, self.snapshot_interval) = (now, MIN_SNAPSHOT_INTERVAL);
                }
            }
            WorkerReport::Unreachable(_)
            | WorkerReport::Download(_)
            | WorkerReport::Answers(_)
            | WorkerReport::LateAnswers(_) => return,
            WorkerReport::Snapshot(_) => {
                self.synchronized_at = now;
                self.snapshot_interval = if self.needs_snapshot {
                    MIN_SNAPSHOT_INTERVAL
                } else {
                    MAX_SNAPSHOT_INTERVAL.min(self.snapshot_interval * 2)
                };
            }
        }
        self.needs_snapshot = false;
        self.is_urgent = false;
        self.reported_at = now;
    }
}
