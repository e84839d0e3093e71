//! How a task finds the agent of its host. See `docs/agent.md`.
//!
//! An agent listens on an abstract Unix socket, which belongs to its network namespace, leaves no
//! file, and is free again as soon as the agent has ended. Any process can bind any name, so each
//! end checks the user of the other with the kernel.

mod account;
mod start;

use std::io;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cep_messages::PROTOCOL_VERSION;
use cep_transport::{Config, FrameReader, FrameWriter};
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use serde::{Deserialize, Serialize};
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};

pub use crate::options::AgentMode;
use crate::{PeerOptions, Stopwatch};
pub use start::set_agent_command;

/// The limit of a frame between a task and its agent. A subscription has the records of its request.
pub const MAX_AGENT_FRAME_BYTES: usize = 1 << 30;
/// An agent sends something on each of its connections at this interval, except on those for blocks.
pub const AGENT_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A task gives up an agent that has sent nothing for this long.
pub const AGENT_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a client then does without an agent.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(30);
/// The limit of the agents that one client starts within [`AVOIDANCE_DURATION`].
const MAX_START_COUNT: usize = 3;
/// The attempts to connect while another task is between its `bind` and its `listen`, and their interval.
const MAX_CONNECT_COUNT: usize = 200;
const CONNECT_INTERVAL: Duration = Duration::from_millis(5);

pub type AgentReader = FrameReader<OwnedReadHalf>;
pub type AgentWriter = FrameWriter<OwnedWriteHalf>;

/// What a connection to an agent is for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum AgentService {
    /// Calls and sessions, which the agent forwards to the leader.
    Scheduler,
    /// The demand of one transfer.
    Subscription,
    /// The blocks of the subscription with this token.
    Blocks(u128),
    /// Direct reads.
    Reads,
}

/// The first message of a task. The agent acts for it with its credential, and so with its rights.
#[derive(Serialize, Deserialize)]
pub struct AgentHello {
    pub service: AgentService,
    /// The encoded [`Config`].
    pub config: Vec<u8>,
}

/// The socket of the agent that one user runs for one cluster.
pub struct AgentAddress {
    user_id: u32,
    name: String,
}

impl AgentAddress {
    /// Returns the address of this user's agent.
    pub fn new(config: &Config) -> Self {
        Self::for_user(config, rustix::process::geteuid().as_raw())
    }

    fn for_user(config: &Config, user_id: u32) -> Self {
        let authority = config.parse_authority();
        let cluster = blake3::hash(authority.as_deref().unwrap_or_default()).to_hex();
        let name = format!("cep-agent/{PROTOCOL_VERSION}/{user_id}/{}", &cluster[..32]);
        Self { user_id, name }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Fails with [`io::ErrorKind::AddrInUse`] if an agent is running.
    pub fn bind(&self) -> io::Result<UnixListener> {
        let (socket, address) = self.create_socket()?;
        rustix::net::bind(&socket, &address)?;
        rustix::net::listen(&socket, i32::MAX)?;
        Ok(socket.into())
    }

    /// Connects without waiting, also to an agent that is paused.
    fn connect(&self) -> io::Result<UnixStream> {
        let (socket, address) = self.create_socket()?;
        rustix::net::connect(&socket, &address)?;
        match account::get_peer_user(&socket)? {
            user_id if user_id == self.user_id => Ok(socket.into()),
            user_id => Err(io::Error::other(format!(
                "its socket belongs to user {user_id}; expected user {}",
                self.user_id
            ))),
        }
    }

    fn create_socket(&self) -> io::Result<(std::os::fd::OwnedFd, SocketAddrUnix)> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket =
            rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
        Ok((
            socket,
            SocketAddrUnix::new_abstract_name(self.name.as_bytes())?,
        ))
    }

    /// Returns whether the task at the other end of `socket` has the agent's own user.
    pub fn is_own_user(&self, socket: impl std::os::fd::AsFd) -> bool {
        account::get_peer_user(socket).is_ok_and(|user_id| user_id == self.user_id)
    }
}

/// A client's way to whichever agent is running. Cheap to clone.
#[derive(Clone)]
pub struct Agent(Arc<AgentState>);

struct AgentState {
    config: Config,
    options: PeerOptions,
    /// In order of preference. The last is that of this user.
    addresses: Vec<AgentAddress>,
    avoided_until: Mutex<Option<Instant>>,
    start_times: Mutex<Vec<Instant>>,
}

