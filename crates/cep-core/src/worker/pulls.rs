//! Issues pulls within the windows.
//!
//! Two windows bound the outstanding bytes. The receiver's window prevents incast on its own
//! link. Each source's window keeps a slow source from occupying all of that.

use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::LEAF_BYTES;

use super::admission::{CONGESTED_PULL_BYTES, NEW_HOLDER_DURATION};
use super::assignment::AssignmentKey;
use super::sources::SourceState;
use super::window::{
    MAX_QUEUED_BYTES, PullLimits, get_queue_extension, get_source_pull_limit, get_window_limit,
};
use super::{Action, OutstandingPull, PlannedPull, Worker};

/// The unused time that a download limit carries over.
const LIMIT_BURST: Duration = Duration::from_millis(20);

impl Worker {
    /// Gives the free window to the assignments in order of priority.
    pub(super) fn issue_pulls(&mut self, now: Duration) {
        self.may_pull = false;
        let extension = self.get_horizon_extension();
        let mut recent_bytes = self.window.get_bytes(now, extension);
        if recent_bytes > MAX_QUEUED_BYTES {
            let path_bytes = self.sources.count_path_bytes(now, extension);
            recent_bytes = recent_bytes.min(get_window_limit(path_bytes));
        }
        let limits = PullLimits::new(
            recent_bytes,
            self.rate_meter.get_bytes_per_s(),
            self.timer_delay,
        );
        let mut free_bytes = self.count_free_bytes(now, limits);
        // Children may be waiting for the edges that a fallback supplies, so fallbacks go first.
        let sources = self.assignments.iter().flat_map(|(&key, assignment)| {
            let sources = assignment.sources.iter().enumerate().rev();
            sources
                .filter(|(_, assigned)| !assigned.pending.is_empty())
                .map(move |(index, _)| (key, index))
        });
        for (key, source_index) in sources.collect::<Vec<_>>() {
            while free_bytes > 0 {
                if now < self.next_pull_at {
                    self.may_pull = true;
                    return;
                }
                let Some(byte_count) = self.issue_pull(now, key, source_index, limits) else {
                    break;
                };
                free_bytes = free_bytes.saturating_sub(byte_count);
                self.next_pull_at = self.next_pull_at.max(now.saturating_sub(LIMIT_BURST))
                    + self.get_limited_duration(byte_count);
            }
        }
    }

    /// Returns the time that the windows cover beyond a round trip and the basic queue target. A
    /// pull's wait in this host's own uplink fills no downlink.
    fn get_horizon_extension(&self) -> Duration {
        self.request_delay + get_queue_extension(self.rate_meter.get_bytes_per_s())
    }

    /// Returns the part of the receiver's window that the outstanding pulls leave free.
    fn count_free_bytes(&self, now: Duration, limits: PullLimits) -> u64 {
        let overdue_age = self.window.get_overdue_age();
        let (mut active_bytes, mut deferred_bytes) = (0, 0);
        for pull in self.pulls.values() {
            if pull.is_deferred {
                deferred_bytes += pull.byte_count;
            } else if now < pull.sent_at + overdue_age {
                active_bytes += pull.byte_count;
            }
        }
        (limits.get_free_bytes(active_bytes, deferred_bytes)).min(self.count_demanded_bytes())
    }

    /// Returns the time that `byte_count` takes at the download limit.
    pub(super) fn get_limited_duration(&self, byte_count: u64) -> Duration {
        let limit = self
            .download_limit
            .map_or(f64::INFINITY, |limit| limit.max(1) as f64);
        Duration::from_secs_f64(byte_count as f64 / limit)
    }

