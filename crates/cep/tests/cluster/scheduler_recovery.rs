//! Scheduler replicas that return with an empty, old or corrupt disk, or do not return.

use std::fs;
use std::io::Read;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use cep_layout::NodeId;
use cep_messages::admin::{ATTACHMENT_PERIOD, AdminCall};
use cep_messages::session::{FromScheduler, MAX_FRAME_BYTES};
use cep_peer::{Client, Destination, Query, SchedulerClient};
use cep_transport::{Config, Endpoint, Service, tunnel::open_tunnel};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, TIMEOUT, Worker, assert_content, flip_byte, wait_for, wait_until};

pub const WITH_SCHEDULER_CONFIG: &str = "--config cluster/scheduler.toml";
/// Several election timeouts.
const OBSERVATION_DURATION: Duration = Duration::from_secs(4);

/// Starts a cluster with one node and the sealed version `ocean@v1`.
pub fn start_cluster(scheduler_count: usize) -> Cluster {
    let cluster = Cluster::start_with(&format!("--nodes 1 --schedulers {scheduler_count}"));
    publish_version(&cluster, "ocean@v1");
    cluster
}

/// Seals a version whose only file contains the version's name.
pub fn publish_version(cluster: &Cluster, version: &str) {
    cluster.publish_part(version, "a", 0, version.as_bytes(), 0..version.len());
    cluster.cep(&format!("seal {version}")).expect_success();
}

#[track_caller]
pub fn assert_readable(cluster: &Cluster, version: &str) {
    let output = format!("output-{}", rand::random::<u64>());
    cluster
        .cep(&format!("get {version} --output {output}"))
        .expect_success();
    assert_content(&cluster.get_path(output), version.as_bytes());
}

/// Returns the names of all `N` replicas, the leader first.
pub fn list_replicas<const N: usize>(cluster: &Cluster) -> [String; N] {
    let leader = cluster.find_leader();
    let mut names = std::array::from_fn(|index| format!("scheduler-{index}"));
    names.sort_by_key(|name| *name != leader);
    names
}

pub fn get_replica_status(cluster: &Cluster, name: &str) -> Value {
    let outcome = cluster
        .cep(&format!("status --json {WITH_SCHEDULER_CONFIG}"))
        .run();
    let status = outcome.parse_last_line();
    let mut replicas = status["schedulers"].as_array().unwrap().iter();
    replicas
        .find(|replica| replica["name"] == name)
        .unwrap()
        .clone()
}

/// Starts one replica, unlike `Cluster::restart_missing`. It is killed when the result is dropped.
pub fn start_replica(cluster: &Cluster, name: &str, options: &str) -> Worker {
    let arguments =
        format!("--name {name} --data cluster/{name} {WITH_SCHEDULER_CONFIG} {options}");
    cluster.cep(&format!("scheduler {arguments}")).spawn()
}

pub fn wait_until_caught_up(cluster: &Cluster, name: &str) {
    let get_index = |name: &str| get_replica_status(cluster, name)["applied_index"].as_u64();
    let leader_index = wait_for("the leader's index", || get_index(&cluster.find_leader()));
    wait_until(&format!("catch-up of {name}"), || {
        get_index(name) >= Some(leader_index)
    });
}

pub fn remove_disk(cluster: &Cluster, name: &str) {
    fs::remove_dir_all(cluster.get_path(format!("cluster/{name}"))).unwrap();
}

/// Copies the data directory of the running replica `name` to `backup`.
fn back_up_disk(cluster: &Cluster, name: &str) {
    cluster
        .build_script(&format!("cp -r cluster/{name} backup"))
        .expect_success();
}

fn restore_disk(cluster: &Cluster, name: &str) {
    remove_disk(cluster, name);
    fs::rename(
        cluster.get_path("backup"),
        cluster.get_path(format!("cluster/{name}")),
    )
    .unwrap();
}

