//! The Rust client API. The tests in `python/tests` cover its faults through the binding.

use std::time::Duration;

use cep_peer::{
    ByteSelection, Client, ClientError, Config, Destination, Pattern, PeerOptions, Query, Read,
    StreamOptions,
};
use futures_util::TryStreamExt;
use rustix::process::Signal;

use crate::harness::{Cluster, generate_bytes, wait_until};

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

#[tokio::test]
async fn waiting_readers_do_not_hold_up_another_on_their_connection() {
    let content = generate_bytes(3, 8_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
    let start_stream = |download_limit| {
        let options = PeerOptions {
            download_limit,
            no_relay: true,
            ..PeerOptions::default()
        };
        let query = Query {
            version: "ocean@v1".parse().unwrap(),
            paths: Vec::new(),
            patterns: Vec::new(),
        };
        let window = StreamOptions {
            window_bytes: 1 << 20,
            ..StreamOptions::default()
        };
        let client = Client::with_peer_options(config.clone(), options).unwrap();
        client.stream(query, window)
    };
    // One has a consumer that stops, and the other would take two hours.
    let mut waiting = [None, Some(1000)].map(start_stream);
    for stream in &mut waiting {
        stream.try_next().await.unwrap();
    }

    let blocks = start_stream(None).try_collect::<Vec<_>>();

    let blocks = tokio::time::timeout(Duration::from_secs(120), blocks).await;
    assert!(blocks.unwrap().unwrap().concat() == content);
}

#[tokio::test(flavor = "multi_thread")]
async fn download_reuses_the_path_of_a_completed_or_cancelled_call() {
    let content = generate_bytes(2, 1_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
    let (client, path) = (Client::new(config).unwrap(), cluster.get_path("output"));
    let download = || {
        let query = Query {
            version: "ocean@v1".parse().unwrap(),
            paths: Vec::new(),
            patterns: Vec::new(),
        };
        let destination = Destination::Path {
            path: path.clone(),
            overwrite: false,
            allow_partial: false,
            has_index: false,
            update: false,
        };
        client.download(query, destination)
    };

    for timeout_ms in 0..20 {
        let _ = tokio::time::timeout(Duration::from_millis(timeout_ms), download()).await;
        download().await.unwrap();

        assert!(std::fs::read(&path).unwrap() == content);
        std::fs::remove_file(&path).unwrap();
        std::fs::remove_dir_all(cluster.get_path("output.cep")).unwrap();
    }
}

/// A read of more bytes than this is not tried directly.
const DIRECT_LIMIT_BYTES: usize = 32 << 20;
const LOST_BYTES: usize = 1000;

/// Returns a file whose first `LOST_BYTES` have no holder, its cluster, a client with
/// `download_limit`, and the reads of the lost bytes and of the rest.
fn start_with_lost_prefix(download_limit: Option<u64>) -> (Vec<u8>, Cluster, Client, Vec<Read>) {
    let content = generate_bytes(1, DIRECT_LIMIT_BYTES + 2 * LOST_BYTES);
    let cluster = Cluster::start_with_parts(&content, &[0..LOST_BYTES, LOST_BYTES..content.len()]);
    cluster.kill("node-0");
    let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
    let options = PeerOptions {
        download_limit,
        ..PeerOptions::default()
    };
    let ranges = [0..LOST_BYTES as u64, LOST_BYTES as u64..u64::MAX];
    let reads = ranges.map(|range| Read::range("a", range)).into();
    let client = Client::with_peer_options(config, options).unwrap();
    (content, cluster, client, reads)
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_with_an_unavailable_read_needs_no_scheduler_after_its_acknowledgement() {
    let (content, cluster, client, reads) = start_with_lost_prefix(None);
    let (reader, version) = (client.clone(), "ocean@v1".parse().unwrap());
    let batch = tokio::spawn(async move { reader.read_many(&version, reads).await });
    wait_until("a delivery", || client.get_statistics().scheduled_bytes > 0);
    (0..3).for_each(|index| cluster.kill(&format!("scheduler-{index}")));

    let results = batch.await.unwrap().unwrap();

    // Only a leader can rule out a further holder.
    assert!(
        matches!(&results[0], Err(ClientError::Failed(error)) if error.kind() == cep_peer::ErrorKind::Retry)
    );
    let message = results[0].as_ref().unwrap_err().to_string();
    assert!(
        message.contains(&format!("{LOST_BYTES} bytes of ocean@v1 are unavailable")),
        "{message}"
    );
    assert!(message.contains("the loss is unconfirmed"), "{message}");
    let ranges = results[0].as_ref().unwrap_err().get_reported_ranges();
    assert_eq!(ranges.unwrap().count_bytes(), LOST_BYTES as u64);
    assert!(results[1].as_ref().unwrap()[..] == content[LOST_BYTES..]);
    assert_eq!(client.get_statistics().scheduled_request_count, 1);
}

#[tokio::test]
async fn read_all_fails_without_waiting_for_the_other_reads() {
    // The second read would take 11 minutes.
    let (_, _cluster, client, reads) = start_with_lost_prefix(Some(50_000));

    let result = client.read_all(&"ocean@v1".parse().unwrap(), reads).await;

    assert!(matches!(result, Err(ClientError::Unavailable { .. })));
    assert!(client.get_statistics().scheduled_bytes < DIRECT_LIMIT_BYTES as u64);
}

#[tokio::test(flavor = "multi_thread")]
async fn direct_read_waits_for_the_download_limit() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(1, 10_000));
    let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
    let options = PeerOptions {
        download_limit: Some(1),
        ..PeerOptions::default()
    };
    let client = Client::with_peer_options(config, options).unwrap();
    let (reader, version) = (client.clone(), "ocean@v1".parse().unwrap());
    let read = tokio::spawn(async move { reader.read(&version, Read::whole_file("a")).await });

    crate::harness::wait_until("the pull", || {
        client.get_statistics().direct_wire_bytes >= 10_000
    });
    let result = tokio::time::timeout(std::time::Duration::from_millis(200), read).await;
    assert!(result.is_err(), "10,000 bytes take 10,000 s");
}

#[test]
fn client_whose_runtime_has_shut_down_fails_at_once() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
    let [first, second] = [(); 2].map(|()| tokio::runtime::Runtime::new().unwrap());
    let client = first.block_on(async { Client::new(config) }).unwrap();
    drop(first);

    let version = "ocean@v1".parse().unwrap();
    let read = client.read(&version, Read::whole_file("a"));
    let result =
        second.block_on(async { tokio::time::timeout(crate::harness::TIMEOUT, read).await });

    let message = result.unwrap().unwrap_err().to_string();
    assert!(message.contains("has shut down"), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_outlasts_an_outage_after_its_consumer_has_dropped_a_call() {
    let content = generate_bytes(1, 4_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
    let options = PeerOptions {
        download_limit: Some(1_000_000),
        ..PeerOptions::default()
    };
    let client = Client::with_peer_options(config, options).unwrap();
    let query = Query {
        version: "ocean@v1".parse().unwrap(),
        paths: vec!["a".into()],
        patterns: Vec::new(),
    };
    let mut stream = client.stream(query, StreamOptions::default());
    let mut blocks = vec![stream.try_next().await.unwrap().unwrap()];
    cluster.send_signal("node-0", Signal::STOP);
    while let Ok(Ok(Some(block))) =
        tokio::time::timeout(Duration::from_secs(2), stream.try_next()).await
    {
        blocks.push(block);
    }

    // The outage lasts longer than the deadline of a report.
    tokio::time::sleep(Duration::from_secs(30)).await;
    cluster.send_signal("node-0", Signal::CONT);

    wait_until("all bytes", || {
        client.get_statistics().scheduled_bytes == content.len() as u64
    });
    blocks.extend(stream.try_collect::<Vec<_>>().await.unwrap());
    assert!(blocks.concat() == content);
}
