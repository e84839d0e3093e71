//! The input that waits for the leader: one mailbox per session, which merges that session's input.
//!
//! The backlog is therefore bounded by the number of sessions, and a leader that is short of CPU
//! time reads fewer and larger reports. Input that adds or removes a source is *urgent*: it
//! overtakes the rest, so that no plan is made with an outdated set of sources.

use std::collections::VecDeque;
use std::net::SocketAddr;

use cep_messages::dispatch::{
    Download, Progress, Snapshot, UnreachableNodes, UploadLoad, WorkerReport,
};
use cep_messages::holdings_table::HoldingsTable;
use cep_messages::session::{HolderReport, Report};
use rustc_hash::FxHashMap;

use super::cache_reports::MergedCacheReports;
use super::{MAX_BATCH_EVENTS, SessionId};

/// The most assignment results in a merged report. A receiver has far fewer assignments.
const MAX_MERGED_RESULT_COUNT: usize = 4096;

/// The further events of a batch for the attachments of delegated tasks. They take about a third of a
/// saturated thread.
const MAX_DELEGATED_EVENT_COUNT: usize = 4096;
/// The number of missing cells up to which a snapshot is that of a small request.
const MAX_SMALL_CELL_COUNT: u64 = 9;

/// Decides how soon an attachment is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerKind {
    Holder,
    Receiver,
    /// A large task whose agent pulls for it. The planner does not know it, and its bytes do not wait for it.
    DelegatedTask,
}

/// An event of one session. `A` is the driver's request for an attachment.
#[derive(Debug)]
pub enum Input<A> {
    Attach {
        request: A,
        kind: PeerKind,
    },
    Report(Report),
    /// The session's connection has been silent for too long.
    LeaseExpiry,
    /// The peer has ended the session, or its connection has closed.
    Close,
}

impl<A> Input<A> {
    fn is_urgent(&self) -> bool {
        match self {
            Self::Attach { kind, .. } => *kind == PeerKind::Holder,
            Self::Report(report) => matches!(
                report,
                Report::Holder(HolderReport::Holdings(_) | HolderReport::Cache(_))
            ),
            Self::LeaseExpiry | Self::Close => true,
        }
    }
}

/// The mailboxes that have input, in the order of their oldest input.
pub struct Inbox<A> {
    mailboxes: FxHashMap<SessionId, Box<Mailbox<A>>>,
    /// May name sessions whose mailboxes were taken as urgent.
    queue: VecDeque<SessionId>,
    /// The attachments of receivers, which tell the planner how many to expect, and the snapshots of
    /// small requests. Both are cheap.
    priority_queue: VecDeque<SessionId>,
    /// There can be a hundred of these attachments per receiver, and no plan depends on them.
    delegated_queue: VecDeque<SessionId>,
    urgent_queue: VecDeque<SessionId>,
}

struct Mailbox<A> {
    is_urgent: bool,
    attachment: Option<Input<A>>,
    reports: MergedReports,
    checksum_failure_count: u64,
    /// [`Input::LeaseExpiry`] or [`Input::Close`].
    end: Option<Input<A>>,
}

#[derive(Default)]
struct MergedReports {
    /// The progress before `snapshot`, which does not repeat the failures of sources.
    earlier_progress: Option<Progress>,
    snapshot: Option<Snapshot>,
    progress: Option<Progress>,
    unreachable: Option<UnreachableNodes>,
    late_sources: Option<Vec<SocketAddr>>,
    responsive_sources: Option<Vec<SocketAddr>>,
    download: Option<Download>,
    holdings: Option<HoldingsTable>,
    upload_load: Option<UploadLoad>,
    cache: MergedCacheReports,
}

impl<A> Default for Inbox<A> {
    fn default() -> Self {
        Self {
            mailboxes: FxHashMap::default(),
            queue: VecDeque::new(),
            priority_queue: VecDeque::new(),
            delegated_queue: VecDeque::new(),
            urgent_queue: VecDeque::new(),
        }
    }
}

impl<A> Inbox<A> {
    pub fn is_empty(&self) -> bool {
        self.mailboxes.is_empty()
    }

