//! Scenarios in which a report must not end its request.

use cep_layout::{NodeId, VersionId};
use cep_messages::dispatch::{WorkerCommand, WorkerReport};

use super::availability::*;
use super::*;

#[test]
fn request_without_a_leader_waits_for_the_holder_that_a_leader_names() {
    let mut scenario = Scenario::new();
    scenario.lost_cells = None;
    scenario.set_fault(1, Fault::Dead);
    scenario.run(Duration::from_secs(120), &serve_all);
    assert_eq!(scenario.worker.get_completion(), None);

    scenario.add_replicas(0..2);
    scenario.run(Duration::from_secs(2), &serve_all);
    scenario.assert_complete();
}

#[test]
fn stream_ends_at_a_loss_only_once_its_consumer_asks_for_it() {
    let mut scenario = Scenario::new();
    scenario.worker.start_stream(MIN_WINDOW_BYTES);
    scenario.worker.set_consumer_busy(true);
    scenario.set_fault(0, Fault::Dead);
    scenario.wait_for_report(&serve_all);
    scenario.run(Duration::from_secs(60), &serve_all);
    assert_eq!(scenario.worker.get_completion(), None);
    assert_eq!(scenario.worker.get_idle_time(), Duration::ZERO);

    scenario.worker.set_consumer_busy(false);
    assert_eq!(
        scenario.worker.get_completion(),
        Some(Completion::Unavailable)
    );
}

#[test]
fn age_of_a_report_is_that_of_its_newest_range() {
    let mut scenario = Scenario::new();
    let mut run_with_fault = |source, fault| {
        scenario.set_fault(source, fault);
        scenario.run(Duration::from_secs(30), &serve_all);
        scenario.worker.get_report_age().unwrap().as_secs()
    };
    assert!((7..=13).contains(&run_with_fault(0, Some(Fault::Dead))));
    assert!((7..=13).contains(&run_with_fault(1, Some(Fault::Dead))));
    assert!((67..=73).contains(&run_with_fault(1, None)));
}

#[test]
fn confirmation_ends_with_the_leader_that_has_named_the_holders() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Dead);
    scenario.run(Duration::from_secs(30), &serve_all);
    assert_eq!(scenario.worker.get_report_state(), ReportState::Confirmed);

    scenario.lost_cells = None;
    scenario.run(Duration::from_secs(30), &serve_all);
    assert_eq!(scenario.worker.get_completion(), None);
    scenario.provide_leader(&serve_all);
    assert_eq!(scenario.worker.get_report_state(), ReportState::Confirmed);
}

#[test]
fn slow_first_read_after_an_outage_ends_no_request() {
    let mut scenario = Scenario::new();
    scenario.assign(1, FIRST_CELLS, &[0]);
    scenario.set_fault(1, Fault::Dead);
    scenario.assign(2, SECOND_CELLS, &[1]);
    scenario.run(Duration::from_secs(15), &serve_all);
    scenario.set_fault(1, Fault::BlockedDisk);
    scenario.assign(3, SECOND_CELLS, &[1]);
    scenario.wait_for_report(&serve_all);
    scenario.run(DISK_TIMEOUT - Duration::from_secs(7), &serve_all);
    assert_eq!(scenario.worker.get_completion(), None);

    scenario.run(Duration::from_secs(10), &serve_all);
    assert_eq!(scenario.worker.get_report_state(), ReportState::Confirmed);
    assert_eq!(
        count_reports(&scenario),
        2,
        "the report and its confirmation"
    );
}

#[test]
fn negative_reply_from_before_a_pause_is_neither_final_nor_a_confirmation() {
    for (duration_s, is_reported) in [(5, false), (20, true)] {
        let mut scenario = Scenario::new();
        scenario.absences.segments = [(Absence::NotHeld, (1..2).into())].into();
        scenario.assign(1, SECOND_CELLS, &[1]);
        scenario.run(Duration::from_secs(duration_s), &lack_second_segment);
        scenario.now += Duration::from_secs(30);
        let (now, absences) = (scenario.now, scenario.absences.clone());
        let requested_at = Duration::from_secs(duration_s);
        (scenario.monitor).handle_absences(now, NodeId(1), VersionId(1), requested_at, absences);
        scenario.run(TICK, &lack_second_segment);
        assert_eq!(scenario.worker.list_unavailable().is_empty(), !is_reported);
        assert_ne!(scenario.worker.get_report_state(), ReportState::Confirmed);

        scenario.run(Duration::from_secs(12), &lack_second_segment);
        assert_eq!(scenario.worker.get_report_state(), ReportState::Confirmed);
    }
}

#[test]
fn rest_of_a_report_from_before_a_pause_is_announced_only_after_new_evidence() {
    for is_restored in [true, false] {
        let mut scenario = Scenario::new();
        scenario.absences.segments = [(Absence::NotHeld, (1..2).into())].into();
        scenario.assign(1, SECOND_CELLS, &[1]);
        scenario.run(Duration::from_secs(20), &lack_second_segment);
        let report_count = count_reports(&scenario);
        scenario.now += Duration::from_secs(30);
        scenario.set_fault(1, Fault::Paused);
        scenario.assign(2, 25..30, &[2]);
        scenario.run(Duration::from_secs(1), &serve_all);
        assert!(!scenario.served[1].is_empty() && !scenario.worker.list_unavailable().is_empty());
        assert_eq!(count_reports(&scenario), report_count);

        let behavior: Behavior = match is_restored {
            true => {
                scenario.absences = Default::default();
                &serve_all
            }
            false => &lack_second_segment,
        };
        scenario.set_fault(1, None);
        scenario.resume_requests();
        scenario.run(SUSPICION_TIMEOUT, behavior);
        assert_eq!(scenario.worker.list_unavailable().is_empty(), is_restored);
        assert!(count_reports(&scenario) > report_count);
    }
}

