//! Owners, readers and publishers of datasets, as the schedulers enforce them, and the log of changes.

mod removals;
mod servers;

use std::sync::Arc;

use cep_layout::{RecordCursor, Selection, SelectionItem, VersionInfo};
use cep_messages::catalog::CatalogCall;
use cep_messages::replication::ReplicationCall;
use cep_messages::session::{Call, InstanceId, Registration, WorkerRegistration};
use cep_peer::{Config, SchedulerClient, catalog};
use serde_json::json;

use crate::harness::{Cluster, fetch_page, generate_bytes, wait_until};
use crate::revocation::issue_reader;
use crate::scheduler_recovery::WITH_SCHEDULER_CONFIG;

const DENIAL: &str = "is not a reader of dataset ocean";
const FILE_NAME: &str = "confidential";

/// Publishes `content` as `ocean@v1` on node 0, for the reader `ann`. Writes `ann.toml` and `eve.toml`.
fn start_restricted(node_count: usize, content: &[u8]) -> Cluster {
    let cluster = Cluster::start(node_count);
    for name in ["ann", "eve"] {
        issue_reader(&cluster, name, name, "");
    }
    set_readers(&cluster, "ann");
    cluster.publish_part("ocean@v1", FILE_NAME, 0, content, 0..content.len());
    cluster.cep("seal ocean@v1").expect_success();
    cluster
}

fn set_readers(cluster: &Cluster, names: &str) {
    let command = format!("dataset set ocean --readers {names}");
    cluster.cep(&command).expect_success();
}

fn load_config(cluster: &Cluster, name: &str) -> Config {
    Config::load(cluster.get_path(format!("{name}.toml"))).unwrap()
}

async fn resolve_version(cluster: &Cluster, name: &str) -> VersionInfo {
    let client = SchedulerClient::new(&load_config(cluster, "cluster/cluster")).unwrap();
    let resolution = catalog::resolve(&client, &name.parse().unwrap(), &[]).await;
    resolution.unwrap().version
}

