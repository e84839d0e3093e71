//! Loads the memory that a batch of updates will use.
//!
//! An update follows a chain of about five cache misses, and branches on each result. These loops
//! have no such branch, so the processor overlaps the misses of many entries.

use std::hint::black_box;

use smallvec::SmallVec;

use super::region::Members;
use super::{DemandIndex, Entry, Member, Region};
use crate::cells::RegionId;
use crate::peers::PeerKey;

/// The memory of this many regions stays in the second-level cache until their updates.
const MAX_REGION_COUNT: usize = 512;

impl DemandIndex {
    /// Loads the entries of `key` in `regions`, the counters of those regions, and the entries' members.
    pub fn prefetch(&self, key: PeerKey, regions: impl Iterator<Item = RegionId>) {
        let request = &self.requests[key];
        let all_regions = self.get_regions(request.version);
        let find = |id| {
            let entry = request.find_entry(id).map(|(_, entry)| entry);
            Some((all_regions[id as usize].as_deref()?, entry))
        };
        let found: SmallVec<[(&Region, Option<&Entry>); 32]> =
            regions.take(MAX_REGION_COUNT).filter_map(find).collect();
        let mut sum = 0;
        for (region, entry) in &found {
            sum ^= load_counts(&region.waiters) ^ load_counts(&region.relays);
            sum ^= entry.map_or(0, |entry| entry.missing ^ u64::from(entry.relay_index));
        }
        for (region, entry) in &found {
            sum ^= load_member(&region.waiters, entry.map(|entry| entry.waiter_index));
            sum ^= load_member(&region.relays, entry.map(|entry| entry.relay_index));
        }
        black_box(sum);
    }
}

fn load_counts(members: &Members) -> u64 {
    members.counts.select_positive() ^ members.dense_counts.select_positive() ^ members.len() as u64
}

/// Loads the worker at `index`, and the last one, which a removal moves and an insertion follows.
fn load_member(members: &Members, index: Option<u32>) -> u64 {
    let last = members.workers.len().wrapping_sub(1);
    let load = |index| members.workers.get(index).map_or(0, |it: &Member| it.cells);
    load(last) ^ load(index.map_or(last, |index| last.min(index as usize)))
}
