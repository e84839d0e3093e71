//! One transfer of one task. It gets each cached block that it needs, whoever has pulled that.
//!
//! Its *backlog* is what the cache has for it. While that exceeds its limit, nothing more
//! is pulled for it. A stream instead has its window pulled, since it needs the earliest bytes first.

mod prefetch;
pub(crate) mod queue;
mod sender;

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cep_core::monitor::HolderEvidence;
use cep_core::worker::{
    MIN_SHARE_BYTES, Positions, Stall, StallReason, compute_backlog_limit, compute_backlog_share,
};
use cep_layout::RangeSet;
use cep_peer::internal::agent_protocol::{DemandChange, Status, Subscribe};
use cep_session::agent::{AGENT_HEARTBEAT_INTERVAL, AgentReader, AgentWriter};
use cep_session::run_blocking;
use cep_transport::{Error, RateLimiter};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior, interval_at};
use tokio_util::sync::CancellationToken;

use crate::cache::{Block, Observer};
use crate::credentials::Credential;
use crate::host::{Host, Subscription, SubscriptionState};
use crate::receivers::{Group, GroupStatus};
use queue::Batch;
pub(crate) use sender::send_blocks;

/// How a backlog is collected before it is sent. A task's CPU time depends on the number of its wake-ups,
/// writes and syncs, and blocks that arrive apart are often adjacent.
struct BatchPolicy {
    /// A backlog of this size is sent at once, and so is one that has all that the task can take.
    max_bytes: u64,
    /// A smaller one waits for this share of the subscription's age, up to the limit.
    delay_divisor: u32,
    max_delay: Duration,
}

const DOWNLOAD_POLICY: BatchPolicy = BatchPolicy {
    max_bytes: 4 << 20,
    delay_divisor: 8,
    max_delay: Duration::from_secs(1),
};
const STREAM_POLICY: BatchPolicy = BatchPolicy {
    max_bytes: 256 << 10,
    delay_divisor: 64,
    max_delay: Duration::from_millis(200),
};
/// A stream with a smaller window would wait for each batch, since nothing more is pulled until it is sent.
const MIN_BATCHED_WINDOW_BYTES: u64 = 1 << 20;

/// What one task wants its receiver to pull.
pub(crate) struct TaskDemand {
    pub needed: RangeSet,
    /// Those of `needed` that may be pulled now.
    pub open: RangeSet,
    /// The limit of the bytes in flight.
    pub free_bytes: u64,
    pub is_stream: bool,
}

/// Ends a subscription, also if its connection's task is cancelled.
struct Registration(u128, Arc<Subscription>);

impl Drop for Registration {
    fn drop(&mut self) {
        self.1.host.subscriptions.set(self.0, None);
        self.1.end.cancel();
        let mut state = self.1.state.lock();
        let has_failed = !std::mem::take(&mut state.queue).missing.is_empty();
        self.1.update_saturation(&mut state);
        if let Some(group) = state.group.upgrade() {
            group.handle_departure(has_failed);
        }
    }
}

