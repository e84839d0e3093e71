//! The entries that the search of a receiver visits.
//!
//! A sample spreads relaying workers over the data, so that they have something to exchange. Workers
//! that do not relay take cached regions in order instead: they then read a line that the cache
//! cannot store while it is in its memory. See `journal/cache.md`.

use crate::index::{EntryIndex, Role};
use crate::routing::Router;

/// The number of a worker's earliest open entries that may come from caches, for each cache. It
/// leaves every cache something to send.
const ENTRIES_PER_CACHE: usize = 4;

/// Iterates over a sample of about `count` open entries of the receiver of `router`.
pub fn sample_entries<'a>(
    router: &'a Router<'_>,
    count: usize,
) -> impl Iterator<Item = EntryIndex> + 'a {
    let (state, request) = (router.state, router.request);
    let window_count = ENTRIES_PER_CACHE * state.caches.count_caches(request.version);
    let is_ordered =
        request.role == Role::Leaf && (1..request.open_entries.len()).contains(&window_count);
    let mut earliest = Vec::new();
    if is_ordered {
        let mut entries = request.open_entries.clone();
        let (window, ..) = entries.select_nth_unstable(window_count);
        window.sort_unstable();
        earliest.extend(state.sampler.sample(window, count));
    }
    // The earliest entries may have no source, so an idle worker takes any other.
    let allows_caches = !is_ordered || state.assignments[router.key].assignments.is_empty();
    let is_allowed = move |&index: &EntryIndex| {
        allows_caches || {
            let region = router.get_region(request.get_entry(index).region);
            let mut stages = region.relays.stages.iter();
            stages.all(|stage| state.caches.count_siblings(stage.key).is_none())
        }
    };
    let others = state.sampler.sample(&request.open_entries, count).copied();
    earliest.into_iter().chain(others.filter(is_allowed))
}
