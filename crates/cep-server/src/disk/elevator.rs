//! The order of the reads of one device: sweeps in the order of inodes and positions.
//!
//! A read that arrives during a sweep waits for the next, so a stream cannot starve the others.
//! Each share has sweeps of its own, and a fair queue chooses the share of the next span.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cep_core::fair_queue::FairQueue;
use cep_layout::{RangeSet, intersect_ranges};
use cep_messages::pull::{MAX_READ_AHEAD_BYTES, MAX_READ_THROUGH_BYTES};
use cep_messages::share::Share;
use rustc_hash::FxHashMap;

/// The limit of the read-ahead of one sweep. It bounds the wait, and the use of the page cache.
const MAX_SWEEP_BYTES: u64 = 1 << 30;
/// A hard disk transfers about this much in the time of a seek.
const MIN_SPAN_BYTES: u64 = 1 << 20;

/// The inode, the first position and the arrival number of a read.
type ReadKey = (u64, u64, u64);

struct QueuedRead<T> {
    share: Share,
    positions: RangeSet,
    read_ahead: Range<u64>,
    sweep: u64,
    waiter: T,
}

/// The progress of a share that has queued reads.
#[derive(Default)]
struct Sweep {
    number: u64,
    cursor: ReadKey,
    keys: BTreeSet<ReadKey>,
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
    sweeps: FxHashMap<Share, Sweep>,
    /// Has one entry for each of `sweeps`.
    order: FairQueue<(), ()>,
    active_spans: Vec<Span>,
}

