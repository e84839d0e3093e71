//! Extends a route over the neighboring regions in which it has the same cost, and adds holders for
//! the bytes that the sample may have missed.

use cep_layout::Cell;

use super::{Draft, Leg, Route, Router};
use crate::assignments::{self, Piece, Pieces};
use crate::cells::{self, CellMask};
use crate::index::{Entry, EntryIndex, Region};

/// The number of entries on each side in which a route that is too small looks for cells.
const MAX_EXTENSION_COUNT: usize = 32;
/// The limit of the holders that follow the last relay.
const MAX_FALLBACK_COUNT: usize = 3;

impl Router<'_> {
    /// Extends `route` to the size of an assignment.
    pub fn create_draft(&self, route: &Route) -> Draft {
        let later =
            (route.entry + 1..self.request.entries.len() as EntryIndex).take(MAX_EXTENSION_COUNT);
        let earlier = (0..route.entry).rev().take(MAX_EXTENSION_COUNT);
        self.extend_route(
            route,
            later
                .chain(earlier)
                .map(|index| (index, self.request.get_entry(index).get_needed())),
        )
    }

    /// Extends `route` over some cells of other `entries`.
    pub fn extend_route(
        &self,
        route: &Route,
        entries: impl Iterator<Item = (EntryIndex, CellMask)>,
    ) -> Draft {
        let mut draft = Draft {
            legs: route.legs.clone(),
            pieces: Pieces::from_elem(
                self.create_piece(route.entry, route.cells, route.remainder_share),
                1,
            ),
            is_small: self.budget.is_small,
            is_replacement: self.is_replacement,
        };
        let target_bytes = self.get_target_bytes(route.legs[0].source);
        let copy_count = self
            .get_region(self.request.get_entry(route.entry))
            .relays
            .counts
            .select_largest(route.cells)
            .1;
        for (index, cells) in entries.filter(|&(index, cells)| index != route.entry && cells != 0) {
            let free_bytes = target_bytes - assignments::count_bytes(&draft.pieces) as f64;
            if free_bytes < 0.3 * target_bytes || route.remainder_share < 1.0 {
                break;
            }
            let entry = self.request.get_entry(index);
            let cells = cells & !self.state.histories[self.key].select_remainders(entry.region);
            let cells = route.legs.iter().fold(cells, |cells, leg| {
                self.select_similar_cells(leg, entry, cells, copy_count)
            });
            let cells = if cells == 0 {
                0
            } else {
                cells & !self.select_nearer_cells(route, entry, cells)
            };
            if cells != 0 {
                draft.pieces.push(self.create_piece(
                    index,
                    cells::take_cells(cells, 0, self.count_cells(free_bytes)),
                    1.0,
                ));
            }
        }
        if route.needs_fallback {
            self.add_fallbacks(&mut draft);
        }
        draft
    }

    fn get_region(&self, entry: &Entry) -> &Region {
        let region = self
            .state
            .index
            .find_region(self.request.version, entry.region);
        region.expect("every entry has a region")
    }

    fn create_piece(&self, entry: EntryIndex, cells: CellMask, byte_share: f64) -> Piece {
        let region = self.request.get_entry(entry).region;
        let selected_bytes =
            self.version
                .layout
                .count_selected_bytes(&self.request.selection, region, cells);
        let wire_bytes = selected_bytes as f64 * byte_share * self.request.shape.overhead_factor;
        Piece {
            entry,
            region,
            cells,
            cell_bytes: wire_bytes as u64 / u64::from(cells.count_ones()) + 1,
        }
    }

    /// Returns those `cells` that the source of `leg` serves as it does the route's own, which have
    /// up to `copy_count` relays.
    fn select_similar_cells(
        &self,
        leg: &Leg,
        entry: &Entry,
        cells: CellMask,
        copy_count: u32,
    ) -> CellMask {
        if cells == 0 {
            return 0;
        }
        let state = self.state;
        let cells = cells
            & !state.histories[self.key].get_excluded_cells(state.now, leg.source, entry.region);
        if let Some(relay) = state.index.get(leg.source) {
            return relay.find_entry(entry.region).map_or(0, |(index, entry)| {
                let arriving = leg.due_at.map(|due_at| {
                    self.select_arriving_cells(leg.source, index, entry.assigned, due_at, false)
                        .0
                });
                cells & (entry.held | arriving.unwrap_or(0))
            });
        }
        let mut replicas = self.version.get_replicas(entry.region).iter();
        let cells = cells
            & replicas
                .find(|replica| replica.holder == leg.source)
                .map_or(0, |replica| replica.intact);
        if cells == 0 || leg.duplicate_share > 0.9 || self.budget.is_small {
            return cells;
        }
        let relays = &self.get_region(entry).relays;
        let uncopied = cells
            & !relays.dense_counts.select_positive()
            & !relays.counts.select_above(copy_count);
        if leg.is_planned {
            self.version
                .select_planned(leg.source, entry.region, uncopied)
        } else {
            uncopied
        }
    }

    /// Returns those `cells` that a source offers which is nearer than one of `route`, and which the
    /// route has not been compared with.
    fn select_nearer_cells(&self, route: &Route, entry: &Entry, cells: CellMask) -> CellMask {
        let network = &self.state.network;
        let depths = route
            .legs
            .iter()
            .map(|leg| network.get_common_depth(leg.source, self.key));
        let depth = depths.min().unwrap_or(0);
        let Some((min_depth, _)) = network
            .iter_locations(self.key)
            .find(|&(other, _)| other > depth)
        else {
            return 0;
        };
        let is_nearer = |key| {
            network.get_common_depth(key, self.key) >= min_depth
                && route.legs.iter().all(|leg| leg.source != key)
        };
        let is_known = |key| {
            let found =
                self.state.index[key].find_entry(self.request.get_entry(route.entry).region);
            found.is_some_and(|(_, entry)| entry.get_offered() & route.cells != 0)
        };
        let relays = &self.get_region(entry).relays;
        let relays = relays.workers.iter().chain(&relays.stages);
        let relays = relays.filter(|relay| {
            relay.cells & cells != 0
                && is_nearer(relay.key)
                && (relay.is_dense || !is_known(relay.key))
        });
        let replicas = self
            .version
            .get_replicas(entry.region)
            .iter()
            .filter(|replica| {
                is_nearer(replica.holder)
                    && network.get_crossing_price(route.legs[0].source, self.key)
                        > network.get_uplink(replica.holder).price
            });
        relays
            .map(|relay| relay.cells)
            .chain(replicas.map(|replica| replica.intact))
            .fold(0, |cells, other| cells | other)
    }

    /// Appends holders of the cells in which the relays of `draft` may lack bytes.
    fn add_fallbacks(&self, draft: &mut Draft) {
        let (state, max_count) = (self.state, draft.legs.len() + MAX_FALLBACK_COUNT);
        let (relay, history) = (
            &state.index[draft.legs[0].source],
            &state.histories[self.key],
        );
        let is_whole =
            |run: Cell<'_>| run.count_selected_bytes(&relay.selection) == run.count_bytes();
        for piece in &draft.pieces {
            if relay.shape.is_dense()
                && self
                    .version
                    .layout
                    .iter_runs(piece.region, piece.cells)
                    .all(is_whole)
            {
                continue;
            }
            let replicas = self.version.get_replicas(piece.region).iter();
            let replicas = replicas
                .filter(|replica| !state.network.is_suspect(state.now, replica.holder))
                .map(|replica| {
                    (
                        replica.holder,
                        replica.intact
                            & !history.get_excluded_cells(state.now, replica.holder, piece.region),
                    )
                });
            while draft.legs.len() < max_count {
                let is_listed = |holder| draft.legs.iter().any(|leg| leg.source == holder);
                let listed = replicas.clone().filter(|&(holder, _)| is_listed(holder));
                let uncovered = listed.fold(piece.cells, |cells, (_, intact)| cells & !intact);
                let get_cost = |&holder: &_| {
                    state.network.get_uplink(holder).price
                        + f64::from(!history.is_connected(holder))
                };
                let holders = replicas
                    .clone()
                    .filter(|&(_, intact)| intact & uncovered != 0)
                    .map(|(holder, _)| holder);
                let Some(source) =
                    holders.min_by(|left, right| get_cost(left).total_cmp(&get_cost(right)))
                else {
                    break;
                };
                draft.legs.push(Leg {
                    source,
                    is_holder: true,
                    share: 0.0,
                    due_at: None,
                    ..draft.legs[0]
                });
            }
        }
    }
}
