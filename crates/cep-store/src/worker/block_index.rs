//! Which leaves are held, and which journal records prove them.
//!
//! Memory grows with the number of blocks, not with their runs or hashes: those stay in the journal.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cep_layout::{RangeSet, RequestLayout, SegmentId};

use super::journal::Location;
use super::leaf_spans::Spans;
use super::write_checksum::WriteChecksum;

/// The cheapest way to show that the payload still has a block.
#[derive(Clone, Copy, Debug)]
pub(super) enum Evidence {
    /// Its file has had a write monitor since before the block was written or read.
    Monitor,
    Checksum(WriteChecksum),
    MerkleTree,
}

/// A journal record with held leaves.
#[derive(Clone, Debug)]
pub(super) struct Entry {
    /// The bounds of the held leaves.
    pub bounds: Range<u64>,
    pub location: Location,
    /// The held leaves, if damaged groups make them fewer than those of the record.
    pub intact_leaves: Option<Arc<RangeSet>>,
    pub evidence: Evidence,
}

/// The segment, the length class, the first leaf and the journal offset of an entry.
type Key = (SegmentId, u8, u64, u64);

/// The bounds of the entries of one class differ in length by less than a factor of 8. A search
/// therefore visits few entries, even if a single block spans a large gap.
const LENGTH_CLASS_BITS: u32 = 3;
const LENGTH_CLASS_COUNT: usize = u64::BITS.div_ceil(LENGTH_CLASS_BITS) as usize;

impl Entry {
    fn get_key(&self, segment: SegmentId) -> Key {
        let Range { start, end } = self.bounds;
        let class = (end - start).max(1).ilog2() / LENGTH_CLASS_BITS;
        (segment, class as u8, start, self.location.offset)
    }
}

pub(super) struct BlockIndex {
    layout: Arc<RequestLayout>,
    entries: BTreeMap<Key, Entry>,
    /// The largest length of the bounds in each class, which limits the search for overlaps.
    max_bounds_lengths: [u64; LENGTH_CLASS_COUNT],
    held_spans: BTreeMap<SegmentId, RangeSet>,
    held_bytes: u64,
    /// Increases whenever leaves are added.
    generation: u64,
    /// Spans that were held and have not been reported as lost.
    lost_spans: Vec<(SegmentId, RangeSet)>,
    has_had_damage: bool,
}

impl BlockIndex {
    pub fn new(layout: Arc<RequestLayout>) -> Self {
        Self {
            layout,
            entries: BTreeMap::new(),
            max_bounds_lengths: [0; LENGTH_CLASS_COUNT],
            held_spans: BTreeMap::new(),
            held_bytes: 0,
            generation: 0,
            lost_spans: Vec::new(),
            has_had_damage: false,
        }
    }

    /// The number of requested bytes that are held, each counted once.
    pub fn held_bytes(&self) -> u64 {
        self.held_bytes
    }

    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn get_held_spans(&self, segment: SegmentId) -> &RangeSet {
        static EMPTY: RangeSet = RangeSet::new();
        self.held_spans.get(&segment).unwrap_or(&EMPTY)
    }

    /// Adds `entry`, whose held leaves have the spans `spans`.
    pub fn insert(&mut self, segment: SegmentId, entry: Entry, spans: &RangeSet) {
        self.insert_entry(segment, entry);
        let layout = &*self.layout;
        let held = self.held_spans.entry(segment).or_default();
        self.held_bytes += Spans { layout, segment }.count_bytes(&spans.subtract(held));
        match spans.ranges() {
            [span] => held.insert(span.clone()),
            _ => *held = held.union(spans),
        }
        self.generation += 1;
    }

    fn insert_entry(&mut self, segment: SegmentId, entry: Entry) {
        let key = entry.get_key(segment);
        let max_length = &mut self.max_bounds_lengths[usize::from(key.1)];
        *max_length = (entry.bounds.end - entry.bounds.start).max(*max_length);
        self.entries.insert(key, entry);
    }

    /// Returns false once `entry` has been discarded or retired.
    pub fn contains_entry(&self, segment: SegmentId, entry: &Entry) -> bool {
        self.entries.contains_key(&entry.get_key(segment))
    }

    /// Replaces `old_entry` by `new_entry`, if any, and records the loss of `damaged_spans`.
    pub fn retire(
        &mut self,
        segment: SegmentId,
        old_entry: &Entry,
        new_entry: Option<Entry>,
        damaged_spans: &RangeSet,
    ) {
        if self.entries.remove(&old_entry.get_key(segment)).is_none() {
            return;
        }
        self.has_had_damage = true;
        if let Some(entry) = new_entry {
            self.insert_entry(segment, entry);
        }
        let layout = &*self.layout;
        let held = self.held_spans.entry(segment).or_default();
        let lost = held.intersect(damaged_spans);
        *held = held.subtract(&lost);
        self.held_bytes -= Spans { layout, segment }.count_bytes(&lost);
        self.lost_spans
            .extend((!lost.is_empty()).then_some((segment, lost)));
    }

    /// Removes the entries whose segment and bounds satisfy `predicate`. Their spans stay held.
    pub fn remove_entries(
        &mut self,
        mut predicate: impl FnMut(SegmentId, &Range<u64>) -> bool,
    ) -> Vec<Entry> {
        let removed = self
            .entries
            .extract_if(.., |key, entry| predicate(key.0, &entry.bounds));
        removed.map(|(_, entry)| entry).collect()
    }

    /// Returns whether any entry has been retired.
    pub fn has_had_damage(&self) -> bool {
        self.has_had_damage
    }

    pub fn has_lost_spans(&self) -> bool {
        !self.lost_spans.is_empty()
    }

    pub fn take_lost_spans(&mut self) -> Vec<(SegmentId, RangeSet)> {
        std::mem::take(&mut self.lost_spans)
    }

    /// Returns the entries that satisfy `predicate`, in ascending order of segment.
    pub fn list_entries(&self, predicate: impl Fn(&Entry) -> bool) -> Vec<(SegmentId, Entry)> {
        let entries = self.entries.iter().filter(|(_, entry)| predicate(entry));
        entries.map(|(key, entry)| (key.0, entry.clone())).collect()
    }

    /// Returns the entries whose bounds overlap `leaves`.
    pub fn find_entries(&self, segment: SegmentId, leaves: &RangeSet) -> Vec<Entry> {
        let Some(bounds) = leaves.bounds() else {
            return Vec::new();
        };
        let mut entries = Vec::new();
        let classes = (0..).zip(self.max_bounds_lengths);
        for (class, max_length) in classes.filter(|&(_, length)| length > 0) {
            let min_start = bounds.start.saturating_sub(max_length - 1);
            let keys = (segment, class, min_start, 0)..(segment, class, bounds.end, 0);
            let candidates = self.entries.range(keys).map(|(_, entry)| entry);
            entries.extend(
                candidates
                    .filter(|entry| leaves.overlaps(&entry.bounds))
                    .cloned(),
            );
        }
        entries
    }
}
