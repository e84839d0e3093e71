//! The demand index: which request misses, is receiving or holds which cells.
//!
//! A request has one [`Entry`] of masks per region that it touches. A [`Region`] has counters per
//! cell, and lists of the entries that need or offer some of its cells. Nothing is stored per pair
//! of request and cell, and demand never splits the holders' segments.

mod entry_indexes;
mod prefetch;
mod region;
mod request;
mod shape;
#[cfg(test)]
mod tests;
mod unindexed;
mod window;

use std::hash::BuildHasher;
use std::ops::Index;

use cep_layout::{CellId, VersionId};
use cep_messages::dispatch::Snapshot;
use cep_messages::share::Share;
use entry_indexes::EntryIndexes;
pub use region::{EntryIndex, Member, Region};
use request::Window;
pub use request::{Entry, Request, Role};
use rustc_hash::{FxBuildHasher, FxHashMap};
use shape::Shape;
use slotmap::SecondaryMap;
use unindexed::{RegionCells, UnindexedCells};

use crate::cells::{self, CellMask, RegionId};
use crate::layout::Layout;
use crate::peers::PeerKey;

/// The number of entries that one step creates at most, and at least.
const STEP_ENTRY_COUNTS: [usize; 2] = [1024, 32];
/// The limit of a request's first step while many others wait, so that all can be searched soon.
const FIRST_STEP_ENTRY_COUNT: usize = 128;
/// The number of entries with needed cells that all requests share, and the bounds of one request's
/// share. Its further regions are indexed as it progresses.
const TOTAL_OPEN_ENTRY_COUNT: usize = 1_200_000;
const OPEN_ENTRY_COUNTS: [usize; 2] = [192, 4096];
/// The multiple of that share from which a request's oldest complete entries are reused. It is then
/// no longer a relay of their cells.
const MAX_ENTRY_FACTOR: usize = 4;

/// The number of entries that are [prefetched](DemandIndex::prefetch) together in a pass over a request.
const PREFETCH_COUNT: usize = 32;

/// The regions of a version. One that no request has touched is `None`.
pub type Regions = [Option<Box<Region>>];

#[derive(Debug, Default)]
pub struct DemandIndex {
    versions: FxHashMap<VersionId, Box<Regions>>,
    requests: SecondaryMap<PeerKey, Request>,
}

impl Index<PeerKey> for DemandIndex {
    type Output = Request;

    fn index(&self, key: PeerKey) -> &Request {
        &self.requests[key]
    }
}

impl DemandIndex {
    /// Adds a version, or the regions by which it has grown.
    pub fn add_version(&mut self, id: VersionId, layout: &Layout) {
        let mut regions = self.versions.remove(&id).map_or_else(Vec::new, Vec::from);
        regions.resize_with(layout.count_regions(), || None);
        self.versions.insert(id, regions.into());
    }

    /// Removes a version that has no requests.
    pub fn remove_version(&mut self, id: VersionId) {
        self.versions.remove(&id);
    }

    pub fn add_request(&mut self, key: PeerKey, request: Request) {
        self.requests.insert(key, request);
    }

    pub fn set_share(&mut self, key: PeerKey, share: Share) {
        self.requests[key].share = share;
    }

    pub fn remove_request(&mut self, key: PeerKey) {
        for index in 0..self.requests[key].entries.len() as EntryIndex {
            if (index as usize).is_multiple_of(PREFETCH_COUNT) {
                let entries = self.requests[key].entries[index as usize..].iter();
                self.prefetch(key, entries.take(PREFETCH_COUNT).map(|entry| entry.region));
            }
            self.update_entry(key, index, |entry| entry.set_cells(RegionCells::default()));
        }
        self.requests.remove(key);
    }

