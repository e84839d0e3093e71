//! The range server: a relay's wait for its own data, and the send queue of a process.

use std::time::Duration;

use cep_core::worker::RelayState;
use cep_layout::{LEAF_BYTES, RangeSet};
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest, Pull};

use super::ids::PeerIndex;
use super::messages::{Connection, Event, HANDSHAKE_BYTES, Job, Message, Request, Response};
use super::send_queue::{DeferredPull, PendingPull};
use super::store::count_payload_bytes;
use super::{HostIndex, Simulation};

/// The backlog that the device may hold, as time at the link's rate, and at least.
const BACKLOG_DURATION: Duration = Duration::from_millis(8);
const MIN_BACKLOG_BYTES: u64 = 12 << 10;
/// A holder announces a deferral once its queue has not been empty for this long.
const BUSY_THRESHOLD: Duration = Duration::from_millis(5);
/// The interval at which a relay examines all deferred pulls, besides those that a delivery affects.
const DEFERRAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

fn is_overlapping(left: &Pull, right: &Pull) -> bool {
    left.blocks.iter().any(|block| {
        let bounds = block.leaves.bounds().unwrap_or_default();
        let mut others = right.blocks.iter();
        others.any(|other| other.segment == block.segment && other.leaves.overlaps(&bounds))
    })
}

