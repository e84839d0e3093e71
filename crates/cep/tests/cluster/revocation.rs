//! Revoked and expired credentials.

use std::time::Duration;

use cep_messages::admin::AdminCall;
use cep_messages::session::MAX_FRAME_BYTES;
use cep_peer::SchedulerClient;
use cep_transport::credentials::{DEFAULT_VALIDITY, issue_credential};
use cep_transport::{Config, Endpoint, Error, Role, Service, get_unix_milliseconds};

use crate::harness::{Cluster, Worker, generate_bytes, wait_until};
use crate::scheduler_recovery::{
    WITH_SCHEDULER_CONFIG, get_replica_status, list_replicas, remove_disk, start_replica,
};

pub const REVOKED_MESSAGE: &str = "credential has been revoked";

/// Writes the reader configuration `FILE.toml`.
pub fn issue_reader(cluster: &Cluster, name: &str, file: &str, options: &str) {
    let command = format!(
        "credential issue --role reader --name {name} --output {file}.toml \
         --config cluster/scheduler.toml {options}"
    );
    cluster.cep(&command).expect_success();
}

pub fn revoke_name(cluster: &Cluster, name: &str) {
    let command = format!("credential revoke {name} --config cluster/scheduler.toml");
    cluster.cep(&command).expect_success();
}

/// Starts a download that outlasts the test, with the configuration `FILE.toml`.
fn start_endless_worker(cluster: &Cluster, file: &str) -> Worker {
    let command =
        format!("get ocean@v1 --json --download-limit 100kB --config {file}.toml --output {file}");
    cluster.cep(&command).spawn()
}

fn get_node_address(cluster: &Cluster) -> String {
    let status = cluster.get_status();
    status["nodes"][0]["address"].as_str().unwrap().to_owned()
}

fn is_refused_by_node(cluster: &Cluster, file: &str) -> bool {
    is_refused_at(cluster, &get_node_address(cluster), file)
}

/// Returns whether the node at `address` refuses the handshake of `FILE.toml` as revoked.
fn is_refused_at(cluster: &Cluster, address: &str, file: &str) -> bool {
    let config = Config::load(cluster.get_path(format!("{file}.toml"))).unwrap();
    let connect = async {
        let endpoint = Endpoint::new(&config)?;
        let mut connection = endpoint
            .connect(address, Service::Data, MAX_FRAME_BYTES)
            .await?;
        connection.reader.read::<()>().await
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let result =
        runtime.block_on(async { tokio::time::timeout(Duration::from_secs(1), connect).await });
    matches!(result, Ok(Err(Error::CredentialRevoked)))
}

#[test]
fn revocation_ends_a_download_survives_a_restart_and_spares_a_later_credential() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(1, 40_000_000));
    issue_reader(&cluster, "leaver", "old", "");
    issue_reader(&cluster, "colleague", "other", "");
    let mut worker = start_endless_worker(&cluster, "old");
    worker.wait_for_acknowledgement();

    revoke_name(&cluster, "leaver");
    issue_reader(&cluster, "leaver", "new", "");

    let outcome = worker.wait().expect_status(1);
    assert!(outcome.stderr.contains(REVOKED_MESSAGE), "{outcome}");
    wait_until("the node's refusal", || is_refused_by_node(&cluster, "old"));
    cluster.cep("cluster down cluster").expect_success();
    cluster.restart_missing();
    wait_until("the restarted node's refusal", || {
        is_refused_by_node(&cluster, "old")
    });
    for command in ["ls", "requests", "get ocean@v1 --output again"] {
        let command = format!("{command} --config old.toml");
        cluster.cep(&command).expect_failure(1, &[REVOKED_MESSAGE]);
    }
    for file in ["new", "other"] {
        let command = format!("get ocean@v1 --config {file}.toml --output {file}");
        cluster.cep(&command).expect_success();
    }
}

