//! Pairs sources and receivers that have free capacity.
//!
//! Holders choose first: each sends the first copies of the highest value. Receivers then fill
//! their queues from relays, or else from holders. Every search looks at a bounded sample, so its
//! cost does not grow with the number of peers or cells.

mod connections;
mod drafting;
mod fallbacks;
mod first_copy;
mod holder_search;
mod keep_alive;
mod lost_cells;
mod offers;
mod recovery;
mod relay_search;
mod sharing;
mod staging;

use smallvec::SmallVec;

use crate::cells::CellMask;
use crate::index::EntryIndex;
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;

/// The number of holders and of receivers that one step serves at most.
const STEP_HOLDER_COUNT: usize = 8;
const STEP_RECEIVER_COUNT: usize = 4;
/// The share of its limit below which a receiver's assigned work may let its link go idle.
const UNDERFILLED_SHARE: f64 = 0.6;
/// The factor by which a small request may exceed a source's limit.
const SMALL_OVERBOOKING: f64 = 3.0;
/// The limit of the assignments of one receiver.
const MAX_ASSIGNMENT_COUNT: usize = 96;
/// The longest pause between two unsuccessful searches, in rounds, and in seconds unless
/// that is less than half a round.
const MAX_RETRY_ROUNDS: u32 = 3;
const MAX_RETRY_S: f64 = 2.0;
/// The limit of the periodic searches of all receivers.
const MAX_RETRIES_PER_S: f64 = 5000.0;

/// A candidate source for some cells of one entry.
#[derive(Clone, Copy, Debug)]
struct Pick {
    source: PeerKey,
    entry: EntryIndex,
    cells: CellMask,
    kind: PickKind,
    /// The estimated delay in rounds, plus penalties.
    cost: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PickKind {
    /// From a holder, of cells that no relay offers.
    FirstCopy,
    /// From a holder, although a relay offers the cells.
    ExtraCopy,
    /// From a relay that holds the cells.
    Relay,
    /// From a relay that is still receiving the cells, under its assignment at this index.
    CutThrough(usize),
}

fn select_cheapest(picks: impl IntoIterator<Item = Pick>) -> Option<Pick> {
    picks
        .into_iter()
        .min_by(|left, right| left.cost.total_cmp(&right.cost))
}

impl Planner {
    /// Serves some queued holders and receivers, and sends the holders' first copies. Holders go
    /// first, but neither queue starves the other.
    pub(crate) fn run_dispatch_step(&mut self) {
        let mut recipients = SmallVec::<[PeerKey; STEP_HOLDER_COUNT]>::new();
        for _ in 0..STEP_HOLDER_COUNT {
            if let Some(key) = self.holder_queue.pop_front()
                && let Some(holder) = self.holders.get_mut(key)
            {
                holder.is_queued = false;
                recipients.extend(self.serve_holder(key));
            }
        }
        let receiver_count = if self.holder_queue.is_empty() {
            STEP_RECEIVER_COUNT
        } else {
            1
        };
        for _ in 0..receiver_count {
            if let Some(key) = self.receiver_queue.pop_front()
                && let Some(request) = self.requests.get_mut(key)
            {
                request.dispatch.is_queued = false;
                self.pace
                    .record_queue_delay(self.now - request.dispatch.queued_at);
                self.serve_receiver(key);
            }
        }
        recipients
            .into_iter()
            .for_each(|key| self.finish_dispatch(key));
    }

    pub(crate) fn queue_holder(&mut self, key: PeerKey) {
        if !std::mem::replace(&mut self.holders[key].is_queued, true) {
            self.holder_queue.push_back(key);
        }
    }

    pub(crate) fn queue_receiver(&mut self, key: PeerKey) {
        self.requests[key].dispatch.needs_search = true;
        self.queue_offer(key);
    }

    /// Queues a receiver for its offer, without a search.
    fn queue_offer(&mut self, key: PeerKey) {
        if !std::mem::replace(&mut self.requests[key].dispatch.is_queued, true) {
            self.waiting_receivers.remove(key);
            self.requests[key].dispatch.queued_at = self.now;
            self.receiver_queue.push_back(key);
        }
    }

    /// Queues every holder, and the receivers that wait for a source or for a late assignment.
    /// Events make most of these searches unnecessary; this one makes the planner live.
    pub(crate) fn queue_periodic_dispatch(&mut self) {
        if self.active_versions.is_empty() {
            return;
        }
        let due = self
            .holders
            .iter()
            .filter(|(_, holder)| self.now >= holder.retry_at);
        for key in due.map(|(key, _)| key).collect::<Vec<_>>() {
            self.queue_holder(key);
        }
        let is_due = |request: &Request| {
            request.missing_cell_count > 0
                && self.now >= request.dispatch.retry_at
                && self.now - request.downlink.reported_at
                    >= self.pace.round_s.min(self.get_max_retry_s())
        };
        let due = self.requests.iter().filter(|(_, request)| is_due(request));
        for key in due.map(|(key, _)| key).collect::<Vec<_>>() {
            self.queue_receiver(key);
        }
    }

