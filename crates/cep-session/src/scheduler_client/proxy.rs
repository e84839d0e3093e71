//! The link of a task to the leader through its agent, which saves it all handshakes and heartbeats.
//!
//! The agent forwards calls and sessions on its own link, and tells the task which leader that is.
//! It forwards no liveness query: a task that watches holders needs every replica, and leaves for that time.
//! The task's first message is the `Vec<SchedulerAddress>` that it knows.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_messages::epoch::Epoch;
use cep_messages::session::{FromScheduler, Leadership};
use cep_transport::{Error, FrameWriter, SchedulerAddress, Service};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWrite;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

use super::addresses::ReplicaAddresses;
use super::direct_links::DirectLinkUsers;
use super::leader_view::{LeaderLink, LeaderView};
use super::link::Link;
use crate::agent::{AGENT_SILENCE_TIMEOUT, Agent, AgentReader, AgentService, AgentWriter};

/// The limit of the consecutive connections on which no agent has sent anything.
const MAX_ATTEMPT_COUNT: usize = 3;
/// The longest interval at which a client that no longer needs its own links looks for an agent.
const RETURN_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Serialize, Deserialize)]
pub(super) enum FromProxy {
    /// The agent has another link, which ends the task's sessions, or it has none.
    Leader(Result<ProxiedLeader, String>),
    /// The agent is running, and has last heard from its leader this long ago.
    Heartbeat(Duration),
    /// The addresses of the replicas that the agent knows.
    Addresses(Vec<SchedulerAddress>),
    Forwarded(FromScheduler),
}

#[derive(Serialize, Deserialize)]
pub(super) struct ProxiedLeader {
    pub(super) epoch: Epoch,
    pub(super) term: u64,
    pub(super) local_ip: IpAddr,
}

async fn connect_proxy(
    agent: &Agent,
    addresses: &ReplicaAddresses,
) -> Option<(AgentReader, AgentWriter)> {
    let (reader, mut writer) = agent.connect(AgentService::Scheduler).await?;
    // The buffer of a new socket takes it. If the agent has ended, the caller reads that.
    let _ = writer.send(&addresses.list_known()).await;
    Some((reader, writer))
}

/// Returns once the client has no `users` of its own links, and an agent has an acceptable leader.
pub(super) async fn wait_for_agent(
    agent: &Agent,
    addresses: &ReplicaAddresses,
    users: &DirectLinkUsers,
) {
    let find_leader = || async {
        let (mut reader, _writer) = connect_proxy(agent, addresses).await?;
        loop {
            if let (FromProxy::Leader(Ok(leader)), _) = agent.read_message(&mut reader).await? {
                return Some(leader);
            }
        }
    };
    loop {
        users.wait_until_empty(true).await;
        sleep(RETURN_INTERVAL.mul_f64(rand::random_range(0.5..1.0))).await;
        if users.is_empty()
            && agent.is_running()
            && let Ok(Some(leader)) = timeout(AGENT_SILENCE_TIMEOUT, find_leader()).await
            && addresses.known_epoch().get().accepts(leader.epoch)
            && users.is_empty()
        {
            return;
        }
    }
}

/// Publishes the leaders of `agent` and of its successors in `view`, until the task must connect by itself.
pub(super) async fn follow_agent(
    agent: &Agent,
    addresses: &ReplicaAddresses,
    users: &DirectLinkUsers,
    view: &watch::Sender<LeaderView>,
) {
    let mut attempt_count = 0;
    while attempt_count < MAX_ATTEMPT_COUNT
        && let Some((mut reader, mut writer)) = connect_proxy(agent, addresses).await
    {
        attempt_count += 1;
        let (link, mut outgoing) = Link::new(Service::Session);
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
                    FromProxy::Addresses(known) => addresses.add_forwarded(&known),
                    FromProxy::Forwarded(message) => {
                        // An agent also sends these without a leader.
                        if !matches!(
                            message,
                            FromScheduler::Grants { .. } | FromScheduler::Removals(_)
                        ) {
                            link.record_reception(Instant::now());
                        }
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
            () = users.wait_until_empty(false) => true,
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
