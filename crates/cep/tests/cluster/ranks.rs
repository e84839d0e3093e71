//! Publishers with different `--part` indexes get the same seal on one node as on two.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::Cluster;

fn build_publish_arguments(version: &str, rank: usize, path: &str, node_index: usize) -> String {
    format!("publish {version} {path} --node cluster/node-{node_index} --part {rank}/2")
}

#[test]
fn conflict_of_concurrent_ranks_outlasts_a_restart_until_one_is_corrected() {
    let cluster = Cluster::start(1);
    let publish = |rank: usize, content: &str| {
        cluster.write_file(&format!("rank-{rank}/a"), content);
        cluster.cep(&build_publish_arguments(
            "ocean@v1",
            rank,
            &format!("rank-{rank}"),
            0,
        ))
    };
    let expect_conflict = |fragment| {
        cluster
            .cep("seal ocean@v1")
            .expect_failure(2, &[fragment, "--part"]);
    };
    for publisher in [publish(0, "zero"), publish(1, "once")].map(|command| command.spawn()) {
        publisher.wait().expect_status(0);
    }
    expect_conflict("disagree");
    cluster.kill("node-0");
    cluster.restart_missing();
    expect_conflict("disagree");
    publish(0, "zero").expect_success();
    expect_conflict("disagree");
    publish(1, "longer").expect_success();
    expect_conflict("its size is");

    publish(1, "zero").expect_success();
    cluster.cep("seal ocean@v1").expect_success();

    std::fs::remove_file(cluster.get_path("rank-1/a")).unwrap();
    cluster.assert_download(b"zero");
}

#[test]
fn publication_without_a_part_replaces_others_only_on_a_node_with_one_rank() {
    let cluster = Cluster::start(2);
    for (name, content) in [("old/a", "old"), ("new/a", "new"), ("last/b", "b")] {
        cluster.write_file(name, content);
    }
    for (index, first_option) in ["", "--part 0/2"].into_iter().enumerate() {
        for (node_index, expected) in [(0, 2), (1, 0)] {
            let version = format!("ocean@v{index}{node_index}");
            for arguments in [
                format!("publish {version} old --node cluster/node-0 {first_option}"),
                format!("publish {version} new --node cluster/node-0"),
                build_publish_arguments(&version, 0, "last", 0),
                build_publish_arguments(&version, 1, "last", node_index),
            ] {
                cluster.cep(&arguments).expect_success();
            }
            cluster
                .cep(&format!("seal {version}"))
                .run()
                .expect_status(expected);
        }
    }
}

#[test]
fn random_publications_have_the_same_seal_on_one_node_as_on_two() {
    let (cluster, mut random) = (Cluster::start(2), StdRng::seed_from_u64(1));
    let mut statuses = std::collections::BTreeSet::new();
    for history in 0..12 {
        let versions = ["shared", "separate"].map(|name| format!("{name}@v{history}"));
        for _ in 0..5 {
            let rank = random.random_range(0..2);
            // Ranks may also share a path, and overwrite each other's file.
            let path = format!("{history}/{}", random.random_range(0..4));
            let (offset, length) = [(0, 8), (0, 8), (0, 4), (4, 4)][random.random_range(0..4)];
            let file_size = if random.random_ratio(1, 12) { 9 } else { 8 };
            cluster.write_file(&path, vec![u8::from(random.random_ratio(1, 4)); length]);
            let options = format!("{path} --as a --offset {offset} --file-size {file_size}");
            for (version, node_index) in versions.iter().zip([0, rank]) {
                let arguments = build_publish_arguments(version, rank, &options, node_index);
                cluster.cep(&arguments).expect_success();
            }
        }
        let [shared, separate] = versions.map(|version| {
            let outcome = cluster.cep(&format!("seal {version}")).run();
            let digest = outcome.stdout.split_whitespace().next_back();
            (outcome.status, digest.map(str::to_owned))
        });
        assert_eq!(shared, separate, "history {history}");
        statuses.insert(shared.0);
    }
    assert_eq!(statuses, [Some(0), Some(2)].into());
}
