//! The links of peers and locations, each with a rate, a backlog and a price.

mod link;
mod meters;
mod topology;

use cep_messages::dispatch::UploadLoad;
use cep_messages::share::Share;
pub use link::{Link, MAX_PRICE};
pub use meters::{DelayMeter, Observation, UploadMeter};
use slotmap::SecondaryMap;
use smallvec::SmallVec;
pub use topology::HOST_PREFIX;
use topology::{Ancestors, Crossing, Direction, LocationKey, Topology};

use crate::history::Backoff;
use crate::peers::PeerKey;
use crate::settings::LinkRates;
use crate::time_scale::{self, TimeScale};

/// Until a rate has been observed, a request of mean size is assumed to take this long, within
/// these rates. The first assignments are a fixed share of a request whatever these values are.
const ASSUMED_DOWNLOAD_S: f64 = 10.0;
const ASSUMED_BYTES_PER_S: [f64; 2] = [250_000.0, 2e9];
/// The quantile of the observed rates that is the prior of a link.
const PRIOR_QUANTILE: f64 = 0.85;
/// The share of the holders' backlogs that counts as punctual relayed bytes, so that a few late ones prove nothing.
const HOLDER_BACKLOG_WEIGHT: f64 = 0.05;
/// The share of its rate below which a downlink is idle.
const IDLE_DOWNLINK_SHARE: f64 = 0.25;
/// The number of consecutive failures, at any receivers, that make a source suspect.
const SUSPECT_FAILURE_COUNT: u32 = 3;

/// What a search reads of every candidate source. It has its own table, which fits a CPU cache.
#[derive(Debug)]
struct Endpoint {
    /// The peer whose links this peer uses: a stage's holder, otherwise itself.
    owner: PeerKey,
    is_holder: bool,
    uplink: Link,
    /// The time until which it is a source only if there is no other.
    suspect_until: f64,
    ancestors: Ancestors,
}

#[derive(Debug)]
struct Meters {
    upload: UploadMeter,
    download: DelayMeter,
    failures: Backoff,
    /// When a receiver last completed an assignment from it. Only its path to the leader may be silent.
    delivered_at: f64,
}

/// The links that an assignment loads, other than its receiver's.
#[derive(Clone, Debug, Default)]
pub struct Path {
    /// The owner of the source's uplink, or the null key.
    pub uplink: PeerKey,
    crossings: SmallVec<[Crossing; 2]>,
    share: Share,
}

#[derive(Debug)]
pub struct Network {
    endpoints: SecondaryMap<PeerKey, Endpoint>,
    meters: SecondaryMap<PeerKey, Meters>,
    topology: Topology,
    /// The priors of a worker's links and of a holder's.
    pub worker_bytes_per_s: f64,
    holder_bytes_per_s: f64,
    /// Whether the priors have been observed, so that estimated times can be compared with a clock.
    pub is_measured: bool,
    /// The late part of the workers' backlogs since the last update of the links.
    late_relayed_bytes: u64,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            endpoints: SecondaryMap::new(),
            meters: SecondaryMap::new(),
            topology: Topology::default(),
            worker_bytes_per_s: ASSUMED_BYTES_PER_S[0],
            holder_bytes_per_s: ASSUMED_BYTES_PER_S[0],
            is_measured: false,
            late_relayed_bytes: 0,
        }
    }
}

impl Network {
    pub fn new(link_rates: LinkRates) -> Self {
        let mut network = Self::default();
        network.topology.link_rates = link_rates;
        network
    }

    /// Returns the outermost labeled location of `key`.
    pub fn find_site(&self, key: PeerKey) -> Option<LocationKey> {
        self.topology.find_site(&self.get_endpoint(key).ancestors)
    }

    /// Adds a peer that uses the links of `owner`. Call [`Self::set_location`] next.
    pub fn add_peer(&mut self, now: f64, key: PeerKey, owner: PeerKey, is_holder: bool) {
        let priors = [self.worker_bytes_per_s, self.holder_bytes_per_s];
        let ancestors =
            (owner == key).then(|| self.topology.add_peer(now, key, std::iter::empty()));
        let endpoint = Endpoint {
            owner,
            is_holder,
            uplink: Link::new(priors[usize::from(is_holder)]),
            suspect_until: 0.0,
            ancestors: ancestors.unwrap_or_default(),
        };
        self.endpoints.insert(key, endpoint);
        let meters = Meters {
            upload: UploadMeter::default(),
            download: DelayMeter::new(now),
            failures: Backoff::default(),
            delivered_at: now,
        };
        self.meters.insert(key, meters);
    }

