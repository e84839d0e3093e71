//! A random sealed version, random selections of it, and the leaves that each selection needs.

use std::ops::Range;
use std::sync::Arc;

use cep_layout::{
    Extent, FileId, GROUP_BYTES, LEAF_BYTES, Manifest, ManifestBuilder, NodeId, Pattern, Placement,
    RangeSet, SegmentId, Selection, SelectionItem, cut_parts,
};
use rand::Rng;
use rand::rngs::SmallRng;

/// A set of leaves of a version. Each is keyed by `segment << 32 | leaf`.
pub type Leaves = RangeSet;

/// Returns the keys of some leaves of `segment`.
pub fn join_leaves(segment: SegmentId, leaves: &RangeSet) -> Leaves {
    let base = get_segment_keys(segment).start;
    leaves
        .iter()
        .map(|run| base + run.start..base + run.end)
        .collect()
}

/// Returns the leaf indexes of those `leaves` that belong to `segment`.
pub fn select_segment_leaves(segment: SegmentId, leaves: &Leaves) -> RangeSet {
    let keys = get_segment_keys(segment);
    leaves
        .iter_within(keys.clone())
        .map(|run| run.start - keys.start..run.end - keys.start)
        .collect()
}

/// Returns the range that contains the keys of all leaves of `segment`.
pub fn get_segment_keys(segment: SegmentId) -> Range<u64> {
    u64::from(segment) << 32..u64::from(segment + 1) << 32
}

/// Returns the segment of the leaf with `key`.
pub fn get_key_segment(key: u64) -> SegmentId {
    (key >> 32) as SegmentId
}

/// Extends `leaves` to whole groups, the unit in which a holder retires data.
pub fn extend_to_groups(leaves: &Leaves) -> Leaves {
    let group_leaves = GROUP_BYTES / LEAF_BYTES;
    leaves
        .iter()
        .map(|run| run.start / group_leaves * group_leaves..run.end.next_multiple_of(group_leaves))
        .collect()
}

/// A selection, and its leaves according to a plain expansion of its patterns.
#[derive(Clone)]
pub struct Query {
    pub selection: Arc<Selection>,
    pub leaves: Leaves,
}

/// A version. Holder `index` has the ID `NodeId(index)`.
pub struct Dataset {
    pub manifest: Manifest,
    pub placement: Placement,
    segment_bytes: Vec<RangeSet>,
}

impl Dataset {
    /// Generates up to three files of at most `max_file_bytes`, with one to three replicas.
    pub fn generate(rng: &mut SmallRng, holder_count: usize, max_file_bytes: u64) -> Self {
        let mut builder = ManifestBuilder::new();
        let (mut segment_bytes, mut holder_sets) = (Vec::new(), Vec::new());
        for name in &["a", "b", "c"][..rng.random_range(1..=3)] {
            let length = rng.random_range(max_file_bytes / 8..=max_file_bytes);
            let cuts =
                cut_parts(length, &generate_parts(rng, length)).expect("the parts cover the file");
            for cut in &cuts {
                segment_bytes.push(cut.extent.expand(0..length));
                let replica_count = rng.random_range(1..=3);
                let holders =
                    (0..replica_count).map(|_| NodeId(rng.random_range(0..holder_count as u64)));
                holder_sets.push(holders.collect::<Vec<_>>());
            }
            let segments = cuts.into_iter().map(|cut| (cut.extent, [0; 32]));
            builder
                .add_file(name, length, segments)
                .expect("the cuts partition the file");
        }
        Self {
            manifest: builder.finish(),
            placement: holder_sets.into_iter().collect(),
            segment_bytes,
        }
    }

    /// Generates a selection of whole files, ranges and strided runs.
    pub fn generate_query(&self, rng: &mut SmallRng) -> Query {
        let (mut items, mut leaves) = (Vec::new(), Leaves::new());
        for _ in 0..rng.random_range(1..=3) {
            let file = rng.random_range(0..self.manifest.file_count());
            let file_bytes = self.manifest.get_file_length(file);
            let offset = rng.random_range(0..file_bytes);
            let (offset, length, stride) = match rng.random_range(0..3) {
                0 => (0, file_bytes, file_bytes),
                1 => (
                    offset,
                    rng.random_range(1..=file_bytes - offset),
                    file_bytes,
                ),
                _ => (
                    offset / 4,
                    rng.random_range(1..=2000),
                    rng.random_range(2000..40_000),
                ),
            };
            let count = 1 + (file_bytes - offset - length) / stride;
            let bytes = (0..count)
                .map(|index| offset + index * stride)
                .map(|start| start..start + length);
            leaves = leaves.union(&self.find_leaves(file, &bytes.collect()));
            items.push(SelectionItem::new(
                file,
                Some(create_extent(offset, length, stride, count)),
            ));
        }
        Query {
            selection: Arc::new(Selection::new(items).expect("the items are valid")),
            leaves,
        }
    }

