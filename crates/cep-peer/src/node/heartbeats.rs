//! Sends a holder's heartbeats to every replica.
//!
//! They have their own thread and connections, so a backlog of pulls or reports cannot delay them.
//! They stop while the serving runtime does not run at all.

use std::sync::Arc;
use std::time::Instant;

use cep_core::worker::PROBE_INTERVAL;
use cep_layout::NodeId;
use cep_messages::liveness::{NODE_HEARTBEAT_INTERVAL, NodeHeartbeat};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::server::RangeServer;
use crate::{Error, SchedulerClient};

/// Sends the heartbeats of `node` until the result is dropped. Call it on the serving runtime.
pub(super) fn start_heartbeats(
    client: &SchedulerClient,
    server: RangeServer,
    node: NodeId,
) -> Result<AbortOnDropHandle<()>, Error> {
    let create_sample = move |is_saturated| {
        (
            Instant::now(),
            NodeHeartbeat {
                node,
                sent_at: None,
                is_saturated,
            },
        )
    };
    let (sender, samples) = watch::channel(create_sample(false));
    let (replicas, mut closure) = (client.get_replicas(), samples.clone());
    let get_heartbeat = Arc::new(move || {
        let (sampled_at, heartbeat) = *samples.borrow();
        (sampled_at.elapsed() < PROBE_INTERVAL).then_some(heartbeat)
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
        loop {
            let previous_ms = server.get_upload_load().busy_ms;
            sleep(NODE_HEARTBEAT_INTERVAL).await;
            let busy_ms = server.get_upload_load().busy_ms.saturating_sub(previous_ms);
            sender.send_replace(create_sample(
                u128::from(2 * busy_ms) >= NODE_HEARTBEAT_INTERVAL.as_millis(),
            ));
        }
    })))
}
