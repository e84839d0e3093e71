//! The scheduler's thread: the real leader over a replicated state that commits at once.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cep_core::leader::{
    self, DownloadSlot, Inbox, Input, Leader, PeerKind, PlannerSettings, RequestedSession,
    SessionId, StepBudget,
};
use cep_core::state::ClusterState;
use cep_layout::{Location, PeerId, RequestId};
use cep_messages::admin::Bottleneck;
use cep_messages::dispatch::{WorkerCommand, WorkerReport};
use cep_messages::log::{Applied, Command, RequestCommand};
use cep_messages::session::{CallError, InstanceId, Notice, Registration, Reply, Report};
use cep_messages::share::DEFAULT_WEIGHT;
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::workload::OWNER;
use super::{Dataset, Log};

/// The time from the failure of a leader until the peers have found the next one.
pub const ELECTION_TIME: Duration = Duration::from_secs(1);
/// The virtual time of a step, so that the clock advances even if no CPU time is charged.
const MIN_STEP_TIME: Duration = Duration::from_micros(10);
const SNAPSHOT_CALL: &str = "handle_report (snapshot)";

type AttachRequest = Box<(Registration, Location)>;

/// A message of a session to the leader.
pub enum SessionInput {
    Register(AttachRequest),
    Report(Report),
    Close,
    /// The driver has found the session to be silent.
    LeaseExpiry,
}

/// A message of the leader to a session.
pub enum SessionOutput {
    Attached(PeerId),
    Notice(Notice),
}

/// The planner's policy, and how its CPU time is measured.
#[derive(Clone)]
pub struct SchedulerOptions {
    pub settings: PlannerSettings,
    /// Returns the CPU time of this thread.
    pub read_cpu_time: fn() -> Duration,
    /// That time delays the leader's commands with this factor. Only 0 makes a run deterministic.
    pub cpu_time_factor: f64,
}

impl Default for SchedulerOptions {
    fn default() -> Self {
        Self {
            settings: PlannerSettings::default(),
            read_cpu_time: Duration::default,
            cpu_time_factor: 0.0,
        }
    }
}

/// The work of the leaders of a run.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SchedulerUsage {
    pub report_count: u64,
    pub command_count: u64,
    pub assignment_count: u64,
    pub planner_cpu_s: f64,
    /// The longest call of the leader.
    pub max_stall_ms: f64,
    pub planner_calls: BTreeMap<&'static str, CallTimes>,
}

impl SchedulerUsage {
    pub(super) fn count_snapshots(&self) -> u64 {
        (self.planner_calls.get(SNAPSHOT_CALL)).map_or(0, |calls| calls.count)
    }
}

/// The CPU time of the calls of one method of the leader.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct CallTimes {
    pub count: u64,
    pub total_ms: f64,
    pub max_ms: f64,
}

/// Sessions are identified by an index of the caller's choice, one per incarnation.
pub struct Scheduler {
    options: SchedulerOptions,
    state: ClusterState,
    log_index: u64,
    term: u64,
    /// Absent during an election.
    leader: Option<Leader>,
    inbox: Inbox<AttachRequest>,
    download_slots: FxHashMap<usize, DownloadSlot>,
    /// The charged CPU time that the leader has not been told of.
    busy_time: Duration,
    /// The rest of the last batch's steps.
    budget: Option<StepBudget>,
    has_work: bool,
    /// The end of the leader's last call.
    busy_until: Duration,
    outputs: VecDeque<(Duration, usize, SessionOutput)>,
    pub usage: SchedulerUsage,
}

impl Scheduler {
    /// Returns a scheduler without a leader.
    pub fn new(dataset: &Dataset, options: SchedulerOptions) -> Self {
        Self::with_log(dataset.log.clone(), options)
    }

    /// Returns a scheduler without a leader that has the versions of `log`.
    pub fn with_log(log: Log, options: SchedulerOptions) -> Self {
        Self {
            options,
            state: log.state,
            log_index: log.last_index,
            term: 0,
            leader: None,
            inbox: Inbox::default(),
            download_slots: FxHashMap::default(),
            busy_time: Duration::ZERO,
            budget: None,
            has_work: false,
            busy_until: Duration::ZERO,
            outputs: VecDeque::new(),
            usage: SchedulerUsage::default(),
        }
    }

