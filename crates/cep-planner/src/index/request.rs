//! The cells of one request. Only the [`DemandIndex`](super::DemandIndex) changes them.

use std::collections::VecDeque;
use std::sync::Arc;

use cep_layout::{Selection, VersionId};
use cep_messages::share::Share;

use super::entry_indexes::EntryIndexes;
use super::region::{EntryIndex, UNLISTED};
use super::shape::Shape;
use super::unindexed::{RegionCells, UnindexedCells};
use crate::cells::{CellMask, RegionId};
use crate::layout::Layout;
use crate::region_set::RegionSet;
use crate::shared_value::SharedValue;

/// The state of one request in one region.
#[derive(Debug)]
pub struct Entry {
    pub region: RegionId,
    pub missing: CellMask,
    /// The missing cells that have an assignment.
    pub assigned: CellMask,
    pub held: CellMask,
    /// The cells of which it selects all bytes. The few others of a dense request count too.
    pub dense: CellMask,
    /// The missing cells outside the window.
    pub(super) deferred: CellMask,
    /// The cells in which a search has found relays for all bytes. Holders do not examine them again.
    pub copied: SharedValue,
    /// The entry's index in `Request::open_entries`, and in its region's lists.
    pub(super) open_index: u32,
    pub(super) waiter_index: u32,
    pub(super) relay_index: u32,
}

impl Entry {
    pub(super) fn new(region: RegionId, dense: CellMask) -> Self {
        Self {
            region,
            missing: 0,
            assigned: 0,
            held: 0,
            dense,
            deferred: 0,
            copied: SharedValue::default(),
            open_index: UNLISTED,
            waiter_index: UNLISTED,
            relay_index: UNLISTED,
        }
    }

    pub(super) fn get_cells(&self) -> RegionCells {
        RegionCells {
            missing: self.missing,
            held: self.held,
            deferred: self.deferred,
        }
    }

    pub(super) fn set_cells(&mut self, cells: RegionCells) {
        (self.missing, self.held, self.deferred) = (cells.missing, cells.held, cells.deferred);
    }

    /// Returns the missing cells that can use an assignment and have none.
    pub fn get_needed(&self) -> CellMask {
        self.missing & !self.assigned & !self.deferred
    }

    /// Returns the missing cells that can use an assignment, whether they have one or not.
    pub fn get_admitted(&self) -> CellMask {
        self.missing & !self.deferred
    }

    /// Returns the cells whose needed bytes a relay with the `dense` cells probably has: those, and
    /// the adjacent ones that this request does not fill either.
    pub fn select_covered(&self, dense: CellMask) -> CellMask {
        dense | (dense << 1 | dense >> 1) & !self.dense
    }

    /// Returns the cells that the request holds or is receiving.
    pub fn get_offered(&self) -> CellMask {
        self.held | self.assigned
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A worker that accepts no connections.
    Leaf,
    /// A worker that serves what it has received.
    Relay,
    Stage,
}

/// The properties of a window apart from its cells, which are in the entries.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    /// As in [`WindowChange`](cep_messages::dispatch::WindowChange).
    pub byte_count: u64,
    pub is_full: bool,
}

impl Window {
    pub fn is_ordered(&self) -> bool {
        self.byte_count < u64::MAX
    }
}

#[derive(Debug)]
pub struct Request {
    pub version: VersionId,
    pub selection: Arc<Selection>,
    pub role: Role,
    /// The job, whose share of the links pays for its assignments.
    pub share: Share,
    pub has_snapshot: bool,
    /// Whether it started after its version had a cache, which then replaces the holders.
    pub prefers_caches: bool,
    pub shape: Shape,
    /// Whether its process hosts union stages.
    pub can_stage: bool,
    /// Set for an ordered stream, and for the receiver of an agent.
    pub window: Option<Window>,
    pub missing_cell_count: u64,
    /// The revision of the storage at which every missing cell of `entries` had a holder, or 0.
    pub stored_revision: SharedValue,
    pub entries: Vec<Entry>,
    /// The entries that have needed cells, in any order.
    pub open_entries: Vec<EntryIndex>,
    /// The regions of those entries, and of the entries that offer cells.
    pub open_regions: RegionSet,
    pub offered_regions: RegionSet,
    pub(super) entry_indexes: EntryIndexes,
    /// The entries without missing cells, oldest first, and those that are not in use.
    pub(super) complete_entries: VecDeque<EntryIndex>,
    pub(super) free_entries: Vec<EntryIndex>,
    pub(super) unindexed: Option<UnindexedCells>,
    /// The hash of the cells of the last snapshot, while no cell has changed since.
    pub(super) snapshot_hash: Option<u64>,
}

impl Request {
    pub fn new(version: VersionId, selection: Arc<Selection>, role: Role, share: Share) -> Self {
        Self {
            version,
            selection,
            role,
            share,
            has_snapshot: false,
            prefers_caches: false,
            shape: Shape::default(),
            can_stage: false,
            window: None,
            missing_cell_count: 0,
            stored_revision: SharedValue::default(),
            entries: Vec::new(),
            open_entries: Vec::new(),
            open_regions: RegionSet::default(),
            offered_regions: RegionSet::default(),
            entry_indexes: EntryIndexes::default(),
            complete_entries: VecDeque::new(),
            free_entries: Vec::new(),
            unindexed: None,
            snapshot_hash: None,
        }
    }

    pub fn get_entry(&self, index: EntryIndex) -> &Entry {
        &self.entries[index as usize]
    }

    pub fn find_entry(&self, region: RegionId) -> Option<(EntryIndex, &Entry)> {
        let index = self.entry_indexes.get(region)?;
        Some((index, self.get_entry(index)))
    }

    pub fn has_unindexed_cells(&self) -> bool {
        self.unindexed.is_some()
    }

    /// Returns the cells of a `region` without an entry, unless indexing has passed it.
    pub(super) fn find_unindexed_cells(&self, region: RegionId) -> Option<RegionCells> {
        self.unindexed.as_ref()?.find_cells(region)
    }

    /// Finds the dense ones of those `cells` that the entry `index` neither misses nor holds yet.
    pub(super) fn add_dense_cells(&mut self, layout: &Layout, index: EntryIndex, cells: CellMask) {
        let entry = &mut self.entries[index as usize];
        let added = cells & !(entry.missing | entry.held | entry.dense);
        entry.dense |= layout.select_dense_cells(&self.selection, entry.region, added);
    }

    /// Removes the entries that miss cells again from `complete_entries`.
    pub(super) fn retain_complete_entries(&mut self) {
        (self.complete_entries).retain(|&index| self.entries[index as usize].missing == 0);
    }

    /// Returns the estimated wire bytes of the missing cells.
    pub fn get_missing_bytes(&self) -> f64 {
        self.missing_cell_count as f64 * self.shape.cell_bytes
    }
}
