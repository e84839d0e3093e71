//! Pulls blocks from other holders, for pinned copies and for replicas of a part of a segment.

mod blocked_sources;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use bytes::Bytes;
use cep_layout::{NodeId, SegmentRecord, VersionId};
use cep_messages::catalog::RecordPage;
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest, FromSource, Pull, ToSource};
use cep_peer::internal::{Holders, connect_source, select_read_ahead};
use cep_proof::{Block, ProofError, Tree};
use cep_session::Error;
use cep_store::holder::{FetchBlocks, record_progress};
use cep_transport::{Connection, Endpoint, RateLimiter};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};

pub(super) use self::blocked_sources::BlockedSources;

/// A holder that has sent nothing for this long gets a probe, which bypasses its queues.
const PROBE_DELAY: Duration = Duration::from_secs(2);
/// A holder that takes this long for a handshake, or is silent for it after a probe, is not asked again.
const REPLY_TIMEOUT: Duration = Duration::from_secs(18);
/// The longest wait for a holder's check of a block, which may hash its whole segment.
const CHECK_TIMEOUT: Duration = Duration::from_secs(60);
/// While it waits for the network, the fetcher shows this often that no disk is blocked.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// The priority of pinned copies: that of large requests, so that neither starves the other.
const COPY_PRIORITY: u8 = 1;

/// A blocking client of the holders of one version.
pub(super) struct BlockFetcher {
    endpoint: Endpoint,
    runtime: Handle,
    download_limiter: RateLimiter,
    version: VersionId,
    /// The holders that have not failed.
    addresses: BTreeMap<NodeId, SocketAddr>,
    connections: BTreeMap<NodeId, Connection>,
    blocked_sources: BlockedSources,
    /// Whether a reply since the last wait has had a blocked file that may still recover.
    has_blocked_reply: bool,
}

impl BlockFetcher {
    /// Returns a client of the holders in `records`, whose connections `runtime` drives.
    pub fn new(
        endpoint: Endpoint,
        runtime: Handle,
        download_limiter: RateLimiter,
        blocked_sources: BlockedSources,
        records: &RecordPage,
    ) -> Self {
        Self {
            endpoint,
            runtime,
            download_limiter,
            version: records.version.id,
            addresses: Holders(records.holders.clone()).iter_addresses().collect(),
            connections: BTreeMap::new(),
            blocked_sources,
            has_blocked_reply: false,
        }
    }

    /// Returns the payload with which `holder` answers `block` of `segment`, if it answers. After a
    /// failed proof, that is the unverified answer to a second pull.
    pub fn fetch_block(
        &mut self,
        holder: NodeId,
        segment: &SegmentRecord,
        block: &BlockRequest,
    ) -> Option<Vec<u8>> {
        // One publication may concern every holder of the version.
        self.connections.retain(|&other, _| other == holder);
        let pull_payload = |fetcher: &mut Self| {
            fetcher
                .run_pull(holder, vec![block.clone()], 0, 0..0)?
                .pop()
                .map(|(_, payload)| payload)
        };
        let mut payload = pull_payload(self)?;
        let proof = Block::new(
            Tree::new(&segment.extent),
            &block.leaves,
            &block.anchors,
            &block.leaves,
        );
        if let Err(ProofError::RootMismatch) = proof.ok()?.verify(&segment.root, &payload, |_| None)
        {
            self.report_failed_proof(holder, block);
            payload = pull_payload(self)?;
        }
        Some(payload.into())
    }

    fn run_pull(
        &mut self,
        holder: NodeId,
        blocks: Vec<BlockRequest>,
        priority: u8,
        read_ahead: Range<u64>,
    ) -> Option<Vec<(BlockOutcome, Bytes)>> {
        let pull = Pull {
            id: 0,
            version: self.version,
            source: None,
            rank: None,
            priority,
            is_optional: false,
            is_referable: false,
            is_test: false,
            node: Some(holder),
            blocks,
            read_ahead,
        };
        let limiter = self.download_limiter.clone();
        let (connection, payloads) = self.run_exchange(holder, |mut connection| async move {
            let payloads = exchange_pull(&mut connection, pull, &limiter).await?;
            Ok((connection, payloads))
        })?;
        self.connections.insert(holder, connection);
        Some(payloads)
    }

