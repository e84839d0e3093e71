//! Tracks each source connection: its outstanding bytes, and whether it is slow.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use super::window::DeliveryWindow;
use crate::monitor::SUSPICION_TIMEOUT;

/// The longest time between two probes of a silent source.
const SOURCE_PROBE_INTERVAL: Duration = SUSPICION_TIMEOUT;
/// The limit of the connections to sources.
const MAX_SOURCE_COUNT: usize = 64;
/// That of an agent's receiver, whose tasks together use many more holders and relays than one request.
const MAX_AGENT_SOURCE_COUNT: usize = 192;
/// A source that owes a response is slow after this many mean round trips of silence, within these
/// bounds, and is probed after a third of that. On a slow link, one retransmission can take seconds.
const STALL_ROUND_TRIPS: u32 = 16;
pub const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(2500);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(6);
/// An answer that ends this much silence is *late*. A source that only queues a pull answers a probe sooner.
const LATE_ANSWER_SILENCE: Duration = Duration::from_millis(1500);
/// A response within this time shows that a late answer has ended an outage, and that there is no queue.
const PROMPT_ROUND_TRIP: Duration = Duration::from_millis(250);
/// The unanswered probes after which a source gets one per [`SOURCE_PROBE_INTERVAL`], so that they cannot
/// fill a slow link. They never end: only sending reveals a connection that the source has dropped.
const MAX_PROBE_COUNT: u32 = 5;
/// Probes are this many of their own round trips apart, up to [`SOURCE_PROBE_INTERVAL`]. The replies to
/// many waiting workers would otherwise take all of a slow link.
const PROBE_SPACING_ROUND_TRIPS: u32 = 4;
/// A relay or a cache that answers probes is slow after this long without a block. It exceeds the
/// time for which a correct relay defers a pull.
const RELAY_DELIVERY_TIMEOUT: Duration = Duration::from_secs(15);

/// One connection, which the driver opens on first use.
#[derive(Default)]
pub(super) struct SourceState {
    pub opened_at: Duration,
    pub window: DeliveryWindow,
    pub pull_count: usize,
    /// The pulls that other sources may take over. They are not in `pull_count`.
    pub late_pull_count: usize,
    /// The bytes of all outstanding pulls, deferred ones included.
    pub outstanding_bytes: u64,
    /// The probes that it has not answered.
    probe_count: u32,
    probed_at: Duration,
    /// The first probe since the last reply, and the time from the previous such probe to that reply.
    unanswered_since: Option<Duration>,
    probe_round_trip: Duration,
    /// When the source last sent anything, or started to owe a response.
    pub heard_at: Duration,
    pub has_answered: bool,
    /// The first late answer that has been neither reported nor followed by a prompt response.
    late_answer_at: Option<Duration>,
    /// When a relay, a stage or a cache at this address last answered a pull. Those share the
    /// connection with their node's own files.
    pub relayed_at: Duration,
    /// When the source was last found to be slow.
    slow_at: Duration,
}

impl SourceState {
    /// Returns whether a probe may be sent, and if so counts it.
    fn take_probe(&mut self, now: Duration) -> bool {
        let is_allowed =
            self.probe_count < MAX_PROBE_COUNT || now >= self.probed_at + SOURCE_PROBE_INTERVAL;
        if is_allowed {
            self.unanswered_since.get_or_insert(now);
            (self.probe_count, self.probed_at) = (self.probe_count + 1, now);
        }
        is_allowed
    }

    /// Records that a packet has arrived, which may be from the source's kernel alone.
    pub fn record_packet(&mut self, now: Duration) {
        if now >= self.heard_at + LATE_ANSWER_SILENCE {
            self.late_answer_at.get_or_insert(now);
        }
    }

    /// Records that anything has arrived from the source's process.
    pub fn record_answer(&mut self, now: Duration) {
        self.record_packet(now);
        (self.heard_at, self.has_answered) = (now, true);
    }

