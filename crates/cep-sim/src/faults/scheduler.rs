//! The scheduler replicas: one committed state, and a real [`Leader`] for each term.
//!
//! Only the newest leader can commit, and only while it has a quorum. An older one keeps the state
//! that it last saw, and acts on it until it notices that it has no quorum.

use std::time::Duration;

use cep_core::leader::{self, Leader, Output, RequestedSession};
use cep_layout::Location;
use cep_messages::log::{Applied, Command, CommandResult, RequestCommand};
use cep_messages::session::{
    Call, CallError, FromScheduler, InstanceId, Registration, Reply, ToScheduler,
};
use cep_messages::share::DEFAULT_WEIGHT;
use cep_planner::Settings;
use rand::Rng;
use rand::rngs::SmallRng;

use super::cluster::Term;
use super::events::{Event, Message, Timer};
use super::ids::{ConnectionId, ProcessId};
use super::schedule::LeaderFault;
use super::session::ATTACH_CALL_ID;
use super::world::World;
use super::{Counter, InjectedBug};

/// The name in every credential.
const OWNER: &str = "simulation";
/// A leader notices after this long that it has no quorum.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(2);
/// The virtual duration of a leader's step that leaves work pending.
const STEP_DURATION: Duration = Duration::from_micros(200);

impl World {
    /// Returns the index of the term that `process` leads, or `None` for a peer.
    pub fn find_term(&self, process: ProcessId) -> Option<usize> {
        self.network.get_host(process).checked_sub(self.hosts.len())
    }

    /// Starts a new term. Its leader restores the state from a snapshot.
    pub fn elect_leader(&mut self) {
        let cluster = &mut self.cluster;
        let snapshot =
            cep_messages::encode(cluster.previous_state.as_ref().unwrap_or(&cluster.state));
        let state = cep_messages::decode(&snapshot).expect("a snapshot can be decoded");
        let stale_state = std::mem::replace(&mut cluster.state, state);
        if let Some(term) = cluster.terms.last_mut() {
            term.stale_state = Some(stale_state);
        }
        let process = self
            .network
            .spawn_process(self.hosts.len() + cluster.terms.len());
        let leader = Leader::with_settings(
            self.network.now,
            cluster.get_term() + 1,
            generate_settings(&mut self.rng),
        );
        cluster.terms.push(Term {
            process,
            leader,
            is_serving: true,
            stale_state: None,
        });
        cluster.has_quorum = true;
        self.start_replica(process);
        self.step_leader(self.cluster.terms.len() - 1);
        self.increment(Counter::Elections);
        self.check_acknowledged_requests();
    }

    /// Takes the quorum from the current leader, if there is one, for `duration`.
    pub fn fail_leader(&mut self, fault: LeaderFault, duration: Duration) {
        let Some(process) = self.cluster.get_leader_process() else {
            return;
        };
        let (now, host) = (self.network.now, self.network.get_host(process));
        let mut timeout = CONTACT_TIMEOUT;
        match fault {
            LeaderFault::Crash => self.network.kill_process(process),
            LeaderFault::Pause(pause) => {
                self.network.pause(host, now + pause);
                timeout = timeout.max(pause + Duration::from_millis(100));
            }
            LeaderFault::Isolation(isolation) => self.network.isolate(host, now + isolation),
            LeaderFault::LossOfQuorum | LeaderFault::TemporaryLossOfQuorum => {}
        }
        self.cluster.has_quorum = false;
        self.cluster.keeps_term = matches!(fault, LeaderFault::TemporaryLossOfQuorum);
        self.network.schedule(
            now + timeout,
            Event::ContactTimeout(self.cluster.terms.len() - 1),
        );
        self.network.schedule(now + duration, Event::QuorumRestored);
    }

    pub fn handle_contact_timeout(&mut self, term_index: usize) {
        if !self.can_commit(term_index) {
            self.cluster.terms[term_index]
                .leader
                .handle_quorum_loss(self.network.now);
            self.flush_leader_outputs(term_index);
            self.cluster.terms[term_index].is_serving = false;
        }
    }

