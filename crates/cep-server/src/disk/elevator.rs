//! The order of the reads of one device: sweeps in the order of inodes and positions.
//!
//! A read that arrives during a sweep waits for the next, so a stream cannot starve the others.

use std::collections::BTreeMap;
use std::ops::Range;

use cep_layout::{RangeSet, intersect_ranges};
use cep_messages::pull::{MAX_READ_AHEAD_BYTES, MAX_READ_THROUGH_BYTES};

/// The limit of the read-ahead of one sweep. It bounds the wait, and the use of the page cache.
const MAX_SWEEP_BYTES: u64 = 1 << 30;
/// A hard disk transfers about this much in the time of a seek.
const MIN_SPAN_BYTES: u64 = 1 << 20;

/// The inode, the first position and the arrival number of a read.
type ReadKey = (u64, u64, u64);

struct QueuedRead<T> {
    positions: RangeSet,
    read_ahead: Range<u64>,
    sweep: u64,
    waiter: T,
}

/// The positions of one file that are read without a change of files.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Span {
    pub inode: u64,
    pub positions: RangeSet,
}

/// Queues reads, each with a waiter of type `T`.
pub(super) struct Elevator<T> {
    reads: BTreeMap<ReadKey, QueuedRead<T>>,
    read_count: u64,
    sweep: u64,
    cursor: ReadKey,
    active_spans: Vec<Span>,
}

