//! Scenarios with holders whose links are too slow for a handshake with every waiting worker.

use cep_messages::dispatch::MAX_HANDSHAKE_DELAY;

use super::*;

const PULL_DELAY: Duration = Duration::from_secs(16 * 28);

/// Returns a scenario whose leader has just delayed the handshakes with both holders by `delay`.
fn start_with_delay(delay: Duration) -> Scenario {
    let mut scenario = Scenario::new();
    scenario.status = Some(SourceStatus {
        handshake_delays: vec![(NodeId(0), delay), (NodeId(1), delay)],
        ..SourceStatus::default()
    });
    scenario.run(TICK, &forbid_contact);
    scenario
}

fn forbid_contact(source: u16, _: &ClaimedBlock) -> Option<BlockOutcome> {
    panic!("source {source} got a pull or a probe");
}

fn list_holders_as_silent(scenario: &mut Scenario) {
    scenario.status = Some(SourceStatus {
        silent_holders: vec![NodeId(0), NodeId(1)],
        ..SourceStatus::default()
    });
}

/// Runs for `duration`, and asserts that the holders get only pings and are never reported.
fn run_with_pings_only(scenario: &mut Scenario, duration: Duration) {
    scenario.are_pings_answered = true;
    for _ in 0..duration.as_secs() {
        scenario.run(Duration::from_secs(1), &forbid_contact);
        assert_eq!(scenario.list_unavailable().0, RangeSet::new());
    }
    assert!(!scenario.probed_addresses.is_empty());
}

#[test]
fn worker_without_a_leader_pings_until_its_turn_to_pull() {
    let mut scenario = start_with_delay(PULL_DELAY / 16);
    scenario.status = None;
    run_with_pings_only(&mut scenario, PULL_DELAY - Duration::from_secs(1));
    scenario.run(Duration::from_secs(5), &serve_all);
    scenario.assert_complete();
}

#[test]
fn starved_worker_waits_for_its_turn_and_then_pulls() {
    let mut scenario = start_with_delay(PULL_DELAY / 16);
    scenario.run(PULL_DELAY + Duration::from_secs(20), &forbid_contact);
    scenario.run(Duration::from_secs(5), &serve_all);
    scenario.assert_complete();
}

#[test]
fn lost_holders_are_reported_in_time_without_a_leader_even_in_the_last_turn() {
    let mut scenario = start_with_delay(MAX_HANDSHAKE_DELAY);
    scenario.status = None;
    scenario.run(Duration::from_secs(19), &forbid_contact);
    scenario.run(Duration::from_secs(6), &|_, _| None);
    let completion = scenario.worker.get_completion();
    assert_eq!(completion, Some(Completion::Unavailable));
    assert_eq!(scenario.handshake_count, 0);
}

#[test]
fn holders_that_only_the_leader_cannot_reach_are_not_reported() {
    let delay = Duration::from_secs(100);
    let mut scenario = start_with_delay(delay);
    list_holders_as_silent(&mut scenario);
    scenario.status.as_mut().unwrap().lost_cells = (0..65).into();
    run_with_pings_only(&mut scenario, delay);
    scenario.run(Duration::from_secs(15), &serve_all);
    scenario.assert_complete();
}

#[test]
fn holders_whose_addresses_other_nodes_have_taken_are_reported_in_time() {
    let mut scenario = start_with_delay(MAX_HANDSHAKE_DELAY);
    list_holders_as_silent(&mut scenario);
    (scenario.are_pings_answered, scenario.node_id_offset) = (true, 10);
    scenario.run(Duration::from_secs(25), &forbid_contact);
    let completion = scenario.worker.get_completion();
    assert_eq!(completion, Some(Completion::Unavailable));
}

#[test]
fn word_of_the_leader_withdraws_the_report_of_silent_holders() {
    let mut scenario = start_with_delay(Duration::from_secs(20));
    let live_status = scenario.status.clone();
    list_holders_as_silent(&mut scenario);
    scenario.run(Duration::from_secs(60), &|_, _| None);
    assert!(!scenario.list_unavailable().0.is_empty());
    scenario.status = live_status;
    scenario.run(Duration::from_secs(1), &|_, _| None);
    assert_eq!(scenario.list_unavailable().0, RangeSet::new());
    assert_eq!(scenario.handshake_count, 0);
}

#[test]
fn lost_cells_of_a_live_holder_are_reported_without_delay() {
    let mut scenario = start_with_delay(MAX_HANDSHAKE_DELAY);
    scenario.status.as_mut().unwrap().lost_cells = (25..65).into();
    scenario.run(Duration::from_secs(15), &|_, _| {
        Some(BlockOutcome::absent(Absence::NotHeld))
    });
    assert_eq!(scenario.list_unavailable().1, [UnavailableReason::Missing]);
}

#[test]
fn holders_that_answer_pings_but_no_pulls_are_reported() {
    let mut scenario = start_with_delay(Duration::from_secs(20));
    scenario.are_pings_answered = true;
    scenario.assign(1, 0..25, &[0]);
    scenario.assign(2, 25..65, &[1]);
    scenario.run(Duration::from_secs(25), &|_, _| None);
    let completion = scenario.worker.get_completion();
    assert_eq!(completion, Some(Completion::Unavailable));
}

#[test]
fn return_of_silent_holders_is_noticed_without_the_leader() {
    let mut scenario = start_with_delay(MAX_HANDSHAKE_DELAY);
    list_holders_as_silent(&mut scenario);
    scenario.run(Duration::from_secs(30), &|_, _| None);
    assert!(!scenario.list_unavailable().0.is_empty());
    scenario.are_pings_answered = true;
    scenario.run(Duration::from_secs(9), &forbid_contact);
    assert_eq!(scenario.list_unavailable().0, RangeSet::new());
}

#[test]
fn worker_that_reaches_only_the_leader_reports_in_time() {
    let mut scenario = start_with_delay(MAX_HANDSHAKE_DELAY);
    scenario.assign(1, ALL_CELLS, &[2]);
    scenario.run(Duration::from_secs(29), &|_, _| None);
    let completion = scenario.worker.get_completion();
    assert_eq!(completion, Some(Completion::Unavailable));
}

#[test]
fn turn_to_pull_counts_from_the_return_of_the_holders() {
    let delay = Duration::from_secs(20);
    let mut scenario = start_with_delay(delay);
    list_holders_as_silent(&mut scenario);
    scenario.status.as_mut().unwrap().lost_cells = ALL_CELLS.into();
    scenario.run(Duration::from_secs(45), &|_, _| None);
    scenario.are_pings_answered = true;
    scenario.run(delay - Duration::from_secs(1), &forbid_contact);
    scenario.run(Duration::from_secs(10), &serve_all);
    scenario.assert_complete();
}
