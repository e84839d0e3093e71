//! The table of the running fetches, which concurrent reads of the same leaves share.

use std::sync::Arc;

use cep_layout::{RangeSet, SegmentId};
use cep_peer::internal::{FetchCounts, FetchRefusal};
use cep_transport::RateLimiter;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;

use crate::cache::{Block, VersionKey};

/// The limit of the concurrent fetches for tasks that wait for their turn.
const MAX_TURN_FETCH_COUNT: usize = 16;

pub(crate) type FetchResult = (Result<Arc<Block>, FetchRefusal>, FetchCounts);

pub(crate) type SharedFetch = Shared<BoxFuture<'static, FetchResult>>;

/// A fetch and its leaves.
type RunningFetch = (RangeSet, SharedFetch);

/// The running fetches. Together they get the part of the host's download limit that one receiver has.
pub(crate) struct Fetches {
    pub(crate) by_segment: Mutex<FxHashMap<(VersionKey, SegmentId), Vec<RunningFetch>>>,
    pub(crate) limiter: RateLimiter,
    pub(crate) turn_permits: Semaphore,
}

impl Fetches {
    pub fn new(download_limit: Option<u64>) -> Self {
        Self {
            by_segment: Mutex::default(),
            limiter: RateLimiter::new(download_limit),
            turn_permits: Semaphore::new(MAX_TURN_FETCH_COUNT),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.by_segment.lock().is_empty()
    }
}
