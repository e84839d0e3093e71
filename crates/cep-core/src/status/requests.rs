//! Describes and searches the rows of the request table.

use cep_layout::RequestId;
use cep_messages::admin::{MAX_ORIGIN_LENGTH, RequestStatus, WorkerOrigin};
use rustc_hash::FxHashMap;

use crate::requests::{RequestRecord, RequestTable};

/// The origins that workers have stated to this replica. They are not replicated.
#[derive(Default)]
pub struct OriginTable {
    origins: FxHashMap<RequestId, WorkerOrigin>,
    /// The size at which the entries of dropped requests are next removed.
    pruning_size: usize,
}

impl OriginTable {
    /// Records `origin`, with its fields truncated, if `request` belongs to `caller`.
    pub fn insert(
        &mut self,
        requests: &RequestTable,
        caller: &str,
        request: RequestId,
        origin: &WorkerOrigin,
    ) {
        if requests
            .get(request)
            .is_none_or(|record| record.owner != caller)
        {
            return;
        }
        if self.origins.len() >= self.pruning_size {
            self.origins.retain(|&id, _| requests.get(id).is_some());
            self.pruning_size = 2 * self.origins.len();
        }
        let truncate = |text: &String| text.chars().take(MAX_ORIGIN_LENGTH).collect();
        let origin = WorkerOrigin {
            host: truncate(&origin.host),
            job_id: origin.job_id.as_ref().map(truncate),
        };
        self.origins.insert(request, origin);
    }

    /// Returns the row of `record`, without progress.
    pub fn describe_request(&self, record: &RequestRecord) -> RequestStatus {
        RequestStatus {
            id: record.registration.request,
            owner: record.owner.clone(),
            version: record.version_name.clone(),
            state: record.state,
            requested_bytes: record.requested_bytes,
            registered_at: record.registered_at,
            ended_at: record.ended_at,
            progress: None,
            location: None,
            origin: self.origins.get(&record.registration.request).cloned(),
        }
    }

    /// Returns whether the ID, owner, version, state, host or job of `record` contains `search`,
    /// which is in lower case.
    pub(super) fn is_match(&self, record: &RequestRecord, search: &str) -> bool {
        search.is_empty() || {
            let row = self.describe_request(record);
            let (host, job_id) = row.get_host_and_job();
            let RequestStatus {
                id,
                owner,
                version,
                state,
                ..
            } = &row;
            let text = format!("{id} {owner} {version} {state} {host} {job_id}");
            text.to_lowercase().contains(search)
        }
    }
}
