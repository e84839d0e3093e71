//! Holder and worker drivers, and the Rust client API.

pub mod catalog;
mod error;
pub mod node;
mod options;
mod publish;
mod scheduler_client;

pub use error::{Error, ErrorKind};
pub use options::PeerOptions;
pub use publish::{PublishOptions, PublishSummary, publish};
pub use scheduler_client::{
    ClusterStatus, LEADER_TIMEOUT, ReplicaEntry, SchedulerClient, Session, SessionEnd,
    SessionEvent, get_cluster_status,
};
mod pull;
mod server;
mod stage;
mod transfer;

pub use transfer::{
    Destination, GetRequest, Query, ResolvedQuery, Summary, Transfer, TransferEvent,
    UnavailableRange,
};
