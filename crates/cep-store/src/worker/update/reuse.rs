//! Moves the bytes of the earlier output into the payload, in steps that run beside the transfer.
//!
//! Like the records of an earlier run, those bytes are *unverified* until a step has reported them, so
//! the worker does not pull them. A copy is verified like a received block.

use std::collections::{HashMap, HashSet};

use cep_layout::{FileId, LEAF_BYTES, RangeSet, SegmentId, SegmentRecord};
use cep_messages::pull::{BlockOutcome, BlockRequest};
use cep_proof::{Anchors, Node, get_covering_leaves, get_leaf_bytes};
use parking_lot::Mutex;

use super::comparison::{BLOCK_LEVEL, run_step};
use crate::BlockSource;
use crate::holder::progress::record_progress;
use crate::worker::block_index::{Entry, Evidence};
use crate::worker::error::{StoreError, WriteError};
use crate::worker::record::Record;
use crate::worker::reuse_queue::{Comparison, ReuseQueue, Source, Task};
use crate::worker::{EarlierOutput, Reverified, WorkerStore};

/// A changed segment is fetched whole if the earlier file has fewer of its leaves: 64 KiB.
const MIN_COMPARED_LEAF_COUNT: u64 = 256;

impl ReuseQueue {
    /// Finds a source for each segment of `store`, and makes those of `linked_files` held.
    pub fn plan(
        store: &WorkerStore,
        earlier: &EarlierOutput,
        linked_files: &HashSet<FileId>,
    ) -> Result<Self, StoreError> {
        let (layout, earlier_layout) = (&store.layout, &earlier.store.layout);
        let earlier_segments = earlier_layout.segments().iter().filter(|segment| {
            (earlier_layout.get_file(segment.file)).is_some_and(|file| earlier.is_present(file))
        });
        // Equal bytes at other offsets can have the same root.
        let get_key = |segment: &SegmentRecord| (segment.root, segment.extent.bounds());
        let by_root: HashMap<_, _> =
            (earlier_segments.map(|segment| (get_key(segment), segment))).collect();
        let mut queue = Self::default();
        for segment in layout.segments() {
            store.check_active()?;
            record_progress();
            let all_spans = list_all_spans(store, segment, u64::MAX);
            let recorded = store.unverified.lock().get_spans(segment.id);
            let same = by_root.get(&get_key(segment));
            let same = same.filter(|same| same.extent == segment.extent);
            let (pending, source) = match same {
                Some(same) if linked_files.contains(&segment.file) => {
                    if recorded != all_spans {
                        store.copy_records(segment, &earlier.store, same.id)?;
                    }
                    (all_spans, Source::Link)
                }
                Some(same) => (all_spans.subtract(&recorded), Source::Segment(same.id)),
                None => {
                    let name = layout.get_file(segment.file).map_or("", |file| &file.name);
                    let Some(comparison) = Comparison::new(earlier, name) else {
                        continue;
                    };
                    let end_leaf = match comparison.file.length {
                        length if length >= segment.extent.bounds().end => u64::MAX,
                        length => length / LEAF_BYTES,
                    };
                    let pending = list_all_spans(store, segment, end_leaf).subtract(&recorded);
                    let byte_count = store.get_spans(segment.id).count_bytes(&pending);
                    if byte_count < MIN_COMPARED_LEAF_COUNT * LEAF_BYTES {
                        continue;
                    }
                    (pending, Source::File(Box::new(comparison)))
                }
            };
            queue.ready.extend((!pending.is_empty()).then_some(Task {
                segment: segment.id,
                pending,
                source,
            }));
        }
        store.adopt_records(|segment| linked_files.contains(&segment.file))?;
        (linked_files.iter()).for_each(|&file| store.payload.mark_unsynced(file));
        Ok(queue)
    }
}

