//! The driver of the real [`Worker`](cep_core::worker::Worker), for a worker or a stage.

use std::net::SocketAddr;
use std::time::Duration;

use cep_core::worker::{Action, Completion, Delivery};
use cep_messages::session::Report;

use super::host::Receiver;
use super::ids::{PeerIndex, get_address};
use super::messages::{Connection, Event, HANDSHAKE_BYTES, Message, Request, Response};
use super::{Simulation, find_host};

/// The delay of the timers of an agent, whose cores are busy.
const AGENT_TIMER_DELAY: Duration = Duration::from_millis(4);

impl Simulation<'_> {
    pub(super) fn handle_worker_timer(&mut self, peer: PeerIndex) {
        let host = self.peers[peer].host;
        let (now, send_queue) = (self.queue.now(), &self.hosts[host].send_queue);
        let receiver = self.peers[peer].get_receiver();
        if self.queue.expire_timer(&mut receiver.timer) {
            receiver.worker.set_upload_load(send_queue.get_load(now));
            receiver
                .worker
                .set_request_delay(send_queue.get_device_delay(now));
            receiver.check_holders(now);
            self.run_worker(peer);
        }
    }

    /// Executes the actions that are due, and sets the timer.
    pub(super) fn run_worker(&mut self, peer: PeerIndex) {
        let now = self.queue.now();
        let has_agent = self.has_agent(self.peers[peer].host);
        if !has_agent {
            self.peers[peer].get_receiver().check_holders(now);
        }
        while let Some(action) = self.peers[peer].get_receiver().worker.poll_action(now) {
            let receiver = self.peers[peer].get_receiver();
            match action {
                Action::Pull(planned) => {
                    let (address, pull) = (planned.address, receiver.create_pull(planned));
                    self.send_request(peer, address, Request::Pull(pull));
                }
                Action::Probe(address) => self.send_request(peer, address, Request::Probe),
                Action::Disconnect(address) => drop(receiver.connections.remove(&address)),
                Action::Report(report) => self.send_report(peer, Report::Worker(report)),
                Action::Cancel(..) | Action::RefreshHolders | Action::AnnounceUnavailable => {}
            }
        }
        let Receiver { worker, timer, .. } = self.peers[peer].get_receiver();
        let time = worker.poll_timeout() + AGENT_TIMER_DELAY * u32::from(has_agent);
        self.queue.set_timer(timer, time, Event::WorkerTimer(peer));
        if !has_agent && worker.get_completion() == Some(Completion::Complete) {
            self.handle_completion(peer);
        }
    }

    fn send_request(&mut self, peer: PeerIndex, address: SocketAddr, request: Request) {
        let connections = &mut self.peers[peer].get_receiver().connections;
        let (connection, request) = match connections.get_mut(&address) {
            Some((_, Some(waiting))) => return waiting.push(request),
            Some((connection, None)) => (*connection, request),
            None => {
                self.statistics.connection_count += 1;
                let connection = Connection {
                    receiver: peer,
                    server: self.hosts[find_host(address)].get_process(),
                    id: self.statistics.connection_count,
                };
                connections.insert(address, (connection, Some(vec![request])));
                (connection, Request::Handshake(0))
            }
        };
        self.send_message(Message::ToSource(connection, request));
    }

    pub(super) fn handle_response(&mut self, connection: Connection, response: Response) {
        if !self.is_open(connection) {
            return;
        }
        let (now, peer) = (self.queue.now(), connection.receiver);
        let address = get_address(self.peers[connection.server].host);
        let receiver = self.peers[peer].get_receiver();
        match response {
            Response::Handshake(index) => {
                let mut requests = vec![Request::Handshake(index + 1)];
                if index + 2 == HANDSHAKE_BYTES.len() {
                    let previous = receiver.connections.insert(address, (connection, None));
                    requests.extend(
                        previous
                            .and_then(|(_, waiting)| waiting)
                            .unwrap_or_default(),
                    );
                    receiver.worker.handle_activity(now, address);
                }
                for request in requests {
                    self.send_message(Message::ToSource(connection, request));
                }
            }
            Response::Deferred(id) => receiver.worker.handle_deferred(now, id),
            Response::ProbeReply => receiver.worker.handle_probe_reply(now, address),
            Response::Reset => {
                receiver.connections.remove(&address);
                receiver.worker.handle_source_failure(address);
            }
            Response::Blocks { pull, .. } if !receiver.worker.accept_response(pull.id) => {}
            Response::Blocks {
                pull,
                outcomes,
                payload_bytes,
                source_wait,
            } => {
                let blocks = pull.blocks.iter().zip(&outcomes);
                let byte_counts = blocks.map(|(block, outcome)| {
                    let leaves = outcome.get_served(block);
                    if self.has_agent(self.peers[peer].host) {
                        return self.store_block(peer, block.segment, leaves);
                    }
                    let Receiver { store, layout, .. } = self.peers[peer].get_receiver();
                    store.add_leaves(layout, block.segment, leaves)
                });
                let delivery = Delivery {
                    id: pull.id,
                    selected_bytes: byte_counts.sum(),
                    outcomes,
                    wire_bytes: payload_bytes,
                    source_wait,
                };
                let receiver = self.peers[peer].get_receiver();
                receiver.worker.handle_delivery(now, &delivery);
                if receiver.is_stream
                    && let Some(cursor) = receiver.worker.get_readable_offsets().next_back()
                {
                    receiver.worker.handle_consumption(now, cursor + 1);
                }
                self.run_worker(peer);
                return self.resume_deferred_pulls(peer, Some(&pull));
            }
        }
        self.run_worker(peer);
    }
}