/// Runs a subscription until its task closes the connection.
pub(crate) async fn serve_subscription(
    credential: &Arc<Credential>,
    mut reader: AgentReader,
    mut writer: AgentWriter,
) -> Result<(), Error> {
    let (host, mut request): (_, Subscribe) = (&credential.host, reader.read().await?);
    let version = request.layout.version().name.clone();
    let mut grants = credential.client.endpoint().grants().watch_changes();
    if !credential.may_read(&version) {
        return Ok(());
    }
    let needed = std::mem::take(&mut request.needed);
    let (token, subscription) = (
        rand::random(),
        Arc::new(Subscription::new(host.clone(), request)),
    );
    host.subscriptions.set(token, Some(subscription.clone()));
    let _registration = Registration(token, subscription.clone());
    let observer: Weak<Subscription> = Arc::downgrade(&subscription);
    host.cache.add_observer(&subscription.layout, observer);
    writer.send(&subscription.get_status(token)).await?;
    let add_task = || credential.receivers.add_task(subscription.clone());
    let mut is_prefetching = subscription.add_needed(&needed);
    let mut prefetch = std::pin::pin!(subscription.prefetch(credential, &needed));
    let mut heartbeats = interval_at(cep_session::get_next_tick(), AGENT_HEARTBEAT_INTERVAL);
    heartbeats.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let follow_task = async {
        loop {
            tokio::select! {
                () = subscription.end.cancelled() => return Ok(()),
                () = &mut prefetch, if is_prefetching => {
                    is_prefetching = false;
                    add_task();
                }
                _ = heartbeats.tick() => writer.send(&subscription.get_status(token)).await?,
                change = reader.read() => match change? {
                    DemandChange::Lost(positions) => {
                        if subscription.add_needed(&positions) && !is_prefetching {
                            add_task();
                        }
                    }
                    DemandChange::Admitted(offsets) => subscription.move_window(offsets),
                },
            }
        }
    };
    // Separate, so that a task which reads no status cannot postpone the end.
    let denial = async { while grants.changed().await.is_ok() && credential.may_read(&version) {} };
    tokio::select! {
        result = follow_task => result,
        () = denial => Ok(()),
        never = subscription.fetch_while_waiting(credential) => match never {},
    }
}

impl Observer for Subscription {
    fn handle_insertion(&self, block: &Arc<Block>, _: Option<u64>) {
        let mut state = self.state.lock();
        let pinned_bytes = 2 * self.get_backlog_limit(&state);
        if state.queue.add_block(&self.positions, block, pinned_bytes) {
            self.update_saturation(&mut state);
            self.schedule_batch(&mut state);
        }
    }
}

impl Subscription {
    fn new(host: Arc<Host>, request: Subscribe) -> Self {
        let positions = Positions::new(request.layout.clone());
        let mut state = SubscriptionState::default();
        if let Some(stream) = &request.stream {
            state.queue.deferred = positions.select_from_packed_offset(stream.admitted.end);
        }
        state.stream = request.stream;
        Self {
            host,
            cells: request.layout.get_cells(),
            layout: request.layout,
            positions,
            holders: request.holders,
            job: request.job,
            download_limit: request.download_limit,
            limiter: RateLimiter::new(request.download_limit),
            started_at: Instant::now(),
            waited: request.waited,
            state: Mutex::new(state),
            due_changed: Notify::new(),
            end: CancellationToken::new(),
        }
    }

    /// Returns for how long its task has been waiting.
    pub fn get_age(&self) -> Duration {
        self.waited.saturating_add(self.started_at.elapsed())
    }

    /// Returns whether it lasts, and has yet to send something.
    pub fn is_active(&self) -> bool {
        !self.end.is_cancelled() && !self.state.lock().queue.missing.is_empty()
    }

    pub fn is_stream(&self) -> bool {
        self.state.lock().stream.is_some()
    }

    /// Returns whether it only watches for losses, and takes no byte.
    pub fn is_monitor(&self) -> bool {
        (self.state.lock().stream.as_ref()).is_some_and(|stream| stream.window_bytes == 0)
    }

    pub fn set_group(&self, group: &Arc<Group>) {
        self.state.lock().group = Arc::downgrade(group);
    }

    pub fn set_status(&self, status: Arc<GroupStatus>) {
        self.state.lock().status = Some(status);
    }

    /// Returns whether `group` is the one that pulls for it.
    pub fn is_in_group(&self, group: &Group) -> bool {
        std::ptr::eq(self.state.lock().group.as_ptr(), group)
    }

    fn get_share(&self) -> u64 {
        let task_count = self.host.subscriptions.count.load(Ordering::Relaxed);
        self.limit_backlog(compute_backlog_share(
            self.host.cache.capacity_bytes(),
            task_count,
        ))
    }

    fn get_backlog_limit(&self, state: &SubscriptionState) -> u64 {
        if state.stream.is_some() {
            return self.get_share();
        }
        let subscriptions = &self.host.subscriptions;
        self.limit_backlog(compute_backlog_limit(
            self.host.cache.capacity_bytes(),
            subscriptions.count.load(Ordering::Relaxed),
            subscriptions.backlog_bytes.load(Ordering::Relaxed) - state.counted_backlog_bytes,
        ))
    }

