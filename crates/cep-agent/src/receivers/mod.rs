//! Decides which tasks of one credential share a receiver.
//!
//! A *group* of tasks has one receiver, which selects their union. Tasks that overlap share one so that
//! a byte is pulled once. Similar tasks that start together share one because the leader's work, and the
//! number of connections, grow with the receivers.
//!
//! A receiver pulls its union in no order of tasks, so each may wait for all of it. A task therefore shares
//! none with much larger or much later work; see [`can_share_receiver`].
//!
//! The first task of a group does not wait. A later one joins if the receiver covers it, and otherwise the
//! group is replaced. That loses its assignments, so each replacement collects tasks for twice as long as
//! the last, and until a burst of arrivals has ended, unless the receiver runs out of work.

mod burst;
mod group;
pub(crate) mod layouts;
mod store;
mod upstream;

use std::sync::Arc;
use std::time::Duration;

use cep_session::run_blocking;
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::host::Subscription;
pub(crate) use crate::host::{Group, GroupStatus};
use layouts::Footprint;
pub(crate) use upstream::Upstream;

/// The bounds of the time from the start of a group to its replacement.
const MIN_REPLACEMENT_DELAY: Duration = Duration::from_millis(20);
const MAX_REPLACEMENT_DELAY: Duration = Duration::from_secs(1);
/// If the groups of similar tasks that are younger than the duration have this many tasks, a task joins one of them.
const MAX_RECENT_TASK_COUNT: usize = 2;
const RECENT_GROUP_DURATION: Duration = Duration::from_secs(10);
/// Tasks that start this far apart never add to each other's wait.
const MAX_START_DIFFERENCE: Duration = Duration::from_secs(30);
/// Two requests share a receiver if this share of the smaller one is also in the other.
const MIN_OVERLAP_SHARE: f64 = 0.02;
/// The same for requests of different jobs, which then get only one job's share of each source.
const MIN_FOREIGN_OVERLAP_SHARE: f64 = 0.5;
/// Dissimilar tasks share a receiver only if their sizes differ by at most this factor.
const MAX_SIZE_RATIO: u64 = 8;
/// The limit of the groups that only relay. The leader has a session for each.
const MAX_IDLE_GROUP_COUNT: usize = 32;

/// Dropping it ends the receivers.
pub(crate) struct Receivers {
    tasks: mpsc::UnboundedSender<Arc<Subscription>>,
    _task: AbortOnDropHandle<()>,
}

impl Receivers {
    pub fn start(upstream: Upstream) -> Self {
        let (tasks, arrivals) = mpsc::unbounded_channel();
        let task = tokio::spawn(form_groups(Arc::new(upstream), arrivals));
        let _task = AbortOnDropHandle::new(task);
        Self { tasks, _task }
    }

    /// Finds a receiver for `subscription`.
    pub fn add_task(&self, subscription: Arc<Subscription>) {
        let _ = self.tasks.send(subscription);
    }
}

/// Tasks that are to get a new group.
struct Cluster {
    footprint: Footprint,
    tasks: Vec<Arc<Subscription>>,
    /// The longest replacement delay among their former groups.
    delay: Duration,
}

/// The outcome of one pass over the tasks without a group.
#[derive(Default)]
struct Plan {
    clusters: Vec<Cluster>,
    replaced: Vec<Arc<Group>>,
    /// The tasks whose group is too recent to be replaced.
    waiting: Vec<Arc<Subscription>>,
}

async fn form_groups(
    upstream: Arc<Upstream>,
    mut arrivals: mpsc::UnboundedReceiver<Arc<Subscription>>,
) {
    let (mut groups, mut waiting) = (Vec::<Arc<Group>>::new(), Vec::new());
    let (mut receivers, group_changed) = (JoinSet::new(), Arc::new(Notify::new()));
    let mut planned_at = Instant::now();
    loop {
        let due = groups
            .iter()
            .filter(|group| !waiting.is_empty() || group.has_lost_task());
        let due_at = due
            .map(|group| group.get_replaceable_at())
            .filter(|&time| time > planned_at)
            .min();
        let has_waiting_task = !waiting.is_empty();
        tokio::select! {
            () = wait_for_idle_group(&groups), if has_waiting_task => {}
            _ = arrivals.recv_many(&mut waiting, usize::MAX) => {}
            () = group_changed.notified() => {}
            () = sleep_until(due_at.unwrap_or(planned_at)), if due_at.is_some() => {}
            Some(_) = receivers.join_next() => {}
        }
        waiting.extend(std::iter::from_fn(|| arrivals.try_recv().ok()));
        groups.retain(|group| !group.retirement.is_cancelled());
        planned_at = Instant::now();
        if !waiting.is_empty() || groups.iter().any(|group| group.has_lost_task()) {
            // The union of two strided selections can take a tenth of a second.
            let current = groups.clone();
            let plan = run_blocking(move || plan_groups(planned_at, &current, waiting)).await;
            waiting = plan.waiting;
            for cluster in &plan.clusters {
                let (task_count, bytes) = (
                    cluster.tasks.len(),
                    cluster.footprint.layout.requested_bytes(),
                );
                tracing::debug!(task_count, bytes, planning = ?planned_at.elapsed(), "starting a receiver");
                let delay = (2 * cluster.delay).clamp(MIN_REPLACEMENT_DELAY, MAX_REPLACEMENT_DELAY);
                let group = Group::new(cluster.footprint.clone(), delay, group_changed.clone());
                cluster
                    .tasks
                    .iter()
                    .for_each(|task| assert!(group.add_task(task)));
                receivers.spawn(group.clone().run(upstream.clone()));
                groups.push(group);
            }
            for group in plan.replaced {
                group.handle_replacement(
                    plan.clusters
                        .iter()
                        .any(|it| it.footprint.covers(&group.footprint)),
                );
            }
        }
        let idle = groups
            .iter()
            .rev()
            .filter(|group| group.list_tasks().is_empty());
        idle.skip(MAX_IDLE_GROUP_COUNT)
            .for_each(|group| group.retire_if_idle());
    }
}

