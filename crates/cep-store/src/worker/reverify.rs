//! Hashes stored blocks again: those of an earlier run, and those that a receiver has rejected.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{FileId, RangeSet, RequestLayout, SegmentId, SegmentRecord};
use cep_proof::{Tree, TreeSource};

use super::WorkerStore;
use super::block_index::Entry;
use super::error::StoreError;
use super::journal::Location;
use super::leaf_spans::Spans;
use super::payload::Payload;
use super::record::{Record, split_pieces};
use super::view::View;

/// The estimated cost of hashing stored blocks again.
const CHECK_BYTES_PER_S: f64 = 2e9;
/// The hashes and edge bytes of a sparse selection can be 100 times its size.
const CHECK_RECORD_BYTES_PER_S: f64 = 1e8;
const CHECK_DURATION_PER_BLOCK: Duration = Duration::from_micros(20);
/// The final check may take this share of the transfer's duration, or the minimum.
const FINAL_CHECK_SHARE: f64 = 0.01;
const MIN_FINAL_CHECK_DURATION: Duration = Duration::from_millis(2);

/// The result of one step of [`WorkerStore::verify_next`].
///
/// Over all steps, each leaf of [`WorkerStore::get_unverified_leaves`] is reported exactly once.
/// Both sets may include leaves that are not selected.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reverified {
    pub segment: SegmentId,
    /// Leaves that are now held.
    pub intact: RangeSet,
    /// Leaves that have to be fetched again.
    pub damaged: RangeSet,
    /// The number of requested bytes in `intact`.
    pub requested_bytes: u64,
}

/// The records of earlier runs that have not been hashed again.
#[derive(Default)]
pub(super) struct Unverified {
    /// In journal order. The newest is verified first, as it supersedes a damaged older one.
    records: Vec<(SegmentId, Location)>,
    spans: BTreeMap<SegmentId, RangeSet>,
    /// Whether the journal has any record, even one of another request.
    pub has_records: bool,
    /// The existing output, which may have recorded bytes that the payload lacks.
    pub output: Option<Payload>,
    /// Whether bytes of `output` have differed from their checksums.
    pub is_output_modified: bool,
}

/// Why the bytes of a record, which are present, are not intact.
pub(super) enum Damage {
    Mismatch,
    Unreadable(io::Error),
}

/// The bytes of a record, as one payload has them.
#[derive(Default)]
struct HashedBlock {
    offsets: RangeSet,
    data: Vec<u8>,
    intact_leaves: RangeSet,
    damage: Option<Damage>,
}

impl Unverified {
    /// Returns the number of requested bytes that the records cover.
    pub fn count_bytes(&self, layout: &RequestLayout) -> u64 {
        let count = |(&segment, spans)| Spans { layout, segment }.count_bytes(spans);
        self.spans.iter().map(count).sum()
    }

    /// Returns the files that have records.
    pub fn list_files(&self, layout: &RequestLayout) -> Vec<FileId> {
        let segments = self.spans.keys().filter_map(|&id| layout.get_segment(id));
        let mut files = Vec::from_iter(segments.map(|segment| segment.file));
        files.dedup();
        files
    }

    /// Adds a replayed record, unless it cannot belong to `layout`.
    pub fn add_record(&mut self, layout: &RequestLayout, location: Location, body: &[u8]) {
        self.has_records = true;
        if let Some((segment, leaves, _)) = Record::decode_head(layout, body) {
            let segment = segment.id;
            self.records.push((segment, location));
            let spans = self.spans.entry(segment).or_default();
            *spans = spans.union(&Spans { layout, segment }.widen(&leaves));
        }
    }
}

impl WorkerStore {
    /// Returns the leaves that earlier runs recorded and `verify_next` has not reported yet. They
    /// should not be requested meanwhile. The sets may include leaves that are not selected.
    pub fn get_unverified_leaves(&self) -> Vec<(SegmentId, RangeSet)> {
        let spans = self.unverified.lock().spans.clone().into_iter();
        spans.filter(|(_, spans)| !spans.is_empty()).collect()
    }

