//! The open files of a holder. It may have millions of files, but only so many descriptors.

use std::fs::File;
use std::io;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;

/// The most recently used files, open for reading.
pub(super) struct FileCache {
    files: Mutex<LruCache<PathBuf, Arc<File>>>,
}

impl FileCache {
    pub(super) fn new(capacity: NonZeroUsize) -> Self {
        Self {
            files: Mutex::new(LruCache::new(capacity)),
        }
    }

    /// Returns the cached file, or opens it. A blocked `open` delays no other file.
    pub(super) fn open(&self, path: &Path) -> io::Result<Arc<File>> {
        if let Some(file) = self.files.lock().get(path) {
            return Ok(file.clone());
        }
        let file = Arc::new(File::open(path)?);
        let evicted = self.files.lock().push(path.to_owned(), file.clone());
        drop(evicted);
        Ok(file)
    }

    /// Closes the file, so that the next use finds what is at `path` then.
    pub(super) fn close(&self, path: &Path) {
        let file = self.files.lock().pop(path);
        drop(file);
    }

    /// Closes all files.
    pub(super) fn close_all(&self) {
        self.files.lock().clear();
    }
}
