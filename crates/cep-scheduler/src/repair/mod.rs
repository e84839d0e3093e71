//! The leader's loop of automatic repair: it scans the versions that have a target, and starts jobs.

mod deletion;
mod jobs;
mod queue;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use cep_core::repair::{DeadTimes, NodeState, VersionScan};
use cep_core::replication::NodeEntries;
use cep_core::status::{Announcements, list_changed_versions};
use cep_layout::NodeId;
use cep_messages::admin::ATTACHMENT_PERIOD;
use cep_messages::repair::{RepairCommand, RepairStatus};
use cep_messages::session::CallError;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::catalog::{CatalogService, run_blocking};
use crate::raft::RaftHandle;
use jobs::Context;
use queue::Queue;

const SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// While the queue has work, scans take at most one part in this many of the time.
const SCAN_TIME_DIVISOR: u32 = 10;

/// The registered nodes, and what the live ones have announced.
pub(crate) type NodeView = (NodeEntries, Announcements);

/// Repairs whenever this replica leads. `observe_nodes` reads the nodes linearizably.
pub(crate) async fn repair_forever(
    raft: &RaftHandle,
    catalog: &CatalogService,
    status: &Arc<Mutex<RepairStatus>>,
    observe_nodes: impl AsyncFn() -> Result<NodeView, CallError>,
) -> Infallible {
    loop {
        sleep(SCAN_INTERVAL).await;
        if raft.get_leadership().is_serving && raft.get_role_duration() >= ATTACHMENT_PERIOD {
            let context = Context::new(raft.clone(), catalog.clone(), status.clone());
            let result = raft.run_while_serving(run_repair(context, &observe_nodes));
            let Err(error) = result.await;
            tracing::debug!("automatic repair has stopped: {error}");
            status.lock().suspended_node_count = 0;
        }
    }
}

/// Returns the repair delays of the datasets with a target.
fn list_delays(raft: &RaftHandle) -> BTreeSet<Duration> {
    let settings = raft.read(|state| state.catalog.get_repair_state().settings.clone());
    let selected = settings.values().filter(|it| it.copy_count.is_some());
    selected.map(|settings| settings.repair_delay).collect()
}

/// Measures the dead times also without a target, so that a later one finds no false outage.
async fn run_repair(
    context: Arc<Context>,
    observe_nodes: &impl AsyncFn() -> Result<NodeView, CallError>,
) -> Result<Infallible, CallError> {
    let raft = &context.raft;
    let read_dead_times = || raft.read(|state| state.catalog.get_repair_state().dead_times.clone());
    let mut dead_times = DeadTimes::new(read_dead_times());
    let (mut queue, mut previous_announcements) = (Queue::new(context.clone()), Arc::default());
    let (mut counted_at, mut next_scan_at) = (Instant::now(), Instant::now());
    loop {
        let (nodes, announcements) = observe_nodes().await?;
        let (delays, now) = (list_delays(raft), Instant::now());
        let kept = nodes.iter().filter(|(_, entry)| entry.drain.is_none());
        let dead = kept.clone().filter(|(_, entry)| !entry.is_alive());
        // A pause of this process is no evidence about the nodes.
        let elapsed = (now - std::mem::replace(&mut counted_at, now)).min(4 * SCAN_INTERVAL);
        let dead_nodes = dead.map(|(&node, _)| node).collect();
        let suspended_count = dead_times.advance(elapsed, &dead_nodes, kept.count(), &delays);
        context.status.lock().suspended_node_count = suspended_count as u64;
        let previous_times = read_dead_times();
        let stored = dead_times.round_for_storage(&previous_times, &delays);
        if stored != previous_times {
            (context.propose(RepairCommand::SetDeadTimes(stored))).await?;
        }
        if delays.is_empty() && queue.is_idle() {
            queue = Queue::new(context.clone());
            sleep(SCAN_INTERVAL).await;
            continue;
        }
        let states = BTreeMap::from_iter(
            (delays.iter()).map(|&delay| (delay, classify_nodes(&nodes, &dead_times, delay))),
        );
        context.set_nodes(nodes);
        queue.select_versions(&states);

        if now >= next_scan_at || !queue.has_pending_deficits() {
            let announcements = Arc::new(announcements);
            let previous = std::mem::replace(&mut previous_announcements, announcements.clone());
            let changed = list_changed_versions(&previous, &announcements);
            let scans = queue.create_scans(&announcements, &changed);
            let evaluate = |scan: &VersionScan| (scan.sealed.info.id, scan.evaluate());
            let findings = run_blocking(move || scans.iter().map(evaluate).collect());
            queue.set_findings(findings.await);
            next_scan_at = now + SCAN_TIME_DIVISOR * now.elapsed();
        }
        let _ = timeout_at(Instant::now() + SCAN_INTERVAL, queue.run_jobs()).await;
    }
}

fn classify_nodes(
    nodes: &NodeEntries,
    dead_times: &DeadTimes,
    delay: Duration,
) -> Arc<BTreeMap<NodeId, NodeState>> {
    let states = nodes.iter().map(|(&node, entry)| {
        let state = match (entry.is_alive(), entry.drain) {
            (true, None) => NodeState::Alive,
            (true, Some(_)) => NodeState::Draining,
            (false, None) if dead_times.get_time(node) < delay => NodeState::Awaited,
            (false, _) => NodeState::Lost,
        };
        (node, state)
    });
    Arc::new(states.collect())
}
