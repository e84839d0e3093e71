//! Keeps the copy counts of each version from one status to the next.
//!
//! Counting takes about a microsecond for each segment and holder, which is too long to repeat for a
//! large catalog. A count is reused only while the placement and every announcement of its version are
//! unchanged, so it is never out of date.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};

use cep_layout::{Placement, VersionId};
use cep_messages::admin::MAX_MAP_SLICES;
use cep_messages::holdings_table::HoldingsTable;

use super::announcements::{Announcements, combine_announcements, iter_unannounced};
use super::children::{ChainChildren, ChainCount, SharedChildTotals};
use super::copy_summary::{CopySummary, CopyTotals};
use crate::catalog::{CopyExclusions, SealedVersion};
use crate::leader::Observation;

type SharedSummary = Arc<OnceLock<CopySummary>>;
/// The summary of a layer and, if it belongs to a sealed child, the totals of its chain.
pub(super) type VersionCounts = (SharedSummary, Option<SharedChildTotals>);

#[derive(Clone)]
struct Entry {
    placement: Weak<Placement>,
    unused_count: u64,
    exclusions: CopyExclusions,
    has_map: bool,
    has_runs: bool,
    summary: SharedSummary,
}

/// The counts for the announcements of the latest status.
#[derive(Default)]
pub struct CopyCache {
    announcements: Announcements,
    entries: BTreeMap<VersionId, Entry>,
    chains: BTreeMap<VersionId, ChainCount>,
}

/// The counts that a status needs and the cache lacks.
pub struct CountingJob {
    announcements: Announcements,
    versions: Vec<(SealedVersion, Entry)>,
    chains: Vec<ChainCount>,
}

impl CopyCache {
    /// Returns the summary of each of `versions` under `observation`, the totals of each child in
    /// `chains`, and the job that sets the missing ones.
    pub(super) fn update(
        &mut self,
        versions: &[SealedVersion],
        chains: BTreeMap<VersionId, ChainChildren>,
        observation: &Observation,
    ) -> (Vec<VersionCounts>, CountingJob) {
        let chain_layers = chains.values().flat_map(|it| it.chain.members.iter());
        let chain_layers = BTreeSet::from_iter(chain_layers.map(|it| it.info.get_catalog_id()));
        let announcements = observation.list_announcements();
        let changed = list_changed_versions(&self.announcements, &announcements);
        let mut previous = std::mem::take(&mut self.entries);
        let (mut summaries, mut missing) = (Vec::new(), Vec::new());
        for sealed in versions {
            let (id, placement) = (sealed.info.id, Arc::downgrade(&sealed.placement));
            let unused_count = sealed.unused_segments.count();
            let has_map = observation.demand.contains_key(&id);
            let has_runs = chain_layers.contains(&id);
            let entry = previous.remove(&id).filter(|entry| {
                entry.placement.ptr_eq(&placement)
                    && entry.unused_count == unused_count
                    && entry.exclusions == sealed.exclusions
                    && entry.has_map >= has_map
                    && entry.has_runs >= has_runs
                    && !changed.contains(&id)
            });
            let entry = entry.unwrap_or_else(|| Entry {
                placement,
                unused_count,
                exclusions: sealed.exclusions.clone(),
                has_map,
                has_runs,
                summary: Arc::default(),
            });
            if entry.summary.get().is_none() {
                missing.push((sealed.clone(), entry.clone()));
            }
            summaries.push(entry.summary.clone());
            self.entries.insert(id, entry);
        }
        self.announcements.clone_from(&announcements);
        let mut child_totals = self.update_chains(chains);
        let uncounted = self.chains.values().filter(|it| it.totals.get().is_none());
        let job = CountingJob {
            announcements,
            versions: missing,
            chains: uncounted.cloned().collect(),
        };
        let totals = versions.iter().map(|it| child_totals.remove(&it.info.id));
        (summaries.into_iter().zip(totals).collect(), job)
    }

    /// Keeps the counts of those `chains` whose children and layer summaries are unchanged. Returns
    /// the totals of the chain of each child.
    fn update_chains(
        &mut self,
        chains: BTreeMap<VersionId, ChainChildren>,
    ) -> BTreeMap<VersionId, SharedChildTotals> {
        let (previous, mut child_totals) = (std::mem::take(&mut self.chains), BTreeMap::new());
        for (root, versions) in chains {
            let layers = (0..versions.chain.members.len()).filter_map(|index| {
                let entry = self.entries.get(&versions.chain.get_layer_id(index))?;
                Some((index, Arc::downgrade(&entry.summary)))
            });
            let mut count = ChainCount {
                layers: layers.collect(),
                versions,
                totals: Arc::default(),
            };
            if let Some(previous) = previous.get(&root).filter(|it| it.has_same_inputs(&count)) {
                count.totals = previous.totals.clone();
            }
            for &index in &count.versions.children {
                let child = count.versions.chain.get_layer_id(index);
                child_totals.insert(child, count.totals.clone());
            }
            self.chains.insert(root, count);
        }
        child_totals
    }
}

impl CountingJob {
    /// Returns whether the cache had all counts.
    pub fn is_empty(&self) -> bool {
        self.versions.is_empty() && self.chains.is_empty()
    }

    /// Counts the smallest versions first, and skips those for which nothing waits any longer.
    pub fn run(mut self) {
        (self.versions).sort_by_key(|(sealed, ..)| sealed.manifest.segment_count());
        for (sealed, entry) in self.versions {
            if Arc::strong_count(&entry.summary) > 1 {
                let summarize = || summarize_copies(&sealed, &entry, &self.announcements);
                entry.summary.get_or_init(summarize);
            }
        }
        for count in self.chains {
            if Arc::strong_count(&count.totals) > 1
                && count.totals.get().is_none()
                && let Some(totals) = count.sum_children()
            {
                count.totals.get_or_init(|| totals);
            }
        }
    }
}

fn summarize_copies(
    sealed: &SealedVersion,
    entry: &Entry,
    announcements: &Announcements,
) -> CopySummary {
    let copies = combine_announcements(sealed, announcements);
    // The map omits unused slices, so this demand marks each with its index.
    let indexes = (entry.has_map).then(|| Vec::from_iter(0..MAX_MAP_SLICES as u32));
    let (availability, map) = copies.count_copies(indexes.as_deref());
    let map = (map.into_iter()).map(|mut slice| {
        (
            std::mem::take(&mut slice.waiting_request_count) as usize,
            slice,
        )
    });
    CopySummary {
        totals: CopyTotals {
            has_unannounced_holder: iter_unannounced(sealed, announcements).next().is_some(),
            availability,
            scarce_bytes: copies.count_scarce_bytes(),
        },
        map: map.collect(),
        lost_ranges: match availability.unavailable_bytes {
            0 => Vec::new(),
            _ => copies.list_lost_ranges(),
        },
        lost_file_count: match availability.unavailable_bytes {
            0 => 0,
            _ => copies.count_lost_files(),
        },
        runs: entry.has_runs.then(|| copies.into_runs()),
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
