//! What the leader contributes to the status. The expensive part, [`crate::status`], runs elsewhere.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Location, NodeId, RequestId, VersionId};
use cep_messages::admin::{Bottleneck, MAX_MAP_SLICES, NodeLoad, RequestProgress, TotalProgress};
use cep_messages::cache::CacheSize;
use cep_messages::dispatch::Holdings;
use cep_messages::session::Subject;

use super::{Leader, SessionKind};

/// A copy of the leader's volatile knowledge.
#[derive(Default)]
pub struct Observation {
    /// The holders that have a lease.
    pub holders: BTreeMap<NodeId, HolderObservation>,
    pub progress: BTreeMap<RequestId, RequestProgress>,
    /// The location of each holder, and of each observed request, that has a session.
    pub locations: BTreeMap<Subject, Location>,
    /// The waiting requests in each of up to [`MAX_MAP_SLICES`] equal runs of a version's cells.
    pub demand: BTreeMap<VersionId, Vec<u32>>,
    pub total_progress: TotalProgress,
    pub worker_session_count: u64,
    pub checksum_failure_count: u64,
}

/// A live holder.
pub struct HolderObservation {
    pub load: Option<NodeLoad>,
    pub cache: Option<CacheSize>,
    pub holdings: BTreeMap<VersionId, Arc<Holdings>>,
}

impl Leader {
    /// Returns the live holders, the progress of `requests` and the demand for `versions`.
    pub fn observe(
        &self,
        now: Duration,
        requests: &[RequestId],
        versions: &[VersionId],
    ) -> Observation {
        let get_demand = |&version: &VersionId| {
            let regions = self.planner.get_region_demand(version, MAX_MAP_SLICES);
            (
                version,
                regions
                    .iter()
                    .map(|region| region.waiting_request_count)
                    .collect(),
            )
        };
        let mut observation = Observation {
            progress: requests
                .iter()
                .map(|&request| (request, self.get_progress(now, request)))
                .collect(),
            locations: self.collect_locations(requests),
            demand: versions.iter().map(get_demand).collect(),
            worker_session_count: self.worker_session_count,
            checksum_failure_count: self.checksum_failure_count,
            ..Observation::default()
        };
        for session in self.iter_holder_sessions() {
            if let SessionKind::Holder(holder) = &session.kind {
                let node = HolderObservation {
                    load: self.planner.get_holder_load(session.peer),
                    cache: self.caches.get_size(holder.node),
                    holdings: holder.holdings.clone(),
                };
                observation.holders.insert(holder.node, node);
            }
        }
        observation
    }

    /// Sums the progress of `requests`, each with its requested bytes, that have a session.
    pub fn sum_progress(&self, requests: &[(RequestId, u64)]) -> TotalProgress {
        let mut total = TotalProgress {
            remaining_s: Some(0),
            ..TotalProgress::default()
        };
        for &(request, requested_bytes) in requests {
            let session = self.get_session(Subject::Request(request));
            if let Some((held_bytes, bytes_per_s)) =
                session.and_then(|session| self.planner.get_download(session.peer))
            {
                total.requested_bytes += requested_bytes;
                total.held_bytes += held_bytes.min(requested_bytes);
                total.download_bytes_per_s += bytes_per_s;
                let has_loss = session.is_some_and(|session| session.has_lost_cells);
                let remaining_s = match requested_bytes.saturating_sub(held_bytes) {
                    0 => Some(0),
                    missing_bytes => missing_bytes.checked_div(bytes_per_s).filter(|_| !has_loss),
                };
                let times = total.remaining_s.zip(remaining_s);
                total.remaining_s = times.map(|(longest, own)| longest.max(own));
            }
        }
        total
    }

    /// Returns the location of `subject`, if it has a session.
    pub fn get_location(&self, subject: Subject) -> Option<Location> {
        Some(self.get_session(subject)?.location.clone())
    }

    fn collect_locations(&self, requests: &[RequestId]) -> BTreeMap<Subject, Location> {
        let workers = requests
            .iter()
            .filter_map(|&request| self.get_session(Subject::Request(request)));
        self.iter_holder_sessions()
            .chain(workers)
            .map(|session| (session.subject, session.location.clone()))
            .collect()
    }

    /// Returns whether a snapshot that has been read is waiting to be indexed.
    pub fn is_indexing(&self) -> bool {
        self.planner.is_indexing()
    }

    /// Returns the progress of an active request.
    pub fn get_progress(&self, now: Duration, request: RequestId) -> RequestProgress {
        if let Some(session) = self.get_session(Subject::Request(request)) {
            let mut progress = self
                .planner
                .get_request_status(session.peer)
                .unwrap_or_default();
            if let Bottleneck::Node { id, name } = &mut progress.bottleneck
                && let Some(session) = self.get_session(Subject::Node(*id))
                && let SessionKind::Holder(holder) = &session.kind
            {
                name.clone_from(&holder.name);
            }
            return progress;
        }
        let seconds = now
            .saturating_sub(self.detached.get_detachment_time(request))
            .as_secs();
        RequestProgress {
            bottleneck: Bottleneck::WorkerDetached { seconds },
            ..RequestProgress::default()
        }
    }
}
