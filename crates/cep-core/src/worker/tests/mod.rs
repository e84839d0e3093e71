//! Scripted scenarios for one worker. The simulator covers random faults across many.

mod admission;
mod agent;
mod availability;
mod confirmation;
mod deadlines;
mod fault_sequences;
mod scenario;

use std::time::Duration;

use cep_layout::RangeSet;
use cep_messages::dispatch::ShortfallCause;
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest};

use super::*;
use crate::monitor::{MonitorAction, SUSPICION_TIMEOUT, UNAVAILABLE_THRESHOLD};
use scenario::*;

#[test]
fn overlapping_assignments_move_each_leaf_once() {
    let mut scenario = Scenario::new();
    scenario.assign(1, 10..40, &[2]);
    scenario.assign(2, ALL_CELLS, &[3]);
    scenario.assign(2, ALL_CELLS, &[3]);
    scenario.run(Duration::from_secs(1), &serve_all);
    scenario.assert_complete();
}

#[test]
fn fallback_completes_what_a_partial_relay_lacks() {
    let mut scenario = Scenario::new();
    scenario.assign(1, ALL_CELLS, &[2, 3]);
    scenario.run(Duration::from_secs(1), &|source, block| {
        let served = block
            .leaves
            .ranges()
            .iter()
            .map(|run| run.start + 1..run.end)
            .collect();
        Some(if source == 2 {
            BlockOutcome::Partial {
                served,
                reason: Absence::NotHeld,
            }
        } else {
            BlockOutcome::Complete
        })
    });
    scenario.assert_complete();
    assert_eq!(scenario.list_shortfall_causes(), []);
}

/// Returns the number of pulls that `source` has got.
fn count_pulls(scenario: &Scenario, source: u16) -> usize {
    let address = get_source(source).address;
    scenario.count_actions(|action| matches!(action, Action::Pull(pull) if pull.address == address))
}

/// Serves all but the first leaf of `block`.
fn serve_without_edge(block: &ClaimedBlock) -> Option<BlockOutcome> {
    let served = block
        .leaves
        .clip(block.leaves.bounds()?.start + 1..u64::MAX);
    let reason = Absence::NotHeld;
    Some(BlockOutcome::Partial { served, reason })
}

#[test]
fn edges_wait_briefly_for_those_of_the_next_response() {
    let mut scenario = Scenario::new();
    let serve_first_pull = |source, block: &ClaimedBlock| match source {
        2 if block.leaves.overlaps(&(0..10)) => serve_without_edge(block),
        2 => None,
        _ => serve_all(source, block),
    };
    scenario.assign(1, ALL_CELLS, &[2, 3]);
    while scenario.served[0].is_empty() {
        scenario.run(TICK, &serve_first_pull);
    }
    scenario.run(TICK, &serve_first_pull);
    assert_eq!(count_pulls(&scenario, 3), 0);
    scenario.run(Duration::from_secs(1), &serve_first_pull);
    assert_eq!(count_pulls(&scenario, 3), 1);
}

#[test]
fn last_pull_of_an_assignment_includes_a_short_rest() {
    let mut scenario = Scenario::new();
    // A delivery above the base window ends the small pulls of a slow link.
    (scenario.worker.window).record_delivery(Duration::ZERO, 50_000, Duration::from_secs(1));
    // These cells have 19,500 selected bytes, and a pull has 16,384.
    scenario.assign(1, 0..11, &[2]);
    scenario.run(Duration::from_secs(1), &serve_all);
    assert_eq!(count_pulls(&scenario, 2), 1);
}

#[test]
fn slow_source_is_reported_and_its_leaves_can_be_reassigned() {
    let mut scenario = Scenario::new();
    scenario.set_fault(2, Fault::Paused);
    scenario.assign(1, ALL_CELLS, &[2]);
    scenario.run(Duration::from_secs(4), &serve_all);
    assert_eq!(scenario.list_shortfall_causes(), [ShortfallCause::Failed]);
    scenario.assign(2, ALL_CELLS, &[3]);
    scenario.run(Duration::from_secs(1), &serve_all);
    scenario.assert_complete();
}

