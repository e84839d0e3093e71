//! The session protocol against real schedulers: failover, roles, and clients that misbehave.

use std::sync::Arc;

use cep_layout::{
    Location, NodeId, PeerId, RequestId, Selection, SelectionItem, VersionId, VersionName,
};
use cep_messages::admin::{AdminCall, AdminReply, RequestState};
use cep_messages::catalog::{CatalogCall, PublishRequest, SealId, SealOptions};
use cep_messages::node_secret::NodeSecret;
use cep_messages::publication::{PublicationId, TaskId, TaskOutput};
use cep_messages::session::{
    Call, HolderRegistration, InstanceId, MAX_FRAME_BYTES, Outcome, Registration, Reply,
    StageRegistration, ToScheduler, WorkerRegistration,
};
use cep_peer::{ErrorKind, SchedulerClient, Session, SessionEnd, SessionEvent, catalog};
use cep_transport::credentials::get_config_path;
use cep_transport::credentials::{DEFAULT_VALIDITY, issue_credential};
use cep_transport::{Config, Endpoint, Role, Service};
use rustix::process::Signal;

use crate::harness::{Cluster, TIMEOUT, generate_bytes, wait_until};

const FILE_BYTES: u64 = 10_000;
const REQUEST: RequestId = RequestId(7);

/// A cluster with the version `ocean@v1`.
struct Fixture {
    cluster: Cluster,
    version: VersionId,
}

impl Fixture {
    async fn start() -> Self {
        let cluster = Cluster::start_with_replicas(1, &generate_bytes(1, FILE_BYTES as usize));
        let mut fixture = Self {
            cluster,
            version: VersionId(0),
        };
        let client = fixture.create_client(Role::Reader, "alice");
        fixture.version = catalog::resolve(&client, &create_version_name(), &[])
            .await
            .unwrap()
            .version
            .id;
        fixture
    }

    fn create_config(&self, role: Role, name: &str) -> Config {
        let issuer = get_config_path(&self.cluster.get_path("cluster"), Role::Scheduler);
        issue_credential(&issuer, role, name, DEFAULT_VALIDITY).unwrap()
    }

    fn create_client(&self, role: Role, name: &str) -> SchedulerClient {
        SchedulerClient::new(&self.create_config(role, name)).unwrap()
    }

    /// Returns the registration of [`REQUEST`] for the first `byte_count` bytes.
    fn create_registration(&self, byte_count: u64) -> Registration {
        let selection = Arc::new(
            Selection::new([SelectionItem::new(0, Some((0..byte_count).into()))]).unwrap(),
        );
        Registration::Worker(WorkerRegistration {
            job: Default::default(),
            request: REQUEST,
            version: self.version,
            selection,
            address: None,
            is_delegated: false,
        })
    }

    /// Opens the session of [`REQUEST`] as the reader `alice`, and waits for its incarnation.
    async fn open_session(&self) -> (Session, PeerId) {
        let mut session = self
            .create_client(Role::Reader, "alice")
            .open_session(self.create_registration(FILE_BYTES));
        let peer = wait_for_attachment(&mut session).await.unwrap();
        (session, peer)
    }

    async fn list_request_states(&self) -> Vec<RequestState> {
        let requests = self
            .create_client(Role::Reader, "alice")
            .list_requests()
            .await
            .unwrap();
        requests.iter().map(|request| request.state).collect()
    }

