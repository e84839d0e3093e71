//! All holders and tasks, as one state machine without I/O, and the faults among them.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use cep_layout::{CellId, Location, NodeId, RangeSet, RequestId, VersionId};
use cep_messages::dispatch::{
    Assignment, AssignmentId, Holdings, Source, WorkerCommand, WorkerReport,
};
use cep_messages::session::{
    AgentRegistration, HolderRegistration, HolderReport, Registration, Report, WorkerRegistration,
};
use cep_messages::share::JobName;
use rayon::prelude::*;

use super::Arguments;
use super::links::{self, FairQueue, Links};
use super::measurements::Measurements;
use super::task::Task;
use super::workload::Site;

/// The interval of the holders' reports.
const LOAD_INTERVAL: Duration = Duration::from_millis(250);
/// One of this many hosts, and one of half as many holders, is killed. The holders restart.
const KILLED_HOST_STEP: usize = 100;
const RESTART_DELAY: Duration = Duration::from_secs(10);
/// The complete receivers that an agent keeps as relays.
const MAX_FINISHED_RECEIVER_COUNT: usize = 32;

/// The index of a holder, or the number of holders plus an index in [`Site::iter_requests`].
pub type PeerIndex = usize;

/// What a driver does for the fleet.
pub enum Action {
    Open(PeerIndex),
    Report(PeerIndex, Report),
    /// Sends the same report for each of an agent's tasks.
    ReportAll(Range<PeerIndex>, Report),
    /// Commits the completion of a request.
    Finish(PeerIndex),
    Close(PeerIndex),
    KillLeader,
}

/// An event of a session.
pub enum Event {
    Attached,
    Detached,
    Command(WorkerCommand),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Task(PeerIndex),
    Holder(PeerIndex),
    Load,
    KillMachines,
    Start(PeerIndex),
    KillLeader,
}

#[derive(Clone, Default)]
struct Process {
    is_running: bool,
    is_attached: bool,
    is_complete: bool,
    timer: Option<Duration>,
    /// The tasks that have had an assignment from it.
    children: Vec<PeerIndex>,
    /// The cells of each assignment whose source was killed, and the time of that.
    orphans: Vec<(RangeSet, Duration)>,
}

pub struct Fleet<'a> {
    arguments: &'a Arguments,
    site: &'a Site,
    /// The ID of each job's version, and the holdings of each holder.
    versions: Vec<VersionId>,
    holdings: Vec<Vec<Holdings>>,
    links: Links,
    /// The assignments that wait at each holder, with their tasks.
    queues: Vec<FairQueue<(AssignmentId, PeerIndex)>>,
    processes: Vec<Process>,
    /// The state of each receiver.
    tasks: Vec<Task>,
    /// The index of each host's first receiver.
    host_starts: Vec<usize>,
    /// The complete receivers of each agent that still relay, oldest first.
    finished_receivers: Vec<VecDeque<PeerIndex>>,
    timers: BinaryHeap<Reverse<(Duration, Timer)>>,
    actions: VecDeque<Action>,
    incomplete_count: usize,
    pub measurements: Measurements,
}

impl<'a> Fleet<'a> {
    /// Returns a fleet whose holders are running. Job `i` reads `versions[i]`.
    pub fn new(arguments: &'a Arguments, site: &'a Site, versions: Vec<VersionId>) -> Self {
        let mut holdings = vec![Vec::new(); arguments.holders];
        for (job, &version) in site.jobs.iter().zip(&versions) {
            for (node, segments) in job.version.placement.group_by_holder(0..u32::MAX) {
                holdings[node.0 as usize].push(Holdings::new(version, segments));
            }
        }
        let links = Links::new(arguments);
        let tasks = site
            .receivers
            .par_iter()
            .enumerate()
            .map(|(index, request)| {
                let manifest = &site.jobs[request.job].version.manifest;
                let cells = manifest.get_selected_cells(&request.selection);
                let task_count = site.find_delegated(index).len().max(1) as u64;
                let rate = (task_count * arguments.task_rate).min(links.host_bytes_per_s as u64);
                Task::new(cells, request.get_extent().byte_count(), rate)
            });
        let mut processes =
            vec![Process::default(); arguments.holders + site.iter_requests().count()];
        for holder in &mut processes[..arguments.holders] {
            holder.is_running = true;
        }
        Self {
            arguments,
            site,
            versions,
            holdings,
            queues: vec![FairQueue::new(); arguments.holders],
            processes,
            tasks: tasks.collect(),
            links,
            timers: BinaryHeap::new(),
            actions: VecDeque::new(),
            incomplete_count: site.receivers.len(),
            host_starts: Vec::from_iter(
                (0..arguments.hosts)
                    .map(|host| site.receivers.partition_point(|it| it.host < host)),
            ),
            finished_receivers: vec![VecDeque::new(); arguments.hosts],
            measurements: Measurements::new(site.iter_requests().count()),
        }
    }

