//! Tells a receiver that only waits for its turn at a relay from one that has no source.

use cep_layout::PeerId;

use super::Planner;

/// The most relays that one search examines.
const MAX_RELAY_COUNT: usize = 32;

impl Planner {
    /// Returns whether a cell that `peer` may pull now has no attached holder, but a dense relay whose
    /// link is saturated, and which has not failed `peer`.
    pub fn has_busy_relay(&self, peer: PeerId) -> bool {
        let Some(key) = self.find_receiver(peer) else {
            return false;
        };
        let (state, version) = (&self.state, self.state.get_version(key));
        let (request, history) = (&state.index[key], &state.histories[key]);
        let offers = request.entries.iter().filter_map(|entry| {
            let lost = entry.get_admitted() & !version.get_stored_cells(entry.region);
            let relays = &state
                .index
                .find_region(request.version, entry.region)?
                .relays;
            let members = relays.workers.iter().chain(&relays.stages);
            (lost != 0 && lost & relays.dense_counts.select_positive() != 0)
                .then(|| members.map(move |relay| (relay, entry.region, lost)))
        });
        offers
            .flatten()
            .take(MAX_RELAY_COUNT)
            .any(|(relay, region, lost)| {
                relay.dense & lost != 0
                    && state
                        .network
                        .find_upload_meter(state.network.get_owner(relay.key))
                        .is_some_and(|meter| {
                            meter.is_saturated() && meter.get_throughput(state.now) > 0.0
                        })
                    && history.count_failures(relay.key) < 2
                    && state.index[relay.key]
                        .find_entry(region)
                        .is_some_and(|(_, entry)| {
                            lost & entry.held
                                & !history.get_excluded_cells(state.now, relay.key, region)
                                != 0
                        })
            })
    }
}
