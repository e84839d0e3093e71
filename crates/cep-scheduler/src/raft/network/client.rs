//! The calling side of the Raft service.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cep_core::recovery::LogHistory;
use cep_messages::{admin::PeerReplicaStatus, epoch::Epoch};
use cep_transport::{
    Connection, Endpoint, SchedulerAddress, Service, is_loopback_text, resolve_address,
};
use futures_util::{FutureExt, future::select_ok};
use parking_lot::Mutex;

use super::delivery::DeliveryMonitor;
use super::error::RpcError;
use super::exchange::send_request;
use super::hedge::hedge_request;
use super::messages::{Hello, MAX_FRAME_BYTES, Request, Response, RpcRefusal};
use crate::raft::{epoch::EpochTracker, metadata::ClusterMetadata, storage::Storage};

/// The timeout of the TCP connect, the TLS handshake and [`Hello`] together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the last IP address of a host name is tried before the name is resolved again.
const LOOKUP_DELAY: Duration = Duration::from_millis(50);
const PING_INTERVAL: Duration = Duration::from_millis(500);
/// Heartbeats, replication, votes and probes each use a connection of their own.
const MAX_IDLE_CONNECTIONS: usize = 4;

/// A connection on which [`Hello`] has been accepted.
pub(in crate::raft) struct RpcConnection {
    connection: Connection,
    address: String,
    /// The last term of the history in the latest [`Hello`]. `None` if that must be repeated.
    history_term: Option<u64>,
    /// The epoch in the latest [`Hello`].
    epoch: Epoch,
}

impl RpcConnection {
    /// Connects to `address` and returns the connection and that replica's metadata.
    pub async fn open(
        endpoint: &Endpoint,
        address: &str,
        hello: Hello,
    ) -> Result<(Self, ClusterMetadata, LogHistory), RpcError> {
        // The resolver has timeouts of its own, and takes 5 s if its first server is down.
        let targets = resolve_address(address.to_owned())
            .await
            .map_err(cep_transport::Error::from)?;
        Self::open_resolved(endpoint, address, targets, hello).await
    }

    /// Like [`Self::open`], for an `address` that resolves to `targets`.
    async fn open_resolved(
        endpoint: &Endpoint,
        address: &str,
        targets: Vec<SocketAddr>,
        hello: Hello,
    ) -> Result<(Self, ClusterMetadata, LogHistory), RpcError> {
        apply_timeout(CONNECT_TIMEOUT, async {
            let mut connection = Self {
                connection: endpoint
                    .connect_resolved(targets, Service::Raft, MAX_FRAME_BYTES)
                    .await?,
                address: address.to_owned(),
                history_term: None,
                epoch: Epoch::default(),
            };
            let (metadata, history) = connection.send_hello(hello).await?;
            Ok((connection, metadata, history))
        })
        .await
    }

    async fn send_hello(
        &mut self,
        hello: Hello,
    ) -> Result<(ClusterMetadata, LogHistory), RpcError> {
        self.history_term = Some(hello.history.last().term);
        self.epoch = hello.epoch_record.epoch;
        match self.call(&Request::Hello(hello), CONNECT_TIMEOUT).await? {
            Response::Hello(metadata, history) => Ok((metadata, history)),
            _ => Err(RpcError::UnexpectedResponse),
        }
    }

