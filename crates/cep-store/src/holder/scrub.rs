//! The check of whole segments on an operator's request, and the report of what the node lacks.

pub(super) mod direct_file;
pub(super) mod page_cache;
mod recheck;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::UNIX_EPOCH;

use cep_layout::{RangeSet, SegmentId, VersionId};
use cep_messages::replication::{CopyReport, FileIdentity, SegmentKeys, get_group_keys};

use self::page_cache::{evict_pages, is_evicted};
use super::check::CheckScope;
use super::error::HolderError;
use super::file_sync::{is_aborted_filesystem, sync_changed_file};
use super::groups::list_groups;
use super::progress::record_progress;
use super::segment::{CopyKey, HeldSegment};
use super::store::HolderStore;
use super::version::HeldVersion;
use crate::filesystem::{DurabilityCache, read_filesystem_uuid};
use crate::io_error::IoContext;

/// The copies that a check has not read. The default skips none.
#[derive(Clone, Default)]
pub struct SkippedCopies {
    /// The copies that were unnecessary, because later ones were intact at that time.
    older: BTreeSet<CopyKey>,
    checked: Option<BTreeSet<CopyKey>>,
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
    /// Hashes all bytes that the disks have of the necessary copies of `segments`, and retires or
    /// restores their groups. Adds the size of each copy to `checked_bytes`.
    pub fn scrub_segments(
        &self,
        version: VersionId,
        segments: &RangeSet,
        checked_bytes: &AtomicU64,
    ) -> Result<SkippedCopies, HolderError> {
        let Some(held) = self.get_version(version) else {
            return Ok(SkippedCopies {
                older: BTreeSet::new(),
                checked: Some(BTreeSet::new()),
            });
        };
        let mut checked = BTreeSet::new();
        // Damage in one copy makes an older one necessary.
        loop {
            let mut copies = held.select_necessary_copies(segments);
            copies.retain(|copy| checked.insert(copy.get_key()));
            if copies.is_empty() {
                let keys = held.select_copies(segments).map(HeldSegment::get_key);
                return Ok(SkippedCopies {
                    older: keys.filter(|key| !checked.contains(key)).collect(),
                    checked: Some(checked),
                });
            }
            self.scrub_copies(version, &copies, checked_bytes)?;
        }
    }

    fn scrub_copies(
        &self,
        version: VersionId,
        copies: &[&HeldSegment],
        checked_bytes: &AtomicU64,
    ) -> Result<(), HolderError> {
        let cached_files = flush_page_cache(copies.iter().copied())?;
        let mut durabilities = DurabilityCache::default();
        for copy in copies {
            record_progress();
            self.examine_file(version, copy, &mut durabilities);
            let extent = &copy.bound.extent;
            // No other process maps a pinned copy.
            let scope = if !copy.is_pinned() && cached_files.contains(&*copy.bound.source.path) {
                CheckScope::Direct
            } else {
                CheckScope::Groups(list_groups(extent))
            };
            self.check_segment(version, copy, scope);
            checked_bytes.fetch_add(extent.byte_count(), Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns [`CopyReport::published_keys`] for `segments`.
    pub fn identify_published_files(
        &self,
        version: VersionId,
        segments: &RangeSet,
    ) -> Result<BTreeMap<FileIdentity, RangeSet>, HolderError> {
        let (held, mut files) = (self.get_version(version), BTreeMap::<_, RangeSet>::new());
        let copies = held
            .iter()
            .flat_map(|held| held.select_necessary_copies(segments));
        let (pinned, published): (Vec<_>, Vec<_>) = copies.partition(|copy| copy.is_pinned());
        let pinned_keys: RangeSet = pinned
            .into_iter()
            .flat_map(HeldSegment::list_served_keys)
            .collect();
        let mut uuids = BTreeMap::new();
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
            let birth_time = metadata.created().ok();
            let birth_time = birth_time.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
            let current = FileIdentity {
                inode: metadata.ino(),
                birth_time: birth_time
                    .filter(|time| !time.is_zero())
                    .map(|time| time.as_millis() as u64),
                filesystem_uuid: *uuids
                    .entry(metadata.dev())
                    .or_insert_with(|| read_filesystem_uuid(&File::open(path).ok()?)),
            };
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
            let uncounted = copies.iter().map(|copy| copy.list_uncounted_groups());
            let uncounted = intersect_all(uncounted)
                .unwrap_or_default()
                .subtract(&missing);
            copies[0].append_keys(&uncounted, &mut report.uncounted_keys);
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

impl HeldVersion {
    /// Iterates over the copies of `segments`.
    pub(super) fn select_copies(&self, segments: &RangeSet) -> impl Iterator<Item = &HeldSegment> {
        let ids = segments.iter().flatten();
        ids.flat_map(|id| self.iter_copies(id as SegmentId))
            .map(|copy| &**copy)
    }

    /// Returns the copies of `segments`, except published ones for whose groups newer copies count.
    /// Their files may have been moved off a disk that now blocks.
    fn select_necessary_copies(&self, segments: &RangeSet) -> Vec<&HeldSegment> {
        let mut necessary = Vec::new();
        for id in segments.iter().flatten() {
            let mut unserved: Option<RangeSet> = None;
            for copy in self.iter_copies(id as SegmentId).rev() {
                let absent = copy.bound.get_absent_groups();
                if copy.is_pinned()
                    || unserved
                        .as_ref()
                        .is_none_or(|groups| !groups.subtract(absent).is_empty())
                {
                    necessary.push(&**copy);
                    unserved =
                        intersect_all(unserved.into_iter().chain([copy.list_uncounted_groups()]));
                }
            }
        }
        necessary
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
        let mut unserved = RangeSet::new();
        self.append_keys(&self.list_unserved_groups(), &mut unserved);
        RangeSet::from(SegmentKeys::new(self.bound.id, &self.bound.extent).keys).subtract(&unserved)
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

/// Evicts the bytes and the hashes of `copies` from the page cache, so that a check reads what a
/// power loss would leave. Returns the files that may have kept pages, as a mapped one does.
fn flush_page_cache<'a>(
    copies: impl Iterator<Item = &'a HeldSegment>,
) -> Result<BTreeSet<&'a Path>, HolderError> {
    let mut unsynced_paths = BTreeSet::new();
    let mut files = BTreeMap::<&Path, Vec<_>>::new();
    for copy in copies {
        let (source, tree) = (&copy.bound.source, copy.get_tree());
        let positions = files.entry(&source.path).or_default();
        if positions.is_empty() {
            record_progress();
            match sync_changed_file(source) {
                Err(error) if is_aborted_filesystem(&error) => {
                    tracing::warn!("a changed file counts as no copy: {error}");
                    unsynced_paths.insert(&source.path);
                }
                result => drop(result?),
            }
        }
        let is_unsynced = unsynced_paths.contains(&source.path);
        copy.is_unsynced.store(is_unsynced, Ordering::Relaxed);
        positions.push(source.get_positions(copy.bound.extent.bounds()));
        if let Some(edges) = &copy.edge_source {
            let positions = files.entry(&edges.path).or_default();
            positions.push(edges.get_positions(copy.bound.extent.bounds()));
        }
        let positions = files.entry(&copy.trees_path).or_default();
        positions.push(tree.get_start_offset()..tree.get_end_offset());
    }
    files.retain(|path, positions| {
        record_progress();
        evict_pages(path, positions.clone());
        !is_evicted(path, positions)
    });
    Ok(files.into_keys().collect())
}

fn intersect_all(sets: impl Iterator<Item = RangeSet>) -> Option<RangeSet> {
    sets.reduce(|left, right| left.intersect(&right))
}
