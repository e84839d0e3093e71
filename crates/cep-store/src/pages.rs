//! The allocation of large buffers, and advice to the kernel and the allocator about their pages.

use std::alloc::{Layout, alloc_zeroed};
use std::io;
use std::ops::Range;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// From `linux/mman.h`; `libc` defines it only for glibc.
pub(crate) const MADV_COLLAPSE: libc::c_int = 25;

/// The process has reached a limit of its memory, such as `ulimit -v`.
#[derive(Debug, thiserror::Error)]
#[error("cannot allocate {0} bytes of memory; read less at a time, or download to a file")]
pub struct AllocationError(pub usize);

/// Like `vec![0; length]`, which touches no new page, but fails instead of aborting the process.
#[expect(
    unsafe_code,
    reason = "no stable safe call allocates zeroed memory and can fail"
)]
pub fn allocate_zeroed(length: usize) -> Result<Vec<u8>, AllocationError> {
    if length == 0 {
        return Ok(Vec::new());
    }
    let layout = Layout::array::<u8>(length).map_err(|_| AllocationError(length))?;
    // SAFETY: the size is not zero.
    let address = unsafe { alloc_zeroed(layout) };
    if address.is_null() {
        return Err(AllocationError(length));
    }
    // SAFETY: the global allocator has returned `length` initialized bytes with the layout of this vector.
    Ok(unsafe { Vec::from_raw_parts(address, length, length) })
}

/// Backs the whole huge pages within `addresses` with such pages from their first use, if the kernel
/// allows that. Faults in small pages take longer than receiving their bytes.
pub fn advise_huge_pages<T>(addresses: Range<*const T>) {
    let _ = advise_whole_pages(addresses, libc::MADV_HUGEPAGE);
}

/// Moves the content of the whole huge pages within `addresses` into such pages. It blocks. For a file
/// on a disk, that needs a recent kernel, and offsets that are aligned like the addresses.
pub fn collapse_pages<T>(addresses: Range<*const T>) -> io::Result<()> {
    advise_whole_pages(addresses, MADV_COLLAPSE)
}

#[expect(unsafe_code, reason = "no safe binding has madvise")]
fn advise_whole_pages<T>(addresses: Range<*const T>, advice: libc::c_int) -> io::Result<()> {
    let start = (addresses.start).map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
    let page_count = addresses.end.addr().saturating_sub(start.addr()) / HUGE_PAGE_BYTES;
    let (start, length) = (start.cast_mut().cast(), page_count * HUGE_PAGE_BYTES);
    // SAFETY: neither advice changes any content, and both fail for addresses that are not mapped.
    match length == 0 || unsafe { libc::madvise(start, length, advice) } == 0 {
        true => Ok(()),
        false => Err(io::Error::last_os_error()),
    }
}

/// Returns the free pages of the heap to the kernel. glibc otherwise keeps them for the thread that
/// allocated them.
#[cfg_attr(
    target_env = "gnu",
    expect(unsafe_code, reason = "no safe binding has malloc_trim")
)]
pub fn release_free_pages() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the call takes no pointer, and is thread-safe.
    unsafe {
        libc::malloc_trim(0);
    }
}
