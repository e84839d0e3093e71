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

/// The 30 s start with the first pull if a fault shows only then, and otherwise at once.
#[test]
fn holder_whose_fault_changes_is_reported_in_time() {
    for faults in FAULTS
        .map(|first| FAULTS.map(|second| [first, second]))
        .concat()
    {
        for change_s in 1..REPORT_LIMIT_S {
            for (index, scenario) in list_scenarios().enumerate() {
                let pull_s = u64::from(scenario.lost_cells.is_none()) * SUSPICION_TIMEOUT.as_secs();
                let needs_pull =
                    |fault: &Fault| !matches!(fault, Fault::Dead | Fault::Paused | Fault::Unready);
                let start_s = if faults.iter().any(needs_pull) {
                    pull_s
                } else {
                    0
                };
                let report_s = find_report_time(scenario, faults, change_s);
                assert!(
                    report_s.is_some_and(|time_s| time_s < start_s + REPORT_LIMIT_S),
                    "{faults:?}, change at {change_s} s, scenario {index}: {report_s:?}"
                );
            }
        }
    }
}

/// Neither leader lasts until it calls the cells lost, so the partition precedes any negative reply.
#[test]
fn loss_before_a_partition_is_reported_in_time() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Unready);
    scenario.run(Duration::from_secs(4), &serve_all);
    (scenario.lost_cells, scenario.has_replica) = (None, false);
    scenario.run(Duration::from_secs(7), &serve_all);
    (scenario.lost_cells, scenario.has_replica) = (Some(RangeSet::new()), true);
    scenario.run(Duration::from_secs(3), &serve_all);
    (scenario.lost_cells, scenario.has_replica) = (None, false);
    scenario.set_fault(0, Fault::Partitioned);
    scenario.set_fault(1, Fault::Partitioned);
    scenario.run(Duration::from_secs(REPORT_LIMIT_S - 14), &serve_all);
    assert!(!scenario.worker.list_unavailable().is_empty(), "no report");
}

#[test]
fn queued_transfer_does_not_delay_the_recovery_of_a_blocked_file() {
    let mut scenario = Scenario::new();
    scenario.add_replicas(0..2);
    scenario.assign(1, FIRST_CELLS, &[0]);
    scenario.assign(2, SECOND_CELLS, &[0]);
    let block_first = |_, block: &ClaimedBlock| {
        (block.segment == 0).then(|| BlockOutcome::absent(Absence::Blocked))
    };
    scenario.run(Duration::from_secs(5), &block_first);
    assert!(!scenario.worker.watch.get_verdict().unsupported.is_empty());
    scenario.run(Duration::from_secs(60), &|_, block| {
        (block.segment == 0).then_some(BlockOutcome::Complete)
    });
    assert_eq!(count_reports(&scenario), 0);
}
