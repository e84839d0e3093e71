//! `cep publish` and `cep seal`: layouts of parts, replicas, and faults before and during a seal.

use cep_layout::GROUP_BYTES;
use rustix::process::Signal;

use crate::harness::{
    Cluster, Invocation, assert_content, flip_byte, generate_bytes, get_unavailable_ranges,
};

const FILE_BYTES: usize = 1_000_003;

#[test]
fn strided_tiles_overlap_a_range_and_each_other() {
    let content = generate_bytes(1, 1_000 * 999);
    let cluster = Cluster::start(4);
    for (node_index, columns) in [0..334, 333..700, 700..999].into_iter().enumerate() {
        let is_valid = |offset: usize| columns.contains(&(offset % 999));
        let tile = content
            .iter()
            .enumerate()
            .map(|(offset, &byte)| if is_valid(offset) { byte } else { 0 });
        cluster.write_file(&format!("tile-{node_index}"), tile.collect::<Vec<_>>());
        cluster.write_file(
            "tile.csv",
            format!("{},{},999,1000", columns.start, columns.len()),
        );
        let options = format!("--node cluster/node-{node_index} --as a --selection tile.csv");
        cluster
            .cep(&format!("publish ocean@v1 tile-{node_index} {options}"))
            .expect_success();
    }
    cluster.publish_part("ocean@v1", "a", 3, &content, 0..500_001);
    cluster
        .cep("seal ocean@v1 --expect-files 1 --expect-bytes 999000")
        .expect_success();

    cluster.assert_download(&content);
    for node_index in 0..3 {
        cluster.kill(&format!("node-{node_index}"));
    }
    cluster
        .cep("get ocean@v1 --range 0:500001 --output half")
        .expect_success();
    assert_content(&cluster.get_path("half"), &content[..500_001]);
}

#[test]
fn seal_refuses_data_that_changed_after_its_publication() {
    let mut content = generate_bytes(2, FILE_BYTES);
    let cluster = Cluster::start(1);
    cluster.publish_part("ocean@v1", "a", 0, &content, 0..FILE_BYTES);
    flip_byte(&cluster.get_path("parts/0/ocean@v1/a.0"), 40_000);

    cluster
        .cep("seal ocean@v1")
        .expect_failure(2, &["a.0", "32768..49152", "stays open"]);

    content[40_000] ^= 0xff;
    cluster.publish_part("ocean@v1", "a", 0, &content, 0..FILE_BYTES);
    cluster.cep("seal ocean@v1").expect_success();
    cluster.assert_download(&content);
}

#[test]
fn sealed_version_accepts_identical_bytes_as_a_replica_and_nothing_else() {
    let content = generate_bytes(3, FILE_BYTES);
    let cluster = Cluster::start(3);
    cluster.publish_part("ocean@v1", "a", 0, &content, 0..600_001);
    cluster.publish_part("ocean@v1", "a", 1, &content, 400_003..FILE_BYTES);
    let sealed = cluster.cep("seal ocean@v1").expect_success().stdout;
    let copy = cluster.write_file("copy", &content);
    cluster.write_file("fraction.csv", "499995,10");
    let publish = |options| {
        cluster.cep(&format!(
            "publish ocean@v1 copy --node cluster/node-2 {options}"
        ))
    };

    publish("--as b").expect_failure(2, &["sealed", "\"b\""]);
    flip_byte(&copy, 500_000);
    publish("--as a --selection fraction.csv").expect_failure(2, &["differs", "499995..500005"]);
    publish("--as a").expect_failure(2, &["differs", "400003..600001"]);
    flip_byte(&copy, 500_000);
    publish("--as a").expect_success();

    assert_eq!(cluster.cep("seal ocean@v1").expect_success().stdout, sealed);
    cluster.kill("node-0");
    cluster.kill("node-1");
    cluster.assert_download(&content);
}

#[test]
fn replicas_with_other_boundaries_serve_their_bytes_without_the_first_holder() {
    let content = generate_bytes(7, FILE_BYTES);
    // On a busy machine, caches would keep the first holder's bytes.
    let cluster = Cluster::start(0);
    let start = cluster.cep("cluster up cluster --nodes 3");
    start.with_variable("CEP_CACHE_SIZE", "0").expect_success();
    cluster.publish_part("ocean@v1", "a", 0, &content, 0..FILE_BYTES);
    cluster.cep("seal ocean@v1").expect_success();
    cluster.publish_part("ocean@v1", "a", 1, &content, 100_001..300_003);
    cluster.publish_part("ocean@v1", "a", 1, &content, 300_003..500_005);
    cluster.publish_part("ocean@v1", "a", 2, &content, 500_005..FILE_BYTES);
    cluster.assert_download(&content);

    cluster.kill("node-0");

    cluster
        .cep("get ocean@v1 --range 100001:900002 --output tail")
        .expect_success();
    assert_content(&cluster.get_path("tail"), &content[100_001..]);
    let outcome = cluster.cep("get ocean@v1 --output whole --json").run();
    let summary = outcome.expect_status(3).parse_last_line();
    assert_eq!(
        get_unavailable_ranges(&summary),
        vec![0..6 * GROUP_BYTES; 1]
    );
    assert_eq!(summary["unavailable"][0]["reason"], "unreachable");
}

