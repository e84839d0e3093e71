//! The order in which the records of ended requests are dropped.

use std::collections::{BTreeMap, BTreeSet};

use cep_layout::RequestId;
use cep_messages::log::{LeaderAge, UnixSeconds};
use serde::{Deserialize, Serialize};

use super::RETENTION_SECONDS;

/// Whether a request was cancelled, and the clock at its end.
type EndKey = (bool, u64);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Retention {
    /// Advances while a leader serves, so that a wrong wall clock cannot shorten the retention.
    clock_s: u64,
    leader_age: LeaderAge,
    keys: BTreeMap<RequestId, EndKey>,
    /// In the order of eviction. Cancelled requests are last, because a paused worker learns of its
    /// cancellation only from the record.
    order: BTreeSet<(EndKey, RequestId)>,
}

impl Retention {
    /// Converts the ends of an earlier format, which used the wall clock. `time` is its last value.
    pub fn from_wall_clock(ended: BTreeSet<(UnixSeconds, RequestId)>, time: UnixSeconds) -> Self {
        let mut retention = Self::default();
        for (ended_at, request) in ended {
            retention.set_clock(ended_at);
            retention.insert(request, false);
        }
        retention.set_clock(time);
        retention
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn set_clock(&mut self, time: UnixSeconds) {
        self.clock_s = time;
    }

    pub fn advance_clock(&mut self, age: LeaderAge) {
        if age <= self.leader_age {
            return;
        }
        let is_same_term = age.term == self.leader_age.term;
        let counted_s = if is_same_term {
            self.leader_age.seconds
        } else {
            0
        };
        self.clock_s += age.seconds - counted_s;
        self.leader_age = age;
    }

    pub fn insert(&mut self, request: RequestId, is_cancelled: bool) {
        let key = (is_cancelled, self.clock_s);
        self.keys.insert(request, key);
        self.order.insert((key, request));
    }

    pub fn remove(&mut self, request: RequestId) {
        if let Some(key) = self.keys.remove(&request) {
            self.order.remove(&(key, request));
        }
    }

    /// Returns the request to evict first from a full table.
    pub fn find_evictable(&self) -> Option<RequestId> {
        self.order.first().map(|&(_, request)| request)
    }

    /// Returns a request that ended more than [`RETENTION_SECONDS`] ago.
    pub fn find_expired(&self) -> Option<RequestId> {
        let limit = self.clock_s.saturating_sub(RETENTION_SECONDS);
        [false, true].into_iter().find_map(|is_cancelled| {
            let [start, end] = [0, limit].map(|time| ((is_cancelled, time), RequestId(0)));
            self.order
                .range(start..end)
                .next()
                .map(|&(_, request)| request)
        })
    }
}
