//! Pulls blocks from other holders, for pinned copies and for replicas of a part of a segment.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use bytes::Bytes;
use cep_core::monitor::BlockList;
use cep_core::source_choice::{Source, SourceWait};
use cep_layout::{NodeId, SegmentRecord};
use cep_messages::catalog::RecordPage;
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest, Pull};
use cep_messages::share::Share;
use cep_peer::internal::{FetchRefusal, Pool, Replicas, Response, TrafficClass, select_read_ahead};
use cep_proof::{Block, ProofError, Tree};
use cep_store::holder::{FetchBlocks, record_progress};
use cep_transport::RateLimiter;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

/// While it waits for the network, the fetcher shows this often that no disk is blocked.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// How long one fetcher waits in all for bytes that their holder has yet to bind or test. Unlike a blocked
/// file, those have no timeout at the holder.
const MAX_UNTESTED_WAIT: Duration = Duration::from_secs(60);
/// The priority of pinned copies: that of large requests.
const COPY_PRIORITY: u8 = 1;

/// A blocking client of the holders of one version.
#[derive(Clone)]
pub(super) struct BlockFetcher {
    pool: Pool,
    runtime: Handle,
    download_limiter: RateLimiter,
    records: Arc<RecordPage>,
    /// The holders that have been given up.
    failed_holders: BTreeSet<NodeId>,
    /// The strongest reason since the last wait for which a holder may yet serve what it has refused.
    temporary_absence: Option<Absence>,
    untested_wait: Duration,
    /// The share of its pulls for pinned copies.
    pub share: Share,
}

impl BlockFetcher {
    /// Returns a client of the holders in `records`. Must be called within a tokio runtime.
    pub fn new(pool: Pool, download_limiter: RateLimiter, records: Arc<RecordPage>) -> Self {
        Self {
            pool,
            runtime: Handle::current(),
            download_limiter,
            records,
            failed_holders: BTreeSet::new(),
            temporary_absence: None,
            untested_wait: Duration::ZERO,
            share: Share::default(),
        }
    }

    /// Returns one of `holders` that answers `block`, and its payload. After a failed proof, that is
    /// the unverified answer to a second pull. A publication waits for it, so no holder's return is awaited.
    pub fn fetch_block(
        &mut self,
        holders: &[NodeId],
        block: &BlockRequest,
    ) -> Option<(NodeId, Vec<u8>)> {
        let pull_payload = |fetcher: &mut Self, holders: &[NodeId]| {
            let pull = Pull::new(fetcher.records.version.id, vec![block.clone()]);
            let (holder, mut response) = fetcher.run_pull(holders, pull, false)?;
            Some((holder, response.blocks.pop()?.payload))
        };
        let (holder, mut payload) = pull_payload(self, holders)?;
        let SegmentRecord { extent, root, .. } = find_record(&self.records, block)?;
        let proof = Block::new(
            Tree::new(extent),
            &block.leaves,
            &block.anchors,
            &block.leaves,
        );
        if let Err(ProofError::RootMismatch) = proof.ok()?.verify(root, &payload, |_| None) {
            self.report_failed_proof(holder, block);
            payload = pull_payload(self, &[holder]).map_or(payload, |(_, payload)| payload);
        }
        Some((holder, payload.into()))
    }

    /// Returns the first response of any of `holders`. Without one, it gives them all up.
    fn run_pull(
        &mut self,
        holders: &[NodeId],
        pull: Pull,
        awaits_return: bool,
    ) -> Option<(NodeId, Response)> {
        let mut holders = holders.to_vec();
        holders.retain(|holder| !self.failed_holders.contains(holder));
        let (sources, limiter) = (self.list_sources(&holders), self.download_limiter.clone());
        let response = fetch_response(
            self.pool.clone(),
            self.records.clone(),
            sources,
            pull,
            awaits_return,
        );
        let answer = self.wait_for_task(async move {
            let (source, response) = response.await?;
            let delay = limiter.reserve(Instant::now(), response.count_payload_bytes() as u64);
            if !delay.is_zero() {
                sleep(delay).await;
            }
            Some((source.holder?, response))
        });
        let answer = answer.flatten();
        if answer.is_none() {
            for source in self.list_sources(&holders) {
                tracing::warn!("cannot pull from holder {}", source.address);
            }
            self.failed_holders.extend(holders);
        }
        answer
    }