#[test]
fn holder_that_is_no_longer_probed_is_not_announced_as_currently_unreachable() {
    let mut scenario = Scenario::new();
    scenario.set_fault(0, Fault::Partitioned);
    scenario.assign(1, FIRST_CELLS, &[0]);
    scenario.wait_for_report(&serve_all);
    scenario.assign(2, FIRST_CELLS, &[2]);
    scenario.run(Duration::from_secs(20), &serve_all);

    scenario.set_fault(0, None);
    scenario.set_fault(1, Fault::Partitioned);
    scenario.assign(3, SECOND_CELLS, &[1]);
    scenario.wait_for_report(&serve_all);
    let [first, second] = [0, 1].map(NodeId);
    let is_expected = |action: &Action| {
        matches!(action, Action::Report(WorkerReport::Unreachable(nodes))
            if nodes.current == [second] && nodes.earlier == [first])
    };
    assert_eq!(scenario.count_actions(is_expected), 1);
}

#[test]
fn lack_of_heartbeats_confirms_nothing_while_slow_pings_are_answered() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::CongestedUplink);
    for sequence in 1..120 {
        scenario.assign(sequence, SECOND_CELLS, &[1]);
        scenario.run(Duration::from_secs(1), &serve_all);
        assert_ne!(scenario.worker.get_report_state(), ReportState::Confirmed);
    }
    scenario.set_fault(1, Fault::Dead);
    scenario.run(Duration::from_secs(45), &serve_all);
    assert_eq!(scenario.worker.get_report_state(), ReportState::Confirmed);
}

#[test]
fn probes_that_failed_long_ago_cause_no_report() {
    let mut scenario = Scenario::new();
    scenario.add_replicas(0..2);
    scenario.assign(1, FIRST_CELLS, &[0]);
    scenario.run(Duration::from_secs(1), &serve_all);
    scenario.set_fault(0, Fault::Dead);
    scenario.set_fault(1, Fault::Partitioned);
    scenario.assign(2, SECOND_CELLS, &[1]);
    scenario.wait_for_report(&serve_all);
    scenario.set_fault(0, None);
    scenario.run(Duration::from_secs(22), &serve_all);
    let report_count = count_reports(&scenario);

    scenario.set_fault(1, Fault::Slow(Duration::from_secs(1)));
    scenario.assign(3, SECOND_CELLS, &[0]);
    scenario.run(Duration::from_secs(10), &|source, block| match source {
        0 => lack_second_segment(source, block),
        _ => serve_all(source, block),
    });
    assert_eq!(count_reports(&scenario), report_count);
}

#[test]
fn worker_that_waits_for_a_busy_relay_gives_a_new_leader_time() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Dead);
    scenario.run(Duration::from_secs(30), &serve_all);
    scenario
        .worker
        .handle_command(scenario.now, WorkerCommand::RelayBusy);
    scenario.run(Duration::from_secs(6), &serve_all);
    scenario.worker.handle_attached();
    scenario.run(Duration::from_secs(7), &serve_all);
    assert_eq!(scenario.worker.get_report_state(), ReportState::Pending);
}

#[test]
fn report_does_not_end_a_request_while_a_response_is_being_stored() {
    let mut scenario = Scenario::new();
    scenario.assign(1, FIRST_CELLS, &[0]);
    scenario.assign(2, SECOND_CELLS, &[1]);
    let serve_first = |source, block: &_| serve_all(source, block).filter(|_| source == 0);
    scenario.run(Duration::from_secs(1), &serve_first);
    let id = *scenario.worker.pulls.keys().min().unwrap();
    let block_count = scenario.worker.pulls[&id].blocks.len();
    assert!(scenario.worker.accept_response(id));

    scenario.set_fault(1, Fault::Paused);
    scenario.wait_for_report(&serve_all);
    scenario.run(Duration::from_secs(60), &serve_all);
    assert_eq!(scenario.worker.get_completion(), None);

    let delivery = Delivery {
        id,
        outcomes: vec![BlockOutcome::Complete; block_count],
        selected_bytes: 1,
        wire_bytes: 4096,
        source_wait: Duration::ZERO,
    };
    scenario.worker.handle_delivery(scenario.now, &delivery);
    scenario.run(Duration::from_secs(60), &serve_all);
    assert_eq!(
        scenario.worker.get_completion(),
        Some(Completion::Unavailable)
    );
}

#[test]
fn loss_is_not_confirmed_while_a_relay_that_is_not_silent_owes_an_answer() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Dead);
    scenario.assign(1, FIRST_CELLS, &[0]);
    scenario.assign(2, SECOND_CELLS, &[2]);
    let defer_at_relay = |source, block: &_| serve_all(source, block).filter(|_| source != 2);
    scenario.wait_for_report(&defer_at_relay);
    scenario.run(Duration::from_secs(30), &defer_at_relay);
    assert_eq!(scenario.worker.get_report_state(), ReportState::Pending);

    scenario.set_fault(2, Fault::Paused);
    scenario.run(SUSPICION_TIMEOUT + Duration::from_secs(1), &defer_at_relay);
    assert_eq!(scenario.worker.get_report_state(), ReportState::Confirmed);
}
