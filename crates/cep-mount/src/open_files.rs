//! The open files, and how each request to read one is answered.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use cep_vfs::OpenFile;
use fuser::{Errno, FileHandle, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::page_reads::{PageReader, read_range};
use crate::split_reads::FileReader;
use crate::waits::{Request, Subject, Waits};

/// One `open` of a file.
pub struct OpenHandle {
    pub inode: INodeNo,
    pub reader: FileReader,
    pub pages: PageReader,
    /// Whether its `read` calls use the page cache.
    uses_page_cache: bool,
    /// Whether one of its descriptors has been closed. The kernel tells that only for a hidden opener.
    is_flushed: AtomicBool,
}

impl OpenHandle {
    pub fn new(inode: INodeNo, file: OpenFile, uses_page_cache: bool) -> Self {
        Self {
            inode,
            reader: FileReader::new(file, inode.0),
            pages: PageReader::default(),
            uses_page_cache,
            is_flushed: AtomicBool::new(false),
        }
    }

    /// Answers the request for `range`. It `is_direct` unless the page cache has sent it.
    pub async fn read(
        &self,
        waits: &Waits,
        request: Request,
        range: Range<u64>,
        is_direct: bool,
    ) -> Result<Vec<Bytes>, Errno> {
        let (inode, file) = (self.inode.0, &self.reader.file);
        match (is_direct, self.uses_page_cache) {
            (true, false) => self.reader.read_for_call(waits, request, range).await,
            (false, serves_calls) => {
                let read =
                    (self.pages).read_pages(waits, request, (inode, file), range, serves_calls);
                Box::pin(read).await
            }
            // The kernel sends the requests of an `O_DIRECT` call concurrently, and fails them together.
            (true, true) => {
                let subject = Subject::Bytes(inode, file, range.clone());
                let attempt = |is_retry| read_range(file, range.clone(), is_retry);
                Box::pin(waits.complete_request(request, subject, attempt, || async { false }))
                    .await
            }
        }
    }
}

#[derive(Default)]
pub struct OpenFiles(Mutex<FxHashMap<FileHandle, Arc<OpenHandle>>>);

impl OpenFiles {
    pub fn get(&self, handle: FileHandle) -> Option<Arc<OpenHandle>> {
        self.0.lock().get(&handle).cloned()
    }

    pub fn insert(&self, handle: FileHandle, file: OpenHandle) {
        self.0.lock().insert(handle, Arc::new(file));
    }

    pub fn remove(&self, handle: FileHandle) {
        self.0.lock().remove(&handle);
    }

    /// Closes all files, which ends their read-aheads.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    pub fn list_handles(&self) -> Vec<Arc<OpenHandle>> {
        Vec::from_iter(self.0.lock().values().cloned())
    }

    /// Notes that a descriptor of `handle` was closed. A reader may wait for a page that another
    /// handle has requested, so the read-aheads of a file end only with its last handle.
    pub fn record_flush(&self, handle: FileHandle) {
        let files = self.0.lock();
        let Some(flushed) = files.get(&handle) else {
            return;
        };
        flushed.is_flushed.store(true, Ordering::Relaxed);
        let handles = files.values().filter(|file| file.inode == flushed.inode);
        if (handles.clone()).all(|file| file.is_flushed.load(Ordering::Relaxed)) {
            handles.for_each(|file| file.pages.cancel_read_aheads());
        }
    }
}
