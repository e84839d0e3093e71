//! The planner's state, and the loop that runs its pending work in bounded steps.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use cep_layout::{NodeId, PeerId, VersionId};
use cep_messages::dispatch::{StageCommand, WorkerCommand};
use rustc_hash::FxHashMap;
use slotmap::{SecondaryMap, SlotMap};

use crate::pace::Pace;
use crate::peer::{Holder, Peer, PeerKey};
use crate::rates::TypicalRates;
use crate::request::Request;
use crate::settings::Settings;
use crate::tick::Ticks;
use crate::uplink::Uplink;
use crate::version::Versions;

/// A command for one peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Worker(WorkerCommand),
    Holder(StageCommand),
}

/// Plans the transfers of one leader's term.
///
/// After a batch of events, and at [`poll_timeout`](Self::poll_timeout), call
/// [`run_step`](Self::run_step) until it returns `false`, and send every
/// [`poll_output`](Self::poll_output). Events may be handled between any two steps. Events about an
/// unknown peer or version are ignored, and equal inputs give equal outputs.
#[derive(Debug)]
pub struct Planner {
    pub(crate) term: u64,
    pub(crate) settings: Settings,
    pub(crate) now: f64,
    pub(crate) pace: Pace,
    pub(crate) typical: TypicalRates,
    pub(crate) ticks: Ticks,
    pub(crate) versions: Versions,
    /// The versions with an incomplete request.
    pub(crate) active_versions: Vec<VersionId>,

    pub(crate) peers: SlotMap<PeerKey, Peer>,
    pub(crate) uplinks: SecondaryMap<PeerKey, Uplink>,
    pub(crate) holders: SecondaryMap<PeerKey, Holder>,
    pub(crate) requests: SecondaryMap<PeerKey, Request>,
    pub(crate) keys: FxHashMap<PeerId, PeerKey>,
    pub(crate) nodes: FxHashMap<NodeId, PeerKey>,
    /// The workers that accept connections, by IP address.
    pub(crate) hosts: FxHashMap<std::net::IpAddr, Vec<PeerKey>>,

    /// The receivers whose last search left them underfilled, and that are not queued, each with
    /// the time from which it may open a connection.
    pub(crate) waiting_receivers: SecondaryMap<PeerKey, f64>,
    /// Receivers with assignments from a removed source.
    pub(crate) orphan_queue: VecDeque<PeerKey>,
    pub(crate) index_queue: VecDeque<PeerKey>,
    pub(crate) flow_queue: VecDeque<VersionId>,
    pub(crate) holder_queue: VecDeque<PeerKey>,
    pub(crate) receiver_queue: VecDeque<PeerKey>,
    pub(crate) outputs: VecDeque<(PeerId, Output)>,

    /// The source of assignment IDs, ranks and stage IDs.
    sequence: u64,
    random_state: Cell<u64>,
}

impl Planner {
    /// Returns a planner without versions or peers. `term` fences its assignments.
    pub fn new(term: u64) -> Self {
        Self::with_settings(term, Settings::default())
    }

    /// Returns a planner with another policy than the default.
    pub fn with_settings(term: u64, settings: Settings) -> Self {
        Self {
            term,
            settings,
            now: 0.0,
            pace: Pace::default(),
            typical: TypicalRates::default(),
            ticks: Ticks::default(),
            versions: Versions::default(),
            active_versions: Vec::new(),
            peers: SlotMap::default(),
            uplinks: SecondaryMap::default(),
            holders: SecondaryMap::default(),
            requests: SecondaryMap::default(),
            keys: FxHashMap::default(),
            nodes: FxHashMap::default(),
            hosts: FxHashMap::default(),
            waiting_receivers: SecondaryMap::default(),
            orphan_queue: VecDeque::new(),
            index_queue: VecDeque::new(),
            flow_queue: VecDeque::new(),
            holder_queue: VecDeque::new(),
            receiver_queue: VecDeque::new(),
            outputs: VecDeque::new(),
            sequence: 0,
            random_state: Cell::new(term),
        }
    }

    /// Does a bounded amount of work, and returns whether more is pending.
    pub fn run_step(&mut self, now: Duration) -> bool {
        self.set_time(now);
        if self.ticks.next_at.is_some_and(|at| at <= now) {
            self.run_tick(now);
        }
        if let Some(key) = self.orphan_queue.pop_front() {
            self.reassign_orphans(key);
        } else if let Some(key) = self.index_queue.pop_front() {
            if self.requests.contains_key(key) {
                self.run_index_step(key);
            }
        } else {
            if let Some(version) = self.flow_queue.pop_front() {
                self.run_flow_step(version);
            }
            self.run_dispatch_step();
        }
        let peer_queues = [
            &self.orphan_queue,
            &self.index_queue,
            &self.holder_queue,
            &self.receiver_queue,
        ];
        !self.flow_queue.is_empty() || peer_queues.iter().any(|queue| !queue.is_empty())
    }

    /// Returns the next command and its recipient.
    pub fn poll_output(&mut self) -> Option<(PeerId, Output)> {
        self.outputs.pop_front()
    }

    /// Returns the time at which [`run_step`](Self::run_step) has work without any new event.
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.ticks.next_at
    }

    /// Returns whether a snapshot is waiting to be indexed.
    pub fn is_indexing(&self) -> bool {
        !self.index_queue.is_empty()
    }

    /// Returns whether assignments of a removed source are waiting to be replaced.
    pub fn has_orphans(&self) -> bool {
        !self.orphan_queue.is_empty()
    }

    pub(crate) fn set_time(&mut self, now: Duration) {
        self.now = now.as_secs_f64();
    }

    pub(crate) fn allocate_sequence_number(&mut self) -> u64 {
        self.sequence += 1;
        self.sequence
    }

    /// Iterates over up to `limit` distinct items, evenly spaced from a pseudo-random start.
    pub(crate) fn sample<'a, T>(
        &self,
        items: &'a [T],
        limit: usize,
    ) -> impl Iterator<Item = &'a T> + Clone + use<'a, T> {
        let start = self.draw_index(items.len());
        let spacing = (items.len() / limit.max(1)).max(1);
        (0..limit.min(items.len())).map(move |index| {
            let index = start + index * spacing;
            &items[if index < items.len() {
                index
            } else {
                index - items.len()
            }]
        })
    }

    /// Iterates over up to `limit` consecutive items from a pseudo-random start, wrapping around.
    /// Filtering them finds rare items, and reads fewer cache lines per item than a sample.
    pub(crate) fn scan<'a, T>(
        &self,
        items: &'a [T],
        limit: usize,
    ) -> impl Iterator<Item = &'a T> + Clone + use<'a, T> {
        let (head, tail) = items.split_at(self.draw_index(items.len()));
        tail.iter().chain(head).take(limit)
    }

    /// Returns a pseudo-random index below `length`, or 0 if `length` is 0.
    pub(crate) fn draw_index(&self, length: usize) -> usize {
        // Knuth's MMIX linear congruential generator. Only its high bits are used.
        let state = self
            .random_state
            .get()
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1_442_695_040_888_963_407);
        self.random_state.set(state);
        (((state >> 32) * length as u64) >> 32) as usize
    }
}
