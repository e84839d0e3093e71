//! Receives and relays blocks.

use std::borrow::Cow;
use std::sync::Arc;

use cep_layout::{RangeSet, SegmentId, SegmentRecord, VersionId};
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest};
use cep_proof::{
    Anchors, Block, BlockHashes, MAX_BLOCK_LEAF_COUNT, ProofError, Tree, VerifiedBlock,
    compute_hashes,
};
use parking_lot::RwLockReadGuard;

use super::WorkerStore;
use super::block_index::Entry;
use super::error::{StoreError, WriteError};
use super::final_check::Evidence;
use super::leaf_spans::Spans;
use super::record::{Piece, Record, Storage, are_leaves_selected, split_pieces};
use super::view::View;
use super::write_checksum::WriteChecksum;
use crate::BlockSource;

/// The journal of a sparse selection can be 100 times its payload. Its writer waits for the disk from
/// this size on, or the final fsync would write gigabytes without any visible progress.
const MAX_UNSYNCED_JOURNAL_BYTES: u64 = 64 << 20;

impl WorkerStore {
    /// Returns the anchors for a request of `leaves`. Does no I/O.
    pub fn select_anchors(&self, segment: SegmentId, leaves: &RangeSet) -> Anchors {
        let mut neighbors = self.get_neighbors(segment, leaves);
        self.retain_stable_neighbors(leaves, &mut neighbors);
        Anchors::select(leaves, &neighbors)
    }

    /// Verifies the leaves `served` of the response to `request`, and stores nothing.
    pub fn verify_response(
        &self,
        request: &BlockRequest,
        served: &RangeSet,
        payload: &[u8],
    ) -> Result<(), ProofError> {
        let (segment, block) = self.describe_response(request, served)?;
        self.verify_block(segment, &block, served, payload)
            .map(drop)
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
        if !are_leaves_selected(&self.layout, segment.id, served) {
            return Err(ProofError::LeavesNotRequested);
        }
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
        let (segment, block) = self.describe_response(request, served)?;
        let verified = self.verify_block(segment, &block, served, payload)?;
        self.store_block(segment, served, block.offsets(), verified)
    }

    /// Like [`Self::write_block`], for the `data` of `leaves` that the agent of this host has verified.
    /// `hashes` are its [`BlockHashes`]. Nothing is hashed, and only the shape is checked.
    pub fn write_verified_block(
        &self,
        segment: SegmentId,
        leaves: &RangeSet,
        data: &[u8],
        hashes: &[u8],
    ) -> Result<u64, WriteError> {
        let segment = self.layout.get_segment(segment);
        let segment = segment.ok_or(ProofError::LeavesOutsideSegment)?;
        if leaves.count() > MAX_BLOCK_LEAF_COUNT
            || !are_leaves_selected(&self.layout, segment.id, leaves)
        {
            return Err(ProofError::LeavesNotRequested.into());
        }
        let tree = Tree::new(&segment.extent);
        let offsets = tree.get_offsets(leaves);
        let (actual_bytes, expected_bytes) = (data.len(), offsets.count() as usize);
        match BlockHashes::decode(&tree, leaves, hashes) {
            Some((hashes, [])) if actual_bytes == expected_bytes => {
                self.store_block(segment, leaves, &offsets, VerifiedBlock { data, hashes })
            }
            _ => Err(ProofError::PayloadLength {
                actual_bytes,
                expected_bytes,
            }
            .into()),
        }
    }

