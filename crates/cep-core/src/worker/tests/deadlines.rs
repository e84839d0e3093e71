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
            scenario.assert_report_stays(Duration::from_secs(10));
        }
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
    scenario.wait_for_report(&lack_second_segment);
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

#[test]
fn local_errors_that_last_are_reported_but_end_no_request() {
    for mut scenario in list_scenarios().filter(|scenario| scenario.lost_cells.is_some()) {
        scenario.set_fault(1, Fault::NoLocalAddress);
        scenario.wait_for_report(&serve_all);
        scenario.run(Duration::from_secs(30), &serve_all);
        assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
        assert_eq!(scenario.worker.get_report_state(), ReportState::Unconfirmed);
    }
}

#[test]
fn file_that_blocks_at_times_does_not_hide_one_that_stays_blocked() {
    let mut scenario = Scenario::new();
    let block_all = |_, _: &ClaimedBlock| Some(BlockOutcome::absent(Absence::Blocked));
    let serve_one_leaf = |_, block: &ClaimedBlock| {
        let first = block.leaves.bounds()?.start;
        Some(BlockOutcome::Partial {
            served: (first..first + u64::from(block.segment == 0)).into(),
            reason: Absence::Blocked,
        })
    };
    scenario.add_replicas(0..2);
    scenario.assign(1, ALL_CELLS, &[0]);
    for _ in 0..3 {
        scenario.run(Duration::from_secs(4), &block_all);
        scenario.worker.download_limit = Some(2000);
        scenario.run(Duration::from_secs(5), &serve_one_leaf);
        scenario.worker.download_limit = None;
    }
    let expected = scenario.layout.get_selected_bytes(1, 0..FILE_BYTES);
    assert_eq!(scenario.list_unavailable().0.intersect(&expected), expected);
}

#[test]
fn blocked_segment_reveals_the_others_of_its_disk_before_their_assignment() {
    let mut scenario = Scenario::new();
    scenario.add_replicas(0..2);
    (0..2).for_each(|source| scenario.set_fault(source, Fault::BlockedDisk));
    scenario.assign(1, 0..1, &[0]);
    scenario.run(Duration::from_secs(30), &serve_all);
    let reported_bytes = scenario.list_unavailable().0.count();
    assert_eq!(reported_bytes, scenario.layout.requested_bytes());
}

#[test]
fn holders_of_a_blocked_file_are_tested_in_parallel() {
    let mut scenario = Scenario::new();
    scenario.add_replicas(1..=16);
    (1..=16).for_each(|source| scenario.set_fault(source, Fault::BlockedDisk));
    // The rest fits one pull.
    scenario.assign(1, 0..63, &[20]);
    scenario.assign(2, 63..65, &[1]);
    scenario.wait_for_report(&serve_all);
}

#[test]
fn pause_of_a_holder_does_not_postpone_the_report_of_its_blocked_file() {
    for pause_s in 6..20 {
        let mut scenario = Scenario::new();
        scenario.set_fault(1, Fault::BlockedDisk);
        scenario.assign(1, SECOND_CELLS, &[1]);
        scenario.run(Duration::from_secs(pause_s), &serve_all);
        scenario.set_fault(1, Fault::Paused);
        assert!(scenario.wait_for_report(&serve_all) < Duration::from_secs(24));
    }
}

#[test]
fn stream_reports_a_loss_on_400_holders_beyond_its_window_without_a_pull() {
    let mut scenario = Scenario::new();
    scenario.worker.start_stream(1 << 14);
    scenario.add_replicas(1..=400);
    scenario.lost_cells = Some(SECOND_CELLS.into());
    scenario.absences.segments = [(Absence::Damaged, (1..2).into())].into();
    scenario.wait_for_report(&|source, _| panic!("source {source} got a pull"));
    assert_second_segment_reported(&scenario, UnavailableReason::Corrupt);
}

#[test]
fn old_outage_does_not_make_a_short_stall_of_the_disk_final() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Dead);
    scenario.wait_for_report(&serve_all);
    scenario.set_fault(1, None);
    scenario.run(Duration::from_secs(60), &serve_all);
    let report_count = count_reports(&scenario);

    scenario.assign(1, SECOND_CELLS, &[1]);
    let block_all = |_, _: &ClaimedBlock| Some(BlockOutcome::absent(Absence::Blocked));
    scenario.run(Duration::from_secs(8), &block_all);
    assert_eq!(count_reports(&scenario), report_count);
}