    /// Returns the term of the leader, or `None` during an election.
    pub fn get_term(&self) -> Option<u64> {
        self.leader.as_ref().map(|_| self.term)
    }

    /// Returns what limits `request` according to the leader, or `None` during an election.
    pub fn get_bottleneck(&self, now: Duration, request: RequestId) -> Option<Bottleneck> {
        Some(self.leader.as_ref()?.get_progress(now, request).bottleneck)
    }

    pub fn elect_leader(&mut self, now: Duration) {
        self.term += 1;
        let settings = self.options.settings.clone();
        self.leader = Some(Leader::with_settings(now, self.term, settings));
    }

    pub fn kill_leader(&mut self) {
        (self.leader, self.budget) = (None, None);
        self.inbox = Inbox::default();
        self.download_slots.clear();
    }

    /// Queues a message for the current leader.
    pub fn push_input(&mut self, now: Duration, session: usize, input: SessionInput) {
        if let SessionInput::Report(Report::Worker(WorkerReport::Download(download))) = &input
            && let Some(slot) = self.download_slots.get(&session)
        {
            return slot.record_download(now, download);
        }
        let input = match input {
            SessionInput::Register(request) => Input::Attach {
                kind: match &request.0 {
                    Registration::Holder(_) => PeerKind::Holder,
                    Registration::Worker(it) if it.is_delegated => PeerKind::DelegatedTask,
                    _ => PeerKind::Receiver,
                },
                request,
            },
            SessionInput::Report(report) => Input::Report(report),
            SessionInput::Close => Input::Close,
            SessionInput::LeaseExpiry => Input::LeaseExpiry,
        };
        self.inbox.push(SessionId(session as u64), input);
    }

    /// Returns whether the leader has unread messages or unfinished work.
    pub fn is_busy(&self) -> bool {
        self.has_work || self.budget.is_some() || !self.inbox.is_empty()
    }

    /// Returns the number of snapshots that all leaders have read, or `None` while one is unindexed.
    pub fn count_indexed_snapshots(&self) -> Option<u64> {
        let is_indexing = self.leader.as_ref().is_some_and(Leader::is_indexing);
        (!is_indexing).then(|| self.usage.count_snapshots())
    }

    /// Returns when to call [`Self::run_step`], or `None` during an election.
    pub fn poll_timeout(&self) -> Option<Duration> {
        let timeout = self.leader.as_ref()?.poll_timeout();
        Some(if self.is_busy() {
            self.busy_until
        } else {
            timeout.max(self.busy_until)
        })
    }

    /// Returns the next message, with the time at which it is sent and its session.
    pub fn poll_output(&mut self) -> Option<(Duration, usize, SessionOutput)> {
        self.outputs.pop_front()
    }

    /// Runs one step of the leader, after a batch of messages if the last one has no step left.
    pub fn run_step(&mut self, now: Duration) {
        let Some(mut leader) = self.leader.take() else {
            return;
        };
        self.busy_until = self.busy_until.max(now) + MIN_STEP_TIME;
        let mut batch = Vec::new();
        self.inbox.take_urgent(&mut batch);
        let budget = self.budget.take();
        if budget.is_none() {
            self.inbox.take_batch(&mut batch);
            self.measure_call("synchronize", |state, now| leader.synchronize(now, state));
        }
        let event_count = batch.len();
        for (session, input) in batch {
            self.handle_input(&mut leader, session, input);
        }
        let now = self.busy_until;
        let mut budget = budget.unwrap_or_else(|| StepBudget::new(now, event_count));
        leader.record_busy_time(std::mem::take(&mut self.busy_time));
        if budget.take_step(now, leader.has_orphans()) {
            self.has_work = self.measure_call("run_step", |_, now| leader.run_step(now));
            self.budget = self.has_work.then_some(budget);
            self.collect_outputs(&mut leader);
        }
        self.leader = Some(leader);
    }

