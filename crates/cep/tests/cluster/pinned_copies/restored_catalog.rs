//! What nodes keep and record when the schedulers are restored from backups.

use std::time::Duration;

use super::*;

/// Runs the shell command `script` in the directory of the stopped cluster, and starts it again.
fn run_while_stopped(cluster: &Cluster, script: &str) {
    cluster.cep("cluster down cluster").expect_success();
    cluster
        .build_script(&format!("cd cluster && {script}"))
        .expect_success();
    cluster.restart_missing();
}

fn create_backup(cluster: &Cluster, name: &str) {
    run_while_stopped(cluster, &format!("cp -a scheduler-0 ../{name}"));
}

fn restore_backup(cluster: &Cluster, name: &str) {
    run_while_stopped(
        cluster,
        &format!("rm -r scheduler-0 && cp -a ../{name} scheduler-0"),
    );
}

fn start_cluster() -> (Cluster, Vec<u8>) {
    (
        Cluster::start_with("--schedulers 1 --nodes 2"),
        generate_bytes(1, 100_000),
    )
}

fn publish_file(cluster: &Cluster, node_index: usize, content: &[u8]) {
    cluster.publish_part("ocean@v1", "a", node_index, content, 0..content.len());
}

fn seal_file(cluster: &Cluster, content: &[u8]) {
    publish_file(cluster, 0, content);
    cluster.cep("seal ocean@v1").expect_success();
}

fn list_orphans(cluster: &Cluster, node: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.get_path(format!("cluster/{node}/orphaned")));
    entries
        .into_iter()
        .flatten()
        .map(|entry| entry.unwrap().path())
        .collect()
}

#[test]
fn earlier_removal_of_the_name_deletes_nothing_and_lost_pinned_copies_fail_a_drain() {
    let (cluster, content) = start_cluster();
    seal_file(&cluster, &content);
    cluster.cep("rm ocean@v1").expect_success();
    create_backup(&cluster, "older");
    seal_file(&cluster, &content);
    cluster.cep("drain node-0").expect_success();
    create_backup(&cluster, "newer");

    restore_backup(&cluster, "older");

    cluster
        .cep("drain node-1")
        .expect_failure(1, &["the schedulers have lost", "node-1/versions/"]);
    cluster
        .cep("drain node-0")
        .expect_failure(1, &["node-0/versions/"]);
    restore_backup(&cluster, "newer");
    cluster.kill("node-0");
    cluster.assert_download(&content);
}

#[test]
fn backup_from_before_the_seal_deletes_no_hashes_even_after_a_removal() {
    let (cluster, content) = start_cluster();
    publish_file(&cluster, 0, &content);
    create_backup(&cluster, "open");
    cluster.cep("seal ocean@v1").expect_success();
    create_backup(&cluster, "sealed");

    restore_backup(&cluster, "open");
    cluster.cep("rm ocean@v1").expect_success();
    wait_until("the release", || {
        list_node_files(&cluster, "node-0", "segments").is_empty()
    });

    restore_backup(&cluster, "sealed");
    cluster.assert_download(&content);
}

#[test]
fn two_versions_with_one_id_replace_each_other_without_loss() {
    let (cluster, content) = start_cluster();
    publish_file(&cluster, 0, &content);
    create_backup(&cluster, "open");
    cluster.cep("seal ocean@v1").expect_success();
    cluster.cep("drain node-0").expect_success();
    create_backup(&cluster, "first");
    restore_backup(&cluster, "open");
    cluster.cep("drain node-0 --cancel").expect_success();
    publish_file(&cluster, 1, b"other");
    seal_file(&cluster, b"other");
    create_backup(&cluster, "second");
    cluster
        .cep("drain node-1")
        .expect_failure(1, &["node-1/orphaned/"]);

    for (backup, expected) in [("first", &content[..]), ("second", b"other")] {
        restore_backup(&cluster, backup);
        cluster.kill("node-0");
        cluster
            .cep(&format!("get ocean@v1 --output {backup}.bin"))
            .expect_success();
        assert_content(&cluster.get_path(format!("{backup}.bin")), expected);
    }
}

