//! Runs the choice, the meters and the monitor against a fluid model of holders, on seeded scenarios.
//!
//! The model passes the same events as the pool. Each holder answers its pulls in order, and the
//! holders that send share the reader's link equally.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::{NodeId, SegmentRecord, VersionId};
use cep_messages::pull::{Absences, ProbeReply};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::monitor::{BlockList, HolderMonitor, MonitorAction, Reply};

const TICK: Duration = Duration::from_millis(10);
const PROBE_DELAY: Duration = Duration::from_secs(2);
const VERSION: VersionId = VersionId(1);
const BLOCK_BYTES: u64 = 256 << 10;
const FAST_BYTES_PER_S: u64 = 100_000_000;
const SEED_COUNT: u64 = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Behavior {
    /// It sends this many bytes per second. At 0 it only answers probes, like one with a long queue.
    Sending(u64),
    Paused,
    Refusing,
}

struct QueuedPull {
    block_id: usize,
    sent_at: Duration,
    remaining_bytes: u64,
}

struct ModelHolder {
    behavior: Behavior,
    queue: VecDeque<QueuedPull>,
    heard_at: Duration,
    sent_bytes: u64,
}

struct Block {
    id: usize,
    choice: SourceChoice,
    wait: Option<SourceWait>,
    poll_at: Duration,
    is_served: bool,
    is_failed: bool,
}

#[derive(Default)]
struct Model {
    now: Duration,
    link_bytes_per_s: u64,
    holders: Vec<ModelHolder>,
    meters: SourceMeters,
    monitor: HolderMonitor,
    block_count: usize,
    /// When the first holder becomes fast.
    recovery_at: Option<Duration>,
}

fn get_source(index: usize) -> Source {
    Source {
        address: SocketAddr::from(([127, 0, 0, 1], index as u16)),
        holder: Some(NodeId(index as _)),
    }
}

fn get_index(source: Source) -> usize {
    source.address.port().into()
}

impl Model {
    fn new(link_bytes_per_s: u64, behaviors: &[Behavior]) -> Self {
        let create_holder = |&behavior| ModelHolder {
            behavior,
            queue: VecDeque::new(),
            heard_at: Duration::ZERO,
            sent_bytes: 0,
        };
        Self {
            link_bytes_per_s,
            holders: behaviors.iter().map(create_holder).collect(),
            ..Self::default()
        }
    }

    /// Pulls `block_count` blocks at once, and returns the duration and whether all have arrived.
    /// A copy waits for silent holders, and a direct read does not.
    fn read_blocks(&mut self, block_count: usize, is_copy: bool) -> (Duration, bool) {
        let (started_at, ids) = (self.now, self.block_count..self.block_count + block_count);
        self.block_count = ids.end;
        let mut blocks = Vec::from_iter(ids.map(|id| Block {
            id,
            choice: SourceChoice::new((0..self.holders.len()).map(get_source), !is_copy),
            wait: None,
            poll_at: started_at,
            is_served: false,
            is_failed: false,
        }));
        while !blocks
            .iter()
            .all(|block| block.is_served || block.is_failed)
        {
            for block in &mut blocks {
                if !block.is_served && !block.is_failed && self.now >= block.poll_at {
                    self.poll_block(block, started_at, is_copy);
                }
            }
            self.advance_time(&mut blocks);
        }
        (
            self.now - started_at,
            blocks.iter().all(|block| block.is_served),
        )
    }