    /// Moves the owner of `key` to the location with `labels`, outermost first.
    pub fn set_location(&mut self, now: f64, key: PeerKey, labels: impl Iterator<Item = String>) {
        let owner = self.get_owner(key);
        let ancestors = self.topology.add_peer(now, owner, labels);
        let previous = std::mem::replace(&mut self.endpoints[owner].ancestors, ancestors);
        self.topology.remove_peer(owner, &previous);
    }

    /// Removes a peer whose links no other peer uses.
    pub fn remove_peer(&mut self, key: PeerKey) {
        self.meters.remove(key);
        let endpoint = self.endpoints.remove(key);
        if let Some(endpoint) = endpoint.filter(|endpoint| endpoint.owner == key) {
            self.topology.remove_peer(key, &endpoint.ancestors);
        }
    }

    pub fn get_owner(&self, key: PeerKey) -> PeerKey {
        self.endpoints[key].owner
    }

    fn get_endpoint(&self, key: PeerKey) -> &Endpoint {
        &self.endpoints[self.get_owner(key)]
    }

    pub fn get_uplink(&self, key: PeerKey) -> &Link {
        &self.get_endpoint(key).uplink
    }

    pub fn find_upload_meter(&self, owner: PeerKey) -> Option<&UploadMeter> {
        Some(&self.meters.get(owner)?.upload)
    }

    /// Returns whether the counters of `holder` support half of its rate, which may otherwise be a prior.
    pub fn has_proven_rate(&self, holder: PeerKey) -> bool {
        2.0 * self.meters[holder].upload.get_rate(0.0) >= self.get_uplink(holder).bytes_per_s
    }

    pub fn is_uplink_saturated(&self, key: PeerKey) -> bool {
        self.meters[self.get_owner(key)].upload.is_saturated()
    }

    pub fn get_download_meter(&self, key: PeerKey) -> &DelayMeter {
        &self.meters[key].download
    }

    pub fn get_download_rate(&self, key: PeerKey) -> f64 {
        self.meters[key].download.get_rate(self.worker_bytes_per_s)
    }

    pub fn is_downlink_busy(&self, now: f64, time_scale: &TimeScale, key: PeerKey) -> bool {
        self.meters[key]
            .download
            .get_throughput(now, time_scale.round_s)
            >= 0.8 * self.get_download_rate(key)
    }

    /// Returns whether `key` receives at only a small share of its rate.
    pub fn is_downlink_idle(&self, now: f64, time_scale: &TimeScale, key: PeerKey) -> bool {
        let throughput = (self.meters[key].download).get_throughput(now, time_scale.round_s);
        throughput < IDLE_DOWNLINK_SHARE * self.get_download_rate(key)
    }

    /// Returns whether `key` is silent, or its receivers fail to pull from it.
    pub fn is_suspect(&self, now: f64, key: PeerKey) -> bool {
        now < self.endpoints[key].suspect_until
    }

    /// Returns the number of locations that contain both peers.
    pub fn get_common_depth(&self, left: PeerKey, right: PeerKey) -> usize {
        let [left, right] = [left, right].map(|key| &self.get_endpoint(key).ancestors);
        let pairs = left.iter().zip(right);
        pairs.take_while(|(left, right)| left == right).count()
    }

    /// Iterates over the shared locations of `key`, each with its depth and the price of bytes that
    /// enter it although a relay inside has them.
    pub fn iter_locations(&self, key: PeerKey) -> impl Iterator<Item = (usize, f64)> {
        let ancestors = (1..).zip(&self.get_endpoint(key).ancestors);
        ancestors
            .filter(|&(_, &location)| self.topology.is_shared(location))
            .map(|(depth, &location)| (depth, self.topology.get_entry_price(location)))
    }

    /// Iterates over the shared locations of `key`, each with its depth and its peers.
    pub fn iter_neighbors(&self, key: PeerKey) -> impl Iterator<Item = (usize, &[PeerKey])> {
        let ancestors = &self.get_endpoint(key).ancestors;
        self.iter_locations(key)
            .map(|(depth, _)| (depth, self.topology.get_peers(ancestors[depth - 1])))
    }

    /// Returns the highest price of the links of locations from `source` to `receiver`.
    pub fn get_crossing_price(&self, source: PeerKey, receiver: PeerKey) -> f64 {
        let links = self.iter_shared_links(source, receiver);
        links.map(|link| link.price).fold(0.0, f64::max)
    }

    /// Returns the labels of a location whose link is saturated, from `source` to `receiver`.
    pub fn find_saturated_location(&self, source: PeerKey, receiver: PeerKey) -> Option<String> {
        let crossings = self.iter_crossings(source, receiver);
        let prices = crossings
            .filter_map(|crossing| Some((self.topology.find_link(crossing)?.price, crossing.0)));
        let (price, location) = prices.max_by(|left, right| left.0.total_cmp(&right.0))?;
        (price >= MAX_PRICE / 2.0).then(|| self.topology.format_labels(location))
    }

