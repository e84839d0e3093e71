//! What a seal makes of publishers that have failed, were killed or are still running.

use std::fs;

use cep_messages::catalog::{CatalogCall, PublishRequest};
use cep_messages::publication::PublicationId;
use cep_peer::SchedulerClient;
use cep_store::holder::{NodeDirectory, PublicationMarker, PublicationSource, StagedPublication};
use cep_transport::Config;
use rustix::process::Signal;

use crate::harness::{Cluster, Worker, wait_until};

/// Runs the steps of `cep publish` until the log has recorded the start, or with `is_adopted` the
/// publication. The result decides the outcome.
fn start_publication(
    cluster: &Cluster,
    path: &str,
    node_index: usize,
    is_adopted: bool,
) -> PublicationMarker {
    let directory = NodeDirectory::new(cluster.get_path(format!("cluster/node-{node_index}")));
    let publication = PublicationId(rand::random());
    let source = PublicationSource {
        path: cluster.write_file(path, path),
        ..Default::default()
    };
    let scan = source.scan(&directory).unwrap();
    let marker = PublicationMarker::create(&directory, publication).unwrap();
    let request = PublishRequest {
        parent: None,
        is_confirmed: false,
        name: "ocean@v1".parse().unwrap(),
        node: directory.read_identity().unwrap().unwrap().node,
        publication,
        source: scan.description.clone(),
        part: None,
    };
    let _staged = StagedPublication::create(&directory, publication, scan).unwrap();
    let mut calls = vec![CatalogCall::StartPublication(request.clone())];
    calls.extend(is_adopted.then_some(CatalogCall::Publish(request)));
    let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    runtime.unwrap().block_on(async {
        let client = SchedulerClient::new(&config).unwrap();
        for call in calls {
            client.call_catalog(call).await.unwrap();
        }
    });
    marker
}

fn publish_path(cluster: &Cluster, path: &str, node_index: usize) {
    let arguments = format!("publish ocean@v1 {path} --node cluster/node-{node_index}");
    cluster.cep(&arguments).expect_success();
}

#[test]
fn recorded_publication_of_a_failed_publisher_replaces_nothing() {
    let cluster = Cluster::start(1);
    cluster.write_file("first/a", "acknowledged");
    publish_path(&cluster, "first/a", 0);
    for path in ["first/a", "second/a"] {
        start_publication(&cluster, path, 0, true).withdraw();
    }
    cluster.write_file("first/a", "acknowledged");
    cluster.kill("node-0");
    cluster.restart_missing();

    cluster.cep("seal ocean@v1 --dry-run").expect_success();
    cluster.cep("seal ocean@v1").expect_success();

    cluster.assert_download(b"acknowledged");
    let incoming = cluster.get_path("cluster/node-0/incoming");
    wait_until("the removal of the markers", || {
        incoming.read_dir().unwrap().count() == 0
    });
}

#[test]
fn seal_names_unfinished_publications_unless_it_checks_the_totals() {
    let cluster = Cluster::start(2);
    cluster.publish_part("ocean@v1", "a", 0, b"content", 0..7);
    drop(start_publication(&cluster, "interrupted-late", 0, true));
    drop(start_publication(&cluster, "interrupted-early", 1, false));
    let _running = start_publication(&cluster, "running", 1, false);
    cluster.kill(&cluster.find_leader());

    let expected = [
        "stays open",
        "interrupted-late",
        "interrupted-early",
        "running",
        "has not finished",
    ];
    cluster.cep("seal ocean@v1").expect_failure(2, &expected);

    publish_path(&cluster, "interrupted-early", 1);
    let outcome = cluster
        .cep("seal ocean@v1")
        .expect_failure(2, &["interrupted-late"]);
    assert!(!outcome.stderr.contains("interrupted-early"), "{outcome}");
    cluster
        .cep("seal ocean@v1 --expect-files 2")
        .expect_success();
}

#[test]
fn seal_waits_for_the_confirmation_of_a_recorded_publication() {
    let cluster = Cluster::start(1);
    cluster.publish_part("ocean@v1", "a", 0, b"content", 0..7);
    start_publication(&cluster, "failed/a", 0, true).withdraw();
    let mut marker = start_publication(&cluster, "late/a", 0, true);
    let mut versions = cluster
        .get_path("cluster/node-0/versions")
        .read_dir()
        .unwrap();
    let failed_index_path = versions.next().unwrap().unwrap().path().join("2.parts");

    let seal = cluster.cep("seal ocean@v1").spawn();
    wait_until("the seal's first task", || !failed_index_path.exists());
    marker.confirm().unwrap();

    seal.wait().expect_status(0);
    cluster.assert_download(b"late/a");
}

