//! The cursor and the window of an ordered request.
//!
//! ```text
//!   discarded | expired | relayed | admitted          | deferred
//!             ^ retained offset   ^ cursor
//! ```
//!
//! Only admitted leaves are stored. Deferred ones are missing like any others, so the failure
//! detector watches them too. Consumed leaves stay in memory for other readers; the oldest are
//! no longer offered, so that the assignments in progress find them.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use cep_layout::{FileId, GROUP_BYTES, LEAF_BYTES, RangeSet};
use cep_messages::dispatch::StreamWindow;

use super::Worker;
use super::coverage::Coverage;
use super::stream_window::{AHEAD_SHARE, Stream};
use crate::monitor::QUERY_INTERVAL;

/// The smallest window.
pub const MIN_WINDOW_BYTES: u64 = 16 * GROUP_BYTES;
const OFFERED_SHARE: f64 = 0.8;

impl Worker {
    /// Makes the request an ordered stream that stores about `window_bytes` at a time. Must precede
    /// every event. With a window of 0 it stores nothing, and only detects losses.
    pub fn start_stream(&mut self, window_bytes: u64) {
        self.stream = Some(Stream {
            window_bytes,
            steps: VecDeque::new(),
            cursor: 0,
            consumed_at: self.checked_at,
            is_consumer_busy: false,
            has_moved: false,
        });
        self.coverage.deferred = self.coverage.positions.select_from_packed_offset(0);
        self.handle_consumption(self.checked_at, 0);
    }

    /// Returns the packed offsets from the cursor to the first byte that is not held.
    pub fn get_readable_offsets(&self) -> Range<u64> {
        let layout = self.coverage.positions.layout();
        let cursor = self.stream.as_ref().map_or(0, |stream| stream.cursor);
        let end = find_first_missing(&self.coverage, cursor)
            .map_or(layout.requested_bytes(), |byte| {
                layout.get_packed_offset(byte.file, byte.offset)
            });
        cursor..end.max(cursor)
    }

    /// Returns the packed offsets from the cursor to the end of the window, if this is a stream.
    pub fn get_admitted_offsets(&self) -> Option<Range<u64>> {
        let stream = self.stream.as_ref()?;
        Some(stream.cursor..stream.steps.back().map_or(0, |step| step.offsets.end))
    }

    /// Enlarges the window of a stream.
    pub fn grow_window(&mut self, window_bytes: u64) {
        if let Some(stream) = &mut self.stream {
            stream.window_bytes = stream.window_bytes.max(window_bytes);
            let (consumed_at, cursor) = (stream.consumed_at, stream.cursor);
            self.handle_consumption(consumed_at, cursor);
        }
    }

    /// The consumer has taken the packed bytes before `cursor`.
    pub fn handle_consumption(&mut self, now: Duration, cursor: u64) {
        let Some(stream) = &mut self.stream else {
            return;
        };
        (stream.cursor, stream.consumed_at) = (cursor, now);
        (self.progress_at, self.turn_wait) = (self.progress_at.max(now), Duration::ZERO);
        let positions = &self.coverage.positions;
        if let Some(end) = stream.advance_window(positions.layout(), self.delegation.is_none()) {
            self.coverage.deferred = positions.select_from_packed_offset(end);
            self.may_pull = true;
            if self.is_low_on_work() {
                self.reporter.request_urgent_report();
            }
        }
    }

    /// Sets whether the consumer is still busy with earlier bytes. If so, the stream is not stalled,
    /// and no report ends it.
    pub fn set_consumer_busy(&mut self, is_busy: bool) {
        if let Some(stream) = &mut self.stream {
            stream.is_consumer_busy = is_busy;
        }
    }

    /// Ends the need for missing leaves that the consumer has already taken.
    pub(super) fn resolve_consumed(&mut self) {
        if let Some(stream) = &self.stream {
            let needed = self
                .coverage
                .positions
                .select_from_packed_offset(stream.cursor);
            let consumed = self.coverage.get_missing().subtract(&needed);
            consumed
                .iter()
                .for_each(|range| self.coverage.resolve(range));
        }
    }

