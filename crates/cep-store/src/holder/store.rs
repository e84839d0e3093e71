//! The serving side of a holder: blocks, checks, and what it announces.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::mem::ManuallyDrop;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cep_layout::{RangeSet, VersionId, VersionInfo};
use cep_messages::dispatch::Holdings;
use cep_messages::publication::ChainEnd;
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest};
use cep_proof::Anchors;
use parking_lot::{Mutex, RwLock};

use super::check::CheckScope;
use super::combined_block::{BlockShares, read_combined_block};
use super::directory::NodeDirectory;
use super::error::HolderError;
use super::file_cache::FileCache;
use super::groups::get_covering_groups;
use super::layer_table::{CHAIN_FILE_NAME, LayerTable};
use super::marker::Markers;
use super::open_file::ReadMode;
use super::parts::has_publications;
use super::scrub::isolation::CheckRunner;
use super::segment::{CopyKey, HeldSegment};
use super::source_file::FileAbsences;
use super::uncached_block::{BlockFile, CacheMiss, UncachedBlock};
use super::version::{HeldVersion, read_index_if_readable};
use crate::BlockSource;
use crate::directory_lock::DirectoryLock;
use crate::filesystem::{Durability, DurabilityCache};
use crate::io_error::{IoContext, IoError, IoErrorClass};

/// The copy from which a block is read.
pub struct BlockLocation {
    version: VersionId,
    copy: Arc<HeldSegment>,
}

impl BlockLocation {
    /// The path of the published file.
    pub fn path(&self) -> &Path {
        &self.copy.bound.source.path
    }
}

/// The sealed data of one node.
pub struct HolderStore {
    pub(super) directory: NodeDirectory,
    pub(super) files: FileCache,
    pub(super) markers: Markers,
    pub(super) check_runner: CheckRunner,
    pub(super) directory_durability: Durability,
    /// Whether the operator has declared volatile and unidentified storage as durable.
    pub(super) trusts_storage: bool,
    versions: RwLock<BTreeMap<VersionId, Arc<HeldVersion>>>,
    /// The versions with publications that are not bound yet.
    pub(super) unbound_versions: Mutex<BTreeSet<VersionId>>,
    /// The chains of those that have a parent. Locked after `unbound_versions`.
    pub(super) open_children: Mutex<BTreeMap<VersionId, ChainEnd>>,
    pub(super) layers: RwLock<LayerTable>,
    /// The files that are not served because their reads block, or may block.
    pub(super) blocked_files: Mutex<Arc<FileAbsences>>,
    /// The paths at which a check has found another inode since they were last taken.
    replaced_files: Mutex<BTreeSet<PathBuf>>,
    /// The versions whose absences may have changed since they were last listed.
    pub(super) unlisted: Mutex<BTreeSet<VersionId>>,
    /// The versions whose holdings have changed since they were last taken, or saved.
    unannounced: Mutex<BTreeSet<VersionId>>,
    pub(super) unsaved: Mutex<BTreeSet<VersionId>>,
    /// The versions whose last save has failed. Locked during a save.
    failed_saves: Mutex<BTreeSet<VersionId>>,
    /// The segments that a check has left damaged since the monitor last took them.
    pub(super) newly_damaged: Mutex<BTreeSet<(VersionId, CopyKey)>>,
    /// The segments whose files a check has found missing since the [`MissingFileMonitor`](super::MissingFileMonitor)
    /// last took them.
    pub(super) newly_missing: Mutex<Vec<(VersionId, CopyKey)>>,
    lock: DirectoryLock,
}

