//! The simulated cluster, its construction from a seed, and its event loop.

use std::collections::BTreeMap;
use std::time::Duration;

use cep_messages::session::FromScheduler;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::cluster::{Cluster, Liveness};
use super::dataset::Dataset;
use super::events::{Event, FromSource, Message, Timer};
use super::host::{Host, Job, StreamJob};
use super::ids::{ConnectionId, HostId, NEVER, ProcessId};
use super::network::Network;
use super::receiver_state::{Receiver, SessionClient};
use super::schedule::{generate_fault, sample_log_uniform};
use super::{Counter, Counts, InjectedBug, Options, Promise, Violation};

/// The holders have registered by this time. Workers and faults start afterwards.
const SETUP_TIME: Duration = Duration::from_millis(500);
/// A run with more events than this is in a loop that does not advance the clock or the transfer.
const MAX_EVENT_COUNT: u64 = 5_000_000;

pub struct World {
    pub options: Options,
    pub rng: SmallRng,
    pub network: Network,
    pub dataset: Dataset,
    pub cluster: Cluster,
    pub liveness: Liveness,
    pub hosts: Vec<Host>,
    pub holder_count: usize,
    pub sessions: BTreeMap<ProcessId, SessionClient>,
    pub receivers: BTreeMap<ProcessId, Receiver>,
    /// The time by which every fault that ends has ended.
    pub faults_end_at: Duration,
    /// The latest time at which a worker started, received a leaf or ended.
    pub last_progress: Duration,
    pub counts: Counts,
    pub violation: Option<Violation>,
}

impl World {
    pub fn new(options: Options) -> Self {
        let mut rng = SmallRng::seed_from_u64(options.seed);
        // A hotspot has many workers on the same bytes behind slow uplinks, which leads to staging.
        let is_hotspot = rng.random_bool(0.15);
        let holder_count = rng.random_range(if is_hotspot { 4..=8 } else { 1..=5 });
        let dataset =
            Dataset::generate(&mut rng, if is_hotspot { 1 } else { holder_count }, 400_000);
        let max_latency = Duration::from_secs_f64(sample_log_uniform(&mut rng, 0.0005..0.05));
        let mut world = Self {
            options,
            network: Network::new(SmallRng::from_rng(&mut rng), max_latency),
            rng,
            cluster: Cluster::new(&dataset),
            dataset,
            liveness: Liveness::default(),
            hosts: Vec::new(),
            holder_count,
            sessions: BTreeMap::new(),
            receivers: BTreeMap::new(),
            faults_end_at: Duration::ZERO,
            last_progress: Duration::ZERO,
            counts: Counts::new(),
            violation: None,
        };
        let window = Duration::from_secs_f64(sample_log_uniform(&mut world.rng, 2.0..25.0));
        world.add_holders();
        world.add_workers(is_hotspot, window);
        match options.overload {
            Some(overload) => world.limit_resources(overload, SETUP_TIME + window),
            None => world.schedule_faults(window),
        }
        world.elect_leader();
        world.network.schedule(Duration::ZERO, Event::Check);
        world
    }

    fn add_host(&mut self, upload_bytes_per_s: f64, start_time: Duration) -> &mut Host {
        let host = self.hosts.len();
        let process = self.network.spawn_process(host);
        self.network.kill_process(process);
        self.network.schedule(start_time, Event::Start(host));
        self.hosts.push(Host::new(process, upload_bytes_per_s));
        &mut self.hosts[host]
    }

    fn add_holders(&mut self) {
        for holder in 0..self.holder_count {
            let upload_bytes_per_s = sample_log_uniform(&mut self.rng, 2e4..1e6);
            self.add_host(upload_bytes_per_s, Duration::ZERO).store.held =
                self.dataset.get_placed_leaves(holder);
        }
    }

    fn add_workers(&mut self, is_hotspot: bool, window: Duration) {
        let shared_query = self.dataset.generate_query(&mut self.rng);
        let arrival_window = if self.rng.random() {
            window
        } else {
            window / 100
        };
        let worker_counts = match self.options.overload {
            Some(_) => 32..=96,
            None if is_hotspot => 10..=24,
            None => 1..=8,
        };
        for _ in 0..self.rng.random_range(worker_counts) {
            let rng = &mut self.rng;
            let is_shared = rng.random_bool(if is_hotspot { 0.9 } else { 0.4 });
            let mut job = Job {
                query: if is_shared {
                    shared_query.clone()
                } else {
                    self.dataset.generate_query(rng)
                },
                stream: None,
                accepts_connections: rng.random_bool(0.9),
                linger: Duration::from_secs(if rng.random() {
                    0
                } else {
                    rng.random_range(1..30)
                }),
                is_acknowledged: false,
                was_cancelled: false,
                final_outcome: None,
            };
            let upload_bytes_per_s =
                sample_log_uniform(rng, if is_hotspot { 1e4..4e4 } else { 2e4..1e6 });
            let start_time = SETUP_TIME + arrival_window.mul_f64(rng.random());
            if self.options.has_streams && rng.random_bool(0.7) {
                job.stream = Some(StreamJob::generate(rng, start_time));
            }
            self.add_host(upload_bytes_per_s, start_time).job = Some(job);
        }
    }

    fn schedule_faults(&mut self, window: Duration) {
        self.faults_end_at = SETUP_TIME + window;
        for _ in 0..self.rng.random_range(1..=14) {
            let fault = generate_fault(
                &mut self.rng,
                0..self.holder_count,
                self.holder_count..self.hosts.len(),
            );
            let time = SETUP_TIME + window.mul_f64(self.rng.random());
            if fault.duration < NEVER {
                self.faults_end_at = self.faults_end_at.max(time + fault.duration);
            }
            self.network.schedule(time, Event::Fault(fault));
        }
    }

