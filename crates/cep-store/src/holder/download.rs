//! Pulls and verifies whole groups for pinned copies.
//!
//! A block that no single source proves is pulled again group by group, so sources with different
//! damage complement each other, and a damaged group costs no intact one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};

use cep_layout::{NodeId, RangeSet, SegmentRecord};
use cep_messages::pull::{BlockRequest, MAX_PULL_BLOCK_COUNT};
use cep_proof::{Anchors, Block, GROUP_LEVEL, ProofError, Tree, VerifiedBlock};
use parking_lot::Mutex;

use super::error::HolderError;
use super::progress::{ProgressClock, record_progress};

/// A block has at most this many groups, and a pull ends with the block that reaches it: 1 MiB.
const GROUPS_PER_PULL: usize = 64;
/// Each thread has one pull in flight, and verifies and writes its response.
const THREAD_COUNT: usize = 4;
const _: () = assert!(2 * GROUPS_PER_PULL <= MAX_PULL_BLOCK_COUNT);

/// A blocking client of the holders of one version.
pub trait FetchBlocks {
    /// Returns one of `holders`, which are in order of preference, and the unverified payload of each
    /// of `blocks` from it. Returns `None` if none of them answers.
    fn fetch_blocks(
        &mut self,
        holders: &[NodeId],
        blocks: Vec<BlockRequest>,
    ) -> Option<(NodeId, Vec<bytes::Bytes>)>;

    /// Records that a block from `holder` has passed its proof.
    fn report_verified_block(&mut self, _holder: NodeId) {}

    /// Waits until `holder` has checked its copy of `block`, which may repair its hashes.
    fn report_failed_proof(&mut self, holder: NodeId, block: &BlockRequest);

    /// Returns true, after a short delay, if a holder has reported a blocked file since the last call,
    /// and that file may still recover.
    fn wait_for_blocked_files(&mut self) -> bool {
        false
    }
}

/// Some groups of the segment that the caller knows as `index`.
pub(super) struct SegmentGroups<'a> {
    pub index: usize,
    pub record: &'a SegmentRecord,
    pub groups: RangeSet,
}

impl SegmentGroups<'_> {
    /// Splits the groups into consecutive sets of at most `group_count`.
    fn split_groups(self, group_count: usize) -> impl Iterator<Item = Self> {
        let Self {
            index,
            record,
            groups,
        } = self;
        let mut remaining = groups.into_iter().flatten();
        std::iter::from_fn(move || {
            let groups = remaining.by_ref().take(group_count);
            let groups: RangeSet = groups.map(|group| group..group + 1).collect();
            (!groups.is_empty()).then_some(Self {
                index,
                record,
                groups,
            })
        })
    }

    fn create_request(&self) -> BlockRequest {
        let windows = self
            .groups
            .iter()
            .map(|run| run.start << GROUP_LEVEL..run.end << GROUP_LEVEL);
        BlockRequest {
            segment: self.record.id,
            leaves: windows
                .flat_map(|window| self.record.extent.expand_leaves(window))
                .collect(),
            anchors: Anchors::root(),
        }
    }
}

/// The holders to pull from, in order of preference, and the constructor of their clients.
pub(super) struct Download<'a, C> {
    pub sources: &'a [NodeId],
    pub create_fetcher: C,
    /// The sources that have not answered a pull.
    pub unreachable_sources: Mutex<BTreeSet<NodeId>>,
}

