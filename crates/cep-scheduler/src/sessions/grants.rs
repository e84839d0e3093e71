//! Signs the grants of the applied state, and sends them to the clients.

use std::convert::Infallible;

use cep_messages::session::FromScheduler;

use super::Sessions;
use super::client::Client;

impl Sessions {
    /// Adds each applied table to the endpoint, from which the connections announce it.
    pub async fn sign_grants_forever(&self) -> Infallible {
        let mut applied_index = self.0.raft.watch_applied_index();
        loop {
            self.sign_grants();
            let changed = applied_index.changed().await;
            changed.expect("the handle keeps the sender alive");
        }
    }

    /// Makes the endpoint's table at least as recent as the applied state.
    pub(super) fn sign_grants(&self) {
        self.0.raft.read(|state| {
            let (access, grants) = (&state.access, self.0.endpoint.grants());
            grants.add_own(access.get_grant_revision(), || access.build_grants());
        });
    }

    /// Queues the grants for `client`, unless it has them. On the leader, they are those of the applied state.
    pub(super) fn send_grants(&self, client: &Client) {
        // First, since a replica that serves has applied all that is committed.
        let is_serving = self.0.raft.watch_leadership().borrow().is_serving;
        if is_serving {
            self.sign_grants();
        }
        let mut sent = client.sent_grants.lock();
        let known = self.0.endpoint.grants().get_known();
        let (revision, is_complete) = (known.signed.revision, is_serving || sent.1);
        if std::mem::replace(&mut *sent, (revision, is_complete)) != (revision, is_complete) {
            client.send(FromScheduler::Grants {
                grants: Box::new(known.signed.clone()),
                is_complete,
            });
        }
    }

    pub(super) async fn announce_grants(&self, client: &Client) {
        let mut grants = self.0.endpoint.grants().watch_changes();
        let mut leadership = self.0.raft.watch_leadership();
        loop {
            self.send_grants(client);
            tokio::select! {
                Ok(()) = grants.changed() => {}
                Ok(()) = leadership.changed() => {}
                else => return,
            }
        }
    }
}
