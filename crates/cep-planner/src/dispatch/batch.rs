//! Runs the searches of a busy leader in batches, on several threads.
//!
//! All searches of a batch read the same state, and one thread then issues their results in order. A
//! result that an earlier one has made invalid is dropped, and its peer searches again in the next batch.
//! See `journal/parallel-searches.md`.

use cep_layout::VersionId;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::{Dispatcher, is_blocked, search};
use crate::cells::{CellMask, RegionId};
use crate::peers::PeerKey;
use crate::routing::{Budget, Draft};
use crate::sampler::with_private_generator;
use crate::state::State;

/// The most searches of one batch. Holders get up to a third of them.
const MAX_SEARCH_COUNT: usize = 96;
/// The time for which a smaller batch waits for further searches: at most this, and this share of a round.
const MAX_DELAY_S: f64 = 0.005;
const MAX_DELAY_ROUNDS: f64 = 0.02;

#[derive(Clone, Copy)]
enum Search {
    /// For a receiver of this holder.
    Holder(PeerKey),
    /// For the route to this receiver from a relay, in a region.
    Offer(PeerKey, (PeerKey, RegionId)),
    /// For the sources of this receiver.
    Receiver(PeerKey),
}

/// The result of a search, and the backlog in rounds that each of its loaded sources had.
struct Proposal {
    key: PeerKey,
    draft: Draft,
    backlogs: SmallVec<[f64; 2]>,
}

/// What the accepted proposals of a batch have changed, apart from backlogs.
#[derive(Default)]
struct Changes {
    receivers: FxHashSet<PeerKey>,
    /// The cells that holders now send.
    copied_cells: FxHashMap<(VersionId, RegionId), CellMask>,
}

impl Changes {
    /// Records `proposal` and returns true, unless the earlier ones conflict with it.
    fn accept(&mut self, state: &State, proposal: &Proposal) -> bool {
        let (key, draft) = (proposal.key, &proposal.draft);
        let (version, budget) = (state.index[key].version, Budget::compute(state, key));
        let has_sources =
            (draft.iter_loaded_legs().zip(&proposal.backlogs)).all(|(leg, old_rounds)| {
                let added_rounds = state.get_backlog_rounds(leg.source, key) - old_rounds;
                let has_capacity = added_rounds <= 0.0
                    || leg.due_at.is_none() && leg.cost + added_rounds < budget.rounds;
                has_capacity && state.gates.request_slot(state.now, leg.source, key, false)
            });
        // A second receiver of a first copy should compare the first one as a relay.
        let first = draft.legs[0];
        let repeats_copy = first.is_holder
            && first.duplicate_share < 1.0
            && draft.pieces.iter().any(|piece| {
                let copied = self.copied_cells.get(&(version, piece.region));
                copied.is_some_and(|cells| cells & piece.cells != 0)
            });
        let is_accepted = has_sources && !repeats_copy && self.receivers.insert(key);
        for piece in draft
            .pieces
            .iter()
            .filter(|_| is_accepted && first.is_holder)
        {
            *(self.copied_cells.entry((version, piece.region))).or_default() |= piece.cells;
        }
        is_accepted
    }
}

/// Returns whether searches run in batches. The queue of a throttled node depends on the order of the
/// searches, so they then run one by one.
pub fn is_batching(state: &State) -> bool {
    state.settings.search_threads.get() > 1
        && state.load.needs_batches
        && !state.gates.has_throttles()
}

impl Dispatcher {
    /// Returns the time of the next batch, if the queued searches run in batches.
    pub fn get_batch_time(&self, state: &State) -> Option<f64> {
        let has_batches = is_batching(state);
        match self.count_queued() {
            0 => None,
            1..MAX_SEARCH_COUNT => has_batches.then_some(self.next_batch_at),
            _ => has_batches.then_some(state.now),
        }
    }