    /// Lets a leader commit again. Every peer finds it within 200 ms.
    pub fn restore_quorum(&mut self) {
        if self.cluster.keeps_term {
            let term_index = self.cluster.terms.len() - 1;
            (
                self.cluster.has_quorum,
                self.cluster.terms[term_index].is_serving,
            ) = (true, true);
            self.step_leader(term_index);
        } else {
            self.elect_leader();
        }
        for &process in self.sessions.keys() {
            let delay = Duration::from_millis(self.rng.random_range(0..200));
            self.network
                .set_timer(process, Timer::Session, self.network.now + delay);
        }
    }

    /// Commits a command of an operator, if there is a leader.
    pub fn commit_operator_command(&mut self, command: Command) -> CommandResult {
        let term_index = self.cluster.terms.len() - 1;
        let result = self.commit(term_index, command);
        self.step_leader(term_index);
        result
    }

    pub fn handle_scheduler_input(
        &mut self,
        term_index: usize,
        connection: ConnectionId,
        message: Message,
    ) {
        let (now, id) = (self.network.now, leader::SessionId(connection as u64));
        let process = self.cluster.terms[term_index].process;
        let message = match message {
            Message::ToScheduler(message) => {
                match self.handle_replica_input(process, connection, message) {
                    Some(message) => Message::ToScheduler(message),
                    None => return,
                }
            }
            message => message,
        };
        let term = &mut self.cluster.terms[term_index];
        match message {
            Message::ToScheduler(ToScheduler::Call { id, call }) => {
                let result = self.execute_call(term_index, connection, call);
                self.flush_leader_outputs(term_index);
                // A crash during the commit loses the reply, as the delay of the message does here.
                let delay = Duration::from_millis(self.rng.random_range(0..20));
                self.network.send_after(
                    delay,
                    connection,
                    process,
                    Message::FromScheduler(FromScheduler::Reply { id, result }),
                );
            }
            Message::ToScheduler(ToScheduler::Report(_, report)) => {
                term.leader.handle_report(now, id, report);
            }
            _ => term.leader.handle_disconnect(now, id),
        }
        // Events that arrive during this delay form a batch.
        self.network
            .set_timer(process, Timer::Step, now + STEP_DURATION);
    }

    pub fn expire_leases(&mut self, term_index: usize) {
        for connection in self.tick_replica(self.cluster.terms[term_index].process) {
            let id = leader::SessionId(connection as u64);
            self.cluster.terms[term_index]
                .leader
                .handle_lease_expiry(self.network.now, id);
        }
        self.step_leader(term_index);
    }

    pub fn step_leader(&mut self, term_index: usize) {
        let (now, term) = (self.network.now, &mut self.cluster.terms[term_index]);
        if !term.is_serving
            || !self.network.is_alive(term.process)
            || self.network.get_pause_end(self.hosts.len() + term_index) > now
        {
            return;
        }
        term.leader.synchronize(
            now,
            term.stale_state.as_ref().unwrap_or(&self.cluster.state),
        );
        let timeout = if term.leader.run_step(now) {
            now
        } else {
            term.leader.poll_timeout()
        };
        self.network
            .set_timer(term.process, Timer::Step, timeout.max(now + STEP_DURATION));
        self.flush_leader_outputs(term_index);
    }

    fn execute_call(
        &mut self,
        term_index: usize,
        connection: ConnectionId,
        call: Call,
    ) -> Result<Reply, CallError> {
        let attachment = match call {
            _ if !self.cluster.terms[term_index].is_serving => {
                return Err(describe_missing_quorum());
            }
            Call::Register {
                instance,
                registration,
                location,
                ..
            } => self.register(term_index, instance, registration, location)?,
            Call::Reattach {
                peer,
                registration,
                location,
                ..
            } => RequestedSession::from_incarnation(peer, registration, location)?,
            Call::Finish {
                request,
                peer,
                outcome,
                ..
            } => {
                self.commit_request_command(
                    term_index,
                    RequestCommand::Finish {
                        owner: OWNER.to_owned(),
                        request,
                        peer,
                        outcome,
                    },
                )?;
                return Ok(Reply::Finished);
            }
            Call::Catalog(..) | Call::Admin(..) => unreachable!("no simulated peer makes {call:?}"),
        };
        self.attach(term_index, connection, attachment)
    }

