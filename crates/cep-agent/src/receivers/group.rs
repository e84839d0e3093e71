//! The receiver of some tasks. It goes on relaying from the cache after they have ended.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use cep_core::monitor::CHECK_INTERVAL;
use cep_core::worker::{Demand, Worker};
use cep_layout::RangeSet;
use cep_messages::session::{AgentRegistration, Registration};
use cep_messages::share::Share;
use cep_peer::internal::{Attachment, AttachmentEvent, Receiver};
use cep_peer::{Holders, ResolvedQuery};
use cep_store::worker::OutputForm;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use super::Upstream;
use super::layouts::Footprint;
use super::store::{CacheEvent, CacheStore};
use crate::host::{Group, GroupStatus, Host, Subscription};

/// The shortest interval between two updates of the demand, and its ratio to the time of one.
const MIN_DEMAND_INTERVAL: Duration = Duration::from_millis(2);
const DEMAND_INTERVAL_FACTOR: u32 = 20;
/// An idle receiver lasts this share of its replacement delay, which bounds the leader's work for a host.
const IDLE_DELAY_DIVISOR: u32 = 8;
/// How long a retired receiver lets its pulls, and those of its children, finish.
const DRAIN_DURATION: Duration = Duration::from_secs(1);
/// A receiver without tasks ends when it has answered no pull for this long.
const RELAY_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a new receiver waits for the address of the range server, which needs a leader.
const RELAY_ADDRESS_TIMEOUT: Duration = Duration::from_secs(1);

impl Group {
    pub(super) fn new(
        footprint: Footprint,
        replacement_delay: Duration,
        group_changed: Arc<Notify>,
    ) -> Arc<Self> {
        Arc::new(Self {
            footprint,
            peer: AgentRegistration::derive_peer(rand::random()),
            replacement_delay,
            replaceable_at: Mutex::new(Instant::now() + replacement_delay),
            expeditable_at: Instant::now() + replacement_delay / IDLE_DELAY_DIVISOR,
            receiver: OnceLock::new(),
            tasks: Mutex::default(),
            demand_changed: Notify::new(),
            group_changed,
            has_lost_task: AtomicBool::new(false),
            is_intact: AtomicBool::new(true),
            retirement: CancellationToken::new(),
        })
    }

    pub(super) fn get_replaceable_at(&self) -> Instant {
        *self.replaceable_at.lock()
    }

    /// Ends its replacement delay if its receiver has nothing to pull, and so no assignment to lose.
    /// Returns whether it has.
    pub(super) fn expedite_if_idle(&self, now: Instant) -> bool {
        let mut replaceable_at = self.replaceable_at.lock();
        let is_expedited = now < *replaceable_at && now >= self.expeditable_at && self.is_idle();
        if is_expedited {
            *replaceable_at = now;
        }
        is_expedited
    }

    /// Keeps it until at least `time`, unless its receiver has nothing to pull.
    pub(super) fn postpone_replacement(&self, time: Instant) {
        if !self.is_idle() {
            let mut replaceable_at = self.replaceable_at.lock();
            *replaceable_at = time.max(*replaceable_at);
        }
    }

    fn is_idle(&self) -> bool {
        (self.receiver.get().and_then(Weak::upgrade))
            .is_some_and(|receiver| !receiver.inspect(Worker::has_open_demand))
    }

    /// Makes it pull for `task`, unless it has been retired.
    pub(super) fn add_task(self: &Arc<Self>, task: &Arc<Subscription>) -> bool {
        let mut tasks = self.tasks.lock();
        if self.retirement.is_cancelled() {
            return false;
        }
        task.set_group(self);
        tasks.retain(|other| !Arc::ptr_eq(other, task));
        tasks.push(task.clone());
        self.demand_changed.notify_one();
        true
    }

    /// Returns the tasks that lack bytes.
    pub(super) fn list_tasks(&self) -> Vec<Arc<Subscription>> {
        let mut tasks = self.tasks.lock();
        tasks.retain(|task| task.is_in_group(self) && task.is_active());
        tasks.clone()
    }

    /// A task has ended. If it `has_failed`, the selection has leaves that nobody needs.
    pub fn handle_departure(&self, has_failed: bool) {
        if has_failed {
            self.has_lost_task.store(true, Ordering::Relaxed);
            self.group_changed.notify_one();
        }
        self.demand_changed.notify_one();
    }

    pub(crate) fn has_lost_task(&self) -> bool {
        self.has_lost_task.load(Ordering::Relaxed)
    }

    /// Returns whether each selected leaf is cached or needed, so that a further task adds no pull of others.
    pub(crate) fn is_intact(&self) -> bool {
        self.is_intact.load(Ordering::Relaxed) && !self.has_lost_task()
    }

    /// Its tasks have moved to other groups. It stays a relay unless one of those `covers` it.
    pub(super) fn handle_replacement(&self, is_covered: bool) {
        self.is_intact.store(false, Ordering::Relaxed);
        self.has_lost_task.store(false, Ordering::Relaxed);
        self.demand_changed.notify_one();
        if is_covered {
            self.retire_if_idle();
        }
    }

