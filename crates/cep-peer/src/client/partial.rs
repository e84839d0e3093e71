//! Decides the reads of a scheduled request that is not complete.

use std::sync::Arc;

use bytes::Bytes;
use cep_session::Error;
use cep_store::worker::WorkerStore;

use super::ClientError;
use super::packed::LocatedRead;
use crate::UnavailableRanges;

/// The state of an incomplete request.
#[derive(Clone)]
pub(super) struct PartialDelivery {
    pub store: Arc<WorkerStore>,
    /// The reported ranges, once they fail their reads.
    pub unavailable: UnavailableRanges,
    pub is_confirmed: bool,
    /// Whether complete reads are copied from `store`, instead of waiting for the whole request.
    pub delivers_early: bool,
    /// Whether the leader has found no relay or cache, and none has sent a byte since then.
    pub is_unrelayed: bool,
}

impl PartialDelivery {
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
        Error::retry(format_args!(
            "{report}; the loss is unconfirmed: overload, congestion or a missing leader may be the cause"
        ))
        .into()
    }

    fn extract_bytes(&self, read: &LocatedRead) -> Option<Vec<u8>> {
        let files = self.store.layout().files();
        let index = files.binary_search_by_key(&read.get_path(), |file| &file.name);
        self.store
            .extract_bytes(files[index.ok()?].id, &read.extent)
    }
}
