//! The model of the range server: its send queue and its cut-through waits.

use std::time::Duration;

use cep_core::worker::{Delivery, MAX_DEFERRAL, PlannedPull, RelayState, UNASSIGNED_GRACE};
use cep_layout::LEAF_BYTES;
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest, DAMAGE_SUSPICION_DURATION};
use cep_proof::Anchors;

use super::Counter;
use super::dataset::{Leaves, extend_to_groups, join_leaves, select_segment_leaves};
use super::events::{FromSource, Message, Timer, ToSource};
use super::host::{QueuedPull, Store};
use super::ids::{ConnectionId, HostId, NEVER, ProcessId};
use super::world::World;

/// The size of a response without its leaves.
const RESPONSE_HEADER_BYTES: u64 = 100;
/// A receiver notices the progress of a long response at this interval.
const FRAGMENT_INTERVAL: Duration = Duration::from_millis(400);

impl World {
    pub fn handle_source_request(
        &mut self,
        process: ProcessId,
        connection: ConnectionId,
        request: ToSource,
    ) {
        let host = self.network.get_host(process);
        match request {
            ToSource::Pull(pull) => self.enqueue_pull(process, connection, pull),
            ToSource::Cancel(id) => self.cancel_pull(process, connection, id),
            ToSource::Probe => {
                self.network.send(
                    connection,
                    process,
                    Message::FromSource(FromSource::ProbeReply),
                );
            }
            ToSource::ListHoldings => {
                let reply = FromSource::Absences(self.list_absences(host));
                self.network
                    .send(connection, process, Message::FromSource(reply));
            }
            ToSource::Check(leaves) => self.check_leaves(host, &leaves),
        }
    }

    fn cancel_pull(&mut self, process: ProcessId, connection: ConnectionId, id: u64) {
        let queue = &mut self.hosts[self.network.get_host(process)].send_queue;
        for queued in queue.extract_if(.., |queued| {
            (queued.connection, queued.pull.id) == (connection, id)
        }) {
            let delivery = Delivery {
                id,
                outcomes: vec![BlockOutcome::absent(Absence::Unready); queued.blocks.len()],
                selected_bytes: 0,
                wire_bytes: RESPONSE_HEADER_BYTES,
                source_wait: Duration::ZERO,
            };
            let reply = FromSource::Blocks {
                delivery,
                corrupt: Leaves::new(),
            };
            self.network
                .send(connection, process, Message::FromSource(reply));
        }
    }

    fn check_leaves(&mut self, id: HostId, leaves: &Leaves) {
        let host = &mut self.hosts[id];
        let groups = extend_to_groups(&host.store.corrupt.intersect(&extend_to_groups(leaves)));
        if id < self.holder_count && !groups.subtract(&host.store.retired).is_empty() {
            host.store.retired = host.store.retired.union(&groups);
            host.store.suspect_until = self.network.now + DAMAGE_SUSPICION_DURATION;
            self.announce_holdings(self.hosts[id].process);
        }
    }

    fn enqueue_pull(&mut self, process: ProcessId, connection: ConnectionId, pull: PlannedPull) {
        let (now, host) = (self.network.now, self.network.get_host(process));
        let stage = self
            .iter_stages(host)
            .find(|stage| pull.source.is_some() && self.sessions[stage].peer == pull.source);
        let relay = stage.or((host >= self.holder_count).then_some(process));
        let blocks = pull.blocks.iter().map(|block| BlockRequest {
            segment: block.segment,
            leaves: block.leaves.clone(),
            anchors: Anchors::root(),
        });
        let blocks = blocks.collect();
        let queued = QueuedPull {
            connection,
            pull,
            blocks,
            relay,
            arrived_at: now,
            unassigned_since: None,
            ready_at: NEVER,
        };
        if self.get_relay_state(&queued, &queued.blocks) != RelayState::Ready {
            self.network.send(
                connection,
                process,
                Message::FromSource(FromSource::Deferred(queued.pull.id)),
            );
            self.increment(Counter::DeferredPulls);
        }
        if queued.is_cached() {
            self.fill_cache(host, &queued.blocks);
        } else if relay.is_none() {
            self.record_demand(host, &queued.blocks);
        } else {
            self.increment(if stage.is_some() {
                Counter::StagedPulls
            } else {
                Counter::RelayedPulls
            });
        }
        self.hosts[host].send_queue.push(queued);
        self.run_send_queue(host);
    }

