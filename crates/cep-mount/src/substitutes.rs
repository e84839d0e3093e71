//! Inodes that stand in for a path whose lookup has no answer. The kernel never caches them.
//!
//! **A link** lets a lookup wait for a leader. The kernel sends one lookup of a new name at a time,
//! and the other processes wait for it uninterruptibly. A symbolic link to its own name ends that
//! lookup. Each process then revalidates the name with a request of its own, and waits in that.
//!
//! **A directory or file** keeps Zarr from reading a removed or denied version as fill values.
//! zarr-python 2 and GDAL take any error of `stat` or `open` for an absent chunk, and report only a
//! failed `read`. So for the processes that `zarr_readers` recognizes, each name of such a version is a
//! directory that cannot be used. If a call ends at a chunk's name, `ESTALE` makes the kernel look it up
//! again, and it is then a file that cannot be read.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use cep_vfs::Version;
use fuser::{FileAttr, FileType, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::inodes::build_attributes;

/// The length of a substitute file. A reader must have something to read.
const FILE_BYTES: u64 = 4096;
/// The kernel repeats a lookup within this time of `ESTALE`.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub enum SubstituteKind {
    Link,
    Directory(Arc<Version>),
    File,
}

#[derive(Clone)]
pub struct Substitute {
    pub kind: SubstituteKind,
    /// Its path in the mount.
    pub path: Arc<str>,
}

impl Substitute {
    fn get_key(&self) -> (FileType, Arc<str>) {
        let file_type = match self.kind {
            SubstituteKind::Link => FileType::Symlink,
            SubstituteKind::Directory(_) => FileType::Directory,
            SubstituteKind::File => FileType::RegularFile,
        };
        (file_type, self.path.clone())
    }

    pub fn get_attributes(&self, number: INodeNo) -> FileAttr {
        let (kind, _) = self.get_key();
        let length = (kind != FileType::Directory).then_some(FILE_BYTES);
        FileAttr {
            kind,
            // A local copy must not look up to date.
            ..build_attributes(number, length, SystemTime::now())
        }
    }
}

/// Returns the last component of `path`.
pub fn get_last_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

#[derive(Default)]
struct State {
    /// With the number of lookups that the kernel has yet to forget.
    inodes: FxHashMap<INodeNo, (Substitute, u64)>,
    numbers: FxHashMap<(FileType, Arc<str>), INodeNo>,
    created_count: u64,
    /// The path that each thread looks up again after `ESTALE`.
    retried_chunks: FxHashMap<(u32, Arc<str>), Instant>,
}

#[derive(Default)]
pub struct SubstituteTable(Mutex<State>);

impl SubstituteTable {
    pub fn get(&self, number: INodeNo) -> Option<Substitute> {
        Some(self.0.lock().inodes.get(&number)?.0.clone())
    }

    pub fn has_link(&self, path: &str) -> bool {
        (self.0.lock().numbers).contains_key(&(FileType::Symlink, path.into()))
    }

    /// Returns what the thread `thread_id` finds at `path` of the refused `version`.
    pub fn create_refused(&self, thread_id: u32, version: Arc<Version>, path: &str) -> Substitute {
        let key = (thread_id, Arc::from(path));
        let kind = match self.0.lock().retried_chunks.contains_key(&key) {
            true => SubstituteKind::File,
            false => SubstituteKind::Directory(version),
        };
        Substitute { kind, path: key.1 }
    }

    /// Makes `path` a file for the next lookups of `thread_id`, until [`Self::end_chunk_retry`].
    pub fn start_chunk_retry(&self, thread_id: u32, path: &str) {
        (self.0.lock().retried_chunks).insert((thread_id, path.into()), Instant::now());
    }

    /// Returns whether `thread_id` was looking `path` up again.
    pub fn end_chunk_retry(&self, thread_id: u32, path: Arc<str>) -> bool {
        (self.0.lock().retried_chunks.remove(&(thread_id, path))).is_some()
    }

    pub fn remove_expired_retries(&self) {
        (self.0.lock().retried_chunks).retain(|_, started_at| started_at.elapsed() < RETRY_TIMEOUT);
    }

    /// Counts a lookup of `substitute`, and returns its number. It is below those of the versions.
    pub fn record_lookup(&self, substitute: Substitute) -> INodeNo {
        let state = &mut *self.0.lock();
        let number = *state
            .numbers
            .entry(substitute.get_key())
            .or_insert_with(|| {
                state.created_count += 1;
                INodeNo(INodeNo::ROOT.0 + state.created_count)
            });
        state.inodes.entry(number).or_insert((substitute, 0)).1 += 1;
        number
    }

    pub fn forget_lookups(&self, number: INodeNo, forgotten_count: u64) {
        let state = &mut *self.0.lock();
        if let Some((substitute, lookup_count)) = state.inodes.get_mut(&number) {
            *lookup_count = lookup_count.saturating_sub(forgotten_count);
            if *lookup_count == 0 {
                state.numbers.remove(&substitute.get_key());
                state.inodes.remove(&number);
            }
        }
    }
}
