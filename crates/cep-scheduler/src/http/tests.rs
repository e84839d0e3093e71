//! Requests to a server with a fixed status. `crates/cep/tests` loads a real page in a browser.

use cep_layout::{NodeId, VersionId};
use cep_messages::admin::{
    Availability, Deficit, MapSlice, NodeStatus, Overview, ReplicaStatus, RequestState,
    VersionStatus,
};
use cep_messages::replication::FileRange;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

const MARKUP_NAME: &str = "\"><b>\\\n";

fn build_status(state: ReplicaState) -> SchedulerStatus {
    let is_leader = state == ReplicaState::Leader;
    let node = NodeStatus {
        is_draining: false,
        location: None,
        id: NodeId(1),
        name: MARKUP_NAME.to_owned(),
        address: "127.0.0.1:7100".parse().unwrap(),
        is_alive: is_leader.then_some(false),
        load: None,
        cache: None,
        damaged_bytes: 0,
    };
    let version = VersionStatus {
        target_copy_count: None,
        below_target_bytes: None,
        inherited_bytes: 0,
        id: VersionId(2),
        name: "ocean@v1".to_owned(),
        byte_count: 900,
        active_request_count: 0,
        availability: is_leader.then_some(Availability {
            single_copy_bytes: 5,
            unavailable_bytes: 7,
            ..Availability::default()
        }),
        own_deficit: is_leader.then_some(Deficit {
            unavailable_bytes: 7,
            lost_file_count: 1,
            below_target_bytes: 100,
        }),
        lost_ranges: vec![FileRange {
            file: MARKUP_NAME.to_owned(),
            offsets: 3..10,
        }],
        map: vec![MapSlice {
            file: MARKUP_NAME.to_owned(),
            byte_count: 900,
            live_replica_count: 9,
            waiting_request_count: 0,
        }],
    };
    SchedulerStatus {
        replica: ReplicaStatus {
            peers: Vec::new(),
            name: "first".to_owned(),
            state,
            epoch: Default::default(),
            epoch_refusal: None,
            term: 3,
            leader: is_leader.then(|| "first".to_owned()),
            applied_index: 11,
            awaited_replicas: vec!["second".to_owned()],
            diverged_replicas: Vec::new(),
        },
        overview: Overview {
            nodes: vec![node],
            versions: vec![version],
            request_counts: RequestState::ALL.map(|state| (state, 0)).to_vec(),
            ..Overview::default()
        },
    }
}

/// Returns the whole response of a replica in `state` to `request_line`.
async fn send_request(state: ReplicaState, request_line: &str, host: &str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut stream = TcpStream::connect(listener.local_addr().unwrap())
        .await
        .unwrap();
    tokio::spawn(serve(listener, move |_| async move { build_status(state) }));
    let request = format!("{request_line} HTTP/1.0\r\nHost: {host}\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn page_escapes_names() {
    let response = send_request(ReplicaState::Leader, "GET /", "localhost:80").await;
    assert!(!response.contains("<b>"), "{response}");
    assert_eq!(
        response.matches("&quot;&gt;&lt;b&gt;").count(),
        4,
        "{response}"
    );
}

#[test]
fn page_does_not_show_an_unknown_overview_as_empty() {
    let mut status = build_status(ReplicaState::Recovering);
    status.overview = Overview::default();
    let page = page::render_page(&status).into_string();
    assert!(page.contains("are unknown"), "{page}");
    assert!(!page.contains("No version is sealed"), "{page}");
}

#[test]
fn leader_without_an_observation_says_that_its_planner_is_late() {
    let mut status = build_status(ReplicaState::Leader);
    let has_banner = |status: &_| {
        page::render_page(status)
            .into_string()
            .contains("not answered in time")
    };
    assert!(has_banner(&status));
    status.overview.total_progress = Some(Default::default());
    assert!(!has_banner(&status));
}

#[test]
fn page_sums_the_losses_of_all_versions_and_shows_the_state_of_repair() {
    let mut status = build_status(ReplicaState::Leader);
    let overview = &mut status.overview;
    overview.versions[0].target_copy_count = Some(2);
    overview.versions[0].below_target_bytes = Some(100);
    overview.versions = vec![overview.versions[0].clone(); 11];
    // A child that has inherited all of its bytes adds nothing to the sums.
    overview.versions[0].byte_count = 0;
    overview.versions[0].own_deficit = Some(Deficit::default());
    overview.repair = Some(cep_messages::repair::RepairStatus {
        copied_bytes: 30,
        deleted_bytes: 20,
        suspended_node_count: 3,
    });

    let page = page::render_page(&status).into_string();

    let (summary, _) = page.split_once("<h2>Versions").unwrap();
    for fragment in [
        "70 B have no live copy, in 10 files",
        "and 6 more",
        "suspended for 3 nodes",
        "8.00 kB of 9.00 kB at their target; 30 B copied and 20 B deleted",
    ] {
        assert!(summary.contains(fragment), "{fragment} is not in {summary}");
    }
}

#[tokio::test]
async fn metrics_escape_labels_and_omit_what_only_the_leader_knows() {
    let leader = send_request(ReplicaState::Leader, "GET /metrics", "[::1]:80").await;
    for line in [
        "cep_is_leader 1",
        r#"cep_unavailable_bytes{version="ocean@v1"} 7"#,
        r#"cep_node_alive{node="\"><b>\\\n",id="0000000000000001"} 0"#,
    ] {
        assert!(
            leader.lines().any(|actual| actual == line),
            "{line} is not in {leader}"
        );
    }
    let follower = send_request(ReplicaState::Follower, "GET /metrics", "127.0.0.1").await;
    assert!(follower.contains("cep_is_leader 0"), "{follower}");
    assert!(!follower.contains("cep_unavailable_bytes{"), "{follower}");
}

#[tokio::test]
async fn readiness_requires_recovery_and_a_leader() {
    for (state, status, body) in [
        (ReplicaState::Leader, " 200 ", "ready\n"),
        (ReplicaState::Follower, " 503 ", "no leader\n"),
        (ReplicaState::Recovering, " 503 ", "waiting for second\n"),
    ] {
        let response = send_request(state, "GET /ready", "localhost").await;
        assert!(
            response.contains(status) && response.ends_with(body),
            "{response}"
        );
    }
}

#[tokio::test]
async fn other_methods_and_foreign_host_names_are_refused() {
    assert!(
        send_request(ReplicaState::Leader, "POST /", "localhost")
            .await
            .contains(" 405 ")
    );
    assert!(
        send_request(ReplicaState::Leader, "GET /", "site.invalid")
            .await
            .contains(" 421 ")
    );
}

#[tokio::test]
async fn oldest_idle_connection_is_closed_at_the_limit() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve(listener, |_| async {
        build_status(ReplicaState::Leader)
    }));
    let mut streams = Vec::new();

    for _ in 0..=connections::MAX_CONNECTION_COUNT {
        streams.push(TcpStream::connect(address).await.unwrap());
    }

    assert_eq!(streams[0].read(&mut [0]).await.unwrap(), 0);
    streams[1]
        .write_all(b"GET /ready HTTP/1.0\r\n\r\n")
        .await
        .unwrap();
    let mut response = String::new();
    streams[1].read_to_string(&mut response).await.unwrap();
    assert!(response.ends_with("ready\n"), "{response}");
}
