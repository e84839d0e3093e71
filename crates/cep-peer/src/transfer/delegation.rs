//! Moves a transfer between the agent of its host and its own pulls.
//!
//! A task that has left returns to whichever agent runs. Before that, its own detector has had the
//! time to suspect its holders and has found no loss, which counts as an agent's last status.

use std::net::SocketAddr;
use std::time::Duration;

use cep_core::monitor::{QUERY_INTERVAL, SUSPICION_TIMEOUT};
use cep_core::worker::Worker;
use cep_messages::session::WorkerRegistration;
use cep_server::RangeServer;
use cep_session::address::{bind_worker_listener, find_advertised_ip};
use cep_session::agent::{AgentReader, AgentService, AgentWriter};
use cep_session::{DirectLinkGuard, ErrorKind, PeerOptions, SchedulerClient, Stopwatch};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::agent::Feed;
use crate::agent::protocol::ReadReply;

/// How long a task pulls by itself before its first return. That doubles with each return.
const MIN_UNDELEGATED_DURATION: Duration = SUSPICION_TIMEOUT.saturating_add(QUERY_INTERVAL);
/// The interval at which it then looks for an agent.
const AGENT_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The number and the interval of the checks for a moment at which it stores no response.
const MAX_IDLE_CHECK_COUNT: usize = 100;
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// A transfer that has started with an agent.
pub(super) struct Delegation {
    pub feed: Feed,
    client: SchedulerClient,
    pub registration: WorkerRegistration,
    peer: PeerOptions,
    /// It stays after a return, since other receivers may have pulls there.
    pub relay: Option<(RangeServer, SocketAddr)>,
    return_count: u32,
    /// Set while the request pulls by itself.
    direct_links: Option<DirectLinkGuard>,
}

/// The end of a task of a [`Delegation`].
pub(super) enum DelegationEvent {
    /// The request must attach with its new registration.
    Departed,
    AgentFound((AgentReader, AgentWriter)),
}

pub(super) type DelegationTasks = JoinSet<(Delegation, DelegationEvent)>;

impl Delegation {
    pub fn new(
        feed: Feed,
        client: SchedulerClient,
        registration: WorkerRegistration,
        peer: &PeerOptions,
    ) -> Self {
        Self {
            feed,
            client,
            registration,
            // The agent may have the configured port. A request that cannot listen goes on without relaying.
            peer: PeerOptions {
                requires_port: false,
                ..peer.clone()
            },
            relay: None,
            return_count: 0,
            direct_links: None,
        }
    }

    /// Runs the feed, and then prepares the request to pull and relay by itself.
    pub async fn follow_agents(
        mut self,
        connection: (AgentReader, AgentWriter),
    ) -> (Self, DelegationEvent) {
        self.feed.run(connection, self.return_count > 0).await;
        if self.feed.receiver.is_stopped() {
            return std::future::pending().await;
        }
        self.direct_links = Some(self.client.require_direct_links());
        if self.relay.is_none() && !self.peer.no_relay {
            self.relay = self.start_relay().await;
        }
        self.registration.is_delegated = false;
        self.registration.address = self.relay.as_ref().map(|(_, address)| *address);
        (self, DelegationEvent::Departed)
    }

    async fn start_relay(&self) -> Option<(RangeServer, SocketAddr)> {
        loop {
            let bound = find_advertised_ip(&self.client, &self.peer).await;
            match bound.and_then(|ip| bind_worker_listener(&self.peer, ip)) {
                Ok((listener, address)) => {
                    let endpoint = self.client.endpoint().clone();
                    let server = RangeServer::start(endpoint, listener, &self.peer);
                    server.add_relay(None, self.feed.receiver.clone());
                    return Some((server, address));
                }
                Err(error) if error.kind() == ErrorKind::Retry => {}
                Err(error) => {
                    tracing::info!("the request does not relay: {error}");
                    return None;
                }
            }
        }
    }

    /// Like [`Self::find_agent`], for a request that has just left its agent.
    pub async fn wait_for_return(self) -> (Self, DelegationEvent) {
        let duration = MIN_UNDELEGATED_DURATION * (1 << self.return_count.min(8));
        let mut stopwatch = Stopwatch::start_at(Duration::ZERO);
        (stopwatch.run_until(duration, std::future::pending::<()>())).await;
        self.find_agent().await
    }

    /// Waits until an agent accepts the credential, and the request could return to it.
    pub async fn find_agent(self) -> (Self, DelegationEvent) {
        loop {
            if self.feed.receiver.inspect(Worker::is_supported)
                && !self.feed.receiver.is_stopped()
                && self.probe_agent().await.is_some()
                && let Some(connection) = self.feed.agent.connect(AgentService::Subscription).await
            {
                for _ in 0..MAX_IDLE_CHECK_COUNT {
                    if self.feed.receiver.inspect(Worker::can_delegate) {
                        return (self, DelegationEvent::AgentFound(connection));
                    }
                    sleep(IDLE_CHECK_INTERVAL).await;
                }
            }
            sleep(AGENT_PROBE_INTERVAL).await;
        }
    }

    /// Returns a value if an agent sends a heartbeat, which follows its check of the credential.
    async fn probe_agent(&self) -> Option<()> {
        let agent = &self.feed.agent;
        let (mut reader, _writer) = agent.connect(AgentService::Reads).await?;
        let heartbeat = agent.read_message::<Option<ReadReply>>(&mut reader);
        heartbeat.await.map(drop)
    }

    /// Ends the request's own pulls, and returns whether it has. It must then attach again.
    pub fn resume(&mut self) -> bool {
        let mut is_resumed = false;
        (self.feed.receiver).update(|worker, now| is_resumed = worker.resume_delegation(now));
        if is_resumed {
            tracing::info!("the request returns to the agent of this host");
            (self.return_count, self.direct_links) = (self.return_count + 1, None);
            (self.registration.is_delegated, self.registration.address) = (true, None);
        }
        is_resumed
    }
}
