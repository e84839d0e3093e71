//! Finds new sources for cells whose assignment has failed, and guarantees progress.
//!
//! These searches ignore the limits of the sources, and use only sources that hold the cells.

use cep_messages::dispatch::Revocation;

use super::{MAX_ASSIGNMENT_COUNT, Pick, PickKind, select_cheapest};
use crate::assignments::{ActiveAssignment, Piece, Pieces};
use crate::cells::{CellMask, RegionId};
use crate::index::{EntryRef, MIN_COVERAGE, Region, Relay};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;

const RELAY_SAMPLE_COUNT: usize = 12;
/// The penalties, in rounds, of a holder, of a holder of hot cells and of a suspended source.
const HOLDER_COST: f64 = 1.0;
const HOT_HOLDER_COST: f64 = 100.0;
pub(super) const SUSPENDED_COST: f64 = 50.0;
/// The penalty of a source at which this receiver has failed.
const FAILING_COST: f64 = 1000.0;
/// The base-2 logarithm of the number of exhausted relays of a cell after which no further partial
/// relay is tried.
const MAX_EXHAUSTED_RELAY_EXPONENT: usize = 3;
/// The time without an assignment after which a receiver gets one from a busy source: the longer of
/// both values.
const IDLE_ROUNDS: f64 = 8.0;
const IDLE_S: f64 = 4.0;
/// The backlog from which a source is too busy even for that. It exceeds every other limit.
pub(super) const MAX_BUSY_SOURCE_ROUNDS: f64 = 8.0;
const MAX_LAST_ENTRY_COUNT: usize = 4;
const IDLE_ENTRY_SAMPLE_COUNT: usize = 4096;

impl Planner {
    /// Replaces the assignments of `key` whose source has been removed.
    pub(crate) fn reassign_orphans(&mut self, key: PeerKey) {
        let Some(request) = self.requests.get(key) else {
            return;
        };
        let is_orphan =
            |assignment: &&ActiveAssignment| !self.peers.contains_key(assignment.source);
        let ids: Vec<_> = request
            .assignments
            .iter()
            .filter(is_orphan)
            .map(|assignment| assignment.id)
            .collect();
        let orphans = self.remove_assignments(key, |assignment| ids.contains(&assignment.id));
        let request = &mut self.requests[key];
        request
            .unsent_assignments
            .retain(|assignment| !ids.contains(&assignment.id));
        for orphan in &orphans {
            let cells = request.collect_cells(&orphan.pieces);
            request.unsent_revocations.push(Revocation {
                id: orphan.id,
                cells,
            });
        }
        self.reassign(key, &orphans, None);
        self.flush_commands(key);
        self.queue_receiver(key);
    }

    /// Assigns the needed cells of assignments that have `ended` at once, since children may be
    /// waiting for them, unless there is a `limit_rounds` and the best source cannot take more.
    pub(crate) fn reassign(
        &mut self,
        key: PeerKey,
        ended: &[ActiveAssignment],
        limit_rounds: Option<f64>,
    ) {
        for assignment in ended {
            let mut is_first = true;
            for piece in &assignment.pieces {
                let target = EntryRef::new(key, piece.entry);
                while is_first || self.requests[key].assignments.len() < 2 * MAX_ASSIGNMENT_COUNT {
                    let cells = piece.cells & self.get_entry(target).get_needed();
                    let Some(pick) = (cells != 0).then(|| self.search_any_source(target, cells))
                    else {
                        break;
                    };
                    let Some(pick) = pick.filter(|pick| {
                        limit_rounds.is_none_or(|limit| self.can_take_more(key, pick, limit, 1.0))
                    }) else {
                        self.route_through_stage(target);
                        break;
                    };
                    let needed = self.select_needed_pieces(key, &assignment.pieces);
                    self.assign_pieces(key, pick, &needed);
                    is_first = false;
                }
            }
        }
    }

    /// Returns whether the source of `pick` is below `limit_rounds`, and below the limits of a hot
    /// holder if a relay offers some of the cells. `factor` multiplies all limits.
    pub(super) fn can_take_more(
        &self,
        key: PeerKey,
        pick: &Pick,
        limit_rounds: f64,
        factor: f64,
    ) -> bool {
        let region = self.get_pick_region(key, pick);
        let has_relays = pick.cells & region.copies.select_positive() != 0;
        self.get_upload_rounds(pick.source) < limit_rounds * factor
            && !(has_relays && self.is_hot_and_full(pick.source, region, factor))
    }

    pub(super) fn get_pick_region(&self, key: PeerKey, pick: &Pick) -> &Region {
        let request = &self.requests[key];
        self.versions[&request.version].get_region(request.entries[pick.entry as usize].region)
    }