/// Asserts that `name` waits for exactly `awaited`, and that no leader appears meanwhile.
#[track_caller]
fn assert_blocked(cluster: &Cluster, name: &str, awaited: &str) {
    wait_until(
        &format!("{name} to wait for {awaited} without a leader"),
        || {
            get_replica_status(cluster, name)["awaited_replicas"] == json!([awaited])
                && cluster.get_status()["leader"].is_null()
        },
    );
    let start = Instant::now();
    while start.elapsed() < OBSERVATION_DURATION {
        assert_eq!(cluster.get_status()["leader"], Value::Null);
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn replica_with_an_empty_old_or_corrupt_disk_catches_up_and_survives_the_leader() {
    let cluster = start_cluster(3);
    for fault in ["empty", "old", "corrupt"] {
        let [leader, damaged, _] = list_replicas(&cluster);
        let version = format!("ocean@{fault}");
        if fault == "old" {
            back_up_disk(&cluster, &damaged);
        }
        publish_version(&cluster, &version);
        cluster.kill(&damaged);
        match fault {
            "empty" => remove_disk(&cluster, &damaged),
            "old" => restore_disk(&cluster, &damaged),
            _ => flip_byte(&cluster.get_path(format!("cluster/{damaged}/log")), 100),
        }

        cluster.restart_missing();
        wait_until_caught_up(&cluster, &damaged);
        cluster.kill(&leader);

        assert_readable(&cluster, &version);
        let has_corrupt_copy = cluster
            .get_path(format!("cluster/{damaged}/log.corrupt"))
            .exists();
        assert_eq!(has_corrupt_copy, fault == "corrupt");
        cluster.restart_missing();
    }
}

#[test]
fn old_disk_does_not_elect_a_lagging_replica_while_the_leader_is_down() {
    let cluster = start_cluster(3);
    let [_, _, lagging] = list_replicas(&cluster);
    cluster.send_signal(&lagging, Signal::STOP);
    let leader = cluster.find_leader();
    let mut names = list_replicas::<3>(&cluster).into_iter();
    let reverted = names
        .find(|name| *name != leader && *name != lagging)
        .unwrap();
    back_up_disk(&cluster, &reverted);
    publish_version(&cluster, "ocean@v2");
    cluster.kill(&leader);
    cluster.kill(&reverted);
    restore_disk(&cluster, &reverted);

    let _replica = start_replica(&cluster, &reverted, "");
    cluster.send_signal(&lagging, Signal::CONT);

    assert_blocked(&cluster, &reverted, &leader);
    let _former_leader = start_replica(&cluster, &leader, "");
    assert_readable(&cluster, "ocean@v2");
}

#[test]
fn five_replicas_serve_without_two_and_recover_two_empty_disks() {
    let cluster = start_cluster(5);
    let [first, second, third, fourth, _] = list_replicas(&cluster);
    for name in [&first, &second] {
        cluster.kill(name);
        remove_disk(&cluster, name);
    }
    publish_version(&cluster, "ocean@v2");

    // The first recovers through the leader's commit, since the second cannot reply yet.
    let _replicas = [&first, &second].map(|name| {
        let replica = start_replica(&cluster, name, "");
        wait_until_caught_up(&cluster, name);
        replica
    });
    cluster.kill(&third);
    cluster.kill(&fourth);

    assert_readable(&cluster, "ocean@v1");
    assert_readable(&cluster, "ocean@v2");
}

#[test]
fn restart_of_every_replica_keeps_the_catalog() {
    for scheduler_count in [1, 3] {
        let cluster = start_cluster(scheduler_count);
        (0..scheduler_count).for_each(|index| cluster.kill(&format!("scheduler-{index}")));
        if scheduler_count > 1 {
            remove_disk(&cluster, "scheduler-0");
        }

        cluster.restart_missing();

        assert_readable(&cluster, "ocean@v1");
    }
}

#[test]
fn compacted_log_reaches_an_empty_replica_as_a_snapshot() {
    let cluster = start_cluster(3);
    let names = list_replicas::<3>(&cluster);
    names.iter().for_each(|name| cluster.kill(name));
    let [first, second, third] = names
        .each_ref()
        .map(|name| start_replica(&cluster, name, "--snapshot-threshold 1"));
    // Each request adds two entries, and compaction retains 64.
    (0..60).for_each(|_| assert_readable(&cluster, "ocean@v1"));
    drop(third);
    remove_disk(&cluster, &names[2]);

    // The leader must notice that its snapshot is corrupt, and build another.
    for name in &names[..2] {
        flip_byte(&cluster.get_path(format!("cluster/{name}/snapshot")), 200);
    }

    // At the default threshold this replica builds no snapshot of its own.
    let third = start_replica(&cluster, &names[2], "");
    wait_until_caught_up(&cluster, &names[2]);
    assert!(
        cluster
            .get_path(format!("cluster/{}/snapshot", names[2]))
            .exists()
    );

    // Only the installed snapshot is left as a source of the catalog.
    drop((first, second, third));
    names[..2]
        .iter()
        .for_each(|name| remove_disk(&cluster, name));
    cluster.restart_missing();
    assert_readable(&cluster, "ocean@v1");
}

#[test]
fn override_states_the_risk_and_then_ends_the_wait_for_a_lost_replica() {
    let cluster = start_cluster(3);
    let [lost, restarted, other] = list_replicas(&cluster);
    cluster.kill(&lost);
    cluster.kill(&restarted);
    let _replica = start_replica(&cluster, &restarted, "");
    assert_blocked(&cluster, &restarted, &lost);
    let command = format!("recover --without {lost}");
    let status = cluster.cep("status").run();
    assert!(
        status.stdout.contains(&format!("cep {command}")),
        "{status}"
    );

    let confirmed = format!("{command} --accept-data-loss");
    cluster
        .cep(&confirmed)
        .expect_failure(2, &["requires a scheduler credential"]);
    cluster
        .cep(&format!("{command} {WITH_SCHEDULER_CONFIG}"))
        .expect_failure(2, &["can lose data"]);
    cluster
        .cep(&format!(
            "{confirmed} --without {other} {WITH_SCHEDULER_CONFIG}"
        ))
        .expect_failure(2, &["a majority is required"]);
    assert_eq!(cluster.get_status()["leader"], Value::Null);
    cluster
        .cep(&format!("{confirmed} {WITH_SCHEDULER_CONFIG}"))
        .expect_success();

    assert_readable(&cluster, "ocean@v1");
}

/// Gives the replica `name` a free port in `config`, and returns the command that commits the move.
pub fn move_replica(config: &mut Config, name: &str) -> String {
    let mut entries = config.schedulers.iter_mut();
    let entry = entries.find(|entry| entry.name == name).unwrap();
    let host = entry.address.parse::<SocketAddr>().unwrap().ip();
    let listener = TcpListener::bind((host, 0)).unwrap();
    entry.address = listener.local_addr().unwrap().to_string();
    format!("replace-scheduler {entry} {WITH_SCHEDULER_CONFIG}")
}

#[tokio::test(flavor = "multi_thread")]
async fn running_client_and_node_find_replaced_followers_after_the_loss_of_the_leader() {
    let cluster = start_cluster(3);
    let [leader, followers @ ..] = list_replicas::<3>(&cluster);
    let paths =
        ["cluster/scheduler.toml", "cluster/cluster.toml"].map(|path| cluster.get_path(path));
    let [mut config, mut client_config] = paths.each_ref().map(|path| Config::load(path).unwrap());
    let client = Client::new(client_config.clone()).unwrap();
    let _replacements = followers.map(|name| {
        cluster.kill(&name);
        cluster
            .cep(&move_replica(&mut config, &name))
            .expect_success();
        client_config.schedulers.clone_from(&config.schedulers);
        config.save(&paths[0]).unwrap();
        client_config.save(&paths[1]).unwrap();
        remove_disk(&cluster, &name);
        let replacement = start_replica(&cluster, &name, "");
        wait_until_caught_up(&cluster, &name);
        replacement
    });
    client.list_versions().await.unwrap();

    cluster.kill(&leader);

    publish_version(&cluster, "ocean@v2");
    let query = Query {
        version: "ocean@v2".parse().unwrap(),
        paths: Vec::new(),
        patterns: Vec::new(),
    };
    let summary = client.download(query, Destination::Memory).await.unwrap();
    assert_eq!(summary.received_bytes, "ocean@v2".len() as u64);
}

#[test]
fn replacement_at_a_new_address_joins_and_the_old_replica_exits() {
    let cluster = start_cluster(3);
    let [leader, replaced, _] = list_replicas(&cluster);
    let config_path = cluster.get_path("cluster/scheduler.toml");
    let mut config = Config::load(&config_path).unwrap();
    config.save(cluster.get_path("old.toml")).unwrap();
    let command = move_replica(&mut config, &replaced);
    cluster.cep(&command).expect_failure(2, &["still running"]);

    cluster.kill(&replaced);
    cluster.cep(&command).expect_success();
    config.save(&config_path).unwrap();
    fs::rename(
        cluster.get_path(format!("cluster/{replaced}")),
        cluster.get_path("old-disk"),
    )
    .unwrap();
    let _replacement = start_replica(&cluster, &replaced, "");
    cluster
        .cep(&format!(
            "scheduler --name {replaced} --data old-disk --config old.toml"
        ))
        .expect_failure(1, &["has been replaced"]);

    wait_until_caught_up(&cluster, &replaced);
    cluster.kill(&leader);
    // The client and the node still have the old address in their configurations.
    publish_version(&cluster, "ocean@v2");
    assert_readable(&cluster, "ocean@v1");
}

#[test]
fn replica_at_its_descriptor_limit_closes_clients_and_still_serves_other_replicas() {
    let cluster = start_cluster(3);
    let [_, limited, restarted] = list_replicas(&cluster);
    cluster.kill(&limited);
    let script = format!(
        "ulimit -n 256; exec cep scheduler --name {limited} --data cluster/{limited} {WITH_SCHEDULER_CONFIG}"
    );
    let _limited = cluster.build_script(&script).spawn();
    wait_until_caught_up(&cluster, &limited);
    let status = get_replica_status(&cluster, &limited);
    let connect = |_| TcpStream::connect(status["address"].as_str().unwrap()).unwrap();
    let mut sockets: Vec<_> = (0..300).map(connect).collect();

    let mut last_socket = sockets.pop().unwrap();
    last_socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(last_socket.read(&mut [0]).unwrap(), 0);
    // `cep status` has priority over other clients.
    wait_until_caught_up(&cluster, &limited);

    // This recovery needs a reply or an acknowledgement from the limited replica.
    cluster.kill(&restarted);
    let _restarted = start_replica(&cluster, &restarted, "");
    wait_until_caught_up(&cluster, &restarted);
    drop(sockets);
    wait_until_caught_up(&cluster, &limited);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_leader_does_not_forget_a_node_that_is_about_to_attach() {
    let cluster = start_cluster(3);
    let node_id = cluster.get_status()["nodes"][0]["id"].clone();
    let node = NodeId(u64::from_str_radix(node_id.as_str().unwrap(), 16).unwrap());
    let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
    let client = SchedulerClient::new(&config).unwrap();
    let [leader, _, _] = list_replicas(&cluster);
    cluster.send_signal("node-0", Signal::STOP);
    let started_at = Instant::now();
    cluster.kill(&leader);

    let result = client.call_admin(AdminCall::ForgetNode(node)).await;

    cluster.send_signal("node-0", Signal::CONT);
    result.unwrap();
    assert!(started_at.elapsed() >= ATTACHMENT_PERIOD);
}

#[test]
fn scheduler_refuses_a_wrong_name_role_or_data_directory() {
    let cluster = Cluster::start(1);
    let run_scheduler = |arguments: &str| cluster.cep(&format!("scheduler {arguments}"));
    let as_first = format!("--name scheduler-0 {WITH_SCHEDULER_CONFIG}");
    run_scheduler("--name scheduler-0 --data new")
        .expect_failure(2, &["requires a scheduler credential"]);
    run_scheduler(&format!("--name other --data new {WITH_SCHEDULER_CONFIG}"))
        .expect_failure(2, &["not in the configuration"]);
    run_scheduler(&format!("{as_first} --data new")).expect_failure(1, &["cannot listen"]);
    run_scheduler(&format!("{as_first} --data cluster/scheduler-0"))
        .expect_failure(1, &["another scheduler process"]);
    cluster.kill("scheduler-1");
    run_scheduler(&format!("{as_first} --data cluster/scheduler-1"))
        .expect_failure(1, &["belongs to replica \"scheduler-1\""]);
}

#[tokio::test(flavor = "multi_thread")]
async fn follower_opens_a_tunnel_only_to_the_leader() {
    let cluster = Cluster::start(0);
    let [leader, follower, other] = list_replicas(&cluster);
    let status = get_replica_status(&cluster, &follower);
    let address = status["address"].as_str().unwrap();
    for name in [&follower, &other, "unknown"] {
        assert!(open_tunnel(address, name).await.is_err(), "{name}");
    }

    let socket = open_tunnel(address, &leader).await.unwrap();

    let config = Config::load(cluster.get_path("cluster/reader.toml")).unwrap();
    let endpoint = Endpoint::new(&config).unwrap();
    let connection = endpoint
        .start_tls(socket, Service::Session, MAX_FRAME_BYTES)
        .await;
    let message = connection.unwrap().reader.read().await.unwrap();
    assert!(matches!(message, FromScheduler::Leadership(leadership) if leadership.is_serving));
}