    /// Hashes one block of an earlier run again. Returns `None` when none is left.
    ///
    /// Bytes that are intact only in the existing output are copied from there. Unreadable data is
    /// reported as damaged, not as an error.
    pub fn verify_next(&self) -> Result<Option<Reverified>, StoreError> {
        Ok(self.verify_next_record()?.map(|(step, _)| step))
    }

    /// Like [`Self::verify_next`], and also returns what is wrong with the block in the payload.
    pub(super) fn verify_next_record(
        &self,
    ) -> Result<Option<(Reverified, Option<Damage>)>, StoreError> {
        let mut unverified = self.unverified.lock();
        while let Some((id, location)) = unverified.records.pop() {
            let (Some(segment), Some(record)) =
                (self.layout.get_segment(id), self.load_record(location))
            else {
                continue;
            };
            let spans = self.get_spans(id);
            let pending = unverified.spans.entry(id).or_default();
            let reported = pending.intersect(&spans.widen(&record.leaves));
            if reported.is_empty() {
                continue;
            }
            *pending = pending.subtract(&reported);
            let HashedBlock {
                mut intact_leaves,
                damage,
                ..
            } = hash_block(&self.payload, segment, &record);
            if let Some(output) = &unverified.output
                && intact_leaves != record.leaves
            {
                let block = hash_block(output, segment, &record);
                let leaves = block.intact_leaves.subtract(&intact_leaves);
                self.restore_leaves(segment, &block, &leaves)?;
                intact_leaves = intact_leaves.union(&leaves);
                unverified.is_output_modified |= matches!(block.damage, Some(Damage::Mismatch));
            }
            let intact_spans = spans.widen(&intact_leaves);
            if let Some(entry) = create_entry(location, &record, intact_leaves) {
                self.payload.mark_unsynced(segment.file);
                self.index.lock().insert(id, entry, &intact_spans);
            }
            let intact = reported.intersect(&intact_spans);
            let step = Reverified {
                segment: id,
                damaged: reported.subtract(&intact),
                requested_bytes: spans.count_bytes(&intact),
                intact,
            };
            return Ok(Some((step, damage)));
        }
        unverified.output = None;
        // What remains belongs to records that could not be decoded.
        unverified.spans.retain(|_, spans| !spans.is_empty());
        Ok(unverified.spans.pop_first().map(|(segment, damaged)| {
            let step = Reverified {
                segment,
                intact: RangeSet::new(),
                damaged,
                requested_bytes: 0,
            };
            (step, None)
        }))
    }

    /// Writes `leaves`, which are intact in `block`, to the payload.
    fn restore_leaves(
        &self,
        segment: &SegmentRecord,
        block: &HashedBlock,
        leaves: &RangeSet,
    ) -> Result<(), StoreError> {
        let offsets = Tree::new(&segment.extent).get_offsets(leaves);
        let (mut data, mut remaining) = (Vec::new(), &block.data[..]);
        for run in &block.offsets {
            let bytes;
            (bytes, remaining) = remaining.split_at((run.end - run.start) as usize);
            for part in offsets.iter_within(run.clone()) {
                let [start, end] =
                    [part.start, part.end].map(|offset| (offset - run.start) as usize);
                data.extend_from_slice(&bytes[start..end]);
            }
        }
        let _gate = self.lock_for_writing()?;
        let pieces = split_pieces(&self.layout, segment, &offsets);
        self.write_pieces(segment, &pieces, &data).map(drop)
    }

    /// Returns the leaves that were held until a check found them damaged, and forgets them. They
    /// have to be fetched again. The sets may include leaves that are not selected. Does no I/O.
    pub fn take_lost_leaves(&self) -> Vec<(SegmentId, RangeSet)> {
        self.index.lock().take_lost_spans()
    }

