//! Attaching a session. It reads the replicated state and never writes it.

use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Location, NodeId, PeerId, Selection, VersionId};
use cep_messages::admin::RequestState;
use cep_messages::log::StoredRegistration;
use cep_messages::session::{
    AgentRegistration, CallError, CloseReason, Registration, Reply, StageRegistration, Subject,
    WorkerRegistration,
};
use cep_messages::share::{DEFAULT_WEIGHT, Owner, Share, Weight};

use super::{HolderSession, Leader, PeerKind, Session, SessionId, SessionKind};
use crate::catalog::VersionView;
use crate::nodes::NodeRecord;
use crate::state::ClusterState;

/// Set in the ID of every stage, and in no log index.
const STAGE_PEER_BIT: u64 = 1 << 63;

/// The session that a peer asks for.
#[derive(Clone, Debug)]
pub enum RequestedSession {
    Worker(WorkerAttachment),
    /// An incarnation in the node table.
    Holder {
        node: NodeId,
        peer: PeerId,
        location: Location,
    },
    /// A stage has the location of its holder.
    Stage(StageRegistration),
    Agent(AgentRegistration, Location, Weight),
}

/// An incarnation in the request table.
#[derive(Clone, Debug)]
pub struct WorkerAttachment {
    pub peer: PeerId,
    /// Derived in advance, so that the leader's thread hashes no selection.
    pub stored: StoredRegistration,
    /// What the planner needs. It is `None` for a delegated task.
    registration: Option<Box<WorkerRegistration>>,
    /// Whether it may wait for other attachments, as [`PeerKind::DelegatedTask`].
    pub is_background: bool,
    location: Location,
    weight: Weight,
}

impl WorkerAttachment {
    /// It hashes the selection.
    pub fn new(peer: PeerId, registration: WorkerRegistration, location: Location) -> Self {
        Self {
            peer,
            stored: (&registration).into(),
            is_background: registration.is_delegated,
            registration: (!registration.is_delegated).then(|| Box::new(registration)),
            location,
            weight: DEFAULT_WEIGHT,
        }
    }
}

impl RequestedSession {
    pub fn get_kind(&self) -> PeerKind {
        match self {
            Self::Holder { .. } => PeerKind::Holder,
            Self::Worker(worker) if worker.is_background => PeerKind::DelegatedTask,
            Self::Worker(_) | Self::Stage(_) | Self::Agent(..) => PeerKind::Receiver,
        }
    }

    /// Returns it with the `weight` of its caller's credential.
    pub fn with_weight(self, weight: Weight) -> Self {
        match self {
            Self::Worker(worker) => Self::Worker(WorkerAttachment { weight, ..worker }),
            Self::Agent(agent, location, _) => Self::Agent(agent, location, weight),
            other => other,
        }
    }

    /// Returns the attachment of the committed incarnation `peer`. It hashes a worker's selection.
    pub fn from_incarnation(
        peer: PeerId,
        registration: Registration,
        location: Location,
    ) -> Result<Self, CallError> {
        match registration {
            Registration::Worker(worker) => {
                Ok(Self::Worker(WorkerAttachment::new(peer, worker, location)))
            }
            Registration::Holder(holder) => Ok(Self::Holder {
                node: holder.node,
                peer,
                location,
            }),
            Registration::Stage(_) | Registration::Agent(_) => Err(CallError::NotFound(
                "a stage or an agent must register with each leader".into(),
            )),
        }
    }
}

impl Leader {
    /// Attaches the session `session_id` for the credential named `caller`.
    ///
    /// It replaces any session of that ID or subject. The driver sends the result after
    /// the outputs that are queued now, and before any later one.
    pub fn handle_attach(
        &mut self,
        now: Duration,
        state: &ClusterState,
        session_id: SessionId,
        caller: &str,
        attachment: RequestedSession,
    ) -> Result<Reply, CallError> {
        self.synchronize(now, state);
        match attachment {
            RequestedSession::Worker(worker) => {
                self.attach_worker(now, state, session_id, caller, worker)
            }
            RequestedSession::Holder {
                node,
                peer,
                location,
            } => {
                let record = find_node(state, node, peer, caller)?;
                let address = record.address;
                let holder = HolderSession {
                    node,
                    name: record.name.clone(),
                    holdings: Default::default(),
                };
                self.insert_session(
                    now,
                    session_id,
                    Subject::Node(node),
                    peer,
                    SessionKind::Holder(holder),
                    location,
                );
                self.planner.add_holder(now, peer, node, address);
                self.planner
                    .set_location(peer, &self.sessions[&session_id].location);
                let site = (&self.sessions[&session_id].location).into();
                self.caches.add_node(node, address, site);
                Ok(Reply::Acknowledged { peer })
            }
            RequestedSession::Stage(stage) => {
                self.attach_stage(now, state, session_id, caller, stage)
            }
            RequestedSession::Agent(agent, location, weight) => {
                self.attach_agent(now, state, session_id, (caller, weight), agent, location)
            }
        }
    }

