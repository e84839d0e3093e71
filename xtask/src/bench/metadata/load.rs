//! Generates the control traffic of a transfer that is too large for real workers.
//!
//! An assignment succeeds after its estimated size has passed the links of its source and of its
//! receiver. That loads the leader realistically, but says nothing about the makespan.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cep_layout::{CellId, RangeSet};
use cep_messages::dispatch::{
    Assignment, AssignmentId, AssignmentResult, Progress, Shortfall, ShortfallCause, Snapshot,
    UploadLoad, WorkerCommand, WorkerReport,
};
use cep_messages::session::{HolderReport, Notice, Registration, Report};
use cep_sim::links::{
    Dataset, ELECTION_TIME, EventQueue, HostIndex, Node, Scheduler, SchedulerOptions,
    SchedulerUsage, SessionInput, SessionOutput, Workload, find_host,
};
use serde::Serialize;

/// The interval of the holders' reports.
const LOAD_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default, Serialize)]
pub struct Measurements {
    /// The longest time from a source's death until an orphaned assignment has a new source for
    /// some of its cells. Assignments without a live holder are left out.
    reassign_ms: f64,
    /// The time from an election until the leader has read and indexed every snapshot.
    rebuild_ms: Option<f64>,
    /// The time from an election until every session has attached and the leader has no work left.
    idle_ms: Option<f64>,
    #[serde(flatten)]
    usage: SchedulerUsage,
}

enum Event {
    Start(HostIndex),
    Fault(usize),
    Election,
    SchedulerTimer,
    LoadTimer,
    /// The session with this index receives a message of this term.
    Output(u64, usize, SessionOutput),
    AssignmentEnd(HostIndex, AssignmentId),
    ReportTimer(HostIndex),
}

struct Host<'a> {
    node: &'a Node,
    registration: Registration,
    /// Absent while the process is dead.
    session: Option<usize>,
    /// The hosts that have had an assignment from it since its start.
    children: BTreeSet<HostIndex>,
    upload_idle_at: Duration,
    /// The transmission time of all assignments that it has served or will serve.
    upload_time: Duration,
    download_idle_at: Duration,
    bytes_per_cell: u64,
    state: Snapshot,
    /// The changes since the last report.
    progress: Progress,
    report_interval: Duration,
    report_timer: Option<Duration>,
    /// The cells of each orphaned assignment, and the time of its source's death.
    orphans: Vec<(RangeSet, Duration)>,
}

struct Load<'a> {
    workload: &'a Workload,
    dataset: &'a Dataset,
    queue: EventQueue<Event>,
    hosts: Vec<Host<'a>>,
    /// The host of each live session.
    sessions: BTreeMap<usize, HostIndex>,
    session_count: usize,
    scheduler: Scheduler,
    scheduler_timer: Option<Duration>,
    /// The time of the last election, and the sessions that have not attached since.
    rebuild: Option<(Duration, usize)>,
    /// The time of the last election, and the count of snapshots that includes every worker's since.
    indexing: Option<(Duration, u64)>,
    measurements: Measurements,
}

/// Runs `workload` until `time_limit`. Every fault is a kill.
pub fn measure_leader(
    workload: &Workload,
    dataset: &Dataset,
    options: SchedulerOptions,
    time_limit: Duration,
) -> anyhow::Result<Measurements> {
    let nodes = workload
        .iter_nodes()
        .zip(dataset.list_registrations(workload)?);
    let mut load = Load {
        workload,
        dataset,
        queue: EventQueue::default(),
        hosts: nodes
            .map(|(node, role)| Host::new(dataset, node, role))
            .collect(),
        sessions: BTreeMap::new(),
        session_count: 0,
        scheduler: Scheduler::new(dataset, options),
        scheduler_timer: None,
        rebuild: None,
        indexing: None,
        measurements: Measurements::default(),
    };
    load.scheduler.elect_leader(Duration::ZERO);
    for (index, node) in workload.iter_nodes().enumerate() {
        load.queue.schedule_at(node.start, Event::Start(index));
    }
    for (index, fault) in workload.faults.iter().enumerate() {
        load.queue.schedule_at(fault.at, Event::Fault(index));
    }
    load.queue.schedule_after(LOAD_INTERVAL, Event::LoadTimer);
    while let Some(event) = load.queue.pop().filter(|_| load.queue.now() < time_limit) {
        load.handle_event(event);
        if let Some(time) = load.scheduler.poll_timeout() {
            load.queue
                .set_timer(&mut load.scheduler_timer, time, Event::SchedulerTimer);
        }
    }
    load.measurements.usage = load.scheduler.usage;
    Ok(load.measurements)
}

