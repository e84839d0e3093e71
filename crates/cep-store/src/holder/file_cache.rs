//! The open files of a holder. It may have millions of files, but only so many descriptors.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;

use super::open_file::{ReadMode, ReadableFile};

/// The most recently used files, open for reading.
pub(super) struct FileCache {
    /// A `Path` would be parsed for each hash and comparison, while the lock is held.
    files: Mutex<LruCache<OsString, Arc<ReadableFile>>>,
}

impl FileCache {
    pub(super) fn new(capacity: NonZeroUsize) -> Self {
        Self {
            files: Mutex::new(LruCache::new(capacity)),
        }
    }

    /// Returns the cached file, or opens it. A blocked `open` delays no other file.
    pub(super) fn open(&self, path: &Path, mode: ReadMode) -> io::Result<Arc<ReadableFile>> {
        let may_block = mode != ReadMode::Nonblocking;
        let mut files = self.files.lock();
        if let Some(file) = files.get(path.as_os_str())
            && (may_block || file.supports_nonblocking_reads())
        {
            return Ok(file.clone());
        }
        if !may_block {
            return Err(ErrorKind::WouldBlock.into());
        }
        let is_full = files.len() == files.cap().get();
        drop(files);
        let file = ReadableFile::open(path).or_else(|error| {
            if !matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) {
                return Err(error);
            }
            self.close_all();
            ReadableFile::open(path)
        });
        let file = Arc::new(file?);
        if mode != ReadMode::Batched || !is_full {
            self.insert(file.clone());
        }
        Ok(file)
    }

    /// Keeps `file` open.
    pub(super) fn insert(&self, file: Arc<ReadableFile>) {
        let key = OsString::from(file.path().as_os_str());
        let evicted = self.files.lock().push(key, file);
        drop(evicted);
    }

    /// Closes the file, so that the next use finds what is at `path` then.
    pub(super) fn close(&self, path: &Path) {
        let file = self.files.lock().pop(path.as_os_str());
        drop(file);
    }

    /// Removes the files that `is_selected`, and returns them. Closing them can block.
    pub(super) fn remove_files(
        &self,
        is_selected: impl Fn(&Path) -> bool,
    ) -> Vec<Arc<ReadableFile>> {
        let mut files = self.files.lock();
        let paths = files.iter().map(|(path, _)| path);
        let paths = Vec::from_iter(paths.filter(|path| is_selected(path.as_ref())).cloned());
        paths.iter().filter_map(|path| files.pop(path)).collect()
    }

    /// Closes all files.
    pub(super) fn close_all(&self) {
        // Closing a file can block, so it happens outside the lock.
        let mut files = self.files.lock();
        let empty = LruCache::new(files.cap());
        let previous = std::mem::replace(&mut *files, empty);
        drop(files);
        drop(previous);
    }
}