    fn handle_input(
        &mut self,
        leader: &mut Leader,
        session: SessionId,
        input: Input<AttachRequest>,
    ) {
        match input {
            Input::Attach { request, .. } => self.attach(leader, session.0 as usize, *request),
            Input::Close => self.measure_call("handle_disconnect", |_, now| {
                leader.handle_disconnect(now, session);
            }),
            Input::LeaseExpiry => self.measure_call("handle_lease_expiry", |_, now| {
                leader.handle_lease_expiry(now, session);
            }),
            Input::Report(report) => {
                self.usage.report_count += u64::from(matches!(report, Report::Worker(_)));
                let name = match report {
                    Report::Worker(WorkerReport::Snapshot(_)) => SNAPSHOT_CALL,
                    _ => "handle_report",
                };
                self.measure_call(name, |_, now| leader.handle_report(now, session, report));
            }
        }
    }

    fn attach(
        &mut self,
        leader: &mut Leader,
        session: usize,
        (registration, location): (Registration, Location),
    ) {
        let session_id = SessionId(session as u64);
        let reply = self.commit_registration(session, registration, location);
        let reply = reply.and_then(|attachment| {
            self.measure_call("handle_attach", |state, now| {
                leader.handle_attach(now, state, session_id, OWNER, attachment)
            })
        });
        let slot = leader.open_download_slot(session_id);
        self.download_slots.extend(slot.map(|slot| (session, slot)));
        self.collect_outputs(leader);
        let output = match reply {
            Ok(Reply::Acknowledged { peer }) => SessionOutput::Attached(peer),
            // The holder of a stage has not attached yet.
            Err(CallError::Retry(_)) => return,
            reply => panic!("the leader has answered session {session} with {reply:?}"),
        };
        self.outputs.push_back((self.busy_until, session, output));
    }

    fn commit_registration(
        &mut self,
        session: usize,
        registration: Registration,
        location: Location,
    ) -> Result<RequestedSession, CallError> {
        let (owner, instance) = (OWNER.to_owned(), InstanceId(session as u64));
        let command = match &registration {
            Registration::Agent(agent) => {
                return Ok(RequestedSession::Agent(
                    agent.clone(),
                    location,
                    DEFAULT_WEIGHT,
                ));
            }
            Registration::Stage(stage) => return Ok(RequestedSession::Stage(stage.clone())),
            Registration::Holder(holder) => Command::RegisterNode {
                owner,
                instance,
                registration: holder.clone(),
            },
            Registration::Worker(worker) => Command::Request {
                time: self.busy_until.as_secs(),
                command: RequestCommand::Register {
                    owner,
                    instance,
                    registration: worker.into(),
                    requested_bytes: 0,
                },
            },
        };
        self.log_index += 1;
        match self.state.apply(self.log_index, command)? {
            Applied::Registered(peer) => {
                RequestedSession::from_incarnation(peer, registration, location)
            }
            applied => unreachable!("a registration was applied as {applied:?}"),
        }
    }

    fn collect_outputs(&mut self, leader: &mut Leader) {
        while let Some(output) = leader.poll_output() {
            let leader::Output::Notice(SessionId(session), notice) = output else {
                continue;
            };
            if let Notice::Worker(WorkerCommand::Assign { assignments, .. }) = &notice {
                self.usage.command_count += 1;
                self.usage.assignment_count += assignments.len() as u64;
            }
            let output = SessionOutput::Notice(notice);
            self.outputs
                .push_back((self.busy_until, session as usize, output));
        }
    }

    fn measure_call<T>(
        &mut self,
        name: &'static str,
        call: impl FnOnce(&ClusterState, Duration) -> T,
    ) -> T {
        let start = (self.options.read_cpu_time)();
        let result = call(&self.state, self.busy_until);
        let cpu_time = (self.options.read_cpu_time)().saturating_sub(start);
        let charged_time = cpu_time.mul_f64(self.options.cpu_time_factor);
        self.busy_until += charged_time;
        self.busy_time += charged_time;
        let milliseconds = cpu_time.as_secs_f64() * 1e3;
        let times = self.usage.planner_calls.entry(name).or_default();
        times.count += 1;
        times.total_ms += milliseconds;
        times.max_ms = times.max_ms.max(milliseconds);
        self.usage.planner_cpu_s += cpu_time.as_secs_f64();
        self.usage.max_stall_ms = self.usage.max_stall_ms.max(milliseconds);
        result
    }
}
