//! The sources of direct reads, caches and copies in a cluster with two sites.

use cep_peer::{Client, Config, PeerOptions, Read};
use serde_json::Value;

use crate::harness::{Cluster, Worker, generate_bytes, wait_for};

const FILE_BYTES: u64 = 4 << 20;
/// The location of `node-0`, `node-1` and so on.
const LOCATIONS: [&str; 4] = ["a/1", "a/2", "a/2", "b/1"];

struct Fixture {
    _nodes: Vec<Worker>,
    cluster: Cluster,
    content: Vec<u8>,
}

impl Fixture {
    /// Starts the nodes with `options`, and seals `ocean@v1` on `holders`.
    fn start(options: &str, holders: &[usize]) -> Self {
        let start_node = |cluster: &Cluster, (index, location)| {
            let command = format!(
                "node --name node-{index} --data cluster/node-{index} --config cluster/node.toml \
                 --listen 127.0.0.1 --location {location} {options}"
            );
            cluster.cep(&command).spawn()
        };
        let (cluster, content) = (Cluster::start(0), generate_bytes(1, FILE_BYTES as usize));
        let locations = LOCATIONS.into_iter().enumerate();
        let fixture = Self {
            _nodes: locations.map(|node| start_node(&cluster, node)).collect(),
            cluster,
            content,
        };
        wait_for("the caches", || fixture.list_values("/cache/used_bytes"));
        for &holder in holders {
            let part = 0..fixture.content.len();
            (fixture.cluster).publish_part("ocean@v1", "a", holder, &fixture.content, part);
        }
        fixture.cluster.cep("seal ocean@v1").expect_success();
        fixture
    }

    /// Returns the number at `pointer` in the status of each node, if all have one.
    fn list_values(&self, pointer: &str) -> Option<Vec<u64>> {
        let status = self.cluster.get_status();
        let find_value = |index| {
            let is_named = |node: &&Value| node["name"] == format!("node-{index}");
            let node = status["nodes"].as_array()?.iter().find(is_named)?;
            node.pointer(pointer)?.as_u64()
        };
        (0..LOCATIONS.len()).map(find_value).collect()
    }

    /// Waits until the nodes have sent `copy_count` copies, and returns those of each.
    fn wait_for_sent_copies(&self, copy_count: u64) -> Vec<f64> {
        let byte_counts = wait_for("the sent bytes", || {
            let byte_counts = self.list_values("/load/sent_bytes")?;
            (byte_counts.iter().sum::<u64>() >= copy_count * FILE_BYTES).then_some(byte_counts)
        });
        let count_copies = |byte_count| byte_count as f64 / FILE_BYTES as f64;
        byte_counts.into_iter().map(count_copies).collect()
    }

    /// Reads the file `pass_count` times at `location`, in small direct reads.
    async fn read_file(&self, location: &str, pass_count: u64) {
        const READ_BYTES: usize = 256 << 10;
        let config = Config::load(self.cluster.get_path("cluster/cluster.toml")).unwrap();
        let options = PeerOptions {
            location: location.parse().unwrap(),
            ..PeerOptions::default()
        };
        let client = Client::with_peer_options(config, options).unwrap();
        let version = "ocean@v1".parse().unwrap();
        for _ in 0..pass_count {
            for (index, expected) in self.content.chunks(READ_BYTES).enumerate() {
                let start = (index * READ_BYTES) as u64;
                let read = Read::range("a", start..start + READ_BYTES as u64);
                assert!(client.read(&version, read).await.unwrap() == expected);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn direct_reads_use_the_nearest_replica() {
    let fixture = Fixture::start("", &[0, 1, 3]);
    fixture.read_file("b/7", 1).await;
    assert!(fixture.wait_for_sent_copies(1)[3] > 0.75);
    fixture.read_file("a/2", 1).await;
    assert!(fixture.wait_for_sent_copies(2)[1] > 0.75);
}

#[test]
fn copy_comes_from_the_nearest_replica() {
    let fixture = Fixture::start("", &[0, 1, 3]);
    let replicate = fixture.cluster.cep("replicate ocean@v1 --copies 4");
    replicate.expect_success();
    assert!(fixture.wait_for_sent_copies(1)[1] > 0.75);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_reads_of_a_remote_site_go_to_a_cache_there() {
    let fixture = Fixture::start("", &[0]);
    fixture.read_file("b/1", 8).await;
    let copies = fixture.wait_for_sent_copies(9);
    assert!(copies[0] < 3.5 && copies[3] > 5.0, "{copies:?}");
    assert_eq!(copies[1..3], [0.0, 0.0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn local_readers_are_referred_only_to_caches_at_their_site() {
    let fixture = Fixture::start("--upload-limit 4MB", &[0]);
    fixture.read_file("a/1", 4).await;
    let copies = fixture.wait_for_sent_copies(4);
    assert!(copies[1] + copies[2] > 0.0, "{copies:?}");
    assert_eq!(copies[3], 0.0);
}