impl HolderStore {
    /// Locks or creates `directory` and reads its indexes, without reading a published byte. At
    /// most `open_file_limit` files are kept open.
    pub fn open(
        directory: NodeDirectory,
        open_file_limit: NonZeroUsize,
    ) -> Result<Self, HolderError> {
        let lock = directory.lock()?;
        directory.remove_pinning_files();
        directory.sync_files()?;
        let markers = Markers::open(directory.clone())?;
        let (mut versions, mut unbound_versions) = (BTreeMap::new(), BTreeSet::new());
        let (mut layers, mut open_children) = (LayerTable::default(), BTreeMap::new());
        for id in directory.list_versions()? {
            let path = directory.get_version_directory(id);
            if has_publications(&path)? {
                unbound_versions.insert(id);
                let end = read_index_if_readable(&path.join(CHAIN_FILE_NAME))?;
                open_children.extend(end.map(|end| (id, end)));
            }
            let version = HeldVersion::load(&path)?;
            version
                .iter()
                .for_each(|version| layers.insert(&version.info));
            versions.extend(version.map(|version| (id, Arc::new(version))));
        }
        let store = Self {
            directory_durability: directory.examine_storage()?,
            trusts_storage: false,
            directory,
            files: FileCache::new(open_file_limit),
            markers,
            check_runner: CheckRunner::new(Duration::MAX),
            versions: RwLock::new(versions),
            unbound_versions: Mutex::new(unbound_versions),
            open_children: Mutex::new(open_children),
            layers: RwLock::new(layers),
            blocked_files: Mutex::default(),
            replaced_files: Mutex::default(),
            unlisted: Mutex::default(),
            unannounced: Mutex::default(),
            unsaved: Mutex::default(),
            failed_saves: Mutex::default(),
            newly_damaged: Mutex::default(),
            newly_missing: Mutex::default(),
            lock,
        };
        store.examine_all_mounts();
        Ok(store)
    }

    /// Fails if the path of the data directory no longer leads to the one that the node owns.
    pub fn check_directory(&self) -> Result<(), HolderError> {
        Ok(self.lock.check_ownership()?)
    }

    /// Returns once another process has taken the data directory over.
    pub async fn wait_for_takeover(&self) -> HolderError {
        self.lock.wait_for_takeover().await.into()
    }

    /// Makes the next [`Self::take_announcements`] include `version`, or every version.
    pub fn request_announcement(&self, version: Option<VersionId>) {
        let versions = version.map_or_else(|| self.list_held_versions(), |version| vec![version]);
        self.unlisted.lock().extend(&versions);
        self.unannounced.lock().extend(versions);
    }

    /// Returns the holdings that have changed since the previous call. Those of a version that the
    /// node no longer has are empty.
    pub fn take_announcements(&self) -> Vec<Holdings> {
        let versions = std::mem::take(&mut *self.unannounced.lock());
        let blocked_files = self.blocked_files.lock().clone();
        let get_holdings = |version| {
            let is_bound = !self.unbound_versions.lock().contains(&version);
            match self.get_version(version) {
                Some(held) => Some(held.get_holdings(&blocked_files)),
                None => is_bound.then(|| Holdings::new(version, RangeSet::new())),
            }
        };
        versions.into_iter().filter_map(get_holdings).collect()
    }

    /// Announces and lists the segments in `files` as unserved, until the next call. So are those whose
    /// scrub has timed out.
    pub fn set_blocked_files(&self, mut files: FileAbsences) {
        let timed_out = self.check_runner.list_timed_out_files().into_iter();
        files.extend(timed_out.map(|path| (path.into(), Absence::TimedOut)));
        let files = Arc::new(files);
        let previous = std::mem::replace(&mut *self.blocked_files.lock(), files.clone());
        if previous != files {
            self.request_announcement(None);
        }
    }

    /// Returns why the file at `path` is not served, if its reads block or may block. Does no I/O.
    pub fn get_file_absence(&self, path: &Path) -> Option<Absence> {
        self.blocked_files.lock().get(path).copied()
    }

    /// Returns the paths at which a check has found another file since the previous call.
    pub fn take_replaced_files(&self) -> BTreeSet<PathBuf> {
        std::mem::take(&mut *self.replaced_files.lock())
    }

