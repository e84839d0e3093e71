//! The check of whole segments on an operator's request, and the report of what the node lacks.

pub(super) mod isolation;
pub(super) mod page_cache;
mod recheck;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use cep_layout::{RangeSet, SegmentId, VersionId};
use cep_messages::pull::Absence;
use cep_messages::replication::{CopyReport, FileIdentity, SegmentKeys, get_group_keys};
use parking_lot::Mutex;

use self::isolation::Check;
use self::page_cache::{evict_pages, is_evicted};
use super::check::CheckScope;
use super::error::HolderError;
use super::file_sync::{is_aborted_filesystem, sync_changed_file};
use super::groups::list_groups;
use super::identity::FilesystemCache;
use super::progress::record_progress;
use super::segment::{CopyKey, HeldSegment};
use super::store::HolderStore;
use super::version::HeldVersion;
use crate::filesystem::DurabilityCache;
use crate::io_error::IoContext;

/// The copies that a check has not read. The default skips none.
#[derive(Clone, Default)]
pub struct SkippedCopies {
    /// The copies that were unnecessary, because later ones were intact at that time.
    older: BTreeSet<CopyKey>,
    checked: Option<BTreeSet<CopyKey>>,
    /// The files whose checks have no result.
    unread_files: BTreeMap<PathBuf, Absence>,
}

impl SkippedCopies {
    /// A copy that was added after the check counts only if the node has verified it, which it has
    /// not for one from `orphaned`.
    fn contains(&self, copy: &HeldSegment) -> bool {
        let key = copy.get_key();
        self.older.contains(&key)
            || self
                .checked
                .as_ref()
                .is_some_and(|checked| !checked.contains(&key))
                && copy.health.lock().fingerprint.is_none()
    }
}

impl HolderStore {
    /// Sets the time without progress after which a scrub gives a file up.
    pub fn set_disk_timeout(&mut self, timeout: Duration) {
        self.check_runner.disk_timeout = timeout;
    }

    /// Hashes all bytes that the disks have of the necessary copies of `segments`, and retires or
    /// restores their groups. Adds the size of each copy to `checked_bytes`.
    pub fn scrub_segments(
        self: &Arc<Self>,
        version: VersionId,
        segments: &RangeSet,
        checked_bytes: &Arc<AtomicU64>,
    ) -> SkippedCopies {
        let (held, mut checked) = (self.get_version(version), BTreeSet::new());
        let mut skipped = SkippedCopies::default();
        // Damage in one copy makes an older one necessary.
        while let Some(held) = &held {
            let mut copies = self.select_necessary_copies(held, segments, &skipped);
            copies.retain(|copy| checked.insert(copy.get_key()));
            if copies.is_empty() {
                let keys = held.select_copies(segments).map(HeldSegment::get_key);
                skipped.older = keys.filter(|key| !checked.contains(key)).collect();
                break;
            }
            let has_timed_out = |copy: &mut &Arc<HeldSegment>| {
                self.find_absence(copy, &skipped) == Some(Absence::TimedOut)
            };
            for copy in Vec::from_iter(copies.extract_if(.., has_timed_out)) {
                // If it recovers before the report, it still has no result.
                let path = copy.bound.source.path.clone();
                skipped
                    .unread_files
                    .entry(path)
                    .or_insert(Absence::Untested);
            }
            let unread_files = self.scrub_copies(version, &copies, checked_bytes);
            skipped.unread_files.extend(unread_files);
        }
        skipped.checked = Some(checked);
        skipped
    }

    /// Returns the files whose checks have no result.
    fn scrub_copies(
        self: &Arc<Self>,
        version: VersionId,
        copies: &[&Arc<HeldSegment>],
        checked_bytes: &Arc<AtomicU64>,
    ) -> BTreeMap<PathBuf, Absence> {
        evict_stored_files(copies);
        // The order of the segments is that of a sequential read.
        let (mut files, mut indexes) = (Vec::<Vec<_>>::new(), BTreeMap::new());
        for &copy in copies {
            let index = *indexes
                .entry(&copy.bound.source.path)
                .or_insert(files.len());
            files.resize_with(files.len().max(index + 1), Vec::new);
            files[index].push(copy.clone());
        }
        let durabilities = Arc::new(Mutex::new(DurabilityCache::default()));
        let checks = files.into_iter().map(|copies| {
            let (store, checked_bytes) = (self.clone(), checked_bytes.clone());
            let (path, durabilities) = (copies[0].bound.source.path.clone(), durabilities.clone());
            let check: Check = Box::new(move |is_syncing| {
                // A blocked check must hold no lock.
                let mut cache = std::mem::take(&mut *durabilities.lock());
                copies
                    .iter()
                    .for_each(|copy| store.examine_file(version, copy, &mut cache));
                *durabilities.lock() = cache;
                let result = store.scrub_file(version, &copies, &checked_bytes, is_syncing);
                result
                    .inspect_err(|error| tracing::warn!("{error}"))
                    .is_ok()
            });
            (path, check)
        });
        self.check_runner.run_checks(checks.collect())
    }

