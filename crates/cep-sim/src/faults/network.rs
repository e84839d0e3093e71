//! The virtual clock, processes, timers, and connections that behave like TCP.
//!
//! A connection delivers in order. A partition or a pause delays its messages, and the sender's
//! kernel ends it if a partition lasts for [`PATH_TIMEOUT`], unless it leads to a source.
//! It starts with a handshake, which the processes pay for. Only the client of a source sees its end.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use cep_core::monitor::ACKNOWLEDGEMENT_TIMEOUT;
use cep_messages::liveness::PATH_TIMEOUT;
use rand::Rng;
use rand::rngs::SmallRng;

use super::events::{Event, Message, Timer};
use super::ids::{ConnectionId, HostId, NEVER, ProcessId};
use super::resources::{Capacity, Resource};

struct Connection {
    ends: [ProcessId; 2],
    is_open: [bool; 2],
    /// Whether a kernel has timed out, and has dropped the messages that it was still sending.
    is_aborted: bool,
    is_to_source: bool,
    /// The arrival time of the latest message from each end.
    last_arrival: [Duration; 2],
    /// What the client has sent during the handshake, or `None` after it.
    backlog: Option<Vec<Message>>,
}

struct Process {
    host: HostId,
    is_alive: bool,
    connections: Vec<ConnectionId>,
}

/// Delays the messages from some hosts to others.
struct Blockage {
    from: Range<HostId>,
    to: Range<HostId>,
    until: Duration,
}

type EventKey = (Duration, u64);

pub struct Network {
    pub now: Duration,
    rng: SmallRng,
    max_latency: Duration,
    /// Each event has the number of `resources` that it has passed.
    events: BTreeMap<EventKey, (Event, usize)>,
    event_count: u64,
    timers: BTreeMap<(ProcessId, Timer), EventKey>,
    processes: Vec<Process>,
    connections: Vec<Connection>,
    blockages: Vec<Blockage>,
    pause_ends: BTreeMap<HostId, Duration>,
    resources: Vec<Resource>,
    /// The handshakes that a server has paid for.
    pub handshake_count: u64,
}

impl Network {
    pub fn new(rng: SmallRng, max_latency: Duration) -> Self {
        Self {
            now: Duration::ZERO,
            rng,
            max_latency,
            events: BTreeMap::new(),
            event_count: 0,
            timers: BTreeMap::new(),
            processes: Vec::new(),
            connections: Vec::new(),
            blockages: Vec::new(),
            pause_ends: BTreeMap::new(),
            resources: Vec::new(),
            handshake_count: 0,
        }
    }

    /// Makes `hosts` share `capacity`. An event passes the resources in the order of these calls.
    pub fn add_resource(&mut self, hosts: Range<HostId>, capacity: Capacity) {
        self.resources.push(Resource::new(hosts, capacity));
    }

    pub fn schedule(&mut self, time: Duration, event: Event) {
        self.event_count += 1;
        self.events
            .insert((time.max(self.now), self.event_count), (event, 0));
    }

    /// Makes `timer` fire at `time`, unless it is set to fire earlier.
    pub fn set_timer(&mut self, process: ProcessId, timer: Timer, time: Duration) {
        match self.timers.get(&(process, timer)) {
            Some(key) if key.0 <= time.max(self.now) => return,
            Some(key) => drop(self.events.remove(key)),
            None => {}
        }
        self.schedule(time, Event::Timer(process, timer));
        self.timers
            .insert((process, timer), (time.max(self.now), self.event_count));
    }

