//! The receiver of an agent: evictions, and the loss of a holder whose bytes are in its cache.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::monitor::{Handover, HolderEvidence, QUERY_INTERVAL};

/// Returns the receiver of an agent that has cached everything, and whose tasks have ended long ago.
fn create_idle_receiver() -> (Scenario, Demand) {
    let mut scenario = Scenario::new();
    let demand = Demand {
        needed: scenario.worker.coverage.get_missing(),
        ..Demand::default()
    };
    scenario.worker.set_demand(demand.clone());
    scenario.run(Duration::from_secs(1), &serve_all);
    for segment in [0, 1] {
        let leaves = scenario.layout.get_selected_leaves(segment, 0..FILE_BYTES);
        scenario.worker.handle_cached(segment, &leaves);
    }
    scenario.worker.set_demand(Demand::default());
    scenario.run(Duration::from_secs(60), &serve_all);
    (scenario, demand)
}

/// Returns a task whose agent has just said that only its cache has some missing bytes.
fn create_watching_task() -> Scenario {
    let mut scenario = Scenario::new();
    scenario.worker.delegate_pulls();
    scenario.set_fault(1, Fault::Dead);
    scenario.run(SUSPICION_TIMEOUT, &serve_all);
    let positions = scenario.worker.coverage.positions.get_segment(1).unwrap();
    let evidence = HolderEvidence {
        silence: SUSPICION_TIMEOUT,
        unsupported: positions.get_range().into(),
        overdue_nodes: vec![NodeId(1)],
        ..HolderEvidence::default()
    };
    let mut handover = Handover::new(scenario.now, Duration::ZERO);
    while handover.collect_due_positions(scenario.now).is_empty() {
        scenario.run(Duration::from_secs(1), &serve_all);
        handover.add_evidence(scenario.now, evidence.clone(), true);
    }
    (scenario.worker).start_watching(scenario.now, handover.get_evidence(scenario.now));
    scenario
}

/// Returns the cached positions that a task lacks, and that have no holder.
fn get_unsupported_cached(scenario: &Scenario) -> RangeSet {
    let evidence = scenario.worker.get_holder_evidence().unwrap_or_default();
    (evidence.unsupported).subtract(&scenario.worker.get_unsupported())
}

/// Returns the snapshot or the progress that is due.
fn poll_report(scenario: &mut Scenario) -> Option<WorkerReport> {
    let actions = std::iter::from_fn(|| scenario.worker.poll_action(scenario.now));
    let reports = actions.filter_map(|action| match action {
        Action::Report(report @ (WorkerReport::Snapshot(_) | WorkerReport::Progress(_))) => {
            Some(report)
        }
        _ => None,
    });
    reports.last()
}

/// The cells of a receiver as a leader knows them.
#[derive(Debug, Default, PartialEq, Eq)]
struct ReportedCells {
    missing: RangeSet,
    open: RangeSet,
    held: RangeSet,
}

impl ReportedCells {
    fn apply_report(&mut self, report: WorkerReport) {
        match report {
            WorkerReport::Snapshot(snapshot) => {
                let window = snapshot.window.unwrap();
                self.held = snapshot.held_cells.subtract(&window.expired_cells);
                (self.missing, self.open) = (snapshot.missing_cells, window.open_cells);
            }
            WorkerReport::Progress(progress) => {
                let (completed, change) = (&progress.completed_cells, progress.window.unwrap());
                assert!(!change.opened_cells.intersects(&self.open));
                let missing = change.opened_cells.union(&change.deferred_cells);
                self.missing = self.missing.subtract(completed).union(&missing);
                self.open =
                    (self.open.subtract(&completed.union(&missing))).union(&change.opened_cells);
                self.held =
                    (self.held.union(completed)).subtract(&missing.union(&change.expired_cells));
            }
            _ => unreachable!("poll_report returns only snapshots and progress"),
        }
    }
}