    /// Returns whether hashing all held blocks again hardly delays the output.
    ///
    /// Each block was verified before it was written. This finds a later write by another program,
    /// which a slow transfer leaves the most time for.
    pub(super) fn is_final_check_cheap(&self) -> bool {
        let block_count = self.index.lock().count_entries() as f64;
        let record_bytes = self.index.lock().count_record_bytes() as f64;
        let cost = CHECK_DURATION_PER_BLOCK.mul_f64(block_count)
            + Duration::from_secs_f64(self.layout.requested_bytes() as f64 / CHECK_BYTES_PER_S)
            + Duration::from_secs_f64(record_bytes / CHECK_RECORD_BYTES_PER_S);
        let budget = self.opened_at.elapsed().mul_f64(FINAL_CHECK_SHARE);
        cost <= budget.max(MIN_FINAL_CHECK_DURATION)
    }

    /// Hashes all held blocks again, and retires damaged groups.
    pub(super) fn check_all_blocks(&self) {
        let all_leaves = RangeSet::from(0..u64::MAX);
        for segment in self.layout.segments() {
            let entries = self.index.lock().find_entries(segment.id, &all_leaves);
            self.check_entries(segment, &entries);
        }
    }

    /// Hashes the blocks of `entries` again, and retires their damaged groups.
    pub(super) fn check_entries(&self, segment: &SegmentRecord, entries: &[Entry]) {
        let spans = self.get_spans(segment.id);
        for entry in entries {
            let (damaged_leaves, new_entry) = match self.load_record(entry.location) {
                Some(record) => {
                    let held = entry.intact_leaves.as_deref().unwrap_or(&record.leaves);
                    let block = hash_block(&self.payload, segment, &record);
                    let intact = held.intersect(&block.intact_leaves);
                    (
                        held.subtract(&intact),
                        create_entry(entry.location, &record, intact),
                    )
                }
                None => (self.find_orphaned_leaves(segment, entry), None),
            };
            let is_unreadable = !damaged_leaves.is_empty() || new_entry.is_none();
            if is_unreadable && self.index.lock().contains_entry(segment.id, entry) {
                let leaf_count = damaged_leaves.count();
                tracing::warn!(
                    segment = segment.id,
                    leaf_count,
                    "stored leaves are damaged"
                );
                let damaged_spans = spans.widen(&damaged_leaves);
                self.index
                    .lock()
                    .retire(segment.id, entry, new_entry, &damaged_spans);
            }
        }
    }

    /// Returns the selected leaves in the bounds of the unreadable `entry` that no other record has.
    fn find_orphaned_leaves(&self, segment: &SegmentRecord, entry: &Entry) -> RangeSet {
        let leaves = self
            .layout
            .get_selected_leaves(segment.id, entry.bounds.clone());
        let entries = self.index.lock().find_entries(segment.id, &leaves);
        leaves.subtract(&View::load(self, segment, &entries).held_leaves)
    }
}

fn hash_block(payload: &Payload, segment: &SegmentRecord, record: &Arc<Record>) -> HashedBlock {
    let tree = Tree::new(&segment.extent);
    let offsets = tree.get_offsets(&record.leaves);
    let mut data = Vec::new();
    let mut view = View::of_record(payload, segment, record.clone());
    if let Err(error) = view.read_bytes(&offsets, &mut data) {
        let is_absent = matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof);
        return HashedBlock {
            damage: (!is_absent).then_some(Damage::Unreadable(error)),
            ..HashedBlock::default()
        };
    }
    let hashes = &record.hashes;
    let intact_leaves = hashes.find_intact_leaves(&tree, &segment.root, &offsets, &data);
    HashedBlock {
        damage: (intact_leaves != record.leaves).then_some(Damage::Mismatch),
        offsets,
        data,
        intact_leaves,
    }
}

/// Returns the index entry of `record`, or `None` if no leaf is intact.
fn create_entry(location: Location, record: &Record, intact_leaves: RangeSet) -> Option<Entry> {
    Some(Entry {
        bounds: intact_leaves.bounds()?,
        location,
        intact_leaves: (intact_leaves != record.leaves).then(|| Arc::new(intact_leaves)),
    })
}
