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

use cep_layout::{FileId, GROUP_BYTES, LEAF_BYTES, RangeSet, RequestLayout};
use cep_messages::dispatch::StreamWindow;

use super::Worker;
use super::coverage::Coverage;
use crate::monitor::QUERY_INTERVAL;

/// The smallest window.
pub const MIN_WINDOW_BYTES: u64 = 16 * GROUP_BYTES;
/// The number of steps in which a window moves by its own size.
const STEP_COUNT: u64 = 64;
/// The shares of the window that are ahead of the cursor, and that are ahead of it or relayed.
const AHEAD_SHARE: f64 = 0.5;
const OFFERED_SHARE: f64 = 0.8;
/// The estimated size of the hashes that prove the two ends of a run of leaves.
const RUN_PROOF_BYTES: u64 = 192;

/// Consecutive packed bytes that enter and leave the window together.
struct Step {
    offsets: Range<u64>,
    /// The size of their leaves and proofs, which is far larger for a sparse selection.
    wire_bytes: u64,
}

pub(super) struct Stream {
    window_bytes: u64,
    steps: VecDeque<Step>,
    /// The packed offset of the next byte for the consumer.
    cursor: u64,
    /// When the cursor last moved.
    consumed_at: Duration,
    /// Whether the consumer has yet to ask for the byte at the cursor.
    is_consumer_busy: bool,
    /// Whether the window has moved since the last report.
    has_moved: bool,
}

impl Stream {
    fn get_share(&self, share: f64) -> u64 {
        (self.window_bytes as f64 * share) as u64
    }

    /// Admits the steps for which the cursor has made room, and returns their end if there are any.
    /// Consumed steps stay only if the stream `is_relay`.
    fn advance_window(&mut self, layout: &RequestLayout, is_relay: bool) -> Option<u64> {
        let ahead = self.steps.iter().rev();
        let ahead = ahead.take_while(|step| step.offsets.end > self.cursor);
        let mut ahead_bytes: u64 = ahead.map(|step| step.wire_bytes).sum();
        let start = self.steps.back().map_or(0, |step| step.offsets.end);
        let mut end = start;
        let step_bytes = 1 << (self.window_bytes / STEP_COUNT).max(GROUP_BYTES).ilog2();
        while ahead_bytes < self.get_share(AHEAD_SHARE) && end < layout.requested_bytes() {
            let step = measure_step(layout, end, step_bytes);
            (end, ahead_bytes) = (step.offsets.end, ahead_bytes + step.wire_bytes);
            self.steps.push_back(step);
        }
        let retained_offset = self.find_start(if is_relay { self.window_bytes } else { 0 });
        self.steps.retain(|step| step.offsets.end > retained_offset);
        self.has_moved |= end > start;
        (end > start).then_some(end)
    }

    /// Returns the start of the newest steps of at most `wire_bytes` together, or of the cursor's.
    fn find_start(&self, wire_bytes: u64) -> u64 {
        let mut total_bytes = 0;
        let steps = self.steps.iter().rev().take_while(|step| {
            total_bytes += step.wire_bytes;
            total_bytes <= wire_bytes || step.offsets.end >= self.cursor
        });
        steps.last().map_or(0, |step| step.offsets.start)
    }
}

/// Returns the step from the packed offset `start`. It ends at a multiple of `step_bytes` in a file,
/// so that the windows of different readers have the same boundaries.
fn measure_step(layout: &RequestLayout, start: u64, step_bytes: u64) -> Step {
    let (mut end, mut wire_bytes) = (start, 0);
    while wire_bytes < step_bytes / 2
        && let Some((file, offset)) = layout.locate_packed_offset(end)
        && let (Some(record), Some(extent)) =
            (layout.get_file(file), layout.selection().get_extent(file))
    {
        let end_offset = (offset + 1).next_multiple_of(step_bytes).min(record.length);
        let leaves = extent.expand_leaves(offset / LEAF_BYTES..end_offset.div_ceil(LEAF_BYTES));
        let gap_count = leaves.ranges().len() as u64 - 1;
        wire_bytes += leaves.count() * LEAF_BYTES + gap_count * RUN_PROOF_BYTES;
        end = layout.get_packed_offset(file, end_offset);
    }
    Step {
        offsets: start..end,
        wire_bytes,
    }
}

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
        self.progress_at = self.progress_at.max(now);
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
            open_cells: positions.collect_cells(open.iter()),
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
