//! Limited CPUs, links and disks. A host without them handles every event at once.

use std::ops::Range;
use std::time::Duration;

use super::events::{Event, FromSource, Message};
use super::ids::HostId;

/// The CPU time of a timer or a message on an idle core.
const EVENT_CPU_TIME: Duration = Duration::from_micros(20);
/// The additional CPU time of one end of a TLS handshake.
const HANDSHAKE_CPU_TIME: Duration = Duration::from_millis(1);
/// The rate at which an idle core encrypts or decrypts, and hashes.
const CPU_BYTES_PER_S: f64 = 500e6;
/// The size of each flight of a handshake, with its certificates.
const HANDSHAKE_BYTES: u64 = 1500;
/// The size of a message without leaves, with its packet headers.
const MESSAGE_BYTES: u64 = 100;

#[derive(Clone, Copy, Debug)]
pub enum Capacity {
    Uplink {
        bytes_per_s: f64,
    },
    Downlink {
        bytes_per_s: f64,
    },
    /// One core on which everything takes `slowdown` times as long as on an idle one.
    Cpu {
        slowdown: f64,
    },
}

/// A first-in, first-out queue without a length limit, which `hosts` share.
pub struct Resource {
    hosts: Range<HostId>,
    capacity: Capacity,
    free_at: Duration,
}

impl Resource {
    pub fn new(hosts: Range<HostId>, capacity: Capacity) -> Self {
        Self {
            hosts,
            capacity,
            free_at: Duration::ZERO,
        }
    }

    /// Queues `event`, which `sender` has sent to `receiver`; a timer has no sender. Returns the
    /// time at which it leaves the queue, or `None` if it does not use this resource.
    pub fn enqueue(
        &mut self,
        now: Duration,
        event: &Event,
        sender: Option<HostId>,
        receiver: HostId,
    ) -> Option<Duration> {
        let is_outbound = sender.is_some_and(|host| self.hosts.contains(&host));
        let is_inbound = self.hosts.contains(&receiver);
        let duration = match (self.capacity, event) {
            (Capacity::Uplink { bytes_per_s }, Event::Message { message, .. }) if is_outbound => {
                Duration::from_secs_f64(get_wire_bytes(message) as f64 / bytes_per_s)
            }
            (Capacity::Downlink { bytes_per_s }, Event::Message { message, .. }) if is_inbound => {
                Duration::from_secs_f64(get_wire_bytes(message) as f64 / bytes_per_s)
            }
            (Capacity::Cpu { slowdown }, _) if is_inbound => get_cpu_time(event).mul_f64(slowdown),
            _ => return None,
        };
        self.free_at = self.free_at.max(now) + duration;
        Some(self.free_at)
    }
}

fn get_wire_bytes(message: &Message) -> u64 {
    match message {
        Message::ClientHello | Message::ServerHello => HANDSHAKE_BYTES,
        Message::FromSource(FromSource::Blocks { delivery, .. }) => delivery.wire_bytes,
        _ => MESSAGE_BYTES,
    }
}

/// Returns the time that the receiver of `event` needs for it on an idle core.
fn get_cpu_time(event: &Event) -> Duration {
    EVENT_CPU_TIME
        + match event {
            Event::Message {
                message: Message::ClientHello | Message::ServerHello,
                ..
            } => HANDSHAKE_CPU_TIME,
            Event::Message { message, .. } => {
                Duration::from_secs_f64(get_wire_bytes(message) as f64 / CPU_BYTES_PER_S)
            }
            _ => Duration::ZERO,
        }
}

/// A holder's disk, without a page cache.
#[derive(Clone, Copy, Debug)]
pub struct Disk {
    pub seek_time: Duration,
    pub bytes_per_s: f64,
}

impl Disk {
    /// Returns the time to read `byte_count` bytes in `run_count` contiguous runs.
    pub fn get_read_time(self, run_count: usize, byte_count: u64) -> Duration {
        self.seek_time * run_count as u32
            + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_s)
    }
}
