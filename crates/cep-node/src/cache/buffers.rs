//! The memory of a cache's large blocks, which bypasses the allocator.
//!
//! Any thread may load a block, and glibc keeps freed memory in the arena of the thread that allocated
//! it. Even `malloc_trim` leaves the end of each arena. See `journal/flaky-tests.md`.

use std::sync::Arc;

use bytes::Bytes;
use memmap2::{MmapMut, MmapOptions};
use parking_lot::Mutex;

/// The length of a mapping is a multiple of this, so that blocks of similar sizes can reuse it.
const MAPPING_STEP_BYTES: usize = 16 << 10;
/// Smaller blocks are on the heap.
const MIN_MAPPED_BYTES: usize = 64 << 10;
/// Further blocks are on the heap, because Linux allows a process 65,530 mappings by default.
const MAX_MAPPING_COUNT: usize = 1 << 14;
/// The limit of the mappings of evicted blocks. Their reuse saves the kernel from clearing pages.
const MAX_SPARE_COUNT: usize = 8;

/// The spare mappings, oldest first. Each mapping in use has a clone.
#[derive(Clone, Default)]
pub(super) struct BufferPool(Arc<Mutex<Vec<MmapMut>>>);

struct PooledBuffer {
    /// `None` only while it is dropped.
    mapping: Option<MmapMut>,
    pool: BufferPool,
}

impl BufferPool {
    pub fn copy_bytes(&self, data: &[u8]) -> Bytes {
        let Some(mut mapping) = self.take_mapping(data.len()) else {
            return Bytes::copy_from_slice(data);
        };
        mapping[..data.len()].copy_from_slice(data);
        let (mapping, pool) = (Some(mapping), self.clone());
        Bytes::from_owner(PooledBuffer { mapping, pool }).slice(..data.len())
    }

    fn take_mapping(&self, byte_count: usize) -> Option<MmapMut> {
        if byte_count < MIN_MAPPED_BYTES || Arc::strong_count(&self.0) > MAX_MAPPING_COUNT {
            return None;
        }
        let length = byte_count.next_multiple_of(MAPPING_STEP_BYTES);
        let spare = {
            let mut spares = self.0.lock();
            let index = spares.iter().rposition(|spare| spare.len() == length);
            index.map(|index| spares.remove(index))
        };
        spare.or_else(|| MmapOptions::new().len(length).populate().map_anon().ok())
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        self.mapping.as_deref().unwrap_or_default()
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        let mut spares = self.pool.0.lock();
        spares.extend(self.mapping.take());
        let oldest = (spares.len() > MAX_SPARE_COUNT).then(|| spares.remove(0));
        // Unmapping takes long, so it follows the release of the lock.
        drop((spares, oldest));
    }
}

#[test]
fn mappings_are_reused_after_their_last_reader_and_few_are_kept() {
    let pool = BufferPool::default();
    let copy_value = |value, length| pool.copy_bytes(&vec![value; length]);
    let first = copy_value(1, 1 << 20);
    let (address, reader) = (first.as_ptr(), first.slice(5..));
    drop(first);
    let second = copy_value(2, 1 << 20);
    assert!(reader.iter().all(|&byte| byte == 1));

    drop(reader);
    let (small, shorter) = (copy_value(3, 100), copy_value(4, (1 << 20) - 9));
    assert_eq!(shorter.as_ptr(), address);
    assert_eq!(shorter, vec![4; (1 << 20) - 9]);

    drop((second, small, shorter));
    drop([(); 3 * MAX_SPARE_COUNT].map(|()| copy_value(5, MIN_MAPPED_BYTES)));
    assert_eq!(pool.0.lock().len(), MAX_SPARE_COUNT);
}
