//! A receiver that moves no payload, and reports as often as `cep get` does.

use std::time::Duration;

use cep_core::counter_history::CounterHistory;
use cep_core::worker::{MAX_SNAPSHOT_INTERVAL, MIN_SNAPSHOT_INTERVAL, get_snapshot_delay};
use cep_layout::RangeSet;
use cep_messages::dispatch::{
    Assignment, AssignmentId, AssignmentResult, DOWNLOAD_REPORT_INTERVAL, Download, Progress,
    Revocation, Shortfall, ShortfallCause, Snapshot, UploadLoad, WorkerReport,
};

use super::links::Link;

const URGENT_INTERVAL: Duration = Duration::from_millis(10);

/// An assignment whose cells arrive in ascending order between two times. Those are
/// [`Duration::MAX`] while it waits for its source.
pub struct Transfer {
    /// Has only the cells that have not arrived.
    pub assignment: Assignment,
    pub starts_at: Duration,
    pub ends_at: Duration,
    pub source_bytes: u64,
}

pub struct Task {
    pub missing: RangeSet,
    selected: RangeSet,
    held_count: u64,
    pub cell_bytes: f64,
    pub transfers: Vec<Transfer>,
    last_assignment: Option<AssignmentId>,
    /// Stands for the CPU, which limits the rate of one process.
    pub cpu: Link,
    bytes_per_s: u64,
    pub upload: UploadLoad,
    received_bytes: CounterHistory,
    /// The changes since the last report.
    progress: Progress,
    pub report_interval: Duration,
    is_urgent: bool,
    reported_at: Duration,
    /// The time of the last snapshot or assignment result.
    synchronized_at: Duration,
    snapshot_interval: Duration,
    /// The time and the bytes of the last [`Download`].
    last_download: (Duration, u64),
}

impl Task {
    pub fn new(missing: RangeSet, byte_count: u64, bytes_per_s: u64) -> Self {
        Self {
            cell_bytes: byte_count as f64 / missing.count().max(1) as f64,
            selected: missing.clone(),
            missing,
            held_count: 0,
            transfers: Vec::new(),
            last_assignment: None,
            cpu: Link::default(),
            bytes_per_s,
            upload: UploadLoad::default(),
            received_bytes: CounterHistory::new(Duration::ZERO, 0),
            progress: Progress::default(),
            report_interval: Duration::from_millis(500),
            is_urgent: false,
            reported_at: Duration::ZERO,
            synchronized_at: Duration::ZERO,
            snapshot_interval: MIN_SNAPSHOT_INTERVAL,
            last_download: (Duration::ZERO, 0),
        }
    }

    /// Returns the time at which it has the first and the last of `cells`, if it is receiving them.
    pub fn get_arrival_time(&self, cells: &RangeSet) -> Duration {
        let ends = cells.bounds().map(|it| [it.start, it.end - 1]);
        let has_end = |cells: &RangeSet| ends.iter().flatten().any(|&cell| cells.contains(cell));
        let transfers = (self.transfers.iter()).filter(|it| has_end(&it.assignment.cells));
        let ends = transfers.map(|transfer| transfer.ends_at);
        ends.max().unwrap_or_default()
    }

    pub fn add_transfer(&mut self, mut assignment: Assignment) {
        assignment.cells = self.select_missing(&assignment.cells);
        self.last_assignment = Some(assignment.id);
        self.transfers.push(Transfer {
            assignment,
            starts_at: Duration::MAX,
            ends_at: Duration::MAX,
            source_bytes: 0,
        });
    }

    /// Returns the intersection with the missing cells, in a time that does not grow with those.
    pub fn select_missing(&self, cells: &RangeSet) -> RangeSet {
        (cells
            .iter()
            .flat_map(|range| self.missing.iter_within(range)))
        .collect()
    }

    /// Starts the transfer at `position`, whose `byte_count` bytes its links deliver by `sent_at`.
    pub fn start_transfer(
        &mut self,
        now: Duration,
        position: usize,
        byte_count: f64,
        sent_at: Duration,
    ) {
        let (transfer, duration_s) = (
            &mut self.transfers[position],
            byte_count / self.bytes_per_s as f64,
        );
        transfer.ends_at = sent_at.max(self.cpu.reserve(now, duration_s));
        transfer.starts_at = (transfer.ends_at).saturating_sub(Duration::from_secs_f64(duration_s));
        transfer.source_bytes = byte_count as u64;
    }

    pub fn revoke_cells(&mut self, revocation: &Revocation) {
        let mut transfers = self.transfers.iter_mut();
        if let Some(transfer) = transfers.find(|it| it.assignment.id == revocation.id) {
            transfer.assignment.cells = transfer.assignment.cells.subtract(&revocation.cells);
        }
    }

    /// Ends the transfers whose source `has_failed`, and returns their cells.
    pub fn fail_transfers(&mut self, has_failed: impl Fn(&Assignment) -> bool) -> Vec<RangeSet> {
        let failed = (self.transfers).extract_if(.., |transfer| has_failed(&transfer.assignment));
        let fail = |Transfer { assignment, .. }| {
            self.is_urgent = true;
            self.progress.ended_assignments.push(AssignmentResult {
                id: assignment.id,
                source_bytes: 0,
                round_trip_us: 0,
                shortfalls: vec![Shortfall {
                    peer: assignment.source.peer,
                    cause: ShortfallCause::Failed,
                    cells: assignment.cells.clone(),
                }],
            });
            assignment.cells
        };
        failed.map(fail).collect()
    }

