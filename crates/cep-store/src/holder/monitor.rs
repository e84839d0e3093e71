//! The background search for changed, truncated, missing and repaired files.
//!
//! It compares fingerprints, of all files in turn and at once of those that inotify names, and reads
//! only the segments whose files have changed.

mod missing_files;
mod runner;
mod watcher;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use cep_layout::VersionId;
use parking_lot::Mutex;

use super::check::CheckScope;
use super::identity::FilesystemCache;
use super::recent_change::wait_for_timestamp_intervals;
use super::segment::{CopyKey, HeldSegment};
use super::source_file::Fingerprint;
use super::store::HolderStore;
use crate::MountWatcher;
use crate::io_error::keep_transient_error;
pub use missing_files::MissingFileMonitor;
use runner::{Job, JobRunner, JobTarget};
use watcher::Watcher;

/// The fingerprints that one step compares. Each is a request to a shared file system's server.
const SEGMENTS_PER_STEP: usize = 250;
/// Damage may come from a temporary I/O error, so damaged groups are read again even if their file
/// looks unchanged: after this many steps, and then at doubling intervals. One of the reads that
/// have failed is repeated at this constant interval.
const RETRY_STEP_COUNT: u64 = 4;

/// Visits all segments of a store in turn.
pub struct Monitor {
    store: Arc<HolderStore>,
    /// The next segment to visit.
    cursor: (VersionId, CopyKey),
    /// For each damaged or missing segment, the number of steps since it was found.
    damage_ages: BTreeMap<(VersionId, CopyKey), u64>,
    /// The new fingerprints of the segments that have yet to be hashed.
    changed: Arc<Mutex<BTreeMap<(VersionId, CopyKey), Fingerprint>>>,
    /// The versions with a file whose identity has yet to be announced.
    identified: Arc<Mutex<BTreeSet<VersionId>>>,
    runner: JobRunner,
    watcher: Watcher,
    mounts: MountWatcher,
}

impl Monitor {
    pub fn new(store: Arc<HolderStore>) -> Self {
        // The files that were missing or damaged before a restart may be back.
        let mut damage_ages = BTreeMap::new();
        let ids = store.list_held_versions().into_iter();
        for version in ids.filter_map(|id| store.get_version(id)) {
            let damaged = version.segments.values().filter(|held| !held.is_intact());
            damage_ages.extend(damaged.map(|held| ((version.info.id, held.get_key()), 0)));
        }
        Self {
            store,
            cursor: Default::default(),
            damage_ages,
            changed: Arc::default(),
            identified: Arc::default(),
            runner: JobRunner::default(),
            watcher: Watcher::new(SEGMENTS_PER_STEP),
            mounts: MountWatcher::start(),
        }
    }

    /// Checks the damaged segments and the next few others, and saves the results.
    pub fn run_step(&mut self) {
        if let Some(is_remounted) = self.mounts.take_change() {
            self.runner.abandon_jobs(&is_remounted);
            self.watcher.handle_remounts(is_remounted);
        }
        let mut segments = self.take_next_segments();
        self.record_new_damage();
        self.test_untested_groups();
        let damaged = self.advance_damage_ages();
        segments.extend(damaged.keys());
        self.check_changed_files(segments);
        // One command can delete thousands of files, so the search goes on while it finds damage.
        while self.record_new_damage() {
            let segments = self.take_next_segments();
            self.check_changed_files(segments);
        }
        self.announce_identified_files();
        self.retry_damaged_groups(damaged);
        let store = self.store.clone();
        let target = JobTarget {
            version: None,
            path: store.directory.root().to_owned(),
        };
        let update_directory = move || {
            store.save_health();
            if let Err(error) = store.markers.record_outcomes() {
                tracing::debug!("cannot record a killed publisher: {error}");
            }
            if let Err(error) = store.directory.clean_incoming() {
                tracing::debug!("cannot remove abandoned publications: {error}");
            }
        };
        let job: Job = (target, Box::new(update_directory));
        self.runner.run_jobs([job].into());
    }

    /// Returns whether a segment has become damaged since the last call.
    fn record_new_damage(&mut self) -> bool {
        let previous_count = self.damage_ages.len();
        for key in std::mem::take(&mut *self.store.newly_damaged.lock()) {
            self.damage_ages.entry(key).or_default();
        }
        self.damage_ages.len() > previous_count
    }

    /// Returns the next segments of the poll, and the next ones that inotify has named.
    fn take_next_segments(&mut self) -> BTreeSet<(VersionId, CopyKey)> {
        let mut segments = self.advance_cursor();
        segments.extend(self.watcher.take_changed_segments(
            &self.store,
            self.mounts.table(),
            &mut self.runner,
        ));
        segments
    }