    /// Records the response to a pull that has taken `round_trip`.
    pub fn record_response(&mut self, now: Duration, round_trip: Duration) {
        self.record_answer(now);
        if round_trip < PROMPT_ROUND_TRIP {
            self.late_answer_at = None;
        }
    }

    pub fn handle_probe_reply(&mut self, now: Duration) {
        if !self.is_idle() {
            self.record_answer(now);
        }
        (self.probe_count, self.heard_at) = (self.probe_count.saturating_sub(1), now);
        if let Some(time) = self.unanswered_since.take() {
            self.probe_round_trip = now.saturating_sub(time);
        }
    }

    /// Returns whether the unanswered pull that a relay got at `sent_at` makes the source slow.
    pub fn take_relay_timeout(&mut self, now: Duration, sent_at: Duration) -> bool {
        let is_slow =
            now >= sent_at.max(self.relayed_at).max(self.slow_at) + RELAY_DELIVERY_TIMEOUT;
        if is_slow {
            self.slow_at = now;
        }
        is_slow
    }

    pub fn is_idle(&self) -> bool {
        self.pull_count + self.late_pull_count == 0
    }
}

/// What a silent source needs next.
pub(super) enum Silence {
    NeedsProbe,
    Slow,
}

#[derive(Default)]
pub(super) struct Sources {
    states: BTreeMap<SocketAddr, SourceState>,
    pub is_agent: bool,
}

impl Sources {
    fn is_full(&self) -> bool {
        let limit = match self.is_agent {
            true => MAX_AGENT_SOURCE_COUNT,
            false => MAX_SOURCE_COUNT,
        };
        self.states.len() >= limit
    }

    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        self.states.keys().copied().collect()
    }

    pub fn get_mut(&mut self, address: SocketAddr) -> Option<&mut SourceState> {
        self.states.get_mut(&address)
    }

    /// Returns whether the source at `address` owes a response, and has sent nothing for a holder's timeout.
    pub fn is_silent(&self, now: Duration, address: SocketAddr) -> bool {
        (self.states.get(&address))
            .is_some_and(|state| !state.is_idle() && now >= state.heard_at + SUSPICION_TIMEOUT)
    }

    /// Returns the bytes that the paths of all sources hold. `extension` is that of their windows.
    pub fn count_path_bytes(&mut self, now: Duration, extension: Duration) -> u64 {
        let windows = self.states.values_mut().map(|state| &mut state.window);
        windows
            .map(|window| window.get_path_bytes(now, extension))
            .sum()
    }

    /// Returns whether `address` has a connection, or can have one.
    pub fn can_open(&self, address: SocketAddr) -> bool {
        !self.is_full() || self.states.contains_key(&address) || self.find_evictable().is_some()
    }

    /// Returns the source that must be removed before `address` is opened, if any.
    pub fn select_evicted(&self, address: SocketAddr) -> Option<SocketAddr> {
        let is_full = self.is_full() && !self.states.contains_key(&address);
        is_full.then(|| self.find_evictable()).flatten()
    }

    /// Returns the source that has been idle for longest, or else owes only probes or late pulls.
    fn find_evictable(&self) -> Option<SocketAddr> {
        let unused = self
            .states
            .iter()
            .filter(|(_, state)| state.pull_count == 0);
        let oldest = unused
            .min_by_key(|(_, state)| (!state.is_idle(), state.probe_count > 0, state.heard_at));
        oldest.map(|(&address, _)| address)
    }

    /// Returns the state of `address` for a new request.
    pub fn open(&mut self, now: Duration, address: SocketAddr) -> &mut SourceState {
        let state = self.states.entry(address).or_insert_with(|| SourceState {
            opened_at: now,
            ..SourceState::default()
        });
        if state.is_idle() {
            state.heard_at = now;
        }
        state
    }

    pub fn remove(&mut self, address: SocketAddr) {
        self.states.remove(&address);
    }

    /// Excludes a pause of this process from every source's silence.
    pub fn skip_pause(&mut self, now: Duration, pause: Duration) {
        for state in self.states.values_mut() {
            state.heard_at = now.min(state.heard_at + pause);
            state.late_answer_at = None;
            state.relayed_at = now.min(state.relayed_at + pause);
        }
    }

    /// Returns the sources that have answered late, and have been slow since. Each answer counts once.
    pub fn take_late(&mut self, now: Duration) -> Vec<SocketAddr> {
        let late = self.states.iter_mut().filter_map(|(&address, state)| {
            (state.late_answer_at).take_if(|time| now >= *time + PROMPT_ROUND_TRIP)?;
            (!state.is_idle()).then_some(address)
        });
        late.collect()
    }

    /// Returns the sources that are due for a probe or are slow. Both repeat during a silence: the
    /// kernel notices a lost path, or a connection that the source has dropped, only by sending.
    pub fn take_silent(
        &mut self,
        now: Duration,
        mean_round_trip: Duration,
    ) -> Vec<(SocketAddr, Silence)> {
        let timeout =
            (mean_round_trip * STALL_ROUND_TRIPS).clamp(MIN_STALL_TIMEOUT, MAX_STALL_TIMEOUT);
        let classify = |state: &mut SourceState| {
            let silence = now.saturating_sub(state.heard_at.max(state.slow_at));
            if silence >= timeout {
                state.slow_at = now;
                return Some(Silence::Slow);
            }
            let spacing =
                (state.probe_round_trip * PROBE_SPACING_ROUND_TRIPS).min(SOURCE_PROBE_INTERVAL);
            let is_probed = state.probe_count > 0 && state.probed_at > state.slow_at
                || now < state.probed_at + spacing;
            (silence >= timeout / 3 && !is_probed && state.take_probe(now))
                .then_some(Silence::NeedsProbe)
        };
        let waiting = self.states.iter_mut().filter(|(_, state)| !state.is_idle());
        waiting
            .filter_map(|(&address, state)| Some((address, classify(state)?)))
            .collect()
    }
}