#[test]
fn file_that_a_superseded_publication_has_replaced_is_not_sealed() {
    let cluster = Cluster::start(1);
    for path in ["first/a", "first/b", "second/a", "second/c"] {
        cluster.write_file(path, path);
    }
    publish_path(&cluster, "first", 0);
    publish_path(&cluster, "second", 0);
    fs::remove_file(cluster.get_path("second/a")).unwrap();
    publish_path(&cluster, "second", 0);

    cluster
        .cep("seal ocean@v1 --expect-files 2")
        .expect_success();
}

#[test]
fn seal_fails_until_its_holder_can_store_the_hashes() {
    let cluster = Cluster::start(1);
    cluster.publish_part("ocean@v1", "a", 0, b"content", 0..7);
    let run_script = |script| cluster.build_script(script).expect_success();
    run_script("cd cluster/node-0/versions/* && mkdir reservation 1.trees");
    cluster
        .cep("seal ocean@v1")
        .expect_failure(2, &["stays open", "node-0", "reserve space"]);

    run_script("rmdir cluster/node-0/versions/*/reservation");
    for _ in 0..2 {
        cluster
            .cep("seal ocean@v1")
            .expect_failure(1, &["is sealed, but", "node-0", "1.trees"]);
    }

    run_script("rmdir cluster/node-0/versions/*/1.trees");
    cluster.cep("seal ocean@v1").expect_success();
    cluster.assert_download(b"content");
}

#[test]
fn exit_status_tells_whether_a_publication_is_sealed() {
    let cluster = Cluster::start(1);
    cluster.write_file("first/a", "first");
    cluster.write_file("second/a", "second");
    let publish = "cep publish ocean@v1 first --node cluster/node-0 > /dev/full";
    cluster.build_script(publish).expect_success();

    cluster.send_signal("node-0", Signal::STOP);
    // The paused node may hold the lock on its file, which a publisher would wait for.
    fs::remove_file(cluster.get_path("cluster/node-0/incoming.lock")).unwrap();
    cluster.write_file("cluster/node-0/incoming.lock", "");
    let publisher = cluster
        .cep("publish ocean@v1 second --node cluster/node-0")
        .spawn();
    wait_until("the staged publication", || {
        let mut entries = cluster
            .get_path("cluster/node-0/incoming")
            .read_dir()
            .unwrap();
        entries.any(|entry| entry.unwrap().path().extension().unwrap() == "parts")
    });
    publisher.send_signal(Signal::TERM);
    publisher.wait().expect_status(4);
    cluster.send_signal("node-0", Signal::CONT);

    cluster
        .cep("seal ocean@v1")
        .expect_failure(2, &["second", "has not finished"]);
    cluster
        .cep("seal ocean@v1 --expect-files 1")
        .expect_success();
    cluster.assert_download(b"first");
}

/// Ends the publisher of `marker` successfully, and then gives node 0 its earlier `incoming/`.
fn restore_marker(cluster: &Cluster, mut marker: PublicationMarker, further_script: &str) {
    cluster.kill("node-0");
    cluster
        .build_script("cp -r cluster/node-0/incoming saved")
        .expect_success();
    marker.confirm().unwrap();
    let script = format!("cp saved/* cluster/node-0/incoming && {further_script}");
    cluster.build_script(&script).expect_success();
    cluster.restart_missing();
}

#[test]
fn old_disk_with_the_marker_of_a_successful_publication_cannot_drop_it() {
    let cluster = Cluster::start(1);
    cluster.publish_part("ocean@v1", "a", 0, b"content", 0..7);
    let marker = start_publication(&cluster, "second/a", 0, true);

    restore_marker(&cluster, marker, "rm cluster/node-0/versions/*/2.*");

    cluster
        .cep("seal ocean@v1 --expect-files 1")
        .expect_failure(2, &["has lost the publication", "second/a"]);
}

#[test]
fn numbered_parts_do_not_hide_a_killed_publisher_without_a_number() {
    let cluster = Cluster::start(1);
    restore_marker(
        &cluster,
        start_publication(&cluster, "killed", 0, false),
        "true",
    );
    cluster.write_file("a", "content");
    publish_path(&cluster, "a --part 0/1", 0);

    cluster
        .cep("seal ocean@v1")
        .expect_failure(2, &["killed", "has not finished"]);
}

