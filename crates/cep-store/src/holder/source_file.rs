//! A published file on the node's disk: reading its bytes, and noticing that it has changed.

use std::fs::Metadata;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use cep_layout::RangeSet;
use serde::{Deserialize, Serialize};

use super::open_file::ReadAt;

/// Runs that are at most this far apart are read together: copying the gap costs less than a call.
const MAX_READ_GAP_BYTES: u64 = 16 << 10;
/// The limit of one read that includes gaps. Its buffer stays in the processor's cache.
const MAX_READ_SPAN_BYTES: u64 = 256 << 10;

/// Metadata that changes with a file's content. A program can restore `mtime`, but not `ctime`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fingerprint {
    pub length: u64,
    inode: u64,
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

/// Where the bytes of a part or a segment are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SourceFile {
    /// An absolute path.
    pub path: PathBuf,
    /// The offset in the version's file of this file's first byte.
    pub offset: u64,
    /// The fingerprint at publication.
    pub fingerprint: Fingerprint,
}

impl SourceFile {
    /// Returns the current fingerprint, or `None` if the file is inaccessible.
    pub(super) fn read_fingerprint(&self) -> Option<Fingerprint> {
        self.path.metadata().ok().as_ref().map(Fingerprint::from)
    }
}

/// Reads an open [`SourceFile`] by the offsets of the version's file.
pub(super) struct SourceReader<'a> {
    file: &'a dyn ReadAt,
    offset: u64,
    buffer: Vec<u8>,
}

impl<'a> SourceReader<'a> {
    pub(super) fn new(file: &'a dyn ReadAt, source: &SourceFile) -> Self {
        Self {
            file,
            offset: source.offset,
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
            let (position, length) = (span.start - self.offset, (span.end - span.start) as usize);
            if runs.len() == 1 {
                let start = output.len();
                output.resize(start + length, 0);
                self.file.fill_buffer(&mut output[start..], position)?;
                continue;
            }
            self.buffer.resize(self.buffer.len().max(length), 0);
            self.file
                .fill_buffer(&mut self.buffer[..length], position)?;
            append_subset(&[span], &self.buffer, runs, output);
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
