//! The quick test that copies have not been lost since their check.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use cep_layout::{RangeSet, VersionId};

use super::{SkippedCopies, evict_stored_files, flush_source_file};
use crate::holder::check::CheckScope;
use crate::holder::file_sync::sync_changed_file;
use crate::holder::progress::record_progress;
use crate::holder::segment::HeldSegment;
use crate::holder::store::HolderStore;

impl HolderStore {
    /// Returns whether the necessary copies of `segments` have no known damage, their files have
    /// their fingerprints, and each of their file systems can still read one group from its disk.
    pub fn are_copies_unchanged(&self, version: VersionId, segments: &RangeSet) -> bool {
        let Some(held) = self.get_version(version) else {
            return false;
        };
        let mut devices = BTreeSet::new();
        let skipped = SkippedCopies::default();
        let copies = self.select_necessary_copies(&held, segments, &skipped);
        copies.iter().all(|copy| {
            record_progress();
            self.find_absence(copy, &skipped).is_none()
                && copy.bound.source.path.metadata().is_ok_and(|metadata| {
                    let fingerprint = copy.health.lock().fingerprint;
                    // The monitor accepts a rewritten file without a sync.
                    fingerprint == Some((&metadata).into())
                        && sync_changed_file(&copy.bound.source).is_ok()
                        && (!devices.insert(metadata.dev())
                            || self.check_first_group(version, copy))
                        && copy.is_intact()
                })
        })
    }

    /// Returns whether the check has run. The health of `copy` has its result.
    fn check_first_group(&self, version: VersionId, copy: &Arc<HeldSegment>) -> bool {
        evict_stored_files(&[copy]);
        let is_flushed = flush_source_file(std::slice::from_ref(copy)).is_ok();
        let groups = copy.bound.list_file_groups();
        let first = groups.find_next(0).map(|group| group..group + 1);
        let scope = CheckScope::Groups(first.into_iter().collect());
        self.check_segment(version, copy, scope).is_ok() && is_flushed
    }
}
