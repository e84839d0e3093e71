//! The records around some leaves of a segment, as a source of bytes and hashes.
//!
//! Any set of records proves all of its own leaves, so a view need not include every record.

use std::cell::OnceCell;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use cep_layout::{Hash, LEAF_BYTES, RangeSet, RequestLayout, SegmentRecord};
use cep_proof::{GROUP_LEVEL, Node, TreeSource};

use super::WorkerStore;
use super::block_index::Entry;
use super::edges::merge_bytes;
use super::journal::Location;
use super::payload::Payload;
use super::record::{Record, SegmentExtents};

/// Payload ranges that are at most this far apart are read with one system call.
const MAX_READ_GAP_BYTES: u64 = 4096;

pub(super) struct View<'a> {
    layout: &'a RequestLayout,
    payload: &'a Payload,
    segment: &'a SegmentRecord,
    records: Vec<ViewedRecord>,
    held_leaves: OnceCell<RangeSet>,
    /// Whether a record was left out because it could not be read.
    pub is_damaged: bool,
}

struct ViewedRecord {
    record: Arc<Record>,
    /// Set if some of its groups are damaged.
    intact_leaves: Option<Arc<RangeSet>>,
    /// Where the next hash of a proof is likely to be.
    hash_position: usize,
}

impl ViewedRecord {
    fn new(record: Arc<Record>, intact_leaves: Option<Arc<RangeSet>>) -> Self {
        Self {
            record,
            intact_leaves,
            hash_position: 0,
        }
    }

    fn get_held_leaves(&self) -> &RangeSet {
        self.intact_leaves.as_deref().unwrap_or(&self.record.leaves)
    }
}

/// A run of file offsets, and the packed offsets of its requested bytes.
struct RunRead {
    offsets: Range<u64>,
    packed_offsets: Range<u64>,
}

impl WorkerStore {
    /// Returns the record at `location`. The error for a damaged one has no OS error code.
    pub(super) fn load_record(&self, location: Location) -> io::Result<Arc<Record>> {
        if let Some(record) = self.records.lock().get(location) {
            return Ok(record);
        }
        let record = Record::decode(&self.layout, &self.journal.read(location)?);
        let record = Arc::new(record.ok_or(io::ErrorKind::InvalidData)?);
        self.records.lock().insert(location, record.clone());
        Ok(record)
    }
}

impl<'a> View<'a> {
    pub fn load(store: &'a WorkerStore, segment: &'a SegmentRecord, entries: &[Entry]) -> Self {
        let records = Vec::from_iter(entries.iter().filter_map(|entry| {
            let record = store.load_record(entry.location).ok()?;
            Some(ViewedRecord::new(record, entry.intact_leaves.clone()))
        }));
        Self {
            layout: &store.layout,
            payload: &store.payload,
            segment,
            is_damaged: records.len() < entries.len(),
            records,
            held_leaves: OnceCell::new(),
        }
    }

    pub fn of_record(
        layout: &'a RequestLayout,
        payload: &'a Payload,
        segment: &'a SegmentRecord,
        record: Arc<Record>,
    ) -> Self {
        Self {
            layout,
            payload,
            segment,
            records: vec![ViewedRecord::new(record, None)],
            held_leaves: OnceCell::new(),
            is_damaged: false,
        }
    }

    pub fn get_held_leaves(&self) -> &RangeSet {
        self.held_leaves.get_or_init(|| {
            let records = self.records.iter();
            records.flat_map(ViewedRecord::get_held_leaves).collect()
        })
    }