    /// Answers the most urgent ready pull of `host` if its uplink is free, and sets its timer.
    pub fn run_send_queue(&mut self, host: HostId) {
        let now = self.network.now;
        let mut queue = std::mem::take(&mut self.hosts[host].send_queue);
        for queued in queue.iter_mut().filter(|queued| queued.ready_at > now) {
            let deadline = queued.arrived_at + MAX_DEFERRAL;
            (queued.ready_at, queued.unassigned_since) =
                match self.get_relay_state(queued, &queued.blocks) {
                    RelayState::Ready if queued.relay.is_none() && !queued.is_cached() => {
                        (self.hosts[host].start_read(now), None)
                    }
                    RelayState::Ready => (now, None),
                    RelayState::Receiving => (deadline, None),
                    RelayState::Unassigned => {
                        let since = queued.unassigned_since.unwrap_or(now);
                        (deadline.min(since + UNASSIGNED_GRACE), Some(since))
                    }
                };
        }
        let get_free_time = |world: &Self| world.hosts[host].uplink_free_at;
        let ready = queue
            .iter()
            .enumerate()
            .filter(|(_, queued)| queued.ready_at <= now);
        if let Some((index, _)) = ready
            .min_by_key(|(_, queued)| queued.pull.priority)
            .filter(|_| get_free_time(self) <= now)
        {
            self.answer_pull(host, &queue.remove(index));
        }
        if let Some(ready_at) = queue.iter().map(|queued| queued.ready_at).min() {
            self.network.set_timer(
                self.hosts[host].process,
                Timer::Serve,
                ready_at.max(get_free_time(self)),
            );
        }
        self.hosts[host].send_queue = queue;
    }

    fn get_relay_state(&self, queued: &QueuedPull, blocks: &[BlockRequest]) -> RelayState {
        match (
            queued.relay.and_then(|relay| self.receivers.get(&relay)),
            queued.pull.rank,
        ) {
            (Some(receiver), Some(rank)) => receiver.worker.get_relay_state(rank, blocks),
            _ => RelayState::Ready,
        }
    }

    /// Returns the outcomes of the blocks of `queued`, the served leaves, and the corrupt ones.
    fn read_blocks(
        &self,
        host: HostId,
        queued: &QueuedPull,
    ) -> (Vec<BlockOutcome>, Leaves, Leaves) {
        let ended_stage = Store::default();
        let store = match queued.relay {
            Some(relay) if !self.receivers.contains_key(&relay) => &ended_stage,
            Some(relay) => self.get_store(relay),
            None if queued.is_cached() => &self.hosts[host].cache.store,
            None => &self.hosts[host].store,
        };
        let mut all_served = Leaves::new();
        let is_blocked = queued.relay.is_none()
            && !queued.is_cached()
            && self.hosts[host].is_blocked(self.network.now);
        let read_block = |block: &BlockRequest| {
            if is_blocked {
                return BlockOutcome::absent(Absence::Blocked);
            }
            let requested = join_leaves(block.segment, &block.leaves);
            let stored = requested.intersect(&store.held);
            let served = stored.subtract(&store.retired).subtract(&store.discarded);
            all_served = all_served.union(&served);
            let reason = match self.get_relay_state(queued, std::slice::from_ref(block)) {
                _ if served == requested => return BlockOutcome::Complete,
                _ if !stored.intersect(&store.discarded).is_empty() => Absence::Unready,
                RelayState::Ready if served != stored => Absence::Damaged,
                RelayState::Ready => Absence::NotHeld,
                _ => Absence::Unready,
            };
            BlockOutcome::Partial {
                served: select_segment_leaves(block.segment, &served),
                reason,
            }
        };
        let outcomes = queued.blocks.iter().map(read_block).collect();
        let is_wrong = self.network.now < self.hosts[host].wrong_bytes_until;
        let corrupt = if is_wrong {
            all_served.clone()
        } else {
            all_served.intersect(&store.corrupt)
        };
        (outcomes, all_served, corrupt)
    }

    fn answer_pull(&mut self, host: HostId, queued: &QueuedPull) {
        let now = self.network.now;
        if now < self.hosts[host].store.suspect_until
            && queued.relay.is_none()
            && !queued.is_cached()
        {
            for block in &queued.blocks {
                self.check_leaves(host, &join_leaves(block.segment, &block.leaves));
            }
        }
        let (outcomes, served, corrupt) = self.read_blocks(host, queued);
        if let Some(receiver) = queued
            .relay
            .and_then(|relay| self.receivers.get_mut(&relay))
        {
            receiver.served_at = now;
        }
        let host = &mut self.hosts[host];
        let wire_bytes = RESPONSE_HEADER_BYTES + served.count() * LEAF_BYTES;
        let duration = Duration::from_secs_f64(wire_bytes as f64 / host.upload_bytes_per_s);
        let read_time = match (host.disk, queued.relay) {
            (Some(disk), None) => disk.get_read_time(served.ranges().len(), wire_bytes),
            _ => Duration::ZERO,
        };
        host.uplink_free_at = now + read_time + duration;
        host.upload_load.sent_bytes += wire_bytes;
        host.upload_load.busy_ms += duration.as_millis() as u64;
        for index in 1..=duration.div_duration_f64(FRAGMENT_INTERVAL) as u32 {
            self.network.send_after(
                read_time + index * FRAGMENT_INTERVAL,
                queued.connection,
                host.process,
                Message::FromSource(FromSource::Fragment),
            );
        }
        let delivery = Delivery {
            id: queued.pull.id,
            outcomes,
            selected_bytes: 0,
            wire_bytes,
            source_wait: now + read_time - queued.arrived_at,
        };
        self.network.send_after(
            read_time + duration,
            queued.connection,
            host.process,
            Message::FromSource(FromSource::Blocks { delivery, corrupt }),
        );
    }
}
