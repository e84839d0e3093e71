//! The progress that running replications, drains and scrubs have reported to this replica.

use std::collections::BTreeMap;
use std::time::Duration;

use cep_messages::admin::{
    COPY_RUN_REPORT_INTERVAL, CopyRunStatus, MAX_OVERVIEW_JOBS, truncate_message,
};
use cep_messages::replication::RunId;

/// A command without a report for this long has ended.
const REPORT_TIMEOUT: Duration = COPY_RUN_REPORT_INTERVAL.saturating_mul(5);

/// The latest report of each run, with its time. They are not replicated.
#[derive(Default)]
pub struct CopyRunTable(BTreeMap<RunId, (Duration, CopyRunStatus)>);

impl CopyRunTable {
    /// Records `status`, unless the table has [`MAX_OVERVIEW_JOBS`] other runs.
    pub fn insert(&mut self, now: Duration, run: RunId, mut status: CopyRunStatus) {
        (self.0).retain(|&id, (reported_at, _)| id != run && now < *reported_at + REPORT_TIMEOUT);
        if self.0.len() < MAX_OVERVIEW_JOBS {
            status.command = truncate_message(&status.command);
            self.0.insert(run, (now, status));
        }
    }

    /// Returns the runs that have not ended.
    pub fn list_runs(&self, now: Duration) -> Vec<CopyRunStatus> {
        let reports = self.0.values();
        let recent = reports.filter(|(reported_at, _)| now < *reported_at + REPORT_TIMEOUT);
        recent.map(|(_, status)| status.clone()).collect()
    }
}
