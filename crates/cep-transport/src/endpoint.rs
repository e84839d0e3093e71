//! Opening and accepting mutually authenticated connections.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_messages::access::SignedGrant;
use cep_messages::liveness::PATH_TIMEOUT;
use cep_messages::removals::RemovalChecksums;
use cep_messages::revocation::Revocations;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ServerConfig};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::connect::connect_socket;
use crate::grants::Grants;
use crate::handshake_limit::HandshakeLimit;
use crate::locator::NodeLocator;
use crate::lookup::resolve_address;
use crate::path::{set_keep_alive, set_path_timeout};
use crate::read_ahead::ReadAhead;
use crate::service::{HANDSHAKE_TIMEOUT, Service};
use crate::validity::{PeerCredential, SharedRevocations};
use crate::{Config, Error, FrameReader, FrameWriter, Identity, Role, SharedStream, tls};

/// The interval of keep-alive probes while a scheduler owes its part of a handshake.
const HANDSHAKE_KEEP_ALIVE: Duration = Duration::from_secs(2);
/// That of a range server, which so closes the idle connections of hosts that are gone.
const SERVER_KEEP_ALIVE: Duration = Duration::from_secs(120);

/// The bytes that a server encrypts per system call, and holds at most while its socket is full.
const SERVER_WRITE_BYTES: usize = 256 << 10;

/// An authenticated connection. The socket closes when both halves are dropped.
pub struct Connection {
    /// The verified identity of the other end.
    pub identity: Identity,
    pub service: Service,
    pub local_address: SocketAddr,
    pub peer_address: SocketAddr,
    pub reader: FrameReader,
    pub writer: FrameWriter,
}

impl Connection {
    fn new(
        stream: TlsStream<ReadAhead>,
        revocations: &SharedRevocations,
        max_frame_bytes: usize,
    ) -> Result<Self, Error> {
        let (socket, session) = stream.get_ref();
        let socket = socket.socket();
        let mut credential = session
            .peer_certificates()
            .and_then(|chain| PeerCredential::new(chain.first()?, revocations))
            .ok_or(Error::WrongCluster)?;
        credential.check()?;
        let identity = credential.identity.clone();
        let service = Service::ALL
            .into_iter()
            .find(|service| session.alpn_protocol() == Some(&service.to_alpn()))
            .ok_or(Error::ProtocolVersion)?;
        let (local_address, peer_address) = (socket.local_addr()?, socket.peer_addr()?);
        let stream = SharedStream::new(stream, credential);
        Ok(Self {
            identity,
            service,
            local_address,
            peer_address,
            reader: FrameReader::new(stream.clone(), max_frame_bytes),
            writer: FrameWriter::new(stream, max_frame_bytes),
        })
    }
}

/// One process's TLS client and server. Cheap to clone.
#[derive(Clone)]
pub struct Endpoint {
    identity: Arc<Identity>,
    authority: Arc<[u8]>,
    client_config: Arc<ClientConfig>,
    server_config: Arc<ServerConfig>,
    /// Separate, so that a server's backlog does not delay its connections to the schedulers.
    outbound_handshakes: Arc<HandshakeLimit>,
    inbound_handshakes: Arc<HandshakeLimit>,
    revocations: SharedRevocations,
    grants: Grants,
    removals: watch::Sender<RemovalChecksums>,
    locator: NodeLocator,
}

impl Endpoint {
    /// Loads the credential of `config`. Fails if it has expired or is inconsistent.
    pub fn new(config: &Config) -> Result<Self, Error> {
        let revocations = SharedRevocations::default();
        let (client_config, server_config, signer) = tls::build_configs(config, &revocations)?;
        Ok(Self {
            identity: Arc::new(config.get_identity()?),
            authority: config.parse_authority()?.as_ref().into(),
            client_config: Arc::new(client_config),
            server_config: Arc::new(server_config),
            outbound_handshakes: Arc::new(HandshakeLimit::new()),
            inbound_handshakes: Arc::new(HandshakeLimit::new()),
            revocations,
            grants: Grants::new(signer),
            removals: watch::Sender::default(),
            locator: NodeLocator::default(),
        })
    }

    /// Returns the table of the nodes that have several addresses.
    pub fn locator(&self) -> &NodeLocator {
        &self.locator
    }

    /// Returns the identity of this end.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Returns the certificate of the cluster's authority, in DER.
    pub fn get_authority(&self) -> &[u8] {
        &self.authority
    }

    /// Refuses the credentials that `revocations` covers from now on, also on open connections.
    pub fn add_revocations(&self, revocations: &Revocations) {
        self.revocations
            .send_if_modified(|known| known.merge(revocations));
    }

    /// Records the checksums of the leader's catalog, or on a scheduler those of its own.
    pub fn set_removals(&self, checksums: RemovalChecksums) {
        (self.removals).send_if_modified(|known| std::mem::replace(known, checksums) != *known);
    }

    pub fn watch_removals(&self) -> watch::Receiver<RemovalChecksums> {
        self.removals.subscribe()
    }

    pub fn grants(&self) -> &Grants {
        &self.grants
    }

    /// Returns an endpoint that knows and learns the same grants as `other`, which has the same authority.
    pub fn with_grants_of(self, other: &Self) -> Self {
        let grants = other.grants.clone();
        Self { grants, ..self }
    }