    fn select_needed_pieces(&self, key: PeerKey, pieces: &[Piece]) -> Pieces {
        let entries = &self.requests[key].entries;
        let needed = pieces.iter().map(|piece| Piece {
            cells: piece.cells & entries[piece.entry as usize].get_needed(),
            ..*piece
        });
        needed.filter(|piece| piece.cells != 0).collect()
    }

    /// Gives a receiver that has been idle for long, or whose cells no holder can serve, work from
    /// any source. This makes the planner live whatever the samples and the limits exclude.
    pub(super) fn assign_to_idle_receiver(&mut self, key: PeerKey) {
        let request = &self.requests[key];
        if !request.assignments.is_empty() || request.missing_cell_count == 0 {
            return;
        }
        if let Some(pick) = self.search_last_cells(key) {
            return self.assign_pick(key, pick);
        }
        let timeout_s = IDLE_S.max(IDLE_ROUNDS * self.pace.round_s);
        let timeout_share = (self.now - request.dispatch.last_active_at) / timeout_s;
        let is_overdue = timeout_share >= 1.0 || request.dispatch.is_starved;
        // The limits grow with the wait, or a few last bytes would wait for a hot holder until its
        // demand ends. Receivers without any data wait for relays instead.
        let factor = if request.held_bytes > 0 {
            1.0 + timeout_share
        } else {
            1.0
        };
        let version = &self.versions[&request.version];
        let allows_busy_holders = is_overdue || !request.failures.is_empty();
        let mut is_waiting_for_holder = false;
        let pick = self
            .sample(&request.open_entries, IDLE_ENTRY_SAMPLE_COUNT)
            .find_map(|&index| {
                let entry = &request.entries[index as usize];
                let skipped = if allows_busy_holders {
                    0
                } else {
                    entry.get_needed()
                        & version.get_stored_cells(entry.region)
                        & !request
                            .count_exhausted_relays(entry.region)
                            .select_positive()
                };
                is_waiting_for_holder |= skipped != 0;
                let cells = entry.get_needed() & !skipped;
                (cells != 0).then(|| self.search_any_source(EntryRef::new(key, index), cells))?
            });
        match pick {
            Some(pick) if self.can_take_more(key, &pick, MAX_BUSY_SOURCE_ROUNDS, factor) => {
                self.requests[key].dispatch.is_starved = is_overdue && request.held_bytes > 0;
                self.assign_pick(key, pick);
            }
            // No indexed cell has a source, but a later one may.
            None if !is_waiting_for_holder && request.unindexed.is_some() => {
                self.index_queue.push_back(key);
            }
            _ => {}
        }
    }

    /// Returns a source with free capacity for one of the last regions of an idle receiver. The
    /// normal searches can refuse such cells, for example those that the flow gives to a busy holder.
    fn search_last_cells(&self, key: PeerKey) -> Option<Pick> {
        let request = &self.requests[key];
        if request.held_bytes == 0 || request.open_entries.len() > MAX_LAST_ENTRY_COUNT {
            return None;
        }
        let picks = request.open_entries.iter().flat_map(|&index| {
            let needed = request.entries[index as usize].get_needed();
            self.iter_holding_sources(EntryRef::new(key, index), needed)
        });
        let max_rounds = self.settings.holder_rounds / 2.0;
        select_cheapest(picks.filter(|pick| {
            pick.cost < SUSPENDED_COST && self.get_upload_rounds(pick.source) < max_rounds
        }))
    }

    /// Returns the best source of some of `cells`, or else any source that may have some bytes.
    fn search_any_source(&self, target: EntryRef, cells: CellMask) -> Option<Pick> {
        self.search_intact_source(target, cells)
            .or_else(|| self.find_damaged_holder(target, cells))
    }

    /// Like [`Self::search_any_source`], but never returns a holder whose copy is damaged.
    pub(super) fn search_intact_source(&self, target: EntryRef, cells: CellMask) -> Option<Pick> {
        select_cheapest(self.iter_holding_sources(target, cells))
            .or_else(|| self.find_claim_source(target, cells))
            .or_else(|| {
                let relays = self.iter_untried_relays(target, cells);
                select_cheapest(relays.take(RELAY_SAMPLE_COUNT))
            })
    }

    /// Returns a relay on which the claim of some of `cells` depends, however many others have been
    /// exhausted for them.
    fn find_claim_source(&self, target: EntryRef, cells: CellMask) -> Option<Pick> {
        let (request, region) = (
            &self.requests[target.request],
            self.get_entry(target).region,
        );
        let sources = request.claims.get(&region)?;
        sources.iter().rev().find_map(|source| {
            let relay = self.find_relay(request, source.relay, region)?;
            self.evaluate_holding_relay(target, cells & source.cells, relay, 0.0)
        })
    }

