//! Builds the announcement of one version to the leader.

use cep_layout::{CellGrid, CellId, Extent, GROUP_BYTES, RangeSet};
use cep_messages::dispatch::{Holdings, MAX_PARTIAL_SEGMENT_BYTES};

use super::groups::{get_group_bytes, list_groups};
use super::segment::HeldSegment;
use super::source_file::FileAbsences;
use super::version::HeldVersion;

impl HeldVersion {
    /// Returns the announcement of this version to the leader.
    pub(super) fn get_holdings(&self, blocked_files: &FileAbsences) -> Holdings {
        let list_unserved_groups = |copy: &HeldSegment| {
            if blocked_files.contains_key(copy.bound.source.path.as_path()) {
                list_groups(&copy.bound.extent)
            } else {
                copy.list_unserved_groups()
            }
        };
        let mut holdings = Holdings::new(self.info.id, RangeSet::new());
        holdings.volatile_segments = self.list_volatile_segments();
        holdings.view_segments = self.list_view_segments();
        holdings.published_files = self.list_published_files();
        let mut encoded_bytes = 0;
        let mut copies = self.segments.values().peekable();
        while let Some(held) = copies.next() {
            let bound = &held.bound;
            let ids = u64::from(bound.id)..u64::from(bound.id) + 1;
            holdings.segments.push(ids.clone());
            let mut unserved_groups = list_unserved_groups(held);
            let mut absent_groups = bound.get_absent_groups().clone();
            while let Some(other) = copies.next_if(|other| other.bound.id == bound.id) {
                unserved_groups = unserved_groups.intersect(&list_unserved_groups(other));
                absent_groups = absent_groups.intersect(other.bound.get_absent_groups());
            }
            for groups in unserved_groups.subtract(&absent_groups) {
                holdings.damaged_bytes += bound.extent.count_bytes(get_group_bytes(groups));
            }
            let grid = CellGrid {
                bounds: bound.extent.bounds(),
                first_cell: bound.first_cell,
                cell_shift: self.info.cell_shift,
            };
            let offsets: RangeSet = unserved_groups.iter().map(get_group_bytes).collect();
            let cells: RangeSet = grid.find_cells(&Extent::from(&offsets)).collect();
            if has_served_group(&grid, &cells, &bound.extent, &unserved_groups) {
                let offsets = Extent::from_periodic_runs(&offsets);
                let byte_count = cep_messages::encode(&offsets).len();
                if encoded_bytes + byte_count <= MAX_PARTIAL_SEGMENT_BYTES {
                    encoded_bytes += byte_count;
                    holdings.partial_segments.push((bound.id, offsets));
                } else {
                    holdings.unlisted_segments.push(ids);
                }
            }
            cells
                .iter()
                .for_each(|cells| holdings.damaged_cells.push(cells));
        }
        holdings
    }
}

/// Returns whether `extent` has a group in `cells` that is not among `unserved_groups`.
fn has_served_group(
    grid: &CellGrid,
    cells: &RangeSet,
    extent: &Extent,
    unserved_groups: &RangeSet,
) -> bool {
    cells.iter().any(|cells| {
        let offsets = grid.get_offsets(cells.start as CellId..cells.end as CellId);
        let groups = extent.expand_blocks(offsets, GROUP_BYTES.ilog2());
        (groups.bounds()).is_some_and(|bounds| unserved_groups.clip(bounds) != groups)
    })
}
