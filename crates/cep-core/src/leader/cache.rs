//! Places the lines that holders report on the caches of the idle nodes of one site. See `docs/cache.md`.
//!
//! A line is *reserved* when a holder first sends it, becomes *active* when further reads would be
//! repetitions, and is *filled* once its cache has announced it. Readers pull active and filled
//! lines from their cache. An active line that is evicted, or that no cache has space for, is
//! *unstored*: it passes through the memory of its cache, so that concurrent readers share one copy.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Manifest, NodeId, Placement, RangeSet, VersionId};
use cep_messages::cache::{
    CacheCommand, CacheReport, CacheSize, Line, MAX_LISTED_LINE_COUNT, Referral, get_line_shift,
    get_min_victim_idle_time,
};

/// The number of idle nodes per limiting holder from which caches replace the holders.
const MIN_IDLE_FACTOR: usize = 2;
/// A node is not idle for this long after it has limited its own readers.
const BUSY_DURATION: Duration = Duration::from_secs(10);
/// A reserved line becomes active when no holder has sent it for this long, and nobody needs it.
const ACTIVATION_DELAY: Duration = Duration::from_millis(500);
const ACTIVATION_INTERVAL: Duration = Duration::from_millis(100);
/// The limit of the reserved lines that one step examines.
const MAX_EXAMINED_LINE_COUNT: usize = 2048;
/// The limit of the unfilled, and of the unstored, lines of all caches. The oldest are dropped.
const MAX_UNFILLED_LINE_COUNT: usize = 1 << 18;

/// The node to which the readers of a line go.
struct Route {
    node: NodeId,
    reserved_at: Duration,
    sent_at: Duration,
    is_active: bool,
}

struct Node {
    address: SocketAddr,
    /// `None` if the node has announced no cache.
    pub(super) victim_idle_time: Option<Duration>,
    pub(super) size: Option<CacheSize>,
    busy_until: Duration,
    /// The lines that are routed to it and that it is expected to store, oldest first.
    unfilled: BTreeSet<(Duration, Line)>,
    /// The lines that are routed to it although it has no space for them, oldest first.
    unstored: BTreeSet<(Duration, Line)>,
    /// The cells of its active and filled lines.
    cells: BTreeMap<VersionId, RangeSet>,
}

impl Node {
    /// Returns whether it would store a line that is read again `interval` after its reservation.
    fn admits(&self, interval: Duration) -> bool {
        self.victim_idle_time >= Some(get_min_victim_idle_time(interval))
    }

    /// Returns whether `line` was unfilled or unstored.
    fn remove_pending_line(&mut self, reserved_at: Duration, line: Line) -> bool {
        self.unfilled.remove(&(reserved_at, line)) || self.unstored.remove(&(reserved_at, line))
    }
}

#[derive(Default)]
pub(super) struct Caches {
    versions: BTreeMap<VersionId, (Arc<Manifest>, Arc<Placement>)>,
    nodes: BTreeMap<NodeId, Node>,
    /// The last result of `list_idle_nodes` and the time at which it expires, unless a node has
    /// changed since.
    idle_nodes: Option<(Arc<[NodeId]>, Duration)>,
    routes: BTreeMap<Line, Route>,
    /// The reserved lines, and some that no longer are.
    reserved: VecDeque<Line>,
    next_activation_at: Duration,
    reservation_count: usize,
    /// The effects that have yet to be taken.
    referrals: BTreeMap<NodeId, Vec<(Line, Option<Referral>)>>,
    removals: BTreeSet<(NodeId, VersionId)>,
    changed_cells: BTreeSet<(NodeId, VersionId)>,
}

impl Caches {
    /// Returns the caches of another site, which has the same versions and no node yet.
    pub fn create_sibling(&self) -> Self {
        Self {
            versions: self.versions.clone(),
            ..Self::default()
        }
    }

    /// Returns whether any node has announced a cache.
    pub fn has_cache(&self) -> bool {
        self.nodes.values().any(|node| node.size.is_some())
    }

    pub fn set_version(
        &mut self,
        id: VersionId,
        manifest: Arc<Manifest>,
        placement: Arc<Placement>,
    ) {
        self.versions.insert(id, (manifest, placement));
    }

