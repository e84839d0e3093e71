//! Tells a waiting receiver about a relay that has gained cells or free capacity.

use super::connections::is_large;
use crate::cells::RegionId;
use crate::index::MIN_COVERAGE;
use crate::peer::PeerKey;
use crate::planner::Planner;

const WAITER_SAMPLE_COUNT: usize = 8;

impl Planner {
    /// Queues one underfilled receiver that needs what `source` offers in `region`, if `source` is
    /// a relay with free capacity.
    pub(crate) fn offer_source(&mut self, source: PeerKey, region: RegionId) {
        if let Some(key) = self.find_waiting_receiver(source, region) {
            self.requests[key].dispatch.offer = Some((source, region));
            self.queue_offer(key);
        }
    }

    fn find_waiting_receiver(&self, source: PeerKey, region: RegionId) -> Option<PeerKey> {
        self.get_admitted_rounds(source, self.settings.relay_rounds)?;
        let relay = self.requests.get(source).filter(|relay| relay.is_relay)?;
        let entry = relay.find_entry(region)?;
        let offered = if self.allows_cut_through() {
            entry.get_offered()
        } else {
            entry.held
        };
        let lists = self.versions[&relay.version].get_region(region);
        let waiters = [&lists.stage_waiters, &lists.waiters].into_iter();
        let sample = waiters.flat_map(|waiters| self.sample(waiters, WAITER_SAMPLE_COUNT));
        let may_connect = |&connection_at: &f64| connection_at <= self.now || !is_large(lists);
        let candidates = sample.filter(|waiter| {
            let key = waiter.entry.request;
            let get_cells = || self.get_entry(waiter.entry).missing & offered;
            waiter.needed & offered != 0
                && self.waiting_receivers.get(key).is_some_and(may_connect)
                && (relay.get_shape().is_dense()
                    || self.get_coverage(&self.requests[key], source, region, get_cells())
                        >= MIN_COVERAGE)
        });
        let get_urgency = |key: &PeerKey| self.get_urgency(&self.requests[*key]);
        candidates
            .map(|waiter| waiter.entry.request)
            .take(2)
            .max_by(|left, right| get_urgency(left).total_cmp(&get_urgency(right)))
    }
}
