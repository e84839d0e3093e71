//! A model of links that runs the real leader and the real workers on a testbed workload, in
//! virtual time and without payload.
//!
//! Pulls, responses, handshakes and session messages all wait in the queues of the links that they
//! cross. Responses have the size of their real proofs. The model has no disk, and only
//! [`MachineOptions`] add the workers' CPU time.

mod agents;
mod dataset;
mod events;
mod host;
mod ids;
mod machine;
mod messages;
mod network;
mod peers;
mod scheduler;
mod seal;
mod send_queue;
mod source;
mod statistics;
mod store;
mod summary;
mod tcp;
#[cfg(test)]
mod tests;
mod worker;
mod workload;

use std::time::Duration;

pub use dataset::Dataset;
pub use events::EventQueue;
use host::{Host, Peer};
pub use ids::{HostIndex, find_host};
use machine::Machine;
pub use machine::MachineOptions;
use messages::{Connection, Event, Job, Message, Response};
use network::{Network, Route};
use rustc_hash::FxHashMap;
pub use scheduler::{
    ELECTION_TIME, Scheduler, SchedulerOptions, SchedulerUsage, SessionInput, SessionOutput,
};
pub use seal::Log;
use seal::VERSION;
pub use summary::{MachineSample, MachineSummary, Summary};
use summary::{MachineStatistics, Statistics};
use tcp::Socket;
pub use workload::{Fault, FaultAction, Node, Rack, SharedHost, Workload, WorkloadError};

/// A run ends at this multiple of the floor, after the last fault.
const TIME_LIMIT_OVER_FLOOR: u32 = 20;
/// The time from the start of a worker's process until it registers.
const STARTUP_TIME: Duration = Duration::from_millis(80);

/// The parameters of a run that the workload does not specify.
#[derive(Clone)]
pub struct Options {
    /// The one-way delay of every message, besides its time in queues.
    pub latency: Duration,
    /// How long a worker relays after it has completed.
    pub linger: Duration,
    /// Makes each worker a stream whose window is this share of its request. Its consumer takes
    /// every byte at once, and a restart begins at the first byte.
    pub window_share: Option<f64>,
    /// Whether each peer tells the leader its rack.
    pub has_locations: bool,
    /// Ends the run at this virtual time, even if workers are incomplete.
    pub time_limit: Duration,
    /// The interval of [`Summary::timeline`]. The default is a tenth of the floor.
    pub timeline_interval: Option<Duration>,
    pub scheduler: SchedulerOptions,
    pub machines: Option<MachineOptions>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(500),
            linger: Duration::ZERO,
            window_share: None,
            has_locations: true,
            time_limit: Duration::MAX,
            timeline_interval: None,
            scheduler: SchedulerOptions::default(),
            machines: None,
        }
    }
}

/// Runs `workload` on its sealed `dataset` until every worker is complete.
pub fn simulate(
    workload: &Workload,
    dataset: &Dataset,
    options: &Options,
) -> Result<Summary, WorkloadError> {
    let hosts = workload
        .iter_nodes()
        .zip(dataset.list_registrations(workload)?);
    let network = Network::new(workload, options.latency)?;
    let machines = options.machines.iter().flat_map(|options| {
        (network.iter_link_users()).map(move |hosts| Machine::new(hosts, options))
    });
    let mut simulation = Simulation {
        workload,
        dataset,
        options,
        queue: EventQueue::default(),
        machines: machines.collect(),
        machine_statistics: MachineStatistics::default(),
        network,
        hosts: hosts.map(|(node, role)| Host::new(node, role)).collect(),
        peers: Vec::new(),
        sockets: FxHashMap::default(),
        scheduler: Scheduler::new(dataset, options.scheduler.clone()),
        scheduler_timer: None,
        incomplete_count: workload.workers.len(),
        statistics: Statistics::default(),
    };
    let last_fault_at = simulation.schedule_workload()?;
    let floor = Duration::from_secs_f64(workload.get_floor_s().max(1.0));
    let time_limit = match options.machines {
        Some(_) => options.time_limit,
        None => (options.time_limit).min(last_fault_at + floor * TIME_LIMIT_OVER_FLOOR),
    };
    while simulation.incomplete_count > 0 && simulation.queue.now() < time_limit {
        let event = simulation
            .queue
            .pop()
            .expect("a sample is always scheduled");
        simulation.handle_event(event);
    }
    Ok(simulation.summarize())
}