    /// Returns whether a scheduler's valid credential has signed the grant.
    pub fn verify_grant(&self, signed: &SignedGrant) -> bool {
        let revocations = self.revocations.borrow().clone();
        (self.grants).verify_grant(signed, |it| !revocations.covers(&it.name, it.issued_at))
    }

    /// Adds those `grants` from any peer that are new and pass [`Self::verify_grant`].
    pub fn add_relayed_grants(&self, grants: &[SignedGrant]) {
        let table = self.grants.get_known().table.clone();
        let new = grants.iter().filter(|it| table.is_outdated_by(&it.grant));
        // A forged one ends the list, so that one message cannot cost thousands of verifications.
        let verified = Vec::from_iter(new.take_while(|it| self.verify_grant(it)).cloned());
        self.grants.add_trusted(verified);
    }

    /// Subscribes to the union of the revocations that were added.
    pub fn watch_revocations(&self) -> watch::Receiver<Revocations> {
        self.revocations.subscribe()
    }

    /// Connects to any address of `HOST:PORT`. It fails if the SYN is lost, and waits for a slow server.
    ///
    /// In TLS 1.3, the server's rejection of this end's certificate is an error of the first read.
    pub async fn connect(
        &self,
        address: impl ToString,
        service: Service,
        max_frame_bytes: usize,
    ) -> Result<Connection, Error> {
        let addresses = resolve_address(address.to_string()).await?;
        self.connect_resolved(addresses, service, max_frame_bytes)
            .await
    }

    /// Like [`Self::connect`], for the `addresses` of a name that is already resolved.
    pub async fn connect_resolved(
        &self,
        addresses: Vec<SocketAddr>,
        service: Service,
        max_frame_bytes: usize,
    ) -> Result<Connection, Error> {
        let socket = connect_socket(addresses).await?;
        self.start_tls(socket, service, max_frame_bytes).await
    }

    /// Like [`Self::connect`], on an open `socket`.
    pub async fn start_tls(
        &self,
        socket: TcpStream,
        service: Service,
        max_frame_bytes: usize,
    ) -> Result<Connection, Error> {
        service.check_client_role(self.identity.role)?;
        socket.set_nodelay(true)?;
        match service {
            Service::Data => set_path_timeout(&socket, None)?,
            Service::Raft | Service::Session | Service::PrioritySession => {
                set_keep_alive(&socket, Some(HANDSHAKE_KEEP_ALIVE))?
            }
        }
        // An IP address is not sent as SNI, and the verifier ignores it.
        let server_name = ServerName::from(socket.peer_addr()?.ip());
        let is_raft = service == Service::Raft;
        let handshake = TlsConnector::from(self.client_config.clone())
            .with_alpn(vec![service.to_alpn()])
            .connect(server_name, ReadAhead::new(socket));
        let stream =
            finish_handshake(Box::pin(handshake), &self.outbound_handshakes, is_raft).await?;
        set_keep_alive(stream.get_ref().0.socket(), None)?;
        let connection = Connection::new(stream, &self.revocations, max_frame_bytes)?;
        service.check_server_role(connection.identity.role)?;
        Ok(connection)
    }

    /// Performs the server handshake. Call it in the connection's task, not in the accept loop.
    pub async fn accept(
        &self,
        socket: TcpStream,
        max_frame_bytes: usize,
    ) -> Result<Connection, Error> {
        socket.set_nodelay(true)?;
        // Every other role accepts only data connections.
        match self.identity.role {
            Role::Scheduler => set_path_timeout(&socket, Some(PATH_TIMEOUT))?,
            _ => set_keep_alive(&socket, Some(SERVER_KEEP_ALIVE))?,
        }
        let accept = async {
            let is_raft = Service::Raft.is_offered_on(&socket).await?;
            let handshake = TlsAcceptor::from(self.server_config.clone())
                .accept_with(ReadAhead::new(socket), |session| {
                    session.set_buffer_limit(Some(SERVER_WRITE_BYTES))
                });
            finish_handshake(Box::pin(handshake), &self.inbound_handshakes, is_raft).await
        };
        let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, accept).await;
        let stream = stream.map_err(|_| Error::HandshakeTimeout)??;
        let connection = Connection::new(stream, &self.revocations, max_frame_bytes)?;
        connection
            .service
            .check_client_role(connection.identity.role)?;
        connection.service.check_server_role(self.identity.role)?;
        Ok(connection)
    }
}

/// Raft does not queue behind clients, and has timeouts of its own: the kernel's would also end
/// a snapshot that its receiver is too busy to read.
async fn finish_handshake<S: Into<TlsStream<ReadAhead>>>(
    handshake: impl Future<Output = io::Result<S>>,
    limit: &HandshakeLimit,
    is_raft: bool,
) -> io::Result<TlsStream<ReadAhead>> {
    if !is_raft {
        return Ok(limit.run_handshake(handshake).await?.into());
    }
    let stream: TlsStream<_> = handshake.await?.into();
    set_path_timeout(stream.get_ref().0.socket(), None)?;
    Ok(stream)
}

impl Service {
    fn check_client_role(self, role: Role) -> Result<(), Error> {
        self.check_role(role, self == Service::Raft)
    }

    fn check_server_role(self, role: Role) -> Result<(), Error> {
        self.check_role(role, self != Service::Data)
    }

    fn check_role(self, role: Role, requires_scheduler: bool) -> Result<(), Error> {
        if requires_scheduler && role != Role::Scheduler {
            let service = self;
            return Err(Error::WrongRole { role, service });
        }
        Ok(())
    }
}
