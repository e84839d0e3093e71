//! Creates a request's entries from its snapshot in bounded steps, and removes them.

use cep_messages::dispatch::Snapshot;

use super::{Entry, EntryIndex, EntryRef, Shape};
use crate::cells::{self, RegionId};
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

impl UnindexedCells {
    fn find_next_region(&self) -> Option<RegionId> {
        let start = cells::get_region_cells(self.next_region).start;
        let next_cells = [&self.missing, &self.held].map(|set| set.find_next(start));
        next_cells
            .into_iter()
            .flatten()
            .min()
            .map(cells::get_region)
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
            Shape::estimate(&version.manifest, &request.selection, sampled, cell_count)
        });
        let entry_count = cells::iter_masks(missing.iter()).take(open_limit).count();
        request.entries.reserve(entry_count);
        request.entry_indexes.reserve(entry_count);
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
        for count in 0..MAX_STEP_ENTRY_COUNT {
            let request = &mut self.requests[key];
            if count >= MIN_STEP_ENTRY_COUNT && request.open_entries.len() >= open_limit {
                break;
            }
            let Some(unindexed) = &mut request.unindexed else {
                break;
            };
            let Some(region) = unindexed.find_next_region() else {
                request.unindexed = None;
                break;
            };
            if request.entries.len() >= MAX_ENTRY_FACTOR * open_limit {
                self.free_oldest_entry(key, region);
            }
            self.get_or_insert_entry(key, region);
            if let Some(unindexed) = &mut self.requests[key].unindexed {
                unindexed.next_region = region + 1;
            }
        }
        self.resume_indexing(key);
        self.queue_receiver(key);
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
            request.entry_indexes.remove(&region);
            request.consecutive_entry_count = request.consecutive_entry_count.min(index);
            request.free_entries.push(index);
            self.update_entry(EntryRef::new(key, index), |entry| entry.held = 0);
        }
    }

    /// Returns the entry of a request in `region`. A new one has the cells of the last snapshot.
    pub(crate) fn get_or_insert_entry(&mut self, key: PeerKey, region: RegionId) -> EntryRef {
        let request = &mut self.requests[key];
        if let Some(index) = request.find_entry_index(region) {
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
        let index = request
            .free_entries
            .pop()
            .unwrap_or(request.entries.len() as EntryIndex);
        match request.entries.get_mut(index as usize) {
            Some(entry) => *entry = Entry::new(region),
            None => request.entries.push(Entry::new(region)),
        }
        request.entry_indexes.insert(region, index);
        if index == 0 {
            request.first_region = region;
        }
        if index == request.consecutive_entry_count && region == request.first_region + index {
            request.consecutive_entry_count += 1;
        }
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
        request.entry_indexes.clear();
        request.consecutive_entry_count = 0;
        request.complete_entries.clear();
        request.free_entries.clear();
    }
}