    /// Stops reading from the open files at the paths that `is_replaced`, and stops waiting for their
    /// checks. Does not block.
    pub fn close_files(&self, is_replaced: impl Fn(&Path) -> bool) {
        self.check_runner.abandon_checks(&is_replaced);
        let versions = Vec::from_iter(self.versions.read().values().cloned());
        for copy in versions.iter().flat_map(|held| held.segments.values()) {
            copy.check_lock
                .abandon_owner_if(|| is_replaced(&copy.bound.source.path));
        }
        let files = self.files.remove_files(is_replaced);
        files
            .iter()
            .for_each(|file| file.is_replaced.store(true, Ordering::Relaxed));
        if !files.is_empty() {
            let mut files = ManuallyDrop::new(files);
            // Without a thread they stay open, since `close` waits for a blocked file system.
            let _ = std::thread::Builder::new().spawn(move || drop(std::mem::take(&mut *files)));
        }
    }

    /// Returns the sealed identity under which the node serves `version`, if it does.
    pub fn get_version_info(&self, version: VersionId) -> Option<VersionInfo> {
        Some(self.get_version(version)?.info.clone())
    }

    /// Returns the segments of `version` of which the node has pinned copies.
    pub fn list_pinned_segments(&self, version: VersionId) -> RangeSet {
        let held = self.get_version(version);
        let copies = held.iter().flat_map(|held| held.segments.values());
        let ids = copies
            .filter(|copy| copy.is_pinned())
            .map(|copy| u64::from(copy.bound.id));
        ids.map(|id| id..id + 1).collect()
    }

    /// Returns the segments of `version` of which the node has copies of `--appendable`.
    pub fn list_preserved_segments(&self, version: VersionId) -> RangeSet {
        let Some(held) = self.get_version(version) else {
            return RangeSet::new();
        };
        let bound = held.segments.values().map(|copy| &copy.bound);
        let preserved = bound.filter(|bound| held.locate_preserved_copy(bound).is_some());
        preserved
            .map(|bound| bound.id.into()..u64::from(bound.id) + 1)
            .collect()
    }

    /// Returns each segment of which the node has a copy, with its size, in the order of their IDs.
    pub fn list_segment_sizes(&self) -> Vec<(VersionId, cep_layout::SegmentId, u64)> {
        let versions = Vec::from_iter(self.versions.read().clone());
        let mut sizes = Vec::from_iter(versions.iter().flat_map(|(id, held)| {
            let copies = held.segments.values();
            copies.map(|copy| (*id, copy.bound.id, copy.bound.extent.byte_count()))
        }));
        sizes.sort_unstable();
        sizes.dedup();
        sizes
    }

    /// Returns the versions that the node serves.
    pub fn list_held_versions(&self) -> Vec<VersionId> {
        self.versions.read().keys().copied().collect()
    }

    pub(super) fn get_version(&self, version: VersionId) -> Option<Arc<HeldVersion>> {
        self.versions.read().get(&version).cloned()
    }

    /// Replaces or removes a version. Its files are opened anew, since they may have been replaced.
    pub(super) fn set_version(&self, id: VersionId, version: Option<HeldVersion>) {
        if let Some(version) = &version {
            self.examine_mounts(version, self.get_version(id).as_deref());
        }
        let info = version.as_ref().map(|version| version.info.clone());
        let previous = match version {
            Some(version) => self.versions.write().insert(id, Arc::new(version)),
            None => self.versions.write().remove(&id),
        };
        match (previous, info) {
            (None, Some(added)) => self.layers.write().insert(&added),
            (Some(removed), None) => self.layers.write().remove(&removed.info),
            _ => {}
        }
        self.request_announcement(Some(id));
        self.files.close_all();
    }

