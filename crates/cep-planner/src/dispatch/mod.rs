//! Decides when to search, and issues what the searches find.
//!
//! A source searches when it has gained capacity or cells, and a receiver when it has reported.
//! Periodic searches make the planner live whatever those events and the samples miss.

mod batch;
mod order;
mod outbox;
mod search;
mod threads;

use std::collections::VecDeque;

pub use batch::is_batching;
use cep_messages::dispatch::WorkerCommand;
use outbox::Outbox;
pub use outbox::collect_cells;
use slotmap::SecondaryMap;
use smallvec::SmallVec;
use threads::SearchThreads;

use crate::admission::SlotChange;
use crate::assignments::{ActiveAssignment, Piece};
use crate::cells::RegionId;
use crate::peers::PeerKey;
use crate::routing::{
    self, Budget, Draft, First, MAX_ASSIGNMENT_COUNT, RECOVERY_BUDGET_ROUNDS, Router,
};
use crate::routing::{create_draft, extend_route, find_route};
use crate::state::{Output, State};

/// The number of holders that one step serves at most. It serves half as many receivers.
const STEP_HOLDER_COUNT: usize = 8;
/// The number of its versions in which one search of a holder looks for a receiver.
const HOLDER_VERSION_COUNT: usize = 4;
/// The number of unsuccessful searches up to which the pause grows: by a round for a receiver, and by
/// a tenth of one for a holder.
const MAX_MISS_COUNT: u32 = 3;
/// In a stretched round, and at a busy leader, an idle receiver gets no offer after it has declined this many.
const MAX_DECLINED_OFFER_COUNT: u32 = 2;
/// The scan divisor from which the leader counts as busy.
const MAX_OFFER_DIVISOR: f64 = 2.0;
/// The searches for second sources that a report of an idle receiver gets even from a busy leader.
const MIN_SHARING_SEARCH_COUNT: f64 = 6.0;
/// The longest pause between two unsuccessful searches, unless that is less than half a round.
const MAX_RETRY_S: f64 = 2.0;
/// The limit of the periodic searches of all receivers with an assignment, and of all without.
const MAX_RETRIES_PER_S: f64 = 5000.0;

/// The schedule of one holder's or receiver's searches.
#[derive(Debug, Default)]
struct Schedule {
    queued_at: Option<f64>,
    /// The number of consecutive searches without a result, and the time of the next.
    miss_count: u32,
    retry_at: f64,
    /// A relay with free capacity, and a region in which it has needed cells.
    offer: Option<(PeerKey, RegionId)>,
    /// The offers without an admitted route since its last search.
    declined_offer_count: u32,
    /// Whether a receiver is queued for a search, and not only for `offer`.
    needs_search: bool,
    /// Whether it is queued because its search in the last batch has found a route.
    is_filling_window: bool,
}

#[derive(Debug, Default)]
pub struct Dispatcher {
    schedules: SecondaryMap<PeerKey, Schedule>,
    /// The budgets of the receivers with a free window that are not queued.
    waiting: SecondaryMap<PeerKey, f64>,
    holder_queue: VecDeque<PeerKey>,
    receiver_queue: VecDeque<PeerKey>,
    /// The small requests whose first search is due. They are in `receiver_queue` too.
    small_queue: VecDeque<PeerKey>,
    /// The receivers with assignments from a removed source.
    orphan_queue: VecDeque<PeerKey>,
    /// The incomplete receivers without an assignment, as of the last tick.
    idle_count: usize,
    threads: SearchThreads,
    /// The time from which even a small batch of searches runs.
    next_batch_at: f64,
    pub outbox: Outbox,
}

impl Dispatcher {
    pub fn add_peer(&mut self, key: PeerKey) {
        self.schedules.insert(key, Schedule::default());
    }

    /// Removes a peer, and queues the receivers that it was serving.
    pub fn remove_peer(&mut self, state: &mut State, key: PeerKey) {
        self.orphan_queue.extend(state.remove_peer(key));
        self.schedules.remove(key);
        self.waiting.remove(key);
        self.outbox.flush(state, key);
        self.offer_free_slots(state);
    }