#[test]
fn agent_keeps_more_idle_sources_than_another_receiver() {
    let count_kept_sources = |is_agent| {
        let mut sources = Sources {
            is_agent,
            ..Sources::default()
        };
        let addresses = (1..).map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let opened = addresses.take_while(|&address| {
            let is_free = sources.select_evicted(address).is_none();
            sources.open(Duration::ZERO, address);
            is_free
        });
        opened.count()
    };
    assert_eq!([false, true].map(count_kept_sources), [64, 192]);
}

#[test]
fn silent_source_is_probed_without_end() {
    let (mut sources, address) = (Sources::default(), SocketAddr::from(([127, 0, 0, 1], 1)));
    sources.open(Duration::ZERO, address).late_pull_count = 1;
    let is_probed = |&time_s: &u64| {
        let silent = sources.take_silent(Duration::from_secs(time_s), Duration::ZERO);
        matches!(silent[..], [(_, Silence::NeedsProbe)])
    };
    let late_times = (0..200).filter(is_probed).filter(|&time_s| time_s >= 100);
    assert!((10..=13).contains(&late_times.count()));
}

#[test]
fn source_with_slow_replies_gets_one_probe_per_interval() {
    let (mut sources, address) = (Sources::default(), SocketAddr::from(([127, 0, 0, 1], 1)));
    sources.open(Duration::ZERO, address).late_pull_count = 1;
    let mut reply_times = Vec::new();
    for now in (0..80).map(Duration::from_secs) {
        if reply_times.contains(&now) {
            sources.get_mut(address).unwrap().handle_probe_reply(now);
        }
        if let [(_, Silence::NeedsProbe)] = sources.take_silent(now, Duration::ZERO)[..] {
            reply_times.push(now + Duration::from_secs(2));
        }
    }
    assert!((8..=10).contains(&reply_times.len()));
}

#[test]
fn probe_that_was_never_sent_does_not_lengthen_later_round_trips() {
    let mut state = SourceState::default();
    state.take_probe(Duration::ZERO);
    for now in [10, 20].map(Duration::from_secs) {
        state.take_probe(now);
        state.handle_probe_reply(now);
    }
    assert_eq!(state.probe_round_trip, Duration::ZERO);
}
