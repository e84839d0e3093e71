//! Orders the publications and the seals of a version.
//!
//! A fair lock orders the calls that this leader is executing. Between the calls of one seal, as after
//! an election, its start in the log keeps publications waiting until a timeout. Safety does not depend
//! on that timeout, because the log refuses to resume a seal after a publication.

use std::time::Duration;

use cep_core::catalog::Catalog;
use cep_layout::VersionName;
use cep_messages::catalog::{CatalogCommand, PublishRequest, SealId};
use cep_messages::session::CallError;
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard};
use tokio::time::{Instant, sleep};

use super::CatalogService;
use super::version_locks::VersionLocks;

/// How long a new leader awaits the callers of running seals. They search it for at most 20 s.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a leader awaits the repetition of a call that it has executed itself.
const REPETITION_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Exists during one call of a seal.
pub(super) struct SealGuard<'a> {
    locks: &'a VersionLocks,
    term: u64,
    seal: SealId,
    _exclusive: OwnedRwLockWriteGuard<()>,
}

impl Drop for SealGuard<'_> {
    fn drop(&mut self) {
        let (mut end_times, now) = (self.locks.call_end_times.lock(), Instant::now());
        end_times.retain(|_, end_time| now < *end_time + FAILOVER_TIMEOUT);
        end_times.insert((self.term, self.seal), now);
    }
}

impl CatalogService {
    /// Waits for the earlier calls on `name`, and delays the later ones.
    pub(super) async fn lock_for_seal(&self, name: &VersionName, seal: SealId) -> SealGuard<'_> {
        SealGuard {
            locks: &self.version_locks,
            term: self.raft.get_leadership().term,
            seal,
            _exclusive: self.version_locks.get_lock(name).write_owned().await,
        }
    }

    /// Waits until the version of `request` has no running seal, and delays the next one. Returns
    /// `None` if the log has its adoption already: a seal then waits for this publisher.
    pub(super) async fn lock_for_publication(
        &self,
        request: &PublishRequest,
    ) -> Result<Option<OwnedRwLockReadGuard<()>>, CallError> {
        (self.lock_for_change(&request.name, |catalog| catalog.has_adopted(request))).await
    }

    /// Waits until `name` has no running seal, and delays the next one, unless the change `is_recorded`.
    pub(super) async fn lock_for_change(
        &self,
        name: &VersionName,
        is_recorded: impl Fn(&Catalog) -> bool,
    ) -> Result<Option<OwnedRwLockReadGuard<()>>, CallError> {
        let lock = self.version_locks.get_lock(name);
        loop {
            let guard = lock.clone().read_owned().await;
            let (is_adopted, running_seal) = self.raft.read(|state| {
                let catalog = &state.catalog;
                (is_recorded(catalog), catalog.find_running_seal(name))
            });
            match running_seal {
                _ if is_adopted => return Ok(None),
                None => return Ok(Some(guard)),
                Some(seal) if self.is_seal_abandoned(seal) => {
                    self.propose_step(CatalogCommand::EndSeal(seal)).await?;
                }
                Some(_) => {
                    drop(guard);
                    sleep(POLL_INTERVAL).await;
                }
            }
        }
    }

    /// Returns whether the caller of `seal`, which has no running call, is overdue.
    fn is_seal_abandoned(&self, seal: SealId) -> bool {
        let key = (self.raft.get_leadership().term, seal);
        let end_time = self.version_locks.call_end_times.lock().get(&key).copied();
        match end_time {
            Some(end_time) => end_time.elapsed() >= REPETITION_TIMEOUT,
            None => self.raft.get_role_duration() >= FAILOVER_TIMEOUT,
        }
    }
}
