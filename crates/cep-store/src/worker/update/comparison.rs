//! Finds the bytes of a changed segment that the earlier file of the same name already has.
//!
//! Trees are aligned to file offsets, and the proof of a leaf has the hash of each sibling on its path.
//! So the first and the last leaf of a region, its *probes*, yield verified hashes for all the rest of
//! it. A subtree whose hash equals that of the earlier bytes is copied, and any other is a region of the
//! next round. One round resolves an append with a new header. A region without any equal subtree is
//! fetched whole, which bounds the probes of a file that has nothing in common with its predecessor.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use cep_layout::{Hash, RangeSet, SegmentRecord};
use cep_proof::{Anchors, Block, Node, Tree, TreeSource, compute_hashes};
use parking_lot::Mutex;

use crate::holder::progress::run_steps_in_parallel;
use crate::worker::error::StoreError;
use crate::worker::reuse_queue::{Comparison, Round};
use crate::worker::view::View;
use crate::worker::{EarlierOutput, WorkerStore};

/// A subtree that differs is fetched whole up to this level: 4 KiB.
const MAX_UNPROBED_LEVEL: u8 = 4;

/// The level of the nodes that are copied as one block: 1 MiB.
pub(super) const BLOCK_LEVEL: u8 = 12;

/// The limits of one step. Syncs, progress and an interruption wait for its end.
const STEP_BLOCK_COUNT: usize = 128;
const STEP_DURATION: Duration = Duration::from_millis(100);

/// Calls `operation` for as many of the first `blocks` as fit into one step, and for at least one.
pub(super) fn run_step<T: Sync>(
    blocks: impl Iterator<Item = T>,
    operation: impl Fn(&T) -> Result<(), StoreError> + Sync,
) -> Result<(), StoreError> {
    let (deadline, has_started) = (Instant::now() + STEP_DURATION, AtomicBool::new(false));
    run_steps_in_parallel(
        &Vec::from_iter(blocks.take(STEP_BLOCK_COUNT)),
        |block| match has_started.swap(true, Ordering::Relaxed) && Instant::now() >= deadline {
            true => Ok(()),
            false => operation(block),
        },
    )
}

impl Comparison {
    /// Returns `None` unless the earlier output has all of the file `name`.
    pub fn new(earlier: &EarlierOutput, name: &str) -> Option<Self> {
        let file = earlier.find_file(name)?;
        let pack = earlier.store.layout.create_packer(file.id);
        (pack(file.length) - pack(0) == file.length).then(|| Self {
            file: file.clone(),
            regions: None,
            round: None,
            probes: RangeSet::new(),
            equal_spans: RangeSet::new(),
            verified_hashes: HashMap::new(),
            earlier_hashes: HashMap::new(),
        })
    }

    pub fn is_waiting(&self, held_spans: &RangeSet) -> bool {
        self.equal_spans.is_empty() && !self.probes.subtract(held_spans).is_empty()
    }

    /// Copies some equal subtrees, or else continues a round. Returns those of the `pending` spans that
    /// `store` now holds, and those that it has to fetch.
    pub fn run_step(
        &mut self,
        store: &WorkerStore,
        earlier: &WorkerStore,
        segment: &SegmentRecord,
        pending: &RangeSet,
    ) -> Result<(RangeSet, RangeSet), StoreError> {
        if self.equal_spans.is_empty() {
            return Ok((
                RangeSet::new(),
                self.run_round(store, earlier, segment, pending)?,
            ));
        }
        let (intact, damaged) =
            store.copy_blocks(segment.id, &self.equal_spans, |leaves, payload| {
                let block =
                    Block::new(Tree::new(&segment.extent), leaves, &Anchors::root(), leaves);
                let mut source = self.open_source(earlier, true);
                match block.is_ok_and(|block| block.encode(&mut source, payload).is_ok()) {
                    true => leaves.clone(),
                    false => RangeSet::new(),
                }
            })?;
        self.equal_spans = self.equal_spans.subtract(&intact.union(&damaged));
        Ok((intact, damaged))
    }

