//! A peer's session: it registers once, and reattaches to every new leader.

use std::sync::Arc;
use std::time::Duration;

use cep_layout::PeerId;
use cep_messages::admin::{WorkerOrigin, truncate_message};
use cep_messages::cache::CacheCommand;
use cep_messages::dispatch::{StageCommand, WorkerCommand};
use cep_messages::session::{
    Call, CallError, CloseReason, InstanceId, Notice, Outcome, Registration, Reply, Report,
    SessionKey, Subject, ToScheduler,
};
use cep_messages::share::JobName;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::leader_view::LeaderLink;
use super::link::{Channel, Link, Route, SessionInput};
use super::{
    LEADER_TIMEOUT, MIN_RETRY_DELAY, SchedulerClient, check_call_size, describe_wrong_reply,
};
use crate::Error;

/// The delay before a superseded session registers again. It limits the log writes of two
/// processes that use copies of one state directory.
const SUPERSEDED_DELAY: Duration = Duration::from_secs(1);
/// Reruns of a complete output share its request, and only one of them is a relay at a time. Their
/// delay doubles up to this limit.
const MAX_SUPERSEDED_DELAY: Duration = Duration::from_secs(60);

/// What happens in a session.
#[derive(Debug)]
pub enum SessionEvent {
    /// A leader has acknowledged the registration and knows nothing else about this peer: send it
    /// the snapshot or the holdings. `peer` changes only if the registration had to be repeated.
    Attached {
        peer: PeerId,
    },
    /// Reports are dropped until the next [`SessionEvent::Attached`].
    Detached,
    Worker(WorkerCommand),
    Holder(StageCommand),
    Cache(CacheCommand),
    /// The last event.
    Ended(SessionEnd),
}

/// Why a session has ended for good.
#[derive(Debug)]
pub enum SessionEnd {
    Cancelled,
    VersionRemoved,
    /// The credential or the registration was refused.
    Rejected(Error),
}

/// What [`Session::finish`] and the session's task share.
#[derive(Clone, Default)]
struct Incarnation {
    peer: Option<PeerId>,
    outcome: Option<Outcome>,
    error: Option<String>,
}

/// The link to the leader of an attached session, and the session's key on it.
type Attached = Option<(Arc<Link>, SessionKey)>;

/// A session with whichever replica leads. Dropping it ends the session.
pub struct Session {
    client: SchedulerClient,
    subject: Subject,
    instance: InstanceId,
    incarnation: watch::Sender<Incarnation>,
    /// Each event comes with the link that is attached after it.
    events: mpsc::UnboundedReceiver<(SessionEvent, Attached)>,
    leader: Attached,
    refusal: watch::Receiver<Option<String>>,
    /// The end of the time that [`Self::take_leader_time`] has returned.
    leader_time_end: Instant,
    task: JoinHandle<()>,
}

impl Session {
    pub(super) fn open(client: SchedulerClient, registration: Registration) -> Self {
        let instance = InstanceId(rand::random());
        Self::start(client, registration, instance, Incarnation::default())
    }

    /// Attaches the same incarnation again, with another `registration` of its request.
    pub fn replace_registration(&mut self, registration: Registration) {
        let (client, incarnation) = (self.client.clone(), self.incarnation.borrow().clone());
        *self = Self::start(client, registration, self.instance, incarnation);
    }

    fn start(
        client: SchedulerClient,
        registration: Registration,
        instance: InstanceId,
        incarnation: Incarnation,
    ) -> Self {
        let (sender, events) = mpsc::unbounded_channel();
        let can_reattach = incarnation.peer.is_some();
        let incarnation = watch::Sender::new(incarnation);
        let subject = registration.get_subject();
        let task = SessionTask {
            client: client.clone(),
            subject,
            instance,
            registration,
            can_reattach,
            superseded_delay: SUPERSEDED_DELAY,
            incarnation: incarnation.clone(),
            events: sender,
            attached: None,
            refusal: watch::Sender::default(),
        };
        let refusal = task.refusal.subscribe();
        let task = tokio::spawn(task.run());
        Self {
            client,
            subject,
            instance,
            incarnation,
            events,
            leader: None,
            refusal,
            leader_time_end: Instant::now(),
            task,
        }
    }

    /// Returns the next event. Cancel-safe. Never returns after [`SessionEvent::Ended`].
    pub async fn next_event(&mut self) -> SessionEvent {
        let Some((event, leader)) = self.events.recv().await else {
            return std::future::pending().await;
        };
        self.leader = leader;
        event
    }

    /// Returns whether a replica is answering as the leader, whether or not it has attached this session.
    pub fn has_leader(&self) -> bool {
        self.client.has_leader()
    }