    fn attach_worker(
        &mut self,
        now: Duration,
        state: &ClusterState,
        session_id: SessionId,
        caller: &str,
        attachment: WorkerAttachment,
    ) -> Result<Reply, CallError> {
        let WorkerAttachment {
            peer,
            registration,
            stored,
            location,
            weight,
            ..
        } = attachment;
        let request = stored.request;
        let record = state.requests.get(request);
        record.map_or(Ok(()), |record| record.check_owner(caller))?;
        if state.requests.is_cancelled(request, peer) {
            return Ok(Reply::Cancelled);
        }
        let record = record
            .filter(|record| record.peer == peer && record.state != RequestState::Abandoned)
            .ok_or_else(|| {
                CallError::IncarnationEnded(format!(
                    "incarnation {peer} of request {request} has ended"
                ))
            })?;
        if record.state == RequestState::Cancelled {
            return Ok(Reply::Cancelled);
        }
        record.check_registration(&stored)?;
        let view = state.catalog.require_view(stored.version)?;
        let planned = match registration {
            Some(worker) => Some((convert_selection(&view, worker.selection.clone())?, worker)),
            None => None,
        };
        self.insert_session(
            now,
            session_id,
            Subject::Request(request),
            peer,
            describe_receiver(&view, stored.version),
            location,
        );
        if let Some((selection, worker)) = planned {
            let share = Share::new(Owner::new(caller, weight), &worker.job);
            self.planner
                .add_worker(now, peer, worker.address, view.info.id, selection, share);
            self.start_planning(now, session_id, caller);
        }
        Ok(Reply::Acknowledged { peer })
    }

    fn attach_agent(
        &mut self,
        now: Duration,
        state: &ClusterState,
        session_id: SessionId,
        (caller, weight): (&str, Weight),
        agent: AgentRegistration,
        location: Location,
    ) -> Result<Reply, CallError> {
        let (peer, subject) = (agent.get_peer(), Subject::Agent(agent.id));
        let (kind, version, selection) = create_receiver(state, agent.version, agent.selection)?;
        self.check_peer_unused(peer, subject)?;
        self.insert_session(now, session_id, subject, peer, kind, location);
        let share = Share::new(Owner::new(caller, weight), &agent.job);
        self.planner
            .add_worker(now, peer, agent.address, version, selection, share);
        self.start_planning(now, session_id, caller);
        Ok(Reply::Acknowledged { peer })
    }

    /// Completes the attachment of a worker that the planner has just got.
    fn start_planning(&mut self, now: Duration, session_id: SessionId, caller: &str) {
        let session = &self.sessions[&session_id];
        self.planner.set_credential(session.peer, caller);
        self.planner.set_location(session.peer, &session.location);
        self.schedule_lost_cells(now, session_id);
    }

    /// Fails if a session of another subject has `peer`, which is no log index.
    fn check_peer_unused(&self, peer: PeerId, subject: Subject) -> Result<(), CallError> {
        match self.by_peer.get(&peer) {
            Some(other) if self.sessions[other].subject != subject => {
                Err(CallError::Invalid(format!("the ID of {subject} is in use")))
            }
            _ => Ok(()),
        }
    }

