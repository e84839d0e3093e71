//! The replicated request table.
//!
//! A request has one record, for its latest *incarnation*: the log index of its latest
//! registration. An outcome belongs to one incarnation, so a late `Finish` or `Abandon` never ends
//! a request that has been reopened. Ended records are kept for [`RETENTION_SECONDS`], or until
//! their space is needed. Active records are never dropped.

pub(crate) mod format_1;
pub(crate) mod format_2;
mod records;
mod retention;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};

use cep_layout::{PeerId, RequestId, Selection, VersionId};
use cep_messages::admin::RequestState;
use cep_messages::log::{LeaderAge, StoredRegistration, UnixSeconds};
use cep_messages::session::{CallError, InstanceId, Outcome};
use serde::{Deserialize, Serialize};

use records::Records;
pub use records::RequestRecord;
pub use retention::RETENTION_SECONDS;
use retention::Retention;

/// The most active requests.
pub const MAX_ACTIVE_REQUESTS: usize = 512_000;
/// A registration drops the oldest records of ended requests beyond this number.
pub const MAX_ENDED_REQUESTS: usize = 100_000;
/// The largest encoded selection of one request.
pub const MAX_SELECTION_BYTES: u64 = 8 << 20;
/// The largest sum of the encoded selections of all records. It bounds the leader's memory for
/// the attached requests.
pub const MAX_TOTAL_SELECTION_BYTES: u64 = 1 << 30;

/// The most revocations that [`RequestTable::iter_revoked_since`] returns.
const MAX_RECENT_REVOCATIONS: usize = 16_384;

/// Every active request, and the recently ended ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RequestTable {
    records: Records,
    ended: Retention,
    /// The latest [`MAX_ACTIVE_REQUESTS`] incarnations that a caller has cancelled. They outlive their records,
    /// because a worker can be paused for longer.
    cancellations: BTreeSet<(PeerId, RequestId)>,
    /// The sums of `selection_bytes` over all records, and over the active ones.
    total_selection_bytes: u64,
    active_selection_bytes: u64,
    /// The time in the latest command.
    time: UnixSeconds,
    revocation_count: u64,
    /// The requests of the latest revocations, oldest first.
    #[serde(skip)]
    recent_revocations: VecDeque<RequestId>,
}

impl RequestTable {
    /// Returns how many incarnations were cancelled or abandoned.
    pub(crate) fn revocation_count(&self) -> u64 {
        self.revocation_count
    }

    /// Returns the requests of the revocations after the first `count`, unless some of them are too
    /// old or precede the snapshot.
    pub(crate) fn iter_revoked_since(&self, count: u64) -> Option<impl Iterator<Item = RequestId>> {
        let new_count = self.revocation_count.checked_sub(count)? as usize;
        let start = self.recent_revocations.len().checked_sub(new_count)?;
        Some(self.recent_revocations.range(start..).copied())
    }

    /// Returns the record of `request`.
    pub fn get(&self, request: RequestId) -> Option<&RequestRecord> {
        self.records.get(request)
    }

    /// Returns whether a caller has cancelled the incarnation `peer` of `request`.
    pub(crate) fn is_cancelled(&self, request: RequestId, peer: PeerId) -> bool {
        self.cancellations.contains(&(peer, request))
    }

    /// Iterates in ID order over the records with an ID above `after`.
    pub fn iter_after(&self, after: Option<RequestId>) -> impl Iterator<Item = &RequestRecord> {
        self.records.iter_after(after)
    }

    /// Iterates over the active records, oldest incarnation first.
    pub fn iter_active(&self) -> impl Iterator<Item = &RequestRecord> {
        self.iter_active_from(PeerId(0))
    }

    /// Like [`Self::iter_active`], without the incarnations before `start`.
    pub fn iter_active_from(&self, start: PeerId) -> impl Iterator<Item = &RequestRecord> {
        self.records.iter_state(RequestState::Active, start)
    }

    /// Iterates over the records in `state`, in the order of their ends and then of their incarnations.
    pub fn iter_state(
        &self,
        state: RequestState,
    ) -> impl DoubleEndedIterator<Item = &RequestRecord> {
        self.records.iter_state(state, PeerId(0))
    }

    pub fn count_records(&self) -> usize {
        self.records.len()
    }

    /// Returns the number of records in `state`.
    pub fn count_state(&self, state: RequestState) -> u64 {
        self.records.count_state(state)
    }

    /// Returns the number of active records of `version`.
    pub fn count_active(&self, version: VersionId) -> u64 {
        self.records.count_active(version)
    }

    /// Sets the time of the following changes, and drops the records whose retention has passed.
    pub(crate) fn advance_time(&mut self, time: UnixSeconds, age: Option<LeaderAge>) {
        self.time = time;
        match age {
            Some(age) => self.ended.advance_clock(age),
            None => self.ended.set_clock(time),
        }
        while let Some(request) = self.ended.find_expired() {
            self.remove(request);
        }
    }

    /// Creates or reopens a request as incarnation `peer`, and returns its incarnation.
    ///
    /// A repetition by the same `instance` returns the existing incarnation, unless that was
    /// abandoned. In particular, it does not undo a cancellation.
    pub(crate) fn register(
        &mut self,
        peer: PeerId,
        owner: String,
        instance: InstanceId,
        registration: StoredRegistration,
        version_name: String,
        requested_bytes: u64,
    ) -> Result<PeerId, CallError> {
        let request = registration.request;
        if let Some(record) = self.records.get(request) {
            record.check_owner(&owner)?;
            record.check_registration(&registration)?;
            if record.instance == instance && record.state != RequestState::Abandoned {
                return Ok(record.peer);
            }
        }
        let selection_bytes = registration.selection_bytes;
        if self
            .get(request)
            .is_none_or(|record| record.ended_at.is_some())
        {
            self.check_capacity(selection_bytes)?;
        }
        self.remove(request);
        self.total_selection_bytes += selection_bytes;
        self.active_selection_bytes += selection_bytes;
        let record = RequestRecord {
            registration,
            version_name,
            requested_bytes,
            owner,
            peer,
            state: RequestState::Active,
            registered_at: self.time,
            ended_at: None,
            instance,
        };
        self.records.insert(record);
        self.evict_ended();
        Ok(peer)
    }

