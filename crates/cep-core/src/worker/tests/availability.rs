//! Scenarios of probes, direct pulls and reports of unavailable ranges.

use super::*;

#[test]
fn worker_without_a_leader_pulls_from_the_holders() {
    let mut scenario = Scenario::new();
    scenario.status = None;
    scenario.run(Duration::from_secs(9), &serve_all);
    assert_eq!(scenario.served, [RangeSet::new(), RangeSet::new()]);
    scenario.run(Duration::from_secs(3), &serve_all);
    scenario.assert_complete();
}

#[test]
fn snapshot_tells_a_new_leader_the_time_without_a_byte() {
    let mut scenario = Scenario::new();
    scenario.run(Duration::from_secs(4), &serve_all);
    scenario.assign(1, 0..5, &[0]);
    scenario.run(Duration::from_secs(6), &serve_all);
    scenario.reports.clear();
    scenario.worker.handle_attached();
    scenario.run(TICK, &serve_all);
    let Some(WorkerReport::Snapshot(snapshot)) = scenario.reports.first() else {
        panic!("expected a snapshot, got {:?}", scenario.reports);
    };
    assert!(snapshot.held_bytes > 0);
    // The time starts with the first periodic check after the last byte.
    let expected = Duration::from_secs(5)..=Duration::from_secs(6);
    assert!(expected.contains(&snapshot.idle_time), "{snapshot:?}");
}

#[test]
fn ranges_of_a_silent_holder_become_unavailable_and_are_taken_back() {
    let mut scenario = Scenario::new();
    scenario.status = Some(SourceStatus {
        silent_holders: vec![NodeId(1)],
        ..SourceStatus::default()
    });
    let serve_first = |source, _: &ClaimedBlock| (source == 0).then_some(BlockOutcome::Complete);
    scenario.run(UNAVAILABLE_THRESHOLD - TICK, &serve_first);
    assert_eq!(scenario.list_unavailable().0, RangeSet::new());
    scenario.run(Duration::from_secs(1), &serve_first);
    let expected = scenario.layout.get_selected_bytes(1, 0..FILE_BYTES);
    assert_eq!(
        scenario.list_unavailable(),
        (expected, vec![UnavailableReason::Unreachable])
    );
    assert_eq!(
        scenario.worker.get_completion(),
        None,
        "segment 0 is still available"
    );
    scenario.assign(1, 0..25, &[0]);
    scenario.run(Duration::from_secs(1), &serve_first);
    assert_eq!(
        scenario.worker.get_completion(),
        Some(Completion::Unavailable)
    );
    scenario.run(Duration::from_secs(6), &serve_all);
    scenario.assert_complete();
}

/// Returns a scenario in which holder 1 has no lease, and relays have the cells `relayed`.
fn start_with_lost_segment(relayed: std::ops::Range<u64>) -> Scenario {
    let mut scenario = Scenario::new();
    scenario.assign(1, 0..25, &[0]);
    scenario.status = Some(SourceStatus {
        silent_holders: vec![NodeId(1)],
        lost_cells: (25..65).into(),
        relayed_cells: relayed.into(),
        ..SourceStatus::default()
    });
    scenario
}

fn serve_except_second_holder(source: u16, _: &ClaimedBlock) -> Option<BlockOutcome> {
    (source != 1).then_some(BlockOutcome::Complete)
}

/// Assigns each of `cells` to a relay in turn, and runs for a second after each.
fn relay_slowly(scenario: &mut Scenario, cells: std::ops::Range<u64>, behavior: Behavior) {
    for cell in cells {
        scenario.assign(cell, cell..cell + 1, &[2]);
        scenario.run(Duration::from_secs(1), behavior);
    }
}

#[test]
fn relays_postpone_the_report_of_claimed_cells_only() {
    let mut scenario = start_with_lost_segment(25..64);
    relay_slowly(&mut scenario, 25..46, &serve_except_second_holder);
    let expected = scenario
        .layout
        .get_selected_bytes(1, 63 << CELL_SHIFT..FILE_BYTES);
    assert_eq!(scenario.list_unavailable().0, expected);
    relay_slowly(&mut scenario, 46..60, &serve_except_second_holder);
    assert_eq!(scenario.list_unavailable().0, expected);
}

