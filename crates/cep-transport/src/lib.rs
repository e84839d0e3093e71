//! Framing, mutual TLS, roles, rate limits, and the threads that run connections.
//!
//! A [`Config`] names a cluster and holds one credential. An [`Endpoint`] built from it opens and
//! accepts authenticated [`Connection`]s, whose halves read and write frames.

mod config;
mod config_error;
mod connect;
mod credential_clock;
mod credential_files;
pub mod credentials;
mod endpoint;
mod entropy;
mod error;
pub mod executor;
mod frame;
mod grants;
mod handshake_limit;
mod heartbeat;
mod identity;
mod listener;
mod local_address;
mod locator;
mod lookup;
mod path;
mod ping;
mod rate_limiter;
mod read_ahead;
mod scheduler_address;
mod service;
mod stream;
mod threads;
mod tls;
pub mod tunnel;
mod validity;

pub use config::{Config, validate_name};
pub use config_error::{ConfigError, MAX_SCHEDULERS};
pub use connect::open_socket;
pub use credential_clock::CredentialClock;
pub use endpoint::{Connection, Endpoint};
pub use error::Error;
pub use frame::{FrameReader, FrameWriter, encode_frame, read_frame_blocking};
pub use grants::{GrantCoverage, Grants, KnownGrants};
pub use heartbeat::{Announcer, read_unless_idle, write_with_announcements, write_with_heartbeats};
pub use identity::{Identity, Role};
pub use listener::{bind_listener, get_descriptor_limit, raise_descriptor_limit};
pub use local_address::{
    AddressError, find_reachable_ip, is_ip_text, is_loopback_text, resolve_local_address,
    resolve_server_address, resolves_to,
};
pub use locator::{NodeLocator, ping_node};
pub use lookup::resolve_address;
pub use path::{
    PathState, count_undelivered_bytes, get_path_state, open_data_socket, set_path_timeout,
};
pub use ping::{answer_ping, exchange_ping, send_ping};
pub use rate_limiter::RateLimiter;
pub use scheduler_address::SchedulerAddress;
pub use service::{HANDSHAKE_TIMEOUT, Service};
pub use stream::SharedStream;
pub use threads::{build_parallel_runtime, is_panic_expected, run_on_thread};
pub use validity::get_unix_milliseconds;
