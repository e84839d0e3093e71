//! The background search for changed, truncated, missing and repaired files.
//!
//! It compares fingerprints, and reads only the segments whose files have changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use cep_layout::VersionId;

use super::check::CheckScope;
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
    /// For each damaged segment, the number of steps since it was found.
    damage_ages: BTreeMap<(VersionId, CopyKey), u64>,
}

impl Monitor {
    pub fn new(store: Arc<HolderStore>) -> Self {
        Self {
            store,
            cursor: Default::default(),
            damage_ages: BTreeMap::new(),
        }
    }

    /// Checks the damaged segments and the next few others, and saves the results.
    pub fn run_step(&mut self) {
        self.check_next_segments();
        self.check_damaged_segments();
        self.save_health();
        if let Err(error) = self.store.directory.clean_incoming() {
            tracing::debug!("cannot remove abandoned publications: {error}");
        }
    }

    fn check_next_segments(&mut self) {
        let (first_version, first_segment) = std::mem::take(&mut self.cursor);
        let mut visited_count = 0;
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
            for (&key, segment) in version.segments.range(start..) {
                if visited_count == SEGMENTS_PER_STEP {
                    self.cursor = (id, key);
                    return;
                }
                visited_count += 1;
                self.store
                    .check_segment(id, segment, CheckScope::ChangedFile);
            }
        }
    }

    fn check_damaged_segments(&mut self) {
        for key in std::mem::take(&mut *self.store.newly_damaged.lock()) {
            self.damage_ages.entry(key).or_default();
        }
        self.damage_ages.retain(|&(version, id), age| {
            let Some(segment) = self.store.get_segment(version, id) else {
                return false;
            };
            self.store
                .check_segment(version, &segment, CheckScope::ChangedFile);
            let groups = segment.health.lock().damaged_groups.clone();
            if groups.is_empty() {
                return false;
            }
            *age += 1;
            if *age >= FIRST_RETRY_STEP_COUNT && age.is_power_of_two() {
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
