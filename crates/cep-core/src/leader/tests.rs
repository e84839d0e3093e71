//! Sessions and abandonment under one leader.

mod versions;

use cep_layout::{Extent, Location, RangeSet, RequestId};
use cep_messages::admin::{Bottleneck, RequestState};
use cep_messages::dispatch::{Snapshot, WorkerCommand};
use cep_messages::log::Command;
use cep_messages::session::{CallError, Registration, Reply};

use super::*;
use crate::state_fixture::{
    OWNER, StateFixture, VERSION, WHOLE_FILE, create_holdings, create_worker_registration,
};

const STEP: Duration = Duration::from_millis(100);
const WORKER: SessionId = SessionId(7);

/// Returns the attachment of request 7 with the selection `extent`.
fn create_worker_attachment(peer: PeerId, extent: Extent) -> RequestedSession {
    let registration = Registration::Worker(create_worker_registration(7, extent));
    RequestedSession::from_incarnation(peer, registration, Location::default()).unwrap()
}

/// A leader with holders 1 and 2 and request 7, each with the session ID of its number.
struct Scenario {
    fixture: StateFixture,
    leader: Leader,
    now: Duration,
    notices: Vec<(SessionId, Notice)>,
    worker_peer: PeerId,
}

impl Scenario {
    fn new() -> Self {
        let mut fixture = StateFixture::new();
        let mut scenario = Self {
            worker_peer: fixture.register(7, 1).unwrap(),
            fixture,
            leader: Leader::new(Duration::ZERO, 1),
            now: Duration::ZERO,
            notices: Vec::new(),
        };
        for node in [1, 2] {
            let peer = scenario.fixture.register_node(node, 1);
            scenario
                .attach(SessionId(node), OWNER, Subject::Node(NodeId(node)), peer)
                .unwrap();
            scenario.report_holder(node, HolderReport::Holdings(create_holdings(node).into()));
        }
        scenario.attach_worker(WORKER).unwrap();
        scenario
    }

    fn attach(
        &mut self,
        session_id: SessionId,
        caller: &str,
        subject: Subject,
        peer: PeerId,
    ) -> Result<Reply, CallError> {
        let location = Location::default();
        let attachment = match subject {
            Subject::Node(node) => RequestedSession::Holder {
                node,
                peer,
                location,
            },
            _ => create_worker_attachment(peer, WHOLE_FILE.into()),
        };
        self.leader.handle_attach(
            self.now,
            &self.fixture.state,
            session_id,
            caller,
            attachment,
        )
    }

    fn attach_worker(&mut self, session_id: SessionId) -> Result<Reply, CallError> {
        let reply = self.attach(
            session_id,
            OWNER,
            Subject::Request(RequestId(7)),
            self.worker_peer,
        )?;
        let cell_count = self
            .fixture
            .state
            .catalog
            .require_sealed(VERSION)?
            .manifest
            .cell_count();
        let snapshot = Snapshot {
            missing_cells: RangeSet::from(0..cell_count.into()),
            ..Snapshot::default()
        };
        self.leader.handle_report(
            self.now,
            session_id,
            Report::Worker(WorkerReport::Snapshot(snapshot)),
        );
        Ok(reply)
    }

    fn report_holder(&mut self, node: u64, report: HolderReport) {
        self.leader
            .handle_report(self.now, SessionId(node), Report::Holder(report));
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += STEP;
            self.leader.synchronize(self.now, &self.fixture.state);
            while self.leader.run_step(self.now) {}
            while let Some(output) = self.leader.poll_output() {
                match output {
                    Output::Notice(session_id, notice) => self.notices.push((session_id, notice)),
                    Output::Propose(command) => drop(self.fixture.apply_request(command).unwrap()),
                }
            }
        }
    }

    fn list_closures(&self) -> Vec<(SessionId, CloseReason)> {
        let get_closure = |(session_id, notice): &(_, Notice)| match notice {
            Notice::Closed(reason) => Some((*session_id, *reason)),
            _ => None,
        };
        self.notices.iter().filter_map(get_closure).collect()
    }

    /// Runs until the next list of lost cells, and returns whether it has any, if there is one.
    fn wait_for_lost_cells(&mut self) -> Option<bool> {
        self.notices.clear();
        self.run_for(Duration::from_millis(2200));
        self.notices
            .iter()
            .rev()
            .find_map(|(_, notice)| match notice {
                Notice::Worker(WorkerCommand::LostCells(cells)) => Some(!cells.is_empty()),
                _ => None,
            })
    }

    fn list_live_holders(&self) -> Vec<NodeId> {
        self.leader
            .observe(self.now, &[], &[])
            .holders
            .into_keys()
            .collect()
    }
}

