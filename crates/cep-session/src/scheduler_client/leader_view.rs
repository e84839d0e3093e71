//! What a client knows of the current leader.

use std::sync::Arc;

use cep_messages::epoch::Epoch;
use tokio::time::Instant;

use super::link::Link;
use crate::Error;

/// A link to the serving leader of one term.
pub(super) struct LeaderLink {
    pub link: Arc<Link>,
    pub epoch: Epoch,
    pub term: u64,
    pub found_at: Instant,
}

impl LeaderLink {
    pub fn new(link: Arc<Link>, epoch: Epoch, term: u64) -> Self {
        let found_at = Instant::now();
        Self {
            link,
            epoch,
            term,
            found_at,
        }
    }
}

/// What the client currently knows about the leader.
#[derive(Default)]
pub(super) struct LeaderView {
    pub leader: Option<Arc<LeaderLink>>,
    /// The open links, the leader's included.
    pub links: Vec<Arc<Link>>,
    /// Set while the replicas refuse this client for a reason that a retry cannot fix.
    pub(super) rejection: Option<Error>,
    /// Whether the credential is expired or revoked, or the search has ended.
    pub is_rejection_final: bool,
    /// The state of each replica that was tried, for error messages.
    pub description: String,
}

impl LeaderView {
    /// Returns the leader or the rejection, or `None` while the search goes on.
    pub(super) fn get_result(&self) -> Option<Result<Arc<LeaderLink>, Error>> {
        self.leader
            .clone()
            .map(Ok)
            .or_else(|| self.rejection.clone().map(Err))
    }
}