impl<'a> Host<'a> {
    fn new(dataset: &Dataset, node: &'a Node, registration: Registration) -> Self {
        let mut state = Snapshot::default();
        if let Registration::Worker(worker) = &registration {
            state.missing_cells = dataset
                .version
                .manifest
                .get_selected_cells(&worker.selection);
        }
        Self {
            node,
            registration,
            session: None,
            children: BTreeSet::new(),
            upload_idle_at: Duration::ZERO,
            upload_time: Duration::ZERO,
            download_idle_at: Duration::ZERO,
            bytes_per_cell: node.extent.byte_count() / state.missing_cells.count().max(1),
            state,
            progress: Progress::default(),
            report_interval: Duration::ZERO,
            report_timer: None,
            orphans: Vec::new(),
        }
    }

    fn get_upload_load(&self, now: Duration) -> UploadLoad {
        let busy_time = self.upload_time - self.upload_idle_at.saturating_sub(now);
        let rate = self.node.upload_bytes_per_s.get() as f64;
        UploadLoad {
            sent_bytes: (busy_time.as_secs_f64() * rate) as u64,
            busy_ms: busy_time.as_millis() as u64,
        }
    }
}

impl Load<'_> {
    fn handle_event(&mut self, event: Event) {
        let now = self.queue.now();
        match event {
            Event::Start(host) => {
                self.session_count += 1;
                self.hosts[host].session = Some(self.session_count);
                self.sessions.insert(self.session_count, host);
                self.register_host(host);
            }
            Event::Fault(index) => self.start_fault(index),
            Event::Election => {
                let workers = self.hosts[self.workload.holders.len()..].iter();
                let worker_count = workers.filter(|host| host.session.is_some()).count() as u64;
                let earlier_count = self.scheduler.count_indexed_snapshots();
                self.indexing = earlier_count.map(|count| (now, count + worker_count));
                self.scheduler.elect_leader(now);
                self.rebuild = Some((now, self.sessions.len()));
                (0..self.hosts.len()).for_each(|host| self.register_host(host));
            }
            Event::SchedulerTimer => self.run_scheduler(),
            Event::LoadTimer => {
                for index in 0..self.workload.holders.len() {
                    let load = HolderReport::UploadLoad(self.hosts[index].get_upload_load(now));
                    self.send_report(index, Report::Holder(load));
                }
                self.queue.schedule_after(LOAD_INTERVAL, Event::LoadTimer);
            }
            Event::Output(term, session, output) => {
                let host = self.sessions.get(&session);
                if let Some(&host) = host.filter(|_| self.scheduler.get_term() == Some(term)) {
                    self.handle_output(host, output);
                }
            }
            Event::AssignmentEnd(host, id) => self.end_assignment(host, id, true),
            Event::ReportTimer(index) => {
                let host = &mut self.hosts[index];
                if self.queue.expire_timer(&mut host.report_timer) {
                    let progress = Progress {
                        held_bytes: host.state.held_bytes,
                        upload: host.get_upload_load(now),
                        download_bytes_per_s: host.node.download_bytes_per_s.get(),
                        ..std::mem::take(&mut host.progress)
                    };
                    self.send_report(index, Report::Worker(WorkerReport::Progress(progress)));
                }
            }
        }
    }

    fn run_scheduler(&mut self) {
        let (now, is_due) = (
            self.queue.now(),
            self.queue.expire_timer(&mut self.scheduler_timer),
        );
        let Some(term) = self.scheduler.get_term().filter(|_| is_due) else {
            return;
        };
        self.scheduler.run_step(now);
        while let Some((time, session, output)) = self.scheduler.poll_output() {
            self.queue
                .schedule_at(time, Event::Output(term, session, output));
        }
        let is_rebuilt = |(_, count): &mut (_, usize)| *count == 0 && !self.scheduler.is_busy();
        if let Some((start, _)) = self.rebuild.take_if(is_rebuilt) {
            self.measurements.idle_ms = Some((now - start).as_secs_f64() * 1e3);
        }
        let indexed_count = self.scheduler.count_indexed_snapshots();
        if let Some((start, _)) = self
            .indexing
            .take_if(|(_, count)| indexed_count >= Some(*count))
        {
            self.measurements.rebuild_ms = Some((now - start).as_secs_f64() * 1e3);
        }
    }

    fn send_input(&mut self, host: HostIndex, input: SessionInput) {
        if let Some((session, _)) = self.hosts[host].session.zip(self.scheduler.get_term()) {
            self.scheduler.push_input(self.queue.now(), session, input);
        }
    }

    fn send_report(&mut self, host: HostIndex, report: Report) {
        self.send_input(host, SessionInput::Report(report));
    }

    fn register_host(&mut self, host: HostIndex) {
        let arguments = (self.hosts[host].registration.clone(), Default::default());
        self.send_input(host, SessionInput::Register(Box::new(arguments)));
    }

    fn handle_output(&mut self, index: HostIndex, output: SessionOutput) {
        let host = &mut self.hosts[index];
        match output {
            SessionOutput::Attached(_) => {
                if let Some((_, count)) = &mut self.rebuild {
                    *count = count.saturating_sub(1);
                }
                let report = if index < self.workload.holders.len() {
                    self.dataset.create_holdings_report(index)
                } else {
                    host.progress = Progress::default();
                    Report::Worker(WorkerReport::Snapshot(host.state.clone()))
                };
                self.send_report(index, report);
            }
            SessionOutput::Notice(Notice::Worker(WorkerCommand::Assign {
                assignments,
                report_interval_ms,
                revocations,
            })) => {
                host.report_interval = Duration::from_millis(report_interval_ms.into());
                let time = self.queue.now() + host.report_interval;
                self.queue
                    .set_timer(&mut host.report_timer, time, Event::ReportTimer(index));
                for revocation in revocations {
                    let mut active = host.state.assignments.iter_mut();
                    if let Some(assignment) = active.find(|a| a.id == revocation.id) {
                        assignment.cells = assignment.cells.subtract(&revocation.cells);
                    }
                }
                assignments
                    .into_iter()
                    .for_each(|a| self.start_assignment(index, a));
            }
            SessionOutput::Notice(_) => {}
        }
    }

    fn start_assignment(&mut self, index: HostIndex, assignment: Assignment) {
        let (now, host) = (self.queue.now(), &mut self.hosts[index]);
        let is_replaced =
            |(cells, _): &mut (RangeSet, _)| !cells.intersect(&assignment.cells).is_empty();
        for (_, death_at) in host.orphans.extract_if(.., is_replaced) {
            let delay_ms = (now - death_at).as_secs_f64() * 1e3;
            self.measurements.reassign_ms = self.measurements.reassign_ms.max(delay_ms);
        }
        let cell_count = assignment
            .cells
            .intersect(&host.state.missing_cells)
            .count();
        let byte_count = (cell_count * host.bytes_per_cell) as f64;
        let occupy_link = |idle_at: &mut Duration, rate: u64| {
            *idle_at = now.max(*idle_at) + Duration::from_secs_f64(byte_count / rate as f64);
            *idle_at
        };
        let received_at = occupy_link(
            &mut host.download_idle_at,
            host.node.download_bytes_per_s.get(),
        );
        let (id, source) = (assignment.id, find_host(assignment.source.address));
        host.state.last_assignment = Some(id);
        host.state.assignments.push(assignment);
        let source = &mut self.hosts[source];
        if source.session.is_none() {
            return self.end_assignment(index, id, false);
        }
        source.children.insert(index);
        let start = source.upload_idle_at.max(now);
        let sent_at = occupy_link(
            &mut source.upload_idle_at,
            source.node.upload_bytes_per_s.get(),
        );
        source.upload_time += sent_at - start;
        self.queue
            .schedule_at(sent_at.max(received_at), Event::AssignmentEnd(index, id));
    }

    fn end_assignment(&mut self, index: HostIndex, id: AssignmentId, is_success: bool) {
        let host = &mut self.hosts[index];
        let (state, progress) = (&mut host.state, &mut host.progress);
        let Some(assignment) = state.assignments.extract_if(.., |a| a.id == id).next() else {
            return;
        };
        let cells = assignment.cells.intersect(&state.missing_cells);
        let mut result = AssignmentResult {
            id,
            source_bytes: 0,
            round_trip_us: 0,
            shortfalls: Vec::new(),
        };
        if is_success {
            result.source_bytes = cells.count() * host.bytes_per_cell;
            state.held_bytes += result.source_bytes;
            state.missing_cells = state.missing_cells.subtract(&cells);
            state.held_cells = state.held_cells.union(&cells);
            progress.completed_cells = progress.completed_cells.union(&cells);
        } else {
            let (peer, cause) = (assignment.source.peer, ShortfallCause::Failed);
            result.shortfalls.push(Shortfall { peer, cause, cells });
        }
        progress.ended_assignments.push(result);
        let is_urgent = !is_success || state.assignments.is_empty();
        let time = self.queue.now() + host.report_interval * u32::from(!is_urgent);
        self.queue
            .set_timer(&mut host.report_timer, time, Event::ReportTimer(index));
    }

    fn start_fault(&mut self, index: usize) {
        let (now, fault) = (self.queue.now(), &self.workload.faults[index]);
        let Some(dead) = self.workload.find_host(&fault.target) else {
            self.scheduler.kill_leader();
            self.hosts.iter_mut().for_each(|host| host.orphans.clear());
            return self.queue.schedule_after(ELECTION_TIME, Event::Election);
        };
        self.send_input(dead, SessionInput::Close);
        let host = &mut self.hosts[dead];
        if let Some(session) = host.session.take() {
            self.sessions.remove(&session);
        }
        host.state.assignments.clear();
        host.orphans.clear();
        self.queue
            .schedule_at(now.saturating_add(fault.get_duration()), Event::Start(dead));
        for index in std::mem::take(&mut self.hosts[dead].children) {
            let assignments = self.hosts[index].state.assignments.iter();
            let orphans = assignments.filter(|a| find_host(a.source.address) == dead);
            for (id, cells) in orphans.map(|a| (a.id, a.cells.clone())).collect::<Vec<_>>() {
                if cells
                    .iter()
                    .flatten()
                    .any(|cell| self.has_lasting_holder(cell, fault.at))
                {
                    self.hosts[index].orphans.push((cells, now));
                }
                self.end_assignment(index, id, false);
            }
        }
    }

    /// Returns whether `cell` has a live holder that no fault at `time` targets.
    fn has_lasting_holder(&self, cell: u64, time: Duration) -> bool {
        let version = &self.dataset.version;
        let segment = version.manifest.find_cell_segment(cell as CellId);
        version.placement.get_holders(segment).iter().any(|node| {
            let (host, mut faults) = (&self.hosts[node.0 as usize], self.workload.faults.iter());
            host.session.is_some() && !faults.any(|f| f.at == time && f.target == host.node.id)
        })
    }
}