#[test]
fn revocation_survives_restarts_without_a_leader() {
    let cluster = Cluster::start(1);
    let address = get_node_address(&cluster);
    issue_reader(&cluster, "leaver", "old", "");
    revoke_name(&cluster, "leaver");
    let [leader, emptied, _] = list_replicas(&cluster);
    wait_until("the node's copy of the revocation", || {
        cluster.get_path("cluster/node-0/revocations").exists()
    });
    cluster.cep("cluster down cluster").expect_success();

    let _node = (cluster.cep("node --data cluster/node-0 --config cluster/node.toml --listen"))
        .with_argument(&address)
        .spawn();
    wait_until("the node's refusal", || {
        is_refused_at(&cluster, &address, "old")
    });

    let is_refused =
        || (cluster.cep("status --config old.toml").run().stderr).contains(REVOKED_MESSAGE);
    let start_and_wait = |name: &str| {
        let replica = start_replica(&cluster, name, "");
        wait_until("the replica's start", || {
            get_replica_status(&cluster, name)["state"] == "recovering"
        });
        wait_until("the refusal of every running replica", is_refused);
        replica
    };
    let _leader = start_and_wait(&leader);
    remove_disk(&cluster, &emptied);
    start_and_wait(&emptied);
}

#[test]
fn revocation_needs_a_scheduler_credential_and_spares_the_schedulers() {
    let cluster = Cluster::start(0);
    cluster
        .cep("credential revoke reader")
        .expect_failure(1, &["requires a scheduler credential"]);
    cluster
        .cep("credential revoke scheduler --config cluster/scheduler.toml")
        .expect_failure(2, &["a scheduler runs with a credential of that name"]);
    cluster
        .cep("credential revoke a/b --config cluster/scheduler.toml")
        .expect_failure(2, &["a/b"]);
    cluster
        .cep("ls --config cluster/reader.toml")
        .expect_success();
}

#[test]
fn name_of_a_stopped_scheduler_is_refused_by_a_leader_that_has_never_seen_it() {
    let cluster = Cluster::start(0);
    let [leader, other, absent] = list_replicas(&cluster);
    let run_as_scheduler =
        |command: &str| cluster.cep(&format!("{command} {WITH_SCHEDULER_CONFIG}"));
    // `cep credential issue` would put the name into the log by itself.
    let config_path = cluster.get_path("cluster/scheduler.toml");
    let config = issue_credential(&config_path, Role::Scheduler, "host9", DEFAULT_VALIDITY);
    config
        .unwrap()
        .save(cluster.get_path("host9.toml"))
        .unwrap();
    cluster.kill(&absent);
    let command = format!("scheduler --name {absent} --data cluster/{absent} --config host9.toml");
    let replica = cluster.cep(&command).spawn();
    wait_until("the name in the log", || {
        let log = std::fs::read(cluster.get_path(format!("cluster/{other}/log"))).unwrap();
        log.windows(5).any(|bytes| bytes == b"host9")
    });
    drop(replica);
    let _replicas = [leader, other].map(|name| {
        cluster.kill(&name);
        let replica = start_replica(&cluster, &name, "");
        wait_until("the replica's start", || {
            get_replica_status(&cluster, &name)["state"] == "recovering"
        });
        replica
    });
    run_as_scheduler(&format!("recover --without {absent} --accept-data-loss")).expect_success();

    run_as_scheduler("credential revoke host9").expect_failure(2, &["a scheduler runs with"]);
}

#[test]
fn issues_and_revocations_keep_their_order_after_a_clock_was_ahead() {
    let cluster = Cluster::start(0);
    let config_path = cluster.get_path("cluster/scheduler.toml");
    let call = AdminCall::RevokeCredentials {
        name: "leaver".to_owned(),
        time: get_unix_milliseconds() + 3_600_000,
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = SchedulerClient::new(&Config::load(config_path).unwrap()).unwrap();
        client.call_admin(call).await.unwrap();
    });
    revoke_name(&cluster, "leaver");

    // This credential is dated an hour ahead of every clock.
    issue_reader(&cluster, "leaver", "new", "");
    cluster.cep("ls --config new.toml").expect_success();
    revoke_name(&cluster, "leaver");
    wait_until("the refusal", || {
        cluster
            .cep("ls --config new.toml")
            .run()
            .stderr
            .contains(REVOKED_MESSAGE)
    });
}

