//! The relays that are caches, and the nodes that they belong to.

use std::collections::BTreeMap;

use cep_layout::VersionId;
use rustc_hash::FxHashMap;

use crate::peers::PeerKey;

#[derive(Debug, Default)]
pub struct Caches {
    /// The holder and the version of each cache.
    caches: BTreeMap<PeerKey, (PeerKey, VersionId)>,
    counts: FxHashMap<VersionId, usize>,
}

impl Caches {
    pub fn insert(&mut self, key: PeerKey, holder: PeerKey, version: VersionId) {
        self.caches.insert(key, (holder, version));
        *self.counts.entry(version).or_default() += 1;
    }

    pub fn remove(&mut self, key: PeerKey) {
        if let Some((_, version)) = self.caches.remove(&key) {
            match self.count_caches(version) - 1 {
                0 => self.counts.remove(&version),
                count => self.counts.insert(version, count),
            };
        }
    }

    /// Returns the number of nodes that cache the version of `key`, if it is a cache.
    pub fn count_siblings(&self, key: PeerKey) -> Option<usize> {
        Some(self.count_caches(self.caches.get(&key)?.1))
    }

    /// Returns the number of nodes that cache `version`.
    pub fn count_caches(&self, version: VersionId) -> usize {
        self.counts.get(&version).copied().unwrap_or(0)
    }

    pub fn iter_caches(&self, holder: PeerKey) -> impl Iterator<Item = PeerKey> {
        let caches = self.caches.iter();
        caches.filter_map(move |(&key, &(owner, _))| (owner == holder).then_some(key))
    }
}
