//! Builds the operator's overview from the replicated state and the leader's [`Observation`].
//!
//! It takes two steps, so that neither the state lock nor the leader's thread is held while the
//! copies of every segment are counted: [`OverviewDraft::new`] and [`OverviewDraft::complete`].

mod copies;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use cep_layout::{Manifest, RequestId, VersionId};
use cep_messages::admin::{
    MAX_OVERVIEW_REQUESTS, MAX_OVERVIEW_VERSIONS, MAX_VERSION_MAPS, NodeStatus, Overview,
    RequestState, RequestStatus, VersionStatus,
};

use crate::leader::Observation;
use crate::requests::RequestRecord;
use crate::state::ClusterState;

/// The part of the overview that every replica knows.
pub struct OverviewDraft {
    overview: Overview,
    /// The manifest of each entry of `overview.versions`.
    manifests: Vec<Arc<Manifest>>,
}

impl OverviewDraft {
    /// Copies what the overview needs from `state`.
    pub fn new(state: &ClusterState) -> Self {
        let mut request_counts = RequestState::ALL.map(|state| (state, 0));
        for record in state.requests.iter_after(None) {
            request_counts[record.state as usize].1 += 1;
        }
        let mut active: Vec<_> = state.requests.iter_active().collect();
        active.sort_unstable_by_key(|record| record.peer);
        let nodes = state.nodes.iter().map(|(id, record)| NodeStatus {
            id,
            name: record.name.clone(),
            address: record.address,
            is_alive: None,
            load: None,
        });
        let mut nodes: Vec<_> = nodes.collect();
        nodes.sort_by(|left, right| left.name.cmp(&right.name));
        let (versions, manifests) = select_versions(state, &active);
        let overview = Overview {
            nodes,
            versions,
            request_counts: request_counts.to_vec(),
            oldest_requests: active
                .into_iter()
                .take(MAX_OVERVIEW_REQUESTS)
                .map(describe_request)
                .collect(),
            ..Overview::default()
        };
        Self {
            overview,
            manifests,
        }
    }

    /// Returns the requests and the versions that the leader should observe.
    pub fn list_subjects(&self) -> (Vec<RequestId>, Vec<VersionId>) {
        let requests = self
            .overview
            .oldest_requests
            .iter()
            .map(|request| request.id);
        let versions = self
            .overview
            .versions
            .iter()
            .take(MAX_VERSION_MAPS)
            .map(|version| version.id);
        (requests.collect(), versions.collect())
    }

    /// Adds the leader's knowledge, if any, in time proportional to the segments of the versions.
    pub fn complete(self, observation: Option<Observation>) -> Overview {
        let Self {
            mut overview,
            manifests,
        } = self;
        let Some(observation) = observation else {
            return overview;
        };
        overview.worker_session_count = Some(observation.worker_session_count);
        overview.checksum_failure_count = Some(observation.checksum_failure_count);
        for node in &mut overview.nodes {
            let holder = observation.holders.get(&node.id);
            node.is_alive = Some(holder.is_some());
            node.load = holder.and_then(|holder| holder.load);
        }
        for request in &mut overview.oldest_requests {
            request.progress = observation.progress.get(&request.id).copied();
        }
        for (version, manifest) in overview.versions.iter_mut().zip(&manifests) {
            let holdings = observation
                .holders
                .values()
                .filter_map(|holder| holder.holdings.get(&version.id));
            let demand = observation.demand.get(&version.id).map(Vec::as_slice);
            let (availability, map) =
                copies::count_copies(manifest, holdings.map(Arc::as_ref), demand);
            (version.availability, version.map) = (Some(availability), map);
        }
        overview
    }
}

/// Returns the row of `record`, without progress.
pub fn describe_request(record: &RequestRecord) -> RequestStatus {
    RequestStatus {
        id: record.registration.request,
        owner: record.owner.clone(),
        version: record.version_name.clone(),
        state: record.state,
        requested_bytes: record.requested_bytes,
        registered_at: record.registered_at,
        ended_at: record.ended_at,
        progress: None,
    }
}

/// Returns the versions with the most active requests first, and then the newest.
fn select_versions(
    state: &ClusterState,
    active: &[&RequestRecord],
) -> (Vec<VersionStatus>, Vec<Arc<Manifest>>) {
    let mut counts = BTreeMap::new();
    for record in active {
        *counts.entry(record.registration.version).or_insert(0) += 1;
    }
    let mut versions: Vec<_> = state
        .catalog
        .iter_sealed()
        .map(|sealed| (counts.get(&sealed.info.id).copied().unwrap_or(0), sealed))
        .collect();
    versions.sort_unstable_by_key(|(count, sealed)| Reverse((*count, sealed.info.id)));
    versions
        .into_iter()
        .take(MAX_OVERVIEW_VERSIONS)
        .map(|(active_request_count, sealed)| {
            let status = VersionStatus {
                id: sealed.info.id,
                name: sealed.info.name.to_string(),
                byte_count: sealed.info.byte_count,
                active_request_count,
                availability: None,
                map: Vec::new(),
            };
            (status, sealed.manifest.clone())
        })
        .unzip()
}
