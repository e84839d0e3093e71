//! Pulls a small selection from its holders without the scheduler, and verifies it.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use cep_core::source_choice::{SILENCE_TIMEOUT, Source};
use cep_layout::{Extent, Hash, LEAF_BYTES, RangeSet, VersionId};
use cep_messages::pull::{BlockOutcome, BlockRequest, Pull};
use cep_messages::share::Share;
use cep_proof::{Anchors, Block, ProofError, Tree, get_leaf_bytes};
use cep_session::resume_panic;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use itertools::Itertools;
use rustc_hash::FxHashSet;
use tokio::time::{Instant, timeout_at};

use super::buffers::BufferCache;
use super::locations::LocatedSegment;
use super::packed::{FileSelection, LocatedRead};
use super::statistics::SharedStatistics;
use crate::agent::AgentReads;
use crate::agent::protocol::ReadRequest;
use crate::pool::{Fetch, FetchRefusal, Pool, TrafficClass};

/// A batch whose leaves have more bytes than this is left to the scheduler.
pub(super) const MAX_DIRECT_BYTES: u64 = 32 << 20;
/// The limit of the leaves of one block: 512 KiB of data.
const BLOCK_LEAF_COUNT: u64 = 1 << 11;
/// Fewer leaves are still cut into this many blocks of at least 256 KiB, so that the holder's read,
/// the transfer and the verification overlap.
const MIN_BLOCK_COUNT: u64 = 8;
/// A smaller payload is verified before another thread could take it over.
const MIN_OFFLOADED_BYTES: usize = 384 << 10;
/// The leaves of a selection that are expanded at once.
const WINDOW_LEAF_COUNT: u64 = 1 << 14;
/// The limit of the replicas that are tried for one block.
const MAX_REPLICA_COUNT: usize = 8;
/// A batch with more holders than this is left to the scheduler, which connects to fewer at a time.
const MAX_HOLDER_COUNT: usize = 128;
/// How long the other blocks may take once one of them has failed at all of its holders.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);
/// The longest time from a block's first silence to the end of its attempt, with that of a cache and
/// the delays before other replicas are asked. Any earlier time was spent on receiving.
pub(super) const MAX_FAILURE_DURATION: Duration = SILENCE_TIMEOUT
    .saturating_mul(4)
    .saturating_add(DRAIN_TIMEOUT);

/// What has arrived of one [`FileSelection`].
pub(super) struct ReceivedFile {
    /// The selected bytes in ascending order. Those in `missing_offsets` are not valid.
    pub packed: Bytes,
    pub missing_offsets: RangeSet,
    /// The segment's index and the offsets of each block that has failed at holders that were not busy.
    failed_blocks: Vec<(usize, Range<u64>)>,
}

impl ReceivedFile {
    /// Returns the indexes of the segments that have bytes of `read` in a failed block.
    pub fn list_failed_segments(&self, read: &LocatedRead) -> Vec<usize> {
        let blocks = self.failed_blocks.iter().filter(|(index, offsets)| {
            let segment = &read.location.segments[*index].record.extent;
            read.extent.overlaps(offsets)
                && segment.count_overlap(&read.extent, offsets.clone()) > 0
        });
        blocks.map(|(index, _)| *index).dedup().collect()
    }
}

/// Some selected leaves of one segment.
struct PlannedBlock<'a> {
    file_index: usize,
    segment_index: usize,
    segment: &'a LocatedSegment,
    request: BlockRequest,
}

/// The verified bytes of a block, and their file offsets.
struct BlockData {
    offsets: RangeSet,
    bytes: Bytes,
}

/// The direct pulls of one batch, and what they have delivered so far.
pub(super) struct DirectFetch<'a> {
    pub files: &'a [FileSelection],
    buffer_cache: &'a BufferCache,
    buffers: Vec<Vec<u8>>,
    blocks: Vec<PlannedBlock<'a>>,
    /// The last outcome of each block, or `None` if no attempt of it has finished.
    outcomes: Vec<Option<Result<(), FetchRefusal>>>,
}

