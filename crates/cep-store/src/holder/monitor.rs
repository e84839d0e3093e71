//! The background search for changed, truncated, missing and repaired files.
//!
//! It compares fingerprints, and reads only the segments whose files have changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cep_layout::VersionId;

use super::check::CheckScope;
use super::recent_change::wait_for_timestamp_intervals;
use super::segment::CopyKey;
use super::store::HolderStore;

/// The fingerprints that one step compares. Each is a request to a shared file system's server.
const SEGMENTS_PER_STEP: usize = 250;
/// Damage may come from a temporary I/O error, so damaged groups are read again even if their file
/// looks unchanged: after this many steps, and then at doubling intervals.
const FIRST_RETRY_STEP_COUNT: u64 = 4;

/// Visits all segments of a store in turn.
pub struct Monitor {
    store: Arc<HolderStore>,
    /// The next segment to visit.
    cursor: (VersionId, CopyKey),
    /// For each damaged or missing segment, the number of steps since it was found.
    damage_ages: BTreeMap<(VersionId, CopyKey), u64>,
}

impl Monitor {
    pub fn new(store: Arc<HolderStore>) -> Self {
        // The files that were missing or damaged before a restart may be back.
        let mut damage_ages = BTreeMap::new();
        let ids = store.list_held_versions().into_iter();
        for version in ids.filter_map(|id| store.get_version(id)) {
            let damaged = version.segments.values().filter(|held| !held.is_intact());
            damage_ages.extend(damaged.map(|held| ((version.info.id, held.get_key()), 0)));
        }
        Self {
            store,
            cursor: Default::default(),
            damage_ages,
        }
    }

    /// Checks the damaged segments and the next few others, and saves the results.
    pub fn run_step(&mut self) {
        let mut segments = self.take_next_segments();
        for key in std::mem::take(&mut *self.store.newly_damaged.lock()) {
            self.damage_ages.entry(key).or_default();
        }
        segments.extend(self.damage_ages.keys());
        self.check_changed_files(segments);
        self.retry_damaged_groups();
        self.save_health();
        if let Err(error) = self.store.directory.clean_incoming() {
            tracing::debug!("cannot remove abandoned publications: {error}");
        }
    }

    fn take_next_segments(&mut self) -> BTreeSet<(VersionId, CopyKey)> {
        let (first_version, first_segment) = std::mem::take(&mut self.cursor);
        let mut segments = BTreeSet::new();
        let ids = self
            .store
            .list_held_versions()
            .into_iter()
            .filter(|&id| id >= first_version);
        for version in ids.filter_map(|id| self.store.get_version(id)) {
            let id = version.info.id;
            let start = if id == first_version {
                first_segment
            } else {
                CopyKey::default()
            };
            for (&key, _) in version.segments.range(start..) {
                if segments.len() == SEGMENTS_PER_STEP {
                    self.cursor = (id, key);
                    return segments;
                }
                segments.insert((id, key));
            }
        }
        segments
    }

    /// Reads all fingerprints first, so that recently changed files share one wait.
    fn check_changed_files(&self, segments: BTreeSet<(VersionId, CopyKey)>) {
        let mut changed = Vec::new();
        for (version, key) in segments {
            let Some(segment) = self.store.get_segment(version, key) else {
                continue;
            };
            let fingerprint = segment.bound.source.read_fingerprint();
            if fingerprint.is_some() && fingerprint != segment.health.lock().fingerprint {
                changed.push((version, segment, fingerprint));
            } else {
                self.store
                    .check_segment(version, &segment, CheckScope::ChangedFile(fingerprint));
            }
        }
        wait_for_timestamp_intervals(changed.iter().filter_map(|change| change.2));
        for (version, segment, fingerprint) in changed {
            self.store
                .check_segment(version, &segment, CheckScope::ChangedFile(fingerprint));
        }
    }

    fn retry_damaged_groups(&mut self) {
        self.damage_ages.retain(|&(version, key), age| {
            let segment = self.store.get_segment(version, key);
            let Some(segment) = segment.filter(|segment| !segment.is_intact()) else {
                return false;
            };
            *age += 1;
            if *age >= FIRST_RETRY_STEP_COUNT && age.is_power_of_two() {
                let groups = segment.health.lock().damaged_groups.clone();
                self.store
                    .check_segment(version, &segment, CheckScope::Groups(groups));
            }
            true
        });
    }

    fn save_health(&self) {
        let unsaved = std::mem::take(&mut *self.store.unsaved.lock());
        for version in unsaved
            .into_iter()
            .filter_map(|id| self.store.get_version(id))
        {
            if let Err(error) = version.save_health() {
                tracing::warn!("{error}");
            }
        }
    }
}
