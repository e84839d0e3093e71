//! Scenarios in which several waits, or replies without bytes, must not postpone a report.

use cep_layout::NodeId;
use cep_messages::dispatch::Source;

use super::availability::*;
use super::*;

#[test]
fn periodic_pauses_of_the_worker_postpone_a_report_only_by_their_duration() {
    for mut scenario in list_scenarios() {
        scenario.set_fault(1, Fault::Paused);
        for _ in 0..6 {
            scenario.now += Duration::from_millis(1500);
            scenario.run(Duration::from_millis(4500), &serve_all);
        }
        assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
    }
}

#[test]
fn pause_of_the_worker_withdraws_no_report() {
    for mut scenario in list_scenarios() {
        scenario.set_fault(1, Fault::Paused);
        scenario.wait_for_report(&serve_all);
        for pause_s in [2, 60] {
            scenario.now += Duration::from_secs(pause_s);
            scenario.run(Duration::from_secs(10), &serve_all);
        }
        assert_eq!(count_reports(&scenario), 1);
    }
}

#[test]
fn holder_that_stays_unready_is_reported_but_ends_no_request() {
    for mut scenario in list_scenarios() {
        scenario.lost_cells = scenario.lost_cells.map(|_| SECOND_CELLS.into());
        scenario.set_fault(1, Fault::Unready);
        scenario.wait_for_report(&serve_all);
        scenario.run(Duration::from_secs(30), &serve_all);
        assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
        assert_eq!(scenario.worker.get_report_state(), ReportState::Unconfirmed);

        scenario.set_fault(1, None);
        scenario.run(Duration::from_secs(5), &serve_all);
        scenario.assert_complete();
    }
}

#[test]
fn ping_reply_of_another_node_is_no_evidence() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Dead);
    let taken_address = (NodeId(1), get_source(0).address);
    scenario.worker.set_holders(&[], [taken_address]);
    scenario.wait_for_report(&serve_all);
    assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
}

#[test]
fn cache_that_never_answers_delays_neither_its_cells_nor_the_files_of_its_node() {
    let mut scenario = Scenario::new();
    scenario.assign(1, 0..1, &[0]);
    scenario.run(TICK, &serve_all);
    let cache = Source {
        address: get_source(0).address,
        ..get_source(2)
    };
    let block_cache = |source, block: &ClaimedBlock| {
        (u32::from(source) == block.segment).then_some(BlockOutcome::Complete)
    };
    scenario.assign_sources(2, SECOND_CELLS, vec![cache]);
    scenario.run(Duration::from_secs(16), &block_cache);
    assert_eq!(scenario.list_shortfall_causes(), [ShortfallCause::Failed]);

    scenario.assign(3, FIRST_CELLS, &[0]);
    scenario.assign(4, SECOND_CELLS, &[1]);
    scenario.run(Duration::from_secs(1), &block_cache);
    scenario.assert_complete();
}
