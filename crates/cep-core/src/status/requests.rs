//! Describes and searches the rows of the request table.

use cep_layout::{PeerId, RequestId};
use cep_messages::access::{GrantTable, parse_dataset};
use cep_messages::admin::{
    MAX_ORIGIN_LENGTH, RequestState, RequestStatus, WorkerOrigin, truncate_message,
};
use cep_messages::share::JobName;
use rustc_hash::FxHashMap;

use crate::requests::{RequestRecord, RequestTable};

/// Replaces the error of a request for a restricted dataset, which may have a file name.
const HIDDEN_ERROR: &str = "the dataset is restricted, so only the worker shows the error";

/// The origins and errors that workers have stated to this replica. They are not replicated.
#[derive(Default)]
pub struct OriginTable {
    origins: FxHashMap<RequestId, WorkerOrigin>,
    /// The error of the latest incarnation of each request that has failed.
    errors: FxHashMap<RequestId, (PeerId, String)>,
    /// The errors of the datasets with a list of readers are neither shown nor searched.
    pub grants: GrantTable,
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
        self.prune_entries(requests);
        let truncate = |text: &String| text.chars().take(MAX_ORIGIN_LENGTH).collect();
        let origin = WorkerOrigin {
            host: truncate(&origin.host),
            job_id: origin.job_id.as_ref().map(truncate),
            job: origin.job.clone(),
        };
        self.origins.insert(request, origin);
    }

    /// Records `error`, truncated, if `request` belongs to `caller` and its latest incarnation is `peer`.
    pub fn insert_error(
        &mut self,
        requests: &RequestTable,
        caller: &str,
        request: RequestId,
        peer: PeerId,
        error: &str,
    ) {
        let record = requests.get(request);
        if record.is_some_and(|record| record.owner == caller && record.peer == peer) {
            self.prune_entries(requests);
            self.errors.insert(request, (peer, truncate_message(error)));
        }
    }

    /// Removes the entries of dropped requests, once those are at least half of a table.
    fn prune_entries(&mut self, requests: &RequestTable) {
        if self.origins.len().max(self.errors.len()) >= 2 * requests.count_records() {
            self.origins.retain(|&id, _| requests.get(id).is_some());
            self.errors.retain(|&id, _| requests.get(id).is_some());
        }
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
            error: self.get_error(record).map(str::to_owned),
        }
    }

    /// Returns the job of `request`, if it is known and has a name.
    pub(super) fn get_job(&self, request: RequestId) -> Option<&JobName> {
        let job = &self.origins.get(&request)?.job;
        (!job.as_str().is_empty()).then_some(job)
    }

    /// Returns whether the worker of `record` has stated its origin or its error only to another replica.
    pub(super) fn lacks_details(&self, record: &RequestRecord) -> bool {
        !self.origins.contains_key(&record.registration.request)
            || (has_error(record) && self.get_error(record).is_none())
    }

    fn get_error(&self, record: &RequestRecord) -> Option<&str> {
        if !has_error(record) {
            return None;
        }
        let (peer, error) = self.errors.get(&record.registration.request)?;
        let is_hidden = (self.grants).has_readers(parse_dataset(&record.version_name));
        (*peer == record.peer).then_some(if is_hidden { HIDDEN_ERROR } else { error })
    }

    /// Returns whether each of `words`, which are in lower case, occurs in the ID, owner, version, state,
    /// host, job or error of `record`.
    pub(super) fn is_match(&self, record: &RequestRecord, words: &[&str]) -> bool {
        words.is_empty() || {
            let row = self.describe_request(record);
            let (host, job_id) = row.get_host_and_job();
            let job = self.get_job(row.id).map_or("", JobName::as_str);
            let error = row.error.as_deref().unwrap_or_default();
            let RequestStatus {
                id,
                owner,
                version,
                state,
                ..
            } = &row;
            let text = format!("{id} {owner} {version} {state} {host} {job_id} {job} {error}");
            let text = text.to_lowercase();
            words.iter().all(|word| text.contains(word))
        }
    }
}

fn has_error(record: &RequestRecord) -> bool {
    matches!(
        record.state,
        RequestState::Failed | RequestState::Unavailable
    )
}
