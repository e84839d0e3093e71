//! A model of link rates that runs the real planner on a testbed workload in virtual time.
//!
//! Every machine has an upload and a download rate, and every message the same latency. Receivers
//! execute their assignments in blocks of whole cells, within the same windows as the real worker,
//! and relays forward a block as soon as they have it. Partial relays are exact to the byte, and
//! proofs are estimated. The model has no TCP, disk or worker CPU, so a real run is slower.

mod bound;
mod dataset;
mod events;
mod leader;
mod network;
mod peers;
mod pull;
mod receiver;
mod seal;
mod statistics;
#[cfg(test)]
mod tests;
mod workload;

use std::sync::Arc;
use std::time::Duration;

pub use bound::Bound;
use cep_core::catalog::SealError;
use cep_layout::{LayoutError, RangeSet};
use cep_messages::session::CallError;
use cep_planner::Settings;
pub use dataset::Dataset;
use events::{Event, EventQueue};
use leader::Leader;
use peers::{Host, Peer, Role};
use pull::Granularity;
use rayon::prelude::*;
use statistics::Statistics;
pub use statistics::{CallTimes, SentBytes, Summary};
pub use workload::{Fault, FaultAction, Node, Workload};

/// A run ends at this multiple of the bound, after the last fault.
const TIME_LIMIT_OVER_BOUND: f64 = 20.0;
/// The interval at which holders report their upload counters.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);

/// The parameters of a run that the workload does not specify.
#[derive(Clone)]
pub struct Options {
    /// The one-way delay of every message.
    pub latency: Duration,
    /// Whether a worker stops relaying as soon as it has its last byte.
    pub exits_on_completion: bool,
    /// Ends the run at this virtual time, even if workers are incomplete.
    pub time_limit: Duration,
    pub settings: Settings,
    /// Returns the CPU time of this thread. A constant makes the run deterministic.
    pub read_cpu_time: fn() -> Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(500),
            exits_on_completion: false,
            time_limit: Duration::MAX,
            settings: Settings::default(),
            read_cpu_time: || Duration::ZERO,
        }
    }
}

/// A workload that cannot be simulated.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error("invalid selection of worker {worker}: {cause}")]
    InvalidSelection { worker: String, cause: LayoutError },
    #[error("fault target {0:?} is neither a node nor \"leader\"")]
    UnknownTarget(String),
    #[error(transparent)]
    Layout(#[from] LayoutError),
    #[error("cannot seal the holders' extents: {0}")]
    Seal(#[from] SealError),
    #[error(transparent)]
    Catalog(#[from] CallError),
}

/// Runs `workload` on its sealed `dataset` until every worker is complete.
pub fn simulate(
    workload: &Workload,
    dataset: &Dataset,
    bound: Bound,
    options: &Options,
) -> Result<Summary, WorkloadError> {
    let mut simulation = Simulation {
        workload,
        dataset,
        options,
        granularity: Granularity::choose(workload),
        holdings: dataset.list_holdings(workload.holders.len()),
        queue: EventQueue::default(),
        hosts: build_hosts(workload, dataset)?,
        peers: Vec::new(),
        term: 0,
        leader: None,
        incomplete_count: workload.workers.len(),
        statistics: Statistics::new(&bound),
    };
    let last_fault_at = simulation.schedule_workload()?;
    let time_limit =
        last_fault_at + Duration::from_secs_f64(TIME_LIMIT_OVER_BOUND * bound.get_max_s().max(1.0));
    while simulation.incomplete_count > 0
        && simulation.queue.now() < time_limit.min(options.time_limit)
    {
        let event = simulation
            .queue
            .pop()
            .expect("a heartbeat is always scheduled");
        simulation.handle_event(event);
    }
    Ok(simulation.summarize(bound))
}

fn build_hosts<'a>(
    workload: &'a Workload,
    dataset: &Dataset,
) -> Result<Vec<Host<'a>>, WorkloadError> {
    let build_role = |worker: &Node| match dataset.build_selection(&worker.extent) {
        Ok(selection) => Ok(Role::Worker {
            selection: Arc::new(selection),
        }),
        Err(cause) => Err(WorkloadError::InvalidSelection {
            worker: worker.id.clone(),
            cause,
        }),
    };
    let roles: Vec<_> = workload
        .workers
        .par_iter()
        .map(build_role)
        .collect::<Result<_, _>>()?;
    let holders = workload.holders.iter().map(|holder| (holder, Role::Holder));
    let hosts = holders
        .chain(workload.workers.iter().zip(roles))
        .map(|(node, role)| Host {
            node,
            role,
            links: Default::default(),
            peer: None,
            completed_at: None,
            is_excluded: false,
        });
    Ok(hosts.collect())
}

struct Simulation<'a> {
    workload: &'a Workload,
    dataset: &'a Dataset,
    options: &'a Options,
    granularity: Granularity,
    /// The segments of each holder.
    holdings: Vec<RangeSet>,
    queue: EventQueue,
    hosts: Vec<Host<'a>>,
    peers: Vec<Peer>,
    term: u64,
    /// Absent during an election.
    leader: Option<Leader>,
    incomplete_count: usize,
    statistics: Statistics,
}

impl Simulation<'_> {
    /// Schedules the starts and faults, and returns the time of the last fault.
    fn schedule_workload(&mut self) -> Result<Duration, WorkloadError> {
        self.elect_leader();
        self.queue
            .schedule_after(HEARTBEAT_INTERVAL, Event::HolderHeartbeat);
        for (index, host) in self.hosts.iter().enumerate() {
            self.queue
                .schedule_at(host.node.start, Event::HostStart(index));
        }
        for (index, fault) in self.workload.faults.iter().enumerate() {
            if fault.target != "leader"
                && self.hosts.iter().all(|host| host.node.id != fault.target)
            {
                return Err(WorkloadError::UnknownTarget(fault.target.clone()));
            }
            self.queue.schedule_at(fault.at, Event::Fault(index));
        }
        Ok(self
            .workload
            .faults
            .iter()
            .map(|fault| fault.at)
            .max()
            .unwrap_or_default())
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::HostStart(host) => self.start_host(host),
            Event::Fault(index) => self.start_fault(index),
            Event::SourceFailure(source) => self.handle_source_failure(source),
            Event::LeaderElected => self.elect_leader(),
            Event::LeaderMessage { term, input } => self.handle_leader_message(term, input),
            Event::LeaderWake => self.run_leader(),
            Event::Command { term, peer, output } => self.handle_command(term, peer, output),
            Event::HolderHeartbeat => {
                self.report_upload_loads();
                self.queue
                    .schedule_after(HEARTBEAT_INTERVAL, Event::HolderHeartbeat);
            }
            Event::ReceiverWake(peer) => {
                if self
                    .queue
                    .expire_timer(&mut self.peers[peer].receiver.wake_timer)
                {
                    self.run_receiver(peer);
                }
            }
            Event::PullArrival(pull) => self.handle_pull(pull),
            Event::DeferralTimeout(relay) => {
                if self
                    .queue
                    .expire_timer(&mut self.peers[relay].deferral_timer)
                {
                    self.expire_deferred_pulls(relay);
                }
            }
            Event::UploadIdle(host) => self.start_next_upload(host),
            Event::Delivery(response) => self.handle_delivery(response),
        }
    }
}
