//! Limits the number of receivers of a node whose answers are late.
//!
//! Each receiver costs a node a handshake, probes and a minimum window, however little it gets. If those
//! exceed a link, which several nodes may share, no payload passes. Each node therefore has a *gate*, and a
//! receiver with an assignment from the node, its stages or its caches occupies a *slot* of it.
//!
//! | Gate | When | Limit of the slots |
//! |---|---|---|
//! | Starting | At the start of a busy period | A few, and one more for each prompt completion |
//! | Open | Afterwards | None |
//! | Throttled | After late answers | Halved by a late answer, doubled by a period without one |
//!
//! The node's send rate is a lower bound of each limit, so a fast node is never throttled. Silence alone
//! throttles nothing: the receivers of a partitioned node must find that out. See `journal/admission.md`.

mod gate;
mod queue;

use std::net::SocketAddr;

use cep_layout::NodeId;
use cep_messages::dispatch::ThrottledSource;
pub use gate::SlotChange;
use gate::{Gate, Receiver};
use queue::Credential;
use rustc_hash::FxHashMap;
use slotmap::{SecondaryMap, SlotMap};

use crate::peers::PeerKey;
use crate::settings::Settings;

/// A longer interval between two periodic updates is a pause of the leader.
const MAX_UPDATE_INTERVAL_S: f64 = 3.0;

slotmap::new_key_type! {
    struct GateKey;
}

#[derive(Debug, Default)]
pub struct Gates {
    gates: SlotMap<GateKey, Gate>,
    by_address: FxHashMap<SocketAddr, GateKey>,
    /// The gate of each holder, stage and cache.
    by_source: SecondaryMap<PeerKey, GateKey>,
    receivers: SecondaryMap<PeerKey, Receiver>,
    throttled: Vec<GateKey>,
    /// The last late answer of any throttled node.
    late_at: f64,
    /// The last periodic update.
    updated_at: f64,
}

impl Gates {
    /// Adds the gate of a node unless it exists, so that late answers count before the node has attached.
    pub fn add_node(
        &mut self,
        now: f64,
        (node, address): (NodeId, SocketAddr),
        settings: &Settings,
    ) {
        let slot_count = settings.initial_slot_count.get().into();
        let create = || self.gates.insert(Gate::new(now, address, node, slot_count));
        self.by_address.entry(address).or_insert_with(create);
    }

    /// Attaches the holder `key` of a node that has been added.
    pub fn add_holder(&mut self, now: f64, key: PeerKey, (node, address): (NodeId, SocketAddr)) {
        let gate = self.by_address[&address];
        self.gates[gate].attach_holder(now, node);
        self.by_source.insert(key, gate);
    }

    /// Adds a worker, or a stage or a cache of `holder`.
    pub fn add_receiver(&mut self, now: f64, key: PeerKey, holder: Option<PeerKey>) {
        let receiver = Receiver {
            credential: Credential::default(),
            attached_at: now,
        };
        self.receivers.insert(key, receiver);
        if let Some(&gate) = holder.and_then(|holder| self.by_source.get(holder)) {
            self.by_source.insert(key, gate);
        }
    }

    pub fn set_credential(&mut self, key: PeerKey, credential: &str) {
        self.receivers[key].credential = credential.into();
    }

    /// Removes a peer that has no assignments. `children` has the receiver of each load on it.
    pub fn remove_peer(&mut self, now: f64, key: PeerKey, children: &[PeerKey]) {
        for &child in children {
            self.remove_load(now, key, child);
        }
        for &gate in &self.throttled {
            self.gates[gate].withdraw(now, key);
        }
        let is_holder = self.receivers.remove(key).is_none();
        if let Some(gate) = self.by_source.remove(key).filter(|_| is_holder) {
            self.gates[gate].holder_count -= 1;
            self.gates
                .retain(|key, it| key == gate || !it.is_obsolete(now));
            (self.by_address).retain(|_, gate| self.gates.contains_key(*gate));
        }
    }

    fn find_gate(&self, source: PeerKey) -> Option<&Gate> {
        Some(&self.gates[*self.by_source.get(source)?])
    }

    fn update_gate(&mut self, source: PeerKey, update: impl FnOnce(&mut Gate)) {
        if let Some(&gate) = self.by_source.get(source) {
            update(&mut self.gates[gate]);
        }
    }

    pub fn has_throttles(&self) -> bool {
        !self.throttled.is_empty()
    }

    pub fn is_throttled(&self, source: PeerKey) -> bool {
        self.has_throttles() && self.find_gate(source).is_some_and(Gate::is_throttled)
    }

    /// Returns whether congestion explains a timeout of `source`, so that it says nothing about the path.
    pub fn is_congested(&self, now: f64, source: PeerKey) -> bool {
        (self.find_gate(source)).is_some_and(|gate| gate.is_congested(now))
    }

    /// Returns whether `receiver` may get an assignment from `source`, and otherwise lets it wait for a
    /// slot. An assignment that `is_replacement` continues earlier work.
    pub fn request_slot(
        &self,
        now: f64,
        source: PeerKey,
        receiver: PeerKey,
        is_replacement: bool,
    ) -> bool {
        self.find_gate(source).is_none_or(|gate| {
            gate.request_slot(now, (receiver, &self.receivers[receiver]), is_replacement)
        })
    }

