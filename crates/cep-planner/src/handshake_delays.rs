//! Spreads the contacts that receivers make on their own with a holder whose link is too slow for
//! a handshake with each of them. See `journal/unavailability.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use cep_layout::{NodeId, PeerId};
use cep_messages::dispatch::{MAX_HANDSHAKE_DELAY, PROBE_SPREAD};

use crate::planner::Planner;

/// What a holder sends in one TLS handshake, with packet headers.
const HANDSHAKE_BYTES: f64 = 2000.0;
/// The share of a holder's link that these handshakes may take.
const LINK_SHARE: f64 = 0.25;
/// Fewer receivers are never delayed, whatever the estimate of the link's rate.
const MIN_WAITER_COUNT: usize = 256;

impl Planner {
    /// Returns the holders that `peer` must contact later than usual, each with its delay.
    pub fn list_handshake_delays(&self, peer: PeerId) -> Vec<(NodeId, Duration)> {
        let Some((_, request)) = self.find_request(peer) else {
            return Vec::new();
        };
        let version = &self.versions[&request.version];
        let mut delays = BTreeMap::new();
        for entry in request.entries.iter().filter(|entry| entry.missing != 0) {
            let waiter_count = version.get_region(entry.region).waiters.len();
            if waiter_count < MIN_WAITER_COUNT {
                continue;
            }
            for &(holder, _) in version.get_holders(entry.region) {
                let delay = compute_delay(peer, waiter_count, self.get_upload_rate(holder));
                if let Some((node, delay)) = self.peers[holder].node.zip(delay) {
                    let longest = delays.entry(node).or_default();
                    *longest = delay.max(*longest);
                }
            }
        }
        delays.into_iter().collect()
    }
}

/// Returns the turn of `peer`, in whole seconds, among `waiter_count` receivers of one holder, or
/// none if its link needs no turns.
fn compute_delay(peer: PeerId, waiter_count: usize, bytes_per_s: f64) -> Option<Duration> {
    // The multiples of 2^64 divided by the golden ratio spread consecutive IDs evenly.
    let share = peer.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) as f64 / u64::MAX as f64;
    let total_s = waiter_count as f64 * HANDSHAKE_BYTES / (LINK_SHARE * bytes_per_s);
    let turn = Duration::from_secs((share * total_s.min(MAX_HANDSHAKE_DELAY.as_secs_f64())) as u64);
    (total_s > PROBE_SPREAD.as_secs_f64()).then_some(turn)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_delays(bytes_per_s: f64) -> Vec<Duration> {
        let peers = (1000..7000).map(PeerId);
        peers
            .filter_map(|peer| compute_delay(peer, 6000, bytes_per_s))
            .collect()
    }

    #[test]
    fn holder_with_a_fast_link_is_contacted_without_delay() {
        assert_eq!(list_delays(10e6), []);
    }

    #[test]
    fn handshakes_of_each_second_fit_a_slow_link() {
        let (delays, bytes_per_s) = (list_delays(200e3), 200e3);
        assert_eq!(delays.len(), 6000);
        for second in 0..240 {
            let is_due = |delay: &&Duration| delay.as_secs() == second;
            let byte_count = delays.iter().filter(is_due).count() as f64 * HANDSHAKE_BYTES;
            assert!(byte_count < bytes_per_s / 3.0, "{byte_count} at {second} s");
        }
    }
}
