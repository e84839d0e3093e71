//! The caches of idle nodes. Node 0 holds the data, and its link limits every reader.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use cep_peer::{Client, Config, Read};

use crate::harness::{Cluster, assert_content, flip_byte, generate_bytes, wait_for, wait_until};

const MIB: u64 = 1 << 20;
const FILE_BYTES: u64 = 6 * MIB;
const NODE_NAMES: [&str; 3] = ["node-0", "node-1", "node-2"];
/// A direct read repeats a pull at the holder if a cache has not answered it within this time.
const CACHE_PULL_TIMEOUT: Duration = Duration::from_millis(1200);

struct Fixture {
    cluster: Cluster,
    cache_size: &'static str,
    cache_memory: &'static str,
    content: Vec<u8>,
}

impl Fixture {
    /// The caches keep nothing in memory, so that every read uses their files.
    fn start(cache_size: &'static str) -> Self {
        Self::start_with_memory(cache_size, "0")
    }

    fn start_with_memory(cache_size: &'static str, cache_memory: &'static str) -> Self {
        let fixture = Self {
            cluster: Cluster::start(0),
            cache_size,
            cache_memory,
            content: generate_bytes(1, FILE_BYTES as usize),
        };
        fixture.start_missing();
        fixture.publish("ocean@v1");
        fixture
    }

    /// Returns a cluster whose caches have all of `ocean@v1`.
    fn start_warm() -> Self {
        let fixture = Self::start("1GiB");
        fixture.fill_caches("ocean@v1", FILE_BYTES);
        fixture
    }

    fn start_missing(&self) {
        let command = self
            .cluster
            .cep("cluster up cluster --nodes 3 --upload-limit 6MB");
        let command = command.with_variable("CEP_CACHE_SIZE", self.cache_size);
        command
            .with_variable("CEP_CACHE_MEMORY", self.cache_memory)
            .expect_success();
    }

    fn restart_nodes(&self, change_files: impl FnOnce()) {
        NODE_NAMES.iter().for_each(|name| self.cluster.kill(name));
        change_files();
        self.start_missing();
    }

    fn publish(&self, version: &str) {
        (self.cluster).publish_part(version, "a", 0, &self.content, 0..self.content.len());
        self.cluster
            .cep(&format!("seal {version}"))
            .expect_success();
    }

    /// Downloads `version`, checks it, and returns the bytes that came from no holder.
    #[track_caller]
    fn download(&self, version: &str) -> u64 {
        let directory = tempfile::tempdir().unwrap();
        let output = directory.path().join("output");
        let command = format!(
            "get {version} --json --linger 0 --output {}",
            output.display()
        );
        let summary = self
            .cluster
            .cep(&command)
            .run()
            .expect_status(0)
            .parse_last_line();
        assert_content(&output, &self.content);
        summary["relayed_bytes"].as_u64().unwrap()
    }

    /// Reads `ocean@v1` with a new client, and checks that it needs no scheduled request.
    #[track_caller]
    fn read_directly(&self) {
        let config = Config::load(self.cluster.get_path("cluster/cluster.toml")).unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (client, version) = (Client::new(config).unwrap(), "ocean@v1".parse().unwrap());
            let bytes = client.read(&version, Read::whole_file("a")).await.unwrap();
            assert!(bytes == self.content);
            assert_eq!(client.get_statistics().scheduled_request_count, 0);
        });
    }

    /// Downloads `version` until `byte_count` of it come from the caches.
    fn fill_caches(&self, version: &str, byte_count: u64) {
        wait_until("a download from the caches", || {
            self.download(version) >= byte_count && self.count_cached_bytes() >= byte_count
        });
    }

    fn list_cache_files(&self) -> Vec<PathBuf> {
        let mut paths = Vec::from(
            NODE_NAMES.map(|name| self.cluster.get_path(format!("cluster/{name}/cache"))),
        );
        for _ in ["node", "version", "chunk"] {
            let entries = paths.iter().flat_map(fs::read_dir).flatten().flatten();
            paths = entries.map(|entry| entry.path()).collect();
        }
        paths.sort();
        paths
    }

    /// Returns how many caches have less than a line of free space, according to `cep status`.
    fn count_full_caches(&self) -> usize {
        let is_full = |node: &&serde_json::Value| {
            let [used, limit] =
                ["used_bytes", "limit_bytes"].map(|key| node["cache"][key].as_u64());
            used.is_some_and(|used| Some(used + MIB) > limit)
        };
        let status = self.cluster.get_status();
        status["nodes"]
            .as_array()
            .into_iter()
            .flatten()
            .filter(is_full)
            .count()
    }

    fn count_cached_bytes(&self) -> u64 {
        let files = self.list_cache_files().into_iter().flat_map(fs::metadata);
        files.map(|metadata| metadata.len()).sum()
    }

    /// Returns the bytes that the holder has sent, once all nodes have reported `total_bytes`.
    fn wait_for_holder_bytes(&self, total_bytes: u64) -> u64 {
        wait_for("the nodes' reports", || {
            let status = self.cluster.get_status();
            let nodes = status["nodes"].as_array()?;
            let get_bytes = |node: &serde_json::Value| node["load"]["sent_bytes"].as_u64();
            let holder = nodes.iter().find(|node| node["name"] == "node-0")?;
            get_bytes(holder)
                .filter(|_| nodes.iter().flat_map(get_bytes).sum::<u64>() >= total_bytes)
        })
    }
}

#[test]
fn direct_reads_fill_the_caches_at_the_second_read() {
    let fixture = Fixture::start("1GiB");
    (0..5).for_each(|_| fixture.read_directly());

    // Five reads and one fill.
    let holder_bytes = fixture.wait_for_holder_bytes(6 * FILE_BYTES);
    assert!(holder_bytes < FILE_BYTES * 5 / 2, "{holder_bytes}");
}

