//! The records of the request table, with the aggregates that would otherwise need a scan.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use cep_layout::{PeerId, RequestId, VersionId};
use cep_messages::admin::RequestState;
use cep_messages::log::{StoredRegistration, UnixSeconds};
use cep_messages::session::{CallError, InstanceId};
use serde::{Deserialize, Serialize};

/// The latest incarnation of a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestRecord {
    pub registration: StoredRegistration,
    /// `NAME@VERSION`, which outlives the version.
    pub version_name: String,
    pub requested_bytes: u64,
    pub owner: String,
    pub peer: PeerId,
    pub state: RequestState,
    pub registered_at: UnixSeconds,
    pub ended_at: Option<UnixSeconds>,
    pub(super) instance: InstanceId,
}

impl RequestRecord {
    /// Refuses a caller other than the owner.
    pub fn check_owner(&self, caller: &str) -> Result<(), CallError> {
        if self.owner == caller {
            return Ok(());
        }
        Err(CallError::Denied(format!(
            "request {} belongs to {:?}, not to {caller:?}",
            self.registration.request, self.owner
        )))
    }

    /// Refuses a registration with another version or selection than this record's.
    pub fn check_registration(&self, registration: &StoredRegistration) -> Result<(), CallError> {
        if self.registration == *registration {
            return Ok(());
        }
        Err(CallError::Invalid(format!(
            "request {} exists with another version or selection",
            registration.request
        )))
    }

    /// Returns whether `peer` is this record's incarnation and has not ended.
    pub fn is_active_as(&self, peer: PeerId) -> bool {
        self.peer == peer && self.state == RequestState::Active
    }
}

/// Records are shared, so that the copy for a snapshot blocks the log only briefly.
type RecordMap = BTreeMap<RequestId, Arc<RequestRecord>>;

/// The end, incarnation and ID of a record.
type AgeKey = (Option<UnixSeconds>, PeerId, RequestId);

fn get_age_key(record: &RequestRecord) -> AgeKey {
    (record.ended_at, record.peer, record.registration.request)
}

/// Encoded as `by_id` alone. Decoding computes the rest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "RecordMap")]
pub(super) struct Records {
    by_id: RecordMap,
    #[serde(skip)]
    aggregates: Aggregates,
}

#[derive(Clone, Debug, Default)]
struct Aggregates {
    by_state: [BTreeSet<AgeKey>; RequestState::ALL.len()],
    active_counts: BTreeMap<VersionId, u64>,
}

impl Aggregates {
    fn add_record(&mut self, record: &RequestRecord) {
        let registration = &record.registration;
        self.by_state[record.state as usize].insert(get_age_key(record));
        if record.state == RequestState::Active {
            *self.active_counts.entry(registration.version).or_default() += 1;
        }
    }

    fn remove_record(&mut self, record: &RequestRecord) {
        let registration = &record.registration;
        self.by_state[record.state as usize].remove(&get_age_key(record));
        if record.state == RequestState::Active {
            let count = self.active_counts.entry(registration.version).or_default();
            *count -= 1;
            if *count == 0 {
                self.active_counts.remove(&registration.version);
            }
        }
    }
}

impl From<RecordMap> for Records {
    fn from(by_id: RecordMap) -> Self {
        let mut aggregates = Aggregates::default();
        for record in by_id.values() {
            aggregates.add_record(record);
        }
        Self { by_id, aggregates }
    }
}

impl Records {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn get(&self, request: RequestId) -> Option<&RequestRecord> {
        self.by_id.get(&request).map(Arc::as_ref)
    }

    /// Adds `record`, whose request must not have one.
    pub fn insert(&mut self, record: RequestRecord) {
        self.aggregates.add_record(&record);
        let request = record.registration.request;
        let previous = self.by_id.insert(request, Arc::new(record));
        debug_assert!(previous.is_none(), "request {request} has two records");
    }

    pub fn remove(&mut self, request: RequestId) -> Option<Arc<RequestRecord>> {
        let record = self.by_id.remove(&request)?;
        self.aggregates.remove_record(&record);
        Some(record)
    }

    /// Applies `change` to the record of `request`, if there is one.
    pub fn update(&mut self, request: RequestId, change: impl FnOnce(&mut RequestRecord)) {
        if let Some(record) = self.by_id.get_mut(&request) {
            self.aggregates.remove_record(record);
            change(Arc::make_mut(record));
            self.aggregates.add_record(record);
        }
    }

    pub fn iter_after(&self, after: Option<RequestId>) -> impl Iterator<Item = &RequestRecord> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let records = self.by_id.range((start, Bound::Unbounded));
        records.map(|(_, record)| record.as_ref())
    }

    /// Iterates over the records in `state`. `start` skips the earlier active incarnations.
    pub fn iter_state(
        &self,
        state: RequestState,
        start: PeerId,
    ) -> impl DoubleEndedIterator<Item = &RequestRecord> {
        let keys = self.aggregates.by_state[state as usize].range((None, start, RequestId(0))..);
        keys.map(|(_, _, request)| self.by_id[request].as_ref())
    }

    pub fn count_state(&self, state: RequestState) -> u64 {
        self.aggregates.by_state[state as usize].len() as u64
    }

    pub fn count_active(&self, version: VersionId) -> u64 {
        let count = self.aggregates.active_counts.get(&version);
        count.copied().unwrap_or(0)
    }
}
