//! Reuses the last large result buffer. The page faults of a new one take longer than filling it.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use cep_store::pages::{AllocationError, advise_huge_pages, allocate_zeroed};
use parking_lot::Mutex;

/// The allocator reuses smaller buffers by itself.
const MIN_REUSED_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(super) struct BufferCache(Arc<Mutex<Vec<u8>>>);

/// Returns its bytes to the cache when it is dropped.
struct CachedBuffer {
    bytes: Vec<u8>,
    cache: Weak<Mutex<Vec<u8>>>,
}

impl BufferCache {
    /// Returns `length` bytes with any content.
    pub fn take_buffer(&self, length: usize) -> Result<Vec<u8>, AllocationError> {
        let mut spare = self.0.lock();
        // A result that the caller keeps must not hold much more memory than its length.
        if !(length..=2 * length).contains(&spare.capacity()) {
            let bytes = allocate_zeroed(length)?;
            advise_huge_pages(bytes.as_ptr_range());
            return Ok(bytes);
        }
        let mut bytes = std::mem::take(&mut *spare);
        bytes.resize(length, 0);
        Ok(bytes)
    }

    pub fn share_buffer(&self, bytes: Vec<u8>) -> Bytes {
        if bytes.len() < MIN_REUSED_BYTES {
            return bytes.into();
        }
        let cache = Arc::downgrade(&self.0);
        Bytes::from_owner(CachedBuffer { bytes, cache })
    }
}

impl AsRef<[u8]> for CachedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for CachedBuffer {
    fn drop(&mut self) {
        // After a `fork`, the lock may belong to a thread that does not exist.
        if let Some(cache) = self.cache.upgrade()
            && let Some(mut spare) = cache.try_lock()
        {
            std::mem::swap(&mut *spare, &mut self.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_is_reused_after_its_last_reader_and_only_for_a_similar_length() {
        let (cache, length) = (BufferCache::default(), 4 * MIN_REUSED_BYTES);
        let result = cache.share_buffer(vec![7; length]);
        assert_eq!(cache.take_buffer(length).unwrap()[0], 0);
        drop(result);
        assert_eq!(cache.take_buffer(length / 4).unwrap()[0], 0);
        assert_eq!(cache.take_buffer(length - 1).unwrap(), vec![7; length - 1]);
    }
}
