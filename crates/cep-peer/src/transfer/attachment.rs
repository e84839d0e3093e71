//! Connects a receiver to its session with the leader. Workers and stages share it.

use std::sync::Arc;

use cep_core::worker::Worker;
use cep_layout::{PeerId, SegmentRecord, Selection, VersionInfo};
use cep_messages::catalog::RecordPage;
use cep_messages::dispatch::{StageCommand, WorkerCommand, WorkerReport};
use cep_messages::session::{Registration, Report};
use cep_server::RangeServer;
use cep_session::{
    DirectLinkGuard, Error, ErrorKind, SchedulerClient, Session, SessionEnd, SessionEvent, catalog,
    resume_panic, round_up_to_tick,
};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::delegation::{Delegation, DelegationEvent, DelegationTasks};
use super::holders::HeldSegments;
use super::{Holders, ResolvedQuery};
use crate::pull::{Receiver, ReceiverEvent};

/// Takes the commands for the stages of a worker, each with that worker's incarnation.
pub(super) type StageCommands = mpsc::UnboundedSender<(PeerId, StageCommand)>;

/// What the owner of an [`Attachment`] must handle.
pub enum AttachmentEvent {
    /// A leader has acknowledged the registration.
    Attached(PeerId),
    UnavailableChanged,
    HoldersChanged,
    /// The state machine has advanced, and may have a completion.
    Advanced,
    /// The request cannot continue.
    Failed(Error),
}

/// Stops the receiver and its relaying when dropped.
pub struct Attachment {
    pub receiver: Arc<Receiver>,
    pub session: Session,
    pub holders: Holders,
    pub(crate) held_segments: HeldSegments,
    /// Whether a leader has sent [`WorkerCommand::Unrelayed`].
    pub is_unrelayed: bool,
    /// Set for a worker that offers to host stages.
    pub(super) stage_commands: Option<StageCommands>,
    /// Set for a task that has started without an agent.
    pub(super) direct_links: Option<DirectLinkGuard>,
    peer: Option<PeerId>,
    events: mpsc::UnboundedReceiver<ReceiverEvent>,
    client: SchedulerClient,
    server: Option<RangeServer>,
    version: VersionInfo,
    selection: Arc<Selection>,
    refresh: JoinSet<Option<RecordPage>>,
    /// Has a task while an agent pulls for the request, or may do so again.
    pub(super) delegation: DelegationTasks,
}

impl Attachment {
    pub fn new(
        client: SchedulerClient,
        registration: Registration,
        query: &ResolvedQuery,
        (receiver, events): (Arc<Receiver>, mpsc::UnboundedReceiver<ReceiverEvent>),
        server: Option<RangeServer>,
    ) -> Self {
        let mut attachment = Self {
            receiver,
            session: client.open_session(registration),
            events,
            client,
            server,
            version: query.layout.version().clone(),
            selection: query.layout.selection().clone(),
            holders: query.holders.clone(),
            refresh: JoinSet::new(),
            delegation: JoinSet::new(),
            held_segments: HeldSegments::default(),
            is_unrelayed: false,
            stage_commands: None,
            direct_links: None,
            peer: None,
        };
        attachment.add_holders(query.layout.segments());
        attachment
    }

    /// Adds the holders of `segments`, whose contacts are in `self.holders`.
    pub fn add_holders(&mut self, segments: &[SegmentRecord]) {
        self.held_segments.add_records(segments);
        self.receiver
            .update(|worker, _| worker.set_holders(segments, self.holders.iter_addresses()));
    }

    /// Exchanges messages until there is an event for the owner. Cancel-safe.
    pub async fn next_event(&mut self) -> AttachmentEvent {
        loop {
            let deadline = self.get_deadline();
            let event = tokio::select! {
                biased;
                Some(event) = self.events.recv() => self.handle_receiver_event(event),
                event = self.session.next_event() => self.handle_session_event(event),
                Some(records) = self.refresh.join_next() => {
                    records.ok().flatten().map(|records| self.update_holders(records))
                }
                Some(result) = self.delegation.join_next() => {
                    let (delegation, event) = resume_panic(result).await;
                    self.handle_delegation_event(delegation, event);
                    None
                }
                () = tokio::time::sleep_until(deadline) => {
                    self.receiver.update(|worker, _| {
                        if let Some(server) = &self.server {
                            worker.set_upload_load(server.get_upload_load());
                            worker.set_request_delay(server.get_device_delay());
                            server.set_download_rate(worker.get_download_rate());
                        }
                    });
                    let access = self.client.check_access(&self.version.name);
                    Some(access.map_or_else(AttachmentEvent::Failed, |()| AttachmentEvent::Advanced))
                }
            };
            if let Some(event) = event {
                return event;
            }
        }
    }