#[test]
fn direct_reads_share_the_memory_of_caches_without_space() {
    let fixture = Fixture::start_with_memory("1KiB", "256MiB");
    (0..5).for_each(|_| fixture.read_directly());

    let holder_bytes = fixture.wait_for_holder_bytes(6 * FILE_BYTES);
    assert!(holder_bytes < FILE_BYTES * 5 / 2, "{holder_bytes}");
    assert_eq!(fixture.count_cached_bytes(), 0);
}

#[test]
fn one_download_and_a_size_of_zero_store_nothing() {
    for (cache_size, download_count) in [("1GiB", 1), ("0", 3)] {
        let fixture = Fixture::start(cache_size);
        (0..download_count).for_each(|_| assert_eq!(fixture.download("ocean@v1"), 0));
        assert_eq!(fixture.count_cached_bytes(), 0);
    }
}

#[test]
fn caches_outlive_nodes_and_the_leader_and_are_no_copies() {
    let fixture = Fixture::start_warm();
    let cluster = &fixture.cluster;
    cluster.kill(&cluster.find_leader());
    fixture.restart_nodes(|| ());

    assert_eq!(fixture.download("ocean@v1"), FILE_BYTES);
    assert_eq!(fixture.wait_for_holder_bytes(FILE_BYTES), 0);
    let started_at = Instant::now();
    fixture.read_directly();
    let may_have_timed_out = started_at.elapsed() >= CACHE_PULL_TIMEOUT;
    let holder_bytes = fixture.wait_for_holder_bytes(2 * FILE_BYTES);
    assert!(
        holder_bytes == 0 || may_have_timed_out && holder_bytes < FILE_BYTES,
        "holder_bytes={holder_bytes}"
    );

    cluster.kill("node-0");
    assert_eq!(fixture.download("ocean@v1"), FILE_BYTES);
    wait_until("the loss of the only copy", || {
        cluster.get_status()["versions"][0]["unavailable_bytes"] == FILE_BYTES
    });
}

#[test]
fn damaged_and_deleted_files_are_fetched_again() {
    let fixture = Fixture::start_warm();
    let paths = fixture.list_cache_files();
    flip_byte(&paths[0], 5000);
    fs::write(&paths[1], b"truncated").unwrap();
    fs::remove_file(&paths[2]).unwrap();
    // The records are intact, but belong to other leaves.
    fs::copy(&paths[3], &paths[4]).unwrap();

    fixture.download("ocean@v1");
    fixture.read_directly();
    fixture.fill_caches("ocean@v1", FILE_BYTES);

    fixture.cluster.kill("node-0");
    assert_eq!(fixture.download("ocean@v1"), FILE_BYTES);
}

#[test]
fn readers_pass_a_paused_or_dead_cache() {
    let fixture = Fixture::start_warm();
    (fixture.cluster).send_signal("node-1", rustix::process::Signal::STOP);
    fixture.read_directly();
    fixture.download("ocean@v1");
    fixture.cluster.kill("node-1");
    fixture.read_directly();
    fixture.download("ocean@v1");
}

#[test]
fn full_caches_keep_their_lines_until_those_are_idle() {
    let fixture = Fixture::start("2300KiB");
    wait_until("less than a line of free space in each cache", || {
        fixture.download("ocean@v1") >= 2 * MIB && fixture.count_full_caches() == 2
    });
    let old_paths = fixture.list_cache_files();
    fixture.publish("ocean@v2");
    wait_until("a download through the full caches", || {
        fixture.download("ocean@v2") == FILE_BYTES
    });
    fixture.download("ocean@v2");
    assert_eq!(fixture.list_cache_files(), old_paths);
    assert!(fixture.count_cached_bytes() <= 2 * 2300 * 1024);

    fixture.restart_nodes(|| {
        let yesterday = SystemTime::now() - Duration::from_secs(86_400);
        for path in &old_paths {
            File::open(path).unwrap().set_modified(yesterday).unwrap();
        }
    });
    wait_until("two lines of the new version in the caches", || {
        let paths = fixture.list_cache_files().into_iter();
        let new_files = paths
            .filter(|path| !old_paths.contains(path))
            .flat_map(fs::metadata);
        fixture.download("ocean@v2") >= 2 * MIB
            && new_files.map(|metadata| metadata.len()).sum::<u64>() >= 2 * MIB
    });

    assert!(old_paths.iter().any(|path| !path.exists()));
    assert!(fixture.count_cached_bytes() <= 2 * 2300 * 1024);
    fixture.download("ocean@v1");
}

#[test]
fn rm_deletes_the_caches_also_of_a_stopped_node() {
    let fixture = Fixture::start_warm();
    fixture.cluster.kill("node-2");

    fixture.cluster.cep("rm ocean@v1").expect_success();

    let is_on_stopped_node = |path: &PathBuf| path.iter().any(|name| name == "node-2");
    wait_until("the removal from node-1", || {
        fixture.list_cache_files().iter().all(is_on_stopped_node)
    });
    assert!(fixture.count_cached_bytes() > 0);
    fixture.start_missing();
    wait_until("the removal from node-2", || {
        fixture.list_cache_files().is_empty()
    });
}

#[test]
fn node_with_a_new_id_keeps_no_cache_of_a_removed_version() {
    let fixture = Fixture::start_warm();
    fixture.restart_nodes(|| {
        for name in ["node-1", "node-2"] {
            fixture
                .cluster
                .write_file(&format!("cluster/{name}/identity"), "");
        }
    });

    fixture.cluster.cep("rm ocean@v1").expect_success();

    wait_until("the removal", || fixture.list_cache_files().is_empty());
}
