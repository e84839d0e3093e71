//! Faults of holders and of their disks.

use std::fs::{self, File};
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::cluster::{Cluster, Disruption};
use super::damage::{Damage, begin_damage, get_file_path};
use super::environment::block_reads;
use super::overload::{choose_core_fraction, run_competing_flows};
use super::placement::HOT_REGION;
use super::steps::{Episode, choose_weighted};
use super::{replica_loss, scheduler_faults, version_faults};
use crate::blackbox::dataset::{Version, flip_byte};
use crate::blackbox::network::Direction;
use crate::blackbox::record::Effect;
use crate::blackbox::service::{Service, wait_until};

const LONG_PROBABILITY: f64 = 0.2;
const SLOW_UPLOAD_LIMIT: &str = "60kB";
const UPLINK_BYTES_PER_S: u64 = 4_000_000;
/// Control traffic alone stays far below this within seconds.
const MIN_STAGED_BYTES: f64 = 300_000.0;
pub const DISRUPTIONS: [(u32, Disruption); 4] = [
    (4, Disruption::Kill),
    (3, Disruption::Pause),
    (2, Disruption::Partition),
    (1, Disruption::OneWayPartition),
];
const EPISODES: [(u32, Episode); 18] = [
    (12, disrupt_holder),
    (3, disrupt_hot_holders),
    (2, kill_during_election),
    (4, change_byte),
    (3, truncate_file),
    (3, erase_disk),
    (4, damage_state),
    (2, block_disk),
    (1, slow_down_holder),
    (6, disrupt_stage),
    (2, version_faults::change_before_seal),
    (2, version_faults::move_sealed_version),
    (3, version_faults::remove_version),
    (2, version_faults::publish_on_full_disk),
    (3, replica_loss::truncate_all_replicas),
    (1, jump_clock),
    (2, starve_holder),
    (2, compete_for_uplink),
];

/// Runs one random episode.
pub fn run_episode(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    cluster.sleep_randomly(rng, 0.5..4.0);
    let _lock = cluster.holder_lock.lock();
    cluster
        .holders
        .iter()
        .try_for_each(Service::restart_after_crash)?;
    choose_weighted(rng, &EPISODES)(cluster, rng)
}

fn choose_holder<'a>(cluster: &'a Cluster, rng: &mut StdRng) -> &'a Service {
    cluster
        .holders
        .choose(rng)
        .expect("the cluster has holders")
}

/// Returns a holder, a version of one file, and one of the holder's extents in it.
fn choose_extent<'a>(
    cluster: &'a Cluster,
    rng: &mut StdRng,
) -> (&'a Service, &'a Version, Range<u64>) {
    let version = &cluster.versions[usize::from(rng.random_bool(0.2))];
    if rng.random_bool(0.4) {
        return (
            &cluster.holders[rng.random_range(0..2)],
            version,
            HOT_REGION,
        );
    }
    let holder = choose_holder(cluster, rng);
    let extent = version.holders[&holder.host.name]
        .choose(rng)
        .expect("a holder has extents");
    (holder, version, extent[0]..extent[0] + extent[1])
}

/// Every holder has the only copy of some ranges, whether they are assigned or still queued.
fn disrupt_holder(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let (holder, disruption) = (
        choose_holder(cluster, rng),
        choose_weighted(rng, &DISRUPTIONS),
    );
    cluster.disrupt_service(holder, "holder", disruption, || {
        cluster.wait_during_fault(rng, LONG_PROBABILITY)
    })
}

/// Leaves the hot region only on relays and staging holders.
fn disrupt_hot_holders(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let disruptions = [(); 2].map(|()| choose_weighted(rng, &DISRUPTIONS));
    cluster.disrupt_service(&cluster.holders[0], "holder", disruptions[0], || {
        cluster.disrupt_service(&cluster.holders[1], "holder", disruptions[1], || {
            cluster.wait_during_fault(rng, LONG_PROBABILITY)
        })
    })
}

fn kill_during_election(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let holder = choose_holder(cluster, rng);
    scheduler_faults::run_exclusively(cluster, || {
        let leader = scheduler_faults::list_replicas(cluster, rng)?[0];
        cluster.disrupt_service(leader, "leader", Disruption::Kill, || {
            cluster.disrupt_service(holder, "holder", Disruption::Kill, || {
                cluster.wait_during_fault(rng, 0.5)
            })
        })
    })
}

/// Runs `damage` under the running holder, or between a kill and a restart.
fn apply_damage(
    cluster: &Cluster,
    holder: &Service,
    rng: &mut StdRng,
    damage: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    if rng.random_bool(0.5) {
        damage()?;
    } else {
        cluster.disrupt_service(holder, "holder", Disruption::Kill, damage)?;
    }
    cluster.sleep_randomly(rng, 2.0..5.0);
    cluster.wait_during_fault(rng, LONG_PROBABILITY)
}

fn change_byte(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let (holder, version, extent) = choose_extent(cluster, rng);
    let offset = rng.random_range(extent);
    let _fault = begin_damage(
        cluster,
        "holder_changed_byte",
        holder,
        version,
        offset..offset + 1,
    );
    apply_damage(cluster, holder, rng, || {
        Ok(flip_byte(&get_file_path(version, holder), offset)?)
    })?;
    cluster.restore_part(version, holder)
}