    fn iter_shared_links(&self, source: PeerKey, receiver: PeerKey) -> impl Iterator<Item = &Link> {
        let crossings = self.iter_crossings(source, receiver);
        crossings.filter_map(|crossing| self.topology.find_link(crossing))
    }

    fn iter_crossings(&self, source: PeerKey, receiver: PeerKey) -> impl Iterator<Item = Crossing> {
        let depth = self.get_common_depth(source, receiver);
        [(source, Direction::Up), (receiver, Direction::Down)]
            .into_iter()
            .flat_map(move |(key, direction)| {
                let ancestors = self.get_endpoint(key).ancestors[depth..].iter();
                ancestors.map(move |&location| (location, direction))
            })
            .filter(|&(location, _)| self.topology.is_shared(location))
    }

    /// Returns the time in which the links from `source` to `receiver` drain the backlogs of `share`.
    pub fn get_backlog_s(&self, source: PeerKey, receiver: PeerKey, share: Share) -> f64 {
        self.get_delay_s(source, receiver, share, 0.0)
    }

    /// Returns the longest [`Link::get_delay_s`] from `source` to `receiver`.
    pub fn get_delay_s(
        &self,
        source: PeerKey,
        receiver: PeerKey,
        share: Share,
        new_bytes: f64,
    ) -> f64 {
        let uplink_s = self.get_uplink(source).get_delay_s(share, new_bytes);
        if !self.topology.has_groups() {
            return uplink_s;
        }
        let links = self.iter_shared_links(source, receiver);
        links
            .map(|link| link.get_delay_s(share, new_bytes))
            .fold(uplink_s, f64::max)
    }

    /// Adds `byte_count` to the backlogs from `source` to `key`, and returns their links.
    pub fn add_load(
        &mut self,
        now: f64,
        source: PeerKey,
        (key, share): (PeerKey, Share),
        byte_count: u64,
    ) -> Path {
        let Some(uplink) = self.endpoints.get(source).map(|endpoint| endpoint.owner) else {
            return Path::default();
        };
        if self.endpoints[uplink].uplink.get_backlog_bytes() == 0 {
            self.meters[uplink].upload.end_idle_time(now);
        }
        self.endpoints[uplink].uplink.add_backlog(share, byte_count);
        let crossings = self.iter_crossings(source, key).collect();
        let path = Path {
            uplink,
            crossings,
            share,
        };
        self.update_crossings(&path, |shared| shared.link.add_backlog(share, byte_count));
        path
    }

    pub fn remove_load(&mut self, path: &Path, byte_count: u64, is_completed: bool) {
        if let Some(endpoint) = self.endpoints.get_mut(path.uplink) {
            endpoint.uplink.remove_backlog(path.share, byte_count);
        }
        self.update_crossings(path, |shared| {
            shared.link.remove_backlog(path.share, byte_count);
            shared.completed_bytes += if is_completed { byte_count } else { 0 };
        });
    }

    /// Records that `byte_count` bytes on `path` are late, although `receiver` has free capacity and
    /// their source reports some. The calls for one `receiver` must be consecutive.
    pub fn record_late_bytes(&mut self, receiver: PeerKey, path: &Path, byte_count: u64) {
        match self.endpoints.get(path.uplink).map(|end| end.is_holder) {
            Some(true) => (self.meters[path.uplink].upload).record_late_bytes(receiver, byte_count),
            Some(false) => self.late_relayed_bytes += byte_count,
            None => {}
        }
        self.update_crossings(path, |shared| shared.late_bytes += byte_count);
    }

    /// Removes the uplink from `path`, which has `byte_count` bytes of its backlog.
    pub fn release_uplink(&mut self, path: &mut Path, byte_count: u64) {
        if let Some(endpoint) = self.endpoints.get_mut(std::mem::take(&mut path.uplink)) {
            endpoint.uplink.remove_backlog(path.share, byte_count);
        }
    }

    fn update_crossings(&mut self, path: &Path, update: impl Fn(&mut topology::SharedLink)) {
        for &crossing in &path.crossings {
            self.topology.find_link_mut(crossing).map(&update);
        }
    }

    pub fn set_price(&mut self, key: PeerKey, price: f64) {
        self.endpoints[key].uplink.price = price;
    }

    pub fn set_duplicate_price(&mut self, key: PeerKey, price: f64) {
        self.endpoints[key].uplink.duplicate_price = price;
    }

    pub fn record_upload(
        &mut self,
        now: f64,
        time_scale: &TimeScale,
        key: PeerKey,
        load: UploadLoad,
    ) {
        let (meters, window_s) = (&mut self.meters[key], (3.0 * time_scale.round_s).max(0.5));
        meters.upload.record_load(now, load, window_s);
        if meters.failures.count < SUSPECT_FAILURE_COUNT {
            self.endpoints[key].suspect_until = 0.0;
        }
        self.update_upload_rate(key);
    }

