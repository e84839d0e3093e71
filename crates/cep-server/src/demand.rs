//! A holder's side of the cache: what it has sent, and where it refers direct reads.
//!
//! Each remote site has a record of its own. Its link is taken to limit its readers at all times.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{LEAF_BYTES, RangeSet};
use cep_messages::cache::{
    CHUNK_LEAF_COUNT, CacheReport, Chunk, Line, MAX_LISTED_LINE_COUNT, Referral, Site,
    get_line_shift, iter_chunk_indexes,
};
use cep_messages::dispatch::UploadLoad;
use cep_messages::pull::Pull;
use cep_store::holder::HolderStore;
use lru::LruCache;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// The number of chunks whose sent leaves are remembered, in 512 bytes each.
const CHUNK_COUNT: NonZeroUsize = NonZeroUsize::new(1 << 13).unwrap();
/// The share of the time in which responses wait, from which the holder limits its readers.
const MIN_BUSY_SHARE: f64 = 0.1;
/// How long the holder then counts as a limit, and how long earlier demand can still be reported.
const LIMITED_DURATION: Duration = Duration::from_secs(5);
/// An earlier repetition by a scheduled pull is a copy that the planner has chosen to make.
const MIN_SCHEDULED_REPEAT_DELAY: Duration = Duration::from_secs(2);
/// The limit of the time for which a direct read waits for the leader to name a cache.
const REFERRAL_TIMEOUT: Duration = Duration::from_millis(250);

/// The cache of each block of a pull, if it has one.
pub type Addresses = Vec<Option<SocketAddr>>;

/// How a holder answers a pull.
pub enum Decision {
    Serve,
    Refer(Addresses),
    /// It decides by [`Demand::wait_for_referrals`].
    Wait(PendingReferral),
}

/// The first line of each block of a direct read, and whether most of the block was sent before;
/// and the reader's site.
pub struct PendingReferral(Vec<Option<(Line, bool)>>, Site);

pub struct Demand {
    store: Arc<HolderStore>,
    states: Mutex<States>,
    /// Signalled when a direct read waits for a report.
    pub has_urgent_report: Notify,
    referrals_changed: Notify,
}

struct States {
    local: State,
    /// The other sites that have caches. Each gets its state with its first pull or referral.
    remote: FxHashMap<Site, Option<State>>,
}

impl States {
    /// Returns the state of the readers at `site`, and whether that is remote.
    fn select_state(&mut self, site: Site) -> (&mut State, bool) {
        match self.remote.get_mut(&site) {
            Some(state) => (state.get_or_insert_with(|| State::new(true)), true),
            None => (&mut self.local, false),
        }
    }
}

struct State {
    chunks: LruCache<Chunk, SentLeaves>,
    /// `None` without a leader.
    referrals: Option<FxHashMap<Line, Referral>>,
    /// The demand that has yet to be reported.
    sent: LruCache<Line, Instant>,
    repeated: Vec<Line>,
    /// Until when direct reads of a repeated line wait for the leader's answer.
    deadlines: LruCache<Line, Instant>,
    limited_until: Instant,
    /// The last sample of the process's counters, and the published bytes requested since.
    sample: (Instant, UploadLoad),
    requested_bytes: u64,
}

struct SentLeaves {
    first_sent_at: Instant,
    bits: [u64; (CHUNK_LEAF_COUNT / 64) as usize],
}

impl SentLeaves {
    /// Adds the `leaves` of `chunk`, and returns how many of them were there before.
    fn insert(&mut self, chunk: &Chunk, leaves: &RangeSet) -> u64 {
        let (window, mut repeated_count) = (chunk.get_leaves(), 0);
        for run in leaves.iter_within(window.clone()) {
            let (mut start, end) = (run.start - window.start, run.end - window.start);
            while start < end {
                let count = (end - start).min(64 - start % 64);
                let mask = (u64::MAX >> (64 - count)) << (start % 64);
                let word = &mut self.bits[(start / 64) as usize];
                repeated_count += u64::from((*word & mask).count_ones());
                *word |= mask;
                start += count;
            }
        }
        repeated_count
    }
}