impl<'a> DirectFetch<'a> {
    /// Returns `None` if `files` are too large to try.
    pub fn plan(buffer_cache: &'a BufferCache, files: &'a [FileSelection]) -> Option<Self> {
        let blocks = plan_blocks(files)?;
        let lengths = files.iter().map(|file| file.extent.byte_count() as usize);
        Some(Self {
            files,
            buffer_cache,
            buffers: lengths
                .map(|length| buffer_cache.take_buffer(length).ok())
                .collect::<Option<_>>()?,
            outcomes: vec![None; blocks.len()],
            blocks,
        })
    }

    /// Makes one attempt for each missing block, through `agent` if that works, and returns whether none remains. Cancel-safe.
    pub async fn fetch_missing(
        &mut self,
        agent: Option<&AgentReads>,
        pool: &Pool,
        share: Share,
        statistics: &SharedStatistics,
    ) -> bool {
        let (files, mut fetches) = (self.files, FuturesUnordered::new());
        for (index, block) in self.blocks.iter().enumerate() {
            if self.outcomes[index] != Some(Ok(())) {
                let file = &files[block.file_index];
                fetches.push(async move {
                    if let Some(agent) = agent
                        && let Some(result) =
                            read_from_agent(agent, share, file, block, statistics).await
                    {
                        return (index, result);
                    }
                    let (version, request) = (file.location.version, block.request.clone());
                    let mut fetch = create_direct_fetch(
                        pool,
                        share,
                        version,
                        block.segment.replicas.order_for_block(&block.request),
                        request,
                    );
                    let result = fetch_block(pool, &mut fetch, file, block).await;
                    statistics.lock().record_direct_pulls(fetch.counts);
                    (index, result)
                });
            }
        }
        let mut deadline = None;
        while let Some((index, result)) = match deadline {
            Some(deadline) => timeout_at(deadline, fetches.next()).await.ok().flatten(),
            None => fetches.next().await,
        } {
            if result.is_err() {
                deadline.get_or_insert_with(|| Instant::now() + DRAIN_TIMEOUT);
            }
            let file_index = self.blocks[index].file_index;
            let (file, buffer) = (&files[file_index], &mut self.buffers[file_index]);
            self.outcomes[index] = Some(result.map(|data| copy_selected(&data, file, buffer)));
        }
        self.outcomes.iter().all(|outcome| *outcome == Some(Ok(())))
    }

    /// Returns whether holders have answered, and none of the blocks has failed.
    pub fn is_only_delayed(&self) -> bool {
        self.outcomes.iter().any(Option::is_some) && !self.outcomes.iter().copied().any(has_failed)
    }

    /// Returns what has arrived of each of the files.
    pub fn finish(self) -> Vec<ReceivedFile> {
        let create_file = |buffer: Vec<u8>| ReceivedFile {
            packed: self.buffer_cache.share_buffer(buffer),
            missing_offsets: RangeSet::new(),
            failed_blocks: Vec::new(),
        };
        let mut received: Vec<_> = self.buffers.into_iter().map(create_file).collect();
        for (block, outcome) in self.blocks.iter().zip(self.outcomes) {
            if outcome != Some(Ok(())) {
                let file = &mut received[block.file_index];
                let offsets = get_leaf_bytes(block.request.leaves.bounds().unwrap_or_default());
                file.missing_offsets.insert(offsets.clone());
                if has_failed(outcome) {
                    file.failed_blocks.push((block.segment_index, offsets));
                }
            }
        }
        received
    }
}

fn has_failed(outcome: Option<Result<(), FetchRefusal>>) -> bool {
    matches!(
        outcome,
        Some(Err(FetchRefusal::Silent | FetchRefusal::Exhausted))
    )
}