    pub(super) fn check_segment(
        &self,
        version: VersionId,
        segment: &HeldSegment,
        scope: CheckScope,
    ) -> std::io::Result<()> {
        let get_inode = || {
            segment
                .health
                .lock()
                .fingerprint
                .map(|fingerprint| fingerprint.inode)
        };
        let previous_inode = get_inode();
        let is_changed = segment.check(&self.files, scope)?;
        if segment.may_have_returned.swap(false, Ordering::Relaxed) || is_changed {
            self.unlisted.lock().insert(version);
            if segment.is_source_missing() {
                self.newly_missing.lock().push((version, segment.get_key()));
            }
        }
        if is_changed {
            if get_inode() != previous_inode {
                self.replaced_files
                    .lock()
                    .insert(segment.bound.source.path.clone());
            }
            // A missing file keeps its last durability. Its examination would read the mount table.
            if !segment.health.lock().is_source_missing {
                self.examine_file(version, segment, &mut DurabilityCache::default());
            }
            self.record_health_change(version);
        }
        if !segment.is_intact() {
            self.newly_damaged
                .lock()
                .insert((version, segment.get_key()));
        }
        Ok(())
    }

    pub(super) fn record_health_change(&self, version: VersionId) {
        self.request_announcement(Some(version));
        self.unsaved.lock().insert(version);
    }

    fn record_failed_read(&self, version: VersionId, copy: &HeldSegment) {
        self.newly_damaged.lock().insert((version, copy.get_key()));
        self.request_announcement(Some(version));
    }

    /// Brings `positions` of `source` into the page cache, by reading them into `buffer`. Returns
    /// whether that has needed the disk.
    pub fn prefetch(
        &self,
        source: &BlockFile,
        positions: Range<u64>,
        buffer: &mut Vec<u8>,
    ) -> bool {
        source.prefetch(positions, buffer).unwrap_or_else(|_| {
            self.record_failed_read(source.version, &source.copy);
            true
        })
    }

    /// Passes the copies in which a failed read has left groups of `block` untested to the monitor.
    /// Returns whether there are any.
    fn record_untested_groups(&self, version: VersionId, block: &BlockRequest) -> bool {
        let (version, segment) = self.resolve_segment(version, block.segment);
        let (held, mut has_untested) = (self.get_version(version), false);
        let groups: RangeSet = block.leaves.iter().map(get_covering_groups).collect();
        for copy in held.iter().flat_map(|held| held.iter_copies(segment)) {
            if !copy
                .health
                .lock()
                .untested_groups
                .intersect(&groups)
                .is_empty()
            {
                self.record_failed_read(version, copy);
                has_untested = true;
            }
        }
        has_untested
    }

    /// Durably records what the checks have found. The next call repeats a failed write.
    pub fn save_health(&self) {
        let mut failed = self.failed_saves.lock();
        let previously_failed = std::mem::take(&mut *failed);
        let unsaved = std::mem::take(&mut *self.unsaved.lock());
        for &id in unsaved.union(&previously_failed) {
            if let Some(Err(error)) = self.get_version(id).map(|version| version.save_health()) {
                failed.insert(id);
                if !previously_failed.contains(&id) {
                    tracing::warn!("{error}");
                }
            }
        }
    }

    pub(super) fn get_segment(&self, version: VersionId, key: CopyKey) -> Option<Arc<HeldSegment>> {
        self.get_version(version)?.segments.get(&key).cloned()
    }

    /// Returns the published file from which `block` is read. Does no I/O.
    pub fn get_block_path(
        &self,
        version: VersionId,
        block: &BlockRequest,
    ) -> Result<Arc<Path>, Absence> {
        Ok(self.locate_block(version, block)?.path().into())
    }

    /// Returns the files besides [`Self::get_block_path`] from which `block` is read, each with its
    /// part of `block`. Does no I/O.
    pub fn list_further_files(
        &self,
        version: VersionId,
        block: &BlockRequest,
    ) -> Vec<(Arc<Path>, BlockRequest)> {
        let Ok(best) = self.find_best_copy(version, block) else {
            return Vec::new();
        };
        let shares = self
            .split_block(version, block, &best)
            .into_iter()
            .flatten();
        shares
            .filter(|(copy, _)| copy.bound.source.path != best.bound.source.path)
            .map(|(copy, leaves)| {
                let (segment, anchors) = (block.segment, Anchors::root());
                (
                    copy.bound.source.path.as_path().into(),
                    BlockRequest {
                        segment,
                        leaves,
                        anchors,
                    },
                )
            })
            .collect()
    }