    /// Fills `output` with the bytes of `reads`, whose packed offsets are close to each other, with one
    /// system call.
    fn read_batch(&self, reads: &[RunRead], mut output: &mut [u8]) -> io::Result<()> {
        let (payload, file) = (self.payload, self.segment.file);
        let start = reads[0].packed_offsets.start;
        let length = (reads[reads.len() - 1].packed_offsets.end - start) as usize;
        let packed_lengths = reads.iter().map(|read| count_offsets(&read.packed_offsets));
        if length == output.len() && length == packed_lengths.sum::<usize>() {
            return payload.read(file, start, output);
        }
        let mut packed_bytes = vec![0; length];
        if length > 0 {
            payload.read(file, start, &mut packed_bytes)?;
        }
        let extents = SegmentExtents::new(self.layout, self.segment);
        for read in reads {
            let mut requested = &packed_bytes[(read.packed_offsets.start - start) as usize..];
            let mut offset = read.offsets.start;
            while offset < read.offsets.end {
                let (record, end) = self.find_record(offset).ok_or(io::ErrorKind::NotFound)?;
                let run = offset..end.min(read.offsets.end);
                let target;
                (target, output) = output.split_at_mut(count_offsets(&run));
                let mut edges = record.get_edge_bytes(extents, offset);
                offset = run.end;
                merge_bytes(extents.selected, run, [&mut requested, &mut edges], target);
            }
        }
        Ok(())
    }

    /// Returns a record that holds the file offset `offset`, and the end offset of that run of leaves.
    fn find_record(&self, offset: u64) -> Option<(&Record, u64)> {
        let leaf = offset / LEAF_BYTES;
        self.records.iter().find_map(|viewed| {
            let runs = viewed.get_held_leaves().ranges();
            let run = runs.get(runs.partition_point(|run| run.end <= leaf))?;
            (run.start <= leaf).then_some((&*viewed.record, run.end * LEAF_BYTES))
        })
    }
}

fn count_offsets(offsets: &Range<u64>) -> usize {
    (offsets.end - offsets.start) as usize
}

impl TreeSource for View<'_> {
    type Error = io::Error;

    fn get_stored_hash(&mut self, node: Node) -> io::Result<Option<Hash>> {
        // A hash within a damaged group may be the damage.
        let group = Node::covering(node.get_leaves().start, GROUP_LEVEL).get_leaves();
        let mut records = self.records.iter_mut().filter(|viewed| {
            node.level >= GROUP_LEVEL
                || (viewed.intact_leaves.as_ref()).is_none_or(|leaves| leaves.overlaps(&group))
        });
        Ok(records
            .find_map(|viewed| (viewed.record.hashes).find_hash(node, &mut viewed.hash_position)))
    }

    fn read_bytes(&mut self, offsets: &RangeSet, output: &mut Vec<u8>) -> io::Result<()> {
        let pack = self.layout.create_packer(self.segment.file);
        if let ([run], Payload::Packed(packed)) = (offsets.ranges(), self.payload)
            && let packed_offsets = (pack(run.start)..pack(run.end))
            && count_offsets(&packed_offsets) == count_offsets(run)
        {
            return packed.append_bytes(packed_offsets, output);
        }
        let start = output.len();
        output.resize(start + offsets.count() as usize, 0);
        let reads = Vec::from_iter(offsets.iter().map(|offsets| RunRead {
            packed_offsets: pack(offsets.start)..pack(offsets.end),
            offsets,
        }));
        // A partial output may lack the bytes of a gap.
        let max_gap_bytes = match self.payload {
            Payload::Partial(_) => 0,
            _ => MAX_READ_GAP_BYTES,
        };
        let is_close = |left: &RunRead, right: &RunRead| {
            right.packed_offsets.start <= left.packed_offsets.end + max_gap_bytes
        };
        let mut remaining = &mut output[start..];
        for batch in reads.chunk_by(is_close) {
            let length = batch.iter().map(|read| count_offsets(&read.offsets)).sum();
            let target;
            (target, remaining) = remaining.split_at_mut(length);
            self.read_batch(batch, target)?;
        }
        Ok(())
    }

    fn retain_held_leaves(&self, leaves: RangeSet) -> RangeSet {
        leaves.intersect(self.get_held_leaves())
    }
}
