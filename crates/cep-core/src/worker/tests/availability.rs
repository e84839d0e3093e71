//! Scenarios of probes, direct pulls and reports of unavailable ranges.

use cep_layout::NodeId;
use cep_messages::pull::MAX_ABSENT_RUN_COUNT;

use super::*;

pub const FIRST_CELLS: std::ops::Range<u64> = 0..25;
pub const SECOND_CELLS: std::ops::Range<u64> = 25..65;

/// Returns a scenario for each scheduler state. Its leader, if it has one,
/// has assigned each segment to its holder.
pub fn list_scenarios() -> impl Iterator<Item = Scenario> {
    let states = [(true, true), (false, true), (false, false)];
    states.into_iter().map(|(has_leader, has_replica)| {
        let mut scenario = Scenario::new();
        scenario.has_replica = has_replica;
        if has_leader {
            scenario.assign(1, FIRST_CELLS, &[0]);
            scenario.assign(2, SECOND_CELLS, &[1]);
        } else {
            scenario.lost_cells = None;
        }
        scenario
    })
}

pub fn lack_second_segment(source: u16, block: &ClaimedBlock) -> Option<BlockOutcome> {
    match block.segment {
        1 => Some(BlockOutcome::absent(Absence::NotHeld)),
        _ => serve_all(source, block),
    }
}

pub fn assert_second_segment_reported(scenario: &Scenario, reason: UnavailableReason) {
    let expected = scenario.layout.get_selected_bytes(1, 0..FILE_BYTES);
    assert_eq!(scenario.list_unavailable(), (expected, vec![reason]));
}

fn count_pings(scenario: &Scenario) -> usize {
    let actions = scenario.monitor_actions.iter();
    actions
        .filter(|action| matches!(action, MonitorAction::Ping { .. }))
        .count()
}

pub fn count_reports(scenario: &Scenario) -> usize {
    scenario.count_actions(|action| *action == Action::AnnounceUnavailable)
}

#[test]
fn worker_without_a_leader_pulls_from_the_holders() {
    for mut scenario in list_scenarios().filter(|scenario| scenario.lost_cells.is_none()) {
        scenario.run(SUSPICION_TIMEOUT - TICK, &serve_all);
        assert_eq!(scenario.served, [RangeSet::new(), RangeSet::new()]);
        scenario.run(Duration::from_secs(2), &serve_all);
        scenario.assert_complete();
    }
}

#[test]
fn dead_holder_is_reported_in_time_and_used_again_after_its_return() {
    for mut scenario in list_scenarios() {
        scenario.set_fault(1, Fault::Dead);
        assert!(scenario.wait_for_report(&serve_all) >= UNAVAILABLE_THRESHOLD);
        assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
        assert_eq!(scenario.worker.list_unavailable()[0].holders, [NodeId(1)]);
        scenario.provide_leader(&serve_all);
        let expected = scenario.has_replica.then_some(Completion::Unavailable);
        assert_eq!(scenario.worker.get_completion(), expected);

        scenario.set_fault(1, None);
        scenario.run(Duration::from_secs(8), &serve_all);
        assert_eq!(scenario.list_unavailable().0, RangeSet::new());
        scenario.assign(3, SECOND_CELLS, &[1]);
        scenario.run(Duration::from_secs(1), &serve_all);
        assert_ne!(scenario.served[1], RangeSet::new());
    }
}

#[test]
fn only_a_replica_confirms_the_report_of_a_paused_holder() {
    for mut scenario in list_scenarios() {
        scenario.set_fault(1, Fault::Paused);
        scenario.wait_for_report(&serve_all);
        scenario.provide_leader(&serve_all);
        let expected = match scenario.has_replica {
            true => ReportState::Confirmed,
            false => ReportState::Unconfirmed,
        };
        assert_eq!(scenario.worker.get_report_state(), expected);
    }
}

#[test]
fn failed_path_to_a_running_holder_is_reported_and_never_confirmed() {
    for fault in [
        Fault::Partitioned,
        Fault::DropsLargePackets,
        Fault::CongestedUplink,
        Fault::Full,
    ] {
        for mut scenario in list_scenarios() {
            scenario.set_fault(1, fault);
            scenario.run(Duration::from_secs(1), &serve_all);
            scenario.wait_for_report(&serve_all);
            scenario.provide_leader(&serve_all);
            for sequence in 3..120 {
                scenario.assign(sequence, SECOND_CELLS, &[1]);
                scenario.run(Duration::from_secs(1), &serve_all);
                assert_eq!(scenario.worker.get_report_state(), ReportState::Unconfirmed);
            }
            assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
            assert_eq!(count_reports(&scenario), 1, "{fault:?}");

            scenario.set_fault(1, None);
            scenario.run(Duration::from_secs(8), &serve_all);
            assert!(scenario.worker.list_unavailable().is_empty(), "{fault:?}");
        }
    }
}