#[test]
fn copies_of_the_authority_key_need_no_common_clock_or_record() {
    let cluster = Cluster::start(0);
    std::fs::create_dir_all(cluster.get_path("copy/authority.times")).unwrap();
    for file in ["authority.key", "scheduler.toml"] {
        let [source, target] = ["cluster", "copy"].map(|name| cluster.get_path(name).join(file));
        std::fs::copy(source, target).unwrap();
    }
    // Like a clock that is an hour ahead.
    let future_time = (get_unix_milliseconds() + 3_600_000).to_string();
    std::fs::write(cluster.get_path("copy/authority.times/leaver"), future_time).unwrap();
    for _ in 0..2 {
        for _ in 0..3 {
            let command = "credential issue --role reader --name leaver --output leaver.toml \
                           --overwrite --config copy/scheduler.toml";
            cluster.cep(command).expect_success();
        }
        cluster.cep("ls --config leaver.toml").expect_success();
        revoke_name(&cluster, "leaver");
        wait_until("the refusal", || {
            (cluster.cep("ls --config leaver.toml").run().stderr).contains(REVOKED_MESSAGE)
        });
    }
}

#[test]
fn issue_without_schedulers_follows_the_record_unless_that_is_incomplete() {
    let cluster = Cluster::start(0);
    revoke_name(&cluster, "leaver");
    cluster.cep("cluster down cluster").expect_success();
    issue_reader(&cluster, "leaver", "new", "");

    let command = "credential issue --role reader --name leaver --output new.toml --overwrite";
    let record_path = cluster.get_path("cluster/authority.times/leaver");
    std::fs::write(&record_path, "").unwrap();
    cluster.cep(command).expect_failure(2, &["is damaged"]);
    std::fs::remove_file(&record_path).unwrap();
    cluster.cep(command).expect_failure(1, &["does not record"]);

    cluster.restart_missing();
    cluster.cep("ls --config new.toml").expect_success();
}

#[test]
fn issue_does_not_overwrite_the_authority_key_or_its_copy() {
    let cluster = Cluster::start(0);
    let key = std::fs::read(cluster.get_path("cluster/authority.key")).unwrap();
    cluster.write_file("backup", &key);

    for path in ["cluster/authority.key", "backup"] {
        let command = format!("credential issue --role reader --name a --overwrite -o {path}");
        cluster.cep(&command).expect_failure(2, &["is a PEM file"]);
        assert_eq!(std::fs::read(cluster.get_path(path)).unwrap(), key);
    }
}

#[test]
fn failed_revocation_does_not_hide_a_damaged_record() {
    let cluster = Cluster::start(0);
    revoke_name(&cluster, "leaver");
    std::fs::write(cluster.get_path("cluster/authority.times/leaver"), "x").unwrap();
    (cluster.cep("credential revoke leaver"))
        .expect_failure(1, &["requires a scheduler credential"]);
    cluster.cep("cluster down cluster").expect_success();
    (cluster.cep("credential issue --role reader --name leaver"))
        .expect_failure(2, &["is damaged"]);
}

#[test]
fn revocation_without_the_authority_key_must_be_permanent() {
    let cluster = Cluster::start(0);
    let config_path = cluster.get_path("cluster/scheduler.toml");
    std::fs::copy(config_path, cluster.get_path("copy.toml")).unwrap();
    let future_time = (get_unix_milliseconds() + 3_600_000).to_string();
    let record_path = cluster.get_path("cluster/authority.times/leaver");
    std::fs::write(record_path, future_time).unwrap();
    issue_reader(&cluster, "leaver", "old", "");

    cluster
        .cep("credential revoke leaver --config copy.toml")
        .expect_failure(2, &["authority.key", "nothing was revoked", "--permanent"]);
    cluster.cep("ls --config old.toml").expect_success();

    cluster
        .cep("credential revoke leaver --permanent --config copy.toml")
        .expect_success();
    wait_until("the refusal", || {
        (cluster.cep("ls --config old.toml").run().stderr).contains(REVOKED_MESSAGE)
    });
    revoke_name(&cluster, "leaver");
    cluster
        .cep("credential issue --role reader --name leaver")
        .expect_failure(2, &["revoked permanently"]);
}

#[test]
fn revoked_node_exits() {
    let cluster = Cluster::start(1);
    revoke_name(&cluster, "node");
    wait_until("the exit of the node", || !cluster.is_running("node-0"));
}

#[test]
fn expiry_ends_a_download() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(2, 40_000_000));
    issue_reader(&cluster, "guest", "guest", "--valid-for 5s");

    let outcome = start_endless_worker(&cluster, "guest")
        .wait()
        .expect_status(1);

    assert!(
        outcome.stderr.contains("credential has expired"),
        "{outcome}"
    );
}
