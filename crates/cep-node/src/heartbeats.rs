//! Sends a holder's heartbeats to every replica.
//!
//! They have their own thread and connections, so a backlog of pulls or reports cannot delay them.
//! They stop while the other threads do not run at all.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cep_core::worker::PROBE_INTERVAL;
use cep_layout::NodeId;
use cep_messages::liveness::{NODE_HEARTBEAT_INTERVAL, NodeHeartbeat};
use cep_server::RangeServer;
use cep_session::{Error, SchedulerClient};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

/// The CPU time in one heartbeat interval that idle timers do not reach, and a starved server does.
const MIN_BUSY_CPU_TIME: Duration = Duration::from_millis(1);
/// A server is lagging for [`LAG_DURATION`] after its timer was this late.
const MIN_LAG: Duration = Duration::from_millis(250);
/// It exceeds the interval of a worker's queries.
const LAG_DURATION: Duration = Duration::from_secs(4);

/// Notices from the heartbeat thread that the others run, however long their task queues are.
struct CpuMonitor {
    checked_at: Instant,
    cpu_time: Duration,
    busy_at: Instant,
}

impl CpuMonitor {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            checked_at: now,
            cpu_time: Duration::ZERO,
            busy_at: now,
        }
    }

    /// Returns when the threads other than the caller were last seen to use the CPU.
    fn find_busy_time(&mut self) -> Instant {
        if self.checked_at.elapsed() >= NODE_HEARTBEAT_INTERVAL {
            let [own, total] = [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime]
                .map(|clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default());
            let previous = std::mem::replace(&mut self.cpu_time, total.saturating_sub(own));
            self.checked_at = Instant::now();
            if self.cpu_time >= previous + MIN_BUSY_CPU_TIME {
                self.busy_at = self.checked_at;
            }
        }
        self.busy_at
    }
}

/// Returns whether the sample after that of `sampled_at` is late.
fn is_overdue(sampled_at: Instant) -> bool {
    sampled_at.elapsed() >= NODE_HEARTBEAT_INTERVAL + MIN_LAG
}

/// Sends the heartbeats of `node` until the result is dropped. Call it on the serving runtime.
pub(super) fn start_heartbeats(
    client: &SchedulerClient,
    server: RangeServer,
    node: NodeId,
) -> Result<AbortOnDropHandle<()>, Error> {
    let create_sample = move |is_saturated, is_lagging| {
        (
            Instant::now(),
            NodeHeartbeat {
                node,
                sent_at: None,
                is_saturated,
                is_lagging,
                absence_revision: None,
            },
        )
    };
    let (sender, samples) = watch::channel(create_sample(false, false));
    let (replicas, mut closure) = (client.get_replicas(), samples.clone());
    let monitor = Mutex::new(CpuMonitor::new());
    let holder = server.clone();
    let get_heartbeat = Arc::new(move || {
        let (sampled_at, mut heartbeat) = *samples.borrow();
        heartbeat.absence_revision = holder.get_absence_revision();
        heartbeat.is_lagging |= is_overdue(sampled_at);
        let ran_at = sampled_at.max(monitor.lock().find_busy_time());
        (ran_at.elapsed() < PROBE_INTERVAL).then_some(heartbeat)
    });
    let describe = |error| Error::failed("start the heartbeat thread", error);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .map_err(describe)?;
    for index in 0..replicas.configured().len() {
        let (replicas, get_heartbeat) = (replicas.clone(), get_heartbeat.clone());
        runtime.spawn(async move { replicas.send_heartbeats(index, &*get_heartbeat).await });
    }
    std::thread::Builder::new()
        .name("heartbeats".to_owned())
        .spawn(move || runtime.block_on(async { while closure.changed().await.is_ok() {} }))
        .map_err(describe)?;
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        let mut lagging_until = Instant::now();
        loop {
            let previous_ms = server.get_upload_load().busy_ms;
            sleep(NODE_HEARTBEAT_INTERVAL).await;
            let busy_ms = server.get_upload_load().busy_ms.saturating_sub(previous_ms);
            if is_overdue(sender.borrow().0) {
                lagging_until = Instant::now() + LAG_DURATION;
            }
            let sample = create_sample(
                u128::from(2 * busy_ms) >= NODE_HEARTBEAT_INTERVAL.as_millis(),
                Instant::now() < lagging_until,
            );
            sender.send_replace(sample);
        }
    })))
}
