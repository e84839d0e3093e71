//! Views of the planner, for heartbeats, `cep status` and metrics.

use cep_layout::{PeerId, RangeSet, VersionId};
use cep_messages::admin::{Bottleneck, NodeLoad, RequestProgress};

use crate::cells::{self, CellMask};
use crate::claims::Claims;
use crate::index::{Entry, EntryIndex};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;

/// The planner's part of a receiver's heartbeat. See `SourceStatus` in `cep-messages`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SourceCells {
    pub lost_cells: RangeSet,
    pub relayed_cells: RangeSet,
}

/// The demand for a run of cells.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RegionDemand {
    /// The largest number of requests that wait for a source of one cell.
    pub waiting_request_count: u32,
    /// The largest number of relays that offer one cell.
    pub relay_count: u32,
}

fn count_distinct(keys: impl Iterator<Item = PeerKey>) -> u32 {
    let mut keys: Vec<_> = keys.collect();
    keys.sort_unstable();
    keys.dedup();
    keys.len() as u32
}

impl Planner {
    /// Returns the missing cells of a receiver that no holder serves, and those that relays replace.
    /// The planner records those relays, and uses them if it finds no other source.
    pub fn update_source_cells(&mut self, peer: PeerId) -> SourceCells {
        let Some((key, request)) = self.find_request(peer) else {
            return SourceCells::default();
        };
        let entries = request.entries.iter().filter(|entry| entry.missing != 0);
        let lost = entries.map(|entry| (entry.region, self.select_lost_cells(request, entry)));
        let lost_cells = cells::collect_cells(lost);
        let relayed_cells = if lost_cells.is_empty() {
            self.requests[key].claims = Claims::default();
            RangeSet::new()
        } else {
            self.update_claims(key)
        };
        SourceCells {
            lost_cells,
            relayed_cells,
        }
    }

    /// Returns the progress of a receiver, and what limits it.
    pub fn get_request_status(&self, peer: PeerId) -> Option<RequestProgress> {
        let (_, request) = self.find_request(peer)?;
        Some(RequestProgress {
            held_bytes: request.held_bytes,
            assigned_bytes: request.assigned_bytes,
            source_count: count_distinct(request.assignments.iter().map(|active| active.source)),
            download_bytes_per_s: self.get_throughput(request) as u64,
            bottleneck: self.find_bottleneck(request),
        })
    }

    /// Returns the load of a live holder.
    pub fn get_holder_load(&self, peer: PeerId) -> Option<NodeLoad> {
        let key = self.find_holder(peer)?;
        let (peer, stages) = (&self.peers[key], &self.holders[key].stages);
        let stage_peers = stages
            .iter()
            .filter_map(|stage| self.peers.get(stage.peer?));
        let receivers = stage_peers.chain([peer]).flat_map(|peer| &peer.receivers);
        Some(NodeLoad {
            sent_bytes: peer.meter.load.sent_bytes,
            assigned_bytes: self.uplinks[key].backlog_bytes,
            first_copy_bytes: self.get_first_copy_bytes(key),
            upload_bytes_per_s: peer.meter.get_current_rate(self.now) as u64,
            receiver_count: count_distinct(receivers.copied()),
            stage_count: stages.len() as u32,
        })
    }

    /// Splits a version into at most `bucket_count` equal runs of cells, and returns their demand.
    pub fn get_region_demand(&self, version: VersionId, bucket_count: usize) -> Vec<RegionDemand> {
        let Some(version) = self.versions.get(&version) else {
            return Vec::new();
        };
        let cell_count = version.get_cells().end;
        let bucket_count = cell_count.min(bucket_count as u64);
        let get_start = |bucket: u64| cell_count * bucket / bucket_count;
        let demands = (0..bucket_count).map(|bucket| {
            let masks =
                cells::iter_masks(std::iter::once(get_start(bucket)..get_start(bucket + 1)));
            let regions = masks.filter_map(|(id, cells)| Some((version.find_region(id)?, cells)));
            regions.fold(RegionDemand::default(), |demand, (region, cells)| {
                RegionDemand {
                    waiting_request_count: demand
                        .waiting_request_count
                        .max(region.waiting.select_largest(cells).1),
                    relay_count: demand
                        .relay_count
                        .max(region.copies.select_largest(cells).1),
                }
            })
        });
        demands.collect()
    }

    pub(crate) fn find_request(&self, peer: PeerId) -> Option<(PeerKey, &Request)> {
        let key = *self.keys.get(&peer)?;
        Some((key, self.requests.get(key)?))
    }

    pub(crate) fn select_lost_cells(&self, request: &Request, entry: &Entry) -> CellMask {
        entry.missing & !self.versions[&request.version].get_stored_cells(entry.region)
    }

    fn find_bottleneck(&self, request: &Request) -> Bottleneck {
        let version = &self.versions[&request.version];
        let has_no_source = |&index: &EntryIndex| {
            let entry = &request.entries[index as usize];
            let offered = version.get_region(entry.region).copies.select_positive();
            self.select_lost_cells(request, entry) & entry.get_needed() & !offered != 0
        };
        if request.shape.is_none() {
            Bottleneck::NotReported
        } else if request.missing_cell_count == 0 {
            Bottleneck::None
        } else if self.is_download_link_busy(request) {
            Bottleneck::DownloadLink
        } else if request.open_entries.iter().any(has_no_source) {
            Bottleneck::NoSource
        } else if request
            .failures
            .keys()
            .any(|&source| self.peers.contains_key(source))
        {
            Bottleneck::FailingSources
        } else {
            Bottleneck::BusySources
        }
    }
}
