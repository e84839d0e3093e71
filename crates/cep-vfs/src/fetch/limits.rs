//! The limits of transfers: the memory of their windows, and the size of their pieces.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

/// A read-ahead of this size becomes a scheduled request, so that readers relay it to each other.
pub(super) const MIN_STREAM_BYTES: u64 = 8 << 20;

/// The limit of the window of one stream.
pub(super) const MAX_WINDOW_BYTES: u64 = 128 << 20;

/// The bounds of one read of a smaller read-ahead, and the limit of the concurrent ones.
const MIN_PIECE_BYTES: u64 = 16 << 10;

const MAX_PIECE_BYTES: u64 = 1 << 20;

pub(super) const MAX_PIECE_COUNT: usize = 4;

/// The time that such a read should take. It is well below the timeout of the reads that wait for it.
const PIECE_DURATION: Duration = Duration::from_millis(500);

/// The memory for the windows of streams, and for the pieces in flight of other read-aheads, in MiB.
pub(super) struct StreamBudget(Arc<Semaphore>);

impl StreamBudget {
    pub fn new(capacity_bytes: u64) -> Self {
        Self(Arc::new(Semaphore::new((capacity_bytes >> 20) as usize)))
    }

    /// Returns the largest window that leaves half of the free memory to other streams.
    pub(super) fn get_max_window_bytes(&self) -> u64 {
        ((self.0.available_permits() as u64 / 2) << 20).min(MAX_WINDOW_BYTES)
    }

    /// Reserves the window for a stream of `byte_count` bytes, unless it would be too small.
    pub(super) fn reserve_window(&self, byte_count: u64) -> Option<OwnedSemaphorePermit> {
        let window_bytes = byte_count.min(self.get_max_window_bytes());
        let permit_count =
            (window_bytes >= MIN_STREAM_BYTES).then(|| window_bytes.div_ceil(1 << 20))?;
        self.0
            .clone()
            .try_acquire_many_owned(permit_count as u32)
            .ok()
    }

    /// Reserves the memory for one piece of up to [`MAX_PIECE_BYTES`], if it is free.
    pub(super) fn reserve_piece(&self) -> Option<SemaphorePermit<'_>> {
        self.0.try_acquire_many((MAX_PIECE_BYTES >> 20) as u32).ok()
    }
}

/// The size of the reads of a read-ahead. It shrinks on a slow path, where the wait for a large one
/// would time out, and its bytes be fetched twice.
pub(super) struct PieceSize(AtomicU64);

impl Default for PieceSize {
    fn default() -> Self {
        Self(MAX_PIECE_BYTES.into())
    }
}

impl PieceSize {
    pub(super) fn get_bytes(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    /// Returns how many bytes a read-ahead requests at once.
    pub fn get_window_bytes(&self) -> u64 {
        self.get_bytes() * MAX_PIECE_COUNT as u64
    }

    pub(super) fn record_read(&self, byte_count: u64, duration: Duration) {
        let timely_bytes = (byte_count as f64 * PIECE_DURATION.div_duration_f64(duration)) as u64;
        // The rate of a quick read is only a lower bound.
        let size = match duration > PIECE_DURATION / 2 {
            true => timely_bytes,
            false => timely_bytes.max(self.get_bytes()),
        };
        let size = size.clamp(MIN_PIECE_BYTES, MAX_PIECE_BYTES);
        (self.0).store(size - size % MIN_PIECE_BYTES, Ordering::Relaxed);
    }
}