    /// After any error but [`RpcError::Refused`], the connection must be dropped.
    pub async fn call(
        &mut self,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, RpcError> {
        let Connection { reader, writer, .. } = &mut self.connection;
        send_request(reader, writer, request, timeout).await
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
    storage: Arc<Storage>,
    epochs: Arc<EpochTracker>,
    sender: SchedulerAddress,
    /// The peer as the configuration names it.
    target: SchedulerAddress,
    idle_connections: Mutex<Vec<RpcConnection>>,
    /// The result of the last connection attempt, so that only changes are logged.
    last_error: Mutex<Option<String>>,
    is_stopped: AtomicBool,
    /// Each vote request holds it for reading until it is answered.
    pub(super) pending_votes: tokio::sync::RwLock<()>,
    pub(super) delivery: Mutex<DeliveryMonitor>,
    /// The address of the last connection if it has a host name, and what it resolved to.
    last_lookup: Mutex<Option<(String, SocketAddr)>>,
    /// The name in the peer's credential, once it has been connected.
    credential_name: Mutex<Option<String>>,
    /// Whether the latest ping was answered, and the HTTP address in the latest answer.
    ping_result: Mutex<(bool, Option<SocketAddr>)>,
}

impl PeerClient {
    pub fn new(
        endpoint: Endpoint,
        storage: Arc<Storage>,
        epochs: Arc<EpochTracker>,
        sender: SchedulerAddress,
        target: SchedulerAddress,
    ) -> Self {
        Self {
            endpoint,
            storage,
            epochs,
            sender,
            target,
            idle_connections: Mutex::default(),
            last_error: Mutex::default(),
            is_stopped: AtomicBool::new(false),
            pending_votes: tokio::sync::RwLock::default(),
            delivery: Mutex::default(),
            last_lookup: Mutex::default(),
            credential_name: Mutex::default(),
            ping_result: Mutex::default(),
        }
    }

    /// Returns the peer as the configuration names it.
    pub fn target(&self) -> &SchedulerAddress {
        &self.target
    }

    /// Returns the peer's current address, which differs from the configured one after a move.
    pub fn get_address(&self) -> String {
        let metadata = self.storage.get_known_metadata();
        metadata
            .resolve_address(&self.target.name, &self.target.address)
            .to_owned()
    }

    /// Returns whether nothing listened at the peer's address at the last connection attempt.
    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }

    /// Returns the name in the credential with which the peer was last connected.
    pub fn get_credential_name(&self) -> Option<String> {
        self.credential_name.lock().clone()
    }

    pub fn get_status(&self) -> PeerReplicaStatus {
        let address = self.get_address();
        let (is_reachable, http_address) = *self.ping_result.lock();
        PeerReplicaStatus {
            name: self.target.name.clone(),
            is_reachable,
            status_page: http_address
                .and_then(|http_address| format_page_url(&address, http_address)),
            address,
        }
    }

    /// Opens a connection outside the pool.
    pub async fn connect(&self) -> Result<RpcConnection, RpcError> {
        Ok(self.exchange_hello().await?.0)
    }

    /// Like [`Self::connect`], and also returns the peer's history.
    pub async fn exchange_hello(&self) -> Result<(RpcConnection, LogHistory), RpcError> {
        let result = self.open_connection(self.create_hello()).await;
        self.learn_epoch(&result);
        let is_refused = result.as_ref().is_err_and(RpcError::is_connection_refused);
        self.is_stopped.store(is_refused, Ordering::Relaxed);
        self.log_change(result.as_ref().err().map(RpcError::to_string));
        let (connection, metadata, history) = result?;
        *self.credential_name.lock() = Some(connection.connection.identity.name.clone());
        self.storage
            .learn_addresses(&self.get_machine(&connection), metadata, &history);
        Ok((connection, history))
    }

    /// Sends `request` to the configured address of a peer that has moved away from it.
    ///
    /// A replaced machine may answer there, so no response may count as a vote, as an acknowledgement
    /// or towards a recovery bound.
    pub async fn call_former_address(
        &self,
        request: &Request,
        timeout: Duration,
    ) -> Option<Result<Response, RpcError>> {
        let address = &self.target.address;
        if self.get_address() == *address {
            return None;
        }
        let opened = RpcConnection::open(&self.endpoint, address, self.create_hello()).await;
        self.learn_epoch(&opened);
        Some(opened.ok()?.0.call(request, timeout).await)
    }

    /// Handles the peer's epoch, if `result` is a refusal that has it.
    fn learn_epoch<T>(&self, result: &Result<T, RpcError>) {
        if let Err(RpcError::Refused(RpcRefusal::OtherEpoch(record))) = result {
            let _ = self.epochs.handle_record(&self.target.name, record, false);
        }
    }

    /// Returns the peer at the address of `connection`.
    fn get_machine(&self, connection: &RpcConnection) -> SchedulerAddress {
        SchedulerAddress {
            name: self.target.name.clone(),
            address: connection.address.clone(),
        }
    }

    fn create_hello(&self) -> Hello {
        Hello {
            sender: Some(self.sender.clone()),
            target_name: self.target.name.clone(),
            replica_names: self.storage.identity.owner().replica_names.clone(),
            epoch_record: self.storage.log.get_epoch_record(),
            // The history is read last, so that it has the entry of each move.
            metadata: self.storage.identity.get_metadata(),
            history: self.storage.get_history(),
        }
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

    /// Like [`Self::call`], and sends `request` on a new connection too if it has no response after `delay`.
    pub async fn call_hedged(
        &self,
        request: &Request,
        delay: Duration,
        timeout: Duration,
    ) -> Result<Response, RpcError> {
        let second = async {
            let connection = self.connect().await?;
            // The other connections may be stuck too.
            self.idle_connections.lock().clear();
            self.call_and_release(connection, request, timeout).await
        };
        hedge_request(self.call(request, timeout), delay, second).await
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

    /// Connects without waiting for a slow resolver, if the peer's IP address is unchanged.
    async fn open_connection(
        &self,
        hello: Hello,
    ) -> Result<(RpcConnection, ClusterMetadata, LogHistory), RpcError> {
        let (endpoint, address) = (&self.endpoint, self.get_address());
        let last_lookup = self.last_lookup.lock().clone();
        let open = RpcConnection::open(endpoint, &address, hello.clone());
        let opened = match last_lookup.filter(|(known, _)| *known == address) {
            None => open.await?,
            Some((_, target)) => {
                let reopen = RpcConnection::open_resolved(endpoint, &address, vec![target], hello);
                let open = tokio::time::sleep(LOOKUP_DELAY).then(|()| open);
                select_ok([reopen.boxed(), open.boxed()]).await?.0
            }
        };
        if address.parse::<SocketAddr>().is_err() {
            *self.last_lookup.lock() = Some((address.clone(), opened.0.connection.peer_address));
        }
        Ok(opened)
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
        let result = async {
            let repeats_hello = match request {
                // The peer accepts or refuses entries by the history in the latest `Hello`.
                Request::Append(_) => {
                    connection.history_term != Some(self.storage.log.get_position().last_log.term)
                }
                // A peer without a bound may forget the moves in a `Hello` that is not repeated.
                Request::Probe(_) => self.storage.identity.get_metadata().has_moves(),
                _ => false,
            };
            if repeats_hello || connection.epoch != self.epochs.get_epoch() {
                connection.send_hello(self.create_hello()).await?;
            }
            connection.call(request, timeout).await
        };
        let result = result.await;
        self.learn_epoch(&result);
        if let Ok(Response::Probe(_, metadata, history)) = &result {
            self.storage
                .learn_addresses(&self.get_machine(&connection), metadata.clone(), history);
        }
        if matches!(result, Err(RpcError::Refused(RpcRefusal::Recovering))) {
            // A leader sends no probes, so it repeats its moves with the next entries.
            connection.history_term = None;
        }
        let mut idle_connections = self.idle_connections.lock();
        // A peer may refuse this replica for a stale move or history, which the next `Hello` updates.
        let is_reusable = match &result {
            Err(RpcError::Refused(refusal)) => {
                !matches!(refusal, RpcRefusal::Invalid(_) | RpcRefusal::Diverged)
            }
            result => result.is_ok(),
        };
        if !is_reusable {
            idle_connections.clear();
        } else if idle_connections.len() < MAX_IDLE_CONNECTIONS {
            idle_connections.push(connection);
        }
        result
    }
}

/// Returns the URL of the status page that the replica at `address` serves on `http_address`, unless
/// only its own, remote host can reach it.
fn format_page_url(address: &str, http_address: SocketAddr) -> Option<String> {
    let (host, _) = address.rsplit_once(':')?;
    match http_address.ip() {
        ip if ip.is_unspecified() => Some(format!("http://{host}:{}/", http_address.port())),
        ip if ip.is_loopback() && !is_loopback_text(address) => None,
        _ => Some(format!("http://{http_address}/")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn status_page_on_the_loopback_of_another_host_has_no_url() {
        for (address, http_address, expected) in [
            ("head:7400", "127.0.0.1:80", None),
            ("10.0.0.1:7400", "[::1]:80", None),
            ("head:7400", "0.0.0.0:80", Some("http://head:80/")),
            (
                "127.0.0.2:7400",
                "127.0.0.1:80",
                Some("http://127.0.0.1:80/"),
            ),
        ] {
            let url = format_page_url(address, http_address.parse().unwrap());
            assert_eq!(url.as_deref(), expected);
        }
    }
}
