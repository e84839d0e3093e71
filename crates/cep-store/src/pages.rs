//! Advice to the kernel and the allocator about the pages of large buffers.

use std::ops::Range;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Backs the whole huge pages within `addresses` with such pages from their first use, if the kernel
/// allows that. Faults in small pages take longer than receiving their bytes.
#[expect(unsafe_code, reason = "no safe binding has madvise")]
pub fn advise_huge_pages<T>(addresses: Range<*const T>) {
    let start = (addresses.start).map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
    let page_count = addresses.end.addr().saturating_sub(start.addr()) / HUGE_PAGE_BYTES;
    if page_count > 0 {
        let (start, length) = (start.cast_mut().cast(), page_count * HUGE_PAGE_BYTES);
        // SAFETY: the advice changes no content, and fails for addresses that are not mapped.
        unsafe { libc::madvise(start, length, libc::MADV_HUGEPAGE) };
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
