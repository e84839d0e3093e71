//! Cluster epochs: repeated recoveries, and disks from other epochs.

use std::time::Duration;

use cep_peer::Client;
use cep_transport::Config;

use crate::harness::{Cluster, wait_until};
use crate::scheduler_recovery::{
    WITH_SCHEDULER_CONFIG, assert_readable, get_replica_status, list_replicas, publish_version,
    remove_disk, start_cluster, start_replica, wait_until_caught_up,
};

/// Exceeds the clock, so two recoveries after it choose the same number.
const FUTURE_EPOCH: u64 = 4_000_000_000;

/// Returns the new epoch.
fn run_recovery(cluster: &Cluster, options: &str) -> String {
    let command = format!("recover --accept-data-loss {options} {WITH_SCHEDULER_CONFIG}");
    let stdout = cluster.cep(&command).expect_success().stdout;
    let epoch = stdout.strip_prefix("Started cluster epoch ").unwrap();
    epoch.split_once('.').unwrap().0.to_owned()
}

fn back_up_disks(cluster: &Cluster, label: &str) {
    let script = format!("mkdir {label} && cp -r cluster/scheduler-? {label}");
    cluster.build_script(&script).expect_success();
}

/// Stops the replica `name`, and gives it its backup `label`.
fn restore_disk(cluster: &Cluster, label: &str, name: &str) {
    cluster.kill(name);
    remove_disk(cluster, name);
    let script = format!("cp -r {label}/{name} cluster");
    cluster.build_script(&script).expect_success();
}

fn wait_for_refusal(cluster: &Cluster, name: &str, peer: &str, epoch: &str) {
    wait_until(&format!("the refusal of {name} by {peer}"), || {
        let status = get_replica_status(cluster, name);
        let refusal = status["epoch_refusal"].as_str().unwrap_or_default();
        refusal.starts_with(peer) && refusal.contains(&format!("has seen epoch {epoch}"))
    });
}

#[test]
fn excluded_replica_exits_and_any_disk_joins_the_latest_epoch() {
    let cluster = start_cluster(3);
    back_up_disks(&cluster, "first");
    run_recovery(&cluster, "");
    publish_version(&cluster, "ocean@v2");
    back_up_disks(&cluster, "second");
    let [_, _, excluded] = list_replicas(&cluster);
    cluster.kill(&excluded);
    let replica = start_replica(&cluster, &excluded, "");
    wait_until_caught_up(&cluster, &excluded);

    let epoch = run_recovery(&cluster, &format!("--without {excluded}"));

    let stderr = replica.wait().expect_status(1).stderr;
    assert!(
        stderr.contains(&format!("epoch {epoch} without this process")),
        "{stderr}"
    );
    cluster.restart_missing();
    for disk in ["first", "second", "empty"] {
        let [leader, follower, _] = list_replicas(&cluster);
        publish_version(&cluster, &format!("ocean@{disk}"));
        if disk == "empty" {
            cluster.kill(&follower);
            remove_disk(&cluster, &follower);
        } else {
            restore_disk(&cluster, disk, &follower);
        }
        cluster.restart_missing();
        wait_until_caught_up(&cluster, &follower);
        assert_eq!(get_replica_status(&cluster, &follower)["epoch"], epoch);
        cluster.kill(&leader);
        assert_readable(&cluster, &format!("ocean@{disk}"));
        cluster.restart_missing();
    }
    assert_readable(&cluster, "ocean@v2");
}

