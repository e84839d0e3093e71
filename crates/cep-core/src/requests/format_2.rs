//! The request table as snapshots of format 2 have it: with a retention by the wall clock.

use std::collections::{BTreeSet, VecDeque};

use cep_layout::RequestId;
use cep_messages::log::UnixSeconds;
use serde::Deserialize;

use super::{Records, RequestTable, Retention};

#[derive(Deserialize)]
pub(crate) struct RequestTableV2 {
    records: Records,
    ended: BTreeSet<(UnixSeconds, RequestId)>,
    total_selection_bytes: u64,
    active_selection_bytes: u64,
    time: UnixSeconds,
    revocation_count: u64,
}

impl From<RequestTableV2> for RequestTable {
    fn from(table: RequestTableV2) -> Self {
        Self {
            records: table.records,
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
