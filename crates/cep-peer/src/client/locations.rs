//! Caches the length, segments, roots and holders of each path that a client has used.
//!
//! A sealed version is immutable, so until its removal only holders and their addresses can go out
//! of date. A read that fails at its holders marks its files as stale. Their locations stay in use
//! until a leader has replaced them.
//!
//! After a restore of the catalog, a name may be sealed again with other content. The first lookup
//! therefore binds the name to its digest, and a lookup that finds another digest fails.

mod removals;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{
    Hash, SegmentRecord, Selection, SelectionItem, VersionId, VersionName, trim_path,
};
use cep_messages::cache::get_line_shift;
use cep_messages::catalog::{PathEntry, RecordPage, Resolution};
use cep_session::{Error, ErrorKind, SchedulerClient, catalog, describe_wrong_reply};
use itertools::Itertools;
use lru::LruCache;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::ClientError;
use crate::pool::Replicas;
use crate::transfer::Holders;
use removals::RemovalWatcher;

/// The limit of the cached paths, including those that do not exist.
const MAX_CACHED_PATH_COUNT: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();
/// How long a call waits for a leader to replace locations that are cached.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

/// A file or directory, and where its bytes are.
pub(super) struct Location {
    pub version: VersionId,
    pub name: VersionName,
    pub digest: blake3::Hash,
    pub catalog_id: VersionId,
    /// A direct block lies within one line, so that it has one cache.
    pub line_shift: u32,
    pub entry: PathEntry,
    /// Empty for a directory.
    pub segments: Vec<LocatedSegment>,
    /// The contacts of at least the holders of `segments`.
    pub holders: Arc<Holders>,
}

impl Location {
    /// Returns whether `other` is the same file at the same addresses.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(|location| location.segments.iter());
        (self.catalog_id, &self.entry.path) == (other.catalog_id, &other.entry.path)
            && left
                .zip(right)
                .all(|(left, right)| left.replicas.has_same_sources(&right.replicas))
    }
}

/// A segment and its holders.
pub(super) struct LocatedSegment {
    pub record: SegmentRecord,
    pub replicas: Replicas,
}

/// The location of a path, or `None` if the version has no such path.
type Lookup = Option<Arc<Location>>;

struct CacheEntry {
    lookup: Lookup,
    is_stale: bool,
}

pub(super) struct Locations {
    scheduler: SchedulerClient,
    cache: Arc<Mutex<LruCache<String, CacheEntry>>>,
    removals: RemovalWatcher,
}

impl Locations {
    pub fn new(scheduler: SchedulerClient) -> Self {
        let mut cache = LruCache::unbounded();
        cache.resize(MAX_CACHED_PATH_COUNT);
        let cache = Arc::new(Mutex::new(cache));
        let shared_cache = cache.clone();
        let forget_version = move |version: &VersionName| {
            let (mut cache, prefix) = (shared_cache.lock(), build_key(version, ""));
            let keys = cache.iter().map(|(key, _): (&String, _)| key);
            for key in Vec::from_iter(keys.filter(|key| key.starts_with(&prefix)).cloned()) {
                cache.pop(&key);
            }
        };
        let removals =
            RemovalWatcher::start(scheduler.clone(), MAX_CACHED_PATH_COUNT, forget_version);
        Self {
            scheduler,
            cache,
            removals,
        }
    }

    pub async fn find_one(
        &self,
        version: &VersionName,
        path: &str,
    ) -> Result<Arc<Location>, ClientError> {
        self.find_all(version, &[path]).await?.swap_remove(0)
    }

    /// Like [`Self::find_one`], but first replaces a cached location if a leader answers soon.
    pub async fn find_current(
        &self,
        version: &VersionName,
        path: &str,
    ) -> Result<Arc<Location>, ClientError> {
        if self.cache.lock().contains(&build_key(version, path)) {
            self.refresh(version, &[path]).await?;
        }
        self.find_one(version, path).await
    }

    /// Returns the location of each of `paths`, with one lookup for all that are not cached.
    pub async fn find_all(
        &self,
        version: &VersionName,
        paths: &[&str],
    ) -> Result<Vec<Result<Arc<Location>, ClientError>>, Error> {
        let mut lookups: FxHashMap<&str, Lookup> = FxHashMap::default();
        let (mut fetched_paths, mut has_missing_path) = (Vec::new(), false);
        for &path in paths {
            lookups.entry(path).or_insert_with(|| {
                let mut cache = self.cache.lock();
                let entry = cache.get(&build_key(version, path));
                has_missing_path |= entry.is_none();
                if entry.is_none_or(|entry| entry.is_stale) {
                    fetched_paths.push(path);
                }
                entry?.lookup.clone()
            });
        }
        if !fetched_paths.is_empty() {
            let fetched = match has_missing_path {
                true => Some(self.update(version, &fetched_paths).await?),
                false => self.refresh(version, &fetched_paths).await?,
            };
            lookups.extend(fetched_paths.into_iter().zip(fetched.unwrap_or_default()));
        }
        let get_result = |&path: &&str| {
            lookups[path]
                .clone()
                .ok_or_else(|| ClientError::PathNotFound {
                    version: version.clone(),
                    path: path.to_owned(),
                })
        };
        Ok(paths.iter().map(get_result).collect())
    }

