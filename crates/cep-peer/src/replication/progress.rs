//! The progress of a replication, drain or scrub, and its reports to the leader.

use cep_messages::admin::{AdminCall, COPY_RUN_REPORT_INTERVAL, CopyRunState, CopyRunStatus};
use cep_messages::replication::RunId;
use cep_session::{Error, SchedulerClient};
use parking_lot::Mutex;
use serde::Serialize;

use super::outcome::Outcome;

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

/// Runs `job`, and sends `progress` to the leader periodically and at its end. Only the status needs that,
/// so errors are ignored.
pub(super) async fn run_with_reports(
    client: &SchedulerClient,
    run: RunId,
    command: &str,
    progress: &Mutex<Progress>,
    job: impl Future<Output = Result<Outcome, Error>>,
) -> Result<Outcome, Error> {
    let send_report = async |state| {
        let current = *progress.lock();
        let status = CopyRunStatus {
            command: command.to_owned(),
            total_bytes: current.total_bytes,
            verified_bytes: (current.completed_bytes + current.in_flight_bytes)
                .min(current.total_bytes),
            copied_bytes: current.copied_bytes,
            state,
        };
        let _ = client
            .call_admin(AdminCall::ReportCopyRun(run, status))
            .await;
    };
    let report_forever = async {
        loop {
            tokio::time::sleep(COPY_RUN_REPORT_INTERVAL).await;
            send_report(CopyRunState::Running).await;
        }
    };
    let result = tokio::select! {
        result = job => result,
        never = report_forever => never,
    };
    let state = match &result {
        Ok(Outcome { error: None, .. }) => CopyRunState::Complete,
        _ => CopyRunState::Failed,
    };
    let _ = tokio::time::timeout(COPY_RUN_REPORT_INTERVAL, send_report(state)).await;
    result
}
