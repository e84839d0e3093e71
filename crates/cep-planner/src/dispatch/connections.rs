//! Limits the connections of a receiver. A handshake costs both peers CPU time and round trips,
//! and without a limit most handshakes fall into the first rounds of a job.

use crate::index::Region;
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;

/// The number of relays up to which a region offers little choice, so that no limit applies.
pub(super) const MAX_SMALL_REGION_RELAY_COUNT: usize = 24;
/// The time between two further connections of an underfilled receiver, and of an idle one.
const PAUSE_ROUNDS: f64 = 1.5;
const IDLE_PAUSE_ROUNDS: f64 = 0.75;
/// The round from which a handshake is negligible beside an assignment. An overloaded leader's
/// longer rounds do not count, since searches for new connections would sustain the overload.
const MAX_LIMITED_ROUND_S: f64 = 4.0;

pub(super) fn is_large(region: &Region) -> bool {
    region.relays.len() > MAX_SMALL_REGION_RELAY_COUNT
}

impl Planner {
    /// Returns the time from which `request` may connect to another worker of a large region in
    /// which it has enough connections.
    pub(super) fn get_next_connection_at(&self, request: &Request) -> f64 {
        if request.is_stage
            || self.is_late(request)
            || self.pace.round_s / self.pace.overload_factor > MAX_LIMITED_ROUND_S
            || (request.connections.len() as f64) < self.settings.free_connections
        {
            return self.now;
        }
        let pause_rounds = if request.assignments.is_empty() {
            IDLE_PAUSE_ROUNDS
        } else if self.is_underfilled(request) {
            PAUSE_ROUNDS
        } else {
            f64::INFINITY
        };
        request.connected_at + pause_rounds * self.pace.round_s
    }

    /// Returns the penalty for a new connection, or for further assignments on an open one.
    pub(super) fn get_connection_cost(&self, request: &Request, source: PeerKey) -> f64 {
        if !request.connections.contains(&source) {
            return self.settings.connection_cost;
        }
        let parallel = request
            .assignments
            .iter()
            .filter(|active| active.source == source);
        self.settings.parallel_cost * parallel.count() as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the wait of an idle receiver with `connection_count` connections for another one.
    fn get_pause_s(connection_count: usize, round_s: f64, overload_factor: f64) -> f64 {
        let mut planner = Planner::new(1);
        (planner.pace.round_s, planner.pace.overload_factor) = (round_s, overload_factor);
        let mut request = Request::create_unreported();
        request.connections = vec![PeerKey::default(); connection_count];
        planner.get_next_connection_at(&request)
    }

    #[test]
    fn the_first_connections_have_no_pause() {
        assert_eq!(get_pause_s(3, 2.0, 1.0), 0.0);
        assert_eq!(get_pause_s(4, 2.0, 1.0), 2.0 * IDLE_PAUSE_ROUNDS);
    }

    #[test]
    fn long_rounds_lift_the_limit_unless_overload_causes_them() {
        assert_eq!(get_pause_s(4, 6.0, 1.0), 0.0);
        assert_eq!(get_pause_s(4, 6.0, 3.0), 6.0 * IDLE_PAUSE_ROUNDS);
    }
}
