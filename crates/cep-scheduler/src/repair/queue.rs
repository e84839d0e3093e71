//! The pending and running jobs of automatic repair, and when each version is scanned again.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use cep_core::catalog::{RepairCopies, SealedVersion};
use cep_core::repair::{DeficientSegments, Findings, NodeState, VersionScan};
use cep_core::status::Announcements;
use cep_layout::{NodeId, RangeSet, VersionId};
use cep_messages::repair::RepairCopy;
use rand::seq::SliceRandom;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::jobs::{Context, FailureCounts, JobResult, Target};

/// The copies that one node sends at a time. With two, it sends while one target syncs.
const MAX_JOBS_PER_SOURCE: usize = 2;
/// The bounds of the time until segments are examined again after a job that has changed nothing.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);

type NodeStates = Arc<BTreeMap<NodeId, NodeState>>;

/// A version with a target.
struct Version {
    sealed: SealedVersion,
    repair_copies: Arc<RepairCopies>,
    target: Target,
    needs_scan: bool,
    /// The segments that are skipped until `retry_at`.
    deferred_segments: RangeSet,
    /// The surplus copies that are skipped until then, so that others of their segments are tried.
    retained_copies: BTreeSet<(NodeId, u64)>,
    /// Reset when the version has no deficit.
    failure_counts: FailureCounts,
    retry_at: Option<Instant>,
    retry_delay: Duration,
}

struct RunningJob {
    version: VersionId,
    segments: RangeSet,
    kind: JobKind,
}

#[derive(Clone, Copy)]
enum JobKind {
    Addition { source: NodeId },
    Deletion { node: NodeId, number: u64 },
}

impl RunningJob {
    fn get_source(&self) -> Option<NodeId> {
        match self.kind {
            JobKind::Addition { source } => Some(source),
            JobKind::Deletion { .. } => None,
        }
    }
}

pub(super) struct Queue {
    context: Arc<Context>,
    versions: BTreeMap<VersionId, Version>,
    /// Those with the fewest copies come first.
    deficits: Vec<(VersionId, DeficientSegments)>,
    surplus_copies: Vec<RepairCopy>,
    /// The datasets whose outdated target has been logged.
    warned_datasets: BTreeSet<String>,
    running: BTreeMap<tokio::task::Id, RunningJob>,
    tasks: JoinSet<JobResult>,
}

