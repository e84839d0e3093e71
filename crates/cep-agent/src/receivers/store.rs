//! The cache as the store of one receiver, and its changes as that receiver's events.

use std::ops::Range;
use std::sync::Arc;

use cep_layout::{RangeSet, RequestLayout, SegmentId, SegmentRecord, VersionId};
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest};
use cep_proof::{Anchors, ProofError, get_leaf_bytes};
use cep_store::cache::{CachedBlock, encode_block};
use cep_store::worker::WriteError;
use cep_store::{BlockSource, BlockStore};
use tokio::sync::mpsc;

use crate::cache::{Block, Observer, collect_contents};
use crate::host::Host;

pub(super) enum CacheEvent {
    /// Another receiver, or a direct read, has stored these leaves.
    Inserted(SegmentId, RangeSet),
    /// A block with these bounds is gone.
    Evicted(SegmentId, Range<u64>),
}

pub(super) struct CacheStore {
    pub host: Arc<Host>,
    pub layout: Arc<RequestLayout>,
    /// The origin of its blocks.
    pub id: u64,
    pub events: mpsc::UnboundedSender<CacheEvent>,
}

impl CacheStore {
    /// Returns whether the receiver selects any leaf within the bounds of `block`.
    fn is_relevant(&self, block: &Block) -> bool {
        (self.layout.get_segment(block.record.id)).is_some_and(|record| block.belongs_to(record))
            && self.has_selected_leaf(block.record.id, &block.get_bounds())
    }

    fn has_selected_leaf(&self, segment: SegmentId, leaves: &Range<u64>) -> bool {
        (self.layout.find_selected_leaf(segment, leaves.start))
            .is_some_and(|leaf| leaf < leaves.end)
    }

    /// Returns the cached blocks that may have selected leaves.
    pub fn list_blocks(&self) -> Vec<Arc<Block>> {
        let find = |record: &SegmentRecord| {
            let bytes = self.layout.get_selected_extent(record.id).bounds();
            let leaves = cep_proof::get_covering_leaves(bytes).into();
            (self.host.cache).find_blocks(self.layout.version().into(), record, &leaves)
        };
        let blocks = self.layout.segments().iter().flat_map(find);
        blocks.filter(|block| self.is_relevant(block)).collect()
    }

    fn find_blocks(
        &self,
        version: VersionId,
        request: &BlockRequest,
    ) -> Option<(&SegmentRecord, Vec<Arc<Block>>)> {
        let record = self.layout.get_segment(request.segment)?;
        (version == self.layout.version().id).then(|| {
            (
                record,
                self.host
                    .cache
                    .load_blocks(self.layout.version().into(), record, &request.leaves),
            )
        })
    }
}

impl Observer for CacheStore {
    fn handle_insertion(&self, block: &Arc<Block>, origin: Option<u64>) {
        if origin != Some(self.id) && self.is_relevant(block) {
            let _ = (self.events).send(CacheEvent::Inserted(
                block.record.id,
                block.leaves().clone(),
            ));
        }
    }

    fn handle_eviction(&self, block: &Block) {
        if self.is_relevant(block) {
            let _ = (self.events).send(CacheEvent::Evicted(block.record.id, block.get_bounds()));
        }
    }
}

impl BlockSource for CacheStore {
    fn read_block(
        &self,
        version: VersionId,
        request: &BlockRequest,
        payload: &mut Vec<u8>,
    ) -> BlockOutcome {
        let Some((record, blocks)) = self.find_blocks(version, request) else {
            return BlockOutcome::absent(Absence::NotHeld);
        };
        let (mut outcome, encoded) = encode_block(record, request, &collect_contents(&blocks));
        match payload.is_empty() {
            true => *payload = encoded,
            false => payload.extend(encoded),
        }
        // The leader takes `NotHeld` to mean that all selected leaves were served.
        if let BlockOutcome::Partial { served, reason } = &mut outcome
            && (request.leaves.subtract(served).iter())
                .any(|run| self.has_selected_leaf(record.id, &run))
        {
            *reason = Absence::Unready;
        }
        outcome
    }

    fn check_block(&self, version: VersionId, request: &BlockRequest) {
        let Some((record, mut blocks)) = self.find_blocks(version, request) else {
            return;
        };
        blocks.retain(|block| {
            (block.encode_payload()).is_some_and(|payload| {
                CachedBlock::verify(record, block.leaves(), &payload).is_err()
            })
        });
        if !blocks.is_empty() {
            tracing::warn!("{} blocks in memory are damaged", blocks.len());
            (self.host.cache)
                .remove_blocks(|block| blocks.iter().any(|damaged| damaged.id == block.id));
        }
    }
}

impl BlockStore for CacheStore {
    fn layout(&self) -> &Arc<RequestLayout> {
        &self.layout
    }

    fn is_on_disk(&self) -> bool {
        self.host.cache.has_disk()
    }

    /// The block that an anchor comes from could be evicted before the response arrives.
    fn select_anchors(&self, _: SegmentId, _: &RangeSet) -> Anchors {
        Anchors::root()
    }

    fn write_block(
        &self,
        request: &BlockRequest,
        served: &RangeSet,
        payload: &[u8],
    ) -> Result<u64, WriteError> {
        let record = self.layout.get_segment(request.segment);
        let record = record.ok_or(ProofError::LeavesOutsideSegment)?;
        if *served != request.leaves && !served.subtract(&request.leaves).is_empty() {
            return Err(ProofError::LeavesNotRequested.into());
        }
        let version = self.layout.version().into();
        (self.host.cache).insert_block(version, record, served, payload, Some(self.id))?;
        let selected = self.layout.get_selected_extent(record.id);
        Ok(served
            .iter()
            .map(|run| selected.count_bytes(get_leaf_bytes(run)))
            .sum())
    }
}
