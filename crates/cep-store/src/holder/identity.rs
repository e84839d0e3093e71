//! Identifies the published files, so that one that several nodes publish counts as one copy.

use std::collections::BTreeMap;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;

use cep_layout::{RangeSet, VersionId};
use cep_messages::published_files::PublishedFiles;
use cep_messages::replication::FileIdentity;

use super::known_file::KnownFile;
use super::segment::HeldSegment;
use super::store::HolderStore;
use super::version::HeldVersion;
use crate::filesystem::{DurabilityCache, read_filesystem_uuid};

/// The number of segments in one page of published files. Each takes at most about 50 bytes.
const PAGE_SEGMENT_COUNT: usize = 16_384;

/// What one operation has learned about the file systems that it has accessed.
#[derive(Default)]
pub(super) struct FilesystemCache {
    /// By device number.
    uuids: BTreeMap<u64, Option<u128>>,
    durabilities: DurabilityCache,
}

impl HolderStore {
    /// Returns every file in which the node has `segments`, or only those of pinned copies, each with its
    /// group keys. Accesses no published file.
    pub fn list_files(
        &self,
        version: VersionId,
        segments: &RangeSet,
        is_pinned_only: bool,
    ) -> BTreeMap<FileIdentity, RangeSet> {
        let (held, mut files) = (self.get_version(version), BTreeMap::<_, RangeSet>::new());
        let mut pinned_files = BTreeMap::new();
        let copies = held.iter().flat_map(|held| held.select_copies(segments));
        for copy in copies.filter(|copy| copy.is_pinned() || !is_pinned_only) {
            let path = &copy.bound.source.path;
            let identify_pinned = || {
                let metadata = path.metadata().ok()?;
                Some(KnownFile::new(&metadata, read_filesystem_uuid(path)).identity)
            };
            let pinned_file = (copy.is_pinned())
                .then(|| *pinned_files.entry(path).or_insert_with(identify_pinned));
            let file = pinned_file.flatten();
            let keys = files.entry(file.unwrap_or_else(|| copy.get_file_identity()));
            let keys = keys.or_default();
            for run in copy.list_keys_except(copy.bound.get_absent_groups()) {
                keys.insert(run);
            }
        }
        files
    }

    /// Returns all files in which the node has published segments of `version`, in pages that fit in an
    /// entry of the log. Accesses no file.
    pub fn list_published_pages(&self, version: VersionId) -> Vec<PublishedFiles> {
        let held = self.get_version(version);
        let copies = held.iter().flat_map(|held| held.segments.values());
        let files = (copies.filter(|copy| !copy.is_pinned()))
            .map(|copy| (copy.bound.id, copy.get_file_identity()));
        let files = Vec::from_iter(files);
        let pages = files.chunks(PAGE_SEGMENT_COUNT);
        pages.map(|page| page.iter().copied().collect()).collect()
    }

    /// Records the identity of the published file of `copy`, which has `metadata`. Returns whether it is new.
    pub(super) fn identify_file(
        &self,
        version: VersionId,
        copy: &HeldSegment,
        metadata: &Metadata,
        cache: &mut FilesystemCache,
    ) -> bool {
        let uuid = *cache
            .uuids
            .entry(metadata.dev())
            .or_insert_with(|| read_filesystem_uuid(&copy.bound.source.path));
        let file = Some(KnownFile::new(metadata, uuid));
        let is_new = std::mem::replace(&mut *copy.known_file.lock(), file) != file;
        if is_new {
            // The mount above its path says nothing if a symbolic link has replaced a part of that.
            self.examine_file(version, copy, &mut cache.durabilities);
        }
        is_new
    }
}

impl HeldSegment {
    /// Returns whether `metadata` is that of the file that was identified last.
    pub(super) fn is_known_file(&self, metadata: &Metadata) -> bool {
        let known = *self.known_file.lock();
        known.is_some_and(|known| known == KnownFile::new(metadata, known.identity.filesystem_uuid))
    }

    /// Returns the identity of the published file. Until it has been examined, that is only its inode
    /// number, so in doubt it equals another node's file. Does no I/O.
    pub(super) fn get_file_identity(&self) -> FileIdentity {
        let known = self.known_file.lock().map(|file| file.identity);
        known.unwrap_or_else(|| {
            let fingerprint = self.health.lock().fingerprint;
            FileIdentity::from_inode(fingerprint.unwrap_or(self.bound.source.fingerprint).inode)
        })
    }
}

impl HeldVersion {
    /// Returns the published files from which the node serves some group that it has not pinned.
    pub(super) fn list_published_files(&self) -> PublishedFiles {
        let is_necessary = |copy: &HeldSegment| {
            let pinned = self.iter_copies(copy.bound.id);
            let pinned = pinned.filter(|other| other.is_pinned());
            let pinned_groups: RangeSet = pinned
                .flat_map(|other| other.list_served_groups())
                .collect();
            pinned_groups.is_empty() && copy.is_intact()
                || !copy
                    .list_served_groups()
                    .subtract(&pinned_groups)
                    .is_empty()
        };
        let copies = self.segments.values();
        let copies = copies.filter(|copy| !copy.is_pinned() && is_necessary(copy));
        copies
            .map(|copy| (copy.bound.id, copy.get_file_identity()))
            .collect()
    }
}
