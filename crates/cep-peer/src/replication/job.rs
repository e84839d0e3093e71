//! Runs passes over the incomplete batches of a drain, a replication or a scrub.
//!
//! A job succeeds only if every batch is complete according to a list of nodes that was read after
//! the last report, and after a recheck of its copies, whose disks may have failed during the job.
//! A node that starts to drain later has the counted copies in its own drain.
//!
//! The placement can grow during a job. The job starts over if that may change its outcome. A removal can
//! release segments during a job, and repair can delete copies, so findings count only for those that the
//! catalog still lists afterwards.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cep_core::monitor::UNAVAILABLE_THRESHOLD;
use cep_core::replication::{BatchCopies, NodeEntries};
use cep_layout::{NodeId, RangeSet, VersionId, VersionInfo};
use cep_messages::catalog::CatalogReply;
use cep_messages::replication::{
    CopyAction, CopyReport, CopyTask, NodeEntry, ReplicationCall, RunId, get_group_keys,
    get_key_segments,
};
use cep_session::{Error, ErrorKind, SchedulerClient, describe_wrong_reply};
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::goal::{Batch, Goal};
use super::leases::apply_renewals;
use super::listing::{list_batches, list_nodes, select_placed_segments};
use super::progress::run_with_reports;
use super::retries::RetrySchedule;
use super::unrecorded::record_stored_copies;
use super::{Outcome, Progress};

/// The batches in progress. Each has one call, and a connection executes at most 64.
const CONCURRENT_BATCH_COUNT: usize = 48;
/// The tasks of one job on one node. They continue there if the job is interrupted.
const TASKS_PER_NODE: usize = 2;
const NODE_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// The job's use of one node.
struct NodeUsage {
    task_permits: Arc<Semaphore>,
    assigned_bytes: u64,
    /// The size of the batches of its running tasks.
    running_bytes: u64,
    /// A failure in this pass, and the batch size from which it excludes the node.
    failure: Option<(u64, Error)>,
}

enum Step {
    ListKnownDamage,
    ListFiles,
    Check,
    Recheck { segments: RangeSet },
    Pin { keys: RangeSet },
}

pub(super) struct Job<'a> {
    client: &'a SchedulerClient,
    goal: Goal,
    /// The subcommand and its arguments, for the status.
    command: String,
    run: RunId,
    progress: &'a Mutex<Progress>,
    nodes: Mutex<Arc<NodeEntries>>,
    usage: Mutex<BTreeMap<NodeId, NodeUsage>>,
}

impl<'a> Job<'a> {
    pub(super) fn new(
        client: &'a SchedulerClient,
        goal: Goal,
        command: String,
        progress: &'a Mutex<Progress>,
    ) -> Self {
        Self {
            client,
            goal,
            command,
            run: rand::random(),
            progress,
            nodes: Mutex::default(),
            usage: Mutex::default(),
        }
    }

    /// Works on the segments of the layers `versions` that the version `used_by` uses, or that any does.
    pub(super) async fn run(
        &self,
        versions: &[VersionInfo],
        used_by: Option<VersionId>,
    ) -> Result<Outcome, Error> {
        let job = self.reach_goal(versions, used_by);
        run_with_reports(self.client, self.run, &self.command, self.progress, job).await
    }

    async fn reach_goal(
        &self,
        versions: &[VersionInfo],
        used_by: Option<VersionId>,
    ) -> Result<Outcome, Error> {
        let mut batches = self.collect_batches(versions, used_by).await?;
        loop {
            let mut outcome = self.process_batches(&mut batches).await?;
            let drained_node = self.goal.get_drained_node();
            if let Some(node) = drained_node {
                let error = record_stored_copies(self.client, node).await?;
                outcome.error = outcome.error.or(error);
            }
            let lacks_bytes = !outcome.unavailable.is_empty() || !outcome.untested.is_empty();
            let has_findings = outcome.error.is_some() || !outcome.damage.is_empty();
            if drained_node.is_some() || has_findings {
                let known = collect_placement(&batches);
                let current = self.collect_batches(versions, used_by).await?;
                let placement = collect_placement(&current);
                let is_outdated = placement.iter().any(|(key, segments)| {
                    (Some(key.1) == drained_node || lacks_bytes)
                        && known
                            .get(key)
                            .is_none_or(|known| !segments.subtract(known).is_empty())
                });
                if is_outdated {
                    batches = current;
                    continue;
                }
                if has_findings
                    && (remove_released_segments(&mut batches, &current)
                        || drained_node.is_none()
                            && remove_deleted_copies(&mut batches, &placement))
                {
                    continue;
                }
            }
            if outcome.error.is_some()
                || matches!(self.goal, Goal::Scrub)
                || self.confirm_goal(&mut batches).await?
            {
                return Ok(outcome);
            }
        }
    }