impl State {
    fn new(is_attached: bool) -> Self {
        let now = Instant::now();
        Self {
            chunks: LruCache::new(CHUNK_COUNT),
            referrals: is_attached.then(FxHashMap::default),
            sent: LruCache::new(CHUNK_COUNT),
            repeated: Vec::new(),
            deadlines: LruCache::new(CHUNK_COUNT),
            limited_until: now,
            sample: (now, UploadLoad::default()),
            requested_bytes: 0,
        }
    }

    /// Returns the lines that have recently been sent, and those that have been repeated.
    fn take_lines(&mut self, now: Instant) -> Option<(Vec<Line>, Vec<Line>)> {
        if self.sent.is_empty() {
            return None;
        }
        let sent = std::iter::from_fn(|| self.sent.pop_lru());
        let recent = sent.filter(|&(_, time)| now < time + LIMITED_DURATION);
        let sent = recent.map(|(line, _)| line).collect();
        let mut repeated = std::mem::take(&mut self.repeated);
        repeated.truncate(MAX_LISTED_LINE_COUNT);
        Some((sent, repeated))
    }

    /// Records that responses are waiting, unless most of them come from the cache or from stages.
    fn record_backlog(&mut self, now: Instant, load: UploadLoad) {
        let sent_bytes = load.sent_bytes.saturating_sub(self.sample.1.sent_bytes);
        if self.requested_bytes > sent_bytes / 2 {
            self.limited_until = now + LIMITED_DURATION;
        }
    }

    /// Queues the report of a repetition, unless there has been one recently.
    fn record_repetition(&mut self, now: Instant, line: Line) {
        let deadline = self.deadlines.peek(&line);
        if deadline.is_none_or(|&deadline| now > deadline + LIMITED_DURATION) {
            self.deadlines.put(line, now + REFERRAL_TIMEOUT);
            self.repeated.push(line);
        }
    }

    /// Returns the caches of the blocks, or until when to wait for them.
    fn find_addresses(
        &self,
        now: Instant,
        pending: &PendingReferral,
    ) -> Result<Addresses, Instant> {
        let find_address = |&(line, is_repeated): &(Line, bool)| {
            let Some(referrals) = &self.referrals else {
                return Ok(None);
            };
            match (referrals.get(&line), self.deadlines.peek(&line)) {
                (Some(referral), _) if referral.is_active || is_repeated => {
                    Ok(Some(referral.address))
                }
                (None, Some(&deadline)) if is_repeated && now < deadline => Err(deadline),
                _ => Ok(None),
            }
        };
        let blocks = pending.0.iter();
        blocks
            .map(|block| block.as_ref().map_or(Ok(None), find_address))
            .collect()
    }
}

impl Demand {
    pub fn new(store: Arc<HolderStore>) -> Self {
        let states = States {
            local: State::new(false),
            remote: FxHashMap::default(),
        };
        Self {
            store,
            states: Mutex::new(states),
            has_urgent_report: Notify::new(),
            referrals_changed: Notify::new(),
        }
    }

    /// Records a pull of published bytes. `backlog` has the process's counters if it must wait.
    pub fn record_pull(&self, now: Instant, pull: &Pull, backlog: Option<UploadLoad>) -> Decision {
        let Some(cell_shift) = self.store.get_cell_shift(pull.version) else {
            return Decision::Serve;
        };
        let states = &mut *self.states.lock();
        let leaf_count: u64 = pull.blocks.iter().map(|block| block.leaves.count()).sum();
        states.local.requested_bytes += leaf_count * LEAF_BYTES;
        backlog.inspect(|&load| states.local.record_backlog(now, load));
        let (state, is_remote) = states.select_state(pull.site);
        let is_limited = (is_remote || now < state.limited_until) && state.referrals.is_some();
        let mut pending = PendingReferral(Vec::new(), pull.site);
        for block in &pull.blocks {
            let (mut first_line, mut repeated_count) = (None, 0);
            for index in iter_chunk_indexes(&block.leaves) {
                let chunk = Chunk {
                    version: pull.version,
                    segment: block.segment,
                    line_shift: get_line_shift(cell_shift),
                    index,
                };
                let sent = state.chunks.get_or_insert_mut(chunk, || SentLeaves {
                    first_sent_at: now,
                    bits: [0; _],
                });
                let count = sent.insert(&chunk, &block.leaves);
                if pull.is_referable || now >= sent.first_sent_at + MIN_SCHEDULED_REPEAT_DELAY {
                    repeated_count += count;
                }
                state.sent.put(chunk.get_line(), now);
                first_line.get_or_insert(chunk.get_line());
            }
            // Adjacent ranges share a leaf.
            let is_repeated = repeated_count > block.leaves.count() / 2;
            if let Some(line) = first_line.filter(|_| is_repeated && is_limited) {
                state.record_repetition(now, line);
            }
            if pull.is_referable {
                pending.0.push(first_line.map(|line| (line, is_repeated)));
            }
        }
        match state.find_addresses(now, &pending) {
            Ok(addresses) if addresses.iter().any(Option::is_some) => Decision::Refer(addresses),
            Ok(_) => Decision::Serve,
            Err(_) => {
                self.has_urgent_report.notify_one();
                Decision::Wait(pending)
            }
        }
    }