#[test]
fn draining_node_records_the_pinned_copies_and_replicas_that_a_backup_lacks() {
    for is_pinned in [true, false] {
        let (cluster, content) = start_cluster();
        seal_file(&cluster, &content);
        cluster.cep("drain node-1").expect_success();
        create_backup(&cluster, "draining");
        cluster.cep("drain node-1 --cancel").expect_success();
        if is_pinned {
            cluster.cep("drain node-0").expect_success();
        } else {
            publish_file(&cluster, 1, &content);
        }
        restore_backup(&cluster, "draining");
        cluster.kill("node-0");
        let _spare = start_node(&cluster, "spare", "");

        assert_eq!(
            run_json(&cluster, "drain node-1", 0)["copied_bytes"],
            content.len()
        );

        cluster.kill("node-1");
        cluster.assert_download(&content);
    }
}

#[test]
fn unrecorded_copies_of_a_dead_node_fail_its_drain_and_outlast_a_plain_removal() {
    let (cluster, content) = start_cluster();
    cluster.cep("drain node-1").expect_success();
    seal_file(&cluster, &content);
    let target = start_node(&cluster, "target", "");
    create_backup(&cluster, "older");
    cluster.cep("drain node-0").expect_success();
    drop(target);
    restore_backup(&cluster, "older");

    cluster
        .cep("drain target")
        .expect_failure(1, &["cannot report", "is dead"]);
    cluster.cep("rm ocean@v1").expect_success();
    let _target = start_node(&cluster, "target", "");

    wait_until("the release", || {
        list_node_files(&cluster, "target", "data").is_empty()
    });
    assert_content(
        &list_orphans(&cluster, "target")[0].join("1.data"),
        &content,
    );
}

#[test]
fn running_node_records_its_replica_again_when_a_backup_has_as_many_changes() {
    let (cluster, content) = start_cluster();
    let replace_disk = |script: &str| {
        cluster.kill("scheduler-0");
        cluster.build_script(script).expect_success();
        cluster.restart_missing();
    };
    seal_file(&cluster, &content);
    replace_disk("cp -a cluster/scheduler-0 older");
    cluster.publish_part("other@v1", "b", 0, b"other", 0..5);
    cluster.cep("seal other@v1").expect_success();
    replace_disk("mv cluster/scheduler-0 newer && mv older cluster/scheduler-0");
    publish_file(&cluster, 1, &content);
    // The polls of this time confirm the replica's record.
    std::thread::sleep(Duration::from_secs(3));

    replace_disk("rm -r cluster/scheduler-0 && mv newer cluster/scheduler-0");

    cluster.kill("node-0");
    cluster.assert_download(&content);
}

#[test]
fn drain_outlasts_a_removal_a_new_id_and_a_restore_until_it_is_cancelled() {
    let (cluster, content) = start_cluster();
    seal_file(&cluster, &content);
    create_backup(&cluster, "backup");
    let get_id = || {
        let status = wait_for("node-0", || find_node_status(&cluster, "node-0"));
        status["id"].as_str().unwrap().to_owned()
    };
    let publish = || cluster.cep("publish new@v1 parts/0 --node cluster/node-0");
    let assert_draining = || {
        wait_until("the drain", || {
            find_node_status(&cluster, "node-0").is_some_and(|node| node["is_draining"] == true)
        });
        publish().expect_failure(2, &["is draining"]);
    };
    let stop_and_forget = |id: &str| {
        cluster.kill("node-0");
        wait_until("the death", || {
            find_node_status(&cluster, "node-0").is_none()
        });
        cluster.cep(&format!("forget-node {id}")).expect_success();
    };
    cluster.cep("drain node-0").expect_success();

    stop_and_forget(&get_id());
    cluster.restart_missing();
    assert_draining();

    let first_id = get_id();
    stop_and_forget(&first_id);
    flip_byte(&cluster.get_path("cluster/node-0/identity"), 10);
    cluster.restart_missing();
    assert_draining();
    let second_id = get_id();
    assert_ne!(second_id, first_id);

    restore_backup(&cluster, "backup");
    assert_draining();

    stop_and_forget(&second_id);
    (cluster.cep(&format!("drain {second_id} --cancel"))).expect_success();
    cluster.restart_missing();
    assert_eq!(get_id(), second_id);
    publish().expect_success();
    (cluster.cep("drain 0123456789abcdef --cancel")).expect_failure(2, &["neither registered"]);
}
