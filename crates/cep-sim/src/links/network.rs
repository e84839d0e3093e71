//! The links of hosts and racks. Like the testbed's, each is a token bucket with a FIFO queue.
//!
//! A full queue drops payload, which its source sends again after a timeout.

use std::num::NonZeroU64;
use std::time::Duration;

use super::{HostIndex, Workload, WorkloadError};

pub(super) const FRAME_BYTES: u64 = 9000;
/// The size of a bucket: this time at the link's rate, and at least this many frames.
const BURST_S: f64 = 0.005;
const MIN_BURST_FRAME_COUNT: f64 = 2.0;
/// The size of a queue, in the same way.
const QUEUE_S: f64 = 0.05;
const MIN_QUEUE_FRAME_COUNT: f64 = 8.0;
/// A shorter message fits the space that whole frames leave in a full queue.
const MIN_DROPPED_BYTES: u64 = 2000;
/// TCP's least retransmission timeout.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// One direction of the link of a host or a rack.
pub(super) struct Link {
    pub bytes_per_s: f64,
    burst: Duration,
    /// The delay of a full queue.
    max_delay: Duration,
    /// The time at which the bucket is full again.
    full_at: Duration,
    pub carried_bytes: u64,
}

impl Link {
    fn new(rate: NonZeroU64) -> Self {
        let bytes_per_s = rate.get() as f64;
        let burst_s = BURST_S.max(MIN_BURST_FRAME_COUNT * FRAME_BYTES as f64 / bytes_per_s);
        let queue_s = QUEUE_S.max(MIN_QUEUE_FRAME_COUNT * FRAME_BYTES as f64 / bytes_per_s);
        Self {
            max_delay: Duration::from_secs_f64(queue_s),
            bytes_per_s,
            burst: Duration::from_secs_f64(burst_s),
            full_at: Duration::ZERO,
            carried_bytes: 0,
        }
    }

    pub fn get_duration(&self, byte_count: u64) -> Duration {
        Duration::from_nanos((byte_count as f64 * 1e9 / self.bytes_per_s) as u64)
    }

    /// Returns the time that the queue needs to drain.
    pub fn get_delay(&self, now: Duration) -> Duration {
        self.full_at.saturating_sub(now + self.burst)
    }

    /// Queues `byte_count` bytes, and returns the time until the last of them has left.
    fn enqueue(&mut self, now: Duration, byte_count: u64) -> Duration {
        self.full_at = self.full_at.max(now) + self.get_duration(byte_count);
        self.carried_bytes += byte_count;
        self.get_delay(now)
    }
}

pub(super) struct Duplex {
    pub up: Link,
    pub down: Link,
}

/// The progress of a message through the network. An endpoint of `None` is the scheduler.
pub(super) struct Route {
    pub source: Option<HostIndex>,
    pub destination: Option<HostIndex>,
    pub byte_count: u64,
    /// The links that are behind it, of the source's, two racks' and the destination's.
    hop_count: u8,
}

impl Route {
    const MAX_HOP_COUNT: u8 = 4;

    pub fn new(source: Option<HostIndex>, destination: Option<HostIndex>, byte_count: u64) -> Self {
        Self {
            source,
            destination,
            byte_count,
            hop_count: 0,
        }
    }

    /// Returns whether a full queue has dropped it, so that it starts again at its source.
    pub fn is_dropped(&self) -> bool {
        self.hop_count == 0
    }

    pub fn is_complete(&self) -> bool {
        self.hop_count == Self::MAX_HOP_COUNT
    }
}

pub(super) struct Network {
    pub hosts: Vec<Duplex>,
    /// The index in `hosts` of each node. The receivers of a shared host are adjacent, and have the same.
    link_indexes: Vec<usize>,
    pub racks: Vec<Duplex>,
    host_racks: Vec<Option<usize>>,
    latency: Duration,
}

impl Network {
    pub fn new(workload: &Workload, latency: Duration) -> Result<Self, WorkloadError> {
        let create_duplex = |up, down| Duplex {
            up: Link::new(up),
            down: Link::new(down),
        };
        let find_rack = |id: &String| {
            let index = workload.racks.iter().position(|rack| rack.id == *id);
            index.ok_or_else(|| WorkloadError::UnknownRack(id.clone()))
        };
        let (mut hosts, mut link_indexes) = (Vec::new(), Vec::new());
        let mut previous_host = None;
        for node in workload.iter_nodes() {
            if node.host.is_none() || node.host.as_ref() != previous_host {
                hosts.push(create_duplex(
                    node.upload_bytes_per_s,
                    node.download_bytes_per_s,
                ));
            }
            previous_host = node.host.as_ref();
            link_indexes.push(hosts.len() - 1);
        }
        Ok(Self {
            hosts,
            link_indexes,
            racks: (workload.racks.iter())
                .map(|rack| create_duplex(rack.upload_bytes_per_s, rack.download_bytes_per_s))
                .collect(),
            host_racks: (workload.iter_nodes())
                .map(|node| node.rack.as_ref().map(find_rack).transpose())
                .collect::<Result<_, _>>()?,
            latency,
        })
    }

    pub fn get_link_index(&self, host: HostIndex) -> usize {
        self.link_indexes[host]
    }

    /// Iterates over the hosts that share each link.
    pub fn iter_link_users(&self) -> impl Iterator<Item = std::ops::Range<HostIndex>> {
        let find_first = |link| self.link_indexes.partition_point(|&other| other < link);
        (0..self.hosts.len()).map(move |link| find_first(link)..find_first(link + 1))
    }

    pub fn get_uplink(&self, host: HostIndex) -> &Link {
        &self.hosts[self.link_indexes[host]].up
    }

    /// Moves a message until it has to wait. Returns the time until it arrives if `route` is then
    /// complete, and otherwise until it must be moved again.
    pub fn advance_route(&mut self, now: Duration, route: &mut Route) -> Duration {
        loop {
            let link = self.find_next_link(route);
            // The source's own device delays its sockets instead of dropping.
            let is_droppable = route.hop_count > 0 && route.byte_count >= MIN_DROPPED_BYTES;
            if let Some(link) = link.as_ref().filter(|_| is_droppable)
                && link.get_delay(now) >= link.max_delay
            {
                route.hop_count = 0;
                return link.max_delay + RETRANSMISSION_TIMEOUT;
            }
            let delay = link.map_or(Duration::ZERO, |link| link.enqueue(now, route.byte_count));
            route.hop_count += 1;
            if route.is_complete() {
                return delay + self.latency;
            } else if !delay.is_zero() {
                return delay;
            }
        }
    }

    fn find_next_link(&mut self, route: &Route) -> Option<&mut Link> {
        let [source_rack, destination_rack] =
            [route.source, route.destination].map(|host| self.host_racks[host?]);
        let [source, destination] =
            [route.source, route.destination].map(|host| Some(self.link_indexes[host?]));
        match route.hop_count {
            _ if source == destination => None,
            0 => Some(&mut self.hosts[source?].up),
            1 | 2 if source_rack == destination_rack => None,
            1 => Some(&mut self.racks[source_rack?].up),
            2 => Some(&mut self.racks[destination_rack?].down),
            _ => Some(&mut self.hosts[destination?].down),
        }
    }
}