#[test]
fn strided_replica_with_many_edges_is_served_without_the_original() {
    let content = generate_bytes(8, 20 << 20);
    let cluster = Cluster::start(2);
    cluster.write_file("tile.csv", "0,1KiB,4KiB,5120");
    cluster.write_file("a", &content);
    cluster
        .cep("publish ocean@v1 a --node cluster/node-0")
        .expect_success();
    cluster.cep("seal ocean@v1").expect_success();

    cluster
        .cep("publish ocean@v1 a --node cluster/node-1 --selection tile.csv")
        .expect_success();
    cluster.kill("node-0");

    cluster
        .cep("get ocean@v1 a --selection tile.csv -o tile")
        .expect_success();
    let expected = content.chunks(4096).flat_map(|row| &row[..1024]);
    assert!(expected.eq(&std::fs::read(cluster.get_path("tile")).unwrap()));
}

#[test]
fn removed_name_is_reused_only_for_the_same_content() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    cluster.cep("rm ocean@v1").expect_success();

    cluster.publish_part("ocean@v1", "a", 0, b"CONTENT", 0..7);
    cluster
        .cep("seal ocean@v1")
        .expect_failure(2, &["never reused"]);
    cluster.publish_part("ocean@v1", "a", 0, b"content", 0..7);
    cluster.cep("seal ocean@v1").expect_success();

    cluster.assert_download(b"content");
}

#[test]
fn seal_names_an_unreachable_node_and_omits_it_only_on_request() {
    let content = generate_bytes(4, FILE_BYTES);
    let cluster = Cluster::start(2);
    cluster.publish_part("ocean@v1", "a", 0, &content, 0..FILE_BYTES);
    cluster.publish_part("ocean@v1", "b", 1, &content, 0..FILE_BYTES);
    cluster.kill("node-1");

    cluster
        .cep("seal ocean@v1")
        .expect_failure(2, &["node-1", "unreachable"]);
    cluster
        .cep("seal ocean@v1 --ignore-lost-parts")
        .expect_failure(2, &["--expect-files"]);
    cluster
        .cep("seal ocean@v1 --ignore-lost-parts --expect-files 1")
        .expect_success();

    cluster.assert_download(&content);
}

#[test]
fn seal_completes_after_its_leader_is_killed() {
    let content = generate_bytes(5, FILE_BYTES);
    let cluster = Cluster::start(2);
    cluster.publish_part("ocean@v1", "a", 0, &content, 0..600_001);
    cluster.publish_part("ocean@v1", "a", 1, &content, 400_003..FILE_BYTES);
    // The seal cannot end while a node with parts is paused.
    cluster.send_signal("node-1", Signal::STOP);
    let seal = cluster.cep("seal ocean@v1").spawn();

    cluster.kill(&cluster.find_leader());
    cluster.send_signal("node-1", Signal::CONT);

    seal.wait().expect_status(0);
    cluster.assert_download(&content);
}

#[test]
fn concurrent_publications_survive_a_crash_of_every_process() {
    const PART_BYTES: usize = 50_001;
    let content = generate_bytes(6, 16 * PART_BYTES);
    let cluster = Cluster::start(2);
    std::thread::scope(|scope| {
        for index in 0..16 {
            let (cluster, content) = (&cluster, &content);
            let part = index * PART_BYTES..(index + 1) * PART_BYTES;
            scope.spawn(move || cluster.publish_part("ocean@v1", "a", index % 2, content, part));
        }
    });
    for name in [
        "node-0",
        "node-1",
        "scheduler-0",
        "scheduler-1",
        "scheduler-2",
    ] {
        cluster.kill(name);
    }

    cluster.restart_missing();

    cluster.cep("seal ocean@v1").expect_success();
    cluster.assert_download(&content);
}

#[test]
fn publication_requires_a_running_node() {
    let cluster = Cluster::start(1);
    cluster.write_file("a", "content");
    cluster.kill("node-0");

    cluster
        .cep("publish ocean@v1 a --node cluster/node-0")
        .expect_failure(4, &["not running"]);
    cluster
        .cep("publish ocean@v1 a --node absent")
        .expect_failure(2, &["absent"]);

    cluster
        .cep("seal ocean@v1")
        .expect_failure(2, &["does not exist"]);
}

#[test]
fn seal_omits_the_parts_of_a_version_that_the_schedulers_have_lost() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 1");
    cluster.publish_part("lost@v1", "old", 0, b"old content", 0..11);
    cluster.kill("scheduler-0");
    std::fs::remove_dir_all(cluster.get_path("cluster/scheduler-0")).unwrap();
    cluster.restart_missing();

    // The new log has the same entries so far, so this version gets the ID of the lost one.
    cluster.publish_part("ocean@v1", "a", 0, b"content", 0..7);

    cluster
        .cep("seal ocean@v1 --expect-files 1")
        .expect_success();
    cluster.assert_download(b"content");
}