    /// Queues the searches of the receivers that are next at a throttled node.
    pub fn offer_free_slots(&mut self, state: &State) {
        for key in state.gates.list_next_receivers(state.now) {
            self.queue_receiver(state.now, key);
        }
    }

    /// Revokes the assignments of evicted receivers, and sends each receiver its list of throttled nodes.
    pub fn apply_slot_changes(&mut self, state: &mut State, changes: Vec<SlotChange>) {
        for SlotChange {
            receiver,
            evicted_from,
        } in changes
        {
            let uses_node = |assignment: &&ActiveAssignment| {
                let sources = assignment.loads.iter();
                let mut sources = sources.filter_map(|load| state.peers.get_source(load.source));
                sources.any(|source| Some(source.address) == evicted_from)
            };
            let assignments = state.assignments[receiver].assignments.iter();
            let ids = Vec::from_iter(assignments.filter(uses_node).map(|active| active.id));
            for revoked in state.remove_assignments(receiver, |active| ids.contains(&active.id)) {
                self.outbox.revoke(receiver, &revoked);
            }
            self.outbox.flush(state, receiver);
            let sources = state.list_throttled(state.now, receiver);
            state.send(receiver, Output::Worker(WorkerCommand::Throttled(sources)));
            self.queue_receiver(state.now, receiver);
        }
    }

    pub fn has_orphans(&self) -> bool {
        !self.orphan_queue.is_empty()
    }

    pub fn has_work(&self, state: &State) -> bool {
        self.has_orphans()
            || !self.small_queue.is_empty()
            || self.count_queued() > 0 && self.get_batch_time(state) <= Some(state.now)
    }

    fn count_queued(&self) -> usize {
        self.holder_queue.len() + self.receiver_queue.len()
    }

    /// Returns whether the next search of a receiver has been waiting since before `time`.
    pub fn has_receiver_queued_before(&self, time: f64) -> bool {
        let is_waiting =
            |&key| (self.schedules.get(key)).is_none_or(|it| it.queued_at < Some(time));
        self.receiver_queue.front().is_some_and(is_waiting)
    }

    pub fn queue_holder(&mut self, now: f64, key: PeerKey) {
        if self.schedules[key].queued_at.replace(now).is_none() {
            self.holder_queue.push_back(key);
        }
    }

    pub fn queue_receiver(&mut self, now: f64, key: PeerKey) {
        self.schedules[key].needs_search = true;
        self.queue_offer(now, key);
    }

    /// Queues the first search of a small request, ahead of the other receivers.
    pub fn queue_small_request(&mut self, now: f64, key: PeerKey) {
        self.queue_receiver(now, key);
        self.small_queue.push_back(key);
    }

    /// Serves some of the requests of [`Self::queue_small_request`].
    pub fn serve_small_requests(&mut self, state: &mut State) {
        for _ in 0..STEP_HOLDER_COUNT {
            if let Some(key) = self.small_queue.pop_front()
                && self.schedules.contains_key(key)
            {
                self.serve_receiver(state, key);
            }
        }
    }

    fn queue_offer(&mut self, now: f64, key: PeerKey) {
        if self.schedules[key].queued_at.is_none() {
            self.schedules[key].queued_at = Some(now);
            self.waiting.remove(key);
            self.receiver_queue.push_back(key);
        }
    }

    /// Looks for a receiver of `source`, which has gained capacity or cells of `region`.
    pub fn offer_source(&mut self, state: &State, source: PeerKey, region: RegionId) {
        let get_budget = |key| self.waiting.get(key).copied();
        let peer = state.peers.get(source);
        if peer.is_some_and(|peer| peer.node.is_some()) {
            self.queue_holder(state.now, source);
        } else if !self.waiting.is_empty()
            && let Some(key) = search::search_children(state, source, region, get_budget)
        {
            self.schedules[key].offer = Some((source, region));
            self.queue_offer(state.now, key);
        }
    }