    /// Runs until every request has ended, or a promise is broken.
    pub fn run(&mut self) {
        while self.violation.is_none()
            && let Some(event) = self.network.pop_event()
        {
            if self.options.is_traced {
                eprintln!(
                    "{:>10.4} {}",
                    self.network.now.as_secs_f64(),
                    self.describe_event(&event)
                );
            }
            if self.increment(Counter::Events) > MAX_EVENT_COUNT {
                self.report_violation(
                    Promise::Liveness,
                    format!("no end after {MAX_EVENT_COUNT} events"),
                );
            }
            match event {
                Event::Message {
                    connection,
                    to,
                    message,
                    ..
                } => self.handle_message(to, connection, message),
                Event::Timer(process, timer) => self.handle_timer(process, timer),
                Event::Start(host) => self.start_host(host),
                Event::Fault(fault) => self.inject_fault(fault),
                Event::QuorumRestored => self.restore_quorum(),
                Event::ContactTimeout(term_index) => self.handle_contact_timeout(term_index),
                Event::Check if self.has_ended() && self.find_caching_holder().is_none() => {
                    return self.check_final_states();
                }
                Event::Check => self.run_periodic_checks(),
            }
        }
    }

    fn handle_message(&mut self, process: ProcessId, connection: ConnectionId, message: Message) {
        if matches!(
            message,
            Message::Closed | Message::TimedOut | Message::PingReply(_)
        ) {
            self.network.close(connection, process);
        }
        match (message, self.find_term(process)) {
            (message, Some(term_index)) => {
                self.handle_scheduler_input(term_index, connection, message);
            }
            (Message::FromScheduler(FromScheduler::Liveness(_, reply)), _) => {
                let now = self.network.now;
                self.get_receiver(process)
                    .monitor
                    .handle_liveness(now, &reply);
            }
            (Message::Unacknowledged, _) => self.handle_path_timeout(process, connection),
            (Message::ServerHello, _) => {
                self.handle_source_response(process, connection, FromSource::Fragment)
            }
            (Message::Ping, _) => self.answer_ping(process, connection),
            (Message::PingReply(reply), _) => {
                self.end_liveness_connection(process, connection, Some(reply))
            }
            (Message::FromScheduler(message), _) => self.handle_session_input(process, message),
            (Message::ToSource(request), _) => {
                self.handle_source_request(process, connection, request);
            }
            (Message::FromSource(response), _) => {
                self.handle_source_response(process, connection, response);
            }
            (Message::Closed | Message::TimedOut, _) => {
                self.end_liveness_connection(process, connection, None);
                self.hosts[self.network.get_host(process)]
                    .send_queue
                    .retain(|queued| queued.connection != connection);
                self.handle_session_closure(process, connection);
                self.handle_source_closure(process, connection);
            }
            (message, None) => {
                unreachable!("a peer has received {message:?}")
            }
        }
    }

    fn handle_timer(&mut self, process: ProcessId, timer: Timer) {
        match (timer, self.find_term(process)) {
            (Timer::Session, Some(term_index)) => self.expire_leases(term_index),
            (Timer::Heartbeat, _) => self.send_heartbeats(process),
            (_, Some(term_index)) => self.step_leader(term_index),
            (Timer::Session, _) => self.step_session(process),
            (Timer::Serve, _) => self.run_send_queue(self.network.get_host(process)),
            (Timer::Step, _) if self.receivers.contains_key(&process) => {
                self.step_receiver(process);
            }
            (Timer::Step, _) => self.step_holder(process),
        }
    }

    fn start_host(&mut self, host: HostId) {
        if self.hosts[host].is_lost || self.network.is_alive(self.hosts[host].process) {
            return;
        }
        let process = self.network.spawn_process(host);
        self.hosts[host].process = process;
        if host < self.holder_count {
            self.start_holder(process);
        } else {
            self.start_worker(process);
        }
    }

    /// Ends `process` and closes its connections.
    pub fn stop_process(&mut self, process: ProcessId) {
        self.network.kill_process(process);
        self.sessions.remove(&process);
        self.receivers.remove(&process);
        let host = &mut self.hosts[self.network.get_host(process)];
        if host.process == process {
            host.send_queue.clear();
            host.upload_load = Default::default();
        }
    }

    fn describe_event(&self, event: &Event) -> String {
        let describe_process =
            |process| format!("host {} process {process}", self.network.get_host(process));
        match event {
            Event::Message {
                from, to, message, ..
            } => {
                format!(
                    "{} -> {}: {message:?}",
                    describe_process(*from),
                    describe_process(*to)
                )
            }
            Event::Timer(process, timer) => {
                format!("{}: timer {timer:?}", describe_process(*process))
            }
            event => format!("{event:?}"),
        }
    }

    pub fn has_bug(&self, bug: InjectedBug) -> bool {
        self.options.bug == Some(bug)
    }

    /// Increments `counter` and returns its new value.
    pub fn increment(&mut self, counter: Counter) -> u64 {
        let count = self.counts.entry(counter).or_default();
        *count += 1;
        *count
    }

    /// Records a violation, unless there was an earlier one.
    pub fn report_violation(&mut self, promise: Promise, detail: String) {
        let (seed, time) = (self.options.seed, self.network.now);
        self.violation.get_or_insert(Violation {
            seed,
            time,
            promise,
            detail,
        });
    }
}
