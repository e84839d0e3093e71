//! Reads what the live holders have announced of one version.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cep_layout::{Manifest, NodeId, SegmentId};
use cep_messages::dispatch::Holdings;
use cep_messages::holdings_table::HoldingsTable;

use super::copies::VersionCopies;
use crate::catalog::SealedVersion;
use crate::leader::Observation;

/// A larger version is counted in windows of this many segments, which bounds the decoded holdings.
const WINDOW_SEGMENT_COUNT: u32 = 1 << 17;

/// The table of each live holder.
pub type Announcements = BTreeMap<NodeId, Arc<HoldingsTable>>;

impl Observation {
    pub(super) fn list_announcements(&self) -> Announcements {
        let holders = self.holders.iter();
        (holders.map(|(&node, holder)| (node, holder.holdings.clone()))).collect()
    }
}

/// Iterates in ascending order over the holders of `sealed` that have not announced it.
pub(super) fn iter_unannounced(
    sealed: &SealedVersion,
    announcements: &Announcements,
) -> impl Iterator<Item = NodeId> {
    let holders = match sealed.unused_segments.is_empty() {
        true => sealed.placement.list_holders(),
        false => (sealed.iter_segments(None, 0))
            .flat_map(|id| sealed.placement.get_holders(id))
            .copied()
            .collect(),
    };
    holders.into_iter().filter(|node| {
        (announcements.get(node)).is_none_or(|table| !table.contains(sealed.info.id))
    })
}

/// Returns the copies of `sealed`. A segment counts only on the nodes on which it is placed, since
/// readers ask no others.
pub(crate) fn combine_announcements<'a>(
    sealed: &'a SealedVersion,
    announcements: &Announcements,
) -> VersionCopies<'a> {
    let copies = combine_in_windows(sealed, announcements, WINDOW_SEGMENT_COUNT);
    copies.exclude_segments(&sealed.unused_segments)
}

pub(super) fn combine_in_windows<'a>(
    sealed: &'a SealedVersion,
    announcements: &Announcements,
    window_length: u32,
) -> VersionCopies<'a> {
    let (manifest, placement) = (&*sealed.manifest, &sealed.placement);
    let holders = placement.list_holders().into_iter();
    let announced = holders.filter_map(|node| {
        let mut holdings = announcements.get(&node)?.get(sealed.info.id)?;
        // Like a copy in memory, an excluded one is readable and nothing to rely on.
        let excluded = sealed.exclusions.find_excluded_segments(node, &holdings);
        holdings.volatile_segments = holdings.volatile_segments.union(&excluded);
        holdings.view_segments =
            (sealed.exclusions).select_views(placement, node, &holdings.view_segments);
        Some((node, holdings))
    });
    let combine = |window: Range<SegmentId>, holders: &mut dyn Iterator<Item = (_, Holdings)>| {
        let placed = placement.group_by_holder(window);
        let all_holdings = Vec::from_iter(holders.filter_map(|(node, holdings)| {
            let segments = holdings.segments.intersect(placed.get(&node)?);
            Some(Holdings {
                segments,
                ..holdings
            })
        }));
        VersionCopies::new(manifest, all_holdings.iter())
    };
    let segment_count = manifest.segment_count();
    if segment_count <= window_length {
        return combine(0..segment_count, &mut { announced });
    }
    let starts = (0..segment_count).step_by(window_length as usize);
    let windows =
        Vec::from_iter(starts.map(|start| start..segment_count.min(start + window_length)));
    let mut tables = vec![Vec::new(); windows.len()];
    for (node, holdings) in announced {
        let parts = split_holdings(manifest, &holdings, &windows);
        for (window_tables, part) in tables.iter_mut().zip(parts) {
            window_tables.push((node, HoldingsTable::from(part)));
        }
    }
    let parts = windows.into_iter().zip(tables).map(|(window, tables)| {
        let tables = tables.into_iter();
        let mut holders =
            tables.filter_map(|(node, table)| Some((node, table.get(sealed.info.id)?)));
        (get_cells(manifest, &window), combine(window, &mut holders))
    });
    VersionCopies::join(manifest, parts)
}

/// Returns the part of `holdings` in each of the consecutive `windows`.
fn split_holdings(
    manifest: &Manifest,
    holdings: &Holdings,
    windows: &[Range<SegmentId>],
) -> impl Iterator<Item = Holdings> {
    let mut files = vec![Vec::new(); windows.len()];
    let runs = holdings.published_files.iter();
    for (segments, file) in runs.filter(|(segments, _)| segments.end <= manifest.segment_count()) {
        for segment in segments {
            files[segment as usize / windows[0].len()].push((segment, file));
        }
    }
    windows.iter().zip(files).map(|(window, files)| {
        let (ids, cells) = (
            window.start.into()..window.end.into(),
            get_cells(manifest, window),
        );
        let partial_segments = holdings.partial_segments.iter();
        let partial_segments = partial_segments.filter(|(segment, _)| window.contains(segment));
        let mut part = Holdings {
            damaged_cells: (holdings.damaged_cells).clip(cells.start.into()..cells.end.into()),
            partial_segments: partial_segments.cloned().collect(),
            unlisted_segments: holdings.unlisted_segments.clip(ids.clone()),
            volatile_segments: holdings.volatile_segments.clip(ids.clone()),
            view_segments: holdings.view_segments.clip(ids.clone()),
            published_files: files.into_iter().collect(),
            ..Holdings::new(holdings.version, holdings.segments.clip(ids.clone()))
        };
        let omitted = &mut part.published_files.omitted_segments;
        *omitted = omitted.union(&holdings.published_files.omitted_segments.clip(ids));
        part
    })
}

fn get_cells(manifest: &Manifest, segments: &Range<SegmentId>) -> Range<u32> {
    manifest.get_segment_cells(segments.start).start
        ..manifest.get_segment_cells(segments.end - 1).end
}
