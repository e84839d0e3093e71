//! Nodes that return with an empty, old, changed or truncated disk.

use std::fs;

use cep_layout::GROUP_BYTES;

use crate::harness::{
    Cluster, assert_content, flip_byte, generate_bytes, get_unavailable_ranges, wait_until,
};

const FILE_BYTES: usize = 1_000_003;
const PUBLISHED_PATH: &str = "parts/0/ocean@v1/a.0";

/// Runs `script` while `node-0` is down.
fn restart_node_after(cluster: &Cluster, script: &str) {
    cluster.kill("node-0");
    cluster.build_script(script).expect_success();
    cluster.restart_missing();
}

fn save_disk(cluster: &Cluster) {
    restart_node_after(cluster, "cp -a cluster/node-0 old-disk");
}

fn restore_disk(cluster: &Cluster) {
    restart_node_after(
        cluster,
        "rm -r cluster/node-0 && mv old-disk cluster/node-0",
    );
}

#[test]
fn data_of_an_emptied_node_is_unavailable_until_it_is_published_again() {
    let content = generate_bytes(1, FILE_BYTES);
    let cluster = Cluster::start_with_parts(&content, &[0..400_001, 400_001..FILE_BYTES]);
    restart_node_after(&cluster, "rm -r cluster/node-0/*");
    let get = "get ocean@v1 --output output --json";

    let summary = cluster.cep(get).run().expect_status(3).parse_last_line();
    assert_eq!(get_unavailable_ranges(&summary), vec![0..400_001; 1]);

    cluster.publish_part("ocean@v1", "a", 0, &content, 0..400_001);
    cluster.cep(get).expect_success();
    assert_content(&cluster.get_path("output"), &content);
}

#[test]
fn old_disk_cannot_silently_drop_a_file_from_an_open_version() {
    let cluster = Cluster::start(1);
    cluster.publish_part("ocean@v1", "first", 0, b"content", 0..7);
    save_disk(&cluster);
    cluster.publish_part("ocean@v1", "second", 0, b"content", 0..7);
    restore_disk(&cluster);
    cluster.publish_part("ocean@v1", "third", 0, b"content", 0..7);

    cluster
        .cep("seal ocean@v1")
        .expect_failure(2, &["node-0", "lost", "second"]);

    cluster.publish_part("ocean@v1", "second", 0, b"content", 0..7);
    cluster
        .cep("seal ocean@v1 --expect-files 3")
        .expect_success();
}

#[test]
fn old_disk_catches_up_with_seals_and_removals() {
    let content = generate_bytes(2, FILE_BYTES);
    let cluster = Cluster::start(1);
    cluster.publish_part("ocean@v0", "a", 0, b"content", 0..7);
    cluster.cep("seal ocean@v0").expect_success();
    // The old disk has the hashes of other bytes than those that are sealed later.
    cluster.publish_part(
        "ocean@v1",
        "a",
        0,
        &generate_bytes(3, FILE_BYTES),
        0..FILE_BYTES,
    );
    save_disk(&cluster);
    cluster.publish_part("ocean@v1", "a", 0, &content, 0..FILE_BYTES);
    cluster.cep("seal ocean@v1").expect_success();
    cluster.cep("rm ocean@v0").expect_success();

    restore_disk(&cluster);

    cluster.assert_download(&content);
    let versions = cluster.get_path("cluster/node-0/versions");
    wait_until("removal of the old version", || {
        versions.read_dir().unwrap().count() == 1
    });
}