    /// Starts all tasks of the jobs at time 0, and returns them. The driver opens their sessions.
    pub fn start_tasks(&mut self) -> Vec<PeerIndex> {
        let mut started = Vec::new();
        for peer in self.arguments.holders..self.processes.len() {
            match self.site.get_request(peer - self.arguments.holders).start {
                Some(time) => self.timers.push(Reverse((time, Timer::Start(peer)))),
                None => {
                    self.processes[peer].is_running = true;
                    started.push(peer);
                }
            }
        }
        let timers = [
            (Some(LOAD_INTERVAL), Timer::Load),
            (self.arguments.kill_machines_at, Timer::KillMachines),
            (self.arguments.kill_leader_at, Timer::KillLeader),
        ];
        let timers = timers.into_iter();
        (self.timers).extend(timers.filter_map(|(time, timer)| Some(Reverse((time?, timer)))));
        started
    }

    fn start_process(&mut self, peer: PeerIndex) {
        self.processes[peer].is_running = true;
        self.actions.push_back(Action::Open(peer));
    }

    pub fn count_peers(&self) -> usize {
        self.processes.len()
    }

    pub fn is_running(&self, peer: PeerIndex) -> bool {
        self.processes[peer].is_running
    }

    pub fn count_incomplete(&self) -> usize {
        self.incomplete_count
    }

    pub fn get_links(&self) -> &Links {
        &self.links
    }

    pub fn get_machine(&self, peer: PeerIndex) -> usize {
        let index = peer.checked_sub(self.arguments.holders);
        index.map_or(peer, |index| {
            self.arguments.holders + self.site.get_request(index).host
        })
    }

    pub fn get_location(&self, machine: usize) -> Location {
        self.links.get_location(machine)
    }

    pub fn create_registration(&self, peer: PeerIndex) -> Registration {
        let Some(index) = peer.checked_sub(self.arguments.holders) else {
            return create_holder_registration(peer);
        };
        let request = self.site.get_request(index);
        let (version, selection) = (self.versions[request.job], request.selection.clone());
        let job = JobName::try_from(format!("job{}", request.job)).expect("the name is valid");
        let address = self.get_address(peer);
        if self.arguments.agents && address.is_some() {
            return Registration::Agent(AgentRegistration {
                id: index as u64,
                version,
                selection,
                address,
                job,
            });
        }
        Registration::Worker(WorkerRegistration {
            request: RequestId(index as u64),
            version,
            selection,
            address,
            job,
            is_delegated: address.is_none(),
        })
    }

    /// Returns the address of a holder or a receiver.
    fn get_address(&self, peer: PeerIndex) -> Option<SocketAddr> {
        let slot = match peer.checked_sub(self.arguments.holders) {
            Some(index) => index - self.host_starts[self.site.receivers.get(index)?.host],
            None => 0,
        };
        Some(links::get_address(self.get_machine(peer), slot))
    }

