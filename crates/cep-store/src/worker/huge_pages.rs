//! Backs a large file on tmpfs with huge pages, each just before its first large write.
//!
//! `write` allocates 4 KiB pages under the inode's lock, which caps a file at about 1.6 GB/s for any
//! number of threads. A huge page is allocated outside that lock, and is usually much cheaper. It is
//! dearer if the kernel has to compact memory, to wait for busy cores, or to get the memory back from
//! a hypervisor, so its cost is measured. See `journal/output-writes.md`.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use crate::pages::{HUGE_PAGE_BYTES, MADV_COLLAPSE};

/// The unit of allocation. Each one waits for every busy core once, whatever its size.
const REGION_BYTES: usize = 4 * HUGE_PAGE_BYTES;
/// A smaller write allocates no region. Pulls are that small only at a low rate, at which an allocation
/// outlasts the receiver's window, and leaves its link and its children idle. See `journal/testbed-regressions.md`.
const MIN_ALLOCATING_WRITE_BYTES: usize = 100_000;
/// About twice the time that the same memory takes in small pages.
const SLOW_ALLOCATION: Duration = Duration::from_millis(10);
/// Huge pages are avoided after this many consecutive slow or failed allocations.
const MAX_SLOW_COUNT: u32 = 3;
/// While huge pages are avoided, one region in this many still tries to get one.
const RETRY_INTERVAL: usize = 16;

pub(super) struct HugePages {
    /// One entry per whole region of the file.
    regions: Box<[Once]>,
    slow_count: AtomicU32,
    active_write_count: AtomicU32,
}

impl HugePages {
    pub fn new(file_length: u64) -> Self {
        let region_count = file_length / REGION_BYTES as u64;
        Self {
            regions: (0..region_count).map(|_| Once::new()).collect(),
            slow_count: AtomicU32::new(0),
            active_write_count: AtomicU32::new(0),
        }
    }

    pub fn write(&self, file: &File, offset: u64, data: &[u8]) -> io::Result<()> {
        if data.len() >= MIN_ALLOCATING_WRITE_BYTES {
            let first = offset as usize / REGION_BYTES;
            let end = (offset as usize + data.len()).div_ceil(REGION_BYTES);
            for index in first..end.min(self.regions.len()) {
                self.regions[index].call_once(|| self.allocate_region(file, index));
            }
        }
        self.active_write_count.fetch_add(1, Ordering::Relaxed);
        let result = file.write_all_at(data, offset);
        self.active_write_count.fetch_sub(1, Ordering::Relaxed);
        result
    }

    fn allocate_region(&self, file: &File, index: usize) {
        let is_slow = self.slow_count.load(Ordering::Relaxed) >= MAX_SLOW_COUNT;
        // Even a slow huge page is better than waiting for the inode's lock.
        let is_contended = self.active_write_count.load(Ordering::Relaxed) > 0;
        if is_slow && !is_contended && !index.is_multiple_of(RETRY_INTERVAL) {
            return;
        }
        let start = Instant::now();
        if collapse_region(file, (index * REGION_BYTES) as i64) && start.elapsed() < SLOW_ALLOCATION
        {
            self.slow_count.store(0, Ordering::Relaxed);
        } else {
            self.slow_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}

/// Asks for huge pages for the region at `offset` of `file`, and returns whether all were granted.
#[expect(unsafe_code, reason = "no safe binding has MADV_COLLAPSE")]
fn collapse_region(file: &File, offset: i64) -> bool {
    // The kernel collapses only an aligned mapping with a page in each future huge page.
    const RESERVED_BYTES: usize = REGION_BYTES + HUGE_PAGE_BYTES;
    let reserve_flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    let map_flags = libc::MAP_SHARED | libc::MAP_FIXED;
    // SAFETY: `MAP_FIXED` replaces only a part of the reservation made here, and `munmap` releases
    // only that reservation. The memory is never dereferenced, so no access can raise `SIGBUS`.
    unsafe {
        let reserved = libc::mmap(
            std::ptr::null_mut(),
            RESERVED_BYTES,
            libc::PROT_NONE,
            reserve_flags,
            -1,
            0,
        );
        if reserved == libc::MAP_FAILED {
            return false;
        }
        let region = reserved.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        let mapped = libc::mmap(
            region,
            REGION_BYTES,
            libc::PROT_READ,
            map_flags,
            file.as_raw_fd(),
            offset,
        );
        let is_collapsed = mapped == region
            && (0..REGION_BYTES).step_by(HUGE_PAGE_BYTES).all(|start| {
                libc::madvise(region.byte_add(start), 1, libc::MADV_POPULATE_READ) == 0
            })
            && libc::madvise(region, REGION_BYTES, MADV_COLLAPSE) == 0;
        libc::munmap(reserved, RESERVED_BYTES);
        is_collapsed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_write_allocates_and_keeps_earlier_content_and_the_length() {
        let file = tempfile::tempfile_in("/dev/shm")
            .or_else(|_| tempfile::tempfile())
            .unwrap();
        let length = REGION_BYTES as u64 + 5;
        file.set_len(length).unwrap();
        file.write_all_at(&[7], 9_000).unwrap();
        let huge_pages = HugePages::new(length);
        huge_pages.write(&file, 9_001, &[8]).unwrap();
        assert!(!huge_pages.regions[0].is_completed());
        let data = vec![9; MIN_ALLOCATING_WRITE_BYTES];
        let offset = length - data.len() as u64;
        huge_pages.write(&file, offset, &data).unwrap();
        assert!(huge_pages.regions[0].is_completed());
        let mut bytes = [1; 4];
        file.read_exact_at(&mut bytes, 8_999).unwrap();
        assert_eq!(
            (bytes, file.metadata().unwrap().len()),
            ([0, 7, 8, 0], length)
        );
    }
}