#[test]
fn changed_and_truncated_file_loses_exactly_its_groups_until_it_is_repaired() {
    let content = generate_bytes(4, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(1, &content);
    flip_byte(&cluster.get_path(PUBLISHED_PATH), 3 * GROUP_BYTES);
    restart_node_after(
        &cluster,
        &format!("truncate -s {} {PUBLISHED_PATH}", 50 * GROUP_BYTES + 1),
    );
    let get = "get ocean@v1 --output output --json";

    let summary = cluster.cep(get).run().expect_status(3).parse_last_line();
    let expected = [
        3 * GROUP_BYTES..4 * GROUP_BYTES,
        50 * GROUP_BYTES..FILE_BYTES as u64,
    ];
    assert_eq!(get_unavailable_ranges(&summary), expected);

    fs::rename(
        cluster.write_file("repaired", &content),
        cluster.get_path(PUBLISHED_PATH),
    )
    .unwrap();
    cluster.cep(get).expect_success();
    assert_content(&cluster.get_path("output"), &content);
}

#[test]
fn zeroed_hashes_are_rebuilt_from_intact_data() {
    let content = generate_bytes(5, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(1, &content);
    restart_node_after(
        &cluster,
        "shred --exact -n 0 --zero cluster/node-0/versions/*/*.trees",
    );

    cluster
        .cep("get ocean@v1 --range 500000:1000 --output output")
        .expect_success();

    assert_content(&cluster.get_path("output"), &content[500_000..501_000]);
}

#[test]
fn restarted_node_reads_no_published_byte_and_excludes_a_second_process() {
    const LARGE_FILE_BYTES: usize = 20_000_000;
    let content = generate_bytes(6, LARGE_FILE_BYTES);
    let cluster = Cluster::start(1);
    cluster.write_file("content", &content);
    // The child of another test may briefly inherit a descriptor. A file with a writer is hashed again.
    let script = "cp content a && cep publish ocean@v1 a --node cluster/node-0";
    cluster.build_script(script).expect_success();
    cluster.cep("seal ocean@v1").expect_success();
    restart_node_after(&cluster, "true");

    cluster
        .cep("node --data cluster/node-0 --config cluster/node.toml")
        .expect_failure(1, &["in use"]);
    cluster
        .cep("get ocean@v1 --range 7:10 --output output")
        .expect_success();

    assert_content(&cluster.get_path("output"), &content[7..17]);
    let counters = fs::read_to_string(format!("/proc/{}/io", cluster.get_pid("node-0"))).unwrap();
    let read_bytes = counters
        .lines()
        .find_map(|line| line.strip_prefix("rchar: "))
        .unwrap();
    assert!(
        read_bytes.parse::<usize>().unwrap() < LARGE_FILE_BYTES / 10,
        "{counters}"
    );
}

#[test]
fn seal_and_publication_fail_while_a_disk_blocks() {
    let cluster = Cluster::start(1);
    cluster.publish_part("ocean@v1", "a", 0, b"content", 0..7);
    cluster.kill("node-0");
    let _node = cluster
        .cep("node --data cluster/node-0 --config cluster/node.toml --disk-timeout 1s")
        .spawn();
    // Opening a FIFO blocks like a dead file server, until another process opens its other end.
    let replace = format!("rm {PUBLISHED_PATH} && mkfifo {PUBLISHED_PATH}");
    cluster.build_script(&replace).expect_success();
    cluster.write_file("b", "content");

    wait_until("a seal that reaches the blocked file", || {
        let outcome = cluster.cep("seal ocean@v1").run().expect_status(2);
        outcome.stderr.contains("blocked for 1s")
    });
    let publish = "publish ocean@v1 b --node cluster/node-0 --as a";
    cluster.cep(publish).expect_success();
    cluster.cep("seal ocean@v1 --dry-run").expect_success();

    let block = "mkfifo fifo && ln fifo $(echo cluster/node-0/versions/*)/3.hashes";
    cluster.build_script(block).expect_success();
    cluster.cep(publish).expect_failure(1, &["blocked for 1s"]);

    let unblock = "rm cluster/node-0/versions/*/3.hashes";
    cluster.build_script(unblock).expect_success();
    let _writer = fs::File::options()
        .read(true)
        .write(true)
        .open(cluster.get_path("fifo"))
        .unwrap();
    wait_until("a publication after the disk has recovered", || {
        cluster.cep(publish).run().status == Some(0)
    });
}

#[test]
fn blocked_file_is_unreachable_while_the_other_files_are_served() {
    let (cluster, content) = (Cluster::start(1), generate_bytes(1, FILE_BYTES));
    cluster.publish_part("ocean@v1", "a", 0, b"content", 0..7);
    cluster.publish_part("ocean@v1", "b", 0, &content, 0..FILE_BYTES);
    cluster.cep("seal ocean@v1").expect_success();
    let replace = format!("mkfifo fifo && mv fifo {PUBLISHED_PATH}");
    cluster.build_script(&replace).expect_success();

    let get = cluster.cep("get ocean@v1 --output output --json");
    let summary = get.run().expect_status(3).parse_last_line();

    assert_eq!(get_unavailable_ranges(&summary), vec![0..7; 1]);
    assert_eq!(summary["unavailable"][0]["reason"], "unreachable");
    assert_eq!(summary["received_bytes"], FILE_BYTES);
}

#[test]
fn node_refuses_the_configuration_of_another_cluster() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    cluster
        .cep("init other --scheduler a=127.0.0.1:1")
        .expect_success();
    cluster.kill("node-0");

    cluster
        .cep("node --data cluster/node-0 --listen 127.0.0.1 --config other/node.toml")
        .expect_failure(2, &["another certificate authority"]);

    cluster.restart_missing();
    cluster.assert_download(b"content");
}

#[test]
fn node_refuses_the_data_directory_of_a_scheduler() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 0");
    cluster.kill("scheduler-0");

    cluster
        .cep("node --data cluster/scheduler-0 --listen 127.0.0.1 --config cluster/node.toml")
        .expect_failure(2, &["scheduler's data directory"]);

    cluster.restart_missing();
}

