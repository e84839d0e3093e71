//! Builds the operator's overview from the replicated state and the leader's [`Observation`].
//!
//! It takes two steps, so that neither the state lock nor the leader's thread is held while the
//! copies of every segment are counted: [`OverviewDraft::new`] and [`OverviewDraft::complete`].

mod copies;
mod requests;
mod segment_copies;
mod shared_files;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cep_layout::{CellId, NodeId, RangeSet, RequestId};
use cep_messages::admin::{
    ATTACHMENT_PERIOD, LostCells, MAX_LOST_RANGES_PER_PAGE, MAX_OVERVIEW_REQUESTS,
    MAX_VERSION_MAPS, NodeStatus, Overview, RequestState, VersionStatus,
};
use cep_messages::dispatch::Holdings;
use cep_messages::session::Subject;

use crate::catalog::SealedVersion;
use crate::leader::{Leader, Observation};
use crate::requests::RequestRecord;
use crate::state::ClusterState;
use copies::VersionCopies;
pub use requests::OriginTable;

/// The part of the overview that every replica knows.
pub struct OverviewDraft {
    overview: Overview,
    /// The record of each entry of `overview.versions`.
    sealed_versions: Vec<SealedVersion>,
    /// The ID and the requested bytes of every active request.
    active_requests: Vec<(RequestId, u64)>,
}

impl OverviewDraft {
    /// Copies what the overview needs from `state`. Its lists have only the requests that match
    /// `search`, and then also those that are complete or cancelled.
    pub fn new(state: &ClusterState, origins: &OriginTable, search: &str) -> Self {
        let search = search.trim().to_lowercase();
        let request_counts = RequestState::ALL.map(|kind| (kind, state.requests.count_state(kind)));
        let is_listed = |kind: &RequestState| match kind {
            RequestState::Active => false,
            RequestState::Complete | RequestState::Cancelled => !search.is_empty(),
            _ => true,
        };
        let list_latest = |kind| {
            let records = state.requests.iter_state(kind).rev();
            let matches = records.filter(|record| origins.is_match(record, &search));
            matches.take(MAX_OVERVIEW_REQUESTS)
        };
        let listed_states = RequestState::ALL.into_iter().filter(is_listed);
        let mut ended: Vec<_> = listed_states.flat_map(list_latest).collect();
        ended.sort_unstable_by_key(|record| Reverse((record.ended_at, record.peer)));
        let list_matches = |records: Vec<&RequestRecord>| {
            let matches = records
                .into_iter()
                .filter(|record| origins.is_match(record, &search));
            let rows = matches.map(|record| origins.describe_request(record));
            rows.take(MAX_OVERVIEW_REQUESTS).collect()
        };
        let active: Vec<_> = state.requests.iter_active().collect();
        let nodes = state.nodes.iter().map(|(id, record)| NodeStatus {
            id,
            name: record.name.clone(),
            address: record.address,
            is_alive: None,
            is_draining: state.catalog.get_drain(id).is_some(),
            load: None,
            cache: None,
            damaged_bytes: 0,
            location: None,
        });
        let mut nodes: Vec<_> = nodes.collect();
        nodes.sort_by(|left, right| left.name.cmp(&right.name));
        let (versions, sealed_versions) = select_versions(state);
        let get_size =
            |record: &&RequestRecord| (record.registration.request, record.requested_bytes);
        let active_requests = active.iter().map(get_size).collect();
        let overview = Overview {
            nodes,
            versions,
            request_counts: request_counts.to_vec(),
            oldest_requests: list_matches(active),
            ended_requests: ended
                .into_iter()
                .map(|record| origins.describe_request(record))
                .collect(),
            ..Overview::default()
        };
        Self {
            overview,
            sealed_versions,
            active_requests,
        }
    }

    /// Returns the function that the leader's thread runs for [`Self::complete`].
    pub fn prepare_observation(&mut self) -> impl FnOnce(&Leader, Duration) -> Observation + use<> {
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
        let (requests, versions): (Vec<_>, Vec<_>) = (requests.collect(), versions.collect());
        let active_requests = std::mem::take(&mut self.active_requests);
        move |leader, now| Observation {
            total_progress: leader.sum_progress(now, &active_requests),
            ..leader.observe(now, &requests, &versions)
        }
    }