#[test]
fn claim_without_deliveries_postpones_neither_the_report_nor_the_exit() {
    let mut scenario = start_with_lost_segment(25..65);
    relay_slowly(&mut scenario, 25..46, &|source, _| match source {
        0 => Some(BlockOutcome::Complete),
        1 => None,
        _ => Some(BlockOutcome::absent(Absence::NotHeld)),
    });
    let completion = scenario.worker.get_completion();
    assert_eq!(completion, Some(Completion::Unavailable));
}

#[test]
fn request_lasts_while_relays_deliver_reported_cells() {
    let mut scenario = start_with_lost_segment(0..0);
    relay_slowly(&mut scenario, 25..55, &serve_except_second_holder);
    assert!(!scenario.list_unavailable().0.is_empty());
    assert_eq!(scenario.worker.get_completion(), None);
    scenario.run(Duration::from_secs(6), &serve_except_second_holder);
    let completion = scenario.worker.get_completion();
    assert_eq!(completion, Some(Completion::Unavailable));
}

#[test]
fn holder_with_a_late_lease_is_not_asked_for_relayed_cells() {
    let mut scenario = start_with_lost_segment(25..65);
    relay_slowly(&mut scenario, 25..65, &|source, _| {
        assert_ne!(source, 1, "the holder got a pull or a probe");
        Some(BlockOutcome::Complete)
    });
    scenario.assert_complete();
}

#[test]
fn wait_for_the_acknowledgement_counts_toward_the_report() {
    let silence = |source, _: &ClaimedBlock| (source == 0).then_some(BlockOutcome::Complete);
    let denial = |source, block: &ClaimedBlock| {
        silence(source, block).or(Some(BlockOutcome::absent(Absence::NotHeld)))
    };
    for behavior in [&silence as Behavior, &denial] {
        let mut scenario = Scenario::new_unacknowledged();
        scenario
            .worker
            .handle_earlier_failure(get_source(1).address);
        scenario.status = None;
        scenario.run(Duration::from_secs(22), behavior);
        scenario.worker.handle_attached();
        scenario.status = Some(SourceStatus::default());
        scenario.assign(1, 0..25, &[0]);
        scenario.assign(2, 25..65, &[1]);
        scenario.run(Duration::from_secs(5), behavior);
        let expected = scenario.layout.get_selected_bytes(1, 0..FILE_BYTES);
        assert_eq!(scenario.list_unavailable().0, expected);
    }
}

