//! What a worker tells the leader about congestion, and how it treats a throttled node.

use cep_layout::{LEAF_BYTES, NodeId};
use cep_messages::dispatch::ThrottledSource;

use super::availability::{SECOND_CELLS, assert_second_segment_reported, count_reports};
use super::*;

const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Admission {
    Admitted,
    Queued,
    Unresponsive,
    /// Queued for nodes that have announced their holdings.
    Announced,
}

/// Runs for `duration_s` with a leader that throttles both holders.
fn run_throttled(scenario: &mut Scenario, admission: Admission, duration_s: u32) {
    let sources = [0, 1].map(|index| ThrottledSource {
        node: NodeId(index.into()),
        address: get_source(index).address,
        is_admitted: admission == Admission::Admitted,
        is_unresponsive: admission == Admission::Unresponsive,
        waiter_count: 1,
        receiver_count: 1,
        has_announced: admission == Admission::Announced,
    });
    for _ in 0..duration_s {
        let command = WorkerCommand::Throttled(sources.into());
        scenario.worker.handle_command(scenario.now, command);
        scenario.run(SECOND, &serve_all);
    }
}

/// Returns the number of all messages to holders.
fn count_requests(scenario: &Scenario) -> usize {
    let is_query = |action: &&MonitorAction| matches!(action, MonitorAction::QueryLiveness(_));
    let actions = scenario.monitor_actions.iter();
    actions.filter(|action| !is_query(action)).count()
        + scenario.count_actions(|action| matches!(action, Action::Pull(_) | Action::Probe(_)))
}

fn is_late_report(action: &Action) -> bool {
    matches!(action, Action::Report(WorkerReport::LateAnswers(_)))
}

#[test]
fn only_an_answer_after_a_long_silence_is_reported() {
    for (fault, is_expected) in [
        (Fault::Slow(SECOND), false),
        (Fault::Slow(2 * SECOND), true),
        (Fault::Partitioned, false),
        (Fault::DropsLargePackets, false),
    ] {
        let mut scenario = Scenario::new();
        scenario.set_fault(0, fault);
        scenario.assign(1, 0..24, &[0]);
        scenario.run(10 * SECOND, &serve_all);
        assert_eq!(
            scenario.count_actions(is_late_report) > 0,
            is_expected,
            "{fault:?}"
        );
    }
}

#[test]
fn end_of_an_outage_is_not_reported() {
    let mut scenario = Scenario::new();
    scenario.set_fault(0, Fault::Paused);
    scenario.assign(1, ALL_CELLS, &[0]);
    scenario.run(2 * SECOND, &serve_all);
    scenario.set_fault(0, Fault::Slow(3 * TICK));
    scenario.resume_requests();
    scenario.run(3 * SECOND, &serve_all);
    assert_ne!(scenario.served[0], RangeSet::new());
    assert_eq!(scenario.count_actions(is_late_report), 0);
}

#[test]
fn queued_worker_sends_nothing_and_reports_nothing() {
    let mut scenario = Scenario::new();
    // Either would otherwise cause requests: lost cells, and a pull without an answer.
    scenario.lost_cells = Some(ALL_CELLS.into());
    scenario.set_fault(0, Fault::Slow(100 * SECOND));
    scenario.assign(1, 0..24, &[0]);
    scenario.run(TICK, &serve_all);
    let request_count = count_requests(&scenario);

    run_throttled(&mut scenario, Admission::Queued, 60);

    assert_eq!(count_requests(&scenario), request_count);
    let is_disconnect = |action: &Action| matches!(action, Action::Disconnect(_));
    assert_eq!(scenario.count_actions(is_disconnect), 1);
    assert_eq!(scenario.list_unavailable().0, RangeSet::new());
    assert_eq!(scenario.worker.describe_stall().reason, StallReason::Queued);
}

