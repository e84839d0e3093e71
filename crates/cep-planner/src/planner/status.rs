//! Views of the planner, for heartbeats, `cep status` and metrics.

use std::mem::discriminant;

use cep_layout::{PeerId, RangeSet, VersionId};
use cep_messages::admin::{Bottleneck, NodeLoad, RequestProgress};

use super::{Planner, RegionDemand};
use crate::cells;
use crate::peers::PeerKey;

/// The limit of the regions, and that of the relays, that [`Planner::is_unrelayed`] examines.
const MAX_EXAMINED_COUNT: usize = 1024;

fn count_distinct(keys: impl Iterator<Item = PeerKey>) -> u32 {
    let mut keys: Vec<_> = keys.collect();
    keys.sort_unstable();
    keys.dedup();
    keys.len() as u32
}

impl Planner {
    /// Returns the missing cells of a receiver of which no attached holder has an intact copy.
    pub fn get_lost_cells(&self, peer: PeerId) -> RangeSet {
        let Some(key) = self.find_receiver(peer) else {
            return RangeSet::new();
        };
        let version = self.state.get_version(key);
        let entries = self.state.index[key]
            .entries
            .iter()
            .filter(|entry| entry.missing != 0);
        cells::collect_cells(entries.map(|entry| {
            (
                entry.region,
                entry.missing & !version.get_stored_cells(entry.region),
            )
        }))
    }

    /// Returns whether some of the `missing` cells of a receiver have no attached holder, and no relay
    /// or cache offers a selected byte of any of them. Returns false if there are too many to tell.
    pub fn is_unrelayed(&self, peer: PeerId, missing: &RangeSet) -> bool {
        let Some(key) = self.find_receiver(peer) else {
            return false;
        };
        let (index, version) = (&self.state.index, self.state.get_version(key));
        let (request, missing) = (&index[key], missing.clip(version.layout.get_cells()));
        let iter_masks = || cells::iter_masks(missing.iter());
        if iter_masks().nth(MAX_EXAMINED_COUNT).is_some()
            || iter_masks().all(|(id, cells)| cells & !version.get_stored_cells(id) == 0)
        {
            return false;
        }
        let mut relay_count = 0;
        for (id, cells) in iter_masks() {
            let Some(region) = index.find_region(request.version, id) else {
                continue;
            };
            let relays = region.relays.workers.iter().chain(&region.relays.stages);
            for relay in relays.filter(|relay| relay.key != key) {
                let selection = &index[relay.key].selection;
                let mut runs = version.layout.iter_runs(id, cells & relay.cells);
                relay_count += 1;
                if relay_count > MAX_EXAMINED_COUNT
                    || runs.any(|run| run.count_overlap(&request.selection, selection) > 0)
                {
                    return false;
                }
            }
        }
        true
    }

    /// Returns the bytes that a receiver holds, and those that it receives per second.
    pub fn get_download(&self, peer: PeerId) -> Option<(u64, u64)> {
        let (state, key) = (&self.state, self.find_receiver(peer)?);
        let meter = state.network.get_download_meter(key);
        let bytes_per_s = meter.get_throughput(state.now, state.time_scale.round_s) as u64;
        Some((self.held_bytes.get(key).copied().unwrap_or(0), bytes_per_s))
    }

    /// Returns the progress of a receiver, and what limits it.
    pub fn get_request_status(&self, peer: PeerId) -> Option<RequestProgress> {
        let (state, key) = (&self.state, self.find_receiver(peer)?);
        let account = &state.assignments[key];
        let (held_bytes, download_bytes_per_s) = self.get_download(peer)?;
        Some(RequestProgress {
            held_bytes,
            assigned_bytes: account.assigned_bytes,
            source_count: count_distinct(
                account.assignments.iter().map(|active| active.get_source()),
            ),
            download_bytes_per_s,
            bottleneck: self.find_bottleneck(key),
        })
    }

