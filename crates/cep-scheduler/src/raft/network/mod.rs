//! The Raft service: requests between replicas, and from an operator to a replica.

mod adapter;
mod client;
mod delivery;
mod error;
mod exchange;
mod hedge;
mod messages;
mod server;

pub use self::error::RpcError;
pub use self::messages::RpcRefusal;
pub(super) use self::{
    adapter::NetworkFactory,
    client::{PeerClient, RpcConnection},
    messages::{Hello, MAX_COMMAND_BYTES, MAX_FRAME_BYTES, Request, Response},
    server::serve_connection,
};
