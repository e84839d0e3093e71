//! The files of a node's cache: `VERSION.LINE_SHIFT/SEGMENT.CHUNK`, each a sequence of records.
//!
//! Nothing is synced or trusted. The caller verifies the records whenever it has read them, so any
//! file may be deleted or damaged at any time.

mod blocks;
mod location;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use cep_layout::VersionId;
use cep_messages::cache::{CHUNK_SHIFT, CacheSize, Chunk, Line, get_min_victim_idle_time};
use lru::LruCache;
use parking_lot::Mutex;

pub use self::blocks::{BlockList, CachedBlock, encode_block};
pub use self::location::CacheLocation;
use crate::checksummed_record::{RECORD_HEADER_BYTES, append_record, parse_record};
use crate::files::ignore_not_found;
use crate::io_error::{IoContext, IoError};

/// The limit of the default size.
const MAX_DEFAULT_BYTES: u64 = 64 << 30;
/// A cache leaves a twentieth of its file system free, or this much if that is less.
const MAX_RESERVED_BYTES: u64 = 4 << 30;
/// A file's length is rounded up to a multiple of this, which also bounds the number of files.
const ALLOCATION_BYTES: u64 = 16 << 10;
/// A cache with less free space than this counts as full.
const MIN_FREE_BYTES: u64 = 1 << CHUNK_SHIFT;
/// One check for lost files ends after this many intact ones.
const MAX_CHECKED_FILE_COUNT: usize = 64;

/// The chunk files of one node. Methods block on disk I/O unless they say otherwise.
pub struct CacheStore {
    location: CacheLocation,
    capacity_bytes: u64,
    /// Held while files change, and before `index`. It has the chunks whose files
    /// [`Self::enforce_limits`] has yet to check in its current pass.
    writer: Mutex<Vec<Chunk>>,
    index: Mutex<Index>,
}

struct Index {
    lines: LruCache<Line, StoredLine>,
    used_bytes: u64,
    /// The limit of `used_bytes` that the free space of the disk sets, or 0 after a failed write.
    disk_limit_bytes: u64,
    /// The lines that have been added or removed since [`CacheStore::take_changes`].
    changed: BTreeSet<Line>,
}

struct StoredLine {
    used_at: SystemTime,
    file_lengths: BTreeMap<Chunk, u64>,
}

fn count_allocated_bytes(file_length: u64) -> u64 {
    file_length.next_multiple_of(ALLOCATION_BYTES)
}

impl Index {
    fn get_file_length(&self, chunk: &Chunk) -> u64 {
        let line = self.lines.peek(&chunk.get_line());
        line.and_then(|line| line.file_lengths.get(chunk).copied())
            .unwrap_or(0)
    }

    /// Records the length of the file of `chunk`, which is 0 if it has been deleted.
    fn set_file_length(&mut self, chunk: Chunk, length: u64, used_at: SystemTime) {
        let key = chunk.get_line();
        let line = self.lines.get_or_insert_mut(key, || {
            self.changed.insert(key);
            let file_lengths = BTreeMap::new();
            StoredLine {
                used_at,
                file_lengths,
            }
        });
        line.used_at = used_at;
        let previous = match length {
            0 => line.file_lengths.remove(&chunk),
            _ => line.file_lengths.insert(chunk, length),
        };
        self.used_bytes += count_allocated_bytes(length);
        self.used_bytes -= previous.map_or(0, count_allocated_bytes);
        if line.file_lengths.is_empty() {
            self.lines.pop(&key);
            self.changed.insert(key);
        }
    }

    /// Returns the least recently used line, and the time since its use.
    fn find_victim(&self) -> Option<(Line, Duration)> {
        let (&key, line) = self.lines.peek_lru()?;
        Some((key, line.used_at.elapsed().unwrap_or_default()))
    }
}

