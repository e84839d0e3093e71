//! Caches the length, segments, roots and holders of each path that a client has used.
//!
//! A sealed version is immutable, so only holders and their addresses can go out of date. A read
//! that fails at its holders evicts its files.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{SegmentRecord, Selection, SelectionItem, VersionId, VersionName, trim_path};
use cep_messages::cache::get_line_shift;
use cep_messages::catalog::{PathEntry, RecordPage, Resolution};
use lru::LruCache;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::ClientError;
use crate::scheduler_client::describe_wrong_reply;
use crate::{Error, SchedulerClient, catalog};

/// The limit of the cached paths, including those that do not exist.
const MAX_CACHED_PATH_COUNT: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();

/// A file or directory, and where its bytes are.
pub(super) struct Location {
    pub version: VersionId,
    /// A direct block lies within one line, so that it has one cache.
    pub line_shift: u32,
    pub entry: PathEntry,
    /// Empty for a directory.
    pub segments: Vec<LocatedSegment>,
}

/// A segment and the addresses of its holders.
pub(super) struct LocatedSegment {
    pub record: SegmentRecord,
    pub addresses: Vec<SocketAddr>,
}

/// The location of a path, or `None` if the version has no such path.
type Lookup = Option<Arc<Location>>;

pub(super) struct Locations {
    scheduler: SchedulerClient,
    cache: Mutex<LruCache<String, Lookup>>,
}

impl Locations {
    pub fn new(scheduler: SchedulerClient) -> Self {
        let mut cache = LruCache::unbounded();
        cache.resize(MAX_CACHED_PATH_COUNT);
        let cache = Mutex::new(cache);
        Self { scheduler, cache }
    }

    pub async fn find_one(
        &self,
        version: &VersionName,
        path: &str,
    ) -> Result<Arc<Location>, ClientError> {
        self.find_all(version, &[path]).await?.swap_remove(0)
    }

    /// Returns the location of each of `paths`, with one lookup for all that are not cached.
    pub async fn find_all(
        &self,
        version: &VersionName,
        paths: &[&str],
    ) -> Result<Vec<Result<Arc<Location>, ClientError>>, Error> {
        let mut lookups: FxHashMap<&str, Lookup> = FxHashMap::default();
        let mut missing_paths = Vec::new();
        for &path in paths {
            lookups.entry(path).or_insert_with(|| {
                let cached = self.cache.lock().get(&build_key(version, path)).cloned();
                cached.unwrap_or_else(|| {
                    missing_paths.push(path);
                    None
                })
            });
        }
        if !missing_paths.is_empty() {
            let fetched = self.fetch(version, &missing_paths).await?;
            let mut cache = self.cache.lock();
            for (path, lookup) in missing_paths.into_iter().zip(fetched) {
                cache.put(build_key(version, path), lookup.clone());
                lookups.insert(path, lookup);
            }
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

    pub fn evict(&self, version: &VersionName, path: &str) {
        self.cache.lock().pop(&build_key(version, path));
    }

    async fn fetch(&self, version: &VersionName, paths: &[&str]) -> Result<Vec<Lookup>, Error> {
        let paths: Vec<String> = paths.iter().map(|&path| path.to_owned()).collect();
        let scheduler = self.scheduler.limit_total_wait(Duration::ZERO);
        let mut resolution = catalog::resolve(&scheduler, version, &paths).await?;
        if resolution.entries.len() != paths.len() {
            return Err(describe_wrong_reply("catalog"));
        }
        let records = match resolution.records.take() {
            Some(records) => records,
            None => fetch_file_records(&scheduler, &resolution).await?,
        };
        let locate = |entry| Arc::new(build_location(entry, &records));
        let entries = resolution.entries.into_iter();
        Ok(entries.map(|entry| entry.map(locate)).collect())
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
    catalog::fetch_records(scheduler, resolution.version.id, &selection).await
}

fn build_key(version: &VersionName, path: &str) -> String {
    [version.as_str(), trim_path(path)].join("/")
}

fn build_location(entry: PathEntry, records: &RecordPage) -> Location {
    let file = entry.files.start;
    let first_index = records
        .segments
        .partition_point(|record| record.file < file);
    let segments = records.segments[first_index..]
        .iter()
        .take_while(|record| entry.length.is_some() && record.file == file)
        .map(|record| LocatedSegment {
            addresses: record
                .holders
                .iter()
                .filter_map(|node| Some(records.holders.get(node)?.address))
                .collect(),
            record: record.clone(),
        });
    Location {
        version: records.version.id,
        line_shift: get_line_shift(records.version.cell_shift),
        segments: segments.collect(),
        entry,
    }
}
