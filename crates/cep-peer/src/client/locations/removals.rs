//! Learns in the background which of the versions that a client has looked up are removed, or were
//! lost in a restore of the catalog.
//!
//! The holders cannot tell: they serve the segments of a removed version while another version shares them.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Hash, VersionName};
use cep_messages::epoch::Epoch;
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

/// A value that changes when a version may have left the catalog.
type Revision = (Epoch, u32);

/// What the leader has announced at one time.
pub(super) struct CatalogState {
    epoch: Epoch,
    checksums: RemovalChecksums,
}

impl CatalogState {
    fn get_revision(&self, digest: &Hash) -> Revision {
        (self.epoch, self.checksums.get_checksum(digest))
    }
}

struct Shared {
    /// The digest of each version, and its revision from before the last lookup that has found it.
    versions: Mutex<LruCache<VersionName, (Hash, Revision)>>,
    /// Notified when a version's revision may be outdated without a further announcement.
    lookup_outdated: Notify,
}

pub(super) struct RemovalWatcher {
    shared: Arc<Shared>,
    checksums: watch::Receiver<RemovalChecksums>,
    epoch: watch::Receiver<Epoch>,
    _task: AbortOnDropHandle<()>,
}

impl RemovalWatcher {
    /// Calls `forget_version` for each removed or lost one among the last `capacity` versions that were looked up.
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
        let epoch = scheduler.watch_epoch();
        let task = tokio::spawn(query_versions(shared.clone(), scheduler, forget_version));
        Self {
            shared,
            checksums,
            epoch,
            _task: AbortOnDropHandle::new(task),
        }
    }

    /// Call it before a lookup, and pass the result to [`Self::record_lookup`].
    pub fn get_catalog_state(&self) -> CatalogState {
        CatalogState {
            epoch: *self.epoch.borrow(),
            checksums: self.checksums.borrow().clone(),
        }
    }

    pub fn record_lookup(&self, name: &VersionName, digest: Hash, before: &CatalogState) {
        let revision = before.get_revision(&digest);
        self.shared
            .versions
            .lock()
            .put(name.clone(), (digest, revision));
        if self.get_catalog_state().get_revision(&digest) != revision {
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
    let mut epochs = scheduler.watch_epoch();
    let (shared, scheduler, forget_version) = (&shared, &scheduler, &forget_version);
    let query_version = |(name, revision): (VersionName, Revision)| async move {
        match catalog::resolve(scheduler, &name, &[])
            .await
            .map_err(|error| error.kind())
        {
            Err(ErrorKind::Retry) => shared.lookup_outdated.notify_one(),
            // The next lookup reports the removal, the denial or the other digest.
            Err(_) => {
                shared.versions.lock().pop(&name);
                forget_version(&name);
            }
            Ok(_) => {
                if let Some((_, known)) = shared.versions.lock().peek_mut(&name) {
                    *known = revision;
                }
            }
        }
    };
    loop {
        let state = CatalogState {
            epoch: *epochs.borrow_and_update(),
            checksums: changes.borrow_and_update().clone(),
        };
        let outdated = Vec::from_iter(shared.versions.lock().iter().filter_map(
            |(name, (digest, known))| {
                let revision = state.get_revision(digest);
                (revision != *known).then(|| (name.clone(), revision))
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
            Ok(()) = epochs.changed() => {}
            () = shared.lookup_outdated.notified() => {}
        }
    }
}
