//! The Rust client API. The tests in `python/tests` cover its faults through the binding.

use cep_peer::{ByteSelection, Client, ClientError, Config, Pattern, Read};

use crate::harness::{Cluster, generate_bytes};

#[tokio::test]
async fn batch_has_each_result_at_the_index_of_its_read() {
    let content = generate_bytes(1, 2_000_003);
    let cluster = Cluster::start_with_parts(&content, &[0..1_000_001, 1_000_001..content.len()]);
    let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
    let (client, version) = (Client::new(config).unwrap(), "ocean@v1".parse().unwrap());
    let suffix = Read {
        path: "a".into(),
        bytes: ByteSelection::Slice { start: -7, end: -2 },
    };
    let rows = Pattern::new(999_999, 3, [(10, 2)]).unwrap();
    let reads = vec![
        suffix,
        Read::whole_file("absent"),
        Read::patterns("a", [rows]),
        Read::whole_file("a"),
    ];

    let results = client.read_many(&version, reads).await.unwrap();

    let get_bytes = |index: usize| &results[index].as_ref().unwrap()[..];
    assert_eq!(get_bytes(0), &content[1_999_996..2_000_001]);
    assert!(matches!(results[1], Err(ClientError::PathNotFound { .. })));
    let expected_rows = [&content[999_999..][..3], &content[1_000_009..][..3]].concat();
    assert_eq!(get_bytes(2), expected_rows);
    assert!(get_bytes(3) == content);
}
