//! Faults of scheduler replicas.

use std::fs;
use std::time::Duration;

use anyhow::Context;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::cluster::{Cluster, Disruption, find_free_address};
use super::damage::Damage;
use super::overload::choose_core_fraction;
use super::steps::{Episode, choose_weighted};
use crate::blackbox::cli::{retry_operation, run_command};
use crate::blackbox::record::Effect;
use crate::blackbox::service::Service;

/// A majority of running replicas must have a leader within this time.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(15);
const DISRUPTIONS: [(u32, Disruption); 4] = [
    (4, Disruption::Kill),
    (2, Disruption::Pause),
    (2, Disruption::Partition),
    (1, Disruption::OneWayPartition),
];
const EPISODES: [(u32, Episode); 12] = [
    (12, disrupt_leader),
    (4, disrupt_minority),
    (4, replace_disk),
    (4, replace_disk_and_kill_leader),
    (3, damage_disk),
    (3, restart_all),
    (1, cut_leader_from_replicas),
    (1, jump_clock),
    (2, fill_disk),
    (1, move_replica),
    (1, override_recovery),
    (2, starve_replicas),
];

/// Runs one random episode, then requires a leader and lets restarted replicas recover.
pub fn run_episode(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    cluster.sleep_randomly(rng, 0.5..3.0);
    run_exclusively(cluster, || choose_weighted(rng, &EPISODES)(cluster, rng))
}

/// Runs `action` as the only fault of the schedulers, and waits until they have recovered.
pub fn run_exclusively(
    cluster: &Cluster,
    action: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let _lock = cluster.scheduler_lock.lock();
    cluster
        .schedulers
        .iter()
        .try_for_each(Service::restart_after_crash)?;
    action()?;
    cluster
        .find_leader(ELECTION_TIMEOUT)
        .context("no leader after all faults had ended")?;
    cluster.sleep(Duration::from_secs(2));
    Ok(())
}

/// Returns the replicas with the leader first, and the followers in random order.
pub fn list_replicas<'a>(
    cluster: &'a Cluster,
    rng: &mut StdRng,
) -> anyhow::Result<Vec<&'a Service>> {
    let mut replicas: Vec<&Service> = cluster.schedulers.iter().collect();
    replicas.swap(0, cluster.find_leader(ELECTION_TIMEOUT)?);
    replicas[1..].shuffle(rng);
    Ok(replicas)
}

/// Applies `disruption` to all `replicas` while `action` runs.
pub fn disrupt_all(
    cluster: &Cluster,
    replicas: &[&Service],
    disruption: Disruption,
    action: &mut dyn FnMut() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let Some((first, others)) = replicas.split_first() else {
        return action();
    };
    cluster.disrupt_service(first, "scheduler", disruption, || {
        disrupt_all(cluster, others, disruption, action)
    })
}

/// The load is continuous, so the leader always has assignments out. It comes back afterwards.
fn disrupt_leader(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let (leader, disruption) = (
        list_replicas(cluster, rng)?[0],
        choose_weighted(rng, &DISRUPTIONS),
    );
    cluster.disrupt_service(leader, "leader", disruption, || {
        cluster.wait_during_fault(rng, 0.03)
    })
}

/// Removes 1 of 3 or 2 of 5 replicas, the leader included, and requires a new leader meanwhile.
fn disrupt_minority(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let replicas = list_replicas(cluster, rng)?;
    let minority = &replicas[..replicas.len() / 2];
    disrupt_all(
        cluster,
        minority,
        choose_weighted(rng, &DISRUPTIONS),
        &mut || {
            retry_operation(ELECTION_TIMEOUT, || {
                let leader = cluster.cli.get_leader(&cluster.operator)?;
                anyhow::ensure!(
                    minority.iter().all(|replica| replica.host.name != leader),
                    "{leader} leads"
                );
                Ok(())
            })
            .context("no new leader after the loss of a minority")?;
            cluster.wait_during_fault(rng, 0.1)
        },
    )
}

/// The leader, or every replica, has a fraction of a core.
fn starve_replicas(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    fn starve_all(
        cluster: &Cluster,
        replicas: &[&Service],
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        let Some((first, others)) = replicas.split_first() else {
            return cluster.wait_during_fault(rng, 0.3);
        };
        cluster.starve_service(first, "scheduler", choose_core_fraction(rng), || {
            starve_all(cluster, others, rng)
        })
    }
    let replicas = list_replicas(cluster, rng)?;
    let starved_count = if rng.random() { 1 } else { replicas.len() };
    starve_all(cluster, &replicas[..starved_count], rng)
}

/// Workers and holders still reach the leader, but the other replicas do not.
fn cut_leader_from_replicas(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let Some(network) = &cluster.network else {
        return Ok(());
    };
    let replicas = list_replicas(cluster, rng)?;
    let _fault = cluster.begin_fault("leader_cut_from_replicas", &replicas[0].host, Effect::Down);
    let cut_link =
        |replica: &&Service| network.partition_host(&replicas[0].host, Some(&replica.host));
    let _rules = replicas[1..]
        .iter()
        .map(cut_link)
        .collect::<anyhow::Result<Vec<_>>>()?;
    cluster.wait_during_fault(rng, 0.3)
}

/// A whole-cluster restart, which sometimes outlasts the time in which workers exit with `retry`.
fn restart_all(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let replicas = list_replicas(cluster, rng)?;
    disrupt_all(cluster, &replicas, Disruption::Kill, &mut || {
        cluster.wait_during_fault(rng, 0.15)
    })
}

/// Any replica, possibly the leader, returns with an empty or an old disk.
fn replace_disk(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let replica = &cluster.schedulers[rng.random_range(0..cluster.schedulers.len())];
    cluster.disrupt_service(replica, "scheduler", Disruption::Kill, || {
        revert_disk(cluster, replica, rng)
    })
}