    fn advance_cursor(&mut self) -> BTreeSet<(VersionId, CopyKey)> {
        let (first_version, first_segment) = std::mem::take(&mut self.cursor);
        let mut segments = BTreeSet::new();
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
            for (&key, _) in version.segments.range(start..) {
                if segments.len() == SEGMENTS_PER_STEP {
                    self.cursor = (id, key);
                    return segments;
                }
                segments.insert((id, key));
            }
        }
        segments
    }

    /// Returns the new ages of the damaged segments, except those of which the node has a whole copy
    /// in another file. Such a segment may stay missing for good, because its file was moved.
    fn advance_damage_ages(&mut self) -> BTreeMap<(VersionId, CopyKey), u64> {
        let mut ages = BTreeMap::new();
        self.damage_ages.retain(|&(id, key), age| {
            let Some(version) = self.store.get_version(id) else {
                return false;
            };
            let is_damaged = version
                .segments
                .get(&key)
                .is_some_and(|copy| !copy.is_intact());
            let mut copies = version.iter_copies(key.0);
            if is_damaged && !copies.any(|copy| copy.is_intact() && copy.bound.fragment.is_none()) {
                *age += 1;
                ages.insert((id, key), *age);
            }
            is_damaged
        });
        ages
    }

    /// Finds out which groups of the reads that have failed are unreadable.
    fn test_untested_groups(&mut self) {
        let jobs = self.damage_ages.keys().filter_map(|&(version, key)| {
            let (store, segment) = (self.store.clone(), self.store.get_segment(version, key)?);
            segment.health.lock().untested_groups.bounds()?;
            self.create_check((version, key), move |segment| {
                segment.test_groups(|| store.record_health_change(version));
                None
            })
        });
        self.runner.run_jobs(jobs.collect());
    }

    /// Reads all fingerprints first, so that recently changed files share one wait.
    fn check_changed_files(&mut self, segments: BTreeSet<(VersionId, CopyKey)>) {
        let filesystems = Arc::new(Mutex::new(FilesystemCache::default()));
        let jobs = segments.into_iter().filter_map(|key| {
            let (changed, identified) = (self.changed.clone(), self.identified.clone());
            let (store, filesystems) = (self.store.clone(), filesystems.clone());
            self.create_check(key, move |segment| {
                let metadata = keep_transient_error(segment.bound.source.path.metadata()).ok()?;
                if let Some(metadata) = &metadata
                    && !segment.is_pinned()
                    && !segment.is_known_file(metadata)
                {
                    // A job that blocks must hold no lock.
                    let mut cache = std::mem::take(&mut *filesystems.lock());
                    store.identify_file(key.0, segment, metadata, &mut cache);
                    *filesystems.lock() = cache;
                    identified.lock().insert(key.0);
                }
                let fingerprint = metadata.as_ref().map(Fingerprint::from);
                let health = segment.health.lock();
                if let Some(fingerprint) = fingerprint.filter(|_| fingerprint != health.fingerprint)
                {
                    changed.lock().insert(key, fingerprint);
                    return None;
                }
                (fingerprint.is_none() != health.is_source_missing
                    || segment.may_have_returned.load(Ordering::Relaxed))
                .then_some(CheckScope::ChangedFile(fingerprint))
            })
        });
        self.runner.run_jobs(jobs.collect());
        let changed = std::mem::take(&mut *self.changed.lock());
        wait_for_timestamp_intervals(changed.values().copied());
        let jobs = changed.into_iter().filter_map(|(key, fingerprint)| {
            self.create_check(key, move |_| {
                Some(CheckScope::ChangedFile(Some(fingerprint)))
            })
        });
        self.runner.run_jobs(jobs.collect());
    }

    /// An announcement lists all files of its version, so it waits until the cursor has left that.
    fn announce_identified_files(&self) {
        let is_visited = |id: &VersionId| self.cursor == Default::default() || *id != self.cursor.0;
        for id in self.identified.lock().extract_if(.., is_visited) {
            self.store.request_announcement(Some(id));
        }
    }

    fn retry_damaged_groups(&mut self, ages: BTreeMap<(VersionId, CopyKey), u64>) {
        let due = ages
            .into_iter()
            .filter(|(_, age)| age % RETRY_STEP_COUNT == 0);
        let jobs = due.filter_map(|(key, age)| {
            self.create_check(key, move |segment| {
                (age.is_power_of_two() || segment.repeat_failed_read(age / RETRY_STEP_COUNT))
                    .then(|| CheckScope::Groups(segment.health.lock().damaged_groups.clone()))
            })
        });
        self.runner.run_jobs(jobs.collect());
    }

    /// Returns a job that checks the segment if `select_scope` returns a scope.
    fn create_check(
        &self,
        (version, key): (VersionId, CopyKey),
        select_scope: impl FnOnce(&HeldSegment) -> Option<CheckScope> + Send + 'static,
    ) -> Option<Job> {
        let (store, segment) = (self.store.clone(), self.store.get_segment(version, key)?);
        let target = JobTarget {
            version: Some(version),
            path: segment.bound.source.path.clone(),
        };
        let check = move || {
            if let Some(scope) = select_scope(&segment)
                && let Err(error) = store.check_segment(version, &segment, scope)
            {
                tracing::debug!(path = ?segment.bound.source.path, "cannot check a file: {error}");
            }
        };
        Some((target, Box::new(check)))
    }
}