    /// Returns the packed offset before which the store must discard its bytes.
    pub fn get_retained_offset(&self) -> u64 {
        let first = self.stream.as_ref().and_then(|stream| stream.steps.front());
        first.map_or(0, |step| step.offsets.start)
    }

    /// Returns whether a stream's consumer has bytes to read, and so is not waiting for the network.
    pub(super) fn has_readable_bytes(&self) -> bool {
        (self.stream.as_ref()).is_some_and(|stream| {
            stream.is_consumer_busy || !self.get_readable_offsets().is_empty()
        })
    }

    /// Returns whether the consumer is waiting for a reported byte. It first waits for relays, which
    /// the leader assigns only once the window has reached their cells.
    pub(super) fn is_waiting_for_report(&self, stream: &Stream) -> bool {
        self.checked_at >= stream.consumed_at + QUERY_INTERVAL
            && !self.has_readable_bytes()
            && find_first_missing(&self.coverage, stream.cursor)
                .is_some_and(|byte| self.report.contains(byte.position))
    }

    pub(super) fn has_window_moved(&self) -> bool {
        self.stream.as_ref().is_some_and(|stream| stream.has_moved)
            || self.demand.as_ref().is_some_and(|state| state.has_changed)
    }

    /// Returns the window for a report, or none if the request is no stream.
    pub(super) fn take_window(&mut self) -> Option<StreamWindow> {
        let Some(stream) = &mut self.stream else {
            return self.take_demand_window();
        };
        stream.has_moved = false;
        let (coverage, positions) = (&self.coverage, &self.coverage.positions);
        let select_before = |later: &RangeSet| RangeSet::from(0..u64::MAX).subtract(later);
        let open = coverage.intersect_missing(&select_before(&coverage.deferred));
        let offered_offset = stream.find_start(stream.get_share(OFFERED_SHARE));
        let expired = match offered_offset {
            0 => RangeSet::new(),
            _ => select_before(&positions.select_from_packed_offset(offered_offset)),
        };
        Some(StreamWindow {
            open_cells: coverage.collect_selected_cells(&open),
            expired_cells: positions.collect_cells(expired.iter()),
            byte_count: stream.get_share(AHEAD_SHARE),
        })
    }
}

/// A selected byte, in the order of the packed output.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SelectedByte {
    file: FileId,
    offset: u64,
    position: u64,
}

/// Returns the first missing byte of the packed output. It may skip bytes before `cursor`.
fn find_first_missing(coverage: &Coverage, cursor: u64) -> Option<SelectedByte> {
    let mut ranges = coverage.positions.iter_ordered_ranges(cursor);
    ranges.find_map(|range| find_missing_byte(coverage, range))
}

/// The segments in `ordered` follow their first bytes, but those of strided parts interleave.
fn find_missing_byte(coverage: &Coverage, ordered: Range<u64>) -> Option<SelectedByte> {
    let (positions, layout) = (&coverage.positions, coverage.positions.layout());
    let (mut first, mut start): (Option<SelectedByte>, _) = (None, ordered.start);
    while let Some(missing) = coverage.find_missing(start)
        && missing.start < ordered.end
        && let Some((segment, range)) = positions.split(missing).next()
    {
        let (file, bounds) = (segment.record.file, segment.record.extent.bounds());
        if first.is_some_and(|first| (first.file, first.offset) < (file, bounds.start)) {
            break;
        }
        let leaves = segment.to_leaves(&range);
        let selected = layout.get_selected_extent(segment.record.id);
        let offset = selected.find_next(leaves.start * LEAF_BYTES);
        start = range.end;
        if let Some(offset) = offset.filter(|offset| offset / LEAF_BYTES < leaves.end) {
            let position = range.start + (offset / LEAF_BYTES - leaves.start);
            let byte = SelectedByte {
                file,
                offset,
                position,
            };
            first = Some(first.map_or(byte, |first| first.min(byte)));
            start = segment.get_range().end;
        }
    }
    first
}
