//! Commits revocations of credentials, and applies them to this replica's connections.

use std::convert::Infallible;

use cep_messages::log::{Author, Change};
use cep_messages::revocation::{Revocations, UnixMilliseconds};
use cep_messages::session::CallError;
use cep_transport::{Identity, Role, get_unix_milliseconds, validate_name};

use super::Sessions;
use crate::proposer::Proposer;

impl Sessions {
    /// Adds each applied revocation to the endpoint, from which the connections announce it.
    pub async fn enforce_revocations(&self) -> Infallible {
        let mut applied_index = self.0.raft.watch_applied_index();
        let mut enforced = Revocations::default();
        loop {
            let applied = self.0.raft.read(|state| state.revoked_credentials.clone());
            if applied != enforced {
                self.0.endpoint.add_revocations(&applied);
            }
            // Clones compare by pointer.
            enforced = applied;
            let changed = applied_index.changed().await;
            changed.expect("the handle keeps the sender alive");
        }
    }

    /// The caller's `time` follows the revocations in its record, which a restore may have undone.
    /// Returns the time up to which the credentials are now revoked.
    pub(super) async fn revoke_credentials(
        &self,
        caller: &Identity,
        proposer: &Proposer,
        name: String,
        time: UnixMilliseconds,
    ) -> Result<UnixMilliseconds, CallError> {
        if caller.role != Role::Scheduler {
            return Err(CallError::Denied(format!(
                "revoking credentials requires a scheduler credential, but {:?} has role {}",
                caller.name, caller.role
            )));
        }
        validate_name(&name).map_err(|error| CallError::Invalid(error.to_string()))?;
        if name == self.0.endpoint.identity().name || self.0.raft.is_peer_credential_name(&name) {
            return Err(CallError::Invalid(format!(
                "cannot revoke {name:?}: a scheduler runs with a credential of that name"
            )));
        }
        if name == caller.name {
            return Err(CallError::Invalid(format!(
                "cannot revoke {name:?} with a credential of that name"
            )));
        }
        let revocations = self.0.endpoint.watch_revocations().borrow().clone();
        let time = time.max(revocations.compute_next_time(&name, get_unix_milliseconds()));
        tracing::info!("{:?} revokes the credentials of {name:?}", caller.name);
        let change = Change::RevokeCredentials { name, time };
        proposer.propose_change(change).await?;
        Ok(time)
    }

    /// Logs an issue. Its `caller` is a credential that `issuer` has made with the authority's key.
    pub(super) async fn record_credential(
        &self,
        caller: &Identity,
        proposer: &Proposer,
        issuer: String,
        name: String,
        role: String,
    ) -> Result<(), CallError> {
        if caller.role != Role::Scheduler {
            return Err(CallError::Denied(format!(
                "logging a credential requires a scheduler credential, but {:?} has role {}",
                caller.name, caller.role
            )));
        }
        ([&issuer, &name, &role]
            .into_iter()
            .try_for_each(|text| validate_name(text)))
        .map_err(|error| CallError::Invalid(error.to_string()))?;
        let author = Author {
            name: issuer,
            is_scheduler: true,
        };
        let change = Change::IssueCredential { name, role };
        proposer
            .with_author(author)
            .propose_change(change)
            .await
            .map(drop)
    }
}