#[test]
fn links_that_leave_the_directory_need_an_option_and_stay_at_their_first_targets() {
    let cluster = Cluster::start(1);
    cluster.write_file("inputs/grid", "grid");
    cluster.write_file("other/grid", "else");
    let publish = "publish ocean@v1 run --node cluster/node-0";
    let run_script = |script| cluster.build_script(script).expect_success();
    for script in [
        "mkdir run && ln -s ../inputs/grid run/a",
        "rm run/a && ln -s ../inputs run/b",
    ] {
        run_script(script);
        cluster
            .cep(publish)
            .expect_failure(2, &["inputs/grid", "--follow-external-links"]);
    }
    cluster
        .cep("seal ocean@v1")
        .expect_failure(2, &["does not exist"]);

    run_script("ln -s ../inputs/grid run/a");
    cluster
        .cep(&format!("{publish} --follow-external-links"))
        .expect_success();

    run_script("ln -sf ../other/grid run/a && ln -sfn ../other run/b");
    cluster.cep("seal ocean@v1").expect_success();
    cluster.cep("get ocean@v1 --output output").expect_success();
    for name in ["output/a", "output/b/grid"] {
        assert_content(&cluster.get_path(name), b"grid");
    }
}

/// Publishes the directory of `rank`, which has one chunk of a Zarr array.
fn publish_chunk(cluster: &Cluster, rank: usize, node_index: usize, part: &str) -> Invocation {
    cluster.write_file(&format!("rank-{rank}/thetao/{rank}.0"), "chunk");
    cluster.cep(&format!(
        "publish ocean@v1 rank-{rank} --node cluster/node-{node_index} --part {part}"
    ))
}

#[test]
fn seal_requires_every_numbered_part() {
    let cluster = Cluster::start(2);
    publish_chunk(&cluster, 0, 0, "0/4").expect_success();
    cluster
        .cep("seal ocean@v1")
        .expect_failure(2, &["parts 1/4 to 3/4 are missing"]);
    // A repetition, also on another node, does not stand in for another part.
    for (rank, node_index) in [(1, 1), (3, 1), (3, 1), (3, 0)] {
        publish_chunk(&cluster, rank, node_index, &format!("{rank}/4")).expect_success();
    }
    for (part, message) in [
        ("2/3", "have the count 4"),
        ("4/4", "start at 0"),
        ("0/0", "start at 0"),
        ("2", "INDEX/COUNT"),
    ] {
        publish_chunk(&cluster, 2, 0, part).expect_failure(2, &[message]);
    }
    cluster.kill(&cluster.find_leader());

    for command in ["seal ocean@v1 --dry-run", "seal ocean@v1"] {
        cluster
            .cep(command)
            .expect_failure(2, &["stays open: part 2/4 is missing"]);
    }

    publish_chunk(&cluster, 2, 0, "2/4").expect_success();
    cluster
        .cep("seal ocean@v1 --expect-files 4")
        .expect_success();
}

#[test]
fn lost_numbered_part_fails_the_seal_until_another_node_has_it() {
    let cluster = Cluster::start(2);
    publish_chunk(&cluster, 0, 0, "0/2").expect_success();
    publish_chunk(&cluster, 1, 1, "1/2").expect_success();
    cluster.kill("node-1");
    std::fs::remove_dir_all(cluster.get_path("cluster/node-1/versions")).unwrap();
    cluster.restart_missing();

    cluster
        .cep("seal ocean@v1 --ignore-lost-parts --expect-files 1")
        .expect_failure(2, &["part 1/2 is missing"]);

    publish_chunk(&cluster, 1, 0, "1/2").expect_success();
    cluster
        .cep("seal ocean@v1 --ignore-lost-parts --expect-files 2")
        .expect_success();
}

#[test]
fn numbered_parts_from_one_path_do_not_replace_each_other() {
    let cluster = Cluster::start(1);
    let publish = |part| {
        let arguments = format!("publish ocean@v1 run --node cluster/node-0 --part {part}");
        cluster.cep(&arguments).expect_success();
    };
    let first_path = cluster.write_file("run/0.0", "first");
    publish("0/2");
    std::fs::remove_file(first_path).unwrap();
    cluster.write_file("run/1.0", "second");
    publish("1/2");

    cluster.cep("seal ocean@v1").expect_failure(2, &["run/0.0"]);
}

#[test]
fn dry_run_prints_the_result_of_the_seal_and_leaves_the_version_open() {
    let cluster = Cluster::start(1);
    cluster.publish_part("ocean@v1", "a", 0, b"content", 0..4);
    let dry_run = || cluster.cep("seal ocean@v1 --dry-run");
    dry_run().expect_failure(2, &["missing tail"]);
    cluster.publish_part("ocean@v1", "a", 0, b"content", 2..7);
    dry_run().expect_success();

    cluster
        .cep("get ocean@v1 --output output")
        .expect_failure(2, &["not sealed"]);
    cluster.publish_part("ocean@v1", "b", 0, b"more", 0..4);
    let expected = dry_run().expect_success().stdout;
    let actual = cluster.cep("seal ocean@v1").expect_success().stdout;
    assert_eq!(actual, expected.replace("Would seal", "Sealed"));
}
