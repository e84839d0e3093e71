//! A published file on the node's disk: reading its bytes, and noticing that it has changed.

use std::collections::HashMap;
use std::fs::Metadata;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cep_layout::{Extent, RangeSet};
use cep_messages::pull::Absence;
use serde::{Deserialize, Serialize};

use super::open_file::ReadAt;
use crate::io_error::keep_transient_error;

/// Runs that are at most this far apart are read together: copying the gap costs less than a call.
const MAX_READ_GAP_BYTES: u64 = 16 << 10;
/// The limit of one read that includes gaps. Its buffer stays in the processor's cache.
const MAX_READ_SPAN_BYTES: u64 = 256 << 10;

/// The files that are not served at all, each as [`Absence::Blocked`], [`Absence::TimedOut`] or
/// [`Absence::Untested`].
pub type FileAbsences = HashMap<Arc<Path>, Absence>;

/// Metadata that changes with a file's content. A program can restore `mtime`, but not `ctime`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fingerprint {
    pub length: u64,
    pub inode: u64,
    modification_time: (i64, i64),
    pub change_time: (i64, i64),
}

impl From<&Metadata> for Fingerprint {
    fn from(metadata: &Metadata) -> Self {
        Self {
            length: metadata.len(),
            inode: metadata.ino(),
            modification_time: (metadata.mtime(), metadata.mtime_nsec()),
            change_time: (metadata.ctime(), metadata.ctime_nsec()),
        }
    }
}

impl Fingerprint {
    /// Makes the fingerprint differ from that of any file, so that its file counts as changed.
    pub(super) fn invalidate(&mut self) {
        self.change_time = (i64::MIN, 0);
    }
}

/// Where the bytes of a part or a segment are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SourceFile {
    /// An absolute path. In an index, the empty path stands for the binding's own data file.
    pub path: PathBuf,
    /// The offset in the version's file of this file's first byte, or the position in this file of
    /// the first byte of `packed_extent`.
    pub offset: u64,
    /// The fingerprint at publication.
    pub fingerprint: Fingerprint,
    /// Set for a pinned copy, whose file has the bytes of this extent without its gaps.
    #[serde(skip)]
    pub packed_extent: Option<Arc<Extent>>,
}

impl SourceFile {
    /// Returns the positions in this file of the bytes at `offsets` of the version's file.
    pub(super) fn get_positions(&self, offsets: Range<u64>) -> Range<u64> {
        let get_position = |offset| match &self.packed_extent {
            Some(extent) => self.offset + extent.count_bytes_before(offset),
            // The segment of a partial replica can start before its file.
            None => offset.saturating_sub(self.offset),
        };
        get_position(offsets.start)..get_position(offsets.end)
    }

    /// Returns whether both read each byte of the version's file from the same path and position.
    pub(super) fn has_same_location(&self, other: &Self) -> bool {
        self.offset == other.offset && self.path == other.path
    }

    /// Returns the current fingerprint, or `None` if the file is inaccessible.
    pub(super) fn read_fingerprint(&self) -> Option<Fingerprint> {
        self.try_read_fingerprint().unwrap_or_default()
    }

    /// Like [`Self::read_fingerprint`], and returns a transient error.
    pub(super) fn try_read_fingerprint(&self) -> io::Result<Option<Fingerprint>> {
        let metadata = keep_transient_error(self.path.metadata())?;
        Ok(metadata.as_ref().map(Fingerprint::from))
    }
}

/// Reads an open [`SourceFile`] by the offsets of the version's file.
pub(super) struct SourceReader<'a> {
    file: &'a dyn ReadAt,
    source: &'a SourceFile,
    buffer: Vec<u8>,
}

impl<'a> SourceReader<'a> {
    pub(super) fn new(file: &'a dyn ReadAt, source: &'a SourceFile) -> Self {
        Self {
            file,
            source,
            buffer: Vec::new(),
        }
    }

    /// Appends the bytes at `offsets` to `output`. A truncated file is an error.
    pub(super) fn read_bytes(
        &mut self,
        offsets: &RangeSet,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let mut remaining = offsets.ranges();
        while !remaining.is_empty() {
            let runs;
            (runs, remaining) = remaining.split_at(count_close_runs(remaining));
            let span = runs[0].start..runs[runs.len() - 1].end;
            let positions = self.source.get_positions(span);
            let position = positions.start;
            if runs.iter().map(|run| run.end - run.start).sum::<u64>() == positions.end - position {
                self.file.append_bytes(positions, output)?;
                continue;
            }
            self.buffer.clear();
            self.file.append_bytes(positions, &mut self.buffer)?;
            for run in runs {
                let run = self.source.get_positions(run.clone());
                let indexes = (run.start - position) as usize..(run.end - position) as usize;
                output.extend_from_slice(&self.buffer[indexes]);
            }
        }
        Ok(())
    }
}

/// Returns how many of the first `runs` to read with one call.
fn count_close_runs(runs: &[Range<u64>]) -> usize {
    let is_close = |pair: &&[Range<u64>]| {
        pair[1].start - pair[0].end <= MAX_READ_GAP_BYTES
            && pair[1].end - runs[0].start <= MAX_READ_SPAN_BYTES
    };
    1 + runs.windows(2).take_while(is_close).count()
}

/// Appends the bytes at `subset` to `output`, given the concatenated `data` at `offsets`.
pub(super) fn append_subset(
    offsets: &[Range<u64>],
    data: &[u8],
    subset: &[Range<u64>],
    output: &mut Vec<u8>,
) {
    let mut subset = subset.iter().peekable();
    let mut position = 0;
    for run in offsets {
        while let Some(piece) = subset.next_if(|piece| piece.end <= run.end) {
            let start = position + (piece.start - run.start) as usize;
            output.extend_from_slice(&data[start..][..(piece.end - piece.start) as usize]);
        }
        position += (run.end - run.start) as usize;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_of_a_segment_that_starts_before_the_file_start_at_zero() {
        let source = SourceFile {
            path: PathBuf::new(),
            offset: 1001,
            fingerprint: (&tempfile::tempfile().unwrap().metadata().unwrap()).into(),
            packed_extent: None,
        };
        assert_eq!(source.get_positions(0..5001), 0..4000);
    }
}