    pub fn remove_version(&mut self, id: VersionId) {
        let first_line = Line {
            version: id,
            segment: 0,
            index: 0,
        };
        let lines = self.routes.range(first_line..).map(|(&line, _)| line);
        for line in Vec::from_iter(lines.take_while(|line| line.version == id)) {
            self.remove_route(line);
        }
        self.versions.remove(&id);
        for (&node_id, node) in &mut self.nodes {
            self.removals
                .extend(node.cells.remove(&id).map(|_| (node_id, id)));
        }
    }

    /// Adds a node that has attached, and tells it the caches of its lines.
    pub fn add_node(&mut self, id: NodeId, address: SocketAddr) {
        let node = Node {
            address,
            victim_idle_time: None,
            size: None,
            busy_until: Duration::ZERO,
            unfilled: BTreeSet::new(),
            unstored: BTreeSet::new(),
            cells: BTreeMap::new(),
        };
        self.nodes.insert(id, node);
        self.idle_nodes = None;
        if self.routes.len() > self.get_max_unfilled_count() {
            for id in Vec::from_iter(self.nodes.keys().copied()) {
                self.limit_unfilled_lines(id);
            }
        }
        self.repeat_referrals(id);
    }

    /// Tells the holder `id`, which may be at another site, the caches of all its lines.
    pub fn repeat_referrals(&mut self, id: NodeId) {
        let lines = self
            .routes
            .keys()
            .filter(|line| self.get_holders(line).contains(&id));
        let referrals = lines
            .map(|&line| (line, self.get_referral(&line)))
            .collect();
        self.referrals.insert(id, referrals);
    }

    pub fn remove_node(&mut self, id: NodeId) {
        let routes = self.routes.iter().filter(|(_, route)| route.node == id);
        for line in Vec::from_iter(routes.map(|(&line, _)| line)) {
            self.remove_route(line);
        }
        self.nodes.remove(&id);
        self.idle_nodes = None;
    }

    /// Applies a report of the node `id`. Lines that do not exist are ignored.
    pub fn handle_report(&mut self, now: Duration, id: NodeId, report: CacheReport) {
        let Some(node) = self.nodes.get_mut(&id) else {
            return;
        };
        match report {
            CacheReport::Demand { sent, repeated } => {
                let was_idle = std::mem::replace(&mut node.busy_until, now + BUSY_DURATION) <= now;
                if was_idle {
                    self.idle_nodes = None;
                }
                let idle_nodes = self.list_idle_nodes(now);
                if was_idle {
                    // The load may have turned out to be even.
                    self.cancel_reservations(|node| idle_nodes.binary_search(&node).is_err());
                }
                self.place_lines(now, id, &sent, repeated);
            }
            CacheReport::RemoteDemand { .. } => {}
            CacheReport::Contents {
                added,
                removed,
                victim_idle_time,
                size,
            } => {
                if node.victim_idle_time.is_none() {
                    self.idle_nodes = None;
                }
                (node.victim_idle_time, node.size) = (Some(victim_idle_time), Some(size));
                added
                    .into_iter()
                    .for_each(|line| self.add_line(now, id, line));
                for line in removed {
                    // It stays on this node, which knows its reuse interval.
                    if self.routes.get(&line).is_some_and(|route| route.node == id) {
                        self.route_unstored_line(now, line, id);
                    } else {
                        self.set_offered(id, &line, false);
                    }
                }
                while let Some(&(reserved_at, line)) = self.nodes[&id].unfilled.first()
                    && !self.nodes[&id].admits(now.saturating_sub(reserved_at))
                {
                    self.remove_route(line);
                }
            }
        }
    }

    /// Applies the demand of this site's readers at the holder `id` of another site. A line with a
    /// holder here needs no cache for that.
    pub fn handle_remote_demand(
        &mut self,
        now: Duration,
        id: NodeId,
        mut sent: Vec<Line>,
        repeated: Vec<Line>,
    ) {
        let is_remote = |line: &Line| {
            self.get_cells(line).is_some()
                && !(self.get_holders(line).iter()).any(|holder| self.nodes.contains_key(holder))
        };
        sent.retain(is_remote);
        let (repeated, local): (Vec<_>, Vec<_>) = repeated.into_iter().partition(is_remote);
        let answers = Vec::from_iter(local.iter().map(|&line| (line, self.get_referral(&line))));
        self.referrals.entry(id).or_default().extend(answers);
        self.place_lines(now, id, &sent, repeated);
    }

