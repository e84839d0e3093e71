//! Hashes stored blocks again: those of an earlier run, and those that a receiver has rejected.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use cep_layout::{RangeSet, RequestLayout, SegmentId, SegmentRecord, intersect_ranges};
use cep_proof::{GROUP_LEVEL, Tree, TreeSource, get_leaf_bytes};

use super::WorkerStore;
use super::block_index::{Entry, Evidence};
use super::edges::SeparatedBytes;
use super::error::StoreError;
use super::journal::Location;
use super::payload::Payload;
use super::record::{Record, SegmentExtents};
use super::view::View;
use crate::holder::progress::record_progress;
use crate::io_error::IoContext;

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
    /// The leaves of the segment that stay unverified until some damaged ones have arrived.
    pub compared: RangeSet,
    /// The number of requested bytes in `intact`.
    pub requested_bytes: u64,
}

/// Why the bytes of a record, which are present, are not intact.
pub(super) enum Damage {
    Mismatch,
    Unreadable(io::Error),
}

/// The held leaves of an entry that are not intact.
pub(super) struct EntryDamage {
    leaves: RangeSet,
    /// The entry of the other leaves.
    remainder: Option<Entry>,
    pub read_error: Option<io::Error>,
}

/// The bytes of a record, as one payload has them.
#[derive(Default)]
struct HashedBlock {
    offsets: RangeSet,
    data: Vec<u8>,
    intact_leaves: RangeSet,
    damage: Option<Damage>,
    /// Whether a mismatch cannot be due to the record, which may be that of another request.
    has_wrong_bytes: bool,
}

impl WorkerStore {
    /// Returns the leaves that earlier runs recorded and `verify_next` has not reported yet. They
    /// should not be requested meanwhile. The sets may include leaves that are not selected.
    pub fn get_unverified_leaves(&self) -> Vec<(SegmentId, RangeSet)> {
        let spans = self.unverified.lock().spans.clone().into_iter();
        let spans = spans.filter(|(_, spans)| !spans.is_empty());
        spans.chain(self.list_reusable_spans()).collect()
    }

    /// Hashes one block of an earlier run again, or runs a step of an update. Returns `None` when none
    /// is left, or if [`Self::is_awaiting_probes`].
    ///
    /// Bytes that are intact only in the existing output are copied from there. Unreadable data is
    /// an error, unless a failed writeback explains it.
    pub fn verify_next(&self) -> Result<Option<Reverified>, StoreError> {
        let Some((step, damage)) = self.verify_next_record()? else {
            return self.reuse_next();
        };
        if let Some(Damage::Unreadable(error)) = damage.filter(|_| !step.damaged.is_empty()) {
            self.check_read_error(error)?;
        }
        Ok(Some(step))
    }

    /// Fails unless the bytes whose read has failed with `error` count as lost.
    pub(super) fn check_read_error(&self, error: io::Error) -> Result<(), StoreError> {
        self.get_output()?.paths.check_read_error(error)
    }

