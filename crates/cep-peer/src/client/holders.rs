//! A client's pool of connections to holders, and what it remembers of their refusals.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cep_layout::VersionId;
use cep_messages::cache::CHUNK_LEAF_COUNT;
use cep_messages::pull::{BlockRequest, ToSource};
use cep_transport::Endpoint;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::connection::{BlockReply, HolderConnection, PullKind, Refusal};
use super::direct::MAX_FAILURE_DURATION;
use super::losses::LOSS_LIFETIME;
use super::statistics::SharedStatistics;
use crate::source::{connect_source, request_check};

/// The limit of the pooled connections.
pub(super) const MAX_CONNECTION_COUNT: usize = 128;
/// How long a holder is not asked again after it has refused a pull.
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(500);
/// How long other replicas are preferred to a holder that has refused a pull.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(30);
/// The limit of the time spent on reporting one corrupt block.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// What a node has sent for one block.
pub(super) enum Answer {
    Payload(Bytes),
    /// The address of the block's cache, if it has one.
    Referral(Option<SocketAddr>),
}

#[derive(Default)]
struct Holder {
    connection: Option<HolderConnection>,
    last_refusal: Option<(Instant, Refusal)>,
    /// Whether its last block has got no reply.
    is_silent: bool,
    /// When a request has last confirmed its loss during that silence.
    lost_at: Option<Instant>,
}

impl Holder {
    /// Returns the last refusal if it is younger than `age`.
    fn get_recent_refusal(&self, age: Duration) -> Option<Refusal> {
        let (time, refusal) = self.last_refusal?;
        (time.elapsed() < age).then_some(refusal)
    }
}

pub struct HolderPool {
    endpoint: Endpoint,
    statistics: SharedStatistics,
    holders: Mutex<LruCache<SocketAddr, Holder>>,
}

impl HolderPool {
    pub fn new(endpoint: Endpoint, statistics: SharedStatistics) -> Self {
        let capacity = const { NonZeroUsize::new(MAX_CONNECTION_COUNT).unwrap() };
        Self {
            endpoint,
            statistics,
            holders: Mutex::new(LruCache::new(capacity)),
        }
    }

    /// Returns `addresses` in the order in which to try them for `block`. All clients start at the
    /// same replica for one chunk, which so notices a repeated read and has it in its page cache.
    pub fn order_replicas(
        &self,
        addresses: &[SocketAddr],
        block: &BlockRequest,
    ) -> Vec<SocketAddr> {
        let chunk_index = block.leaves.bounds().unwrap_or_default().start / CHUNK_LEAF_COUNT;
        let rotation = block.segment as usize + chunk_index as usize;
        let mut ordered = addresses.to_vec();
        ordered.rotate_left(rotation % addresses.len().max(1));
        let holders = self.holders.lock();
        ordered.sort_by_key(|address| {
            holders
                .peek(address)?
                .get_recent_refusal(AVOIDANCE_DURATION)
        });
        ordered
    }

    /// Returns the unverified payload of `block` from the holder at `address`.
    pub async fn pull_block(
        &self,
        address: SocketAddr,
        version: VersionId,
        block: BlockRequest,
        kind: PullKind,
    ) -> Result<Bytes, Refusal> {
        match self.request_block(address, version, block, kind).await? {
            Answer::Payload(payload) => Ok(payload),
            Answer::Referral(_) => Err(Refusal::Failed),
        }
    }

    /// Returns whether the node at `address` has failed so recently that its cache is not tried.
    pub fn has_failed(&self, address: SocketAddr) -> bool {
        let holders = self.holders.lock();
        let holder = holders.peek(&address);
        holder.and_then(|holder| holder.get_recent_refusal(MAX_FAILURE_DURATION))
            == Some(Refusal::Failed)
    }

    /// Returns whether the last block for the holder at `address` has got no reply.
    pub(super) fn is_silent(&self, address: SocketAddr) -> bool {
        (self.holders.lock().peek(&address)).is_some_and(|holder| holder.is_silent)
    }

    /// Records the confirmed loss of the holder at `address`, if it is silent.
    pub(super) fn mark_lost(&self, address: SocketAddr) {
        if let Some(holder) = self.holders.lock().peek_mut(&address) {
            holder.lost_at = holder.is_silent.then(Instant::now);
        }
    }

    /// Returns the time of a recent [`Self::mark_lost`], unless the holder has replied since then.
    pub(super) fn get_loss_time(&self, address: SocketAddr) -> Option<Instant> {
        let lost_at = self.holders.lock().peek(&address)?.lost_at;
        lost_at.filter(|time| time.elapsed() < LOSS_LIFETIME)
    }

    /// Like [`Self::pull_block`], but also returns a referral.
    pub(super) async fn request_block(
        &self,
        address: SocketAddr,
        version: VersionId,
        block: BlockRequest,
        kind: PullKind,
    ) -> Result<Answer, Refusal> {
        let reply = {
            let mut holders = self.holders.lock();
            let holder = holders.get_or_insert_mut(address, Holder::default);
            if let Some(refusal) = holder.get_recent_refusal(RETRY_DELAY) {
                return Err(refusal);
            }
            holder.connection.take_if(|open| open.is_closed());
            let connection = holder.connection.get_or_insert_with(|| {
                HolderConnection::open(self.endpoint.clone(), address, self.statistics.clone())
            });
            connection.submit(version, block, kind)
        };
        let reply = reply.await;
        if let Some(holder) = self.holders.lock().peek_mut(&address) {
            holder.is_silent = reply.is_err();
            holder.lost_at.take_if(|_| reply.is_ok());
        }
        let refusal = match reply {
            Ok(BlockReply::Served(payload)) => return Ok(Answer::Payload(payload)),
            Ok(BlockReply::Referred(cache)) => return Ok(Answer::Referral(cache)),
            // The holder may well have the other blocks.
            Ok(BlockReply::Absent) => return Err(Refusal::Failed),
            Ok(BlockReply::Busy) => Refusal::Busy,
            Err(_) => Refusal::Failed,
        };
        self.record_refusal(address, refusal);
        Err(refusal)
    }

    /// Avoids the holder at `address`, and asks it in the background to check its copy of `block`.
    pub fn report_corruption(&self, address: SocketAddr, version: VersionId, block: BlockRequest) {
        if !self.record_refusal(address, Refusal::Failed) {
            return;
        }
        let endpoint = self.endpoint.clone();
        let check = ToSource::CheckBlock {
            version,
            source: None,
            block,
        };
        // The holder closes the connection after the check, so it is not the pooled one.
        tokio::spawn(timeout(REPORT_TIMEOUT, async move {
            let mut connection = connect_source(&endpoint, address).await?;
            request_check(&mut connection, &check).await
        }));
    }

    /// Returns false if the holder has refused another pull just before.
    fn record_refusal(&self, address: SocketAddr, refusal: Refusal) -> bool {
        let mut holders = self.holders.lock();
        let holder = holders.get_or_insert_mut(address, Holder::default);
        let is_first = holder.get_recent_refusal(RETRY_DELAY).is_none();
        holder.last_refusal = Some((Instant::now(), refusal));
        is_first
    }
}