/// Returns the spans of the selected leaves of `segment` before `end_leaf`.
fn list_all_spans(store: &WorkerStore, segment: &SegmentRecord, end_leaf: u64) -> RangeSet {
    let layout = &store.layout;
    let end_leaf = end_leaf.min(get_covering_leaves(segment.extent.bounds()).end);
    let bounds = (layout.find_selected_leaf(segment.id, 0))
        .zip(layout.find_previous_selected_leaf(segment.id, end_leaf));
    let leaves = bounds.map(|(first, last)| first..last + 1);
    (store.get_spans(segment.id)).widen(&leaves.unwrap_or_default().into())
}

impl WorkerStore {
    /// Returns the spans that later calls of [`Self::reuse_next`] report.
    pub(in crate::worker) fn list_reusable_spans(&self) -> Vec<(SegmentId, RangeSet)> {
        self.update.as_ref().map_or_else(Vec::new, |update| {
            let queue = update.queue.lock();
            let tasks = queue.ready.iter().chain(&queue.waiting);
            Vec::from_iter(tasks.map(|task| (task.segment, task.pending.clone())))
        })
    }

    /// Returns whether [`Self::verify_next`] has more to report once the leaves that it has called
    /// damaged have arrived. An update compares its output with their proofs.
    pub fn is_awaiting_probes(&self) -> bool {
        (self.update.as_ref()).is_some_and(|update| !update.queue.lock().waiting.is_empty())
    }

    /// Makes [`Self::verify_next`] report the rest of each of `segments` as damaged, if its comparison
    /// waits for a probe. `segments` must be in ascending order.
    pub fn abandon_comparisons(&self, segments: &[SegmentId]) {
        let Some(update) = self.update.as_ref().filter(|_| !segments.is_empty()) else {
            return;
        };
        for task in &mut update.queue.lock().waiting {
            if segments.binary_search(&task.segment).is_ok() && self.is_waiting(task) {
                task.source = Source::Holders;
            }
        }
    }

    /// Runs one step, if one can run now.
    pub(in crate::worker) fn reuse_next(&self) -> Result<Option<Reverified>, StoreError> {
        let Some(update) = &self.update else {
            return Ok(None);
        };
        let ReuseQueue { ready, waiting } = &mut *update.queue.lock();
        if ready.is_empty() {
            ready.extend(waiting.extract_if(.., |task| !self.is_waiting(task)));
        }
        let Some(mut task) = ready.pop_front() else {
            return Ok(None);
        };
        let (id, earlier) = (task.segment, &update.earlier.store);
        let segment = self.layout.get_segment(id);
        let segment = segment.expect("the layout has the segment of each task");
        let (intact, damaged) = match &mut task.source {
            Source::Link => (task.pending.clone(), RangeSet::new()),
            Source::Holders => (RangeSet::new(), task.pending.clone()),
            Source::Segment(source) => self.copy_blocks(id, &task.pending, |leaves, payload| {
                let request = create_request(*source, leaves);
                match earlier.read_block(earlier.layout.version().id, &request, payload) {
                    BlockOutcome::Complete => request.leaves,
                    BlockOutcome::Partial { served, .. } => served,
                }
            })?,
            Source::File(comparison) => {
                comparison.run_step(self, earlier, segment, &task.pending)?
            }
        };
        task.pending = task.pending.subtract(&intact.union(&damaged));
        let mut compared = RangeSet::new();
        match self.is_waiting(&task) {
            _ if task.pending.is_empty() => {}
            true => {
                compared.clone_from(&task.pending);
                waiting.push(task);
            }
            false => ready.push_front(task),
        }
        Ok(Some(Reverified {
            segment: id,
            requested_bytes: self.get_spans(id).count_bytes(&intact),
            intact,
            damaged,
            compared,
        }))
    }

    fn is_waiting(&self, task: &Task) -> bool {
        matches!(&task.source, Source::File(comparison)
            if comparison.is_waiting(self.index.lock().get_held_spans(task.segment)))
    }