impl CacheStore {
    /// Creates or lists the directory of `location`. The default capacity is a tenth of the space
    /// that would be free without the cache. Lines beyond the capacity are deleted, and so are the
    /// node's former caches, to which no removal of a version would apply.
    pub fn open(location: CacheLocation, capacity_bytes: Option<u64>) -> Result<Self, IoError> {
        for directory in location.list_former_directories() {
            if let Err(error) = ignore_not_found(remove_cache(&directory)) {
                tracing::warn!("cannot delete the former cache {directory:?}: {error}");
            }
        }
        let directory = location.directory.clone();
        location.create_directory().context("create", &directory)?;
        let mut index = Index {
            lines: LruCache::unbounded(),
            used_bytes: 0,
            disk_limit_bytes: 0,
            changed: BTreeSet::new(),
        };
        let mut files = list_files(&directory);
        files.sort_unstable();
        for (modified_at, chunk, length) in files {
            index.set_file_length(chunk, length, modified_at);
        }
        let (available_bytes, _) = measure_disk(&directory).context("access", &directory)?;
        let default_bytes = select_default_capacity(available_bytes + index.used_bytes);
        let store = Self {
            location,
            capacity_bytes: capacity_bytes.unwrap_or(default_bytes),
            writer: Mutex::default(),
            index: Mutex::new(index),
        };
        store.enforce_limits();
        Ok(store)
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    /// Returns the size of the files and its current limit. Does no I/O.
    pub fn get_size(&self) -> CacheSize {
        let index = self.index.lock();
        CacheSize {
            used_bytes: index.used_bytes,
            limit_bytes: self.capacity_bytes.min(index.disk_limit_bytes),
        }
    }

    /// Marks `line` as used now. Does no I/O.
    pub fn record_use(&self, line: &Line) {
        if let Some(line) = self.index.lock().lines.get_mut(line) {
            line.used_at = SystemTime::now();
        }
    }

    /// Returns whether `chunk` has a file. Does no I/O.
    pub fn contains(&self, chunk: &Chunk) -> bool {
        self.index.lock().get_file_length(chunk) > 0
    }

    /// Returns the results of `parse` for the records of `chunk`. Deletes a file that is unreadable,
    /// or has a record that is damaged or for which `parse` returns `None`.
    pub fn read_records<T>(&self, chunk: &Chunk, parse: impl Fn(&[u8]) -> Option<T>) -> Vec<T> {
        let parse_all = |mut bytes: &[u8]| {
            let mut records = Vec::new();
            while !bytes.is_empty() {
                let body = parse_record(bytes)?;
                records.push(parse(body)?);
                bytes = &bytes[RECORD_HEADER_BYTES + body.len()..];
            }
            Some(records)
        };
        // A record that is being appended lies beyond this length.
        let length = self.index.lock().get_file_length(chunk) as usize;
        let path = self.get_path(chunk);
        let bytes = fs::read(&path).unwrap_or_default();
        bytes.get(..length).and_then(parse_all).unwrap_or_else(|| {
            tracing::info!("discarding the missing or damaged cache file {path:?}");
            let _writer = self.writer.lock();
            self.remove_chunk(*chunk);
            Vec::new()
        })
    }

    /// Appends the concatenation of `parts` as a record of `chunk`, if there is space for it.
    /// `reuse_interval` is the time since the chunk's previous use, which decides what it may evict.
    pub fn append_record(&self, chunk: Chunk, reuse_interval: Duration, parts: &[&[u8]]) {
        let mut record = Vec::new();
        append_record(&mut record, parts);
        let _writer = self.writer.lock();
        self.record_use(&chunk.get_line());
        let length = self.index.lock().get_file_length(&chunk);
        let new_length = length + record.len() as u64;
        let mut added_bytes = count_allocated_bytes(new_length) - count_allocated_bytes(length);
        if length == 0 {
            self.update_disk_limit();
            // A full cache starts no file that it could not complete.
            added_bytes = added_bytes.max(MIN_FREE_BYTES);
        }
        if !self.evict_lines(added_bytes, get_min_victim_idle_time(reuse_interval)) {
            return;
        }
        let path = self.get_path(&chunk);
        match append_to_file(&path, length, &record) {
            Ok(()) => (self.index.lock()).set_file_length(chunk, new_length, SystemTime::now()),
            Err(error) => {
                tracing::warn!("cannot write the cache file {path:?}: {error}");
                self.remove_chunk(chunk);
                self.index.lock().disk_limit_bytes = 0;
            }
        }
    }

    /// Deletes lines until the cache is within its capacity and leaves enough of the disk free.
    /// Also checks some files, and forgets those that another program has deleted or truncated.
    pub fn enforce_limits(&self) {
        let mut unchecked_chunks = self.writer.lock();
        self.forget_lost_files(&mut unchecked_chunks);
        self.update_disk_limit();
        self.evict_lines(0, Duration::ZERO);
    }

    /// Deletes all lines of `version`.
    pub fn remove_version(&self, version: VersionId) {
        let _writer = self.writer.lock();
        let lines = Vec::from_iter(self.index.lock().lines.iter().map(|(&line, _)| line));
        let lines = lines.into_iter().filter(|line| line.version == version);
        lines.for_each(|line| self.remove_line(line));
    }

    /// Makes the next [`Self::take_changes`] list every line as added. Does no I/O.
    pub fn request_announcement(&self) {
        let index = &mut *self.index.lock();
        index.changed = index.lines.iter().map(|(&line, _)| line).collect();
    }

    /// Returns up to `limit` lines that have been added and removed since the previous call. Does
    /// no I/O.
    pub fn take_changes(&self, limit: usize) -> (Vec<Line>, Vec<Line>) {
        let index = &mut *self.index.lock();
        let changed = std::iter::from_fn(|| index.changed.pop_first()).take(limit);
        changed.partition(|line| index.lines.contains(line))
    }

    /// Returns how long the line that a new one would evict has been unused, or `Duration::MAX` if
    /// there is free space. Does no I/O.
    pub fn get_victim_idle_time(&self) -> Duration {
        let index = self.index.lock();
        let limit_bytes = self.capacity_bytes.min(index.disk_limit_bytes);
        match index.find_victim() {
            _ if index.used_bytes + MIN_FREE_BYTES <= limit_bytes => Duration::MAX,
            Some((_, idle_time)) if limit_bytes >= MIN_FREE_BYTES => idle_time,
            _ => Duration::ZERO,
        }
    }

    fn forget_lost_files(&self, unchecked_chunks: &mut Vec<Chunk>) {
        if unchecked_chunks.is_empty() {
            let index = self.index.lock();
            let lines = index.lines.iter();
            unchecked_chunks.extend(lines.flat_map(|(_, line)| line.file_lengths.keys()));
        }
        let mut kept_count = 0;
        while kept_count < MAX_CHECKED_FILE_COUNT
            && let Some(chunk) = unchecked_chunks.pop()
        {
            let expected_length = self.index.lock().get_file_length(&chunk);
            let metadata = ignore_not_found(fs::metadata(self.get_path(&chunk)));
            match metadata.map(|metadata| metadata.map_or(0, |metadata| metadata.len())) {
                Ok(length) if length < expected_length => self.remove_chunk(chunk),
                _ => kept_count += 1,
            }
        }
    }

    fn update_disk_limit(&self) {
        let disk = measure_disk(&self.location.directory);
        // An operator may have deleted the whole directory.
        let disk = disk.or_else(|_| {
            self.location.create_directory()?;
            measure_disk(&self.location.directory)
        });
        let mut index = self.index.lock();
        index.disk_limit_bytes = disk.map_or(0, |(available_bytes, reserved_bytes)| {
            (index.used_bytes + available_bytes).saturating_sub(reserved_bytes)
        });
    }

    /// Deletes lines that have been unused for `min_idle_time` until `added_bytes` more fit, and
    /// returns whether they do.
    fn evict_lines(&self, added_bytes: u64, min_idle_time: Duration) -> bool {
        loop {
            let index = self.index.lock();
            if index.used_bytes + added_bytes <= self.capacity_bytes.min(index.disk_limit_bytes) {
                return true;
            }
            let victim = index.find_victim();
            drop(index);
            match victim.filter(|&(_, idle_time)| idle_time >= min_idle_time) {
                Some((line, _)) => self.remove_line(line),
                None => return false,
            }
        }
    }

    fn remove_line(&self, line: Line) {
        let list_chunks = |line: &StoredLine| Vec::from_iter(line.file_lengths.keys().copied());
        let chunks = self.index.lock().lines.peek(&line).map(list_chunks);
        for chunk in chunks.unwrap_or_default() {
            self.remove_chunk(chunk);
        }
    }

    fn remove_chunk(&self, chunk: Chunk) {
        (self.index.lock()).set_file_length(chunk, 0, SystemTime::now());
        let path = self.get_path(&chunk);
        if let Err(error) = ignore_not_found(fs::remove_file(&path)) {
            tracing::warn!("cannot delete the cache file {path:?}: {error}");
        }
        // This fails unless the file was the last of its version.
        let _ = path.parent().map(fs::remove_dir);
    }

    fn get_path(&self, chunk: &Chunk) -> PathBuf {
        self.location.directory.join(format_path(chunk))
    }
}

/// Deletes the cache files in `directory`, and then the directory unless it has other files.
fn remove_cache(directory: &Path) -> io::Result<()> {
    for (_, chunk, _) in list_files(directory) {
        let path = directory.join(format_path(&chunk));
        ignore_not_found(fs::remove_file(&path))?;
        let _ = path.parent().map(fs::remove_dir);
    }
    location::list_owner_files(directory)
        .iter()
        .try_for_each(fs::remove_file)?;
    fs::remove_dir(directory)
}

fn format_path(chunk: &Chunk) -> String {
    format!(
        "{}.{}/{}.{}",
        chunk.version, chunk.line_shift, chunk.segment, chunk.index
    )
}

/// Returns the available bytes of the file system of `path`, and how many of them a cache leaves free.
pub fn measure_disk(path: &Path) -> io::Result<(u64, u64)> {
    let disk = rustix::fs::statvfs(path)?;
    let reserved_bytes = (disk.f_blocks * disk.f_frsize / 20).min(MAX_RESERVED_BYTES);
    Ok((disk.f_bavail * disk.f_frsize, reserved_bytes))
}

/// Returns the capacity of a cache whose size is not set.
pub fn select_default_capacity(available_bytes: u64) -> u64 {
    (available_bytes / 10).min(MAX_DEFAULT_BYTES)
}

/// Appends `bytes` to the file at `path`, or replaces it if `length`, its known length, is 0.
fn append_to_file(path: &Path, length: u64, bytes: &[u8]) -> io::Result<()> {
    if length > 0 {
        return File::options().append(true).open(path)?.write_all(bytes);
    }
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    // The directory of the cache may have just been created again, with the default mode.
    let mut options = File::options();
    options.write(true).create(true).truncate(true).mode(0o600);
    options.open(path)?.write_all(bytes)
}

/// Returns the modification time, the chunk and the length of each cache file in `directory`.
fn list_files(directory: &Path) -> Vec<(SystemTime, Chunk, u64)> {
    let entries = walkdir::WalkDir::new(directory).min_depth(2).max_depth(2);
    let describe = |entry: walkdir::DirEntry| {
        let metadata = entry.metadata().ok().filter(fs::Metadata::is_file)?;
        let chunk = parse_path(entry.path().strip_prefix(directory).ok()?.to_str()?)?;
        Some((metadata.modified().ok()?, chunk, metadata.len().max(1)))
    };
    entries.into_iter().flatten().filter_map(describe).collect()
}

fn parse_path(relative_path: &str) -> Option<Chunk> {
    let (directory_name, file_name) = relative_path.split_once('/')?;
    let (version, line_shift) = directory_name.split_once('.')?;
    let (segment, index) = file_name.split_once('.')?;
    let chunk = Chunk {
        version: VersionId(version.parse().ok()?),
        segment: segment.parse().ok()?,
        line_shift: line_shift.parse().ok()?,
        index: index.parse().ok()?,
    };
    Some(chunk).filter(|chunk| (CHUNK_SHIFT..u64::BITS).contains(&chunk.line_shift))
}

#[cfg(test)]
mod tests {
    use cep_layout::NodeId;
    use cep_messages::cache::MIN_VICTIM_IDLE_TIME;

