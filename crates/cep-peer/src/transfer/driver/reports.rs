//! The events that a transfer reports to its caller.

use cep_core::worker::{ReportState, Worker};
use cep_session::{Error, ErrorKind};
use tokio::time::Instant;

use super::{ANNOUNCEMENT_INTERVAL, Driver};
use crate::transfer::{Summary, TransferEvent, UnavailableRanges};

impl Driver {
    pub(super) fn get_report_state(&self) -> ReportState {
        self.attachment.receiver.inspect(|worker| {
            self.waits
                .limit_report_state(worker.get_report_state(), worker.get_report_age())
        })
    }

    fn update_unavailable(&mut self) {
        let read_report = |worker: &Worker| (worker.list_unavailable(), worker.get_report_state());
        let (extents, state) = self.attachment.receiver.inspect(read_report);
        self.summary.unavailable =
            UnavailableRanges::new(&self.layout, &self.attachment.holders, extents);
        self.summary.is_report_confirmed = state == ReportState::Confirmed;
    }

    pub(super) fn announce_unavailable(&mut self) {
        if self.has_announcement
            && self
                .announced_at
                .is_none_or(|time| time.elapsed() >= ANNOUNCEMENT_INTERVAL)
        {
            (self.has_announcement, self.announced_at) = (false, Some(Instant::now()));
            self.update_unavailable();
            self.emit_event(TransferEvent::Unavailable);
        }
    }

    /// Announces a change of the report that the end of the request has overtaken.
    pub(super) fn announce_last_report(&mut self) {
        let announced = (
            self.summary.unavailable.clone(),
            self.summary.is_report_confirmed,
        );
        self.update_unavailable();
        if (&self.summary.unavailable, self.summary.is_report_confirmed)
            != (&announced.0, announced.1)
        {
            self.emit_event(TransferEvent::Unavailable);
        }
    }

    pub(super) fn describe_unavailable(&mut self) -> Error {
        self.announce_last_report();
        let message = self
            .summary
            .unavailable
            .describe(&self.layout.version().name);
        Error::new(ErrorKind::Unavailable, message)
    }

    pub(super) fn update_summary(&mut self) -> Summary {
        self.summary.report_state = self.get_report_state();
        self.summary.agent_bytes = self.attachment.receiver.get_agent_bytes();
        self.summary.is_unrelayed = self.attachment.is_unrelayed;
        (self.summary.received_bytes, self.summary.relayed_bytes) =
            self.attachment.receiver.get_received_bytes();
        self.summary.clone()
    }

    pub(super) fn emit_event(&mut self, create_event: impl FnOnce(Summary) -> TransferEvent) {
        let event = create_event(self.update_summary());
        // A caller that has dropped the transfer also aborts this task.
        let _ = self.events.send(event);
    }
}