#[test]
fn queued_worker_reports_a_node_that_answers_nobody() {
    let mut scenario = Scenario::new();
    (0..2).for_each(|index| scenario.set_fault(index, Fault::Partitioned));
    run_throttled(&mut scenario, Admission::Unresponsive, 13);
    assert_ne!(scenario.list_unavailable().0, RangeSet::new());
    let is_ping = |action: &&MonitorAction| matches!(action, MonitorAction::Ping { .. });
    let ping_count = scenario.monitor_actions.iter().filter(is_ping).count();
    assert!((2..=6).contains(&ping_count), "{ping_count}");
    assert_eq!(count_requests(&scenario), ping_count);
    run_throttled(&mut scenario, Admission::Queued, 1);
    assert_eq!(scenario.list_unavailable().0, RangeSet::new());
}

#[test]
fn queued_worker_corrects_a_leader_that_suspects_a_responsive_node() {
    let mut scenario = Scenario::new();
    run_throttled(&mut scenario, Admission::Unresponsive, 60);
    assert_eq!(count_reports(&scenario), 0);
    let is_answer = |action: &Action| matches!(action, Action::Report(WorkerReport::Answers(_)));
    assert!(scenario.count_actions(is_answer) > 0);
}

#[test]
fn worker_that_pulls_without_an_assignment_corrects_the_leader_too() {
    let mut scenario = Scenario::new();
    let source = ThrottledSource {
        node: NodeId(1),
        address: get_source(1).address,
        is_admitted: true,
        is_unresponsive: true,
        waiter_count: 1,
        receiver_count: 1,
        has_announced: false,
    };
    scenario.lost_cells = Some(SECOND_CELLS.into());
    (scenario.worker).handle_command(scenario.now, WorkerCommand::Throttled(vec![source]));
    scenario.run(5 * SECOND, &serve_all);
    let report = Action::Report(WorkerReport::Answers(vec![source.address]));
    assert!(scenario.count_actions(|action| *action == report) > 0);
}

#[test]
fn throttle_does_not_postpone_the_report_of_a_suspect_node() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Paused);
    scenario.assign(1, SECOND_CELLS, &[1]);
    scenario.run(15 * SECOND, &serve_all);
    // Its delayed packets have reached another worker.
    (scenario.heartbeats).handle_heard_nodes(scenario.now, &[NodeId(1)]);
    run_throttled(&mut scenario, Admission::Queued, 7);
    assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
}

#[test]
fn lost_cells_from_before_an_announcement_are_no_withdrawal() {
    let mut scenario = Scenario::new();
    scenario.lost_cells = Some(SECOND_CELLS.into());
    run_throttled(&mut scenario, Admission::Queued, 5);
    scenario.lost_cells = None;
    run_throttled(&mut scenario, Admission::Announced, 1);
    assert_eq!(count_requests(&scenario), 0);
}

#[test]
fn late_connection_is_reported_before_its_handshake() {
    let mut scenario = Scenario::new();
    scenario.set_fault(0, Fault::Slow(100 * SECOND));
    scenario.assign(1, 0..24, &[0]);
    scenario.run(2 * SECOND, &serve_all);
    (scenario.worker).handle_connected(scenario.now, get_source(0).address);
    scenario.run(SECOND, &serve_all);
    assert_eq!(scenario.count_actions(is_late_report), 1);
}

#[test]
fn queued_worker_reports_a_silent_node_although_no_leader_suspects_it() {
    for has_replica in [true, false] {
        let mut scenario = Scenario::new();
        run_throttled(&mut scenario, Admission::Queued, 20);
        scenario.set_fault(1, Fault::Paused);
        // Each new leader starts its timeout again, and the list of the last one stays valid for 8 s.
        run_throttled(&mut scenario, Admission::Queued, 11);
        scenario.has_replica = has_replica;
        run_throttled(&mut scenario, Admission::Queued, 4);
        scenario.lost_cells = None;
        scenario.run(11 * SECOND, &serve_all);
        assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
    }
}