    /// Returns the leaves of a selection that the planner has chosen for a stage.
    pub fn expand_selection(&self, selection: Selection) -> Query {
        let leaves = selection.iter_files().flat_map(|(file, item)| {
            self.find_leaves(
                file,
                &item
                    .get_extent()
                    .expand(0..self.manifest.get_file_length(file)),
            )
        });
        Query {
            leaves: leaves.collect(),
            selection: Arc::new(selection),
        }
    }

    /// Returns the leaves that contain one of `bytes` of `file`.
    pub fn find_leaves(&self, file: FileId, bytes: &RangeSet) -> Leaves {
        let find_in_segment = |segment: SegmentId| {
            let runs = self.segment_bytes[segment as usize]
                .intersect(bytes)
                .into_iter();
            join_leaves(
                segment,
                &runs
                    .map(|run| run.start / LEAF_BYTES..run.end.div_ceil(LEAF_BYTES))
                    .collect(),
            )
        };
        self.manifest
            .get_file_segments(file)
            .flat_map(find_in_segment)
            .collect()
    }

    /// Iterates over the segments that are placed on `holder`.
    pub fn iter_placed_segments(&self, holder: usize) -> impl Iterator<Item = SegmentId> {
        let is_placed = move |segment: &SegmentId| {
            self.placement
                .get_holders(*segment)
                .contains(&NodeId(holder as u64))
        };
        (0..self.manifest.segment_count()).filter(is_placed)
    }

    /// Returns the leaves of the segments that are placed on `holder`.
    pub fn get_placed_leaves(&self, holder: usize) -> Leaves {
        let get_leaves = |segment: SegmentId| {
            let leaves = self.find_leaves(
                self.manifest.get_segment_file(segment),
                &self.segment_bytes[segment as usize],
            );
            leaves.clip(get_segment_keys(segment))
        };
        self.iter_placed_segments(holder)
            .flat_map(get_leaves)
            .collect()
    }

    /// Returns the cells that contain one of `leaves`.
    pub fn find_cells(&self, leaves: &Leaves) -> RangeSet {
        let find_in_segment = |segment| {
            let grid = self.manifest.get_cell_grid(segment);
            select_segment_leaves(segment, leaves)
                .into_iter()
                .map(move |run| {
                    let find_cell = |offset: u64| {
                        u64::from(
                            grid.get_cell(offset.clamp(grid.bounds.start, grid.bounds.end - 1)),
                        )
                    };
                    find_cell(run.start * LEAF_BYTES)..find_cell(run.end * LEAF_BYTES - 1) + 1
                })
        };
        (0..self.manifest.segment_count())
            .flat_map(find_in_segment)
            .collect()
    }
}

/// Returns either two interleaved parts and a tail, or up to four parts with unaligned ends.
fn generate_parts(rng: &mut SmallRng, length: u64) -> Vec<Extent> {
    if rng.random_bool(0.15) {
        let row_bytes = rng.random_range(500..3000);
        let count = (length - 1) / (2 * row_bytes);
        let create_rows = |offset| create_extent(offset, row_bytes, 2 * row_bytes, count);
        return vec![
            create_rows(0),
            create_rows(row_bytes),
            (2 * row_bytes * count..length).into(),
        ];
    }
    let mut ends: Vec<_> = (0..rng.random_range(0..4))
        .map(|_| rng.random_range(1..length))
        .collect();
    ends.extend([0, length]);
    ends.sort_unstable();
    ends.dedup();
    ends.windows(2)
        .map(|pair| (pair[0]..pair[1]).into())
        .collect()
}

fn create_extent(offset: u64, length: u64, stride: u64, count: u64) -> Extent {
    let pattern = Pattern::new(offset, length, [(stride, count)]).expect("the pattern is valid");
    Extent::from_patterns([pattern]).expect("one pattern is within the limits")
}