/// Cuts `files` into blocks. Returns `None` if they need too many leaves or connections, or if
/// their segments do not cover them.
fn plan_blocks(files: &[FileSelection]) -> Option<Vec<PlannedBlock<'_>>> {
    let mut blocks = Vec::new();
    let mut sources = FxHashSet::default();
    let mut remaining_leaf_count = MAX_DIRECT_BYTES / LEAF_BYTES;
    for (file_index, file) in files.iter().enumerate() {
        let mut covered_bytes = 0;
        for (segment_index, segment) in file.location.segments.iter().enumerate() {
            if !file.extent.overlaps(&segment.record.extent.bounds()) {
                continue;
            }
            let selected = segment.record.extent.intersect(&file.extent).ok()?;
            let (mut leaves, mut end_leaf) = (RangeSet::new(), 0);
            while let Some(offset) = selected.find_next(end_leaf * LEAF_BYTES) {
                end_leaf = offset / LEAF_BYTES + WINDOW_LEAF_COUNT;
                let window = selected.expand_leaves(offset / LEAF_BYTES..end_leaf);
                remaining_leaf_count = remaining_leaf_count.checked_sub(window.count())?;
                window.iter().for_each(|run| leaves.push(run));
            }
            covered_bytes += selected.byte_count();
            sources.extend(segment.replicas.sources.iter().copied());
            blocks.extend(
                split_leaves(&leaves, (1 << file.location.line_shift) / LEAF_BYTES)
                    .into_iter()
                    .map(|leaves| PlannedBlock {
                        file_index,
                        segment_index,
                        segment,
                        request: BlockRequest {
                            segment: segment.record.id,
                            leaves,
                            anchors: Anchors::root(),
                        },
                    }),
            );
        }
        if covered_bytes != file.extent.byte_count() || sources.len() > MAX_HOLDER_COUNT {
            return None;
        }
    }
    Some(blocks)
}

/// Splits `leaves` into sets of at most [`BLOCK_LEAF_COUNT`] within lines of `line_leaf_count`.
fn split_leaves(leaves: &RangeSet, line_leaf_count: u64) -> Vec<RangeSet> {
    let mut blocks: Vec<RangeSet> = Vec::new();
    let block_leaf_count =
        (leaves.count() / MIN_BLOCK_COUNT).clamp(BLOCK_LEAF_COUNT / 2, BLOCK_LEAF_COUNT);
    let (mut free_count, mut line_end) = (0, 0);
    for Range { mut start, end } in leaves.iter() {
        while start < end {
            if free_count == 0 || start >= line_end {
                blocks.push(RangeSet::new());
                line_end = (start + 1).next_multiple_of(line_leaf_count);
                free_count = block_leaf_count;
            }
            let (count, last_index) = (free_count.min(end.min(line_end) - start), blocks.len() - 1);
            blocks[last_index].push(start..start + count);
            (start, free_count) = (start + count, free_count - count);
        }
    }
    blocks
}

/// Returns the fetch of one `block` of a direct read from the holders `sources`, in that order.
pub fn create_direct_fetch(
    pool: &Pool,
    share: Share,
    version: VersionId,
    sources: impl Iterator<Item = Source>,
    block: BlockRequest,
) -> Fetch {
    let pull = Pull {
        share,
        is_optional: true,
        is_referable: true,
        ..Pull::new(version, vec![block])
    };
    pool.create_fetch(TrafficClass::Direct, pull, sources.take(MAX_REPLICA_COUNT))
}

/// Returns what `agent` has got for `block`, or none if it has failed.
async fn read_from_agent(
    agent: &AgentReads,
    share: Share,
    file: &FileSelection,
    block: &PlannedBlock<'_>,
    statistics: &SharedStatistics,
) -> Option<Result<BlockData, FetchRefusal>> {
    let (LocatedSegment { record, replicas }, leaves) = (block.segment, &block.request.leaves);
    let build_request = |id| ReadRequest {
        id,
        version: file.location.version,
        name: file.location.name.clone(),
        catalog_id: file.location.catalog_id,
        segment: record.clone(),
        holders: Vec::from_iter(
            replicas
                .order_for_block(&block.request)
                .filter_map(|it| Some((it.holder?, it.address))),
        ),
        leaves: leaves.clone(),
        job: share.job,
    };
    let (reply, bytes) = agent.read_block(build_request).await?;
    statistics.lock().record_direct_pulls(reply.counts);
    let offsets = Tree::new(&record.extent).get_offsets(leaves);
    match reply.result {
        Ok(()) => {
            (bytes.len() as u64 == offsets.count()).then_some(Ok(BlockData { offsets, bytes }))
        }
        Err(refusal) => Some(Err(refusal)),
    }
}

