//! The scheduler's one port, shared by the Raft service and the session service.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    io,
    net::{Ipv6Addr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use cep_transport::tunnel::{read_tunnel_request, serve_tunnel};
use cep_transport::{
    Connection, Endpoint, Error, HANDSHAKE_TIMEOUT, Service, is_loopback_text,
    resolve_local_address,
};
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
};

use crate::raft::RaftAcceptor;
use crate::sessions::Sessions;

/// The frame limit of a connection until the layer that serves it sets its own.
const INITIAL_MAX_FRAME_BYTES: usize = 32 << 20;
/// The maximum number of inbound connections, unless the descriptor limit is lower.
const MAX_CONNECTIONS: u64 = 131_072;
/// Descriptors for files, outbound connections, the status page and overflow connections.
const RESERVED_DESCRIPTORS: u64 = 192;
/// Connections beyond the limit, which are served only if they belong to a replica or have priority.
const OVERFLOW_CONNECTIONS: usize = 64;
/// Those with priority, during their handshake and until they have a regular slot.
const PRIORITY_OVERFLOW_CONNECTIONS: usize = OVERFLOW_CONNECTIONS / 2;
/// How long an overflow connection may take to name its service, and for its handshake.
const OVERFLOW_TIMEOUT: Duration = Duration::from_millis(500);
/// The interval at which such a connection looks for one to close.
const SLOT_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// The pause after a failed `accept`.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Listens on `address`, which is `HOST:PORT`.
///
/// A host name other than `localhost` means every interface, and is not resolved: it may not
/// resolve yet, many systems resolve their own name to a loopback address, and other hosts may
/// resolve it to the other address family.
pub(crate) fn bind_address(address: &str) -> io::Result<TcpListener> {
    let port = address
        .rsplit_once(':')
        .and_then(|(_, port)| port.parse().ok());
    let address = match port {
        Some(port) if address.parse::<SocketAddr>().is_err() && !is_loopback_text(address) => {
            (Ipv6Addr::UNSPECIFIED, port).into()
        }
        _ => resolve_local_address(address).map_err(io::Error::other)?,
    };
    cep_transport::bind_listener(address)
}

/// Accepts connections, and passes those of the session service to `sessions`.
///
/// Clients cannot exhaust the descriptors that the log and the other replicas need: beyond the
/// limit, only replicas and [`Service::PrioritySession`] are served. The workers that have the slots may be
/// waiting for a node, and an agent stands for many of them.
pub(crate) async fn accept_connections(
    listener: TcpListener,
    endpoint: Endpoint,
    raft: RaftAcceptor,
    sessions: Sessions,
) -> Infallible {
    let connection_limit = get_connection_limit();
    let slots = Arc::new(Semaphore::new(connection_limit));
    let router = Arc::new(Router {
        slots: slots.clone(),
        priority_overflow_slots: Semaphore::new(PRIORITY_OVERFLOW_CONNECTIONS),
        evictable: Mutex::default(),
        endpoint,
        raft,
        sessions,
    });
    let overflow_slots = Arc::new(Semaphore::new(OVERFLOW_CONNECTIONS));
    let mut next_warning = Instant::now();
    loop {
        let (socket, peer_address) = accept_socket(&listener).await;
        let (slot, is_overflow) = tokio::select! {
            biased;
            Ok(slot) = slots.clone().acquire_owned() => (slot, false),
            Ok(slot) = overflow_slots.clone().acquire_owned() => (slot, true),
        };
        if is_overflow && Instant::now() >= next_warning {
            next_warning = Instant::now() + WARNING_INTERVAL;
            tracing::warn!(
                connection_limit,
                "refusing clients; raise the descriptor limit"
            );
        }
        let router = router.clone();
        tokio::spawn(async move {
            if let Err(error) = router.serve_socket(socket, slot, is_overflow).await {
                tracing::debug!(%peer_address, %error, "connection failed");
            }
        });
    }
}

fn get_connection_limit() -> usize {
    let available = cep_transport::get_descriptor_limit().saturating_sub(RESERVED_DESCRIPTORS);
    available.min(MAX_CONNECTIONS) as usize
}