impl<T> Elevator<T> {
    pub fn new() -> Self {
        Self {
            reads: BTreeMap::new(),
            read_count: 0,
            sweeps: FxHashMap::default(),
            order: FairQueue::default(),
            active_spans: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    /// Queues a read of the nonempty `positions`. Its span also includes `read_ahead`.
    pub fn add_read(
        &mut self,
        share: Share,
        inode: u64,
        positions: RangeSet,
        read_ahead: Range<u64>,
        waiter: T,
    ) {
        self.read_count += 1;
        let key = (inode, get_start(&positions), self.read_count);
        let sweep = self.sweeps.entry(share).or_default();
        sweep.keys.insert(key);
        self.order.insert(share, (), ());
        let read = QueuedRead {
            share,
            positions,
            read_ahead,
            sweep: sweep.number + 1,
            waiter,
        };
        self.reads.insert(key, read);
    }

    pub fn retain_reads(&mut self, is_needed: impl Fn(&T) -> bool) {
        let reads = self
            .reads
            .extract_if(.., |_, read| !is_needed(&read.waiter));
        for (key, read) in Vec::from_iter(reads) {
            self.replace_key(read.share, key, None);
        }
    }

    /// Starts the span of the next read whose waiter `is_eligible`. The read stays queued.
    pub fn start_span(&mut self, is_eligible: impl Fn(&T) -> bool) -> Option<(Span, &T)> {
        let (share, number, key) = self.order.iter_heads().find_map(|(share, ..)| {
            let sweep = &self.sweeps[&share];
            let starts = [
                (sweep.number, sweep.cursor),
                (sweep.number + 1, ReadKey::default()),
            ];
            starts.into_iter().find_map(|(number, cursor)| {
                let key = self.find_next_read(sweep.keys.range(cursor..), number, &is_eligible)?;
                Some((share, number, key))
            })
        })?;
        let sweep = self.sweeps.get_mut(&share)?;
        (sweep.number, sweep.cursor) = (number, key);
        let span_bytes = MAX_SWEEP_BYTES / self.reads.len() as u64;
        let span_bytes = span_bytes.clamp(MIN_SPAN_BYTES, MAX_READ_AHEAD_BYTES);
        let read = self.reads.get_mut(&key)?;
        read.sweep = number + 1;
        let (inode, start, _) = key;
        let end = start + span_bytes;
        let mut needed = read.positions.clip(start..end);
        let read_ahead_end = read.read_ahead.end.min(end);
        let window = read_ahead_end.saturating_sub(span_bytes)..end;
        needed.insert(intersect_ranges(&read.read_ahead, &window));
        read.read_ahead = 0..0;
        let positions = close_gaps(&needed);
        let seek_bytes = MIN_SPAN_BYTES * positions.ranges().len() as u64;
        self.order
            .record_cost(share, seek_bytes + positions.count());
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
        for (old_key @ (inode, _, number), mut read) in reads {
            read.positions = read.positions.subtract(&fetched);
            if read.positions.is_empty() {
                self.replace_key(read.share, old_key, None);
                waiters.push(read.waiter);
            } else {
                let key = (inode, get_start(&read.positions), number);
                self.replace_key(read.share, old_key, Some(key));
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

    /// Replaces the key `old` in the sweep of `share`, which ends with its last read.
    fn replace_key(&mut self, share: Share, old: ReadKey, new: Option<ReadKey>) {
        let keys = &mut self.sweeps.entry(share).or_default().keys;
        keys.remove(&old);
        keys.extend(new);
        if keys.is_empty() {
            self.sweeps.remove(&share);
            self.order.remove(share, &());
        }
    }

    /// Returns the first of `keys` whose read may start in the sweep `number`.
    fn find_next_read<'a>(
        &self,
        keys: impl Iterator<Item = &'a ReadKey>,
        number: u64,
        is_eligible: impl Fn(&T) -> bool,
    ) -> Option<ReadKey> {
        keys.copied().find(|key @ &(inode, start, _)| {
            let (read, mut spans) = (&self.reads[key], self.active_spans.iter());
            read.sweep <= number
                && !spans.any(|span| span.inode == inode && span.positions.contains(start))
                && is_eligible(&read.waiter)
        })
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
            elevator.add_read(
                Share::default(),
                inode,
                (start..start + MIB).into(),
                0..0,
                waiter,
            );
        }
        let mut order = read_span(&mut elevator).1;
        elevator.add_read(Share::default(), 1, (MIB..2 * MIB).into(), 0..0, 'd');
        while !elevator.is_empty() {
            order += &read_span(&mut elevator).1;
        }
        assert_eq!(order, "abcd");
    }

    #[test]
    fn shares_alternate_and_each_keeps_its_own_order() {
        let other = Share::new(Default::default(), &"other".parse().unwrap());
        let mut elevator = Elevator::new();
        let mut order = String::new();
        for (inode, waiter) in (0..).zip("abcdefghij".chars()) {
            elevator.add_read(Share::default(), inode, (0..MIB).into(), 0..0, waiter);
        }
        (0..4).for_each(|_| order += &read_span(&mut elevator).1);
        for (inode, waiter) in (20..).zip("12345".chars()) {
            elevator.add_read(other, inode, (0..MIB).into(), 0..0, waiter);
        }
        while !elevator.is_empty() {
            order += &read_span(&mut elevator).1;
        }
        // A new share has the credit of three spans. Equal services are in the order of the shares.
        assert_eq!(order, "abcd123e4f5ghij");
        assert!(elevator.sweeps.is_empty() && elevator.order.is_empty());
    }

    #[test]
    fn a_read_within_an_active_span_completes_with_it() {
        let mut elevator = Elevator::new();
        elevator.add_read(Share::default(), 1, (MIB..2 * MIB).into(), 0..8 * MIB, 'a');
        let (span, _) = elevator.start_span(|_| true).unwrap();
        assert_eq!(span.positions, (0..8 * MIB).into());
        assert_eq!(elevator.advance_span(&span, 2 * MIB), ['a']);
        elevator.add_read(Share::default(), 1, (0..3 * MIB).into(), 0..8 * MIB, 'b');
        assert!(elevator.start_span(|_| true).is_none());
        assert_eq!(elevator.advance_span(&span, 3 * MIB), ['b']);
    }

    #[test]
    fn a_sparse_read_skips_large_gaps_and_yields_after_each_span() {
        let mut elevator = Elevator::new();
        let starts = [0, MIB / 4, 2 * MIB, 20 * MIB];
        let positions = starts.into_iter().map(|start| start..start + 1).collect();
        elevator.add_read(Share::default(), 1, positions, 0..0, 'a');
        elevator.add_read(Share::default(), 2, (0..MIB).into(), 0..0, 'b');
        let expected = vec![0..MIB / 4 + 1, 2 * MIB..2 * MIB + 1];
        assert_eq!(read_span(&mut elevator), (expected, String::new()));
        assert_eq!(read_span(&mut elevator).1, "b");
        assert_eq!(read_span(&mut elevator).1, "a");
    }

    #[test]
    fn a_long_queue_shortens_the_read_ahead() {
        let mut elevator = Elevator::new();
        for inode in 0..512 {
            elevator.add_read(Share::default(), inode, (0..1).into(), 0..8 * MIB, 'a');
        }
        let (span, _) = elevator.start_span(|_| true).unwrap();
        assert_eq!(span.positions, (0..2 * MIB).into());
    }
}