#[test]
fn queued_worker_confirms_the_loss_of_a_file() {
    let mut scenario = Scenario::new();
    run_throttled(&mut scenario, Admission::Announced, 20);
    assert_eq!(count_requests(&scenario), 0);
    scenario.absences.segments = [(Absence::NotHeld, (1..2).into())].into();
    scenario.lost_cells = Some(SECOND_CELLS.into());
    run_throttled(&mut scenario, Admission::Announced, 15);
    assert_second_segment_reported(&scenario, UnavailableReason::Missing);
    assert_eq!(scenario.worker.get_report_state(), ReportState::Confirmed);
}

#[test]
fn queued_worker_reports_lost_cells_before_the_list_of_their_holder_arrives() {
    let mut scenario = Scenario::new();
    scenario.set_fault(1, Fault::Slow(100 * SECOND));
    scenario.lost_cells = Some(SECOND_CELLS.into());
    run_throttled(&mut scenario, Admission::Announced, 15);
    assert_second_segment_reported(&scenario, UnavailableReason::Unreachable);
    assert_eq!(scenario.worker.get_report_state(), ReportState::Pending);

    scenario.lost_cells = Some(RangeSet::new());
    run_throttled(&mut scenario, Admission::Announced, 1);
    assert_eq!(scenario.list_unavailable().0, RangeSet::new());
}

#[test]
fn queued_worker_does_not_report_the_intact_bytes_of_lost_cells() {
    let mut scenario = Scenario::new();
    scenario.lost_cells = Some(SECOND_CELLS.into());
    run_throttled(&mut scenario, Admission::Announced, 60);
    assert_eq!(count_reports(&scenario), 0);
    assert_eq!(count_requests(&scenario), 1, "the request for the list");
}

#[test]
fn queued_worker_completes_without_a_leader() {
    let mut scenario = Scenario::new();
    run_throttled(&mut scenario, Admission::Queued, 5);
    scenario.lost_cells = None;
    scenario.run(12 * SECOND, &serve_all);
    scenario.assert_complete();
}

/// Returns a worker whose leader has failed, at the position `seed` of two queues of 128 receivers.
fn create_leaderless_waiter(seed: u64, has_replica: bool) -> Scenario {
    let mut scenario = Scenario::new();
    let sources = [0, 1].map(|index| ThrottledSource {
        node: NodeId(index.into()),
        address: get_source(index).address,
        is_admitted: false,
        is_unresponsive: false,
        waiter_count: 0,
        receiver_count: 128,
        has_announced: false,
    });
    scenario.worker.seed = seed;
    (scenario.worker).handle_command(scenario.now, WorkerCommand::Throttled(sources.into()));
    (scenario.lost_cells, scenario.has_replica) = (None, has_replica);
    scenario
}

fn count_pulls(scenario: &Scenario) -> usize {
    scenario.count_actions(|action| matches!(action, Action::Pull(_)))
}

#[test]
fn waiters_of_a_long_queue_admit_themselves_later_without_a_leader() {
    // With a replica, nothing is suspect, so the first ping follows the time slot.
    for (has_replica, duration_s) in [(false, 10), (true, 16)] {
        let mut scenario = create_leaderless_waiter(100, has_replica);
        scenario.run(70 * SECOND, &serve_all);
        assert_eq!((count_pulls(&scenario), count_reports(&scenario)), (0, 0));
        scenario.run(duration_s * SECOND, &serve_all);
        scenario.assert_complete();
    }
}

#[test]
fn waiter_pings_in_time_if_no_replica_has_ever_answered() {
    for seed in (0..24_000).step_by(1_000) {
        let mut scenario = Scenario::new();
        let source = ThrottledSource {
            node: NodeId(1),
            address: get_source(1).address,
            is_admitted: false,
            is_unresponsive: false,
            waiter_count: 600,
            receiver_count: 1 << 20,
            has_announced: false,
        };
        (scenario.worker.seed, scenario.has_replica) = (seed + 600_000, false);
        for _ in 0..8 {
            (scenario.worker).handle_command(scenario.now, WorkerCommand::Throttled(vec![source]));
            scenario.run(SECOND, &serve_all);
        }
        scenario.lost_cells = None;
        scenario.run(20 * SECOND, &serve_all);
        assert_eq!(count_reports(&scenario), 0, "seed={seed}");
    }
}