#[test]
fn cells_are_lost_when_their_holders_have_no_session() {
    let mut scenario = Scenario::new();
    assert_eq!(scenario.wait_for_lost_cells(), Some(false));
    scenario
        .leader
        .handle_lease_expiry(scenario.now, SessionId(2));
    assert_eq!(scenario.list_live_holders(), [NodeId(1)]);
    scenario
        .leader
        .handle_disconnect(scenario.now, SessionId(1));
    assert_eq!(scenario.wait_for_lost_cells(), Some(true));
    assert_eq!(
        scenario.list_closures(),
        [(SessionId(2), CloseReason::LeaseExpired)]
    );
}

#[test]
fn request_is_unrelayed_only_without_holders_and_after_the_attachment_period() {
    for (leader_age_s, has_holders, expected) in
        [(7, false, true), (1, false, false), (7, true, false)]
    {
        let mut scenario = Scenario::new();
        scenario.run_for(Duration::from_secs(leader_age_s));
        if !has_holders {
            for node in [1, 2] {
                scenario
                    .leader
                    .handle_disconnect(scenario.now, SessionId(node));
            }
        }
        scenario.attach_worker(SessionId(8)).unwrap();
        scenario.run_for(STEP);
        let mut notices = scenario.notices.iter();
        let is_unrelayed =
            notices.any(|(_, notice)| matches!(notice, Notice::Worker(WorkerCommand::Unrelayed)));
        assert_eq!(is_unrelayed, expected, "{leader_age_s} s, {has_holders}");
    }
}

#[test]
fn disconnect_revokes_assignments_and_keeps_the_checksum_failures() {
    let mut scenario = Scenario::new();
    scenario.run_for(STEP);
    scenario.notices.clear();
    for node in [1, 2] {
        let leader = &mut scenario.leader;
        leader.handle_disconnect(scenario.now, SessionId(node));
        scenario.report_holder(node, HolderReport::Holdings(create_holdings(node).into()));
    }
    assert!(scenario.leader.has_orphans());
    scenario.run_for(STEP);
    let commands = scenario
        .notices
        .iter()
        .filter_map(|(_, notice)| match notice {
            Notice::Worker(WorkerCommand::Assign {
                assignments,
                revocations,
                ..
            }) => Some((assignments.is_empty(), revocations.is_empty())),
            _ => None,
        });
    assert_eq!(commands.collect::<Vec<_>>(), [(true, false)]);

    let (leader, now) = (&mut scenario.leader, scenario.now);
    leader.handle_report(now, WORKER, Report::ChecksumFailures(1));
    leader.handle_disconnect(now, WORKER);
    let observation = leader.observe(now, &[], &[]);
    assert_eq!(observation.checksum_failure_count, 1);
    assert_eq!(observation.worker_session_count, 0);
}

#[test]
fn disconnect_of_a_superseded_session_keeps_the_new_one() {
    let mut scenario = Scenario::new();
    scenario.attach_worker(SessionId(8)).unwrap();
    scenario.leader.handle_disconnect(scenario.now, WORKER);
    scenario.run_for(STEP);
    let progress = scenario.leader.get_progress(scenario.now, RequestId(7));
    assert!(progress.assigned_bytes > 0, "{progress:?}");
}

#[test]
fn leader_without_a_quorum_sends_nothing_after_closing_its_sessions() {
    let mut scenario = Scenario::new();
    scenario.leader.handle_quorum_loss(scenario.now);
    assert_eq!(scenario.wait_for_lost_cells(), None);
    assert_eq!(
        (scenario.notices.len(), scenario.list_closures().len()),
        (3, 3)
    );
    scenario.attach_worker(WORKER).unwrap();
    assert_eq!(scenario.wait_for_lost_cells(), Some(true));
}

#[test]
fn second_session_supersedes_the_first() {
    let mut scenario = Scenario::new();
    scenario.attach_worker(SessionId(8)).unwrap();
    scenario.leader.handle_disconnect(scenario.now, WORKER);
    scenario.run_for(STEP);
    assert_eq!(
        scenario.list_closures(),
        [(WORKER, CloseReason::Superseded)]
    );
    assert_eq!(
        scenario
            .leader
            .observe(scenario.now, &[], &[])
            .worker_session_count,
        1
    );
}

#[test]
fn attachment_requires_the_owner_and_the_current_incarnation() {
    let mut scenario = Scenario::new();
    let node_peer = scenario.fixture.register_node(1, 1);
    for (subject, peer) in [
        (Subject::Request(RequestId(7)), scenario.worker_peer),
        (Subject::Node(NodeId(1)), node_peer),
    ] {
        let result = scenario.attach(SessionId(9), "bob", subject, peer);
        assert!(matches!(result, Err(CallError::Denied(_))), "{result:?}");
        let result = scenario.attach(SessionId(9), OWNER, subject, PeerId(peer.0 - 1));
        assert!(
            matches!(result, Err(CallError::IncarnationEnded(_))),
            "{result:?}"
        );
    }
    scenario.run_for(STEP);
    assert_eq!(scenario.list_closures(), []);
}

