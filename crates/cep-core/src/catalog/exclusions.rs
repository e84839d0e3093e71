//! The published copies that are served and count as none, for a reason that only the catalog knows.
//!
//! An append may rewrite an in-place copy of a preserved segment. And a file of a drained node may be
//! wiped with it, so the catalog keeps the identities of those files for when that node is down.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use cep_layout::{NodeId, Placement, RangeSet, SegmentId};
use cep_messages::dispatch::Holdings;
use cep_messages::published_files::PublishedFiles;
use cep_messages::replication::{CopyReport, FileIdentity, get_group_keys, get_key_segments};

/// The pages of the published files that draining nodes have in one layer, by node and page index.
pub(super) type DrainedFiles = BTreeMap<(NodeId, u32), Arc<PublishedFiles>>;

/// What excludes copies of one layer from all counts.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct CopyExclusions {
    pub(super) preserved_segments: Option<Arc<RangeSet>>,
    /// The segments that each node has in its data directory.
    pub(super) pinned_segments: BTreeMap<NodeId, Arc<RangeSet>>,
    pub(super) drained_files: Option<Arc<DrainedFiles>>,
}

impl CopyExclusions {
    /// Returns the segments in the `holdings` of `node` that count as no copy.
    pub(crate) fn find_excluded_segments(&self, node: NodeId, holdings: &Holdings) -> RangeSet {
        let convert = |ids: Range<SegmentId>| RangeSet::from(ids.start.into()..ids.end.into());
        let files = (holdings.published_files.iter()).map(|(ids, file)| (file, convert(ids)));
        let drained = self.find_drained_segments(node, files);
        match (&self.preserved_segments, self.pinned_segments.get(&node)) {
            (None, _) => drained,
            (Some(preserved), None) => drained.union(preserved),
            (Some(preserved), Some(pinned)) => drained.union(&preserved.subtract(pinned)),
        }
    }

    /// Returns those `segments` that another node than `node` has published too, whether or not it is alive.
    /// The file of a segment's only publisher precedes all other copies, so it is no view of one.
    pub(crate) fn select_views(
        &self,
        placement: &Placement,
        node: NodeId,
        segments: &RangeSet,
    ) -> RangeSet {
        let has_other_publisher = |&id: &u64| {
            let is_pinned =
                |other| (self.pinned_segments.get(other)).is_some_and(|it| it.contains(id));
            let mut holders = placement.get_holders(id as SegmentId).iter();
            holders.any(|other| *other != node && !is_pinned(other))
        };
        let ids = segments.iter_within(0..placement.segment_classes().len() as u64);
        let views = ids.flatten().filter(has_other_publisher);
        views.map(|id| id..id + 1).collect()
    }

    /// Adds the keys that count as no copy to the `uncounted_keys` in the `report` of `node`, and restricts
    /// its `view_segments`.
    pub fn apply_to_report(&self, placement: &Placement, node: NodeId, report: &mut CopyReport) {
        *report.view_segments = self.select_views(placement, node, &report.view_segments);
        if let Some(segments) = &self.preserved_segments {
            report.exclude_rewritable_copies(segments);
        }
        let files = report.published_keys.iter();
        let files = files.map(|(&file, keys)| (file, get_key_segments(keys)));
        let keys = get_group_keys(&self.find_drained_segments(node, files));
        report.exclude_published_keys(&keys);
    }

    /// Returns the segments in `files` of `node` that a draining node may have in the same file.
    fn find_drained_segments(
        &self,
        node: NodeId,
        files: impl Iterator<Item = (FileIdentity, RangeSet)>,
    ) -> RangeSet {
        // The status counts the copy of a draining node itself, for as long as that is alive.
        let is_applicable = |pages: &&Arc<DrainedFiles>| !pages.contains_key(&(node, 0));
        let Some(pages) = self.drained_files.as_ref().filter(is_applicable) else {
            return RangeSet::new();
        };
        let mut own_files = HashMap::<_, Vec<_>>::new();
        for (file, segments) in files {
            own_files
                .entry(file.inode)
                .or_default()
                .push((file, segments));
        }
        let mut runs = Vec::new();
        for (ids, drained) in pages.values().flat_map(|page| page.iter()) {
            let candidates = own_files.get(&drained.inode).into_iter().flatten();
            for (_, segments) in candidates.filter(|(file, _)| file.may_equal(&drained)) {
                runs.extend(segments.iter_within(ids.start.into()..ids.end.into()));
            }
        }
        runs.into_iter().collect()
    }
}
