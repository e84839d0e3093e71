//! A segment that the node serves: its blocks, and the record of its damaged groups.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use cep_layout::{Hash, RangeSet};
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest};
use cep_proof::{Block, GROUP_LEVEL, Node, Tree, TreeSource};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::binding::BoundSegment;
use super::file_cache::FileCache;
use super::source_file::{Fingerprint, SourceReader};
use super::stored_tree::StoredTree;

/// What the latest checks of a segment have found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Health {
    /// The file's fingerprint before the last check of the whole segment, if it had one.
    pub fingerprint: Option<Fingerprint>,
    /// The groups that are not served.
    pub damaged_groups: RangeSet,
}

/// A bound segment and its current health.
pub(super) struct HeldSegment {
    pub bound: BoundSegment,
    /// The number of its binding, and that binding's tree file.
    pub binding_number: u64,
    pub trees_path: Arc<Path>,
    pub health: Mutex<Health>,
    /// Held during a check, so that many reports of one fault cause one repair.
    pub check_lock: Mutex<()>,
    tree: OnceLock<StoredTree>,
}

impl HeldSegment {
    pub(super) fn new(bound: BoundSegment, binding_number: u64, trees_path: Arc<Path>) -> Self {
        let health = Mutex::new(get_initial_health(&bound));
        Self {
            bound,
            binding_number,
            trees_path,
            health,
            check_lock: Mutex::new(()),
            tree: OnceLock::new(),
        }
    }

    /// Returns the positions of the stored hashes, which are computed on first use.
    pub(super) fn get_tree(&self) -> &StoredTree {
        self.tree.get_or_init(|| self.bound.locate_tree())
    }

    /// Returns the health, if a check has changed it since the binding.
    pub(super) fn get_changed_health(&self) -> Option<Health> {
        Some(self.health.lock().clone()).filter(|health| *health != get_initial_health(&self.bound))
    }

    /// Appends the payload of the leaves of `request` that are not in a damaged group.
    pub(super) fn read_block(
        &self,
        files: &FileCache,
        request: &BlockRequest,
        payload: &mut Vec<u8>,
    ) -> io::Result<BlockOutcome> {
        let outcome = self.select_intact_leaves(&request.leaves);
        let served = outcome.get_served(request);
        if served.is_empty() {
            return Ok(outcome);
        }
        let tree = Tree::new(&self.bound.extent);
        let Ok(block) = Block::new(tree, &request.leaves, &request.anchors, served) else {
            return Ok(BlockOutcome::absent(Absence::NotHeld));
        };
        let data_file = files.open(&self.bound.source.path)?;
        let tree = self.get_tree();
        let has_levels = !tree.get_levels().is_empty();
        let trees_file = has_levels
            .then(|| files.open(&self.trees_path))
            .transpose()?;
        let reader = SourceReader::new(&data_file, &self.bound.source);
        block.encode(
            &mut SegmentSource {
                reader,
                tree,
                trees_file,
            },
            payload,
        )?;
        Ok(outcome)
    }

    fn select_intact_leaves(&self, leaves: &RangeSet) -> BlockOutcome {
        let bounds = leaves.bounds().unwrap_or_default();
        let groups = bounds.start >> GROUP_LEVEL..(bounds.end >> GROUP_LEVEL) + 1;
        let health = self.health.lock();
        let damaged = health.damaged_groups.iter_within(groups);
        let damaged: RangeSet = damaged
            .map(|run| run.start << GROUP_LEVEL..run.end << GROUP_LEVEL)
            .collect();
        if damaged.is_empty() || damaged.intersect(leaves).is_empty() {
            return BlockOutcome::Complete;
        }
        BlockOutcome::Partial {
            served: leaves.subtract(&damaged),
            reason: Absence::Damaged,
        }
    }
}

fn get_initial_health(bound: &BoundSegment) -> Health {
    let fingerprint = bound.is_verified.then_some(bound.source.fingerprint);
    Health {
        fingerprint,
        damaged_groups: RangeSet::new(),
    }
}

/// The open files of a segment, as the proof encoder reads them.
struct SegmentSource<'a> {
    reader: SourceReader<'a>,
    tree: &'a StoredTree,
    trees_file: Option<Arc<File>>,
}

impl TreeSource for SegmentSource<'_> {
    type Error = io::Error;

    fn get_stored_hash(&mut self, node: Node) -> io::Result<Option<Hash>> {
        let file = self
            .trees_file
            .as_ref()
            .filter(|_| self.tree.get_levels().contains(&node.level));
        file.map(|file| self.tree.read_hash(file, node)).transpose()
    }

    fn read_bytes(&mut self, offsets: &RangeSet, output: &mut Vec<u8>) -> io::Result<()> {
        self.reader.read_bytes(offsets, output)
    }
}