    /// Finds caches for the lines that the holder `id` has sent, and names those of the `repeated` ones.
    fn place_lines(&mut self, now: Duration, id: NodeId, sent: &[Line], repeated: Vec<Line>) {
        let idle_nodes = self.list_idle_nodes(now);
        for &line in sent.iter().chain(&repeated) {
            self.reserve_line(now, line, &idle_nodes);
        }
        for line in repeated {
            if !self.routes.contains_key(&line)
                && let Some(node) = self.select_node(&line, &idle_nodes, |_| true)
            {
                self.route_unstored_line(now, line, node);
            }
            self.activate_line(line);
            let referral = self.get_referral(&line);
            self.referrals.entry(id).or_default().push((line, referral));
        }
    }

    /// Activates the reserved lines whose first readers have finished.
    pub fn run_step(&mut self, now: Duration, has_waiters: impl Fn(VersionId, Range<u64>) -> bool) {
        if self.poll_timeout().is_none_or(|time| now < time) {
            return;
        }
        self.next_activation_at = now + ACTIVATION_INTERVAL;
        for _ in 0..self.reserved.len().min(MAX_EXAMINED_LINE_COUNT) {
            let line = self
                .reserved
                .pop_front()
                .expect("the count is within the length");
            let Some(route) = self.routes.get(&line).filter(|route| !route.is_active) else {
                continue;
            };
            let is_needed = |cells| has_waiters(line.version, cells);
            if now < route.sent_at + ACTIVATION_DELAY
                || self.get_cells(&line).is_some_and(is_needed)
            {
                self.reserved.push_back(line);
            } else {
                self.activate_line(line);
            }
        }
    }

    /// Returns the size of the cache of the node `id`, if it has announced one.
    pub fn get_size(&self, id: NodeId) -> Option<CacheSize> {
        self.nodes.get(&id)?.size
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        (!self.reserved.is_empty()).then_some(self.next_activation_at)
    }

    /// Returns the next command and its recipient.
    pub fn poll_command(&mut self) -> Option<(NodeId, CacheCommand)> {
        while let Some(mut entry) = self.referrals.first_entry() {
            let count = entry.get().len().min(MAX_LISTED_LINE_COUNT);
            if count > 0 {
                let referrals = entry.get_mut().drain(..count).collect();
                return Some((*entry.key(), CacheCommand::Refer(referrals)));
            }
            entry.remove();
        }
        let (node, version) = self.removals.pop_first()?;
        Some((node, CacheCommand::RemoveVersion(version)))
    }

    /// Returns a node and a version whose offered cells have changed, and those cells.
    pub fn poll_cells(&mut self) -> Option<(NodeId, VersionId, RangeSet)> {
        let (id, version) = self.changed_cells.pop_first()?;
        let cells = self
            .nodes
            .get(&id)
            .and_then(|node| node.cells.get(&version));
        Some((id, version, cells.cloned().unwrap_or_default()))
    }

    /// Makes [`Self::poll_cells`] return all offered cells of `version` again.
    pub fn repeat_cells(&mut self, version: VersionId) {
        let nodes = self.nodes.iter();
        let caches = nodes.filter(|(_, node)| node.cells.contains_key(&version));
        (self.changed_cells).extend(caches.map(|(&id, _)| (id, version)));
    }

    /// Returns the idle nodes that have a cache in ascending order, unless they are too few.
    fn list_idle_nodes(&mut self, now: Duration) -> Arc<[NodeId]> {
        self.idle_nodes
            .take_if(|(_, expires_at)| *expires_at <= now);
        let (idle_nodes, _) = self.idle_nodes.get_or_insert_with(|| {
            let times = self.nodes.values().map(|node| node.busy_until);
            let busy_times = times.filter(|&time| time > now);
            let is_idle = |node: &Node| node.busy_until <= now && node.victim_idle_time.is_some();
            let idle = self.nodes.iter().filter(|(_, node)| is_idle(node));
            let mut idle: Vec<_> = idle.map(|(&id, _)| id).collect();
            if idle.len() < MIN_IDLE_FACTOR * busy_times.clone().count() {
                idle.clear();
            }
            (idle.into(), busy_times.min().unwrap_or(Duration::MAX))
        });
        idle_nodes.clone()
    }

