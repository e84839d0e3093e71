//! What the leader contributes to the status. The expensive part, [`crate::status`], runs elsewhere.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Location, NodeId, PeerId, RequestId, VersionId};
use cep_messages::admin::{
    Bottleneck, JobProgress, MAX_MAP_SLICES, NodeLoad, RequestProgress, TotalProgress,
};
use cep_messages::cache::CacheSize;
use cep_messages::holdings_table::HoldingsTable;
use cep_messages::session::Subject;
use cep_planner::Throughput;

use super::{Leader, SessionKind};

/// From this share of its download limit, which also covers proofs, a request counts as limited by it.
const LIMITED_RATE_SHARE: f64 = 0.8;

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
    /// In the order of the overview's jobs.
    pub job_progress: Vec<JobProgress>,
    pub worker_session_count: u64,
    pub checksum_failure_count: u64,
}

/// A live holder.
pub struct HolderObservation {
    pub load: Option<NodeLoad>,
    pub cache: Option<CacheSize>,
    pub holdings: Arc<HoldingsTable>,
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
                let upload_rate = self.rates.measure_upload_rate(now, session.peer);
                let node = HolderObservation {
                    load: self
                        .planner
                        .get_holder_load(session.peer, upload_rate as u64),
                    cache: self.caches.get_size(holder.node),
                    holdings: holder.holdings.clone(),
                };
                observation.holders.insert(holder.node, node);
            }
        }
        observation
    }

    /// Returns the largest number of requests that wait for one of `cells` of the planner's `version`.
    pub fn count_waiting_requests(&self, version: VersionId, cells: std::ops::Range<u64>) -> u32 {
        self.planner
            .get_cell_demand(version, cells)
            .waiting_request_count
    }

    /// Sums the progress of `requests`, each of which is given with its requested bytes.
    pub fn sum_job_progress(&self, now: Duration, requests: &[(RequestId, u64)]) -> JobProgress {
        let mut held_bytes = 0u64;
        let peers = requests.iter().filter_map(|&(request, requested_bytes)| {
            let peer = self.get_session(Subject::Request(request))?.peer;
            let download = self.rates.get_download(peer)?;
            held_bytes = held_bytes.saturating_add(download.held_bytes.min(requested_bytes));
            Some(peer)
        });
        let download_bytes_per_s = self.rates.measure_download_rate(now, peers) as u64;
        JobProgress {
            held_bytes,
            download_bytes_per_s,
        }
    }

    /// Returns what each live holder has announced.
    pub fn list_announcements(&self) -> BTreeMap<NodeId, Arc<HoldingsTable>> {
        let sessions = self.iter_holder_sessions();
        let tables = sessions.filter_map(|session| match &session.kind {
            SessionKind::Holder(holder) => Some((holder.node, holder.holdings.clone())),
            _ => None,
        });
        tables.collect()
    }

    /// Returns what the receiver `peer` has counted.
    pub(super) fn measure_throughput(&self, now: Duration, peer: PeerId) -> Throughput {
        let rate = self.rates.measure_download_rate(now, [peer].into_iter());
        let limit = self
            .rates
            .get_download(peer)
            .and_then(|download| download.max_bytes_per_s);
        Throughput {
            bytes_per_s: rate.ceil() as u64,
            is_at_limit: limit.is_some_and(|limit| rate >= LIMITED_RATE_SHARE * limit as f64),
        }
    }

    /// Returns whether the link or the disk of `source` delays its receivers.
    pub(super) fn is_saturated(&self, now: Duration, source: PeerId) -> bool {
        self.rates.is_saturated(now, source) || self.planner.is_relay_saturated(source)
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
            let throughput = self.measure_throughput(now, session.peer);
            let is_saturated = |source| self.is_saturated(now, source);
            let receiver = self.rates.get_receiver(session.peer);
            let progress = (self.planner).get_request_status(receiver, throughput, is_saturated);
            let mut progress = progress.unwrap_or_default();
            if receiver != session.peer {
                (progress.held_bytes, progress.download_bytes_per_s) = (0, throughput.bytes_per_s);
            }
            if let Some(download) = self.rates.get_download(session.peer) {
                progress.held_bytes = progress.held_bytes.max(download.held_bytes);
            }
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