    /// Iterates over holders, and a sample of the relays, that hold all bytes of some of `cells`
    /// or most of them. After one exhausted relay, only a relay with all bytes qualifies.
    pub(super) fn iter_holding_sources(
        &self,
        target: EntryRef,
        cells: CellMask,
    ) -> impl Iterator<Item = Pick> {
        let (request, id) = (
            &self.requests[target.request],
            self.get_entry(target).region,
        );
        let region = self.versions[&request.version].get_region(id);
        let holders = self
            .iter_holders(request, id, cells)
            .map(move |(holder, cells)| {
                let is_hot = cells & !self.select_hot_cells(holder, region) == 0;
                let penalty = if is_hot {
                    HOT_HOLDER_COST
                } else if self.is_bottleneck(holder) {
                    4.0 * HOLDER_COST
                } else {
                    HOLDER_COST
                };
                self.create_pick(target, holder, cells, penalty)
            });
        let is_remainder = cells & request.count_exhausted_relays(id).select_positive() != 0;
        let connected = request
            .connections
            .iter()
            .rev()
            .take(RELAY_SAMPLE_COUNT / 2)
            .filter_map(move |&source| self.find_relay(request, source, id));
        let relays = [&region.stages, &region.relays]
            .into_iter()
            .flat_map(|relays| self.sample(relays, RELAY_SAMPLE_COUNT).copied())
            .chain(connected)
            .filter(move |relay| !is_remainder || self.holds_all_bytes(request, *relay, id, cells))
            .filter_map(move |relay| {
                self.evaluate_holding_relay(target, cells, relay, MIN_COVERAGE)
            });
        holders.chain(relays)
    }

    /// Returns whether `relay` holds some of `cells`, and all bytes of `request` in those.
    fn holds_all_bytes(
        &self,
        request: &Request,
        relay: Relay,
        region: RegionId,
        cells: CellMask,
    ) -> bool {
        let relay_selection = &self.requests[relay.entry.request].selection;
        let mut runs = self.versions[&request.version].iter_runs(region, cells & relay.held);
        cells & relay.held != 0
            && runs.all(|run| {
                run.count_overlap(&request.selection, relay_selection)
                    == run.count_selected_bytes(&request.selection)
            })
    }

    /// Iterates over all relays that hold some of `cells` and have not been tried for them.
    fn iter_untried_relays(&self, target: EntryRef, cells: CellMask) -> impl Iterator<Item = Pick> {
        let (request, id) = (
            &self.requests[target.request],
            self.get_entry(target).region,
        );
        let region = self.versions[&request.version].get_region(id);
        let abandoned = request
            .count_exhausted_relays(id)
            .select_at_least(MAX_EXHAUSTED_RELAY_EXPONENT);
        let offered = cells & region.copies.select_positive() & !abandoned;
        let lists = [&region.stages, &region.relays].into_iter();
        lists
            .filter(move |_| offered != 0)
            .flatten()
            .filter_map(move |&relay| self.evaluate_holding_relay(target, offered, relay, 0.0))
    }

    fn evaluate_holding_relay(
        &self,
        target: EntryRef,
        cells: CellMask,
        relay: Relay,
        min_coverage: f32,
    ) -> Option<Pick> {
        let (request, entry) = (&self.requests[target.request], self.get_entry(target));
        let (source, held) = (relay.entry.request, relay.held);
        let cells = Some(cells & held).filter(|&cells| cells != 0)?
            & !request.get_excluded_cells(source, entry.region, self.now);
        if cells == 0 {
            return None;
        }
        let coverage = self.get_coverage(request, source, entry.region, entry.missing & held);
        let penalty = self.settings.coverage_cost * f64::from(1.0 - coverage);
        (coverage >= min_coverage).then(|| self.create_pick(target, source, cells, penalty))
    }

    fn find_damaged_holder(&self, target: EntryRef, cells: CellMask) -> Option<Pick> {
        let (request, region) = (
            &self.requests[target.request],
            self.get_entry(target).region,
        );
        let mut shares = self.versions[&request.version].iter_shares(region, cells);
        shares.find_map(|(holder, share)| {
            let excluded = request.get_excluded_cells(holder, region, self.now);
            let cells = cells & share.damaged.get_mask(region) & !excluded;
            (cells != 0).then(|| self.create_pick(target, holder, cells, HOLDER_COST))
        })
    }

    fn create_pick(
        &self,
        target: EntryRef,
        source: PeerKey,
        cells: CellMask,
        penalty: f64,
    ) -> Pick {
        let request = &self.requests[target.request];
        let failure_cost = if request.failures.contains_key(&source) {
            FAILING_COST
        } else if self.uplinks[source].is_suspended(self.now) {
            SUSPENDED_COST
        } else {
            0.0
        };
        let kind = if self.holders.contains_key(source) {
            PickKind::FirstCopy
        } else {
            PickKind::Relay
        };
        Pick {
            source,
            entry: target.index,
            cells,
            kind,
            cost: penalty
                + self.get_upload_rounds(source).min(HOT_HOLDER_COST)
                + self.get_connection_cost(request, source)
                + failure_cost,
        }
    }
}