#[test]
fn seal_does_not_need_the_node_of_a_failed_publication() {
    let cluster = Cluster::start(2);
    cluster.write_file("a", "content");
    let script = "rmdir cluster/node-0/versions && touch cluster/node-0/versions";
    cluster.build_script(script).expect_success();
    cluster
        .cep("publish ocean@v1 a --node cluster/node-0")
        .expect_failure(1, &["versions"]);
    cluster.kill("node-0");

    publish_path(&cluster, "a", 1);

    cluster.cep("seal ocean@v1").expect_success();
}

#[test]
fn recorded_publication_of_a_killed_publisher_replaces_nothing() {
    let cluster = Cluster::start(1);
    cluster.publish_part("ocean@v1", "a", 0, b"content", 0..7);
    let _marker = start_publication(&cluster, "killed/a", 0, true);
    // A copy has no lock, like the marker of a killed process.
    let script = "cd cluster/node-0 && cp incoming/*.marker copy && mv copy incoming/*.marker";
    cluster.build_script(script).expect_success();
    let expected = ["killed/a", "has not finished"];
    cluster.cep("seal ocean@v1").expect_failure(2, &expected);

    wait_until("the node's record of the interruption", || {
        cluster
            .build_script("cat cluster/node-0/incoming/*.marker")
            .run()
            .stdout
            == "i\n"
    });
    cluster.kill("node-0");
    cluster.restart_missing();

    cluster.cep("seal ocean@v1").expect_failure(2, &expected);
    cluster
        .cep("seal ocean@v1 --expect-files 1")
        .expect_success();
    cluster.assert_download(b"content");
}

#[test]
fn old_disk_from_just_before_a_confirmation_cannot_drop_that_publication() {
    let cluster = Cluster::start(1);
    cluster.publish_part("ocean@v1", "a", 0, b"content", 0..7);
    let marker = start_publication(&cluster, "second/a", 0, true);

    restore_marker(&cluster, marker, "true");

    for command in ["seal ocean@v1", "seal ocean@v1 --expect-files 1"] {
        cluster
            .cep(command)
            .expect_failure(2, &["second/a", "publish it again"]);
    }
    publish_path(&cluster, "second/a", 0);
    cluster.cep("seal ocean@v1").expect_success();
    cluster.assert_download(b"second/a");
}

#[test]
fn old_disk_from_just_before_a_confirmation_serves_the_sealed_publication() {
    let cluster = Cluster::start(1);
    let mut marker = start_publication(&cluster, "a", 0, true);
    cluster
        .build_script("cp -r cluster/node-0 saved")
        .expect_success();
    marker.confirm().unwrap();
    cluster.cep("seal ocean@v1").expect_success();

    cluster.kill("node-0");
    let script = "rm -r cluster/node-0 && mv saved cluster/node-0";
    cluster.build_script(script).expect_success();
    cluster.restart_missing();

    cluster.assert_download(b"a");
}

/// Starts a seal that waits for the confirmation of `late/a`, and returns once the log has its start.
fn start_waiting_seal(cluster: &Cluster) -> (Worker, PublicationMarker) {
    start_publication(cluster, "failed/a", 0, true).withdraw();
    let marker = start_publication(cluster, "late/a", 0, true);
    let versions_path = cluster.get_path("cluster/node-0/versions");
    let version = versions_path.read_dir().unwrap().next().unwrap().unwrap();
    let seal = cluster.cep("seal ocean@v1").spawn();
    wait_until("the seal's first task", || {
        !version.path().join("1.parts").exists()
    });
    (seal, marker)
}

#[test]
fn killed_seal_delays_publications_only_temporarily() {
    let cluster = Cluster::start(1);
    let (seal, mut marker) = start_waiting_seal(&cluster);
    seal.send_signal(Signal::KILL);

    cluster.write_file("b", "later");
    publish_path(&cluster, "b", 0);

    marker.confirm().unwrap();
    cluster
        .cep("seal ocean@v1 --expect-files 2")
        .expect_success();
}

#[test]
fn paused_seal_does_not_include_a_later_publication() {
    let cluster = Cluster::start(1);
    let (seal, mut marker) = start_waiting_seal(&cluster);
    seal.send_signal(Signal::STOP);

    cluster.write_file("b", "later");
    publish_path(&cluster, "b", 0);
    marker.confirm().unwrap();
    seal.send_signal(Signal::CONT);

    let outcome = seal.wait().expect_status(2);
    assert!(
        outcome.stderr.contains("has gained a publication"),
        "{outcome}"
    );
    cluster
        .cep("seal ocean@v1 --expect-files 2")
        .expect_success();
}