    /// Queues every holder, and the receivers that have not searched for a round.
    pub fn queue_periodic_searches(&mut self, state: &State) {
        for key in state.peers.list_holders() {
            self.queue_holder(state.now, key);
        }
        self.idle_count = 0;
        for (key, request) in state.index.iter() {
            if request.missing_cell_count == 0 {
                continue;
            }
            self.idle_count += usize::from(state.assignments[key].assignments.is_empty());
            if state.now >= self.schedules[key].retry_at
                && state.network.get_download_meter(key).updated_at
                    <= state.now - get_retry_s(state, key, 1)
            {
                self.queue_receiver(state.now, key);
            }
        }
    }

    /// Serves some queued holders and receivers. Holders go first, but neither queue starves the
    /// other. Returns the receivers that are idle, and whose unindexed cells may have a source.
    pub fn run_step(&mut self, state: &mut State) -> SmallVec<[PeerKey; 4]> {
        if let Some(time) = self.get_batch_time(state) {
            return match time <= state.now {
                true => self.run_batch(state),
                false => SmallVec::new(),
            };
        }
        let mut recipients = SmallVec::<[PeerKey; STEP_HOLDER_COUNT]>::new();
        for _ in 0..STEP_HOLDER_COUNT {
            if let Some(key) = self.holder_queue.pop_front()
                && let Some(schedule) = self.schedules.get_mut(key)
            {
                schedule.queued_at = None;
                recipients.extend(self.serve_holder(state, key));
            }
        }
        let mut blocked = SmallVec::new();
        let has_holders = !self.holder_queue.is_empty();
        for _ in 0..[STEP_HOLDER_COUNT / 2, 1][usize::from(has_holders)] {
            if let Some(key) = self.receiver_queue.pop_front()
                && let Some(schedule) = self.schedules.get_mut(key)
                && let Some(queued_at) = schedule.queued_at.take()
            {
                state.load.record_queue_delay(state.now - queued_at);
                self.serve_receiver(state, key);
                blocked.extend(is_blocked(state, key).then_some(key));
            }
        }
        recipients
            .into_iter()
            .for_each(|key| self.finish_dispatch(state, key));
        blocked
    }

    /// Gives a holder one assignment, and returns its receiver.
    fn serve_holder(&mut self, state: &mut State, holder: PeerKey) -> Option<PeerKey> {
        if !self.may_search(state, holder) {
            return None;
        }
        let found = self.search_receivers(state, holder);
        self.apply_holder_search(state, holder, found)
    }

    fn may_search(&self, state: &State, holder: PeerKey) -> bool {
        state.now >= self.schedules[holder].retry_at && !state.network.is_suspect(state.now, holder)
    }

    fn search_receivers(&self, state: &State, holder: PeerKey) -> Option<(PeerKey, Draft)> {
        let is_waiting = |key| self.waiting.contains_key(key);
        let versions = state.sampler.scan(&state.active_versions);
        versions
            .filter(|id| state.versions[id].storage.find_share(holder).is_some())
            .take(state.time_scale.scale_scan(HOLDER_VERSION_COUNT))
            .find_map(|&id| search::search_receivers(state, holder, id, &is_waiting))
    }

    /// Issues what the search of `holder` has `found`, and returns its receiver.
    fn apply_holder_search(
        &mut self,
        state: &mut State,
        holder: PeerKey,
        found: Option<(PeerKey, Draft)>,
    ) -> Option<PeerKey> {
        let schedule = &mut self.schedules[holder];
        let Some((key, draft)) = found else {
            schedule.miss_count = (schedule.miss_count + 1).min(MAX_MISS_COUNT);
            let pause_s = state.periodic_round_s / 10.0 * state.time_scale.get_scan_divisor();
            schedule.retry_at = state.now + f64::from(schedule.miss_count) * pause_s;
            return None;
        };
        schedule.miss_count = 0;
        self.issue(state, key, &draft);
        self.queue_holder(state.now, holder);
        Some(key)
    }

    /// Fills a receiver's window, and sends the new assignments.
    fn serve_receiver(&mut self, state: &mut State, key: PeerKey) {
        if let Some((source, region)) = self.schedules[key].offer.take() {
            let draft = search::evaluate_offer(state, key, source, region);
            self.apply_offer(state, key, draft);
        }
        if std::mem::take(&mut self.schedules[key].needs_search) {
            self.start_search(state, key);
            while let Some(draft) = search::search_sources(state, key) {
                self.issue(state, key, &draft);
                self.schedules[key].miss_count = 0;
                // While others wait, receivers alternate, which keeps forwarding trees shallow.
                if !self.receiver_queue.is_empty()
                    && state.network.get_download_meter(key).peak_bytes_per_s == 0.0
                {
                    if state.assignments[key].assignments.len() == 1 {
                        self.outbox.flush(state, key);
                    }
                    return self.queue_receiver(state.now, key);
                }
            }
            self.end_search(state, key);
        }
        self.finish_dispatch(state, key);
    }

