//! Clusters whose schedulers have returned to a backup.

use std::collections::BTreeSet;
use std::fs;

use cep_transport::Config;

use crate::harness::{Cluster, wait_until};
use crate::scheduler_recovery::{
    assert_readable, list_replicas, move_replica, publish_version, remove_disk, start_cluster,
    start_replica, wait_until_caught_up,
};

const NAMES: [&str; 3] = ["scheduler-0", "scheduler-1", "scheduler-2"];

fn stop_replicas(cluster: &Cluster) {
    NAMES.iter().for_each(|name| cluster.kill(name));
}

/// Stops all replicas, and copies their directories into the directory `label`.
fn back_up_replicas(cluster: &Cluster, label: &str) {
    stop_replicas(cluster);
    let script = format!("mkdir {label} && cp -r cluster/scheduler-? {label}");
    cluster.build_script(&script).expect_success();
}

fn restore_replicas(cluster: &Cluster, label: &str, names: &[&str]) {
    for name in names {
        remove_disk(cluster, name);
        let script = format!("cp -r {label}/{name} cluster");
        cluster.build_script(&script).expect_success();
    }
}

/// Returns a cluster with stopped replicas, which have sealed `ocean@new` after a restore. The backup
/// `abandoned` precedes that restore, and has a higher term.
fn create_restored_cluster() -> Cluster {
    let cluster = start_cluster(3);
    back_up_replicas(&cluster, "restored");
    for _ in 0..3 {
        cluster.restart_missing();
        stop_replicas(&cluster);
    }
    cluster.restart_missing();
    publish_version(&cluster, "ocean@abandoned");
    NAMES
        .iter()
        .for_each(|name| wait_until_caught_up(&cluster, name));
    back_up_replicas(&cluster, "abandoned");
    restore_replicas(&cluster, "restored", &NAMES);
    cluster.restart_missing();
    publish_version(&cluster, "ocean@new");
    NAMES
        .iter()
        .for_each(|name| wait_until_caught_up(&cluster, name));
    stop_replicas(&cluster);
    cluster
}

#[test]
fn one_disk_from_before_a_restore_is_moved_aside_and_catches_up() {
    let cluster = create_restored_cluster();
    restore_replicas(&cluster, "abandoned", &NAMES[..1]);

    cluster.restart_missing();

    assert_readable(&cluster, "ocean@new");
    let mut entries = fs::read_dir(cluster.get_path("cluster/scheduler-0")).unwrap();
    assert!(entries.any(|entry| entry.unwrap().path().join("log").exists()));
    stop_replicas(&cluster);
    NAMES[1..]
        .iter()
        .for_each(|name| remove_disk(&cluster, name));
    cluster.restart_missing();
    assert_readable(&cluster, "ocean@new");
}

#[test]
fn version_that_is_created_at_the_same_log_index_after_a_restore_gets_another_id() {
    let cluster = start_cluster(1);
    let list_ids = || {
        let entries = fs::read_dir(cluster.get_path("cluster/node-0/versions")).unwrap();
        BTreeSet::from_iter(entries.map(|entry| entry.unwrap().file_name()))
    };
    cluster.kill(NAMES[0]);
    cluster
        .build_script("mkdir backup && cp -r cluster/scheduler-0 backup")
        .expect_success();

    for version in ["ocean@lost", "ocean@new"] {
        let previous_ids = list_ids();
        cluster.restart_missing();
        publish_version(&cluster, version);
        assert_eq!(list_ids().difference(&previous_ids).count(), 1);
        cluster.kill(NAMES[0]);
        restore_replicas(&cluster, "backup", &NAMES[..1]);
    }
}

#[test]
fn majority_of_disks_from_before_a_restore_does_not_overwrite_the_survivor() {
    let cluster = create_restored_cluster();
    restore_replicas(&cluster, "abandoned", &NAMES[1..]);

    let replicas = NAMES.map(|name| start_replica(&cluster, name, ""));

    wait_until("three reports of the divergence", || {
        let status = cluster.cep("status").run().stdout;
        status.matches("its log has diverged").count() == 3
    });
    drop(replicas);
    NAMES[1..]
        .iter()
        .for_each(|name| remove_disk(&cluster, name));
    cluster.restart_missing();
    assert_readable(&cluster, "ocean@new");
}

#[test]
fn replaced_leader_returns_to_its_former_address_in_a_rebuild() {
    let cluster = start_cluster(3);
    let [moved, survivor, lost] = list_replicas(&cluster);
    let mut config = Config::load(cluster.get_path("cluster/scheduler.toml")).unwrap();
    cluster.kill(&moved);
    // The command must wait for the election.
    cluster
        .cep(&move_replica(&mut config, &moved))
        .expect_success();
    wait_until_caught_up(&cluster, &survivor);
    cluster.kill(&survivor);
    cluster.kill(&lost);
    remove_disk(&cluster, &moved);
    remove_disk(&cluster, &lost);

    cluster.restart_missing();

    assert_readable(&cluster, "ocean@v1");
}

#[test]
fn only_a_backup_from_after_a_move_returns_to_the_former_address() {
    let cluster = start_cluster(3);
    let [_, moved, _] = list_replicas(&cluster);
    let mut config = Config::load(cluster.get_path("cluster/scheduler.toml")).unwrap();
    cluster.kill(&moved);
    cluster
        .cep(&move_replica(&mut config, &moved))
        .expect_success();
    config.save(cluster.get_path("moved.toml")).unwrap();
    let command = format!("scheduler --name {moved} --data successor/{moved} --config moved.toml");
    let successor = cluster.cep(&command).spawn();
    wait_until("the successor's recovery", || {
        let status = cluster.cep("status --config moved.toml").run().stdout;
        status.matches("follower").count() == 2
    });
    publish_version(&cluster, "ocean@v2");
    drop(successor);
    let others = NAMES.into_iter().filter(|name| *name != moved);
    others.clone().for_each(|name| cluster.kill(name));
    let _others = Vec::from_iter(others.map(|name| start_replica(&cluster, name, "")));

    let command =
        format!("scheduler --name {moved} --data cluster/{moved} --config cluster/scheduler.toml");
    cluster
        .cep(&command)
        .expect_failure(1, &["has been replaced", "empty data directory"]);
    restore_replicas(&cluster, "successor", &[&moved]);
    let _returned = cluster.cep(&command).spawn();

    wait_until_caught_up(&cluster, &moved);
    assert_readable(&cluster, "ocean@v2");
}
