//! The model of the scheduler client: it follows the leader, registers, reattaches and finishes.

use std::time::Duration;

use cep_layout::Location;
use cep_messages::session::{
    Call, CallError, CallId, CloseReason, FromScheduler, HEARTBEAT_INTERVAL, InstanceId, Notice,
    Outcome, Registration, Reply, Report, Subject, ToScheduler,
};

use super::events::{Message, Timer};
use super::ids::{ConnectionId, ProcessId};
use super::receiver_state::SessionClient;
use super::world::World;

/// Also the key of the session. A simulated connection has only one.
pub const ATTACH_CALL_ID: CallId = 1;
const FINISH_CALL_ID: CallId = 2;
/// The delay before a new connection after a failure or a refusal.
const RECONNECT_DELAY: Duration = Duration::from_millis(100);

impl World {
    pub fn open_session(&mut self, process: ProcessId, registration: Registration) {
        let session = SessionClient {
            registration,
            peer: None,
            can_reattach: false,
            is_attached: false,
            link: None,
            sent_at: self.network.now,
            outcome: None,
        };
        self.sessions.insert(process, session);
        self.network
            .set_timer(process, Timer::Session, self.network.now);
    }

    /// Connects to the current leader if necessary, and sends a heartbeat if one is due.
    pub fn step_session(&mut self, process: ProcessId) {
        let link = self.sessions[&process].link;
        if let Some(leader) = self.cluster.get_leader_process()
            && link.is_none_or(|(_, linked)| linked != leader)
        {
            self.close_link(process);
            self.get_session(process).link = Some((self.connect_replica(process, leader), leader));
            self.request_attachment(process);
        }
        if self.network.now >= self.sessions[&process].sent_at + HEARTBEAT_INTERVAL {
            self.send_to_leader(
                process,
                ToScheduler::Report(ATTACH_CALL_ID, Report::Heartbeat),
            );
        }
        self.network.set_timer(
            process,
            Timer::Session,
            self.sessions[&process].sent_at + HEARTBEAT_INTERVAL,
        );
    }

    /// Sends `report` if the session is attached.
    pub fn send_report(&mut self, process: ProcessId, report: Report) {
        if self.sessions[&process].is_attached {
            self.send_to_leader(process, ToScheduler::Report(ATTACH_CALL_ID, report));
        }
    }

    pub fn finish_session(&mut self, process: ProcessId, outcome: Outcome) {
        self.get_session(process).outcome = Some(outcome);
        self.send_outcome(process);
    }

    pub fn handle_session_input(&mut self, process: ProcessId, message: FromScheduler) {
        let session = self.get_session(process);
        match message {
            FromScheduler::Reply { result, .. } => self.handle_reply(process, result),
            FromScheduler::Notice(_, Notice::Worker(command)) if session.is_attached => {
                self.handle_worker_command(process, command);
            }
            FromScheduler::Notice(_, Notice::Holder(command)) if session.is_attached => {
                self.handle_stage_command(process, command);
            }
            FromScheduler::Notice(_, Notice::Cache(command)) if session.is_attached => {
                let host = self.network.get_host(process);
                self.handle_cache_command(host, &command);
            }
            FromScheduler::Notice(_, Notice::Closed(CloseReason::Cancelled)) => {
                self.handle_cancellation(process);
            }
            FromScheduler::Notice(_, Notice::Closed(CloseReason::VersionRemoved)) => {
                self.handle_version_removal(process);
            }
            FromScheduler::Notice(_, Notice::Closed(_)) if session.is_attached => {
                self.detach_session(process);
                self.request_attachment(process);
            }
            _ => {}
        }
    }

    /// Does nothing unless `connection` is the session's.
    pub fn handle_session_closure(&mut self, process: ProcessId, connection: ConnectionId) {
        if self.sessions[&process]
            .link
            .is_some_and(|(linked, _)| linked == connection)
        {
            self.reconnect_later(process);
        }
    }

    fn handle_reply(&mut self, process: ProcessId, result: Result<Reply, CallError>) {
        let session = self.get_session(process);
        match result {
            Ok(Reply::Acknowledged { peer }) => {
                let is_first = session.peer.replace(peer).is_none();
                session.is_attached = true;
                session.can_reattach = !matches!(session.registration, Registration::Stage(_));
                match session.registration {
                    Registration::Holder(_) => {
                        let host = self.network.get_host(process);
                        self.hosts[host].cache.handle_attachment();
                        self.announce_holdings(process);
                    }
                    _ => self.handle_receiver_attached(process, is_first),
                }
                self.send_outcome(process);
            }
            Ok(Reply::Finished) => self.handle_outcome_confirmed(process),
            Ok(Reply::Cancelled) => self.handle_cancellation(process),
            Err(CallError::NotFound(_) | CallError::IncarnationEnded(_))
                if session.can_reattach =>
            {
                session.can_reattach = false;
                self.request_attachment(process);
            }
            Err(CallError::Retry(_) | CallError::IncarnationEnded(_)) => {
                self.reconnect_later(process)
            }
            Err(CallError::NotFound(_)) => self.handle_version_removal(process),
            result => panic!("the leader has answered process {process} with {result:?}"),
        }
    }

    fn request_attachment(&mut self, process: ProcessId) {
        let session = &self.sessions[&process];
        let call = match session.peer {
            Some(peer) if session.can_reattach => Call::Reattach {
                peer,
                registration: session.registration.clone(),
                location: Location::default(),
                origin: None,
            },
            _ => Call::Register {
                instance: InstanceId(process as u64),
                registration: session.registration.clone(),
                location: Location::default(),
                origin: None,
            },
        };
        self.send_to_leader(
            process,
            ToScheduler::Call {
                id: ATTACH_CALL_ID,
                call,
            },
        );
    }

    fn send_outcome(&mut self, process: ProcessId) {
        let Some(session) = self
            .sessions
            .get(&process)
            .filter(|session| session.is_attached)
        else {
            return;
        };
        if let (Subject::Request(request), Some(peer), Some(outcome)) = (
            session.registration.get_subject(),
            session.peer,
            session.outcome,
        ) {
            self.send_to_leader(
                process,
                ToScheduler::Call {
                    id: FINISH_CALL_ID,
                    call: Call::Finish {
                        request,
                        peer,
                        outcome,
                        error: None,
                    },
                },
            );
        }
    }

    fn send_to_leader(&mut self, process: ProcessId, message: ToScheduler) {
        self.get_session(process).sent_at = self.network.now;
        if let Some((connection, _)) = self.sessions[&process].link {
            self.network
                .send(connection, process, Message::ToScheduler(message));
        }
    }

    fn reconnect_later(&mut self, process: ProcessId) {
        self.close_link(process);
        self.network
            .set_timer(process, Timer::Session, self.network.now + RECONNECT_DELAY);
    }

    fn close_link(&mut self, process: ProcessId) {
        if let Some((connection, _)) = self.get_session(process).link.take() {
            self.network.close(connection, process);
        }
        self.detach_session(process);
    }

    fn detach_session(&mut self, process: ProcessId) {
        self.get_session(process).is_attached = false;
        if let Some(receiver) = self.receivers.get_mut(&process) {
            receiver.worker.handle_detached();
        }
    }

    fn get_session(&mut self, process: ProcessId) -> &mut SessionClient {
        self.sessions
            .get_mut(&process)
            .expect("every live peer has a session")
    }
}
