//! The progress of a replication, drain or scrub, and its reports to the leader.

use std::convert::Infallible;

use cep_messages::admin::{AdminCall, COPY_RUN_REPORT_INTERVAL, CopyRunStatus};
use cep_messages::replication::RunId;
use cep_session::SchedulerClient;
use parking_lot::Mutex;
use serde::Serialize;

/// The progress of a drain, a replication or a scrub.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Progress {
    /// The bytes of the version, or of the draining node.
    pub total_bytes: u64,
    /// Those that need no more work. It decreases when a node with counted copies fails.
    pub completed_bytes: u64,
    /// An estimate of the others that running tasks have checked or downloaded.
    pub in_flight_bytes: u64,
    /// The size of the pinned copies that this run has added.
    pub copied_bytes: u64,
}

/// Sends `progress` to the leader periodically. Only the status needs it, so errors are ignored.
pub(super) async fn report_progress(
    client: &SchedulerClient,
    run: RunId,
    command: &str,
    progress: &Mutex<Progress>,
) -> Infallible {
    loop {
        tokio::time::sleep(COPY_RUN_REPORT_INTERVAL).await;
        let current = *progress.lock();
        let status = CopyRunStatus {
            command: command.to_owned(),
            total_bytes: current.total_bytes,
            verified_bytes: (current.completed_bytes + current.in_flight_bytes)
                .min(current.total_bytes),
            copied_bytes: current.copied_bytes,
        };
        let _ = client
            .call_admin(AdminCall::ReportCopyRun(run, status))
            .await;
    }
}
