//! One task of an agent: what it lacks, and its backlog in the cache. See `cep-agent/src/subscription`.

use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use cep_core::worker::{PositionSet, Positions, clip_positions};
use cep_layout::{LEAF_BYTES, RangeSet, RequestLayout};
use cep_proof::get_leaf_bytes;

use super::cache::{Block, Cache, SlabPin};
use crate::links::HostIndex;

/// A backlog of this size is due at once. A smaller one waits for this share of the task's age, up to the limit.
const MAX_BATCH_BYTES: u64 = 4 << 20;
const BATCH_DELAY_DIVISOR: u32 = 8;
const MAX_BATCH_DELAY: Duration = Duration::from_secs(1);
/// One job of the cores takes blocks until it has this many bytes.
const WRITE_BYTES: u64 = 512 << 10;

struct Entry {
    block: Weak<Block>,
    byte_count: u64,
    _pin: Option<SlabPin>,
}

pub(super) struct Task {
    pub host: HostIndex,
    pub positions: Positions,
    /// The positions that it has yet to take. They may include unselected ones.
    pub missing: PositionSet,
    entries: VecDeque<Entry>,
    pub backlog_bytes: u64,
    remaining_bytes: u64,
    pub is_saturated: bool,
    pub has_write_job: bool,
    due_at: Option<Duration>,
    pub started_at: Duration,
    pub first_byte_at: Option<Duration>,
    pub completed_at: Option<Duration>,
}

impl Task {
    pub fn new(now: Duration, host: HostIndex, layout: RequestLayout) -> Self {
        let (cells, remaining_bytes) = (layout.get_cells(), layout.requested_bytes());
        let positions = Positions::new(Arc::new(layout));
        Self {
            host,
            missing: positions.expand_cells(&cells).iter().collect(),
            positions,
            entries: VecDeque::new(),
            backlog_bytes: 0,
            remaining_bytes,
            is_saturated: false,
            has_write_job: false,
            due_at: None,
            started_at: now,
            first_byte_at: None,
            completed_at: None,
        }
    }

    /// Queues `block` unless the task needs nothing within its bounds. `share` is the limit of its backlog.
    pub fn add_block(&mut self, now: Duration, cache: &Cache, block: &Rc<Block>, share: u64) {
        let Some(segment) = self.positions.get_segment(block.segment) else {
            return;
        };
        let mut needed = clip_positions(&self.missing, segment.to_positions(&block.bounds));
        if !needed.any(|range| self.positions.has_selected_leaf(segment, &range)) {
            return;
        }
        let bytes = get_leaf_bytes(block.bounds.clone());
        let selected_bytes = (self.positions.layout()).count_selected_bytes(block.segment, bytes);
        let byte_count = selected_bytes.clamp(LEAF_BYTES, block.leaves.count() * LEAF_BYTES);
        self.entries.push_back(Entry {
            block: Rc::downgrade(block),
            byte_count,
            _pin: (cache.pin_slab(block)).filter(|_| self.backlog_bytes < 2 * share),
        });
        self.backlog_bytes += byte_count;
        let delay = MAX_BATCH_DELAY.min((now - self.started_at) / BATCH_DELAY_DIVISOR);
        let batch_bytes = MAX_BATCH_BYTES.min(share / 2).min(self.remaining_bytes);
        self.due_at = match self.backlog_bytes >= batch_bytes {
            true => Some(now),
            false => self.due_at.or(Some(now + delay)),
        };
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.due_at.is_some_and(|time| time <= now)
    }

    /// Returns whether [`Self::is_saturated`] has changed.
    pub fn update_saturation(&mut self, share: u64) -> bool {
        let is_saturated = self.backlog_bytes >= share / if self.is_saturated { 2 } else { 1 };
        std::mem::replace(&mut self.is_saturated, is_saturated) != is_saturated
    }

    /// Takes the next blocks of the backlog, and returns the bytes that are new to the task.
    pub fn take_batch(&mut self) -> u64 {
        let mut byte_count = 0;
        while byte_count < WRITE_BYTES
            && let Some(entry) = self.entries.pop_front()
        {
            self.backlog_bytes -= entry.byte_count;
            byte_count += (entry.block.upgrade()).map_or(0, |block| self.take_leaves(&block));
        }
        self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
        self.due_at = self.due_at.filter(|_| !self.entries.is_empty());
        byte_count
    }

    fn take_leaves(&mut self, block: &Block) -> u64 {
        let (positions, id) = (&self.positions, block.segment);
        let segment = positions.get_segment(id).expect("the task selects it");
        let spans = clip_positions(&self.missing, segment.to_positions(&block.bounds));
        let selected = spans.flat_map(|span| {
            (positions.layout()).get_selected_leaves(id, segment.to_leaves(&span))
        });
        let leaves = RangeSet::from_iter(selected).intersect(&block.leaves);
        for range in positions.absorb_gaps(id, &leaves) {
            self.missing.remove(range);
        }
        leaves.count() * LEAF_BYTES
    }
}