#[test]
fn timeout_of_a_relay_reveals_a_holder_behind_the_same_partition() {
    let mut scenario = Scenario::new();
    for source in [1, 2] {
        scenario.set_fault(source, Fault::Partitioned);
    }
    scenario.assign(1, 25..26, &[2]);
    scenario.wait_for_report(&serve_all);
    assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
    assert_eq!(
        scenario
            .monitor_actions
            .iter()
            .filter(|action| matches!(
                action,
                MonitorAction::Ping {
                    node: NodeId(0),
                    ..
                }
            ))
            .count(),
        1
    );
}

#[test]
fn sources_with_long_queues_cause_no_ping_and_no_report() {
    let mut scenario = Scenario::new();
    for source in 0..3 {
        scenario.assign(source.into(), ALL_CELLS, &[source]);
    }
    scenario.run(Duration::from_secs(90), &|_, _| None);
    assert_eq!((count_pings(&scenario), count_reports(&scenario)), (0, 0));
    assert!(scenario.worker.get_idle_time() >= STALL_THRESHOLD);
    assert_eq!(
        scenario.worker.describe_stall().reason,
        StallReason::SlowSource
    );
}

#[test]
fn holder_that_answers_within_20_s_is_not_reported() {
    for delay_s in [3, 7, 9, 15] {
        let mut scenario = Scenario::new();
        scenario.set_fault(1, Fault::Slow(Duration::from_secs(delay_s)));
        for sequence in 1..100 {
            scenario.assign(sequence, SECOND_CELLS, &[1]);
            scenario.run(Duration::from_secs(3), &serve_all);
        }
        assert_eq!(count_reports(&scenario), 0, "{delay_s} s");
    }
}

#[test]
fn holder_that_answers_after_100_s_ends_no_request() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Slow(Duration::from_secs(100)));
    scenario.assign(1, FIRST_CELLS, &[0]);
    scenario.assign(2, SECOND_CELLS, &[1]);
    while scenario.served[1].is_empty() {
        assert!(scenario.now < Duration::from_secs(101));
        scenario.run(TICK, &serve_all);
        assert_ne!(scenario.worker.get_report_state(), ReportState::Confirmed);
    }
    scenario.run(Duration::from_secs(1), &serve_all);
    assert!(scenario.worker.list_unavailable().is_empty());
}

#[test]
fn restarted_holder_with_a_long_queue_is_not_reported() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Dead);
    for sequence in 1..4 {
        scenario.assign(sequence, SECOND_CELLS, &[1]);
        scenario.run(Duration::from_secs(1), &serve_all);
    }
    scenario.set_fault(1, None);
    scenario.assign(4, SECOND_CELLS, &[1]);
    scenario.run(Duration::from_secs(60), &serve_tests);
    assert!(scenario.served[1].is_empty());
    assert_eq!(count_reports(&scenario), 0);
}

#[test]
fn late_ping_replies_are_evidence() {
    for mut scenario in list_scenarios().filter(|scenario| !scenario.has_replica) {
        scenario.set_fault(1, Fault::Slow(Duration::from_secs(7)));
        scenario.run(Duration::from_secs(120), &serve_all);
        assert_eq!(count_reports(&scenario), 0);
        scenario.assert_complete();
    }
}

#[test]
fn failures_do_not_raise_the_probe_rate() {
    for fault in [Fault::Dead, Fault::Paused] {
        let mut scenario = Scenario::new();
        scenario.set_fault(1, fault);
        scenario.run(Duration::from_secs(58), &serve_all);
        assert!((11..=12).contains(&count_pings(&scenario)), "{fault:?}");
    }
}

#[test]
fn unassigned_worker_stalls_after_one_ping_of_each_holder() {
    let mut scenario = Scenario::new();
    scenario.run(Duration::from_secs(60), &|source, _| {
        panic!("source {source} got a pull")
    });
    assert_eq!(count_pings(&scenario), 2);
    let expected = Stall {
        reason: StallReason::Queued,
        nodes: vec![NodeId(0), NodeId(1)],
    };
    assert_eq!(scenario.worker.describe_stall(), expected);
}