    fn get_max_retry_s(&self) -> f64 {
        MAX_RETRY_S.max(self.pace.round_s / 2.0)
    }

    /// Fills a receiver's queue, and sends the new assignments.
    fn serve_receiver(&mut self, key: PeerKey) {
        if let Some((source, region)) = self.requests[key].dispatch.offer.take()
            && self.has_free_capacity(&self.requests[key])
            && let Some(pick) = self.evaluate_offer(key, source, region)
        {
            self.assign_pick(key, pick);
        }
        if !std::mem::take(&mut self.requests[key].dispatch.needs_search) {
            return self.finish_dispatch(key);
        }
        while self.share_late_assignment(key) {}
        while self.assign_needed_cells(key) {
            let dispatch = &mut self.requests[key].dispatch;
            (dispatch.miss_count, dispatch.is_starved) = (0, false);
            // Receivers without data take turns, which keeps the first forwarding trees shallow.
            if self.requests[key].held_bytes == 0 {
                if self.requests[key].assignments.len() == 1 {
                    self.flush_commands(key);
                }
                return self.queue_receiver(key);
            }
        }
        self.assign_to_idle_receiver(key);
        self.assign_keep_alive(key);
        let min_retry_s = self.pace.active_count as f64 / MAX_RETRIES_PER_S;
        let max_retry_s = self.get_max_retry_s();
        let dispatch = &mut self.requests[key].dispatch;
        dispatch.miss_count = MAX_RETRY_ROUNDS.min(dispatch.miss_count + 1);
        let pause_s = f64::from(dispatch.miss_count) * self.pace.round_s;
        dispatch.retry_at = self.now + pause_s.min(max_retry_s).max(min_retry_s);
        self.finish_dispatch(key);
    }

    /// Sends the commands of a receiver, and lets it get offers if it is short of work.
    fn finish_dispatch(&mut self, key: PeerKey) {
        let request = &self.requests[key];
        let is_waiting = !request.open_entries.is_empty() && self.is_underfilled(request);
        if is_waiting && !request.dispatch.is_queued {
            self.waiting_receivers
                .insert(key, self.get_next_connection_at(request));
        } else {
            self.waiting_receivers.remove(key);
        }
        self.flush_commands(key);
    }

    fn assign_needed_cells(&mut self, key: PeerKey) -> bool {
        let request = &self.requests[key];
        if !self.has_free_capacity(request) {
            return false;
        }
        let pick = if self.is_small(request) {
            select_cheapest(
                [self.search_holders(key), self.search_relays(key)]
                    .into_iter()
                    .flatten(),
            )
        } else {
            self.search_relays(key).or_else(|| self.search_holders(key))
        };
        let Some(pick) = pick else {
            return false;
        };
        self.assign_pick(key, pick);
        if self.settings.peer_local_choice && pick.kind == PickKind::Relay {
            self.share_assignment(
                key,
                self.requests[key].assignments.len() - 1,
                self.settings.relay_rounds,
            );
        }
        true
    }

    fn has_free_capacity(&self, request: &Request) -> bool {
        !request.open_entries.is_empty()
            && request.assignments.len() < MAX_ASSIGNMENT_COUNT
            && self.get_assigned_share(request) < 1.0
    }

    /// Returns the assigned work of `request` over its limit. The limit grows with the urgency,
    /// because saturated sources serve each receiver in proportion to its assigned work.
    fn get_assigned_share(&self, request: &Request) -> f64 {
        let factor =
            1.0 + (self.get_urgency(request) - self.settings.critical_urgency).clamp(-0.5, 0.5);
        let limit_rounds = self.settings.receiver_rounds * factor;
        self.get_download_rounds(request, request.assigned_bytes) / limit_rounds
    }

    pub(crate) fn is_underfilled(&self, request: &Request) -> bool {
        self.get_assigned_share(request) < UNDERFILLED_SHARE
    }

    /// Returns the factor by which `request` may exceed the limit of a source, for cells that few
    /// others need if `is_unpopular`. A holder sends those last, and each of their assignments waits
    /// for its whole backlog, so only a full queue keeps their receiver's link busy.
    fn get_overbooking(&self, request: &Request, is_unpopular: bool) -> f64 {
        if self.is_small(request) {
            SMALL_OVERBOOKING
        } else if self.is_critical(request) && (is_unpopular || self.is_underfilled(request)) {
            self.settings.overbooking
        } else {
            1.0
        }
    }

    /// Returns the rounds of work of `source`, or infinity if it is removed or suspended.
    fn get_source_rounds(&self, source: PeerKey) -> f64 {
        match self.uplinks.get(source) {
            Some(uplink) if !uplink.is_suspended(self.now) => self.get_upload_rounds(source),
            _ => f64::INFINITY,
        }
    }

    /// Returns the rounds of work of `source` if it is in service and has fewer than `limit`.
    fn get_admitted_rounds(&self, source: PeerKey, limit: f64) -> Option<f64> {
        Some(self.get_source_rounds(source)).filter(|&rounds| rounds < limit)
    }
}
