//! Holder and worker drivers, and the Rust client API. Applications start with [`Client`].

mod cache;
pub mod catalog;
mod client;
mod error;
pub mod node;
mod options;
mod publish;
mod pull;
pub mod replication;
mod scheduler_client;
mod server;
mod source;
mod stage;
mod stall;
mod stopwatch;
mod transfer;

pub use cep_core::worker::{ReportState, StallReason, UnavailableExtent, UnavailableReason};
pub use cep_layout::{Location, NamedPattern, Pattern, VersionInfo, VersionName};
pub use cep_messages::catalog::{PathEntry, SealOptions, VersionSummary};
pub use cep_messages::publication::PartNumber;
pub use cep_store::holder::PublicationSource;
pub use cep_transport::Config;
pub use client::{
    ByteSelection, ByteStream, Client, ClientError, IndexedResult, Read, ReadStatistics,
};
pub use error::{Error, ErrorKind};
pub use options::{PeerOptions, PeerSettings, parse_rate};
pub use publish::{PublishOptions, PublishSummary};
pub use scheduler_client::{
    ClusterStatus, LEADER_TIMEOUT, ReplicaEntry, SchedulerClient, Session, SessionEnd,
    SessionEvent, get_cluster_status,
};
pub use source::fetch_absences;
pub use transfer::{
    Destination, GetRequest, Holders, Query, ResolvedQuery, Stall, StreamOptions, StreamReader,
    Summary, Transfer, TransferEvent, UnavailableRange, UnavailableRanges, WaitLimits,
};