    /// Adds the leader's knowledge, if any, in time proportional to the segments of the versions.
    /// What a leader that has served for only `leader_age` has yet to hear stays unknown.
    pub fn complete(self, observation: Option<Observation>, leader_age: Duration) -> Overview {
        let Self {
            mut overview,
            sealed_versions,
            ..
        } = self;
        let Some(observation) = observation else {
            return overview;
        };
        let is_new_leader = leader_age < ATTACHMENT_PERIOD;
        overview.worker_session_count = Some(observation.worker_session_count);
        overview.checksum_failure_count = Some(observation.checksum_failure_count);
        overview.total_progress = Some(observation.total_progress);
        let find_location = |subject| observation.locations.get(&subject).cloned();
        let sealed_ids = sealed_versions.iter().map(|sealed| sealed.info.id);
        let sealed_ids: BTreeSet<_> = sealed_ids.collect();
        for node in &mut overview.nodes {
            node.location = find_location(Subject::Node(node.id));
            let holder = observation.holders.get(&node.id);
            node.is_alive = (holder.is_some() || !is_new_leader).then_some(holder.is_some());
            node.load = holder.and_then(|holder| holder.load);
            node.cache = holder.and_then(|holder| holder.cache);
            let all_holdings = holder
                .into_iter()
                .flat_map(|holder| holder.holdings.iter_faulty());
            for holdings in all_holdings.filter(|holdings| sealed_ids.contains(&holdings.version)) {
                node.damaged_bytes = node.damaged_bytes.saturating_add(holdings.damaged_bytes);
            }
        }
        for request in &mut overview.oldest_requests {
            request.progress = observation.progress.get(&request.id).cloned();
            request.location = find_location(Subject::Request(request.id));
        }
        for (version, sealed) in overview.versions.iter_mut().zip(&sealed_versions) {
            if is_new_leader && iter_unannounced(sealed, &observation).next().is_some() {
                continue;
            }
            let holdings = list_placed_holdings(sealed, &observation);
            let demand = observation.demand.get(&version.id).map(Vec::as_slice);
            let copies = VersionCopies::new(&sealed.manifest, holdings.values());
            let (availability, map) = copies.count_copies(demand);
            (version.availability, version.map) = (Some(availability), map);
            if availability.unavailable_bytes > 0 {
                version.lost_ranges = copies.list_lost_ranges();
            }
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
    let holdings = list_placed_holdings(sealed, observation);
    let cells = VersionCopies::new(&sealed.manifest, holdings.values()).find_lost_cells();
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

/// Returns the announcements of `sealed`, each limited to the segments that are placed on its node.
/// Readers ask only those nodes.
fn list_placed_holdings(
    sealed: &SealedVersion,
    observation: &Observation,
) -> BTreeMap<NodeId, Holdings> {
    let restrict = |(node, placed): (NodeId, RangeSet)| {
        let announced = observation
            .holders
            .get(&node)?
            .holdings
            .get(sealed.info.id)?;
        let holdings = Holdings {
            segments: announced.segments.intersect(&placed),
            ..announced
        };
        Some((node, holdings))
    };
    let holders = sealed.placement.group_by_holder().into_iter();
    holders.filter_map(restrict).collect()
}

/// Iterates in ascending order over the holders of `sealed` that have not announced it.
fn iter_unannounced(
    sealed: &SealedVersion,
    observation: &Observation,
) -> impl Iterator<Item = NodeId> {
    sealed.placement.list_holders().into_iter().filter(|node| {
        let holder = observation.holders.get(node);
        holder.is_none_or(|holder| !holder.holdings.contains(sealed.info.id))
    })
}

/// Returns the versions with the most active requests first, and then the newest.
fn select_versions(state: &ClusterState) -> (Vec<VersionStatus>, Vec<SealedVersion>) {
    let mut versions: Vec<_> = state
        .catalog
        .iter_sealed()
        .map(|sealed| (state.requests.count_active(sealed.info.id), sealed))
        .collect();
    versions.sort_unstable_by_key(|(count, sealed)| Reverse((*count, sealed.info.id)));
    versions
        .into_iter()
        .map(|(active_request_count, sealed)| {
            let status = VersionStatus {
                id: sealed.info.id,
                name: sealed.info.name.to_string(),
                byte_count: sealed.info.byte_count,
                active_request_count,
                availability: None,
                map: Vec::new(),
                lost_ranges: Vec::new(),
            };
            (status, sealed.clone())
        })
        .unzip()
}