struct Simulation<'a> {
    workload: &'a Workload,
    dataset: &'a Dataset,
    options: &'a Options,
    queue: EventQueue<Event>,
    network: Network,
    hosts: Vec<Host<'a>>,
    peers: Vec<Peer>,
    /// One for each link of a host, if the run has machines.
    machines: Vec<Machine>,
    machine_statistics: MachineStatistics,
    /// The source's end of each connection, by ID.
    sockets: FxHashMap<u64, Socket<Box<(Route, Message)>>>,
    scheduler: Scheduler,
    scheduler_timer: Option<Duration>,
    incomplete_count: usize,
    statistics: Statistics,
}

impl Simulation<'_> {
    /// Schedules the starts and faults, and returns the time of the last fault.
    fn schedule_workload(&mut self) -> Result<Duration, WorkloadError> {
        self.elect_leader();
        self.record_sample();
        (0..self.workload.holders.len()).for_each(|holder| self.start_host(holder));
        for (index, worker) in (self.workload.holders.len()..).zip(&self.workload.workers) {
            if worker.unions.is_empty() {
                self.queue
                    .schedule_at(worker.start + STARTUP_TIME, Event::HostStart(index));
            }
            for (start, extent) in &worker.unions {
                let selection = self.dataset.build_selection(worker, extent)?;
                self.queue
                    .schedule_at(*start + STARTUP_TIME, Event::Replacement(index, selection));
            }
        }
        for (index, fault) in self.workload.faults.iter().enumerate() {
            if fault.target != "leader" && self.workload.find_host(&fault.target).is_none() {
                return Err(WorkloadError::UnknownTarget(fault.target.clone()));
            }
            self.queue.schedule_at(fault.at, Event::Fault(index));
        }
        let times = self.workload.faults.iter().map(|fault| fault.at);
        Ok(times.max().unwrap_or_default())
    }

    /// Returns the end of the pause or partition that delays `event`, or a past time.
    fn get_resume_time(&self, event: &Event) -> Duration {
        match *event {
            Event::Transit(ref transit) if transit.0.is_complete() => {
                let hosts = transit.0.source.into_iter().chain(transit.0.destination);
                let times = hosts.map(|host| self.hosts[host].silent_until);
                let ends = transit.0.source.zip(transit.0.destination);
                let stall_end =
                    (self.options.machines.as_ref())
                        .zip(ends)
                        .map(|(options, ends)| {
                            let machines =
                                [ends.0, ends.1].map(|host| self.network.get_link_index(host));
                            options.get_stall_end(
                                self.queue.now(),
                                machines,
                                self.workload.holders.len(),
                            )
                        });
                times.chain(stall_end).max().unwrap_or_default()
            }
            Event::SessionTick(peer) | Event::WorkerTimer(peer) | Event::DeferralTimer(peer) => {
                self.hosts[self.peers[peer].host].paused_until
            }
            Event::SendTimer(host) => self.hosts[host].paused_until,
            _ => Duration::ZERO,
        }
    }

    fn handle_event(&mut self, event: Event) {
        let resume_at = self.get_resume_time(&event);
        match event {
            _ if resume_at > self.queue.now() => self.queue.schedule_at(resume_at, event),
            Event::HostStart(host) => self.start_host(host),
            Event::HostStop(host) => self.stop_host(host),
            Event::Replacement(host, selection) => self.replace_receiver(host, selection),
            Event::Fault(index) => self.start_fault(index),
            Event::LeaseCheck(host) => self.expire_leases(host),
            Event::Election => self.elect_leader(),
            Event::Transit(transit) if transit.0.is_complete() => self.deliver_message(transit.1),
            Event::Transit(transit) => self.forward_message(transit),
            Event::Departure(message) => self.send_message(*message),
            Event::SchedulerTimer => self.handle_scheduler_timer(),
            Event::SessionTick(peer) | Event::WorkerTimer(peer) | Event::AgentTick(peer)
                if !self.peers[peer].is_alive => {}
            Event::AgentTick(peer) => self.handle_agent_tick(peer),
            Event::JobEnd(machine, job) => self.handle_job_end(machine, job),
            Event::LossReport => self.report_lost_segments(),
            Event::SessionTick(peer) => self.handle_session_tick(peer),
            Event::WorkerTimer(peer) => self.handle_worker_timer(peer),
            Event::DeferralTimer(relay) => {
                let timer = &mut self.peers[relay].get_receiver().deferral_timer;
                if self.queue.expire_timer(timer) {
                    self.resume_deferred_pulls(relay, None);
                }
            }
            Event::SendTimer(host) => {
                if self
                    .queue
                    .expire_timer(&mut self.hosts[host].send_queue.timer)
                {
                    self.run_send_queue(host);
                }
            }
            Event::Sample => self.record_sample(),
        }
    }

    fn send_message(&mut self, message: Message) {
        let (source, destination) = match message {
            Message::ToLeader(_, peer, _) => (Some(peer), None),
            Message::FromLeader(_, peer, _) => (None, Some(peer)),
            Message::ToSource(link, _) => (Some(link.receiver), Some(link.server)),
            Message::FromSource(link, _) => (Some(link.server), Some(link.receiver)),
        };
        let [source, destination] = [source, destination].map(|i| Some(self.peers[i?].host));
        let route = Route::new(source, destination, message.count_wire_bytes());
        let transit = Box::new((route, message));
        let Message::FromSource(Connection { id, .. }, Response::Blocks { .. }) = transit.1 else {
            return self.forward_message(transit);
        };
        let socket = self.sockets.entry(id).or_default();
        socket.push_message(transit.0.byte_count, transit);
        self.flush_socket(id);
    }

    fn flush_socket(&mut self, id: u64) {
        while let Some(transit) = self.sockets.entry(id).or_default().pop_message() {
            self.forward_message(transit);
        }
    }

    fn forward_message(&mut self, mut transit: Box<(Route, Message)>) {
        let delay = self.network.advance_route(self.queue.now(), &mut transit.0);
        if let Message::FromSource(connection, _) = transit.1
            && transit.0.is_dropped()
        {
            self.sockets.entry(connection.id).or_default().handle_loss();
        }
        self.queue.schedule_after(delay, Event::Transit(transit));
    }

    fn deliver_message(&mut self, message: Message) {
        let term = self.scheduler.get_term();
        if let Message::FromSource(connection, Response::Blocks { .. }) = message {
            let socket = self.sockets.entry(connection.id).or_default();
            socket.handle_acknowledgement(message.count_wire_bytes());
            self.flush_socket(connection.id);
        }
        match message {
            Message::ToLeader(sent_term, peer, input) if term == Some(sent_term) => {
                self.scheduler.push_input(self.queue.now(), peer, input);
                self.set_scheduler_timer();
            }
            Message::FromLeader(sent_term, peer, output)
                if term == Some(sent_term) && self.peers[peer].is_alive =>
            {
                self.handle_session_output(peer, output);
            }
            Message::ToLeader(..) | Message::FromLeader(..) => {}
            Message::ToSource(connection, request) => self.handle_request(connection, request),
            Message::FromSource(connection, response @ Response::Blocks { .. })
                if self.options.machines.is_some() =>
            {
                let host = self.peers[connection.receiver].host;
                self.push_job(host, Job::Receive(connection, Box::new(response)));
            }
            Message::FromSource(connection, response) => self.handle_response(connection, response),
        }
    }

    fn handle_scheduler_timer(&mut self) {
        let is_due = self.queue.expire_timer(&mut self.scheduler_timer);
        let Some(term) = self.scheduler.get_term().filter(|_| is_due) else {
            return;
        };
        self.scheduler.run_step(self.queue.now());
        while let Some((time, peer, output)) = self.scheduler.poll_output() {
            let message = Box::new(Message::FromLeader(term, peer, output));
            self.queue.schedule_at(time, Event::Departure(message));
        }
        self.set_scheduler_timer();
    }

    fn set_scheduler_timer(&mut self) {
        if let Some(time) = self.scheduler.poll_timeout() {
            self.queue
                .set_timer(&mut self.scheduler_timer, time, Event::SchedulerTimer);
        }
    }
}
