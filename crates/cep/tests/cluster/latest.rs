//! The alias `NAME@latest`.

use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Cluster, assert_content, generate_bytes};

fn seal_file(cluster: &Cluster, version: &str, content: &[u8]) {
    cluster.publish_part(version, "a", 0, content, 0..content.len());
    cluster.cep(&format!("seal {version}")).expect_success();
}

fn run_json(cluster: &Cluster, arguments: &str) -> Value {
    let invocation = cluster.cep(arguments).with_argument("--json");
    invocation.expect_success().parse_last_line()
}

#[test]
fn latest_is_the_most_recently_sealed_version_and_results_name_it() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 1");
    let get = "get ocean@latest --output output";
    cluster.cep(get).expect_failure(2, &["no sealed version"]);
    cluster.publish_part("ocean@a", "a", 0, b"second", 0..6);
    seal_file(&cluster, "ocean@b", b"first");
    assert_eq!(run_json(&cluster, get)["version"], "ocean@b");
    assert_eq!(run_json(&cluster, get)["resumed_bytes"], 5);

    cluster.cep("seal ocean@a").expect_success();

    cluster.cep(get).expect_failure(2, &["another request"]);
    let summary = run_json(&cluster, "get cep://ocean@latest/* --output tree");
    assert_eq!(summary["version"], "ocean@a");
    assert_content(&cluster.get_path("tree/a"), b"second");
    let stream = cluster.cep("get ocean@latest --output -").expect_success();
    assert_eq!(stream.stdout.trim_end(), "second");
    assert!(stream.stderr.contains("ocean@latest is ocean@a"));
    let listing = run_json(&cluster, "ls");
    assert_eq!([0, 1].map(|row| &listing[row]["is_latest"]), [true, false]);
    humantime::parse_rfc3339(listing[1]["sealed_at"].as_str().unwrap()).unwrap();
    let resolve = || cluster.cep("ls ocean@latest --resolve").expect_success();
    assert_eq!(resolve().stdout, "ocean@a\n");
    cluster.cep("scrub ocean@latest").expect_success();
    for command in [
        "rm ocean@latest",
        "seal ocean@latest",
        "publish ocean@latest tree --node cluster/node-0",
    ] {
        cluster.cep(command).expect_failure(2, &["alias"]);
    }
    cluster
        .cep("get ocean@latest --output - --skip-bytes 1")
        .expect_failure(2, &["name the version"]);

    cluster.cep("rm ocean@a").expect_success();
    assert_eq!(resolve().stdout, "ocean@b\n");
}

#[test]
fn only_an_unfinished_request_of_the_alias_keeps_its_version() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 1");
    let old_content = generate_bytes(1, 4 << 20);
    seal_file(&cluster, "ocean@v1", &old_content);
    let requests = [
        "ocean@latest a* --output resumed",
        "ocean@latest --output removed",
        "ocean@v1 --output named",
    ];
    for request in requests {
        let arguments = format!("get {request} --download-limit 1KB --json");
        let mut worker = cluster.cep(&arguments).spawn();
        worker.wait_for_acknowledgement();
        worker.send_signal(Signal::KILL);
        worker.wait();
    }
    seal_file(&cluster, "ocean@v2", b"new");

    let get = |arguments: &str| run_json(&cluster, &format!("get ocean@latest {arguments}"));
    assert_eq!(get("a* --output resumed")["version"], "ocean@v1");
    assert_content(&cluster.get_path("resumed/a"), &old_content);
    assert_eq!(
        get("a* --output resumed --overwrite")["version"],
        "ocean@v2"
    );
    assert_eq!(get("--output named --overwrite")["version"], "ocean@v2");
    cluster.cep("rm ocean@v1").expect_success();
    assert_eq!(get("--output removed --overwrite")["version"], "ocean@v2");
    assert_eq!(fs::read(cluster.get_path("removed")).unwrap(), b"new");
}

#[test]
fn rerun_drops_a_removed_version_although_the_leader_answers_late() {
    let cluster = Cluster::start_with("--schedulers 1 --nodes 1");
    seal_file(&cluster, "ocean@v1", &generate_bytes(1, 4 << 20));
    let get = "get ocean@latest --output mirror --update --json";
    let mut worker = cluster.cep(&format!("{get} --download-limit 1KB")).spawn();
    worker.wait_for_acknowledgement();
    worker.send_signal(Signal::KILL);
    worker.wait();
    // With this file, a rerun that has no leader for 8 s would resume from the holders.
    let _ = fs::remove_file(cluster.get_path("mirror.cep/holders"));
    seal_file(&cluster, "ocean@v2", b"new");
    cluster.cep("rm ocean@v1").expect_success();

    cluster.send_signal("scheduler-0", Signal::STOP);
    let summary = thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(4));
            cluster.send_signal("scheduler-0", Signal::CONT);
        });
        cluster.cep(get).expect_success().parse_last_line()
    });

    assert_eq!(summary["version"], "ocean@v2");
    assert_content(&cluster.get_path("mirror"), b"new");
}
