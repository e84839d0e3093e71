//! The messages between a task and its agent, after the [hello](cep_session::agent::AgentHello).
//!
//! | Service | From the task | From the agent |
//! |---|---|---|
//! | `Subscription` | One [`Subscribe`], then [`DemandChange`] | [`Status`] |
//! | `Blocks` | One byte for each slot that it releases | A [buffer](super::buffer), then [`BlockFrame`] with the hashes as the payload |
//! | `Reads` | [`ReadRequest`] | `Option<`[`ReadReply`]`>`, with the data as the payload. None is a heartbeat |
//!
//! Sets of leaves that span segments are [positions](cep_core::worker::Positions).

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cep_core::monitor::HolderEvidence;
use cep_core::worker::Stall;
use cep_layout::{NodeId, PeerId, RangeSet, RequestLayout, SegmentId, SegmentRecord, VersionId};
use cep_messages::share::{JobId, JobName};
use serde::{Deserialize, Serialize};

use crate::Holders;
use crate::pool::{FetchCounts, FetchRefusal};

/// Asks for each of the `needed` leaves once, in any order.
#[derive(Serialize, Deserialize)]
pub struct Subscribe {
    pub layout: Arc<RequestLayout>,
    pub holders: Holders,
    pub needed: RangeSet,
    pub stream: Option<StreamDemand>,
    pub job: JobName,
    pub download_limit: Option<u64>,
    /// For how long the task has been waiting for these bytes.
    pub waited: Duration,
}

/// The two windows of a stream.
#[derive(Clone, Serialize, Deserialize)]
pub struct StreamDemand {
    /// The packed offsets, from the consumer's on, that the task has memory for.
    pub admitted: Range<u64>,
    /// The size of the window that `admitted` comes from.
    pub task_window_bytes: u64,
    /// The size of the window within which the agent may pull.
    pub window_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub enum DemandChange {
    /// The task needs these positions again.
    Lost(RangeSet),
    /// Replaces [`StreamDemand::admitted`].
    Admitted(Range<u64>),
}

/// The answer to a [`Subscribe`], and then the heartbeat.
#[derive(Serialize, Deserialize)]
pub struct Status {
    /// Names the subscription on its connections for blocks.
    pub token: u128,
    /// What the agent knows about the holders of the leaves that it has yet to send.
    pub evidence: HolderEvidence,
    /// The unsupported positions that are not in its cache either.
    pub uncached: RangeSet,
    /// What the task is waiting for, if it receives nothing.
    pub stall: Stall,
    pub receiver: Option<PeerId>,
    /// The time since that receiver's last byte, for whichever task.
    pub idle_time: Option<Duration>,
}

/// Blocks whose data is consecutive in one slot of the shared buffer.
#[derive(Serialize, Deserialize)]
pub struct BlockFrame {
    pub slot: u8,
    pub blocks: Vec<BlockHeader>,
}

/// Verified leaves of one segment.
#[derive(Serialize, Deserialize)]
pub struct BlockHeader {
    pub segment: SegmentId,
    pub leaves: RangeSet,
    pub data_bytes: usize,
    /// The number of unrequested bytes among those, which follow the requested ones.
    pub edge_bytes: usize,
    /// The size of its [`cep_proof::BlockHashes`].
    pub hash_bytes: usize,
}

/// One block of a direct read.
#[derive(Serialize, Deserialize)]
pub struct ReadRequest {
    pub id: u64,
    pub version: VersionId,
    /// It decides whether the task may read, and finds only the blocks that were cached for its dataset.
    pub name: cep_layout::VersionName,
    /// See [`cep_layout::VersionInfo::get_catalog_id`].
    pub catalog_id: VersionId,
    pub segment: SegmentRecord,
    /// In order of preference.
    pub holders: Vec<(NodeId, SocketAddr)>,
    pub leaves: RangeSet,
    pub job: JobId,
}

#[derive(Serialize, Deserialize)]
pub struct ReadReply {
    pub id: u64,
    pub result: Result<(), FetchRefusal>,
    /// What the holders have sent for this read.
    pub counts: FetchCounts,
}
