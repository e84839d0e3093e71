//! Reads the bytes that an incomplete store already holds.

use cep_layout::{Extent, FileId};
use cep_proof::get_leaf_bytes;

use super::WorkerStore;
use crate::pages::allocate_zeroed;

impl WorkerStore {
    /// Returns the bytes of `extent` in `file` in ascending order, if all of them are requested,
    /// held and readable.
    pub fn extract_bytes(&self, file: FileId, extent: &Extent) -> Option<Vec<u8>> {
        if self.count_held_bytes(file, extent)? != extent.byte_count() {
            return None;
        }
        let mut bytes = allocate_zeroed(extent.byte_count() as usize).ok()?;
        let mut position = 0;
        for run in extent.iter_runs(extent.bounds()) {
            let buffer = &mut bytes[position..][..(run.end - run.start) as usize];
            let offset = self.layout.get_packed_offset(file, run.start);
            self.payload.read(file, offset, buffer).ok()?;
            position += buffer.len();
        }
        Some(bytes)
    }

    /// Returns the held bytes of `extent`, or `None` if it is too complex to intersect with the request.
    pub fn count_held_bytes(&self, file: FileId, extent: &Extent) -> Option<u64> {
        let mut byte_count = 0;
        for segment in self.get_file_segments(file) {
            let selected = self.layout.get_selected_extent(segment.id);
            let common = selected.intersect(extent).ok()?;
            let index = self.index.lock();
            let windows = index.get_held_spans(segment.id).iter().map(get_leaf_bytes);
            byte_count += windows.map(|bytes| common.count_bytes(bytes)).sum::<u64>();
        }
        Some(byte_count)
    }
}
