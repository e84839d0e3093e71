//! Decides which tasks of one credential share a receiver.
//!
//! Tasks that overlap form a *group*, whose receiver selects their union. The first task of a group does
//! not wait. A later one joins if the receiver covers it, and otherwise the group is replaced. That loses
//! the receiver's place in the plan, so each replacement collects tasks for twice as long as the last.

mod group;
mod layouts;
mod store;

use std::sync::Arc;
use std::time::Duration;

use cep_peer::internal::Pool;
use cep_session::{SchedulerClient, run_blocking};
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::Host;
use crate::subscription::Subscription;
pub(crate) use group::Group;
use layouts::Footprint;

/// The bounds of the time from the start of a group to its replacement.
const MIN_REPLACEMENT_DELAY: Duration = Duration::from_millis(20);
const MAX_REPLACEMENT_DELAY: Duration = Duration::from_secs(1);
/// The limit of the groups that only relay. The leader has a session for each.
const MAX_IDLE_GROUP_COUNT: usize = 32;

/// The way of one credential to the cluster.
pub(crate) struct Upstream {
    pub host: Arc<Host>,
    pub client: SchedulerClient,
    pub pool: Pool,
}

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
    /// The tasks whose group is too young to be replaced.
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
            .map(|group| group.replaceable_at)
            .filter(|&time| time > planned_at)
            .min();
        tokio::select! {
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

fn get_footprint(task: &Subscription) -> Footprint {
    Footprint {
        layout: task.layout.clone(),
        cells: task.cells.clone(),
    }
}

/// Adds each of `tasks` to one of `groups` that covers it, or plans a group for it.
fn plan_groups(now: Instant, groups: &[Arc<Group>], tasks: Vec<Arc<Subscription>>) -> Plan {
    let mut plan = Plan::default();
    let is_due = |group: &&Arc<Group>| group.replaceable_at <= now;
    plan.replaced.extend(
        groups
            .iter()
            .filter(|group| group.has_lost_task())
            .filter(is_due)
            .cloned(),
    );
    // A monitor would make a receiver pull the bytes that it watches.
    let is_running = |group: &&Arc<Group>| group.list_tasks().iter().any(|task| !task.is_monitor());
    let running = Vec::from_iter(groups.iter().filter(is_running));
    let mut loose = Vec::new();
    for task in tasks.into_iter().filter(|task| task.is_active()) {
        let footprint = get_footprint(&task);
        let can_join =
            |group: &&Arc<Group>| group.is_intact() && group.footprint.covers(&footprint);
        if task.is_monitor() {
            loose.push((task, Duration::ZERO));
        } else if !groups
            .iter()
            .rev()
            .filter(can_join)
            .any(|group| group.add_task(&task))
        {
            let overlapping = Vec::from_iter(
                running
                    .iter()
                    .copied()
                    .filter(|it| it.footprint.overlaps(&footprint)),
            );
            if overlapping.iter().all(is_due) {
                plan.replaced.extend(overlapping.into_iter().cloned());
                loose.push((task, Duration::ZERO));
            } else {
                plan.waiting.push(task);
            }
        }
    }
    plan.replaced.sort_by_key(|group| group.peer);
    plan.replaced.dedup_by_key(|group| group.peer);
    for group in &plan.replaced {
        loose.extend(
            group
                .list_tasks()
                .into_iter()
                .map(|task| (task, group.replacement_delay)),
        );
    }
    for (task, delay) in loose {
        add_to_clusters(&mut plan.clusters, task, delay);
    }
    plan
}

/// Adds `task`, and merges the clusters that it overlaps.
fn add_to_clusters(clusters: &mut Vec<Cluster>, task: Arc<Subscription>, delay: Duration) {
    let (footprint, is_monitor) = (get_footprint(&task), task.is_monitor());
    let mut merged = Cluster {
        footprint: footprint.clone(),
        tasks: vec![task],
        delay,
    };
    clusters.retain_mut(|other| {
        let is_related =
            !is_monitor && !other.tasks[0].is_monitor() && other.footprint.overlaps(&footprint);
        let Some(union) = is_related
            .then(|| other.footprint.unite(&merged.footprint))
            .flatten()
        else {
            return true;
        };
        (merged.footprint, merged.delay) = (union, merged.delay.max(other.delay));
        merged.tasks.append(&mut other.tasks);
        false
    });
    clusters.push(merged);
}
