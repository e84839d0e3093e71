//! Builds the operator's overview from the replicated state and the leader's [`Observation`].
//!
//! It takes three steps, so that neither the state lock nor the leader's thread is held while the copies
//! of segments are counted: [`OverviewDraft::new`], [`OverviewDraft::add_observation`] with its
//! [`CountingJob`], and [`OverviewDraft::complete`].

mod announcements;
mod chain_maps;
mod children;
mod copies;
mod copy_cache;
mod copy_runs;
mod copy_summary;
mod jobs;
mod requests;
mod segment_copies;
mod shared_files;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cep_layout::{CellId, LayerIndex, RangeSet, VersionId};
use cep_messages::admin::{
    ATTACHMENT_PERIOD, Deficit, LostCells, MAX_LOST_RANGES_PER_PAGE, MAX_OVERVIEW_LOST_RANGES,
    MAX_OVERVIEW_REQUESTS, MAX_VERSION_MAPS, MapSlice, NodeStatus, Overview, RequestState,
    VersionStatus,
};
use cep_messages::log::UnixSeconds;
use cep_messages::session::Subject;
use itertools::Itertools;

use crate::catalog::{SealedVersion, SharedChain, VersionView};
use crate::leader::{Leader, Observation};
use crate::requests::RequestRecord;
use crate::state::ClusterState;
pub use announcements::Announcements;
pub(crate) use announcements::combine_announcements;
use announcements::iter_unannounced;
use chain_maps::{ChainSlices, iter_inherited_slices};
use children::{ChainChildren, list_chains};
use copy_cache::VersionCounts;
pub use copy_cache::{CopyCache, CountingJob, list_changed_versions};
pub use copy_runs::CopyRunTable;
use jobs::{RequestSizes, sum_jobs};
pub use requests::OriginTable;

/// The part of the overview that every replica knows.
pub struct OverviewDraft {
    overview: Overview,
    /// The record of each entry of `overview.versions`.
    sealed_versions: Vec<SealedVersion>,
    /// The time of the seal of each of `sealed_versions`.
    seal_times: Vec<Option<UnixSeconds>>,
    /// Those with a map that the planner knows only as parts of a chain.
    chain_layers: Vec<(VersionId, SharedChain, LayerIndex)>,
    chains: BTreeMap<VersionId, ChainChildren>,
    active_requests: RequestSizes,
    /// The active requests of each entry of `overview.jobs`.
    job_requests: Vec<RequestSizes>,
    /// The leader's knowledge, and the copies of each of `sealed_versions`.
    observation: Option<(Observation, Vec<VersionCounts>)>,
}