    fn attach_stage(
        &mut self,
        now: Duration,
        state: &ClusterState,
        session_id: SessionId,
        caller: &str,
        stage: StageRegistration,
    ) -> Result<Reply, CallError> {
        let StageRegistration {
            holder,
            stage_id,
            version,
            selection,
            share,
            is_on_worker,
            ..
        } = stage;
        let holder_session = self
            .by_peer
            .get(&holder)
            .map(|session_id| &self.sessions[session_id]);
        let holder_session =
            holder_session.map(|session| (session.subject, session.location.clone()));
        let Some((subject, location)) = holder_session else {
            return Err(CallError::Retry(format!(
                "holder {holder} of stage {stage_id} is not attached"
            )));
        };
        match (subject, is_on_worker) {
            (Subject::Node(node), false) => drop(find_node(state, node, holder, caller)?),
            (Subject::Request(request), true) => {
                let record = state.requests.get(request);
                record.map_or(Ok(()), |record| record.check_owner(caller))?;
            }
            _ => {
                let message =
                    format!("{subject} cannot have a stage with is_on_worker={is_on_worker}");
                return Err(CallError::Invalid(message));
            }
        }
        let (kind, version, selection) = create_receiver(state, version, selection)?;
        let peer = derive_stage_peer(holder, stage_id);
        self.check_peer_unused(peer, Subject::Stage { holder, stage_id })?;
        self.insert_session(
            now,
            session_id,
            Subject::Stage { holder, stage_id },
            peer,
            kind,
            location,
        );
        self.planner
            .add_stager(now, peer, (holder, stage_id), version, selection, share);
        self.schedule_lost_cells(now, session_id);
        Ok(Reply::Acknowledged { peer })
    }

    fn insert_session(
        &mut self,
        now: Duration,
        session_id: SessionId,
        subject: Subject,
        peer: PeerId,
        kind: SessionKind,
        location: Location,
    ) {
        // Commands for the replaced session must not reach the new one.
        self.collect_planner_outputs();
        self.handle_disconnect(now, session_id);
        if let Some(&previous) = self.by_subject.get(&subject) {
            self.close_session(now, previous, CloseReason::Superseded);
        }
        if let Subject::Request(request) = subject {
            self.worker_session_count += 1;
            self.detached.handle_attachment(request);
        }
        if let SessionKind::Receiver { version, .. } = kind {
            self.acquire_version(now, version);
        }
        let session = Session {
            subject,
            peer,
            kind,
            location,
            has_lost_cells: false,
            has_throttled_nodes: false,
            timer: now,
        };
        self.sessions.insert(session_id, session);
        self.by_subject.insert(subject, session_id);
        if let Subject::Node(node) = subject {
            self.by_node.insert(node, session_id);
        }
        self.by_peer.insert(peer, session_id);
    }
}

/// Returns the session of a receiver, with its version and `selection` as the planner numbers them.
fn create_receiver(
    state: &ClusterState,
    catalog_id: VersionId,
    selection: Arc<Selection>,
) -> Result<(SessionKind, VersionId, Arc<Selection>), CallError> {
    let view = state.catalog.require_view(catalog_id)?;
    let selection = convert_selection(&view, selection)?;
    Ok((
        describe_receiver(&view, catalog_id),
        view.info.id,
        selection,
    ))
}

fn convert_selection(
    view: &VersionView,
    selection: Arc<Selection>,
) -> Result<Arc<Selection>, CallError> {
    (view.convert_selection(selection)).map_err(|error| CallError::Invalid(error.to_string()))
}

fn describe_receiver(view: &VersionView, catalog_id: VersionId) -> SessionKind {
    SessionKind::Receiver {
        version: view.info.id,
        catalog_id,
        has_snapshot: false,
    }
}

fn find_node<'a>(
    state: &'a ClusterState,
    node: NodeId,
    peer: PeerId,
    caller: &str,
) -> Result<&'a NodeRecord, CallError> {
    let record = state
        .nodes
        .get(node)
        .filter(|record| record.peer == peer)
        .ok_or_else(|| {
            CallError::IncarnationEnded(format!("incarnation {peer} of node {node} has ended"))
        })?;
    record.check_owner(node, caller)?;
    Ok(record)
}

/// Returns an ID that every leader derives alike, since assignments outlive their leader.
fn derive_stage_peer(holder: PeerId, stage_id: u64) -> PeerId {
    // The odd multiplier (2^64 divided by the golden ratio) spreads the holders over the ID space.
    let base = holder.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    PeerId(base.wrapping_add(stage_id) | STAGE_PEER_BIT)
}
