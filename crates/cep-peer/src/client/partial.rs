//! Decides the reads of a scheduled request that is not complete.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cep_layout::FileId;
use cep_store::worker::WorkerStore;

use super::ClientError;
use super::packed::LocatedRead;
use crate::{LossReport, UnavailableRanges};

/// An unconfirmed report fails a call only when none of its bytes has arrived for this long.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(4);

/// Notices whether a count of bytes grows.
#[derive(Default)]
pub(super) struct ArrivalClock(Option<(u64, Instant)>);

impl ArrivalClock {
    /// Returns whether `byte_count` has changed, or been first read, within [`ARRIVAL_TIMEOUT`].
    pub fn is_arriving(&mut self, byte_count: u64) -> bool {
        self.0.take_if(|(previous, _)| *previous != byte_count);
        let (_, changed_at) = self.0.get_or_insert_with(|| (byte_count, Instant::now()));
        changed_at.elapsed() < ARRIVAL_TIMEOUT
    }
}

/// The state of an incomplete request.
#[derive(Clone)]
pub(super) struct PartialDelivery {
    pub store: Arc<WorkerStore>,
    /// The reported ranges, once they fail their reads.
    pub unavailable: UnavailableRanges,
    pub is_confirmed: bool,
    /// Whether any bytes of the request are arriving.
    pub is_arriving: bool,
    /// Whether complete reads are copied from `store`, instead of waiting for the whole request.
    pub delivers_early: bool,
    /// Whether the leader has found no relay or cache, and none has sent a byte since then.
    pub is_unrelayed: bool,
}

impl PartialDelivery {
    /// Returns whether the report is unconfirmed, and so must not fail a call whose bytes may be arriving.
    pub fn is_postponable(&self) -> bool {
        !self.unavailable.is_empty() && !self.is_confirmed && self.is_arriving
    }

    /// Returns the bytes of `read` that have arrived.
    pub fn count_held_bytes(&self, read: &LocatedRead) -> u64 {
        let count = |file| self.store.count_held_bytes(file, &read.extent);
        self.find_file(read).and_then(count).unwrap_or(0)
    }

    /// Returns the result of `read`, or `None` while it waits for bytes that have a source.
    pub fn find_result(&self, read: &LocatedRead) -> Option<Result<Bytes, ClientError>> {
        if !self.delivers_early {
            return None;
        }
        if let Some(bytes) = self.extract_bytes(read) {
            return Some(Ok(bytes.into()));
        }
        let ranges = self.unavailable.intersect(read.get_path(), &read.extent);
        (!ranges.is_empty()).then(|| Err(self.describe_loss(ranges)))
    }

    /// Returns the error for `ranges`, a nonempty part of the unavailable ones.
    pub fn describe_loss(&self, ranges: UnavailableRanges) -> ClientError {
        let version = &self.store.layout().version().name;
        if self.is_confirmed {
            return ClientError::unavailable(version, ranges);
        }
        let report = ranges.describe(version);
        ClientError::retry(LossReport {
            message: format!(
                "{report}; the loss is unconfirmed: overload, congestion or a missing leader may be the cause"
            ),
            ranges,
            is_confirmed: false,
        })
    }

    fn extract_bytes(&self, read: &LocatedRead) -> Option<Vec<u8>> {
        self.store
            .extract_bytes(self.find_file(read)?, &read.extent)
    }

    fn find_file(&self, read: &LocatedRead) -> Option<FileId> {
        let files = self.store.layout().files();
        let index = files.binary_search_by_key(&read.get_path(), |file| &file.name);
        Some(files[index.ok()?].id)
    }
}