#[test]
fn progress_of_an_agent_has_only_differences_and_adds_up_to_its_snapshot() {
    for seed in 0..300 {
        let (mut rng, mut scenario) = (StdRng::seed_from_u64(seed), Scenario::new());
        let (all, mut reported) = (
            scenario.worker.coverage.get_missing(),
            ReportedCells::default(),
        );
        let mut demand = Demand {
            needed: all.clone(),
            ..Demand::default()
        };
        for step in 0..seed % 30 + 1 {
            let (segment, start) = (rng.random_range(0..2), rng.random_range(0..1024));
            let range = start..start + rng.random_range(1..300);
            match rng.random_range(0..6) {
                0 | 1 => {
                    let leaves = scenario.layout.get_selected_leaves(segment, range);
                    scenario.worker.handle_cached(segment, &leaves);
                }
                2 => scenario.worker.handle_evicted(segment, &range),
                3 => demand.needed = all.subtract(&range.into()),
                4 => demand.deferred = range.into(),
                _ => demand.deferred = RangeSet::new(),
            }
            scenario.worker.set_demand(demand.clone());
            scenario.now += Duration::from_millis(rng.random_range(0..2) * 50);
            scenario.worker.reporter.request_urgent_report();
            if let Some(report) = poll_report(&mut scenario) {
                assert_eq!(matches!(report, WorkerReport::Snapshot(_)), step == 0);
                reported.apply_report(report);
            }
        }
        scenario.now += Duration::from_millis(500);
        poll_report(&mut scenario).inspect(|report| reported.apply_report(report.clone()));

        scenario.worker.handle_attached();
        let mut expected = ReportedCells::default();
        expected.apply_report(poll_report(&mut scenario).unwrap());
        assert_eq!(reported, expected, "seed {seed}");
    }
}

#[test]
fn agent_notices_the_death_of_the_holder_of_cached_bytes() {
    let (mut scenario, demand) = create_idle_receiver();
    scenario.worker.set_demand(demand);
    for _ in 0..200 {
        scenario.run(Duration::from_millis(100), &serve_all);
        assert!(get_unsupported_cached(&scenario).is_empty());
    }

    scenario.set_fault(1, Fault::Dead);
    scenario.run(SUSPICION_TIMEOUT + Duration::from_secs(1), &serve_all);

    assert!(!get_unsupported_cached(&scenario).is_empty());
    assert!(scenario.worker.get_unsupported().is_empty());
}

#[test]
fn agent_notices_the_deletion_of_cached_bytes() {
    let (mut scenario, demand) = create_idle_receiver();
    scenario.worker.set_demand(demand);
    scenario.run(Duration::from_secs(20), &serve_all);

    scenario.absences.leaves = vec![(1, Absence::NotHeld, (0..FILE_BYTES).into())];
    scenario.run(2 * QUERY_INTERVAL, &serve_all);

    assert!(!get_unsupported_cached(&scenario).is_empty());
}

#[test]
fn report_of_a_task_stays_pending_and_outlasts_its_agent() {
    let mut scenario = create_watching_task();
    let reported_at = scenario.wait_for_report(&serve_all);
    assert!(reported_at < UNAVAILABLE_THRESHOLD + Duration::from_secs(2));
    scenario.assert_report_stays(Duration::from_secs(60));
    assert_eq!(scenario.worker.get_report_state(), ReportState::Pending);
    let pull_count = scenario.count_actions(|action| matches!(action, Action::Pull(_)));
    assert_eq!(pull_count, 0);

    (scenario.worker).end_delegation(scenario.now, Default::default());
    scenario.worker.handle_attached();

    scenario.assert_report_stays(Duration::from_secs(10));
    assert_eq!(scenario.worker.get_report_state(), ReportState::Confirmed);
}

