//! What one receiver has learned about its sources: round trips, failures and shortfalls.

use cep_layout::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::cells::{CellMask, RegionId};
use crate::peers::PeerKey;

/// The number of recent sources to which a receiver is assumed to have a connection.
const MAX_CONNECTION_COUNT: usize = 64;
/// The number of the latest sources whose shortest round trip shows the receiver's own queues.
const BASELINE_SOURCE_COUNT: usize = 3;
/// The first and the longest delay after consecutive failures.
const BACKOFF_S: [f64; 2] = [0.2, 3.2];
/// How long failed pulls make a source unreachable. The receiver's probes take over within that time.
const FAILURE_TIMEOUT_S: f64 = 20.0;
/// How long a node whose stage has failed a receiver gets no further stage for it, at most.
const FAILED_ROUTE_TIMEOUT_S: f64 = 120.0;
/// How long the consecutive failures of relays count after the last one.
const RELAY_FAILURE_TIMEOUT_S: f64 = 30.0;

/// Consecutive failures, and the time of the next attempt.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    pub count: u32,
    pub retry_at: f64,
}

impl Backoff {
    pub fn record_failure(&mut self, now: f64) {
        self.retry_at = now + (BACKOFF_S[0] * f64::from(self.count).exp2()).min(BACKOFF_S[1]);
        self.count = self.count.saturating_add(1);
    }
}

/// Cells that `source` did not deliver, and is not asked for again before `until`. That time is
/// infinite for a relay that has sent all that it will ever have.
#[derive(Clone, Copy, Debug)]
pub struct Exclusion {
    pub source: PeerKey,
    pub cells: CellMask,
    pub until: f64,
}

#[derive(Debug, Default)]
pub struct SourceHistory {
    /// The recent sources, and the receivers that have found this peer near, latest last.
    connections: Vec<PeerKey>,
    /// The last round trip of each of `connections`.
    round_trips_s: Vec<Option<f32>>,
    mean_round_trip_s: f32,
    baseline_round_trip_s: f32,
    failures: FxHashMap<PeerKey, Backoff>,
    /// The holders whose probes have failed, whether or not they were ever assigned, and their keys.
    pub unreachable_nodes: Vec<NodeId>,
    pub unreachable_holders: FxHashSet<PeerKey>,
    /// Every node that has been in `unreachable_nodes`.
    pub failed_nodes: FxHashSet<NodeId>,
    exclusions: FxHashMap<RegionId, SmallVec<[Exclusion; 2]>>,
    /// The failures of any relays since the last success of one, and the time of the last.
    relay_failure_count: u32,
    relay_failed_at: f64,
    /// The nodes whose stages could not carry cells to the receiver, and when that was last seen.
    failed_routes: FxHashMap<PeerKey, f64>,
    /// When it last received bytes or needed no route. Routes that failed earlier may have returned.
    pub route_search_at: f64,
    /// The node of the last stage that was started because the receiver cannot reach a holder.
    pub last_route: PeerKey,
    /// Until when its routes are maintained without a further failure.
    pub rerouted_until: f64,
}

impl SourceHistory {
    pub fn get_connections(&self) -> &[PeerKey] {
        &self.connections
    }

    pub fn is_connected(&self, source: PeerKey) -> bool {
        self.connections.contains(&source)
    }

    pub fn record_connection(&mut self, source: PeerKey) {
        let index = self.find_connection(source);
        self.round_trips_s
            .push(index.and_then(|index| self.round_trips_s[index]));
        self.connections.push(source);
        let is_full = self.connections.len() > MAX_CONNECTION_COUNT;
        if let Some(index) = index.or(is_full.then_some(0)) {
            self.connections.remove(index);
            self.round_trips_s.remove(index);
        }
    }

    fn find_connection(&self, source: PeerKey) -> Option<usize> {
        self.connections.iter().rposition(|&key| key == source)
    }

    pub fn record_round_trip(&mut self, source: PeerKey, round_trip_s: f32) {
        if let Some(index) = self.find_connection(source) {
            self.round_trips_s[index] = Some(round_trip_s);
            let known = self.round_trips_s.iter().flatten().copied();
            let latest = known.clone().rev().take(BASELINE_SOURCE_COUNT);
            self.baseline_round_trip_s = latest.fold(round_trip_s, f32::min);
            self.mean_round_trip_s = known.clone().sum::<f32>() / known.count() as f32;
        }
    }

    /// Returns whether `round_trip_s` is far below the mean of the sources.
    pub fn is_near(&self, round_trip_s: f32) -> bool {
        3.0 * round_trip_s < self.mean_round_trip_s
    }

    /// Returns the time that pulls from `source` wait in queues which other sources avoid: its round
    /// trip beyond twice the baseline. A source without a measurement has the mean round trip.
    pub fn get_path_delay_s(&self, source: PeerKey) -> f64 {
        let known = self
            .find_connection(source)
            .and_then(|index| self.round_trips_s[index]);
        let round_trip_s = known.unwrap_or(self.mean_round_trip_s);
        f64::from(round_trip_s - 2.0 * self.baseline_round_trip_s).max(0.0)
    }

    /// Records a failed pull, and returns whether it is the first since the last backoff.
    pub fn record_failure(&mut self, now: f64, source: PeerKey) -> bool {
        let backoff = self.failures.entry(source).or_default();
        let is_new = now >= backoff.retry_at;
        if is_new {
            backoff.record_failure(now);
        }
        is_new
    }