    /// Does what [`BlockSource::read_block`] does, or leaves `payload` unchanged if that would
    /// exceed `mode`.
    pub fn try_read_block(
        &self,
        version: VersionId,
        block: &BlockRequest,
        mode: ReadMode,
        payload: &mut Vec<u8>,
    ) -> Result<BlockOutcome, CacheMiss> {
        match self.locate_block(version, block) {
            Ok(location) => self.try_read_located_block(location, block, mode, payload),
            Err(reason) => Ok(BlockOutcome::absent(reason)),
        }
    }

    /// Returns the copy from which `block` is read. Does no I/O.
    pub fn locate_block(
        &self,
        version: VersionId,
        block: &BlockRequest,
    ) -> Result<BlockLocation, Absence> {
        let copy = self.find_best_copy(version, block)?;
        Ok(BlockLocation { version, copy })
    }

    /// Like [`Self::try_read_block`], for the `location` of `block`.
    pub fn try_read_located_block(
        &self,
        BlockLocation { version, copy }: BlockLocation,
        block: &BlockRequest,
        mode: ReadMode,
        payload: &mut Vec<u8>,
    ) -> Result<BlockOutcome, CacheMiss> {
        if copy.is_source_missing() || self.split_block(version, block, &copy).is_some() {
            return match mode {
                ReadMode::Blocking => Ok(self.read_block(version, block, payload)),
                _ => Err(CacheMiss::MayBlock),
            };
        }
        match copy.read_block(&self.files, block, mode, payload) {
            Ok(outcome) => Ok(outcome),
            Err(_) if mode == ReadMode::Nonblocking => Err(CacheMiss::MayBlock),
            Err(error) => {
                if error.kind() != ErrorKind::WouldBlock {
                    self.record_untested_groups(version, block);
                }
                if mode != ReadMode::Blocking
                    && error.kind() == ErrorKind::WouldBlock
                    && let (layer, _) = self.resolve_segment(version, block.segment)
                    && let Ok(uncached) = UncachedBlock::locate(layer, copy, &self.files, block)
                {
                    return Err(CacheMiss::Uncached(uncached));
                }
                Ok(self.read_block(version, block, payload))
            }
        }
    }

    /// Returns the newest copy that serves the most of `block`, or why there is none. A copy in a
    /// blocked file is chosen only if no other serves any of it.
    pub(super) fn find_best_copy(
        &self,
        version: VersionId,
        block: &BlockRequest,
    ) -> Result<Arc<HeldSegment>, Absence> {
        let reason = self.get_unheld_reason(version, block.segment);
        let (version, segment) = self.resolve_segment(version, block.segment);
        let get_rank = |copy: &HeldSegment| {
            let outcome = copy.select_intact_leaves(&block.leaves);
            let served_count = outcome.get_served(block).count();
            let may_recover =
                matches!(outcome, BlockOutcome::Partial { reason, .. } if !reason.is_final());
            (
                served_count > 0 && !self.is_blocked(copy),
                served_count,
                may_recover,
            )
        };
        let version = self.get_version(version).ok_or(reason)?;
        let copies = version.iter_copies(segment);
        let copy = copies.max_by(|left, right| get_rank(left).cmp(&get_rank(right)));
        copy.cloned().ok_or(reason)
    }

