//! Creates a request's entries from its snapshot in bounded steps, and removes them.

use cep_messages::dispatch::Snapshot;

use super::{Entry, EntryIndex, EntryIndexes, EntryRef, Shape};
use crate::cells::{self, CellMask, RegionId};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::UnindexedCells;

/// The number of entries that one step creates at most, and at least.
const MAX_STEP_ENTRY_COUNT: usize = 1024;
const MIN_STEP_ENTRY_COUNT: usize = 32;
/// The number of entries with needed cells that all requests share, and the bounds of one request's
/// share. Its further regions are indexed as it progresses.
const TOTAL_OPEN_ENTRY_COUNT: usize = 1_200_000;
const MIN_OPEN_ENTRY_COUNT: usize = 192;
const MAX_OPEN_ENTRY_COUNT: usize = 4096;
/// The multiple of that share from which a request's oldest complete entries are reused. It is then
/// no longer a relay of their cells.
const MAX_ENTRY_FACTOR: usize = 4;

/// A region, and the missing and the held cells of a request in it.
type RegionCells = (RegionId, CellMask, CellMask);

impl UnindexedCells {
    /// Iterates over the regions that have cells, from `next_region` on.
    fn iter_regions(&self) -> impl Iterator<Item = RegionCells> {
        let window = cells::get_region_cells(self.next_region).start..u64::MAX;
        let [mut missing, mut held] = [&self.missing, &self.held]
            .map(|set| cells::iter_masks(set.iter_within(window.clone())).peekable());
        std::iter::from_fn(move || {
            let next_regions = [missing.peek(), held.peek()].into_iter().flatten();
            let region = next_regions.map(|&(region, _)| region).min()?;
            let [missing, held] = [&mut missing, &mut held].map(|masks| {
                masks
                    .next_if(|mask| mask.0 == region)
                    .map_or(0, |mask| mask.1)
            });
            Some((region, missing, held))
        })
    }
}

impl Planner {
    /// Replaces the cells of a request, which must have no assignments.
    pub(crate) fn start_indexing(&mut self, key: PeerKey, snapshot: &Snapshot) {
        self.remove_entries(key);
        let open_limit = self.get_open_entry_limit();
        let request = &mut self.requests[key];
        let version = &self.versions[&request.version];
        let missing = snapshot.missing_cells.clip(version.get_cells());
        let held = snapshot.held_cells.clip(version.get_cells());
        request.missing_cell_count = missing.count();
        request.shape.get_or_insert_with(|| {
            let held_count = held.count();
            let sampled = if held_count > request.missing_cell_count {
                &held
            } else {
                &missing
            };
            let cell_count = held_count + request.missing_cell_count;
            Shape::estimate(version, &request.selection, sampled, cell_count)
        });
        let entry_count = cells::iter_masks(missing.iter()).take(open_limit).count();
        request.entries.reserve(entry_count);
        request.open_entries.reserve(entry_count);
        request.unindexed = Some(UnindexedCells {
            missing,
            held,
            next_region: 0,
        });
        self.index_queue.push_back(key);
    }

    /// Creates the next entries of a request, and queues it again if it should have more.
    pub(crate) fn run_index_step(&mut self, key: PeerKey) {
        let open_limit = self.get_open_entry_limit();
        if let Some(mut unindexed) = self.requests[key].unindexed.take() {
            let mut regions = unindexed.iter_regions();
            for (count, cells) in (0..MAX_STEP_ENTRY_COUNT).zip(&mut regions) {
                self.index_region(key, cells, open_limit);
                let open_count = self.requests[key].open_entries.len();
                if count + 1 >= MIN_STEP_ENTRY_COUNT && open_count >= open_limit {
                    break;
                }
            }
            let next_region = regions.next().map(|(region, ..)| region);
            drop(regions);
            if let Some(next_region) = next_region {
                unindexed.next_region = next_region;
                self.requests[key].unindexed = Some(unindexed);
            }
        }
        self.resume_indexing(key);
        self.queue_receiver(key);
    }

    fn index_region(&mut self, key: PeerKey, cells: RegionCells, open_limit: usize) {
        let (request, region) = (&self.requests[key], cells.0);
        if request.entry_indexes.get(region).is_none() {
            if request.entries.len() >= MAX_ENTRY_FACTOR * open_limit {
                self.free_oldest_entry(key, region);
            }
            self.insert_entry(key, cells);
        }
    }

    /// Queues the unindexed cells of a request unless it has enough open entries.
    pub(crate) fn resume_indexing(&mut self, key: PeerKey) {
        let request = &self.requests[key];
        if request.unindexed.is_some()
            && request.open_entries.len() + MIN_STEP_ENTRY_COUNT <= self.get_open_entry_limit()
        {
            self.index_queue.push_back(key);
        }
    }

    fn get_open_entry_limit(&self) -> usize {
        (TOTAL_OPEN_ENTRY_COUNT / self.requests.len().max(1))
            .clamp(MIN_OPEN_ENTRY_COUNT, MAX_OPEN_ENTRY_COUNT)
    }

    /// Frees the entry of a request that was completed first, unless indexing has yet to pass it.
    fn free_oldest_entry(&mut self, key: PeerKey, next_region: RegionId) {
        let request = &mut self.requests[key];
        let Some(index) = request.complete_entries.pop_front() else {
            return;
        };
        let region = request.entries[index as usize].region;
        if region < next_region {
            request.entry_indexes.remove(region);
            request.free_entries.push(index);
            self.update_entry(EntryRef::new(key, index), |entry| entry.held = 0);
        }
    }

    /// Returns the entry of a request in `region`. A new one has the cells of the last snapshot.
    pub(crate) fn get_or_insert_entry(&mut self, key: PeerKey, region: RegionId) -> EntryRef {
        let request = &self.requests[key];
        if let Some(index) = request.entry_indexes.get(region) {
            return EntryRef::new(key, index);
        }
        let unindexed = request
            .unindexed
            .as_ref()
            .filter(|unindexed| region >= unindexed.next_region);
        let (missing, held) = unindexed.map_or((0, 0), |unindexed| {
            let get_mask = |set| cells::get_mask(set, region);
            (get_mask(&unindexed.missing), get_mask(&unindexed.held))
        });
        self.insert_entry(key, (region, missing, held))
    }

    fn insert_entry(&mut self, key: PeerKey, (region, missing, held): RegionCells) -> EntryRef {
        let request = &mut self.requests[key];
        let index = request
            .free_entries
            .pop()
            .unwrap_or(request.entries.len() as EntryIndex);
        match request.entries.get_mut(index as usize) {
            Some(entry) => *entry = Entry::new(region),
            None => request.entries.push(Entry::new(region)),
        }
        request.entry_indexes.insert(region, index);
        if missing == 0 {
            request.complete_entries.push_back(index);
        }
        let target = EntryRef::new(key, index);
        self.update_entry(target, |entry| {
            (entry.missing, entry.held) = (missing, held & !missing);
        });
        self.record_origin(target, held & !missing);
        target
    }

    pub(crate) fn remove_entries(&mut self, key: PeerKey) {
        for index in 0..self.requests[key].entries.len() as EntryIndex {
            let target = EntryRef::new(key, index);
            self.update_entry(target, |entry| (entry.missing, entry.held) = (0, 0));
        }
        let request = &mut self.requests[key];
        request.entries.clear();
        request.entry_indexes = EntryIndexes::default();
        request.complete_entries.clear();
        request.free_entries.clear();
    }
}