#[test]
fn second_source_takes_over_overdue_pulls_only_at_a_receiver_with_a_higher_rate() {
    let is_taken_over = |has_rate: bool| {
        let mut scenario = Scenario::new();
        // Source 2 answers probes, and no pull.
        let serve_others =
            |source, _: &ClaimedBlock| (source != 2).then_some(BlockOutcome::Complete);
        if has_rate {
            for (sequence, cells) in [(1, 0..1), (2, 1..60)] {
                scenario.assign(sequence, cells, &[3]);
                scenario.run(Duration::from_millis(300), &serve_others);
            }
        }
        scenario.assign(3, 60..65, &[2]);
        scenario.run(Duration::from_secs(2), &serve_others);
        let pull_count = count_pulls(&scenario, 3);
        scenario.assign(4, 60..65, &[3]);
        scenario.run(Duration::from_secs(1), &serve_others);
        if has_rate {
            scenario.assert_complete();
            assert_eq!(scenario.list_shortfall_causes(), []);
        }
        count_pulls(&scenario, 3) > pull_count
    };
    assert_eq!([true, false].map(is_taken_over), [true, false]);
}

#[test]
fn slow_sources_complete_a_request_that_alternates_between_them() {
    for delay_ms in [2000, 3000, 4500, 7000, 40_000] {
        let mut scenario = Scenario::new();
        for source in [2, 3] {
            scenario.set_fault(source, Fault::Slow(Duration::from_millis(delay_ms)));
        }
        for sequence in 1..1000 {
            scenario.assign(sequence, ALL_CELLS, &[2 + sequence as u16 % 2]);
            scenario.run(Duration::from_secs(1), &serve_all);
        }
        scenario.assert_complete();
        assert_eq!(
            scenario.count_actions(|action| matches!(action, Action::Disconnect(_))),
            0
        );
    }
}

#[test]
fn child_waits_only_for_an_assignment_of_lower_rank() {
    let mut scenario = Scenario::new();
    let get_state = |scenario: &Scenario, order, leaves: std::ops::Range<u64>| {
        let block = BlockRequest {
            segment: 0,
            leaves: leaves.into(),
            anchors: cep_proof::Anchors::root(),
        };
        scenario.worker.get_relay_state(get_rank(order), &[block])
    };
    assert_eq!(get_state(&scenario, 9, 0..64), RelayState::Unassigned);
    assert_eq!(
        get_state(&scenario, 9, 20..40),
        RelayState::Ready,
        "the relay selects none of these"
    );
    scenario.assign(5, ALL_CELLS, &[2]);
    scenario.run(TICK, &|_, _| None);
    for leaves in [0..64, 1500..1560] {
        assert_eq!(
            get_state(&scenario, 6, leaves.clone()),
            RelayState::Receiving
        );
        assert_eq!(get_state(&scenario, 5, leaves), RelayState::Unassigned);
    }
}

#[test]
fn leader_learns_of_cells_that_lack_only_unverified_leaves() {
    let mut scenario = Scenario::new();
    let compared = scenario.layout.get_selected_leaves(0, 0..FILE_BYTES);
    scenario.worker.add_unverified(0, &compared);
    (scenario.worker).handle_lost(0, &compared.clip(100..300));
    scenario.run(Duration::from_millis(100), &serve_all);
    let is_snapshot = |action: &Action| matches!(action, Action::Report(WorkerReport::Snapshot(_)));
    let snapshot_count = scenario.count_actions(is_snapshot);

    scenario.assign(1, ALL_CELLS, &[2]);
    scenario.run(Duration::from_secs(1), &serve_all);

    assert_eq!(scenario.served[0], compared.clip(100..300));
    assert_eq!(scenario.count_actions(is_snapshot), snapshot_count + 1);
}

#[test]
fn resumed_leaves_are_pulled_again_only_if_corrupt() {
    let mut scenario = Scenario::new();
    let resumed = scenario.layout.get_selected_leaves(0, 0..FILE_BYTES);
    scenario.worker.add_unverified(0, &resumed);
    scenario.assign(1, ALL_CELLS, &[2]);
    scenario.run(Duration::from_secs(1), &serve_all);
    assert_eq!(scenario.served[0], RangeSet::new());
    assert_eq!(scenario.worker.get_completion(), None);
    let corrupt = resumed.clip(100..300);
    scenario.served[0] = resumed.subtract(&corrupt);
    scenario.worker.handle_verified(0, &scenario.served[0], 1);
    scenario.worker.handle_lost(0, &corrupt);
    scenario.assign(2, ALL_CELLS, &[2]);
    scenario.run(Duration::from_secs(1), &serve_all);
    scenario.assert_complete();
}
