//! The deletion of a surplus binding of pinned copies.
//!
//! The leader prepares it, commits it, and then orders it. The order is void if another run has
//! examined one of its segments since the preparation, because that run may count on the copy.
//!
//! Only the node's own marker shows that repair has made a binding. The catalog knows it by its number,
//! which the node reuses after a deletion or with an old disk.

use std::collections::BTreeSet;

use cep_layout::{RangeSet, VersionId};
use cep_messages::replication::RunId;

use super::{HolderWriter, PreparedDeletion};
use crate::holder::error::HolderError;
use crate::holder::file_names::REPAIR_EXTENSION;
use crate::holder::version::{HeldVersion, list_bindings};

impl HolderWriter {
    /// Returns whether a new pinned copy of `segments` may take the place of one that repair must not
    /// delete: a pinned copy without the marker, or a damaged published file.
    pub(super) fn restores_protected_copy(
        &self,
        held: &HeldVersion,
        segments: &RangeSet,
    ) -> Result<bool, HolderError> {
        let mut pinned_numbers = BTreeSet::new();
        for copy in held.select_copies(segments) {
            if copy.is_pinned() {
                pinned_numbers.insert(copy.binding_number);
            } else if !copy.health.lock().damaged_groups.is_empty() {
                return Ok(true);
            }
        }
        // A binding whose index is unreadable may have any segment.
        let stored_numbers = list_bindings(&self.get_version_directory(held.info.id))?;
        let unread_numbers = stored_numbers.difference(&held.binding_numbers);
        let mut numbers = pinned_numbers.iter().chain(unread_numbers);
        Ok(numbers.any(|&number| !held.get_binding_path(number, REPAIR_EXTENSION).exists()))
    }

    /// Allows `run` to delete copies of `segments`, in place of any earlier run.
    pub fn prepare_deletion(&mut self, version: VersionId, segments: RangeSet, run: RunId) {
        self.prepared_deletion = Some(PreparedDeletion {
            version,
            segments,
            run,
        });
    }

    /// Invalidates the prepared deletion if it has any of `segments`.
    pub(super) fn cancel_deletion(&mut self, version: VersionId, segments: &RangeSet) {
        (self.prepared_deletion).take_if(|prepared| {
            prepared.version == version && prepared.segments.intersects(segments)
        });
    }

    /// Deletes the binding `number` if repair has made it, and it has only pinned copies of the segments
    /// that `run` has prepared. Returns their size.
    pub fn delete_binding(
        &mut self,
        version: VersionId,
        number: u64,
        run: RunId,
    ) -> Result<u64, HolderError> {
        let prepared = (self.prepared_deletion)
            .take_if(|prepared| (prepared.version, prepared.run) == (version, run))
            .ok_or_else(|| {
                HolderError::Invalid(format!(
                    "binding {number} has been checked or reloaded since its deletion was prepared"
                ))
            })?;
        let Some(held) = self.store.get_version(version) else {
            return Ok(0);
        };
        let copies = held.segments.values();
        let copies = Vec::from_iter(copies.filter(|copy| copy.binding_number == number));
        let is_deletable = (copies.iter())
            .all(|copy| copy.is_pinned() && prepared.segments.contains(copy.bound.id.into()));
        let is_repair = held.get_binding_path(number, REPAIR_EXTENSION).exists();
        if copies.is_empty() || !is_deletable || !is_repair {
            return Ok(0);
        }
        let mut remaining = HeldVersion::clone(&held);
        (remaining.segments).retain(|_, copy| copy.binding_number != number);
        remaining.binding_numbers.remove(&number);
        // A later binding may get this number, and must not get its damage.
        let is_saved = remaining.save_health().is_ok();
        self.store.set_version(version, Some(remaining));
        held.remove_binding_files(number);
        // A failure has emptied the record. On a full disk, it can be written only now.
        if !is_saved {
            self.store.record_health_change(version);
        }
        let sizes = copies.iter().map(|copy| copy.bound.extent.byte_count());
        Ok(sizes.sum())
    }
}
