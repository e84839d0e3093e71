//! The locks that serialize the operations on one version.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use cep_layout::VersionName;
use cep_messages::catalog::SealId;
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct VersionLocks {
    /// Publications share a version's lock. A seal holds it exclusively.
    pub(super) locks: Mutex<BTreeMap<VersionName, Weak<RwLock<()>>>>,
    /// When the last call of each seal has ended, by its term. Kept for `exclusion::FAILOVER_TIMEOUT`.
    pub(super) call_end_times: Mutex<BTreeMap<(u64, SealId), Instant>>,
}

impl VersionLocks {
    pub(super) fn get_lock(&self, name: &VersionName) -> Arc<RwLock<()>> {
        let mut locks = self.locks.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(name).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(name.clone(), Arc::downgrade(&lock));
        lock
    }
}
