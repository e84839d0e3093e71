//! Decides each read of a scheduled request that has unavailable ranges.

use std::sync::Arc;

use bytes::Bytes;
use cep_store::worker::WorkerStore;

use super::ClientError;
use super::packed::LocatedRead;
use crate::UnavailableRange;

/// The state of a request that has reported unavailable ranges.
#[derive(Clone)]
pub(super) struct PartialDelivery {
    pub store: Arc<WorkerStore>,
    /// Sorted and merged.
    pub unavailable: Arc<[UnavailableRange]>,
}

impl PartialDelivery {
    /// Returns the result of `read`, or `None` while it waits for bytes that have a source.
    pub fn find_result(&self, read: &LocatedRead) -> Option<Result<Bytes, ClientError>> {
        if let Some(bytes) = self.extract_bytes(read) {
            return Some(Ok(bytes.into()));
        }
        let ranges = select_ranges(&self.unavailable, read);
        let version = &self.store.layout().version().name;
        (!ranges.is_empty()).then(|| Err(ClientError::unavailable(version, ranges)))
    }

    fn extract_bytes(&self, read: &LocatedRead) -> Option<Vec<u8>> {
        let files = self.store.layout().files();
        let index = files.binary_search_by_key(&read.get_path(), |file| &file.name);
        self.store
            .extract_bytes(files[index.ok()?].id, &read.extent)
    }
}

/// Returns the parts of the sorted `ranges` that `read` selects.
fn select_ranges(ranges: &[UnavailableRange], read: &LocatedRead) -> Arc<[UnavailableRange]> {
    let (path, bounds) = (read.get_path(), read.extent.bounds());
    let first_index = ranges.partition_point(|range| {
        (&*range.file, range.offset + range.length) <= (path, bounds.start)
    });
    let overlapping = ranges[first_index..]
        .iter()
        .take_while(|range| &*range.file == path && range.offset < bounds.end);
    let select_runs = |range: &UnavailableRange| {
        let (range, runs) = (
            range.clone(),
            read.extent
                .expand(range.offset..range.offset + range.length),
        );
        runs.into_iter().map(move |run| UnavailableRange {
            offset: run.start,
            length: run.end - run.start,
            ..range.clone()
        })
    };
    overlapping.flat_map(select_runs).collect()
}
