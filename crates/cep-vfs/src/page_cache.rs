//! The cache of the pages of directory listings.

use std::num::NonZeroUsize;
use std::ops::Deref;
use std::sync::Arc;

use cep_layout::FileId;
use cep_messages::catalog::{DirectoryPage, PathEntry};
use lru::LruCache;
use parking_lot::Mutex;

/// The limit of the directories whose last page is cached. A page has up to 1 MB.
const MAX_CACHED_PAGE_COUNT: NonZeroUsize = NonZeroUsize::new(32).unwrap();

/// Consecutive entries of a directory, in the order of `listing::get_sort_key`.
#[derive(Clone)]
pub struct Page {
    pub(crate) page: Arc<DirectoryPage>,
    pub(crate) start: FileId,
}

impl Page {
    /// Returns the start of the next page, unless this one is the last.
    pub fn get_next_start(&self) -> Option<FileId> {
        self.page.next
    }
}

impl Deref for Page {
    type Target = [PathEntry];

    fn deref(&self) -> &[PathEntry] {
        let entries = &self.page.entries;
        &entries[entries.partition_point(|entry| entry.files.end <= self.start)..]
    }
}

/// The last page by version index, directory and recursion. Callers take fewer entries at a time
/// than the leader sends.
pub(crate) struct PageCache(pub Mutex<LruCache<(u32, String, bool), Page>>);

impl Default for PageCache {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_CACHED_PAGE_COUNT)))
    }
}
