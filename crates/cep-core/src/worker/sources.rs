//! Tracks each source connection: its outstanding bytes, and whether it has stalled.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use super::window::DeliveryWindow;

/// The limit of the connections with pulls, and of all connections while any is idle. Unanswered
/// probes have a limit of their own, so that waiting pulls cannot keep them from being sent.
const MAX_SOURCE_COUNT: usize = 64;
/// A source that owes a response has failed after this many mean round trips of silence, within
/// these bounds, and is probed after a third of that. On a slow link, one retransmission can take
/// seconds.
const STALL_ROUND_TRIPS: u32 = 16;
pub const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(2500);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(6);
/// A relay that answers probes has failed after this long without a block. It exceeds the time
/// for which a correct relay defers a pull.
const RELAY_DELIVERY_TIMEOUT: Duration = Duration::from_secs(15);

/// One connection, which the driver opens on first use.
#[derive(Default)]
pub(super) struct SourceState {
    pub window: DeliveryWindow,
    pub pull_count: usize,
    /// The bytes of all outstanding pulls, deferred ones included.
    pub outstanding_bytes: u64,
    pub is_holder: bool,
    pub is_probe_pending: bool,
    /// When the source last sent anything, or started to owe a response.
    pub heard_at: Duration,
    /// When the source last answered a pull, or started to owe one.
    pub delivered_at: Duration,
}

impl SourceState {
    pub fn is_idle(&self) -> bool {
        self.pull_count == 0 && !self.is_probe_pending
    }
}

/// What a silent source needs next.
pub(super) enum Silence {
    NeedsProbe,
    Stalled,
}

#[derive(Default)]
pub(super) struct Sources {
    states: BTreeMap<SocketAddr, SourceState>,
    /// The idle connections that were closed to make room, for the driver.
    evicted: Vec<SocketAddr>,
}

impl Sources {
    pub fn get_mut(&mut self, address: SocketAddr) -> Option<&mut SourceState> {
        self.states.get_mut(&address)
    }

    /// Returns whether `address` has pulls, or fewer than [`MAX_SOURCE_COUNT`] sources have.
    pub fn allows_pull(&self, address: SocketAddr) -> bool {
        let has_pulls = |state: &&SourceState| state.pull_count > 0;
        self.states.len() < MAX_SOURCE_COUNT
            || self.states.get(&address).filter(has_pulls).is_some()
            || self.states.values().filter(has_pulls).count() < MAX_SOURCE_COUNT
    }

    /// Returns the state of `address` for a new request. A new source replaces idle ones.
    pub fn open(&mut self, now: Duration, address: SocketAddr) -> &mut SourceState {
        while self.states.len() >= MAX_SOURCE_COUNT && !self.states.contains_key(&address) {
            let idle = self.states.iter().filter(|(_, state)| state.is_idle());
            let Some((&oldest, _)) = idle.min_by_key(|(_, state)| state.heard_at) else {
                break;
            };
            self.states.remove(&oldest);
            self.evicted.push(oldest);
        }
        let state = self.states.entry(address).or_default();
        if state.is_idle() {
            state.heard_at = now;
        }
        if state.pull_count == 0 {
            state.delivered_at = now;
        }
        state
    }

    pub fn remove(&mut self, address: SocketAddr) -> Option<SourceState> {
        self.states.remove(&address)
    }

    pub fn take_evicted(&mut self) -> Vec<SocketAddr> {
        std::mem::take(&mut self.evicted)
    }

    /// Excludes a pause of this process from every source's silence.
    pub fn skip_pause(&mut self, now: Duration, pause: Duration) {
        for state in self.states.values_mut() {
            state.heard_at = now.min(state.heard_at + pause);
            state.delivered_at = now.min(state.delivered_at + pause);
        }
    }

    pub fn find_silent(
        &self,
        now: Duration,
        mean_round_trip: Duration,
    ) -> Vec<(SocketAddr, Silence)> {
        let stall_timeout =
            (mean_round_trip * STALL_ROUND_TRIPS).clamp(MIN_STALL_TIMEOUT, MAX_STALL_TIMEOUT);
        let classify = |state: &SourceState| {
            let silence = now.saturating_sub(state.heard_at);
            let is_withholding = !state.is_holder
                && state.pull_count > 0
                && now.saturating_sub(state.delivered_at) >= RELAY_DELIVERY_TIMEOUT;
            if state.is_idle() {
                None
            } else if silence >= stall_timeout || is_withholding {
                Some(Silence::Stalled)
            } else {
                (silence >= stall_timeout / 3 && !state.is_probe_pending)
                    .then_some(Silence::NeedsProbe)
            }
        };
        let states = self.states.iter();
        states
            .filter_map(|(&address, state)| Some((address, classify(state)?)))
            .collect()
    }
}