#[test]
fn stream_without_a_leader_reports_the_damage_that_400_heartbeats_show() {
    let mut scenario = Scenario::new();
    scenario.worker.start_stream(1 << 14);
    scenario.add_replicas(2..402);
    scenario.lost_cells = None;
    scenario.set_fault(1, Fault::Dead);
    scenario.absences.segments = [(Absence::Damaged, (1..2).into())].into();
    for _ in 0..28 {
        for node in (2..402).map(NodeId) {
            scenario.send_heartbeat(node, scenario.now, Some(7));
        }
        scenario.run(Duration::from_secs(1), &serve_all);
    }
    assert_second_segment_reported(&scenario, UnavailableReason::Corrupt);
}

#[test]
fn worker_that_starts_with_a_relay_reports_a_partition_from_its_holder() {
    for seed in 0..8 {
        let mut scenario = Scenario::new_unacknowledged(seed);
        scenario.worker.handle_attached();
        scenario.set_fault(1, Fault::Partitioned);
        scenario.assign(1, 25..26, &[2]);
        scenario.wait_for_report(&serve_all);
    }
}

#[test]
fn report_stays_when_a_dead_holder_of_finished_bytes_gains_a_replica() {
    let mut scenario = Scenario::new();
    scenario.assign(1, FIRST_CELLS, &[0]);
    scenario.run(Duration::from_secs(1), &serve_all);
    scenario.set_fault(0, Fault::Dead);
    scenario.set_fault(1, Fault::Dead);
    scenario.run(Duration::from_secs(35), &serve_all);

    scenario.add_replicas(0..2);
    scenario.assert_report_stays(Duration::from_secs(20));
    assert_eq!(scenario.worker.get_report_state(), ReportState::Confirmed);
}

#[test]
fn stream_without_any_replica_reports_the_damage_that_400_pings_show() {
    let mut scenario = Scenario::new();
    scenario.worker.start_stream(1 << 14);
    scenario.add_replicas(1..=400);
    (scenario.lost_cells, scenario.has_replica) = (None, false);
    scenario.run(Duration::from_secs(30), &serve_all);
    scenario.absences.segments = [(Absence::Damaged, (1..2).into())].into();
    scenario.wait_for_report(&serve_all);
    assert_second_segment_reported(&scenario, UnavailableReason::Corrupt);
}

#[test]
fn holder_behind_a_paused_forwarder_is_reported_until_it_answers() {
    for mut scenario in list_scenarios().filter(|scenario| scenario.lost_cells.is_some()) {
        scenario.set_fault(1, Fault::PausedForwarder);
        scenario.wait_for_report(&serve_all);
        scenario.set_fault(1, Fault::Slow(Duration::from_secs(100)));
        scenario.run(Duration::from_secs(6), &serve_all);
        scenario.set_fault(1, Fault::PausedForwarder);
        scenario.run(Duration::from_secs(60), &serve_all);
        assert_eq!(scenario.worker.get_report_state(), ReportState::Unconfirmed);
        assert_eq!(count_reports(&scenario), 1);

        scenario.set_fault(1, None);
        scenario.resume_requests();
        scenario.run(Duration::from_secs(1), &serve_all);
        assert!(scenario.worker.list_unavailable().is_empty());
    }
}

#[test]
fn stream_reports_damage_whose_other_replica_it_cannot_reach() {
    let mut scenario = Scenario::new();
    scenario.worker.start_stream(1 << 14);
    scenario.add_replicas([0, 2].into_iter());
    scenario.set_fault(1, Fault::Dead);
    scenario.set_fault(0, Fault::DropsLargePackets);
    scenario.assign(1, FIRST_CELLS, &[0]);
    let mut segments = scenario.layout.segments().to_vec();
    segments[0].holders = vec![NodeId(2)];
    scenario.worker.set_holders(&segments, []);
    scenario.absences.segments = [(Absence::Damaged, (1..2).into())].into();
    for _ in 0..28 {
        scenario.send_heartbeat(NodeId(2), scenario.now, Some(7));
        scenario.run(Duration::from_secs(1), &serve_all);
    }
    assert_second_segment_reported(&scenario, UnavailableReason::Corrupt);
}