    pub fn get(&self, key: PeerKey) -> Option<&Request> {
        self.requests.get(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (PeerKey, &Request)> {
        self.requests.iter()
    }

    pub fn set_can_stage(&mut self, key: PeerKey, can_stage: bool) {
        let request = &mut self.requests[key];
        request.can_stage = can_stage && request.role == Role::Relay;
    }

    pub fn is_stage(&self, key: PeerKey) -> bool {
        (self.get(key)).is_some_and(|request| request.role == Role::Stage)
    }

    pub fn get_regions(&self, version: VersionId) -> &Regions {
        &self.versions[&version]
    }

    pub fn find_region(&self, version: VersionId, region: RegionId) -> Option<&Region> {
        self.versions.get(&version)?[region as usize].as_deref()
    }

    /// Replaces the cells of a request that has no assigned ones, and returns whether
    /// [`Self::run_step`] must create entries for them.
    pub fn set_cells(&mut self, key: PeerKey, layout: &Layout, snapshot: &Snapshot) -> bool {
        let (open_limit, request) = (self.get_open_entry_limit(), &mut self.requests[key]);
        let window = snapshot.window.as_ref();
        request.window = window.map(|window| Window {
            byte_count: window.byte_count,
            is_full: window.open_cells.is_empty(),
        });
        let window_cells = window.map(|window| (&window.open_cells, &window.expired_cells));
        let hash =
            FxBuildHasher.hash_one((&snapshot.missing_cells, &snapshot.held_cells, window_cells));
        if request.snapshot_hash.replace(hash) == Some(hash) {
            return false;
        }
        let cells = UnindexedCells::new(layout, snapshot);
        let missing = cells.get_missing();
        request.missing_cell_count = missing.count();
        if std::mem::replace(&mut request.has_snapshot, true) {
            self.update_entries(key, layout, cells);
            return self.needs_step(key);
        }
        let held = &snapshot.held_cells.clip(layout.get_cells());
        let sampled = if held.count() > missing.count() {
            held
        } else {
            missing
        };
        let cell_count = held.count() + missing.count();
        request.shape = Shape::estimate(layout, &request.selection, sampled, cell_count);
        if request.role == Role::Stage {
            // A union stage has all that its waiters need, and a fallback supplies later ones.
            request.shape.density = 1.0;
        }
        let entry_count = cells::iter_masks(missing.iter()).take(open_limit).count();
        let bounds = missing.bounds().unwrap_or_default();
        let regions =
            cells::get_region(bounds.start)..cells::count_regions(bounds.end as CellId) as RegionId;
        request.entry_indexes = EntryIndexes::new(regions, entry_count);
        request.entries.reserve(entry_count);
        request.open_entries.reserve(entry_count);
        request.unindexed = Some(cells);
        true
    }

    /// Gives the entries of a request the `cells` of a later snapshot, which usually changes few of them.
    /// Indexing continues at the first region that lacks an entry.
    fn update_entries(&mut self, key: PeerKey, layout: &Layout, mut cells: UnindexedCells) {
        let max_entry_count = MAX_ENTRY_FACTOR * self.get_open_entry_limit();
        let request = &self.requests[key];
        // The complete entries that were freed stay so.
        let indexes_held = request.entries.len() < max_entry_count;
        let mut next_region = request.unindexed.as_ref().map(|old| old.next_region);
        let mut masks = vec![RegionCells::default(); request.entries.len()];
        for (region, region_cells) in cells.iter_regions() {
            match request.entry_indexes.get(region) {
                _ if next_region.is_some_and(|next| region >= next) => break,
                Some(index) => masks[index as usize] = region_cells,
                None if indexes_held || region_cells.missing != 0 => next_region = Some(region),
                None => {}
            }
        }
        let unindexed = next_region.map(|region| {
            cells.next_region = region;
            cells
        });
        for (index, mut cells) in (0..).zip(masks) {
            let request = &mut self.requests[key];
            let entry = &request.entries[index as usize];
            if let Some(later) = unindexed
                .as_ref()
                .and_then(|it| it.find_cells(entry.region))
                && request.entry_indexes.get(entry.region) == Some(index)
            {
                cells = later;
            }
            if entry.get_cells() != cells {
                if entry.missing != 0 && cells.missing == 0 {
                    request.complete_entries.push_back(index);
                }
                entry.copied.set(0);
                request.stored_revision.set(0);
                request.add_dense_cells(layout, index, cells.missing | cells.held);
                self.update_entry(key, index, |entry| entry.set_cells(cells));
            }
        }
        self.requests[key].retain_complete_entries();
        self.requests[key].unindexed = unindexed;
    }

    /// Creates the next entries of a request.
    pub fn run_step(&mut self, key: PeerKey, layout: &Layout, has_backlog: bool) {
        let ([max_count, min_count], open_limit) = (STEP_ENTRY_COUNTS, self.get_open_entry_limit());
        let Some(mut unindexed) = self.requests[key].unindexed.take() else {
            return;
        };
        let max_count = match unindexed.next_region {
            0 if has_backlog => FIRST_STEP_ENTRY_COUNT,
            _ => max_count,
        };
        let (mut regions, mut ahead) = (unindexed.iter_regions(), unindexed.iter_regions());
        for (count, (region, cells)) in (1..=max_count).zip(&mut regions) {
            if count % PREFETCH_COUNT == 1 {
                let listed = ahead
                    .by_ref()
                    .take(PREFETCH_COUNT)
                    .filter(|(_, cells)| cells.is_listed());
                self.prefetch(key, listed.map(|(region, _)| region));
            }
            if self.requests[key].find_entry(region).is_none() {
                if self.requests[key].entries.len() >= MAX_ENTRY_FACTOR * open_limit {
                    self.free_oldest_entry(key, region);
                }
                self.insert_entry(key, layout, region, cells);
            }
            if count >= min_count && self.requests[key].open_entries.len() >= open_limit {
                break;
            }
        }
        let next_region = regions.next().map(|(region, ..)| region);
        drop((regions, ahead));
        if let Some(next_region) = next_region {
            unindexed.next_region = next_region;
            self.requests[key].unindexed = Some(unindexed);
        }
    }

    /// Returns whether a request has unindexed cells, and fewer open entries than its share.
    pub fn needs_step(&self, key: PeerKey) -> bool {
        let request = &self.requests[key];
        request.unindexed.is_some()
            && request.open_entries.len() + STEP_ENTRY_COUNTS[1] <= self.get_open_entry_limit()
    }

    /// Records that a request holds `cells`.
    pub fn complete_cells(
        &mut self,
        key: PeerKey,
        layout: &Layout,
        (region, cells): (RegionId, CellMask),
    ) {
        let index = self.get_or_insert_entry(key, layout, region);
        let completed = cells & self.requests[key].get_entry(index).missing;
        self.update_entry(key, index, |entry| {
            entry.missing &= !cells;
            entry.held |= cells;
        });
        let request = &mut self.requests[key];
        request.snapshot_hash = None;
        request.missing_cell_count -= u64::from(completed.count_ones());
        if completed != 0 && request.get_entry(index).missing == 0 {
            request.complete_entries.push_back(index);
        }
    }

    pub fn set_assigned(&mut self, key: PeerKey, index: EntryIndex, cells: CellMask) {
        self.update_entry(key, index, |entry| entry.assigned = cells);
    }

    /// Returns the entry of a request in `region`. A new one has the cells of the last snapshot.
    pub fn get_or_insert_entry(
        &mut self,
        key: PeerKey,
        layout: &Layout,
        region: RegionId,
    ) -> EntryIndex {
        let request = &self.requests[key];
        if let Some(index) = request.entry_indexes.get(region) {
            return index;
        }
        let cells = request.find_unindexed_cells(region).unwrap_or_default();
        self.insert_entry(key, layout, region, cells)
    }

    fn get_open_entry_limit(&self) -> usize {
        (TOTAL_OPEN_ENTRY_COUNT / self.requests.len().max(1))
            .clamp(OPEN_ENTRY_COUNTS[0], OPEN_ENTRY_COUNTS[1])
    }

    /// Frees the entry of a request that was completed first, unless indexing has yet to pass it.
    fn free_oldest_entry(&mut self, key: PeerKey, next_region: RegionId) {
        let request = &mut self.requests[key];
        let Some(index) = request.complete_entries.pop_front() else {
            return;
        };
        let region = request.get_entry(index).region;
        if region < next_region {
            request.entry_indexes.remove(region);
            request.free_entries.push(index);
            self.update_entry(key, index, |entry| entry.held = 0);
        } else {
            request.complete_entries.push_back(index);
        }
    }

    fn insert_entry(
        &mut self,
        key: PeerKey,
        layout: &Layout,
        region: RegionId,
        cells: RegionCells,
    ) -> EntryIndex {
        let request = &mut self.requests[key];
        let dense = CellMask::MAX * CellMask::from(request.shape.is_dense());
        let index = request
            .free_entries
            .pop()
            .unwrap_or(request.entries.len() as EntryIndex);
        match request.entries.get_mut(index as usize) {
            Some(entry) => *entry = Entry::new(region, dense),
            None => request.entries.push(Entry::new(region, dense)),
        }
        request.add_dense_cells(layout, index, cells.missing | cells.held);
        request.entry_indexes.insert(region, index);
        request.stored_revision.set(0);
        if cells.missing == 0 {
            request.complete_entries.push_back(index);
        }
        self.update_entry(key, index, |entry| entry.set_cells(cells));
        index
    }

    /// Applies `update` to an entry, and keeps its region's counters and lists consistent.
    fn update_entry(&mut self, key: PeerKey, index: EntryIndex, update: impl FnOnce(&mut Entry)) {
        let request = &mut self.requests[key];
        let is_stage = request.role == Role::Stage;
        let relay_mask = if request.role == Role::Leaf {
            0
        } else {
            CellMask::MAX
        };
        let entry = &mut request.entries[index as usize];
        let (old_needed, old_offered) = (entry.get_needed(), entry.get_offered() & relay_mask);
        let old_held = entry.held;
        update(entry);
        entry.assigned &= entry.missing;
        entry.deferred &= entry.missing;
        let (needed, offered) = (entry.get_needed(), entry.get_offered() & relay_mask);
        let (held, dense) = (entry.held, entry.dense);
        // Each list of the region costs a cache miss, so only one that changes is visited.
        let changes_waiter = needed != old_needed;
        let changes_relay = offered != old_offered || offered != 0 && held != old_held;
        if !changes_waiter && !changes_relay {
            return;
        }
        if (old_needed == 0) != (needed == 0) {
            request.open_regions.set(entry.region, needed != 0);
        }
        if (old_offered == 0) != (offered == 0) {
            request.offered_regions.set(entry.region, offered != 0);
        }

        let regions = self
            .versions
            .get_mut(&request.version)
            .expect("every request has a version");
        let region = regions[entry.region as usize].get_or_insert_default();
        let create_member = |cells, held| Member {
            key,
            entry: index,
            dense,
            cells,
            held,
        };
        let moved_waiter = changes_waiter.then(|| {
            let member = create_member(needed, 0);
            (region.waiters).update(&mut entry.waiter_index, old_needed, member, is_stage)
        });
        let moved_relay = changes_relay.then(|| {
            let member = create_member(offered, held);
            (region.relays).update(&mut entry.relay_index, old_offered, member, is_stage)
        });
        let open = (needed != 0).then_some(index);
        if let Some((moved, index)) =
            region::update_list(&mut request.open_entries, &mut entry.open_index, open)
        {
            request.entries[moved as usize].open_index = index;
        }
        if let Some((moved, index)) = moved_waiter.flatten() {
            self.requests[moved.key].entries[moved.entry as usize].waiter_index = index;
        }
        if let Some((moved, index)) = moved_relay.flatten() {
            self.requests[moved.key].entries[moved.entry as usize].relay_index = index;
        }
    }
}
