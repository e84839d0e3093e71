//! The loading and unloading of versions.

use cep_messages::cache::{CacheCommand, CacheReport, CacheSize, Line};
use cep_messages::dispatch::Holdings;

use super::*;

const IDLE_PERIOD: Duration = Duration::from_secs(61);

fn create_idle_scenario() -> Scenario {
    let mut scenario = Scenario::new();
    scenario.leader.handle_disconnect(scenario.now, WORKER);
    scenario.run_for(STEP);
    assert_eq!(scenario.leader.count_loaded_versions(), 1);
    scenario.run_for(IDLE_PERIOD);
    assert_eq!(scenario.leader.count_loaded_versions(), 0);
    scenario
}

fn report_cached_lines(scenario: &mut Scenario, node: u64) {
    let create_line = |segment| Line {
        version: VERSION,
        segment,
        index: segment.into(),
    };
    let report = CacheReport::Contents {
        added: vec![create_line(0)],
        removed: Vec::new(),
        victim_idle_time: Duration::MAX,
        size: CacheSize::default(),
    };
    scenario.report_holder(node, HolderReport::Cache(report));
}

#[test]
fn only_requested_versions_are_loaded() {
    let mut scenario = Scenario::new();
    scenario.fixture.seal_version("ocean@v2".parse().unwrap());
    scenario.leader.handle_disconnect(scenario.now, WORKER);
    scenario.attach_worker(WORKER).unwrap();
    scenario.run_for(IDLE_PERIOD);
    assert_eq!(scenario.leader.count_loaded_versions(), 1);
    assert_eq!(scenario.wait_for_lost_cells(), Some(false));
}

#[test]
fn unloaded_version_keeps_its_holders() {
    let mut scenario = create_idle_scenario();
    let observation = scenario.leader.observe(scenario.now, &[], &[VERSION]);
    let holdings = observation.holders[&NodeId(1)].holdings.get(VERSION);
    assert_eq!(holdings, Some(create_holdings(1)));
    scenario.attach_worker(WORKER).unwrap();
    assert_eq!(scenario.wait_for_lost_cells(), Some(false));
}

#[test]
fn loss_while_a_version_is_unloaded_reaches_its_next_receiver() {
    for is_disconnected in [false, true] {
        let mut scenario = create_idle_scenario();
        if is_disconnected {
            (scenario.leader).handle_disconnect(scenario.now, SessionId(1));
        } else {
            let holdings = Holdings::new(VERSION, RangeSet::new());
            scenario.report_holder(1, HolderReport::Holdings(holdings.into()));
        }
        scenario.attach_worker(WORKER).unwrap();
        assert_eq!(scenario.wait_for_lost_cells(), Some(true));
    }
}

#[test]
fn cache_that_reported_while_a_version_was_unloaded_is_a_source() {
    let mut scenario = create_idle_scenario();
    (scenario.leader).handle_disconnect(scenario.now, SessionId(1));
    report_cached_lines(&mut scenario, 2);
    scenario.run_for(STEP);
    scenario.attach_worker(WORKER).unwrap();
    scenario.notices.clear();
    scenario.run_for(50 * STEP);
    let mut assignments = scenario
        .notices
        .iter()
        .flat_map(|(_, notice)| match notice {
            Notice::Worker(WorkerCommand::Assign { assignments, .. }) => &assignments[..],
            _ => &[],
        });
    assert!(
        assignments.any(|assignment| cep_messages::cache::is_cache_peer(assignment.source.peer))
    );
}

#[test]
fn removal_of_an_unloaded_version_is_noticed_with_and_without_the_list_of_changes() {
    for is_restored in [false, true] {
        let mut scenario = create_idle_scenario();
        report_cached_lines(&mut scenario, 2);
        let fixture = &mut scenario.fixture;
        fixture.remove_version();
        if is_restored {
            fixture.state = cep_messages::decode(&cep_messages::encode(&fixture.state)).unwrap();
        }
        scenario.run_for(STEP);
        let is_removal =
            |notice: &_| matches!(notice, Notice::Cache(CacheCommand::RemoveVersion(VERSION)));
        assert!(
            scenario
                .notices
                .iter()
                .any(|(_, notice)| is_removal(notice))
        );
        let holdings = Holdings::new(VERSION, RangeSet::new());
        scenario.report_holder(1, HolderReport::Holdings(holdings.into()));
        for holder in scenario
            .leader
            .observe(scenario.now, &[], &[])
            .holders
            .values()
        {
            assert_eq!(*holder.holdings, HoldingsTable::default());
        }
    }
}
