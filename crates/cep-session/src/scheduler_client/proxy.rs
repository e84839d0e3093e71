//! The link of a task to the leader through its agent, which saves it all handshakes and heartbeats.
//!
//! The agent forwards calls and sessions on its own link, and tells the task which leader that is.
//! It forwards no liveness query: a task that watches holders needs every replica, and leaves.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_messages::epoch::Epoch;
use cep_messages::session::{FromScheduler, Leadership};
use cep_transport::{Error, FrameWriter};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWrite;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::addresses::ReplicaAddresses;
use super::leader_view::{LeaderLink, LeaderView};
use super::link::Link;
use crate::agent::{Agent, AgentService};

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
    pub(super) epoch: Epoch,
    pub(super) term: u64,
    pub(super) local_ip: IpAddr,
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