    fn poll_block(&mut self, block: &mut Block, started_at: Duration, is_copy: bool) {
        let now = self.now;
        block.poll_at = now + COMPARISON_DELAY;
        loop {
            match block.choice.poll_step(now, &mut self.meters, &self.monitor) {
                Step::Pull(source) => {
                    self.holders[get_index(source)].queue.push_back(QueuedPull {
                        block_id: block.id,
                        sent_at: now,
                        remaining_bytes: BLOCK_BYTES,
                    });
                    self.monitor.handle_attempt(now, source.holder.unwrap());
                    self.meters.set_waiting(now, source, true);
                    continue;
                }
                Step::Cancel(source) => {
                    self.cancel_pull(get_index(source), block.id);
                    continue;
                }
                Step::Wait => {}
                Step::Silent | Step::Exhausted if is_copy => {
                    let create =
                        || SourceWait::new(VERSION, started_at, list_blocks(), &block.choice);
                    let wait = block.wait.get_or_insert_with(create);
                    block.is_failed = wait.is_expired(now, &mut block.choice, &mut self.monitor);
                }
                Step::Silent | Step::Busy | Step::Exhausted => block.is_failed = true,
            }
            return;
        }
    }

    /// A response that the holder has begun to send arrives whole.
    fn cancel_pull(&mut self, index: usize, block_id: usize) {
        for pull in &mut self.holders[index].queue {
            if pull.block_id == block_id {
                pull.block_id = usize::MAX;
                pull.remaining_bytes %= BLOCK_BYTES;
            }
        }
    }

    fn advance_time(&mut self, blocks: &mut [Block]) {
        self.now += TICK;
        if self.recovery_at == Some(self.now) {
            self.holders[0].behavior = Behavior::Sending(FAST_BYTES_PER_S);
        }
        let is_sending = |holder: &&ModelHolder| {
            !holder.queue.is_empty() && matches!(holder.behavior, Behavior::Sending(1..))
        };
        let sender_count = self.holders.iter().filter(is_sending).count().max(1);
        for index in 0..self.holders.len() {
            let (source, node) = (get_source(index), NodeId(index as _));
            match self.holders[index].behavior {
                _ if self.holders[index].queue.is_empty() => {}
                Behavior::Paused => {}
                Behavior::Sending(rate) => {
                    let rate = rate.min(self.link_bytes_per_s / sender_count as u64);
                    self.send_bytes(index, rate * TICK.as_millis() as u64 / 1000, blocks);
                }
                Behavior::Refusing => {
                    self.monitor.handle_error(self.now, node);
                    for pull in std::mem::take(&mut self.holders[index].queue) {
                        for block in blocks.iter_mut().filter(|block| block.id == pull.block_id) {
                            block.choice.handle_end(source);
                            block.poll_at = self.now;
                        }
                    }
                }
            }
            let is_waiting = !self.holders[index].queue.is_empty();
            self.meters.set_waiting(self.now, source, is_waiting);
        }
        self.meters.remove_unused(self.now);
        while let Some(action) = self.monitor.poll_action() {
            self.execute_action(action);
        }
    }

    fn send_bytes(&mut self, index: usize, mut byte_count: u64, blocks: &mut [Block]) {
        let (now, source, node) = (self.now, get_source(index), NodeId(index as _));
        let oldest_pull_at = self.holders[index].queue.front().map(|pull| pull.sent_at);
        let is_probed = now >= self.holders[index].heard_at + PROBE_DELAY;
        let (is_reply, mut has_block) = (byte_count > 0 || is_probed, false);
        while byte_count > 0
            && let Some(pull) = self.holders[index].queue.front_mut()
        {
            let sent_bytes = byte_count.min(pull.remaining_bytes);
            (byte_count, pull.remaining_bytes) =
                (byte_count - sent_bytes, pull.remaining_bytes - sent_bytes);
            self.holders[index].sent_bytes += sent_bytes;
            self.meters.record_response(now, source, sent_bytes);
            let answered = self.holders[index]
                .queue
                .pop_front_if(|pull| pull.remaining_bytes == 0);
            let block_id = answered.map(|pull| pull.block_id);
            if let Some(block) = blocks.iter_mut().find(|block| Some(block.id) == block_id) {
                block.choice.handle_end(source);
                block.choice.handle_delivery(now, source, &mut self.meters);
                (block.is_served, has_block) = (true, true);
                (0..self.holders.len()).for_each(|other| self.cancel_pull(other, block.id));
            }
        }
        if is_reply {
            self.holders[index].heard_at = now;
            let reply = Reply {
                oldest_pull_at,
                has_pending_pulls: !self.holders[index].queue.is_empty(),
            };
            self.monitor.handle_reply(now, node, reply);
        }
        if has_block {
            self.monitor.handle_complete_response(now, node);
        }
    }

