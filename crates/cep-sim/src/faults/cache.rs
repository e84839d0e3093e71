//! The model of a holder's cache. The leader's side is the production code.
//!
//! Every holder that serves a pull counts as a limit. A fill takes no time, and succeeds if a
//! working holder is reachable. A cache serves no corrupt leaf, since it verifies what it reads.

use std::time::Duration;

use cep_layout::{LEAF_BYTES, SegmentId};
use cep_messages::cache::{CacheCommand, CacheReport, CacheSize, Line, get_line_shift};
use cep_messages::pull::BlockRequest;
use cep_messages::session::{HolderReport, Report};

use super::cluster::VERSION;
use super::dataset::join_leaves;
use super::host::Store;
use super::ids::{HostId, ProcessId};
use super::world::World;
use super::{Counter, InjectedBug};

impl World {
    pub fn handle_cache_command(&mut self, host: HostId, command: &CacheCommand) {
        if matches!(command, CacheCommand::RemoveVersion(_))
            && !self.has_bug(InjectedBug::IgnoreCacheRemoval)
        {
            self.hosts[host].cache.evict_all();
        }
    }

    /// Returns a holder that caches a line, and is not lost permanently.
    pub fn find_caching_holder(&self) -> Option<HostId> {
        self.hosts
            .iter()
            .position(|host| !host.is_lost && !host.cache.lines.is_empty())
    }

    /// Records the demand for the published `blocks` of `host`.
    pub fn record_demand(&mut self, host: HostId, blocks: &[BlockRequest]) {
        for block in blocks {
            let (leaves, lines) = (
                join_leaves(block.segment, &block.leaves),
                self.list_lines(block),
            );
            let cache = &mut self.hosts[host].cache;
            if leaves.subtract(&cache.sent_leaves).is_empty() {
                cache.repeated_lines.extend(&lines);
            }
            cache.sent_lines.extend(lines);
            cache.sent_leaves = cache.sent_leaves.union(&leaves);
        }
    }

    /// Copies the leaves of `blocks` from their holders to the cache of `host`.
    pub fn fill_cache(&mut self, host: HostId, blocks: &[BlockRequest]) {
        self.increment(Counter::CachedPulls);
        for block in blocks {
            let requested = join_leaves(block.segment, &block.leaves);
            let is_complete = |store: &Store| {
                let intact = store.held.subtract(&store.corrupt).subtract(&store.retired);
                requested.subtract(&intact).is_empty()
            };
            let has_source = self
                .iter_reachable_stores(host, block.segment)
                .any(is_complete);
            let lines = self.list_lines(block);
            let cache = &mut self.hosts[host].cache;
            if has_source && self.network.now >= cache.full_until {
                cache.store.held = cache.store.held.union(&requested);
                for line in lines {
                    // Like the product, it announces a line again that was evicted since the last report.
                    if cache.lines.insert(line) {
                        cache.reported.0.remove(&line);
                    }
                }
            }
        }
    }

    /// Sends the changes of a holder's cache and its recent demand.
    pub fn report_cache(&mut self, process: ProcessId) {
        let cache = &mut self.hosts[self.network.get_host(process)].cache;
        let is_full = self.network.now < cache.full_until;
        let victim_idle_time = if is_full {
            Duration::ZERO
        } else {
            Duration::MAX
        };
        let current = (cache.lines.clone(), Some(victim_idle_time));
        let previous = std::mem::replace(&mut cache.reported, current);
        let contents = (previous != cache.reported).then(|| CacheReport::Contents {
            added: cache.lines.difference(&previous.0).copied().collect(),
            removed: previous.0.difference(&cache.lines).copied().collect(),
            victim_idle_time,
            size: CacheSize::default(),
        });
        let demand = (!cache.sent_lines.is_empty()).then(|| CacheReport::Demand {
            sent: Vec::from_iter(std::mem::take(&mut cache.sent_lines)),
            repeated: Vec::from_iter(std::mem::take(&mut cache.repeated_lines)),
        });
        for report in contents.into_iter().chain(demand) {
            self.send_report(process, Report::Holder(HolderReport::Cache(report)));
        }
    }

    fn iter_reachable_stores(
        &self,
        host: HostId,
        segment: SegmentId,
    ) -> impl Iterator<Item = &Store> {
        let (now, holders) = (
            self.network.now,
            self.dataset.placement.get_holders(segment),
        );
        let is_reachable = move |&holder: &HostId| {
            self.hosts[holder].disturbed_until <= now
                && self.network.get_blockage_end(host, holder) <= now
                && self.network.get_blockage_end(holder, host) <= now
        };
        let holders = holders.iter().map(|node| node.0 as HostId);
        holders
            .filter(is_reachable)
            .map(|holder| &self.hosts[holder].store)
    }

    fn list_lines(&self, block: &BlockRequest) -> Vec<Line> {
        let line_leaf_count =
            (1 << get_line_shift(self.dataset.manifest.cell_shift())) / LEAF_BYTES;
        let leaves = block.leaves.bounds().unwrap_or_default();
        let indexes = leaves.start / line_leaf_count..leaves.end.div_ceil(line_leaf_count);
        let create_line = |index| Line {
            version: VERSION,
            segment: block.segment,
            index,
        };
        indexes.map(create_line).collect()
    }
}
