//! Views of the planner, for heartbeats, `cep status` and metrics.

use std::mem::discriminant;

use cep_layout::{PeerId, RangeSet, VersionId};
use cep_messages::admin::{Bottleneck, NodeLoad, RequestProgress};

use super::{Planner, RegionDemand};
use crate::assignments::{ActiveAssignment, Piece};
use crate::cells;
use crate::peers::PeerKey;

/// The limit of the regions, and that of the relays, that [`Planner::is_unrelayed`] examines.
const MAX_EXAMINED_COUNT: usize = 1024;

/// The most sources that the search for a saturated one follows upstream.
const MAX_CHAIN_LENGTH: usize = 32;

/// A receiver's own link counts as its limit from this share of its estimated capacity.
const BUSY_DOWNLINK_SHARE: f64 = 0.8;

/// A receiver keeps up with its relays if it needs at most this long for the cells that they hold.
const MAX_RELAY_LAG_S: f64 = 5.0;

/// What a receiver has recently counted.
#[derive(Clone, Copy, Debug, Default)]
pub struct Throughput {
    /// The selected bytes that arrive per second.
    pub bytes_per_s: u64,
    /// Whether that is about the limit that its user has set.
    pub is_at_limit: bool,
}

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
        let (version, request) = (self.state.get_version(key), &self.state.index[key]);
        let revision = version.storage.revision;
        if request.stored_revision.get() == revision {
            return RangeSet::new();
        }
        let entries = request.entries.iter().filter(|entry| entry.missing != 0);
        let lost = cells::collect_cells(entries.map(|entry| {
            (
                entry.region,
                entry.missing & !version.get_stored_cells(entry.region),
            )
        }));
        (request.stored_revision).set(revision * u64::from(lost.is_empty()));
        lost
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

    /// Returns the progress of a receiver, and what limits it. `is_saturated` tests a source.
    pub fn get_request_status(
        &self,
        peer: PeerId,
        throughput: Throughput,
        is_saturated: impl Fn(PeerId) -> bool,
    ) -> Option<RequestProgress> {
        let key = self.find_receiver(peer)?;
        let account = &self.state.assignments[key];
        Some(RequestProgress {
            held_bytes: self.held_bytes.get(key).copied().unwrap_or(0),
            assigned_bytes: account.assigned_bytes,
            source_count: count_distinct(
                account.assignments.iter().map(|active| active.get_source()),
            ),
            download_bytes_per_s: throughput.bytes_per_s,
            bottleneck: self.find_bottleneck(key, throughput, is_saturated),
        })
    }

    /// Returns the processes that a receiver pulls from or, without an assignment, some holders of its cells.
    pub fn list_sources(&self, peer: PeerId) -> Vec<PeerId> {
        let Some(key) = self.find_receiver(peer) else {
            return Vec::new();
        };
        let (state, request) = (&self.state, &self.state.index[key]);
        let mut sources = Vec::from_iter(self.iter_assigned_sources(key));
        if let (true, Some(&index)) = (sources.is_empty(), request.open_entries.first()) {
            let entry = request.get_entry(index);
            let replicas = state.get_version(key).get_replicas(entry.region).iter();
            let replicas =
                replicas.filter(|replica| (replica.intact | replica.damaged) & entry.missing != 0);
            sources.extend(replicas.map(|replica| replica.holder));
        }
        let owners = sources
            .into_iter()
            .map(|source| state.network.get_owner(source));
        owners
            .filter_map(|owner| Some(state.peers.get(owner)?.id))
            .collect()
    }

    /// Returns whether `peer` is a worker that is sending, and whose uplink delays its receivers.
    pub fn is_relay_saturated(&self, peer: PeerId) -> bool {
        let meter = self
            .find_receiver(peer)
            .and_then(|key| self.state.network.find_upload_meter(key));
        meter
            .is_some_and(|meter| meter.is_saturated() && meter.get_throughput(self.state.now) > 0.0)
    }

    /// Returns the load of a live holder.
    pub fn get_holder_load(&self, peer: PeerId, upload_bytes_per_s: u64) -> Option<NodeLoad> {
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
            assigned_bytes: state.network.get_uplink(key).get_backlog_bytes(),
            first_copy_bytes: state.get_first_copy_bytes(key),
            upload_bytes_per_s,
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
        let buckets = (0..bucket_count).map(|bucket| get_start(bucket)..get_start(bucket + 1));
        buckets
            .map(|cells| self.get_cell_demand(version, cells))
            .collect()
    }

    /// Returns the largest demand for one of `cells`.
    pub fn get_cell_demand(&self, version: VersionId, cells: std::ops::Range<u64>) -> RegionDemand {
        let masks = cells::iter_masks(std::iter::once(cells));
        let regions = masks
            .filter_map(|(id, cells)| Some((self.state.index.find_region(version, id)?, cells)));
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
    }

    fn find_bottleneck(
        &self,
        key: PeerKey,
        throughput: Throughput,
        is_saturated: impl Fn(PeerId) -> bool,
    ) -> Bottleneck {
        let (state, request) = (&self.state, &self.state.index[key]);
        let (version, is_receiving) = (state.get_version(key), throughput.bytes_per_s > 0);
        let has_no_source = |&index: &_| {
            let entry = request.get_entry(index);
            let region = state.index.find_region(request.version, entry.region);
            let offered = region.map_or(0, |region| region.relays.counts.select_positive());
            // Partial replicas may have all the bytes of a cell together.
            let replicas = version
                .get_replicas(entry.region)
                .iter()
                .filter(|_| is_receiving);
            let partial = replicas.fold(0, |cells, replica| cells | replica.damaged);
            entry.get_needed() & !offered & !partial & !version.get_stored_cells(entry.region) != 0
        };
        let link = self.find_limiting_link(key, &is_saturated);
        let wire_bytes_per_s = throughput.bytes_per_s as f64 * request.shape.overhead_factor;
        let is_downlink_busy =
            wire_bytes_per_s >= BUSY_DOWNLINK_SHARE * state.network.get_download_rate(key);
        if !request.has_snapshot {
            Bottleneck::NotReported
        } else if request.missing_cell_count == 0 {
            Bottleneck::None
        } else if request.is_waiting_for_consumer() {
            Bottleneck::Consumer
        } else if throughput.is_at_limit && link.is_some() {
            Bottleneck::DownloadLink
        } else if let (true, Some(link @ Bottleneck::Node { .. })) = (is_receiving, &link) {
            // Behind a slow node, the worker's highest rate underestimates its own link.
            link.clone()
        } else if is_downlink_busy && link.is_some() {
            self.find_node_behind_relays(key, wire_bytes_per_s, &is_saturated)
                .unwrap_or(Bottleneck::DownloadLink)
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

    /// Returns a saturated node with cells that `key` and its relays all lack, if it keeps up with those relays.
    fn find_node_behind_relays(
        &self,
        key: PeerKey,
        wire_bytes_per_s: f64,
        is_saturated: impl Fn(PeerId) -> bool,
    ) -> Option<Bottleneck> {
        let (state, request) = (&self.state, &self.state.index[key]);
        let mut relays = Vec::new();
        for source in self.iter_assigned_sources(key) {
            match state.index.get(source) {
                Some(relay) => relays.push(relay),
                None if is_saturated(state.peers.get(source)?.id) => {}
                None => return None,
            }
        }
        let (mut lag_cell_count, mut node) = (0, None);
        for entry in request.entries.iter().filter(|entry| entry.missing != 0) {
            let relay_entries = relays
                .iter()
                .filter_map(|relay| relay.find_entry(entry.region));
            let relayed = relay_entries.fold(0, |cells, (_, relay)| cells | relay.held);
            lag_cell_count += (entry.missing & relayed).count_ones();
            node = node.or_else(|| {
                let replicas = state.get_version(key).get_replicas(entry.region).iter();
                replicas
                    .filter(|replica| replica.intact & entry.missing & !relayed != 0)
                    .filter_map(|replica| state.peers.get(replica.holder))
                    .find_map(|holder| holder.node.filter(|_| is_saturated(holder.id)))
            });
        }
        let lag_bytes = f64::from(lag_cell_count) * request.shape.cell_bytes;
        let id = node.filter(|_| lag_bytes <= MAX_RELAY_LAG_S * wire_bytes_per_s)?;
        let name = String::new();
        Some(Bottleneck::Node { id, name })
    }

    fn iter_assigned_sources(&self, key: PeerKey) -> impl Iterator<Item = PeerKey> {
        let assignments = self.state.assignments[key].assignments.iter();
        let sources = assignments.map(|active| active.get_source());
        sources.filter(|&source| self.state.peers.contains(source))
    }

    /// Iterates over the source of `assignment`, and on upstream while a relay still pulls its first cell.
    fn iter_upstream_sources(
        &self,
        assignment: &ActiveAssignment,
    ) -> impl Iterator<Item = PeerKey> {
        let first = assignment
            .pieces
            .first()
            .map(|piece| (piece.region, piece.cells & piece.cells.wrapping_neg()));
        let find_upstream = move |&relay: &PeerKey| {
            let (region, cell) = first?;
            let has_cell = |piece: &Piece| piece.region == region && piece.cells & cell != 0;
            let mut assignments = self.state.assignments[relay].assignments.iter();
            let upstream = assignments.find(|upstream| upstream.pieces.iter().any(has_cell))?;
            Some(upstream.get_source())
        };
        let is_present = |&source: &PeerKey| self.state.peers.contains(source);
        let source = Some(assignment.get_source()).filter(is_present);
        std::iter::successors(source, move |relay| find_upstream(relay).filter(is_present))
            .take(MAX_CHAIN_LENGTH)
    }

    /// Returns what limits most of the assignments of `key`, if it has any.
    fn find_limiting_link(
        &self,
        key: PeerKey,
        is_saturated: impl Fn(PeerId) -> bool,
    ) -> Option<Bottleneck> {
        let (peers, network) = (&self.state.peers, &self.state.network);
        let classify_source = |assignment: &ActiveAssignment| {
            let source = Some(assignment.get_source()).filter(|&source| peers.contains(source))?;
            let chain = self.iter_upstream_sources(assignment);
            let mut owners = chain.filter_map(|source| peers.get(network.get_owner(source)));
            let Some(owner) = owners.find(|owner| is_saturated(owner.id)) else {
                let labels = network.find_saturated_location(source, key);
                return Some(
                    labels.map_or(Bottleneck::Path, |labels| Bottleneck::Location { labels }),
                );
            };
            let name = String::new();
            Some(
                owner
                    .node
                    .map_or(Bottleneck::Relays, |id| Bottleneck::Node { id, name }),
            )
        };
        let assignments = self.state.assignments[key].assignments.iter();
        let links = Vec::from_iter(assignments.filter_map(classify_source));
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
