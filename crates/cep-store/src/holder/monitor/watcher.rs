//! Learns from inotify which files on local file systems may have changed.
//!
//! It watches the directory of each file, and the ancestors of that for moves. The monitor's poll
//! finds the rest: changes on shared file systems, through another hard link, or without a watch.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cep_layout::VersionId;
use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use super::runner::{Job, JobRunner, JobTarget};
use crate::MountTable;
use crate::holder::segment::{CopyKey, HeldSegment};
use crate::holder::store::HolderStore;
use crate::holder::version::HeldVersion;

/// The limit of the local segments that one step returns. Their `stat` needs no server.
const MAX_SEGMENTS_PER_STEP: usize = 25_000;
/// The limit of the directories that one step starts to watch.
const MAX_DIRECTORIES_PER_STEP: usize = 1_000;
/// The limit of the watches. All programs of a user share `fs.inotify.max_user_watches`.
const MAX_WATCH_COUNT: usize = 16_384;
/// A directory that could not be watched, such as a missing one, is tried again after this many steps.
const RETRY_STEP_COUNT: u64 = 20;
const DIRECTORY_EVENTS: WatchFlags = WatchFlags::MOVE_SELF.union(WatchFlags::DELETE_SELF);
const FILE_EVENTS: WatchFlags = WatchFlags::MODIFY
    .union(WatchFlags::ATTRIB)
    .union(WatchFlags::CREATE)
    .union(WatchFlags::DELETE)
    .union(WatchFlags::MOVE);

type SegmentKey = (VersionId, CopyKey);

pub(super) struct Watcher {
    /// A store with at most this many segments needs no watches, since the poll visits all at once.
    polled_count: usize,
    watches: Option<Watches>,
    /// The segments that events have named, and that no step has returned yet.
    changed: BTreeSet<SegmentKey>,
    step_count: u64,
}

/// One inotify instance. It is replaced when events are lost, or a watched directory moves.
struct Watches {
    shared: Arc<SharedWatches>,
    /// Each version with its copies in the order of their paths' bytes.
    versions: BTreeMap<VersionId, (Arc<HeldVersion>, Vec<Arc<HeldSegment>>)>,
    /// The directories that the next steps start to watch.
    queued_directories: BTreeSet<PathBuf>,
    /// The number of the copies of each of `versions` in each directory.
    copy_counts: BTreeMap<(PathBuf, VersionId), usize>,
}

/// What the jobs that add watches use.
struct SharedWatches {
    inotify: OwnedFd,
    /// The paths of each watch. A bind mount gives a directory several.
    paths: Mutex<BTreeMap<i32, BTreeSet<PathBuf>>>,
    /// The inverse of `paths`.
    ids: Mutex<BTreeMap<PathBuf, i32>>,
    /// The segments that have no watch yet, by directory.
    unwatched: Mutex<BTreeMap<PathBuf, Vec<SegmentKey>>>,
    /// The segments that may have changed before their watch was added.
    unchecked: Mutex<Vec<SegmentKey>>,
}

impl Watcher {
    pub(super) fn new(polled_count: usize) -> Self {
        Self {
            polled_count,
            watches: None,
            changed: BTreeSet::new(),
            step_count: 0,
        }
    }

    /// Counts the files at the paths that `is_remounted` as changed, and watches them anew.
    pub(super) fn handle_remounts(&mut self, is_remounted: impl Fn(&Path) -> bool) {
        self.watches.take_if(|watches| {
            let mut has_remount = false;
            for (&version, (_, copies)) in &watches.versions {
                for copy in copies
                    .iter()
                    .filter(|copy| is_remounted(&copy.bound.source.path))
                {
                    self.changed.insert((version, copy.get_key()));
                    has_remount = true;
                }
            }
            has_remount
        });
    }

    /// Watches the new files of `store`, and returns the next segments whose files may have changed.
    pub(super) fn take_changed_segments(
        &mut self,
        store: &HolderStore,
        mounts: &MountTable,
        runner: &mut JobRunner,
    ) -> Vec<SegmentKey> {
        let ids = store.list_held_versions();
        let versions = Vec::from_iter(ids.iter().filter_map(|&id| store.get_version(id)));
        self.watches.take_if(|watches| {
            watches.retain_versions(&ids);
            !watches.read_events(&mut self.changed)
        });
        let segment_count: usize = versions.iter().map(|held| held.segments.len()).sum();
        if self.watches.is_none() && segment_count > self.polled_count {
            self.watches = Watches::create();
        }
        let changed = std::iter::from_fn(|| self.changed.pop_first());
        let mut segments = Vec::from_iter(changed.take(MAX_SEGMENTS_PER_STEP));
        self.step_count += 1;
        if let Some(watches) = &mut self.watches {
            versions
                .into_iter()
                .for_each(|held| watches.add_version(held, mounts));
            if self.step_count.is_multiple_of(RETRY_STEP_COUNT)
                && watches.queued_directories.is_empty()
            {
                watches
                    .queued_directories
                    .extend(watches.shared.unwatched.lock().keys().cloned());
            }
            watches.watch_directories(runner);
            let mut unchecked = watches.shared.unchecked.lock();
            let start = unchecked
                .len()
                .saturating_sub(MAX_SEGMENTS_PER_STEP - segments.len());
            segments.extend(unchecked.drain(start..));
        }
        segments
    }
}

