//! A short list of runs that is compact and supports binary search.

use std::ops::Range;
use std::sync::Arc;

use crate::search::find_partition;

/// The integer width in bytes and the run count, then for each run its start and the total length
/// up to its end. Padding lets every integer be read as 8 bytes.
///
/// The searches take the `span` or the `byte_count` of the list, to estimate where to start.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct RunList(Arc<[u8]>);

impl RunList {
    /// Encodes 1 to 255 ascending `runs`, relative to the start of the first.
    pub fn new(runs: &[Range<u64>]) -> Self {
        let base = runs[0].start;
        let width = (runs[runs.len() - 1].end - base).ilog2() as usize / 8 + 1;
        let mut bytes = Vec::with_capacity(2 * width * runs.len() + size_of::<u64>() + 1);
        bytes.extend([width as u8, runs.len() as u8]);
        let mut byte_count = 0;
        for run in runs {
            byte_count += run.end - run.start;
            bytes.extend_from_slice(&(run.start - base).to_le_bytes()[..width]);
            bytes.extend_from_slice(&byte_count.to_le_bytes()[..width]);
        }
        bytes.resize(bytes.len() + size_of::<u64>() - width, 0);
        Self(bytes.into())
    }

    /// Returns the number of bytes below `offset`.
    pub fn count_bytes_before(&self, offset: u64, span: u64) -> u64 {
        let index = self.find_last_started(offset, span);
        self.get_rank(index + 1)
            .min(self.get_rank(index) + offset - self.get_start(index))
    }

    /// Returns the offset of the byte that has `rank` bytes before it, which must exist.
    pub fn find_byte_by_rank(&self, rank: u64, byte_count: u64) -> u64 {
        let index = self.find_last((rank, byte_count), |index| self.get_rank(index) <= rank);
        self.get_start(index) + rank - self.get_rank(index)
    }

    /// Iterates over the runs that end after `offset`.
    pub fn iter_from(&self, offset: u64, span: u64) -> impl Iterator<Item = Range<u64>> {
        let first = self.find_last_started(offset, span);
        let first = first + usize::from(self.get_run(first).end <= offset);
        (first..self.0[1].into()).map(|index| self.get_run(index))
    }

    fn get_run(&self, index: usize) -> Range<u64> {
        let start = self.get_start(index);
        start..start + self.get_rank(index + 1) - self.get_rank(index)
    }

    fn get_start(&self, index: usize) -> u64 {
        self.read_integer(2 * index)
    }

    /// Returns the total length of the runs before `index`.
    fn get_rank(&self, index: usize) -> u64 {
        if index == 0 {
            0
        } else {
            self.read_integer(2 * index - 1)
        }
    }

    #[inline]
    fn read_integer(&self, position: usize) -> u64 {
        let width = usize::from(self.0[0]);
        let bytes = self.0[2 + position * width..]
            .first_chunk()
            .expect("the list is padded");
        u64::from_le_bytes(*bytes) & (u64::MAX >> (64 - 8 * width))
    }

    fn find_last_started(&self, offset: u64, span: u64) -> usize {
        self.find_last((offset, span), |index| self.get_start(index) <= offset)
    }

    /// Returns the last index of the prefix on which `predicate` holds. It holds for index 0.
    #[inline]
    fn find_last(&self, estimate: (u64, u64), predicate: impl Fn(usize) -> bool) -> usize {
        find_partition(self.0[1].into(), estimate, predicate) - 1
    }
}
