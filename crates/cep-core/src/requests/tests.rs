//! Incarnations, outcomes, retention and limits of the request table.

use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Extent, Location, NodeId, Pattern, RangeSet};
use cep_messages::dispatch::{Snapshot, WorkerCommand, WorkerReport};
use cep_messages::log::{Command, CommandResult, RequestCommand};
use cep_messages::session::{HolderReport, Notice, Registration, Report};

use super::*;
use crate::leader::{Leader, Output, RequestedSession, SessionId};
use crate::state::ClusterState;
use crate::state_fixture::{
    OWNER, StateFixture, VERSION, WHOLE_FILE, create_holdings, create_worker_registration,
};

fn finish_request(
    fixture: &mut StateFixture,
    owner: &str,
    request: u64,
    peer: PeerId,
) -> CommandResult {
    let (owner, request) = (owner.to_owned(), RequestId(request));
    fixture.apply_request(RequestCommand::Finish {
        owner,
        request,
        peer,
        outcome: Outcome::Complete,
    })
}

fn abandon_request(fixture: &mut StateFixture, request: u64, peer: PeerId) {
    fixture
        .apply_request(RequestCommand::Abandon {
            requests: vec![(RequestId(request), peer)],
        })
        .unwrap();
}

#[test]
fn incarnation_is_the_log_index_and_a_repetition_keeps_it() {
    let mut fixture = StateFixture::new();
    let peer = fixture.register(7, 1).unwrap();
    assert_eq!(peer, PeerId(fixture.log_index));
    assert_eq!(fixture.register(7, 1), Ok(peer));
    assert_eq!(fixture.register(7, 2), Ok(PeerId(fixture.log_index)));

    let node_peer = fixture.register_node(1, 1);
    assert_eq!(fixture.register_node(1, 1), node_peer);
    assert_eq!(fixture.register_node(1, 2), PeerId(fixture.log_index));
}

#[test]
fn outcome_of_an_old_incarnation_does_not_end_a_reopened_request() {
    let mut fixture = StateFixture::new();
    let old_peer = fixture.register(7, 1).unwrap();
    finish_request(&mut fixture, OWNER, 7, old_peer).unwrap();
    assert_eq!(fixture.get_request_state(7), Some(RequestState::Complete));
    fixture.register(7, 2).unwrap();
    finish_request(&mut fixture, OWNER, 7, old_peer).unwrap();
    abandon_request(&mut fixture, 7, old_peer);
    assert_eq!(fixture.get_request_state(7), Some(RequestState::Active));
}

#[test]
fn abandoned_request_is_reopened_or_finished_by_its_worker() {
    let mut fixture = StateFixture::new();
    let old_peer = fixture.register(7, 1).unwrap();
    abandon_request(&mut fixture, 7, old_peer);
    assert_eq!(fixture.get_request_state(7), Some(RequestState::Abandoned));
    let peer = fixture.register(7, 1).unwrap();
    assert_ne!(peer, old_peer);
    abandon_request(&mut fixture, 7, peer);
    finish_request(&mut fixture, OWNER, 7, peer).unwrap();
    assert_eq!(fixture.get_request_state(7), Some(RequestState::Complete));
}

#[test]
fn cancellation_survives_a_repeated_registration_but_not_a_rerun() {
    let mut fixture = StateFixture::new();
    let peer = fixture.register(7, 1).unwrap();
    fixture.cancel(None, 7).unwrap();
    fixture.cancel(Some(OWNER), 7).unwrap();
    fixture.register(7, 1).unwrap();
    finish_request(&mut fixture, OWNER, 7, peer).unwrap();
    assert_eq!(fixture.get_request_state(7), Some(RequestState::Cancelled));
    let peer = fixture.register(7, 2).unwrap();
    finish_request(&mut fixture, OWNER, 7, peer).unwrap();
    assert!(matches!(
        fixture.cancel(None, 7),
        Err(CallError::Invalid(_))
    ));
    assert!(matches!(
        fixture.cancel(None, 8),
        Err(CallError::NotFound(_))
    ));
}

#[test]
fn request_rejects_another_owner_and_another_selection() {
    let mut fixture = StateFixture::new();
    let peer = fixture
        .register_extent(OWNER, 7, 1, (0..10).into())
        .unwrap();
    assert!(matches!(
        fixture.register_extent("bob", 7, 2, (0..10).into()),
        Err(CallError::Denied(_))
    ));
    assert!(matches!(
        finish_request(&mut fixture, "bob", 7, peer),
        Err(CallError::Denied(_))
    ));
    assert!(matches!(
        fixture.cancel(Some("bob"), 7),
        Err(CallError::Denied(_))
    ));
    assert!(matches!(
        fixture.register_extent(OWNER, 7, 2, (0..11).into()),
        Err(CallError::Invalid(_))
    ));
    assert!(
        fixture
            .state
            .requests
            .get(RequestId(7))
            .unwrap()
            .is_active_as(peer)
    );
}