    fn find_peer(&self, source: &Source) -> PeerIndex {
        let (machine, slot) = links::parse_address(source.address);
        let host = machine.checked_sub(self.arguments.holders);
        host.map_or(machine, |host| {
            self.arguments.holders + self.host_starts[host] + slot
        })
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn poll_timeout(&self) -> Duration {
        self.timers.peek().map_or(Duration::MAX, |timer| timer.0.0)
    }

    pub fn handle_event(&mut self, now: Duration, peer: PeerIndex, event: Event) {
        let process = &mut self.processes[peer];
        if !process.is_running {
            return;
        }
        process.is_attached = !matches!(event, Event::Detached);
        let Some(index) = peer.checked_sub(self.arguments.holders) else {
            if matches!(event, Event::Attached) {
                let reports = self.holdings[peer]
                    .iter()
                    .cloned()
                    .map(|holdings| HolderReport::Holdings(holdings.into()));
                (self.actions).extend(reports.map(|it| Action::Report(peer, Report::Holder(it))));
            }
            return;
        };
        let start = self.site.get_request(index).start;
        if matches!(event, Event::Attached) && start.is_none() {
            self.measurements.record_attachment(now, index);
        }
        match event {
            _ if index >= self.tasks.len() => return,
            Event::Attached => {
                let report = Report::Worker(self.tasks[index].start_session(now));
                self.actions.push_back(Action::Report(peer, report));
            }
            Event::Detached => {}
            Event::Command(WorkerCommand::Assign {
                assignments,
                revocations,
                report_interval_ms,
            }) => {
                (self.measurements).record_assignments(now, index, assignments.len());
                let task = &mut self.tasks[index];
                task.report_interval = Duration::from_millis(report_interval_ms.into());
                if let Some(start) = start {
                    let delays = &mut self.measurements.small_request_delays;
                    delays.entry(index).or_insert(now - start);
                } else if self.site.receivers[index].job == 0 {
                    self.measurements.report_interval = task.report_interval;
                }
                revocations.iter().for_each(|it| task.revoke_cells(it));
                for assignment in assignments {
                    self.add_assignment(now, peer, assignment);
                }
            }
            Event::Command(_) => return,
        }
        self.update_task(now, peer);
    }

    fn add_assignment(&mut self, now: Duration, peer: PeerIndex, assignment: Assignment) {
        let (id, source) = (assignment.id, self.find_peer(&assignment.source));
        let orphans = &mut self.processes[peer].orphans;
        for (_, killed_at) in orphans.extract_if(.., |it| it.0.intersects(&assignment.cells)) {
            self.measurements.reassignment_delays.push(now - killed_at);
        }
        let index = peer - self.arguments.holders;
        let task = &mut self.tasks[index];
        let byte_count = assignment.cells.count() as f64 * task.cell_bytes;
        task.add_transfer(assignment);
        if !self.processes[source].is_running {
            task.fail_transfers(|assignment| assignment.id == id);
            return;
        }
        self.processes[source].children.push(peer);
        if let Some(queue) = self.queues.get_mut(source) {
            if queue.is_empty() {
                self.timers.push(Reverse((now, Timer::Holder(source))));
            }
            queue.push(
                self.site.receivers[index].job,
                byte_count as u64,
                (id, peer),
            );
        } else {
            self.start_relayed_transfers(now, vec![(source, peer)]);
        }
    }

    /// Starts the next transfers of `holder` while its uplink is idle.
    fn serve_queue(&mut self, now: Duration, holder: PeerIndex) {
        while self.links.uplinks[holder].idle_at <= now
            && let Some((id, peer)) = self.queues[holder].pop()
        {
            let mut transfers = self.tasks[peer - self.arguments.holders].transfers.iter();
            if let Some(position) = transfers.position(|it| it.assignment.id == id) {
                let children = self.start_transfer(now, peer, position);
                self.start_relayed_transfers(now, children);
            }
        }
        if !self.queues[holder].is_empty() {
            let time = self.links.uplinks[holder].idle_at;
            self.timers.push(Reverse((time, Timer::Holder(holder))));
        }
    }

    /// Starts the waiting transfers between `pairs` of a relay and a task whose cells are under way,
    /// and those that wait for them.
    fn start_relayed_transfers(&mut self, now: Duration, mut pairs: Vec<(PeerIndex, PeerIndex)>) {
        let holder_count = self.arguments.holders;
        while let Some((relay, peer)) = pairs.pop() {
            for position in 0..self.tasks[peer - holder_count].transfers.len() {
                let transfer = &self.tasks[peer - holder_count].transfers[position];
                if transfer.ends_at == Duration::MAX
                    && self.find_peer(&transfer.assignment.source) == relay
                    && self.tasks[relay - holder_count].get_arrival_time(&transfer.assignment.cells)
                        < Duration::MAX
                {
                    pairs.extend(self.start_transfer(now, peer, position));
                }
            }
        }
    }

    /// Reserves the links of a transfer. Returns the pairs of `peer` and its children.
    fn start_transfer(
        &mut self,
        now: Duration,
        peer: PeerIndex,
        position: usize,
    ) -> Vec<(PeerIndex, PeerIndex)> {
        let (holder_count, machine) = (self.arguments.holders, self.get_machine(peer));
        let task = &self.tasks[peer - holder_count];
        let assignment = task.transfers[position].assignment.clone();
        let byte_count = task.select_missing(&assignment.cells).count() as f64 * task.cell_bytes;
        let (mut remaining_bytes, mut sent_at) = (byte_count, now);
        let sources = std::iter::once(&assignment.source).chain(&assignment.fallbacks);
        for (leg, source) in sources.enumerate() {
            let source = self.find_peer(source);
            let sent_bytes = match leg == assignment.fallbacks.len() {
                true => remaining_bytes,
                false => remaining_bytes * self.estimate_coverage(peer, source, &assignment.cells),
            };
            if sent_bytes >= 1.0 && self.processes[source].is_running {
                let path = (self.get_machine(source), machine);
                sent_at = sent_at.max(self.links.reserve_path(now, path, sent_bytes));
                if let Some(relay) = source.checked_sub(holder_count) {
                    let received_at = self.tasks[relay].get_arrival_time(&assignment.cells);
                    sent_at = sent_at.max(received_at * u32::from(leg == 0));
                    self.tasks[relay].upload.sent_bytes += sent_bytes as u64;
                }
            }
            remaining_bytes -= sent_bytes;
        }
        self.tasks[peer - holder_count].start_transfer(now, position, byte_count, sent_at);
        self.set_task_timer(now, peer);
        let children = self.processes[peer].children.iter();
        children.map(|&child| (peer, child)).collect()
    }

    /// Returns the share of the bytes of `peer` in the middle one of `cells` that `source` has.
    fn estimate_coverage(&self, peer: PeerIndex, source: PeerIndex, cells: &RangeSet) -> f64 {
        let (holder_count, requests) = (self.arguments.holders, &self.site.receivers);
        let middle = cells.iter().flatten().nth(cells.count() as usize / 2);
        let Some((relay, cell)) = source.checked_sub(holder_count).zip(middle) else {
            return 1.0;
        };
        let request = &requests[peer - holder_count];
        let manifest = &self.site.jobs[request.job].version.manifest;
        let cell = manifest.get_cell(cell as CellId);
        let byte_count = cell.count_overlap(&request.selection, &requests[relay].selection);
        (byte_count as f64 / cell.count_selected_bytes(&request.selection).max(1) as f64).min(1.0)
    }

    /// Lets a task receive and report, and sets its timer.
    fn update_task(&mut self, now: Duration, peer: PeerIndex) {
        let index = peer - self.arguments.holders;
        let transfer_count = self.tasks[index].transfers.len();
        self.tasks[index].receive_cells(now);
        if self.tasks[index].transfers.len() < transfer_count {
            let mut children = std::mem::take(&mut self.processes[peer].children);
            let address = self.get_address(peer);
            children.retain(|child| {
                let mut transfers = self.tasks[child - self.arguments.holders].transfers.iter();
                transfers.any(|it| Some(it.assignment.source.address) == address)
            });
            let pairs = children.iter().map(|&child| (peer, child)).collect();
            self.processes[peer].children = children;
            self.start_relayed_transfers(now, pairs);
        }
        while self.processes[peer].is_attached
            && let Some(report) = self.tasks[index].poll_report(now)
        {
            let is_delegated = self.arguments.agents && matches!(report, WorkerReport::Download(_));
            let (tasks, report) = (self.find_delegated(peer), Report::Worker(report));
            let (report_count, action) = match is_delegated {
                true => (tasks.len(), Action::ReportAll(tasks, report)),
                false => (1, Action::Report(peer, report)),
            };
            self.measurements.report_count += report_count as u64;
            self.actions.push_back(action);
        }
        if self.tasks[index].missing.is_empty() && !self.processes[peer].is_complete {
            self.complete_receiver(now, peer);
        }
        self.set_task_timer(now, peer);
    }

    fn set_task_timer(&mut self, now: Duration, peer: PeerIndex) {
        let task = &self.tasks[peer - self.arguments.holders];
        let process = &mut self.processes[peer];
        if let Some(time) = task.poll_timeout(now, process.is_attached)
            && process.timer.is_none_or(|timer| time < timer)
        {
            process.timer = Some(time);
            self.timers.push(Reverse((time, Timer::Task(peer))));
        }
    }

    fn find_delegated(&self, receiver: PeerIndex) -> Range<PeerIndex> {
        let holder_count = self.arguments.holders;
        let indexes = self.site.find_delegated(receiver - holder_count);
        indexes.start + holder_count..indexes.end + holder_count
    }

    /// Ends the tasks of the receiver `peer`.
    fn complete_receiver(&mut self, now: Duration, peer: PeerIndex) {
        self.processes[peer].is_complete = true;
        self.incomplete_count -= 1;
        let mut tasks = peer..peer + 1;
        if self.arguments.agents {
            tasks = self.find_delegated(peer);
            let host = self.get_machine(peer) - self.arguments.holders;
            let finished = &mut self.finished_receivers[host];
            finished.push_back(peer);
            if finished.len() > MAX_FINISHED_RECEIVER_COUNT
                && let Some(oldest) = finished.pop_front()
            {
                self.stop_process(now, oldest, false);
            }
        }
        for task in tasks {
            self.measurements.completion_times.push(now);
            self.actions.push_back(Action::Finish(task));
            self.stop_process(now, task, false);
        }
    }

    /// Ends a process, and the transfers from it.
    fn stop_process(&mut self, now: Duration, peer: PeerIndex, is_killed: bool) {
        let process = &mut self.processes[peer];
        (process.is_running, process.is_attached) = (false, false);
        self.actions.push_back(Action::Close(peer));
        let index = peer.checked_sub(self.arguments.holders);
        if let Some(task) = index.and_then(|index| self.tasks.get_mut(index)) {
            task.transfers.clear();
        }
        let address = self.get_address(peer);
        for child in std::mem::take(&mut self.processes[peer].children) {
            let index = child - self.arguments.holders;
            if !self.processes[child].is_running {
                continue;
            }
            self.tasks[index].receive_cells(now);
            let failed = self.tasks[index].fail_transfers(|it| Some(it.source.address) == address);
            for cells in failed {
                if is_killed && self.has_lasting_holder(index, &cells) {
                    self.processes[child].orphans.push((cells, now));
                }
            }
            self.processes[child].timer = Some(now);
            self.timers.push(Reverse((now, Timer::Task(child))));
        }
    }

    fn is_kill_target(&self, peer: PeerIndex) -> bool {
        match self.get_machine(peer).checked_sub(self.arguments.holders) {
            Some(host) => host % KILLED_HOST_STEP == KILLED_HOST_STEP / 4,
            None => peer.is_multiple_of(KILLED_HOST_STEP / 2),
        }
    }

    /// Returns whether one of `cells` of the request `index` has a holder that is never killed.
    fn has_lasting_holder(&self, index: usize, cells: &RangeSet) -> bool {
        let version = &self.site.jobs[self.site.receivers[index].job].version;
        cells.iter().flatten().any(|cell| {
            let segment = version.manifest.find_cell_segment(cell as CellId);
            let mut holders = version.placement.get_holders(segment).iter();
            holders.any(|node| !self.is_kill_target(node.0 as usize))
        })
    }

    /// Handles the earliest timer, if it is due.
    pub fn handle_timeout(&mut self, now: Duration) {
        if self.poll_timeout() > now {
            return;
        }
        let Reverse((time, timer)) = self.timers.pop().expect("a timer is due");
        match timer {
            Timer::Task(peer) => {
                let process = &mut self.processes[peer];
                if process.timer.take_if(|timer| *timer == time).is_some() && process.is_running {
                    self.update_task(now, peer);
                }
            }
            Timer::Holder(holder) => self.serve_queue(now, holder),
            Timer::Load => {
                for peer in (0..self.arguments.holders).filter(|&it| self.processes[it].is_attached)
                {
                    let load = HolderReport::UploadLoad(self.links.get_load(now, peer));
                    (self.actions).push_back(Action::Report(peer, Report::Holder(load)));
                }
                self.timers.push(Reverse((now + LOAD_INTERVAL, timer)));
            }
            Timer::KillMachines => self.kill_machines(now),
            Timer::Start(peer) => self.start_process(peer),
            Timer::KillLeader => {
                self.measurements.record_leader_kill(now);
                self.actions.push_back(Action::KillLeader);
            }
        }
    }

    fn kill_machines(&mut self, now: Duration) {
        let peers = 0..self.processes.len();
        let targets = peers.filter(|&peer| self.is_running(peer) && self.is_kill_target(peer));
        for peer in targets.collect::<Vec<_>>() {
            if peer < self.arguments.holders {
                let timer = (now + RESTART_DELAY, Timer::Start(peer));
                self.timers.push(Reverse(timer));
            } else if self.get_address(peer).is_some() {
                self.incomplete_count -= usize::from(!self.processes[peer].is_complete);
            }
            self.stop_process(now, peer, true);
        }
    }
}

pub fn create_holder_registration(holder: PeerIndex) -> Registration {
    Registration::Holder(HolderRegistration {
        node: NodeId(holder as u64),
        name: format!("holder{holder}"),
        address: links::get_address(holder, 0),
    })
}