#[test]
fn worker_cannot_announce_holdings() {
    let mut scenario = Scenario::new();
    scenario.report_holder(WORKER.0, HolderReport::Holdings(create_holdings(1).into()));
    assert_eq!(scenario.list_live_holders(), [NodeId(1), NodeId(2)]);
}

#[test]
fn cancellation_reaches_an_attached_and_a_returning_worker() {
    let mut scenario = Scenario::new();
    scenario.fixture.cancel(None, 7).unwrap();
    scenario.run_for(STEP);
    assert_eq!(scenario.list_closures(), [(WORKER, CloseReason::Cancelled)]);
    assert!(matches!(
        scenario.attach_worker(WORKER),
        Ok(Reply::Cancelled)
    ));
}

#[test]
fn holder_that_is_forgotten_while_attached_must_register_again() {
    let mut scenario = Scenario::new();
    scenario
        .fixture
        .apply(Command::ForgetNode(NodeId(2)))
        .unwrap();
    scenario.run_for(STEP);
    assert_eq!(
        scenario.list_closures(),
        [(SessionId(2), CloseReason::Superseded)]
    );
}

#[test]
fn removal_of_the_version_closes_its_workers() {
    let mut scenario = Scenario::new();
    scenario.fixture.remove_version();
    scenario.run_for(STEP);
    assert_eq!(
        scenario.list_closures(),
        [(WORKER, CloseReason::VersionRemoved)]
    );
    assert!(matches!(
        scenario.attach_worker(WORKER),
        Err(CallError::NotFound(_))
    ));
}

#[test]
fn only_a_request_without_a_session_is_abandoned() {
    let mut scenario = Scenario::new();
    scenario.fixture.register(8, 1).unwrap();
    scenario.run_for(ABANDON_TIMEOUT);
    assert_eq!(
        scenario.fixture.get_request_state(8),
        Some(RequestState::Active)
    );
    let bottleneck = scenario
        .leader
        .get_progress(scenario.now, RequestId(8))
        .bottleneck;
    assert!(matches!(
        bottleneck,
        Bottleneck::WorkerDetached { seconds: 590..=600 }
    ));
    scenario.run_for(Duration::from_secs(20));
    assert_eq!(
        scenario.fixture.get_request_state(8),
        Some(RequestState::Abandoned)
    );
    assert_eq!(
        scenario.fixture.get_request_state(7),
        Some(RequestState::Active)
    );
}

#[test]
fn sweep_of_several_calls_abandons_every_detached_request() {
    let mut scenario = Scenario::new();
    for request in 8..2000 {
        scenario.fixture.register(request, 1).unwrap();
    }
    scenario.run_for(ABANDON_TIMEOUT + Duration::from_secs(30));
    let requests = &scenario.fixture.state.requests;
    assert_eq!(requests.count_state(RequestState::Abandoned), 1992);
    assert_eq!(scenario.list_closures(), []);
}

#[test]
fn cancellation_is_noticed_with_and_without_the_list_of_revocations() {
    for is_restored in [false, true] {
        let mut scenario = Scenario::new();
        let (owner, request) = (None, RequestId(7));
        let fixture = &mut scenario.fixture;
        fixture
            .apply_request(RequestCommand::Cancel { owner, request })
            .unwrap();
        if is_restored {
            fixture.state = cep_messages::decode(&cep_messages::encode(&fixture.state)).unwrap();
        }
        scenario.run_for(STEP);
        assert_eq!(scenario.list_closures(), [(WORKER, CloseReason::Cancelled)]);
    }
}

#[test]
fn aggregates_follow_the_records_and_survive_a_snapshot() {
    let mut fixture = Scenario::new().fixture;
    for request in [9, 3, 5] {
        fixture.register(request, 1).unwrap();
    }
    for request in [9, 3].map(RequestId) {
        let owner = None;
        fixture
            .apply_request(RequestCommand::Cancel { owner, request })
            .unwrap();
    }
    fixture.register(9, 2).unwrap();
    let restored: ClusterState =
        cep_messages::decode(&cep_messages::encode(&fixture.state)).unwrap();
    for requests in [&fixture.state.requests, &restored.requests] {
        let active: Vec<_> = requests
            .iter_active()
            .map(|record| &record.registration)
            .collect();
        let ids: Vec<_> = active.iter().map(|stored| stored.request.0).collect();
        assert_eq!(ids, [7, 5, 9]);
        assert_eq!(requests.count_active(active[0].version), 3);
        assert_eq!(requests.count_state(RequestState::Active), 3);
        assert_eq!(requests.count_state(RequestState::Cancelled), 1);
    }
}

#[test]
fn reattachment_with_another_selection_is_refused() {
    let mut scenario = Scenario::new();
    let attachment = create_worker_attachment(scenario.worker_peer, (0..1).into());
    let state = &scenario.fixture.state;
    let result = scenario
        .leader
        .handle_attach(scenario.now, state, WORKER, OWNER, attachment);
    assert!(matches!(result, Err(CallError::Invalid(_))));
}