    /// Merges `input` into the mailbox of `session`.
    pub fn push(&mut self, session: SessionId, input: Input<A>) {
        if matches!(input, Input::Report(Report::Heartbeat)) {
            return;
        }
        let is_urgent = input.is_urgent();
        let mailbox = self.mailboxes.entry(session).or_insert_with(|| {
            let queue = match &input {
                Input::Attach {
                    kind: PeerKind::DelegatedTask,
                    ..
                } => &mut self.delegated_queue,
                Input::Attach { .. } => &mut self.priority_queue,
                Input::Report(Report::Worker(WorkerReport::Snapshot(snapshot)))
                    if snapshot.held_bytes == 0
                        && snapshot.missing_cells.count() <= MAX_SMALL_CELL_COUNT =>
                {
                    &mut self.priority_queue
                }
                _ => &mut self.queue,
            };
            queue.extend((!is_urgent).then_some(session));
            Box::new(Mailbox::new())
        });
        if is_urgent && !std::mem::replace(&mut mailbox.is_urgent, true) {
            self.urgent_queue.push_back(session);
        }
        mailbox.merge_input(input);
    }

    /// Moves the urgent mailboxes to `batch`, until that has [`MAX_BATCH_EVENTS`].
    pub fn take_urgent(&mut self, batch: &mut Vec<(SessionId, Input<A>)>) {
        Self::take_mailboxes(
            &mut self.mailboxes,
            &mut self.urgent_queue,
            batch,
            MAX_BATCH_EVENTS,
        );
    }

    /// Like [`Self::take_urgent`], and continues with the attachments and then the other mailboxes.
    pub fn take_batch(&mut self, batch: &mut Vec<(SessionId, Input<A>)>) {
        self.take_urgent(batch);
        let mailboxes = &mut self.mailboxes;
        Self::take_mailboxes(mailboxes, &mut self.priority_queue, batch, MAX_BATCH_EVENTS);
        Self::take_mailboxes(mailboxes, &mut self.queue, batch, MAX_BATCH_EVENTS);
        let max_length = batch.len() + MAX_DELEGATED_EVENT_COUNT;
        Self::take_mailboxes(mailboxes, &mut self.delegated_queue, batch, max_length);
    }

    fn take_mailboxes(
        mailboxes: &mut FxHashMap<SessionId, Box<Mailbox<A>>>,
        queue: &mut VecDeque<SessionId>,
        batch: &mut Vec<(SessionId, Input<A>)>,
        max_length: usize,
    ) {
        while batch.len() < max_length
            && let Some(session) = queue.pop_front()
        {
            if let Some(mailbox) = mailboxes.remove(&session) {
                mailbox.emit_inputs(|input| batch.push((session, input)));
            }
        }
    }
}

impl<A> Mailbox<A> {
    fn new() -> Self {
        Self {
            is_urgent: false,
            attachment: None,
            reports: MergedReports::default(),
            checksum_failure_count: 0,
            end: None,
        }
    }

    fn merge_input(&mut self, input: Input<A>) {
        match input {
            _ if matches!(self.end, Some(Input::Close)) => {}
            // The peer reports its whole state after the acknowledgement.
            Input::Attach { .. } => {
                (self.attachment, self.end) = (Some(input), None);
                self.reports = MergedReports::default();
            }
            Input::LeaseExpiry => self.end = Some(input),
            Input::Close => {
                (self.attachment, self.end) = (None, Some(input));
                self.reports = MergedReports {
                    download: self.reports.download.take(),
                    ..MergedReports::default()
                };
            }
            Input::Report(report) => self.merge_report(report),
        }
    }

    fn merge_report(&mut self, report: Report) {
        let reports = &mut self.reports;
        match report {
            Report::Heartbeat => {}
            Report::ChecksumFailures(count) => {
                self.checksum_failure_count = self.checksum_failure_count.saturating_add(count);
            }
            Report::Worker(WorkerReport::Progress(progress)) => {
                merge_progress(&mut reports.progress, progress);
            }
            Report::Worker(WorkerReport::Snapshot(snapshot)) => {
                if let Some(progress) = reports.progress.take() {
                    merge_progress(&mut reports.earlier_progress, progress);
                }
                reports.snapshot = Some(snapshot);
            }
            Report::Worker(WorkerReport::Unreachable(nodes)) => reports.unreachable = Some(nodes),
            Report::Worker(WorkerReport::LateAnswers(addresses)) => {
                reports.late_sources = Some(addresses);
            }
            Report::Worker(WorkerReport::Answers(addresses)) => {
                reports.responsive_sources = Some(addresses);
            }
            Report::Worker(WorkerReport::Download(download)) => reports.download = Some(download),
            Report::Holder(HolderReport::Holdings(holdings)) => match &mut reports.holdings {
                Some(earlier) => earlier.merge(holdings, |_| false),
                None => reports.holdings = Some(holdings),
            },
            Report::Holder(HolderReport::UploadLoad(load)) => reports.upload_load = Some(load),
            Report::Holder(HolderReport::Cache(report)) => reports.cache.add_report(report),
        }
    }