impl<T> Elevator<T> {
    pub fn new() -> Self {
        Self {
            reads: BTreeMap::new(),
            read_count: 0,
            sweep: 0,
            cursor: ReadKey::default(),
            active_spans: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    /// Queues a read of the nonempty `positions`. Its span also includes `read_ahead`.
    pub fn add_read(&mut self, inode: u64, positions: RangeSet, read_ahead: Range<u64>, waiter: T) {
        self.read_count += 1;
        let key = (inode, get_start(&positions), self.read_count);
        let read = QueuedRead {
            positions,
            read_ahead,
            sweep: self.sweep + 1,
            waiter,
        };
        self.reads.insert(key, read);
    }

    pub fn retain_reads(&mut self, is_needed: impl Fn(&T) -> bool) {
        self.reads.retain(|_, read| is_needed(&read.waiter));
    }

    /// Starts the span of the next read whose waiter `is_eligible`. The read stays queued.
    pub fn start_span(&mut self, is_eligible: impl Fn(&T) -> bool) -> Option<(Span, &T)> {
        let key = self.find_next_read(&is_eligible).or_else(|| {
            (self.sweep, self.cursor) = (self.sweep + 1, ReadKey::default());
            self.find_next_read(&is_eligible)
        })?;
        self.cursor = key;
        let span_bytes = MAX_SWEEP_BYTES / self.reads.len() as u64;
        let span_bytes = span_bytes.clamp(MIN_SPAN_BYTES, MAX_READ_AHEAD_BYTES);
        let read = self.reads.get_mut(&key)?;
        read.sweep = self.sweep + 1;
        let (inode, start, _) = key;
        let end = start + span_bytes;
        let mut needed = read.positions.clip(start..end);
        let read_ahead_end = read.read_ahead.end.min(end);
        let window = read_ahead_end.saturating_sub(span_bytes)..end;
        needed.insert(intersect_ranges(&read.read_ahead, &window));
        read.read_ahead = 0..0;
        let positions = close_gaps(&needed);
        let span = Span { inode, positions };
        self.active_spans.push(span.clone());
        Some((span, &read.waiter))
    }

    /// Records that `span` is read up to `end`. Returns the waiters of the reads that are complete.
    pub fn advance_span(&mut self, span: &Span, end: u64) -> Vec<T> {
        let fetched = span.positions.clip(0..end);
        let keys = (span.inode, get_start(&fetched), 0)..(span.inode, end, 0);
        let reads: Vec<_> = self.reads.extract_if(keys, |_, _| true).collect();
        let mut waiters = Vec::new();
        for ((inode, _, number), mut read) in reads {
            read.positions = read.positions.subtract(&fetched);
            if read.positions.is_empty() {
                waiters.push(read.waiter);
            } else {
                let key = (inode, get_start(&read.positions), number);
                self.reads.insert(key, read);
            }
        }
        waiters
    }

    pub fn end_span(&mut self, span: &Span) {
        if let Some(index) = self.active_spans.iter().position(|other| other == span) {
            self.active_spans.swap_remove(index);
        }
    }

    fn find_next_read(&self, is_eligible: impl Fn(&T) -> bool) -> Option<ReadKey> {
        let mut reads = self.reads.range(self.cursor..);
        let next = reads.find(|&(&(inode, start, _), read)| {
            let mut spans = self.active_spans.iter();
            read.sweep <= self.sweep
                && !spans.any(|span| span.inode == inode && span.positions.contains(start))
                && is_eligible(&read.waiter)
        });
        next.map(|(&key, _)| key)
    }
}

fn get_start(positions: &RangeSet) -> u64 {
    positions.bounds().unwrap_or_default().start
}

/// Returns `positions` with the gaps that are cheaper to read than to skip.
fn close_gaps(positions: &RangeSet) -> RangeSet {
    let is_close =
        |left: &Range<u64>, right: &Range<u64>| right.start - left.end <= MAX_READ_THROUGH_BYTES;
    let groups = positions.ranges().chunk_by(is_close);
    groups
        .map(|runs| runs[0].start..runs[runs.len() - 1].end)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Reads the next span, and returns it with the waiters that it completes.
    fn read_span(elevator: &mut Elevator<char>) -> (Vec<Range<u64>>, String) {
        let (span, _) = elevator.start_span(|_| true).unwrap();
        let waiters = elevator.advance_span(&span, span.positions.bounds().unwrap().end);
        elevator.end_span(&span);
        (
            span.positions.ranges().to_vec(),
            waiters.into_iter().collect(),
        )
    }

    #[test]
    fn a_sweep_is_in_order_and_later_reads_wait_for_the_next() {
        let mut elevator = Elevator::new();
        for (inode, start, waiter) in [(2, 0, 'c'), (1, 90 * MIB, 'b'), (1, 0, 'a')] {
            elevator.add_read(inode, (start..start + MIB).into(), 0..0, waiter);
        }
        let mut order = read_span(&mut elevator).1;
        elevator.add_read(1, (MIB..2 * MIB).into(), 0..0, 'd');
        while !elevator.is_empty() {
            order += &read_span(&mut elevator).1;
        }
        assert_eq!(order, "abcd");
    }

    #[test]
    fn a_read_within_an_active_span_completes_with_it() {
        let mut elevator = Elevator::new();
        elevator.add_read(1, (MIB..2 * MIB).into(), 0..8 * MIB, 'a');
        let (span, _) = elevator.start_span(|_| true).unwrap();
        assert_eq!(span.positions, (0..8 * MIB).into());
        assert_eq!(elevator.advance_span(&span, 2 * MIB), ['a']);
        elevator.add_read(1, (0..3 * MIB).into(), 0..8 * MIB, 'b');
        assert!(elevator.start_span(|_| true).is_none());
        assert_eq!(elevator.advance_span(&span, 3 * MIB), ['b']);
    }

    #[test]
    fn a_sparse_read_skips_large_gaps_and_yields_after_each_span() {
        let mut elevator = Elevator::new();
        let starts = [0, MIB / 4, 2 * MIB, 20 * MIB];
        let positions = starts.into_iter().map(|start| start..start + 1).collect();
        elevator.add_read(1, positions, 0..0, 'a');
        elevator.add_read(2, (0..MIB).into(), 0..0, 'b');
        let expected = vec![0..MIB / 4 + 1, 2 * MIB..2 * MIB + 1];
        assert_eq!(read_span(&mut elevator), (expected, String::new()));
        assert_eq!(read_span(&mut elevator).1, "b");
        assert_eq!(read_span(&mut elevator).1, "a");
    }

    #[test]
    fn a_long_queue_shortens_the_read_ahead() {
        let mut elevator = Elevator::new();
        for inode in 0..512 {
            elevator.add_read(inode, (0..1).into(), 0..8 * MIB, 'a');
        }
        let (span, _) = elevator.start_span(|_| true).unwrap();
        assert_eq!(span.positions, (0..2 * MIB).into());
    }
}
