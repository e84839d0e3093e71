//! Moves blocks from the cache's memory to its disk, and loads them again.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use cep_store::cache::measure_disk;
use parking_lot::Mutex;

use super::block::StoredBlock;
use super::disk::{CacheFile, Disk, DiskJob, count_memory_bytes};
use super::{Block, Cache, Storage};

/// The memory for the index of the files, as a fraction of the cache in memory.
const INDEX_DIVISOR: u64 = 4;

/// A read that lasts this long empties the files, so that no task waits for a blocked disk.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// The interval at which the free space is checked while nothing is written.
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(2);

impl Cache {
    /// Executes `jobs` until the cache is dropped. Blocks.
    pub(super) fn write_blocks(cache: &Weak<Self>, jobs: &mpsc::Receiver<DiskJob>) {
        let mut is_failing = false;
        loop {
            let job = jobs.recv_timeout(SPACE_CHECK_INTERVAL);
            let Some((cache, disk)) = cache
                .upgrade()
                .and_then(|cache| Some((cache.clone(), cache.disk.clone()?)))
            else {
                return;
            };
            let block = match job {
                Ok(DiskJob::Write(block)) => block,
                Ok(DiskJob::Close(file)) => {
                    drop(file);
                    continue;
                }
                Err(_) => {
                    cache.drop_files(&disk, 0);
                    continue;
                }
            };
            let result = cache.write_block(&disk, &block);
            cache.state.lock().forget_block(&block);
            (disk.unwritten_bytes).fetch_sub(count_memory_bytes(&block), Ordering::Relaxed);
            if let (false, Err(error)) =
                (std::mem::replace(&mut is_failing, result.is_err()), result)
            {
                tracing::warn!("cannot write to the cache in {:?}: {error}", disk.directory);
            }
        }
    }

    fn write_block(&self, disk: &Disk, block: &Block) -> io::Result<()> {
        let Some(payload) = block.encode_payload() else {
            return Ok(());
        };
        let length = payload.len() as u64;
        if !self.drop_files(disk, length) {
            return Ok(());
        }
        let last = (disk.files.lock().back()).map(|last| (last.file.clone(), last.length));
        let (file, offset) = match last.filter(|&(_, length)| length < disk.get_file_bytes()) {
            Some(last) => last,
            None => (Arc::new(tempfile::tempfile_in(&disk.directory)?), 0),
        };
        file.write_all_at(&payload, offset)?;
        let leaves = block.leaves().clone();
        let index_bytes = (size_of::<Block>() + 64 + size_of_val(leaves.ranges())) as u64;
        let stored = StoredBlock {
            leaves,
            file: Arc::downgrade(&file),
            offset,
            length: payload.len(),
            loaded: Mutex::default(),
        };
        // Under the lock of the cache, so that no removal comes between the two lists.
        let mut state = self.state.lock();
        let mut files = disk.files.lock();
        if offset == 0 {
            files.push_back(CacheFile {
                file: file.clone(),
                blocks: Vec::new(),
                length: 0,
                index_bytes: 0,
            });
        }
        if let Some(last) = files
            .back_mut()
            .filter(|last| Arc::ptr_eq(&last.file, &file))
        {
            (last.length, last.index_bytes) = (offset + length, last.index_bytes + index_bytes);
            last.blocks.push(state.add_block(
                block.version,
                &block.record,
                Storage::Disk(stored),
                None,
            ));
        }
        Ok(())
    }

    /// Drops the oldest files until `added_bytes` fit the capacity and the disk. Returns whether they do.
    fn drop_files(&self, disk: &Disk, added_bytes: u64) -> bool {
        loop {
            let has_space =
                measure_disk(&disk.directory).is_ok_and(|(available_bytes, reserved_bytes)| {
                    available_bytes > reserved_bytes + added_bytes
                });
            let mut state = self.state.lock();
            let mut files = disk.files.lock();
            let used_bytes: u64 = files.iter().map(|file| file.length).sum();
            let index_bytes: u64 = files.iter().map(|file| file.index_bytes).sum();
            if has_space
                && used_bytes + added_bytes <= disk.capacity_bytes
                && index_bytes <= self.capacity_bytes / INDEX_DIVISOR
            {
                return true;
            }
            let Some(CacheFile { file, blocks, .. }) = files.pop_front() else {
                return false;
            };
            blocks.iter().for_each(|block| state.forget_block(block));
            drop((files, state));
            // Freeing its space can take a while.
            drop(file);
        }
    }

    /// Returns `block` if it is in memory, and otherwise its verified copy there. Blocks on the disk. A
    /// block that cannot be loaded leaves the cache.
    pub fn load_block(&self, block: &Arc<Block>) -> Option<Arc<Block>> {
        let (Storage::Disk(stored), Some(disk)) = (&block.storage, &self.disk) else {
            return Some(block.clone());
        };
        let mut loaded = stored.loaded.lock();
        if let Some(copy) = loaded.upgrade().filter(|copy| copy.pin_slab().is_some()) {
            return Some(copy);
        }
        let (file, offset, length) = (
            stored.file.upgrade().filter(|_| block.is_cached())?,
            stored.offset,
            stored.length,
        );
        let (sender, result) = mpsc::sync_channel(1);
        let read_token = Arc::new(());
        let running_read = Arc::downgrade(&read_token);
        disk.runtime.spawn_blocking(move || {
            let _read_token = read_token;
            let mut payload = vec![0; length];
            sender.send(file.read_exact_at(&mut payload, offset).map(|()| payload))
        });
        let copy = match result.recv_timeout(READ_TIMEOUT) {
            Ok(payload) => payload.ok().and_then(|payload| {
                let source = Arc::downgrade(block);
                (self.insert_copy(
                    block.version,
                    &block.record,
                    &stored.leaves,
                    &payload,
                    None,
                    source,
                ))
                .ok()
            }),
            Err(_) => {
                tracing::warn!(
                    "emptying the cache in {:?}: a read has lasted {READ_TIMEOUT:?}",
                    disk.directory
                );
                *disk.overdue_read.lock() = running_read;
                self.remove_blocks(|block| block.get_content().is_none());
                return None;
            }
        };
        match &copy {
            Some(copy) => *loaded = Arc::downgrade(copy),
            None => {
                tracing::warn!(
                    "discarding a damaged file of the cache in {:?}",
                    disk.directory
                );
                self.remove_blocks(|other| {
                    matches!(&other.storage, Storage::Disk(other) if Weak::ptr_eq(&other.file, &stored.file))
                });
            }
        }
        copy
    }
}