    /// Stores the leaves `served`, whose bytes are at `offsets`.
    fn store_block(
        &self,
        segment: &SegmentRecord,
        served: &RangeSet,
        offsets: &RangeSet,
        verified: VerifiedBlock,
    ) -> Result<u64, WriteError> {
        let Some(bounds) = served.bounds() else {
            return Ok(0);
        };
        let _gate = self.lock_for_writing()?;
        let pieces = split_pieces(&self.layout, segment, offsets);
        let (edge_bytes, evidence) = self.write_pieces(segment, &pieces, verified.data)?;
        let record = Record {
            leaves: served.clone(),
            edge_bytes,
            hashes: verified.hashes,
            pieces,
        };
        let requested_bytes = verified.data.len() - record.edge_bytes.len();
        let entry = Entry {
            bounds,
            location: self.journal.append(&record.encode(segment.id))?,
            intact_leaves: None,
            evidence,
        };
        self.records.lock().insert(entry.location, Arc::new(record));
        let spans = self.get_spans(segment.id).widen(served);
        let is_sparse = entry.location.length as usize > requested_bytes;
        self.index.lock().insert(segment.id, entry, &spans);
        if is_sparse && self.journal.count_unsynced_bytes() > MAX_UNSYNCED_JOURNAL_BYTES {
            self.sync()?;
        }
        Ok(requested_bytes as u64)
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
    fn get_neighbors(&self, segment: SegmentId, leaves: &RangeSet) -> RangeSet {
        let index = self.index.lock();
        let held = index.get_held_spans(segment);
        let bounds = leaves.bounds().unwrap_or_default();
        self.get_spans(segment).expand_with_neighbors(held, bounds)
    }

    fn verify_block<'p>(
        &self,
        segment: &SegmentRecord,
        block: &Block,
        served: &RangeSet,
        payload: &'p [u8],
    ) -> Result<VerifiedBlock<'p>, ProofError> {
        let omitted_nodes = block.list_omitted_siblings();
        if omitted_nodes.is_empty() {
            return block.verify(&segment.root, payload, |_| None);
        }
        let neighbors = self.get_neighbors(segment.id, served);
        let entries = self.index.lock().find_entries(segment.id, &neighbors);
        let mut view = View::load(self, segment, &entries);
        let tree = Tree::new(&segment.extent);
        let hashes = compute_hashes(&tree, &omitted_nodes, &mut view).unwrap_or_default();
        let mut hashes = hashes.into_iter();
        let result = block.verify(&segment.root, payload, |_| hashes.next());
        if result.is_err() {
            // Damage to the local neighbors would make every retry fail too.
            self.check_entries(segment, &entries);
        }
        result
    }

    /// Writes the requested pieces of `data` with one call per contiguous packed range, and returns
    /// the edge bytes and the evidence for the final check.
    pub(super) fn write_pieces(
        &self,
        segment: &SegmentRecord,
        pieces: &[Piece],
        mut data: &[u8],
    ) -> Result<(Vec<u8>, Evidence), StoreError> {
        let mut edge_bytes = Vec::new();
        let mut writes = Vec::new();
        for piece in pieces {
            let bytes;
            (bytes, data) = data.split_at(piece.len());
            match piece.storage {
                Storage::Edge { .. } => edge_bytes.extend_from_slice(bytes),
                Storage::Payload { packed_offset } => writes.push((packed_offset, bytes)),
            }
        }
        let is_monitored = self.payload.monitor_file(segment.file);
        for batch in writes.chunk_by(|left, right| left.0 + left.1.len() as u64 == right.0) {
            let (offset, slices) = (
                batch[0].0,
                Vec::from_iter(batch.iter().map(|write| write.1)),
            );
            if self.is_on_disk() && !is_monitored && batch.len() == writes.len() {
                let data = match slices[..] {
                    [data] => Cow::Borrowed(data),
                    _ => Cow::Owned(slices.concat()),
                };
                let checksum = WriteChecksum::new(offset, &data);
                self.payload.write(segment.file, offset, &data)?;
                return Ok((edge_bytes, Evidence::Checksum(checksum)));
            }
            self.payload.write_slices(segment.file, offset, &slices)?;
        }
        let evidence = match is_monitored {
            true => Evidence::Monitor,
            false => Evidence::MerkleTree,
        };
        Ok((edge_bytes, evidence))
    }

    fn find_entries(
        &self,
        version: VersionId,
        block: &BlockRequest,
    ) -> Option<(&SegmentRecord, Vec<Entry>)> {
        let segment = self.layout.get_segment(block.segment)?;
        let entries = self.index.lock().find_entries(segment.id, &block.leaves);
        (version == self.layout.version().id).then_some((segment, entries))
    }

    /// Reads `block` from `entries`, which an earlier lookup has found.
    fn read_entries(
        &self,
        segment: &SegmentRecord,
        entries: &[Entry],
        block: &BlockRequest,
        payload: &mut Vec<u8>,
    ) -> BlockOutcome {
        let mut view = View::load(self, segment, entries);
        let served = block.leaves.intersect(&view.held_leaves);
        let tree = Tree::new(&segment.extent);
        let Ok(shape) = Block::new(tree, &block.leaves, &block.anchors, &served) else {
            return BlockOutcome::absent(Absence::NotHeld);
        };
        if view.is_damaged || shape.encode(&mut view, payload).is_err() {
            // A stream may have discarded an entry since the lookup, which is no damage.
            let is_current = |entry| self.index.lock().contains_entry(segment.id, entry);
            if !entries.iter().all(is_current) {
                return self.read_block(self.layout.version().id, block, payload);
            }
            self.check_entries(segment, entries);
            return BlockOutcome::absent(Absence::Damaged);
        }
        if served == block.leaves {
            return BlockOutcome::Complete;
        }
        let reason = self.explain_absence(block, &served);
        BlockOutcome::Partial { served, reason }
    }
}

impl BlockSource for WorkerStore {
    fn read_block(
        &self,
        version: VersionId,
        block: &BlockRequest,
        payload: &mut Vec<u8>,
    ) -> BlockOutcome {
        match self.find_entries(version, block) {
            Some((segment, entries)) => self.read_entries(segment, &entries, block, payload),
            None => BlockOutcome::absent(Absence::NotHeld),
        }
    }

    fn check_block(&self, version: VersionId, block: &BlockRequest) {
        if let Some((segment, entries)) = self.find_entries(version, block) {
            self.check_entries(segment, &entries);
        }
    }
}

#[cfg(test)]
mod tests {
    use cep_proof::Anchors;

    use super::*;
    use crate::fixture::{VERSION_ID, Version, pull_missing};

    #[test]
    fn entries_that_a_stream_discards_after_their_lookup_are_not_damaged() {
        let version = Version::generate(1, &[("a", vec![(0..400_000).into()])]);
        let store = WorkerStore::for_stream(version.select(None));
        pull_missing(&store, &version);
        let block = BlockRequest {
            segment: 0,
            leaves: (0..1500).into(),
            anchors: Anchors::root(),
        };
        let (segment, entries) = store.find_entries(VERSION_ID, &block).unwrap();

        store.discard_before(200_000);
        let mut payload = Vec::new();
        let outcome = store.read_entries(segment, &entries, &block, &mut payload);

        // The blocks have 100 leaves, and the one with the anchors of offset 200,000 stays.
        let (served, reason) = (RangeSet::from(700..1500), Absence::Unready);
        let shape = Block::new(
            Tree::new(&segment.extent),
            &block.leaves,
            &block.anchors,
            &served,
        );
        shape
            .unwrap()
            .verify(&segment.root, &payload, |_| None)
            .unwrap();
        assert_eq!(outcome, BlockOutcome::Partial { served, reason });

        store.check_entries(segment, &entries);
        assert_eq!(store.take_lost_leaves(), []);
    }
}
