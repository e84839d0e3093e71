//! What a transfer tells its caller.

use cep_core::worker::ReportState;
use cep_layout::{RequestId, VersionName};
use cep_session::Error;

use super::{Stall, UnavailableRanges};

/// Says that no holder of `ranges` has answered, or has the bytes.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct LossReport {
    pub message: String,
    pub ranges: UnavailableRanges,
    /// Whether each holder has an expired lease, or says that it lacks the bytes.
    pub is_confirmed: bool,
}

/// The progress of a transfer. [`TransferEvent::Finished`] is the last event.
#[derive(Clone, Debug)]
pub enum TransferEvent {
    /// The request is durable on the schedulers.
    Acknowledged(Summary),
    /// Sent at least once a second after the acknowledgement.
    Progress(Summary),
    /// The unavailable ranges have changed, or have been confirmed. The transfer goes on with the others.
    Unavailable(Summary),
    /// No byte has arrived for 25 s. Sent every 10 s while that holds.
    Stalled(Summary, Stall),
    /// The output is complete, or [`Summary::error`] says why it is not.
    Finished(Summary),
}

impl TransferEvent {
    /// Returns the warning for a user who sees no events, given the summary of the previous one. A
    /// report that only shrinks causes none.
    pub fn describe_warning(&self, previous: &Summary) -> Option<String> {
        match self {
            Self::Stalled(_, stall) => Some(stall.to_string()),
            Self::Unavailable(summary) => {
                let (ranges, is_confirmed) = (&summary.unavailable, summary.is_report_confirmed);
                let (byte_count, holders) = (ranges.count_bytes(), ranges.describe_holders());
                let state = if is_confirmed {
                    "confirmed"
                } else {
                    "unconfirmed"
                };
                (!previous.unavailable.covers(ranges)
                    || is_confirmed && !previous.is_report_confirmed)
                    .then(|| format!("{byte_count} bytes are unavailable ({holders}), {state}"))
            }
            _ => None,
        }
    }

    /// Returns the summary of the event, after logging its warning. The message of a report is a
    /// [`LossReport`], from which a subscriber can take the ranges.
    pub(crate) fn log_warning(self, previous: &Summary) -> Summary {
        match (self.describe_warning(previous), &self) {
            (Some(message), Self::Unavailable(summary)) => {
                let report = summary.build_report(message);
                tracing::warn!(message = &report as &dyn std::error::Error);
            }
            (Some(message), _) => tracing::warn!("{message}"),
            (None, _) => {}
        }
        self.into_summary()
    }

    fn into_summary(self) -> Summary {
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
    /// Set with `request_id`. For `NAME@latest`, it is the version that the alias has meant.
    pub version: Option<VersionName>,
    pub requested_bytes: u64,
    /// The bytes that came over the network in this run.
    pub received_bytes: u64,
    /// Those of `received_bytes` that came from workers and stages, and not from published files.
    pub relayed_bytes: u64,
    /// Those of `received_bytes` that came from the agent of this host.
    pub agent_bytes: u64,
    /// The bytes of earlier runs that have passed verification.
    pub resumed_bytes: u64,
    /// The bytes that survive a power loss. A stream has none.
    pub durable_bytes: u64,
    /// Set in [`TransferEvent::Unavailable`] and [`TransferEvent::Finished`].
    pub unavailable: UnavailableRanges,
    /// Whether each holder of `unavailable` has lost its lease or says that it lacks the bytes.
    pub is_report_confirmed: bool,
    /// What `unavailable` means for a reader of those ranges.
    pub report_state: ReportState,
    /// Whether a leader has found bytes without a holder, and no relay or cache of any missing byte.
    pub is_unrelayed: bool,
    /// Why the transfer has ended without a complete output.
    pub error: Option<Error>,
}

impl Summary {
    /// Returns the report of the unavailable ranges, which `message` describes.
    pub(crate) fn build_report(&self, message: String) -> LossReport {
        LossReport {
            message,
            ranges: self.unavailable.clone(),
            is_confirmed: self.is_report_confirmed,
        }
    }
}
