//! The records around some leaves of a segment, as a source of bytes and hashes.
//!
//! Any set of records proves all of its own leaves, so a view need not include every record.

use std::io;
use std::sync::Arc;

use cep_layout::{Hash, RangeSet, SegmentRecord, intersect_ranges};
use cep_proof::{GROUP_LEVEL, Node, TreeSource};

use super::WorkerStore;
use super::block_index::Entry;
use super::journal::Location;
use super::payload::Payload;
use super::record::{Record, Storage};

/// Payload ranges that are at most this far apart are read with one system call.
const MAX_READ_GAP_BYTES: u64 = 4096;

pub(super) struct View<'a> {
    payload: &'a Payload,
    segment: &'a SegmentRecord,
    /// Each record, with its intact leaves if some of its groups are damaged.
    records: Vec<(Arc<Record>, Option<Arc<RangeSet>>)>,
    pub held_leaves: RangeSet,
    /// Whether a record was left out because it could not be read.
    pub is_damaged: bool,
}

/// A range of the payload, and its position in the caller's buffer.
struct PayloadRead {
    packed_offset: u64,
    position: usize,
    length: usize,
}

impl PayloadRead {
    fn get_packed_end(&self) -> u64 {
        self.packed_offset + self.length as u64
    }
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
        let mut records = Vec::with_capacity(entries.len());
        let mut held_runs = Vec::new();
        for entry in entries {
            if let Ok(record) = store.load_record(entry.location) {
                held_runs.extend(entry.intact_leaves.as_deref().unwrap_or(&record.leaves));
                records.push((record, entry.intact_leaves.clone()));
            }
        }
        Self {
            payload: &store.payload,
            segment,
            is_damaged: records.len() < entries.len(),
            records,
            held_leaves: held_runs.into_iter().collect(),
        }
    }

    pub fn of_record(
        payload: &'a Payload,
        segment: &'a SegmentRecord,
        record: Arc<Record>,
    ) -> Self {
        Self {
            payload,
            segment,
            held_leaves: record.leaves.clone(),
            records: vec![(record, None)],
            is_damaged: false,
        }
    }

    /// Copies the edge bytes among `offsets` to `buffer`, and lists the rest.
    fn copy_edges(&self, offsets: &RangeSet, buffer: &mut [u8]) -> Vec<PayloadRead> {
        let mut reads = Vec::new();
        let mut run_position = 0;
        for run in offsets {
            for (record, _) in &self.records {
                let first = record
                    .pieces
                    .partition_point(|piece| piece.offsets.end <= run.start);
                let pieces = record.pieces[first..].iter();
                for piece in pieces.take_while(|piece| piece.offsets.start < run.end) {
                    let common = intersect_ranges(&piece.offsets, &run);
                    let skipped = common.start - piece.offsets.start;
                    let position = run_position + (common.start - run.start) as usize;
                    let length = (common.end - common.start) as usize;
                    match piece.storage {
                        Storage::Edge { position: start } => buffer[position..][..length]
                            .copy_from_slice(
                                &record.edge_bytes[start + skipped as usize..][..length],
                            ),
                        Storage::Payload { packed_offset } => reads.push(PayloadRead {
                            packed_offset: packed_offset + skipped,
                            position,
                            length,
                        }),
                    }
                }
            }
            run_position += (run.end - run.start) as usize;
        }
        reads
    }

    /// Performs `reads`, which are sorted and close to each other, with one system call.
    fn read_batch(&self, reads: &[PayloadRead], buffer: &mut [u8]) -> io::Result<()> {
        let (payload, file) = (self.payload, self.segment.file);
        let first = &reads[0];
        let end = reads.iter().map(PayloadRead::get_packed_end).max();
        let length = (end.unwrap_or_default() - first.packed_offset) as usize;
        let is_contiguous = reads.windows(2).all(|pair| {
            pair[0].get_packed_end() == pair[1].packed_offset
                && pair[0].position + pair[0].length == pair[1].position
        });
        if is_contiguous {
            return payload.read(
                file,
                first.packed_offset,
                &mut buffer[first.position..][..length],
            );
        }
        let mut bytes = vec![0; length];
        payload.read(file, first.packed_offset, &mut bytes)?;
        for read in reads {
            let source = &bytes[(read.packed_offset - first.packed_offset) as usize..];
            buffer[read.position..][..read.length].copy_from_slice(&source[..read.length]);
        }
        Ok(())
    }
}

impl TreeSource for View<'_> {
    type Error = io::Error;

    fn get_stored_hash(&mut self, node: Node) -> io::Result<Option<Hash>> {
        // A hash within a damaged group may be the damage.
        let group = Node::covering(node.get_leaves().start, GROUP_LEVEL).get_leaves();
        let mut records = self.records.iter().filter(|(_, intact_leaves)| {
            node.level >= GROUP_LEVEL
                || intact_leaves
                    .as_ref()
                    .is_none_or(|leaves| leaves.overlaps(&group))
        });
        Ok(records.find_map(|(record, _)| record.hashes.get_hash(node)))
    }

    fn read_bytes(&mut self, offsets: &RangeSet, output: &mut Vec<u8>) -> io::Result<()> {
        let start = output.len();
        output.resize(start + offsets.count() as usize, 0);
        let buffer = &mut output[start..];
        let mut reads = self.copy_edges(offsets, buffer);
        reads.sort_by_key(|read| read.packed_offset);
        // A partial output may lack the bytes of a gap.
        let max_gap_bytes = match self.payload {
            Payload::Partial(_) => 0,
            _ => MAX_READ_GAP_BYTES,
        };
        reads
            .chunk_by(|left, right| right.packed_offset <= left.get_packed_end() + max_gap_bytes)
            .try_for_each(|batch| self.read_batch(batch, buffer))
    }

    fn retain_held_leaves(&self, leaves: RangeSet) -> RangeSet {
        leaves.intersect(&self.held_leaves)
    }
}