impl Watches {
    fn create() -> Option<Self> {
        let shared = SharedWatches {
            inotify: inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?,
            paths: Mutex::default(),
            ids: Mutex::default(),
            unwatched: Mutex::default(),
            unchecked: Mutex::default(),
        };
        Some(Self {
            shared: Arc::new(shared),
            versions: BTreeMap::new(),
            queued_directories: BTreeSet::new(),
            copy_counts: BTreeMap::new(),
        })
    }

    /// Forgets the versions that are not among the sorted `ids`, and the watches that only they need.
    fn retain_versions(&mut self, ids: &[VersionId]) {
        let removed = (self.versions).extract_if(.., |id, _| ids.binary_search(id).is_err());
        for (id, (_, copies)) in Vec::from_iter(removed) {
            self.release_directories(id, &copies);
        }
    }

    /// Subtracts `copies` from the counts, and stops watching the directories that lead to no copy.
    fn release_directories(&mut self, version: VersionId, copies: &[Arc<HeldSegment>]) {
        for (directory, count) in iter_directories(copies) {
            let key = (directory.to_owned(), version);
            let remaining = self.copy_counts.entry(key.clone()).or_default();
            *remaining -= count;
            if *remaining > 0 {
                continue;
            }
            self.copy_counts.remove(&key);
            if self.iter_versions_in(directory).next().is_none() {
                self.shared.unwatched.lock().remove(directory);
            }
            for path in directory.ancestors() {
                if self.iter_directories_within(path).next().is_some() {
                    break;
                }
                self.shared.remove_watch(path);
            }
        }
    }

    /// Iterates over the directories with copies at or below `path`, once for each of their versions.
    fn iter_directories_within(&self, path: &Path) -> impl Iterator<Item = &(PathBuf, VersionId)> {
        let later = self.copy_counts.range((path.to_owned(), VersionId(0))..);
        later
            .map(|(key, _)| key)
            .take_while(move |key| key.0.starts_with(path))
    }

    /// Iterates over the versions that have copies directly in `directory`.
    fn iter_versions_in(&self, directory: &Path) -> impl Iterator<Item = VersionId> {
        let keys = self.iter_directories_within(directory);
        keys.map_while(move |(path, version)| (path == directory).then_some(*version))
    }

    /// Returns the segments whose file is at `path` or below it.
    fn list_segments_within(&self, path: &Path) -> Vec<SegmentKey> {
        let siblings = path
            .parent()
            .into_iter()
            .flat_map(|parent| self.iter_versions_in(parent));
        let descendants = self.iter_directories_within(path).map(|key| key.1);
        let versions = BTreeSet::from_iter(siblings.chain(descendants)).into_iter();
        let list_keys =
            |id| find_copies_within(&self.versions[&id].1, path).map(move |key| (id, key));
        versions.flat_map(list_keys).collect()
    }

    /// Forgets the watch `id`, which the kernel has removed with its directory, and awaits a new directory.
    fn handle_deletion(&mut self, id: i32) {
        let directories = self.shared.paths.lock().remove(&id);
        for directory in directories.into_iter().flatten() {
            let mut ids = self.shared.ids.lock();
            if ids.get(&directory) == Some(&id) {
                ids.remove(&directory);
            }
            drop(ids);
            if self.iter_versions_in(&directory).next().is_some() {
                let segments = self.list_segments_within(&directory);
                self.queued_directories.insert(directory.clone());
                self.shared.unwatched.lock().insert(directory, segments);
            }
        }
    }

    /// Adds the segments that the queued events concern to `changed`. Returns false if events were
    /// lost, or if a watched directory has moved.
    fn read_events(&mut self, changed: &mut BTreeSet<SegmentKey>) -> bool {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let shared = self.shared.clone();
        let mut reader = inotify::Reader::new(&shared.inotify, &mut buffer);
        let (mut paths, mut is_current) = (BTreeSet::new(), true);
        // The limit ends the loop while a program writes faster than it reads.
        for _ in 0..MAX_SEGMENTS_PER_STEP {
            let Ok(event) = reader.next() else {
                break;
            };
            is_current &= !event
                .events()
                .intersects(ReadFlags::QUEUE_OVERFLOW | ReadFlags::MOVE_SELF);
            let name = event
                .file_name()
                .map(|name| OsStr::from_bytes(name.to_bytes()));
            for directory in self
                .shared
                .paths
                .lock()
                .get(&event.wd())
                .into_iter()
                .flatten()
            {
                paths.insert(name.map_or_else(|| directory.clone(), |name| directory.join(name)));
            }
            if event.events().contains(ReadFlags::IGNORED) {
                self.handle_deletion(event.wd());
            }
        }
        for path in paths {
            changed.extend(self.list_segments_within(&path));
        }
        is_current
    }

