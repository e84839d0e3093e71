//! Scenarios in which every holder runs and is reachable, but one resource is far too small.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;

use super::Overload;
use super::events::Event;
use super::ids::HostId;
use super::resources::{Capacity, Disk};
use super::schedule::{Fault, FaultKind, LeaderFault, sample_log_uniform};
use super::world::World;

/// The pause of the leader in [`Overload::SharedCpu`]. It is longer than the lease of a session.
const LEADER_PAUSE: Duration = Duration::from_secs(14);

impl World {
    /// Limits the resource of `overload`. The workers have started by `arrival_end`.
    pub fn limit_resources(&mut self, overload: Overload, arrival_end: Duration) {
        self.faults_end_at = arrival_end;
        let holders = 0..self.holder_count;
        let workers = self.holder_count..self.hosts.len();
        match overload {
            Overload::HolderCpu => {
                for holder in holders {
                    self.limit_cpu(holder..holder + 1, 100.0..600.0);
                }
            }
            Overload::WorkerCpu => self.limit_cpu(workers, 10.0..100.0),
            Overload::SchedulerCpu => self.limit_cpu(workers.end..HostId::MAX, 100.0..500.0),
            Overload::SharedCpu => {
                self.limit_cpu(0..HostId::MAX, 20.0..120.0);
                let time = arrival_end + Duration::from_secs(self.rng.random_range(0..10));
                self.faults_end_at = time + LEADER_PAUSE;
                let fault = Fault {
                    kind: FaultKind::Leader(LeaderFault::Pause(LEADER_PAUSE)),
                    duration: LEADER_PAUSE,
                };
                self.network.schedule(time, Event::Fault(fault));
            }
            Overload::HolderDisk => {
                for holder in holders {
                    let seek_s = sample_log_uniform(&mut self.rng, 0.01..1.0);
                    self.hosts[holder].disk = Some(Disk {
                        seek_time: Duration::from_secs_f64(seek_s),
                        bytes_per_s: sample_log_uniform(&mut self.rng, 1e5..1e7),
                    });
                }
            }
            Overload::HolderLink => {
                let bytes_per_s = sample_log_uniform(&mut self.rng, 1e4..5e4);
                let bytes_per_s = self.options.holder_link_bytes_per_s.unwrap_or(bytes_per_s);
                self.network
                    .add_resource(holders, Capacity::Uplink { bytes_per_s });
            }
            Overload::WorkerLink => {
                let bytes_per_s = sample_log_uniform(&mut self.rng, 5e4..2e5);
                self.network
                    .add_resource(workers, Capacity::Downlink { bytes_per_s });
            }
        }
    }

    fn limit_cpu(&mut self, hosts: Range<HostId>, slowdowns: Range<f64>) {
        let slowdown = sample_log_uniform(&mut self.rng, slowdowns);
        self.network.add_resource(hosts, Capacity::Cpu { slowdown });
    }
}