    fn execute_action(&mut self, action: MonitorAction) {
        let is_running =
            |node: NodeId| matches!(self.holders[node.0 as usize].behavior, Behavior::Sending(_));
        match action {
            MonitorAction::Ping { node, .. } if is_running(node) => {
                let reply = ProbeReply {
                    node: Some(node),
                    ..ProbeReply::default()
                };
                self.monitor
                    .handle_ping_result(self.now, node, self.now, Some(reply));
            }
            MonitorAction::ListAbsences { node, .. } if is_running(node) => {
                (self.monitor).handle_absences(
                    self.now,
                    node,
                    VERSION,
                    self.now,
                    Absences::default(),
                );
            }
            MonitorAction::Test(test) if is_running(test.node) => {
                self.monitor.handle_complete_response(self.now, test.node);
            }
            _ => {}
        }
    }

    /// Reads batches of `block_count` blocks for `duration_s`, and returns their durations.
    fn repeat_reads(
        &mut self,
        duration_s: u64,
        block_count: usize,
        is_copy: bool,
    ) -> Vec<Duration> {
        let (end, mut durations) = (self.now + Duration::from_secs(duration_s), Vec::new());
        while self.now < end {
            let (duration, is_complete) = self.read_blocks(block_count, is_copy);
            assert!(is_complete, "a read has failed at {:?}", self.now);
            durations.push(duration);
        }
        durations
    }
}

fn list_blocks() -> BlockList {
    let record = SegmentRecord {
        id: 0,
        file: 0,
        extent: (0..BLOCK_BYTES).into(),
        root: [0; 32],
        first_cell: 0,
        holders: Vec::new(),
    };
    BlockList::new([(record, (0..1024).into())])
}

fn draw_fault(random: &mut StdRng) -> Behavior {
    match random.random_range(0..4) {
        0 => Behavior::Paused,
        1 => Behavior::Refusing,
        2 => Behavior::Sending(0),
        _ => Behavior::Sending(random.random_range(1_000..1_000_000)),
    }
}

#[test]
fn readers_leave_slow_and_dead_holders_before_any_report() {
    for seed in 0..SEED_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let fault_count = random.random_range(1..4);
        let mut behaviors = Vec::from_iter((0..fault_count).map(|_| draw_fault(&mut random)));
        behaviors.push(Behavior::Sending(FAST_BYTES_PER_S));
        behaviors.shuffle(&mut random);
        let mut model = Model::new(FAST_BYTES_PER_S, &behaviors);

        let durations = model.repeat_reads(70, random.random_range(1..=16), random.random());

        let delayed = durations
            .iter()
            .filter(|&&duration| duration > COMPARISON_DELAY);
        let (lost, longest): (Duration, _) = (delayed.sum(), *durations.iter().max().unwrap());
        assert!(
            longest < Duration::from_secs(4) && lost < Duration::from_secs(10),
            "seed={seed} {behaviors:?} longest={longest:?} lost={lost:?}"
        );
    }
}

#[test]
fn link_that_is_slow_for_all_holders_carries_few_repeated_bytes() {
    for seed in 0..SEED_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let behaviors = vec![Behavior::Sending(FAST_BYTES_PER_S); random.random_range(2..5)];
        let mut model = Model::new(random.random_range(200_000..5_000_000), &behaviors);

        model.repeat_reads(120, random.random_range(1..=16), random.random());

        let sent_bytes: u64 = model.holders.iter().map(|holder| holder.sent_bytes).sum();
        let share = sent_bytes as f64 / (model.block_count as u64 * BLOCK_BYTES) as f64;
        assert!(share < 1.15, "seed={seed} share={share}");
    }
}

