//! Read-only views of the planner, for heartbeats, `cep status` and metrics.

use std::fmt;

use cep_layout::{CellId, FileId, PeerId, RangeSet, VersionId};
use serde::{Deserialize, Serialize};

use crate::cells::{self, CellMask, RegionId};
use crate::index::{Entry, EntryIndex, EntryRef};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;

/// The planner's part of a receiver's heartbeat. See `SourceStatus` in `cep-messages`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SourceCells {
    pub lost_cells: RangeSet,
    pub relayed_cells: RangeSet,
}

/// What currently limits a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    /// No cell is missing.
    None,
    NotReported,
    DownloadLink,
    BusySources,
    FailingSources,
    NoSource,
}

impl fmt::Display for Bottleneck {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::None => "no bytes are missing",
            Self::NotReported => "the worker has not reported to this leader",
            Self::DownloadLink => "the worker's download link is full",
            Self::BusySources => "the sources are busy with other requests",
            Self::FailingSources => "the worker fails to pull from some sources",
            Self::NoSource => "no live holder or relay has some of the missing bytes",
        })
    }
}

/// The progress of one request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestStatus {
    pub held_bytes: u64,
    /// The wire bytes that have a source and have not been reported complete.
    pub assigned_bytes: u64,
    pub source_count: u32,
    /// The throughput in the last round.
    pub download_bytes_per_s: u64,
    pub bottleneck: Bottleneck,
}

/// The load of one holder, including its stages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderLoad {
    /// The bytes sent since the holder's process started.
    pub sent_bytes: u64,
    pub assigned_bytes: u64,
    /// The first copies that the flow gives to this holder and that are not assigned yet.
    pub first_copy_bytes: u64,
    /// The estimated capacity of the link.
    pub upload_bytes_per_s: u64,
    pub receiver_count: u32,
    pub stage_count: u32,
}

/// The demand for a run of cells, which starts at `first_offset` of `first_file`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionDemand {
    pub first_file: FileId,
    pub first_offset: u64,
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
    /// Returns the missing cells of a receiver that no holder serves, and those that a relay does.
    pub fn get_source_cells(&self, peer: PeerId) -> SourceCells {
        let Some((key, request)) = self.find_request(peer) else {
            return SourceCells::default();
        };
        let entries = || (request.entries.iter().zip(0..)).filter(|(entry, _)| entry.missing != 0);
        let lost =
            entries().map(|(entry, _)| (entry.region, self.select_lost_cells(request, entry)));
        let is_failing = (request.failures.keys()).any(|&source| self.holders.contains_key(source));
        let get_relayed = |(entry, index): (&Entry, EntryIndex)| {
            let cells = match is_failing {
                true => entry.missing,
                false => self.select_lost_cells(request, entry),
            };
            let target = EntryRef::new(key, index);
            (cells != 0).then(|| (entry.region, self.select_relayed_cells(target, cells)))
        };
        SourceCells {
            lost_cells: cells::collect_cells(lost),
            relayed_cells: cells::collect_cells(entries().filter_map(get_relayed)),
        }
    }

    /// Returns the progress of a receiver, and what limits it.
    pub fn get_request_status(&self, peer: PeerId) -> Option<RequestStatus> {
        let (_, request) = self.find_request(peer)?;
        let is_recent = self.now - request.progress_at < 2.0 * self.pace.round_s;
        Some(RequestStatus {
            held_bytes: request.held_bytes,
            assigned_bytes: request.assigned_bytes,
            source_count: count_distinct(request.assignments.iter().map(|active| active.source)),
            download_bytes_per_s: if is_recent {
                request.recent_bytes_per_s as u64
            } else {
                0
            },
            bottleneck: self.find_bottleneck(request),
        })
    }

    /// Returns the load of a live holder.
    pub fn get_holder_load(&self, peer: PeerId) -> Option<HolderLoad> {
        let key = self.find_holder(peer)?;
        let (peer, stages) = (&self.peers[key], &self.holders[key].stages);
        let stage_peers = stages
            .iter()
            .filter_map(|stage| self.peers.get(stage.peer?));
        let receivers = stage_peers.chain([peer]).flat_map(|peer| &peer.receivers);
        Some(HolderLoad {
            sent_bytes: peer.uplink.load.sent_bytes,
            assigned_bytes: peer.uplink.backlog_bytes,
            first_copy_bytes: self.get_first_copy_bytes(key),
            upload_bytes_per_s: self.get_upload_rate(key) as u64,
            receiver_count: count_distinct(receivers.copied()),
            stage_count: stages.len() as u32,
        })
    }

    /// Splits a version into at most `bucket_count` equal runs of cells, and returns their demand.
    pub fn get_region_demand(&self, version: VersionId, bucket_count: usize) -> Vec<RegionDemand> {
        let Some(version) = self.versions.get(&version).filter(|_| bucket_count > 0) else {
            return Vec::new();
        };
        let bucket_length = version.regions.len().div_ceil(bucket_count).max(1);
        let buckets = version.regions.chunks(bucket_length).enumerate();
        let demands = buckets.map(|(bucket, regions)| {
            let first_cell = cells::get_region_cells((bucket * bucket_length) as RegionId).start;
            let cell = version.manifest.get_cell(first_cell as CellId);
            let regions = || regions.iter().flatten();
            let waiting_counts =
                regions().map(|region| region.waiting.select_largest(CellMask::MAX).1);
            let relay_counts =
                regions().map(|region| region.copies.select_largest(CellMask::MAX).1);
            RegionDemand {
                first_file: cell.file,
                first_offset: cell.offsets.start,
                waiting_request_count: waiting_counts.max().unwrap_or(0),
                relay_count: relay_counts.max().unwrap_or(0),
            }
        });
        demands.collect()
    }

    fn find_request(&self, peer: PeerId) -> Option<(PeerKey, &Request)> {
        let key = *self.keys.get(&peer)?;
        Some((key, self.requests.get(key)?))
    }

    fn select_lost_cells(&self, request: &Request, entry: &Entry) -> CellMask {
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
        } else if (request.failures.keys()).any(|&source| self.peers.contains_key(source)) {
            Bottleneck::FailingSources
        } else {
            Bottleneck::BusySources
        }
    }
}
