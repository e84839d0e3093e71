//! Every pair of consecutive faults of one holder, so that no change of fault restarts a wait.

use super::availability::*;
use super::*;

const FAULTS: [Fault; 7] = [
    Fault::Dead,
    Fault::Paused,
    Fault::Partitioned,
    Fault::DropsLargePackets,
    Fault::Unready,
    Fault::BlockedDisk,
    Fault::NoLocalAddress,
];
const REPORT_LIMIT_S: u64 = 30;

/// Returns the second of the report if the second of `faults` replaces the first at `change_s`.
fn find_report_time(mut scenario: Scenario, faults: [Fault; 2], change_s: u64) -> Option<u64> {
    (0..100).find(|&time_s| {
        scenario.set_fault(1, faults[usize::from(time_s >= change_s)]);
        scenario.resume_requests();
        if scenario.lost_cells.is_some() && time_s % 3 == 2 {
            scenario.assign(3 + time_s, SECOND_CELLS, &[1]);
        }
        scenario.run(Duration::from_secs(1), &serve_all);
        !scenario.worker.list_unavailable().is_empty()
    })
}

/// Checks every pair. `get_start_s` gets its faults, the time of their change, and that of the first pull.
fn assert_timely_reports(get_start_s: fn([Fault; 2], u64, u64) -> u64) {
    for faults in FAULTS
        .map(|first| FAULTS.map(|second| [first, second]))
        .concat()
    {
        for change_s in (1..REPORT_LIMIT_S).step_by(3) {
            for (index, scenario) in list_scenarios().enumerate().step_by(3) {
                let pull_s = u64::from(scenario.lost_cells.is_none()) * PROBE_INTERVAL.as_secs();
                let limit_s = get_start_s(faults, change_s, pull_s) + REPORT_LIMIT_S;
                let report_s = find_report_time(scenario, faults, change_s);
                assert!(
                    report_s.is_some_and(|time_s| time_s < limit_s),
                    "{faults:?}, change at {change_s} s, scenario {index}: {report_s:?}"
                );
            }
        }
    }
}

/// A fault that only a pull reveals counts from the first pull that meets it.
#[test]
fn holder_whose_fault_changes_is_reported_in_time() {
    assert_timely_reports(|faults, change_s, pull_s| {
        let needs_pull = |fault| !matches!(fault, Fault::Dead | Fault::Paused | Fault::Unready);
        match faults.map(needs_pull) {
            [_, true] if faults[0] != faults[1] => change_s.max(pull_s),
            [true, _] => pull_s,
            _ => 0,
        }
    });
}

#[test]
#[should_panic = "change at"]
fn holder_that_returns_with_a_hidden_fault_is_expected_to_be_reported_late() {
    assert_timely_reports(|_, _, pull_s| pull_s);
}

/// Neither leader lasts until it calls the cells lost, so the partition precedes any negative reply.
#[test]
#[should_panic = "no report"]
fn loss_before_a_partition_is_expected_to_be_reported_late() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Unready);
    scenario.run(Duration::from_secs(4), &serve_all);
    (scenario.lost_cells, scenario.replica_round_trip) = (None, None);
    scenario.run(Duration::from_secs(7), &serve_all);
    (scenario.lost_cells, scenario.replica_round_trip) =
        (Some(RangeSet::new()), Some(Duration::ZERO));
    scenario.run(Duration::from_secs(3), &serve_all);
    (scenario.lost_cells, scenario.replica_round_trip) = (None, None);
    scenario.set_fault(0, Fault::Partitioned);
    scenario.set_fault(1, Fault::Partitioned);
    scenario.run(Duration::from_secs(REPORT_LIMIT_S - 14), &serve_all);
    assert!(!scenario.worker.list_unavailable().is_empty(), "no report");
}

#[test]
#[should_panic = "no test pull"]
fn queued_transfer_is_expected_to_delay_the_test_of_a_recovered_file() {
    let mut scenario = Scenario::new();
    scenario.add_replicas(0..2);
    scenario.assign(1, FIRST_CELLS, &[0]);
    scenario.assign(2, SECOND_CELLS, &[0]);
    scenario.run(TICK, &|_, block| {
        (block.segment == 0).then(|| BlockOutcome::absent(Absence::Blocked))
    });
    assert!(scenario.served[0].is_empty());
    scenario.run(Duration::from_secs(10), &|_, block| {
        (block.segment == 0).then_some(BlockOutcome::Complete)
    });
    assert!(!scenario.served[0].is_empty(), "no test pull in 10 s");
}
