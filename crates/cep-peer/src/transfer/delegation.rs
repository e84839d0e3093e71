//! Makes a transfer pull through the agent of its host, and by itself once that has ended.

use cep_messages::session::WorkerRegistration;
use cep_server::RangeServer;
use cep_session::address::{bind_worker_listener, find_advertised_ip};
use cep_session::agent::{AgentReader, AgentWriter};
use cep_session::{ErrorKind, PeerOptions, SchedulerClient};

use crate::agent::Feed;

/// What a request attaches with once it pulls by itself.
pub(super) type Independence = (WorkerRegistration, Option<RangeServer>);

/// Runs `feed`, and then prepares the request of `registration` to pull and relay by itself.
pub(super) async fn run_delegation(
    feed: Feed,
    connection: (AgentReader, AgentWriter),
    client: SchedulerClient,
    mut registration: WorkerRegistration,
    peer: PeerOptions,
) -> Independence {
    let receiver = feed.receiver.clone();
    feed.run(connection).await;
    if receiver.is_stopped() {
        return std::future::pending().await;
    }
    client.leave_agent();
    registration.is_delegated = false;
    // The agent may have the configured port. A request that cannot listen goes on without relaying.
    let peer = PeerOptions {
        requires_port: false,
        ..peer
    };
    if peer.no_relay {
        return (registration, None);
    }
    loop {
        let bound = find_advertised_ip(&client, &peer).await;
        match bound.and_then(|ip| bind_worker_listener(&peer, ip)) {
            Ok((listener, address)) => {
                let server = RangeServer::start(client.endpoint().clone(), listener, &peer);
                server.add_relay(None, receiver);
                registration.address = Some(address);
                return (registration, Some(server));
            }
            Err(error) if error.kind() == ErrorKind::Retry => {}
            Err(error) => {
                tracing::info!("the request does not relay: {error}");
                return (registration, None);
            }
        }
    }
}
