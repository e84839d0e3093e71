//! Turns a pick into an assignment: its size, its exact cells, its priority and its fallbacks.

use super::{Pick, PickKind};
use crate::assignments::{ActiveAssignment, Draft, Parent, Piece, Pieces};
use crate::cells::{self, CellMask, RegionId};
use crate::index::{EntryIndex, EntryRef};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;

/// Both ends serve equal priorities in the order of issue. More classes let old assignments starve.
const SMALL_PRIORITY: u8 = 0;
const BULK_PRIORITY: u8 = 1;

/// The number of entries on each side in which an assignment that is too small looks for cells.
const MAX_EXTENSION_COUNT: usize = 32;
/// The share of its target size from which an assignment is not extended.
const FULL_SHARE: f64 = 0.7;

impl Planner {
    /// Assigns about one assignment's worth of the cells of `pick`, and of the nearby entries.
    pub(super) fn assign_pick(&mut self, key: PeerKey, pick: Pick) {
        let request = &self.requests[key];
        let rate = self
            .get_download_rate(request)
            .min(self.get_upload_rate(pick.source));
        let target_bytes = if self.is_small(request) {
            request.get_shape().total_bytes * 2.0
        } else {
            self.get_assignment_bytes(rate)
        };
        let cells = self.select_first_cells(request, &pick, target_bytes);
        let pick = Pick { cells, ..pick };
        let pick = self.find_local_relay(key, &pick).unwrap_or(pick);
        let mut draft = self.create_draft(key, &pick);
        draft.is_replacement = false;
        self.extend_draft(key, &pick, &mut draft, target_bytes);
        self.commit_draft(key, pick.kind, draft);
    }

    /// Returns the size of an assignment whose slower link has `rate`.
    pub(super) fn get_assignment_bytes(&self, rate: f64) -> f64 {
        self.settings.assignment_rounds
            * self.pace.get_assignment_factor()
            * self.pace.round_s
            * rate
    }

    /// Assigns the cells of `pick`, which an earlier assignment had, with those of its other `pieces`
    /// that the same source holds.
    pub(super) fn assign_pieces(&mut self, key: PeerKey, pick: Pick, pieces: &[Piece]) {
        let mut draft = self.create_draft(key, &pick);
        let request = &self.requests[key];
        for piece in pieces.iter().filter(|piece| piece.entry != pick.entry) {
            let region = request.entries[piece.entry as usize].region;
            let cells = piece.cells & self.get_held_cells(request, pick.source, region);
            self.add_piece(&mut draft, EntryRef::new(key, piece.entry), cells);
        }
        self.commit_draft(key, pick.kind, draft);
    }

    /// Returns the cells of `region` that `source` holds, and that `request` may ask it for.
    pub(super) fn get_held_cells(
        &self,
        request: &Request,
        source: PeerKey,
        region: RegionId,
    ) -> CellMask {
        let held = match self.requests.get(source) {
            Some(relay) => {
                relay.find_entry(region).map_or(0, |entry| entry.held)
                    & !request.select_remainders(region)
            }
            None => self.versions[&request.version].get_intact_cells(source, region),
        };
        held & !request.get_excluded_cells(source, region, self.now)
    }

    /// Returns about `target_bytes` of the cells of `pick`: the most demanded ones for a first
    /// copy, otherwise the rarest ones.
    fn select_first_cells(&self, request: &Request, pick: &Pick, target_bytes: f64) -> CellMask {
        let entry = &request.entries[pick.entry as usize];
        let region = self.versions[&request.version].get_region(entry.region);
        let (best, count) = match pick.kind {
            PickKind::FirstCopy => region.waiting.select_largest(pick.cells),
            _ => region.copies.select_smallest(pick.cells),
        };
        let exponent = count.max(1).ilog2() as usize;
        let similar = match pick.kind {
            PickKind::FirstCopy => region.waiting.select_at_least(exponent),
            _ => !region.copies.select_at_least(exponent + 2),
        };
        let cell_count = count_cells(request, target_bytes);
        let preferred = pick.cells & (best | similar);
        let cells = if 2 * preferred.count_ones() >= cell_count {
            preferred
        } else {
            pick.cells
        };
        cells::take_cells(cells, best.trailing_zeros(), cell_count)
    }

