//! Learns in the background which of the versions that a client has looked up are removed.
//!
//! The holders cannot tell: they serve the segments of a removed version while another version shares them.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Hash, VersionName};
use cep_messages::removals::RemovalChecksums;
use cep_session::{ErrorKind, SchedulerClient, catalog};
use futures_util::{StreamExt, stream};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio_util::task::AbortOnDropHandle;

/// The limit of the unanswered queries. They overlap behind a slow link.
const MAX_QUERY_COUNT: usize = 8;
/// The least time between two rounds of queries.
const MIN_QUERY_INTERVAL: Duration = Duration::from_secs(2);

struct Shared {
    /// The digest of each version, and its checksum from before the last lookup that has found it.
    versions: Mutex<LruCache<VersionName, (Hash, u32)>>,
    /// Notified when a version's checksum may be outdated without a further announcement.
    lookup_outdated: Notify,
}

pub(super) struct RemovalWatcher {
    shared: Arc<Shared>,
    checksums: watch::Receiver<RemovalChecksums>,
    _task: AbortOnDropHandle<()>,
}

impl RemovalWatcher {
    /// Calls `forget_version` for each removed one among the last `capacity` versions that were looked up.
    pub fn start(
        scheduler: SchedulerClient,
        capacity: NonZeroUsize,
        forget_version: impl Fn(&VersionName) + Send + Sync + 'static,
    ) -> Self {
        let mut versions = LruCache::unbounded();
        versions.resize(capacity);
        let shared = Arc::new(Shared {
            versions: Mutex::new(versions),
            lookup_outdated: Notify::new(),
        });
        let checksums = scheduler.endpoint().watch_removals();
        let task = tokio::spawn(query_versions(shared.clone(), scheduler, forget_version));
        Self {
            shared,
            checksums,
            _task: AbortOnDropHandle::new(task),
        }
    }

    /// Call it before a lookup, and pass the result to [`Self::record_lookup`].
    pub fn get_checksums(&self) -> RemovalChecksums {
        self.checksums.borrow().clone()
    }

    pub fn record_lookup(&self, name: &VersionName, digest: Hash, before: &RemovalChecksums) {
        let checksum = before.get_checksum(&digest);
        self.shared
            .versions
            .lock()
            .put(name.clone(), (digest, checksum));
        if self.checksums.borrow().get_checksum(&digest) != checksum {
            self.shared.lookup_outdated.notify_one();
        }
    }
}

async fn query_versions(
    shared: Arc<Shared>,
    scheduler: SchedulerClient,
    forget_version: impl Fn(&VersionName),
) {
    let mut changes = scheduler.endpoint().watch_removals();
    let (shared, scheduler, forget_version) = (&shared, &scheduler, &forget_version);
    let query_version = |(name, checksum): (VersionName, u32)| async move {
        match catalog::resolve(scheduler, &name, &[])
            .await
            .map_err(|error| error.kind())
        {
            Err(ErrorKind::Retry) => shared.lookup_outdated.notify_one(),
            Err(ErrorKind::NotFound) => {
                shared.versions.lock().pop(&name);
                forget_version(&name);
            }
            // The servers enforce a denial.
            _ => {
                if let Some((_, known)) = shared.versions.lock().peek_mut(&name) {
                    *known = checksum;
                }
            }
        }
    };
    loop {
        let checksums = changes.borrow_and_update().clone();
        let outdated = Vec::from_iter(shared.versions.lock().iter().filter_map(
            |(name, (digest, known))| {
                let checksum = checksums.get_checksum(digest);
                (checksum != *known).then(|| (name.clone(), checksum))
            },
        ));
        if !outdated.is_empty() {
            stream::iter(outdated)
                .for_each_concurrent(MAX_QUERY_COUNT, query_version)
                .await;
            tokio::time::sleep(MIN_QUERY_INTERVAL).await;
        }
        tokio::select! {
            Ok(()) = changes.changed() => {}
            () = shared.lookup_outdated.notified() => {}
        }
    }
}
