//! Gives each site caches of its own, for its own readers. See `docs/cache.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Manifest, NodeId, Placement, RangeSet, VersionId};
use cep_messages::cache::{CacheCommand, CacheReport, CacheSize, Site};

use super::cache::Caches;

pub(super) struct SiteCaches {
    /// Each site that has a node, and always the default one.
    sites: BTreeMap<Site, Caches>,
    node_sites: BTreeMap<NodeId, Site>,
    /// The labeled sites that have a cache, and the nodes that have yet to be told of them.
    caching_sites: BTreeSet<Site>,
    outdated_nodes: BTreeSet<NodeId>,
}

impl Default for SiteCaches {
    fn default() -> Self {
        Self {
            sites: [(Site::default(), Caches::default())].into(),
            node_sites: BTreeMap::new(),
            caching_sites: BTreeSet::new(),
            outdated_nodes: BTreeSet::new(),
        }
    }
}

impl SiteCaches {
    pub fn set_version(
        &mut self,
        id: VersionId,
        manifest: Arc<Manifest>,
        placement: Arc<Placement>,
    ) {
        for caches in self.sites.values_mut() {
            caches.set_version(id, manifest.clone(), placement.clone());
        }
    }

    pub fn remove_version(&mut self, id: VersionId) {
        (self.sites.values_mut()).for_each(|caches| caches.remove_version(id));
    }

    /// Adds a node that has attached, and tells it the caches of its lines at all sites.
    pub fn add_node(&mut self, id: NodeId, address: SocketAddr, site: Site) {
        if !self.sites.contains_key(&site) {
            let caches = self.sites[&Site::default()].create_sibling();
            self.sites.insert(site, caches);
        }
        for (&other, caches) in &mut self.sites {
            if other == site {
                caches.add_node(id, address);
            } else if self.caching_sites.contains(&other) {
                caches.repeat_referrals(id);
                self.outdated_nodes.insert(id);
            }
        }
        self.node_sites.insert(id, site);
    }

    pub fn remove_node(&mut self, id: NodeId) {
        let Some(site) = self.node_sites.remove(&id) else {
            return;
        };
        self.outdated_nodes.remove(&id);
        self.get_caches(site).remove_node(id);
        self.update_site(site);
        if site != Site::default() && !self.node_sites.values().any(|&other| other == site) {
            self.sites.remove(&site);
        }
    }

    pub fn handle_report(&mut self, now: Duration, id: NodeId, report: CacheReport) {
        let Some(&own_site) = self.node_sites.get(&id) else {
            return;
        };
        if let CacheReport::RemoteDemand {
            site,
            sent,
            repeated,
        } = report
        {
            if self.caching_sites.contains(&site) {
                self.get_caches(site)
                    .handle_remote_demand(now, id, sent, repeated);
            }
        } else {
            self.get_caches(own_site).handle_report(now, id, report);
            self.update_site(own_site);
        }
    }

    pub fn run_step(&mut self, now: Duration, has_waiters: impl Fn(VersionId, Range<u64>) -> bool) {
        (self.sites.values_mut()).for_each(|caches| caches.run_step(now, &has_waiters));
    }

    pub fn get_size(&self, id: NodeId) -> Option<CacheSize> {
        self.sites[self.node_sites.get(&id)?].get_size(id)
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.sites.values().filter_map(Caches::poll_timeout).min()
    }

    /// Returns the next command and its recipient. A node learns of a site before its referrals.
    pub fn poll_command(&mut self) -> Option<(NodeId, CacheCommand)> {
        if let Some(id) = self.outdated_nodes.pop_first() {
            let sites = self.caching_sites.iter().copied();
            let remote_sites = sites.filter(|&site| site != self.node_sites[&id]).collect();
            return Some((id, CacheCommand::SetRemoteSites(remote_sites)));
        }
        self.sites.iter_mut().find_map(|(&site, caches)| {
            Some(match caches.poll_command()? {
                (id, CacheCommand::Refer(referrals)) if self.node_sites.get(&id) != Some(&site) => {
                    (id, CacheCommand::ReferRemote(site, referrals))
                }
                command => command,
            })
        })
    }

    pub fn poll_cells(&mut self) -> Option<(NodeId, VersionId, RangeSet)> {
        self.sites.values_mut().find_map(Caches::poll_cells)
    }

    pub fn repeat_cells(&mut self, version: VersionId) {
        (self.sites.values_mut()).for_each(|caches| caches.repeat_cells(version));
    }

    fn get_caches(&mut self, site: Site) -> &mut Caches {
        self.sites.get_mut(&site).expect("the site has a node")
    }

    /// Tells the nodes of other sites if `site` has got its first cache, or lost its last.
    fn update_site(&mut self, site: Site) {
        let has_changed = match site != Site::default() && self.sites[&site].has_cache() {
            true => self.caching_sites.insert(site),
            false => self.caching_sites.remove(&site),
        };
        if has_changed {
            let others = self.node_sites.iter().filter(|&(_, &other)| other != site);
            self.outdated_nodes.extend(others.map(|(&id, _)| id));
        }
    }
}
