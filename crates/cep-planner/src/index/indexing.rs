//! Creates a request's entries from its snapshot in bounded steps, and removes them.

use cep_messages::dispatch::Snapshot;

use super::{Entry, EntryIndex, EntryRef, Shape};
use crate::cells::{self, RegionId};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::UnindexedCells;

/// The number of entries that one step creates.
const STEP_ENTRY_COUNT: usize = 1024;
/// The number of entries with needed cells above which indexing waits for the request's progress.
const MAX_OPEN_ENTRY_COUNT: usize = 4096;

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
        let request = &mut self.requests[key];
        let version = &self.versions[&request.version];
        let missing = snapshot.missing_cells.clip(version.get_cells());
        let held = snapshot.held_cells.clip(version.get_cells());
        request.shape.get_or_insert_with(|| {
            Shape::estimate(&version.manifest, &request.selection, &missing.union(&held))
        });
        request.missing_cell_count = missing.count();
        request.unindexed = Some(UnindexedCells {
            missing,
            held,
            next_region: 0,
        });
        self.index_queue.push_back(key);
    }

    /// Creates the next entries of a request, and queues it again if it should have more.
    pub(crate) fn run_index_step(&mut self, key: PeerKey) {
        for _ in 0..STEP_ENTRY_COUNT {
            let request = &mut self.requests[key];
            let Some(unindexed) = &mut request.unindexed else {
                break;
            };
            match unindexed.find_next_region() {
                Some(region) => {
                    unindexed.next_region = region + 1;
                    self.get_or_insert_entry(key, region);
                }
                None => {
                    request.unindexed = None;
                    request.entries.shrink_to_fit();
                }
            }
        }
        self.resume_indexing(key);
        self.queue_receiver(key);
    }

    /// Queues the unindexed cells of a request unless it has enough open entries.
    pub(crate) fn resume_indexing(&mut self, key: PeerKey) {
        let request = &self.requests[key];
        if request.unindexed.is_some() && request.open_entries.len() < MAX_OPEN_ENTRY_COUNT {
            self.index_queue.push_back(key);
        }
    }

    /// Returns the entry of a request in `region`. A new one has the cells of the last snapshot.
    pub(crate) fn get_or_insert_entry(&mut self, key: PeerKey, region: RegionId) -> EntryRef {
        let request = &mut self.requests[key];
        let new_index = request.entries.len() as EntryIndex;
        let target = EntryRef::new(
            key,
            *request.entry_indexes.entry(region).or_insert(new_index),
        );
        if target.index != new_index {
            return target;
        }
        let (missing, held) = request.unindexed.as_ref().map_or((0, 0), |unindexed| {
            let get_mask = |set| cells::get_mask(set, region);
            (get_mask(&unindexed.missing), get_mask(&unindexed.held))
        });
        request.entries.push(Entry::new(region));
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
    }
}
