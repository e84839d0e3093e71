//! What the jobs of automatic repair share, and the job that adds one copy of a batch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cep_core::repair::NodeState;
use cep_core::replication::{BatchCopies, CountedCopies, NodeEntries, Purpose};
use cep_layout::{NodeId, RangeSet, VersionId};
use cep_messages::catalog::CatalogCommand;
use cep_messages::repair::{RepairCommand, RepairCopy, RepairStatus};
use cep_messages::replication::{
    CopyAction, CopyReport, CopyTask, PinRequester, RunId, SegmentBatch, get_key_segments,
};
use cep_messages::session::CallError;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::catalog::CatalogService;
use crate::raft::RaftHandle;

/// The failed downloads, and the repeated refusals, after which one job ends. A node's first refusal
/// is not counted, since any number of full or volatile nodes may be preferred to one with space.
const MAX_ATTEMPT_COUNT: usize = 3;
/// For this long after it has failed to store a copy, a node is the last choice for others, and
/// its further failures are not logged.
const FAILURE_LIFETIME: Duration = Duration::from_secs(60);

/// The time until the next job if a node has failed for the first time, and others may be untried.
const UNTRIED_NODE_DELAY: Duration = Duration::from_secs(2);

/// How often each node has failed to store a copy of one version. The nodes with the fewest failures
/// are chosen, so the jobs try every node, however long each failure takes.
pub(super) type FailureCounts = Arc<Mutex<BTreeMap<NodeId, u32>>>;

#[derive(Clone, Copy)]
pub(super) enum JobResult {
    /// The job has added or deleted a copy.
    Changed,
    Unchanged,
    /// Nothing has changed, and another job may succeed after this time.
    RetryWithin(Duration),
}

/// The number of copies that a version needs, and the nodes on which they count.
#[derive(Clone)]
pub(super) struct Target {
    pub copy_count: u32,
    pub repair_delay: Duration,
    /// Whether no restore may have lost a later target. Otherwise no copy is deleted.
    pub is_current: bool,
    pub nodes: Arc<BTreeMap<NodeId, NodeState>>,
}

impl Target {
    pub fn is_source(&self, node: NodeId) -> bool {
        matches!(
            self.nodes.get(&node),
            Some(NodeState::Alive | NodeState::Draining)
        )
    }
}

/// What the jobs have asked a node to store.
#[derive(Default)]
struct NodeUsage {
    running_count: u64,
    /// The number of jobs with each source.
    source_counts: BTreeMap<NodeId, u64>,
    failed_at: Option<Instant>,
}

fn is_recent(failed_at: &Instant) -> bool {
    failed_at.elapsed() < FAILURE_LIFETIME
}

/// What the jobs of one leader share.
pub(super) struct Context {
    pub raft: RaftHandle,
    catalog: CatalogService,
    pub status: Arc<Mutex<RepairStatus>>,
    nodes: Mutex<Arc<NodeEntries>>,
    usage: Mutex<BTreeMap<NodeId, NodeUsage>>,
    /// When the lack of a node for a further copy was last logged.
    shortage_logged_at: Mutex<Option<Instant>>,
    /// The run of all additions, since a node checks its indexes once for each run.
    run: RunId,
}

