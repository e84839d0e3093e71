//! What a node answers to the messages of the data plane.

use cep_layout::{NodeId, VersionId};
use cep_messages::pull::{
    BlockRequest, FromSource, MAX_RESPONSE_FRAME_BYTES, MAX_TEST_LEAF_COUNT, Pull, ToSource,
};
use cep_proof::Anchors;
use cep_transport::{Config, Connection, Endpoint, Service};

use crate::harness::{Cluster, TIMEOUT, generate_bytes};

/// A connection to the only node of a cluster, which holds one segment of 4 MiB.
struct Fixture {
    connection: Connection,
    version: VersionId,
    _cluster: Cluster,
}

impl Fixture {
    async fn start(options: &str) -> Self {
        let (cluster, content) = (Cluster::start_with(options), generate_bytes(1, 4 << 20));
        cluster.publish_part("ocean@v1", "a", 0, &content, 0..content.len());
        cluster.cep("seal ocean@v1").expect_success();
        let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
        let (endpoint, status) = (Endpoint::new(&config).unwrap(), cluster.get_status());
        let address = status["nodes"][0]["address"].as_str().unwrap();
        let connection = endpoint.connect(address, Service::Data, MAX_RESPONSE_FRAME_BYTES);
        let mut versions = cluster
            .get_path("cluster/node-0/versions")
            .read_dir()
            .unwrap();
        let version = versions.next().unwrap().unwrap().file_name();
        Self {
            connection: connection.await.unwrap(),
            version: VersionId(version.to_str().unwrap().parse().unwrap()),
            _cluster: cluster,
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
            .exchange_messages(ToSource::ListHoldings { version, node })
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
    let mut pulls = Vec::from_iter((0..PULL_COUNT).map(|id| fixture.create_pull(id, 1024)));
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
