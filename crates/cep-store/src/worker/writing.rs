//! Verifies blocks, and writes them to the payload and the journal.

use std::sync::Arc;

use cep_layout::{RangeSet, SegmentId, SegmentRecord};
use cep_messages::pull::BlockRequest;
use cep_proof::{
    Anchors, Block, BlockHashes, MAX_BLOCK_LEAF_COUNT, ProofError, Tree, VerifiedBlock,
    compute_hashes, get_covering_leaves, get_leaf_bytes,
};
use parking_lot::RwLockReadGuard;

use super::WorkerStore;
use super::block_index::{Entry, Evidence};
use super::edges::SeparatedBytes;
use super::error::{StoreError, WriteError};
use super::journal::Location;
use super::leaf_spans::Spans;
use super::record::Record;
use super::reverify::is_read_error;
use super::view::View;
use super::write_checksum::WriteChecksum;
use crate::{ReceivedBlock, WrittenBlocks};

/// The journal of a sparse selection can be 100 times its payload. Its writer waits for the disk from
/// this size on, or the final fsync would write gigabytes without any visible progress.
const MAX_UNSYNCED_JOURNAL_BYTES: u64 = 64 << 20;
/// Anchors would save a larger block less than 0.3% of its size, and cost the records of its neighbors.
const MAX_ANCHORED_LEAF_COUNT: u64 = 1024;

/// Leaves that the agent of this host has verified.
pub struct AgentBlock<'a> {
    pub segment: SegmentId,
    pub leaves: &'a RangeSet,
    /// The requested bytes, and then `edge_bytes` others.
    pub data: &'a [u8],
    pub edge_bytes: usize,
    /// The encoded [`BlockHashes`].
    pub hashes: &'a [u8],
}

/// Blocks that are in the payload, and not yet in the journal and the index.
#[derive(Default)]
struct PendingBlocks {
    encoded_records: Vec<u8>,
    blocks: Vec<PendingBlock>,
    requested_bytes: u64,
}

struct PendingBlock {
    segment: SegmentId,
    /// Set if it is to be cached.
    record: Option<Arc<Record>>,
    /// Its location is relative to the first record.
    entry: Entry,
    spans: RangeSet,
}

impl WorkerStore {
    /// Returns the anchors for a request of `leaves`. Does no I/O.
    pub fn select_anchors(&self, segment: SegmentId, leaves: &RangeSet) -> Anchors {
        // On a disk that returns wrong bytes, each anchored block would retire its neighbors.
        if leaves.count() > MAX_ANCHORED_LEAF_COUNT || self.index.lock().has_had_damage() {
            return Anchors::root();
        }
        let mut neighbors = self.get_neighbors(segment, leaves);
        self.retain_stable_neighbors(leaves, &mut neighbors);
        Anchors::select(leaves, &neighbors)
    }

