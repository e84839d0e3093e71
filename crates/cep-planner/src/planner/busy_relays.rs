//! Tells a receiver that only waits for its turn at a relay from one that has no source.

use cep_layout::PeerId;

use super::Planner;

/// The most relays that one search examines.
const MAX_RELAY_COUNT: usize = 32;

impl Planner {
    /// Returns whether a cell that `peer` may pull now has no attached holder, but a relay or a cache that
    /// holds all its bytes of that cell, and that has not failed `peer`.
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
            (lost != 0 && lost & relays.counts.select_positive() != 0)
                .then(|| members.map(move |relay| (relay, entry.region, lost)))
        });
        let offers = (offers.flatten()).filter(|(relay, _, lost)| relay.cells & lost != 0);
        offers.take(MAX_RELAY_COUNT).any(|(relay, region, lost)| {
            let source = &state.index[relay.key];
            let held = source.find_entry(region).map_or(0, |(_, entry)| entry.held);
            let offered = lost & held & !history.get_excluded_cells(state.now, relay.key, region);
            let covers_selection = || {
                (version.layout.iter_runs(region, offered)).any(|run| {
                    run.count_overlap(&request.selection, &source.selection)
                        == run.count_overlap(&request.selection, &request.selection)
                })
            };
            history.count_failures(relay.key) < 2
                && (offered & relay.dense != 0 || covers_selection())
        })
    }
}
