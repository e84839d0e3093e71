//! Tracks the versions that the node must compare with the catalog.
//!
//! Each poll names the versions that have changed since the previous one. Those names only select what
//! to ask about: a node deletes nothing except after a linearizable read of that version's removal. If the
//! leader cannot list the changes, because it has restarted or its log does not continue the one that
//! the node has followed, the node compares and records all its versions.
//!
//! Between two polls the node may act on entries that follow its cursor, and a restored log may contain
//! the cursor but lack those. Such a call is therefore *unconfirmed* until a later poll reaches the same
//! leader. Otherwise its version is compared and recorded again.

use std::collections::BTreeSet;

use cep_layout::VersionId;
use cep_messages::catalog::{CatalogChanges, CatalogCursor};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Some or all of the node's versions.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Scope {
    All,
    Versions(BTreeSet<VersionId>),
}

#[derive(Default)]
pub(super) struct ChangeTracker {
    state: Mutex<State>,
    has_request: Notify,
}

#[derive(Default)]
struct State {
    cursor: Option<CatalogCursor>,
    is_all_requested: bool,
    requested: BTreeSet<VersionId>,
    /// The versions that the seal of any other may affect: it may replace a lost one, or extend the chain
    /// of an open one.
    dependent: BTreeSet<VersionId>,
    /// The finished calls, oldest first: each one's version, and the leader at its start.
    unconfirmed: Vec<(VersionId, Option<u64>)>,
}

/// The state at the start of a poll.
pub(super) struct Poll {
    pub cursor: Option<CatalogCursor>,
    finished_call_count: usize,
}

impl ChangeTracker {
    pub fn start_poll(&self) -> Poll {
        let state = self.state.lock();
        Poll {
            cursor: state.cursor,
            finished_call_count: state.unconfirmed.len(),
        }
    }

    /// Applies the reply to `poll`, and returns the versions whose copies the catalog may have lost.
    pub fn finish_poll(&self, poll: Poll, changes: CatalogChanges) -> Scope {
        let mut state = self.state.lock();
        let leader = Some(changes.cursor.log.leader_nonce);
        let calls = state.unconfirmed.drain(..poll.finished_call_count);
        let unconfirmed = calls.filter(|call| call.1 != leader).map(|call| call.0);
        let unconfirmed = BTreeSet::from_iter(unconfirmed);
        state.cursor = Some(changes.cursor);
        let Some(changed) = changes.versions else {
            state.is_all_requested = true;
            self.has_request.notify_one();
            return Scope::All;
        };
        if !changed.is_empty() || !unconfirmed.is_empty() {
            state.requested.extend(changed.union(&unconfirmed));
            self.has_request.notify_one();
        }
        Scope::Versions(unconfirmed)
    }

    /// Runs `call`, which acts on what the catalog says about `versions`, or changes that.
    pub async fn track_call<T>(&self, versions: &[VersionId], call: impl Future<Output = T>) -> T {
        let leader = (self.state.lock().cursor).map(|cursor| cursor.log.leader_nonce);
        let result = call.await;
        let calls = versions.iter().map(|&version| (version, leader));
        self.state.lock().unconfirmed.extend(calls);
        result
    }

    /// Requests a comparison of `scope`.
    pub fn request_comparison(&self, scope: Scope) {
        match scope {
            Scope::All => self.state.lock().is_all_requested = true,
            Scope::Versions(versions) => self.state.lock().requested.extend(versions),
        }
        self.has_request.notify_one();
    }

    /// Waits for a request, and takes all that there are. Cancel-safe.
    pub async fn take_requested(&self) -> Scope {
        self.has_request.notified().await;
        let mut state = self.state.lock();
        let mut versions = std::mem::take(&mut state.requested);
        versions.append(&mut state.dependent);
        match std::mem::take(&mut state.is_all_requested) {
            true => Scope::All,
            false => Scope::Versions(versions),
        }
    }

    /// Adds `version`, which the catalog has lost or which is an open child, to the next request.
    pub fn record_dependent(&self, version: VersionId) {
        self.state.lock().dependent.insert(version);
    }
}

impl From<VersionId> for Scope {
    fn from(version: VersionId) -> Self {
        Self::Versions([version].into())
    }
}

#[cfg(test)]
mod tests {
    use cep_messages::catalog::LogCursor;
    use futures_util::FutureExt;

    use super::*;

    fn create_scope(ids: &[u64]) -> Scope {
        Scope::Versions(ids.iter().copied().map(VersionId).collect())
    }

    fn create_changes(leader_nonce: u64, ids: Option<&[u64]>) -> CatalogChanges {
        let log = LogCursor {
            leader_nonce,
            index: 0,
        };
        CatalogChanges {
            cursor: CatalogCursor { generation: 0, log },
            versions: ids.map(|ids| ids.iter().copied().map(VersionId).collect()),
        }
    }

    fn run_poll(tracker: &ChangeTracker, leader_nonce: u64, ids: Option<&[u64]>) -> Scope {
        tracker.finish_poll(tracker.start_poll(), create_changes(leader_nonce, ids))
    }

    fn run_call(tracker: &ChangeTracker, id: u64) {
        let versions = [VersionId(id)];
        let call = tracker.track_call(&versions, async {});
        call.now_or_never().unwrap();
    }

    #[test]
    fn only_changed_and_unknown_versions_are_compared() {
        let tracker = ChangeTracker::default();
        let take_requested = || tracker.take_requested().now_or_never();
        assert_eq!(run_poll(&tracker, 1, None), Scope::All);
        assert_eq!(take_requested(), Some(Scope::All));
        tracker.record_dependent(VersionId(9));
        run_poll(&tracker, 2, Some(&[]));
        assert_eq!(take_requested(), None);
        run_poll(&tracker, 2, Some(&[4]));
        run_poll(&tracker, 2, Some(&[5]));
        assert_eq!(take_requested(), Some(create_scope(&[4, 5, 9])));
    }

    #[test]
    fn call_is_repeated_unless_a_later_poll_reaches_its_leader() {
        let tracker = ChangeTracker::default();
        run_poll(&tracker, 1, Some(&[]));
        run_call(&tracker, 4);
        let poll = tracker.start_poll();
        run_call(&tracker, 5);
        let unconfirmed = tracker.finish_poll(poll, create_changes(1, Some(&[])));
        assert_eq!(unconfirmed, create_scope(&[]));

        assert_eq!(run_poll(&tracker, 2, Some(&[])), create_scope(&[5]));
        let requested = tracker.take_requested().now_or_never();
        assert_eq!(requested, Some(create_scope(&[5])));
        assert_eq!(run_poll(&tracker, 3, Some(&[])), create_scope(&[]));
    }
}
