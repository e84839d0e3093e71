//! The files for the blocks that memory has evicted. They are dropped in the order of their creation.
//!
//! The files have no names. No other user or network namespace can open them, and they end with the
//! process however that ends. A block is verified whenever it is loaded, so any failure is only a miss.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak, mpsc};

use cep_store::cache::{measure_disk, select_default_capacity};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::{Block, MIN_CACHE_BYTES};

/// The capacity is divided into this many files, of at least this size.
const FILE_COUNT: u64 = 256;
const MIN_FILE_BYTES: u64 = 1 << 20;
/// The limit of the evicted bytes that wait for the disk. Further ones are dropped.
const MAX_UNWRITTEN_BYTES: u64 = 2 * MIN_CACHE_BYTES;

pub struct DiskOptions {
    pub directory: PathBuf,
    /// The default is a tenth of the free space, up to a limit.
    pub capacity_bytes: Option<u64>,
}

pub(super) struct CacheFile {
    pub(super) file: Arc<File>,
    pub(super) blocks: Vec<Arc<Block>>,
    pub(super) length: u64,
    pub(super) index_bytes: u64,
}

/// Work for the thread that may block on the disk.
pub(super) enum DiskJob {
    Write(Arc<Block>),
    Close(Arc<File>),
}

pub(super) struct Disk {
    pub(super) directory: PathBuf,
    pub(super) capacity_bytes: u64,
    /// The oldest first.
    pub(super) files: Mutex<VecDeque<CacheFile>>,
    jobs: mpsc::Sender<DiskJob>,
    pub(super) unwritten_bytes: AtomicU64,
    /// Lives until the last read that has timed out returns.
    pub(super) overdue_read: Mutex<Weak<()>>,
    pub(super) runtime: Handle,
}

impl Disk {
    /// Fails if the directory is unusable. The caller passes the second result to [`Cache::write_blocks`](super::Cache::write_blocks).
    pub fn open(options: DiskOptions) -> io::Result<(Self, mpsc::Receiver<DiskJob>)> {
        let directory = options.directory;
        std::fs::create_dir_all(&directory)?;
        tempfile::tempfile_in(&directory)?;
        let (available_bytes, _) = measure_disk(&directory)?;
        let (jobs, receiver) = mpsc::channel();
        let disk = Self {
            capacity_bytes: (options.capacity_bytes)
                .unwrap_or(select_default_capacity(available_bytes)),
            directory,
            files: Mutex::default(),
            jobs,
            overdue_read: Mutex::default(),
            unwritten_bytes: AtomicU64::new(0),
            runtime: Handle::current(),
        };
        Ok((disk, receiver))
    }

    /// Queues `block`, which has lost its slab, unless the disk is behind or blocked. Returns whether it has.
    pub fn offer_block(&self, block: &Arc<Block>) -> bool {
        let has_room = self.unwritten_bytes.load(Ordering::Relaxed) < MAX_UNWRITTEN_BYTES
            && self.overdue_read.lock().strong_count() == 0;
        if has_room {
            self.unwritten_bytes
                .fetch_add(count_memory_bytes(block), Ordering::Relaxed);
        }
        has_room && self.jobs.send(DiskJob::Write(block.clone())).is_ok()
    }

    /// Removes and returns the blocks that satisfy `predicate`. The files that have no other are closed
    /// in the background, since that can block.
    pub fn remove_blocks(&self, predicate: impl Fn(&Arc<Block>) -> bool) -> Vec<Arc<Block>> {
        let (mut removed, mut files) = (Vec::new(), self.files.lock());
        for mut file in std::mem::take(&mut *files) {
            removed.extend(file.blocks.extract_if(.., |block| predicate(block)));
            match file.blocks.is_empty() {
                true => _ = self.jobs.send(DiskJob::Close(file.file)),
                false => files.push_back(file),
            }
        }
        removed
    }

    pub(super) fn get_file_bytes(&self) -> u64 {
        (self.capacity_bytes / FILE_COUNT).max(MIN_FILE_BYTES)
    }
}

pub(super) fn count_memory_bytes(block: &Block) -> u64 {
    block
        .get_content()
        .map_or(0, |content| content.count_bytes())
}