impl Simulation<'_> {
    pub(super) fn handle_request(&mut self, connection: Connection, request: Request) {
        let server = &self.peers[connection.server];
        let response = match request {
            _ if !server.is_alive => Response::Reset,
            Request::Handshake(index) if index + 1 == HANDSHAKE_BYTES.len() => return,
            Request::Handshake(index) => Response::Handshake(index + 1),
            Request::Probe => Response::ProbeReply,
            Request::Pull(pull) => match self.accept_pull(connection, pull) {
                Some(id) => Response::Deferred(id),
                None => return,
            },
        };
        self.send_message(Message::FromSource(connection, response));
    }

    /// Returns the ID of `pull` if its receiver must be told of a deferral.
    fn accept_pull(&mut self, connection: Connection, pull: Pull) -> Option<u64> {
        let (now, id, server) = (self.queue.now(), pull.id, &self.peers[connection.server]);
        let host = server.host;
        let mut stages = self.hosts[host].stages.values().copied();
        let relay = stages
            .find(|&stage| pull.source.is_some() && self.peers[stage].id == pull.source)
            .or((!server.is_holder()).then_some(connection.server));
        let pending = PendingPull {
            connection,
            pull,
            relay,
            arrived_at: now,
        };
        let state = self.get_relay_state(&pending, &pending.pull.blocks);
        if let Some(relay) = relay.filter(|_| state != RelayState::Ready) {
            let receiver = self.peers[relay].get_receiver();
            receiver.deferred_pulls.push(DeferredPull {
                pending,
                unassigned_since: (state == RelayState::Unassigned).then_some(now),
            });
            let (timer, time) = (&mut receiver.deferral_timer, now + DEFERRAL_CHECK_INTERVAL);
            self.queue
                .set_timer(timer, time, Event::DeferralTimer(relay));
            return Some(id);
        }
        self.enqueue_pull(pending);
        let send_queue = &self.hosts[host].send_queue;
        let is_long_wait = relay.is_some() || send_queue.get_busy_duration(now) >= BUSY_THRESHOLD;
        // A range server does not notice that a response waits for the cores.
        let is_noticed = (self.options.machines.as_ref()).is_none_or(|it| it.reports_busy_cores);
        (!send_queue.pulls.is_empty() && is_long_wait && is_noticed).then_some(id)
    }

    fn get_relay_state(&self, pending: &PendingPull, blocks: &[BlockRequest]) -> RelayState {
        let receiver = pending.relay.and_then(|i| self.peers[i].receiver.as_ref());
        match (receiver, pending.pull.rank) {
            (Some(receiver), Some(rank)) => receiver.worker.get_relay_state(rank, blocks),
            _ => RelayState::Ready,
        }
    }

    /// Examines the deferred pulls of `relay` that overlap `delivered`, or else all of them.
    pub(super) fn resume_deferred_pulls(&mut self, relay: PeerIndex, delivered: Option<&Pull>) {
        let now = self.queue.now();
        let mut pulls = std::mem::take(&mut self.peers[relay].get_receiver().deferred_pulls);
        let is_due = |deferred: &mut DeferredPull| {
            let pending = &deferred.pending;
            delivered.is_none_or(|delivered| is_overlapping(delivered, &pending.pull))
                && deferred.update_state(now, self.get_relay_state(pending, &pending.pull.blocks))
        };
        for deferred in pulls.extract_if(.., is_due).collect::<Vec<_>>() {
            self.enqueue_pull(deferred.pending);
        }
        let receiver = self.peers[relay].get_receiver();
        if !pulls.is_empty() {
            let (timer, time) = (&mut receiver.deferral_timer, now + DEFERRAL_CHECK_INTERVAL);
            self.queue
                .set_timer(timer, time, Event::DeferralTimer(relay));
        }
        receiver.deferred_pulls = pulls;
    }

    fn enqueue_pull(&mut self, pending: PendingPull) {
        let host = self.peers[pending.connection.server].host;
        let send_queue = &mut self.hosts[host].send_queue;
        send_queue.arrival_count += 1;
        let Pull { priority, rank, .. } = pending.pull;
        let key = (priority, rank, send_queue.arrival_count);
        send_queue
            .pulls
            .insert(pending.pull.get_queue_share(), key, pending);
        if send_queue.timer.is_none() {
            self.run_send_queue(host);
        }
    }

    /// Sends responses until the device's queue is full.
    pub(super) fn run_send_queue(&mut self, host: HostIndex) {
        let now = self.queue.now();
        loop {
            let (send_queue, link) = (
                &mut self.hosts[host].send_queue,
                self.network.get_uplink(host),
            );
            if send_queue.pulls.is_empty() {
                send_queue.busy_time += send_queue.get_busy_duration(now);
                send_queue.busy_since = None;
                return;
            } else if self.options.machines.is_some() {
                return self.push_job(host, Job::Send(host));
            }
            let delay = link.get_delay(now);
            send_queue.device_delay = ((send_queue.device_delay.0 * 7 + delay) / 8, now);
            let limit = BACKLOG_DURATION.max(link.get_duration(MIN_BACKLOG_BYTES));
            if delay >= limit {
                send_queue.busy_since.get_or_insert(now);
                let (timer, time) = (&mut send_queue.timer, now + delay - limit * 3 / 4);
                return self.queue.set_timer(timer, time, Event::SendTimer(host));
            }
            self.answer_first_pull(host);
        }
    }

    /// Returns the size of the payload.
    pub(super) fn answer_first_pull(&mut self, host: HostIndex) -> u64 {
        let pulls = &mut self.hosts[host].send_queue.pulls;
        let Some((share, &key, _)) = pulls.get_first() else {
            return 0;
        };
        let pending = pulls.remove(share, &key).expect("it is first");
        match self.peers[pending.connection.server].is_alive && self.is_open(pending.connection) {
            true => self.send_blocks(host, pending),
            false => 0,
        }
    }

    fn send_blocks(&mut self, host: HostIndex, pending: PendingPull) -> u64 {
        let blocks = &pending.pull.blocks;
        let outcomes: Vec<_> = (blocks.iter())
            .map(
                |block| match pending.relay.filter(|_| self.has_agent(host)) {
                    Some(relay) => self.read_cached_block(relay, block),
                    None => self.read_block(host, &pending, block),
                },
            )
            .collect();
        let receiver = self.peers[pending.connection.receiver].receiver.as_ref();
        let layout = &receiver.expect("only a receiver pulls").layout;
        let byte_counts = blocks.iter().zip(&outcomes).filter_map(|(block, outcome)| {
            let served = Some(outcome.get_served(block)).filter(|served| !served.is_empty())?;
            // Proofs would take most of the time of a run at full size.
            if self.options.machines.is_some() {
                return Some(served.count() * LEAF_BYTES);
            }
            let segment = layout.get_segment(block.segment)?;
            Some(count_payload_bytes(segment, block, served))
        });
        let payload_bytes = byte_counts.sum();
        self.hosts[host].total_sent_bytes += payload_bytes;
        let send_queue = &mut self.hosts[host].send_queue;
        send_queue.sent_bytes += payload_bytes;
        send_queue
            .pulls
            .record_cost(pending.pull.get_queue_share(), payload_bytes);
        self.statistics.pull_count += 1;
        self.statistics.empty_pull_count += u64::from(payload_bytes == 0);
        if pending
            .relay
            .is_some_and(|i| i != pending.connection.server)
        {
            self.statistics.stage_sent_bytes += payload_bytes;
        }
        let response = Response::Blocks {
            pull: pending.pull,
            outcomes,
            payload_bytes,
            source_wait: self.queue.now() - pending.arrived_at,
        };
        self.send_message(Message::FromSource(pending.connection, response));
        payload_bytes
    }

    fn read_block(
        &self,
        host: HostIndex,
        pending: &PendingPull,
        block: &BlockRequest,
    ) -> BlockOutcome {
        let served = match pending.relay.and_then(|i| self.peers[i].receiver.as_ref()) {
            Some(receiver) if receiver.is_stream && receiver.has_discarded(block) => {
                return BlockOutcome::absent(Absence::Unready);
            }
            Some(receiver) => receiver.store.intersect_block(block),
            None if self.dataset.holdings[host].contains(block.segment.into()) => {
                return BlockOutcome::Complete;
            }
            None => RangeSet::new(),
        };
        if served == block.leaves {
            return BlockOutcome::Complete;
        }
        let reason = match self.get_relay_state(pending, std::slice::from_ref(block)) {
            RelayState::Ready => Absence::NotHeld,
            _ => Absence::Unready,
        };
        BlockOutcome::Partial { served, reason }
    }
}
