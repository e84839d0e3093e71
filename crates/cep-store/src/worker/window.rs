//! The store of an ordered stream, which has only a window of the requested bytes in memory.
//!
//! The worker decides which bytes are in the window. The block index keeps counting discarded
//! leaves as held; only its entries say what can be read.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use cep_layout::{GROUP_BYTES, LEAF_BYTES, RangeSet, RequestId, RequestLayout, SegmentId};
use cep_messages::pull::{Absence, BlockRequest};

use super::WorkerStore;
use super::journal::Journal;
use super::payload::Payload;
use super::window_payload::WindowPayload;

/// The distance in leaves before a block within which a held leaf may serve as its anchor. Such a
/// leaf is not discarded while the block is missing.
const ANCHOR_LEAF_COUNT: u64 = GROUP_BYTES / LEAF_BYTES;

impl WorkerStore {
    /// Returns a store for a stream. Its owner bounds it with [`Self::discard_before`].
    pub fn for_stream(layout: Arc<RequestLayout>) -> Self {
        let payload = Payload::Window(WindowPayload::default());
        Self {
            request_id: RequestId(rand::random()),
            ..Self::new(layout, payload, Journal::in_memory())
        }
    }

    /// Returns the packed bytes of a stream at `offsets`, which must be held and not discarded.
    pub fn read_window(&self, offsets: Range<u64>) -> io::Result<Vec<u8>> {
        let window = self.get_window().ok_or(io::ErrorKind::Unsupported)?;
        let mut bytes = Vec::with_capacity((offsets.end - offsets.start) as usize);
        window.visit_pieces(offsets, |piece| bytes.extend_from_slice(piece))?;
        Ok(bytes)
    }

    /// Frees the blocks of a stream that lie wholly before `packed_offset`.
    pub fn discard_before(&self, packed_offset: u64) {
        let (Some(window), Some((file, offset))) = (
            self.get_window(),
            self.layout.locate_packed_offset(packed_offset),
        ) else {
            return;
        };
        let first_leaf = (offset / LEAF_BYTES).saturating_sub(ANCHOR_LEAF_COUNT);
        // The hashes of a block are computed from its bytes, so a block stays as a whole.
        let mut retained = (file, offset);
        let discarded = self.index.lock().remove_entries(|segment, leaves| {
            let segment_file = self
                .layout
                .get_segment(segment)
                .map_or(file, |record| record.file);
            let is_discarded = (segment_file, leaves.end) <= (file, first_leaf);
            if !is_discarded {
                retained = retained.min((segment_file, leaves.start * LEAF_BYTES));
            }
            is_discarded
        });
        for entry in discarded {
            self.journal.discard(entry.location);
        }
        window.discard_before(self.layout.get_packed_offset(retained.0, retained.1));
    }

    /// Removes from the `neighbors` of `leaves` those that a stream may discard before they arrive.
    pub(super) fn retain_stable_neighbors(&self, leaves: &RangeSet, neighbors: &mut RangeSet) {
        if let (Some(_), Some(bounds)) = (self.get_window(), leaves.bounds()) {
            neighbors.remove(0..bounds.start.saturating_sub(ANCHOR_LEAF_COUNT));
        }
    }

    /// Returns why only the leaves `served` of `block` can be relayed. The leader takes
    /// [`Absence::NotHeld`] to mean that all selected leaves were served.
    pub(super) fn explain_absence(&self, block: &BlockRequest, served: &RangeSet) -> Absence {
        let is_selected = |segment: SegmentId, run: Range<u64>| {
            let next = self.layout.find_selected_leaf(segment, run.start);
            next.is_some_and(|leaf| leaf < run.end)
        };
        let lacks_selected = || {
            block
                .leaves
                .subtract(served)
                .iter()
                .any(|run| is_selected(block.segment, run))
        };
        if self.get_window().is_some() && lacks_selected() {
            Absence::Unready
        } else {
            Absence::NotHeld
        }
    }

    fn get_window(&self) -> Option<&WindowPayload> {
        match &self.payload {
            Payload::Window(window) => Some(window),
            _ => None,
        }
    }
}