    use super::*;

    const MIB: u64 = 1 << 20;
    /// A body whose record has exactly 1 MiB.
    static BODY: [u8; MIB as usize - RECORD_HEADER_BYTES] = [7; _];

    fn create_chunk(version: u64, index: u64) -> Chunk {
        Chunk {
            version: VersionId(version),
            segment: 3,
            line_shift: CHUNK_SHIFT,
            index,
        }
    }

    fn open_store(directory: &Path, capacity_bytes: u64) -> CacheStore {
        let mut location = CacheLocation::new(directory, None, NodeId(1));
        location.directory = directory.to_owned();
        CacheStore::open(location, Some(capacity_bytes)).unwrap()
    }

    fn append_body(store: &CacheStore, version: u64, index: u64) {
        store.append_record(create_chunk(version, index), Duration::ZERO, &[&BODY]);
    }

    fn list_indexes(directory: &Path) -> BTreeSet<u64> {
        let files = list_files(directory).into_iter();
        files.map(|(_, chunk, _)| chunk.index).collect()
    }

    #[test]
    fn a_full_cache_evicts_only_an_idle_line() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path(), 2 * MIB);
        (0..3).for_each(|index| append_body(&store, 1, index));
        assert_eq!(list_indexes(directory.path()), [0, 1].into());
        assert!(store.get_victim_idle_time() < MIN_VICTIM_IDLE_TIME);