    fn apply_offer(&mut self, state: &mut State, key: PeerKey, draft: Option<Draft>) {
        match draft {
            Some(draft) => self.issue(state, key, &draft),
            None => self.schedules[key].declined_offer_count += 1,
        }
    }

    fn start_search(&mut self, state: &mut State, key: PeerKey) {
        self.schedules[key].declined_offer_count = 0;
        self.share_late_assignments(state, key);
    }

    /// Records that a search of the receiver `key` has found nothing.
    fn end_search(&mut self, state: &mut State, key: PeerKey) {
        let schedule = &mut self.schedules[key];
        schedule.miss_count = (schedule.miss_count + 1).min(MAX_MISS_COUNT);
        let pause_s = get_retry_s(state, key, schedule.miss_count);
        let peer_count = match state.assignments[key].assignments.is_empty() {
            true => self.idle_count,
            false => state.time_scale.active_count,
        };
        schedule.retry_at = state.now + pause_s.max(peer_count as f64 / MAX_RETRIES_PER_S);
        state.gates.end_search(state.now, key);
        self.offer_free_slots(state);
    }

    fn share_late_assignments(&mut self, state: &mut State, key: PeerKey) {
        if !state.settings.sharing || !state.network.is_measured {
            return;
        }
        let count = state.assignments[key].assignments.len();
        let divisor = search::get_sharing_divisor(state, key);
        let pause_s = state.get_time_scale(key).round_s * divisor;
        let mut search_count = (MAX_ASSIGNMENT_COUNT as f64 / state.load.search_divisor.powi(2))
            .max(MIN_SHARING_SEARCH_COUNT / divisor)
            .ceil() as usize;
        for position in 0..count.min(MAX_ASSIGNMENT_COUNT.saturating_sub(count)) {
            if search_count > 0
                && let Some(draft) = search::search_second_source(state, key, position)
            {
                search_count -= 1;
                let time = state.now + pause_s;
                state.assignments.postpone_sharing(key, position, time);
                draft.inspect(|draft| self.issue(state, key, draft));
            }
        }
    }

    /// Sends the commands of a receiver, and lets it get offers if it is short of work.
    fn finish_dispatch(&mut self, state: &mut State, key: PeerKey) {
        let budget = Budget::compute(state, key);
        let time_scale = state.get_time_scale(key);
        let takes_offers = !time_scale.is_stretched()
            && time_scale.get_scan_divisor() < MAX_OFFER_DIVISOR
            || state.assignments[key].assignments.is_empty()
                && self.schedules[key].declined_offer_count < MAX_DECLINED_OFFER_COUNT;
        if budget.has_window
            && takes_offers
            && !state.index[key].open_entries.is_empty()
            && self.schedules[key].queued_at.is_none()
        {
            self.waiting.insert(key, budget.rounds);
        } else {
            self.waiting.remove(key);
        }
        self.outbox.flush(state, key);
    }

    fn issue(&mut self, state: &mut State, key: PeerKey, draft: &Draft) {
        self.outbox.issue(state, key, draft);
        self.waiting.remove(key);
        if routing::allows_cut_through(state, key) {
            self.offer_source(state, key, draft.pieces[0].region);
        }
    }

    /// Replaces the assignments of one receiver whose source has been removed.
    pub fn replace_orphans(&mut self, state: &mut State) {
        let key = self.orphan_queue.pop_front();
        let Some(key) = key.filter(|&key| state.peers.contains(key)) else {
            return;
        };
        let assignments = state.assignments[key].assignments.iter();
        let orphans = assignments.filter(|active| is_orphan(state, active));
        let ids: Vec<_> = orphans.map(|active| active.id).collect();
        let orphans = state.remove_assignments(key, |assignment| ids.contains(&assignment.id));
        orphans
            .iter()
            .for_each(|orphan| self.outbox.revoke(key, orphan));
        self.reassign(state, key, &orphans, f64::INFINITY);
        self.outbox.flush(state, key);
        self.queue_receiver(state.now, key);
    }