    /// Advances the clock to the next event that can be delivered.
    pub fn pop_event(&mut self) -> Option<Event> {
        loop {
            let ((time, sequence), (event, passed_count)) = self.events.pop_first()?;
            self.now = time;
            if let Event::Message {
                connection,
                message: Message::TimedOut,
                ..
            } = event
            {
                self.connections[connection].is_aborted = true;
            }
            let Some(ready_at) = self.get_delivery_time(&event) else {
                continue;
            };
            if ready_at > time {
                // The sequence number keeps the order of the delayed messages.
                self.events
                    .insert((ready_at, sequence), (event, passed_count));
                continue;
            }
            if let Some((index, done_at)) = self.enqueue_at_resource(&event, passed_count) {
                self.events.insert((done_at, sequence), (event, index + 1));
                continue;
            }
            match event {
                Event::Message {
                    connection,
                    to,
                    message: Message::ClientHello,
                    ..
                } => {
                    self.handshake_count += 1;
                    self.send(connection, to, Message::ServerHello);
                }
                Event::Message {
                    connection,
                    to,
                    message: Message::ServerHello,
                    ..
                } => {
                    let backlog = self.connections[connection].backlog.take();
                    for message in backlog.into_iter().flatten() {
                        self.send(connection, to, message);
                    }
                    if self.connections[connection].is_to_source {
                        return Some(event);
                    }
                }
                Event::Timer(process, timer) => {
                    self.timers.remove(&(process, timer));
                    return Some(event);
                }
                _ => return Some(event),
            }
        }
    }

    /// Queues `event` at the first resource from `first_index` on that it uses. Returns the index
    /// of that resource, and the time at which the event leaves it.
    fn enqueue_at_resource(
        &mut self,
        event: &Event,
        first_index: usize,
    ) -> Option<(usize, Duration)> {
        let (sender, receiver) = match *event {
            Event::Message { from, to, .. } => (Some(self.get_host(from)), self.get_host(to)),
            Event::Timer(_, Timer::Heartbeat) => return None,
            Event::Timer(process, _) => (None, self.get_host(process)),
            _ => return None,
        };
        let mut resources = self.resources.iter_mut().enumerate().skip(first_index);
        resources.find_map(|(index, resource)| {
            Some((index, resource.enqueue(self.now, event, sender, receiver)?))
        })
    }

    /// Returns the earliest time at which `event` can be delivered, or `None` if it never can.
    fn get_delivery_time(&self, event: &Event) -> Option<Duration> {
        match *event {
            Event::Message {
                connection,
                from,
                to,
                ref message,
            } => {
                let connection = &self.connections[connection];
                let (from_host, to_host) = (self.get_host(from), self.get_host(to));
                let blockage_end = match message {
                    Message::TimedOut | Message::Unacknowledged => self.now,
                    Message::Closed => self.get_blockage_end(from_host, to_host),
                    _ if connection.is_aborted => return None,
                    _ => self.get_blockage_end(from_host, to_host),
                };
                connection.is_open[usize::from(connection.ends[1] == to)]
                    .then(|| blockage_end.max(self.get_pause_end(to_host)))
            }
            Event::Timer(process, _) => self
                .is_alive(process)
                .then(|| self.get_pause_end(self.get_host(process))),
            _ => Some(self.now),
        }
    }

    pub fn spawn_process(&mut self, host: HostId) -> ProcessId {
        self.processes.push(Process {
            host,
            is_alive: true,
            connections: Vec::new(),
        });
        self.processes.len() - 1
    }

    pub fn kill_process(&mut self, process: ProcessId) {
        self.processes[process].is_alive = false;
        for connection in std::mem::take(&mut self.processes[process].connections) {
            self.close(connection, process);
        }
    }

    pub fn is_alive(&self, process: ProcessId) -> bool {
        self.processes[process].is_alive
    }

    pub fn get_host(&self, process: ProcessId) -> HostId {
        self.processes[process].host
    }

    /// Opens a connection. If `server` is dead, its host refuses.
    pub fn connect(&mut self, client: ProcessId, server: ProcessId) -> ConnectionId {
        let id = self.connect_plain(client, server);
        self.start_handshake(id, client);
        id
    }

    /// Opens a connection that no timeout closes.
    pub fn connect_source(
        &mut self,
        client: ProcessId,
        server: ProcessId,
        has_handshake: bool,
    ) -> ConnectionId {
        let id = self.connect_plain(client, server);
        self.connections[id].is_to_source = true;
        if has_handshake {
            self.start_handshake(id, client);
        }
        id
    }

    fn start_handshake(&mut self, id: ConnectionId, client: ProcessId) {
        self.send(id, client, Message::ClientHello);
        self.connections[id].backlog = Some(Vec::new());
    }

    pub fn is_established(&self, id: ConnectionId) -> bool {
        self.connections[id].backlog.is_none()
    }

    pub fn get_client(&self, id: ConnectionId) -> ProcessId {
        self.connections[id].ends[0]
    }