impl OverviewDraft {
    /// Copies what the overview needs from `state`. Its lists have only the requests that match
    /// each word of `search`, and then also those that are complete or cancelled.
    pub fn new(state: &ClusterState, origins: &OriginTable, search: &str) -> Self {
        let search = search.to_lowercase();
        let words = Vec::from_iter(search.split_whitespace().unique());
        let request_counts = RequestState::ALL.map(|kind| (kind, state.requests.count_state(kind)));
        let matches = RequestState::ALL.map(|kind| {
            let records = state.requests.iter_state(kind);
            Vec::from_iter(records.filter(|record| origins.is_match(record, &words)))
        });
        let is_listed = |kind: &RequestState| match kind {
            RequestState::Active => false,
            RequestState::Complete | RequestState::Cancelled => !words.is_empty(),
            _ => true,
        };
        let list_latest = |kind| {
            matches[kind as usize]
                .iter()
                .rev()
                .take(MAX_OVERVIEW_REQUESTS)
        };
        let listed_states = RequestState::ALL.into_iter().filter(is_listed);
        let mut ended: Vec<_> = listed_states.flat_map(list_latest).collect();
        ended.sort_unstable_by_key(|record| Reverse((record.ended_at, record.peer)));
        let active_matches = &matches[RequestState::Active as usize];
        let oldest = active_matches.iter().take(MAX_OVERVIEW_REQUESTS);
        let (jobs, omitted_job_count) = sum_jobs(matches.iter().flatten().copied(), origins);
        let (jobs, job_requests) = jobs.into_iter().unzip();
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
        nodes.sort_by_cached_key(|node| pad_numbers(&node.name));
        let (versions, sealed_versions) = select_versions(state);
        let get_size =
            |record: &RequestRecord| (record.registration.request, record.requested_bytes);
        let active_requests = match words.is_empty() {
            true => active_matches.iter().copied().map(get_size).collect(),
            false => state.requests.iter_active().map(get_size).collect(),
        };
        let overview = Overview {
            nodes,
            versions,
            request_counts: request_counts.to_vec(),
            match_count: (!words.is_empty()).then(|| matches.iter().flatten().count() as u64),
            unsearched_count: match words.is_empty() {
                true => 0,
                false => {
                    let records = RequestState::ALL
                        .iter()
                        .flat_map(|&kind| state.requests.iter_state(kind));
                    records
                        .filter(|it| origins.lacks_details(it) && !origins.is_match(it, &words))
                        .count() as u64
                }
            },
            jobs,
            omitted_job_count,
            oldest_requests: oldest
                .map(|record| origins.describe_request(record))
                .collect(),
            ended_requests: ended
                .into_iter()
                .map(|record| origins.describe_request(record))
                .collect(),
            ..Overview::default()
        };
        Self {
            overview,
            chain_layers: (sealed_versions
                .iter()
                .take(MAX_VERSION_MAPS)
                .map(|layer| layer.info.id))
            .filter_map(|id| {
                state
                    .catalog
                    .find_chain(id)
                    .map(|(chain, index)| (id, chain, index))
            })
            .collect(),
            chains: list_chains(&state.catalog),
            seal_times: (sealed_versions.iter())
                .map(|sealed| state.catalog.get_seal_time(sealed.info.id))
                .collect(),
            sealed_versions,
            active_requests,
            job_requests,
            observation: None,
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
        let job_requests = std::mem::take(&mut self.job_requests);
        let layers = self.chain_layers.iter();
        let chain_slices =
            Vec::from_iter(layers.map(|(id, chain, index)| (*id, ChainSlices::new(chain, *index))));
        move |leader, now| {
            let mut observation = Observation {
                job_progress: (job_requests.iter())
                    .map(|requests| leader.sum_job_progress(now, requests))
                    .collect(),
                total_progress: leader.sum_progress(now, &active_requests),
                ..leader.observe(now, &requests, &versions)
            };
            let demand = chain_slices
                .iter()
                .map(|(id, slices)| (*id, slices.measure_demand(leader)));
            observation.demand.extend(demand);
            observation
        }
    }

    /// Adds the leader's knowledge. Returns the job that counts the copies which `cache` lacks, in time
    /// proportional to the segments of those versions.
    pub fn add_observation(
        &mut self,
        observation: Observation,
        cache: &mut CopyCache,
    ) -> CountingJob {
        let chains = std::mem::take(&mut self.chains);
        let (summaries, job) = cache.update(&self.sealed_versions, chains, &observation);
        self.observation = Some((observation, summaries));
        job
    }

    /// Returns the overview. The copies that have yet to be counted stay unknown, and so does what a
    /// leader that has served for only `leader_age` has yet to hear. The same holds for a version that was
    /// sealed just before `now`, until its live holders have announced it.
    pub fn complete(self, leader_age: Duration, now: UnixSeconds) -> Overview {
        let (mut overview, sealed_versions) = (self.overview, self.sealed_versions);
        let Some((observation, summaries)) = self.observation else {
            return overview;
        };
        let is_new_leader = leader_age < ATTACHMENT_PERIOD;
        overview.worker_session_count = Some(observation.worker_session_count);
        overview.checksum_failure_count = Some(observation.checksum_failure_count);
        overview.total_progress = Some(observation.total_progress);
        for (job, &progress) in overview.jobs.iter_mut().zip(&observation.job_progress) {
            job.progress = Some(progress);
        }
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
        let announcements = observation.list_announcements();
        let is_new_seal = |time: UnixSeconds| now.abs_diff(time) < ATTACHMENT_PERIOD.as_secs();
        let rows = overview.versions.iter_mut().zip(&summaries).enumerate();
        for (index, (version, (summary, child_totals))) in rows {
            if self.seal_times[index].is_some_and(is_new_seal)
                && iter_unannounced(&sealed_versions[index], &announcements)
                    .any(|node| announcements.contains_key(&node))
            {
                continue;
            }
            let child = (child_totals.as_ref()).and_then(|it| Some(&it.get()?[&version.id]));
            let totals = match child_totals {
                Some(_) => child.map(|child| child.totals),
                None => summary.get().map(|summary| summary.totals),
            };
            let totals = totals.filter(|it| !(is_new_leader && it.has_unannounced_holder));
            let Some((summary, totals)) = summary.get().zip(totals) else {
                continue;
            };
            version.availability = Some(totals.availability);
            version.below_target_bytes =
                (version.target_copy_count).map(|count| totals.scarce_bytes[count as usize - 1]);
            let inherited_losses = child.iter().flat_map(|child| &child.inherited_losses);
            let lost_ranges = summary.lost_ranges.iter().chain(inherited_losses);
            version.lost_ranges = lost_ranges
                .take(MAX_OVERVIEW_LOST_RANGES)
                .cloned()
                .collect();
            version.own_deficit = Some(Deficit {
                unavailable_bytes: summary.totals.availability.unavailable_bytes,
                lost_file_count: summary.lost_file_count,
                below_target_bytes: (version.target_copy_count)
                    .map_or(0, |count| summary.totals.scarce_bytes[count as usize - 1]),
            });
            if let Some(demand) = observation.demand.get(&version.id) {
                let inherited_demand = demand.last().copied().unwrap_or(0);
                let inherited = iter_inherited_slices(
                    totals,
                    summary.totals,
                    version.inherited_bytes,
                    inherited_demand,
                );
                let own = summary.map.iter().map(|(index, slice)| MapSlice {
                    waiting_request_count: demand.get(*index).copied().unwrap_or(0),
                    ..slice.clone()
                });
                version.map = inherited.chain(own).collect();
            }
        }
        overview
    }
}

/// Returns one page, from `start`, of the cells of `version` that the overview counts as unavailable.
/// `layers` has its segments.
pub fn list_lost_cells(
    version: &VersionView,
    layers: &[SealedVersion],
    start: CellId,
    observation: &Observation,
    leader_age: Duration,
) -> LostCells {
    let announcements = observation.list_announcements();
    let find_lost = |layer| combine_announcements(layer, &announcements).find_lost_cells();
    let cells =
        (layers.iter()).flat_map(|layer| version.convert_cells(&layer.info, find_lost(layer)));
    let cells: RangeSet = cells.collect();
    let unannounced = layers
        .iter()
        .flat_map(|layer| iter_unannounced(layer, &announcements));
    let page = cells.iter_within(start.into()..u64::MAX);
    let (live_holders, dead_holders): (Vec<_>, Vec<_>) = BTreeSet::from_iter(unannounced)
        .into_iter()
        .partition(|node| observation.holders.contains_key(node));
    LostCells {
        cells: page.take(MAX_LOST_RANGES_PER_PAGE).collect(),
        is_provisional: !live_holders.is_empty()
            || (leader_age < ATTACHMENT_PERIOD && !dead_holders.is_empty()),
        dead_holders,
    }
}

/// Pads each number in `name` with zeros, so that `node-2` sorts before `node-10`.
fn pad_numbers(name: &str) -> String {
    let mut padded = String::new();
    for (is_number, characters) in &name.chars().chunk_by(char::is_ascii_digit) {
        let width = if is_number { 20 } else { 0 };
        padded += &format!("{:0>width$}", String::from_iter(characters));
    }
    padded
}

/// Returns the layers with the most active requests first, and then the newest.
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
            let view = state.catalog.get_view(sealed.info.id);
            let status = VersionStatus {
                id: sealed.info.id,
                name: match view.is_some() {
                    true => sealed.info.name.to_string(),
                    // The name may have been sealed again.
                    false => format!(
                        "{} (removed, shared as {})",
                        sealed.info.name, sealed.info.id
                    ),
                },
                byte_count: sealed.info.byte_count - sealed.count_bytes(&sealed.unused_segments),
                inherited_bytes: view
                    .map_or(0, |view| view.info.byte_count - sealed.info.byte_count),
                active_request_count,
                availability: None,
                map: Vec::new(),
                lost_ranges: Vec::new(),
                own_deficit: None,
                target_copy_count: (state.catalog.get_repair_state())
                    .get_settings(sealed.info.name.get_dataset())
                    .copy_count,
                below_target_bytes: None,
            };
            (status, state.catalog.clone_with_exclusions(sealed))
        })
        .unzip()
}