#[test]
fn removal_of_the_version_answers_its_active_requests() {
    let mut fixture = StateFixture::new();
    let peer = fixture.register(7, 1).unwrap();
    finish_request(&mut fixture, OWNER, 7, peer).unwrap();
    fixture.register(8, 1).unwrap();
    fixture.remove_version();
    assert_eq!(fixture.get_request_state(7), Some(RequestState::Complete));
    assert_eq!(
        fixture.get_request_state(8),
        Some(RequestState::VersionRemoved)
    );
    assert!(matches!(
        fixture.register(9, 1),
        Err(CallError::NotFound(_))
    ));
}

#[test]
fn retention_drops_only_ended_requests_also_after_a_snapshot() {
    let mut fixture = StateFixture::new();
    fixture.register(7, 1).unwrap();
    fixture.register(8, 1).unwrap();
    fixture.cancel(None, 8).unwrap();
    fixture.state =
        cep_messages::decode::<ClusterState>(&cep_messages::encode(&fixture.state)).unwrap();
    fixture.time += RETENTION_SECONDS;
    fixture.register(9, 1).unwrap();
    assert_eq!(fixture.get_request_state(8), Some(RequestState::Cancelled));
    fixture.time += 1;
    fixture.register(10, 1).unwrap();
    assert_eq!(fixture.get_request_state(8), None);
    assert_eq!(fixture.get_request_state(7), Some(RequestState::Active));
    let table = &fixture.state.requests;
    assert_eq!(table.total_selection_bytes, table.active_selection_bytes);
}

#[test]
fn retention_counts_the_serving_time_of_leaders_and_no_wall_clock() {
    let mut fixture = StateFixture::new();
    fixture.register(8, 1).unwrap();
    fixture.cancel(None, 8).unwrap();
    let half = RETENTION_SECONDS / 2;
    for (term, seconds) in [(1, half), (1, 5), (1, half), (2, half), (3, 1)] {
        assert_eq!(fixture.get_request_state(8), Some(RequestState::Cancelled));
        fixture.time += 2 * RETENTION_SECONDS;
        let command = Command::RequestWithAge {
            time: fixture.time,
            age: LeaderAge { term, seconds },
            command: RequestCommand::Abandon {
                requests: Vec::new(),
            },
        };
        fixture.apply(command).unwrap();
    }
    assert_eq!(fixture.get_request_state(8), None);
}

#[test]
fn cancellation_outlives_its_record() {
    let mut fixture = StateFixture::new();
    let peer = fixture.register(7, 1).unwrap();
    fixture.cancel(None, 7).unwrap();
    fixture.time += 2 * RETENTION_SECONDS;
    fixture.register(8, 1).unwrap();
    assert_eq!(fixture.get_request_state(7), None);

    let registration = Registration::Worker(create_worker_registration(7, Extent::from(0..1)));
    let attachment = RequestedSession::from_incarnation(peer, registration, Location::default());
    let (now, state) = (Duration::ZERO, &fixture.state);
    let reply =
        Leader::new(now, 1).handle_attach(now, state, SessionId(1), OWNER, attachment.unwrap());

    assert!(matches!(reply, Ok(cep_messages::session::Reply::Cancelled)));
}

#[test]
fn repeated_cancellation_spares_a_rerun() {
    let mut fixture = StateFixture::new();
    let command = RequestCommand::CancelIncarnation {
        owner: None,
        request: RequestId(7),
        peer: fixture.register(7, 1).unwrap(),
    };
    fixture.apply_request(command.clone()).unwrap();
    assert_eq!(fixture.get_request_state(7), Some(RequestState::Cancelled));
    fixture.register(7, 2).unwrap();
    fixture.apply_request(command).unwrap();
    assert_eq!(fixture.get_request_state(7), Some(RequestState::Active));
}