    /// Commits `registration`, unless it is a stage's.
    fn register(
        &mut self,
        term_index: usize,
        instance: InstanceId,
        registration: Registration,
        location: Location,
    ) -> Result<RequestedSession, CallError> {
        let owner = OWNER.to_owned();
        let applied = match &registration {
            Registration::Agent(agent) => {
                return Ok(RequestedSession::Agent(
                    agent.clone(),
                    Default::default(),
                    DEFAULT_WEIGHT,
                ));
            }
            Registration::Stage(stage) => {
                return Ok(RequestedSession::Stage(stage.clone()));
            }
            Registration::Holder(registration) => self.commit(
                term_index,
                Command::RegisterNode {
                    owner,
                    instance,
                    registration: registration.clone(),
                },
            )?,
            Registration::Worker(registration) => {
                let command = RequestCommand::Register {
                    owner,
                    instance,
                    registration: registration.into(),
                    requested_bytes: 0,
                };
                self.commit_request_command(term_index, command)?
            }
        };
        let Applied::Registered(peer) = applied else {
            unreachable!("a registration was applied as {applied:?}")
        };
        RequestedSession::from_incarnation(peer, registration, location)
    }

    fn attach(
        &mut self,
        term_index: usize,
        connection: ConnectionId,
        attachment: RequestedSession,
    ) -> Result<Reply, CallError> {
        let term = &mut self.cluster.terms[term_index];
        let state = term.stale_state.as_ref().unwrap_or(&self.cluster.state);
        term.leader.handle_attach(
            self.network.now,
            state,
            leader::SessionId(connection as u64),
            OWNER,
            attachment,
        )
    }

    fn flush_leader_outputs(&mut self, term_index: usize) {
        let process = self.cluster.terms[term_index].process;
        while let Some(output) = self.cluster.terms[term_index].leader.poll_output() {
            match output {
                Output::Notice(connection, notice) => {
                    self.network.send(
                        connection.0 as ConnectionId,
                        process,
                        Message::FromScheduler(FromScheduler::Notice(ATTACH_CALL_ID, notice)),
                    );
                }
                Output::Propose(command) => {
                    if self.commit_request_command(term_index, command).is_ok() {
                        self.increment(Counter::Abandonments);
                    }
                }
            }
        }
    }

    fn can_commit(&self, term_index: usize) -> bool {
        self.cluster.has_quorum && term_index + 1 == self.cluster.terms.len()
    }

    fn commit_request_command(
        &mut self,
        term_index: usize,
        command: RequestCommand,
    ) -> CommandResult {
        self.commit(
            term_index,
            Command::Request {
                time: self.network.now.as_secs(),
                command,
            },
        )
    }

    fn commit(&mut self, term_index: usize, command: Command) -> CommandResult {
        if !self.can_commit(term_index) {
            return Err(describe_missing_quorum());
        }
        if self.has_bug(InjectedBug::AcknowledgeBeforeCommit) {
            self.cluster.previous_state = Some(self.cluster.state.clone());
        }
        self.cluster.log_index += 1;
        self.cluster.state.apply(self.cluster.log_index, command)
    }
}

/// Returns the default settings, or ones that use cut-through even for the simulation's small
/// assignments and switch other mechanisms off at random.
fn generate_settings(rng: &mut SmallRng) -> Settings {
    if rng.random() {
        return Settings::default();
    }
    Settings {
        cut_through_blocks: 0.0,
        staging: rng.random_bool(0.8),
        first_copy_flow: rng.random_bool(0.8),
        sharing: rng.random_bool(0.8),
        ..Settings::default()
    }
}

fn describe_missing_quorum() -> CallError {
    CallError::Retry("no quorum".into())
}
