//! The link of a task to the leader through its agent, which saves it all handshakes and heartbeats.
//!
//! The agent forwards calls and sessions on its own link, and tells the task which leader that is.
//! It forwards no liveness query: a task that watches holders needs every replica, and leaves.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_messages::epoch::Epoch;
use cep_messages::session::{CallError, FromScheduler, Leadership, ToScheduler};
use cep_transport::{Error, FrameWriter};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWrite;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at};

use super::SchedulerClient;
use super::addresses::ReplicaAddresses;
use super::discovery::{LeaderLink, LeaderView};
use super::link::{Channel, Link, Route, UNAWAITED_CALL_ID};
use crate::agent::{AGENT_HEARTBEAT_INTERVAL, Agent, AgentReader, AgentService, AgentWriter};

/// The limit of the calls of one task that an agent executes at a time.
const MAX_CALL_COUNT: usize = 1024;
/// The limit of the consecutive connections on which no agent has sent anything.
const MAX_ATTEMPT_COUNT: usize = 3;

#[derive(Serialize, Deserialize)]
pub(super) enum FromProxy {
    /// The agent has another link, which ends the task's sessions, or it has none.
    Leader(Result<ProxiedLeader, String>),
    /// The agent is running, and has last heard from its leader this long ago.
    Heartbeat(Duration),
    Forwarded(FromScheduler),
}

#[derive(Serialize, Deserialize)]
pub(super) struct ProxiedLeader {
    epoch: Epoch,
    term: u64,
    local_ip: IpAddr,
}

/// Publishes the leaders of `agent` and of its successors in `view`, until the task must connect by itself.
pub(super) async fn follow_agent(
    agent: &Agent,
    addresses: &ReplicaAddresses,
    view: &watch::Sender<LeaderView>,
) {
    let mut attempt_count = 0;
    while attempt_count < MAX_ATTEMPT_COUNT
        && let Some((mut reader, mut writer)) = agent.connect(AgentService::Scheduler).await
    {
        attempt_count += 1;
        let (link, mut outgoing) = Link::new();
        let known_epoch = addresses.known_epoch();
        let announced_epoch = watch::Sender::default();
        let read = async {
            while let Some((message, _)) = agent.read_message(&mut reader).await {
                match message {
                    FromProxy::Leader(Ok(leader)) => {
                        attempt_count = 0;
                        known_epoch.handle_leadership(&Leadership {
                            epoch: leader.epoch,
                            leader: Some(String::new()),
                            ..Leadership::default()
                        });
                        announced_epoch.send_replace(Some(leader.epoch));
                        link.record_reception(Instant::now());
                        let ProxiedLeader {
                            epoch,
                            term,
                            local_ip,
                        } = leader;
                        link.set_local_ip(local_ip);
                        let leader = Arc::new(LeaderLink::new(link.clone(), epoch, term));
                        view.send_modify(|view| view.leader = Some(leader));
                    }
                    FromProxy::Leader(Err(description)) => {
                        view.send_modify(|view| {
                            (view.leader, view.description) = (None, description)
                        });
                    }
                    FromProxy::Heartbeat(silence) => {
                        link.record_reception(
                            Instant::now()
                                .checked_sub(silence)
                                .unwrap_or(link.last_received()),
                        );
                    }
                    FromProxy::Forwarded(message) => {
                        link.record_reception(Instant::now());
                        link.route_message(addresses.endpoint(), message);
                    }
                }
            }
        };
        let must_leave = tokio::select! {
            () = read => false,
            _ = write_messages(&mut writer, &mut outgoing) => false,
            () = link.wait_for_overflow() => true,
            _ = known_epoch.wait_for_refusal(announced_epoch.subscribe()) => true,
            () = addresses.agent_departure.notified() => true,
        };
        link.close();
        view.send_modify(|view| view.leader = None);
        if must_leave {
            return;
        }
    }
}

/// Writes the messages of `queue` until it closes, with one system call for all that are ready.
async fn write_messages<T: Serialize>(
    writer: &mut FrameWriter<impl AsyncWrite + Unpin>,
    queue: &mut mpsc::Receiver<T>,
) -> Result<(), Error> {
    let mut messages = Vec::new();
    while queue.recv_many(&mut messages, 64).await > 0 {
        messages
            .drain(..)
            .try_for_each(|message| writer.queue(&message))?;
        writer.flush().await?;
    }
    Ok(())
}

