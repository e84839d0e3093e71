//! What a reader gives to the pool, and what it gets back.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cep_core::source_choice::Source;
use cep_layout::{PeerId, RangeSet, VersionId};
use cep_messages::absence_filter::AbsenceFilter;
use cep_messages::pull::{Absences, BlockOutcome, BlockRequest, Pull};
use tokio::runtime::Handle;

/// The kind of connection that a request needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficClass {
    /// For readers that wait for each response, and so must not queue behind bulk data. Their pulls
    /// are merged, and have one window. One that would need a handshake takes an idle bulk connection.
    Direct,
    /// For readers that have a window of their own.
    Bulk,
    /// For the monitor, which uses any connection that is not stalled.
    Monitor,
}

/// Where the requests of a reader go.
#[derive(Clone)]
pub struct Route {
    pub source: Source,
    pub class: TrafficClass,
    /// The runtime that receives the responses.
    pub runtime: Handle,
}

pub enum Request {
    /// Its ID is the reader's. The pull has another one on the wire.
    Pull(Pull),
    ListAbsences(VersionId, AbsenceFilter),
}

/// What has become of the requests of a reader.
pub enum Event {
    /// The source's kernel has accepted the connection.
    Connected,
    /// The handshake has completed, or bytes have arrived on a connection that owes the reader a response.
    Activity,
    /// The source has deferred the pull with this ID.
    Deferred(u64),
    Response(Response),
    /// The source has refused an optional pull. Of those that it has refused together, one `is_first`.
    Busy {
        is_first: bool,
    },
    /// A pull is to go to this cache, or else to be sent again.
    Referred(Option<SocketAddr>),
    Absences(Absences),
    ProbeReply,
    /// The connection has ended. It `is_evicted` if the source has refused its pulls at its connection limit.
    Failed {
        is_evicted: bool,
    },
}

/// The answer to a pull. It has the requested shape, and is not verified.
pub struct Response {
    /// The ID and the peer of its pull.
    pub id: u64,
    pub peer: Option<PeerId>,
    pub blocks: Vec<ResponseBlock>,
    /// How long the pull waited in the source.
    pub source_wait: Duration,
    /// Of the pulls that were merged, this is set for one.
    pub is_first: bool,
}

impl Response {
    pub fn is_complete(&self) -> bool {
        (self.blocks.iter()).all(|block| block.outcome == BlockOutcome::Complete)
    }

    pub fn count_payload_bytes(&self) -> usize {
        self.blocks.iter().map(|block| block.payload.len()).sum()
    }
}

pub struct ResponseBlock {
    pub request: BlockRequest,
    pub outcome: BlockOutcome,
    pub payload: Bytes,
}

impl ResponseBlock {
    pub fn get_served_leaves(&self) -> &RangeSet {
        self.outcome.get_served(&self.request)
    }
}

/// The recipient of events. Once it is dropped, the pool cancels its requests.
pub trait Handler: Send + Sync {
    /// Runs in the task that has received the event, without a lock of the pool. It must not wait for
    /// a disk, a consumer or a rate limit: other readers share that task. A reader bounds the
    /// responses that it has yet to process by the pulls that it sends.
    fn handle_event(self: Arc<Self>, event: Event);
}
