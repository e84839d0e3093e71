//! The window of a stream, and its division into steps.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use cep_layout::{GROUP_BYTES, LEAF_BYTES, RequestLayout};

/// The number of steps in which a window moves by its own size.
const STEP_COUNT: u64 = 64;

/// The shares of the window that are ahead of the cursor, and that are ahead of it or relayed.
pub(super) const AHEAD_SHARE: f64 = 0.5;

/// The estimated size of the hashes that prove the two ends of a run of leaves.
const RUN_PROOF_BYTES: u64 = 192;

/// Consecutive packed bytes that enter and leave the window together.
pub(super) struct Step {
    pub(super) offsets: Range<u64>,
    /// The size of their leaves and proofs, which is far larger for a sparse selection.
    wire_bytes: u64,
}

pub(super) struct Stream {
    pub(super) window_bytes: u64,
    pub(super) steps: VecDeque<Step>,
    /// The packed offset of the next byte for the consumer.
    pub(super) cursor: u64,
    /// When the cursor last moved.
    pub(super) consumed_at: Duration,
    /// Whether the consumer has yet to ask for the byte at the cursor.
    pub(super) is_consumer_busy: bool,
    /// Whether the window has moved since the last report.
    pub(super) has_moved: bool,
}

impl Stream {
    pub(super) fn get_share(&self, share: f64) -> u64 {
        (self.window_bytes as f64 * share) as u64
    }

    /// Admits the steps for which the cursor has made room, and returns their end if there are any.
    /// Consumed steps stay only if the stream `is_relay`.
    pub(super) fn advance_window(&mut self, layout: &RequestLayout, is_relay: bool) -> Option<u64> {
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
    pub(super) fn find_start(&self, wire_bytes: u64) -> u64 {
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
