//! Sends a holder's heartbeats to every replica.
//!
//! They have their own thread and connections, so a backlog of pulls or reports cannot delay them.
//! They stop while the other threads do not run at all.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cep_core::monitor::SUSPICION_TIMEOUT;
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

/// Sends the heartbeats of `node` until the result is dropped. Call it on the serving runtime.
pub(super) fn start_heartbeats(
    client: &SchedulerClient,
    server: RangeServer,
    node: NodeId,
) -> Result<AbortOnDropHandle<()>, Error> {
    let (sender, ticks) = watch::channel(Instant::now());
    let (replicas, mut closure) = (client.get_replicas(), ticks.clone());
    let monitor = Mutex::new(CpuMonitor::new());
    let holder = server.clone();
    let get_heartbeat = Arc::new(move || {
        let ran_at = monitor.lock().find_busy_time().max(*ticks.borrow());
        (ran_at.elapsed() < SUSPICION_TIMEOUT).then(|| NodeHeartbeat {
            node,
            sent_at: None,
            needs_clock: false,
            absence_revision: server.get_absence_revision(),
        })
    });
    let describe = |error| Error::failed("start the heartbeat thread", error);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .map_err(describe)?;
    for index in 0..replicas.configured().len() {
        let (replicas, get_heartbeat) = (replicas.clone(), get_heartbeat.clone());
        let holder = holder.clone();
        runtime.spawn(async move {
            let list_absences = |version| holder.list_absences(version);
            replicas
                .send_heartbeats(index, &*get_heartbeat, &list_absences)
                .await
        });
    }
    std::thread::Builder::new()
        .name("heartbeats".to_owned())
        .spawn(move || runtime.block_on(async { while closure.changed().await.is_ok() {} }))
        .map_err(describe)?;
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            sleep(NODE_HEARTBEAT_INTERVAL).await;
            sender.send_replace(Instant::now());
        }
    })))
}