/// Requests are committed on a bare majority. One of its members then loses them and the leader
/// dies, so that an election among the remaining replicas could lose acknowledged requests.
fn replace_disk_and_kill_leader(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let replicas = list_replicas(cluster, rng)?;
    let (leader, reverted, lagging) = (
        replicas[0],
        replicas[1],
        &replicas[replicas.len() / 2 + 1..],
    );
    let mut faults = Vec::new();
    disrupt_all(cluster, lagging, Disruption::Partition, &mut || {
        cluster.sleep_randomly(rng, 1.5..3.0);
        faults.push(cluster.begin_fault("scheduler_kill", &reverted.host, Effect::Down));
        faults.push(cluster.begin_fault("leader_kill", &leader.host, Effect::Down));
        reverted.kill();
        leader.kill();
        revert_disk(cluster, reverted, rng).and(reverted.start())
    })?;
    cluster.sleep_randomly(rng, 3.0..6.0);
    leader.start()
}

fn damage_disk(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let replica = &cluster.schedulers[rng.random_range(0..cluster.schedulers.len())];
    let damage = Damage::choose(rng);
    let _fault = cluster.begin_fault(
        &format!("scheduler_state_{damage}"),
        &replica.host,
        Effect::Down,
    );
    replica.kill();
    damage
        .apply_to_directory(&replica.get_data_directory(), rng)
        .and(replica.start())
}

fn jump_clock(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    cluster.jump_clock(list_replicas(cluster, rng)?[0], "scheduler", rng)
}

/// The replica is documented to exit, and to continue from its files once there is space again.
fn fill_disk(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let Some(replica) = cluster.choose_fillable(&cluster.schedulers, rng) else {
        return Ok(());
    };
    let _fault = cluster.begin_fault("scheduler_disk_full", &replica.host, Effect::Down);
    cluster.fill_disk(replica, rng, |rng| {
        cluster.sleep_randomly(rng, 3.0..8.0);
        replica.discard_process();
        Ok(())
    })?;
    replica.start()
}

/// Replaces any replica by an empty one at a new address. No other process is restarted.
fn move_replica(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let replica = &cluster.schedulers[rng.random_range(0..cluster.schedulers.len())];
    let (cli, name) = (&cluster.cli, &replica.host.name);
    let old_address = cli.get_scheduler_address(&cluster.operator, name)?;
    let new_address = find_free_address(&replica.host)?;
    let _fault = cluster.begin_fault("scheduler_replaced", &replica.host, Effect::Down);
    replica.kill();
    fs::remove_dir_all(replica.get_data_directory())?;
    run_procedure(
        cluster,
        &["replace-scheduler", &format!("{name}={new_address}")],
    )
    .and_then(|()| cli.replace_address(&old_address, &new_address))
    .and(replica.start())
}

/// All replicas stop, and the others start a new epoch without a minority. They are intact, so that
/// nothing may be lost. Each excluded replica returns with an empty disk or one of the former epoch.
fn override_recovery(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let mut replicas: Vec<&Service> = cluster.schedulers.iter().collect();
    replicas.shuffle(rng);
    let (lost, survivors) = replicas.split_at(replicas.len() / 2);
    let mut arguments = vec!["recover", "--accept-data-loss"];
    arguments.extend(
        lost.iter()
            .flat_map(|replica| ["--without", &replica.host.name]),
    );
    disrupt_all(cluster, lost, Disruption::Kill, &mut || {
        let begin_wait = |replica: &&Service| {
            cluster.begin_fault("scheduler_awaits_override", &replica.host, Effect::Down)
        };
        let faults: Vec<_> = survivors.iter().map(begin_wait).collect();
        survivors.iter().for_each(|replica| replica.kill());
        survivors.iter().try_for_each(|replica| replica.start())?;
        cluster.sleep_randomly(rng, 0.5..3.0);
        run_procedure(cluster, &arguments)?;
        drop(faults);
        cluster
            .find_leader(ELECTION_TIMEOUT)
            .context("no leader after the override")?;
        cluster.sleep_randomly(rng, 1.0..4.0);
        let mut emptied = lost.iter().filter(|_| rng.random_bool(0.5));
        emptied.try_for_each(|replica| Ok(fs::remove_dir_all(replica.get_data_directory())?))
    })
}

/// Runs an operator's command with the scheduler credential until it succeeds.
fn run_procedure(cluster: &Cluster, arguments: &[&str]) -> anyhow::Result<()> {
    let run = || {
        run_command(
            &cluster.operator,
            &mut cluster.cli.build_command("scheduler", arguments),
        )
    };
    retry_operation(ELECTION_TIMEOUT, run).map(drop)
}

/// Replaces the disk of the stopped `replica` with nothing, or with its state before the last call.
fn revert_disk(cluster: &Cluster, replica: &Service, rng: &mut StdRng) -> anyhow::Result<()> {
    let data_directory = replica.get_data_directory();
    let (old_disk, current_disk) = (
        replica.directory.join("old-disk"),
        replica.directory.join("current-disk"),
    );
    let is_old = old_disk.exists() && rng.random_bool(0.7);
    let kind = if is_old {
        "scheduler_old_disk"
    } else {
        "scheduler_empty_disk"
    };
    let _fault = cluster.begin_fault(kind, &replica.host, Effect::Down);
    fs::rename(&data_directory, &current_disk)?;
    if is_old {
        fs::rename(&old_disk, &data_directory)?;
    } else if old_disk.exists() {
        fs::remove_dir_all(&old_disk)?;
    }
    Ok(fs::rename(current_disk, old_disk)?)
}