    /// Assigns the needed cells of assignments that have `ended` at once, since children may be
    /// waiting for them. Returns whether all have found a route within `budget_rounds`.
    pub fn reassign(
        &mut self,
        state: &mut State,
        key: PeerKey,
        ended: &[ActiveAssignment],
        budget_rounds: f64,
    ) -> bool {
        let mut is_complete = true;
        for assignment in ended {
            let max_count =
                (2 * MAX_ASSIGNMENT_COUNT).max(state.assignments[key].assignments.len() + 1);
            for piece in &assignment.pieces {
                while state.assignments[key].assignments.len() < max_count {
                    let select_needed = |piece: &Piece| {
                        let needed = state.index[key].get_entry(piece.entry).get_needed();
                        (piece.entry, piece.cells & needed)
                    };
                    let (entry, cells @ 1..) = select_needed(piece) else {
                        break;
                    };
                    let router = Router::for_replacement(state, key, budget_rounds);
                    let Some(route) = find_route(&router, entry, cells, First::Any) else {
                        is_complete = false;
                        break;
                    };
                    let draft =
                        extend_route(&router, &route, assignment.pieces.iter().map(select_needed));
                    self.issue(state, key, &draft);
                }
            }
        }
        is_complete
    }

    /// Assigns some of the cells of `key` that only relays can serve, whatever else it has queued.
    pub fn assign_lost_cells(&mut self, state: &mut State, key: PeerKey) {
        let (mut work_count, max_work_count) = (0, search::get_max_work_count(state));
        for _ in 0..4 {
            let (request, version) = (&state.index[key], state.get_version(key));
            let mut router = Router::new(state, key);
            router.budget.rounds = router.budget.rounds.max(RECOVERY_BUDGET_ROUNDS);
            let is_full = state.assignments[key].assignments.len() >= MAX_ASSIGNMENT_COUNT;
            let route = state
                .sampler
                .scan(&request.open_entries)
                .take_while(|_| !is_full && work_count + router.work_count.get() < max_work_count)
                .find_map(|&index| {
                    let entry = request.get_entry(index);
                    let relays = &router.get_region(entry.region).relays;
                    let offered = relays.counts.select_positive();
                    let cells =
                        entry.get_needed() & offered & !version.get_stored_cells(entry.region);
                    (cells != 0).then(|| find_route(&router, index, cells, First::Any))?
                });
            work_count += router.work_count.get();
            let Some(draft) = route.map(|route| create_draft(&router, &route)) else {
                break;
            };
            self.issue(state, key, &draft);
        }
        self.outbox.flush(state, key);
    }
}

pub fn is_orphan(state: &State, assignment: &ActiveAssignment) -> bool {
    let mut sources = assignment.loads.iter().map(|load| load.source);
    sources.any(|source| !state.peers.contains(source))
}

/// Returns the pause of the receiver `key` after `miss_count` unsuccessful searches.
fn get_retry_s(state: &State, key: PeerKey, miss_count: u32) -> f64 {
    let round_s = state.get_time_scale(key).round_s;
    (f64::from(miss_count) * round_s).min(MAX_RETRY_S.max(round_s / 2.0))
}

/// Returns whether `key` is idle, has unindexed cells, and may ask no holder for an indexed one.
fn is_blocked(state: &State, key: PeerKey) -> bool {
    let (request, history) = (&state.index[key], &state.histories[key]);
    let has_holder = |&index: &_| {
        let entry = request.get_entry(index);
        state
            .get_version(key)
            .get_replicas(entry.region)
            .iter()
            .any(|replica| {
                entry.get_needed()
                    & replica.intact
                    & !history.get_excluded_cells(state.now, replica.holder, entry.region)
                    != 0
            })
    };
    request.has_unindexed_cells()
        && state.assignments[key].assignments.is_empty()
        && !request.open_entries.iter().any(has_holder)
}
