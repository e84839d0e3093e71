//! The order and the times of the seals, and the meaning of `NAME@latest`.
//!
//! The log index orders seals, since the clocks of two leaders can differ. Snapshots up to format 4
//! have neither for a seal. Such versions precede all others, in the order of their opening. That also
//! holds if their seal is replayed from the log, so the order does not depend on where a replica's
//! snapshot ends.

use std::collections::{BTreeMap, BTreeSet};

use cep_layout::{VersionId, VersionInfo};
use cep_messages::log::UnixSeconds;
use serde::{Deserialize, Serialize};

use super::SealedVersion;

/// When a version was sealed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct SealStamp {
    pub log_index: u64,
    pub time: UnixSeconds,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct SealOrder {
    stamps: BTreeMap<VersionId, SealStamp>,
    /// The sealed versions of each `NAME`, with the log indexes of their stamps.
    pub(super) datasets: BTreeMap<String, BTreeSet<(Option<u64>, VersionId)>>,
}

impl SealOrder {
    /// Returns the order of the `sealed` versions of a snapshot without stamps.
    pub(super) fn from_unstamped(sealed: &BTreeMap<VersionId, SealedVersion>) -> Self {
        let mut order = Self::default();
        for version in sealed.values() {
            order.insert(&version.info, None);
        }
        order
    }

    pub(super) fn insert(&mut self, version: &VersionInfo, stamp: Option<SealStamp>) {
        self.stamps
            .extend(stamp.map(|stamp| (version.get_catalog_id(), stamp)));
        let versions = self.datasets.entry(version.name.get_dataset().to_owned());
        (versions.or_default())
            .insert((stamp.map(|stamp| stamp.log_index), version.get_catalog_id()));
    }

    pub(super) fn remove(&mut self, version: &VersionInfo) {
        let log_index = self
            .stamps
            .remove(&version.get_catalog_id())
            .map(|stamp| stamp.log_index);
        let dataset = version.name.get_dataset();
        if let Some(versions) = self.datasets.get_mut(dataset) {
            versions.remove(&(log_index, version.get_catalog_id()));
            if versions.is_empty() {
                self.datasets.remove(dataset);
            }
        }
    }

    pub(super) fn get_time(&self, version: VersionId) -> Option<UnixSeconds> {
        self.stamps.get(&version).map(|stamp| stamp.time)
    }
}