    /// Queues the directories of those copies of `held` that are new, and on local file systems.
    fn add_version(&mut self, held: Arc<HeldVersion>, mounts: &MountTable) {
        let id = held.info.id;
        let previous = self.versions.get(&id).map(|(previous, _)| previous);
        if previous.is_some_and(|previous| Arc::ptr_eq(previous, &held)) {
            return;
        }
        let mut unwatched = self.shared.unwatched.lock();
        for (key, copy) in &held.segments {
            if previous.is_none_or(|previous| !previous.segments.contains_key(key))
                && let Some(directory) = copy.bound.source.path.parent()
                && mounts.find_local_mount_point(directory).is_some()
            {
                unwatched
                    .entry(directory.into())
                    .or_default()
                    .push((id, *key));
                self.queued_directories.insert(directory.into());
            }
        }
        let mut copies = Vec::from_iter(held.segments.values().cloned());
        copies.sort_by(|left, right| get_path_bytes(left).cmp(get_path_bytes(right)));
        drop(unwatched);
        for (directory, count) in iter_directories(&copies) {
            *self.copy_counts.entry((directory.into(), id)).or_default() += count;
        }
        if let Some((_, previous_copies)) = self.versions.insert(id, (held, copies)) {
            self.release_directories(id, &previous_copies);
        }
    }

    /// Starts to watch the next queued directories. The lookup of any path can block.
    fn watch_directories(&mut self, runner: &mut JobRunner) {
        let directories = std::iter::from_fn(|| self.queued_directories.pop_first());
        let jobs = directories
            .take(MAX_DIRECTORIES_PER_STEP)
            .filter_map(|path| {
                let &(version, _) = self.shared.unwatched.lock().get(&path)?.first()?;
                let (shared, directory) = (self.shared.clone(), path.clone());
                let target = JobTarget {
                    version: Some(version),
                    path,
                };
                Some::<Job>((target, Box::new(move || shared.watch_directory(&directory))))
            });
        runner.run_jobs(jobs.collect());
    }
}

impl SharedWatches {
    /// Removes `directory` from `unwatched`, unless a later attempt to watch it may succeed.
    fn watch_directory(&self, directory: &Path) {
        let needs_watch = self.paths.lock().len() < MAX_WATCH_COUNT;
        if needs_watch && !self.add_watch(directory, FILE_EVENTS) {
            return;
        }
        let segments = self.unwatched.lock().remove(directory);
        if needs_watch {
            for ancestor in directory.ancestors() {
                self.add_watch(ancestor, DIRECTORY_EVENTS);
            }
            self.unchecked.lock().extend(segments.into_iter().flatten());
        }
    }

    fn add_watch(&self, directory: &Path, events: WatchFlags) -> bool {
        let watch = inotify::add_watch(&self.inotify, directory, events | WatchFlags::MASK_ADD);
        let record_path = |id| {
            self.ids.lock().insert(directory.into(), id);
            self.paths
                .lock()
                .entry(id)
                .or_default()
                .insert(directory.into())
        };
        watch.map(record_path).is_ok()
    }

    /// Stops watching `directory`. Its watch ends unless it has another path.
    fn remove_watch(&self, directory: &Path) {
        let id = self.ids.lock().remove(directory);
        let mut paths = self.paths.lock();
        if let Some(id) = id
            && let Some(aliases) = paths.get_mut(&id)
            && aliases.remove(directory)
            && aliases.is_empty()
        {
            paths.remove(&id);
            // The kernel may have removed it with its directory.
            let _ = inotify::remove_watch(&self.inotify, id);
        }
    }
}

/// Iterates over the runs of `copies` in one directory: that directory, and the run's length.
fn iter_directories(copies: &[Arc<HeldSegment>]) -> impl Iterator<Item = (&Path, usize)> {
    fn get_directory(copy: &HeldSegment) -> Option<&Path> {
        copy.bound.source.path.parent()
    }
    let runs = copies.chunk_by(|left, right| get_directory(left) == get_directory(right));
    runs.filter_map(|run| Some((get_directory(&run[0])?, run.len())))
}

fn get_path_bytes(copy: &HeldSegment) -> &[u8] {
    copy.bound.source.path.as_os_str().as_bytes()
}

/// Iterates over those of the sorted `copies` whose file is at `path` or below it.
fn find_copies_within(copies: &[Arc<HeldSegment>], path: &Path) -> impl Iterator<Item = CopyKey> {
    let prefix = path.as_os_str().as_bytes();
    let start = copies.partition_point(|copy| get_path_bytes(copy) < prefix);
    copies[start..]
        .iter()
        .take_while(move |copy| get_path_bytes(copy).starts_with(prefix))
        .filter(move |copy| copy.bound.source.path.starts_with(path))
        .map(|copy| copy.get_key())
}
