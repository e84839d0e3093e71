//! Connects the cores, the cache and the tasks of each machine to its receivers.

use std::rc::Rc;
use std::time::Duration;

use cep_core::monitor::CHECK_INTERVAL;
use cep_core::worker::{Demand, Worker, compute_backlog_limit, compute_backlog_share};
use cep_layout::{RangeSet, SegmentId};
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest};
use cep_proof::get_leaf_bytes;

use super::cache::Block;
use super::task::Task;
use super::{Job, Machine, MachineOptions};
use crate::links::ids::PeerIndex;
use crate::links::messages::{Event, Response};
use crate::links::{HostIndex, Simulation};

/// The fixed cost of a job, as bytes at its rate.
const JOB_OVERHEAD_BYTES: u64 = 8 << 10;

impl Machine {
    fn get_backlog_limit(&self, options: &MachineOptions, task: usize) -> u64 {
        let other_backlog_bytes = self.backlog_bytes - self.tasks[task].backlog_bytes;
        compute_backlog_limit(
            options.cache_bytes,
            self.active_task_count,
            other_backlog_bytes,
        )
    }
}

impl<'a> Simulation<'a> {
    fn get_machine_options(&self) -> &'a MachineOptions {
        (self.options.machines.as_ref()).expect("the run has machines")
    }

    /// Returns whether `host` is an agent's receiver with windows and a cache.
    pub(in crate::links) fn has_agent(&self, host: HostIndex) -> bool {
        self.options.machines.is_some() && self.hosts[host].node.host.is_some()
    }

    fn find_worker(&mut self, host: HostIndex) -> Option<&mut Worker> {
        let peer = &mut self.peers[self.hosts[host].process?];
        peer.is_alive.then(|| &mut peer.get_receiver().worker)
    }

    /// Subscribes the tasks of `host` that have started, and tells its new receiver of the cache.
    pub(in crate::links) fn start_agent_receiver(&mut self, host: HostIndex) {
        let index = self.network.get_link_index(host);
        let peer = self.hosts[host].get_process();
        let worker = &mut self.peers[peer].get_receiver().worker;
        worker.set_free_bytes(0);
        for block in self.machines[index].cache.iter_blocks() {
            worker.handle_cached(block.segment, &block.leaves);
        }
        self.hosts[host].group.deferred = RangeSet::new();
        self.subscribe_tasks(host);
        self.update_demand(host);
        self.handle_agent_tick(peer);
    }

    /// Subscribes those tasks of `host` that have started, and that its receiver covers.
    fn subscribe_tasks(&mut self, host: HostIndex) {
        let (now, node) = (self.queue.now(), self.hosts[host].node);
        let index = self.network.get_link_index(host);
        let next_union = node.unions.get(self.hosts[host].started_union_count);
        let covered_until = node.unions[self.hosts[host].started_union_count - 1].0;
        while let Some((start, extent)) = node.tasks.get(self.hosts[host].group.tasks.len())
            && *start <= next_union.map_or(now, |_| covered_until)
        {
            let selection = self.dataset.build_selection(node, extent);
            let layout = (self.dataset).build_layout(selection.expect("its union is valid"));
            let machine = &mut self.machines[index];
            let (task, mut blocks) = (machine.tasks.len(), Vec::new());
            for record in layout.segments() {
                let bytes = layout.get_selected_extent(record.id).bounds();
                let leaves = cep_proof::get_covering_leaves(bytes);
                blocks.extend(machine.cache.find_blocks(record.id, &leaves));
                (machine.segment_tasks.entry(record.id).or_default()).push(task);
            }
            machine.tasks.push(Task::new(now, host, layout));
            machine.active_task_count += 1;
            self.hosts[host].group.tasks.push(task);
            self.hosts[host].group.is_stale = true;
            (blocks.iter()).for_each(|block| self.offer_block(index, task, block));
        }
    }

    /// Updates the demand if that is due, and starts the writes whose delay has ended.
    pub(in crate::links) fn handle_agent_tick(&mut self, peer: PeerIndex) {
        let (now, host) = (self.queue.now(), self.peers[peer].host);
        let index = self.network.get_link_index(host);
        self.subscribe_tasks(host);
        let is_complete = self.hosts[host].completed_at.is_some();
        for task in 0..self.machines[index].tasks.len() * usize::from(!is_complete) {
            self.queue_write(index, task);
        }
        self.run_cores(index);
        let group = &self.hosts[host].group;
        if group.is_stale || !is_complete && now >= group.updated_at + CHECK_INTERVAL {
            self.update_demand(host);
            self.run_worker(peer);
        }
        let interval = self.get_machine_options().demand_interval;
        self.queue.schedule_after(interval, Event::AgentTick(peer));
    }

    /// See `GroupReceiver::update_demand` of `cep-agent`.
    fn update_demand(&mut self, host: HostIndex) {
        let machine = &self.machines[self.network.get_link_index(host)];
        let share = compute_backlog_share(
            self.get_machine_options().cache_bytes,
            machine.active_task_count,
        );
        let group = &mut self.hosts[host].group;
        (group.is_stale, group.updated_at) = (false, self.queue.now());
        let tasks = group.tasks.iter().map(|&task| &machine.tasks[task]);
        let tasks = Vec::from_iter(tasks.filter(|task| !task.missing.is_empty()));
        let unite = |is_saturated: bool| -> RangeSet {
            let tasks = tasks.iter().filter(|it| it.is_saturated == is_saturated);
            (tasks.flat_map(|task| task.missing.iter().cloned())).collect()
        };
        let (open, saturated) = (unite(false), unite(true));
        let free_bytes = share * tasks.iter().filter(|task| !task.is_saturated).count() as u64;
        if free_bytes > 0 || tasks.is_empty() {
            group.deferred = saturated.subtract(&open);
        }
        let demand = Demand {
            needed: open.union(&saturated),
            deferred: group.deferred.clone(),
            ..Demand::default()
        };
        let free_bytes = if tasks.is_empty() {
            u64::MAX
        } else {
            free_bytes
        };
        if let Some(worker) = self.find_worker(host) {
            worker.set_demand(demand);
            worker.set_free_bytes(free_bytes);
        }
    }

    /// Stores `leaves` that `peer` has pulled, and returns an estimate of their selected bytes.
    pub(in crate::links) fn store_block(
        &mut self,
        peer: PeerIndex,
        segment: SegmentId,
        leaves: &RangeSet,
    ) -> u64 {
        if leaves.is_empty() {
            return 0;
        }
        let (now, origin) = (self.queue.now(), self.peers[peer].host);
        let index = self.network.get_link_index(origin);
        let cache = &mut self.machines[index].cache;
        let (block, evicted) = cache.insert_block(now, segment, leaves.clone());
        let remaining = evicted
            .iter()
            .flat_map(|it| cache.find_blocks(it.segment, &it.bounds));
        let mut remaining = Vec::from_iter(remaining);
        remaining.retain(|other| !Rc::ptr_eq(other, &block));
        for host in self.machines[index].hosts.clone() {
            self.hosts[host].group.is_stale |= !evicted.is_empty();
            if let Some(worker) = self.find_worker(host) {
                (evicted.iter()).for_each(|it| worker.handle_evicted(it.segment, &it.bounds));
                let added = (host != origin).then_some(&block);
                (remaining.iter().chain(added))
                    .for_each(|it| worker.handle_cached(it.segment, &it.leaves));
            }
        }
        let tasks = self.machines[index].segment_tasks.remove(&segment);
        let tasks = tasks.unwrap_or_default();
        (tasks.iter()).for_each(|&task| self.offer_block(index, task, &block));
        self.machines[index].segment_tasks.insert(segment, tasks);
        let bytes = get_leaf_bytes(block.bounds.clone());
        let selected_bytes =
            (self.peers[peer].get_receiver().layout).count_selected_bytes(segment, bytes);
        selected_bytes.min(leaves.count() * cep_layout::LEAF_BYTES)
    }

    fn offer_block(&mut self, index: usize, task_index: usize, block: &Rc<Block>) {
        let share = self.machines[index].get_backlog_limit(self.get_machine_options(), task_index);
        let Machine {
            tasks,
            cache,
            backlog_bytes,
            ..
        } = &mut self.machines[index];
        let task = &mut tasks[task_index];
        *backlog_bytes -= task.backlog_bytes;
        task.add_block(self.queue.now(), cache, block, share);
        *backlog_bytes += task.backlog_bytes;
        self.hosts[task.host].group.is_stale |= task.update_saturation(share);
        self.queue_write(index, task_index);
    }

    fn queue_write(&mut self, index: usize, task_index: usize) {
        let Machine { tasks, cores, .. } = &mut self.machines[index];
        let task = &mut tasks[task_index];
        if task.is_due(self.queue.now()) && !std::mem::replace(&mut task.has_write_job, true) {
            cores.push_job(Job::Write(task_index));
        }
    }

    /// Returns what the cache of the agent `relay` has of `block`.
    pub(in crate::links) fn read_cached_block(
        &mut self,
        relay: PeerIndex,
        block: &BlockRequest,
    ) -> BlockOutcome {
        let index = self.network.get_link_index(self.peers[relay].host);
        let bounds = block.leaves.bounds().unwrap_or_default();
        let cached = (self.machines[index].cache).find_blocks(block.segment, &bounds);
        let parts = cached.iter().map(|it| it.leaves.intersect(&block.leaves));
        let served = parts.reduce(|left, right| left.union(&right));
        let served = served.unwrap_or_default();
        if served == block.leaves {
            return BlockOutcome::Complete;
        }
        let layout = &self.peers[relay].get_receiver().layout;
        let lacks_selected_leaf = block.leaves.subtract(&served).iter().any(|run| {
            (layout.find_selected_leaf(block.segment, run.start)).is_some_and(|it| it < run.end)
        });
        let reason = match lacks_selected_leaf {
            true => Absence::Unready,
            false => Absence::NotHeld,
        };
        BlockOutcome::Partial { served, reason }
    }

    /// Queues `job` for the cores of `host`.
    pub(in crate::links) fn push_job(&mut self, host: HostIndex, job: Job) {
        if matches!(job, Job::Send(_))
            && std::mem::replace(&mut self.hosts[host].group.has_send_job, true)
        {
            return;
        }
        let index = self.network.get_link_index(host);
        self.machines[index].cores.push_job(job);
        self.run_cores(index);
    }

    /// Starts the next job of a machine unless one is running.
    fn run_cores(&mut self, index: usize) {
        let (now, options) = (self.queue.now(), self.get_machine_options());
        let machine = &mut self.machines[index];
        let Some(job) = (!machine.cores.is_running)
            .then(|| machine.cores.pop_job())
            .flatten()
        else {
            return;
        };
        machine.cores.is_running = true;
        let (byte_count, rate) = match &job {
            Job::Send(host) => {
                let send_queue = &mut self.hosts[*host].send_queue;
                if options.reports_busy_cores {
                    send_queue.busy_since.get_or_insert(now);
                }
                let rate = match *host < self.workload.holders.len() {
                    true => options.get_holder_send_rate(*host),
                    false => options.send_rate,
                };
                (self.answer_first_pull(*host), rate)
            }
            Job::Receive(_, response) => match **response {
                Response::Blocks { payload_bytes, .. } => (payload_bytes, options.receive_rate),
                _ => (0, options.receive_rate),
            },
            Job::Write(task) => {
                let share = machine.get_backlog_limit(options, *task);
                let task = &mut machine.tasks[*task];
                machine.backlog_bytes -= task.backlog_bytes;
                let byte_count = task.take_batch();
                machine.backlog_bytes += task.backlog_bytes;
                task.first_byte_at = task.first_byte_at.or((byte_count > 0).then_some(now));
                self.hosts[task.host].group.is_stale |=
                    task.update_saturation(share) || byte_count == 0;
                (byte_count, options.write_rate)
            }
        };
        let duration =
            Duration::from_secs_f64((byte_count + JOB_OVERHEAD_BYTES) as f64 / rate as f64);
        self.machines[index].cores.record_cost(&job, duration);
        self.queue
            .schedule_after(duration, Event::JobEnd(index, job));
    }

    pub(in crate::links) fn handle_job_end(&mut self, index: usize, job: Job) {
        match job {
            Job::Send(host) => {
                self.hosts[host].group.has_send_job = false;
                self.run_send_queue(host);
            }
            Job::Receive(connection, response) => self.handle_response(connection, *response),
            Job::Write(task) => {
                self.machines[index].tasks[task].has_write_job = false;
                self.queue_write(index, task);
                self.complete_task(index, task);
            }
        }
        self.machines[index].cores.is_running = false;
        self.run_cores(index);
    }

    /// Ends a task if it lacks nothing, and then its host if that has no other.
    fn complete_task(&mut self, index: usize, task: usize) {
        let machine = &mut self.machines[index];
        let task = &mut machine.tasks[task];
        if !task.missing.is_empty() || task.completed_at.is_some() {
            return;
        }
        task.completed_at = Some(self.queue.now());
        machine.active_task_count -= 1;
        let host = &mut self.hosts[task.host];
        host.group.is_stale = true;
        let mut tasks = host.group.tasks.iter();
        if tasks.len() == host.node.tasks.len()
            && !host.is_excluded
            && tasks.all(|&task| machine.tasks[task].completed_at.is_some())
        {
            host.completed_at = Some(self.queue.now());
            self.incomplete_count -= 1;
            self.record_host_completion();
        }
    }

    /// Makes the tasks give up the segments whose holders have all ended, as they do with a confirmed report.
    pub(in crate::links) fn report_lost_segments(&mut self) {
        let is_running = |node: &cep_layout::NodeId| {
            self.peers[self.hosts[node.0 as usize].get_process()].is_alive
        };
        let version = &self.dataset.version;
        let lost = Vec::from_iter((0..version.manifest.segment_count()).filter(|&segment| {
            !version
                .placement
                .get_holders(segment)
                .iter()
                .any(is_running)
        }));
        for index in 0..self.machines.len() {
            for segment in &lost {
                let tasks = self.machines[index].segment_tasks.get(segment).cloned();
                for task_index in tasks.into_iter().flatten() {
                    let task = &mut self.machines[index].tasks[task_index];
                    let positions = task.positions.get_segment(*segment);
                    task.missing
                        .remove(positions.expect("it is selected").get_range());
                    self.complete_task(index, task_index);
                }
            }
        }
    }
}
