//! What a running client learns of a removal without asking.

use cep_peer::{Client, Read};

use super::{FILE_NAME, load_config, start_restricted};

#[tokio::test(flavor = "multi_thread")]
async fn running_client_stops_reading_a_removed_version_whose_bytes_are_shared() {
    let cluster = start_restricted(1, b"content");
    cluster.write_file("b", b"more");
    for command in [
        "publish ocean@v2 b --parent ocean@v1 --node cluster/node-0",
        "seal ocean@v2",
    ] {
        cluster.cep(command).expect_success();
    }
    let direct = Client::new(load_config(&cluster, "ann")).unwrap();
    let _agent = crate::agent::start_agent(&cluster, "");
    let delegated = Client::new(load_config(&cluster, "ann")).unwrap();
    let read_file = async |client: &Client, version: &str| {
        client
            .read(&version.parse().unwrap(), Read::whole_file(FILE_NAME))
            .await
    };
    for client in [&direct, &delegated] {
        assert_eq!(
            read_file(client, "ocean@v1").await.unwrap(),
            &b"content"[..]
        );
    }

    cluster.cep("rm ocean@v1").expect_success();

    for client in [&direct, &delegated] {
        super::servers::wait_until_true("a failed read", async || {
            read_file(client, "ocean@v1").await.is_err()
        })
        .await;
        assert_eq!(
            read_file(client, "ocean@v2").await.unwrap(),
            &b"content"[..]
        );
    }
}