#[test]
fn holder_is_used_again_after_it_has_recovered() {
    for seed in 0..SEED_COUNT / 4 {
        let mut random = StdRng::seed_from_u64(seed);
        let (healthy, is_copy) = (Behavior::Sending(FAST_BYTES_PER_S), random.random());
        let mut model = Model::new(FAST_BYTES_PER_S, &[draw_fault(&mut random), healthy]);
        model.repeat_reads(random.random_range(2..40), 4, is_copy);
        model.holders[0].behavior = healthy;
        model.repeat_reads(32, 4, is_copy);

        let previous_bytes = model.holders[1].sent_bytes;
        model.repeat_reads(1, 4, is_copy);

        assert_eq!(model.holders[1].sent_bytes, previous_bytes, "seed={seed}");
    }
}

#[test]
fn only_source_is_awaited_while_its_bytes_arrive() {
    for is_copy in [false, true] {
        let mut model = Model::new(
            FAST_BYTES_PER_S,
            &[Behavior::Paused, Behavior::Sending(4_000)],
        );
        let (duration, is_complete) = model.read_blocks(2, is_copy);
        assert!(is_complete && duration > Duration::from_secs(120));
    }
}

#[test]
fn copy_outlasts_a_long_queue_and_a_short_outage_of_its_only_source() {
    let faults = [
        (Behavior::Sending(0), 300),
        (Behavior::Refusing, 12),
        (Behavior::Paused, 18),
    ];
    for (behavior, duration_s) in faults {
        let mut model = Model::new(FAST_BYTES_PER_S, &[behavior]);
        model.recovery_at = Some(Duration::from_secs(duration_s));
        let (duration, is_complete) = model.read_blocks(4, true);
        assert!(
            is_complete && duration.as_secs() < duration_s + 10,
            "{behavior:?} {duration:?}"
        );
    }
}

#[test]
fn silent_holders_end_a_direct_read_at_once_and_a_copy_at_the_time_of_a_report() {
    for holder_count in 1..5 {
        let behaviors = vec![Behavior::Paused; holder_count];
        let mut model = Model::new(FAST_BYTES_PER_S, &behaviors);
        let (duration, is_complete) = model.read_blocks(1, false);
        assert!(!is_complete && (SILENCE_TIMEOUT..2 * SILENCE_TIMEOUT).contains(&duration));
        assert_eq!(model.read_blocks(1, false), (TICK, false));

        let (duration, is_complete) = Model::new(FAST_BYTES_PER_S, &behaviors).read_blocks(4, true);
        assert!(
            !is_complete && (20..25).contains(&duration.as_secs()),
            "{duration:?}"
        );
    }
}

#[test]
fn busy_cache_ends_the_choice_and_failed_cache_leaves_it_to_the_holder() {
    let (now, mut meters, monitor) = (
        Duration::ZERO,
        SourceMeters::default(),
        HolderMonitor::default(),
    );
    let (holder, address) = (get_source(0), get_source(1).address);
    let cache = Source {
        address,
        holder: None,
    };
    let refer = |meters: &mut SourceMeters| {
        let mut choice = SourceChoice::new([holder], true);
        assert_eq!(choice.poll_step(now, meters, &monitor), Step::Pull(holder));
        choice.handle_referral(holder, Some(address));
        (choice.poll_step(now, meters, &monitor), choice)
    };
    let (step, mut choice) = refer(&mut meters);
    assert_eq!(step, Step::Pull(cache));
    choice.handle_busy(now, cache, &mut meters);
    assert_eq!(choice.poll_step(now, &mut meters, &monitor), Step::Busy);
    assert_eq!(refer(&mut meters).0, Step::Busy);

    meters.add_penalty(now, cache, Penalty::Failed);
    assert_eq!(refer(&mut meters).0, Step::Pull(holder));
}
