//! The order in which the records of ended requests are dropped.

use std::collections::{BTreeMap, BTreeSet};

use cep_layout::RequestId;
use cep_messages::log::{LeaderAge, UnixSeconds};
use serde::{Deserialize, Serialize};

/// How long the record of an ended request is kept.
pub const RETENTION_SECONDS: u64 = 24 * 60 * 60;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Retention {
    /// Advances while a leader serves, so that a wrong wall clock cannot shorten the retention.
    clock_s: u64,
    leader_age: LeaderAge,
    end_times: BTreeMap<RequestId, u64>,
    order: BTreeSet<(u64, RequestId)>,
}

impl Retention {
    /// Converts the ends of an earlier format, which used the wall clock. `time` is its last value.
    pub fn from_wall_clock(ended: BTreeSet<(UnixSeconds, RequestId)>, time: UnixSeconds) -> Self {
        Self {
            clock_s: time,
            leader_age: LeaderAge::default(),
            end_times: ended
                .iter()
                .map(|&(time, request)| (request, time))
                .collect(),
            order: ended,
        }
    }

    pub fn len(&self) -> usize {
        self.order.len()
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

    pub fn insert(&mut self, request: RequestId) {
        self.end_times.insert(request, self.clock_s);
        self.order.insert((self.clock_s, request));
    }

    pub fn remove(&mut self, request: RequestId) {
        if let Some(time) = self.end_times.remove(&request) {
            self.order.remove(&(time, request));
        }
    }

    pub fn find_oldest(&self) -> Option<RequestId> {
        self.order.first().map(|&(_, request)| request)
    }

    /// Returns a request that ended more than [`RETENTION_SECONDS`] ago.
    pub fn find_expired(&self) -> Option<RequestId> {
        let &(time, request) = self.order.first()?;
        (time < self.clock_s.saturating_sub(RETENTION_SECONDS)).then_some(request)
    }
}
