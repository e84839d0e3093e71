//! Compares and unites the requests of tasks.

use std::collections::BTreeMap;
use std::sync::Arc;

use cep_core::requests::check_selection_size;
use cep_layout::{CellId, RangeSet, RequestLayout, Selection};

/// The number of common cells from which the overlap of two requests is estimated.
const SAMPLED_CELL_COUNT: u64 = 16;
/// A union may be this many times as large as its parts in their encoding, plus a constant. That of
/// unrelated strides lists each run, and would slow down the planner.
const MAX_GROWTH_FACTOR: usize = 4;
const MAX_GROWTH_BYTES: usize = 16 << 10;

/// A request, or a union of requests.
#[derive(Clone)]
pub(crate) struct Footprint {
    pub layout: Arc<RequestLayout>,
    pub cells: RangeSet,
}

impl Footprint {
    fn has_version(&self, other: &Self) -> bool {
        self.layout.version() == other.layout.version()
    }

    /// Returns whether it selects every byte of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        let (own, layout) = (&self.layout, &other.layout);
        self.has_version(other)
            && other.cells.subtract(&self.cells).is_empty()
            && layout.segments().iter().all(|record| {
                own.get_segment(record.id)
                    .is_some_and(|it| (it.root, &it.extent) == (record.root, &record.extent))
                    && (own.get_selected_extent(record.id))
                        .covers(layout.get_selected_extent(record.id))
            })
    }

    /// Returns whether at least `min_share` of the smaller of the two is also in the other.
    pub fn overlaps(&self, other: &Self, min_share: f64) -> bool {
        if !self.has_version(other) {
            return false;
        }
        let common = self.cells.intersect(&other.cells);
        let step = common.count().div_ceil(SAMPLED_CELL_COUNT).max(1);
        let (mut rank, mut sampled_bytes) = (step / 2, 0);
        for run in &common {
            while rank < run.end - run.start {
                sampled_bytes += self.count_common_bytes(other, (run.start + rank) as CellId);
                rank += step;
            }
            rank -= run.end - run.start;
        }
        let smaller_bytes = self
            .layout
            .requested_bytes()
            .min(other.layout.requested_bytes());
        sampled_bytes > 0 && (sampled_bytes * step) as f64 >= min_share * smaller_bytes as f64
    }

    fn count_common_bytes(&self, other: &Self, cell: CellId) -> u64 {
        let records = self.layout.segments();
        let index = records.partition_point(|record| record.first_cell <= cell);
        let Some(record) = records[..index].last() else {
            return 0;
        };
        let offsets =
            (record.get_cell_grid(self.layout.version().cell_shift)).get_offsets(cell..cell + 1);
        let [own, other] = [self, other].map(|it| it.layout.get_selected_extent(record.id));
        own.count_overlap(other, offsets)
    }

    /// Returns the union of `parts`, which have one version. It is none if that is too irregular, or
    /// if two disagree about a segment. That of one part always exists.
    pub fn unite(parts: &[&Self]) -> Option<Self> {
        let (&first, others) = parts.split_first()?;
        if others.iter().all(|other| first.covers(other)) {
            return Some(first.clone());
        }
        let layouts = Vec::from_iter(parts.iter().map(|part| &part.layout));
        let items = layouts.iter().flat_map(|layout| layout.selection().items());
        let selection = Selection::new(items.cloned()).ok()?;
        let measure = |selection: &Selection| cep_messages::encode(selection).len();
        let part_bytes: usize = layouts
            .iter()
            .map(|layout| measure(layout.selection()))
            .sum();
        if measure(&selection) > MAX_GROWTH_FACTOR * part_bytes + MAX_GROWTH_BYTES {
            return None;
        }
        check_selection_size(&selection).ok()?;
        let files = layouts.iter().flat_map(|layout| layout.files());
        let files = BTreeMap::from_iter(files.map(|file| (file.id, file)));
        let mut segments = BTreeMap::new();
        for record in layouts.iter().flat_map(|layout| layout.segments()) {
            let earlier = segments.insert(record.id, record);
            if earlier.is_some_and(|it| (it.root, &it.extent) != (record.root, &record.extent)) {
                return None;
            }
        }
        let layout = RequestLayout::new(
            first.layout.version().clone(),
            selection,
            files.into_values().cloned().collect(),
            segments.into_values().cloned().collect(),
        );
        Some(Self {
            layout: Arc::new(layout.ok()?),
            cells: parts.iter().flat_map(|part| &part.cells).collect(),
        })
    }
}
