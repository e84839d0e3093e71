//! The machines and their links. A link carries whole transfers, first come, first served. The transfers
//! of a holder first wait in its fair queue.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use cep_layout::Location;
use cep_messages::dispatch::UploadLoad;

use super::Arguments;

/// The rates of a holder and of a host, and the same with `--short`.
const BYTES_PER_S: [[f64; 2]; 2] = [[12.5e9, 12.5e9], [5e8, 2e8]];
const RACK_MACHINE_COUNT: usize = 40;
const OVERSUBSCRIPTION: f64 = 2.0;
/// Nothing connects to these loopback addresses.
const FIRST_ADDRESS: u32 = 0x7f10_0000;

#[derive(Clone, Default)]
pub struct Link {
    pub idle_at: Duration,
    /// The transmission time of all transfers that it has carried or will carry.
    pub busy_time: Duration,
}

impl Link {
    /// Queues a transfer of `duration_s`, and returns its end.
    pub fn reserve(&mut self, now: Duration, duration_s: f64) -> Duration {
        let duration = Duration::from_secs_f64(duration_s);
        self.busy_time += duration;
        self.idle_at = self.idle_at.max(now) + duration;
        self.idle_at
    }
}

/// Start-time fair queueing between jobs.
#[derive(Clone)]
pub struct FairQueue<T> {
    items: BinaryHeap<Reverse<(u64, T)>>,
    /// The start tag of the last removed item, and the finish tag of each job's last item.
    virtual_time: u64,
    finish_tags: HashMap<usize, u64>,
}

impl<T: Ord> FairQueue<T> {
    pub fn new() -> Self {
        Self {
            items: BinaryHeap::new(),
            virtual_time: 0,
            finish_tags: HashMap::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn push(&mut self, job: usize, byte_count: u64, item: T) {
        let finish_tag = self.finish_tags.entry(job).or_default();
        let start_tag = self.virtual_time.max(*finish_tag);
        *finish_tag = start_tag + byte_count;
        self.items.push(Reverse((start_tag, item)));
    }

    pub fn pop(&mut self) -> Option<T> {
        let Reverse((start_tag, item)) = self.items.pop()?;
        self.virtual_time = start_tag;
        Some(item)
    }
}

/// The holders are the first machines. Machines are dealt to the racks in turn.
pub struct Links {
    pub uplinks: Vec<Link>,
    pub downlinks: Vec<Link>,
    /// The uplink and the downlink of each rack.
    racks: Vec<[Link; 2]>,
    holder_count: usize,
    holder_bytes_per_s: f64,
    pub host_bytes_per_s: f64,
}

impl Links {
    pub fn new(arguments: &Arguments) -> Self {
        let machine_count = arguments.holders + arguments.hosts;
        let [holder_bytes_per_s, host_bytes_per_s] = BYTES_PER_S[usize::from(arguments.short)];
        let rack_count = match arguments.short {
            true => 1,
            false => machine_count.div_ceil(RACK_MACHINE_COUNT),
        };
        Self {
            holder_count: arguments.holders,
            holder_bytes_per_s,
            host_bytes_per_s,
            uplinks: vec![Link::default(); machine_count],
            downlinks: vec![Link::default(); machine_count],
            racks: vec![Default::default(); rack_count],
        }
    }

    fn get_rate(&self, machine: usize) -> f64 {
        match machine < self.holder_count {
            true => self.holder_bytes_per_s,
            false => self.host_bytes_per_s,
        }
    }

    /// Returns the counters of the uplink of `machine`.
    pub fn get_load(&self, now: Duration, machine: usize) -> UploadLoad {
        let link = &self.uplinks[machine];
        let busy_time = link.busy_time - link.idle_at.saturating_sub(now);
        UploadLoad {
            sent_bytes: (busy_time.as_secs_f64() * self.get_rate(machine)) as u64,
            busy_ms: busy_time.as_millis() as u64,
        }
    }

    pub fn get_location(&self, machine: usize) -> Location {
        let label = format!("rack{}", machine % self.racks.len());
        label.parse().expect("the label is valid")
    }

    /// Queues `byte_count` bytes between two machines, and returns when they have arrived.
    pub fn reserve_path(
        &mut self,
        now: Duration,
        (source, receiver): (usize, usize),
        byte_count: f64,
    ) -> Duration {
        if source == receiver {
            return now;
        }
        let [upload_s, duration_s] = [source, receiver].map(|it| byte_count / self.get_rate(it));
        let mut end = (self.uplinks[source].reserve(now, upload_s))
            .max(self.downlinks[receiver].reserve(now, duration_s));
        let racks = [source, receiver].map(|machine| machine % self.racks.len());
        if racks[0] != racks[1] {
            let machine_count = self.uplinks.len() as f64 / self.racks.len() as f64;
            for (direction, rack) in racks.into_iter().enumerate() {
                let link = &mut self.racks[rack][direction];
                end = end.max(link.reserve(now, duration_s * OVERSUBSCRIPTION / machine_count));
            }
        }
        end
    }

    /// Returns the transmission time of the busiest link.
    pub fn get_max_busy_time(&self) -> Duration {
        let links = self.uplinks.iter().chain(&self.downlinks);
        let links = links.chain(self.racks.iter().flatten());
        links.map(|link| link.busy_time).max().unwrap_or_default()
    }
}

/// Returns the address of the process `slot` of `machine`.
pub fn get_address(machine: usize, slot: usize) -> SocketAddr {
    let ip = Ipv4Addr::from_bits(FIRST_ADDRESS + machine as u32);
    (ip, 1 + slot as u16).into()
}

/// The inverse of [`get_address`].
pub fn parse_address(address: SocketAddr) -> (usize, usize) {
    let IpAddr::V4(ip) = address.ip() else {
        unreachable!("{address} is not an address of the benchmark");
    };
    let machine = (ip.to_bits() - FIRST_ADDRESS) as usize;
    (machine, usize::from(address.port()) - 1)
}
