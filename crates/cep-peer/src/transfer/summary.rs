//! What a transfer tells its caller.

use cep_layout::RequestId;

use super::UnavailableRanges;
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
    /// The output is complete, or [`Summary::error`] says why it is not.
    Finished(Summary),
}

impl TransferEvent {
    pub(crate) fn into_summary(self) -> Summary {
        match self {
            Self::Acknowledged(summary)
            | Self::Progress(summary)
            | Self::Unavailable(summary)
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
    /// Why the transfer has ended without a complete output.
    pub error: Option<Error>,
}
