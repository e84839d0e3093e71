//! The kinds of faults, and their random schedule.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::ids::{HostId, NEVER};

/// What a crash does to the disk of a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    None,
    /// Unsynced writes are lost, and no connection is closed until the host is back.
    PowerLoss,
    /// The disk returns to an earlier state. For a holder that is the published, intact one.
    Rollback,
    Corruption,
    Erasure,
}

/// How a leader fails.
#[derive(Clone, Copy, Debug)]
pub enum LeaderFault {
    Crash,
    /// It resumes after this long, and at first still acts as the leader.
    Pause(Duration),
    /// It is cut off from the other replicas, but not from the peers.
    LossOfQuorum,
    /// It is cut off from everything for this long, and its delayed messages arrive afterwards.
    Isolation(Duration),
    /// It loses the quorum, and regains it in the same term.
    TemporaryLossOfQuorum,
}

#[derive(Clone, Debug)]
pub enum FaultKind {
    /// The duration is the time until a leader has a quorum again.
    Leader(LeaderFault),
    /// The duration is the time until the restart, which may be [`NEVER`].
    Crash(HostId, DiskFault),
    Pause(HostId),
    Isolation(HostId),
    /// Messages from the first hosts to the second are blocked.
    OneWayPartition(Range<HostId>, Range<HostId>),
    Partition(Range<HostId>, Range<HostId>),
    ConnectionReset(HostId),
    /// The host serves wrong bytes, although its disk is intact.
    WrongBytes(HostId),
    /// Stored leaves change. A holder does not notice; a worker's store does, and retires them.
    BitRot(HostId),
    BlockedDisk(HostId),
    /// A worker receives all assignments of earlier terms again.
    RepeatedCommands(HostId),
    /// An operator cancels a worker's request, and the worker is run again later.
    Cancellation(HostId),
    /// A holder publishes a replica of one more segment.
    NewReplica(HostId),
    VersionRemoval,
}

#[derive(Clone, Debug)]
pub struct Fault {
    pub kind: FaultKind,
    pub duration: Duration,
}

/// Returns a value whose logarithm is uniform in the logarithms of `range`.
pub fn sample_log_uniform(rng: &mut SmallRng, range: Range<f64>) -> f64 {
    rng.random_range(range.start.ln()..range.end.ln()).exp()
}

/// Returns a fault for the given holders and workers. The schedulers follow the workers.
pub fn generate_fault(rng: &mut SmallRng, holders: Range<HostId>, workers: Range<HostId>) -> Fault {
    let mut duration = generate_duration(rng);
    let (holder, worker) = (
        rng.random_range(holders.clone()),
        rng.random_range(workers.clone()),
    );
    let host = if rng.random() { holder } else { worker };
    let other_host = rng.random_range(0..workers.end);
    let groups = [
        holder..holder + 1,
        other_host..other_host + 1,
        holders,
        workers.clone(),
        workers.end..HostId::MAX,
    ];
    let other_hosts = groups[rng.random_range(0..groups.len())].clone();
    let disk_faults = [
        DiskFault::None,
        DiskFault::PowerLoss,
        DiskFault::Rollback,
        DiskFault::Corruption,
        DiskFault::Erasure,
    ];
    let kind = match rng.random_range(0..106) {
        0..20 => FaultKind::Leader(generate_leader_fault(rng)),
        20..44 => FaultKind::Crash(
            host,
            *disk_faults.choose(rng).expect("the list is not empty"),
        ),
        44..49 => {
            duration = NEVER;
            // A lost worker makes the run last until its request is abandoned.
            let host = if rng.random_bool(0.1) { worker } else { holder };
            FaultKind::Crash(host, disk_faults[rng.random_range(0..2)])
        }
        49..57 => FaultKind::Pause(host),
        57..62 => FaultKind::Isolation(host),
        62..66 => FaultKind::OneWayPartition(host..host + 1, other_hosts),
        66..70 => FaultKind::OneWayPartition(other_hosts, host..host + 1),
        70..77 => FaultKind::Partition(host..host + 1, other_hosts),
        77..81 => FaultKind::ConnectionReset(host),
        81..85 => FaultKind::WrongBytes(host),
        85..91 => FaultKind::BitRot(host),
        91..94 => FaultKind::BlockedDisk(holder),
        94..98 => FaultKind::RepeatedCommands(worker),
        98..100 => FaultKind::Cancellation(worker),
        100 if rng.random_bool(0.3) => FaultKind::VersionRemoval,
        _ => FaultKind::NewReplica(holder),
    };
    Fault { kind, duration }
}

/// Returns a duration on either side of every timeout of the product.
fn generate_duration(rng: &mut SmallRng) -> Duration {
    let seconds = if rng.random_bool(0.3) {
        rng.random_range(15.0..50.0)
    } else {
        sample_log_uniform(rng, 0.05..15.0)
    };
    Duration::from_secs_f64(seconds)
}

fn generate_leader_fault(rng: &mut SmallRng) -> LeaderFault {
    match rng.random_range(0..6) {
        0 => LeaderFault::Pause(generate_duration(rng)),
        1 => LeaderFault::LossOfQuorum,
        2 => LeaderFault::Isolation(generate_duration(rng)),
        3 => LeaderFault::TemporaryLossOfQuorum,
        _ => LeaderFault::Crash,
    }
}
