//! Keeps the copy counts of each version from one status to the next.
//!
//! Counting takes about a microsecond for each segment and holder, which is too long to repeat for a
//! large catalog. A count is reused only while the placement and every announcement of its version are
//! unchanged, so it is never out of date.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};

use cep_layout::{Placement, VersionId};
use cep_messages::admin::{Availability, FileRange, MapSlice};
use cep_messages::holdings_table::HoldingsTable;
use cep_messages::repair::MAX_COPY_COUNT;

use super::announcements::{Announcements, combine_announcements, iter_unannounced};
use crate::catalog::SealedVersion;
use crate::leader::Observation;

/// The copies of one version.
pub(super) struct CopySummary {
    pub has_unannounced_holder: bool,
    pub availability: Availability,
    /// Each index has the bytes with at most that many copies.
    pub scarce_bytes: [u64; MAX_COPY_COUNT as usize],
    /// Without the waiting requests.
    pub map: Vec<MapSlice>,
    pub lost_ranges: Vec<FileRange>,
}

pub(super) type SharedSummary = Arc<OnceLock<CopySummary>>;

struct Entry {
    placement: Weak<Placement>,
    unused_count: u64,
    has_map: bool,
    summary: SharedSummary,
}

/// The counts for the announcements of the latest status.
#[derive(Default)]
pub struct CopyCache {
    announcements: Announcements,
    entries: BTreeMap<VersionId, Entry>,
}

/// The counts that a status needs and the cache lacks.
pub struct CountingJob {
    announcements: Announcements,
    /// Each version, and whether it needs a map.
    versions: Vec<(SealedVersion, bool, SharedSummary)>,
}

impl CopyCache {
    /// Returns the summary of each of `versions` under `observation`, and the job that sets the missing ones.
    pub(super) fn update(
        &mut self,
        versions: &[SealedVersion],
        observation: &Observation,
    ) -> (Vec<SharedSummary>, CountingJob) {
        let announcements = observation.list_announcements();
        let changed = list_changed_versions(&self.announcements, &announcements);
        let mut previous = std::mem::take(&mut self.entries);
        let (mut summaries, mut missing) = (Vec::new(), Vec::new());
        for sealed in versions {
            let (id, placement) = (sealed.info.id, Arc::downgrade(&sealed.placement));
            let unused_count = sealed.unused_segments.count();
            let has_map = observation.demand.contains_key(&id);
            let entry = previous.remove(&id).filter(|entry| {
                entry.placement.ptr_eq(&placement)
                    && entry.unused_count == unused_count
                    && entry.has_map >= has_map
                    && !changed.contains(&id)
            });
            let entry = entry.unwrap_or_else(|| Entry {
                placement,
                unused_count,
                has_map,
                summary: Arc::default(),
            });
            if entry.summary.get().is_none() {
                missing.push((sealed.clone(), entry.has_map, entry.summary.clone()));
            }
            summaries.push(entry.summary.clone());
            self.entries.insert(id, entry);
        }
        self.announcements.clone_from(&announcements);
        let job = CountingJob {
            announcements,
            versions: missing,
        };
        (summaries, job)
    }
}

impl CountingJob {
    /// Returns whether the cache had all counts.
    pub fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }

    /// Counts the smallest versions first, and skips those for which nothing waits any longer.
    pub fn run(mut self) {
        (self.versions).sort_by_key(|(sealed, ..)| sealed.manifest.segment_count());
        for (sealed, has_map, summary) in self.versions {
            if Arc::strong_count(&summary) > 1 {
                summary.get_or_init(|| summarize_copies(&sealed, has_map, &self.announcements));
            }
        }
    }
}

fn summarize_copies(
    sealed: &SealedVersion,
    has_map: bool,
    announcements: &Announcements,
) -> CopySummary {
    let copies = combine_announcements(sealed, announcements);
    let (availability, map) = copies.count_copies(has_map.then_some(&[]));
    CopySummary {
        has_unannounced_holder: iter_unannounced(sealed, announcements).next().is_some(),
        availability,
        scarce_bytes: copies.count_scarce_bytes(),
        map,
        lost_ranges: match availability.unavailable_bytes {
            0 => Vec::new(),
            _ => copies.list_lost_ranges(),
        },
    }
}

/// Returns the versions of which some node's announcement differs.
pub fn list_changed_versions(
    earlier: &Announcements,
    later: &Announcements,
) -> BTreeSet<VersionId> {
    let (empty, mut changed) = (HoldingsTable::default(), BTreeSet::new());
    for node in BTreeSet::from_iter(earlier.keys().chain(later.keys())) {
        let [earlier, later] =
            [earlier, later].map(|tables| tables.get(node).map_or(&empty, |table| &**table));
        changed.extend(earlier.list_differences(later));
    }
    changed
}
