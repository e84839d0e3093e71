//! Authorization and execution of calls.

use std::sync::Arc;

use cep_core::leader::RequestedSession;
use cep_core::requests::check_selection_size;
use cep_core::state::ClusterState;
use cep_layout::{Location, Selection, VersionId};
use cep_messages::admin::AdminReply;
use cep_messages::log::{Applied, Command, RequestCommand};
use cep_messages::session::{Call, CallError, InstanceId, Registration, Reply};
use cep_transport::{Identity, Role};

use super::Sessions;
use super::client::{Client, SessionRoute};
use super::leader_thread::{describe_not_serving, propose_request_command};
use crate::access::{Right, get_author};
use crate::proposer::Proposer;

impl Sessions {
    /// Executes `call`. Returns no reply for an attachment, which the leader thread answers in
    /// order with the notices of the session `route`.
    ///
    /// The large futures are boxed, since a task keeps its memory until its connection's next call.
    pub(super) async fn execute_call(
        &self,
        client: &Client,
        route: Option<Arc<SessionRoute>>,
        call: Call,
    ) -> Result<Option<Reply>, CallError> {
        let proposer = Proposer::for_call(
            &self.0.raft,
            get_author(&client.identity),
            call.get_attempt(),
        );
        let proposer = Box::pin(proposer).await?;
        // The first attempt may have ended the caller's own right.
        if let Some(result) = proposer.find_earlier_result()? {
            return Box::pin(self.resume_call(call, result)).await.map(Some);
        }
        let result = self.execute_new_call(client, route, call, &proposer).await;
        result.map_err(|error| proposer.convert_error(error))
    }

    /// Answers a repetition of `call`, whose final command has had `result`.
    async fn resume_call(&self, call: Call, result: Applied) -> Result<Reply, CallError> {
        Ok(match (call, result) {
            (Call::Catalog(call, _), result) => {
                let reply = self.0.catalog.resume_call(call, result).await?;
                self.sign_grants();
                Reply::Catalog(Box::new(reply))
            }
            (_, Applied::Revoked(time)) => Reply::Admin(AdminReply::Revoked(time)),
            _ => Reply::Admin(AdminReply::Done),
        })
    }

    async fn execute_new_call(
        &self,
        client: &Client,
        route: Option<Arc<SessionRoute>>,
        call: Call,
        proposer: &Proposer,
    ) -> Result<Option<Reply>, CallError> {
        let (identity, right) = (&client.identity, Right::from_call(&call));
        let check_right = || {
            let check = |right: &Right| self.0.raft.read(|it| right.check_caller(it, identity));
            right.as_ref().map_or(Ok(()), check)
        };
        if check_right().is_err() {
            // A deposed leader may not have heard that the right was granted.
            Box::pin(self.0.raft.wait_for_read_barrier()).await?;
            check_right()?;
        }
        let attachment = match call {
            Call::Register {
                instance,
                registration,
                location,
            } => {
                authorize_session(identity, &registration)?;
                Box::pin(self.register(identity, instance, registration, location)).await?
            }
            Call::Reattach {
                peer,
                registration,
                location,
            } => {
                authorize_session(identity, &registration)?;
                RequestedSession::from_incarnation(peer, registration, location)?
            }
            Call::Finish {
                request,
                peer,
                outcome,
                error,
            } => {
                if let Some(error) = error {
                    self.0.raft.read(|state| {
                        let mut origins = self.0.origins.lock();
                        origins.insert_error(
                            &state.requests,
                            &identity.name,
                            request,
                            peer,
                            &error,
                        );
                    });
                }
                let command = RequestCommand::Finish {
                    owner: identity.name.clone(),
                    request,
                    peer,
                    outcome,
                };
                Box::pin(propose_request_command(&self.0.raft, command)).await?;
                return Ok(Some(Reply::Finished));
            }
            Call::Catalog(call, _) => {
                let result = Box::pin(self.0.catalog.handle_call(identity, proposer, call)).await;
                // The result may come from a later state than the first check.
                if !matches!(right, Some(Right::Publish(_))) || result.is_err() {
                    check_right()?;
                }
                self.sign_grants();
                return Ok(Some(Reply::Catalog(Box::new(result?))));
            }
            Call::Admin(call, _) => {
                return Ok(Some(Reply::Admin(
                    Box::pin(self.execute_admin_call(identity, proposer, call)).await?,
                )));
            }
        };
        if let RequestedSession::Holder { node, location, .. } = &attachment {
            (self.0.catalog).set_node_location(&identity.name, *node, location);
        }
        let route = route.expect("a call that attaches a session has its route");
        self.0
            .leader
            .attach(route, attachment.with_weight(identity.weight));
        Ok(None)
    }

    /// Validates and commits a registration.
    async fn register(
        &self,
        identity: &Identity,
        instance: InstanceId,
        registration: Registration,
        location: Location,
    ) -> Result<RequestedSession, CallError> {
        if !self.0.raft.get_leadership().is_serving {
            return Err(describe_not_serving());
        }
        let owner = identity.name.clone();
        let applied = match &registration {
            Registration::Worker(registration) => {
                let requested_bytes = self
                    .check_selection(registration.version, &registration.selection)
                    .await?;
                let command = RequestCommand::Register {
                    owner,
                    instance,
                    registration: registration.into(),
                    requested_bytes,
                };
                propose_request_command(&self.0.raft, command).await?
            }
            Registration::Holder(registration) => {
                self.0
                    .raft
                    .propose(Command::RegisterNode {
                        owner,
                        instance,
                        registration: registration.clone(),
                    })
                    .await?
            }
            Registration::Stage(stage) => {
                self.check_selection(stage.version, &stage.selection)
                    .await?;
                return Ok(RequestedSession::Stage(stage.clone()));
            }
            Registration::Agent(agent) => {
                self.check_selection(agent.version, &agent.selection)
                    .await?;
                return Ok(RequestedSession::Agent(
                    agent.clone(),
                    location,
                    identity.weight,
                ));
            }
        };
        match applied {
            Applied::Registered(peer) => {
                RequestedSession::from_incarnation(peer, registration, location)
            }
            other => unreachable!("a registration was applied as {other:?}"),
        }
    }

    /// Checks that `selection` is small enough and lies within `version`, and returns its bytes.
    async fn check_selection(
        &self,
        version: VersionId,
        selection: &Selection,
    ) -> Result<u64, CallError> {
        check_selection_size(selection)?;
        let get_view = |state: &ClusterState| state.catalog.require_view(version);
        let view = match self.0.raft.read(get_view) {
            Ok(view) => view,
            // A deposed leader may not have heard of the version.
            Err(_) => {
                self.0.raft.wait_for_read_barrier().await?;
                self.0.raft.read(get_view)?
            }
        };
        view.check_selection(selection)
            .map_err(|error| CallError::Invalid(error.to_string()))
    }
}

/// Every role may be a worker, its stage or an agent. Only a node may be a holder or its stage.
fn authorize_session(identity: &Identity, registration: &Registration) -> Result<(), CallError> {
    match (registration, identity.role) {
        (Registration::Worker(_) | Registration::Agent(_), _) | (_, Role::Node) => Ok(()),
        (Registration::Stage(stage), _) if stage.is_on_worker => Ok(()),
        (_, role) => Err(CallError::Denied(format!(
            "acting as a holder requires a node credential, but {:?} has role {role}",
            identity.name
        ))),
    }
}
