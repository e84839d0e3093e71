//! Hints that make Linux write a large output faster. None changes the content of a file, so their
//! failures are ignored. `journal/output-writes.md` has the gain of each.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering};

use rustix::fs::FallocateFlags;

/// A smaller file is written before the hints pay off.
const MIN_PREPARED_BYTES: u64 = 32 << 20;
/// Smaller writes stay in the page cache until the next fsync, which merges them.
const MIN_WRITEBACK_BYTES: usize = 256 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// After this many consecutive failures, the kernel is assumed to have no huge pages to give.
const MAX_COLLAPSE_FAILURE_COUNT: u32 = 8;
/// From `linux/mman.h`; `libc` defines it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

/// Prepares `file` for `length` bytes: reserves its blocks on a disk, or returns the allocator of
/// its pages on tmpfs.
pub(super) fn prepare_file(file: &File, length: u64) -> Option<HugePages> {
    if length < MIN_PREPARED_BYTES {
        return None;
    }
    let filesystem = rustix::fs::fstatfs(file).ok()?;
    // A reservation that fails halfway would fill the disk at once.
    if filesystem
        .f_bavail
        .saturating_mul(filesystem.f_bsize as u64)
        < length
    {
        return None;
    }
    if filesystem.f_type == libc::TMPFS_MAGIC {
        return Some(HugePages {
            regions: (0..length / HUGE_PAGE_BYTES as u64)
                .map(|_| Once::new())
                .collect(),
            failure_count: AtomicU32::new(0),
        });
    }
    let _ = rustix::fs::fallocate(file, FallocateFlags::empty(), 0, length);
    None
}

/// Writes `data` at `offset`. If it is large, the disk starts on it before the next fsync.
pub(super) fn write_and_start_writeback(file: &File, offset: u64, data: &[u8]) -> io::Result<()> {
    file.write_all_at(data, offset)?;
    if data.len() >= MIN_WRITEBACK_BYTES {
        start_writeback(file, offset..offset + data.len() as u64);
    }
    Ok(())
}

/// Starts writing the dirty pages of `offsets` to the disk. The next fsync reports any error.
#[expect(unsafe_code, reason = "no safe binding has sync_file_range")]
pub(super) fn start_writeback(file: &File, offsets: Range<u64>) {
    let (start, length) = (offsets.start as i64, (offsets.end - offsets.start) as i64);
    // SAFETY: the call takes no pointer.
    unsafe { libc::sync_file_range(file.as_raw_fd(), start, length, libc::SYNC_FILE_RANGE_WRITE) };
}

/// Backs a file on tmpfs with huge pages, each just before its first write.
///
/// `write` allocates 4 KiB pages under the inode's lock, which caps a file at about 1.6 GB/s for
/// any number of threads. Huge pages are allocated here, outside that lock.
pub(super) struct HugePages {
    /// One entry per whole huge page of the file.
    regions: Box<[Once]>,
    failure_count: AtomicU32,
}

impl HugePages {
    pub fn allocate(&self, file: &File, offsets: Range<u64>) {
        let first = offsets.start as usize / HUGE_PAGE_BYTES;
        let end = (offsets.end as usize).div_ceil(HUGE_PAGE_BYTES);
        for index in first..end.min(self.regions.len()) {
            if self.failure_count.load(Ordering::Relaxed) >= MAX_COLLAPSE_FAILURE_COUNT {
                return;
            }
            self.regions[index].call_once(|| {
                if collapse_region(file, (index * HUGE_PAGE_BYTES) as i64) {
                    self.failure_count.store(0, Ordering::Relaxed);
                } else {
                    self.failure_count.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
    }
}

/// Asks for one huge page at the aligned `offset` of `file`, and returns whether it was granted.
#[expect(unsafe_code, reason = "no safe binding has MADV_COLLAPSE")]
fn collapse_region(file: &File, offset: i64) -> bool {
    // The kernel collapses only an aligned mapping in which at least one page exists.
    const RESERVED_BYTES: usize = 2 * HUGE_PAGE_BYTES;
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
            HUGE_PAGE_BYTES,
            libc::PROT_READ,
            map_flags,
            file.as_raw_fd(),
            offset,
        );
        let is_collapsed = mapped == region
            && libc::madvise(region, 1, libc::MADV_POPULATE_READ) == 0
            && libc::madvise(region, HUGE_PAGE_BYTES, MADV_COLLAPSE) == 0;
        libc::munmap(reserved, RESERVED_BYTES);
        is_collapsed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hints_keep_the_content_and_length_on_tmpfs_and_on_disk() {
        let directories = [std::env::temp_dir(), "/dev/shm".into()];
        for directory in directories.iter().filter(|directory| directory.is_dir()) {
            let file = tempfile::tempfile_in(directory).unwrap();
            let length = MIN_PREPARED_BYTES + 5;
            file.set_len(length).unwrap();
            write_and_start_writeback(&file, 9_000, &[7; MIN_WRITEBACK_BYTES]).unwrap();
            if let Some(huge_pages) = prepare_file(&file, length) {
                huge_pages.allocate(&file, 0..1);
                huge_pages.allocate(&file, length - 10..length);
            }
            let mut bytes = [1; 2];
            file.read_exact_at(&mut bytes, 8_999).unwrap();
            assert_eq!((bytes, file.metadata().unwrap().len()), ([0, 7], length));
        }
    }
}
