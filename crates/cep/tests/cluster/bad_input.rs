//! Invalid commands get a clear error and change nothing.

use crate::harness::{Cluster, assert_content, build_invocation, generate_bytes};

#[test]
fn invalid_requests_exit_with_status_2_and_a_summary_line() {
    let content = generate_bytes(1, 8_192);
    let cluster = Cluster::start_with_replicas(1, &content);
    cluster.publish_part("ocean@open", "a", 0, &content, 0..8_192);
    cluster.write_file("empty.json", "[]");
    cluster.write_file("text.csv", "0,10\n20,many\n");
    let cases: [(&str, &[&str]); 12] = [
        ("ocean@v1 --range 8000:1000", &["9000", "8192"]),
        (
            "ocean@v1 --range 0:1:18446744073709551615:3",
            &["18446744073709551615"],
        ),
        ("ocean@v1 --range 0:0", &[]),
        ("ocean@v1 --range 5", &["--range"]),
        ("ocean@v1 --selection empty.json", &["empty"]),
        ("ocean@v1 --selection text.csv", &["many"]),
        ("ocean@v1 --selection absent.csv", &["absent.csv"]),
        ("ocean@v1 absent-file", &["absent-file"]),
        ("ocean@v1 --linger soon", &["--linger"]),
        ("ocean@v9", &["ocean@v9"]),
        ("ocean@open", &["ocean@open", "sealed"]),
        ("ocean", &["NAME@VERSION"]),
    ];
    cluster
        .cep("get ocean@v1 --output output/")
        .expect_failure(2, &["slash"]);
    for (arguments, fragments) in cases {
        let command = format!("get {arguments} --output output --json");
        let summary = cluster
            .cep(&command)
            .expect_failure(2, fragments)
            .parse_last_line();
        assert_eq!(summary["state"], "invalid", "{arguments}");
        assert_eq!(summary["unavailable"], serde_json::json!([]));
        assert!(!cluster.get_path("output").exists(), "{arguments}");
    }

    cluster.assert_download(&content);
}

#[test]
fn existing_output_is_replaced_only_with_overwrite() {
    let content = generate_bytes(2, 8_192);
    let cluster = Cluster::start_with_replicas(1, &content);
    let foreign = cluster.write_file("foreign", "results");
    cluster
        .cep("get ocean@v1 --range 0:10 --output other")
        .expect_success();

    cluster
        .cep("get ocean@v1 --output foreign")
        .expect_failure(2, &["foreign", "--overwrite", "deletes a directory"]);
    cluster
        .cep("get ocean@v1 --output other")
        .expect_failure(2, &["other", "--overwrite"]);
    cluster
        .cep("get ocean@v9 --output foreign --overwrite")
        .expect_failure(2, &["ocean@v9"]);
    assert_content(&foreign, b"results");
    assert_content(&cluster.get_path("other"), &content[..10]);

    for output in ["foreign", "other"] {
        cluster
            .cep(&format!("get ocean@v1 --output {output} --overwrite"))
            .expect_success();
        assert_content(&cluster.get_path(output), &content);
    }
}

#[test]
fn failed_seal_names_the_ranges_and_leaves_the_version_open() {
    let content = generate_bytes(3, 100_000);
    let mut altered = content.clone();
    altered[80_000] ^= 1;
    let cluster = Cluster::start(2);
    let publish = |node_index, content: &[u8], part| {
        cluster.publish_part("ocean@v1", "a", node_index, content, part);
    };

    publish(0, &content, 0..30_001);
    publish(1, &content, 40_003..90_007);
    cluster
        .cep("seal ocean@v1")
        .expect_failure(2, &["30001", "90007"]);
    publish(0, &content, 30_001..40_003);
    cluster.cep("seal ocean@v1").expect_failure(2, &["90007"]);
    publish(0, &altered, 70_001..100_000);
    cluster.cep("seal ocean@v1").expect_failure(2, &["70001"]);
    publish(0, &content, 70_001..100_000);
    cluster
        .cep("seal ocean@v1 --expect-bytes 100001")
        .expect_failure(2, &["100001", "100000"]);
    cluster.cep("seal ocean@v1").expect_success();

    cluster.assert_download(&content);
}

#[test]
fn dangling_link_fails_a_publication() {
    Cluster::start(1)
        .build_script(
            "mkdir run; ln -s absent run/latest; cep publish a@1 run --node cluster/node-0",
        )
        .expect_failure(2, &["symbolic link", "latest"]);
}

#[test]
fn reader_credential_cannot_change_the_catalog() {
    let content = generate_bytes(4, 1_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    cluster.publish_part("ocean@v2", "a", 0, &content, 0..1_000);
    cluster.write_file("extra", "extra");

    for command in [
        "rm ocean@v1",
        "seal ocean@v2",
        "publish ocean@v3 extra --node cluster/node-0",
    ] {
        let command = format!("--config cluster/reader.toml {command}");
        cluster.cep(&command).expect_failure(1, &["reader"]);
    }

    cluster
        .cep("--config cluster/reader.toml get ocean@v1 --output output")
        .expect_success();
    assert_content(&cluster.get_path("output"), &content);
}

#[test]
fn credential_of_another_cluster_is_refused() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    let topology = std::fs::read_to_string(cluster.get_path("cluster/topology.toml")).unwrap();
    let mut init = String::from("init foreign");
    for member in topology.parse::<toml::Table>().unwrap()["members"]
        .as_array()
        .unwrap()
    {
        let get_text = |key: &str| member[key].as_str().unwrap();
        if get_text("kind") == "scheduler" {
            init += &format!(" --scheduler {}={}", get_text("name"), get_text("address"));
        }
    }
    cluster.cep(&init).expect_success();

    let outcome = cluster
        .cep("get ocean@v1 --output output --config foreign/reader.toml")
        .run();

    assert_ne!(outcome.status, Some(0), "{outcome}");
    assert!(outcome.stderr.contains("another cluster"), "{outcome}");
    assert!(!cluster.get_path("output").exists());
}

#[test]
fn missing_configuration_is_explained() {
    let directory = tempfile::tempdir().unwrap();
    let without_config = build_invocation(directory.path(), "ls").with_variable("CEP_CONFIG", "");
    without_config.expect_failure(2, &["--config", "CEP_CONFIG"]);
    build_invocation(directory.path(), "ls --config absent.toml")
        .expect_failure(2, &["absent.toml"]);
}

#[test]
fn listing_fails_if_it_cannot_be_written() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    cluster
        .build_script("cep ls ocean@v1 > /dev/full")
        .expect_failure(1, &["stdout", "No space left"]);
}