fn select_first_file() -> Arc<Selection> {
    Arc::new(Selection::new([SelectionItem::new(0, None)]).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn schedulers_deny_every_call_that_names_a_restricted_version() {
    let cluster = start_restricted(1, b"content");
    for command in [
        "get ocean@v1 --output a",
        "get ocean@latest --dry-run",
        "ls ocean@v1",
    ] {
        let run_as = |name| cluster.cep(&format!("{command} --config {name}.toml"));
        run_as("eve").expect_failure(1, &[DENIAL]);
        run_as("ann").expect_success();
    }

    let version = resolve_version(&cluster, "ocean@v1").await.id;
    let register = Call::Register {
        instance: InstanceId(1),
        registration: Registration::Worker(WorkerRegistration {
            request: Default::default(),
            version,
            selection: select_first_file(),
            address: None,
            job: Default::default(),
            is_delegated: false,
        }),
        location: Default::default(),
        origin: None,
    };
    let calls = [
        CatalogCall::GetRecords {
            version,
            selection: select_first_file(),
            start: RecordCursor::default(),
        },
        CatalogCall::ListDirectory {
            version: version.select_all_files(),
            path: String::new(),
            is_recursive: true,
            start: 0,
        },
        CatalogCall::GetSegmentRecord {
            version,
            segment: 0,
        },
        CatalogCall::from(ReplicationCall::GetRecords {
            version,
            segments: (0..1).into(),
        }),
        CatalogCall::from(ReplicationCall::FindSegments {
            version,
            names: vec![FILE_NAME.to_owned()],
        }),
    ];
    let client = SchedulerClient::new(&load_config(&cluster, "eve")).unwrap();
    for call in calls.into_iter().map(Call::from).chain([register]) {
        let error = client.call(call.clone()).await.unwrap_err();
        assert!(error.to_string().contains(DENIAL), "{call:?}: {error}");
    }
}

#[test]
fn only_managers_change_a_restricted_dataset_and_the_log_names_them() {
    let cluster = start_restricted(2, b"content");
    cluster.write_file("b", b"more");
    let run_as_operator =
        |command: &str| cluster.cep(&format!("{command} {WITH_SCHEDULER_CONFIG}"));
    let issue = "credential issue --role publisher --name bob --output bob.toml --overwrite";
    wait_until("an issue that a leader has logged in time", || {
        run_as_operator(issue).expect_success().stderr.is_empty()
    });
    let run_as_bob = |command: &str| cluster.cep(&format!("{command} --config bob.toml"));
    let publish = "publish ocean@v2 b --parent ocean@v1 --node cluster/node-0";

    for command in [
        publish,
        "seal ocean@v1",
        "rm ocean@v1",
        "dataset set ocean --readers bob",
        "replicate ocean@v1 --copies 2",
        "scrub ocean@v1",
        "drain node-1",
    ] {
        run_as_bob(command).expect_failure(1, &["permission denied", "dataset ocean"]);
    }
    run_as_bob("publish ice@v1 b --parent ocean@v1 --node cluster/node-0")
        .expect_failure(2, &["must be a version of ice"]);
    for names in ["ann,all", "ann,", "a/b"] {
        let command = format!("dataset set ocean --readers {names}");
        cluster.cep(&command).expect_failure(2, &["--readers"]);
    }
    (cluster.cep("dataset set ocean --publishers bob")).expect_success();
    for command in [
        publish,
        "seal ocean@v2",
        "get ocean@v2 --output v2",
        "rm ocean@v1",
    ] {
        run_as_bob(command).expect_success();
    }
    run_as_operator("rm ocean@v2").expect_success();
    run_as_operator("credential revoke bob").expect_success();
    cluster.cep("cluster down cluster").expect_success();
    cluster.restart_missing();

    let dataset = &cluster
        .cep("dataset ls --json")
        .expect_success()
        .parse_last_line()[0];
    assert_eq!(
        ["owner", "readers", "publishers"].map(|key| dataset[key].clone()),
        [json!("publisher"), json!(["ann"]), json!(["bob"])]
    );
    let log = cluster
        .cep("log --json --after 1")
        .expect_success()
        .parse_last_line();
    let entries = log.as_array().unwrap().iter();
    let lines = entries.map(|entry| ["author", "action"].map(|key| entry[key].as_str().unwrap()));
    // A command whose reply an election has lost is repeated.
    let mut lines = Vec::from_iter(lines.filter(|[author, _]| *author != "node"));
    lines.dedup();
    assert_eq!(
        lines[lines.len() - 12..],
        [
            ["publisher", "set ocean --readers ann"],
            ["publisher", "open ocean@v1"],
            ["publisher", "publish ocean@v1"],
            ["publisher", "seal ocean@v1"],
            ["scheduler", "issue a publisher credential to bob"],
            ["publisher", "set ocean --publishers bob"],
            ["bob", "open ocean@v2 --parent ocean@v1"],
            ["bob", "publish ocean@v2"],
            ["bob", "seal ocean@v2"],
            ["bob", "remove ocean@v1"],
            ["scheduler", "remove ocean@v2"],
            ["scheduler", "revoke the credentials of bob"],
        ]
    );
}

#[test]
fn status_and_page_have_no_file_name_of_a_restricted_dataset() {
    let cluster = start_restricted(1, &generate_bytes(1, 1000));
    let fetch_pages = |path: &str| {
        let address = cluster.find_http_address(&cluster.find_leader());
        fetch_page(&address, path)
    };
    let get_status = |name: &str| {
        let command = format!("status --json --config {name}.toml");
        cluster.cep(&command).run().stdout
    };
    std::fs::remove_dir_all(cluster.get_path("parts")).unwrap();
    wait_until("the lost file", || get_status("ann").contains(FILE_NAME));

    let mut outputs = vec![get_status("eve"), fetch_pages("/"), fetch_pages("/metrics")];
    for command in ["status", "ls --json", "ls --node node-0", "log"] {
        let outcome = cluster.cep(&format!("{command} --config eve.toml")).run();
        outputs.push(outcome.to_string());
    }
    for output in outputs {
        assert!(!output.contains(FILE_NAME), "{output}");
    }
    set_readers(&cluster, "all");
    wait_until("the file on the page", || {
        fetch_pages("/").contains(FILE_NAME)
    });
}

#[test]
fn removal_of_a_reader_ends_its_download_and_a_new_grant_resumes_it() {
    let content = generate_bytes(1, 40_000_000);
    let cluster = start_restricted(1, &content);
    let command = "get ocean@v1 --json --config ann.toml --output output";
    let mut worker = cluster
        .cep(&format!("{command} --download-limit 100kB"))
        .spawn();
    worker.wait_for_acknowledgement();

    set_readers(&cluster, "eve");

    let outcome = worker.wait().expect_status(1);
    assert!(outcome.stderr.contains(DENIAL), "{outcome}");
    cluster.cep(command).expect_failure(1, &[DENIAL]);
    set_readers(&cluster, "ann");
    cluster.cep(command).expect_success();
    crate::harness::assert_content(&cluster.get_path("output"), &content);
}