fn truncate_file(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let (holder, version, extent) = choose_extent(cluster, rng);
    let length = rng.random_range(extent);
    let _fault = begin_damage(
        cluster,
        "holder_truncated_file",
        holder,
        version,
        length..version.get_byte_count(),
    );
    let file = File::options()
        .write(true)
        .open(get_file_path(version, holder))?;
    apply_damage(cluster, holder, rng, || Ok(file.set_len(length)?))?;
    cluster.restore_part(version, holder)
}

/// The holder returns without its files, and half of the time without its data directory too.
fn erase_disk(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let holder = choose_holder(cluster, rng);
    let _fault = cluster.begin_fault("holder_empty_disk", &holder.host, Effect::Down);
    holder.kill();
    for version in cluster
        .versions
        .iter()
        .filter(|version| version.holders.contains_key(&holder.host.name))
    {
        fs::remove_dir_all(version.get_holder_directory(&holder.directory))?;
    }
    if rng.random_bool(0.5) {
        fs::remove_dir_all(holder.get_data_directory())?;
    }
    holder.start()?;
    cluster.wait_during_fault(rng, LONG_PROBABILITY)?;
    cluster.restore_holder(holder)
}

/// The published files are intact, but the hashes and records in the data directory are not.
fn damage_state(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let (holder, damage) = (choose_holder(cluster, rng), Damage::choose(rng));
    let _fault = cluster.begin_fault(
        &format!("holder_state_{damage}"),
        &holder.host,
        Effect::Down,
    );
    holder.kill();
    damage
        .apply_to_directory(&holder.get_data_directory(), rng)
        .and(holder.start())?;
    cluster.wait_during_fault(rng, LONG_PROBABILITY)?;
    cluster.restore_holder(holder)
}

/// The holder answers on the network, but every read of a published file blocks.
fn block_disk(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    if !cluster.environment.can_block_reads {
        return Ok(());
    }
    let (holder, mut paths) = (choose_holder(cluster, rng), Vec::new());
    for version in cluster
        .versions
        .iter()
        .filter(|version| version.holders.contains_key(&holder.host.name))
    {
        for entry in fs::read_dir(version.get_holder_directory(&holder.directory))? {
            paths.push(entry?.path());
        }
    }
    let _fault = cluster.begin_fault("holder_blocked_disk", &holder.host, Effect::DiskBlocked);
    let _group = block_reads(&paths)?;
    cluster.restart_holder(holder, None)?;
    cluster.wait_during_fault(rng, 0.6)
}

/// A slow holder is no excuse for reporting its ranges as unavailable.
fn slow_down_holder(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let holder = choose_holder(cluster, rng);
    let _fault = cluster.begin_fault("holder_slow", &holder.host, Effect::Slow);
    cluster.restart_holder(holder, Some(SLOW_UPLOAD_LIMIT))?;
    cluster.wait_during_fault(rng, 1.0)?;
    cluster.restart_holder(holder, None)
}

fn starve_holder(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let (holder, core_fraction) = (choose_holder(cluster, rng), choose_core_fraction(rng));
    cluster.starve_service(holder, "holder", core_fraction, || {
        cluster.wait_during_fault(rng, 0.6)
    })
}

/// Other TCP flows fill a link that is as fast as the holder's upload limit.
fn compete_for_uplink(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    if !cluster.environment.can_shape_links {
        return Ok(());
    }
    let (host, flow_count) = (&choose_holder(cluster, rng).host, rng.random_range(1..=32));
    let _fault = cluster.begin_fault("holder_uplink_competing_traffic", host, Effect::Overloaded);
    let _limit =
        cluster
            .get_network()?
            .limit_rate(host, Direction::Outbound, UPLINK_BYTES_PER_S)?;
    run_competing_flows(host, &cluster.relay_worker, flow_count, || {
        cluster.wait_during_fault(rng, 0.6)
    })
}

/// Starts a burst of requests, and disrupts the first holder that stages their range: one that
/// does not store it, but whose interface receives payload.
fn disrupt_stage(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    // The share of sent bytes allows for the pulls and acknowledgements of the holder's receivers.
    let measure_payload = |holder: &Service| {
        let traffic = holder.host.read_traffic().ok()??;
        Some(traffic.received_bytes as f64 - traffic.sent_bytes as f64 * 0.05)
    };
    let candidates: Vec<_> = cluster.holders[2..]
        .iter()
        .filter_map(|holder| Some((holder, measure_payload(holder)? + MIN_STAGED_BYTES)))
        .collect();
    let find_stage = || {
        candidates
            .iter()
            .find(|(holder, limit)| measure_payload(holder) > Some(*limit))
    };
    cluster.has_pending_burst.store(true, Ordering::Relaxed);
    wait_until(Duration::from_secs(5), || find_stage().is_some());
    let Some((holder, _)) = find_stage() else {
        return Ok(());
    };
    cluster.sleep_randomly(rng, 0.0..1.0);
    cluster.disrupt_service(holder, "stage", choose_weighted(rng, &DISRUPTIONS), || {
        cluster.wait_during_fault(rng, LONG_PROBABILITY)
    })
}

fn jump_clock(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    cluster.jump_clock(choose_holder(cluster, rng), "holder", rng)
}