    fn list_sources(&self, holders: &[NodeId]) -> Vec<Source> {
        Replicas::new(holders, &self.records, self.pool.get_location()).sources
    }

    /// Returns the output of `future`, or none if the node shuts down. That drops a task, whereas a
    /// timer in `Handle::block_on` would panic.
    fn wait_for_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = mpsc::channel();
        (self.runtime).spawn(async move { drop(sender.send(future.await)) });
        loop {
            match receiver.recv_timeout(PROGRESS_INTERVAL) {
                Err(RecvTimeoutError::Timeout) => record_progress(),
                result => return result.ok(),
            }
        }
    }
}

impl FetchBlocks for BlockFetcher {
    fn fetch_blocks(
        &mut self,
        holders: &[NodeId],
        blocks: Vec<BlockRequest>,
    ) -> Option<(NodeId, Vec<Bytes>)> {
        let last = blocks.last()?;
        let pull = Pull {
            priority: COPY_PRIORITY,
            share: self.share,
            read_ahead: select_read_ahead(&find_record(&self.records, last)?.extent, &last.leaves),
            ..Pull::new(self.records.version.id, blocks)
        };
        let (holder, response) = self.run_pull(holders, pull, true)?;
        for block in &response.blocks {
            if let BlockOutcome::Partial { reason, .. } = block.outcome
                && !reason.is_final()
            {
                self.temporary_absence = self.temporary_absence.max(Some(reason));
            }
        }
        let payloads = response.blocks.into_iter().map(|block| block.payload);
        Some((holder, payloads.collect()))
    }

    fn wait_for_blocked_files(&mut self) -> bool {
        match self.temporary_absence.take() {
            Some(Absence::Blocked) => {}
            Some(_) if self.untested_wait < MAX_UNTESTED_WAIT => {
                self.untested_wait += PROGRESS_INTERVAL;
            }
            _ => return false,
        }
        std::thread::sleep(PROGRESS_INTERVAL);
        true
    }

    fn report_verified_block(&mut self, holder: NodeId) {
        for source in self.list_sources(&[holder]) {
            self.pool.report_verified_block(source);
        }
    }

    fn report_failed_proof(&mut self, holder: NodeId, block: &BlockRequest) {
        for source in self.list_sources(&[holder]) {
            let (pool, version) = (&self.pool, self.records.version.id);
            self.wait_for_task(pool.report_failed_proof(source, version, None, block.clone()));
        }
    }
}

fn find_record<'a>(records: &'a RecordPage, block: &BlockRequest) -> Option<&'a SegmentRecord> {
    let index = (records.segments).binary_search_by_key(&block.segment, |record| record.id);
    Some(&records.segments[index.ok()?])
}

/// Returns the first response to `pull`. It waits for a slow source however long, and for a silent
/// one until a request would report it. If it `awaits_return`, it so waits for a failed one too.
async fn fetch_response(
    pool: Pool,
    records: Arc<RecordPage>,
    sources: Vec<Source>,
    pull: Pull,
    awaits_return: bool,
) -> Option<(Source, Response)> {
    let (blocks, started_at) = (pull.blocks.clone(), pool.get_origin().elapsed());
    let (mut fetch, mut wait) = (pool.create_fetch(TrafficClass::Bulk, pull, sources), None);
    let mut incomplete = None;
    let (source, response) = loop {
        match fetch.next_response().await {
            // The caller would repeat the running attempt, whose bytes may be on a slow link already.
            Ok(answer) if fetch.has_attempts() && !answer.1.is_complete() => {
                incomplete = Some(answer);
                continue;
            }
            Ok(answer) => break answer,
            Err(_) if incomplete.is_some() => return incomplete,
            Err(FetchRefusal::Exhausted) if !awaits_return => return None,
            Err(_) => {}
        }
        let wait = wait.get_or_insert_with(|| {
            let blocks = blocks.iter().filter_map(|block| {
                Some((find_record(&records, block)?.clone(), block.leaves.clone()))
            });
            let blocks = BlockList::new(blocks);
            SourceWait::new(records.version.id, started_at, blocks, fetch.get_choice())
        });
        if pool.update_monitor(|monitor, now| wait.is_expired(now, fetch.get_choice(), monitor)) {
            return None;
        }
        if let Some(answer) = fetch.wait_for_answer().await {
            break answer;
        }
    };
    fetch.record_delivery(source);
    Some((source, response))
}
