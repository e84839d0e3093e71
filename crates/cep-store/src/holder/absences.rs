//! Lists exactly what a holder does not serve, so that a receiver need not pull it to find out.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use cep_layout::{RangeSet, SegmentId, VersionId};
use cep_messages::pull::{Absence, Absences, BlockOutcome};
use cep_proof::GROUP_LEVEL;

use super::groups::list_groups;
use super::segment::HeldSegment;
use super::store::HolderStore;

/// The limit of the runs of leaves in one list, which must fit a frame. Pulls find any others.
const MAX_RUN_COUNT: usize = 1 << 18;

impl HolderStore {
    /// Returns what the node does not serve of `version`, given the `blocked_files`. Does no I/O.
    pub fn list_absences(
        &self,
        version: VersionId,
        blocked_files: &BTreeSet<Arc<Path>>,
    ) -> Absences {
        let unheld_reason = self.get_unheld_reason(version);
        let held = self.get_version(version);
        let copies = Vec::from_iter(held.iter().flat_map(|held| held.segments.values()));
        let (mut absences, mut held_ids, mut run_count) = (Absences::default(), RangeSet::new(), 0);
        for copies in copies.chunk_by(|left, right| left.bound.id == right.bound.id) {
            let bound = &copies[0].bound;
            let id = u64::from(bound.id);
            held_ids.push(id..id + 1);
            for (reason, groups) in list_unserved_groups(copies, blocked_files) {
                if groups == list_groups(&bound.extent) {
                    absences
                        .segments
                        .entry(reason)
                        .or_default()
                        .push(id..id + 1);
                } else if run_count < MAX_RUN_COUNT {
                    run_count += groups.ranges().len();
                    absences
                        .leaves
                        .push((bound.id, reason, get_group_leaves(&groups)));
                }
            }
        }
        let unheld_ids = RangeSet::from(0..1 << SegmentId::BITS).subtract(&held_ids);
        let ids = absences.segments.entry(unheld_reason).or_default();
        *ids = ids.union(&unheld_ids);
        absences
    }
}

/// Returns the groups that none of the `copies` of one segment serves, by reason.
fn list_unserved_groups(
    copies: &[&Arc<HeldSegment>],
    blocked_files: &BTreeSet<Arc<Path>>,
) -> Vec<(Absence, RangeSet)> {
    let (mut reasons, mut unserved) = (Vec::new(), RangeSet::from(0..u64::MAX));
    for copy in copies {
        let (lacking, absent) = (copy.list_unserved_groups(), copy.bound.get_absent_groups());
        for groups in [lacking.subtract(absent), absent.clone()] {
            if let BlockOutcome::Partial { reason, .. } =
                copy.select_intact_leaves(&get_group_leaves(&groups))
            {
                reasons.push((reason, groups));
            }
        }
        if blocked_files.contains(copy.bound.source.path.as_path()) {
            reasons.push((
                Absence::Blocked,
                list_groups(&copy.bound.extent).subtract(&lacking),
            ));
        } else {
            unserved = unserved.intersect(&lacking);
        }
    }
    // The copy that has published a group says why it is lacking.
    reasons.sort_by_key(|&(reason, _)| reason == Absence::NotPublished);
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
