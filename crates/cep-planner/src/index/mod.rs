//! The demand index: which request misses, is receiving or holds which cells.
//!
//! A request has one [`Entry`] of three masks per region that it touches. A [`Region`] has
//! counters per cell, and lists of the entries that need or offer some of its cells. Nothing is
//! stored per pair of request and cell, and demand never splits the holders' segments.

mod coverage;
mod entry_indexes;
mod indexing;
mod shape;

use std::cell::Cell;

use coverage::Origins;
pub use coverage::{Coverages, MIN_COVERAGE};
pub use entry_indexes::EntryIndexes;
pub use shape::Shape;

use crate::cells::{CellCounts, CellMask, RegionId};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;
use crate::storage::RegionStorage;

/// The index of an entry in its request.
pub type EntryIndex = u32;

/// The list index of an entry that is not in the list.
const UNLISTED: u32 = u32::MAX;

/// The state of one request in one region.
#[derive(Clone, Debug)]
pub struct Entry {
    pub region: RegionId,
    pub missing: CellMask,
    /// The missing cells that have an assignment.
    pub assigned: CellMask,
    pub held: CellMask,
    /// The missing cells that a sparse origin with sufficient coverage has been assigned, among the
    /// region's first `checked_origin_count` origins. Searches update both.
    copied: Cell<CellMask>,
    checked_origin_count: Cell<u32>,
    /// The entry's index in `Request::open_entries`, and in its region's lists.
    open_index: u32,
    waiter_index: u32,
    relay_index: u32,
}

impl Entry {
    fn new(region: RegionId) -> Self {
        Self {
            region,
            missing: 0,
            assigned: 0,
            held: 0,
            copied: Cell::new(0),
            checked_origin_count: Cell::new(0),
            open_index: UNLISTED,
            waiter_index: UNLISTED,
            relay_index: UNLISTED,
        }
    }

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

/// An entry with needed cells. The copy of its mask saves a cache miss in every search.
#[derive(Clone, Copy, Debug)]
pub struct Waiter {
    pub entry: EntryRef,
    pub needed: CellMask,
}

/// An entry with offered cells, and copies of its masks.
#[derive(Clone, Copy, Debug)]
pub struct Relay {
    pub entry: EntryRef,
    pub is_dense: bool,
    pub offered: CellMask,
    pub held: CellMask,
}

/// The demand for one region, and its relays.
#[derive(Debug, Default)]
pub struct Region {
    /// The number of requests that need each cell, and of those that need all of its bytes.
    pub waiting: CellCounts,
    pub dense_waiting: CellCounts,
    /// The number of relays that offer each cell, and of those that select all of its bytes.
    pub copies: CellCounts,
    pub dense_copies: CellCounts,
    /// The number of times that a holder has been assigned each cell.
    pub holder_copies: CellCounts,
    /// The number of stages that have been started for each cell.
    pub staged_copies: CellCounts,
    /// The entries of workers, and of stages, with needed cells.
    pub waiters: Vec<Waiter>,
    pub stage_waiters: Vec<Waiter>,
    /// The entries of workers, and of stages, with offered cells.
    pub relays: Vec<Relay>,
    pub stages: Vec<Relay>,
    pub origins: Origins,
    /// The highest density of a sparse request in this region.
    pub max_density: f32,
    pub storage: RegionStorage,
}

impl Region {
    /// Returns about the number of workers that need or offer some cell.
    pub fn count_requests(&self) -> usize {
        self.waiters.len().max(self.relays.len()).max(1)
    }

    fn get_waiter_list(&mut self, is_stage: bool) -> &mut Vec<Waiter> {
        if is_stage {
            &mut self.stage_waiters
        } else {
            &mut self.waiters
        }
    }

    fn get_relay_list(&mut self, is_stage: bool) -> &mut Vec<Relay> {
        if is_stage {
            &mut self.stages
        } else {
            &mut self.relays
        }
    }
}

/// Inserts, replaces or removes the item of `list` at `index`, and updates `index`. Returns the item
/// that a removal has moved to the old index.
fn update_list<T: Copy>(list: &mut Vec<T>, index: &mut u32, item: Option<T>) -> Option<(T, u32)> {
    match (item, *index) {
        (None, UNLISTED) => {}
        (Some(item), UNLISTED) => {
            *index = list.len() as u32;
            list.push(item);
        }
        (Some(item), _) => list[*index as usize] = item,
        (None, _) => {
            let old_index = std::mem::replace(index, UNLISTED);
            list.swap_remove(old_index as usize);
            return Some((*list.get(old_index as usize)?, old_index));
        }
    }
    None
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
            region.dense_waiting.replace(old_needed, needed);
            region.dense_copies.replace(old_offered, offered);
        } else {
            region.max_density = region.max_density.max(shape.density);
        }

        let waiter = (needed != 0).then_some(Waiter {
            entry: target,
            needed,
        });
        let relay = (offered != 0).then_some(Relay {
            entry: target,
            is_dense: shape.is_dense(),
            offered,
            held: entry.held,
        });
        let moved_waiter = update_list(
            region.get_waiter_list(is_stage),
            &mut entry.waiter_index,
            waiter,
        );
        let moved_relay = update_list(
            region.get_relay_list(is_stage),
            &mut entry.relay_index,
            relay,
        );
        let open = waiter.map(|_| target.index);
        if let Some((moved, index)) =
            update_list(&mut request.open_entries, &mut entry.open_index, open)
        {
            request.entries[moved as usize].open_index = index;
        }
        if let Some((moved, index)) = moved_waiter {
            self.get_entry_mut(moved.entry).waiter_index = index;
        }
        if let Some((moved, index)) = moved_relay {
            self.get_entry_mut(moved.entry).relay_index = index;
        }
    }

    fn get_entry_mut(&mut self, entry: EntryRef) -> &mut Entry {
        &mut self.requests[entry.request].entries[entry.index as usize]
    }

    /// Returns what `key` offers in `region`, if it relays the version of `receiver`.
    pub(crate) fn find_relay(
        &self,
        receiver: &Request,
        key: PeerKey,
        region: RegionId,
    ) -> Option<Relay> {
        let request = self.requests.get(key)?;
        let index = request.entry_indexes.get(region)?;
        let entry = &request.entries[index as usize];
        (request.is_relay && request.version == receiver.version).then_some(Relay {
            entry: EntryRef::new(key, index),
            is_dense: request.get_shape().is_dense(),
            offered: entry.get_offered(),
            held: entry.held,
        })
    }
}
