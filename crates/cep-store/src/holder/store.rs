//! The serving side of a holder: blocks, checks, and what it announces.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::num::NonZeroUsize;
use std::sync::Arc;

use cep_layout::{RangeSet, VersionId, VersionInfo};
use cep_messages::dispatch::Holdings;
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest};
use cep_proof::GROUP_LEVEL;
use parking_lot::{Mutex, RwLock};

use super::check::CheckScope;
use super::directory::NodeDirectory;
use super::error::HolderError;
use super::file_cache::FileCache;
use super::segment::{CopyKey, HeldSegment};
use super::version::HeldVersion;
use crate::BlockSource;
use crate::io_error::IoContext;

/// The sealed data of one node.
pub struct HolderStore {
    pub(super) directory: NodeDirectory,
    pub(super) files: FileCache,
    versions: RwLock<BTreeMap<VersionId, Arc<HeldVersion>>>,
    /// The versions whose holdings have changed since they were last taken, or saved.
    unannounced: Mutex<BTreeSet<VersionId>>,
    pub(super) unsaved: Mutex<BTreeSet<VersionId>>,
    /// The segments that a check has left damaged since the monitor last took them.
    pub(super) newly_damaged: Mutex<BTreeSet<(VersionId, CopyKey)>>,
    _lock: File,
}

impl HolderStore {
    /// Locks or creates `directory` and reads its indexes, without reading a published byte. At
    /// most `open_file_limit` files are kept open.
    pub fn open(
        directory: NodeDirectory,
        open_file_limit: NonZeroUsize,
    ) -> Result<Self, HolderError> {
        let lock = directory.lock()?;
        let mut versions = BTreeMap::new();
        for id in directory.list_versions()? {
            let version = HeldVersion::load(&directory.get_version_directory(id))?;
            versions.extend(version.map(|version| (id, Arc::new(version))));
        }
        Ok(Self {
            directory,
            files: FileCache::new(open_file_limit),
            versions: RwLock::new(versions),
            unannounced: Mutex::default(),
            unsaved: Mutex::default(),
            newly_damaged: Mutex::default(),
            _lock: lock,
        })
    }

    /// Makes the next [`Self::take_announcements`] include `version`, or every version.
    pub fn request_announcement(&self, version: Option<VersionId>) {
        let versions = version.map_or_else(|| self.list_held_versions(), |version| vec![version]);
        self.unannounced.lock().extend(versions);
    }

    /// Returns the holdings that have changed since the previous call.
    pub fn take_announcements(&self) -> Vec<Holdings> {
        let versions = std::mem::take(&mut *self.unannounced.lock());
        let versions = versions
            .into_iter()
            .filter_map(|version| self.get_version(version));
        versions.map(|version| version.get_holdings()).collect()
    }

    /// Returns the sealed identity under which the node serves `version`, if it does.
    pub fn get_version_info(&self, version: VersionId) -> Option<VersionInfo> {
        Some(self.get_version(version)?.info.clone())
    }

    pub(super) fn list_held_versions(&self) -> Vec<VersionId> {
        self.versions.read().keys().copied().collect()
    }

    pub(super) fn get_version(&self, version: VersionId) -> Option<Arc<HeldVersion>> {
        self.versions.read().get(&version).cloned()
    }

    /// Replaces or removes a version. Its files are opened anew, since they may have been replaced.
    pub(super) fn set_version(&self, id: VersionId, version: Option<HeldVersion>) {
        let previous = match version {
            Some(version) => self.versions.write().insert(id, Arc::new(version)),
            None => self.versions.write().remove(&id),
        };
        drop(previous);
        self.files.close_all();
        self.request_announcement(Some(id));
    }

    pub(super) fn check_segment(
        &self,
        version: VersionId,
        segment: &HeldSegment,
        scope: CheckScope,
    ) {
        if segment.check(&self.files, scope) {
            self.request_announcement(Some(version));
            self.unsaved.lock().insert(version);
        }
        if !segment.is_intact() {
            self.newly_damaged
                .lock()
                .insert((version, segment.get_key()));
        }
    }

    pub(super) fn get_segment(&self, version: VersionId, key: CopyKey) -> Option<Arc<HeldSegment>> {
        self.get_version(version)?.segments.get(&key).cloned()
    }

    /// Reads `block` from the copy that has the most of it.
    fn read_best_copy(
        &self,
        version: &HeldVersion,
        block: &BlockRequest,
        payload: &mut Vec<u8>,
    ) -> Result<BlockOutcome, HolderError> {
        let count_served = |copy: &HeldSegment| {
            copy.select_intact_leaves(&block.leaves)
                .get_served(block)
                .count()
        };
        let copies = version.iter_copies(block.segment);
        let Some(copy) = copies.max_by(|left, right| count_served(left).cmp(&count_served(right)))
        else {
            return Ok(BlockOutcome::absent(Absence::NotHeld));
        };
        let result = copy.read_block(&self.files, block, payload);
        Ok(result.context("read a block of", &copy.bound.source.path)?)
    }
}

impl BlockSource for HolderStore {
    fn read_block(
        &self,
        version: VersionId,
        block: &BlockRequest,
        payload: &mut Vec<u8>,
    ) -> BlockOutcome {
        let Some(held) = self.get_version(version) else {
            return BlockOutcome::absent(Absence::NotHeld);
        };
        let result = self.read_best_copy(&held, block, payload).or_else(|_| {
            // The check retires the unreadable groups, so that the others can be served.
            self.check_block(version, block);
            self.read_best_copy(&held, block, payload)
        });
        result.unwrap_or_else(|error| {
            tracing::warn!("{error}");
            BlockOutcome::absent(Absence::Damaged)
        })
    }

    fn check_block(&self, version: VersionId, block: &BlockRequest) {
        let Some(held) = self.get_version(version) else {
            return;
        };
        let runs = block.leaves.iter();
        let groups: RangeSet = runs
            .map(|run| run.start >> GROUP_LEVEL..run.end.div_ceil(1 << GROUP_LEVEL))
            .collect();
        for copy in held.iter_copies(block.segment) {
            self.check_segment(version, copy, CheckScope::Groups(groups.clone()));
        }
    }
}
