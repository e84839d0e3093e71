//! Answers the direct reads of tasks from the cache, and fetches each leaf that it lacks once.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use cep_core::source_choice::Source;
use cep_layout::{LEAF_BYTES, RangeSet};
use cep_messages::pull::{BlockOutcome, BlockRequest, MAX_PULL_LEAF_COUNT};
use cep_messages::share::Share;
use cep_peer::internal::agent_protocol::{ReadReply, ReadRequest};
use cep_peer::internal::{FetchCounts, FetchRefusal, create_direct_fetch};
use cep_proof::{Anchors, Tree, TreeSource, get_leaves};
use cep_session::agent::{AGENT_HEARTBEAT_INTERVAL, AgentReader, AgentWriter};
use cep_session::run_blocking;
use cep_store::cache::BlockList;
use cep_transport::Error;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use crate::cache::{Block, VersionKey, collect_contents};
use crate::credentials::Credential;
use crate::fetches::{FetchResult, SharedFetch};

/// The limits of the reads of one client that wait for holders, or whose replies it has yet to read. Those
/// are copies, so a paused client keeps no slab of the cache in memory.
const MAX_PENDING_READ_COUNT: usize = 4096;
const MAX_PENDING_LEAF_COUNT: u64 = 4 * MAX_PULL_LEAF_COUNT;

/// Answers reads until the task closes the connection.
pub(crate) async fn serve_reads(
    credential: &Arc<Credential>,
    mut reader: AgentReader,
    mut writer: AgentWriter,
) -> Result<(), Error> {
    let (mut pending, mut pending_leaf_count) = (FuturesUnordered::new(), 0);
    let mut heartbeats = interval_at(cep_session::get_next_tick(), AGENT_HEARTBEAT_INTERVAL);
    heartbeats.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        let queued_bytes = writer.get_queued_bytes() as u64;
        let has_room = pending.len() < MAX_PENDING_READ_COUNT
            && pending_leaf_count + queued_bytes / LEAF_BYTES < MAX_PENDING_LEAF_COUNT;
        tokio::select! {
            biased;
            result = writer.flush(), if queued_bytes > 0 => result?,
            Some((leaf_count, (reply, data))) = pending.next() => {
                pending_leaf_count -= leaf_count;
                writer.queue_with_payload(&Some(reply), data)?;
            }
            _ = heartbeats.tick(), if queued_bytes == 0 => writer.queue(&None::<ReadReply>)?,
            request = reader.read::<ReadRequest>(), if has_room => {
                let request = request?;
                let leaf_count = request.leaves.count();
                if !(1..=MAX_PULL_LEAF_COUNT).contains(&leaf_count) {
                    return Err(Error::FrameTooLarge { length: leaf_count, limit: MAX_PULL_LEAF_COUNT as usize });
                }
                pending_leaf_count += leaf_count;
                pending.push(read_block(credential, request).map(move |answer| (leaf_count, answer)));
            }
        }
    }
}

fn get_version_key(request: &ReadRequest) -> VersionKey {
    VersionKey::new(request.version, &request.name)
}

async fn read_block(credential: &Arc<Credential>, request: ReadRequest) -> (ReadReply, Bytes) {
    (credential.host.read_versions).record_read(request.catalog_id, request.version);
    let (request, mut counts) = (Arc::new(request), FetchCounts::default());
    let offsets = Tree::new(&request.segment.extent).get_offsets(&request.leaves);
    let may_read = || credential.may_read(&request.name);
    let blocks = match get_leaves(&offsets) == request.leaves && may_read() {
        true => collect_blocks(credential, &request, &mut counts).await,
        false => Err(FetchRefusal::Exhausted),
    };
    // The grants may have changed during the fetch.
    let blocks =
        blocks.and_then(|blocks| may_read().then_some(blocks).ok_or(FetchRefusal::Exhausted));
    let data = blocks.map(|blocks| {
        let mut data = Vec::new();
        let Ok(()) = BlockList::new(&collect_contents(&blocks)).read_bytes(&offsets, &mut data);
        Bytes::from(data)
    });
    let reply = ReadReply {
        id: request.id,
        result: data.as_ref().map(drop).map_err(|&refusal| refusal),
        counts,
    };
    (reply, data.unwrap_or_default())
}

/// Brings the leaves of `request` into the cache, and returns whether that has succeeded.
pub(crate) async fn cache_leaves(credential: &Arc<Credential>, request: ReadRequest) -> bool {
    let (request, mut counts) = (Arc::new(request), FetchCounts::default());
    collect_blocks(credential, &request, &mut counts)
        .await
        .is_ok()
}

