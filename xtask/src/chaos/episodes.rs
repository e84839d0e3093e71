//! The scripted episodes, which run in turn beside the random faults.
//!
//! Each has its own versions on a holder that no other fault disturbs, and its own workers. The
//! faults of schedulers overlap with them, except where an episode needs a leader or its absence.

use anyhow::Context;
use clap::ValueEnum;
use rand::rngs::StdRng;

use super::cluster::Cluster;
use super::revocation::Exclusion;
use super::{cache_faults, chains, detector_faults, mirrors, pinned_copies, repair, revocation};

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum ScriptedEpisode {
    /// One worker reads short runs from a disk with a seek for each read.
    SlowDisk,
    /// 64 workers wait for a holder that has a fraction of a percent of a core.
    StarvedHolder,
    /// 128 workers share a slow downlink, or their holder has a slow uplink.
    CongestedLink,
    /// Only a relay reaches the holder, and the transfer takes more than 30 s.
    RelayOnly,
    /// The only holder is down for 25 to 60 s, and some requests wait for it.
    HolderReboot,
    /// A path passes small packets and drops large ones.
    LargePacketLoss,
    /// An acknowledged request is run again while the schedulers have no quorum.
    RerunWithoutQuorum,
    /// Other TCP flows fill the holder's uplink or the workers' downlink.
    CompetingTraffic,
    /// Caches are evicted, damaged, full or restarted, or lose their holder or their version.
    Caches,
    /// The credential of a running request is revoked.
    Revocation,
    /// One or two holders are drained under faults, and then lost.
    Drain,
    /// A version is scrubbed and replicated under faults, and then loses all copies but one.
    Replication,
    /// Reads of one file block, while another version on that holder is requested.
    BlockedFile,
    /// Versions with a parent are replicated and removed under faults, and then lose their publishers.
    Chains,
    /// A mirror follows a growing dataset, while its updates are killed and its holder restarts.
    Mirror,
    /// The target of automatic repair changes under faults, after all published files are deleted.
    Repair,
    /// The credential of a running request is removed from the readers of its dataset.
    Access,
}

/// Runs `episode`, unless the machine lacks what it needs.
pub fn run_episode(
    cluster: &Cluster,
    episode: ScriptedEpisode,
    rng: &mut StdRng,
) -> anyhow::Result<()> {
    use ScriptedEpisode::*;
    cluster.lone_holder.restart_after_crash()?;
    let can_block_reads = cluster.environment.can_block_reads;
    let can_shape_links = cluster.environment.can_shape_links;
    match episode {
        SlowDisk if can_block_reads => detector_faults::read_from_slow_disk(cluster, rng),
        BlockedFile if can_block_reads => detector_faults::block_one_file(cluster, rng),
        StarvedHolder => detector_faults::starve_holder(cluster, rng),
        CongestedLink if can_shape_links => detector_faults::congest_link(cluster, rng),
        RelayOnly if can_shape_links => detector_faults::read_through_relay(cluster, rng),
        HolderReboot => detector_faults::reboot_holder(cluster, rng),
        LargePacketLoss if can_shape_links => detector_faults::drop_large_packets(cluster, rng),
        RerunWithoutQuorum => detector_faults::rerun_without_quorum(cluster, rng),
        CompetingTraffic if can_shape_links => detector_faults::compete_for_link(cluster, rng),
        Caches => cache_faults::run_episode(cluster, rng),
        Revocation => revocation::exclude_reader(cluster, Exclusion::Revocation, rng),
        Access => revocation::exclude_reader(cluster, Exclusion::ReaderList, rng),
        Drain => pinned_copies::drain_holders(cluster, rng),
        Replication => pinned_copies::replicate_version(cluster, rng),
        Chains => chains::run_episode(cluster, rng),
        Mirror => mirrors::follow_latest(cluster, rng),
        Repair => repair::run_episode(cluster, rng),
        _ => Ok(()),
    }
    .with_context(|| format!("episode {episode:?}"))?;
    cluster.sleep_randomly(rng, 0.5..3.0);
    Ok(())
}