    pub fn record_download(
        &mut self,
        now: f64,
        time_scale: &TimeScale,
        key: PeerKey,
        sample: Observation,
    ) {
        let meter = &mut self.meters[key].download;
        meter.update(now, time_scale.round_s, self.worker_bytes_per_s, sample);
    }

    pub fn record_failure(&mut self, now: f64, source: PeerKey) {
        let failures = &mut self.meters[source].failures;
        failures.record_failure(now);
        if failures.count >= SUSPECT_FAILURE_COUNT {
            self.endpoints[source].suspect_until = failures.retry_at;
        }
    }

    pub fn record_success(&mut self, now: f64, source: PeerKey) {
        if let Some(meters) = self.meters.get_mut(source) {
            (meters.failures, meters.delivered_at) = (Backoff::default(), now);
            self.endpoints[source].suspect_until = 0.0;
        }
    }

    fn update_upload_rate(&mut self, key: PeerKey) {
        let prior = if self.endpoints[key].is_holder {
            self.holder_bytes_per_s
        } else {
            self.get_download_rate(key)
        };
        self.endpoints[key].uplink.bytes_per_s = self.meters[key].upload.get_rate(prior);
    }

    /// Updates the priors from the incomplete `workers`, whose requests have `mean_bytes`.
    pub fn update_priors(&mut self, workers: impl Iterator<Item = PeerKey>, mean_bytes: f64) {
        let peaks = workers.map(|key| self.meters[key].download.peak_bytes_per_s);
        match time_scale::get_quantile(peaks.filter(|&rate| rate > 0.0), PRIOR_QUANTILE) {
            Some(rate) => {
                // The first samples are too low, so the prior declines gradually.
                let min_rate = 0.9 * self.worker_bytes_per_s;
                self.is_measured |= rate >= min_rate;
                self.worker_bytes_per_s = rate.max(min_rate);
            }
            None if self.is_measured => {}
            None => {
                self.worker_bytes_per_s = (mean_bytes / ASSUMED_DOWNLOAD_S)
                    .clamp(ASSUMED_BYTES_PER_S[0], ASSUMED_BYTES_PER_S[1])
            }
        }
        let holders = self.endpoints.iter().filter(|(_, peer)| peer.is_holder);
        let rates = holders.filter_map(|(key, _)| self.meters[key].upload.get_measured_rate());
        let holder_rate = time_scale::get_quantile(rates, PRIOR_QUANTILE).unwrap_or(0.0);
        self.holder_bytes_per_s = holder_rate.max(2.0 * self.worker_bytes_per_s);
    }

    /// Returns the late share of the workers' backlogs. Late reports and slow receivers cause it at
    /// every source, so it is no evidence against a holder.
    fn take_common_late_share(&mut self) -> f64 {
        let weights = [1.0, HOLDER_BACKLOG_WEIGHT];
        let backlogs = (self.endpoints.values())
            .map(|end| end.uplink.get_backlog_bytes() as f64 * weights[usize::from(end.is_holder)]);
        std::mem::take(&mut self.late_relayed_bytes) as f64 / backlogs.sum::<f64>().max(1.0)
    }

    /// Updates every link, and makes the sources suspect that have work and have neither reported nor delivered for
    /// the silence of their time scale. Returns the rate of all uplinks together.
    pub fn update_links<'a>(
        &mut self,
        now: f64,
        time_scale: &TimeScale,
        get_time_scale: impl Fn(PeerKey) -> &'a TimeScale,
    ) -> f64 {
        let common_late_share = self.take_common_late_share();
        let owners = self.endpoints.iter().filter(|(key, end)| end.owner == *key);
        let mut total_bytes_per_s = 0.0;
        for key in owners.map(|(key, _)| key).collect::<Vec<_>>() {
            let backlog_bytes = self.endpoints[key].uplink.get_backlog_bytes();
            (self.meters[key].upload).update_lateness(backlog_bytes, common_late_share);
            self.update_upload_rate(key);
            let download_bytes_per_s = self.get_download_rate(key);
            let (endpoint, silence_s) = (
                &mut self.endpoints[key],
                get_time_scale(key).get_silence_s(),
            );
            if backlog_bytes > 0
                && now - self.meters[key].upload.report_expected_since > silence_s
                && now - self.meters[key].delivered_at > silence_s
            {
                endpoint.suspect_until = now + 2.0 * silence_s;
            }
            total_bytes_per_s += endpoint.uplink.bytes_per_s;
            let rates = [endpoint.uplink.bytes_per_s, download_bytes_per_s];
            self.topology.add_rates(&endpoint.ancestors, rates);
        }
        self.topology.update_links(now, time_scale.round_s);
        total_bytes_per_s
    }
}