impl Agent {
    /// Returns none if `options` turn the agent off.
    pub fn new(config: &Config, options: &PeerOptions) -> Option<Self> {
        (options.agent != AgentMode::Off).then(|| {
            let shared_user = config.agent_user.as_deref().and_then(account::find_user);
            let shared = shared_user.map(|user_id| AgentAddress::for_user(config, user_id));
            Self(Arc::new(AgentState {
                config: config.clone(),
                options: options.clone(),
                addresses: shared
                    .into_iter()
                    .chain([AgentAddress::new(config)])
                    .collect(),
                avoided_until: Mutex::default(),
                start_times: Mutex::default(),
            }))
        })
    }

    /// Returns whether an agent is listening. It starts none.
    pub(crate) fn is_running(&self) -> bool {
        (self.0.addresses.iter()).any(|address| address.connect().is_ok())
    }

    /// Opens a connection for `service`, unless there is no agent. It awaits no answer.
    pub async fn connect(&self, service: AgentService) -> Option<(AgentReader, AgentWriter)> {
        let socket = tokio::net::UnixStream::from_std(self.open_socket(service).await?).ok()?;
        Some(split_agent_socket(socket))
    }

    /// Like [`Self::connect`], and returns a socket that does not block.
    pub async fn open_socket(&self, service: AgentService) -> Option<UnixStream> {
        if (self.0.avoided_until.lock()).is_some_and(|time| Instant::now() < time) {
            return None;
        }
        let result = self.find_socket().await;
        let socket = result.map_err(|error| self.avoid_agent(error)).ok()??;
        let config = cep_messages::encode(&self.0.config);
        let frame = cep_transport::encode_frame(&AgentHello { service, config }, 0);
        // The buffer of a new socket takes it, unless the agent has just ended. The caller then reads the
        // end of the connection, and tries its successor.
        if io::Write::write_all(&mut &socket, &frame).is_err() {
            let _ = socket.shutdown(std::net::Shutdown::Both);
        }
        Some(socket)
    }

    async fn find_socket(&self) -> io::Result<Option<UnixStream>> {
        for _ in 0..MAX_CONNECT_COUNT {
            for address in &self.0.addresses {
                match address.connect() {
                    Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {}
                    result => return result.map(Some),
                }
            }
            if self.0.options.agent != AgentMode::Start {
                return Ok(None);
            }
            // Whichever task binds the socket starts the agent. The others queue on it meanwhile.
            match self.0.addresses[self.0.addresses.len() - 1].bind() {
                Ok(listener) => self.start_agent(listener)?,
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                    tokio::time::sleep(CONNECT_INTERVAL).await;
                }
                Err(error) => return Err(error),
            }
        }
        Err(Errno::ADDRINUSE.into())
    }

    fn start_agent(&self, listener: UnixListener) -> io::Result<()> {
        let mut times = self.0.start_times.lock();
        times.retain(|time| time.elapsed() < AVOIDANCE_DURATION);
        if times.len() >= MAX_START_COUNT {
            return Err(io::Error::other(format!(
                "it has ended after each of {MAX_START_COUNT} starts; run `cep agent` to see why"
            )));
        }
        times.push(Instant::now());
        start::start_agent(&self.0.config, &self.0.options, listener)
    }

    /// Makes this client do without an agent for a while, because of `cause`.
    pub fn avoid_agent(&self, cause: impl std::fmt::Display) {
        let now = Instant::now();
        let previous = (self.0.avoided_until.lock()).replace(now + AVOIDANCE_DURATION);
        if previous.is_none_or(|time| time < now) {
            tracing::warn!("continuing without the agent of this host: {cause}");
        }
    }

    /// Returns the next message and its payload, or none once the agent has ended or is silent.
    pub async fn read_message<T: serde::de::DeserializeOwned>(
        &self,
        reader: &mut AgentReader,
    ) -> Option<(T, bytes::Bytes)> {
        let mut silence = Stopwatch::start_at(Duration::ZERO);
        let result = (silence.run_until(AGENT_SILENCE_TIMEOUT, reader.read_with_payload())).await;
        if result.is_none() {
            self.avoid_agent(format_args!(
                "it has been silent for {AGENT_SILENCE_TIMEOUT:?}"
            ));
        }
        result?.ok()
    }
}

/// Returns the halves of a connection between a task and an agent.
pub fn split_agent_socket(socket: tokio::net::UnixStream) -> (AgentReader, AgentWriter) {
    let (reader, writer) = socket.into_split();
    (
        FrameReader::new(reader, MAX_AGENT_FRAME_BYTES),
        FrameWriter::new(writer, MAX_AGENT_FRAME_BYTES),
    )
}