    /// Passes a connection to `holder` to `exchange`, and waits for its result.
    fn run_exchange<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send>(
        &mut self,
        holder: NodeId,
        exchange: impl FnOnce(Connection) -> F + Send + 'static,
    ) -> Option<T> {
        let (endpoint, address) = (self.endpoint.clone(), *self.addresses.get(&holder)?);
        let (connection, (sender, receiver)) = (self.connections.remove(&holder), mpsc::channel());
        // The node's shutdown drops a task, whereas a timer in `Handle::block_on` would panic.
        self.runtime.spawn(async move {
            let connection = match connection {
                Some(connection) => Ok(connection),
                None => wait_for_reply(connect_source(&endpoint, address)).await,
            };
            let _ = sender.send(async { exchange(connection?).await }.await);
        });
        loop {
            match receiver.recv_timeout(PROGRESS_INTERVAL) {
                Ok(Ok(output)) => return Some(output),
                Ok(Err(error)) => {
                    tracing::warn!("cannot pull from holder {address}: {error}");
                    self.addresses.remove(&holder);
                    return None;
                }
                Err(RecvTimeoutError::Timeout) => record_progress(),
                Err(RecvTimeoutError::Disconnected) => return None,
            }
        }
    }
}

impl FetchBlocks for BlockFetcher {
    fn fetch_blocks(
        &mut self,
        holder: NodeId,
        blocks: Vec<BlockRequest>,
        last_segment: &SegmentRecord,
    ) -> Option<Vec<Bytes>> {
        let read_ahead = select_read_ahead(&last_segment.extent, &blocks.last()?.leaves);
        let segments = Vec::from_iter(blocks.iter().map(|block| (self.version, block.segment)));
        let replies = self.run_pull(holder, blocks, COPY_PRIORITY, read_ahead)?;
        let (sources, now) = (&self.blocked_sources, std::time::Instant::now());
        for (segment, (outcome, payload)) in segments.into_iter().zip(&replies) {
            if !payload.is_empty() {
                sources.record_served(holder, segment);
            } else if *outcome == BlockOutcome::absent(Absence::Blocked) {
                self.has_blocked_reply |= sources.record_blocked(holder, segment, now);
            }
        }
        Some(replies.into_iter().map(|(_, payload)| payload).collect())
    }

    fn wait_for_blocked_files(&mut self) -> bool {
        if self.has_blocked_reply {
            std::thread::sleep(PROGRESS_INTERVAL);
        }
        std::mem::take(&mut self.has_blocked_reply)
    }

    fn report_failed_proof(&mut self, holder: NodeId, block: &BlockRequest) {
        let report = ToSource::CheckBlock {
            version: self.version,
            source: None,
            block: block.clone(),
        };
        self.run_exchange(holder, |mut connection| async move {
            if connection.writer.send(&report).await.is_ok() {
                let wait_for_close = async {
                    while connection
                        .reader
                        .read_with_payload::<FromSource>()
                        .await
                        .is_ok()
                    {}
                };
                let _ = timeout(CHECK_TIMEOUT, wait_for_close).await;
            }
            Ok(())
        });
    }
}

/// Returns the outcome and the payload of each block of `pull`.
async fn exchange_pull(
    connection: &mut Connection,
    pull: Pull,
    limiter: &RateLimiter,
) -> Result<Vec<(BlockOutcome, Bytes)>, Error> {
    connection
        .writer
        .send(&ToSource::Pull(pull))
        .await
        .map_err(Error::other)?;
    let (headers, mut payload) = loop {
        if let (FromSource::Blocks { blocks, .. }, payload) = read_frame(connection).await? {
            break (blocks, payload);
        }
    };
    let delay = limiter.reserve(Instant::now(), payload.len() as u64);
    if !delay.is_zero() {
        sleep(delay).await;
    }
    let replies = headers.into_iter().map(|header| {
        let length = payload.len().min(header.payload_bytes as usize);
        (header.outcome, payload.split_to(length))
    });
    Ok(replies.collect())
}

/// Returns the next frame, which may answer a probe. A slow holder therefore never times out.
async fn read_frame(
    Connection { reader, writer, .. }: &mut Connection,
) -> Result<(FromSource, Bytes), Error> {
    if let Ok(result) = timeout(PROBE_DELAY, reader.read_with_payload()).await {
        return result.map_err(Error::other);
    }
    writer.send(&ToSource::Probe).await.map_err(Error::other)?;
    loop {
        let received_bytes = reader.get_partial_frame_bytes();
        match timeout(REPLY_TIMEOUT, reader.read_with_payload()).await {
            Ok(result) => return result.map_err(Error::other),
            Err(_) if reader.get_partial_frame_bytes() > received_bytes => {}
            Err(_) => return Err(create_timeout_error()),
        }
    }
}

async fn wait_for_reply<T>(
    reply: impl Future<Output = Result<T, cep_transport::Error>>,
) -> Result<T, Error> {
    match timeout(REPLY_TIMEOUT, reply).await {
        Ok(result) => result.map_err(Error::other),
        Err(_) => Err(create_timeout_error()),
    }
}

fn create_timeout_error() -> Error {
    Error::other(format_args!("no reply within {REPLY_TIMEOUT:?}"))
}
