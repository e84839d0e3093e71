//! Tracks the versions whose copies on this node the catalog may lack.

use std::collections::{BTreeMap, BTreeSet};

use cep_layout::{RangeSet, VersionId};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The versions to record, and those that may need another record.
#[derive(Default)]
pub(super) struct RecordQueue {
    state: Mutex<RecordState>,
    has_request: Notify,
}

#[derive(Default)]
struct RecordState {
    requested: BTreeSet<VersionId>,
    /// The versions whose placement a failed deletion or a failed record may have left incomplete.
    deferred: BTreeSet<VersionId>,
    /// The versions whose last record has omitted unserved segments, with the published segments
    /// that it had. The value is `None` if the record is running, or was refused as unsealed.
    incomplete: BTreeMap<VersionId, Option<RangeSet>>,
}

impl RecordQueue {
    /// Requests a record of `version`, whatever earlier records had.
    pub fn request_record(&self, version: VersionId) {
        self.state.lock().incomplete.insert(version, None);
        self.request_if_incomplete(version);
    }

    /// Requests a record of `version` if its last one may have omitted something.
    pub fn request_if_incomplete(&self, version: VersionId) {
        let mut state = self.state.lock();
        if state.incomplete.contains_key(&version) {
            state.requested.insert(version);
            self.has_request.notify_one();
        }
    }

    /// Postpones a record of `version` until [`Self::request_deferred`].
    pub fn defer_record(&self, version: VersionId) {
        self.state.lock().deferred.insert(version);
    }

    /// Requests the postponed record of `version`, or all postponed records.
    pub fn request_deferred(&self, version: Option<VersionId>) {
        let is_selected = |id: &VersionId| version.is_none_or(|version| *id == version);
        let selected = Vec::from_iter(self.state.lock().deferred.extract_if(.., is_selected));
        selected.into_iter().for_each(|id| self.request_record(id));
    }

    pub async fn wait_for_request(&self) {
        self.has_request.notified().await;
    }

    pub fn take_requested(&self) -> BTreeSet<VersionId> {
        std::mem::take(&mut self.state.lock().requested)
    }

    /// Returns the published segments of the previous record of `version`, if it was incomplete.
    pub fn start_record(&self, version: VersionId) -> Option<RangeSet> {
        self.state.lock().incomplete.insert(version, None).flatten()
    }

    /// Notes that the catalog has all of `version`, or only the `partial` published segments.
    pub fn finish_record(&self, version: VersionId, partial: Option<RangeSet>) {
        let mut state = self.state.lock();
        // A request during the record may be for another catalog.
        if !state.requested.contains(&version) {
            match partial {
                Some(_) => state.incomplete.insert(version, partial),
                None => state.incomplete.remove(&version),
            };
        }
    }
}
