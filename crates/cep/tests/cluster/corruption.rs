//! Sources whose bytes have changed since publication.

use cep_layout::GROUP_BYTES;

use crate::harness::{Cluster, assert_content, flip_byte, generate_bytes, get_unavailable_ranges};

const FILE_BYTES: usize = 1_000_003;

#[test]
fn flipped_bytes_on_holders_are_fetched_from_the_other_replica() {
    let content = generate_bytes(1, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(2, &content);
    // Whichever replica the scheduler prefers, it has corrupt groups.
    for (index, offset) in (5..FILE_BYTES as u64).step_by(100_000).enumerate() {
        flip_byte(
            &cluster.get_path(format!("parts/{}/ocean@v1/a.0", index % 2)),
            offset,
        );
    }

    cluster.assert_download(&content);
}

#[test]
fn flipped_byte_in_the_only_copy_makes_exactly_its_group_unavailable() {
    let content = generate_bytes(2, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(1, &content);
    flip_byte(
        &cluster.get_path("parts/0/ocean@v1/a.0"),
        7 * GROUP_BYTES + 123,
    );

    let outcome = cluster
        .cep("get ocean@v1 --output output --json")
        .run()
        .expect_status(3);

    let summary = outcome.parse_last_line();
    assert_eq!(
        get_unavailable_ranges(&summary),
        vec![7 * GROUP_BYTES..8 * GROUP_BYTES; 1]
    );
    assert!(
        summary["unavailable"][0]["reason"]
            .as_str()
            .unwrap()
            .contains("corrupt")
    );
    assert!(!cluster.get_path("output").exists());
}

#[test]
fn flipped_byte_on_a_relay_is_never_delivered() {
    let content = generate_bytes(3, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(1, &content);
    let mut relay = cluster
        .cep("get ocean@v1 --output relay --json --linger 10m")
        .spawn();
    assert_eq!(relay.wait_for_summary()["state"], "complete");
    flip_byte(&cluster.get_path("relay"), 500_000);
    // Without the holder, every byte has to come from the relay.
    cluster.kill("node-0");
    let mut worker = cluster.cep("get ocean@v1 --output output --json").spawn();
    worker.wait_for_progress(1);

    cluster.restart_missing();

    let summary = worker.wait().expect_status(0).parse_last_line();
    assert!(summary["relayed_bytes"].as_u64() > Some(0), "{summary}");
    assert_content(&cluster.get_path("output"), &content);
}
