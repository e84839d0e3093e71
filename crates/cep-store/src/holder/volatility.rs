//! Which of a node's copies a reboot would lose. They are served, and count as no copy.
//!
//! A copy is volatile if its file is, or if the data directory is, which has its index and hashes.
//! A file of a `cep mount` is treated alike, since it ends with the copies that it shows.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use cep_layout::{RangeSet, VersionId};

use super::error::HolderError;
use super::groups::list_groups;
use super::segment::HeldSegment;
use super::store::HolderStore;
use super::version::HeldVersion;
use crate::filesystem::{Durability, DurabilityCache};

impl HolderStore {
    /// Makes copies in memory or on unidentified storage count like those on a local disk.
    pub fn trust_volatile_storage(&mut self) {
        self.trusts_storage = true;
        self.examine_all_mounts();
    }

    /// Returns the segments of `version` whose files may be views of other copies.
    pub fn list_view_segments(&self, version: VersionId) -> RangeSet {
        (self.get_version(version)).map_or_else(RangeSet::new, |held| held.list_view_segments())
    }

    pub(super) fn examine_all_mounts(&self) {
        let ids = self.list_held_versions().into_iter();
        for version in ids.filter_map(|id| self.get_version(id)) {
            self.examine_mounts(&version, None);
        }
    }

    /// Fails if a pinned copy in the data directory would not count.
    pub fn check_durable_directory(&self) -> Result<(), HolderError> {
        match self.apply_trust(self.directory_durability) {
            Durability::Durable | Durability::Unidentified | Durability::Fuse => Ok(()),
            _ => Err(HolderError::VolatileDirectory(
                self.directory.root().to_owned(),
            )),
        }
    }

    /// Fails if a pinned copy in the data directory would not justify the removal of another copy.
    pub fn check_identified_directory(&self) -> Result<(), HolderError> {
        self.check_durable_directory()?;
        if self.apply_trust(self.directory_durability) == Durability::Durable {
            return Ok(());
        }
        Err(HolderError::Invalid(format!(
            "data directory {:?} is on a network or FUSE file system, which may be scratch space or \
             the disk of the drained host; if it is neither, restart the node with \
             `cep node --trust-volatile-storage`",
            self.directory.root()
        )))
    }

    fn apply_trust(&self, durability: Durability) -> Durability {
        match self.trusts_storage && durability != Durability::CepMount {
            true => Durability::Durable,
            false => durability,
        }
    }

    /// Records which copies of `version` are volatile, except those that `previous` has too.
    pub(super) fn examine_mounts(&self, version: &HeldVersion, previous: Option<&HeldVersion>) {
        let mut cache = DurabilityCache::default();
        for (key, copy) in &version.segments {
            let earlier = previous.and_then(|previous| previous.segments.get(key));
            if earlier.is_none_or(|earlier| !Arc::ptr_eq(earlier, copy)) {
                self.set_volatility(copy, |path| cache.examine_mount(path));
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
        let examine = |path: &Path| {
            let result = cache.examine_file(path);
            result.unwrap_or_else(|_| cache.examine_mount(path))
        };
        if self.set_volatility(copy, examine) {
            self.request_announcement(Some(version));
        }
    }

    /// Returns whether its announcement has changed.
    fn set_volatility(
        &self,
        copy: &HeldSegment,
        examine: impl FnOnce(&Path) -> Durability,
    ) -> bool {
        let durability = self.apply_trust(match copy.is_pinned() {
            true => self.directory_durability,
            false => examine(&copy.bound.source.path),
        });
        let is_volatile =
            durability.min(self.apply_trust(self.directory_durability)) < Durability::Fuse;
        (copy.is_unidentified).store(durability != Durability::Durable, Ordering::Relaxed);
        let may_be_view = durability == Durability::Fuse && !copy.is_pinned();
        let previous = [
            copy.is_volatile.swap(is_volatile, Ordering::Relaxed),
            copy.may_be_view.swap(may_be_view, Ordering::Relaxed),
        ];
        previous != [is_volatile, may_be_view]
    }
}

impl HeldVersion {
    /// Returns the segments of which the node serves some group only from volatile storage.
    pub(super) fn list_volatile_segments(&self) -> RangeSet {
        self.list_dependent_segments(|copy| copy.is_volatile.load(Ordering::Relaxed))
    }

    /// Returns the segments of which the node serves some group only from a possible view of another copy.
    pub(super) fn list_view_segments(&self) -> RangeSet {
        self.list_dependent_segments(|copy| copy.may_be_view.load(Ordering::Relaxed))
    }

    /// Returns the segments of which the node serves some group only from the copies that are `is_selected`.
    fn list_dependent_segments(&self, is_selected: impl Fn(&HeldSegment) -> bool) -> RangeSet {
        let mut segments = RangeSet::new();
        for copy in self.segments.values().filter(|copy| is_selected(copy)) {
            let id = copy.bound.id;
            let others = self.iter_copies(id).filter(|other| !is_selected(other));
            let groups = others.fold(copy.list_served_groups(), |groups, other| {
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
