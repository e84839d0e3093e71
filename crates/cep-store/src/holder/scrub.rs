//! The check of whole segments on an operator's request, and the report of what the node lacks.

use std::fs::File;
use std::num::NonZeroU64;

use cep_layout::{RangeSet, SegmentId, VersionId};
use cep_messages::replication::{CopyReport, SegmentKeys, get_group_keys};
use rustix::fs::Advice;

use super::check::CheckScope;
use super::error::HolderError;
use super::groups::list_groups;
use super::progress::record_progress;
use super::segment::HeldSegment;
use super::stage::ignore_unsupported;
use super::store::HolderStore;
use crate::files::{get_parent_directory, sync_directory};

impl HolderStore {
    /// Hashes all bytes of the node's copies of `segment`, and retires or restores their groups.
    /// Returns the size of the segment, or 0 without a copy.
    pub fn scrub_segment(
        &self,
        version: VersionId,
        segment: SegmentId,
    ) -> Result<u64, HolderError> {
        let (held, mut byte_count) = (self.get_version(version), 0);
        for copy in held.iter().flat_map(|held| held.iter_copies(segment)) {
            record_progress();
            copy.flush_page_cache()?;
            self.check_segment(
                version,
                copy,
                CheckScope::Groups(list_groups(&copy.bound.extent)),
            );
            byte_count = copy.bound.extent.byte_count();
        }
        Ok(byte_count)
    }

    /// Returns what the node lacks of `segments`, according to the latest checks. Does no I/O.
    pub fn report_copies(&self, version: VersionId, segments: &RangeSet) -> CopyReport {
        let (held, mut report) = (self.get_version(version), CopyReport::default());
        for id in segments.iter().flatten() {
            let copies = held
                .iter()
                .flat_map(|held| held.iter_copies(id as SegmentId));
            let copies: Vec<_> = copies.collect();
            let missing = copies.iter().map(|copy| copy.list_unserved_groups());
            let Some(missing) = intersect_all(missing) else {
                for keys in get_group_keys(&(id..id + 1).into()) {
                    report.missing_keys.push(keys.clone());
                    report.damaged_keys.push(keys);
                }
                continue;
            };
            let absent = copies
                .iter()
                .map(|copy| copy.bound.get_absent_groups().clone());
            let damaged = missing.subtract(&intersect_all(absent).unwrap_or_default());
            copies[0].append_keys(&missing, &mut report.missing_keys);
            copies[0].append_keys(&damaged, &mut report.damaged_keys);
        }
        report
    }

    /// Returns the groups of `segment` that none of the node's copies serves, if it has any copy.
    pub(super) fn find_missing_groups(
        &self,
        version: VersionId,
        segment: SegmentId,
    ) -> Option<RangeSet> {
        let held = self.get_version(version)?;
        intersect_all(
            held.iter_copies(segment)
                .map(|copy| copy.list_unserved_groups()),
        )
    }
}

impl HeldSegment {
    /// Syncs a file that has changed since its binding, and evicts the segment from the page cache,
    /// so that a check reads what a power loss would leave. The check reports an inaccessible file.
    fn flush_page_cache(&self) -> Result<(), HolderError> {
        let source = &self.bound.source;
        let Ok(file) = File::open(&source.path) else {
            return Ok(());
        };
        if source.read_fingerprint() != Some(source.fingerprint) {
            let directory = get_parent_directory(&source.path);
            ignore_unsupported(file.sync_data(), &source.path)?;
            ignore_unsupported(sync_directory(directory), directory)?;
        }
        let positions = source.get_positions(self.bound.extent.bounds());
        let length = NonZeroU64::new(positions.end - positions.start);
        let _ = rustix::fs::fadvise(&file, positions.start, length, Advice::DontNeed);
        Ok(())
    }

    /// Appends the keys of `groups` to `keys`. All groups of a strided segment are one run of keys.
    fn append_keys(&self, groups: &RangeSet, keys: &mut RangeSet) {
        let mapping = SegmentKeys::new(self.bound.id, &self.bound.extent);
        if !groups.is_empty() && *groups == list_groups(&self.bound.extent) {
            return keys.push(mapping.keys);
        }
        groups
            .iter()
            .for_each(|run| keys.push(mapping.get_keys(run)));
    }
}

fn intersect_all(sets: impl Iterator<Item = RangeSet>) -> Option<RangeSet> {
    sets.reduce(|left, right| left.intersect(&right))
}