#[test]
fn request_lasts_while_relays_deliver_reported_cells() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Dead);
    scenario.assign(1, FIRST_CELLS, &[0]);
    for cell in 25..55 {
        scenario.assign(cell, cell..cell + 1, &[2]);
        scenario.run(Duration::from_secs(1), &serve_all);
        assert_eq!(scenario.worker.get_report_state(), ReportState::Pending);
    }
    assert!(!scenario.list_unavailable().0.is_empty());
    scenario.run(SUSPICION_TIMEOUT, &serve_all);
    assert_eq!(
        scenario.worker.get_completion(),
        Some(Completion::Unavailable)
    );
}

#[test]
fn pause_of_the_worker_is_no_evidence_against_holders() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Dead);
    scenario.now += Duration::from_secs(60);
    assert!(scenario.wait_for_report(&serve_all) >= Duration::from_secs(79));

    scenario.run(Duration::from_secs(5), &serve_all);
    assert_eq!(scenario.worker.get_report_state(), ReportState::Confirmed);
    scenario.now += SUSPICION_TIMEOUT;
    scenario.has_replica = false;
    scenario.run(Duration::from_secs(5), &serve_all);
    assert_ne!(scenario.worker.get_report_state(), ReportState::Confirmed);
}

#[test]
fn damaged_group_is_reported_exactly() {
    for mut scenario in list_scenarios() {
        let lack_group = |_, block: &ClaimedBlock| {
            let served = block.leaves.subtract(&(64..128).into());
            Some(if served == block.leaves {
                BlockOutcome::Complete
            } else {
                BlockOutcome::Partial {
                    served,
                    reason: Absence::Damaged,
                }
            })
        };
        scenario.wait_for_report(&lack_group);
        scenario.provide_leader(&lack_group);
        let expected = scenario.layout.get_selected_bytes(0, 16_384..32_768);
        assert_eq!(
            scenario.list_unavailable(),
            (expected, vec![UnavailableReason::Corrupt])
        );
        assert_eq!(
            scenario.worker.get_completion(),
            Some(Completion::Unavailable)
        );
    }
}

#[test]
fn negative_reply_that_the_holder_does_not_repeat_is_not_reported() {
    let mut scenario = Scenario::new();
    scenario.assign(1, FIRST_CELLS, &[0]);
    scenario.run(TICK, &|_, _| Some(BlockOutcome::absent(Absence::Damaged)));
    // The holder answers probes, but has not come to the repeated pulls.
    scenario.run(Duration::from_secs(60), &|_, _| None);
    assert_eq!(count_reports(&scenario), 0);
}

#[test]
fn negative_reply_is_reported_when_the_holder_fails_before_repeating_it() {
    let mut scenario = Scenario::new();
    scenario.assign(1, SECOND_CELLS, &[1]);
    scenario.run(Duration::from_secs(11), &lack_second_segment);
    scenario.set_fault(1, Fault::Paused);
    assert!(scenario.wait_for_report(&serve_all) < Duration::from_secs(28));
    assert_second_segment_reported(&scenario, UnavailableReason::Missing);
}

#[test]
fn damage_behind_a_backlog_is_reported_in_time() {
    for lost_cells in [Some(RangeSet::from(60..65)), None] {
        let mut scenario = Scenario::new();
        scenario.lost_cells = lost_cells;
        let damaged = (59 << CELL_SHIFT) / 256..FILE_BYTES / 256;
        scenario.absences.leaves = vec![(1, Absence::Damaged, damaged.into())];
        // The intact cells then outlast the limit of silence.
        scenario.worker.download_limit = Some(1500);
        scenario.assign(1, 0..60, &[2]);
        scenario.wait_for_report(&|_, block| {
            let served = block.leaves.clip(0..(59 << CELL_SHIFT) / 256);
            Some(if served == block.leaves {
                BlockOutcome::Complete
            } else {
                BlockOutcome::Partial {
                    served,
                    reason: Absence::Damaged,
                }
            })
        });
        assert_eq!(scenario.list_unavailable().1, [UnavailableReason::Corrupt]);
        assert_eq!(scenario.worker.get_completion(), None);
    }
}

#[test]
fn small_range_that_many_replicas_have_lost_is_reported_in_time() {
    for replica_count in 1..=16 {
        let mut scenario = Scenario::new();
        scenario.add_replicas(1..=replica_count);
        // The lost range fits one pull, so the replicas are asked one after another.
        scenario.assign(1, 0..63, &[20]);
        scenario.run(TICK, &serve_all);
        scenario.lost_cells = None;
        scenario.wait_for_report(&lack_second_segment);
        scenario.provide_leader(&lack_second_segment);
        assert_eq!(
            scenario.worker.get_completion(),
            Some(Completion::Unavailable)
        );
    }
}