    fn emit_inputs(self, emit: impl FnMut(Input<A>)) {
        let (reports, failure_count) = (self.reports, self.checksum_failure_count);
        let worker_reports = (reports.earlier_progress.map(WorkerReport::Progress))
            .into_iter()
            .chain(reports.snapshot.map(WorkerReport::Snapshot))
            .chain(reports.progress.map(WorkerReport::Progress))
            .chain(reports.late_sources.map(WorkerReport::LateAnswers))
            .chain(reports.responsive_sources.map(WorkerReport::Answers))
            .chain(reports.unreachable.map(WorkerReport::Unreachable))
            .chain(reports.download.map(WorkerReport::Download));
        let holder_reports = (reports.holdings.into_iter().map(HolderReport::Holdings))
            .chain(reports.upload_load.map(HolderReport::UploadLoad))
            .chain(reports.cache.into_reports().map(HolderReport::Cache));
        let reports = (worker_reports.map(Report::Worker))
            .chain(holder_reports.map(Report::Holder))
            .chain((failure_count > 0).then_some(Report::ChecksumFailures(failure_count)));
        (self.attachment.into_iter())
            .chain(reports.map(Input::Report))
            .chain(self.end)
            .for_each(emit);
    }
}

/// Adds the changes of `later` to `merged`. Its counters are cumulative, and replace those there.
fn merge_progress(merged: &mut Option<Progress>, mut later: Progress) {
    if let Some(earlier) = merged.take() {
        if let (Some(change), Some(earlier_change)) = (&mut later.window, &earlier.window) {
            change.merge_earlier(earlier_change, &later.completed_cells);
        }
        later.completed_cells = later.completed_cells.union(&earlier.completed_cells);
        let mut results = earlier.ended_assignments;
        results.append(&mut later.ended_assignments);
        results.truncate(MAX_MERGED_RESULT_COUNT);
        later.ended_assignments = results;
    }
    *merged = Some(later);
}

#[cfg(test)]
mod tests {
    use cep_layout::VersionId;
    use cep_messages::dispatch::{AssignmentId, AssignmentResult, Holdings};

    use super::*;

    /// Returns the report that each of `cells` is complete, by an assignment of that number.
    fn create_progress(cells: std::ops::Range<u64>) -> Input<()> {
        let create_result = |sequence| AssignmentResult {
            id: AssignmentId { term: 1, sequence },
            source_bytes: 1,
            round_trip_us: 0,
            shortfalls: Vec::new(),
        };
        Input::Report(Report::Worker(WorkerReport::Progress(Progress {
            completed_cells: cells.clone().into(),
            held_bytes: cells.end,
            ended_assignments: cells.map(create_result).collect(),
            ..Progress::default()
        })))
    }

    fn create_snapshot(held_bytes: u64) -> Input<()> {
        Input::Report(Report::Worker(WorkerReport::Snapshot(Snapshot {
            held_bytes,
            ..Snapshot::default()
        })))
    }

    /// Each entry has a version and its segment count.
    fn create_holdings(entries: &[(u64, u64)]) -> Input<()> {
        let create_row = |&(version, count)| Holdings::new(VersionId(version), (0..count).into());
        let table = entries.iter().map(create_row).collect();
        Input::Report(Report::Holder(HolderReport::Holdings(table)))
    }

    fn create_attachment(kind: PeerKind) -> Input<()> {
        Input::Attach { request: (), kind }
    }