#[tokio::test(flavor = "multi_thread")]
async fn peers_refuse_restored_schedulers_until_those_start_a_later_epoch() {
    for replica_count in [1, 3] {
        let cluster = start_cluster(replica_count);
        let names = Vec::from_iter((0..replica_count).map(|index| format!("scheduler-{index}")));
        let restore_all = || {
            names
                .iter()
                .for_each(|name| restore_disk(&cluster, "backup", name))
        };
        let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
        let client = Client::new(config).unwrap();
        back_up_disks(&cluster, "backup");
        let after_future = format!("--after-epoch {FUTURE_EPOCH}");
        let epoch = run_recovery(&cluster, &after_future);
        publish_version(&cluster, "ocean@abandoned");
        client.list_versions().await.unwrap();

        restore_all();
        cluster.kill("node-0");
        let _replicas = Vec::from_iter(names.iter().map(|name| start_replica(&cluster, name, "")));
        let _node = cluster
            .cep("node --data cluster/node-0 --config cluster/node.toml")
            .spawn();

        // The second recovery precedes the peers' epoch, and the third has its number.
        for options in [None, Some(""), Some(&after_future)] {
            options.map(|options| run_recovery(&cluster, options));
            let leader = cluster.find_leader();
            let listing = tokio::time::timeout(Duration::from_secs(2), client.list_versions());
            assert!(listing.await.is_err(), "{options:?}");
            wait_for_refusal(&cluster, &leader, "node", &epoch);
            assert_ne!(cluster.get_status()["nodes"][0]["is_alive"], true);
        }
        let remedy = format!("--after-epoch {}", FUTURE_EPOCH + 1);
        let status = cluster.cep("status").run();
        assert!(status.stdout.contains(&remedy), "{status}");
        run_recovery(&cluster, &remedy);

        assert_eq!(client.list_versions().await.unwrap().len(), 1);
        publish_version(&cluster, "ocean@v2");
        assert_readable(&cluster, "ocean@v1");
    }
}

#[test]
fn replicas_of_two_recoveries_with_one_number_wait_for_a_third() {
    let cluster = start_cluster(3);
    let names = list_replicas::<3>(&cluster);
    let after_future = format!("--after-epoch {FUTURE_EPOCH}");
    back_up_disks(&cluster, "first");
    cluster.kill("node-0");
    let abandoned_epoch = run_recovery(&cluster, &after_future);
    back_up_disks(&cluster, "abandoned");
    names
        .iter()
        .for_each(|name| restore_disk(&cluster, "first", name));
    cluster.restart_missing();
    let epoch = run_recovery(&cluster, &after_future);
    publish_version(&cluster, "ocean@v2");
    let [_, _, conflicting] = list_replicas(&cluster);

    restore_disk(&cluster, "abandoned", &conflicting);
    let _replica = start_replica(&cluster, &conflicting, "");

    wait_for_refusal(&cluster, &conflicting, "", &epoch);
    let status = get_replica_status(&cluster, &conflicting);
    assert_eq!(status["epoch"], abandoned_epoch);
    assert_eq!(status["state"], "recovering");
    assert_readable(&cluster, "ocean@v2");
    run_recovery(&cluster, "");
    wait_until_caught_up(&cluster, &conflicting);
    assert_readable(&cluster, "ocean@v2");
}

#[test]
fn epoch_beyond_the_limit_is_refused() {
    let cluster = start_cluster(1);
    let command = format!(
        "recover --accept-data-loss --after-epoch {} {WITH_SCHEDULER_CONFIG}",
        u64::MAX
    );
    cluster
        .cep(&command)
        .expect_failure(2, &["exceed the limit"]);
    assert_eq!(get_replica_status(&cluster, "scheduler-0")["epoch"], "0");
}

#[test]
fn node_with_one_damaged_epoch_file_refuses_restored_schedulers() {
    let cluster = start_cluster(1);
    back_up_disks(&cluster, "backup");
    let epoch = run_recovery(&cluster, "");
    let mirror = cluster.get_path("cluster/node-0/cluster-epoch.mirror");
    wait_until("the node's epoch", || mirror.exists());
    cluster.kill("node-0");
    restore_disk(&cluster, "backup", "scheduler-0");

    cluster.write_file("cluster/node-0/cluster-epoch", "damaged");

    let _replica = start_replica(&cluster, "scheduler-0", "");
    let _node = (cluster.cep("node --data cluster/node-0 --config cluster/node.toml")).spawn();
    wait_for_refusal(&cluster, "scheduler-0", "node", &epoch);
}
