//! The demand index: which request misses, is receiving or holds which cells.
//!
//! A request has one [`Entry`] of three masks per region that it touches. A [`Region`] has
//! counters per cell, and lists of the entries that need or offer some of its cells. Nothing is
//! stored per pair of request and cell, and demand never splits the holders' segments.

mod coverage;
mod indexing;
mod shape;

pub use coverage::MIN_COVERAGE;
pub use shape::Shape;

use crate::cells::{CellCounts, CellMask, RegionId};
use crate::peer::PeerKey;
use crate::planner::Planner;

/// The index of an entry in its request.
pub type EntryIndex = u32;

/// The limit of [`Region::origins`].
const MAX_ORIGIN_COUNT: usize = 32;

/// The state of one request in one region.
#[derive(Clone, Debug, Default)]
pub struct Entry {
    pub region: RegionId,
    pub missing: CellMask,
    /// The missing cells that have an assignment.
    pub assigned: CellMask,
    pub held: CellMask,
    /// The estimated time at which all assigned cells are held.
    pub ready_at: f64,
    /// Whether an assignment has ended without completing a cell that then had no other source.
    /// Such an entry takes no cut-through, so that two receivers cannot keep waiting for each other.
    pub is_retried: bool,
    /// The entry's index in `Request::open_entries`, and in its region's lists.
    open_index: u32,
    waiter_index: u32,
    relay_index: u32,
}

impl Entry {
    /// Returns the missing cells without an assignment.
    pub fn get_needed(&self) -> CellMask {
        self.missing & !self.assigned
    }

    /// Returns the cells that the request holds or is receiving.
    pub fn get_offered(&self) -> CellMask {
        self.held | self.assigned
    }
}

/// Refers to an entry of some request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryRef {
    pub request: PeerKey,
    pub index: EntryIndex,
}

impl EntryRef {
    pub fn new(request: PeerKey, index: EntryIndex) -> Self {
        Self { request, index }
    }
}

/// The demand for one region, and its relays.
#[derive(Debug, Default)]
pub struct Region {
    /// The number of requests that need each cell.
    pub waiting: CellCounts,
    /// The number of relays that offer each cell, and of those that select all of its bytes.
    pub copies: CellCounts,
    pub dense_copies: CellCounts,
    /// The number of times that a holder has been assigned each cell.
    pub holder_copies: CellCounts,
    /// The number of stages that have been started for each cell.
    pub staged_copies: CellCounts,
    /// The entries of workers, and of stages, with needed cells.
    pub waiters: Vec<EntryRef>,
    pub stage_waiters: Vec<EntryRef>,
    /// The entries of workers, and of stages, with offered cells.
    pub relays: Vec<EntryRef>,
    pub stages: Vec<EntryRef>,
    /// Some sparse relays that have taken cells from a holder. Together they approximate which
    /// bytes of a cell without a dense copy have left the holders.
    pub origins: Vec<EntryRef>,
    /// The highest density of a request in this region.
    pub max_density: f32,
}

impl Region {
    /// Returns about the number of workers that need or offer some cell.
    pub fn count_requests(&self) -> usize {
        self.waiters.len().max(self.relays.len()).max(1)
    }

    fn get_waiter_list(&mut self, is_stage: bool) -> &mut Vec<EntryRef> {
        match is_stage {
            true => &mut self.stage_waiters,
            false => &mut self.waiters,
        }
    }

    fn get_relay_list(&mut self, is_stage: bool) -> &mut Vec<EntryRef> {
        match is_stage {
            true => &mut self.stages,
            false => &mut self.relays,
        }
    }

    pub fn add_origin(&mut self, origin: EntryRef) {
        if self.origins.len() < MAX_ORIGIN_COUNT && !self.origins.contains(&origin) {
            self.origins.push(origin);
        }
    }
}

/// Removes the item at `index` in constant time, and returns the item that now has that index.
fn swap_remove<T: Copy>(list: &mut Vec<T>, index: u32) -> Option<T> {
    list.swap_remove(index as usize);
    list.get(index as usize).copied()
}

/// Appends `item` and returns its index.
fn push<T>(list: &mut Vec<T>, item: T) -> u32 {
    list.push(item);
    list.len() as u32 - 1
}

impl Planner {
    pub(crate) fn get_entry(&self, entry: EntryRef) -> &Entry {
        &self.requests[entry.request].entries[entry.index as usize]
    }

    /// Applies `update` to an entry, and keeps its region's counters and lists consistent.
    pub(crate) fn update_entry(&mut self, target: EntryRef, update: impl FnOnce(&mut Entry)) {
        let request = &mut self.requests[target.request];
        let (is_stage, shape) = (request.is_stage, request.get_shape());
        let relay_mask = if request.is_relay { CellMask::MAX } else { 0 };
        let entry = &mut request.entries[target.index as usize];
        let (old_needed, old_offered) = (entry.get_needed(), entry.get_offered() & relay_mask);
        update(entry);
        entry.assigned &= entry.missing;
        let (needed, offered) = (entry.get_needed(), entry.get_offered() & relay_mask);

        let region = self.versions[&request.version].get_region_mut(entry.region);
        region.waiting.replace(old_needed, needed);
        region.copies.replace(old_offered, offered);
        if shape.is_dense() {
            region.dense_copies.replace(old_offered, offered);
        }

        let (open_index, waiter_index) = (entry.open_index, entry.waiter_index);
        let relay_index = entry.relay_index;
        if old_needed == 0 && needed != 0 {
            region.max_density = region.max_density.max(shape.density);
            entry.open_index = push(&mut request.open_entries, target.index);
            entry.waiter_index = push(region.get_waiter_list(is_stage), target);
        }
        if old_offered == 0 && offered != 0 {
            entry.relay_index = push(region.get_relay_list(is_stage), target);
        }
        if old_needed != 0 && needed == 0 {
            if let Some(moved) = swap_remove(&mut request.open_entries, open_index) {
                request.entries[moved as usize].open_index = open_index;
            }
            if let Some(moved) = swap_remove(region.get_waiter_list(is_stage), waiter_index) {
                self.requests[moved.request].entries[moved.index as usize].waiter_index =
                    waiter_index;
            }
        }
        if old_offered != 0 && offered == 0 {
            region.origins.retain(|&origin| origin != target);
            if let Some(moved) = swap_remove(region.get_relay_list(is_stage), relay_index) {
                self.requests[moved.request].entries[moved.index as usize].relay_index =
                    relay_index;
            }
        }
    }
}
