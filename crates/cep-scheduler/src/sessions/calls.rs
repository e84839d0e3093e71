//! Authorization and execution of calls.

use std::sync::Arc;

use cep_core::leader::{RequestedSession, WorkerAttachment};
use cep_core::requests::check_selection_size;
use cep_core::state::ClusterState;
use cep_layout::{Location, PeerId, Selection, VersionId};
use cep_messages::admin::AdminReply;
use cep_messages::log::{Applied, Command, RequestCommand};
use cep_messages::session::{Call, CallError, InstanceId, Registration, Reply};
use cep_transport::{Identity, Role};

use super::Sessions;
use super::client::{Caller, Client, SessionRoute};
use super::leader_thread::describe_not_serving;
use super::request_queue::{PendingAttachment, RequestChange};
use crate::access::{Right, get_author};
use crate::proposer::Proposer;

/// A delegated request of up to this size mostly waits for its acknowledgement, which therefore has priority.
const MAX_SMALL_REQUEST_BYTES: u64 = 1 << 20;

/// What remains to be done for a valid call.
enum CallEffect {
    Reply(Reply),
    Attach(PendingAttachment),
    Commit(RequestChange),
}

impl Sessions {
    /// Executes `call`, which has a `route` if it attaches a session, and has `caller` answered.
    pub(super) async fn serve_call(
        self,
        caller: Caller,
        route: Result<Option<Arc<SessionRoute>>, CallError>,
        call: Call,
    ) {
        let effect = match route {
            Ok(route) => self.execute_call(&caller.client, route, call).await,
            Err(error) => Err(error),
        };
        match effect {
            Ok(CallEffect::Reply(reply)) => caller.send_reply(Ok(reply)),
            Ok(CallEffect::Attach(attachment)) => self.attach_session(attachment),
            Ok(CallEffect::Commit(change)) => self.0.request_queues.add_call(change, caller),
            Err(error) => caller.send_reply(Err(error)),
        }
    }

    /// The large futures are boxed, so that only the calls that need them allocate and copy them.
    async fn execute_call(
        &self,
        client: &Client,
        route: Option<Arc<SessionRoute>>,
        call: Call,
    ) -> Result<CallEffect, CallError> {
        let proposer = Proposer::for_call(
            &self.0.raft,
            get_author(&client.identity),
            call.get_attempt(),
        );
        let proposer = proposer.await?;
        // The first attempt may have ended the caller's own right.
        if let Some(result) = proposer.find_earlier_result()? {
            return Box::pin(self.resume_call(call, result))
                .await
                .map(CallEffect::Reply);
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
    ) -> Result<CallEffect, CallError> {
        let (identity, right) = (&client.identity, Right::from_call(&call));
        let check_right = || {
            let check = |right: &Right| self.0.raft.read(|it| right.check_caller(it, identity));
            right.as_ref().map_or(Ok(()), check)
        };
        if check_right().is_err() {
            // A deposed leader may not have heard that the right was granted.
            self.0.raft.wait_for_read_barrier().await?;
            check_right()?;
        }
        // The calls of other roles fail for that reason.
        if identity.role == Role::Node {
            (self.0.raft).read(|state| client.check_node_call(state, &call))?;
        }
        let get_route = || route.expect("a call that attaches a session has its route");
        match call {
            Call::Register {
                instance,
                registration,
                location,
                origin,
            } => {
                authorize_session(identity, &registration)?;
                let (session, command) = self
                    .register(client, instance, registration, location)
                    .await?;
                let attachment = PendingAttachment {
                    route: get_route(),
                    session,
                    origin,
                };
                Ok(match command {
                    Some(command) => CallEffect::Commit(RequestChange {
                        command,
                        attachment: Some(attachment),
                    }),
                    None => CallEffect::Attach(attachment),
                })
            }
            Call::Reattach {
                peer,
                registration,
                location,
                origin,
            } => {
                authorize_session(identity, &registration)?;
                let session = RequestedSession::from_incarnation(peer, registration, location)?;
                Ok(CallEffect::Attach(PendingAttachment {
                    route: get_route(),
                    session,
                    origin,
                }))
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
                Ok(CallEffect::Commit(RequestChange {
                    command,
                    attachment: None,
                }))
            }
            Call::Catalog(call, _) => {
                let result = self.0.catalog.handle_call(identity, proposer, call).await;
                // The result may come from a later state than the first check.
                if !matches!(right, Some(Right::Publish(_))) || result.is_err() {
                    check_right()?;
                }
                self.sign_grants();
                Ok(CallEffect::Reply(Reply::Catalog(Box::new(result?))))
            }
            Call::Admin(call, _) => {
                let reply = Box::pin(self.execute_admin_call(identity, proposer, call)).await?;
                Ok(CallEffect::Reply(Reply::Admin(reply)))
            }
        }
    }

    /// Validates a registration, and commits that of a holder. For a worker it also returns the command
    /// that must be committed, whose result is the incarnation of the session.
    async fn register(
        &self,
        client: &Client,
        instance: InstanceId,
        registration: Registration,
        location: Location,
    ) -> Result<(RequestedSession, Option<RequestCommand>), CallError> {
        if !self.0.raft.get_leadership().is_serving {
            return Err(describe_not_serving());
        }
        let identity = &client.identity;
        let owner = identity.name.clone();
        let session = match registration {
            Registration::Worker(worker) => {
                let requested_bytes = self
                    .check_selection(worker.version, &worker.selection)
                    .await?;
                let mut attachment = WorkerAttachment::new(PeerId(0), worker, location);
                attachment.is_background &= requested_bytes > MAX_SMALL_REQUEST_BYTES;
                let command = RequestCommand::Register {
                    owner,
                    instance,
                    registration: attachment.stored.clone(),
                    requested_bytes,
                };
                return Ok((RequestedSession::Worker(attachment), Some(command)));
            }
            Registration::Holder(ref holder) => {
                let command = Command::RegisterNodeWithSecret {
                    owner,
                    instance,
                    registration: holder.clone(),
                    secret: client.node_secret.get().copied(),
                };
                match Box::pin(self.0.raft.propose(command)).await? {
                    Applied::Registered(peer) => {
                        RequestedSession::from_incarnation(peer, registration, location)?
                    }
                    other => unreachable!("a registration was applied as {other:?}"),
                }
            }
            Registration::Stage(stage) => {
                self.check_selection(stage.version, &stage.selection)
                    .await?;
                RequestedSession::Stage(stage)
            }
            Registration::Agent(agent) => {
                self.check_selection(agent.version, &agent.selection)
                    .await?;
                RequestedSession::Agent(agent, location, identity.weight)
            }
        };
        Ok((session, None))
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