    fn describe_response<'a>(
        &'a self,
        request: &BlockRequest,
        served: &'a RangeSet,
    ) -> Result<(&'a SegmentRecord, Block<'a>), ProofError> {
        let segment = self.layout.get_segment(request.segment);
        let segment = segment.ok_or(ProofError::LeavesOutsideSegment)?;
        let tree = Tree::new(&segment.extent);
        let block = Block::new(tree, &request.leaves, &request.anchors, served)?;
        Ok((segment, block))
    }

    /// Verifies and stores the leaves `served` of the response to `request`, and returns the number
    /// of requested bytes in them. They can be relayed at once, and are durable after `sync`.
    pub fn write_block(
        &self,
        request: &BlockRequest,
        served: &RangeSet,
        payload: &[u8],
    ) -> Result<u64, WriteError> {
        let written = self.write_blocks(&[ReceivedBlock {
            request,
            served,
            payload,
        }]);
        written.error.map_or(Ok(written.requested_bytes), Err)
    }

    /// Like [`Self::write_block`] for each of `blocks` until one fails, with one write to the journal.
    pub fn write_blocks(&self, blocks: &[ReceivedBlock]) -> WrittenBlocks {
        let write_all = || {
            let gate = self.lock_for_writing()?;
            let mut pending = PendingBlocks::default();
            pending.blocks.reserve(blocks.len());
            let written = WrittenBlocks::write_each(blocks, |received| {
                let (segment, block) = self.describe_response(received.request, received.served)?;
                let verified =
                    self.verify_block(segment, &block, received.served, received.payload)?;
                self.write_payload(
                    segment,
                    received.served,
                    block.offsets(),
                    verified,
                    &mut pending,
                )
            });
            self.record_blocks(pending, gate).map(|()| written)
        };
        write_all().unwrap_or_else(|error: StoreError| WrittenBlocks {
            error: Some(error.into()),
            ..WrittenBlocks::default()
        })
    }

    /// Like [`Self::write_blocks`], and returns the requested bytes of each block. Nothing is hashed, and
    /// only the shape is checked.
    pub fn write_agent_blocks<'a>(
        &self,
        blocks: impl Iterator<Item = AgentBlock<'a>>,
    ) -> Result<Vec<u64>, WriteError> {
        let (gate, mut pending) = (self.lock_for_writing()?, PendingBlocks::default());
        let byte_counts = blocks.map(|block| self.write_agent_block(block, &mut pending));
        let byte_counts = byte_counts.collect();
        self.record_blocks(pending, gate)?;
        byte_counts
    }

    fn write_agent_block(
        &self,
        AgentBlock {
            segment,
            leaves,
            data,
            edge_bytes,
            hashes,
        }: AgentBlock,
        pending: &mut PendingBlocks,
    ) -> Result<u64, WriteError> {
        let segment = self.layout.get_segment(segment);
        let segment = segment.ok_or(ProofError::LeavesOutsideSegment)?;
        let end_leaf = get_covering_leaves(segment.extent.bounds()).end;
        if leaves.count() > MAX_BLOCK_LEAF_COUNT || leaves.find_next(end_leaf).is_some() {
            return Err(ProofError::LeavesNotRequested.into());
        }
        let tree = Tree::new(&segment.extent);
        let offsets = tree.get_offsets(leaves);
        let (actual_bytes, expected_bytes) = (data.len(), offsets.count() as usize);
        let selected = self.layout.get_selected_extent(segment.id);
        // Only a block with a gap in the packed bytes needs a count for each run.
        let is_requested_size = |byte_count: u64| {
            byte_count == selected.count_bytes(offsets.bounds().unwrap_or_default())
                || byte_count
                    == offsets
                        .iter()
                        .map(|run| selected.count_bytes(run))
                        .sum::<u64>()
        };
        let (requested, edges) = data.split_at(actual_bytes.saturating_sub(edge_bytes));
        let hashes = match BlockHashes::decode(&tree, leaves, hashes) {
            Some((hashes, []))
                if actual_bytes == expected_bytes && is_requested_size(requested.len() as u64) =>
            {
                hashes
            }
            _ => Err(ProofError::PayloadLength {
                actual_bytes,
                expected_bytes,
            })?,
        };
        let bytes = SeparatedBytes {
            requested: requested.into(),
            edges: edges.to_vec(),
            selected_leaf_count: leaves.count(),
        };
        let byte_count = self.write_separated(segment, leaves, &offsets, bytes, hashes, pending)?;
        // The task needs no anchors, and relays nothing.
        pending
            .blocks
            .last_mut()
            .into_iter()
            .for_each(|block| block.record = None);
        Ok(byte_count)
    }

    /// Writes the requested bytes of `leaves`, whose bytes are at `offsets`, and returns their number.
    fn write_payload(
        &self,
        segment: &SegmentRecord,
        leaves: &RangeSet,
        offsets: &RangeSet,
        verified: VerifiedBlock,
        pending: &mut PendingBlocks,
    ) -> Result<u64, WriteError> {
        let selected = self.layout.get_selected_extent(segment.id);
        let bytes = SeparatedBytes::new(selected, offsets, verified.data);
        self.write_separated(segment, leaves, offsets, bytes, verified.hashes, pending)
    }

    fn write_separated(
        &self,
        segment: &SegmentRecord,
        leaves: &RangeSet,
        offsets: &RangeSet,
        bytes: SeparatedBytes,
        hashes: BlockHashes,
        pending: &mut PendingBlocks,
    ) -> Result<u64, WriteError> {
        let Some(bounds) = leaves.bounds() else {
            return Ok(0);
        };
        let selected = self.layout.get_selected_extent(segment.id);
        if bytes.selected_leaf_count != leaves.count() {
            return Err(ProofError::LeavesNotRequested.into());
        }
        let evidence = self.write_requested_bytes(segment, offsets, &bytes.requested)?;
        let requested_bytes = bytes.requested.len() as u64;
        let spans = self.get_spans(segment.id);
        let spans = match selected.count_bytes(get_leaf_bytes(bounds.clone())) == requested_bytes {
            true => spans.widen(&bounds.clone().into()),
            false => spans.widen(leaves),
        };
        // A whole small file is no neighbor of another block, and its record is quickly read.
        let is_cached = !hashes.as_bytes().is_empty();
        let record = Record::new(leaves.clone(), hashes, bytes.edges);
        let offset = pending.encoded_records.len();
        record.encode(segment.id, &mut pending.encoded_records);
        let location = Location {
            offset: offset as u64,
            length: (pending.encoded_records.len() - offset) as u32,
        };
        pending.requested_bytes += requested_bytes;
        pending.blocks.push(PendingBlock {
            segment: segment.id,
            record: is_cached.then(|| Arc::new(record)),
            spans,
            entry: Entry {
                bounds,
                location,
                intact_leaves: None,
                evidence,
            },
        });
        Ok(requested_bytes)
    }

    /// Makes the `pending` blocks held. `_gate` has been held since their first write.
    fn record_blocks(
        &self,
        mut pending: PendingBlocks,
        _gate: RwLockReadGuard<'_, bool>,
    ) -> Result<(), StoreError> {
        if pending.blocks.is_empty() {
            return Ok(());
        }
        let lengths = pending
            .blocks
            .iter()
            .map(|block| block.entry.location.length);
        let offset = self.journal.append(&pending.encoded_records, lengths)?;
        let mut records = self.records.lock();
        for block in &mut pending.blocks {
            block.entry.location.offset += offset;
            if let Some(record) = block.record.take() {
                records.insert(block.entry.location, record);
            }
        }
        drop(records);
        let mut index = self.index.lock();
        for block in pending.blocks {
            index.insert(block.segment, block.entry, &block.spans);
        }
        drop(index);
        let is_sparse = pending.encoded_records.len() as u64 > pending.requested_bytes;
        if is_sparse && self.journal.count_unsynced_bytes() > MAX_UNSYNCED_JOURNAL_BYTES {
            self.sync()?;
        }
        Ok(())
    }

    /// Returns the guard that a writer of the payload holds.
    pub(super) fn lock_for_writing(&self) -> Result<RwLockReadGuard<'_, bool>, StoreError> {
        let is_closed = self.write_gate.read();
        self.check_active()?;
        if *is_closed {
            return Err(StoreError::Unsupported("the store is closed"));
        }
        Ok(is_closed)
    }

    pub(super) fn get_spans(&self, segment: SegmentId) -> Spans<'_> {
        let layout = &*self.layout;
        Spans { layout, segment }
    }

    /// Returns the held leaves within the bounds of `leaves`, and the nearest one on each side.
    pub(super) fn get_neighbors(&self, segment: SegmentId, leaves: &RangeSet) -> RangeSet {
        let index = self.index.lock();
        let held = index.get_held_spans(segment);
        if held.is_empty() {
            return RangeSet::new();
        }
        let bounds = leaves.bounds().unwrap_or_default();
        self.get_spans(segment).expand_with_neighbors(held, bounds)
    }

    fn verify_block<'p>(
        &self,
        segment: &SegmentRecord,
        block: &Block,
        served: &RangeSet,
        payload: &'p [u8],
    ) -> Result<VerifiedBlock<'p>, WriteError> {
        let omitted_nodes = block.omitted_siblings();
        if omitted_nodes.is_empty() {
            return Ok(block.verify(&segment.root, payload, |_| None)?);
        }
        let neighbors = self.get_neighbors(segment.id, served);
        let entries = self.index.lock().find_entries(segment.id, &neighbors);
        let mut view = View::load(self, segment, &entries);
        let tree = Tree::new(&segment.extent);
        let mut hashes = match compute_hashes(&tree, omitted_nodes, &mut view) {
            Ok(hashes) => hashes.into_iter(),
            // A local error must not count against the source, even if a second read succeeds.
            Err(error) if self.is_on_disk() && is_read_error(&error) => {
                self.check_read_error(error)?;
                Vec::new().into_iter()
            }
            Err(_) => Vec::new().into_iter(),
        };
        let result = block.verify(&segment.root, payload, |_| hashes.next());
        if result.is_err() {
            // Damage to the local neighbors would make every retry fail too.
            self.check_entries(segment, &entries)?;
        }
        Ok(result?)
    }

    /// Writes `data`, the requested bytes among the file offsets `offsets`, with one call per
    /// contiguous packed range. Returns the evidence for the final check.
    pub(super) fn write_requested_bytes(
        &self,
        segment: &SegmentRecord,
        offsets: &RangeSet,
        mut data: &[u8],
    ) -> Result<Evidence, StoreError> {
        self.check_active()?;
        if self.is_linked(segment.file) {
            return Ok(Evidence::MerkleTree);
        }
        let is_monitored = self.payload.monitor_file(segment.file);
        let pack = self.layout.create_packer(segment.file);
        let bounds = offsets.bounds().unwrap_or_default();
        let mut packed_offsets = RangeSet::from(pack(bounds.start)..pack(bounds.end));
        if packed_offsets.count() != data.len() as u64 {
            let runs = offsets.iter().map(|run| pack(run.start)..pack(run.end));
            packed_offsets = runs.collect();
        }
        let evidence = match packed_offsets.ranges() {
            _ if is_monitored => Evidence::Monitor,
            [run] if self.is_on_disk() => Evidence::Checksum(WriteChecksum::new(run.start, data)),
            _ => Evidence::MerkleTree,
        };
        for run in &packed_offsets {
            let bytes;
            (bytes, data) = data.split_at((run.end - run.start) as usize);
            self.payload.write(segment.file, run.start, bytes)?;
        }
        Ok(evidence)
    }
}