    fn assert_batch(
        inputs: impl IntoIterator<Item = (u64, Input<()>)>,
        expected: &[(u64, Input<()>)],
    ) {
        let (mut inbox, mut batch) = (Inbox::default(), Vec::new());
        for (session, input) in inputs {
            inbox.push(SessionId(session), input);
        }
        inbox.take_batch(&mut batch);
        let batch: Vec<_> = batch.iter().map(|(id, input)| (id.0, input)).collect();
        assert_eq!(format!("{batch:#?}"), format!("{expected:#?}"));
        assert!(inbox.is_empty());
    }

    #[test]
    fn backlog_has_one_report_per_session() {
        assert_batch(
            (0..1000).flat_map(|cell| [2, 1].map(|id| (id, create_progress(cell..cell + 1)))),
            &[(2, create_progress(0..1000)), (1, create_progress(0..1000))],
        );
    }

    #[test]
    fn progress_stays_on_its_side_of_the_last_snapshot() {
        let inputs = [
            create_progress(0..1),
            create_snapshot(1),
            create_progress(1..2),
            create_snapshot(2),
            create_progress(2..3),
        ];
        let expected = [
            create_progress(0..2),
            create_snapshot(2),
            create_progress(2..3),
        ];
        assert_batch(inputs.map(|input| (1, input)), &expected.map(|i| (1, i)));
    }

    #[test]
    fn changes_of_sources_overtake_other_input() {
        assert_batch(
            [
                (1, create_attachment(PeerKind::Receiver)),
                (2, create_progress(0..1)),
                (3, create_attachment(PeerKind::Holder)),
                (4, create_holdings(&[(1, 1)])),
                (4, create_holdings(&[(2, 1)])),
                (4, create_holdings(&[(1, 2)])),
                (2, Input::LeaseExpiry),
            ],
            &[
                (3, create_attachment(PeerKind::Holder)),
                (4, create_holdings(&[(1, 2), (2, 1)])),
                (2, create_progress(0..1)),
                (2, Input::LeaseExpiry),
                (1, create_attachment(PeerKind::Receiver)),
            ],
        );
    }

    #[test]
    fn attachments_overtake_reports() {
        assert_batch(
            [
                (1, create_progress(0..1)),
                (2, create_attachment(PeerKind::Receiver)),
            ],
            &[
                (2, create_attachment(PeerKind::Receiver)),
                (1, create_progress(0..1)),
            ],
        );
    }

    #[test]
    fn only_the_snapshot_of_a_small_request_overtakes_reports() {
        let create_request = |cell_count| {
            Input::Report(Report::Worker(WorkerReport::Snapshot(Snapshot {
                missing_cells: (0..cell_count).into(),
                ..Snapshot::default()
            })))
        };
        assert_batch(
            [
                (1, create_progress(0..1)),
                (2, create_request(100)),
                (3, create_request(2)),
            ],
            &[
                (3, create_request(2)),
                (1, create_progress(0..1)),
                (2, create_request(100)),
            ],
        );
    }

    #[test]
    fn delegated_tasks_and_reports_share_a_batch() {
        let (mut inbox, mut batch) = (Inbox::default(), Vec::new());
        for id in 0..5000 {
            inbox.push(SessionId(id), create_attachment(PeerKind::DelegatedTask));
        }
        (5000..6000).for_each(|id| inbox.push(SessionId(id), create_progress(0..1)));
        inbox.take_batch(&mut batch);
        let attachment_count = batch.iter().filter(|(id, _)| id.0 < 5000).count();
        assert_eq!((attachment_count, batch.len()), (4096, 4096 + 512));
    }

    #[test]
    fn closure_is_final_and_keeps_only_the_checksum_failures() {
        let create_failures = |count| Input::Report(Report::ChecksumFailures(count));
        let inputs = [
            create_failures(1),
            create_progress(0..1),
            create_failures(2),
            Input::Close,
            create_attachment(PeerKind::Receiver),
        ];
        assert_batch(
            inputs.map(|input| (1, input)),
            &[(1, create_failures(3)), (1, Input::Close)],
        );
    }

    #[test]
    fn attachment_discards_the_input_of_the_previous_one() {
        let inputs = [
            create_snapshot(1),
            Input::LeaseExpiry,
            create_attachment(PeerKind::Receiver),
        ];
        assert_batch(
            inputs.map(|input| (1, input)),
            &[(1, create_attachment(PeerKind::Receiver))],
        );
    }
}