    /// Rechecks the copies that count, and returns whether all batches are still complete.
    async fn confirm_goal(&self, batches: &mut [Batch<'_>]) -> Result<bool, Error> {
        let nodes = &self.refresh_nodes().await?;
        stream::iter(batches.iter_mut())
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_BATCH_COUNT, |batch| {
                self.recheck_batch(batch, nodes)
            })
            .await?;
        let nodes = self.refresh_nodes().await?;
        let is_complete = |Batch { copies, .. }: &Batch| {
            // The drained node may have been dead until now.
            let mut unlisted = copies.iter_unlisted(&nodes);
            self.goal.is_reached(copies, &nodes)
                && !unlisted.any(|(node, entry)| {
                    !entry.is_alive() && Some(node) == self.goal.get_drained_node()
                })
        };
        Ok(batches.iter().all(is_complete))
    }

    async fn recheck_batch(&self, batch: &mut Batch<'_>, nodes: &NodeEntries) -> Result<(), Error> {
        for (node, segments) in batch.copies.list_reported_segments(nodes) {
            let report = self
                .run_step(batch, node, Step::Recheck { segments })
                .await?;
            if report.is_none() {
                batch.copies.remove_report(node);
            }
        }
        Ok(())
    }

    async fn process_batches(&self, batches: &mut [Batch<'_>]) -> Result<Outcome, Error> {
        let sizes = batches.iter().map(|batch| batch.copies.batch.byte_count);
        self.progress.lock().total_bytes = sizes.sum();
        let run = async {
            let nodes = self.run_passes(batches).await?;
            self.collect_facts(batches, nodes).await
        };
        let nodes = tokio::select! {
            nodes = run => nodes?,
            error = self.watch_nodes() => return Err(error),
        };
        let usage = std::mem::take(&mut *self.usage.lock()).into_iter();
        let failures = usage.filter_map(|(node, usage)| Some((node, usage.failure?.1)));
        Outcome::collect(self.client, self.goal, batches, &nodes, &failures.collect()).await
    }

    /// Returns the batches in random order, which spreads those in progress over the nodes.
    async fn collect_batches<'v>(
        &self,
        versions: &'v [VersionInfo],
        used_by: Option<VersionId>,
    ) -> Result<Vec<Batch<'v>>, Error> {
        let node = self.goal.get_drained_node();
        let mut batches = Vec::new();
        for version in versions {
            let listed = match list_batches(self.client, version.id, used_by, node).await {
                Err(error) if self.goal.ignores_error(&error) => continue,
                result => result?,
            };
            for mut batch in listed {
                batch.holders.shuffle(&mut rand::rng());
                batches.push(Batch {
                    version,
                    copies: BatchCopies::new(batch, self.goal.get_purpose()),
                    unavailable_keys: RangeSet::new(),
                });
            }
        }
        batches.shuffle(&mut rand::rng());
        Ok(batches)
    }

    /// Returns the nodes as they were after the last pass.
    async fn run_passes(&self, batches: &mut [Batch<'_>]) -> Result<Arc<NodeEntries>, Error> {
        let (mut schedule, mut has_completed_pass) = (RetrySchedule::default(), false);
        loop {
            let nodes = self.refresh_nodes().await?;
            let pending = batches
                .iter_mut()
                .filter(|batch| !self.goal.is_reached(&batch.copies, &nodes));
            let pending: Vec<_> = pending.collect();
            let pending_bytes = pending
                .iter()
                .map(|batch| batch.copies.batch.byte_count)
                .sum();
            let total_bytes = self.progress.lock().total_bytes;
            self.progress.lock().completed_bytes = total_bytes - pending_bytes;
            if pending.is_empty() {
                return Ok(nodes);
            }
            match schedule.take_delay(pending_bytes, has_completed_pass) {
                Some(delay) => sleep(delay).await,
                None => return Ok(nodes),
            }
            self.usage
                .lock()
                .values_mut()
                .for_each(|usage| usage.failure = None);
            stream::iter(pending)
                .map(Ok)
                .try_for_each_concurrent(CONCURRENT_BATCH_COUNT, |batch| self.process_batch(batch))
                .await?;
            has_completed_pass = self.progress.lock().completed_bytes == total_bytes;
        }
    }

    /// Waits until each silent holder of an incomplete batch has returned or has lost its lease, and
    /// asks the holders of unobtained keys what they lack. Returns the nodes as they were afterwards.
    async fn collect_facts(
        &self,
        batches: &mut [Batch<'_>],
        mut nodes: Arc<NodeEntries>,
    ) -> Result<Arc<NodeEntries>, Error> {
        let incomplete = Vec::from_iter(batches.iter_mut().filter(|batch| {
            !self.goal.is_reached(&batch.copies, &nodes)
                || !self.goal.find_unobtained(batch, &nodes).is_empty()
        }));
        if incomplete.is_empty() {
            return Ok(nodes);
        }
        let holders = incomplete
            .iter()
            .flat_map(|batch| &batch.copies.batch.holders);
        let holders = BTreeSet::from_iter(holders.copied());
        let is_undecided = |entry: &NodeEntry| !entry.is_alive() && !entry.is_lease_expired;
        let deadline = Instant::now() + UNAVAILABLE_THRESHOLD + NODE_REFRESH_INTERVAL;
        nodes = self.refresh_leases(&holders).await?;
        while Instant::now() < deadline
            && holders
                .iter()
                .filter_map(|node| nodes.get(node))
                .any(is_undecided)
        {
            sleep(NODE_REFRESH_INTERVAL).await;
            nodes = self.refresh_leases(&holders).await?;
        }
        stream::iter(incomplete)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_BATCH_COUNT, |batch| {
                self.list_absences(batch, &nodes)
            })
            .await?;
        self.refresh_leases(&holders).await
    }

    /// Like [`Self::refresh_nodes`], with the leases of `holders` at all replicas.
    async fn refresh_leases(&self, holders: &BTreeSet<NodeId>) -> Result<Arc<NodeEntries>, Error> {
        let mut nodes = self.refresh_nodes().await?;
        apply_renewals(
            self.client,
            holders.iter().copied(),
            Arc::make_mut(&mut nodes),
        )
        .await;
        Ok(nodes)
    }

    async fn list_absences(&self, batch: &mut Batch<'_>, nodes: &NodeEntries) -> Result<(), Error> {
        if !self.goal.find_unobtained(batch, nodes).is_empty() {
            for node in batch.copies.batch.holders.clone() {
                self.run_step(batch, node, Step::ListKnownDamage).await?;
            }
        }
        Ok(())
    }

    async fn watch_nodes(&self) -> Error {
        loop {
            sleep(NODE_REFRESH_INTERVAL).await;
            if let Err(error) = self.refresh_nodes().await {
                return error;
            }
        }
    }

    /// Fails if the drain has been cancelled, since the node may then have gained segments.
    async fn refresh_nodes(&self) -> Result<Arc<NodeEntries>, Error> {
        let nodes = Arc::new(list_nodes(self.client).await?);
        if let Goal::Drain { node, drain } = self.goal
            && nodes.get(&node).and_then(|entry| entry.drain) != Some(drain)
        {
            let message = format_args!("the drain of node {node} was cancelled");
            return Err(Error::new(ErrorKind::Cancelled, message));
        }
        let in_flight = nodes.iter().map(|(&node, entry)| {
            self.with_usage(node, |usage| usage.running_bytes.min(entry.processed_bytes))
        });
        self.progress.lock().in_flight_bytes = in_flight.sum();
        *self.nodes.lock() = nodes.clone();
        Ok(nodes)
    }

    /// Checks holders, and then adds copies, until the goal is reached or no node is left to try.
    async fn process_batch(&self, batch: &mut Batch<'_>) -> Result<(), Error> {
        let byte_count = batch.copies.batch.byte_count;
        let (mut checked, mut targets) = (BTreeSet::new(), BTreeSet::new());
        let mut listed = BTreeSet::new();
        batch.unavailable_keys = RangeSet::new();
        loop {
            let nodes = self.nodes.lock().clone();
            if self.goal.is_reached(&batch.copies, &nodes) {
                if let Goal::Replicate { .. } = self.goal {
                    self.repair_surplus_copies(batch, &nodes).await?;
                }
                let mut progress = self.progress.lock();
                progress.completed_bytes += byte_count;
                progress.in_flight_bytes = progress.in_flight_bytes.saturating_sub(byte_count);
                return Ok(());
            }
            let leaving = (batch.copies.iter_unlisted(&nodes))
                .find(|(node, entry)| entry.is_alive() && listed.insert(*node));
            if let Some((node, _)) = leaving.filter(|_| !matches!(self.goal, Goal::Scrub)) {
                self.run_step(batch, node, Step::ListFiles).await?;
                continue;
            }
            let holder = self
                .goal
                .iter_unchecked(&batch.copies, &nodes)
                .find(|&node| checked.insert(node));
            if let Some(holder) = holder {
                self.run_step(batch, holder, Step::Check).await?;
                continue;
            }
            let keys = self
                .goal
                .find_underreplicated(&batch.copies, &nodes)
                .subtract(&batch.unavailable_keys);
            let candidates = nodes
                .keys()
                .filter(|&node| !keys.is_empty() && !targets.contains(node));
            let counted = batch.copies.count_copies(&nodes);
            let costs = candidates
                .filter(|&&node| !self.has_failed(node, byte_count))
                .filter_map(|&node| {
                    let cost = counted.get_target_cost(node, &keys)?;
                    let assigned_bytes = self.with_usage(node, |usage| usage.assigned_bytes);
                    Some((cost, assigned_bytes, rand::random::<u32>(), node))
                });
            let Some((.., target)) = costs.min() else {
                return Ok(());
            };
            targets.insert(target);
            self.with_usage(target, |usage| usage.assigned_bytes += byte_count);
            self.run_step(batch, target, Step::Pin { keys }).await?;
        }
    }

    /// Repairs the known damage of the copies beyond the goal, which a scrub would list.
    async fn repair_surplus_copies(
        &self,
        batch: &mut Batch<'_>,
        nodes: &NodeEntries,
    ) -> Result<(), Error> {
        let damage = batch.copies.iter_damage();
        let mut damage: BTreeMap<_, _> = damage.map(|(node, keys)| (node, keys.clone())).collect();
        for node in self.goal.iter_unchecked(&batch.copies, nodes).collect_vec() {
            let report = self.run_step(batch, node, Step::ListKnownDamage).await?;
            damage.extend(report.map(|report| (node, report.damaged_keys)));
        }
        for (node, keys) in damage {
            if !nodes.get(&node).is_some_and(NodeEntry::is_eligible) {
                continue;
            }
            // A copy that repair has deleted is not damaged.
            let segments = get_key_segments(&keys);
            let placed = select_placed_segments(self.client, batch.version.id, node, &segments);
            let keys = keys.intersect(&get_group_keys(&placed.await?));
            if !keys.is_empty() {
                self.run_step(batch, node, Step::Pin { keys }).await?;
            }
        }
        Ok(())
    }

    /// Records and returns the report of `node`, or records its failure. An error ends the job.
    async fn run_step(
        &self,
        batch: &mut Batch<'_>,
        node: NodeId,
        step: Step,
    ) -> Result<Option<CopyReport>, Error> {
        let permits = self.with_usage(node, |usage| usage.task_permits.clone());
        let _permit = permits.acquire().await;
        let nodes = self.nodes.lock().clone();
        let byte_count = batch.copies.batch.byte_count;
        let required_bytes = if let Step::Pin { .. } = step {
            byte_count
        } else {
            0
        };
        let is_usable =
            |entry: &&NodeEntry| entry.is_alive() && !self.has_failed(node, required_bytes);
        let Some(entry) = nodes.get(&node).filter(is_usable) else {
            return Ok(None);
        };
        let task = self.create_task(&batch.copies, &nodes, node, &step);
        let (version, segments) = (batch.version.id, task.segments.clone());
        let call = ReplicationCall::RunCopyTask {
            version,
            node,
            task,
        };
        self.with_usage(node, |usage| usage.running_bytes += byte_count);
        let result = self.client.call_catalog(call.into()).await;
        self.with_usage(node, |usage| usage.running_bytes -= byte_count);
        let report = match result {
            Ok(CatalogReply::Copies(report)) => report,
            Ok(_) => return Err(describe_wrong_reply("catalog")),
            Err(error) if self.goal.ignores_error(&error) => {
                batch.copies.batch.segments = RangeSet::new();
                return Ok(None);
            }
            Err(error) if matches!(error.kind(), ErrorKind::Other | ErrorKind::Invalid) => {
                self.record_failure(node, required_bytes, error);
                return Ok(None);
            }
            Err(error) => return Err(error),
        };
        let (copies, incarnation) = (&mut batch.copies, entry.incarnation);
        match step {
            Step::ListKnownDamage => copies.add_absences(node, incarnation, &segments, &report),
            Step::ListFiles => copies.add_files(node, &report),
            _ => copies.add_report(node, incarnation, &segments, &report),
        }
        self.progress.lock().copied_bytes += report.copied_bytes;
        if let Step::Pin { .. } = step {
            batch.unavailable_keys = batch.unavailable_keys.union(&report.missing_keys);
        }
        if report.has_failed_download() && !self.has_failed(node, u64::MAX) {
            let sources = report.unreachable_sources.iter();
            let names = sources.filter_map(|source| Some(&nodes.get(source)?.name));
            let message = format!(
                "node {:?} cannot pull from {:?}",
                entry.name,
                names.format(", ")
            );
            // It may reach the sources of other batches, so no batch size excludes it.
            self.record_failure(node, u64::MAX, Error::other(message));
        }
        Ok(Some(report))
    }

    fn create_task(
        &self,
        copies: &BatchCopies,
        nodes: &NodeEntries,
        node: NodeId,
        step: &Step,
    ) -> CopyTask {
        let (segments, action) = match step {
            Step::ListKnownDamage => (copies.batch.segments.clone(), CopyAction::ListKnownDamage),
            Step::ListFiles => (
                copies.batch.segments.clone(),
                CopyAction::ListFiles {
                    is_pinned_only: false,
                },
            ),
            Step::Check => (
                get_key_segments(&copies.find_untested(nodes, node)),
                CopyAction::Check,
            ),
            Step::Recheck { segments } => (segments.clone(), CopyAction::Recheck),
            Step::Pin { keys } => {
                let mut sources = copies.batch.holders.clone();
                sources.retain(|source| nodes.get(source).is_some_and(NodeEntry::is_alive));
                sources.sort_by_key(|&source| Reverse(source == node));
                let shared_segments = get_key_segments(
                    &copies
                        .count_copies(nodes)
                        .find_shared_keys(node)
                        .intersect(keys),
                );
                (
                    get_key_segments(keys),
                    CopyAction::Pin {
                        sources,
                        shared_segments,
                        requester: self.goal.get_requester(),
                    },
                )
            }
        };
        CopyTask {
            run: self.run,
            segments,
            action,
        }
    }

    fn record_failure(&self, node: NodeId, required_bytes: u64, error: Error) {
        tracing::info!("{error}");
        self.with_usage(node, |usage| usage.failure = Some((required_bytes, error)));
    }

    /// Returns whether a task of `node` that needs `required_bytes` of space is futile in this pass.
    fn has_failed(&self, node: NodeId, required_bytes: u64) -> bool {
        self.with_usage(
            node,
            |usage| matches!(usage.failure, Some((bytes, _)) if bytes <= required_bytes),
        )
    }

    fn with_usage<T>(&self, node: NodeId, access: impl FnOnce(&mut NodeUsage) -> T) -> T {
        access(self.usage.lock().entry(node).or_insert_with(|| NodeUsage {
            task_permits: Arc::new(Semaphore::new(TASKS_PER_NODE)),
            assigned_bytes: 0,
            running_bytes: 0,
            failure: None,
        }))
    }
}

