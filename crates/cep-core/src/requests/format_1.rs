//! The request table as snapshots of format 1 have it: with the selection of every request.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use cep_layout::{PeerId, RequestId};
use cep_messages::admin::RequestState;
use cep_messages::log::{RegistrationV1, StoredRegistration, UnixSeconds};
use cep_messages::session::InstanceId;
use serde::{Deserialize, Deserializer};

use super::{RequestRecord, RequestTable, Retention};

#[derive(Deserialize)]
pub(crate) struct RequestTableV1 {
    records: BTreeMap<RequestId, RequestRecordV1>,
    ended: BTreeSet<(UnixSeconds, RequestId)>,
    total_selection_bytes: u64,
    active_selection_bytes: u64,
    time: UnixSeconds,
    revocation_count: u64,
}

#[derive(Deserialize)]
struct RequestRecordV1 {
    #[serde(deserialize_with = "decode_registration")]
    registration: StoredRegistration,
    version_name: String,
    requested_bytes: u64,
    owner: String,
    peer: PeerId,
    state: RequestState,
    registered_at: UnixSeconds,
    ended_at: Option<UnixSeconds>,
    instance: InstanceId,
    selection_bytes: u64,
}

/// Frees each selection before the next one is decoded.
fn decode_registration<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<StoredRegistration, D::Error> {
    Ok((&RegistrationV1::deserialize(deserializer)?).into())
}

impl From<RequestTableV1> for RequestTable {
    fn from(table: RequestTableV1) -> Self {
        let records = table.records.into_iter();
        let records = records.map(|(id, record)| (id, Arc::new(RequestRecord::from(record))));
        Self {
            records: records.collect::<BTreeMap<_, _>>().into(),
            ended: Retention::from_wall_clock(table.ended, table.time),
            cancellations: BTreeSet::new(),
            total_selection_bytes: table.total_selection_bytes,
            active_selection_bytes: table.active_selection_bytes,
            time: table.time,
            revocation_count: table.revocation_count,
            recent_revocations: VecDeque::new(),
        }
    }
}

impl From<RequestRecordV1> for RequestRecord {
    fn from(record: RequestRecordV1) -> Self {
        debug_assert_eq!(record.selection_bytes, record.registration.selection_bytes);
        Self {
            registration: record.registration,
            version_name: record.version_name,
            requested_bytes: record.requested_bytes,
            owner: record.owner,
            peer: record.peer,
            state: record.state,
            registered_at: record.registered_at,
            ended_at: record.ended_at,
            instance: record.instance,
        }
    }
}