    /// Like [`Self::verify_next`], and also returns what is wrong with the block in the payload.
    pub(super) fn verify_next_record(
        &self,
    ) -> Result<Option<(Reverified, Option<Damage>)>, StoreError> {
        let mut unverified = self.unverified.lock();
        while let Some((id, location)) = unverified.records.pop() {
            record_progress();
            let (segment, record) = match (self.layout.get_segment(id), self.load_record(location))
            {
                (Some(segment), Ok(record)) => (segment, record),
                (_, Err(error)) if error.raw_os_error().is_some() => {
                    return Err(self.journal.describe_read_error(error));
                }
                _ => continue,
            };
            let spans = self.get_spans(id);
            let pending = unverified.spans.entry(id).or_default();
            let reported = pending.intersect(&spans.widen(&record.leaves));
            if reported.is_empty() {
                continue;
            }
            *pending = pending.subtract(&reported);
            let evidence = match self.payload.monitor_file(segment.file) {
                true => Evidence::Monitor,
                false => Evidence::MerkleTree,
            };
            let HashedBlock {
                mut intact_leaves,
                damage,
                ..
            } = hash_block(&self.layout, &self.payload, segment, &record);
            unverified.has_read_error |= matches!(damage, Some(Damage::Unreadable(_)));
            if let Some(output) = &unverified.output
                && intact_leaves != record.leaves
            {
                let block = hash_block(&self.layout, output, segment, &record);
                let leaves = block.intact_leaves.subtract(&intact_leaves);
                self.restore_leaves(segment, &block, &leaves)?;
                intact_leaves = intact_leaves.union(&leaves);
                unverified.is_output_modified |= block.has_wrong_bytes;
            }
            let intact_spans = spans.widen(&intact_leaves);
            if let Some(entry) = create_entry(location, &record, intact_leaves) {
                self.payload.mark_unsynced(segment.file);
                let entry = Entry { evidence, ..entry };
                self.index.lock().insert(id, entry, &intact_spans);
            }
            let intact = reported.intersect(&intact_spans);
            let step = Reverified {
                segment: id,
                damaged: reported.subtract(&intact),
                compared: RangeSet::new(),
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
                compared: RangeSet::new(),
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
        let selected = self.layout.get_selected_extent(segment.id);
        let requested = SeparatedBytes::new(selected, &offsets, &data).requested;
        self.write_requested_bytes(segment, &offsets, &requested)
            .map(drop)
    }

    /// Returns the leaves that were held until a check found them damaged, and forgets them. They
    /// have to be fetched again. The sets may include leaves that are not selected. Does no I/O.
    pub fn take_lost_leaves(&self) -> Vec<(SegmentId, RangeSet)> {
        self.index.lock().take_lost_spans()
    }

    /// Hashes the blocks of `entries` again, and retires their damaged groups. Stops at a read error
    /// that proves no damage.
    pub(super) fn check_entries(
        &self,
        segment: &SegmentRecord,
        entries: &[Entry],
    ) -> Result<(), StoreError> {
        let is_in_memory = matches!(self.payload, Payload::Memory(_) | Payload::Window(_));
        // The earlier output of an update cannot be repaired, and its last check reads it again.
        if !is_in_memory && !self.is_on_disk() {
            return Ok(());
        }
        for entry in entries {
            if let Some(mut damage) = self.hash_entry(&self.payload, segment, entry) {
                if !is_in_memory {
                    self.check_damage(segment, &mut damage)?;
                }
                self.retire_entry(segment, entry, damage);
            }
        }
        Ok(())
    }

    /// Fails if `damage` is only a read error, after which the bytes may still be intact.
    pub(super) fn check_damage(
        &self,
        segment: &SegmentRecord,
        damage: &mut EntryDamage,
    ) -> Result<(), StoreError> {
        match damage.read_error.take() {
            None => Ok(()),
            Some(error) if self.is_linked(segment.file) => {
                Ok(Err(error).context("read", &self.get_output()?.paths.output)?)
            }
            Some(error) => self.check_read_error(error),
        }
    }

    /// Returns `None` if `payload` has all held leaves of `entry` intact.
    pub(super) fn hash_entry(
        &self,
        payload: &Payload,
        segment: &SegmentRecord,
        entry: &Entry,
    ) -> Option<EntryDamage> {
        match self.load_record(entry.location) {
            Ok(record) => {
                let held = entry.intact_leaves.as_deref().unwrap_or(&record.leaves);
                let block = hash_block(&self.layout, payload, segment, &record);
                let intact = held.intersect(&block.intact_leaves);
                (intact != *held).then(|| EntryDamage {
                    leaves: held.subtract(&intact),
                    remainder: create_entry(entry.location, &record, intact),
                    read_error: match block.damage {
                        Some(Damage::Unreadable(error)) => Some(error),
                        _ => None,
                    },
                })
            }
            Err(error) => Some(EntryDamage {
                leaves: self.find_orphaned_leaves(segment, entry),
                remainder: None,
                read_error: error.raw_os_error().map(|_| error),
            }),
        }
    }

    pub(super) fn retire_entry(&self, segment: &SegmentRecord, entry: &Entry, damage: EntryDamage) {
        if !self.report_modified_link(segment.file)
            && self.index.lock().contains_entry(segment.id, entry)
        {
            let leaf_count = damage.leaves.count();
            tracing::warn!(
                segment = segment.id,
                leaf_count,
                "stored leaves are damaged"
            );
            let spans = self.get_spans(segment.id).widen(&damage.leaves);
            let mut index = self.index.lock();
            index.retire(segment.id, entry, damage.remainder, &spans);
        }
    }

    /// Returns the selected leaves in the bounds of the unreadable `entry` that no other record has.
    fn find_orphaned_leaves(&self, segment: &SegmentRecord, entry: &Entry) -> RangeSet {
        let leaves = self
            .layout
            .get_selected_leaves(segment.id, entry.bounds.clone());
        let mut entries = self.index.lock().find_entries(segment.id, &leaves);
        // A second read of its record may succeed.
        entries.retain(|other| other.location != entry.location);
        leaves.subtract(View::load(self, segment, &entries).get_held_leaves())
    }
}

/// Returns false if `error` shows that the payload lacks the bytes.
pub(super) fn is_read_error(error: &io::Error) -> bool {
    !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof)
}

fn hash_block(
    layout: &RequestLayout,
    payload: &Payload,
    segment: &SegmentRecord,
    record: &Arc<Record>,
) -> HashedBlock {
    let tree = Tree::new(&segment.extent);
    let offsets = tree.get_offsets(&record.leaves);
    let mut data = Vec::new();
    let mut view = View::of_record(layout, payload, segment, record.clone());
    if let Err(error) = view.read_bytes(&offsets, &mut data) {
        return HashedBlock {
            damage: is_read_error(&error).then_some(Damage::Unreadable(error)),
            ..HashedBlock::default()
        };
    }
    let hashes = &record.hashes;
    let intact_leaves = hashes.find_intact_leaves(&tree, &segment.root, &offsets, &data);
    let has_wrong_bytes = intact_leaves.as_ref().is_some_and(|intact| {
        *intact != record.leaves
            && !record
                .leaves
                .subtract(intact)
                .subtract(&list_edge_groups(
                    SegmentExtents::new(layout, segment),
                    record,
                ))
                .is_empty()
    });
    let intact_leaves = intact_leaves.unwrap_or_default();
    HashedBlock {
        has_wrong_bytes,
        damage: (intact_leaves != record.leaves).then_some(Damage::Mismatch),
        offsets,
        data,
        intact_leaves,
    }
}

/// Returns the leaves of the groups that have edge bytes in `record`.
fn list_edge_groups(extents: SegmentExtents, record: &Record) -> RangeSet {
    let mut groups = RangeSet::new();
    for run in &record.leaves {
        for index in run.start >> GROUP_LEVEL..=(run.end - 1) >> GROUP_LEVEL {
            let group = index << GROUP_LEVEL..(index + 1) << GROUP_LEVEL;
            if extents.count_edge_bytes(get_leaf_bytes(intersect_ranges(&run, &group))) > 0 {
                groups.push(group);
            }
        }
    }
    groups
}

/// Returns the index entry of `record`, or `None` if no leaf is intact.
fn create_entry(location: Location, record: &Record, intact_leaves: RangeSet) -> Option<Entry> {
    Some(Entry {
        bounds: intact_leaves.bounds()?,
        location,
        intact_leaves: (intact_leaves != record.leaves).then(|| Arc::new(intact_leaves)),
        evidence: Evidence::MerkleTree,
    })
}