    /// Receives the cells that have arrived by `now`.
    pub fn receive_cells(&mut self, now: Duration) {
        let mut arrived = Vec::new();
        for transfer in self.transfers.iter_mut().filter(|it| it.starts_at <= now) {
            let cells = &mut transfer.assignment.cells;
            let remaining_s = transfer.ends_at.saturating_sub(now).as_secs_f64();
            let mut remaining_count =
                (remaining_s * self.bytes_per_s as f64 / self.cell_bytes).ceil() as u64;
            let mut end = 0;
            for range in cells.iter().rev() {
                if range.end - range.start > remaining_count {
                    end = range.end - remaining_count;
                    break;
                }
                remaining_count -= range.end - range.start;
            }
            let ranges = cells.iter_within(0..end);
            arrived.extend(ranges.flat_map(|it| self.missing.iter_within(it)));
            cells.remove(0..end);
        }
        if !arrived.is_empty() {
            let arrived = RangeSet::from_iter(arrived);
            self.held_count += arrived.count();
            self.missing = self.missing.subtract(&arrived);
            self.progress.completed_cells = self.progress.completed_cells.union(&arrived);
        }
        self.received_bytes.record_value(now, self.get_held_bytes());
        let result_count = self.progress.ended_assignments.len();
        let ended = (self.transfers).extract_if(.., |transfer| {
            !(transfer.assignment.cells.iter()).any(|range| self.missing.overlaps(&range))
        });
        (self.progress.ended_assignments).extend(ended.map(|transfer| AssignmentResult {
            id: transfer.assignment.id,
            source_bytes: transfer.source_bytes,
            round_trip_us: 0,
            shortfalls: Vec::new(),
        }));
        if self.progress.ended_assignments.len() > result_count {
            let counts = self.transfers.iter().map(|it| it.assignment.cells.count());
            let work_s = counts.sum::<u64>() as f64 * self.cell_bytes / self.bytes_per_s as f64;
            self.is_urgent |= work_s <= self.report_interval.as_secs_f64();
        }
    }

    fn get_held_bytes(&self) -> u64 {
        (self.held_count as f64 * self.cell_bytes) as u64
    }

    /// Returns the first report of a session.
    pub fn start_session(&mut self, now: Duration) -> WorkerReport {
        self.snapshot_interval = MIN_SNAPSHOT_INTERVAL;
        self.take_snapshot(now)
    }

    fn take_snapshot(&mut self, now: Duration) -> WorkerReport {
        (self.progress, self.is_urgent) = (Progress::default(), false);
        (self.reported_at, self.synchronized_at) = (now, now);
        WorkerReport::Snapshot(Snapshot {
            can_stage: false,
            missing_cells: self.missing.clone(),
            held_cells: self.selected.subtract(&self.missing),
            assignments: Vec::from_iter(self.transfers.iter().map(|it| it.assignment.clone())),
            last_assignment: self.last_assignment,
            held_bytes: self.get_held_bytes(),
            window: None,
        })
    }

    fn get_progress_time(&self) -> Option<Duration> {
        let progress = &self.progress;
        let has_changes =
            !progress.completed_cells.is_empty() || !progress.ended_assignments.is_empty();
        let delay = [self.report_interval, URGENT_INTERVAL][usize::from(self.is_urgent)];
        has_changes.then(|| self.reported_at + delay)
    }

    fn get_snapshot_time(&self) -> Option<Duration> {
        let is_starved = self.transfers.is_empty() && !self.missing.is_empty();
        let delay = get_snapshot_delay(self.snapshot_interval, self.report_interval);
        (is_starved && self.get_progress_time().is_none()).then_some(self.synchronized_at + delay)
    }

    fn get_download_time(&self) -> Option<Duration> {
        let (time, byte_count) = self.last_download;
        let delay = DOWNLOAD_REPORT_INTERVAL * u32::from(!self.missing.is_empty());
        (byte_count != self.received_bytes.get_value()).then(|| time + delay)
    }

    /// Returns a report that is due.
    pub fn poll_report(&mut self, now: Duration) -> Option<WorkerReport> {
        let is_due = |time: Option<Duration>| time.is_some_and(|time| time <= now);
        let held_bytes = self.received_bytes.get_value();
        if is_due(self.get_progress_time()) {
            if !self.progress.ended_assignments.is_empty() {
                self.snapshot_interval = MIN_SNAPSHOT_INTERVAL;
                self.synchronized_at = now;
            }
            (self.reported_at, self.is_urgent) = (now, false);
            Some(WorkerReport::Progress(Progress {
                held_bytes,
                download_bytes_per_s: self.bytes_per_s,
                upload: self.upload,
                ..std::mem::take(&mut self.progress)
            }))
        } else if is_due(self.get_snapshot_time()) {
            self.snapshot_interval = MAX_SNAPSHOT_INTERVAL.min(2 * self.snapshot_interval);
            Some(self.take_snapshot(now))
        } else if is_due(self.get_download_time()) {
            self.last_download = (now, held_bytes);
            Some(WorkerReport::Download(Download {
                held_bytes,
                received_bytes: self.received_bytes.list_samples(now),
                max_bytes_per_s: None,
                path_bytes_per_s: None,
                agent_receiver: None,
            }))
        } else {
            None
        }
    }

    /// Returns the time at which cells arrive or, if it `is_attached`, a report is due.
    pub fn poll_timeout(&self, now: Duration, is_attached: bool) -> Option<Duration> {
        let step = self.report_interval.min(DOWNLOAD_REPORT_INTERVAL);
        let arrivals = self
            .transfers
            .iter()
            .filter(|it| it.ends_at < Duration::MAX);
        let arrivals = arrivals.map(|it| it.ends_at.min(it.starts_at.max(now) + step));
        let reports = [
            self.get_progress_time(),
            self.get_snapshot_time(),
            self.get_download_time(),
        ];
        let reports = reports.into_iter().flatten().filter(|_| is_attached);
        arrivals.chain(reports).min()
    }
}
