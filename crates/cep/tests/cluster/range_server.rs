//! What a node answers to the messages of the data plane.

use cep_layout::{NodeId, VersionId};
use cep_messages::pull::{
    BlockRequest, FromSource, MAX_RESPONSE_FRAME_BYTES, MAX_TEST_LEAF_COUNT, Pull, ToSource,
};
use cep_messages::share::{Owner, Share};
use cep_proof::Anchors;
use cep_transport::{Config, Connection, Endpoint, Service};

use crate::harness::{Cluster, TIMEOUT, generate_bytes};

/// A connection to the only node of a cluster, which holds one segment of 4 MiB.
struct Fixture {
    connection: Connection,
    version: VersionId,
    cluster: Cluster,
}

async fn connect_to_node(cluster: &Cluster, config_path: &str) -> Connection {
    let config = Config::load(cluster.get_path(config_path)).unwrap();
    let (endpoint, status) = (Endpoint::new(&config).unwrap(), cluster.get_status());
    let address = status["nodes"][0]["address"].as_str().unwrap();
    let connection = endpoint.connect(address, Service::Data, MAX_RESPONSE_FRAME_BYTES);
    connection.await.unwrap()
}

impl Fixture {
    async fn start(options: &str) -> Self {
        let (cluster, content) = (Cluster::start_with(options), generate_bytes(1, 4 << 20));
        cluster.publish_part("ocean@v1", "a", 0, &content, 0..content.len());
        cluster.cep("seal ocean@v1").expect_success();
        let mut versions = cluster
            .get_path("cluster/node-0/versions")
            .read_dir()
            .unwrap();
        let version = versions.next().unwrap().unwrap().file_name();
        Self {
            connection: connect_to_node(&cluster, "cluster/cluster.toml").await,
            version: VersionId(version.to_str().unwrap().parse().unwrap()),
            cluster,
        }
    }

    fn create_pull(&self, id: u64, leaf_count: u64) -> Pull {
        Pull {
            id,
            version: self.version,
            node: None,
            source: None,
            rank: None,
            share: Default::default(),
            site: Default::default(),
            priority: 0,
            is_optional: false,
            is_referable: false,
            is_test: false,
            blocks: vec![BlockRequest {
                segment: 0,
                leaves: (0..leaf_count).into(),
                anchors: Anchors::root(),
            }],
            read_ahead: 0..0,
        }
    }

    /// Sends `request`, and returns the next reply.
    async fn exchange_messages(&mut self, request: ToSource) -> FromSource {
        self.connection.writer.send(&request).await.unwrap();
        self.read_reply().await
    }

    /// Returns the next message that is no deferral.
    async fn read_reply(&mut self) -> FromSource {
        loop {
            let read = tokio::time::timeout(TIMEOUT, self.connection.reader.read_with_payload());
            match read.await.unwrap().unwrap().0 {
                FromSource::Deferred { .. } => {}
                message => return message,
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn node_refuses_the_requests_that_name_another_node() {
    let mut fixture = Fixture::start("--nodes 1").await;
    let FromSource::ProbeReply(reply) = fixture.exchange_messages(ToSource::Probe).await else {
        panic!("a probe has got another reply");
    };
    let other_node = reply.node.map(|node| NodeId(!node.0));

    for (node, is_addressed) in [(other_node, false), (reply.node, true)] {
        let (pull, version) = (
            Pull {
                node,
                ..fixture.create_pull(7, 1)
            },
            fixture.version,
        );
        let response = fixture.exchange_messages(ToSource::Pull(pull)).await;
        let list = fixture
            .exchange_messages(ToSource::ListHoldings {
                version,
                node,
                filter: Default::default(),
            })
            .await;

        assert_eq!(
            !matches!(
                response,
                FromSource::WrongNode {
                    id: 7,
                    node: Some(_)
                }
            ),
            is_addressed
        );
        assert_eq!(matches!(list, FromSource::Absences(_)), is_addressed);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_small_test_passes_the_queued_pulls() {
    // The pulls have 50 MiB, which exceeds the memory of a connection and takes 50 s.
    const PULL_COUNT: u64 = 200;
    let mut fixture = Fixture::start("--nodes 1 --upload-limit 1MiB").await;
    // With priority 0 they would have another share than the tests.
    let mut pulls = Vec::from_iter((0..PULL_COUNT).map(|id| Pull {
        priority: 1,
        ..fixture.create_pull(id, 1024)
    }));
    for (id, leaf_count) in [
        (PULL_COUNT, MAX_TEST_LEAF_COUNT + 1),
        (PULL_COUNT + 1, MAX_TEST_LEAF_COUNT),
    ] {
        pulls.push(Pull {
            is_test: true,
            priority: u8::MAX,
            ..fixture.create_pull(id, leaf_count)
        });
    }
    for pull in pulls {
        fixture
            .connection
            .writer
            .queue(&ToSource::Pull(pull))
            .unwrap();
    }
    fixture.connection.writer.flush().await.unwrap();

    let mut test_ids = Vec::new();
    for _ in 0..20 {
        if let FromSource::Blocks {
            id: id @ PULL_COUNT..,
            ..
        } = fixture.read_reply().await
        {
            test_ids.push(id);
        }
    }

    assert_eq!(test_ids, [PULL_COUNT + 1]);
}

/// Sends `pulls`, and passes on the ID of each response.
async fn forward_response_ids(
    mut connection: Connection,
    pulls: Vec<Pull>,
    ids: tokio::sync::mpsc::UnboundedSender<u64>,
) {
    for pull in pulls {
        connection.writer.queue(&ToSource::Pull(pull)).unwrap();
    }
    connection.writer.flush().await.unwrap();
    while let Ok((message, _)) = connection.reader.read_with_payload().await {
        if let FromSource::Blocks { id, .. } = message {
            let _ = ids.send(id);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn credentials_share_a_node_by_weight_whatever_owner_their_pulls_name() {
    let fixture = Fixture::start("--nodes 1 --upload-limit 2MB").await;
    let issue = "credential issue --role reader --name guest --weight 2 --output guest.toml";
    fixture.cluster.cep(issue).expect_success();
    let guest_connection = connect_to_node(&fixture.cluster, "guest.toml").await;
    let stated_owner = Owner::new("stated", 100.try_into().unwrap());
    // The ID of a pull is its job. Jobs 0 and 1 use one connection, and job 2 that of the guest.
    let create_pull = |id: u64| Pull {
        share: Share::new(stated_owner, &id.to_string().parse().unwrap()),
        ..fixture.create_pull(id, 64)
    };
    let own_pulls = Vec::from_iter((0..240).map(|index| create_pull(index / 120)));
    let guest_pulls = vec![create_pull(2); 240];
    let (sender, mut ids) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(forward_response_ids(
        fixture.connection,
        own_pulls,
        sender.clone(),
    ));
    tokio::spawn(forward_response_ids(guest_connection, guest_pulls, sender));

    let mut counts = [0_u64; 3];
    while counts.iter().any(|&count| count < 5) {
        counts[ids.recv().await.unwrap() as usize] += 1;
    }
    counts = [0; 3];
    for _ in 0..120 {
        counts[ids.recv().await.unwrap() as usize] += 1;
    }

    let mut pairs = counts.into_iter().zip([20, 20, 80]);
    assert!(
        pairs.all(|(count, expected)| count.abs_diff(expected) <= 8),
        "{counts:?}"
    );
}