/// Returns once one of `groups` has become replaceable before its time.
async fn wait_for_idle_group(groups: &[Arc<Group>]) {
    loop {
        sleep(MIN_REPLACEMENT_DELAY).await;
        let now = Instant::now();
        if groups.iter().any(|group| group.expedite_if_idle(now)) {
            return;
        }
    }
}

fn get_footprint(task: &Subscription) -> Footprint {
    Footprint {
        layout: task.layout.clone(),
        cells: task.cells.clone(),
    }
}

/// Adds each of `tasks` to one of `groups` that covers it, or plans a group for it.
fn plan_groups(now: Instant, groups: &[Arc<Group>], tasks: Vec<Arc<Subscription>>) -> Plan {
    let mut plan = Plan::default();
    let start_times = tasks.iter().map(|task| task.started_at);
    if let Some(end) = burst::estimate_burst_end(start_times).filter(|&end| end > now) {
        (groups.iter()).for_each(|group| group.postpone_replacement(end));
    }
    let is_due = |group: &&Arc<Group>| group.get_replaceable_at() <= now;
    (plan.replaced).extend(
        groups
            .iter()
            .filter(|group| group.has_lost_task())
            .filter(is_due)
            .cloned(),
    );
    // A monitor would make a receiver pull the bytes that it watches.
    let running = Vec::from_iter(groups.iter().filter_map(|group| {
        let tasks = group
            .list_tasks()
            .into_iter()
            .filter(|task| !task.is_monitor());
        Some((group, tasks.min_by_key(|task| task.started_at)?))
    }));
    let mut ungrouped = Vec::new();
    for task in tasks.into_iter().filter(|task| task.is_active()) {
        let footprint = get_footprint(&task);
        // A task adds no pull to a group that covers it, whenever it starts.
        let can_join = |group: &&Arc<Group>| {
            let mut members = running
                .iter()
                .filter(|(other, _)| Arc::ptr_eq(other, group));
            group.is_intact()
                && members.all(|(_, oldest)| {
                    are_comparable((oldest, &group.footprint), (&task, &footprint))
                })
                && group.footprint.covers(&footprint)
        };
        if task.is_monitor() {
            plan.clusters.push(Cluster::new(task, Duration::ZERO));
            continue;
        }
        if groups
            .iter()
            .rev()
            .filter(can_join)
            .any(|group| group.add_task(&task))
        {
            continue;
        }
        let recent = running.iter().filter(|(_, oldest)| {
            now < oldest.started_at + RECENT_GROUP_DURATION && are_similar(oldest, &task)
        });
        let recent_counts = recent.clone().map(|(group, _)| group.tasks.lock().len());
        let joins_recent = recent_counts.sum::<usize>() >= MAX_RECENT_TASK_COUNT;
        // Each arrival would otherwise compute the overlaps of all waiting tasks again.
        if joins_recent && !running.iter().any(|(group, _)| is_due(group)) {
            plan.waiting.push(task);
            continue;
        }
        let overlapping = running.iter().filter(|(group, oldest)| {
            can_share_receiver((oldest, &group.footprint), (&task, &footprint))
        });
        let mut replaced = Vec::from_iter(overlapping.map(|(group, _)| *group));
        if replaced.is_empty() && joins_recent {
            replaced.extend(
                recent
                    .map(|(group, _)| *group)
                    .min_by_key(|group| group.get_replaceable_at()),
            );
        }
        if replaced.iter().all(is_due) {
            plan.replaced.extend(replaced.into_iter().cloned());
            ungrouped.push(Cluster::new(task, Duration::ZERO));
        } else {
            plan.waiting.push(task);
        }
    }
    plan.replaced.sort_by_key(|group| group.peer);
    plan.replaced.dedup_by_key(|group| group.peer);
    for group in &plan.replaced {
        for task in group.list_tasks() {
            let clusters = if task.is_monitor() {
                &mut plan.clusters
            } else {
                &mut ungrouped
            };
            clusters.push(Cluster::new(task, group.replacement_delay));
        }
    }
    ungrouped.sort_by_key(|cluster| cluster.footprint.cells.bounds().map(|cells| cells.start));
    let mut merged = Vec::new();
    while let Some(first) = ungrouped.first().map(|cluster| cluster.tasks[0].clone()) {
        let similar = ungrouped.extract_if(.., |cluster| {
            are_similar(&cluster.tasks[0], &first) && start_together(&cluster.tasks[0], &first)
        });
        for cluster in unite_clusters(similar.collect()) {
            merge_overlapping(&mut merged, cluster);
        }
    }
    plan.clusters.extend(merged);
    plan
}