async fn accept_socket(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

/// The connections without priority.
#[derive(Default)]
struct EvictableConnections {
    /// The slot of each, oldest first. Dropping the sender closes the connection.
    slots: BTreeMap<u64, (OwnedSemaphorePermit, oneshot::Sender<Infallible>)>,
    last_id: u64,
}

struct Router {
    slots: Arc<Semaphore>,
    priority_overflow_slots: Semaphore,
    evictable: Mutex<EvictableConnections>,
    endpoint: Endpoint,
    raft: RaftAcceptor,
    sessions: Sessions,
}

impl Router {
    async fn serve_socket(
        &self,
        mut socket: TcpStream,
        slot: OwnedSemaphorePermit,
        is_overflow: bool,
    ) -> Result<(), Error> {
        let peek_timeout = if is_overflow {
            OVERFLOW_TIMEOUT
        } else {
            HANDSHAKE_TIMEOUT
        };
        let request = tokio::time::timeout(peek_timeout, read_tunnel_request(&mut socket));
        if let Some(name) = request.await.map_err(io::Error::from)?? {
            // The connection to the leader needs a descriptor too.
            if let Some(address) = self
                .raft
                .find_leader_address(&name)
                .filter(|_| !is_overflow)
                && let Ok(_slot) = self.slots.try_acquire()
            {
                Box::pin(serve_tunnel(socket, &address)).await?;
            }
            return Ok(());
        }
        let is_raft = tokio::time::timeout(peek_timeout, Service::Raft.is_offered_on(&socket));
        if is_raft.await.map_err(io::Error::from)?? {
            return Box::pin(self.raft.serve_socket(socket)).await;
        }
        if is_overflow {
            return Box::pin(self.serve_overflow(socket, slot)).await;
        }
        let connection = Box::pin(self.endpoint.accept(socket, INITIAL_MAX_FRAME_BYTES)).await?;
        match connection.service {
            Service::Session => self.serve_until_evicted(connection, slot).await,
            Service::PrioritySession => self.sessions.clone().serve(connection).await,
            Service::Raft => Box::pin(self.raft.serve_connection(connection)).await?,
            // A scheduler has no payload to serve.
            Service::Data => {}
        }
        Ok(())
    }

    /// Serves `connection` until it closes, or a connection with priority takes its `slot`.
    async fn serve_until_evicted(&self, connection: Connection, slot: OwnedSemaphorePermit) {
        let (sender, eviction) = oneshot::channel();
        let id = {
            let EvictableConnections { slots, last_id } = &mut *self.evictable.lock();
            *last_id += 1;
            slots.insert(*last_id, (slot, sender));
            *last_id
        };
        tokio::select! {
            () = self.sessions.clone().serve(connection) => {}
            _ = eviction => {}
        }
        self.evictable.lock().slots.remove(&id);
    }

    /// Returns a free slot. While half of the overflow slots with priority are in use, that may be the slot
    /// of the newest connection without priority.
    async fn take_slot(&self) -> OwnedSemaphorePermit {
        let mut free_slot = std::pin::pin!(self.slots.clone().acquire_owned());
        loop {
            if self.priority_overflow_slots.available_permits() < PRIORITY_OVERFLOW_CONNECTIONS / 2
                && let Some((_, (slot, _))) = self.evictable.lock().slots.pop_last()
            {
                return slot;
            }
            if let Ok(Ok(slot)) = tokio::time::timeout(SLOT_RETRY_INTERVAL, &mut free_slot).await {
                return slot;
            }
        }
    }

    /// Serves `socket` if it has priority, and exchanges `overflow_slot` for a regular one.
    async fn serve_overflow(
        &self,
        socket: TcpStream,
        overflow_slot: OwnedSemaphorePermit,
    ) -> Result<(), Error> {
        // Its first bytes have arrived. A refused client thus costs no handshake.
        if !Service::PrioritySession.is_offered_on(&socket).await? {
            return Ok(());
        }
        let Ok(priority_slot) = self.priority_overflow_slots.try_acquire() else {
            return Ok(());
        };
        let accept = self.endpoint.accept(socket, INITIAL_MAX_FRAME_BYTES);
        let connection = tokio::time::timeout(OVERFLOW_TIMEOUT, accept)
            .await
            .map_err(io::Error::from)??;
        if connection.service == Service::PrioritySession {
            let exchange_slots = async {
                let _slot = self.take_slot().await;
                drop((overflow_slot, priority_slot));
                std::future::pending().await
            };
            tokio::select! {
                () = self.sessions.clone().serve(connection) => {}
                () = exchange_slots => {}
            }
        }
        Ok(())
    }
}