/// Removes the segments that `current` lacks from `batches`, and returns whether there were any.
fn remove_released_segments(batches: &mut [Batch], current: &[Batch]) -> bool {
    let runs = current.iter().flat_map(|batch| {
        let runs = batch.copies.batch.segments.iter();
        runs.map(|run| (batch.version.id, run))
    });
    let layers = runs.into_group_map().into_iter();
    let used = BTreeMap::from_iter(layers.map(|(id, runs)| (id, RangeSet::from_iter(runs))));
    let (no_segments, mut is_changed) = (RangeSet::new(), false);
    for batch in batches {
        let segments = used.get(&batch.version.id).unwrap_or(&no_segments);
        is_changed |= batch.copies.retain_segments(segments);
    }
    is_changed
}

/// Removes the damage of the copies that `placement` lacks from `batches`, and returns whether there was any.
fn remove_deleted_copies(
    batches: &mut [Batch],
    placement: &BTreeMap<(VersionId, NodeId), RangeSet>,
) -> bool {
    let (no_segments, mut is_changed) = (RangeSet::new(), false);
    for batch in batches {
        for node in batch.copies.batch.holders.clone() {
            let placed = placement.get(&(batch.version.id, node));
            let placed = placed.unwrap_or(&no_segments);
            is_changed |=
                (batch.copies).retain_damage(node, &placed.intersect(&batch.copies.batch.segments));
        }
    }
    is_changed
}

/// Returns the segments that `batches` place on each node.
fn collect_placement(batches: &[Batch]) -> BTreeMap<(VersionId, NodeId), RangeSet> {
    let mut runs = BTreeMap::<_, Vec<_>>::new();
    for Batch {
        version, copies, ..
    } in batches
    {
        for &node in &copies.batch.holders {
            runs.entry((version.id, node))
                .or_default()
                .extend(copies.batch.segments.iter());
        }
    }
    let entries = runs.into_iter();
    entries
        .map(|(key, runs)| (key, runs.into_iter().collect()))
        .collect()
}