/// Returns blocks that together have all leaves of `request`. Adds its own fetch to `counts`.
async fn collect_blocks(
    credential: &Arc<Credential>,
    request: &Arc<ReadRequest>,
    counts: &mut FetchCounts,
) -> Result<Vec<Arc<Block>>, FetchRefusal> {
    let (host, key) = (
        &credential.host,
        (get_version_key(request), request.segment.id),
    );
    let find_missing = |blocks: &[Arc<Block>]| {
        request
            .leaves
            .subtract(&blocks.iter().flat_map(|block| block.leaves()).collect())
    };
    let (mut blocks, mut fetches, mut has_own_fetch);
    blocks = (host.cache).find_blocks(get_version_key(request), &request.segment, &request.leaves);
    if blocks.iter().any(|block| block.get_content().is_none()) {
        let (cache, request) = (host.cache.clone(), request.clone());
        blocks = run_blocking(move || {
            cache.load_blocks(get_version_key(&request), &request.segment, &request.leaves)
        })
        .await;
    }
    if find_missing(&blocks).is_empty() {
        return Ok(blocks);
    }
    {
        // A fetch leaves this table only after its block is in the cache.
        let mut running = host.fetches.by_segment.lock();
        blocks.extend((host.cache).find_blocks(
            get_version_key(request),
            &request.segment,
            &request.leaves,
        ));
        blocks.retain(|block| block.get_content().is_some());
        let mut missing = find_missing(&blocks);
        if missing.is_empty() {
            return Ok(blocks);
        }
        let running = running.entry(key).or_default();
        (fetches, has_own_fetch) = (Vec::new(), false);
        for (leaves, fetch) in running.iter() {
            if leaves.intersects(&missing) {
                missing = missing.subtract(leaves);
                fetches.push(fetch.clone());
            }
        }
        if !missing.is_empty() {
            let fetch = start_fetch(credential.clone(), request.clone(), missing.clone());
            running.push((missing, fetch.clone()));
            fetches.push(fetch);
            has_own_fetch = true;
        }
    }
    let results = join_all(fetches).await;
    if let Some((_, own_counts)) = results.last().filter(|_| has_own_fetch) {
        *counts = *own_counts;
    }
    for (result, _) in results {
        blocks.extend(Some(result?).filter(|block| block.belongs_to(&request.segment)));
    }
    find_missing(&blocks)
        .is_empty()
        .then_some(blocks)
        .ok_or(FetchRefusal::Busy)
}

/// Fetches `leaves` in a task of its own, since other reads may wait for them.
fn start_fetch(
    credential: Arc<Credential>,
    request: Arc<ReadRequest>,
    leaves: RangeSet,
) -> SharedFetch {
    let task = tokio::spawn(async move {
        let result = fetch_block(&credential, &request, &leaves).await;
        let (mut running, key) = (
            credential.host.fetches.by_segment.lock(),
            (get_version_key(&request), request.segment.id),
        );
        let fetches = running.entry(key).or_default();
        fetches.retain(|(other, _)| *other != leaves);
        if fetches.is_empty() {
            running.remove(&key);
        }
        result
    });
    let result =
        task.map(|result| result.unwrap_or((Err(FetchRefusal::Exhausted), FetchCounts::default())));
    result.boxed().shared()
}

/// Stores the first response that has all of `leaves`, and is intact.
async fn fetch_block(
    credential: &Credential,
    request: &ReadRequest,
    leaves: &RangeSet,
) -> FetchResult {
    let (pool, version, record) = (&credential.pool, request.version, &request.segment);
    let host = &credential.host;
    let share_count = host.active_receiver_count.load(Ordering::Relaxed) as u64 + 1;
    let byte_count = leaves.count() * LEAF_BYTES * share_count;
    let pause = host.fetches.limiter.reserve(Instant::now(), byte_count);
    if !pause.is_zero() {
        sleep(pause).await;
    }
    let share = Share {
        owner: credential.client.endpoint().identity().get_owner(),
        job: request.job,
        is_short: false,
    };
    let holders = request.holders.iter();
    let sources = Vec::from_iter(holders.map(|&(node, address)| Source {
        address,
        holder: Some(node),
    }));
    let block = BlockRequest {
        segment: record.id,
        leaves: leaves.clone(),
        anchors: Anchors::root(),
    };
    let mut fetch = create_direct_fetch(pool, share, version, sources.into_iter(), block);
    loop {
        let (source, mut response) = match fetch.next_response().await {
            Ok(answer) => answer,
            Err(refusal) => return (Err(refusal), fetch.counts),
        };
        let Some(served) =
            (response.blocks).pop_if(|served| served.outcome == BlockOutcome::Complete)
        else {
            continue;
        };
        match (credential.host.cache).insert_block(
            get_version_key(request),
            record,
            leaves,
            &served.payload,
            None,
        ) {
            Ok(block) => {
                fetch.record_delivery(source);
                pool.report_verified_block(source);
                return (Ok(block), fetch.counts);
            }
            Err(error) => {
                tracing::warn!(
                    "a block of segment {} from {} is corrupt: {error}",
                    record.id,
                    source.address
                );
                drop(pool.report_failed_proof(source, version, response.peer, served.request));
            }
        }
    }
}
