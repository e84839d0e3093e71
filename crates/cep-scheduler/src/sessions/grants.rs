//! Signs the grants of the applied state, and adopts those that a restore has lost.

use std::convert::Infallible;
use std::time::Duration;

use cep_messages::access::{Grant, GrantList, SignedGrant};
use cep_messages::log::{Change, Command};
use cep_messages::session::{CallError, FromScheduler};
use tokio::time::sleep;

use super::Sessions;
use super::client::Client;
use crate::proposer::Proposer;

const RETRY_DELAY: Duration = Duration::from_millis(100);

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

    /// Makes the endpoint's table at least as recent as the applied state. Each connection sends the
    /// change before any message that is queued later.
    pub(super) fn sign_grants(&self) {
        self.0.raft.read(|state| {
            let (access, grants) = (&state.access, self.0.endpoint.grants());
            grants.sign_table(access.get_grant_revision(), || access.list_grants());
        });
    }

    /// Returns once the endpoint's table has all that was committed before `term`. A leader serves before
    /// it has applied that. All connections share one read barrier for each term.
    pub(super) async fn complete_grants(&self, term: u64) -> Result<(), CallError> {
        let mut completed_term = self.0.completed_term.lock().await;
        if *completed_term != Some(term) {
            self.0.raft.wait_for_read_barrier().await?;
            // The table may be that of a diverged log, which this replica has abandoned since its start.
            self.0.raft.read(|state| {
                (self.0.endpoint.grants()).discard_later_table(state.access.get_grant_revision());
            });
            *completed_term = Some(term);
        }
        self.sign_grants();
        Ok(())
    }

    /// Adopts the later fields of the `offered` grants, and sends `client` those that it has outdated ones of.
    /// It fails if the term ends, and the client then offers them to the next leader.
    pub(super) async fn adopt_grants(
        &self,
        client: &Client,
        offered: GrantList,
    ) -> Result<(), CallError> {
        let (raft, endpoint) = (&self.0.raft, &self.0.endpoint);
        let (_guard, mut later) = (self.0.adoption_lock.lock().await, Vec::new());
        let mut has_adopted = false;
        for signed in offered.into_grants() {
            tokio::task::consume_budget().await;
            let SignedGrant { grant: offer, .. } = &signed;
            let get_grant = || raft.read(|state| state.access.get_grant(&offer.dataset));
            let is_later = |grant: &Grant| offer.revisions.has_later_field(&grant.revisions);
            let mut grant = get_grant();
            if is_later(&grant) {
                if !endpoint.verify_grant(&signed) {
                    continue;
                }
                // The change may only be committed and not yet applied here, as after an election.
                self.retry_within_term(|| raft.wait_for_read_barrier())
                    .await?;
                grant = get_grant();
            }
            if is_later(&grant) {
                grant.adopt_lost_fields(offer);
                let proposer = Proposer::for_leader(raft.clone());
                let propose = || proposer.propose_change(Change::AdoptGrant(grant.clone()));
                self.retry_within_term(propose).await?;
                tracing::warn!(
                    "adopted the rules of dataset {} from {:?}, since a restore has lost them",
                    offer.dataset,
                    client.identity.name
                );
                has_adopted = true;
            } else if grant.revisions.has_later_field(&offer.revisions)
                && raft.get_leadership().is_serving
            {
                later.push(endpoint.grants().sign_grant(grant));
            }
        }
        if !later.is_empty() {
            let (grants, is_complete) = (later.iter().collect(), false);
            client.send(FromScheduler::Grants {
                grants,
                is_complete,
            });
        }
        if has_adopted {
            let revision = raft.read(|state| state.access.get_grant_revision());
            self.retry_within_term(|| raft.propose(Command::ConfirmGrants(revision)))
                .await?;
        }
        Ok(())
    }

    /// Repeats `operation` after each loss of the quorum. A client offers its grants only once in a term.
    async fn retry_within_term<T, F: Future<Output = Result<T, CallError>>>(
        &self,
        operation: impl Fn() -> F,
    ) -> Result<T, CallError> {
        let term = self.0.raft.get_leadership().term;
        loop {
            match operation().await {
                Err(CallError::Retry(_)) if self.0.raft.get_leadership().term == term => {
                    sleep(RETRY_DELAY).await
                }
                result => return result,
            }
        }
    }
}