    /// Stores the first blocks of `spans`. `read` writes the payload of some of the given leaves, and
    /// returns which. Returns the spans that are now held, and those that have to be fetched.
    pub(super) fn copy_blocks(
        &self,
        segment: SegmentId,
        spans: &RangeSet,
        read: impl Fn(&RangeSet, &mut Vec<u8>) -> RangeSet + Sync,
    ) -> Result<(RangeSet, RangeSet), StoreError> {
        let converter = self.get_spans(segment);
        let get_block = |leaf| Node::covering(leaf, BLOCK_LEVEL).get_leaves();
        let find_block = |start| {
            let leaf = self.layout.find_selected_leaf(segment, start)?;
            spans.find_next(leaf).map(get_block)
        };
        let blocks = std::iter::successors(find_block(0), |block| find_block(block.end));
        let results = Mutex::new([RangeSet::new(), RangeSet::new()]);
        run_step(blocks, |block| {
            let request = create_request(segment, &converter.expand(spans, block.clone()));
            let mut payload = Vec::with_capacity(get_leaf_bytes(block.clone()).count());
            let served = read(&request.leaves, &mut payload);
            let served = match self.write_block(&request, &served, &payload) {
                Ok(_) => served,
                Err(WriteError::Proof(_)) => RangeSet::new(),
                Err(WriteError::Io(error)) => return Err(error),
            };
            let [intact, damaged] = &mut *results.lock();
            *intact = intact.union(&converter.widen(&served));
            *damaged = damaged.union(&converter.widen(&request.leaves.subtract(&served)));
            Ok(())
        })?;
        Ok(results.into_inner().into())
    }

    /// Appends the records of the segment `source` of `earlier` as unverified records of `segment`.
    fn copy_records(
        &self,
        segment: &SegmentRecord,
        earlier: &Self,
        source: SegmentId,
    ) -> Result<(), StoreError> {
        let entries = (earlier.index.lock()).find_entries(source, &(0..u64::MAX).into());
        let mut bytes = Vec::new();
        for entry in entries {
            let record = earlier.load_record(entry.location);
            let record = record.map_err(|error| earlier.journal.describe_read_error(error))?;
            bytes.clear();
            record.encode(segment.id, &mut bytes);
            let length = bytes.len() as u32;
            let offset = self.journal.append(&bytes, [length].into_iter())?;
            let location = crate::worker::journal::Location { offset, length };
            (self.unverified.lock()).insert_record(
                &self.layout,
                segment.id,
                location,
                &record.leaves,
            );
        }
        Ok(())
    }

    /// Makes the unverified records of the segments that `is_selected` accepts held, without hashing
    /// their bytes. A later check has to do that.
    pub(super) fn adopt_records(
        &self,
        is_selected: impl Fn(&SegmentRecord) -> bool,
    ) -> Result<(), StoreError> {
        let is_selected = |id| self.layout.get_segment(id).is_some_and(&is_selected);
        let records = self.unverified.lock().take_records(is_selected);
        // The newest record supersedes older ones.
        for (segment, location) in records.into_iter().rev() {
            record_progress();
            let body = self.journal.read(location);
            let body = body.map_err(|error| self.journal.describe_read_error(error))?;
            let Some((_, leaves, _)) = Record::decode_head(&self.layout, &body) else {
                continue;
            };
            let (spans, mut index) = (self.get_spans(segment).widen(&leaves), self.index.lock());
            if !spans.subtract(index.get_held_spans(segment)).is_empty() {
                let entry = Entry {
                    bounds: leaves.bounds().unwrap_or_default(),
                    location,
                    intact_leaves: None,
                    evidence: Evidence::MerkleTree,
                };
                index.insert(segment, entry, &spans);
            }
        }
        Ok(())
    }
}

fn create_request(segment: SegmentId, leaves: &RangeSet) -> BlockRequest {
    BlockRequest {
        segment,
        leaves: leaves.clone(),
        anchors: Anchors::root(),
    }
}
