//! The calling side of the Raft service.

use std::sync::atomic::{AtomicBool, Ordering};
use std::{convert::Infallible, io, net::SocketAddr, sync::Arc, time::Duration};

use cep_messages::admin::PeerReplicaStatus;
use cep_transport::{Connection, Endpoint, SchedulerAddress, Service};
use parking_lot::Mutex;

use super::messages::{Hello, MAX_FRAME_BYTES, Refusal, Request, Response};
use crate::raft::{metadata::ClusterMetadata, storage::IdentityFile};

/// The timeout of the TCP connect, the TLS handshake and [`Hello`] together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const PING_INTERVAL: Duration = Duration::from_millis(500);
/// Heartbeats, replication, votes and probes each use a connection of their own.
const MAX_IDLE_CONNECTIONS: usize = 4;

/// A request to a replica failed.
#[derive(Debug, thiserror::Error)]
pub enum RpcError {
    #[error(transparent)]
    Transport(#[from] cep_transport::Error),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("no response within {0:?}")]
    Timeout(Duration),
    #[error("the response does not match the request")]
    UnexpectedResponse,
}

impl RpcError {
    /// Returns whether the request or the credential is wrong, so that a retry cannot succeed.
    pub fn is_permanent(&self) -> bool {
        match self {
            Self::Transport(error) => error.is_permanent(),
            Self::Refused(refusal) => matches!(refusal, Refusal::Invalid(_)),
            Self::Timeout(_) | Self::UnexpectedResponse => false,
        }
    }

    fn is_connection_refused(&self) -> bool {
        matches!(self, Self::Transport(cep_transport::Error::Io(error))
            if error.kind() == io::ErrorKind::ConnectionRefused)
    }
}

/// A connection on which [`Hello`] has been accepted.
pub(in crate::raft) struct RpcConnection {
    connection: Connection,
    address: String,
}

impl RpcConnection {
    /// Connects to `address` and returns the connection and that replica's metadata.
    pub async fn open(
        endpoint: &Endpoint,
        address: &str,
        hello: Hello,
    ) -> Result<(Self, ClusterMetadata), RpcError> {
        apply_timeout(CONNECT_TIMEOUT, async {
            let mut connection = Self {
                connection: endpoint
                    .connect(address, Service::Raft, MAX_FRAME_BYTES)
                    .await?,
                address: address.to_owned(),
            };
            match connection
                .call(&Request::Hello(hello), CONNECT_TIMEOUT)
                .await?
            {
                Response::Hello(metadata) => Ok((connection, metadata)),
                _ => Err(RpcError::UnexpectedResponse),
            }
        })
        .await
    }

    /// After any error but [`RpcError::Refused`], the connection must be dropped.
    pub async fn call(
        &mut self,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, RpcError> {
        apply_timeout(timeout, async {
            self.connection.writer.send(request).await?;
            let result: Result<Response, Refusal> = self.connection.reader.read().await?;
            Ok(result?)
        })
        .await
    }
}

async fn apply_timeout<T>(
    timeout: Duration,
    future: impl Future<Output = Result<T, RpcError>>,
) -> Result<T, RpcError> {
    let result = tokio::time::timeout(timeout, future).await;
    result.unwrap_or(Err(RpcError::Timeout(timeout)))
}

/// A pool of connections from this replica to one other.
///
/// An idle connection stays open, so an election needs no handshake from a replica to which the
/// former leader's clients are all connecting.
pub(in crate::raft) struct PeerClient {
    endpoint: Endpoint,
    identity: Arc<IdentityFile>,
    sender: SchedulerAddress,
    /// The peer as the configuration names it.
    target: SchedulerAddress,
    idle_connections: Mutex<Vec<RpcConnection>>,
    /// The result of the last connection attempt, so that only changes are logged.
    last_error: Mutex<Option<String>>,
    is_stopped: AtomicBool,
    /// The name in the peer's credential, once it has been connected.
    credential_name: Mutex<Option<String>>,
    /// Whether the latest ping was answered, and the HTTP address in the latest answer.
    ping_result: Mutex<(bool, Option<SocketAddr>)>,
}

impl PeerClient {
    pub fn new(
        endpoint: Endpoint,
        identity: Arc<IdentityFile>,
        sender: SchedulerAddress,
        target: SchedulerAddress,
    ) -> Self {
        Self {
            endpoint,
            identity,
            sender,
            target,
            idle_connections: Mutex::default(),
            last_error: Mutex::default(),
            is_stopped: AtomicBool::new(false),
            credential_name: Mutex::default(),
            ping_result: Mutex::default(),
        }
    }