    /// Returns the load of a live holder.
    pub fn get_holder_load(&self, peer: PeerId) -> Option<NodeLoad> {
        let (state, (key, _)) = (&self.state, self.state.peers.find_holder(peer)?);
        let meter = state.network.find_upload_meter(key)?;
        let sources = self
            .stages
            .iter_stages(key)
            .filter_map(|stage| stage.peer)
            .chain([key]);
        let sources = sources.filter(|&source| state.peers.contains(source));
        Some(NodeLoad {
            sent_bytes: meter.load.sent_bytes,
            assigned_bytes: state.network.get_uplink(key).backlog_bytes,
            first_copy_bytes: state.get_first_copy_bytes(key),
            upload_bytes_per_s: meter.get_throughput(state.now) as u64,
            receiver_count: count_distinct(
                sources.flat_map(|source| state.assignments[source].children.iter().copied()),
            ),
            stage_count: self.stages.iter_stages(key).count() as u32,
        })
    }

    /// Splits a version into at most `bucket_count` equal runs of cells, and returns their demand.
    pub fn get_region_demand(&self, version: VersionId, bucket_count: usize) -> Vec<RegionDemand> {
        let cell_count = self
            .state
            .versions
            .get(&version)
            .map_or(0, |version| version.layout.get_cells().end);
        let bucket_count = cell_count.min(bucket_count as u64);
        let get_start = |bucket: u64| cell_count * bucket / bucket_count;
        let demands = (0..bucket_count).map(|bucket| {
            let masks =
                cells::iter_masks(std::iter::once(get_start(bucket)..get_start(bucket + 1)));
            let regions = masks.filter_map(|(id, cells)| {
                Some((self.state.index.find_region(version, id)?, cells))
            });
            regions.fold(RegionDemand::default(), |demand, (region, cells)| {
                RegionDemand {
                    waiting_request_count: demand
                        .waiting_request_count
                        .max(region.waiters.counts.select_largest(cells).1),
                    relay_count: demand
                        .relay_count
                        .max(region.relays.counts.select_largest(cells).1),
                }
            })
        });
        demands.collect()
    }

    fn find_bottleneck(&self, key: PeerKey) -> Bottleneck {
        let (state, request) = (&self.state, &self.state.index[key]);
        let has_no_source = |&index: &_| {
            let entry = request.get_entry(index);
            let region = state.index.find_region(request.version, entry.region);
            let offered = region.map_or(0, |region| region.relays.counts.select_positive());
            entry.get_needed() & !offered & !state.get_version(key).get_stored_cells(entry.region)
                != 0
        };
        let link = self.find_limiting_link(key);
        if !request.has_snapshot {
            Bottleneck::NotReported
        } else if request.missing_cell_count == 0 {
            Bottleneck::None
        } else if request.is_waiting_for_consumer() {
            Bottleneck::Consumer
        } else if let Some(link @ Bottleneck::Node { .. }) = link {
            // Behind a slow node, the worker's highest rate underestimates its own link.
            link
        } else if state
            .network
            .is_downlink_busy(state.now, &state.time_scale, key)
        {
            Bottleneck::DownloadLink
        } else if request.open_entries.iter().any(has_no_source) {
            Bottleneck::NoSource
        } else if state.histories[key]
            .iter_failed_sources()
            .any(|source| state.peers.contains(source))
        {
            Bottleneck::FailingSources
        } else {
            link.unwrap_or(Bottleneck::BusySources)
        }
    }

    /// Returns what limits most of the assignments of `key`, if it has any.
    fn find_limiting_link(&self, key: PeerKey) -> Option<Bottleneck> {
        let (peers, network) = (&self.state.peers, &self.state.network);
        let classify_source = |source| {
            let owner = network.get_owner(source);
            if !network.find_upload_meter(owner)?.is_saturated() {
                let labels = network.find_saturated_location(source, key);
                return Some(
                    labels.map_or(Bottleneck::Path, |labels| Bottleneck::Location { labels }),
                );
            }
            let name = String::new();
            Some(
                peers
                    .get(owner)?
                    .node
                    .map_or(Bottleneck::Relays, |id| Bottleneck::Node { id, name }),
            )
        };
        let assignments = self.state.assignments[key].assignments.iter();
        let sources = assignments.map(|active| active.get_source());
        let links: Vec<_> = sources
            .filter(|&source| peers.contains(source))
            .filter_map(classify_source)
            .collect();
        let count_matches = |link: &&Bottleneck| {
            let same_kind = links
                .iter()
                .filter(|other| discriminant(*other) == discriminant(*link));
            (
                same_kind.clone().count(),
                same_kind.filter(|other| other == link).count(),
            )
        };
        links.iter().max_by_key(count_matches).cloned()
    }
}