    /// Divides `block` among the copies of its segment, unless `best` serves as much as all of them.
    fn split_block(
        &self,
        version: VersionId,
        block: &BlockRequest,
        best: &Arc<HeldSegment>,
    ) -> Option<BlockShares> {
        let BlockOutcome::Partial { served, .. } = best.select_intact_leaves(&block.leaves) else {
            return None;
        };
        let mut remaining = block.leaves.subtract(&served);
        let mut shares = vec![(best.clone(), served)];
        let (version, segment) = self.resolve_segment(version, block.segment);
        for copy in self.get_version(version)?.iter_copies(segment).rev() {
            let leaves = copy
                .select_intact_leaves(&block.leaves)
                .get_served(block)
                .intersect(&remaining);
            if !leaves.is_empty() && !self.is_blocked(copy) {
                remaining = remaining.subtract(&leaves);
                shares.push((copy.clone(), leaves));
            }
        }
        shares.retain(|(_, leaves)| !leaves.is_empty());
        (shares.len() > 1).then_some(shares)
    }

    fn is_blocked(&self, copy: &HeldSegment) -> bool {
        self.get_file_absence(&copy.bound.source.path).is_some()
    }

    fn read_best_copy(
        &self,
        version: VersionId,
        block: &BlockRequest,
        payload: &mut Vec<u8>,
    ) -> Result<BlockOutcome, IoError> {
        let copy = match self.find_best_copy(version, block) {
            Ok(copy) => copy,
            Err(reason) => return Ok(BlockOutcome::absent(reason)),
        };
        let result = match self.split_block(version, block, &copy) {
            Some(shares) => read_combined_block(&shares, &self.files, block, payload),
            None => copy.read_block(&self.files, block, ReadMode::Blocking, payload),
        };
        result.context("read a block of", &copy.bound.source.path)
    }

    /// Checks the groups of `block` in each of its copies, and returns any transient error.
    fn check_copies(&self, version: VersionId, block: &BlockRequest) -> std::io::Result<()> {
        let (layer, segment) = self.resolve_segment(version, block.segment);
        let Some(held) = self.get_version(layer) else {
            return Ok(());
        };
        let groups: RangeSet = block.leaves.iter().map(get_covering_groups).collect();
        // A read that has failed slowly has made its own file count as blocked.
        let best_copy = self.find_best_copy(version, block);
        let best_key = best_copy.map(|copy| copy.get_key());
        held.iter_copies(segment)
            .filter(|copy| Ok(copy.get_key()) == best_key || !self.is_blocked(copy))
            .map(|copy| self.check_segment(layer, copy, CheckScope::Groups(groups.clone())))
            .fold(Ok(()), Result::and)
    }
}

impl BlockSource for HolderStore {
    fn read_block(
        &self,
        version: VersionId,
        block: &BlockRequest,
        payload: &mut Vec<u8>,
    ) -> BlockOutcome {
        let (layer, _) = self.resolve_segment(version, block.segment);
        // A missing file may have returned since its last check.
        if let Ok(copy) = self.find_best_copy(version, block)
            && copy.is_source_missing()
            && (self.check_segment(layer, &copy, CheckScope::Groups(RangeSet::new()))).is_err()
        {
            return BlockOutcome::absent(Absence::Untested);
        }
        let mut is_check_failed = false;
        let result = self.read_best_copy(version, block, payload).or_else(|_| {
            // The check retires the unreadable groups, so that the others can be served.
            if !self.record_untested_groups(version, block) {
                is_check_failed = self.check_copies(version, block).is_err();
            }
            self.read_best_copy(version, block, payload)
        });
        result.unwrap_or_else(|error| {
            tracing::warn!("{error}");
            if (is_check_failed || error.get_class() == IoErrorClass::Transient)
                && let Ok(copy) = self.find_best_copy(version, block)
            {
                copy.add_untested_groups(&block.leaves.iter().map(get_covering_groups).collect());
                self.record_failed_read(layer, &copy);
                return BlockOutcome::absent(Absence::Untested);
            }
            BlockOutcome::absent(match self.record_untested_groups(version, block) {
                true => Absence::Untested,
                false => Absence::Damaged,
            })
        })
    }

    fn check_block(&self, version: VersionId, block: &BlockRequest) {
        if let Err(error) = self.check_copies(version, block) {
            tracing::warn!("cannot check a block: {error}");
        }
    }
}