#[test]
fn node_changes_its_credential_name_only_after_forget_node() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    cluster
        .cep("credential issue --role node --name other")
        .expect_success();
    let node_id = cluster.get_status()["nodes"][0]["id"].clone();
    let forget = format!("forget-node {}", node_id.as_str().unwrap());
    let start = "node --data cluster/node-0 --listen 127.0.0.1 --config cluster/node-other.toml";
    cluster.kill("node-0");

    cluster
        .cep(start)
        .expect_failure(1, &["permission denied", &forget]);

    wait_until("forget-node", || {
        cluster.cep(&forget).run().status == Some(0)
    });
    let _node = cluster.cep(start).spawn();
    cluster.assert_download(b"content");
}

#[test]
fn node_keeps_its_hashes_while_the_scheduler_runs_on_an_empty_disk() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 1");
    cluster.publish_part("ocean@v1", "a", 0, b"content", 0..7);
    cluster.cep("seal ocean@v1").expect_success();
    let restart_scheduler_after = |script| {
        cluster.kill("scheduler-0");
        cluster.build_script(script).expect_success();
        cluster.restart_missing();
    };

    restart_scheduler_after("mv cluster/scheduler-0 unmounted");
    wait_until("the node's comparison with the catalog", || {
        let log = fs::read_to_string(cluster.get_path("cluster/logs/node-0.log")).unwrap();
        log.contains("keeping the hashes of ocean@v1")
    });
    restart_scheduler_after("rm -r cluster/scheduler-0 && mv unmounted cluster/scheduler-0");
    cluster.assert_download(b"content");

    // A new log has the same entries so far, so the next version gets the ID of the kept one.
    restart_scheduler_after("rm -r cluster/scheduler-0");
    cluster.publish_part("ocean@v2", "a", 0, b"other bytes", 0..11);
    cluster.cep("seal ocean@v2").expect_success();
    cluster.cep("get ocean@v2 --output second").expect_success();
    assert_content(&cluster.get_path("second"), b"other bytes");
}

#[test]
fn node_starts_with_empty_cache_variables_and_writes_a_missing_mirror() {
    let cluster = Cluster::start(2);
    cluster.publish_part("ocean@v1", "a", 1, b"content", 0..7);
    cluster.cep("seal ocean@v1").expect_success();
    cluster
        .cep("replicate ocean@v1 --copies 2")
        .expect_success();
    cluster.kill("node-0");

    let script = "rm cluster/node-0/versions/*/1.mirror \
                  && CEP_CACHE_SIZE= CEP_CACHE_MEMORY= cep cluster up cluster \
                  && ls cluster/node-0/versions/*/1.mirror";
    cluster.build_script(script).expect_success();
}
