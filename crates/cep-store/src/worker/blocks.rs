//! Serves the held blocks to other receivers.

use cep_layout::{SegmentRecord, VersionId};
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest};
use cep_proof::{Block, Tree};

use super::WorkerStore;
use super::block_index::Entry;
use super::view::View;
use crate::BlockSource;

impl WorkerStore {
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
        let served = block.leaves.intersect(view.get_held_leaves());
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
            // A read error that lasts fails the final check.
            let _ = self.check_entries(segment, entries);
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
            let _ = self.check_entries(segment, &entries);
        }
    }
}

#[cfg(test)]
mod tests {
    use cep_layout::RangeSet;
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

        store.check_entries(segment, &entries).unwrap();
        assert_eq!(store.take_lost_leaves(), []);
    }
}