    /// Returns when the receiver must be updated. While an agent pulls for it, nothing is urgent, and the
    /// timers of the process share their wake-ups.
    fn get_deadline(&self) -> Instant {
        let deadline = self.receiver.poll_timeout().into();
        match self.receiver.inspect(Worker::is_delegated) {
            true => round_up_to_tick(deadline),
            false => deadline,
        }
    }

    fn handle_delegation_event(&mut self, mut delegation: Delegation, event: DelegationEvent) {
        if matches!(event, DelegationEvent::AgentFound(_)) && !delegation.resume() {
            self.delegation.spawn(delegation.find_agent());
            return;
        }
        self.server = delegation.relay.clone().map(|(server, _)| server);
        (self.session).replace_registration(Registration::Worker(delegation.registration.clone()));
        self.handle_session_event(SessionEvent::Detached);
        match event {
            DelegationEvent::Departed => {
                self.delegation.spawn(delegation.wait_for_return());
            }
            DelegationEvent::AgentFound(connection) => {
                let segments = delegation.feed.store.layout().segments();
                self.add_holders(&self.held_segments.replace_holders(segments));
                delegation.feed.holders = self.holders.clone();
                self.delegation.spawn(delegation.follow_agents(connection));
            }
        }
    }

    fn handle_receiver_event(&mut self, event: ReceiverEvent) -> Option<AttachmentEvent> {
        match event {
            ReceiverEvent::Report(mut report) => {
                if let WorkerReport::Snapshot(snapshot) = &mut report {
                    snapshot.can_stage = self.stage_commands.is_some();
                }
                self.session.send(Report::Worker(report));
            }
            ReceiverEvent::ChecksumFailure => self.session.send(Report::ChecksumFailures(1)),
            ReceiverEvent::RefreshHolders => self.refresh_holders(),
            ReceiverEvent::AnnounceUnavailable => return Some(AttachmentEvent::UnavailableChanged),
            ReceiverEvent::Wake => return Some(AttachmentEvent::Advanced),
            ReceiverEvent::Failed(error) => return Some(AttachmentEvent::Failed(error)),
        }
        None
    }

    fn handle_session_event(&mut self, event: SessionEvent) -> Option<AttachmentEvent> {
        match event {
            SessionEvent::Attached { peer } => {
                self.peer = Some(peer);
                self.receiver.update(|worker, _| worker.handle_attached());
                return Some(AttachmentEvent::Attached(peer));
            }
            SessionEvent::Detached => self.receiver.update(|worker, _| worker.handle_detached()),
            SessionEvent::Worker(WorkerCommand::Unrelayed) => self.is_unrelayed = true,
            SessionEvent::Worker(command) => self
                .receiver
                .update(|worker, now| worker.handle_command(now, command)),
            SessionEvent::Holder(command) => {
                if let (Some(commands), Some(peer)) = (&self.stage_commands, self.peer) {
                    // The channel closes only with the runtime.
                    let _ = commands.send((peer, command));
                }
            }
            SessionEvent::Cache(_) => {}
            SessionEvent::Ended(end) => {
                return Some(AttachmentEvent::Failed(match end {
                    SessionEnd::Cancelled => {
                        Error::new(ErrorKind::Cancelled, "the request was cancelled")
                    }
                    SessionEnd::VersionRemoved => Error::from_removed_version(),
                    SessionEnd::Rejected(error) => error,
                }));
            }
        }
        None
    }

    /// Learns of replicas that were added, and of holders that have moved, in the background.
    fn refresh_holders(&mut self) {
        if !self.refresh.is_empty() {
            return;
        }
        let (client, selection) = (self.client.clone(), self.selection.clone());
        let version = self.version.get_catalog_id();
        self.refresh.spawn(async move {
            catalog::fetch_records(&client, version, &selection)
                .await
                .ok()
        });
    }

    fn update_holders(&mut self, records: RecordPage) -> AttachmentEvent {
        self.holders.0.extend(records.holders);
        self.add_holders(&records.segments);
        AttachmentEvent::HoldersChanged
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.receiver.stop();
        if let Some(server) = &self.server {
            server.remove_relay(&*self.receiver);
        }
    }
}