    /// Like [`Self::connect`], without a handshake.
    pub fn connect_plain(&mut self, client: ProcessId, server: ProcessId) -> ConnectionId {
        let id = self.connections.len();
        self.connections.push(Connection {
            ends: [client, server],
            is_open: [true; 2],
            last_arrival: [self.now; 2],
            is_aborted: false,
            is_to_source: false,
            backlog: None,
        });
        self.processes[client].connections.push(id);
        self.processes[server].connections.push(id);
        if !self.is_alive(server) {
            self.close(id, server);
        }
        id
    }

    /// Closes one end. It receives nothing more, and the other end receives [`Message::Closed`].
    pub fn close(&mut self, id: ConnectionId, process: ProcessId) {
        self.send(id, process, Message::Closed);
        let connection = &mut self.connections[id];
        connection.is_open[usize::from(connection.ends[1] == process)] = false;
    }

    /// Makes both ends of every connection of `process` receive [`Message::Closed`].
    pub fn reset_connections(&mut self, process: ProcessId) {
        for id in self.processes[process].connections.clone() {
            for end in self.connections[id].ends {
                self.send(id, end, Message::Closed);
            }
        }
    }

    pub fn send(&mut self, connection: ConnectionId, from: ProcessId, message: Message) {
        self.send_after(Duration::ZERO, connection, from, message);
    }

    /// Sends a message that takes `delay` in addition to the latency.
    pub fn send_after(
        &mut self,
        delay: Duration,
        id: ConnectionId,
        from: ProcessId,
        message: Message,
    ) {
        let end = usize::from(self.connections[id].ends[1] == from);
        let to = self.connections[id].ends[1 - end];
        let (local, remote) = (self.get_host(from), self.get_host(to));
        let (timeout, notice) = match (self.connections[id].is_to_source, end) {
            (false, _) => (PATH_TIMEOUT, Message::TimedOut),
            (true, 0) => (ACKNOWLEDGEMENT_TIMEOUT, Message::Unacknowledged),
            (true, _) => (NEVER, Message::TimedOut),
        };
        let timeout_at = self.now + delay + timeout;
        // Data needs the path in one direction, and its acknowledgement in the other.
        if !matches!(message, Message::Closed)
            && self
                .get_blockage_end(local, remote)
                .max(self.get_blockage_end(remote, local))
                > timeout_at
        {
            let (connection, message) = (id, notice);
            self.schedule(
                timeout_at,
                Event::Message {
                    connection,
                    from,
                    to: from,
                    message,
                },
            );
        }
        let connection = &mut self.connections[id];
        if let (0, Some(backlog)) = (end, &mut connection.backlog)
            && !matches!(message, Message::Closed)
        {
            backlog.push(message);
        } else if connection.is_open[end] {
            let latency = self.max_latency.mul_f64(self.rng.random_range(0.1..1.0));
            let arrival = connection.last_arrival[end].max(self.now + delay + latency);
            connection.last_arrival[end] = arrival;
            self.schedule(
                arrival,
                Event::Message {
                    connection: id,
                    from,
                    to,
                    message,
                },
            );
        }
    }

    pub fn block(&mut self, from: Range<HostId>, to: Range<HostId>, until: Duration) {
        self.blockages.push(Blockage { from, to, until });
    }

    /// Blocks all traffic to and from `host`.
    pub fn isolate(&mut self, host: HostId, until: Duration) {
        self.block(host..host + 1, 0..HostId::MAX, until);
        self.block(0..HostId::MAX, host..host + 1, until);
    }

    pub fn pause(&mut self, host: HostId, until: Duration) {
        self.pause_ends
            .insert(host, self.get_pause_end(host).max(until));
    }

    /// Returns the end of the latest pause of `host`, which may be past.
    pub fn get_pause_end(&self, host: HostId) -> Duration {
        self.pause_ends.get(&host).copied().unwrap_or_default()
    }

    /// Returns the end of the latest blockage from `from` to `to`, which may be past.
    pub fn get_blockage_end(&self, from: HostId, to: HostId) -> Duration {
        let blockages = self
            .blockages
            .iter()
            .filter(|blockage| blockage.from.contains(&from) && blockage.to.contains(&to));
        blockages
            .map(|blockage| blockage.until)
            .max()
            .unwrap_or_default()
    }
}
