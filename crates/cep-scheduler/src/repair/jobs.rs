//! The two jobs of automatic repair: adding one copy of a batch, and deleting one surplus copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cep_core::repair::NodeState;
use cep_core::replication::{BatchCopies, NodeEntries};
use cep_layout::{NodeId, RangeSet, VersionId};
use cep_messages::catalog::CatalogCommand;
use cep_messages::repair::{RepairCommand, RepairCopy, RepairStatus};
use cep_messages::replication::{
    CopyAction, CopyReport, CopyTask, RunId, SegmentBatch, get_key_segments,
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

/// The number of copies that a version needs, and the nodes on which they count.
#[derive(Clone)]
pub(super) struct Target {
    pub copy_count: u32,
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

    fn get_nodes(&self) -> Arc<NodeEntries> {
        self.nodes.lock().clone()
    }

    pub async fn propose(&self, command: RepairCommand) -> Result<(), CallError> {
        let command = CatalogCommand::Repair(command);
        self.catalog.propose(command).await.map(drop)
    }

    /// Gives the bytes of `batch` that are below `target` one more copy, preferably from `source`.
    /// Returns whether it has.
    pub async fn add_copy(
        self: Arc<Self>,
        version: VersionId,
        target: Target,
        batch: SegmentBatch,
        source: NodeId,
    ) -> bool {
        let mut sources = batch.holders.clone();
        sources.retain(|&node| target.is_source(node));
        sources.sort_by_key(|&node| node != source);
        let is_awaited = |node: &&NodeId| target.nodes.get(node) == Some(&NodeState::Awaited);
        let mut awaited_count = batch.holders.iter().filter(is_awaited).count();
        let (mut copies, nodes) = (BatchCopies::new(batch), self.get_nodes());
        let list = |&node| {
            let segments = &copies.batch.segments;
            self.run_task(
                version,
                node,
                self.run,
                segments,
                CopyAction::ListKnownCopies,
            )
        };
        for (result, &node) in join_all(sources.iter().map(list))
            .await
            .into_iter()
            .zip(&sources)
        {
            match (result, nodes.get(&node)) {
                (Ok(mut report), Some(entry)) => {
                    // A blocked file is not yet damaged.
                    report.missing_keys = report.missing_keys.subtract(&report.untested_keys);
                    report.uncounted_keys = report.uncounted_keys.subtract(&report.untested_keys);
                    let segments = copies.batch.segments.clone();
                    copies.add_report(node, entry.incarnation, &segments, &report);
                }
                (Err(CallError::Retry(_)), _) => awaited_count += 1,
                _ => {}
            }
        }
        let copy_count = (target.copy_count as usize).saturating_sub(awaited_count);
        let keys = copies.find_underreplicated(&nodes, copy_count);
        let keys = keys.subtract(&copies.find_unverified());

        let (mut tried_nodes, mut attempt_count) = (BTreeSet::new(), 0);
        while !keys.is_empty()
            && attempt_count < MAX_ATTEMPT_COUNT
            && let Some(node) = self.reserve_target(&copies, &nodes, &keys, source, &tried_nodes)
        {
            tried_nodes.insert(node);
            let shared_keys = copies.find_shared_keys(&nodes, node).intersect(&keys);
            let mut sources = sources.clone();
            sources.sort_by_key(|&source| source != node);
            let action = CopyAction::Pin {
                sources,
                shared_segments: get_key_segments(&shared_keys),
                is_repair: true,
            };
            let result = self
                .store_copy(version, node, &get_key_segments(&keys), action)
                .await;
            let mut usage = self.usage.lock();
            let usage = usage.entry(node).or_default();
            usage.running_count -= 1;
            let (has_downloaded, error) = match result {
                Ok(report) if !report.has_failed_download() => {
                    return report.copied_bytes > 0 && !report.missing_keys.intersects(&keys);
                }
                Ok(_) => (true, format!("node {node} reaches no source")),
                Err(CallError::NotFound(_)) => return false,
                Err(error) => (false, error.to_string()),
            };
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
        false
    }

    /// Chooses the node that stores `keys` of `copies` from `source`, and counts its job as running.
    fn reserve_target(
        &self,
        copies: &BatchCopies,
        nodes: &NodeEntries,
        keys: &RangeSet,
        source: NodeId,
        excluded_nodes: &BTreeSet<NodeId>,
    ) -> Option<NodeId> {
        let mut usages = self.usage.lock();
        let candidates = nodes.keys().filter(|node| !excluded_nodes.contains(node));
        let costs = candidates.filter_map(|&node| {
            let cost = copies.get_target_cost(nodes, node, keys)?;
            let usage = usages.entry(node).or_default();
            let failure = usage.failed_at.filter(is_recent);
            // The idlest node has just finished the previous batch of `source`. If it got them all,
            // it alone would have to send them when `source` dies.
            let load = usage.running_count + usage.source_counts.get(&source).unwrap_or(&0);
            Some((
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

    /// Deletes `copy` if each of its bytes has `copy_count` others. Returns whether it has.
    pub async fn delete_copy(self: Arc<Self>, copy: RepairCopy, copy_count: u32) -> bool {
        let result = self.try_delete_copy(copy, copy_count).await;
        result.unwrap_or_else(|error| {
            tracing::info!("keeping a surplus copy: {error}");
            false
        })
    }

    async fn try_delete_copy(&self, copy: RepairCopy, copy_count: u32) -> Result<bool, CallError> {
        let (version, segments, run) = (copy.version, &copy.binding.segments, rand::random());
        // The count precedes all checks, so the commit fails if one of them may have been overtaken.
        self.raft.wait_for_read_barrier().await?;
        let (deletion_count, sealed) = self.raft.read(|state| {
            let deletion_count = state.catalog.get_repair_state().deletion_count;
            (
                deletion_count,
                state.catalog.require_sealed(version).cloned(),
            )
        });
        let sealed = sealed?;
        let mut batches = Vec::new();
        // Nothing is hashed if the holders already know that they have too few copies.
        for action in [CopyAction::ListKnownCopies, CopyAction::Check] {
            batches.clear();
            let mut ids = segments.iter().flatten().map(|id| id as u32);
            for batch in sealed.group_segments(&mut ids, u64::MAX) {
                let mut copies = BatchCopies::new(batch);
                copies.batch.holders.retain(|&holder| holder != copy.node);
                let collection =
                    self.collect_reports(version, run, &action, &mut copies, copy_count);
                if !collection.await {
                    return Ok(false);
                }
                batches.push(copies);
            }
        }
        self.run_task(
            version,
            copy.node,
            run,
            segments,
            CopyAction::PrepareDeletion,
        )
        .await?;
        // A disk may have failed while the others were hashed.
        let mut witnesses = BTreeSet::new();
        for copies in &mut batches {
            let nodes = self.get_nodes();
            for (node, segments) in copies.list_reported_segments(&nodes) {
                let report = self.run_task(version, node, run, &segments, CopyAction::Recheck);
                copies.add_report(node, nodes[&node].incarnation, &segments, &report.await?);
                witnesses.insert(node);
            }
        }
        let nodes = self.get_nodes();
        let is_unchanged = |node: &NodeId| {
            let current = self.raft.read(|state| Some(state.nodes.get(*node)?.peer));
            current == nodes.get(node).map(|entry| entry.incarnation)
        };
        let has_target = |copies: &BatchCopies| {
            (copies.find_underreplicated(&nodes, copy_count as usize)).is_empty()
        };
        if !(witnesses.iter().all(is_unchanged) && batches.iter().all(has_target)) {
            return Ok(false);
        }
        self.propose(RepairCommand::ReleaseCopy {
            copy: copy.clone(),
            witnesses: witnesses.into_iter().collect(),
            copy_count,
            deletion_count,
        })
        .await?;
        let action = CopyAction::Delete {
            number: copy.binding.number,
        };
        let report = self
            .run_task(version, copy.node, run, segments, action)
            .await?;
        self.status.lock().deleted_bytes += report.deleted_bytes;
        self.propose(RepairCommand::ForgetCopy(copy)).await?;
        Ok(true)
    }

    /// Has holders run `action` until they have reported `copy_count` copies. Returns whether they have.
    async fn collect_reports(
        &self,
        version: VersionId,
        run: RunId,
        action: &CopyAction,
        copies: &mut BatchCopies,
        copy_count: u32,
    ) -> bool {
        let (nodes, segments) = (self.get_nodes(), copies.batch.segments.clone());
        let mut holders = copies.batch.holders.clone();
        holders.retain(|node| nodes.get(node).is_some_and(|entry| entry.is_eligible()));
        if holders.len() < copy_count as usize {
            return false;
        }
        for node in holders {
            let check = self.run_task(version, node, run, &segments, action.clone());
            if let Ok(report) = check.await {
                copies.add_report(node, nodes[&node].incarnation, &segments, &report);
            }
            if (copies.find_underreplicated(&nodes, copy_count as usize)).is_empty() {
                return true;
            }
        }
        false
    }

    /// Fails with `Retry` if the node is unreachable.
    async fn run_task(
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