impl Queue {
    pub fn new(context: Arc<Context>) -> Self {
        Self {
            context,
            versions: BTreeMap::new(),
            deficits: Vec::new(),
            surplus_copies: Vec::new(),
            warned_datasets: BTreeSet::new(),
            running: BTreeMap::new(),
            tasks: JoinSet::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    pub fn has_pending_deficits(&self) -> bool {
        !self.deficits.is_empty()
    }

    /// Follows the catalog. `states` has the nodes for each repair delay.
    pub fn select_versions(&mut self, states: &BTreeMap<Duration, NodeStates>) {
        let epoch_number = self.context.raft.get_leadership().epoch.number;
        let selected = self.context.raft.read(|state| {
            let repair = state.catalog.get_repair_state();
            Vec::from_iter(state.catalog.iter_sealed().filter_map(|sealed| {
                let dataset = sealed.info.name.get_dataset();
                let settings = repair.get_settings(dataset);
                let target = Target {
                    copy_count: settings.copy_count?,
                    repair_delay: settings.repair_delay,
                    is_current: state.copy_policy.is_target_current(dataset, epoch_number),
                    nodes: states.get(&settings.repair_delay)?.clone(),
                };
                let copies = repair.get_copies(sealed.info.id).cloned();
                Some((state.catalog.clone_with_exclusions(sealed), copies, target))
            }))
        });
        let mut previous_versions = std::mem::take(&mut self.versions);
        // Comparing the nodes once for each version would take too long.
        let mut comparisons = BTreeMap::new();
        for (sealed, copies, target) in selected {
            let previous = previous_versions
                .remove(&sealed.info.id)
                .filter(|previous| {
                    let nodes = [&previous.target.nodes, &target.nodes];
                    let comparison =
                        comparisons.entry(nodes.map(|nodes| Arc::as_ptr(nodes).addr()));
                    previous.target.copy_count == target.copy_count
                        && previous.target.is_current == target.is_current
                        && previous.target.repair_delay == target.repair_delay
                        && *comparison.or_insert_with(|| nodes[0] == nodes[1])
                });
            let id = sealed.info.id;
            let version = match previous {
                Some(previous) => Version {
                    needs_scan: previous.needs_scan
                        || !Arc::ptr_eq(&previous.sealed.placement, &sealed.placement)
                        || previous.sealed.exclusions != sealed.exclusions,
                    sealed,
                    repair_copies: copies.unwrap_or_default(),
                    target,
                    ..previous
                },
                None => Version {
                    sealed,
                    repair_copies: copies.unwrap_or_default(),
                    target,
                    needs_scan: true,
                    deferred_segments: RangeSet::new(),
                    retained_copies: BTreeSet::new(),
                    failure_counts: FailureCounts::default(),
                    retry_at: None,
                    retry_delay: MIN_RETRY_DELAY,
                },
            };
            self.versions.insert(id, version);
        }
        (self.deficits).retain(|(id, _)| self.versions.contains_key(id));
        (self.surplus_copies).retain(|copy| self.versions.contains_key(&copy.version));
    }

    /// Returns the scans that are due. The announcements of `changed` differ from the last call's.
    pub fn create_scans(
        &mut self,
        announcements: &Arc<Announcements>,
        changed: &BTreeSet<VersionId>,
    ) -> Vec<VersionScan> {
        let (now, mut scans) = (Instant::now(), Vec::new());
        for (id, version) in &mut self.versions {
            let is_due = version.retry_at.take_if(|time| *time <= now).is_some();
            if is_due {
                version.deferred_segments = RangeSet::new();
                version.retained_copies.clear();
            }
            if std::mem::take(&mut version.needs_scan) || is_due || changed.contains(id) {
                let jobs = self.running.values().filter(|job| job.version == *id);
                let running = RangeSet::from_iter(jobs.flat_map(|job| job.segments.iter()));
                scans.push(VersionScan {
                    sealed: version.sealed.clone(),
                    copy_count: version.target.copy_count,
                    nodes: version.target.nodes.clone(),
                    announcements: announcements.clone(),
                    repair_copies: version.repair_copies.clone(),
                    excluded_segments: running.union(&version.deferred_segments),
                    retained_copies: version.retained_copies.clone(),
                });
            }
        }
        scans
    }

    /// Replaces the pending jobs of the versions in `findings`.
    pub fn set_findings(&mut self, findings: BTreeMap<VersionId, Findings>) {
        (self.deficits).retain(|(id, _)| !findings.contains_key(id));
        (self.surplus_copies).retain(|copy| !findings.contains_key(&copy.version));
        let running = BTreeSet::from_iter(self.running.values().map(|job| job.version));
        for (id, findings) in findings {
            if let Some(version) = self.versions.get(&id)
                && findings.deficits.is_empty()
                && version.deferred_segments.is_empty()
                && !running.contains(&id)
            {
                version.failure_counts.lock().clear();
            }
            let deficits = findings.deficits.into_iter();
            self.deficits.extend(deficits.map(|deficit| (id, deficit)));
            let Some(version) = self.versions.get(&id) else {
                continue;
            };
            let dataset = version.sealed.info.name.get_dataset();
            if version.target.is_current {
                self.surplus_copies.extend(findings.surplus_copies);
            } else if !findings.surplus_copies.is_empty()
                && self.warned_datasets.insert(dataset.to_owned())
            {
                tracing::warn!(
                    "keeping surplus copies, since the schedulers have been restored or recovered; to \
                     resume deletions, run `cep dataset set {dataset} --copies N`"
                );
            }
        }
        self.deficits.shuffle(&mut rand::rng());
        (self.deficits).sort_by_key(|(_, deficit)| deficit.copy_count);
    }

    /// Starts jobs as others end. Cancel-safe.
    pub async fn run_jobs(&mut self) -> Infallible {
        loop {
            self.start_jobs();
            let Some(result) = self.tasks.join_next_with_id().await else {
                return std::future::pending().await;
            };
            let (id, result) = result.unwrap_or_else(|error| (error.id(), JobResult::Unchanged));
            if let Some(job) = self.running.remove(&id)
                && let Some(version) = self.versions.get_mut(&job.version)
            {
                version.record_result(&job, result);
            }
        }
    }

    fn start_jobs(&mut self) {
        let mut job_counts = BTreeMap::<NodeId, usize>::new();
        for source in self.running.values().filter_map(RunningJob::get_source) {
            *job_counts.entry(source).or_default() += 1;
        }
        for (id, deficit) in std::mem::take(&mut self.deficits) {
            let Version {
                target,
                failure_counts,
                ..
            } = &self.versions[&id];
            let holders = deficit.batch.holders.iter().copied();
            let count_jobs = |node: &NodeId| job_counts.get(node).copied().unwrap_or(0);
            let sources = holders.filter(|&node| target.is_source(node));
            match sources.min_by_key(count_jobs) {
                None => {}
                Some(source) if count_jobs(&source) >= MAX_JOBS_PER_SOURCE => {
                    self.deficits.push((id, deficit));
                }
                Some(source) => {
                    *job_counts.entry(source).or_default() += 1;
                    let segments = deficit.batch.segments.clone();
                    let job = (self.context.clone()).add_copy(
                        id,
                        target.clone(),
                        deficit.batch,
                        source,
                        failure_counts.clone(),
                    );
                    self.spawn_job(id, segments, JobKind::Addition { source }, job);
                }
            }
        }
        // A deletion invalidates the checks of any other, and its own would compete with the copies.
        if self.deficits.is_empty()
            && self.running.values().all(|job| job.get_source().is_some())
            && let Some(copy) = self.surplus_copies.pop()
        {
            let (id, segments) = (copy.version, copy.binding.segments.clone());
            let copy_count = self.versions[&id].target.copy_count;
            let kind = JobKind::Deletion {
                node: copy.node,
                number: copy.binding.number,
            };
            let job = self.context.clone().delete_copy(copy, copy_count);
            self.spawn_job(id, segments, kind, job);
        }
    }

    fn spawn_job(
        &mut self,
        version: VersionId,
        segments: RangeSet,
        kind: JobKind,
        job: impl Future<Output = JobResult> + Send + 'static,
    ) {
        let running = RunningJob {
            version,
            segments,
            kind,
        };
        self.running.insert(self.tasks.spawn(job).id(), running);
    }
}

impl Version {
    fn record_result(&mut self, job: &RunningJob, result: JobResult) {
        self.needs_scan = true;
        let max_delay = match result {
            JobResult::Changed => {
                self.retry_delay = MIN_RETRY_DELAY;
                return;
            }
            JobResult::Unchanged => MAX_RETRY_DELAY,
            JobResult::RetryWithin(delay) => delay.min(MAX_RETRY_DELAY),
        };
        match job.kind {
            JobKind::Addition { .. } => {
                self.deferred_segments = self.deferred_segments.union(&job.segments);
            }
            JobKind::Deletion { node, number } => drop(self.retained_copies.insert((node, number))),
        }
        let retry_at = self.retry_at.unwrap_or_else(|| {
            let next_delay = (2 * self.retry_delay).min(MAX_RETRY_DELAY);
            Instant::now() + std::mem::replace(&mut self.retry_delay, next_delay)
        });
        self.retry_at = Some(retry_at.min(Instant::now() + max_delay));
    }
}
