//! Scenarios with holders whose links are too slow for a handshake with every waiting worker.

use super::*;

const PROBE_DELAY: Duration = Duration::from_secs(20);
const PULL_DELAY: Duration = Duration::from_secs(448);

/// Returns a scenario whose leader has just delayed the probes of both holders.
fn start_with_probe_delays() -> Scenario {
    let mut scenario = Scenario::new();
    scenario.status = Some(SourceStatus {
        probe_delays: vec![(NodeId(0), PROBE_DELAY), (NodeId(1), PROBE_DELAY)],
        ..SourceStatus::default()
    });
    scenario.run(TICK, &forbid_contact);
    scenario
}

fn forbid_contact(source: u16, _: &ClaimedBlock) -> Option<BlockOutcome> {
    panic!("source {source} got a pull or a probe");
}

#[test]
fn worker_without_a_leader_waits_for_its_turns_to_probe_and_to_pull() {
    let mut scenario = start_with_probe_delays();
    scenario.status = None;
    scenario.run(PROBE_DELAY / 2, &forbid_contact);
    // A pause of the worker does not end the delay.
    scenario.now += Duration::from_secs(2);
    scenario.run(PROBE_DELAY / 2, &forbid_contact);
    scenario.run(PULL_DELAY - Duration::from_secs(5), &serve_all);
    assert!(scenario.probe_count > 0);
    assert_eq!(scenario.served, [RangeSet::new(), RangeSet::new()]);
    assert_eq!(scenario.list_unavailable().0, RangeSet::new());
    scenario.run(Duration::from_secs(12), &serve_all);
    scenario.assert_complete();
}

#[test]
fn starved_worker_waits_for_its_turn_and_then_pulls() {
    let mut scenario = start_with_probe_delays();
    scenario.run(PULL_DELAY + Duration::from_secs(20), &forbid_contact);
    scenario.run(Duration::from_secs(5), &serve_all);
    scenario.assert_complete();
}

#[test]
fn word_of_the_leader_reports_a_silent_holder_and_withdraws_the_report() {
    let mut scenario = start_with_probe_delays();
    let live_status = scenario.status.replace(SourceStatus {
        silent_holders: vec![NodeId(1)],
        probe_delays: vec![(NodeId(0), PROBE_DELAY)],
        ..SourceStatus::default()
    });
    scenario.run(Duration::from_secs(16), &forbid_contact);
    assert_eq!(scenario.list_unavailable().0, RangeSet::new());
    scenario.run(Duration::from_secs(2), &forbid_contact);
    let expected = scenario.layout.get_selected_bytes(1, 0..FILE_BYTES);
    assert_eq!(scenario.list_unavailable().0, expected);
    scenario.status = live_status;
    scenario.run(Duration::from_secs(1), &forbid_contact);
    assert_eq!(scenario.list_unavailable().0, RangeSet::new());
}

#[test]
fn request_outlasts_the_word_of_the_leader_until_its_own_probe_has_failed() {
    let mut scenario = start_with_probe_delays();
    scenario.status.as_mut().unwrap().silent_holders = vec![NodeId(0), NodeId(1)];
    scenario.run(PROBE_DELAY + Duration::from_secs(19), &|_, _| None);
    assert!(!scenario.list_unavailable().0.is_empty());
    assert_eq!(scenario.worker.get_completion(), None);
    scenario.run(Duration::from_secs(2), &|_, _| None);
    let completion = scenario.worker.get_completion();
    assert_eq!(completion, Some(Completion::Unavailable));
}

#[test]
fn silent_holder_is_probed_once_and_not_at_its_return() {
    let mut scenario = start_with_probe_delays();
    let live_status = scenario.status.clone();
    scenario.status.as_mut().unwrap().silent_holders = vec![NodeId(1)];
    scenario.run(PROBE_DELAY * 3, &|_, _| None);
    assert_eq!(scenario.probe_count, 1);
    assert!(!scenario.list_unavailable().0.is_empty());
    scenario.status = live_status;
    scenario.run(PROBE_DELAY, &forbid_contact);
    assert_eq!(scenario.list_unavailable().0, RangeSet::new());
}

#[test]
fn lost_cells_of_a_live_holder_are_reported_without_delay() {
    let mut scenario = start_with_probe_delays();
    scenario.status.as_mut().unwrap().lost_cells = (25..65).into();
    scenario.run(Duration::from_secs(15), &|_, _| {
        Some(BlockOutcome::absent(Absence::NotHeld))
    });
    assert_eq!(scenario.list_unavailable().1, [UnavailableReason::Missing]);
}

#[test]
fn status_without_a_delay_restores_the_usual_deadline() {
    let mut scenario = start_with_probe_delays();
    scenario.status = Some(SourceStatus::default());
    scenario.run(TICK, &forbid_contact);
    scenario.status = None;
    scenario.run(Duration::from_secs(21), &|_, _| None);
    let completion = scenario.worker.get_completion();
    assert_eq!(completion, Some(Completion::Unavailable));
}
