//! Decides which cells the leader *claims* for a receiver: those in which relays have all of its
//! missing bytes. The receiver reports other cells without a holder as unavailable.
//!
//! A claim must never overstate, and one that lapses while its relays work causes a late report.
//! The search for those relays is bounded and random, so its result is stored with the request.

use std::ops::Range;

use cep_layout::{Cell, CellId, Extent, RangeSet, Selection};
use rustc_hash::FxHashMap;

use crate::cells::{self, CellMask, RegionId};
use crate::index::Relay;
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;
use crate::version::Version;

/// The number of relays whose selections are compared with the receiver's in each region, and the
/// further comparisons that the regions of one status share.
const REGION_COMPARISON_COUNT: usize = 2;
const SPARE_COMPARISON_COUNT: usize = 32;

/// A relay on which the claim of `cells` depends, and which the receiver has not exhausted for them.
#[derive(Clone, Copy, Debug)]
pub struct ClaimSource {
    pub relay: PeerKey,
    pub cells: CellMask,
}

/// The sources of a request's claims in each region, in the order in which they were found. The last
/// source of a cell has bytes that the earlier ones lack, and often all bytes.
pub type Claims = FxHashMap<RegionId, Vec<ClaimSource>>;

/// The bytes of a receiver in a run of cells that no relay is known to have.
struct Remainder {
    cells: CellMask,
    bytes: Extent,
}

/// The remainders of one receiver in one region.
struct Remainders<'a> {
    version: &'a Version,
    region: RegionId,
    runs: Vec<Remainder>,
}

impl Planner {
    /// Drops the claims of `key` that have lost a source, looks for new ones, and returns the
    /// claimed cells. Cells with a live holder are never claimed: a receiver that cannot reach that
    /// holder may be cut off from the relays too.
    pub(crate) fn update_claims(&mut self, key: PeerKey) -> RangeSet {
        let mut previous = std::mem::take(&mut self.requests[key].claims);
        let request = &self.requests[key];
        let (mut claims, mut spare_count) = (Claims::default(), SPARE_COMPARISON_COUNT);
        // The first entry varies, or one that cannot be claimed would always use up `spare_count`.
        let entries = self.scan(&request.entries, usize::MAX);
        for entry in entries.filter(|entry| entry.missing != 0) {
            let cells = self.select_lost_cells(request, entry);
            if cells == 0 {
                continue;
            }
            let previous = previous.remove(&entry.region).unwrap_or_default();
            let mut sources = self.retain_claims(request, entry.region, cells, &previous);
            let unclaimed = cells & !merge_cells(&sources);
            sources.extend(self.find_claims(
                request,
                entry.region,
                unclaimed,
                &previous,
                &mut spare_count,
            ));
            if !sources.is_empty() {
                claims.insert(entry.region, sources);
            }
        }
        let masks = claims
            .iter()
            .map(|(&region, sources)| (region, merge_cells(sources)));
        let claimed_cells = cells::collect_cells(masks);
        self.requests[key].claims = claims;
        claimed_cells
    }

    /// Returns `sources`, restricted to those of `cells` whose sources all still serve `request`.
    /// An exhausted source is dropped, since the receiver has its bytes.
    fn retain_claims(
        &self,
        request: &Request,
        region: RegionId,
        mut cells: CellMask,
        sources: &[ClaimSource],
    ) -> Vec<ClaimSource> {
        let mut sources = sources.to_vec();
        for source in &mut sources {
            source.cells &= !request.get_exhausted_cells(source.relay, region);
            let held = self
                .find_relay(request, source.relay, region)
                .filter(|_| self.is_working_source(request, source.relay))
                .map_or(0, |relay| relay.held);
            cells &= held | !source.cells;
        }
        restrict_sources(sources, cells)
    }

    /// Returns the sources of those of `cells` that can be claimed. Compares the `previous` sources
    /// first, and takes its comparisons from `spare_count`.
    fn find_claims(
        &self,
        request: &Request,
        region: RegionId,
        cells: CellMask,
        previous: &[ClaimSource],
        spare_count: &mut usize,
    ) -> Vec<ClaimSource> {
        let version = &self.versions[&request.version];
        let mut partial = self.select_held_cells(request, region, cells);
        if partial == 0 {
            return Vec::new();
        }
        let mut remainders = Remainders {
            version,
            region,
            runs: Vec::new(),
        };
        remainders.add(partial, &request.selection);
        let mut comparison_count = *spare_count + REGION_COMPARISON_COUNT;
        comparison_count -=
            self.subtract_exhausted_relays(request, &mut remainders, partial, comparison_count / 2);
        let mut sources = Vec::new();
        for relay in self.iter_likely_relays(request, region, partial, previous) {
            if partial == 0 || comparison_count == 0 {
                break;
            }
            let (relay, held) = (relay.entry.request, relay.held & partial);
            if held == 0 || !self.is_working_source(request, relay) {
                continue;
            }
            let untried = held & !request.get_exhausted_cells(relay, region);
            comparison_count -= usize::from(untried != 0);
            let cells = remainders.subtract(untried, &self.requests[relay].selection);
            if cells != 0 {
                sources.push(ClaimSource { relay, cells });
                partial = remainders.select_partial_cells();
            }
        }
        *spare_count = comparison_count.min(*spare_count);
        restrict_sources(sources, !partial)
    }