    /// Starts to compare the subtrees beside the held leaves of each region.
    fn start_round(
        &mut self,
        store: &WorkerStore,
        segment: &SegmentRecord,
        pending: &RangeSet,
    ) -> Round {
        let (tree, spans) = (Tree::new(&segment.extent), store.get_spans(segment.id));
        let held_spans = store.index.lock().get_held_spans(segment.id).clone();
        let mut round = Round::default();
        let regions = self.regions.take().unwrap_or_else(|| {
            round.similar_regions.insert(tree.get_root());
            vec![tree.get_root()]
        });
        for region in regions {
            let held = spans.expand(&held_spans, region.get_leaves());
            let mut subtrees = match held.is_empty() {
                true => vec![region],
                false => tree.list_siblings(&held),
            };
            subtrees.retain(|node| {
                node.level <= region.level
                    && region.get_leaves().contains(&node.get_leaves().start)
                    && !spans.expand(pending, node.get_leaves()).is_empty()
            });
            (round.subtrees).extend(subtrees.into_iter().map(|node| (node, region)));
        }
        round
    }

    /// Runs one step of a round. The last returns the spans to fetch: the next probes, and all that is
    /// neither equal nor in a next region.
    fn run_round(
        &mut self,
        store: &WorkerStore,
        earlier: &WorkerStore,
        segment: &SegmentRecord,
        pending: &RangeSet,
    ) -> Result<RangeSet, StoreError> {
        let round = self.round.take();
        let mut round = round.unwrap_or_else(|| self.start_round(store, segment, pending));
        let deadline = Instant::now() + STEP_DURATION;
        while let Some(&(node, region)) = round.subtrees.last() {
            match self.compare_subtree(store, earlier, segment, node)? {
                None => {}
                Some(true) => {
                    round.subtrees.pop();
                    round.equal_subtrees.push(node);
                    round.similar_regions.insert(region);
                }
                Some(false) => round.different_subtrees.extend(round.subtrees.pop()),
            }
            if Instant::now() >= deadline {
                self.round = Some(round);
                return Ok(RangeSet::new());
            }
        }
        let spans = store.get_spans(segment.id);
        let select_pending = |node: Node| spans.expand(pending, node.get_leaves());
        let equal = round.equal_subtrees.iter();
        let equal = Vec::from_iter(equal.map(|&node| spans.widen(&select_pending(node))));
        let is_probed = |(node, region): &&(Node, Node)| {
            node.level > MAX_UNPROBED_LEVEL && round.similar_regions.contains(region)
        };
        let next_regions = round.different_subtrees.iter().filter(is_probed);
        let next_regions = Vec::from_iter(next_regions.map(|&(node, _)| node));
        let mut deferred = Vec::new();
        let mut probes = Vec::new();
        for &region in &next_regions {
            let leaves = select_pending(region);
            let bounds = leaves.bounds().unwrap_or_default();
            probes.extend([bounds.start..bounds.start + 1, bounds.end - 1..bounds.end]);
            deferred.push(spans.widen(&leaves));
        }
        (self.regions, self.probes) = (Some(next_regions), probes.into_iter().collect());
        self.equal_spans = equal.iter().flatten().collect();
        let deferred: RangeSet = deferred.iter().flatten().collect();
        let rest = pending.subtract(&self.equal_spans).subtract(&deferred);
        Ok(rest.union(&spans.widen(&self.probes)))
    }

    /// Returns whether the earlier file has the bytes of `node`, which is the root or a sibling of the
    /// held leaves. If so, it keeps the hashes that prove `node`. Returns `None` if that takes a further call.
    fn compare_subtree(
        &mut self,
        store: &WorkerStore,
        earlier: &WorkerStore,
        segment: &SegmentRecord,
        node: Node,
    ) -> Result<Option<bool>, StoreError> {
        let tree = Tree::new(&segment.extent);
        let last_offset = segment.extent.find_previous(node.get_bytes().end);
        if last_offset.is_none_or(|offset| offset >= self.file.length) {
            return Ok(Some(false));
        }
        match self.hash_blocks(store, earlier, segment, node)? {
            Some(true) => {}
            result => return Ok(result),
        }
        let leaves = RangeSet::from(node.get_leaves());
        let neighbors = store.get_neighbors(segment.id, &leaves);
        let entries = store.index.lock().find_entries(segment.id, &neighbors);
        let mut view = View::load(store, segment, &entries);
        let expected = match node == tree.get_root() {
            true => Ok(vec![segment.root]),
            false => compute_hashes(&tree, &[node], &mut view),
        };
        let actual = compute_hashes(&tree, &[node], &mut self.open_source(earlier, false));
        // After a read error, the bytes are fetched.
        if !actual.is_ok_and(|actual| expected.is_ok_and(|expected| expected == actual)) {
            return Ok(Some(false));
        }
        let siblings = tree.list_siblings(&leaves);
        let hashes = compute_hashes(&tree, &siblings, &mut view).unwrap_or_default();
        self.verified_hashes
            .extend(siblings.into_iter().zip(hashes));
        Ok(Some(true))
    }