    /// Returns the peer's current address, which differs from the configured one after a move.
    pub fn get_address(&self) -> String {
        let metadata = self.identity.get_metadata();
        metadata
            .resolve_address(&self.target.name, &self.target.address)
            .to_owned()
    }

    /// Returns whether nothing listened at the peer's address at the last connection attempt.
    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }

    /// Returns whether the peer was last connected with a credential of `name`.
    pub fn has_credential_name(&self, name: &str) -> bool {
        self.credential_name.lock().as_deref() == Some(name)
    }

    pub fn get_status(&self) -> PeerReplicaStatus {
        let address = self.get_address();
        let (is_reachable, http_address) = *self.ping_result.lock();
        let format_url = |http_address: SocketAddr| match address.rsplit_once(':') {
            Some((host, _)) if http_address.ip().is_unspecified() => {
                format!("http://{host}:{}/", http_address.port())
            }
            _ => format!("http://{http_address}/"),
        };
        PeerReplicaStatus {
            name: self.target.name.clone(),
            is_reachable,
            status_page: http_address.map(format_url),
            address,
        }
    }

    /// Opens a connection outside the pool.
    pub async fn connect(&self) -> Result<RpcConnection, RpcError> {
        let hello = Hello {
            sender: Some(self.sender.clone()),
            target_name: self.target.name.clone(),
            replica_names: self.identity.owner().replica_names.clone(),
            metadata: self.identity.get_metadata(),
        };
        let result = RpcConnection::open(&self.endpoint, &self.get_address(), hello).await;
        let is_refused = result.as_ref().is_err_and(RpcError::is_connection_refused);
        self.is_stopped.store(is_refused, Ordering::Relaxed);
        self.log_change(result.as_ref().err().map(RpcError::to_string));
        let (connection, metadata) = result?;
        *self.credential_name.lock() = Some(connection.connection.identity.name.clone());
        self.identity.learn_addresses(metadata).await;
        Ok(connection)
    }

    /// Sends `request`, which must be idempotent, on an idle connection or else on a new one.
    pub async fn call(&self, request: &Request, timeout: Duration) -> Result<Response, RpcError> {
        let address = self.get_address();
        let idle_connection = self.idle_connections.lock().pop();
        if let Some(connection) = idle_connection.filter(|idle| idle.address == address) {
            match self.call_and_release(connection, request, timeout).await {
                // The peer may have restarted since the connection was last used.
                Err(RpcError::Transport(_)) => {}
                result => return result,
            }
        }
        self.call_and_release(self.connect().await?, request, timeout)
            .await
    }

    /// Keeps one connection open, also across restarts of the peer.
    pub async fn keep_connected(&self) -> Infallible {
        loop {
            tokio::time::sleep(PING_INTERVAL).await;
            // `connect` logs a lasting failure.
            match self.call(&Request::Ping, CONNECT_TIMEOUT).await {
                Ok(Response::Ping { http_address }) => {
                    *self.ping_result.lock() = (true, http_address)
                }
                _ => self.ping_result.lock().0 = false,
            }
        }
    }

    fn log_change(&self, error: Option<String>) {
        let mut last_error = self.last_error.lock();
        if *last_error != error {
            let replica = &self.target.name;
            match &error {
                Some(error) => {
                    tracing::warn!(replica, error, "cannot connect to a replica; retrying");
                }
                None => tracing::info!(replica, "connected to a replica"),
            }
            *last_error = error;
        }
    }

    async fn call_and_release(
        &self,
        mut connection: RpcConnection,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, RpcError> {
        let result = connection.call(request, timeout).await;
        let mut idle_connections = self.idle_connections.lock();
        if !matches!(result, Ok(_) | Err(RpcError::Refused(_))) {
            idle_connections.clear();
        } else if idle_connections.len() < MAX_IDLE_CONNECTIONS {
            idle_connections.push(connection);
        }
        result
    }
}