    /// Returns those of `cells` that some relay holds.
    fn select_held_cells(&self, request: &Request, id: RegionId, cells: CellMask) -> CellMask {
        let region = self.versions[&request.version].get_region(id);
        let mut unheld = cells & region.copies.select_positive();
        let offered = unheld;
        for relay in region.stages.iter().chain(&region.relays) {
            if unheld == 0 {
                break;
            }
            unheld &= !relay.held;
        }
        offered & !unheld
    }

    /// Removes from `remainders` the bytes in `cells` that `request` has received from up to `limit`
    /// exhausted relays, and returns the number of those.
    fn subtract_exhausted_relays(
        &self,
        request: &Request,
        remainders: &mut Remainders<'_>,
        cells: CellMask,
        limit: usize,
    ) -> usize {
        let exclusions = request.iter_exhaustions(remainders.region).rev();
        let relays = exclusions
            .filter(|exclusion| exclusion.cells & cells != 0)
            .filter_map(|exclusion| Some((exclusion.cells, self.requests.get(exclusion.source)?)));
        let mut relay_count = 0;
        for (exhausted, relay) in relays.take(limit) {
            remainders.subtract(exhausted & cells, &relay.selection);
            relay_count += 1;
        }
        if relay_count > 0 {
            // A missing cell without a remainder shows that one of its relays has lost bytes.
            let damaged = cells & !remainders.select_partial_cells();
            remainders.add(damaged, &request.selection);
        }
        relay_count
    }

    /// A relay with a reserved uplink is working: it is used if there is no other source.
    fn is_working_source(&self, request: &Request, source: PeerKey) -> bool {
        !request.failures.contains_key(&source) && !self.uplinks[source].is_faulty(self.now)
    }

    /// Iterates over the relays that hold some of `cells`, starting with those most likely to have
    /// the bytes of `request`: the `previous` sources, the dense relays, and the connected ones.
    /// The order within a group varies, so that the next status compares other relays.
    fn iter_likely_relays(
        &self,
        request: &Request,
        id: RegionId,
        cells: CellMask,
        previous: &[ClaimSource],
    ) -> impl Iterator<Item = Relay> {
        let region = self.versions[&request.version].get_region(id);
        let find_relay = move |source| self.find_relay(request, source, id);
        let lapsed = previous.iter().rev();
        let lapsed = lapsed.filter(move |source| source.cells & cells != 0);
        let all = region
            .stages
            .iter()
            .chain(self.scan(&region.relays, usize::MAX))
            .filter(move |relay| relay.held & cells != 0)
            .copied();
        let connected = request.connections.iter().rev().copied();
        let others = all
            .clone()
            .filter(|relay| !relay.is_dense && !request.connections.contains(&relay.entry.request));
        lapsed
            .filter_map(move |source| find_relay(source.relay))
            .chain(all.filter(|relay| relay.is_dense))
            .chain(
                connected
                    .filter_map(find_relay)
                    .filter(|relay| !relay.is_dense),
            )
            .chain(others)
    }
}

fn merge_cells(sources: &[ClaimSource]) -> CellMask {
    sources.iter().fold(0, |cells, source| cells | source.cells)
}

fn restrict_sources(mut sources: Vec<ClaimSource>, cells: CellMask) -> Vec<ClaimSource> {
    sources.retain_mut(|source| {
        source.cells &= cells;
        source.cells != 0
    });
    sources
}

impl Remainders<'_> {
    /// Adds the bytes of `selection` in `cells`.
    fn add(&mut self, cells: CellMask, selection: &Selection) {
        let (version, region) = (self.version, self.region);
        let segments = version.iter_segments(region, cells);
        let ids = segments.flat_map(|(_, cells)| cells::iter_runs(region, cells));
        let create_remainder = |(ids, run): (Range<u64>, Cell<'_>)| Remainder {
            cells: cells::get_range_mask(region, ids),
            bytes: run.select_bytes(selection),
        };
        let runs = ids.zip(version.iter_runs(region, cells));
        self.runs.extend(runs.map(create_remainder));
    }

    /// Removes the bytes of `selection` in `cells`. Returns those of `cells` whose run has changed.
    fn subtract(&mut self, cells: CellMask, selection: &Selection) -> CellMask {
        let mut changed = 0;
        for remainder in &mut self.runs {
            let common = cells & remainder.cells;
            for run in self.version.iter_runs(self.region, common) {
                let Some(extent) = selection.get_extent(run.file) else {
                    continue;
                };
                let bytes = remainder
                    .bytes
                    .subtract_approximately(&extent.clip(run.offsets));
                if bytes != remainder.bytes {
                    remainder.bytes = bytes;
                    changed |= common;
                }
            }
        }
        self.runs.retain(|remainder| !remainder.bytes.is_empty());
        changed
    }

    /// Returns the cells that contain a remaining byte.
    fn select_partial_cells(&self) -> CellMask {
        let mut partial = 0;
        for remainder in &self.runs {
            for id in cells::iter_runs(self.region, remainder.cells).flatten() {
                let cell = self.version.get_cell(id as CellId);
                if remainder.bytes.overlaps(&cell.offsets) {
                    partial |= cells::get_range_mask(self.region, id..id + 1);
                }
            }
        }
        partial
    }
}
