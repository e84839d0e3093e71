//! What a transfer tells its caller.

use cep_core::worker::ReportState;
use cep_layout::RequestId;

use super::{Stall, UnavailableRanges};
use crate::Error;

/// The progress of a transfer. [`TransferEvent::Finished`] is the last event.
#[derive(Clone, Debug)]
pub enum TransferEvent {
    /// The request is durable on the schedulers.
    Acknowledged(Summary),
    /// Sent at least once a second after the acknowledgement.
    Progress(Summary),
    /// The unavailable ranges have changed. The transfer goes on with the others.
    Unavailable(Summary),
    /// No byte has arrived for 25 s. Sent every 10 s while that holds.
    Stalled(Summary, Stall),
    /// The output is complete, or [`Summary::error`] says why it is not.
    Finished(Summary),
}

impl TransferEvent {
    /// Logs the event if it is a stall, for a caller that has no other means to show one.
    pub(crate) fn log_stall(&self) {
        if let Self::Stalled(_, stall) = self {
            tracing::warn!("{stall}");
        }
    }

    pub(crate) fn into_summary(self) -> Summary {
        match self {
            Self::Acknowledged(summary)
            | Self::Progress(summary)
            | Self::Unavailable(summary)
            | Self::Stalled(summary, _)
            | Self::Finished(summary) => summary,
        }
    }
}

/// The state of a transfer. All sizes count requested bytes only.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// Set once the request is known to be valid.
    pub request_id: Option<RequestId>,
    pub requested_bytes: u64,
    /// The bytes that came over the network in this run.
    pub received_bytes: u64,
    /// Those of `received_bytes` that came from workers and stages, and not from published files.
    pub relayed_bytes: u64,
    /// The bytes of earlier runs that have passed verification.
    pub resumed_bytes: u64,
    /// The bytes that survive a power loss.
    pub durable_bytes: u64,
    /// Set in [`TransferEvent::Unavailable`] and [`TransferEvent::Finished`].
    pub unavailable: UnavailableRanges,
    /// What `unavailable` means for a reader of those ranges.
    pub report_state: ReportState,
    /// Why the transfer has ended without a complete output.
    pub error: Option<Error>,
}