/// Returns whether one receiver would treat the two tasks as their own receivers do. A small task would
/// wait for a large one, and the planner orders the cells of a stream.
fn are_similar(left: &Subscription, right: &Subscription) -> bool {
    // The classes of size start at 2 MiB, 64 MiB, 2 GiB and so on.
    let classify = |task: &Subscription| {
        (
            task.is_stream(),
            (task.layout.requested_bytes() >> 16).max(1).ilog(32),
        )
    };
    left.layout.version() == right.layout.version()
        && left.job == right.job
        && classify(left) == classify(right)
}

/// The oldest task of a group or a cluster, and the selection of all its tasks.
type Member<'a> = (&'a Subscription, &'a Footprint);

/// Returns whether neither of the two would wait much longer for one receiver than for its own.
fn are_comparable((left, left_footprint): Member, (right, right_footprint): Member) -> bool {
    let sizes = [left_footprint, right_footprint].map(|it| it.layout.requested_bytes());
    are_similar(left, right)
        || left.is_stream() == right.is_stream()
            && sizes[0].max(sizes[1]) / MAX_SIZE_RATIO <= sizes[0].min(sizes[1])
}

fn start_together(left: &Subscription, right: &Subscription) -> bool {
    left.started_at.max(right.started_at)
        < left.started_at.min(right.started_at) + MAX_START_DIFFERENCE
}

/// Returns whether the two get one receiver for their union. With two, the bytes that one has cached are
/// not pulled by the other.
fn can_share_receiver(left: Member, right: Member) -> bool {
    let min_share = match left.0.job == right.0.job {
        true => MIN_OVERLAP_SHARE,
        false => MIN_FOREIGN_OVERLAP_SHARE,
    };
    start_together(left.0, right.0)
        && are_comparable(left, right)
        && left.1.overlaps(right.1, min_share)
}

impl Cluster {
    fn get_member(&self) -> Member<'_> {
        let oldest = self.tasks.iter().min_by_key(|task| task.started_at);
        (oldest.expect("a cluster has a task"), &self.footprint)
    }

    fn new(task: Arc<Subscription>, delay: Duration) -> Self {
        Self {
            footprint: get_footprint(&task),
            tasks: vec![task],
            delay,
        }
    }

    fn absorb_tasks(&mut self, other: &mut Self) {
        self.tasks.append(&mut other.tasks);
        self.delay = self.delay.max(other.delay);
    }
}

/// Unites the nonempty `clusters`. If that is too irregular, it unites each half of them.
fn unite_clusters(mut clusters: Vec<Cluster>) -> Vec<Cluster> {
    let footprints = Vec::from_iter(clusters.iter().map(|cluster| &cluster.footprint));
    let Some(footprint) = Footprint::unite(&footprints) else {
        let second = clusters.split_off(clusters.len() / 2);
        return [clusters, second]
            .into_iter()
            .flat_map(unite_clusters)
            .collect();
    };
    let mut united = Cluster {
        footprint,
        tasks: Vec::new(),
        delay: Duration::ZERO,
    };
    clusters
        .iter_mut()
        .for_each(|cluster| united.absorb_tasks(cluster));
    vec![united]
}

/// Adds `added` to `clusters`, together with those that it overlaps.
fn merge_overlapping(clusters: &mut Vec<Cluster>, mut added: Cluster) {
    clusters.retain_mut(|other| {
        let union = can_share_receiver(other.get_member(), added.get_member())
            .then(|| Footprint::unite(&[&other.footprint, &added.footprint]));
        let Some(union) = union.flatten() else {
            return true;
        };
        added.footprint = union;
        added.absorb_tasks(other);
        false
    });
    clusters.push(added);
}