impl Context {
    pub fn new(
        raft: RaftHandle,
        catalog: CatalogService,
        status: Arc<Mutex<RepairStatus>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            raft,
            catalog,
            status,
            nodes: Mutex::default(),
            usage: Mutex::default(),
            shortage_logged_at: Mutex::default(),
            run: rand::random(),
        })
    }

    pub fn set_nodes(&self, nodes: NodeEntries) {
        *self.nodes.lock() = Arc::new(nodes);
    }

    pub fn get_nodes(&self) -> Arc<NodeEntries> {
        self.nodes.lock().clone()
    }

    pub async fn propose(&self, command: RepairCommand) -> Result<(), CallError> {
        let command = CatalogCommand::Repair(command);
        self.catalog.propose(command).await.map(drop)
    }

    /// Gives the bytes of `batch` that are below `target` one more copy, preferably from `source`.
    pub async fn add_copy(
        self: Arc<Self>,
        version: VersionId,
        target: Target,
        batch: SegmentBatch,
        source: NodeId,
        failure_counts: FailureCounts,
    ) -> JobResult {
        let mut sources = batch.holders.clone();
        sources.retain(|&node| target.is_source(node));
        sources.sort_by_key(|&node| node != source);
        let is_awaited = |node: &&NodeId| target.nodes.get(node) == Some(&NodeState::Awaited);
        let mut awaited_count = batch.holders.iter().filter(is_awaited).count();
        let (mut copies, nodes) = (
            BatchCopies::new(batch, Purpose::Replication),
            self.get_nodes(),
        );
        let (repair_delay, mut retry_delay) = (target.repair_delay, Duration::MAX);
        let list = |&node| {
            let segments = &copies.batch.segments;
            self.run_task(
                version,
                node,
                self.run,
                segments,
                CopyAction::ListKnownCopies { repair_delay },
            )
        };
        for (result, &node) in join_all(sources.iter().map(list))
            .await
            .into_iter()
            .zip(&sources)
        {
            match (result, nodes.get(&node)) {
                (Ok(mut report), Some(entry)) => {
                    let (missing_keys, delay) = (report.awaited.take())
                        .map_or((RangeSet::new(), Duration::MAX), |awaited| *awaited);
                    retry_delay = retry_delay.min(delay);
                    // A blocked file is not yet damaged, nor is one that has just vanished.
                    let awaited_keys = report.untested_keys.union(&missing_keys);
                    report.missing_keys = report.missing_keys.subtract(&awaited_keys);
                    report.uncounted_keys = report.uncounted_keys.subtract(&awaited_keys);
                    let segments = copies.batch.segments.clone();
                    copies.add_report(node, entry.incarnation, &segments, &report);
                }
                (Err(CallError::Retry(_)), _) => awaited_count += 1,
                _ => {}
            }
        }
        self.list_leaving_files(version, &mut copies, &nodes).await;
        let copy_count = (target.copy_count as usize).saturating_sub(awaited_count);
        let keys = copies.find_underreplicated(&nodes, copy_count);
        let keys = keys.subtract(&copies.find_unverified());

        let (mut tried_nodes, mut attempt_count) = (BTreeSet::new(), 0);
        while !keys.is_empty() && attempt_count < MAX_ATTEMPT_COUNT {
            let counted = copies.count_copies(&nodes);
            let candidates = nodes.keys().filter(|node| !tried_nodes.contains(*node));
            let Some(node) =
                self.reserve_target(&counted, candidates, &keys, source, &failure_counts)
            else {
                break;
            };
            tried_nodes.insert(node);
            let shared_keys = counted.find_shared_keys(node).intersect(&keys);
            let mut sources = sources.clone();
            sources.sort_by_key(|&source| source != node);
            let action = CopyAction::Pin {
                sources,
                shared_segments: get_key_segments(&shared_keys),
                requester: PinRequester::Repair,
            };
            let segments = get_key_segments(&keys);
            let result = self.store_copy(version, node, &segments, action).await;
            let mut usage = self.usage.lock();
            let usage = usage.entry(node).or_default();
            usage.running_count -= 1;
            let (has_downloaded, error) = match result {
                Ok(report) if !report.has_failed_download() => {
                    return match report.copied_bytes > 0 && !report.missing_keys.intersects(&keys) {
                        true => JobResult::Changed,
                        false => JobResult::RetryWithin(retry_delay),
                    };
                }
                Ok(report) => {
                    // The next node is then far from this one.
                    copies.add_report(node, nodes[&node].incarnation, &segments, &report);
                    (true, format!("node {node} reaches no source"))
                }
                Err(CallError::NotFound(_)) => return JobResult::Unchanged,
                Err(error) => (false, error.to_string()),
            };
            let mut failure_counts = failure_counts.lock();
            let failure_count = failure_counts.entry(node).or_default();
            *failure_count += 1;
            if *failure_count == 1 {
                retry_delay = retry_delay.min(UNTRIED_NODE_DELAY);
            }
            let is_repeated = usage
                .failed_at
                .replace(Instant::now())
                .is_some_and(|time| is_recent(&time));
            if !is_repeated {
                tracing::warn!("cannot repair: {error}");
            }
            attempt_count += usize::from(has_downloaded || is_repeated);
        }
        if !keys.is_empty() && tried_nodes.is_empty() {
            let mut logged_at = self.shortage_logged_at.lock();
            if logged_at.filter(is_recent).is_none() {
                *logged_at = Some(Instant::now());
                tracing::warn!(
                    "cannot repair: too few nodes are alive and not draining for {} copies",
                    target.copy_count
                );
            }
        }
        JobResult::RetryWithin(retry_delay)
    }

    /// Asks the running nodes whose files do not count in `copies` which files those are.
    pub async fn list_leaving_files(
        &self,
        version: VersionId,
        copies: &mut BatchCopies,
        nodes: &NodeEntries,
    ) {
        let mut unlisted = Vec::from_iter(copies.iter_unlisted(nodes));
        unlisted.retain(|(_, entry)| entry.is_alive());
        for (node, _) in unlisted {
            let action = CopyAction::ListFiles {
                is_pinned_only: false,
            };
            let task = self.run_task(version, node, self.run, &copies.batch.segments, action);
            if let Ok(report) = task.await {
                copies.add_files(node, &report);
            }
        }
    }

    /// Chooses the one of `candidates` that stores `keys` from `source`, and counts its job as running.
    fn reserve_target<'a>(
        &self,
        copies: &CountedCopies,
        candidates: impl Iterator<Item = &'a NodeId>,
        keys: &RangeSet,
        source: NodeId,
        failure_counts: &FailureCounts,
    ) -> Option<NodeId> {
        let mut usages = self.usage.lock();
        let failure_counts = failure_counts.lock();
        let costs = candidates.filter_map(|&node| {
            let cost = copies.get_target_cost(node, keys)?;
            let usage = usages.entry(node).or_default();
            let failure = usage.failed_at.filter(is_recent);
            // The idlest node has just finished the previous batch of `source`. If it got them all,
            // it alone would have to send them when `source` dies.
            let load = usage.running_count + usage.source_counts.get(&source).unwrap_or(&0);
            Some((
                failure_counts.get(&node),
                failure,
                cost,
                load,
                usage.running_count,
                rand::random::<u32>(),
                node,
            ))
        });
        let (.., node) = costs.min()?;
        let usage = usages.entry(node).or_default();
        usage.running_count += 1;
        *usage.source_counts.entry(source).or_default() += 1;
        Some(node)
    }

    async fn store_copy(
        &self,
        version: VersionId,
        node: NodeId,
        segments: &RangeSet,
        action: CopyAction,
    ) -> Result<CopyReport, CallError> {
        let mut report = self
            .run_task(version, node, self.run, segments, action)
            .await?;
        self.status.lock().copied_bytes += report.copied_bytes;
        if let Some(binding) = report.added_binding.take() {
            let copy = RepairCopy {
                version,
                node,
                binding,
            };
            self.propose(RepairCommand::RecordCopy(copy)).await?;
        }
        Ok(report)
    }

    /// Fails with `Retry` if the node is unreachable.
    pub async fn run_task(
        &self,
        version: VersionId,
        node: NodeId,
        run: RunId,
        segments: &RangeSet,
        action: CopyAction,
    ) -> Result<CopyReport, CallError> {
        let task = CopyTask {
            run,
            segments: segments.clone(),
            action,
        };
        (self
            .catalog
            .run_copy_task(version, node, task, CallError::Retry))
        .await
    }
}