    pub(super) fn retire_if_idle(&self) {
        let mut tasks = self.tasks.lock();
        tasks.retain(|task| task.is_in_group(self) && task.is_active());
        if tasks.is_empty() {
            self.retirement.cancel();
        }
    }

    /// Pulls and relays until the group is retired, or its session has ended.
    pub(super) async fn run(self: Arc<Self>, upstream: Arc<Upstream>) {
        let _ = timeout(RELAY_ADDRESS_TIMEOUT, upstream.host.relay.wait()).await;
        if let Some(mut receiver) = GroupReceiver::start(self.clone(), &upstream) {
            receiver.run().await;
        }
        let mut tasks = self.tasks.lock();
        self.retirement.cancel();
        let remaining = tasks
            .drain(..)
            .filter(|task| task.is_in_group(&self) && task.is_active());
        remaining.for_each(|task| task.end.cancel());
    }
}

struct GroupReceiver {
    group: Arc<Group>,
    host: Arc<Host>,
    attachment: Attachment,
    events: mpsc::UnboundedReceiver<CacheEvent>,
    is_relay: bool,
    /// Whether it has tasks, and so counts in [`Host::active_receiver_count`].
    is_active: bool,
    /// The positions that were deferred at the last update.
    deferred: RangeSet,
}

impl GroupReceiver {
    /// Returns none if the tasks have ended meanwhile.
    fn start(group: Arc<Group>, upstream: &Upstream) -> Option<Self> {
        let (host, layout, tasks) = (&upstream.host, &group.footprint.layout, group.list_tasks());
        let oldest = tasks.iter().max_by_key(|task| task.get_age())?;
        let (sender, events) = mpsc::unbounded_channel();
        let store = Arc::new(CacheStore {
            host: host.clone(),
            layout: layout.clone(),
            id: group.peer.0,
            events: sender,
        });
        let observer: Weak<CacheStore> = Arc::downgrade(&store);
        host.cache.add_observer(layout, observer);
        let blocks = store.list_blocks();
        let share = Share::new(
            upstream.client.endpoint().identity().get_owner(),
            &oldest.job,
        );
        let (pool, runtime) = (upstream.pool.clone(), host.data_runtime.clone());
        let receiver = Receiver::new(
            layout.clone(),
            store,
            pool,
            runtime,
            None,
            share,
            oldest.get_age(),
        );
        receiver.0.update(|worker, _| {
            worker.set_free_bytes(0);
            (blocks.iter()).for_each(|block| worker.handle_cached(block.record.id, block.leaves()));
        });
        let relay = host.relay.get().cloned().flatten();
        relay
            .iter()
            .for_each(|(server, _)| server.add_relay(Some(group.peer), receiver.0.clone()));
        let (server, address) = relay.unzip();
        let registration = Registration::Agent(AgentRegistration {
            id: group.peer.0,
            version: layout.version().get_catalog_id(),
            selection: layout.selection().clone(),
            address,
            job: oldest.job.clone(),
        });
        let query = ResolvedQuery {
            layout: layout.clone(),
            holders: Holders(
                tasks
                    .iter()
                    .flat_map(|task| task.holders.0.clone())
                    .collect(),
            ),
            form: OutputForm::Packed,
        };
        let mut receiver = Self {
            attachment: Attachment::new(
                upstream.client.clone(),
                registration,
                &query,
                receiver,
                server,
            ),
            group,
            host: host.clone(),
            events,
            is_relay: address.is_some(),
            is_active: false,
            deferred: RangeSet::new(),
        };
        receiver.update_demand();
        // It may be replaced before its first periodic check.
        (receiver.attachment.receiver).update(Worker::request_check);
        receiver.update_status();
        let _ = (receiver.group.receiver).set(Arc::downgrade(&receiver.attachment.receiver));
        Some(receiver)
    }

    async fn run(&mut self) {
        let group = self.group.clone();
        let (mut events, mut drained_at) = (Vec::new(), None);
        let (mut is_stale, mut updatable_at, mut checked_at) =
            (false, Instant::now(), Instant::now());
        loop {
            tokio::select! {
                event = self.attachment.next_event() => if let AttachmentEvent::Failed(error) = event {
                    if error.is_version_removed {
                        self.host.cache.remove_version(group.footprint.layout.version().id);
                    }
                    return tracing::info!("a receiver has ended: {error}");
                },
                _ = self.events.recv_many(&mut events, 1024) => is_stale |= self.apply_events(&mut events),
                () = group.demand_changed.notified(), if !is_stale => is_stale = true,
                () = sleep_until(updatable_at), if is_stale => {}
                () = group.retirement.cancelled(), if drained_at.is_none() => {
                    (is_stale, drained_at) = (true, Some(Instant::now() + DRAIN_DURATION));
                }
                () = sleep_until(drained_at.unwrap_or(updatable_at)), if drained_at.is_some() => return,
            }
            let now = Instant::now();
            if now >= checked_at + CHECK_INTERVAL {
                checked_at = now;
                // The shares of the tasks change with their number, and a position may have left its flight.
                is_stale |= self.is_active
                    || self
                        .attachment
                        .receiver
                        .inspect(Worker::get_completion)
                        .is_none();
                self.update_status();
            }
            if is_stale && now >= updatable_at {
                self.update_demand();
                let interval = MIN_DEMAND_INTERVAL.max(now.elapsed() * DEMAND_INTERVAL_FACTOR);
                (is_stale, updatable_at) = (false, now + interval.min(CHECK_INTERVAL));
            }
        }
    }

