//! Sends one connection the changes of revocations, grants, removals and node addresses, ahead of its queue.

use std::convert::Infallible;
use std::time::Duration;

use cep_messages::access::GrantTable;
use cep_messages::removals::RemovalChecksums;
use cep_messages::revocation::Revocations;
use cep_messages::session::{FromScheduler, Leadership, NodeAddresses};
use cep_transport::{Announcer, Error, FrameWriter, Identity, KnownGrants, Role};
use tokio::sync::watch;

use super::Sessions;

/// The least time between two announcements of removals, each of which makes some clients ask.
const REMOVAL_INTERVAL: Duration = Duration::from_secs(1);

impl Sessions {
    /// Keeps the endpoint's checksums of the removed versions current, for the connections to announce.
    pub async fn summarize_removals_forever(&self) -> Infallible {
        let (mut applied_index, mut generation) = (self.0.raft.watch_applied_index(), None);
        loop {
            let checksums = self.0.raft.read(|state| {
                let current = Some(state.catalog.get_generation());
                (std::mem::replace(&mut generation, current) != current)
                    .then(|| state.catalog.compute_removal_checksums())
            });
            if let Some(checksums) = checksums {
                self.0.endpoint.set_removals(checksums);
                tokio::time::sleep(REMOVAL_INTERVAL).await;
            }
            let changed = applied_index.changed().await;
            changed.expect("the handle keeps the sender alive");
        }
    }
}

/// A value, and whether it has changed since the connection last took it.
struct Tracked<T> {
    receiver: watch::Receiver<T>,
    is_changed: bool,
}

impl<T: Clone> Tracked<T> {
    fn new(receiver: watch::Receiver<T>) -> Self {
        let is_changed = true;
        Self {
            receiver,
            is_changed,
        }
    }

    async fn wait_for_change(&mut self) {
        if self.receiver.changed().await.is_err() {
            std::future::pending().await
        }
        self.is_changed = true;
    }

    fn take_change(&mut self) -> Option<T> {
        let is_changed =
            std::mem::take(&mut self.is_changed) || self.receiver.has_changed().unwrap_or(false);
        is_changed.then(|| self.receiver.borrow_and_update().clone())
    }
}

pub(super) struct StateAnnouncer {
    revocations: Tracked<Revocations>,
    sent_revocations: Revocations,
    grants: Tracked<KnownGrants>,
    sent_grants: GrantTable,
    removals: Tracked<RemovalChecksums>,
    addresses: Tracked<NodeAddresses>,
    leadership: watch::Receiver<Leadership>,
    /// The last term in which this replica has confirmed its table for the connection.
    confirmed_term: Tracked<Option<u64>>,
}

impl StateAnnouncer {
    /// Returns the announcer for the connection of `client`, and a future that must run beside it.
    pub fn new(sessions: &Sessions, client: &Identity) -> (Self, impl Future<Output = ()>) {
        let (sender, confirmed_term) = watch::channel(None);
        let announcer = Self {
            revocations: Tracked::new(sessions.0.endpoint.watch_revocations()),
            sent_revocations: Revocations::default(),
            grants: Tracked::new(sessions.0.endpoint.grants().watch_changes()),
            sent_grants: GrantTable::default(),
            removals: Tracked::new(sessions.0.endpoint.watch_removals()),
            addresses: Tracked::new(sessions.0.catalog.watch_node_addresses()),
            leadership: sessions.0.raft.watch_leadership(),
            confirmed_term: Tracked::new(confirmed_term),
        };
        (announcer, confirm_terms(sessions, client.role, sender))
    }
}

/// Sends each term in which this replica serves, once it has signed all that is committed.
async fn confirm_terms(sessions: &Sessions, role: Role, terms: watch::Sender<Option<u64>>) {
    let (raft, mut leadership) = (&sessions.0.raft, sessions.0.raft.watch_leadership());
    loop {
        let is_new = |it: &Leadership| it.is_serving && Some(it.term) != *terms.borrow();
        let Ok(term) = leadership.wait_for(is_new).await.map(|it| it.term) else {
            return;
        };
        let confirm = async {
            // A restarted node has bytes from before this connection, so a deposed leader must not confirm its table.
            if role == Role::Node {
                raft.wait_for_read_barrier().await?;
            }
            sessions.complete_grants(term).await
        };
        if Box::pin(confirm).await.is_ok() {
            terms.send_replace(Some(term));
        } else if leadership.changed().await.is_err() {
            return;
        }
    }
}

impl Announcer for StateAnnouncer {
    async fn wait_for_change(&mut self) {
        tokio::select! {
            () = self.revocations.wait_for_change() => {}
            () = self.grants.wait_for_change() => {}
            () = self.removals.wait_for_change() => {}
            () = self.addresses.wait_for_change() => {}
            () = self.confirmed_term.wait_for_change() => {}
        }
    }

    fn queue_changes(&mut self, writer: &mut FrameWriter) -> Result<(), Error> {
        // First, so that the values below are at least as recent.
        let is_complete = self.confirmed_term.take_change().flatten().is_some();
        if let Some(revocations) = self.revocations.take_change() {
            let changes = revocations.list_changes(&self.sent_revocations);
            self.sent_revocations = revocations;
            if !changes.is_empty() {
                writer.queue(&FromScheduler::Revocations(changes))?;
            }
        }
        if is_complete {
            self.sent_grants = GrantTable::default();
            (self.grants.is_changed, self.addresses.is_changed) = (true, true);
            self.removals.is_changed = true;
        }
        if let Some(KnownGrants { table, .. }) = self.grants.take_change() {
            let grants = table.list_changes(&self.sent_grants);
            self.sent_grants = table;
            if is_complete || !grants.is_empty() {
                writer.queue(&FromScheduler::Grants {
                    grants,
                    is_complete,
                })?;
            }
        }
        if let Some(checksums) = self.removals.take_change()
            && self.leadership.borrow().is_serving
        {
            writer.queue(&FromScheduler::Removals(checksums))?;
        }
        // Nodes keep only the leader's table current.
        if let Some(addresses) = self.addresses.take_change()
            && !addresses.is_empty()
            && self.leadership.borrow().is_serving
        {
            writer.queue(&FromScheduler::NodeAddresses(addresses))?;
        }
        Ok(())
    }
}