    /// Runs one search for each of some queued peers. Returns what [`Self::run_step`] does.
    pub(super) fn run_batch(&mut self, state: &mut State) -> SmallVec<[PeerKey; 4]> {
        self.next_batch_at = state.now + MAX_DELAY_S.min(MAX_DELAY_ROUNDS * state.periodic_round_s);
        let searches = self.take_searches(state);
        let seed = state.sampler.draw_seed();
        let run_search = |index| {
            let seed = seed.wrapping_add(index as u64);
            with_private_generator(seed, || self.run_search(state, searches[index]))
        };
        let thread_count = state.settings.search_threads;
        let proposals = (self.threads).run_searches(thread_count, searches.len(), run_search);
        let (proposals, mut changes) = (Vec::from_iter(proposals), Changes::default());
        let (mut recipients, mut blocked) = (Vec::new(), SmallVec::new());
        for (search, proposal) in searches.into_iter().zip(proposals) {
            let has_conflict = (proposal.as_ref()).is_some_and(|it| !changes.accept(state, it));
            let found = proposal.map(|it| (it.key, it.draft));
            match (search, found) {
                (Search::Holder(holder), _) if has_conflict => self.queue_holder(state.now, holder),
                (Search::Holder(holder), found) => {
                    recipients.extend(self.apply_holder_search(state, holder, found));
                }
                (Search::Offer(key, _), found) => {
                    if !has_conflict {
                        self.apply_offer(state, key, found.map(|(_, draft)| draft));
                    }
                    match self.schedules[key].needs_search {
                        true => self.queue_receiver(state.now, key),
                        false => recipients.push(key),
                    }
                }
                (Search::Receiver(key), Some((_, draft))) => {
                    if !has_conflict {
                        self.issue(state, key, &draft);
                        self.schedules[key].miss_count = 0;
                    }
                    self.schedules[key].is_filling_window = true;
                    // Each further assignment takes a batch, for which the receiver must have work.
                    let unsent_count = self.outbox.list_unsent(key).len();
                    if 2 * unsent_count >= state.assignments[key].assignments.len() {
                        self.outbox.flush(state, key);
                    }
                    self.queue_receiver(state.now, key);
                }
                (Search::Receiver(key), None) => {
                    self.end_search(state, key);
                    recipients.push(key);
                    blocked.extend(is_blocked(state, key).then_some(key));
                }
            }
        }
        (recipients.into_iter()).for_each(|key| self.finish_dispatch(state, key));
        blocked
    }

    /// Removes the peers of the next batch from the queues. Holders go first.
    fn take_searches(&mut self, state: &mut State) -> Vec<Search> {
        let mut searches = Vec::with_capacity(MAX_SEARCH_COUNT);
        while searches.len() < MAX_SEARCH_COUNT / 3
            && let Some(key) = self.holder_queue.pop_front()
        {
            if let Some(schedule) = self.schedules.get_mut(key) {
                schedule.queued_at = None;
                searches.extend(self.may_search(state, key).then_some(Search::Holder(key)));
            }
        }
        // A second source can queue a further receiver, which may already be in this batch.
        for _ in 0..self
            .receiver_queue
            .len()
            .min(MAX_SEARCH_COUNT - searches.len())
        {
            if let Some(key) = self.receiver_queue.pop_front()
                && let Some(schedule) = self.schedules.get_mut(key)
                && let Some(queued_at) = schedule.queued_at.take()
            {
                state.load.record_queue_delay(state.now - queued_at);
                if let Some(offer) = schedule.offer.take() {
                    searches.push(Search::Offer(key, offer));
                } else if std::mem::take(&mut schedule.needs_search) {
                    if !std::mem::take(&mut schedule.is_filling_window) {
                        self.start_search(state, key);
                    }
                    searches.push(Search::Receiver(key));
                } else {
                    self.finish_dispatch(state, key);
                }
            }
        }
        searches
    }

    fn run_search(&self, state: &State, search: Search) -> Option<Proposal> {
        let (key, draft) = match search {
            Search::Holder(holder) => self.search_receivers(state, holder)?,
            Search::Offer(key, (source, region)) => {
                (key, search::evaluate_offer(state, key, source, region)?)
            }
            Search::Receiver(key) => (key, search::search_sources(state, key)?),
        };
        let backlogs =
            (draft.iter_loaded_legs()).map(|leg| state.get_backlog_rounds(leg.source, key));
        Some(Proposal {
            key,
            backlogs: backlogs.collect(),
            draft,
        })
    }
}