    /// Returns the caches of the blocks once the leader has answered, or `None` if there are none.
    pub async fn wait_for_referrals(&self, pending: PendingReferral) -> Option<Addresses> {
        loop {
            let change = pin!(self.referrals_changed.notified());
            let result = (self.states.lock().select_state(pending.1).0)
                .find_addresses(Instant::now(), &pending);
            match result {
                Ok(addresses) => return addresses.iter().any(Option::is_some).then_some(addresses),
                Err(deadline) => drop(timeout_at(deadline, change).await),
            }
        }
    }

    /// Discards the referrals at the start or the end of a session.
    pub fn set_attached(&self, is_attached: bool) {
        let mut states = self.states.lock();
        states.local.referrals = is_attached.then(FxHashMap::default);
        states.local.deadlines.clear();
        states.remote.clear();
        self.referrals_changed.notify_waiters();
    }

    /// Replaces the other sites that have caches.
    pub fn set_remote_sites(&self, sites: &[Site]) {
        let remote = &mut self.states.lock().remote;
        *remote = (sites.iter())
            .map(|site| (*site, remote.remove(site).flatten()))
            .collect();
    }

    /// Changes the caches of the readers at `remote_site`, or else of the local ones.
    pub fn update_referrals(
        &self,
        remote_site: Option<Site>,
        updates: Vec<(Line, Option<Referral>)>,
    ) {
        let (now, states) = (Instant::now(), &mut *self.states.lock());
        let state = match remote_site {
            Some(site) if states.remote.contains_key(&site) => states.select_state(site).0,
            Some(_) => return,
            None => &mut states.local,
        };
        for (line, referral) in updates {
            if let Some(deadline) = state.deadlines.peek_mut(&line) {
                *deadline = now.min(*deadline);
            }
            match (&mut state.referrals, referral) {
                (Some(referrals), Some(referral)) => drop(referrals.insert(line, referral)),
                // The next repetition of a line that has lost its cache is reported at once.
                (Some(referrals), None) => {
                    if referrals.remove(&line).is_some() {
                        state.deadlines.pop(&line);
                    }
                }
                (None, _) => {}
            }
        }
        self.referrals_changed.notify_waiters();
    }

    /// Updates whether the holder limits its readers, from the counters of its process.
    pub fn sample_load(&self, load: UploadLoad) {
        let (now, state) = (Instant::now(), &mut self.states.lock().local);
        let busy_time = Duration::from_millis(load.busy_ms.saturating_sub(state.sample.1.busy_ms));
        if busy_time > (now - state.sample.0).mul_f64(MIN_BUSY_SHARE) {
            state.record_backlog(now, load);
        }
        (state.sample, state.requested_bytes) = ((now, load), 0);
    }

    /// Returns the recent demand that has not been reported: that of each remote site, and that of the
    /// local readers if the holder limits them.
    pub fn take_reports(&self) -> Vec<CacheReport> {
        let (now, states) = (Instant::now(), &mut *self.states.lock());
        let mut reports = Vec::new();
        if now < states.local.limited_until {
            let lines = states.local.take_lines(now);
            reports.extend(lines.map(|(sent, repeated)| CacheReport::Demand { sent, repeated }));
        }
        for (&site, state) in &mut states.remote {
            let lines = state.as_mut().and_then(|state| state.take_lines(now));
            reports.extend(lines.map(|(sent, repeated)| CacheReport::RemoteDemand {
                site,
                sent,
                repeated,
            }));
        }
        reports
    }
}
