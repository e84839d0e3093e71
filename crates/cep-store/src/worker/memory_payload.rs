//! A payload in memory, which several threads write at once and which is then shared without a copy.

use std::cell::UnsafeCell;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::RwLock;

use super::write_hints::populate_pages;
use crate::pages::{AllocationError, HUGE_PAGE_BYTES, advise_huge_pages, allocate_zeroed};

pub(super) struct MemoryPayload {
    bytes: Box<[UnsafeCell<u8>]>,
    /// One for each huge page that `bytes` touches, so that no two threads clear the same new page.
    /// The value is true once the bytes are shared, and so immutable.
    locks: Box<[RwLock<bool>]>,
}

// SAFETY: each byte is written only under the exclusive lock of its page, and before it is shared.
// It is read only under that lock, or after it has been shared.
#[expect(unsafe_code, reason = "one allocation has several locks")]
unsafe impl Sync for MemoryPayload {}

/// The bytes of a complete store in memory.
pub struct SharedBytes(Arc<MemoryPayload>);

#[expect(unsafe_code, reason = "one allocation has several locks")]
impl MemoryPayload {
    pub fn new(length: usize) -> Result<Self, AllocationError> {
        let bytes = allocate_zeroed(length)?.into_boxed_slice();
        advise_huge_pages(bytes.as_ptr_range());
        Ok(Self {
            // SAFETY: `UnsafeCell<u8>` has the layout of `u8`.
            bytes: unsafe { Box::from_raw(Box::into_raw(bytes) as *mut [UnsafeCell<u8>]) },
            locks: Box::from_iter((0..length / HUGE_PAGE_BYTES + 2).map(|_| RwLock::new(false))),
        })
    }

    /// Writes verified bytes. Shared bytes are complete, so they already equal `data`.
    pub fn write(&self, offset: usize, data: &[u8]) {
        for (lock, range) in self.split_by_page(offset..offset + data.len()) {
            let source = &data[range.start - offset..range.end - offset];
            let (target, is_shared) = (self.get_address(range), lock.write());
            if !*is_shared {
                populate_pages(target.cast_const()..target.wrapping_add(source.len()));
                // SAFETY: the range is within `bytes`, is not shared, and has its exclusive lock.
                unsafe { target.copy_from_nonoverlapping(source.as_ptr(), source.len()) };
            }
        }
    }

    pub fn read(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        if offset.saturating_add(buffer.len()) > self.bytes.len() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        for (lock, range) in self.split_by_page(offset..offset + buffer.len()) {
            let target = &mut buffer[range.start - offset..range.end - offset];
            let (source, _guard) = (self.get_address(range), lock.read());
            // SAFETY: the range is within `bytes`, and its lock excludes writers.
            unsafe { source.copy_to_nonoverlapping(target.as_mut_ptr(), target.len()) };
        }
        Ok(())
    }

    /// Makes the bytes immutable.
    pub fn share_bytes(self: &Arc<Self>) -> SharedBytes {
        (self.locks.iter()).for_each(|is_shared| *is_shared.write() = true);
        SharedBytes(self.clone())
    }

    /// Panics unless `range` is within the bytes.
    fn get_address(&self, range: Range<usize>) -> *mut u8 {
        UnsafeCell::raw_get(self.bytes[range].as_ptr())
    }

    fn split_by_page(
        &self,
        Range { start, end }: Range<usize>,
    ) -> impl Iterator<Item = (&RwLock<bool>, Range<usize>)> {
        let shift = self.bytes.as_ptr().addr() % HUGE_PAGE_BYTES;
        let indexes = (start + shift) / HUGE_PAGE_BYTES..(end + shift).div_ceil(HUGE_PAGE_BYTES);
        indexes.map(move |index| {
            let clip = |index: usize| {
                (index * HUGE_PAGE_BYTES)
                    .saturating_sub(shift)
                    .clamp(start, end)
            };
            (&self.locks[index], clip(index)..clip(index + 1))
        })
    }
}

impl AsRef<[u8]> for SharedBytes {
    #[expect(unsafe_code, reason = "one allocation has several locks")]
    fn as_ref(&self) -> &[u8] {
        let length = self.0.bytes.len();
        // SAFETY: `share_bytes` has excluded all further writes.
        unsafe { std::slice::from_raw_parts(self.0.get_address(0..length), length) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_writes_across_pages_are_read_back_and_shared_bytes_never_change() {
        let expected =
            Vec::from_iter((0..3 * HUGE_PAGE_BYTES + 5).map(|index| (index % 251) as u8));
        let (payload, chunk_bytes) = (
            &Arc::new(MemoryPayload::new(expected.len()).unwrap()),
            700_001,
        );
        std::thread::scope(|scope| {
            for (index, chunk) in expected.chunks(chunk_bytes).enumerate() {
                scope.spawn(move || payload.write(index * chunk_bytes, chunk));
            }
        });
        let mut buffer = vec![0; expected.len() - 1];
        payload.read(1, &mut buffer).unwrap();
        assert!(buffer == expected[1..]);
        assert!(payload.read(2, &mut buffer).is_err());

        let shared = payload.share_bytes();
        payload.write(0, &buffer);

        assert!(shared.as_ref() == expected);
    }
}
