//! The background search for changed, truncated, missing and repaired files.
//!
//! It compares fingerprints, and reads only the segments whose files have changed.

use std::sync::Arc;

use cep_layout::{SegmentId, VersionId};

use super::check::CheckScope;
use super::store::HolderStore;

/// The fingerprints that one step compares.
const SEGMENTS_PER_STEP: usize = 2000;
/// Damaged groups are read again once in this many steps even if their file looks unchanged, since
/// the cause may have been a temporary I/O error.
const STEPS_PER_RETRY: u64 = 20;

/// Visits all segments of a store in turn.
pub struct Monitor {
    store: Arc<HolderStore>,
    /// The next segment to visit.
    cursor: (VersionId, SegmentId),
    step_count: u64,
}

impl Monitor {
    pub fn new(store: Arc<HolderStore>) -> Self {
        Self {
            store,
            cursor: Default::default(),
            step_count: 0,
        }
    }

    /// Checks the damaged segments and the next few others, and saves the results.
    pub fn run_step(&mut self) {
        self.step_count += 1;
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
                0
            };
            for (&segment_id, segment) in version.segments.range(start..) {
                if visited_count == SEGMENTS_PER_STEP {
                    self.cursor = (id, segment_id);
                    return;
                }
                visited_count += 1;
                self.store
                    .check_segment(id, segment, CheckScope::ChangedFile);
            }
        }
    }

    fn check_damaged_segments(&self) {
        let damaged = self.store.damaged.lock().clone();
        for (version, id) in damaged {
            let segment = self.store.get_segment(version, id);
            let groups = segment
                .as_ref()
                .map(|held| held.health.lock().damaged_groups.clone());
            let Some((segment, groups)) = segment.zip(groups.filter(|groups| !groups.is_empty()))
            else {
                self.store.damaged.lock().remove(&(version, id));
                continue;
            };
            self.store
                .check_segment(version, &segment, CheckScope::ChangedFile);
            if self.step_count.is_multiple_of(STEPS_PER_RETRY) {
                self.store
                    .check_segment(version, &segment, CheckScope::Groups(groups));
            }
        }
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
