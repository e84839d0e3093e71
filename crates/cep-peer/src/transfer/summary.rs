//! What a transfer tells its caller.

use std::collections::BTreeMap;
use std::sync::Arc;

use cep_core::worker::{UnavailableReason, Worker};
use cep_layout::{FileId, RequestId, RequestLayout, VersionName};
use serde::Serialize;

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
    /// Sorted and merged. Set in [`TransferEvent::Unavailable`] and [`TransferEvent::Finished`].
    pub unavailable: Arc<[UnavailableRange]>,
    /// Why the transfer has ended without a complete output.
    pub error: Option<Error>,
}

/// Requested bytes without a reachable, intact source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct UnavailableRange {
    pub file: Arc<str>,
    pub offset: u64,
    pub length: u64,
    /// `unreachable`, `missing` or `corrupt`.
    pub reason: &'static str,
}

/// Returns the message of the error that `ranges` of `version` are unavailable.
pub(crate) fn describe_unavailable(version: &VersionName, ranges: &[UnavailableRange]) -> String {
    let byte_count: u64 = ranges.iter().map(|range| range.length).sum();
    let first = ranges.first().map_or_else(String::new, |range| {
        format!(
            "; the first is [{}, {}) of {:?} ({})",
            range.offset,
            range.offset + range.length,
            range.file,
            range.reason
        )
    });
    let range_count = ranges.len();
    format!("{byte_count} bytes of {version} in {range_count} ranges are unavailable{first}")
}

/// Returns the unavailable ranges of `worker`, sorted and merged.
pub(super) fn list_unavailable(worker: &Worker, layout: &RequestLayout) -> Arc<[UnavailableRange]> {
    let mut ranges = Vec::new();
    worker.list_unavailable(|range| ranges.push(range));
    ranges.sort_unstable_by_key(|range| (range.file, range.bytes.start));
    ranges.dedup_by(|next, previous| {
        let is_adjacent = (previous.file, previous.bytes.end, previous.reason)
            == (next.file, next.bytes.start, next.reason);
        if is_adjacent {
            previous.bytes.end = next.bytes.end;
        }
        is_adjacent
    });
    let mut names: BTreeMap<FileId, Arc<str>> = BTreeMap::new();
    let ranges = ranges.into_iter().map(|range| UnavailableRange {
        file: names
            .entry(range.file)
            .or_insert_with(|| {
                layout
                    .get_file(range.file)
                    .map_or("", |file| &file.name)
                    .into()
            })
            .clone(),
        offset: range.bytes.start,
        length: range.bytes.end - range.bytes.start,
        reason: match range.reason {
            UnavailableReason::Unreachable => "unreachable",
            UnavailableReason::Missing => "missing",
            UnavailableReason::Corrupt => "corrupt",
        },
    });
    ranges.collect()
}