#[test]
fn slow_pings_postpone_the_time_slot_and_the_next_ping() {
    for has_replica in [false, true] {
        let mut scenario = create_leaderless_waiter(48, has_replica);
        (0..2).for_each(|index| scenario.set_fault(index, Fault::Slow(4 * SECOND)));
        scenario.run(200 * SECOND, &serve_all);
        assert_eq!(count_pulls(&scenario), 0);
        assert!(
            (2..=4).contains(&count_requests(&scenario)),
            "has_replica={has_replica}"
        );

        (0..2).for_each(|index| scenario.set_fault(index, None));
        scenario.run(80 * SECOND, &serve_all);
        scenario.assert_complete();
    }
}

#[test]
fn queued_worker_reports_a_lost_file_without_a_leader() {
    for has_replica in [true, false] {
        let mut scenario = create_leaderless_waiter(100, has_replica);
        scenario.run(10 * SECOND, &serve_all);
        scenario.absences.segments = [(Absence::NotHeld, (1..2).into())].into();
        scenario.absences.revision = Some(7);
        scenario.run(30 * SECOND, &serve_all);
        assert_second_segment_reported(&scenario, UnavailableReason::Missing);
        assert_eq!(count_pulls(&scenario), 0);
    }
}

#[test]
fn eviction_is_reported_like_a_late_answer() {
    let mut scenario = Scenario::new();
    scenario.run(SECOND, &serve_all);
    scenario.worker.handle_eviction(get_source(0).address);
    scenario.run(2 * SECOND, &serve_all);
    assert_eq!(scenario.count_actions(is_late_report), 1);
}

#[test]
fn new_leader_learns_of_the_throttled_nodes_once() {
    let mut scenario = Scenario::new();
    run_throttled(&mut scenario, Admission::Queued, 2);
    scenario.worker.handle_attached();
    scenario.run(3 * SECOND, &serve_all);
    let addresses = [0, 1].map(|index| get_source(index).address);
    let report = Action::Report(WorkerReport::LateAnswers(addresses.into()));
    assert_eq!(scenario.count_actions(|action| *action == report), 1);
}

#[test]
fn assignment_admits_a_queued_worker() {
    let mut scenario = Scenario::new();
    run_throttled(&mut scenario, Admission::Queued, 1);
    scenario.assign(1, ALL_CELLS, &[0, 1]);
    scenario.run(SECOND, &serve_all);
    assert_ne!(scenario.served[0], RangeSet::new());
}

#[test]
fn admitted_worker_neither_tests_a_silent_node_nor_returns_its_work() {
    let mut scenario = Scenario::new();
    scenario.set_fault(0, Fault::Slow(100 * SECOND));
    scenario.assign(1, 0..24, &[0]);
    run_throttled(&mut scenario, Admission::Admitted, 30);
    let is_query = |action: &MonitorAction| matches!(action, MonitorAction::QueryLiveness(_));
    assert!(scenario.monitor_actions.iter().all(is_query));
    assert_eq!(scenario.list_shortfall_causes(), []);
}

#[test]
fn new_holder_gets_one_small_pull_until_it_answers() {
    let mut scenario = Scenario::new();
    scenario.set_fault(0, Fault::Slow(100 * SECOND));
    scenario.assign(1, 0..24, &[0]);
    scenario.run(2 * SECOND, &serve_all);
    let is_pull = |action: &Action| matches!(action, Action::Pull(_));
    assert_eq!(scenario.count_actions(is_pull), 1);
}

#[test]
fn congested_node_gets_one_small_pull_at_a_time() {
    let mut scenario = Scenario::new();
    scenario.set_fault(0, Fault::Slow(SECOND));
    run_throttled(&mut scenario, Admission::Admitted, 1);
    scenario.assign(1, 0..24, &[0]);
    run_throttled(&mut scenario, Admission::Admitted, 5);
    let byte_count = scenario.served[0].count() * LEAF_BYTES;
    assert!((8 << 10..=20 << 10).contains(&byte_count), "{byte_count}");
}
