//! Detects that the files of a version are opened in order.

use std::ops::Range;

use cep_layout::FileId;

/// Readers with several threads open files slightly out of order.
const MAX_DISTANCE: FileId = 16;

/// A shorter sequence does not repay the leader for a page of the listing.
const MIN_SEQUENCE_LENGTH: FileId = 32;

/// The limits of one batch.
const MAX_BATCH_FILE_COUNT: FileId = 512;

/// The small files of one version that have been opened in order.
#[derive(Default)]
pub(crate) struct FileSequence {
    last_file: FileId,
    pub(crate) length: FileId,
    /// The end of the files that have been read ahead.
    fetched_end: FileId,
    is_fetching: bool,
}

impl FileSequence {
    /// Records that `file` was opened. Returns the files to read ahead, and then expects [`Self::end_batch`].
    pub(crate) fn record_open(&mut self, file: FileId) -> Option<Range<FileId>> {
        if file.abs_diff(self.last_file) > MAX_DISTANCE {
            (self.length, self.fetched_end, self.last_file) = (0, 0, file);
        } else if file > self.last_file {
            // Skipped files count against the sequence, since they would be fetched in vain.
            self.length = (self.length + 2).saturating_sub(file - self.last_file);
            self.last_file = file;
        } else if file < self.last_file {
            self.length = self.length.saturating_add(2).min(self.last_file);
        }
        let (start, count) = (
            self.fetched_end.max(file + 1),
            (self.length / 2).min(MAX_BATCH_FILE_COUNT),
        );
        let is_due =
            self.length >= MIN_SEQUENCE_LENGTH && start - file <= count && !self.is_fetching;
        self.is_fetching |= is_due;
        is_due.then_some(start..start + count)
    }

    pub(crate) fn end_batch(&mut self, fetched_end: FileId) {
        (self.fetched_end, self.is_fetching) = (fetched_end, false);
    }
}
