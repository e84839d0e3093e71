//! Connects a receiver to its session with the leader. Workers and stages share it.

use std::sync::Arc;
use std::time::Duration;

use cep_layout::{PeerId, Selection};
use cep_messages::session::{Registration, Report};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::ResolvedQuery;
use crate::pull::{Receiver, ReceiverEvent};
use crate::server::RangeServer;
use crate::{Error, ErrorKind, SchedulerClient, Session, SessionEnd, SessionEvent, catalog};

/// The limit of one refresh of the holder list.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(20);

/// What the owner of an [`Attachment`] must handle.
pub(crate) enum AttachmentEvent {
    /// A leader has acknowledged the registration.
    Attached(PeerId),
    UnavailableChanged,
    /// The state machine has advanced, and may have a completion.
    Advanced,
    /// The request cannot continue.
    Failed(Error),
}

/// Stops the receiver and its relaying when dropped.
pub(crate) struct Attachment {
    pub receiver: Arc<Receiver>,
    pub session: Session,
    events: mpsc::UnboundedReceiver<ReceiverEvent>,
    client: SchedulerClient,
    server: Option<RangeServer>,
    selection: Arc<Selection>,
    refresh: JoinSet<()>,
}

impl Attachment {
    pub fn new(
        client: SchedulerClient,
        registration: Registration,
        query: &ResolvedQuery,
        (receiver, events): (Arc<Receiver>, mpsc::UnboundedReceiver<ReceiverEvent>),
        server: Option<RangeServer>,
    ) -> Self {
        receiver.update(|worker, _| {
            // The time without evidence starts at the origin of the receiver's clock.
            worker.set_holders(
                Duration::ZERO,
                query.layout.segments(),
                query.addresses.clone(),
            );
        });
        Self {
            receiver,
            session: client.open_session(registration),
            events,
            client,
            server,
            selection: query.layout.selection().clone(),
            refresh: JoinSet::new(),
        }
    }

    /// Exchanges messages until there is an event for the owner. Cancel-safe.
    pub async fn next_event(&mut self) -> AttachmentEvent {
        loop {
            let event = tokio::select! {
                biased;
                Some(event) = self.events.recv() => self.handle_receiver_event(event),
                event = self.session.next_event() => self.handle_session_event(event),
                () = tokio::time::sleep_until(self.receiver.poll_timeout().into()) => {
                    self.receiver.update(|worker, _| {
                        if let Some(server) = &self.server {
                            worker.set_upload_load(server.get_upload_load());
                            worker.set_request_delay(server.get_device_delay());
                            server.set_download_rate(worker.get_download_rate());
                        }
                    });
                    Some(AttachmentEvent::Advanced)
                }
            };
            if let Some(event) = event {
                return event;
            }
        }
    }

    fn handle_receiver_event(&mut self, event: ReceiverEvent) -> Option<AttachmentEvent> {
        match event {
            ReceiverEvent::Report(report) => self.session.send(Report::Worker(report)),
            ReceiverEvent::ChecksumFailure => self.session.send(Report::ChecksumFailure),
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
                self.receiver.update(|worker, _| worker.handle_attached());
                return Some(AttachmentEvent::Attached(peer));
            }
            SessionEvent::Detached => self.receiver.update(|worker, _| worker.handle_detached()),
            SessionEvent::Worker(command) => self
                .receiver
                .update(|worker, now| worker.handle_command(now, command)),
            SessionEvent::Holder(_) => {}
            SessionEvent::Ended(end) => {
                return Some(AttachmentEvent::Failed(match end {
                    SessionEnd::Cancelled => {
                        Error::new(ErrorKind::Cancelled, "the request was cancelled")
                    }
                    SessionEnd::VersionRemoved => Error::invalid("the version was removed"),
                    SessionEnd::Rejected(error) => error,
                }));
            }
        }
        None
    }

    /// Learns of replicas that were added, and of holders that have moved, in the background.
    fn refresh_holders(&mut self) {
        while self.refresh.try_join_next().is_some() {}
        if !self.refresh.is_empty() {
            return;
        }
        let (client, receiver, selection) = (
            self.client.clone(),
            self.receiver.clone(),
            self.selection.clone(),
        );
        self.refresh.spawn(async move {
            let records = catalog::fetch_records(&client, receiver.get_version(), &selection);
            if let Ok(Ok(records)) = tokio::time::timeout(REFRESH_TIMEOUT, records).await {
                receiver.update(|worker, now| {
                    worker.set_holders(now, &records.segments, records.addresses);
                });
            }
        });
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.receiver.stop();
        if let Some(server) = &self.server {
            server.remove_relay(&self.receiver);
        }
    }
}
