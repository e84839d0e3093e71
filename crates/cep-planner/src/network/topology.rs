//! The tree of locations. Labels are its inner levels, and IP addresses its leaves.

use rustc_hash::FxHashMap;
use slotmap::SlotMap;
use smallvec::SmallVec;

use super::link::{Link, MAX_PRICE};
use super::meters::{DelayMeter, Observation};
use crate::peers::PeerKey;
use crate::settings::LinkRates;

slotmap::new_key_type! {
    pub struct LocationKey;
}

/// The price of a second copy into a labeled location whose link is not known to be saturated.
const ENTRY_PRICE: f64 = 2.2;
/// The late share of its backlog from which a link delays assignments.
const LATE_SHARE: f64 = 0.05;
/// Starts the label of a host. No other label has it.
pub const HOST_PREFIX: char = '/';

/// The locations of a peer, outermost first.
pub type Ancestors = SmallVec<[LocationKey; 2]>;

#[derive(Clone, Copy, Debug)]
pub enum Direction {
    Up,
    Down,
}

/// A link that connects a location to its parent.
pub type Crossing = (LocationKey, Direction);

#[derive(Debug)]
pub struct SharedLink {
    pub link: Link,
    meter: DelayMeter,
    /// Since the last update: the completed bytes, and the backlog that was found to be late.
    pub completed_bytes: u64,
    pub late_bytes: u64,
}

#[derive(Debug)]
struct Location {
    name: (LocationKey, String),
    peers: Vec<PeerKey>,
    links: [SharedLink; 2],
    /// The sums of its peers' upload and download rates, for the next update.
    peer_rates: [f64; 2],
    /// The rates out of it and into it, if the operator has stated them.
    stated_rates: Option<[f64; 2]>,
}

#[derive(Debug, Default)]
pub struct Topology {
    locations: SlotMap<LocationKey, Location>,
    /// The locations by parent and label.
    keys: FxHashMap<(LocationKey, String), LocationKey>,
    pub link_rates: LinkRates,
    peer_count: usize,
    /// The number of locations with several peers.
    group_count: usize,
}

impl Topology {
    pub fn add_peer(
        &mut self,
        now: f64,
        peer: PeerKey,
        labels: impl Iterator<Item = String>,
    ) -> Ancestors {
        self.peer_count += 1;
        let mut ancestors = Ancestors::new();
        for label in labels {
            let name = (ancestors.last().copied().unwrap_or_default(), label);
            let create_link = |_| SharedLink {
                link: Link::new(f64::INFINITY),
                meter: DelayMeter::new(now),
                completed_bytes: 0,
                late_bytes: 0,
            };
            let key = *self.keys.entry(name.clone()).or_insert_with(|| {
                self.locations.insert(Location {
                    name,
                    peers: Vec::new(),
                    links: std::array::from_fn(create_link),
                    peer_rates: [0.0; 2],
                    stated_rates: None,
                })
            });
            if self.locations[key].peers.is_empty() && !self.link_rates.is_empty() {
                self.locations[key].stated_rates =
                    self.link_rates.get(&self.format_labels(key)).copied();
            }
            self.locations[key].peers.push(peer);
            self.group_count += usize::from(self.locations[key].peers.len() == 2);
            ancestors.push(key);
        }
        ancestors
    }

    pub fn remove_peer(&mut self, peer: PeerKey, ancestors: &[LocationKey]) {
        self.peer_count -= 1;
        for &key in ancestors {
            let peers = &mut self.locations[key].peers;
            if let Some(index) = peers.iter().position(|&other| other == peer) {
                peers.swap_remove(index);
                self.group_count -= usize::from(peers.len() == 1);
            }
            if peers.is_empty()
                && let Some(location) = self.locations.remove(key)
            {
                self.keys.remove(&location.name);
            }
        }
    }

    /// Returns whether a location separates several peers from others. The links of any other
    /// location are those of its only peer, or carry nothing.
    pub fn is_shared(&self, key: LocationKey) -> bool {
        (2..self.peer_count).contains(&self.locations[key].peers.len())
    }

    /// Returns the price of bytes that enter a location although a relay inside has them. Traffic
    /// inside a host uses no link at all.
    pub fn get_entry_price(&self, key: LocationKey) -> f64 {
        if self.locations[key].name.1.starts_with(HOST_PREFIX) {
            2.0 * MAX_PRICE
        } else {
            ENTRY_PRICE
        }
    }

    /// Returns the outermost location of `ancestors`, unless that is only a host.
    pub fn find_site(&self, ancestors: &[LocationKey]) -> Option<LocationKey> {
        let is_labeled = |&key: &LocationKey| !self.locations[key].name.1.starts_with(HOST_PREFIX);
        ancestors.first().copied().filter(is_labeled)
    }

    /// Returns whether some location has several peers.
    pub fn has_groups(&self) -> bool {
        self.group_count > 0
    }

    /// Returns the labels of a location, outermost first and separated by slashes.
    pub fn format_labels(&self, key: LocationKey) -> String {
        let (parent, label) = &self.locations[key].name;
        let label = label.trim_start_matches(HOST_PREFIX);
        match self.locations.contains_key(*parent) {
            true => format!("{}/{label}", self.format_labels(*parent)),
            false => label.to_owned(),
        }
    }

    pub fn get_peers(&self, key: LocationKey) -> &[PeerKey] {
        &self.locations[key].peers
    }

    pub fn find_link(&self, (key, direction): Crossing) -> Option<&Link> {
        Some(&self.locations.get(key)?.links[direction as usize].link)
    }

    pub fn find_link_mut(&mut self, (key, direction): Crossing) -> Option<&mut SharedLink> {
        Some(&mut self.locations.get_mut(key)?.links[direction as usize])
    }

    /// Adds the upload and the download rate of one peer to the next update.
    pub fn add_rates(&mut self, ancestors: &[LocationKey], [upload, download]: [f64; 2]) {
        for &key in ancestors {
            let rates = &mut self.locations[key].peer_rates;
            *rates = [rates[0] + upload, rates[1] + download];
        }
    }

    /// Updates the rates and the prices. A link is at most as fast as those of its peers together.
    pub fn update_links(&mut self, now: f64, round_s: f64) {
        for location in self.locations.values_mut() {
            let priors = std::mem::take(&mut location.peer_rates);
            for (direction, (shared, prior)) in location
                .links
                .iter_mut()
                .zip(priors)
                .enumerate()
                .filter(|_| location.peers.len() > 1)
            {
                let observation = Observation {
                    byte_count: std::mem::take(&mut shared.completed_bytes) as f64,
                    peak_bytes_per_s: None,
                    is_late: std::mem::take(&mut shared.late_bytes) as f64
                        > LATE_SHARE * shared.link.get_backlog_bytes() as f64,
                };
                shared.meter.update(now, 2.0 * round_s, prior, observation);
                shared.link.bytes_per_s = match location.stated_rates {
                    Some(rates) => rates[direction].min(prior),
                    None => shared.meter.get_rate(prior),
                };
                let utilization =
                    shared.meter.get_throughput(now, round_s) / shared.link.bytes_per_s;
                shared.link.price = MAX_PRICE * utilization.min(1.0).powi(2);
            }
        }
    }
}