/// Returns the first response of `fetch` that has all of `block`, and is intact.
async fn fetch_block(
    pool: &Pool,
    fetch: &mut Fetch,
    file: &FileSelection,
    block: &PlannedBlock<'_>,
) -> Result<BlockData, FetchRefusal> {
    loop {
        let (source, mut response) = fetch.next_response().await?;
        let Some(served) =
            (response.blocks).pop_if(|served| served.outcome == BlockOutcome::Complete)
        else {
            continue;
        };
        match verify_block(block, served.payload).await {
            Ok(data) => {
                fetch.record_delivery(source);
                pool.report_verified_block(source);
                return Ok(data);
            }
            Err(error) => {
                let (segment, address) = (block.request.segment, source.address);
                tracing::warn!("a block of segment {segment} from {address} is corrupt: {error}");
                let (version, peer) = (file.location.version, response.peer);
                drop(pool.report_failed_proof(source, version, peer, served.request));
            }
        }
    }
}

/// Verifies a large payload in its own task, so that the blocks of one batch use several threads.
async fn verify_block(block: &PlannedBlock<'_>, payload: Bytes) -> Result<BlockData, ProofError> {
    let (record, leaves) = (&block.segment.record, &block.request.leaves);
    if payload.len() < MIN_OFFLOADED_BYTES {
        return verify_payload(&record.extent, &record.root, leaves, payload);
    }
    let (extent, root, leaves) = (record.extent.clone(), record.root, leaves.clone());
    let task = tokio::spawn(async move { verify_payload(&extent, &root, &leaves, payload) });
    resume_panic(task.await).await
}

fn verify_payload(
    extent: &Extent,
    root: &Hash,
    leaves: &RangeSet,
    payload: Bytes,
) -> Result<BlockData, ProofError> {
    let shape = Block::new(Tree::new(extent), leaves, &Anchors::root(), leaves)?;
    let verified = shape.verify(root, &payload, |_| None)?;
    Ok(BlockData {
        offsets: shape.offsets().clone(),
        bytes: payload.slice_ref(verified.data),
    })
}

/// Copies those bytes of `data` that `file` selects to their positions in `packed`.
fn copy_selected(data: &BlockData, file: &FileSelection, packed: &mut [u8]) {
    let mut source_position = 0;
    for offsets in data.offsets.iter() {
        let source = &data.bytes[source_position..];
        let mut position = file.extent.count_bytes_before(offsets.start) as usize;
        for run in file.extent.iter_runs(offsets.clone()) {
            let length = (run.end - run.start) as usize;
            let bytes = &source[(run.start - offsets.start) as usize..][..length];
            packed[position..position + length].copy_from_slice(bytes);
            position += length;
        }
        source_position += (offsets.end - offsets.start) as usize;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn splits_leaves_into_full_blocks_within_lines() {
        let leaves: RangeSet = [3..10, 20..BLOCK_LEAF_COUNT + 20].into_iter().collect();
        let blocks = split_leaves(&leaves, BLOCK_LEAF_COUNT);
        let counts: Vec<_> = blocks.iter().map(RangeSet::count).collect();
        assert_eq!(
            counts,
            [BLOCK_LEAF_COUNT / 2, BLOCK_LEAF_COUNT / 2 - 13, 20]
        );
        assert_eq!(blocks.into_iter().flatten().collect::<RangeSet>(), leaves);
    }
}