    /// Adds some nodes under `node` to `earlier_hashes`, so that later rounds read their bytes no more.
    /// Returns whether all were readable, or `None` if some are left.
    fn hash_blocks(
        &mut self,
        store: &WorkerStore,
        earlier: &WorkerStore,
        segment: &SegmentRecord,
        node: Node,
    ) -> Result<Option<bool>, StoreError> {
        let tree = Tree::new(&segment.extent);
        for level in BLOCK_LEVEL..=node.level {
            let shift = node.level - level;
            let indexes = node.index << shift..(node.index + 1) << shift;
            let mut nodes = Vec::from_iter(indexes.map(|index| Node { level, index }));
            nodes.retain(|node| tree.contains(*node) && !self.earlier_hashes.contains_key(node));
            let results = Mutex::new(Vec::new());
            run_step(nodes.iter().copied(), |&node| {
                let hash = self.find_recorded_hash(earlier, segment, node).or_else(|| {
                    let source = &mut self.open_source(earlier, false);
                    compute_hashes(&tree, &[node], source).ok()?.pop()
                });
                results.lock().push(hash.map(|hash| (node, hash)));
                store.check_active()
            })?;
            let results = results.into_inner();
            self.earlier_hashes
                .extend(results.iter().flatten().copied());
            if results.contains(&None) {
                return Ok(Some(false));
            } else if results.len() < nodes.len() {
                return Ok(None);
            }
        }
        Ok(Some(true))
    }

    /// Returns the hash of the block `node` from the earlier journal, if one earlier segment has the same
    /// offsets in it. That reads no payload, so a rerun soon is where the comparison was interrupted.
    fn find_recorded_hash(
        &self,
        earlier: &WorkerStore,
        segment: &SegmentRecord,
        node: Node,
    ) -> Option<Hash> {
        if node.level != BLOCK_LEVEL {
            return None;
        }
        let extent = segment.extent.clip(node.get_bytes());
        let candidates = earlier.get_file_segments(self.file.id);
        let start = extent.bounds().start;
        let index = candidates.partition_point(|it| it.extent.bounds().start <= start);
        let same = candidates.get(index.checked_sub(1)?)?;
        let tree = Tree::new(&same.extent);
        if same.extent.clip(node.get_bytes()) != extent || node.level > tree.get_root().level {
            return None;
        }
        let entries = (earlier.index.lock()).find_entries(same.id, &node.get_leaves().into());
        let mut view = View::load(earlier, same, &entries);
        compute_hashes(&tree, &[node], &mut view).ok()?.pop()
    }

    fn open_source<'a>(&'a self, earlier: &'a WorkerStore, is_for_proof: bool) -> EarlierFile<'a> {
        EarlierFile {
            comparison: self,
            earlier,
            is_for_proof,
        }
    }
}

/// The bytes of the earlier file, as a source for the new tree.
struct EarlierFile<'a> {
    comparison: &'a Comparison,
    earlier: &'a WorkerStore,
    /// Whether the verified hashes take precedence over those of the earlier bytes.
    is_for_proof: bool,
}

impl TreeSource for EarlierFile<'_> {
    type Error = io::Error;

    fn get_stored_hash(&mut self, node: Node) -> io::Result<Option<Hash>> {
        let verified = self.comparison.verified_hashes.get(&node);
        let hash = verified.filter(|_| self.is_for_proof);
        Ok(hash.or(self.comparison.earlier_hashes.get(&node)).copied())
    }

    fn read_bytes(&mut self, offsets: &RangeSet, output: &mut Vec<u8>) -> io::Result<()> {
        let file = &self.comparison.file;
        let Some(bounds) = offsets.bounds() else {
            return Ok(());
        };
        if bounds.end > file.length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        // One read serves all runs, which lie within one block.
        let (start, mut end) = (output.len(), output.len());
        output.resize(start + (bounds.end - bounds.start) as usize, 0);
        let packed_offset = self.earlier.layout.get_packed_offset(file.id, bounds.start);
        (self.earlier.payload).read(file.id, packed_offset, &mut output[start..])?;
        for run in offsets {
            let [from, to] =
                [run.start, run.end].map(|offset| start + (offset - bounds.start) as usize);
            output.copy_within(from..to, end);
            end += to - from;
        }
        output.truncate(end);
        Ok(())
    }
}