    /// Returns for how long leaders have been answering since the last call, whether or not they have
    /// attached this session. A silence counts once a message on the same link has ended it.
    pub fn take_leader_time(&mut self) -> Duration {
        let Some(leader) = &self.client.view.borrow().leader else {
            return Duration::ZERO;
        };
        let start = leader.found_at.max(self.leader_time_end);
        self.leader_time_end = leader.link.last_received().max(start);
        self.leader_time_end - start
    }

    /// Returns an error while the leader has refused the registration for [`LEADER_TIMEOUT`], as it
    /// does at one of its limits.
    pub fn get_refusal(&self) -> Option<Error> {
        let describe =
            |reason| Error::retry(format_args!("the leader refuses the request: {reason}"));
        self.refusal.borrow().clone().map(describe)
    }

    /// Sends `report` if the events returned so far leave the session attached.
    pub fn send(&self, report: Report) {
        if let Some((link, key)) = &self.leader {
            link.send(ToScheduler::Report(*key, report));
        }
    }

    /// Sets the cause that [`Self::finish`] sends with the outcome.
    pub fn set_error(&self, error: &Error) {
        let message = truncate_message(&error.to_string());
        self.incarnation
            .send_modify(|incarnation| incarnation.error = Some(message));
    }

    /// Commits the outcome of a worker's request. The session continues, for relaying.
    ///
    /// Does nothing unless a request has been acknowledged.
    pub fn finish(&self, outcome: Outcome) -> impl Future<Output = Result<(), Error>> + use<> {
        self.incarnation
            .send_modify(|incarnation| incarnation.outcome = Some(outcome));
        commit_outcome(
            self.client.clone(),
            self.subject,
            self.incarnation.borrow().clone(),
        )
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn commit_outcome(
    client: SchedulerClient,
    subject: Subject,
    incarnation: Incarnation,
) -> Result<(), Error> {
    if let (Subject::Request(request), Some(peer), Some(outcome)) =
        (subject, incarnation.peer, incarnation.outcome)
    {
        client
            .call(Call::Finish {
                request,
                peer,
                outcome,
                error: incarnation.error,
            })
            .await?;
    }
    Ok(())
}

/// Returns this host's name, and the job as `squeue` spells it.
fn get_origin(job: JobName) -> WorkerOrigin {
    let read_variable = |name| std::env::var(name).ok();
    let task = read_variable("SLURM_ARRAY_JOB_ID").zip(read_variable("SLURM_ARRAY_TASK_ID"));
    WorkerOrigin {
        job,
        host: rustix::system::uname()
            .nodename()
            .to_string_lossy()
            .into_owned(),
        job_id: task
            .map(|(job, task)| format!("{job}_{task}"))
            .or_else(|| read_variable("SLURM_JOB_ID")),
    }
}

struct SessionTask {
    client: SchedulerClient,
    subject: Subject,
    instance: InstanceId,
    registration: Registration,
    /// Whether the incarnation is believed to be in the log.
    can_reattach: bool,
    superseded_delay: Duration,
    incarnation: watch::Sender<Incarnation>,
    events: mpsc::UnboundedSender<(SessionEvent, Attached)>,
    attached: Attached,
    refusal: watch::Sender<Option<String>>,
}

impl SessionTask {
    async fn run(mut self) {
        let Err(end) = self.follow_leaders().await;
        self.attached = None;
        self.emit_event(SessionEvent::Ended(end));
    }

    async fn follow_leaders(&mut self) -> Result<std::convert::Infallible, SessionEnd> {
        check_call_size(&self.build_attach_call()).map_err(SessionEnd::Rejected)?;
        let client = self.client.clone();
        loop {
            // Once acknowledged, a peer with a valid credential outlasts a rejection: a transfer
            // can finish without a leader.
            let is_acknowledged = self.incarnation.borrow().peer.is_some();
            let leader = client
                .wait_for_view(|view| {
                    view.get_result().filter(|result| {
                        result.is_ok() || !is_acknowledged || view.is_rejection_final
                    })
                })
                .await
                .map_err(SessionEnd::Rejected)?;
            tokio::select! {
                biased;
                result = self.follow_leader(&leader) => result?,
                () = client.wait_for_replacement(&leader) => {}
            }
            self.refusal.send_replace(None);
            self.detach();
        }
    }

    /// Attaches to `leader`, and again whenever it closes the session.
    async fn follow_leader(&mut self, leader: &Arc<LeaderLink>) -> Result<(), SessionEnd> {
        let (sender, mut inputs) = mpsc::unbounded_channel();
        let channel = leader.link.open_channel(Route::Session(sender));
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut first_refused_at = None;
        self.request_attachment(&channel);
        while let Some(input) = inputs.recv().await {
            match (input, self.attached.is_some()) {
                (SessionInput::AttachReply(Ok(reply)), _) => {
                    first_refused_at = None;
                    self.refusal.send_replace(None);
                    self.handle_attach_reply(&channel, reply)?;
                }
                (SessionInput::AttachReply(Err(error)), false) => {
                    if let CallError::Retry(reason) = &error
                        && first_refused_at.get_or_insert_with(Instant::now).elapsed()
                            >= LEADER_TIMEOUT
                    {
                        self.refusal.send_replace(Some(reason.clone()));
                    }
                    match error {
                        CallError::NotFound(_) | CallError::IncarnationEnded(_)
                            if self.can_reattach =>
                        {
                            self.can_reattach = false
                        }
                        CallError::Retry(_) | CallError::IncarnationEnded(_) => {
                            self.client.back_off(leader, &mut retry_delay).await;
                        }
                        CallError::NotFound(_) => return Err(SessionEnd::VersionRemoved),
                        error => return Err(SessionEnd::Rejected(error.into())),
                    }
                    self.request_attachment(&channel);
                }
                (SessionInput::Notice(Notice::Worker(command)), true) => {
                    self.emit_event(SessionEvent::Worker(command));
                }
                (SessionInput::Notice(Notice::Holder(command)), true) => {
                    self.emit_event(SessionEvent::Holder(command));
                }
                (SessionInput::Notice(Notice::Cache(command)), true) => {
                    self.emit_event(SessionEvent::Cache(command));
                }
                (SessionInput::Notice(Notice::Closed(reason)), true) => {
                    self.handle_closure(reason).await?;
                    self.request_attachment(&channel);
                }
                // Left over from an earlier attachment.
                _ => {}
            }
        }
        unreachable!("the link keeps the sender for as long as `channel` exists")
    }

    fn build_attach_call(&self) -> Call {
        let (registration, location) = (self.registration.clone(), self.client.location.clone());
        let origin = match &registration {
            Registration::Worker(worker) => Some(get_origin(worker.job.clone())),
            _ => None,
        };
        match self.incarnation.borrow().peer {
            Some(peer) if self.can_reattach => Call::Reattach {
                peer,
                registration,
                location,
                origin,
            },
            _ => Call::Register {
                instance: self.instance,
                registration,
                location,
                origin,
            },
        }
    }

    fn request_attachment(&self, channel: &Channel) {
        channel.link.send(ToScheduler::Call {
            id: channel.key,
            call: self.build_attach_call(),
        });
    }

    fn handle_attach_reply(&mut self, channel: &Channel, reply: Reply) -> Result<(), SessionEnd> {
        let peer = match reply {
            Reply::Acknowledged { peer } => peer,
            Reply::Cancelled => return Err(SessionEnd::Cancelled),
            _ => return Err(SessionEnd::Rejected(describe_wrong_reply("registration"))),
        };
        self.can_reattach = matches!(self.subject, Subject::Request(_) | Subject::Node(_));
        self.attached = Some((channel.link.clone(), channel.key));
        let is_new = self
            .incarnation
            .send_if_modified(|incarnation| incarnation.peer.replace(peer) != Some(peer));
        let incarnation = self.incarnation.borrow().clone();
        if is_new && incarnation.outcome.is_some() {
            // The registration has reopened a finished request.
            tokio::spawn(commit_outcome(
                self.client.clone(),
                self.subject,
                incarnation,
            ));
        }
        self.emit_event(SessionEvent::Attached { peer });
        Ok(())
    }

    async fn handle_closure(&mut self, reason: CloseReason) -> Result<(), SessionEnd> {
        match reason {
            CloseReason::Cancelled => return Err(SessionEnd::Cancelled),
            CloseReason::VersionRemoved => return Err(SessionEnd::VersionRemoved),
            CloseReason::LeaseExpired => self.detach(),
            CloseReason::Superseded
                if self.incarnation.borrow().outcome == Some(Outcome::Complete) =>
            {
                self.detach();
                self.superseded_delay = (self.superseded_delay * 2).min(MAX_SUPERSEDED_DELAY);
                tokio::time::sleep(self.superseded_delay).await;
            }
            CloseReason::Superseded => {
                tracing::warn!(
                    "the session of {} was superseded; registering again. If this repeats, \
                     another process is running on a copy of its directory",
                    self.subject
                );
                self.detach();
                tokio::time::sleep(SUPERSEDED_DELAY).await;
            }
        }
        Ok(())
    }

    fn detach(&mut self) {
        if self.attached.take().is_some() {
            self.emit_event(SessionEvent::Detached);
        }
    }

    fn emit_event(&self, event: SessionEvent) {
        // The receiver outlives this task, which is aborted when the session is dropped.
        let _ = self.events.send((event, self.attached.clone()));
    }
}

impl SchedulerClient {
    /// Opens a session. All sessions of this client and its clones share their connections.
    pub fn open_session(&self, registration: Registration) -> Session {
        Session::open(self.clone(), registration)
    }
}
