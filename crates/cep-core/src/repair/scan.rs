//! Finds the segments of one version that may have too few or too many copies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cep_layout::{NodeId, RangeSet};
use cep_messages::dispatch::Holdings;
use cep_messages::holdings_table::HoldingsTable;
use cep_messages::repair::{PinnedBinding, RepairCopy};
use cep_messages::replication::SegmentBatch;

use crate::catalog::{RepairCopies, SealedVersion};
use crate::status::{Announcements, combine_announcements};

/// The bounds of a batch. Within them, each node gets about [`BATCHES_PER_NODE`], so that all share
/// the work until its end, and the copies of one node lie on that many others.
const MIN_BATCH_BYTES: u64 = 4 << 20;
const MAX_BATCH_BYTES: u64 = 1 << 30;
const BATCHES_PER_NODE: u64 = 32;
/// The limit of the deficits, and of the surplus copies, that one scan returns.
const MAX_RESULT_COUNT: usize = 4096;

/// What a registered node is to the repair of one dataset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    Alive,
    /// It is alive, so it is a source, but its copies do not count.
    Draining,
    /// It is dead, and its copies count until the repair delay has passed.
    Awaited,
    Lost,
}

/// The input for one version. Its evaluation takes time in proportion to the segments.
pub struct VersionScan {
    pub sealed: SealedVersion,
    pub copy_count: u32,
    pub nodes: Arc<BTreeMap<NodeId, NodeState>>,
    pub announcements: Arc<Announcements>,
    pub repair_copies: Arc<RepairCopies>,
    /// The segments that are in progress, or wait for a retry.
    pub excluded_segments: RangeSet,
    /// The node and the number of each surplus copy that its checks have kept, until the next retry.
    pub retained_copies: BTreeSet<(NodeId, u64)>,
}

/// Segments that have a source, and of which some byte may have only `copy_count` copies.
pub struct DeficientSegments {
    pub copy_count: u32,
    pub batch: SegmentBatch,
}

#[derive(Default)]
pub struct Findings {
    pub deficits: Vec<DeficientSegments>,
    pub surplus_copies: Vec<RepairCopy>,
}

impl VersionScan {
    pub fn evaluate(&self) -> Findings {
        let live = self.select_announcements(NodeState::Alive);
        let (mut deficits, mut needed) = self.count_copies(&live);
        let surplus_copies = self.list_surplus_copies(&mut needed);
        if deficits.iter().any(|segments| !segments.is_empty()) {
            let mut sources = live.clone();
            sources.extend(self.select_announcements(NodeState::Draining));
            let lost_cells = combine_announcements(&self.sealed, &sources).find_sourceless_cells();
            let manifest = &self.sealed.manifest;
            let all_cells = RangeSet::from(0..u64::from(manifest.cell_count()));
            let served = self.find_segments(all_cells.subtract(&lost_cells));
            if self
                .nodes
                .values()
                .any(|&state| state == NodeState::Awaited)
            {
                deficits = self.count_copies(&self.add_awaited_holders(live)).0;
            }
            deficits = Vec::from_iter(deficits.iter().map(|segments| segments.intersect(&served)));
        }
        Findings {
            deficits: self.split_deficits(deficits),
            surplus_copies,
        }
    }

    fn select_announcements(&self, state: NodeState) -> Announcements {
        let mut selected = (*self.announcements).clone();
        selected.retain(|node, _| self.nodes.get(node) == Some(&state));
        selected
    }

    fn add_awaited_holders(&self, mut announcements: Announcements) -> Announcements {
        let all_segments = RangeSet::from(0..u64::from(self.sealed.manifest.segment_count()));
        let table = HoldingsTable::from(Holdings::new(self.sealed.info.id, all_segments));
        let table = Arc::new(table);
        let awaited = self.nodes.iter();
        let awaited = awaited.filter(|(_, state)| **state == NodeState::Awaited);
        announcements.extend(awaited.map(|(&node, _)| (node, table.clone())));
        announcements
    }

    /// Returns the segments with a byte that may have only as many copies as the index, for each
    /// index below the target, and the segments with a byte that has no copy beyond the target.
    fn count_copies(&self, announcements: &Announcements) -> (Vec<RangeSet>, RangeSet) {
        let mut deficits = vec![Vec::new(); self.copy_count as usize];
        let mut needed = Vec::new();
        for level in combine_announcements(&self.sealed, announcements).iter_levels() {
            let cells = u64::from(level.cells.start)..u64::from(level.cells.end);
            if let Some(runs) = deficits.get_mut(level.min_count as usize) {
                runs.push(cells.clone());
            }
            if level.max_count <= self.copy_count {
                needed.push(cells);
            }
        }
        let convert = |runs| self.find_segments(RangeSet::from_iter(runs));
        (deficits.into_iter().map(convert).collect(), convert(needed))
    }

    fn find_segments(&self, cells: RangeSet) -> RangeSet {
        let find = |cell: u64| u64::from(self.sealed.manifest.find_cell_segment(cell as u32));
        let runs = cells.iter();
        runs.map(|run| find(run.start)..find(run.end - 1) + 1)
            .collect()
    }

    fn split_deficits(&self, levels: Vec<RangeSet>) -> Vec<DeficientSegments> {
        let all_segments = (levels.iter()).fold(RangeSet::new(), |all, level| all.union(level));
        let total_bytes = self.sealed.count_bytes(&all_segments);
        let batch_bytes = (total_bytes / (BATCHES_PER_NODE * self.nodes.len().max(1) as u64))
            .clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES);
        let (mut deficits, mut excluded) = (Vec::new(), self.excluded_segments.clone());
        for (copy_count, segments) in (0..).zip(levels) {
            let selected = segments.subtract(&excluded);
            let mut ids = selected.iter().flatten().map(|id| id as u32);
            let batches = self.sealed.group_segments(&mut ids, batch_bytes);
            deficits.extend(
                batches
                    .into_iter()
                    .map(|batch| DeficientSegments { copy_count, batch }),
            );
            excluded = excluded.union(&segments);
        }
        deficits.truncate(MAX_RESULT_COUNT);
        deficits
    }

    /// Returns the repair copies on live nodes that serve none of the `needed` segments.
    fn list_surplus_copies(&self, needed: &mut RangeSet) -> Vec<RepairCopy> {
        let (version, mut surplus) = (self.sealed.info.id, Vec::new());
        let mut served_segments = BTreeMap::new();
        for (&(node, number), segments) in self.repair_copies.iter() {
            let served = served_segments.entry(node).or_insert_with(|| {
                let holdings = self.announcements.get(&node)?.get(version);
                Some(holdings.map_or_else(RangeSet::new, |holdings| {
                    (holdings.segments).subtract(&self.find_damaged_segments(&holdings))
                }))
            });
            if let Some(served) = served
                && self.nodes.get(&node) == Some(&NodeState::Alive)
                && surplus.len() < MAX_RESULT_COUNT
                && !self.retained_copies.contains(&(node, number))
                && !segments.intersects(&self.excluded_segments)
                && !segments.intersect(served).intersects(needed)
            {
                // The next scan decides about the other copies of these segments.
                segments.iter().for_each(|run| needed.insert(run));
                let segments = RangeSet::clone(segments);
                let binding = PinnedBinding { number, segments };
                surplus.push(RepairCopy {
                    version,
                    node,
                    binding,
                });
            }
        }
        surplus
    }

    fn find_damaged_segments(&self, holdings: &Holdings) -> RangeSet {
        let cell_count = self.sealed.manifest.cell_count();
        self.find_segments(holdings.damaged_cells.clip(0..cell_count.into()))
    }
}