    /// Gives a line without a cache to the next of `idle_nodes` that would store it.
    fn reserve_line(&mut self, now: Duration, line: Line, idle_nodes: &[NodeId]) {
        if let Some(route) = self.routes.get_mut(&line) {
            route.sent_at = now;
            return;
        }
        if let Some(id) = self.select_node(&line, idle_nodes, |node| node.admits(Duration::ZERO)) {
            self.get_node(id).unfilled.insert((now, line));
            self.reserved.push_back(line);
            self.insert_route(now, line, id, false);
            self.limit_unfilled_lines(id);
        }
    }

    /// Routes `line`, which has no other cache, through the memory of the node `id`.
    fn route_unstored_line(&mut self, now: Duration, line: Line, id: NodeId) {
        if let Some(reserved_at) = self.routes.get(&line).map(|route| route.reserved_at) {
            self.get_node(id).remove_pending_line(reserved_at, line);
        }
        self.get_node(id).unstored.insert((now, line));
        self.set_offered(id, &line, true);
        self.insert_route(now, line, id, true);
        self.limit_unfilled_lines(id);
    }

    /// Returns the next of `idle_nodes` that satisfies `predicate` and does not hold `line`.
    fn select_node(
        &mut self,
        line: &Line,
        idle_nodes: &[NodeId],
        predicate: impl Fn(&Node) -> bool,
    ) -> Option<NodeId> {
        if idle_nodes.is_empty() || self.get_cells(line).is_none() {
            return None;
        }
        let holders = self.get_holders(line);
        let idle_holders = holders
            .iter()
            .filter(|id| idle_nodes.binary_search(id).is_ok());
        let local_holders = holders.iter().filter(|id| self.nodes.contains_key(id));
        if idle_nodes.len() - idle_holders.count() < MIN_IDLE_FACTOR * local_holders.count() {
            return None;
        }
        let mut candidates = (1..=idle_nodes.len())
            .map(|offset| self.reservation_count + offset)
            .map(|count| (count, idle_nodes[count % idle_nodes.len()]));
        let (count, id) =
            candidates.find(|(_, id)| !holders.contains(id) && predicate(&self.nodes[id]))?;
        self.reservation_count = count;
        Some(id)
    }

    fn activate_line(&mut self, line: Line) {
        if let Some(route) = self.routes.get_mut(&line).filter(|route| !route.is_active) {
            route.is_active = true;
            let node = route.node;
            self.set_offered(node, &line, true);
            self.send_referral(line);
        }
    }

    /// Records that the cache of `id` has some bytes of `line`.
    fn add_line(&mut self, now: Duration, id: NodeId, line: Line) {
        if !self.versions.contains_key(&line.version) {
            self.removals.insert((id, line.version));
        }
        if self.get_cells(&line).is_none() {
            return;
        }
        if let Some(route) = self.routes.get(&line) {
            let (node, reserved_at) = (route.node, route.reserved_at);
            if self.get_node(node).remove_pending_line(reserved_at, line) && node != id {
                self.set_offered(node, &line, false);
            }
        }
        self.set_offered(id, &line, true);
        self.insert_route(now, line, id, true);
    }

    fn insert_route(&mut self, now: Duration, line: Line, node: NodeId, is_active: bool) {
        let route = Route {
            node,
            reserved_at: now,
            sent_at: now,
            is_active,
        };
        let previous = self.routes.insert(line, route);
        if previous.is_none_or(|route| (route.node, route.is_active) != (node, is_active)) {
            self.send_referral(line);
        }
    }

    fn remove_route(&mut self, line: Line) {
        if let Some(route) = self.routes.remove(&line) {
            (self.get_node(route.node)).remove_pending_line(route.reserved_at, line);
            self.set_offered(route.node, &line, false);
            self.send_referral(line);
        }
    }

    /// Removes the lines that are reserved on the nodes that satisfy `predicate`.
    fn cancel_reservations(&mut self, predicate: impl Fn(NodeId) -> bool) {
        for line in std::mem::take(&mut self.reserved) {
            match self.routes.get(&line).filter(|route| !route.is_active) {
                Some(route) if predicate(route.node) => self.remove_route(line),
                Some(_) => self.reserved.push_back(line),
                None => {}
            }
        }
    }