#[test]
fn partition_from_more_holders_than_connections_is_reported_in_time() {
    let mut scenario = Scenario::new();
    scenario.add_replicas(1..=400);
    for index in 1..=400 {
        scenario.set_fault(index, Fault::Partitioned);
    }
    for index in 1..=560 {
        for node in (2..=400).map(NodeId) {
            scenario.send_heartbeat(node, scenario.now, None);
        }
        let (mut source, cell) = (get_source(1 + index % 400), 25 + u64::from(index) % 39);
        source.node = Some(NodeId(source.peer.0));
        scenario.assign_sources(index.into(), cell..cell + 1, vec![source]);
        scenario.run(TICK, &serve_all);
    }
    assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
}

#[test]
fn report_ends_when_its_holder_returns_although_its_pulls_are_queued() {
    for mut scenario in list_scenarios() {
        scenario.set_fault(1, Fault::Dead);
        scenario.wait_for_report(&serve_all);
        scenario.set_fault(1, None);
        scenario.run(Duration::from_millis(8500), &serve_tests);
        assert!(scenario.worker.list_unavailable().is_empty());
    }
}

#[test]
fn report_ends_when_a_paused_holder_resumes_after_a_failed_pull() {
    for mut scenario in list_scenarios() {
        scenario.set_fault(1, Fault::Paused);
        scenario.assign(1, SECOND_CELLS, &[1]);
        scenario.run(Duration::from_secs(5), &serve_all);
        scenario.fail_connection(get_source(1).address);
        scenario.wait_for_report(&serve_all);
        scenario.set_fault(1, None);
        scenario.resume_requests();
        scenario.run(Duration::from_secs(1), &serve_tests);
        assert!(scenario.worker.list_unavailable().is_empty());
    }
}

#[test]
fn heartbeats_that_arrive_after_a_crash_do_not_delay_its_report() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Dead);
    for _ in 0..28 {
        scenario.send_heartbeat(NodeId(1), Duration::ZERO, None);
        scenario.run(Duration::from_secs(1), &serve_all);
    }
    assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
}

#[test]
fn stream_with_a_blocked_consumer_reports_a_partition() {
    for start_s in 1..10 {
        let mut scenario = Scenario::new();
        scenario.worker.start_stream(1 << 14);
        scenario.worker.set_consumer_busy(true);
        scenario.run(Duration::from_secs(start_s), &serve_all);
        scenario.set_fault(0, Fault::Partitioned);
        scenario.set_fault(1, Fault::Partitioned);
        scenario.run(Duration::from_secs(29), &serve_all);
        assert_eq!(scenario.worker.list_unavailable().len(), 2);
    }
}

#[test]
fn new_node_at_the_address_of_a_holder_is_used_without_a_leader() {
    for has_bytes in [true, false] {
        let mut scenario = Scenario::new();
        (scenario.lost_cells, scenario.has_replica) = (None, false);
        let taken_address = (NodeId(1), get_source(2).address);
        scenario.worker.set_holders(&[], [taken_address]);
        if has_bytes {
            scenario.run(Duration::from_secs(12), &serve_all);
            scenario.assert_complete();
        } else {
            scenario.wait_for_report(&lack_second_segment);
            assert_second_segment_reported(&scenario, UnavailableReason::Missing);
            assert_eq!(scenario.worker.list_unavailable()[0].holders, [NodeId(1)]);
        }
    }
}

#[test]
fn unanswered_pull_causes_one_test_of_each_other_replica() {
    let mut scenario = Scenario::new();
    scenario.add_replicas(1..=4);
    scenario.set_fault(1, Fault::DropsLargePackets);
    // The leader assigns no other replica.
    scenario.assign(1, FIRST_CELLS, &[0]);
    scenario.assign(2, SECOND_CELLS, &[1]);
    for (duration_s, expected) in [(4, vec![]), (2, vec![2, 3, 4]), (30, vec![2, 3, 4])] {
        for _ in 0..duration_s {
            for node in (2..=4).map(NodeId) {
                scenario.send_heartbeat(node, scenario.now, None);
            }
            scenario.run(Duration::from_secs(1), &serve_all);
        }
        let tested = scenario
            .monitor_actions
            .iter()
            .filter_map(|action| match action {
                MonitorAction::Test(test) => Some(test.node.0),
                _ => None,
            });
        assert_eq!(Vec::from_iter(tested), expected);
    }
}
