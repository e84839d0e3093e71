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
use std::time::Duration;

use cep_layout::{CellId, NodeId, RequestId, VersionId};
use cep_messages::admin::{
    ATTACHMENT_PERIOD, LostCells, MAX_LOST_RANGES_PER_PAGE, MAX_OVERVIEW_REQUESTS,
    MAX_OVERVIEW_VERSIONS, MAX_VERSION_MAPS, NodeStatus, Overview, RequestState, RequestStatus,
    VersionStatus,
};
use cep_messages::dispatch::Holdings;
use cep_messages::session::Subject;

use crate::catalog::SealedVersion;
use crate::leader::Observation;
use crate::requests::RequestRecord;
use crate::state::ClusterState;

/// The part of the overview that every replica knows.
pub struct OverviewDraft {
    overview: Overview,
    /// The record of each entry of `overview.versions`.
    sealed_versions: Vec<SealedVersion>,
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
            location: None,
        });
        let mut nodes: Vec<_> = nodes.collect();
        nodes.sort_by(|left, right| left.name.cmp(&right.name));
        let (versions, sealed_versions) = select_versions(state, &active);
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
            sealed_versions,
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
    /// What a leader that has served for only `leader_age` has yet to hear stays unknown.
    pub fn complete(self, observation: Option<Observation>, leader_age: Duration) -> Overview {
        let Self {
            mut overview,
            sealed_versions,
        } = self;
        let Some(observation) = observation else {
            return overview;
        };
        let is_new_leader = leader_age < ATTACHMENT_PERIOD;
        overview.worker_session_count = Some(observation.worker_session_count);
        overview.checksum_failure_count = Some(observation.checksum_failure_count);
        let find_location = |subject| observation.locations.get(&subject).cloned();
        for node in &mut overview.nodes {
            node.location = find_location(Subject::Node(node.id));
            let holder = observation.holders.get(&node.id);
            node.is_alive = (holder.is_some() || !is_new_leader).then_some(holder.is_some());
            node.load = holder.and_then(|holder| holder.load);
        }
        for request in &mut overview.oldest_requests {
            request.progress = observation.progress.get(&request.id).copied();
            request.location = find_location(Subject::Request(request.id));
        }
        for (version, sealed) in overview.versions.iter_mut().zip(&sealed_versions) {
            if is_new_leader && iter_unannounced(sealed, &observation).next().is_some() {
                continue;
            }
            let holdings = iter_holdings(&observation, version.id);
            let demand = observation.demand.get(&version.id).map(Vec::as_slice);
            let (availability, map) = copies::count_copies(&sealed.manifest, holdings, demand);
            (version.availability, version.map) = (Some(availability), map);
        }
        overview
    }
}

/// Returns one page, from `start`, of the cells that the overview counts as unavailable.
pub fn list_lost_cells(
    sealed: &SealedVersion,
    start: CellId,
    observation: &Observation,
    leader_age: Duration,
) -> LostCells {
    let holdings = iter_holdings(observation, sealed.info.id);
    let cells = copies::find_lost_cells(&sealed.manifest, holdings);
    let page = cells.iter_within(start.into()..u64::MAX);
    let (live_holders, dead_holders): (Vec<_>, Vec<_>) = iter_unannounced(sealed, observation)
        .partition(|node| observation.holders.contains_key(node));
    LostCells {
        cells: page.take(MAX_LOST_RANGES_PER_PAGE).collect(),
        is_provisional: !live_holders.is_empty()
            || (leader_age < ATTACHMENT_PERIOD && !dead_holders.is_empty()),
        dead_holders,
    }
}

fn iter_holdings(observation: &Observation, version: VersionId) -> impl Iterator<Item = &Holdings> {
    let holders = observation.holders.values();
    holders.filter_map(move |holder| holder.holdings.get(&version).map(Arc::as_ref))
}

/// Iterates in ascending order over the holders of `sealed` that have not announced it.
fn iter_unannounced(
    sealed: &SealedVersion,
    observation: &Observation,
) -> impl Iterator<Item = NodeId> {
    sealed.placement.list_holders().into_iter().filter(|node| {
        let holder = observation.holders.get(node);
        holder.is_none_or(|holder| !holder.holdings.contains_key(&sealed.info.id))
    })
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
        location: None,
    }
}

/// Returns the versions with the most active requests first, and then the newest.
fn select_versions(
    state: &ClusterState,
    active: &[&RequestRecord],
) -> (Vec<VersionStatus>, Vec<SealedVersion>) {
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
            (status, sealed.clone())
        })
        .unzip()
}