impl SchedulerClient {
    /// Forwards the calls and sessions of one task, until it closes the connection. They end with it.
    pub async fn serve_task(
        &self,
        mut reader: AgentReader,
        mut writer: AgentWriter,
    ) -> Result<(), Error> {
        let (mut view, mut leader) = (self.view.clone(), None::<Arc<LeaderLink>>);
        let (sender, mut notices) = mpsc::unbounded_channel();
        let (mut channels, mut calls) = (FxHashMap::<_, Channel>::default(), JoinSet::new());
        let mut cancellable_calls = FxHashMap::default();
        let start = crate::get_next_tick();
        let mut heartbeats = interval_at(start, AGENT_HEARTBEAT_INTERVAL);
        heartbeats.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        view.mark_changed();
        loop {
            let message = tokio::select! {
                biased;
                Ok(()) = view.changed() => {
                    let view = view.borrow_and_update();
                    if leader.as_ref().zip(view.leader.as_ref()).is_some_and(|(old, new)| Arc::ptr_eq(old, new)) {
                        continue;
                    }
                    channels.clear();
                    leader.clone_from(&view.leader);
                    FromProxy::Leader(leader.as_deref().map(describe_leader).ok_or_else(|| view.description.clone()))
                }
                Some(message) = notices.recv() => FromProxy::Forwarded(message),
                Some(reply) = calls.join_next() => match reply {
                    Ok((id, result)) => {
                        cancellable_calls.remove(&id);
                        FromProxy::Forwarded(FromScheduler::Reply { id, result })
                    }
                    Err(_) => continue,
                },
                _ = heartbeats.tick() => FromProxy::Heartbeat(
                    leader.as_ref().map_or(Duration::MAX, |leader| leader.link.last_received().elapsed()),
                ),
                message = reader.read(), if calls.len() < MAX_CALL_COUNT => {
                    let link = leader.as_ref().map(|leader| leader.link.clone());
                    match (message?, link) {
                        (ToScheduler::Call { id: UNAWAITED_CALL_ID, call }, Some(link)) => {
                            link.send(ToScheduler::Call { id: UNAWAITED_CALL_ID, call });
                        }
                        (ToScheduler::Call { id, call }, Some(link)) if call.get_attached_subject().is_some() => {
                            let open = || link.open_channel(Route::Task(id, sender.clone()));
                            let id = channels.entry(id).or_insert_with(open).key;
                            link.send(ToScheduler::Call { id, call });
                        }
                        (ToScheduler::Call { id, call }, link) => {
                            let is_cancellable = call.is_cancellable();
                            let task = calls.spawn(async move {
                                match link {
                                    Some(link) => (id, link.call(call).await),
                                    None => (id, Err(CallError::Retry("the agent has no leader".into()))),
                                }
                            });
                            cancellable_calls.extend(is_cancellable.then_some((id, task)));
                        }
                        (ToScheduler::Report(key, report), _) => {
                            if let Some(Channel { link, key }) = channels.get(&key) {
                                link.send(ToScheduler::Report(*key, report));
                            }
                        }
                        (ToScheduler::Close(key), _) => {
                            channels.remove(&key);
                            cancellable_calls.remove(&key).inspect(|task| task.abort());
                        }
                        _ => {}
                    }
                    continue;
                }
            };
            writer.send(&message).await?;
        }
    }

    /// Returns once the replicas have accepted the credential, or with the error if they refuse it.
    pub async fn wait_for_acceptance(&self) -> Result<(), crate::Error> {
        self.wait_for_view(LeaderView::get_result).await.map(drop)
    }

    /// Returns once the replicas refuse the credential, as when it is revoked or has expired.
    pub async fn wait_for_rejection(&self) -> crate::Error {
        self.wait_for_view(|view| view.get_result()?.err()).await
    }
}

fn describe_leader(leader: &LeaderLink) -> ProxiedLeader {
    ProxiedLeader {
        epoch: leader.epoch,
        term: leader.term,
        local_ip: leader.link.local_ip(),
    }
}