#[test]
fn a_thousand_silent_holders_are_reported_in_time() {
    let mut scenario = Scenario::new();
    scenario.add_replicas(1..=1000);
    (1..=1000).for_each(|source| scenario.set_fault(source, Fault::Paused));
    scenario.lost_cells = None;
    scenario.wait_for_report(&serve_all);
    assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
}

#[test]
fn holder_that_returns_without_its_data_is_reported_in_time() {
    for outage_s in 1..20 {
        for mut scenario in list_scenarios() {
            scenario.lost_cells = scenario.lost_cells.map(|_| SECOND_CELLS.into());
            scenario.absences.segments = [(Absence::NotHeld, (1..2).into())].into();
            scenario.set_fault(1, Fault::Dead);
            scenario.run(Duration::from_secs(outage_s), &serve_all);
            scenario.set_fault(1, None);
            let time = scenario.wait_for_report(&lack_second_segment);
            assert!(
                time < Duration::from_secs(28),
                "{time:?} after an outage of {outage_s} s"
            );
        }
    }
}

#[test]
fn wait_for_the_acknowledgement_counts_toward_the_report() {
    for fault in [Some(Fault::Dead), None] {
        let mut scenario = Scenario::new_unacknowledged(0);
        scenario.set_fault(1, fault);
        scenario.lost_cells = None;
        scenario.run(Duration::from_secs(22), &lack_second_segment);
        assert_eq!(count_reports(&scenario), 0);
        scenario.worker.handle_attached();
        assert!(scenario.wait_for_report(&lack_second_segment) < Duration::from_secs(25));
    }
}

#[test]
fn fallback_that_never_had_a_segment_does_not_make_it_missing() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Dead);
    scenario.assign(1, SECOND_CELLS, &[2, 0]);
    scenario.wait_for_report(&lack_second_segment);
    assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
}

#[test]
fn report_stays_when_a_replica_that_does_not_answer_becomes_known() {
    for mut scenario in list_scenarios() {
        scenario.set_fault(1, Fault::Dead);
        scenario.set_fault(2, Fault::PausedForwarder);
        scenario.wait_for_report(&serve_all);
        scenario.add_replicas(1..3);
        for _ in 0..10 {
            scenario.send_heartbeat(NodeId(2), scenario.now, None);
            scenario.assert_report_stays(Duration::from_secs(1));
            assert_ne!(scenario.worker.get_report_state(), ReportState::Confirmed);
        }
    }
}

#[test]
fn partition_that_precedes_the_first_pull_is_reported_with_slack() {
    for mut scenario in list_scenarios().filter(|scenario| scenario.lost_cells.is_none()) {
        scenario.set_fault(1, Fault::Partitioned);
        scenario.run(Duration::from_secs(1), &serve_all);
        scenario.wait_for_report(&serve_all);
        assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
    }
}

#[test]
fn pulls_complete_a_truncated_list_of_absences() {
    let mut scenario = Scenario::new();
    let runs = (0..MAX_ABSENT_RUN_COUNT as u64).map(|index| 2 * index..2 * index + 1);
    scenario.absences.leaves = vec![(9, Absence::NotPublished, runs.collect())];
    scenario.lost_cells = Some(ALL_CELLS.into());
    let lack_second = |source, block: &ClaimedBlock| match block.segment {
        1 => Some(BlockOutcome::absent(Absence::NotPublished)),
        _ => serve_all(source, block),
    };
    scenario.wait_for_report(&lack_second);
    scenario.provide_leader(&lack_second);
    assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
    assert_eq!(
        scenario.worker.get_completion(),
        Some(Completion::Unavailable)
    );
}

#[test]
fn tests_of_silent_replicas_do_not_delay_one_that_returns() {
    for outage_s in 1..40 {
        let mut scenario = Scenario::new();
        scenario.add_replicas(1..4);
        scenario.assign(1, 0..63, &[20]);
        scenario.lost_cells = None;
        scenario.set_fault(1, Fault::Dead);
        (2..4).for_each(|source| scenario.set_fault(source, Fault::Partitioned));
        scenario.run(Duration::from_secs(outage_s), &serve_all);
        scenario.set_fault(1, None);
        scenario.run(Duration::from_secs(20), &serve_all);
        scenario.assert_complete();
    }
}

#[test]
fn unassigned_worker_reports_a_partition() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Partitioned);
    scenario.wait_for_report(&serve_all);
    assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
}