    /// Checks `copies`, which are in one file.
    fn scrub_file(
        &self,
        version: VersionId,
        copies: &[Arc<HeldSegment>],
        checked_bytes: &AtomicU64,
        is_syncing: &AtomicBool,
    ) -> Result<(), HolderError> {
        let source = &copies[0].bound.source;
        let is_changed = source.read_fingerprint() != Some(source.fingerprint);
        is_syncing.store(is_changed, Ordering::Release);
        let is_evicted = flush_source_file(copies)?;
        is_syncing.store(false, Ordering::Release);
        for copy in copies {
            record_progress();
            let extent = &copy.bound.extent;
            // No other process maps a pinned copy.
            let scope = if copy.is_pinned() || is_evicted {
                CheckScope::Groups(list_groups(extent))
            } else {
                CheckScope::Direct
            };
            (self.check_segment(version, copy, scope)).context("check", &source.path)?;
            checked_bytes.fetch_add(extent.byte_count(), Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns why the health of `copy` tells nothing about it: its file is blocked, or was not read.
    fn find_absence(&self, copy: &HeldSegment, skipped: &SkippedCopies) -> Option<Absence> {
        let path = &copy.bound.source.path;
        if self.check_runner.has_timed_out(path) {
            return Some(Absence::TimedOut);
        }
        // A slow read of a receiver does not outweigh a check that has succeeded.
        let listed = self.get_file_absence(path);
        let listed = listed.filter(|absence| absence.is_final() || skipped.checked.is_none());
        listed.or(skipped.unread_files.get(path).copied())
    }

    /// Returns [`CopyReport::published_keys`] for `segments`.
    pub fn identify_published_files(
        &self,
        version: VersionId,
        segments: &RangeSet,
        skipped: &SkippedCopies,
    ) -> Result<BTreeMap<FileIdentity, RangeSet>, HolderError> {
        let (held, mut files) = (self.get_version(version), BTreeMap::<_, RangeSet>::new());
        let copies = held
            .iter()
            .flat_map(|held| self.select_necessary_copies(held, segments, skipped))
            .filter(|copy| self.find_absence(copy, skipped).is_none());
        let (pinned, published): (Vec<_>, Vec<_>) = copies.partition(|copy| copy.is_pinned());
        let pinned_keys: RangeSet = pinned
            .into_iter()
            .flat_map(|copy| copy.list_served_keys())
            .collect();
        let mut filesystems = FilesystemCache::default();
        for copy in published {
            let (keys, path) = (
                copy.list_served_keys().subtract(&pinned_keys),
                &copy.bound.source.path,
            );
            if keys.is_empty() {
                continue;
            }
            record_progress();
            let metadata = path.metadata().context("access", path)?;
            if self.identify_file(version, copy, &metadata, &mut filesystems) {
                self.request_announcement(Some(version));
            }
            let current = copy.get_file_identity();
            // Another node may have reported the file before its replacement.
            let replaced = FileIdentity::from_inode(copy.bound.source.fingerprint.inode);
            let replaced = (replaced.inode != current.inode).then_some(replaced);
            for file in [current].into_iter().chain(replaced) {
                let file_keys = files.entry(file).or_default();
                keys.iter().for_each(|run| file_keys.insert(run));
            }
        }
        Ok(files)
    }

    /// Returns the segments of `version` that the node has in published files. Those of which it
    /// serves nothing are left out, unless `includes_unserved` is set.
    pub fn list_published_segments(&self, version: VersionId, includes_unserved: bool) -> RangeSet {
        let held = self.get_version(version);
        let copies = held.iter().flat_map(|held| held.segments.values());
        let is_served =
            |copy: &HeldSegment| copy.is_intact() || !copy.list_served_keys().is_empty();
        let copies =
            copies.filter(|copy| !copy.is_pinned() && (includes_unserved || is_served(copy)));
        copies
            .map(|copy| u64::from(copy.bound.id))
            .map(|id| id..id + 1)
            .collect()
    }

    /// Returns what the node lacks of `segments`, according to the latest checks. Does no I/O.
    pub fn report_copies(
        &self,
        version: VersionId,
        segments: &RangeSet,
        skipped: &SkippedCopies,
    ) -> CopyReport {
        let (held, mut report) = (self.get_version(version), CopyReport::default());
        for id in segments.iter().flatten() {
            let copies = held
                .iter()
                .flat_map(|held| held.iter_copies(id as SegmentId));
            let copies: Vec<_> = copies.filter(|copy| !skipped.contains(copy)).collect();
            let states = copies
                .iter()
                .map(|copy| self.get_group_states(copy, skipped));
            let Some(states) = states.reduce(GroupStates::combine) else {
                for keys in get_group_keys(&(id..id + 1).into()) {
                    report.missing_keys.push(keys.clone());
                    report.damaged_keys.push(keys);
                }
                continue;
            };
            let untested = states.untested.intersect(&states.missing);
            let damaged = states.missing.subtract(&states.absent).subtract(&untested);
            let uncounted = states.uncounted.subtract(&states.missing);
            copies[0].append_keys(&uncounted, &mut report.uncounted_keys);
            let unidentified = states.unidentified.subtract(&states.uncounted);
            copies[0].append_keys(&unidentified, &mut report.unidentified_keys);
            copies[0].append_keys(&states.missing, &mut report.missing_keys);
            copies[0].append_keys(&damaged, &mut report.damaged_keys);
            copies[0].append_keys(&untested, &mut report.untested_keys);
        }
        report
    }

    /// Returns the keys of `segments` whose files have been missing for less than `delay`, and the time
    /// until the first of those reaches it. Does no I/O.
    pub fn find_awaited_keys(
        &self,
        version: VersionId,
        segments: &RangeSet,
        delay: Duration,
    ) -> Option<(RangeSet, Duration)> {
        let held = self.get_version(version)?;
        let (mut runs, mut remaining_times) = (Vec::new(), Vec::new());
        for copy in held.select_copies(segments) {
            let health = copy.health.lock().clone();
            if health.is_source_missing
                && !copy.is_volatile.load(Ordering::Relaxed)
                && let Some(remaining_time) = delay.checked_sub(copy.missing_since.get_elapsed())
            {
                let unserved = health.damaged_groups.union(copy.bound.get_absent_groups());
                runs.extend(copy.list_keys_except(&unserved));
                remaining_times.push(remaining_time);
            }
        }
        Some((
            runs.into_iter().collect(),
            remaining_times.into_iter().min()?,
        ))
    }

    /// Returns the groups of `segment` that none of the node's copies serves, if it has any copy.
    pub(super) fn find_missing_groups(
        &self,
        version: VersionId,
        segment: SegmentId,
        skipped: &SkippedCopies,
    ) -> Option<RangeSet> {
        let held = self.get_version(version)?;
        let copies = held.iter_copies(segment);
        intersect_all(copies.map(|copy| self.get_group_states(copy, skipped).missing))
    }

    /// Returns the groups of `segment` that count in pinned copies without damage.
    pub(super) fn find_pinned_groups(
        &self,
        version: VersionId,
        segment: SegmentId,
        skipped: &SkippedCopies,
    ) -> RangeSet {
        let held = self.get_version(version);
        let copies = held.iter().flat_map(|held| held.iter_copies(segment));
        copies
            .filter(|copy| copy.is_pinned() && copy.is_intact() && !skipped.contains(copy))
            .flat_map(|copy| {
                list_groups(&copy.bound.extent)
                    .subtract(&self.get_group_states(copy, skipped).uncounted)
            })
            .collect()
    }

    fn get_group_states(&self, copy: &HeldSegment, skipped: &SkippedCopies) -> GroupStates {
        let absent = copy.bound.get_absent_groups().clone();
        let Some(absence) = self.find_absence(copy, skipped) else {
            let (missing, uncounted) = (copy.list_unserved_groups(), copy.list_uncounted_groups());
            let health = copy.health.lock();
            let untested = (!health.is_source_missing).then(|| health.untested_groups.clone());
            return GroupStates {
                missing,
                unidentified: match copy.is_unidentified.load(Ordering::Relaxed) {
                    true => list_groups(&copy.bound.extent),
                    false => uncounted.clone(),
                },
                uncounted,
                untested: untested.unwrap_or_default(),
                absent,
            };
        };
        let groups = list_groups(&copy.bound.extent);
        let untested = (!absence.is_final()).then(|| groups.subtract(&absent));
        GroupStates {
            missing: groups.clone(),
            unidentified: groups.clone(),
            uncounted: groups,
            untested: untested.unwrap_or_default(),
            absent,
        }
    }

    /// Returns the copies of `segments`, except published ones for whose groups newer copies count.
    /// Their files may have been moved off a disk that now blocks.
    fn select_necessary_copies<'a>(
        &self,
        held: &'a HeldVersion,
        segments: &RangeSet,
        skipped: &SkippedCopies,
    ) -> Vec<&'a Arc<HeldSegment>> {
        let mut necessary = Vec::new();
        for id in segments.iter().flatten() {
            let mut unserved: Option<RangeSet> = None;
            for copy in held.iter_copies(id as SegmentId).rev() {
                let absent = copy.bound.get_absent_groups();
                if copy.is_pinned()
                    || unserved
                        .as_ref()
                        .is_none_or(|groups| !groups.subtract(absent).is_empty())
                {
                    necessary.push(copy);
                    let uncounted = self.get_group_states(copy, skipped).uncounted;
                    unserved = intersect_all(unserved.into_iter().chain([uncounted]));
                }
            }
        }
        necessary
    }
}

/// The groups of one segment in one or more copies.
struct GroupStates {
    /// Those that no copy is known to have intact.
    missing: RangeSet,
    /// Those for which no copy counts.
    uncounted: RangeSet,
    /// Those for which no copy on identified storage counts.
    unidentified: RangeSet,
    /// Those for which some copy has no result.
    untested: RangeSet,
    /// Those outside every copy.
    absent: RangeSet,
}

impl GroupStates {
    fn combine(self, other: Self) -> Self {
        Self {
            missing: self.missing.intersect(&other.missing),
            uncounted: self.uncounted.intersect(&other.uncounted),
            unidentified: self.unidentified.intersect(&other.unidentified),
            untested: self.untested.union(&other.untested),
            absent: self.absent.intersect(&other.absent),
        }
    }
}

impl HeldVersion {
    /// Iterates over the copies of `segments`.
    pub(super) fn select_copies(&self, segments: &RangeSet) -> impl Iterator<Item = &HeldSegment> {
        let ids = segments.iter().flatten();
        ids.flat_map(|id| self.iter_copies(id as SegmentId))
            .map(|copy| &**copy)
    }
}

impl HeldSegment {
    /// Returns the groups that this copy does not serve, or not durably, and its edge groups.
    fn list_uncounted_groups(&self) -> RangeSet {
        if self.is_volatile.load(Ordering::Relaxed) || self.is_unsynced.load(Ordering::Relaxed) {
            return list_groups(&self.bound.extent);
        }
        let unserved = self.list_unserved_groups();
        match &self.bound.fragment {
            Some(fragment) => unserved.union(&fragment.copied_groups),
            None => unserved,
        }
    }