    fn get_max_unfilled_count(&self) -> usize {
        MAX_UNFILLED_LINE_COUNT / self.nodes.len()
    }

    /// Drops the oldest unfilled lines of the node `id` that exceed its share of the limit.
    fn limit_unfilled_lines(&mut self, id: NodeId) {
        let (node, max_count) = (&self.nodes[&id], self.get_max_unfilled_count());
        let excess = [&node.unfilled, &node.unstored]
            .into_iter()
            .flat_map(|lines| {
                let oldest = lines.iter().take(lines.len().saturating_sub(max_count));
                oldest.map(|&(_, line)| line)
            });
        for line in Vec::from_iter(excess) {
            self.remove_route(line);
        }
    }

    fn set_offered(&mut self, id: NodeId, line: &Line, is_offered: bool) {
        let Some(cells) = self.get_cells(line) else {
            return;
        };
        let offered = self.get_node(id).cells.entry(line.version).or_default();
        if offered.contains(cells.start) != is_offered {
            if is_offered {
                offered.insert(cells);
            } else {
                offered.remove(cells);
            }
            self.changed_cells.insert((id, line.version));
        }
    }

    fn send_referral(&mut self, line: Line) {
        let referral = self.get_referral(&line);
        for holder in self.get_holders(&line).to_vec() {
            self.referrals
                .entry(holder)
                .or_default()
                .push((line, referral));
        }
    }

    fn get_referral(&self, line: &Line) -> Option<Referral> {
        self.routes.get(line).map(|route| Referral {
            address: self.nodes[&route.node].address,
            is_active: route.is_active,
        })
    }

    fn get_node(&mut self, id: NodeId) -> &mut Node {
        self.nodes
            .get_mut(&id)
            .expect("routes refer to attached nodes")
    }

    /// Returns the holders of a line that exists.
    fn get_holders(&self, line: &Line) -> &[NodeId] {
        self.versions[&line.version].1.get_holders(line.segment)
    }

    /// Returns the cells of `line`, if it exists.
    fn get_cells(&self, line: &Line) -> Option<Range<u64>> {
        let (manifest, _) = self.versions.get(&line.version)?;
        let segment = Some(line.segment).filter(|&id| id < manifest.segment_count())?;
        let grid = manifest.get_cell_grid(segment);
        let line_bytes = 1 << get_line_shift(manifest.cell_shift());
        let start = line.index.checked_mul(line_bytes)?;
        let end = start.saturating_add(line_bytes).min(grid.bounds.end);
        let start = start.max(grid.bounds.start);
        (start < end).then(|| grid.get_cell(start).into()..u64::from(grid.get_cell(end - 1)) + 1)
    }
}

#[cfg(test)]
mod tests {
    use cep_layout::{Extent, ManifestBuilder};
    use cep_messages::cache::MIN_VICTIM_IDLE_TIME;

    use super::*;

    const VERSION: VersionId = VersionId(1);
    const HOLDER: NodeId = NodeId(0);

    fn create_line(index: u64) -> Line {
        Line {
            version: VERSION,
            segment: 0,
            index,
        }
    }

    /// Returns the caches of `node_count` nodes with free space. The first holds 8 lines.
    fn create_caches(node_count: u64) -> Caches {
        let (mut caches, mut builder) = (Caches::default(), ManifestBuilder::new());
        let segments = [(Extent::from(0..8 << 20), [0; 32])];
        builder.add_file("a", 8 << 20, segments).unwrap();
        let placement = [vec![HOLDER]].into_iter().collect();
        caches.set_version(VERSION, Arc::new(builder.finish()), Arc::new(placement));
        for id in 0..node_count {
            caches.add_node(NodeId(id), SocketAddr::from(([10, 0, 0, 1], id as u16)));
            report_idle_time(&mut caches, 0, id, Duration::MAX);
        }
        caches
    }

    fn report_idle_time(caches: &mut Caches, now_s: u64, node: u64, victim_idle_time: Duration) {
        let report = CacheReport::Contents {
            added: Vec::new(),
            removed: Vec::new(),
            victim_idle_time,
            size: CacheSize::default(),
        };
        caches.handle_report(Duration::from_secs(now_s), NodeId(node), report);
    }