        let file = File::open(store.get_path(&create_chunk(1, 1))).unwrap();
        file.set_modified(SystemTime::now() - 2 * MIN_VICTIM_IDLE_TIME)
            .unwrap();
        let store = open_store(directory.path(), 2 * MIB);
        store.take_changes(usize::MAX);
        // The victim is not idle enough for a chunk that is itself read so seldom.
        store.append_record(create_chunk(1, 9), MIN_VICTIM_IDLE_TIME, &[&BODY]);
        (2..4).for_each(|index| append_body(&store, 1, index));

        assert_eq!(list_indexes(directory.path()), [0, 2].into());
        let [added, removed] = [2, 1].map(|index| vec![create_chunk(1, index).get_line()]);
        assert_eq!(store.take_changes(usize::MAX), (added, removed));
    }

    #[test]
    fn a_cache_with_less_than_a_chunk_of_free_space_starts_no_file() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path(), MIB * 3 / 2);
        append_body(&store, 1, 0);
        store.append_record(create_chunk(1, 1), Duration::ZERO, &[b"small"]);
        assert_eq!(list_indexes(directory.path()), [0].into());
    }

    #[test]
    fn deleted_files_leave_the_size_without_a_read() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path(), 8 * MIB);
        for (version, index) in (0..200).map(|index| (1, index)).chain([(2, 0)]) {
            store.append_record(create_chunk(version, index), Duration::ZERO, &[b"body"]);
        }
        store.take_changes(usize::MAX);
        fs::remove_dir_all(directory.path().join("1.20")).unwrap();

        store.enforce_limits();

        assert_eq!(store.get_size().used_bytes, ALLOCATION_BYTES);
        assert_eq!(store.take_changes(usize::MAX).1.len(), 200);
    }

    #[test]
    fn a_damaged_file_is_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let (store, chunk) = (open_store(directory.path(), MIB), create_chunk(1, 0));
        store.append_record(chunk, Duration::ZERO, &[b"first"]);
        store.append_record(chunk, Duration::ZERO, &[b"sec", b"ond"]);
        let read = || store.read_records(&chunk, |body| Some(body.to_vec()));
        assert_eq!(read(), [b"first".to_vec(), b"second".to_vec()]);

        let mut bytes = fs::read(store.get_path(&chunk)).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(store.get_path(&chunk), bytes).unwrap();

        assert!(read().is_empty() && !store.contains(&chunk));
        assert!(list_indexes(directory.path()).is_empty());
    }

    #[test]
    fn new_id_deletes_the_former_caches_of_its_node_and_no_other_file() {
        for (former_root, root) in [
            (None, None),
            (None, Some("shared")),
            (Some("shared"), Some("shared")),
            (Some("a/cache"), None),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let fill_cache = |data_directory: &str, root: Option<&str>, node| {
                let data_directory = directory.path().join(data_directory);
                fs::create_dir_all(&data_directory).unwrap();
                let root = root.map(|root| directory.path().join(root));
                let location = CacheLocation::new(&data_directory, root.as_deref(), NodeId(node));
                let store = CacheStore::open(location, Some(8 * MIB)).unwrap();
                append_body(&store, 1, node);
                store.location.directory
            };
            let former = fill_cache("a", former_root, 1);
            fs::write(former.join("notes.txt"), "text").unwrap();
            let other = fill_cache("b", former_root.or(Some("a/cache")), 2);
            assert_eq!(list_indexes(&former), [1].into());

            let current = fill_cache("a", root, 3);

            let actual = [&former, &other, &current].map(|path| list_indexes(path));
            assert_eq!(
                actual,
                [[].into(), [2].into(), [3].into()],
                "{former_root:?} {root:?}"
            );
            assert!(former.join("notes.txt").exists());
        }
    }

    #[test]
    fn removal_and_a_smaller_capacity_delete_only_cache_files() {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path(), 8 * MIB);
        (1..3).for_each(|version| append_body(&store, version, version));
        let other_path = directory.path().join("2.20/notes.txt");
        fs::write(&other_path, "text").unwrap();

        store.remove_version(VersionId(1));
        assert_eq!(list_indexes(directory.path()), [2].into());
        assert!(!directory.path().join("1.20").exists());

        let store = open_store(directory.path(), 0);
        assert!(list_indexes(directory.path()).is_empty() && other_path.exists());
        assert_eq!(store.get_victim_idle_time(), Duration::ZERO);
    }
}