    /// Returns whether a block was evicted.
    fn apply_events(&self, events: &mut Vec<CacheEvent>) -> bool {
        let (mut has_eviction, mut remaining) = (false, Vec::new());
        let layout = &self.group.footprint.layout;
        for event in events.iter() {
            // Other blocks may have leaves within the same bounds. A later eviction has a later event.
            if let CacheEvent::Evicted(segment, leaves) = event
                && let Some(record) = layout.get_segment(*segment)
            {
                has_eviction = true;
                remaining.extend((self.host.cache).find_blocks(
                    layout.version().into(),
                    record,
                    &leaves.clone().into(),
                ));
            }
        }
        self.attachment.receiver.update(|worker, _| {
            for event in events.drain(..) {
                match event {
                    CacheEvent::Inserted(segment, leaves) => worker.handle_cached(segment, &leaves),
                    CacheEvent::Evicted(segment, leaves) => worker.handle_evicted(segment, &leaves),
                }
            }
            (remaining.iter())
                .for_each(|block| worker.handle_cached(block.record.id, block.leaves()));
        });
        has_eviction
    }

    fn update_demand(&mut self) {
        let tasks = self.group.list_tasks();
        self.set_active(!tasks.is_empty());
        let demands = Vec::from_iter(tasks.iter().map(|task| task.get_demand()));
        let needed: RangeSet = demands.iter().flat_map(|demand| &demand.needed).collect();
        let free_bytes: u64 = demands.iter().map(|demand| demand.free_bytes).sum();
        let are_streams = demands.iter().all(|demand| demand.is_stream);
        // While all outputs are behind, the assignments wait, as those of a worker with a slow disk do.
        if free_bytes > 0 || are_streams {
            self.deferred =
                needed.subtract(&demands.iter().flat_map(|demand| &demand.open).collect());
        }
        let receiver_count = self
            .host
            .active_receiver_count
            .load(Ordering::Relaxed)
            .max(1)
            + usize::from(!self.host.fetches.is_empty());
        let host_limit = (self.host.peer.download_limit).map(|limit| limit / receiver_count as u64);
        let task_limits = tasks.iter().map(|task| task.download_limit);
        let task_limit = task_limits
            .reduce(|left, right| Some(left?.saturating_add(right?)))
            .flatten();
        let demand = Demand {
            needed,
            deferred: self.deferred.clone(),
            ordered_bytes: are_streams.then_some(free_bytes),
            download_limit: host_limit.into_iter().chain(task_limit).min(),
        };
        self.attachment.receiver.update(|worker, _| {
            worker.set_demand(demand);
            // Without tasks, only the positions that were in flight stay missing. If their pulls end
            // without them, a child would wait for the next pull until its deferral times out.
            worker.set_free_bytes(if tasks.is_empty() {
                u64::MAX
            } else {
                free_bytes
            });
            (self.group.is_intact).fetch_and(worker.is_cached_or_missing(), Ordering::Relaxed);
        });
    }

    fn set_active(&mut self, is_active: bool) {
        let count = &self.host.active_receiver_count;
        match (std::mem::replace(&mut self.is_active, is_active), is_active) {
            (false, true) => _ = count.fetch_add(1, Ordering::Relaxed),
            (true, false) => {
                count.fetch_sub(1, Ordering::Relaxed);
                self.group.group_changed.notify_one();
            }
            _ => {}
        }
    }

    fn update_status(&self) {
        let receiver = &self.attachment.receiver;
        if self.is_active {
            let describe = |worker: &Worker| {
                Some(Arc::new(GroupStatus {
                    evidence: worker.get_holder_evidence()?,
                    uncached: worker.get_unsupported(),
                    stall: worker.describe_stall(),
                    idle_time: worker.get_idle_time(),
                    checked_at: Instant::now(),
                }))
            };
            if let Some(status) = receiver.inspect(describe) {
                (self.group.list_tasks().iter()).for_each(|task| task.set_status(status.clone()));
            }
        } else if !self.is_relay || receiver.get_idle_duration() >= RELAY_TIMEOUT {
            self.group.retire_if_idle();
        }
    }
}

impl Drop for GroupReceiver {
    fn drop(&mut self) {
        self.set_active(false);
        self.attachment.receiver.stop();
        (self.attachment.receiver).update(|worker, _| worker.clear_demand());
    }
}
