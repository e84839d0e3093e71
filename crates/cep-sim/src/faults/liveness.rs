//! The model of heartbeats, liveness queries, leases and pings.
//!
//! The process of every term is a replica for as long as it lives, whether it leads or not.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cep_core::heartbeats::{HeartbeatTable, LEASE_TIMEOUT};
use cep_layout::NodeId;
use cep_messages::liveness::{LivenessQuery, NODE_HEARTBEAT_INTERVAL, NodeHeartbeat};
use cep_messages::pull::ProbeReply;
use cep_messages::session::{FromScheduler, NO_SESSION, ToScheduler};

use super::Overload;
use super::cluster::Replica;
use super::events::{Message, Timer};
use super::host::find_host;
use super::ids::{ConnectionId, HostId, ProcessId};
use super::monitoring::find_node;
use super::world::World;

impl World {
    pub fn start_replica(&mut self, process: ProcessId) {
        let replica = Replica {
            heartbeats: HeartbeatTable::new(self.network.now),
            leases: BTreeMap::new(),
        };
        self.liveness.replicas.insert(process, replica);
        self.network
            .set_timer(process, Timer::Session, self.network.now);
    }

    /// Ticks the table of a replica, and returns the sessions whose leases have expired.
    pub fn tick_replica(&mut self, process: ProcessId) -> Vec<ConnectionId> {
        let now = self.network.now;
        self.network
            .set_timer(process, Timer::Session, now + NODE_HEARTBEAT_INTERVAL);
        let Replica { heartbeats, leases } = self.get_replica(process);
        heartbeats.handle_tick(now);
        let expired = leases.extract_if(.., |_, &mut (heard_at, node)| {
            now >= heard_at + LEASE_TIMEOUT && heartbeats.is_lease_expired(now, node)
        });
        expired.map(|(connection, _)| connection).collect()
    }

    /// Handles a message of `sender` that needs no leader, or else renews the lease and returns it.
    pub fn handle_replica_input(
        &mut self,
        process: ProcessId,
        connection: ConnectionId,
        message: ToScheduler,
    ) -> Option<ToScheduler> {
        let (now, sender) = (self.network.now, self.network.get_client(connection));
        let host = self.network.get_host(sender);
        let is_holder = host < self.holder_count && self.hosts[host].process == sender;
        let replica = self.get_replica(process);
        match message {
            ToScheduler::NodeHeartbeat(heartbeat) => {
                replica.heartbeats.handle_heartbeat(now, heartbeat);
                self.record_sign_of_life(host);
            }
            ToScheduler::QueryLiveness(key, query) => {
                replica
                    .heartbeats
                    .handle_heard_nodes(now, &query.heard_nodes);
                let reply =
                    FromScheduler::Liveness(key, replica.heartbeats.answer_query(now, &query));
                self.network
                    .send(connection, process, Message::FromScheduler(reply));
            }
            message => {
                let node = is_holder.then_some(NodeId(host as u64));
                replica.leases.insert(connection, (now, node));
                return Some(message);
            }
        }
        None
    }

    pub fn send_heartbeats(&mut self, process: ProcessId) {
        let (now, host) = (self.network.now, self.network.get_host(process));
        let heartbeat = NodeHeartbeat {
            node: NodeId(host as u64),
            // All clocks are equal here, so the replicas need not answer with theirs.
            sent_at: Some(now),
            needs_clock: false,
            absence_revision: self.get_damage_id(host),
        };
        self.send_to_replicas(process, &ToScheduler::NodeHeartbeat(heartbeat));
        self.network
            .set_timer(process, Timer::Heartbeat, now + NODE_HEARTBEAT_INTERVAL);
    }

    pub fn query_liveness(&mut self, process: ProcessId, query: LivenessQuery) {
        self.send_to_replicas(process, &ToScheduler::QueryLiveness(NO_SESSION, query));
    }

    /// A real stage uses the connections of its node, so it needs no handshake.
    pub fn connect_replica(&mut self, process: ProcessId, replica: ProcessId) -> ConnectionId {
        match self.hosts[self.network.get_host(process)].process == process {
            true => self.network.connect(process, replica),
            false => self.network.connect_plain(process, replica),
        }
    }

    fn send_to_replicas(&mut self, process: ProcessId, message: &ToScheduler) {
        for replica in Vec::from_iter(self.liveness.replicas.keys().copied()) {
            if !self.network.is_alive(replica) {
                continue;
            }
            let link = self.liveness.links.get(&(process, replica)).copied();
            let connection = link.unwrap_or_else(|| self.connect_replica(process, replica));
            self.liveness.links.insert((process, replica), connection);
            // A real peer creates these messages only after its handshake.
            if self.network.is_established(connection) {
                self.network
                    .send(connection, process, Message::ToScheduler(message.clone()));
            }
        }
    }

    pub fn start_ping(&mut self, process: ProcessId, address: SocketAddr) {
        let server = self.hosts[find_host(address)].process;
        let connection = self.network.connect_source(process, server, false);
        self.liveness
            .pings
            .insert(connection, (address, self.network.now));
        self.network.send(connection, process, Message::Ping);
    }

    pub fn answer_ping(&mut self, process: ProcessId, connection: ConnectionId) {
        let host = self.network.get_host(process);
        let node = (host < self.holder_count).then_some(NodeId(host as u64));
        let damage_id = node.and_then(|_| self.get_damage_id(host));
        self.network.send(
            connection,
            process,
            Message::PingReply(ProbeReply {
                absence_revision: damage_id,
                node,
            }),
        );
    }

    /// Forgets `connection` if it is a link to a replica, or ends it with `reply` if it is a ping.
    pub fn end_liveness_connection(
        &mut self,
        process: ProcessId,
        connection: ConnectionId,
        reply: Option<ProbeReply>,
    ) {
        self.liveness.links.retain(|_, link| *link != connection);
        if self.network.get_client(connection) == process
            && let Some((address, sent_at)) = self.liveness.pings.remove(&connection)
        {
            let now = self.network.now;
            if reply.is_some() {
                self.record_answer(process, find_host(address));
                // A ping has one round trip here, so the scenario tells whether a link has delayed it.
                let delay = match self.options.overload {
                    Some(Overload::HolderLink | Overload::WorkerLink) => now - sent_at,
                    _ => Duration::ZERO,
                };
                let monitor = &mut self.get_receiver(process).monitor;
                monitor.handle_path_delay(find_node(address), sent_at, delay);
            }
            self.get_receiver(process).monitor.handle_ping_result(
                now,
                find_node(address),
                sent_at,
                reply,
            );
        }
    }

    /// Returns whether no partition has separated `holder` from any replica for `duration`.
    pub fn has_reached_every_replica(&self, holder: HostId, duration: Duration) -> bool {
        self.liveness.replicas.keys().all(|&replica| {
            let (network, host) = (&self.network, self.network.get_host(replica));
            let ends = [(holder, host), (host, holder)]
                .map(|(from, to)| network.get_blockage_end(from, to));
            !network.is_alive(replica) || ends.iter().all(|&end| network.now >= end + duration)
        })
    }

    fn get_replica(&mut self, process: ProcessId) -> &mut Replica {
        let replica = self.liveness.replicas.get_mut(&process);
        replica.expect("the process of every term is a replica")
    }
}
