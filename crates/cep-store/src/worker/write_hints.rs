//! Hints that make Linux write a large output faster. None changes the content of a file, so their
//! failures are ignored. `journal/output-writes.md` has the gain of each.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use rustix::fs::FallocateFlags;

use super::huge_pages::HugePages;

/// A smaller file arrives in about one write, so its blocks need no reservation.
const MIN_RESERVED_BYTES: u64 = 1 << 20;
/// A smaller file on tmpfs is written before huge pages pay off.
const MIN_HUGE_PAGE_FILE_BYTES: u64 = 16 << 20;
/// Early writeback shortens the last fsync of a smaller packed output by milliseconds, but costs a
/// host with hundreds of such outputs a tenth of its CPU time.
pub(super) const MIN_EARLY_WRITEBACK_FILE_BYTES: u64 = 64 << 20;
/// Smaller writes stay in the page cache until the next fsync, which merges them.
const MIN_WRITEBACK_BYTES: usize = 256 << 10;
/// Fewer pages are faulted in about as fast as one system call allocates them.
const MIN_POPULATED_BYTES: usize = 16 << 10;

/// The files of a payload whose clean pages are to leave the page cache.
#[derive(Clone, Copy)]
pub(super) enum PageScope {
    /// At least those of the last sync.
    NewlySynced,
    All,
}

/// Prepares `file` for `length` bytes: reserves its blocks on a disk, or returns the allocator of
/// its pages on tmpfs.
pub(super) fn prepare_file(file: &File, length: u64) -> Option<HugePages> {
    if length < MIN_RESERVED_BYTES {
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
        return (length >= MIN_HUGE_PAGE_FILE_BYTES).then(|| HugePages::new(length));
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
fn start_writeback(file: &File, offsets: Range<u64>) {
    let (start, length) = (offsets.start as i64, (offsets.end - offsets.start) as i64);
    // SAFETY: the call takes no pointer.
    unsafe { libc::sync_file_range(file.as_raw_fd(), start, length, libc::SYNC_FILE_RANGE_WRITE) };
}

/// Allocates the whole pages of anonymous memory within `addresses` with one system call.
#[expect(unsafe_code, reason = "no safe binding has madvise")]
pub(super) fn populate_pages(addresses: Range<*const u8>) {
    let page_bytes = rustix::param::page_size();
    let start = addresses
        .start
        .map_addr(|address| address.next_multiple_of(page_bytes));
    let length = addresses.end.addr().saturating_sub(start.addr()) / page_bytes * page_bytes;
    if length >= MIN_POPULATED_BYTES {
        // SAFETY: the advice changes no content, and fails for addresses that are not mapped.
        unsafe { libc::madvise(start.cast_mut().cast(), length, libc::MADV_POPULATE_WRITE) };
    }
}