    /// A task with a download limit leaves the link to others.
    fn limit_backlog(&self, byte_count: u64) -> u64 {
        (self.download_limit).map_or(byte_count, |limit| {
            byte_count.min(limit.max(MIN_SHARE_BYTES))
        })
    }

    /// Adds `needed` to the missing positions, and queues their cached blocks. Returns whether it has
    /// become active, and so needs a receiver.
    fn add_needed(self: &Arc<Self>, needed: &RangeSet) -> bool {
        // Under one lock: a group drops a task as soon as it lacks nothing.
        let was_active = {
            let mut state = self.state.lock();
            let was_active = !state.queue.missing.is_empty();
            if !was_active {
                (state.status, state.activated_at) = (None, Some(Instant::now()));
            }
            state.queue.missing.extend(needed.iter());
            was_active
        };
        for (segment, range) in needed.iter().flat_map(|range| self.positions.split(range)) {
            let (version, leaves) = (
                self.layout.version().into(),
                segment.to_leaves(&range).into(),
            );
            for block in self
                .host
                .cache
                .find_blocks(version, segment.record, &leaves)
            {
                self.handle_insertion(&block, None);
            }
        }
        self.wake_group(&self.state.lock());
        !was_active && !needed.is_empty()
    }

    fn move_window(&self, admitted: std::ops::Range<u64>) {
        let mut state = self.state.lock();
        state.queue.deferred = self.positions.select_from_packed_offset(admitted.end);
        state
            .stream
            .iter_mut()
            .for_each(|stream| stream.admitted.clone_from(&admitted));
        self.wake_group(&state);
        self.set_due(&mut state, Instant::now());
    }

    /// Decides when the backlog, which has grown, is due.
    fn schedule_batch(&self, state: &mut SubscriptionState) {
        let now = Instant::now();
        if state.due_at.is_none() {
            let policy = match &state.stream {
                None => DOWNLOAD_POLICY,
                Some(stream) if stream.task_window_bytes >= MIN_BATCHED_WINDOW_BYTES => {
                    STREAM_POLICY
                }
                Some(_) => return self.set_due(state, now),
            };
            let max_bytes = policy.max_bytes.min(self.get_backlog_limit(state) / 2);
            state.batch_bytes = state.queue.count_admitted_bytes(&self.positions, max_bytes);
            let delay = (now - self.started_at) / policy.delay_divisor;
            self.set_due(state, now + delay.min(policy.max_delay));
        }
        if state.queue.backlog_bytes >= state.batch_bytes {
            self.set_due(state, now);
        }
    }

    fn set_due(&self, state: &mut SubscriptionState, time: Instant) {
        if state.due_at.is_none_or(|due_at| time < due_at) {
            state.due_at = Some(time);
            self.due_changed.notify_one();
        }
    }

    /// Takes the leaves of the next frame.
    fn take_batch(&self, leaf_limit: u64) -> Batch {
        let mut state = self.state.lock();
        let backlog_bytes = state.queue.backlog_bytes;
        let batch = state.queue.take_batch(&self.positions, leaf_limit);
        if !batch.pieces.is_empty() {
            state.sent_at = Some(Instant::now());
        }
        self.update_saturation(&mut state);
        // The last leaves end its demand, and evicted ones renew it.
        if state.queue.backlog_bytes != backlog_bytes
            && (batch.pieces.is_empty() || state.queue.missing.is_empty())
        {
            self.wake_group(&state);
        }
        match state.queue.has_admitted() {
            true => self.due_changed.notify_one(),
            false => state.due_at = None,
        }
        batch
    }

    /// Queues the copy in memory of `block`, which is in a file. If that fails, `block` has left the
    /// cache, and so is pulled again.
    async fn load_block(self: &Arc<Self>, block: Arc<Block>) {
        let subscription = self.clone();
        run_blocking(move || {
            if let Some(copy) = subscription.host.cache.load_block(&block) {
                subscription.handle_insertion(&copy, None);
                subscription.set_due(&mut subscription.state.lock(), Instant::now());
            }
        })
        .await;
    }