    fn report_demand(caches: &mut Caches, node: NodeId, indexes: Range<u64>) {
        let (sent, repeated) = (indexes.map(create_line).collect(), Vec::new());
        caches.handle_report(Duration::ZERO, node, CacheReport::Demand { sent, repeated });
    }

    fn count_offered_cells(caches: &mut Caches) -> Vec<(u64, u64)> {
        let updates = std::iter::from_fn(|| caches.poll_cells());
        updates
            .map(|(node, _, cells)| (node.0, cells.count()))
            .collect()
    }

    #[test]
    fn lines_are_spread_and_offered_once_nobody_waits_for_them() {
        let mut caches = create_caches(3);
        // The last two lines do not exist.
        report_demand(&mut caches, HOLDER, 0..10);
        caches.run_step(Duration::from_secs(1), |_, _| true);
        assert_eq!(count_offered_cells(&mut caches), []);

        caches.run_step(Duration::from_secs(2), |_, _| false);
        assert_eq!(count_offered_cells(&mut caches), [(1, 256), (2, 256)]);
        assert_eq!(caches.poll_timeout(), None);
    }

    #[test]
    fn repeated_lines_pass_through_full_caches() {
        let mut caches = create_caches(3);
        (1..3).for_each(|node| report_idle_time(&mut caches, 0, node, Duration::ZERO));
        report_demand(&mut caches, HOLDER, 0..8);
        assert!(caches.routes.is_empty());

        let (sent, repeated) = (Vec::new(), (0..8).map(create_line).collect());
        caches.handle_report(
            Duration::ZERO,
            HOLDER,
            CacheReport::Demand { sent, repeated },
        );
        (1..3).for_each(|node| report_idle_time(&mut caches, 1000, node, Duration::ZERO));
        assert_eq!(count_offered_cells(&mut caches), [(1, 256), (2, 256)]);
    }

    #[test]
    fn an_evicted_line_stays_on_its_node() {
        let (mut caches, line) = (create_caches(3), create_line(0));
        for (added, removed) in [(vec![line], vec![]), (vec![], vec![line])] {
            let report = CacheReport::Contents {
                added,
                removed,
                victim_idle_time: Duration::ZERO,
                size: CacheSize::default(),
            };
            caches.handle_report(Duration::ZERO, NodeId(2), report);
        }
        assert_eq!(count_offered_cells(&mut caches), [(2, 64)]);

        caches.remove_version(VERSION);
        assert!(caches.nodes[&NodeId(2)].unstored.is_empty());
    }

    #[test]
    fn an_even_load_cancels_the_reservations() {
        let mut caches = create_caches(4);
        report_demand(&mut caches, HOLDER, 0..8);
        assert_eq!(caches.routes.len(), 8);
        report_demand(&mut caches, NodeId(1), 0..0);
        report_demand(&mut caches, HOLDER, 0..8);
        assert!(caches.routes.is_empty());
    }

    #[test]
    fn a_node_gets_lines_again_after_its_busy_period() {
        let mut caches = create_caches(3);
        report_demand(&mut caches, NodeId(1), 0..0);
        for (now, expected_count) in [(BUSY_DURATION / 2, 0), (BUSY_DURATION, 1)] {
            let (sent, repeated) = (vec![create_line(0)], Vec::new());
            caches.handle_report(now, HOLDER, CacheReport::Demand { sent, repeated });
            assert_eq!(caches.routes.len(), expected_count);
        }
    }

    #[test]
    fn a_reservation_on_a_full_cache_expires_before_its_victim() {
        let (mut caches, idle_time) = (create_caches(3), Duration::from_secs(400));
        report_idle_time(&mut caches, 0, 1, idle_time);
        report_idle_time(&mut caches, 0, 2, MIN_VICTIM_IDLE_TIME / 2);
        report_demand(&mut caches, HOLDER, 0..8);
        assert_eq!(caches.nodes[&NodeId(1)].unfilled.len(), 8);

        report_idle_time(&mut caches, 100, 1, idle_time + Duration::from_secs(100));
        assert_eq!(caches.routes.len(), 8);
        report_idle_time(&mut caches, 200, 1, idle_time + Duration::from_secs(200));
        assert!(caches.routes.is_empty());
    }
}