    /// Issues an assignment's next pull from one source if its window allows, and returns its size.
    fn issue_pull(
        &mut self,
        now: Duration,
        key: AssignmentKey,
        source_index: usize,
        limits: PullLimits,
    ) -> Option<u64> {
        let assigned = &self.assignments.get(&key)?.sources[source_index];
        let (address, node) = (assigned.address, assigned.node);
        let limits = node.map_or(limits.adapt_to_relay(), |_| limits);
        let has_earlier_pull = || {
            let mut pulls = self.pulls.values();
            pulls.any(|pull| pull.assignment == key && pull.source_index < source_index)
        };
        if assigned.pending.is_empty()
            || assigned.may_await_batch(now, limits.pull_bytes) && has_earlier_pull()
            || self.throttled.is_queued(address)
            || self.has_late_pull(address, node.is_some())
            || !self.has_source_window(now, key, address, limits)
        {
            return None;
        }
        let source = self.sources.get_mut(address)?;
        let round_trip = source.window.get_mean_round_trip();
        let is_new =
            node.is_some() && limits.is_slow && now < source.opened_at + NEW_HOLDER_DURATION;
        let pull_bytes = match self.throttled.is_congested(address, round_trip, is_new) {
            true => source.is_idle().then_some(CONGESTED_PULL_BYTES)?,
            false => limits.pull_bytes,
        };
        let assignment = self.assignments.get_mut(&key)?;
        let blocks = assignment.claim_blocks(source_index, &mut self.coverage, pull_bytes);
        let leaf_count: u64 = blocks.iter().map(|block| block.leaves.count()).sum();
        let byte_count = leaf_count * LEAF_BYTES;
        if byte_count == 0 {
            return None;
        }
        self.start_pull(OutstandingPull {
            address,
            node,
            assignment: key,
            source_index,
            blocks,
            byte_count,
            sent_at: now,
            is_deferred: false,
            is_cancelled: false,
            is_accepted: false,
        })?;
        Some(byte_count)
    }

    /// Opens the source at `address`, and returns whether assignment `key` may send it a pull.
    fn has_source_window(
        &mut self,
        now: Duration,
        key: AssignmentKey,
        address: SocketAddr,
        limits: PullLimits,
    ) -> bool {
        if !self.sources.can_open(address) {
            return false;
        }
        let extension = self.get_horizon_extension();
        let source = self.open_source(now, address);
        let recent_bytes = source.window.get_bytes(now, extension);
        let pull_limit = get_source_pull_limit(source.window.get_path_bytes(now, extension));
        let (pull_count, outstanding_bytes) = (source.pull_count, source.outstanding_bytes);
        let window_bytes = limits.get_source_window_bytes(recent_bytes);
        // Deferred pulls of one assignment must not block another, whose rank may be lower.
        let is_blocked_by_others = || {
            let mut pulls = self.pulls.values().filter(|pull| pull.address == address);
            pulls.all(|pull| pull.is_deferred && pull.assignment != key)
        };
        pull_count < pull_limit && (outstanding_bytes < window_bytes || is_blocked_by_others())
    }

    /// Returns the state of the source at `address`, for which it may close another connection.
    fn open_source(&mut self, now: Duration, address: SocketAddr) -> &mut SourceState {
        if let Some(evicted) = self.sources.select_evicted(address) {
            let mut pulls = self
                .late_pulls
                .values()
                .filter(|pull| pull.address == evicted);
            let holder = pulls.find_map(|pull| Some((pull.node?, evicted)));
            self.evicted_holder = holder.or(self.evicted_holder);
            self.drop_pulls(evicted);
            self.sources.remove(evicted);
            self.actions.push_back(Action::Disconnect(evicted));
        }
        self.sources.open(now, address)
    }

    /// Adds `pull` to every record, and queues it for the driver.
    fn start_pull(&mut self, pull: OutstandingPull) -> Option<()> {
        let source = self.sources.get_mut(pull.address)?;
        source.pull_count += 1;
        source.outstanding_bytes += pull.byte_count;
        let (mut peer, mut rank) = (None, None);
        if let Some(assignment) = self.assignments.get_mut(&pull.assignment) {
            assignment.pull_count += 1;
            (peer, rank) = (
                assignment.sources[pull.source_index].peer,
                assignment.get_rank(),
            );
        }
        self.pull_count += 1;
        self.actions.push_back(Action::Pull(PlannedPull {
            id: self.pull_count,
            address: pull.address,
            source: peer,
            node: pull.node,
            rank,
            // A fallback's pulls are small, and complete cells that children wait for.
            priority: match pull.source_index {
                0 => pull.assignment.0,
                _ => 0,
            },
            blocks: pull.blocks.clone(),
        }));
        self.pulls.insert(self.pull_count, pull);
        Some(())
    }
}
