//! The planner's periodic work, which runs while a request is incomplete or a stage exists.

use std::time::Duration;

use crate::peer::{Peer, PeerKey};
use crate::planner::Planner;

/// The interval of the ticks, unless that is below 1/16 or above 1/2 of a round, and the least one.
const TICK_S: f64 = 0.25;
const MIN_TICK: Duration = Duration::from_millis(1);
/// The time without a report, in rounds and in seconds, after which a loaded source is suspended.
const SILENCE_ROUNDS: f64 = 4.0;
const MIN_SILENCE_S: f64 = 0.75;
/// The growth of the request count in one tick up to which the demand is stable enough for staging.
const MAX_STABLE_GROWTH: f64 = 0.05;

#[derive(Debug, Default)]
pub struct Ticks {
    pub next_at: Option<Duration>,
    /// The number of requests that have joined since the last tick, and of those that are not small.
    joined_count: usize,
    joined_bulk_count: usize,
}

impl Planner {
    /// Records that `key` has started to miss cells. The time scale follows at once if the number
    /// of requests has doubled.
    pub(crate) fn record_demand(&mut self, now: Duration, key: PeerKey) {
        let request = &self.requests[key];
        if !self.active_versions.contains(&request.version) {
            self.active_versions.push(request.version);
        }
        self.ticks.joined_count += 1;
        self.ticks.joined_bulk_count += usize::from(!self.is_small(request));
        if self.ticks.joined_count > self.pace.active_count || self.ticks.next_at.is_none() {
            self.ticks.next_at = Some(now);
        }
    }

    pub(crate) fn run_tick(&mut self, now: Duration) {
        let joined_count = std::mem::take(&mut self.ticks).joined_bulk_count;
        let is_stable = joined_count as f64 <= MAX_STABLE_GROWTH * self.pace.active_count as f64;
        let (was_measured, old_round_s) = (self.typical.is_measured, self.pace.round_s);
        self.update_active_versions();
        self.update_pace();
        if !was_measured {
            self.scale_due_times(self.pace.round_s / old_round_s);
        }
        self.handle_silent_peers();
        for version in self.active_versions.clone() {
            if self.settings.first_copy_flow {
                self.start_flow(version);
            }
            if self.settings.staging && is_stable {
                self.stage_hot_cells(version);
            }
        }
        let has_stages = self.stop_unused_stages();
        self.queue_periodic_dispatch();
        let interval_s = TICK_S.clamp(self.pace.round_s / 16.0, self.pace.round_s / 2.0);
        self.ticks.next_at = (has_stages || !self.active_versions.is_empty())
            .then(|| now + Duration::from_secs_f64(interval_s).max(MIN_TICK));
    }

    fn update_active_versions(&mut self) {
        let incomplete = self
            .requests
            .values()
            .filter(|request| request.missing_cell_count > 0);
        self.active_versions = incomplete.map(|request| request.version).collect();
        self.active_versions.sort_unstable();
        self.active_versions.dedup();
    }

    /// Frees the sources of stalled receivers, and suspends the sources that have work and do not
    /// report, until their next report.
    fn handle_silent_peers(&mut self) {
        let silence_s = MIN_SILENCE_S.max(SILENCE_ROUNDS * self.pace.round_s);
        self.release_stalled_assignments(self.now - silence_s);
        for (key, uplink) in &mut self.uplinks {
            let is_silent = |peer: &Peer| self.now - peer.meter.report_expected_since > silence_s;
            if uplink.backlog_bytes > 0 && is_silent(&self.peers[key]) {
                uplink.silent_until = self.now + 2.0 * silence_s;
            }
        }
    }
}