    /// Returns a draft of some or all of the cells of `pick`.
    fn create_draft(&self, key: PeerKey, pick: &Pick) -> Draft {
        let request = &self.requests[key];
        let mut draft = Draft {
            source: pick.source,
            fallbacks: Default::default(),
            pieces: Pieces::new(),
            priority: if self.is_small(request) {
                SMALL_PRIORITY
            } else {
                BULK_PRIORITY
            },
            is_replacement: true,
            parent: self.get_parent(pick).map(|parent| Parent {
                due_at: parent.due_at,
                depth: parent.depth,
            }),
        };
        self.add_piece(&mut draft, EntryRef::new(key, pick.entry), pick.cells);
        draft
    }

    /// Adds `cells` to `draft`, except those that would need one fallback too many.
    fn add_piece(&self, draft: &mut Draft, target: EntryRef, cells: CellMask) {
        if cells == 0 {
            return;
        }
        let cells = self.add_fallbacks(draft, target, cells);
        if cells != 0 {
            draft.pieces.push(self.create_piece(target, cells));
        }
    }

    fn get_parent(&self, pick: &Pick) -> Option<&ActiveAssignment> {
        match pick.kind {
            PickKind::CutThrough(index) => Some(&self.requests[pick.source].assignments[index]),
            _ => None,
        }
    }

    /// Adds cells of the entries around that of `pick` until `draft` has about `target_bytes`.
    fn extend_draft(&self, key: PeerKey, pick: &Pick, draft: &mut Draft, target_bytes: f64) {
        let request = &self.requests[key];
        let later = (pick.entry + 1..request.entries.len() as EntryIndex).take(MAX_EXTENSION_COUNT);
        let earlier = (0..pick.entry).rev().take(MAX_EXTENSION_COUNT);
        for index in later.chain(earlier) {
            let free_bytes =
                target_bytes - draft.pieces.iter().map(Piece::count_bytes).sum::<u64>() as f64;
            if free_bytes < (1.0 - FULL_SHARE) * target_bytes {
                return;
            }
            let available = self.select_similar_cells(request, index, pick);
            let cells = cells::take_cells(available, 0, count_cells(request, free_bytes));
            self.add_piece(draft, EntryRef::new(key, index), cells);
        }
    }

    /// Returns the needed cells of another entry that the source of `pick` can serve in the same way.
    fn select_similar_cells(&self, request: &Request, index: EntryIndex, pick: &Pick) -> CellMask {
        let entry = &request.entries[index as usize];
        let version = &self.versions[&request.version];
        let needed = entry.get_needed();
        if needed == 0 {
            return 0;
        }
        let held = needed & self.get_held_cells(request, pick.source, entry.region);
        let region = version.get_region(entry.region);
        match pick.kind {
            PickKind::FirstCopy => {
                let uncopied = held
                    & !self.select_copied(request, entry, region)
                    & !self.select_reserved_cells(pick.source, request, region);
                version.select_planned(pick.source, entry.region, uncopied)
            }
            PickKind::ExtraCopy => held & !self.select_hot_cells(pick.source, region),
            PickKind::Relay => held,
            PickKind::CutThrough(_) => {
                let relay = self.find_relay(request, pick.source, entry.region);
                let promised = relay
                    .zip(self.get_parent(pick))
                    .map_or(0, |(relay, parent)| parent.get_cells(relay.entry.index));
                held | needed
                    & promised
                    & !request.get_excluded_cells(pick.source, entry.region, self.now)
            }
        }
    }

    /// Issues `draft`, and queues the peers for which it changes something.
    fn commit_draft(&mut self, key: PeerKey, kind: PickKind, draft: Draft) {
        let (source, pieces) = (draft.source, draft.pieces.clone());
        for &holder in &draft.fallbacks {
            self.requests[key].record_connection(holder, self.now);
        }
        if draft.parent.is_some() {
            self.flush_commands(source);
        }
        self.issue_assignment(key, draft);
        let is_direct = self.holders.contains_key(source);
        for piece in pieces.iter().filter(|_| is_direct) {
            let target = EntryRef::new(key, piece.entry);
            let id = self.get_entry(target).region;
            let version = &mut self.versions[&self.requests[key].version];
            version.get_region_mut(id).holder_copies.add(piece.cells);
            if kind == PickKind::FirstCopy {
                version.consume_flow(source, id, piece.cells, piece.count_bytes());
            }
            self.record_origin(target, piece.cells);
        }
        let region = self.requests[key].entries[pieces[0].entry as usize].region;
        if is_direct {
            self.queue_holder(source)
        } else {
            self.offer_source(source, region)
        }
        if self.allows_cut_through() {
            self.offer_source(key, region);
        }
    }
}

/// Returns the number of cells of `request` that have about `bytes`, and at least 1.
pub(super) fn count_cells(request: &Request, bytes: f64) -> u32 {
    ((bytes / request.get_shape().cell_bytes).round() as u32).max(1)
}