    fn list_served_keys(&self) -> RangeSet {
        self.list_keys_except(&self.list_unserved_groups())
    }

    /// Returns the keys of the segment that are not those of `groups`.
    pub(super) fn list_keys_except(&self, groups: &RangeSet) -> RangeSet {
        let mut excluded = RangeSet::new();
        self.append_keys(groups, &mut excluded);
        RangeSet::from(SegmentKeys::new(self.bound.id, &self.bound.extent).keys).subtract(&excluded)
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

/// Evicts the hashes and the edges of `copies` from the page cache, so that a check reads what a
/// power loss would leave.
fn evict_stored_files(copies: &[&Arc<HeldSegment>]) {
    let mut files = BTreeMap::<&Path, Vec<_>>::new();
    for copy in copies {
        if let Some(edges) = &copy.edge_source {
            let positions = files.entry(&edges.path).or_default();
            positions.push(edges.get_positions(copy.bound.extent.bounds()));
        }
        let (tree, positions) = (copy.get_tree(), files.entry(&copy.trees_path).or_default());
        positions.push(tree.get_start_offset()..tree.get_end_offset());
    }
    for (path, positions) in files {
        record_progress();
        evict_pages(path, positions);
    }
}

/// Syncs and evicts the bytes of `copies`, which are in one file. Returns false if that file may have
/// kept pages, as a mapped one does.
fn flush_source_file(copies: &[Arc<HeldSegment>]) -> Result<bool, HolderError> {
    let source = &copies[0].bound.source;
    let is_unsynced = match sync_changed_file(source) {
        Err(error) if is_aborted_filesystem(&error) => {
            tracing::warn!("a changed file counts as no copy: {error}");
            true
        }
        result => result.map(|_| false)?,
    };
    record_progress();
    let mut positions = Vec::new();
    for copy in copies {
        copy.is_unsynced.store(is_unsynced, Ordering::Relaxed);
        positions.push(copy.bound.source.get_positions(copy.bound.extent.bounds()));
    }
    evict_pages(&source.path, positions.clone());
    Ok(is_evicted(&source.path, &positions))
}

fn intersect_all(sets: impl Iterator<Item = RangeSet>) -> Option<RangeSet> {
    sets.reduce(|left, right| left.intersect(&right))
}