#[test]
fn report_of_a_task_is_withdrawn_when_its_agent_vouches_again() {
    let mut scenario = create_watching_task();
    scenario.wait_for_report(&serve_all);
    let count_announcements =
        |scenario: &Scenario| scenario.count_actions(|it| *it == Action::AnnounceUnavailable);
    let announcement_count = count_announcements(&scenario);

    scenario.worker.stop_watching(scenario.now);
    scenario.run(TICK, &serve_all);

    assert_eq!(scenario.worker.list_unavailable(), []);
    assert_eq!(count_announcements(&scenario), announcement_count + 1);
}

#[test]
fn eviction_reopens_cells_only_if_a_task_needs_the_evicted_leaves() {
    let mut scenario = Scenario::new();
    let all = scenario.worker.coverage.get_missing();
    // Returns whether the next report opens cells.
    let set_needed = |scenario: &mut Scenario, needed| {
        scenario.worker.set_demand(Demand {
            needed,
            ..Demand::default()
        });
        scenario.now += Duration::from_millis(500);
        matches!(poll_report(scenario), Some(WorkerReport::Progress(progress))
            if !progress.window.as_ref().unwrap().opened_cells.is_empty())
    };
    set_needed(&mut scenario, all.clone());
    // A block has the first and the last selected leaves of a segment, and its task has taken them.
    let leaves = scenario.layout.get_selected_leaves(0, 0..FILE_BYTES);
    let block = leaves.subtract(&(64..320).into());
    scenario.worker.handle_cached(0, &block);
    let remaining = scenario.worker.coverage.get_missing();
    assert_ne!(remaining, all);
    assert!(!set_needed(&mut scenario, remaining.clone()));

    scenario.worker.handle_evicted(0, &block.bounds().unwrap());

    assert!(!set_needed(&mut scenario, remaining.clone()));
    assert_eq!(scenario.worker.coverage.get_missing(), remaining);
    assert!(set_needed(&mut scenario, all));
    assert!(scenario.worker.coverage.get_missing().count() > remaining.count());
}

#[test]
fn task_that_waits_for_its_turn_at_a_receiving_agent_is_not_stalled() {
    let mut scenario = Scenario::new();
    scenario.worker.delegate_pulls();
    // The agent is waiting for a holder of another task.
    let (reason, nodes) = (StallReason::SlowSource, vec![NodeId(9)]);
    let stall = Stall { reason, nodes };
    let mut run_minute = |get_idle_time: &dyn Fn(u64) -> u64| {
        for time_s in 0..60 {
            let idle_time = Some(Duration::from_secs(get_idle_time(time_s)));
            (scenario.worker).handle_agent_status(scenario.now, stall.clone(), None, idle_time);
            scenario.run(Duration::from_secs(1), &serve_all);
        }
        scenario.worker.get_idle_time()
    };
    assert!(run_minute(&|_| 1) < STALL_THRESHOLD);
    assert!(run_minute(&|time_s| time_s) >= STALL_THRESHOLD);
    assert_eq!(scenario.worker.describe_stall().reason, StallReason::Queued);
}

#[test]
fn wait_for_other_tasks_of_an_agent_counts_as_time_without_bytes() {
    let mut scenario = Scenario::new();
    scenario.worker.delegate_pulls();
    let stall = scenario.worker.describe_stall();
    for _ in 0..=STALL_THRESHOLD.as_secs() {
        let idle_time = Some(Duration::ZERO);
        (scenario.worker).handle_agent_status(scenario.now, stall.clone(), None, idle_time);
        scenario.run(Duration::from_secs(1), &serve_all);
    }
    assert!(scenario.worker.get_time_without_bytes() >= STALL_THRESHOLD);

    scenario.worker.record_progress(scenario.now);
    assert_eq!(scenario.worker.get_time_without_bytes(), Duration::ZERO);
}

#[test]
fn receiver_of_an_agent_never_waits_for_an_output() {
    let (scenario, _) = create_idle_receiver();
    assert_eq!(scenario.worker.describe_stall().reason, StallReason::Queued);
}