#[test]
fn damaged_group_is_reported_exactly() {
    let mut scenario = Scenario::new();
    scenario.assign(1, 0..25, &[0]);
    scenario.assign(2, 25..65, &[1]);
    scenario.run(Duration::from_secs(22), &|_, block| {
        let served = block.leaves.subtract(&(64..128).into());
        Some(if served == block.leaves {
            BlockOutcome::Complete
        } else {
            BlockOutcome::Partial {
                served,
                reason: Absence::Damaged,
            }
        })
    });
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

#[test]
fn pause_of_the_worker_is_no_evidence_against_holders() {
    let mut scenario = Scenario::new();
    scenario.status = None;
    scenario.now += Duration::from_secs(60);
    scenario.run(Duration::from_secs(5), &|_, _| None);
    assert_eq!(scenario.list_unavailable().0, RangeSet::new());
}

#[test]
fn denial_that_the_holder_does_not_repeat_is_not_reported() {
    let mut scenario = Scenario::new();
    scenario.assign(1, 0..25, &[0]);
    scenario.run(TICK, &|_, _| Some(BlockOutcome::absent(Absence::Damaged)));
    // The holder answers probes, but has not come to the repeated pulls.
    scenario.run(Duration::from_secs(25), &|_, block| {
        block.leaves.is_empty().then_some(BlockOutcome::Complete)
    });
    assert_eq!(scenario.list_unavailable().0, RangeSet::new());
}

#[test]
fn range_that_two_replicas_have_lost_is_reported() {
    let mut scenario = Scenario::new();
    let mut segments = scenario.layout.segments().to_vec();
    for segment in &mut segments {
        segment.holders = vec![NodeId(0), NodeId(1)];
    }
    scenario.worker.set_holders(scenario.now, &segments, []);
    // The lost range fits one pull, which the first holder's retry claims entirely.
    scenario.assign(1, 1..65, &[0]);
    scenario.run(TICK, &serve_all);
    scenario.assign(2, 0..1, &[0, 1]);
    scenario.run(Duration::from_secs(25), &|_, _| {
        Some(BlockOutcome::absent(Absence::NotHeld))
    });
    assert_eq!(
        scenario.worker.get_completion(),
        Some(Completion::Unavailable)
    );
}

#[test]
fn small_range_that_many_replicas_have_lost_is_reported_in_time() {
    for replica_count in 1..=8 {
        let mut scenario = Scenario::new();
        let mut segments = scenario.layout.segments().to_vec();
        segments[1].holders = (1..=replica_count).map(NodeId).collect();
        // A node that loses its state returns at the same address with a new ID.
        let addresses = (1..=replica_count).map(|index| (NodeId(index), get_source(1).address));
        scenario
            .worker
            .set_holders(scenario.now, &segments, addresses);
        // The lost range fits one pull, so the replicas must take turns.
        scenario.assign(1, 0..63, &[2]);
        scenario.run(TICK, &serve_all);
        scenario.status = None;
        scenario.run(Duration::from_secs(24), &|_, _| {
            Some(BlockOutcome::absent(Absence::NotHeld))
        });
        let completion = scenario.worker.get_completion();
        assert_eq!(completion, Some(Completion::Unavailable), "{replica_count}");
    }
}

/// Returns a scenario without a leader, in which holders 1 to `count` have the second segment.
fn start_with_replicas(count: u16) -> Scenario {
    let mut scenario = Scenario::new();
    let mut segments = scenario.layout.segments().to_vec();
    segments[1].holders = (1..=count.into()).map(NodeId).collect();
    let addresses = (1..=count).map(|index| (NodeId(index.into()), get_source(index).address));
    scenario
        .worker
        .set_holders(scenario.now, &segments, addresses);
    scenario.status = None;
    scenario
}

#[test]
fn holder_is_probed_while_deferred_pulls_occupy_every_connection() {
    let mut scenario = start_with_replicas(1);
    scenario.is_bulk_deferred = true;
    for cell in 1..65 {
        scenario.assign(cell, cell..cell + 1, &[cell as u16 + 1]);
    }
    scenario.run(Duration::from_secs(14), &serve_except_second_holder);
    assert!(scenario.probed_addresses.contains(&get_source(1).address));
}

#[test]
fn each_of_a_thousand_silent_holders_is_probed_in_time() {
    let mut scenario = start_with_replicas(1000);
    scenario.run(Duration::from_secs(21), &|source, _| {
        (source == 0).then_some(BlockOutcome::Complete)
    });
    let expected = scenario.layout.get_selected_bytes(1, 0..FILE_BYTES);
    assert_eq!(scenario.list_unavailable().0, expected);
}

#[test]
fn holder_with_a_slow_handshake_is_not_reported() {
    let mut scenario = Scenario::new();
    scenario.status = None;
    scenario.probe_delay = Duration::from_secs(5);
    scenario.run(Duration::from_secs(15), &serve_all);
    scenario.assert_complete();
}

#[test]
fn fallback_that_never_had_a_segment_does_not_make_it_missing() {
    let mut scenario = start_with_lost_segment(0..0);
    scenario.assign(2, 25..65, &[2, 0]);
    scenario.run(Duration::from_secs(21), &|source, block| match source {
        1 => None,
        _ if block.segment == 1 => Some(BlockOutcome::absent(Absence::NotHeld)),
        _ => Some(BlockOutcome::Complete),
    });
    assert_eq!(
        scenario.list_unavailable().1,
        [UnavailableReason::Unreachable]
    );
}

#[test]
fn worker_that_a_live_leader_starves_pulls_from_the_holders() {
    let mut scenario = Scenario::new();
    scenario.run(Duration::from_secs(21), &serve_all);
    assert_eq!(scenario.served, [RangeSet::new(), RangeSet::new()]);
    scenario.run(Duration::from_secs(4), &serve_all);
    scenario.assert_complete();
}

#[test]
fn failed_holder_is_probed_under_a_leader_only_when_its_evidence_is_stale() {
    let mut scenario = Scenario::new();
    scenario.assign(1, 25..65, &[1]);
    scenario.run(Duration::from_secs(2), &|_, _| None);
    let stall_probe_count = scenario.probed_addresses.len();
    scenario.run(Duration::from_secs(5), &|_, _| None);
    assert_eq!(scenario.probed_addresses.len(), stall_probe_count);
    scenario.run(Duration::from_secs(3), &|_, _| None);
    assert!(scenario.probed_addresses.len() > stall_probe_count);
}

#[test]
fn holder_that_returns_briefly_without_a_leader_is_pulled_from() {
    let mut scenario = Scenario::new();
    scenario.status = None;
    scenario.assign(1, 25..65, &[1]);
    scenario.run(Duration::from_secs(4), &|_, _| None);
    let reply = ProbeReply {
        node: Some(NodeId(1)),
        is_readable: true,
    };
    scenario
        .worker
        .handle_probe_reply(scenario.now, get_source(1).address, reply);
    scenario.run(TICK, &serve_all);
    let expected = scenario.layout.get_selected_leaves(1, 0..FILE_BYTES);
    assert_eq!(scenario.served[1], expected);
}

fn answer_probes(_: u16, block: &ClaimedBlock) -> Option<BlockOutcome> {
    block.leaves.is_empty().then_some(BlockOutcome::Complete)
}

#[test]
fn holder_that_notices_its_blocked_disk_late_is_reported_in_time() {
    let mut scenario = Scenario::new();
    // The disk blocks at once, but the first read comes after an election.
    scenario.run(Duration::from_secs(6), &answer_probes);
    scenario.assign(1, 25..65, &[1]);
    scenario.run(Duration::from_secs(5), &answer_probes);
    scenario.are_sources_readable = false;
    scenario.status = Some(SourceStatus {
        silent_holders: vec![NodeId(0), NodeId(1)],
        ..SourceStatus::default()
    });
    scenario.run(Duration::from_secs(15), &answer_probes);
    let completion = scenario.worker.get_completion();
    assert_eq!(completion, Some(Completion::Unavailable));
}

#[test]
fn holder_that_returns_without_its_data_is_reported_in_time() {
    for outage_s in 1..20 {
        let mut scenario = Scenario::new();
        scenario.status = None;
        scenario.run(Duration::from_secs(outage_s), &serve_except_second_holder);
        scenario.run(
            Duration::from_secs(27 - outage_s),
            &|source, _| match source {
                1 => Some(BlockOutcome::absent(Absence::NotHeld)),
                _ => Some(BlockOutcome::Complete),
            },
        );
        let reasons = scenario.list_unavailable().1;
        assert_eq!(reasons, [UnavailableReason::Missing], "after {outage_s} s");
    }
}

#[test]
fn holder_that_returns_with_a_blocked_disk_is_reported_in_time() {
    let mut scenario = Scenario::new();
    scenario.status = None;
    scenario.run(Duration::from_secs(14), &|_, _| None);
    scenario.run(Duration::from_secs(6), &answer_probes);
    scenario.are_sources_readable = false;
    scenario.run(Duration::from_secs(7), &answer_probes);
    let completion = scenario.worker.get_completion();
    assert_eq!(completion, Some(Completion::Unavailable));
}

#[test]
fn empty_holder_is_reported_behind_a_backlog_without_a_leader() {
    assert_report_behind_backlog(Absence::NotHeld);
}

#[test]
fn deleted_file_is_reported_behind_a_backlog_without_a_leader() {
    assert_report_behind_backlog(Absence::Damaged);
}

/// Asserts that all of the second segment, which its holder answers with `absence`, is reported.
fn assert_report_behind_backlog(absence: Absence) {
    let mut scenario = Scenario::new();
    scenario.status = None;
    // The first segment then outlasts the limit of silence.
    scenario.worker.download_limit = Some(1500);
    scenario.run(Duration::from_secs(27), &|source, _| match source {
        1 => Some(BlockOutcome::absent(absence)),
        _ => Some(BlockOutcome::Complete),
    });
    let expected = scenario.layout.get_selected_bytes(1, 0..FILE_BYTES);
    assert_eq!(scenario.list_unavailable().0, expected);
    assert_eq!(scenario.worker.get_completion(), None);
}

#[test]
fn starved_worker_gets_a_leaf_ahead_of_the_queue_of_a_busy_holder() {
    for status in [Some(SourceStatus::default()), None] {
        let mut scenario = Scenario::new();
        scenario.status = status;
        scenario.is_bulk_deferred = true;
        scenario.assign(1, ALL_CELLS, &[0]);
        scenario.run(Duration::from_secs(15), &serve_all);
        for _ in 0..3 {
            let previous = scenario.served.clone();
            scenario.run(Duration::from_secs(25), &serve_all);
            assert_ne!(scenario.served, previous);
        }
        assert_eq!(scenario.list_unavailable().0, RangeSet::new());
    }
}

#[test]
fn bytes_from_other_peers_postpone_the_exit_but_not_the_report_of_an_unreachable_holder() {
    let mut scenario = Scenario::new();
    scenario.assign(1, 0..25, &[0]);
    scenario.assign(2, 25..26, &[1]);
    relay_slowly(&mut scenario, 26..47, &serve_except_second_holder);
    assert!(!scenario.list_unavailable().0.is_empty());
    relay_slowly(&mut scenario, 47..65, &serve_except_second_holder);
    assert_eq!(scenario.worker.get_completion(), None);
    relay_slowly(&mut scenario, 25..26, &serve_except_second_holder);
    scenario.assert_complete();
}

#[test]
fn stall_of_a_relay_reveals_a_holder_that_only_the_leader_reaches() {
    let behavior = |source, _: &ClaimedBlock| (source % 2 == 0).then_some(BlockOutcome::Complete);
    let mut scenario = Scenario::new();
    scenario.assign(100, 25..26, &[3]);
    relay_slowly(&mut scenario, 0..21, &behavior);
    let expected = scenario.layout.get_selected_bytes(1, 0..FILE_BYTES);
    assert_eq!(scenario.list_unavailable().0, expected);
}

#[test]
fn stall_of_a_relay_costs_each_reachable_holder_one_ping() {
    let behavior = |source, _: &ClaimedBlock| (source != 3).then_some(BlockOutcome::Complete);
    let mut scenario = Scenario::new();
    scenario.assign(100, 25..26, &[3]);
    relay_slowly(&mut scenario, 0..4, &behavior);
    (scenario.probed_addresses, scenario.handshake_count) = (Vec::new(), 0);
    relay_slowly(&mut scenario, 26..64, &behavior);
    assert_eq!(scenario.probed_addresses.len(), 2);
    assert_eq!(scenario.handshake_count, 0);
}

#[test]
fn claim_does_not_postpone_the_report_of_a_holder_that_dies_behind_a_partition() {
    let mut scenario = Scenario::new();
    scenario.assign(100, 25..26, &[1]);
    relay_slowly(&mut scenario, 26..41, &serve_except_second_holder);
    scenario.status = start_with_lost_segment(25..65).status;
    relay_slowly(&mut scenario, 41..47, &serve_except_second_holder);
    assert!(!scenario.list_unavailable().0.is_empty());
}

#[test]
fn denial_is_reported_when_the_holder_fails_before_confirming_it() {
    let mut scenario = Scenario::new();
    scenario.status = None;
    scenario.run(Duration::from_secs(17), &|source, _| match source {
        0 => Some(BlockOutcome::Complete),
        _ => Some(BlockOutcome::absent(Absence::NotHeld)),
    });
    assert_eq!(scenario.list_unavailable().0, RangeSet::new());
    scenario.run(Duration::from_secs(9), &serve_except_second_holder);
    assert_eq!(scenario.list_unavailable().1, [UnavailableReason::Missing]);
}
