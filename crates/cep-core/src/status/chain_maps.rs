//! Completes the map of a version in a chain. The planner knows only the cells of the whole chain.

use std::ops::Range;

use cep_layout::{LayerIndex, RangeSet, VersionId};
use cep_messages::admin::{MAX_MAP_SLICES, MapSlice};

use super::copy_summary::CopyTotals;
use crate::catalog::SharedChain;
use crate::leader::Leader;

/// Stands for the files of the slices that a version inherits.
const INHERITED_LABEL: &str = "(inherited)";
/// The map does not tell higher numbers of copies apart.
const MAX_DRAWN_COPY_COUNT: usize = 3;

/// The chain's cells of each slice of one layer's map, and last those of all earlier layers.
pub(super) struct ChainSlices(Vec<(VersionId, Vec<Range<u64>>)>);

impl ChainSlices {
    /// The planner has one version for each cell size of `chain`.
    pub fn new(chain: &SharedChain, layer: LayerIndex) -> Self {
        let cell_count = u64::from(chain.tables.get_manifest(layer).cell_count());
        let slice_count = cell_count.min(MAX_MAP_SLICES as u64);
        let versions = chain.tables.iter_cell_shifts().filter_map(|cell_shift| {
            let files = chain.tables.get_all_files(cell_shift)?;
            (layer < files.layer_count()).then_some(())?;
            let convert_cell = |cell| {
                files
                    .convert_cells(layer, &RangeSet::from(cell..cell + 1))
                    .bounds()
            };
            let convert_slice = |index| {
                let [start, end] = [index, index + 1].map(|index| cell_count * index / slice_count);
                Some(convert_cell(start)?.start..convert_cell(end - 1)?.end)
            };
            let mut slices =
                Vec::from_iter((0..slice_count).map(|it| convert_slice(it).unwrap_or_default()));
            slices.push(0..slices.first().map_or(0, |cells| cells.start));
            Some((chain.get_id(cell_shift), slices))
        });
        Self(versions.collect())
    }

    /// Returns the waiting requests of each slice.
    pub fn measure_demand(&self, leader: &Leader) -> Vec<u32> {
        let mut demand = Vec::new();
        for (version, slices) in &self.0 {
            demand.resize(slices.len(), 0);
            for (count, cells) in demand.iter_mut().zip(slices) {
                *count += leader.count_waiting_requests(*version, cells.clone());
            }
        }
        demand
    }
}

/// Returns one slice for each number of copies among the `inherited_bytes` of a child with the totals `all`.
pub(super) fn iter_inherited_slices(
    all: CopyTotals,
    own: CopyTotals,
    inherited_bytes: u64,
    waiting_request_count: u32,
) -> impl Iterator<Item = MapSlice> {
    let count_scarce_bytes = move |copy_count: usize| match copy_count {
        MAX_DRAWN_COPY_COUNT => inherited_bytes,
        _ => all.scarce_bytes[copy_count].saturating_sub(own.scarce_bytes[copy_count]),
    };
    let slices = (0..=MAX_DRAWN_COPY_COUNT).map(move |copy_count| MapSlice {
        file: INHERITED_LABEL.to_owned(),
        byte_count: count_scarce_bytes(copy_count)
            .saturating_sub(copy_count.checked_sub(1).map_or(0, count_scarce_bytes)),
        live_replica_count: copy_count as u32,
        waiting_request_count,
    });
    slices.filter(|slice| slice.byte_count > 0)
}
