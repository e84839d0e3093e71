//! Divides the descriptors of this process among its receivers.

use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::process::{Resource, getrlimit};

/// The connections to sources get one in this many descriptors. Each may have its other end in this
/// process too, and the program needs its own.
const DESCRIPTORS_PER_SOURCE: u64 = 4;

static RECEIVER_COUNT: AtomicUsize = AtomicUsize::new(0);

/// One receiver's equal share of the connections.
pub(super) struct DescriptorShare {
    total_source_count: usize,
}

impl DescriptorShare {
    pub fn new() -> Self {
        RECEIVER_COUNT.fetch_add(1, Ordering::Relaxed);
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let total_source_count = (limit / DESCRIPTORS_PER_SOURCE) as usize;
        Self { total_source_count }
    }

    pub fn get_source_limit(&self) -> usize {
        self.total_source_count / RECEIVER_COUNT.load(Ordering::Relaxed).max(1)
    }
}

impl Drop for DescriptorShare {
    fn drop(&mut self) {
        RECEIVER_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}