    /// Records the outcome of incarnation `peer`. It replaces `Abandoned`, which is only a guess.
    pub(crate) fn finish(
        &mut self,
        caller: &str,
        request: RequestId,
        peer: PeerId,
        outcome: Outcome,
    ) -> Result<(), CallError> {
        let Some(record) = self.records.get(request) else {
            return Ok(());
        };
        record.check_owner(caller)?;
        let is_open = matches!(record.state, RequestState::Active | RequestState::Abandoned);
        if record.peer == peer && is_open {
            let state = match outcome {
                Outcome::Complete => RequestState::Complete,
                Outcome::Unavailable => RequestState::Unavailable,
                Outcome::Failed => RequestState::Failed,
                Outcome::Cancelled => RequestState::Cancelled,
            };
            self.end(request, state);
        }
        Ok(())
    }

    /// Cancels an active request, which must belong to `caller` if that is given.
    ///
    /// A rerun that has replaced the incarnation `peer` counts as later than the cancellation.
    pub(crate) fn cancel(
        &mut self,
        caller: Option<&str>,
        request: RequestId,
        peer: Option<PeerId>,
    ) -> Result<(), CallError> {
        let record = self
            .get(request)
            .ok_or_else(|| CallError::NotFound(format!("request {request} does not exist")))?;
        caller.map_or(Ok(()), |caller| record.check_owner(caller))?;
        match record.state {
            _ if peer.is_some_and(|peer| peer != record.peer) => {}
            RequestState::Active => {
                self.cancellations.insert((record.peer, request));
                if self.cancellations.len() > MAX_ACTIVE_REQUESTS {
                    self.cancellations.pop_first();
                }
                self.end(request, RequestState::Cancelled);
            }
            RequestState::Cancelled => {}
            state => {
                return Err(CallError::Invalid(format!(
                    "request {request} has already ended with state {state}"
                )));
            }
        }
        Ok(())
    }

    /// Ends each request whose active incarnation is the given one.
    pub(crate) fn abandon(&mut self, requests: &[(RequestId, PeerId)]) {
        for &(request, peer) in requests {
            if self
                .get(request)
                .is_some_and(|record| record.is_active_as(peer))
            {
                self.end(request, RequestState::Abandoned);
            }
        }
    }

    /// Ends the active requests whose version satisfies `is_removed`.
    pub(crate) fn end_removed(&mut self, is_removed: impl Fn(VersionId) -> bool) {
        let requests: Vec<_> = self
            .iter_active()
            .filter(|record| is_removed(record.registration.version))
            .map(|record| record.registration.request)
            .collect();
        for request in requests {
            self.end(request, RequestState::VersionRemoved);
        }
    }

    /// Checks that one more active record fits, once every ended record has been dropped.
    fn check_capacity(&self, selection_bytes: u64) -> Result<(), CallError> {
        if self.records.len() - self.ended.len() >= MAX_ACTIVE_REQUESTS {
            return Err(CallError::Retry(format!(
                "the cluster has the maximum of {MAX_ACTIVE_REQUESTS} active requests"
            )));
        }
        if self.active_selection_bytes + selection_bytes > MAX_TOTAL_SELECTION_BYTES {
            return Err(CallError::Retry(format!(
                "the selections of the active requests exceed {MAX_TOTAL_SELECTION_BYTES} bytes"
            )));
        }
        Ok(())
    }

    /// Drops the oldest ended records until the table is within its limits.
    fn evict_ended(&mut self) {
        while (self.ended.len() > MAX_ENDED_REQUESTS
            || self.total_selection_bytes > MAX_TOTAL_SELECTION_BYTES)
            && let Some(request) = self.ended.find_oldest()
        {
            self.remove(request);
        }
    }

    fn end(&mut self, request: RequestId, state: RequestState) {
        self.records.update(request, |record| {
            record.state = state;
            if record.ended_at.is_none() {
                record.ended_at = Some(self.time);
                self.active_selection_bytes -= record.registration.selection_bytes;
                self.ended.insert(request);
            }
        });
        if matches!(state, RequestState::Cancelled | RequestState::Abandoned) {
            self.revocation_count += 1;
            if self.recent_revocations.len() == MAX_RECENT_REVOCATIONS {
                self.recent_revocations.pop_front();
            }
            self.recent_revocations.push_back(request);
        }
    }

    fn remove(&mut self, request: RequestId) {
        let Some(record) = self.records.remove(request) else {
            return;
        };
        self.total_selection_bytes -= record.registration.selection_bytes;
        match record.ended_at {
            Some(_) => self.ended.remove(request),
            None => self.active_selection_bytes -= record.registration.selection_bytes,
        }
    }
}

/// Refuses a selection whose encoding exceeds [`MAX_SELECTION_BYTES`].
pub fn check_selection_size(selection: &Selection) -> Result<(), CallError> {
    let selection_bytes = cep_messages::encode(selection).len() as u64;
    if selection_bytes > MAX_SELECTION_BYTES {
        return Err(CallError::Invalid(format!(
            "the selection encodes to {selection_bytes} bytes, above the limit of \
             {MAX_SELECTION_BYTES}; use strides, or split it into several requests"
        )));
    }
    Ok(())
}