    /// Records that `receiver` has a further load on `source`.
    pub fn add_load(&mut self, now: f64, source: PeerKey, receiver: PeerKey) {
        self.update_gate(source, |gate| gate.add_load(now, receiver));
    }

    pub fn remove_load(&mut self, now: f64, source: PeerKey, receiver: PeerKey) {
        self.update_gate(source, |gate| gate.remove_load(now, receiver));
    }

    /// Records that the worker `receiver` has completed cells from `source`.
    pub fn record_completion(&mut self, now: f64, source: PeerKey, receiver: PeerKey) {
        self.update_gate(source, |gate| gate.record_completion(now, receiver));
    }

    /// Records that the node at `address` has answered a receiver.
    pub fn record_answer(&mut self, now: f64, address: SocketAddr) {
        if let Some(&key) = self.by_address.get(&address) {
            self.gates[key].record_answer(now);
        }
    }

    /// Records that the node of `holder` has sent `byte_count` further bytes.
    pub fn record_sent_bytes(&mut self, now: f64, holder: PeerKey, byte_count: u64) {
        if byte_count > 0 {
            self.update_gate(holder, |gate| gate.record_sent_bytes(now, byte_count));
        }
    }

    /// `receiver` has taken all assignments that it can use.
    pub fn end_search(&mut self, now: f64, receiver: PeerKey) {
        for &key in &self.throttled {
            if self.gates[key].is_attached() {
                self.gates[key].end_search(now, receiver);
            }
        }
    }

    /// Requests the slots of those throttled nodes that are detached and that `receiver` needs, and
    /// releases the others. Without that limit, all receivers would pull from such a node at once.
    pub fn update_direct_slots(
        &mut self,
        now: f64,
        receiver: PeerKey,
        is_needed: impl Fn(NodeId) -> bool,
    ) {
        for &key in &self.throttled {
            match &mut self.gates[key] {
                gate if gate.is_attached() => {}
                gate if is_needed(gate.node) => {
                    gate.request_direct_slot(now, (receiver, &self.receivers[receiver]))
                }
                gate => gate.withdraw(now, receiver),
            }
        }
    }

    /// Records that `receiver` has completed a cell that no attached holder and no relay has.
    pub fn record_direct_completion(&mut self, now: f64, receiver: PeerKey) {
        self.throttled.retain(|&key| {
            let gate = &mut self.gates[key];
            if !gate.is_attached() {
                gate.record_direct_completion(now, receiver, self.late_at);
            }
            gate.is_throttled()
        });
    }

    /// Returns the waiting receivers for which a slot is free until their next search has ended.
    pub fn list_next_receivers(&self, now: f64) -> Vec<PeerKey> {
        let gates = self.throttled.iter().map(|&key| &self.gates[key]);
        let attached = gates.filter(|gate| gate.is_attached());
        Vec::from_iter(attached.filter_map(|gate| gate.find_next_receiver(now)))
    }

    /// Records that `receiver` has got a late answer from `address`.
    ///
    /// The evidence of other nodes may wait in the same queue, so it also throttles those that are stalled.
    pub fn record_late_answer(
        &mut self,
        now: f64,
        address: SocketAddr,
        receiver: PeerKey,
    ) -> Vec<SlotChange> {
        let Some(&late_key) = self.by_address.get(&address) else {
            return Vec::new();
        };
        let is_confirmed = self.gates[late_key].record_late_answer(now, receiver);
        let is_oversubscribed = self.gates[late_key].is_oversubscribed(now);
        let mut changes = Vec::new();
        for (key, gate) in &mut self.gates {
            let is_new = is_oversubscribed
                && !gate.is_throttled()
                && (key == late_key && is_confirmed
                    || gate.is_stalled(now) && gate.is_oversubscribed(now));
            if is_new || key == late_key && gate.is_throttled() {
                self.throttled.extend(is_new.then_some(key));
                changes.extend(gate.reduce_limit(now));
                self.late_at = now;
            }
        }
        changes
    }

    /// Returns the duration of the pause of the leader that has ended at `now`, or zero.
    fn get_pause_s(&self, now: f64) -> f64 {
        let interval_s = now - self.updated_at;
        if interval_s > MAX_UPDATE_INTERVAL_S {
            interval_s
        } else {
            0.0
        }
    }

    /// Does the periodic work of the throttled gates.
    pub fn update_throttles(&mut self, now: f64) -> Vec<SlotChange> {
        let pause_s = self.get_pause_s(now);
        self.updated_at = now;
        if pause_s > 0.0 {
            (self.gates.values_mut()).for_each(|gate| gate.skip_pause(now, pause_s));
        }
        let keys = self.throttled.iter();
        let changes = Vec::from_iter(
            keys.flat_map(|&key| self.gates[key].update_throttle(now, self.late_at)),
        );
        self.throttled.retain(|&key| self.gates[key].is_throttled());
        changes
    }

    /// Returns the throttled nodes, and whether `receiver` may contact each.
    pub fn list_throttled(
        &self,
        now: f64,
        receiver: PeerKey,
        has_announced: impl Fn(NodeId) -> bool,
    ) -> Vec<ThrottledSource> {
        let gates = self.throttled.iter().map(|&key| &self.gates[key]);
        let (receiver_count, now) = (self.receivers.len() as u64, now - self.get_pause_s(now));
        Vec::from_iter(gates.map(|gate| {
            gate.describe_throttle(now, receiver, receiver_count, has_announced(gate.node))
        }))
    }
}
