//! Lists exactly what a holder does not serve, so that a receiver need not pull it to find out.

use std::collections::BTreeMap;
use std::sync::Arc;

use cep_layout::{RangeSet, SegmentId, VersionId};
use cep_messages::pull::{Absence, Absences, BlockOutcome, MAX_ABSENT_RUN_COUNT};
use cep_proof::GROUP_LEVEL;

use super::groups::list_groups;
use super::segment::{HeldSegment, rank_reason};
use super::source_file::FileAbsences;
use super::store::HolderStore;

/// The absences of all versions of a store, and their revision.
pub struct AbsenceList {
    store: Arc<HolderStore>,
    versions: BTreeMap<VersionId, VersionAbsences>,
    revision: u32,
}

/// What a node does not serve of its own segments of one version.
#[derive(Default)]
struct VersionAbsences {
    held_ids: RangeSet,
    absences: Absences,
}

impl AbsenceList {
    /// Revisions follow `first_revision`, which must differ from those of an earlier process.
    pub fn new(store: Arc<HolderStore>, first_revision: u32) -> Self {
        store.unlisted.lock().extend(store.list_held_versions());
        Self {
            store,
            versions: BTreeMap::new(),
            revision: first_revision,
        }
    }

    /// Applies the changes of the store since the previous call. Does no I/O.
    pub fn apply_changes(&mut self) {
        let changed_versions = std::mem::take(&mut *self.store.unlisted.lock());
        for version in changed_versions {
            let previous = self.versions.remove(&version).unwrap_or_default();
            let current = self.store.list_held_absences(version);
            // Another layer may have taken over the segment IDs of one that has left.
            let has_left = current.held_ids.is_empty() && !previous.held_ids.is_empty();
            if has_left || current.absences != previous.absences {
                self.revision = self.revision.wrapping_add(1);
            }
            if !current.held_ids.is_empty() {
                self.versions.insert(version, current);
            }
        }
    }

    /// Returns a number that changes with the absences of the node's own segments.
    pub fn get_revision(&self) -> u32 {
        self.revision
    }

    /// Returns whether the node does not serve all of its own segments.
    pub fn has_entries(&self) -> bool {
        let mut lists = self.versions.values().map(|version| &version.absences);
        lists.any(|list| !list.segments.is_empty() || !list.leaves.is_empty())
    }

    /// Returns what the node does not serve of `version` now, without a revision. Does no I/O.
    pub fn list_absences(&mut self, version: VersionId) -> Absences {
        let (root, first_unready) = (version.get_root(), self.store.find_unready_segment(version));
        self.apply_changes();
        let (mut absences, mut held_ids) = (Absences::default(), RangeSet::new());
        let layers = self.store.layers.read();
        let children = layers
            .iter_chain(root)
            .map(|layer| (layer.id, layer.segments.start));
        for (layer, first_segment) in std::iter::once((root, 0)).chain(children) {
            let Some(held) = self.versions.get(&layer) else {
                continue;
            };
            held_ids.push_shifted(&held.held_ids, first_segment.into());
            for (&reason, ids) in &held.absences.segments {
                (absences.segments.entry(reason).or_default())
                    .push_shifted(ids, first_segment.into());
            }
            if !absences.is_truncated() {
                let leaves = held.absences.leaves.iter().cloned();
                (absences.leaves).extend(
                    leaves.map(|(id, reason, leaves)| (first_segment + id, reason, leaves)),
                );
            }
        }
        let end = 1 << SegmentId::BITS;
        let first_unready = first_unready.map_or(end, u64::from);
        for (reason, ids) in [
            (Absence::NotHeld, 0..first_unready),
            (Absence::Unready, first_unready..end),
        ] {
            if !ids.is_empty() {
                let absent_ids = absences.segments.entry(reason).or_default();
                *absent_ids = absent_ids.union(&RangeSet::from(ids).subtract(&held_ids));
            }
        }
        absences
    }
}

impl HolderStore {
    fn list_held_absences(&self, version: VersionId) -> VersionAbsences {
        let blocked_files = self.blocked_files.lock().clone();
        let held = self.get_version(version);
        let copies = Vec::from_iter(held.iter().flat_map(|held| held.segments.values()));
        let (mut absences, mut held_ids, mut run_count) = (Absences::default(), RangeSet::new(), 0);
        for copies in copies.chunk_by(|left, right| left.bound.id == right.bound.id) {
            let bound = &copies[0].bound;
            let id = u64::from(bound.id);
            held_ids.push(id..id + 1);
            if copies
                .iter()
                .any(|copy| is_served_whole(copy, &blocked_files))
            {
                continue;
            }
            for (reason, groups) in list_unserved_groups(copies, &blocked_files) {
                if groups == list_groups(&bound.extent) {
                    absences
                        .segments
                        .entry(reason)
                        .or_default()
                        .push(id..id + 1);
                } else if run_count < MAX_ABSENT_RUN_COUNT {
                    run_count += groups.ranges().len();
                    absences
                        .leaves
                        .push((bound.id, reason, get_group_leaves(&groups)));
                }
            }
        }
        VersionAbsences { held_ids, absences }
    }
}

fn is_served_whole(copy: &HeldSegment, blocked_files: &FileAbsences) -> bool {
    copy.is_intact()
        && copy.bound.get_absent_groups().is_empty()
        && !blocked_files.contains_key(copy.bound.source.path.as_path())
}

/// Returns the groups that none of the `copies` of one segment serves, by reason.
fn list_unserved_groups(
    copies: &[&Arc<HeldSegment>],
    blocked_files: &FileAbsences,
) -> Vec<(Absence, RangeSet)> {
    let (mut reasons, mut unserved) = (Vec::new(), RangeSet::from(0..u64::MAX));
    for copy in copies {
        let (lacking, absent) = (copy.list_unserved_groups(), copy.bound.get_absent_groups());
        let untested = copy.health.lock().untested_groups.clone();
        for groups in [
            lacking.subtract(&absent.union(&untested)),
            untested,
            absent.clone(),
        ] {
            if let BlockOutcome::Partial { reason, .. } =
                copy.select_intact_leaves(&get_group_leaves(&groups))
            {
                reasons.push((reason, groups));
            }
        }
        if let Some(&reason) = blocked_files.get(copy.bound.source.path.as_path()) {
            reasons.push((reason, list_groups(&copy.bound.extent).subtract(&lacking)));
        } else {
            unserved = unserved.intersect(&lacking);
        }
    }
    reasons.sort_by_key(|&(reason, _)| rank_reason(reason));
    reasons.retain_mut(|(_, groups)| {
        *groups = groups.intersect(&unserved);
        unserved = unserved.subtract(groups);
        !groups.is_empty()
    });
    reasons
}

fn get_group_leaves(groups: &RangeSet) -> RangeSet {
    let runs = groups.iter();
    runs.map(|run| run.start << GROUP_LEVEL..run.end << GROUP_LEVEL)
        .collect()
}
