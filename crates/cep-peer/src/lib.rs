//! The client of cep: downloads, streams, reads and publications. Applications start with [`Client`].

mod agent;
mod client;
mod pool;
mod publish;
mod pull;
pub mod replication;
mod source;
mod transfer;

pub use cep_core::worker::{ReportState, StallReason, UnavailableExtent, UnavailableReason};
pub use cep_layout::{Location, NamedPattern, Pattern, VersionInfo, VersionName};
pub use cep_messages::catalog::{Parent, PathEntry, SealOptions, VersionSummary};
pub use cep_messages::publication::PartNumber;
pub use cep_messages::share::JobName;
pub use cep_session::agent::{AgentMode, set_agent_command};
pub use cep_session::{
    ClusterStatus, Error, ErrorKind, LEADER_TIMEOUT, PeerOptions, PeerSettings, ReplicaEntry,
    SchedulerClient, Session, SessionEnd, SessionEvent, WaitLimits, catalog, get_cluster_status,
    parse_rate,
};
pub use cep_store::holder::{Appends, PublicationSource};
pub use cep_transport::Config;
pub use client::{
    ByteSelection, ByteStream, Client, ClientError, IndexedResult, Read, ReadStatistics,
};
pub use publish::{PublishOptions, PublishSummary};
pub use source::fetch_absences;
pub use transfer::{
    AliasKey, Destination, GetRequest, Holders, LossReport, Query, ResolvedQuery, Stall,
    StreamOptions, StreamReader, Summary, Transfer, TransferEvent, UnavailableRange,
    UnavailableRanges,
};

/// The parts with which a node, an agent or `cep get` pulls. Not a stable API.
#[doc(hidden)]
pub mod internal {
    pub use crate::agent::{buffer as agent_buffer, protocol as agent_protocol};
    pub use crate::client::create_direct_fetch;
    pub use crate::pool::{FetchCounts, FetchRefusal, Pool, Replicas, Response, TrafficClass};
    pub use crate::pull::Receiver;
    pub use crate::source::select_read_ahead;
    pub use crate::transfer::{
        Attachment, AttachmentEvent, Holders, Stages, enable_write_monitor, wait_for_transfers,
    };
}