    pub fn retain_failures(&mut self, mut predicate: impl FnMut(PeerKey) -> bool) {
        self.failures.retain(|&source, _| predicate(source));
    }

    /// Returns whether a pull from `source` has failed so recently that others are preferred.
    pub fn is_suspect(&self, now: f64, source: PeerKey) -> bool {
        self.unreachable_holders.contains(&source)
            || self
                .failures
                .get(&source)
                .is_some_and(|backoff| now < backoff.retry_at + BACKOFF_S[1])
    }

    pub fn count_failures(&self, source: PeerKey) -> u32 {
        self.failures
            .get(&source)
            .map_or(0, |backoff| backoff.count)
    }

    /// Returns whether the probes of `source` fail, or its pulls have failed repeatedly and recently.
    pub fn is_unreachable(&self, now: f64, source: PeerKey) -> bool {
        let is_failing =
            |backoff: &Backoff| backoff.count >= 2 && now < backoff.retry_at + FAILURE_TIMEOUT_S;
        self.unreachable_holders.contains(&source)
            || self.failures.get(&source).is_some_and(is_failing)
    }

    pub fn iter_failed_sources(&self) -> impl Iterator<Item = PeerKey> {
        self.failures
            .keys()
            .chain(&self.unreachable_holders)
            .copied()
    }

    /// Records that an assignment from a worker, a stage or a cache `has_failed` or succeeded.
    pub fn record_relay_result(&mut self, now: f64, has_failed: bool) {
        (self.relay_failure_count, self.relay_failed_at) = match has_failed {
            true => (self.relay_failure_count.saturating_add(1), now),
            false => (0, 0.0),
        };
    }

    /// Returns the number of recent consecutive failures of any relays.
    pub fn count_relay_failures(&self, now: f64) -> u32 {
        self.relay_failure_count * u32::from(now < self.relay_failed_at + RELAY_FAILURE_TIMEOUT_S)
    }

    pub fn record_failed_route(&mut self, now: f64, node: PeerKey) {
        self.failed_routes.insert(node, now);
        if self.last_route == node {
            self.last_route = PeerKey::default();
        }
    }

    pub fn has_failed_route(&self, node: PeerKey) -> bool {
        self.failed_routes.contains_key(&node)
    }

    /// Returns whether the route through `node` has failed in the current search.
    pub fn is_route_excluded(&self, now: f64, node: PeerKey) -> bool {
        let start = self.route_search_at.max(now - FAILED_ROUTE_TIMEOUT_S);
        self.failed_routes
            .get(&node)
            .is_some_and(|&time| time >= start)
    }

    pub fn add_exclusion(&mut self, region: RegionId, exclusion: Exclusion) {
        self.exclusions.entry(region).or_default().push(exclusion);
    }

    /// Removes the exclusions of `region` that have expired or concern none of the `missing` cells.
    pub fn trim_exclusions(&mut self, now: f64, region: RegionId, missing: CellMask) {
        if let Some(exclusions) = self.exclusions.get_mut(&region) {
            exclusions.retain(|exclusion| now < exclusion.until && exclusion.cells & missing != 0);
            if exclusions.is_empty() {
                self.exclusions.remove(&region);
            }
        }
    }

    /// Returns the cells of `region` that `source` must not be asked for at `now`.
    pub fn get_excluded_cells(&self, now: f64, source: PeerKey, region: RegionId) -> CellMask {
        if self
            .failures
            .get(&source)
            .is_some_and(|backoff| now < backoff.retry_at)
        {
            return CellMask::MAX;
        }
        let exclusions = self.exclusions.get(&region).into_iter().flatten();
        exclusions
            .filter(|exclusion| exclusion.source == source && now < exclusion.until)
            .fold(0, |cells, exclusion| cells | exclusion.cells)
    }

    /// Iterates over the exclusions of the relays that have sent all that they will ever have.
    pub fn iter_exhaustions(&self, region: RegionId) -> impl Iterator<Item = &Exclusion> {
        let exclusions = self.exclusions.get(&region).into_iter().flatten();
        exclusions.filter(|exclusion| exclusion.until.is_infinite())
    }

    /// Returns the cells of `region` for which some relay has been exhausted.
    pub fn select_remainders(&self, region: RegionId) -> CellMask {
        self.iter_exhaustions(region)
            .fold(0, |cells, exclusion| cells | exclusion.cells)
    }
}

#[cfg(test)]
mod tests {
    use slotmap::SlotMap;

    use super::*;

    #[test]
    fn only_a_round_trip_far_above_the_latest_ones_is_a_path_delay() {
        let (mut history, mut keys) =
            (SourceHistory::default(), SlotMap::<PeerKey, ()>::with_key());
        let [near, far, unmeasured] = [(); 3].map(|()| keys.insert(()));
        for (source, round_trip_s) in [(near, 0.125), (far, 0.875)] {
            history.record_connection(source);
            history.record_round_trip(source, round_trip_s);
        }
        history.record_connection(near);
        let get_delays = |history: &SourceHistory| {
            [near, far, unmeasured].map(|source| history.get_path_delay_s(source))
        };
        assert_eq!(get_delays(&history), [0.0, 0.625, 0.25]);
        // A queue in the receiver's own link delays every source.
        history.record_round_trip(near, 0.5);
        assert_eq!(get_delays(&history), [0.0; 3]);
    }
}