    /// Makes the next lookup of `path` ask the leader, if there is one.
    pub fn mark_stale(&self, version: &VersionName, path: &str) {
        self.set_stale(version, path, true);
    }

    fn set_stale(&self, version: &VersionName, path: &str, is_stale: bool) {
        if let Some(entry) = self.cache.lock().peek_mut(&build_key(version, path)) {
            entry.is_stale = is_stale;
        }
    }

    /// Returns whether a leader confirms all of `locations`.
    pub async fn are_current(&self, version: &VersionName, locations: &[&Location]) -> bool {
        let locations = Vec::from_iter(locations.iter().unique_by(|location| &location.entry.path));
        let paths = Vec::from_iter(locations.iter().map(|location| &*location.entry.path));
        let Ok(Some(fetched)) = self.refresh(version, &paths).await else {
            return false;
        };
        let mut pairs = fetched.into_iter().zip(locations);
        pairs.all(|(new, old)| new.is_some_and(|new| new.is_equivalent(old)))
    }

    /// Like [`Self::update`], but returns `None` unless a leader answers soon. After a timeout
    /// `paths` are no longer stale, so that only another failed read causes another wait.
    async fn refresh(
        &self,
        version: &VersionName,
        paths: &[&str],
    ) -> Result<Option<Vec<Lookup>>, Error> {
        if !self.scheduler.is_connected() {
            return Ok(None);
        }
        match tokio::time::timeout(REFRESH_TIMEOUT, self.update(version, paths)).await {
            Ok(Ok(lookups)) => Ok(Some(lookups)),
            Ok(Err(error)) if error.kind() != ErrorKind::Retry => Err(error),
            _ => {
                for path in paths {
                    self.set_stale(version, path, false);
                }
                Ok(None)
            }
        }
    }

    /// Fetches the locations of `paths`, and caches them.
    async fn update(&self, version: &VersionName, paths: &[&str]) -> Result<Vec<Lookup>, Error> {
        let before = self.removals.get_catalog_state();
        let result = self.fetch(version, paths).await;
        let (mut cache, keys) = (
            self.cache.lock(),
            paths.iter().map(|path| build_key(version, path)),
        );
        match &result {
            Ok((digest, lookups)) => {
                self.removals.record_lookup(version, *digest, &before);
                for (key, lookup) in keys.zip(lookups.iter().cloned()) {
                    let is_stale = false;
                    cache.put(key, CacheEntry { lookup, is_stale });
                }
            }
            Err(error) if error.kind() != ErrorKind::Retry => {
                keys.for_each(|key| drop(cache.pop(&key)));
            }
            Err(_) => {}
        }
        result.map(|(_, lookups)| lookups)
    }

    /// Returns the version's digest, and the location of each of `paths`.
    async fn fetch(
        &self,
        version: &VersionName,
        paths: &[&str],
    ) -> Result<(Hash, Vec<Lookup>), Error> {
        let paths: Vec<String> = paths.iter().map(|&path| path.to_owned()).collect();
        let scheduler = self.scheduler.limit_total_wait(Duration::ZERO);
        let mut resolution = catalog::resolve(&scheduler, version, &paths).await?;
        if resolution.entries.len() != paths.len() {
            return Err(describe_wrong_reply("catalog"));
        }
        scheduler.bind_digest(&resolution.version);
        let records = match resolution.records.take() {
            Some(records) => records,
            None => fetch_file_records(&scheduler, &resolution).await?,
        };
        let holders = Arc::new(Holders(records.holders.clone()));
        let locate = |entry| {
            Arc::new(build_location(
                entry,
                &records,
                holders.clone(),
                self.scheduler.get_location(),
            ))
        };
        let entries = resolution.entries.into_iter();
        Ok((
            resolution.version.digest,
            entries.map(|entry| entry.map(locate)).collect(),
        ))
    }
}

async fn fetch_file_records(
    scheduler: &SchedulerClient,
    resolution: &Resolution,
) -> Result<RecordPage, Error> {
    let entries = resolution.entries.iter().flatten();
    let items: Vec<_> = entries
        .filter(|entry| entry.length.is_some())
        .map(|entry| SelectionItem::new(entry.files.clone(), None))
        .collect();
    if items.is_empty() {
        return Ok(RecordPage::new(resolution.version.clone()));
    }
    let selection = Arc::new(Selection::new(items).map_err(Error::other)?);
    catalog::fetch_records(scheduler, resolution.version.get_catalog_id(), &selection).await
}

fn build_key(version: &VersionName, path: &str) -> String {
    [version.as_str(), trim_path(path)].join("/")
}

fn build_location(
    entry: PathEntry,
    records: &RecordPage,
    holders: Arc<Holders>,
    reader: &cep_layout::Location,
) -> Location {
    let file = entry.files.start;
    let first_index = records
        .segments
        .partition_point(|record| record.file < file);
    let segments = records.segments[first_index..]
        .iter()
        .take_while(|record| entry.length.is_some() && record.file == file)
        .map(|record| LocatedSegment {
            replicas: Replicas::new(&record.holders, records, reader),
            record: record.clone(),
        });
    Location {
        version: records.version.id,
        name: records.version.name.clone(),
        digest: records.version.digest.into(),
        catalog_id: records.version.get_catalog_id(),
        line_shift: get_line_shift(records.version.cell_shift),
        segments: segments.collect(),
        entry,
        holders,
    }
}
