//! Splits the packed stream of a batch of reads into their results.

use std::cmp::Reverse;
use std::ops::Range;

use bytes::Bytes;
use cep_store::pages::AllocationError;

use super::packed::{FileSelection, LocatedRead, find_file_index};

/// glibc returns only a buffer of this capacity to the kernel for certain. Each thread keeps its
/// smaller ones, so a large result gets that capacity. Its unused pages take no memory.
const MIN_MAPPED_BYTES: usize = 33 << 20;
const MIN_LARGE_RESULT_BYTES: usize = 8 << 20;

/// Keeps only the bytes of the reads that have started and are not complete.
pub(super) struct StreamSplitter {
    /// Each file, and the packed offset of its first byte.
    files: Vec<(FileSelection, u64)>,
    /// The packed offset of the next block.
    cursor: u64,
    /// In descending order of their first byte.
    unstarted: Vec<PendingRead>,
    started: Vec<PendingRead>,
}

struct PendingRead {
    index: usize,
    file_index: usize,
    extent: cep_layout::Extent,
    /// The packed offsets from its first to its last byte.
    span: Range<u64>,
    /// The file offset from which bytes are missing, if other reads interleave with this one.
    next_offset: u64,
    bytes: Vec<u8>,
}

impl StreamSplitter {
    /// `files` is the union of `reads`, each of which comes with the index of its result.
    pub fn new(files: Vec<FileSelection>, reads: Vec<(usize, LocatedRead)>) -> Self {
        let starts = files.iter().scan(0, |end, file| {
            Some(std::mem::replace(end, *end + file.extent.byte_count()))
        });
        let starts = Vec::from_iter(starts);
        let prepare_read = |(index, read): (usize, LocatedRead)| {
            let (file_index, bounds) = (find_file_index(&files, &read), read.extent.bounds());
            let get_packed_offset =
                |offset| starts[file_index] + files[file_index].extent.count_bytes_before(offset);
            PendingRead {
                index,
                file_index,
                extent: read.extent,
                span: get_packed_offset(bounds.start)..get_packed_offset(bounds.end),
                next_offset: bounds.start,
                bytes: Vec::new(),
            }
        };
        let mut unstarted = Vec::from_iter(reads.into_iter().map(prepare_read));
        unstarted.sort_by_key(|read| Reverse(read.span.start));
        Self {
            files: files.into_iter().zip(starts).collect(),
            cursor: 0,
            unstarted,
            started: Vec::new(),
        }
    }

    /// Consumes the next `block` of the stream, and returns the results that it completes.
    pub fn split_block(&mut self, block: &[u8]) -> Result<Vec<(usize, Bytes)>, AllocationError> {
        let (start, end) = (self.cursor, self.cursor + block.len() as u64);
        self.cursor = end;
        while let Some(mut read) = self.unstarted.pop_if(|read| read.span.start < end) {
            let byte_count = read.extent.byte_count() as usize;
            let capacity = match byte_count {
                MIN_LARGE_RESULT_BYTES..MIN_MAPPED_BYTES => MIN_MAPPED_BYTES,
                _ => byte_count,
            };
            (read.bytes.try_reserve_exact(capacity)).map_err(|_| AllocationError(capacity))?;
            self.started.push(read);
        }
        let clip_offset = |offset: u64| (offset.clamp(start, end) - start) as usize;
        let get_piece = |span: Range<u64>| &block[clip_offset(span.start)..clip_offset(span.end)];
        for read in &mut self.started {
            if read.span.end - read.span.start == read.extent.byte_count() {
                read.bytes.extend_from_slice(get_piece(read.span.clone()));
                continue;
            }
            let (file, file_start) = &self.files[read.file_index];
            for run in (read.extent).iter_runs(read.next_offset..read.extent.bounds().end) {
                let run_start = file_start + file.extent.count_bytes_before(run.start);
                if run_start >= end {
                    break;
                }
                let piece = get_piece(run_start..run_start + (run.end - run.start));
                read.bytes.extend_from_slice(piece);
                read.next_offset = run.start + piece.len() as u64;
            }
        }
        let complete = self.started.extract_if(.., |read| read.span.end <= end);
        Ok(Vec::from_iter(
            complete.map(|read| (read.index, read.bytes.into())),
        ))
    }
}