    fn update_saturation(&self, state: &mut SubscriptionState) {
        let backlog_bytes = state.queue.backlog_bytes;
        let counted_bytes = std::mem::replace(&mut state.counted_backlog_bytes, backlog_bytes);
        (self.host.subscriptions.backlog_bytes)
            .fetch_add(backlog_bytes.wrapping_sub(counted_bytes), Ordering::Relaxed);
        let limit_bytes = self.get_backlog_limit(state) / if state.is_saturated { 2 } else { 1 };
        let is_saturated = state.stream.is_none() && state.queue.backlog_bytes >= limit_bytes;
        if std::mem::replace(&mut state.is_saturated, is_saturated) != is_saturated {
            self.wake_group(state);
        }
    }

    fn wake_group(&self, state: &SubscriptionState) {
        (state.group.upgrade()).inspect(|group| group.demand_changed.notify_one());
    }

    pub fn get_demand(&self) -> TaskDemand {
        let (state, share) = (self.state.lock(), self.get_share());
        let needed: RangeSet = state.queue.missing.iter().cloned().collect();
        let (open, free_bytes) = match &state.stream {
            Some(stream) => {
                // The task's own window shows how many packed bytes fit into a window.
                let window_bytes = stream
                    .window_bytes
                    .min(2 * share)
                    .max(stream.task_window_bytes);
                let factor = window_bytes as f64 / stream.task_window_bytes.max(1) as f64;
                let length = stream.admitted.end.saturating_sub(stream.admitted.start);
                let end = (stream.admitted.start).saturating_add((length as f64 * factor) as u64);
                let deferred = self
                    .positions
                    .select_from_packed_offset(end.max(stream.admitted.end));
                (needed.subtract(&deferred), window_bytes / 2)
            }
            None if state.is_saturated => (RangeSet::new(), 0),
            None => (needed.clone(), share),
        };
        TaskDemand {
            needed,
            open,
            free_bytes,
            is_stream: state.stream.is_some(),
        }
    }

    fn get_status(&self, token: u128) -> Status {
        let (is_monitor, state) = (self.is_monitor(), self.state.lock());
        let (reason, nodes) = (StallReason::Queued, Vec::new());
        let mut status = Status {
            token,
            evidence: HolderEvidence::default(),
            uncached: RangeSet::new(),
            stall: Stall { reason, nodes },
            receiver: state.group.upgrade().map(|group| group.peer),
            idle_time: None,
        };
        if state.queue.missing.is_empty() {
            return status;
        }
        let Some(group) = &state.status else {
            status.evidence.silence = state.activated_at.map_or(Duration::ZERO, |it| it.elapsed());
            return status;
        };
        let select_missing = |positions: &RangeSet| -> RangeSet {
            let clip = |range| cep_core::worker::clip_positions(&state.queue.missing, range);
            let missing = positions.iter().flat_map(clip);
            let parts = missing.flat_map(|range| self.positions.split(range));
            let selected =
                parts.filter(|(segment, range)| self.positions.has_selected_leaf(*segment, range));
            selected.map(|(_, range)| range).collect()
        };
        let age = group.checked_at.elapsed();
        status.uncached = select_missing(&group.uncached);
        status.evidence = HolderEvidence {
            silence: group.evidence.silence + age,
            // The reads that a monitor watches get the cached bytes.
            unsupported: match is_monitor {
                true => status.uncached.clone(),
                false => select_missing(&group.evidence.unsupported),
            },
            unsupported_age: group.evidence.unsupported_age + age,
            overdue_nodes: group.evidence.overdue_nodes.clone(),
        };
        if group.stall.reason != StallReason::NoSource || !status.uncached.is_empty() {
            status.stall = group.stall.clone();
        }
        status.idle_time = Some(group.idle_time + age);
        status
    }
}