    /// Returns each call that needs a particular role, with that role.
    fn list_restricted_calls(&self, node: NodeId) -> Vec<(Role, Call)> {
        let (name, version) = (create_version_name(), self.version);
        let (holder, stage_id, address) = (PeerId(1), 1, ([127, 0, 0, 1], 0).into());
        let selection =
            Arc::new(Selection::new([SelectionItem::new(0, Some((0..1).into()))]).unwrap());
        let register = |registration| Call::Register {
            instance: InstanceId(1),
            registration,
            location: Location::default(),
            origin: None,
        };
        let reattach = |registration| Call::Reattach {
            peer: holder,
            registration,
            location: Location::default(),
            origin: None,
        };
        let holder_registration = Registration::Holder(HolderRegistration {
            node,
            name: "node".into(),
            address,
        });
        let stage_registration = Registration::Stage(StageRegistration {
            is_on_worker: false,
            share: Default::default(),
            holder,
            stage_id,
            version,
            selection,
            address,
        });
        let publisher_calls = [
            CatalogCall::Publish(PublishRequest {
                parent: None,
                is_confirmed: false,
                name: name.clone(),
                node,
                publication: PublicationId(1),
                source: "a".into(),
                part: None,
            }),
            CatalogCall::Seal {
                name: name.clone(),
                seal: SealId(1),
                options: SealOptions::default(),
            },
            CatalogCall::Remove {
                name,
                deletes_pinned_copies: true,
            },
        ]
        .map(Call::from);
        let node_calls = [
            register(holder_registration.clone()),
            register(stage_registration.clone()),
            reattach(holder_registration),
            reattach(stage_registration),
            Call::from(CatalogCall::PollTasks {
                policy: Default::default(),
                node,
                running: Vec::new(),
                cursor: None,
                processed_bytes: 0,
            }),
            Call::from(CatalogCall::CompleteTask {
                node,
                task: TaskId::default(),
                result: Ok(TaskOutput::Done),
            }),
            Call::from(CatalogCall::GetNodeVersions {
                versions: vec![(version, None)],
            }),
            Call::from(CatalogCall::GetNodeRecords {
                node,
                version,
                start: 0,
            }),
        ];
        publisher_calls
            .into_iter()
            .map(|call| (Role::Publisher, call))
            .chain(node_calls.map(|call| (Role::Node, call)))
            .collect()
    }
}

fn create_version_name() -> VersionName {
    "ocean@v1".parse().unwrap()
}

/// Returns the incarnation of the next attachment, or the end of the session.
async fn wait_for_attachment(session: &mut Session) -> Result<PeerId, SessionEnd> {
    loop {
        match tokio::time::timeout(TIMEOUT, session.next_event())
            .await
            .unwrap()
        {
            SessionEvent::Attached { peer } => return Ok(peer),
            SessionEvent::Ended(end) => return Err(end),
            _ => {}
        }
    }
}

async fn wait_for_end(session: &mut Session) -> SessionEnd {
    loop {
        if let Err(end) = wait_for_attachment(session).await {
            return end;
        }
    }
}