#[test]
fn full_table_refuses_a_new_request_and_evicts_the_oldest_ended_one() {
    let mut fixture = StateFixture::new();
    for request in 0..MAX_ACTIVE_REQUESTS as u64 {
        fixture.register(request, 1).unwrap();
    }
    assert!(matches!(
        fixture.register(u64::MAX, 1),
        Err(CallError::Retry(_))
    ));
    fixture
        .register(3, 2)
        .expect("an active request can always resume");
    for request in 0..=MAX_ENDED_REQUESTS as u64 {
        fixture.cancel(None, request).unwrap();
    }
    fixture.register(u64::MAX, 1).unwrap();
    assert_eq!(fixture.get_request_state(0), None);
    assert_eq!(fixture.get_request_state(1), Some(RequestState::Cancelled));
    assert_eq!(
        fixture.state.requests.iter_active().count(),
        MAX_ACTIVE_REQUESTS - MAX_ENDED_REQUESTS
    );
}

#[test]
fn size_of_the_state_is_independent_of_the_selections() {
    let measure_state = |run_count: u64| {
        let runs =
            (0..run_count).map(|index| index * 16 + index * index % 7..index * 16 + 8 + index % 5);
        let extent = Extent::from(&runs.collect::<RangeSet>());
        let mut fixture = StateFixture::new();
        fixture
            .register_extent(OWNER, 7, 1, extent.clone())
            .unwrap();
        fixture.register_extent(OWNER, 8, 1, extent).unwrap();
        fixture.cancel(None, 8).unwrap();
        let selection_bytes = fixture.state.requests.active_selection_bytes;
        (selection_bytes, cep_messages::encode(&fixture.state).len())
    };
    let ((_, small_state_bytes), (selection_bytes, state_bytes)) =
        (measure_state(1), measure_state(10_000));
    assert!(selection_bytes > 10_000);
    // Only the variable-length integers that count the selections' bytes grow.
    assert!(state_bytes <= small_state_bytes + 8, "{state_bytes}");
}

#[test]
fn registration_in_a_log_of_format_1_is_the_same_request() {
    let mut fixture = StateFixture::new();
    let worker = create_worker_registration(7, WHOLE_FILE.into());
    let command = RequestCommand::RegisterWithSelection {
        owner: OWNER.into(),
        instance: InstanceId(1),
        registration: cep_messages::log::RegistrationV1 {
            request: worker.request,
            version: worker.version,
            selection: worker.selection,
            address: worker.address,
        },
        requested_bytes: 1,
    };
    assert_eq!(cep_messages::encode(&command)[0], 0, "the variant index");
    fixture.apply_request(command).unwrap();
    let peer = PeerId(fixture.log_index);
    assert_eq!(fixture.register(7, 1), Ok(peer));
}

#[test]
fn nothing_keeps_the_selection_of_a_disconnected_worker() {
    let mut fixture = StateFixture::new();
    let extent = Extent::from_patterns([Pattern::new(0, 1000, [(4096, 500)]).unwrap()]).unwrap();
    let worker_peer = fixture
        .register_extent(OWNER, 7, 1, extent.clone())
        .unwrap();
    let mut registration = create_worker_registration(7, extent);
    registration.address = Some(([127, 0, 0, 1], 7).into());
    let selection = Arc::downgrade(&registration.selection);
    let worker = Registration::Worker(registration);
    let worker =
        RequestedSession::from_incarnation(worker_peer, worker, Location::default()).unwrap();
    let holder = RequestedSession::Holder {
        node: NodeId(1),
        peer: fixture.register_node(1, 1),
        location: Location::default(),
    };
    let sealed = fixture.state.catalog.require_sealed(VERSION).unwrap();
    let snapshot = Snapshot {
        missing_cells: (0..sealed.manifest.cell_count().into()).into(),
        ..Snapshot::default()
    };
    let (now, state) = (Duration::from_secs(1), &fixture.state);
    let mut leader = Leader::new(now, 1);
    for (connection, attachment, report) in [
        (
            SessionId(1),
            holder,
            Report::Holder(HolderReport::Holdings(create_holdings(1).into())),
        ),
        (
            SessionId(7),
            worker,
            Report::Worker(WorkerReport::Snapshot(snapshot)),
        ),
    ] {
        leader
            .handle_attach(now, state, connection, OWNER, attachment)
            .unwrap();
        leader.handle_report(now, connection, report);
    }
    let now = now + Duration::from_secs(1);
    while leader.run_step(now) {}
    let is_assignment = |output| {
        matches!(
            output,
            Output::Notice(_, Notice::Worker(WorkerCommand::Assign { .. }))
        )
    };
    assert!(std::iter::from_fn(|| leader.poll_output()).any(is_assignment));

    leader.handle_disconnect(now, SessionId(7));
    while leader.run_step(now) {}
    assert_eq!(selection.strong_count(), 0);
}
