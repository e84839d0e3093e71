//! Which of a node's copies a reboot would lose. They are served, and count as no copy.
//!
//! A copy is volatile if its file is, or if the data directory is, which has its index and hashes.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use cep_layout::{RangeSet, VersionId};

use super::error::HolderError;
use super::groups::list_groups;
use super::segment::HeldSegment;
use super::store::{CountedCopies, HolderStore};
use super::version::HeldVersion;
use crate::filesystem::DurabilityCache;

impl HolderStore {
    /// Makes every copy count, also one in memory.
    pub fn trust_volatile_storage(&mut self) {
        self.counted_copies = CountedCopies::All;
        self.examine_all_mounts();
    }

    pub(super) fn examine_all_mounts(&self) {
        let ids = self.list_held_versions().into_iter();
        for version in ids.filter_map(|id| self.get_version(id)) {
            self.examine_mounts(&version, None);
        }
    }

    /// Fails if a pinned copy in the data directory would not count.
    pub fn check_durable_directory(&self) -> Result<(), HolderError> {
        match self.counted_copies {
            CountedCopies::None => Err(HolderError::VolatileDirectory(
                self.directory.root().to_owned(),
            )),
            _ => Ok(()),
        }
    }

    /// Records which copies of `version` are volatile, except those that `previous` has too.
    pub(super) fn examine_mounts(&self, version: &HeldVersion, previous: Option<&HeldVersion>) {
        let mut cache = DurabilityCache::default();
        for (key, copy) in &version.segments {
            let earlier = previous.and_then(|previous| previous.segments.get(key));
            if earlier.is_none_or(|earlier| !Arc::ptr_eq(earlier, copy)) {
                self.set_volatility(copy, |path| cache.is_mount_durable(path));
            }
        }
    }

    /// Records whether the file to which the path of `copy` now leads is volatile.
    pub(super) fn examine_file(
        &self,
        version: VersionId,
        copy: &HeldSegment,
        cache: &mut DurabilityCache,
    ) {
        let is_durable = |path: &Path| {
            let result = cache.is_durable(path);
            result.unwrap_or_else(|_| cache.is_mount_durable(path))
        };
        if self.set_volatility(copy, is_durable) {
            self.request_announcement(Some(version));
        }
    }

    /// Returns whether the value has changed.
    fn set_volatility(&self, copy: &HeldSegment, is_durable: impl FnOnce(&Path) -> bool) -> bool {
        let is_volatile = match self.counted_copies {
            CountedCopies::None => true,
            CountedCopies::Durable => !copy.is_pinned() && !is_durable(&copy.bound.source.path),
            CountedCopies::All => false,
        };
        copy.is_volatile.swap(is_volatile, Ordering::Relaxed) != is_volatile
    }
}

impl HeldVersion {
    /// Returns the segments of which the node serves some group only from volatile storage.
    pub(super) fn list_volatile_segments(&self) -> RangeSet {
        let is_volatile = |copy: &HeldSegment| copy.is_volatile.load(Ordering::Relaxed);
        let mut segments = RangeSet::new();
        for copy in self.segments.values().filter(|copy| is_volatile(copy)) {
            let id = copy.bound.id;
            let durable = self.iter_copies(id).filter(|other| !is_volatile(other));
            let groups = durable.fold(copy.list_served_groups(), |groups, other| {
                groups.subtract(&other.list_served_groups())
            });
            if !groups.is_empty() {
                segments.insert(id.into()..u64::from(id) + 1);
            }
        }
        segments
    }
}

impl HeldSegment {
    pub(super) fn list_served_groups(&self) -> RangeSet {
        list_groups(&self.bound.extent).subtract(&self.list_unserved_groups())
    }
}