async fn assert_denied(client: &SchedulerClient, role: Role, call: Call) {
    let result = tokio::time::timeout(TIMEOUT, client.call(call.clone()))
        .await
        .unwrap();
    let is_denied = result
        .as_ref()
        .is_err_and(|error| error.to_string().starts_with("permission denied"));
    assert!(is_denied, "role {role} got {result:?} for {call:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_role_is_denied_the_calls_of_the_other_roles() {
    let fixture = Fixture::start().await;
    for role in Role::ALL {
        let client = fixture.create_client(role, "bob");
        for (_, call) in fixture
            .list_restricted_calls(NodeId(1))
            .into_iter()
            .filter(|(permitted, _)| *permitted != role)
        {
            let is_removal = matches!(call, Call::Catalog(CatalogCall::Remove { .. }, _));
            // A scheduler credential manages every dataset.
            if !(is_removal && role == Role::Scheduler) {
                assert_denied(&client, role, call).await;
            }
        }
    }
    assert_eq!(
        fixture.cluster.get_status()["nodes"]
            .as_array()
            .unwrap()
            .len(),
        1
    );
    fixture
        .cluster
        .cep("get ocean@v1 --output out")
        .expect_success();
}

#[tokio::test(flavor = "multi_thread")]
async fn simultaneous_registrations_each_get_their_own_result() {
    const REQUEST_COUNT: u64 = 600;
    let fixture = Fixture::start().await;
    let _owner_session = fixture.open_session().await;
    let client = fixture.create_client(Role::Reader, "bob");
    let open_session = |id| {
        let mut registration = fixture.create_registration(FILE_BYTES);
        if let Registration::Worker(worker) = &mut registration {
            (worker.request, worker.is_delegated) = (RequestId(id), true);
        }
        (RequestId(id), client.open_session(registration))
    };
    let mut sessions = Vec::from_iter((0..REQUEST_COUNT).map(open_session));

    let mut peers = std::collections::BTreeSet::new();
    for (request, session) in &mut sessions {
        match wait_for_attachment(session).await {
            Ok(peer) => assert!(*request != REQUEST && peers.insert(peer)),
            Err(end) => assert_eq!(*request, REQUEST, "{end:?}"),
        }
    }
    let finishes = sessions.iter().map(|it| it.1.finish(Outcome::Complete));
    for finish in Vec::from_iter(finishes.map(tokio::spawn)) {
        finish.await.unwrap().unwrap();
    }

    let requests = client.list_requests().await.unwrap();
    assert_eq!(requests.len(), REQUEST_COUNT as usize);
    for request in requests {
        assert_eq!(
            request.state == RequestState::Complete,
            request.id != REQUEST
        );
        assert!(request.origin.is_some());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_connection_with_its_secret_acts_for_a_node() {
    let fixture = Fixture::start().await;
    let status = fixture.cluster.get_status();
    let node = NodeId(u64::from_str_radix(status["nodes"][0]["id"].as_str().unwrap(), 16).unwrap());
    let path = get_config_path(&fixture.cluster.get_path("cluster"), Role::Node);
    let config = Config::load(path).unwrap();
    for secret in [None, Some(NodeSecret([7; 32]))] {
        let client = SchedulerClient::for_node(&config, Endpoint::new(&config).unwrap(), secret);
        for (role, call) in fixture.list_restricted_calls(node) {
            if let Call::Register {
                registration: Registration::Holder(_),
                ..
            }
            | Call::Reattach {
                registration: Registration::Holder(_),
                ..
            }
            | Call::Catalog(
                CatalogCall::PollTasks { .. } | CatalogCall::CompleteTask { .. },
                _,
            ) = call
            {
                assert_denied(&client, role, call).await;
            }
        }
    }
    (fixture.cluster.cep("get ocean@v1 --output out")).expect_success();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_role_takes_over_the_request_of_another_name() {
    let fixture = Fixture::start().await;
    let (mut session, peer) = fixture.open_session().await;
    for role in Role::ALL {
        let client = fixture.create_client(role, "bob");
        let mut calls = vec![
            Call::Register {
                instance: InstanceId(1),
                registration: fixture.create_registration(FILE_BYTES),
                location: Location::default(),
                origin: None,
            },
            Call::Reattach {
                peer,
                registration: fixture.create_registration(FILE_BYTES),
                location: Location::default(),
                origin: None,
            },
            Call::Finish {
                request: REQUEST,
                peer,
                outcome: Outcome::Complete,
                error: None,
            },
        ];
        if matches!(role, Role::Reader | Role::Node) {
            calls.push(Call::from(AdminCall::ForgetNode(NodeId(1))));
            calls.push(Call::from(AdminCall::CancelRequest(REQUEST, peer)));
        }
        for call in calls {
            assert_denied(&client, role, call).await;
        }
    }
    assert_eq!(fixture.list_request_states().await, [RequestState::Active]);
    fixture
        .create_client(Role::Publisher, "bob")
        .cancel_request(REQUEST)
        .await
        .unwrap();
    assert!(matches!(
        wait_for_end(&mut session).await,
        SessionEnd::Cancelled
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn removal_of_a_node_can_be_repeated_but_an_unknown_node_is_an_error() {
    let fixture = Fixture::start().await;
    let client = fixture.create_client(Role::Publisher, "bob");
    client
        .call_admin(AdminCall::ForgetNode(NodeId(1)))
        .await
        .unwrap();
    let error = client.forget_node(NodeId(1)).await.unwrap_err();
    assert!(error.to_string().contains("is not registered"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn call_to_a_paused_leader_times_out_before_its_connection() {
    let fixture = Fixture::start().await;
    let client = fixture.create_client(Role::Publisher, "bob");
    client.list_requests().await.unwrap();
    let send_signals = |signal| {
        (0..3).for_each(|index| {
            fixture
                .cluster
                .send_signal(&format!("scheduler-{index}"), signal)
        });
    };
    send_signals(Signal::STOP);
    let error = client.list_requests().await.unwrap_err();
    send_signals(Signal::CONT);
    assert!(error.to_string().contains("leader within 20s"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn session_keeps_its_incarnation_when_the_leader_is_paused_or_killed() {
    let fixture = Fixture::start().await;
    let (mut session, peer) = fixture.open_session().await;
    let paused_leader = fixture.cluster.find_leader();
    fixture.cluster.send_signal(&paused_leader, Signal::STOP);
    let reattachment = wait_for_attachment(&mut session).await;
    fixture.cluster.send_signal(&paused_leader, Signal::CONT);
    assert_eq!(reattachment.unwrap(), peer);
    fixture.cluster.restart_missing();
    fixture.cluster.kill(&fixture.cluster.find_leader());
    assert_eq!(wait_for_attachment(&mut session).await.unwrap(), peer);
    session.finish(Outcome::Complete).await.unwrap();
    assert_eq!(
        fixture.list_request_states().await,
        [RequestState::Complete]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_of_one_client_fail_over_together_and_end_separately() {
    let fixture = Fixture::start().await;
    let client = fixture.create_client(Role::Reader, "alice");
    let open_session = |request| {
        let mut registration = fixture.create_registration(FILE_BYTES);
        if let Registration::Worker(worker) = &mut registration {
            worker.request = RequestId(request);
        }
        client.open_session(registration)
    };
    let mut sessions: Vec<_> = (0..1500).map(open_session).collect();
    let mut peers = Vec::new();
    for session in &mut sessions {
        peers.push(wait_for_attachment(session).await.unwrap());
    }
    fixture.cluster.kill(&fixture.cluster.find_leader());
    for (session, peer) in sessions.iter_mut().zip(peers) {
        assert_eq!(wait_for_attachment(session).await.unwrap(), peer);
    }
    assert_eq!(
        fixture.list_request_states().await,
        [RequestState::Active; 1500]
    );
    client.cancel_request(RequestId(0)).await.unwrap();
    assert!(matches!(
        wait_for_end(&mut sessions[0]).await,
        SessionEnd::Cancelled
    ));
    sessions.truncate(10);
    let wait_for_closures = async {
        loop {
            let reply = client.call(Call::from(AdminCall::GetStatus)).await.unwrap();
            if let Reply::Admin(AdminReply::Status(status)) = reply
                && status.overview.worker_session_count == Some(9)
            {
                return;
            }
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_closures)
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn selection_past_the_end_is_rejected_and_not_logged() {
    let fixture = Fixture::start().await;
    let mut session = fixture
        .create_client(Role::Reader, "alice")
        .open_session(fixture.create_registration(FILE_BYTES + 1));
    let end = wait_for_end(&mut session).await;
    assert!(
        matches!(&end, SessionEnd::Rejected(error) if error.kind() == ErrorKind::Invalid),
        "{end:?}"
    );
    assert_eq!(fixture.list_request_states().await, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn malformed_frames_and_unread_replies_do_not_affect_other_clients() {
    let fixture = Fixture::start().await;
    let config = fixture.create_config(Role::Reader, "bob");
    let endpoint = Endpoint::new(&config).unwrap();
    let mut idle_readers = Vec::new();
    for scheduler in &config.schedulers {
        let connect = || endpoint.connect(&scheduler.address, Service::Session, MAX_FRAME_BYTES);
        let mut malformed = connect().await.unwrap();
        malformed.writer.send(&[0xff_u8; 16]).await.unwrap();
        let read_until_closed = async {
            while malformed
                .reader
                .read_with_payload::<cep_messages::session::FromScheduler>()
                .await
                .is_ok()
            {}
        };
        tokio::time::timeout(TIMEOUT, read_until_closed)
            .await
            .unwrap();

        let mut idle_reader = connect().await.unwrap();
        for id in 0..5000 {
            idle_reader
                .writer
                .queue(&ToScheduler::Call {
                    id,
                    call: Call::from(AdminCall::GetStatus),
                })
                .unwrap();
        }
        idle_reader.writer.flush().await.unwrap();
        idle_readers.push(idle_reader);
    }
    fixture
        .cluster
        .cep("get ocean@v1 --output out")
        .expect_success();
}

#[test]
fn only_a_dead_node_is_forgotten_and_it_can_rejoin_with_its_files() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(1, FILE_BYTES as usize));
    let command = format!(
        "forget-node {}",
        cluster.get_status()["nodes"][0]["id"].as_str().unwrap()
    );
    cluster.cep(&command).expect_failure(2, &["is alive"]);
    cluster.kill("node-0");
    wait_until("the node is forgotten", || {
        cluster.cep(&command).run().status == Some(0)
    });
    assert_eq!(cluster.get_status()["nodes"], serde_json::json!([]));
    cluster
        .cep(&command)
        .expect_failure(2, &["is not registered"]);
    cluster.restart_missing();
    cluster.cep("get ocean@v1 --output out").expect_success();
}