impl<F: FetchBlocks, C: Fn() -> F + Sync> Download<'_, C> {
    /// Returns whether a source proves any of `groups` of `record`.
    pub(super) fn has_any_source(
        &self,
        fetcher: &mut F,
        record: &SegmentRecord,
        groups: RangeSet,
    ) -> bool {
        let mut blocks = SegmentGroups {
            index: 0,
            record,
            groups,
        }
        .split_groups(GROUPS_PER_PULL);
        blocks.any(|block| {
            let groups: Vec<_> = block.split_groups(1).collect();
            let group_count = groups.len();
            let failed = self.pull_groups(fetcher, groups, &|_, _, _| Ok(()));
            failed.is_ok_and(|failed| failed.len() < group_count)
        })
    }

    /// Passes each verified block of `segments` to `write_block`, with the index of its segment and
    /// its first file offset. Returns, by index, the groups that no source has proved.
    pub(super) fn pull_segments<'a>(
        &self,
        segments: impl Iterator<Item = SegmentGroups<'a>> + Send,
        write_block: impl Fn(usize, u64, &VerifiedBlock) -> Result<(), HolderError> + Sync,
    ) -> Result<BTreeMap<usize, RangeSet>, HolderError> {
        let blocks = Mutex::new(segments.flat_map(|segment| segment.split_groups(GROUPS_PER_PULL)));
        let absent = Mutex::new(BTreeMap::<usize, RangeSet>::new());
        let has_failed = AtomicBool::new(false);
        let pull_remaining = || {
            let mut fetcher = (self.create_fetcher)();
            while !has_failed.load(Ordering::Relaxed) {
                let pull = take_pull(&mut *blocks.lock());
                if pull.is_empty() {
                    break;
                }
                let failed = self.pull_blocks(&mut fetcher, pull, &write_block)?;
                let groups = failed.into_iter().flat_map(|block| block.split_groups(1));
                for block in self.pull_groups(&mut fetcher, groups.collect(), &write_block)? {
                    for run in block.groups {
                        absent.lock().entry(block.index).or_default().insert(run);
                    }
                }
            }
            Ok::<_, HolderError>(())
        };
        let clock = ProgressClock::get_current();
        let run_thread = || {
            clock
                .observe_steps(pull_remaining)
                .inspect_err(|_| has_failed.store(true, Ordering::Relaxed))
        };
        std::thread::scope(|scope| {
            // At the thread limit, this thread pulls everything.
            let start_thread = |_| {
                std::thread::Builder::new()
                    .spawn_scoped(scope, run_thread)
                    .ok()
            };
            let threads: Vec<_> = (1..THREAD_COUNT).filter_map(start_thread).collect();
            threads.into_iter().fold(run_thread(), |result, thread| {
                result.and(thread.join().expect("a download does not panic"))
            })
        })?;
        Ok(absent.into_inner())
    }

    /// Like [`Self::pull_blocks`] for single groups, but waits for a source whose disk may only be slow.
    fn pull_groups<'a>(
        &self,
        fetcher: &mut F,
        mut groups: Vec<SegmentGroups<'a>>,
        write_block: &impl Fn(usize, u64, &VerifiedBlock) -> Result<(), HolderError>,
    ) -> Result<Vec<SegmentGroups<'a>>, HolderError> {
        loop {
            groups = self.pull_blocks(fetcher, groups, write_block)?;
            if groups.is_empty() || !fetcher.wait_for_blocked_files() {
                return Ok(groups);
            }
        }
    }

    /// Pulls each of `blocks` from the first source that proves all of it, and returns the others.
    fn pull_blocks<'a>(
        &self,
        fetcher: &mut F,
        mut blocks: Vec<SegmentGroups<'a>>,
        write_block: &impl Fn(usize, u64, &VerifiedBlock) -> Result<(), HolderError>,
    ) -> Result<Vec<SegmentGroups<'a>>, HolderError> {
        let (mut sources, mut checked_sources) = (self.sources.to_vec(), BTreeSet::new());
        while !sources.is_empty() && !blocks.is_empty() {
            let requests: Vec<_> = blocks.iter().map(SegmentGroups::create_request).collect();
            let answer = fetcher.fetch_blocks(&sources, requests.clone());
            record_progress();
            let Some((source, payloads)) = answer else {
                self.unreachable_sources.lock().extend(sources);
                break;
            };
            let (mut payloads, mut failed_request) = (payloads.iter(), None);
            for (groups, request) in std::mem::take(&mut blocks).into_iter().zip(&requests) {
                let SegmentRecord { extent, root, .. } = groups.record;
                let block = Block::new(
                    Tree::new(extent),
                    &request.leaves,
                    &request.anchors,
                    &request.leaves,
                );
                let block = block.expect("the leaves are few and belong to the segment");
                let first_offset = block.offsets().bounds().unwrap_or_default().start;
                match payloads
                    .next()
                    .map(|payload| block.verify(root, payload, |_| None))
                {
                    Some(Ok(verified)) => write_block(groups.index, first_offset, &verified)?,
                    Some(Err(ProofError::RootMismatch)) => {
                        failed_request = Some(request);
                        blocks.push(groups);
                    }
                    _ => blocks.push(groups),
                }
            }
            if blocks.len() < requests.len() {
                fetcher.report_verified_block(source);
            }
            // A source gets a second attempt after it has checked its copy. After one confirmed
            // report, it verifies its other blocks by itself.
            match failed_request {
                Some(request) if checked_sources.insert(source) => {
                    fetcher.report_failed_proof(source, request);
                }
                _ => sources.retain(|&other| other != source),
            }
        }
        Ok(blocks)
    }
}

/// Takes the blocks of the next pull from `blocks`.
fn take_pull<'a>(blocks: &mut impl Iterator<Item = SegmentGroups<'a>>) -> Vec<SegmentGroups<'a>> {
    let (mut pull, mut group_count) = (Vec::new(), 0);
    while group_count < GROUPS_PER_PULL as u64
        && let Some(block) = blocks.next()
    {
        group_count += block.groups.count();
        pull.push(block);
    }
    pull
}
